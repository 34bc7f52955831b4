//! A failure is confirmed only by an execution with the input that its replay will have.
//!
//! With automatic triggers, that input has the recorded schedule instead of the fault generator. The replay of an older
//! build falls back to the original input, so that input confirms its failures.

use crate::divergence::is_truncation;
use crate::seed_resolution::create_confirmation_spec;
use crate::verdict_policy::{compute_hang_timeout, is_hang};
use crate::{AttemptError, Cancellation, EarlierExecution, Executable, SeedExecution, describe_divergence};
use relaysim_format::{Bundle, RunRequest, RunSpec};
use std::time::Duration;

/// Why the replay of a failure neither confirmed nor contradicted it.
#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    /// It produced no summary.
    #[error(transparent)]
    Attempt(#[from] AttemptError),
    /// The build refused the recorded input with this message.
    #[error("the replay of the failure was rejected: {0}")]
    Rejected(String),
    /// It hung before the recorded failure.
    #[error("the replay exceeded the hang timeout before it reached the failure")]
    Incomplete,
}

/// Returns the request for the execution of `spec` that follows `earlier`. After a completed failure it is the replay.
pub fn create_seed_request(
    spec: RunSpec,
    first_hang_timeout: Duration,
    earlier: Option<&EarlierExecution>,
) -> RunRequest {
    let hang_timeout = compute_hang_timeout(first_hang_timeout, earlier.is_some());
    let mut request = RunRequest { hang_timeout, ..RunRequest::new(spec) };
    match earlier {
        // The run can continue past the poll, and the schedule of a hang lacks the later faults.
        Some(EarlierExecution { outcome, .. }) if is_hang(outcome) => {
            request.capture.checkpoint_event_count = Some(outcome.counters.event_count);
        }
        Some(EarlierExecution { outcome, bundle: Some(bundle) }) if outcome.failure.is_some() => {
            request.spec = create_confirmation_spec(bundle);
        }
        _ => {}
    }
    request
}

/// Replays the failure in `bundle` on `worker_name`. Returns that execution if it differs.
pub fn replay_failure(
    executable: &Executable,
    bundle: &Bundle,
    first_hang_timeout: Duration,
    worker_name: &str,
    cancellation: &Cancellation,
) -> Result<Option<SeedExecution>, ReplayError> {
    let mut request = RunRequest::new(bundle.create_replay_spec());
    request.capture.checkpoint_event_count = Some(bundle.summary.counters.event_count);
    for is_rerun in [false, true] {
        request.hang_timeout = compute_hang_timeout(first_hang_timeout, is_rerun);
        let execution = executable.execute_seed(&request, cancellation)?;
        let replay = SeedExecution::new(
            bundle.build_id,
            bundle.description.clone(),
            request.spec.clone(),
            execution,
            worker_name,
        );
        let replay = replay.map_err(ReplayError::Rejected)?;
        let (expected, actual) = (&bundle.summary, &replay.bundle.summary);
        if describe_divergence(expected, actual).is_none() || is_truncation(expected, actual) {
            return Ok(None);
        } else if !is_truncation(actual, expected) {
            return Ok(Some(replay));
        }
    }
    Err(ReplayError::Incomplete)
}
