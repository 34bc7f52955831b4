//! The runs with which an analysis varies a failure. They decide no verdict.

use crate::{AttemptError, Cancellation, Executable, Execution};
use relaysim_format::protocol::Frame;
use relaysim_format::{Branch, Capture, FaultSchedule, RunRequest, RunSpec, ShardAssignment};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// One run of a test, whose only result is whether and how it fails.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trial {
    /// The root of all random streams.
    pub seed: u64,
    /// If set, replaces the faults of the set-up function.
    pub schedule: Option<FaultSchedule>,
    /// If set, the run draws differently from a virtual time.
    pub branch: Option<Branch>,
    /// That of the original failure, if it has several shards.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard_assignment: Option<ShardAssignment>,
    /// The run ends without a failure at its first checkpoint after this virtual time.
    pub cutoff: Duration,
    /// Whether a worker saves the bundle of a pass too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub saves_pass: bool,
    /// See [`Capture::records_fine_buckets`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub records_fine_buckets: bool,
    /// Whether it checks the determinism of an earlier trial. A fork would share the random addresses of that one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_repetition: bool,
}

impl Trial {
    /// Returns its request, with the test, the parameters and the shard count of `spec`.
    pub fn create_request(&self, spec: &RunSpec, hang_timeout: Duration) -> RunRequest {
        let Self { seed, schedule, branch, shard_assignment, records_fine_buckets, .. } = self.clone();
        let (test, parameters, shard_count) = (spec.test.clone(), spec.parameters.clone(), spec.shard_count);
        RunRequest {
            hang_timeout,
            capture: Capture { records_fine_buckets, ..Capture::default() },
            ..RunRequest::new(RunSpec {
                test,
                seed,
                parameters,
                schedule,
                branch,
                shard_count,
                shard_assignment,
                is_probe: false,
            })
        }
    }
}

/// Executes `request`. Returns `None` if it is cancelled, as it is once `should_cancel` holds for a checkpoint's time.
pub fn execute_until(
    executable: &Executable,
    request: &mut RunRequest,
    cancellation: &Cancellation,
    should_cancel: impl Fn(Duration) -> bool,
) -> Result<Option<Execution>, AttemptError> {
    request.capture.checkpoints = true;
    let result = executable.execute_streaming(request, cancellation, |frame| {
        if matches!(frame, Frame::Checkpoint(checkpoint) if should_cancel(Duration::from_nanos(checkpoint.time_ns))) {
            cancellation.cancel();
        }
    });
    // A run can end before the cancellation takes effect. Accepting it would make the result depend on load.
    if cancellation.is_cancelled() { Ok(None) } else { result.map(Some) }
}
