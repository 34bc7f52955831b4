//! Takes a seed from its executions to the outcome and bundle of its verdict, for campaigns and plain `cargo test` alike.

use crate::Execution;
use crate::confirmation::create_confirmation_spec;
use crate::divergence::is_proven_truncation;
use crate::verdict_policy::{Decision, decide_seed, describe_nondeterminism, is_hang};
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

/// The provisional execution with which a later one is compared.
#[derive(Debug)]
pub struct EarlierExecution {
    /// The provisional outcome.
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

/// The state of a seed after an execution.
#[derive(Debug)]
pub enum Resolution {
    /// The seed runs again, and this execution is the earlier one then.
    Rerun(SeedExecution),
    /// The earlier and the current execution differ. [`merge_mismatch`] gives the verdict.
    Mismatch(Box<[SeedExecution; 2]>),
    /// The seed is decided.
    Verdict {
        /// The deciding execution.
        execution: SeedExecution,
        /// The worker of the execution that confirmed it.
        compared_worker: Option<String>,
        /// Whether it is a failure that is final only after [`crate::replay_failure`].
        needs_replay: bool,
    },
}

/// A hang follows a completed execution. It neither replays a failure, nor is it proven to be a prefix of a pass.
#[derive(Debug, thiserror::Error)]
#[error("this execution exceeded the hang timeout, although an earlier one completed")]
pub struct IncompleteRerunError;

/// Applies the [verdict policy](decide_seed) to `current`. A passing seed that `is_sampled` runs twice.
pub fn resolve_seed(
    earlier: Option<EarlierExecution>,
    current: SeedExecution,
    is_sampled: bool,
) -> Result<Resolution, IncompleteRerunError> {
    // The hash and the event count of a hang suffice for the comparison with a requested checkpoint.
    let earlier: Option<EarlierExecution> =
        earlier.map(
            |earlier| if is_hang(&earlier.outcome) { earlier.into_execution(&current.bundle).into() } else { earlier },
        );
    let earlier_bundle = earlier.as_ref().and_then(|earlier| earlier.bundle.as_ref());
    let summaries = earlier_bundle.map(|earlier_bundle| [&earlier_bundle.summary, &current.bundle.summary]);
    let earlier_outcome = earlier.as_ref().map(|earlier| &earlier.outcome);
    let current_spec = current.bundle.spec.clone();
    let (mut execution, compared_worker) =
        match (decide_seed(earlier_outcome, &current.outcome, summaries, is_sampled), earlier) {
            (Decision::AcceptCurrent, Some(EarlierExecution { outcome, bundle: Some(bundle) }))
                if bundle.spec != current.bundle.spec =>
            {
                // `current` is a replay. The verdict keeps the original input, and the statistics of its generated faults.
                let Outcome { worker, wall_seconds, missing_guard_layers, .. } = current.outcome;
                let compared_worker = Some(outcome.worker.clone());
                let outcome = Outcome { worker, wall_seconds, missing_guard_layers, ..outcome };
                (SeedExecution { outcome, bundle }, compared_worker)
            }
            (Decision::AcceptCurrent, earlier) => {
                // A hang has verified only the start of a completed execution.
                let earlier = earlier.filter(|earlier| is_hang(&earlier.outcome) == is_hang(&current.outcome));
                (current, earlier.map(|earlier| earlier.outcome.worker))
            }
            (Decision::AcceptEarlier, Some(EarlierExecution { outcome, bundle: Some(bundle) }))
                if outcome.failure.is_none() && is_proven_truncation(&current.bundle.summary, &bundle.summary) =>
            {
                (SeedExecution { outcome, bundle }, None)
            }
            (Decision::AcceptEarlier, _) => return Err(IncompleteRerunError),
            (Decision::ReportNondeterminism, Some(earlier)) => {
                return Ok(Resolution::Mismatch(Box::new([earlier.into_execution(&current.bundle), current])));
            }
            (Decision::Rerun, _) | (_, None) => return Ok(Resolution::Rerun(current)),
        };
    execution.bundle.summary.trace.requested_checkpoint = None;
    let needs_replay =
        execution.outcome.failure.is_some() && create_confirmation_spec(&execution.bundle) != current_spec;
    Ok(Resolution::Verdict { execution, compared_worker, needs_replay })
}

/// Returns whether the shorter of two traces, which ends in a hang, is a prefix of the other. Returns `None` if their
/// retained parts do not show that. If `is_requested`, `earlier` is the hang at which `current` took a checkpoint.
pub fn check_hang_prefix(earlier: EarlierExecution, current: &Bundle, is_requested: bool) -> Option<bool> {
    // The hash and the event count of a hang suffice for the comparison with a requested checkpoint.
    let earlier = if is_hang(&earlier.outcome) { earlier.into_execution(current).bundle } else { earlier.bundle? };
    let (earlier, current) = (&earlier.summary, &current.summary);
    if crate::has_divergent_hang(earlier, current) {
        return Some(false);
    }
    let has_checkpoint = is_requested && earlier.counters.event_count <= current.counters.event_count;
    (has_checkpoint || is_proven_truncation(earlier, current) || is_proven_truncation(current, earlier)).then_some(true)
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
