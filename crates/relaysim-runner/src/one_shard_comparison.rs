//! Repeats a sharded execution on one shard, to find a coupling between hosts that no rule detects.

use crate::verdict_policy::{compute_hang_timeout, is_hang};
use crate::{AttemptError, Cancellation, Executable, RunTimeout, SeedExecution, VerificationRate};
use relaysim_format::{Failure, FailureKind, RunRequest, RunResult, RunSpec, RunSummary, ShardCount};
use std::time::Duration;

/// Returns whether a sharded campaign also runs `seed` on one shard.
pub fn is_compared_with_one_shard(verification_rate: VerificationRate, seed: u64, is_first_seed: bool) -> bool {
    const RATE: VerificationRate = VerificationRate { parts_per_million: 10_000 };
    verification_rate.parts_per_million > 0 && (is_first_seed || RATE.includes_seed(seed))
}

/// Runs the saved schedule of `execution` on one shard, unless it has only one.
///
/// Another hash is only recorded, because addresses differ. Another status makes `execution` a `nondeterminism`.
pub fn compare_with_one_shard(
    executable: &Executable,
    execution: &mut SeedExecution,
    first_hang_timeout: Duration,
    cancellation: &Cancellation,
) -> Result<(), AttemptError> {
    let SeedExecution { outcome, bundle } = execution;
    // The schedule of a hang lacks the later faults.
    if bundle.spec.shard_count.is_one() || is_hang(outcome) || bundle.divergent_summary.is_some() {
        return Ok(());
    }
    let spec = RunSpec {
        shard_count: ShardCount::ONE,
        shard_assignment: None,
        schedule: Some(bundle.summary.schedule.clone()),
        ..bundle.spec.clone()
    };
    let request = RunRequest { hang_timeout: compute_hang_timeout(first_hang_timeout, true), ..RunRequest::new(spec) };
    let run_timeout = executable.get_run_timeout().saturating_mul(bundle.spec.shard_count.get() as u32);
    let executable = executable.clone().with_run_timeout(RunTimeout::new(run_timeout));
    let summary = executable.execute_seed(&request, cancellation)?.summary;
    outcome.one_shard_hash = Some(summary.trace_hash).filter(|&hash| hash != outcome.trace_hash);
    if let Some(failure) = describe_other_status(&bundle.summary, bundle.spec.shard_count, &summary) {
        outcome.failure = Some((&failure).into());
        bundle.divergent_summary = Some(summary);
    }
    Ok(())
}

fn describe_other_status(sharded: &RunSummary, shard_count: ShardCount, single: &RunSummary) -> Option<Failure> {
    // Load can cause a hang, and the memory limit applies to each shard.
    let is_comparable = |summary: &RunSummary| {
        summary
            .get_failure()
            .is_none_or(|failure| !matches!(failure.kind, FailureKind::Hang | FailureKind::MemoryLimit))
    };
    let has_other_status = std::mem::discriminant(&sharded.result) != std::mem::discriminant(&single.result);
    (has_other_status && is_comparable(sharded) && is_comparable(single)).then(|| {
        let [sharded, single] = [sharded, single].map(|summary| match &summary.result {
            RunResult::Passed => "passes".to_owned(),
            RunResult::Failed(failure) => format!("fails ({}: {:.200})", failure.kind, failure.message),
            RunResult::UsageError(message) => format!("is rejected ({message:.200})"),
        });
        let message = format!("the seed {sharded} with {shard_count} shards, but {single} with one");
        Failure::new(FailureKind::Nondeterminism, message)
    })
}
