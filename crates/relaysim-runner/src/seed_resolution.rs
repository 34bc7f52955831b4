//! Takes a seed from its executions to the outcome and bundle of its verdict, for campaigns and plain `cargo test` alike.

use crate::Execution;
use crate::divergence::is_proven_truncation;
use crate::verdict_policy::{Comparison, PrefixCheck, compare_outcomes, describe_nondeterminism, is_hang};
use relaysim_format::{
    BuildDescription, BuildId, Bundle, Failure, FailureCause, Outcome, RunResult, RunSpec, RunSummary, TraceExcerpt,
};

/// The result of one execution of a seed.
#[derive(Clone, Debug)]
pub struct SeedExecution {
    /// What a ledger stores.
    pub outcome: Outcome,
    /// What a replay needs.
    pub bundle: Bundle,
}

impl SeedExecution {
    /// Describes the `execution` of `spec` on `worker_name`. The error is the message of the run's usage error.
    pub fn new(
        build_id: BuildId,
        description: Option<BuildDescription>,
        spec: RunSpec,
        Execution { summary, log_tail, wall_time, missing_layers, shard_assignment, shard_profile }: Execution,
        worker_name: &str,
    ) -> Result<Self, String> {
        let outcome = Outcome::from_summary(&summary, wall_time, worker_name)?;
        let spec = RunSpec { shard_assignment: shard_assignment.or(spec.shard_assignment), ..spec };
        Ok(Self {
            outcome: Outcome { missing_guard_layers: missing_layers, shard_profile, ..outcome },
            bundle: Bundle { build_id, description, spec, summary, log_tail, divergent_summary: None },
        })
    }
}

/// The execution with which a later one is compared.
#[derive(Debug)]
pub struct EarlierExecution {
    /// Its outcome.
    pub outcome: Outcome,
    /// `None` if it is lost, or if the caller has not loaded it.
    pub bundle: Option<Bundle>,
}

impl EarlierExecution {
    /// Replaces a lost bundle with one that has no events. `other` is from another execution of the seed.
    pub fn into_execution(self, other: &Bundle) -> SeedExecution {
        let bundle = self.bundle.unwrap_or_else(|| reconstruct_bundle(&self.outcome, other));
        SeedExecution { outcome: self.outcome, bundle }
    }
}

impl From<SeedExecution> for EarlierExecution {
    fn from(SeedExecution { outcome, bundle }: SeedExecution) -> Self {
        Self { outcome, bundle: Some(bundle) }
    }
}

/// Compares two traces of which the shorter one ends in a hang. Returns `None` for other executions, and if the
/// retained parts of the traces show nothing. `current` was the repetition of `repeated`.
pub fn check_hang_prefix(
    earlier: EarlierExecution,
    current: &SeedExecution,
    repeated: Option<&Outcome>,
) -> Option<PrefixCheck> {
    if compare_outcomes(&earlier.outcome, &current.outcome) != Comparison::PossiblyTruncated {
        return None;
    }
    let (other_hash, is_earlier_hang) = (earlier.outcome.trace_hash, is_hang(&earlier.outcome));
    // The hash and the event count of a hang suffice for the comparison with a requested checkpoint.
    let earlier = if is_earlier_hang { earlier.into_execution(&current.bundle).bundle } else { earlier.bundle? };
    let (earlier, current) = (&earlier.summary, &current.bundle.summary);
    if crate::has_divergent_hang(earlier, current) {
        return Some(PrefixCheck { other_hash, is_prefix: false });
    }
    let has_checkpoint = is_earlier_hang
        && repeated.is_some_and(|hang| hang.trace_hash == other_hash)
        && earlier.counters.event_count <= current.counters.event_count;
    (has_checkpoint || is_proven_truncation(earlier, current) || is_proven_truncation(current, earlier))
        .then_some(PrefixCheck { other_hash, is_prefix: true })
}

/// Returns whether the failure in `bundle` is final only after [`crate::replay_failure`], given the inputs of the
/// executions that had it.
pub fn needs_replay(bundle: &Bundle, confirmed_specs: &[RunSpec]) -> bool {
    bundle.summary.get_failure().is_some() && !confirmed_specs.contains(&create_confirmation_spec(bundle))
}

/// Returns the `nondeterminism` verdict of two executions. Call [`crate::capture_bundle_divergence`] on its bundle.
pub fn merge_mismatch([mut first, second]: [SeedExecution; 2]) -> SeedExecution {
    first.outcome.failure = Some(describe_nondeterminism(&first.outcome, &second.outcome));
    first.bundle.divergent_summary = Some(second.bundle.summary);
    first
}

fn reconstruct_bundle(outcome: &Outcome, other: &Bundle) -> Bundle {
    let result = outcome.failure.clone().map_or(
        RunResult::Passed,
        |FailureCause { kind, message, location, dependency_location, fingerprint, task_digest, site_digest }| {
            Failure {
                location,
                dependency_location,
                fingerprint,
                task_digest,
                site_digest,
                ..Failure::new(kind, message)
            }
            .into()
        },
    );
    let summary = RunSummary {
        result,
        trace_hash: outcome.trace_hash,
        end_time_ns: outcome.end_time_ns,
        counters: outcome.counters,
        markers: outcome.markers.clone(),
        values: outcome.values.clone(),
        missing_files: outcome.missing_files.clone(),
        trace: TraceExcerpt { final_start_index: outcome.counters.event_count, ..TraceExcerpt::default() },
        ..other.summary.clone()
    };
    Bundle { summary, log_tail: Default::default(), ..other.clone() }
}

/// Returns the input with which the failure in `bundle` must recur.
pub(crate) fn create_confirmation_spec(bundle: &Bundle) -> RunSpec {
    if bundle.summary.is_from_older_build() { bundle.spec.clone() } else { bundle.create_replay_spec() }
}
