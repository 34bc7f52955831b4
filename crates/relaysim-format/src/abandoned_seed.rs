//! Seeds that ended without a verdict.

use crate::{FailureCause, TraceHash};
use serde::{Deserialize, Serialize};

/// A seed that is no longer retried. It has no verdict, and runs again when its campaign is repeated.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbandonedSeed {
    /// The seed.
    pub seed: u64,
    /// The number of failed attempts and expired leases that count against the seed.
    pub attempt_count: u64,
    /// The error of the last attempt.
    pub last_error: String,
    /// Why it is not retried.
    #[serde(flatten)]
    pub reason: AbandonmentReason,
    /// The failure of an execution that no second one confirmed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unconfirmed_failure: Option<UnconfirmedFailure>,
}

/// Why a seed is not retried.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub enum AbandonmentReason {
    /// Its attempts failed, or its campaign ended first.
    #[default]
    FailedAttempts,
    /// The test, a parameter or the schedule is invalid for this seed.
    UsageError,
    /// `--max-failures` stopped its campaign before a second execution confirmed its failure.
    FailureLimit,
    /// An execution exceeded the run timeout.
    RunTimeout(TimedOutRun),
}

/// A saved failure that is no verdict, because the seed's second execution did not complete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnconfirmedFailure {
    /// The failure.
    #[serde(flatten)]
    pub cause: FailureCause,
    /// The hash of the execution's trace.
    pub trace_hash: TraceHash,
    /// The worker that executed it.
    pub worker: String,
    /// The key of its bundle in a status, and the path or URL in a report.
    pub bundle: String,
}

/// The state of an execution at its run timeout.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimedOutRun {
    /// The limit on its CPU time.
    pub run_timeout_ms: u64,
    /// The virtual time that it reached. `None` if the process had to be killed.
    pub end_time_ns: Option<u64>,
    /// The groups of tasks with the most polls among its last events, in descending order.
    pub busiest_tasks: Vec<TaskPollCount>,
}

/// The polls of all tasks with one spawn location.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskPollCount {
    /// Where the tasks were spawned, as `file:line`.
    pub spawn_location: String,
    /// The host of the last of the polls.
    pub host: String,
    /// The number of polls.
    pub poll_count: u64,
}
