//! The verdict policy: a pure function of a seed's set of executions.

use super::{Comparison, Execution, compare_outcomes, describe_nondeterminism};
use serde::{Deserialize, Serialize};

/// The results that a second execution must confirm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Requirement {
    /// None, as for the trials of a diagnosis.
    SingleExecution,
    /// Only a failure.
    ConfirmFailure,
    /// Every result, as for a seed in the sample of `--verify`.
    ConfirmAll,
}

/// What follows from the executions of a seed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Resolution<'a> {
    /// They decide the seed. If one of them is its committed verdict, they agree with that.
    Verdict {
        /// The latest execution with the result.
        execution: &'a Execution,
        /// Another one with that result.
        confirmation: Option<&'a Execution>,
    },
    /// Two of them differ in a way that load cannot cause. The earlier one is first.
    Mismatch([&'a Execution; 2]),
    /// The seed must run again.
    Execute(NextExecution<'a>),
}

/// The purpose of a seed's next execution.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NextExecution<'a> {
    /// It is the first one.
    First,
    /// It repeats this execution. If that is a hang, it takes a checkpoint there and reports a
    /// [`PrefixCheck`](super::PrefixCheck). If that is another failure, it has the input of that failure's replay.
    Repeat(&'a Execution),
}

/// An execution that contradicts the committed verdict of its seed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerdictMismatch {
    /// The seed.
    pub seed: u64,
    /// Describes both results.
    pub message: String,
    /// The bundle of that execution, or else of the verdict, if either has one.
    pub bundle_key: Option<String>,
}

/// Resolves a seed. The order of `executions` has no effect.
///
/// Load can cause a hang, so a completed execution wins over one, but only after a worker has shown that the hang is
/// a prefix of it. No other failure is ever overruled.
pub fn resolve_seed(executions: &[Execution], requirement: Requirement) -> Resolution<'_> {
    let executions = sort_executions(executions);
    let verdict = executions.first().copied().filter(|execution| execution.is_verdict);
    if let Some(verdict) = verdict.filter(|verdict| verdict.is_nondeterminism()) {
        return Resolution::Verdict { execution: verdict, confirmation: None };
    }
    if let Some(pair) = find_differing_pair(&executions) {
        return Resolution::Mismatch(pair);
    }
    let get_extent = |execution: &Execution| (!execution.is_hang(), execution.outcome.counters.event_count);
    let Some(&longest) = executions.iter().max_by_key(|execution| get_extent(execution)) else {
        return Resolution::Execute(NextExecution::First);
    };
    let (equal_executions, hangs): (Vec<&Execution>, Vec<_>) =
        executions.iter().partition(|execution| get_extent(execution) == get_extent(longest));
    let is_prefix = |hang: &Execution| {
        executions.iter().filter(|other| get_extent(other) > get_extent(hang)).any(|other| {
            let equal_hangs = hangs.iter().filter(|equal| equal.outcome.trace_hash == hang.outcome.trace_hash);
            other.outcome.trace_hash == hang.outcome.trace_hash
                || equal_hangs.into_iter().any(|equal| equal.find_prefix_check(other) == Some(true))
        })
    };
    let needs_prefix_checks = requirement != Requirement::SingleExecution && !verdict.is_some_and(Execution::is_hang);
    if let Some(hang) = hangs.iter().filter(|hang| !is_prefix(hang)).min_by_key(|hang| get_extent(hang))
        && needs_prefix_checks
    {
        return Resolution::Execute(NextExecution::Repeat(hang));
    }
    let earlier_executions = &equal_executions[..equal_executions.len() - 1];
    let confirmation =
        earlier_executions.iter().copied().min_by_key(|other| other.get_machine_name() == longest.get_machine_name());
    let is_confirmed = match requirement {
        Requirement::SingleExecution => true,
        // A replay has the schedule of a failure, which can differ from the seed's own.
        _ if !longest.is_failure() && equal_executions.iter().all(|other| other.replayed_machine.is_some()) => false,
        Requirement::ConfirmFailure if verdict.is_some() || !longest.is_failure() => true,
        _ if longest.is_hang() => confirmation.is_some() && longest.generation > 0,
        // The second execution of a pass can be too slow for its hang timeout, and has then verified all that it ran.
        _ if !longest.is_failure() && verdict.is_none() => {
            confirmation.is_some() || hangs.iter().any(|hang| hang.find_own_prefix_check(longest) == Some(true))
        }
        _ => confirmation.is_some(),
    };
    if is_confirmed {
        return Resolution::Verdict { execution: longest, confirmation };
    }
    let saved_execution = equal_executions.iter().find(|execution| execution.bundle_key.is_some());
    Resolution::Execute(NextExecution::Repeat(saved_execution.unwrap_or(&longest)))
}

/// Returns the mismatch of `seed`, if its `executions` include its committed verdict and contradict that.
pub fn find_mismatch(seed: u64, executions: &[Execution]) -> Option<VerdictMismatch> {
    let verdict = executions.iter().find(|execution| execution.is_verdict)?;
    let Resolution::Mismatch([first, second]) = resolve_seed(executions, Requirement::ConfirmFailure) else {
        return None;
    };
    let mut message = match &second.outcome.failure {
        Some(failure) if second.is_nondeterminism() => failure.message.clone(),
        _ => describe_nondeterminism(&first.outcome, &second.outcome).message,
    };
    if verdict.is_hang() && compare_outcomes(&first.outcome, &second.outcome) != Comparison::Different {
        message += "; if that poll is only slow, raise --hang-timeout";
    }
    let mut candidates = [second, first, verdict];
    candidates.sort_by_key(|execution| execution.is_verdict || !execution.is_failure());
    Some(VerdictMismatch { seed, message, bundle_key: candidates.iter().find_map(|other| other.bundle_key.clone()) })
}

/// Puts the committed verdict first, and each execution after those that its worker knew.
fn sort_executions(executions: &[Execution]) -> Vec<&Execution> {
    let mut executions = Vec::from_iter(executions);
    executions.sort_by_key(|execution| {
        (!execution.is_verdict, execution.generation, execution.is_failure(), execution.get_identity())
    });
    executions
}

/// Prefers a pair with the verdict, then one with a completed failure, and then one with bundles.
fn find_differing_pair<'a>(executions: &[&'a Execution]) -> Option<[&'a Execution; 2]> {
    let pairs = (0..executions.len())
        .flat_map(|index| executions[index + 1..].iter().map(move |other| (executions[index], *other)));
    let pairs = pairs.filter(|(first, second)| {
        compare_outcomes(&first.outcome, &second.outcome) == Comparison::Different
            || first.find_prefix_check(second) == Some(false)
            || (first.is_verdict && first.is_hang() && !second.is_hang())
    });
    pairs.map(<[_; 2]>::from).min_by_key(|pair| {
        let count_executions = |predicate: fn(&Execution) -> bool| pair.iter().filter(|other| predicate(other)).count();
        (
            !pair[0].is_verdict,
            count_executions(|execution| !execution.is_failure()),
            count_executions(Execution::is_hang),
            count_executions(|execution| execution.bundle_key.is_none()),
        )
    })
}
