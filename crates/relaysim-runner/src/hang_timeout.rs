//! The CPU timeout that reproduces a record. Whether a long poll is a `hang` depends on the machine's speed and on the
//! campaign's timeout, and a bundle stores neither.

use crate::divergence::{is_hang, is_truncation};
use crate::{AttemptError, Cancellation, Executable, Execution, describe_divergence};
use relaysim_format::{Bundle, Failure, RunRequest, RunSummary};
use std::time::Duration;

const TIMEOUT_FACTOR: u32 = 4;
const MAX_RETRY_COUNT: u32 = 4;

/// Calls `execute` with the default hang timeout, and with another while that can explain a difference from `expected`.
pub fn search_hang_timeouts(
    expected: &RunSummary,
    mut execute: impl FnMut(Duration) -> Result<Execution, AttemptError>,
) -> Result<Execution, AttemptError> {
    let mut timeout = RunRequest::DEFAULT_HANG_TIMEOUT;
    for _ in 0..MAX_RETRY_COUNT {
        let execution = execute(timeout)?;
        match describe_divergence(expected, &execution.summary) {
            Some(_) if has_completed_hang(expected, &execution.summary) => return Ok(execution),
            Some(_) if is_truncation(&execution.summary, expected) => timeout *= TIMEOUT_FACTOR,
            Some(_) if is_truncation(expected, &execution.summary) => timeout /= TIMEOUT_FACTOR,
            _ => return Ok(execution),
        }
    }
    execute(timeout)
}

/// Returns the default request for the replay of `bundle`. If it records a `hang`, the run ends after that poll.
pub fn create_default_replay_request(bundle: &Bundle) -> RunRequest {
    let mut request = RunRequest::new(bundle.create_replay_spec());
    if is_hang(&bundle.summary) {
        request.capture.checkpoint_event_count = Some(bundle.summary.counters.event_count);
        request.capture.ends_after_checkpoint = true;
        request.capture.shard_end = bundle.summary.trace.shard_end;
    }
    request
}

/// Returns whether `actual` has every event of the hang `expected`, and has then completed the poll that ends it.
pub fn has_completed_hang(expected: &RunSummary, actual: &RunSummary) -> bool {
    let has_equal_hash =
        actual.trace.requested_checkpoint.is_some_and(|checkpoint| checkpoint.hash == expected.trace_hash);
    let is_interrupted = is_hang(actual)
        && actual.trace_hash == expected.trace_hash
        && actual.get_failure().is_some_and(|failure| failure.message != Failure::REQUESTED_END_MESSAGE);
    is_hang(expected) && (has_equal_hash || expected.counters.event_count == 0) && !is_interrupted
}

/// Returns a request that reproduces `bundle` in one execution, for a caller whose output cannot be repeated.
/// If the bundle records a `hang`, this executes the build.
pub fn create_replay_request(
    executable: &Executable,
    bundle: &Bundle,
    cancellation: &Cancellation,
) -> Result<RunRequest, AttemptError> {
    let mut request = create_default_replay_request(bundle);
    if !is_hang(&bundle.summary) && !bundle.divergent_summary.as_ref().is_some_and(is_hang) {
        request.hang_timeout *= TIMEOUT_FACTOR.pow(MAX_RETRY_COUNT);
        return Ok(request);
    }
    let summary = adjust_hang_timeout(executable, bundle, &mut request, cancellation)?;
    // An older build ignores the request for a checkpoint, so only its timeout can end it in the poll.
    if is_hang(&bundle.summary) && summary.trace.requested_checkpoint.is_none() {
        request.hang_timeout = shorten_hang_timeout(executable, bundle, &request, cancellation)?;
    }
    Ok(request)
}

/// Returns the hang timeout for runs that vary the input of `bundle`, and so have no recorded poll to end in.
/// Returns `None` if it records a `hang` in a poll that this machine completes within the shortest timeout.
pub fn find_trial_hang_timeout(
    executable: &Executable,
    bundle: &Bundle,
    cancellation: &Cancellation,
) -> Result<Option<Duration>, AttemptError> {
    if !is_hang(&bundle.summary) {
        return Ok(Some(RunRequest::SINGLE_ATTEMPT_HANG_TIMEOUT));
    }
    let mut request = RunRequest::new(bundle.create_replay_spec());
    let summary = adjust_hang_timeout(executable, bundle, &mut request, cancellation)?;
    if describe_divergence(&bundle.summary, &summary).is_some() && is_truncation(&bundle.summary, &summary) {
        return Ok(None);
    }
    let timeout = shorten_hang_timeout(executable, bundle, &request, cancellation)?;
    Ok(Some(timeout.min(RunRequest::SINGLE_ATTEMPT_HANG_TIMEOUT)))
}

/// Gives `request` the timeout at which [`search_hang_timeouts`] ends, and returns the summary of that execution.
fn adjust_hang_timeout(
    executable: &Executable,
    bundle: &Bundle,
    request: &mut RunRequest,
    cancellation: &Cancellation,
) -> Result<RunSummary, AttemptError> {
    let execution = search_hang_timeouts(&bundle.summary, |timeout| {
        request.hang_timeout = timeout;
        executable.execute(request, cancellation)
    })?;
    Ok(execution.summary)
}

/// The poll may be finite, and over twice as fast in the next execution. The result still completes the earlier polls.
fn shorten_hang_timeout(
    executable: &Executable,
    bundle: &Bundle,
    request: &RunRequest,
    cancellation: &Cancellation,
) -> Result<Duration, AttemptError> {
    for hang_timeout in [TIMEOUT_FACTOR, 2].map(|divisor| request.hang_timeout / divisor) {
        let execution = executable.execute(&RunRequest { hang_timeout, ..request.clone() }, cancellation)?;
        if describe_divergence(&bundle.summary, &execution.summary).is_none() {
            return Ok(hang_timeout);
        }
    }
    Ok(request.hang_timeout)
}
