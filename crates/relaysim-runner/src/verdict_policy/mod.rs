//! The policy that turns executions into a verdict, for campaigns and plain `cargo test` alike. It does no I/O.

mod execution;
mod resolution;

pub use execution::{Execution, MICROSECONDS_PER_SECOND, NAME_SEPARATOR, PrefixCheck, get_machine_name, round_seconds};
pub use resolution::{NextExecution, Requirement, Resolution, VerdictMismatch, find_mismatch, resolve_seed};

use relaysim_format::{FailureCause, FailureKind, Outcome};
use std::time::Duration;

const INITIAL_RUN_TIMEOUT: Duration = Duration::from_hours(1);
const MIN_DEFAULT_RUN_TIMEOUT: Duration = Duration::from_mins(10);
const MEDIAN_PASS_FACTOR: u32 = 30;

/// Returns the hang timeout of an execution. `first_timeout` is that of the seed's first one.
pub fn compute_hang_timeout(first_timeout: Duration, is_rerun: bool) -> Duration {
    first_timeout.saturating_mul(if is_rerun { 6 } else { 1 })
}

/// Returns the run timeout of seeds for which none is set. `median_pass` is `None` until a run has passed.
pub fn compute_default_run_timeout(median_pass: Option<Duration>) -> Duration {
    median_pass.map_or(INITIAL_RUN_TIMEOUT, |median| MIN_DEFAULT_RUN_TIMEOUT.max(median * MEDIAN_PASS_FACTOR))
}

/// Extends `default_timeout` if `earlier` is a hang, so that it does not pre-empt the second execution.
pub fn extend_run_timeout(
    default_timeout: Duration,
    first_hang_timeout: Duration,
    earlier: Option<&Outcome>,
) -> Duration {
    // The second execution must reach the poll, and the watchdog's last check can follow the hang timeout.
    let extension = earlier.filter(|earlier| is_hang(earlier)).map_or(Duration::ZERO, |hang| {
        let first_duration = Duration::try_from_secs_f64(hang.wall_seconds).unwrap_or_default();
        compute_hang_timeout(first_hang_timeout, true).saturating_mul(2).saturating_add(first_duration)
    });
    default_timeout.saturating_add(extension)
}

/// Returns whether the watchdog ended the execution.
pub fn is_hang(outcome: &Outcome) -> bool {
    outcome.get_failure_kind() == Some(FailureKind::Hang)
}

/// What the outcomes of two executions of a seed show, without their traces.
#[derive(Debug, PartialEq, Eq)]
pub enum Comparison {
    /// They have one trace and one result.
    Equal,
    /// The shorter one is a hang, which load can cause. Only the traces show whether it is a prefix of the other.
    PossiblyTruncated,
    /// They differ in a way that load cannot cause.
    Different,
}

/// Compares two executions of a seed, in either order.
pub fn compare_outcomes(first: &Outcome, second: &Outcome) -> Comparison {
    // Load changes in which poll a trace ends, but not the hash of a given number of events.
    let can_be_prefix = |prefix: &Outcome, whole: &Outcome| {
        // A failure in the hang's own tick can hash other hosts of that tick, and count the events of another shard.
        let fails_in_same_tick = whole.failure.is_some() && !is_hang(whole) && whole.end_time_ns == prefix.end_time_ns;
        is_hang(prefix)
            && (prefix.counters.event_count < whole.counters.event_count
                || fails_in_same_tick
                || prefix.trace_hash == whole.trace_hash)
    };
    // The other fields are derived by the runner, whose release can differ between the two.
    let [first_result, second_result] =
        [first, second].map(|outcome| outcome.failure.as_ref().map(|failure| (failure.kind, &failure.message)));
    // The hash of a hang ends at the start of the poll, so equal hashes mean the same poll.
    let has_same_result = first_result == second_result || (is_hang(first) && is_hang(second));
    if first.trace_hash == second.trace_hash && has_same_result {
        Comparison::Equal
    } else if can_be_prefix(first, second) || can_be_prefix(second, first) {
        Comparison::PossiblyTruncated
    } else {
        Comparison::Different
    }
}

/// Returns the cause of a seed whose executions differ.
pub fn describe_nondeterminism(first: &Outcome, second: &Outcome) -> FailureCause {
    let is_emulated = first.missing_guard_layers != second.missing_guard_layers;
    let hint = if is_emulated { format!("; {}", crate::EMULATOR_HINT) } else { String::new() };
    let [first, second] = [first, second].map(|Outcome { failure, trace_hash, worker, .. }| match failure {
        Some(FailureCause { kind, message, .. }) => {
            format!("failed on worker {worker} with hash {trace_hash} ({kind}: {message:.200})")
        }
        None => format!("passed on worker {worker} with hash {trace_hash}"),
    });
    let message = format!("two executions of the seed differ: the first {first}, the second {second}{hint}");
    FailureCause {
        kind: FailureKind::Nondeterminism,
        message,
        location: None,
        dependency_location: None,
        fingerprint: None,
        task_digest: None,
        site_digest: None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use relaysim_format::{RunCounters, TraceHash};

    fn create_outcome(kind: Option<FailureKind>, hash: u128, event_count: u64) -> Outcome {
        Outcome {
            one_shard_hash: None,
            shard_profile: None,
            failure: kind.map(|kind| FailureCause {
                kind,
                message: String::new(),
                location: None,
                dependency_location: None,
                fingerprint: None,
                task_digest: None,
                site_digest: None,
            }),
            trace_hash: TraceHash(hash),
            end_time_ns: 0,
            counters: RunCounters { event_count, ..RunCounters::default() },
            fault_count: 0,
            unfired_fault_count: 0,
            fault_statistics: None,
            coverage_counts: None,
            expectations: Default::default(),
            markers: Default::default(),
            values: Default::default(),
            missing_files: Vec::new(),
            wall_seconds: 0.0,
            worker: String::new(),
            missing_guard_layers: Vec::new(),
        }
    }

    #[test]
    fn outcome_of_an_earlier_release_equals_one_with_a_task_digest() {
        let stored = create_outcome(Some(FailureKind::Timeout), 1, 1);
        let mut current = stored.clone();
        current.failure.as_mut().unwrap().task_digest = Some(7);
        assert_eq!(compare_outcomes(&stored, &current), Comparison::Equal);
    }
}
