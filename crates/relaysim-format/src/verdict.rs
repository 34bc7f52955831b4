//! The final result of a seed.

use crate::{
    Compressed, Distribution, Expectations, FailureKind, FaultStatistics, RunCounters, RunResult, RunSummary,
    ShardProfile, SourceFingerprint, TraceHash,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// The part of a [`Failure`](crate::Failure) that a ledger keeps. The bundle has the rest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureCause {
    /// The class of the failure.
    pub kind: FailureKind,
    /// The first [`FailureCause::MAX_MESSAGE_BYTES`] of the message.
    pub message: String,
    /// The source location, as `file:line`.
    pub location: Option<String>,
    /// For a failure inside a dependency: the line there. `location` is then the call in the user's code.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dependency_location: Option<String>,
    /// Identifies the code at `location`, if that is the user's and the build has a source table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<SourceFingerprint>,
    /// Identifies the cause instead of `location`, if the failure has no line of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task_digest: Option<u32>,
    /// Identifies where the task waits or loops, or whose memory exceeded a limit. A build of 0.1.1 reports neither.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site_digest: Option<u32>,
}

impl FailureCause {
    /// The limit on the length of `message`.
    pub const MAX_MESSAGE_BYTES: usize = 8192;
}

impl From<&crate::Failure> for FailureCause {
    fn from(failure: &crate::Failure) -> Self {
        Self {
            kind: failure.kind,
            message: failure.message[..failure.message.floor_char_boundary(Self::MAX_MESSAGE_BYTES)].to_owned(),
            location: failure.location.clone(),
            dependency_location: failure.dependency_location.clone(),
            fingerprint: failure.fingerprint,
            task_digest: failure.task_digest,
            site_digest: failure.site_digest,
        }
    }
}

/// One execution of a seed, without its trace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    /// `None` if the execution passed.
    pub failure: Option<FailureCause>,
    /// The hash of the whole trace.
    pub trace_hash: TraceHash,
    /// For a sharded execution that was repeated on one shard: the hash there, if it differs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub one_shard_hash: Option<TraceHash>,
    /// Virtual time at the end.
    pub end_time_ns: u64,
    /// Event totals.
    pub counters: RunCounters,
    /// The number of scheduled and generated faults.
    pub fault_count: u64,
    /// The number of those faults that never started.
    pub unfired_fault_count: u64,
    /// Totals over the faults that started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fault_statistics: Option<Compressed<FaultStatistics>>,
    /// In a coverage build: the values of LLVM's counters.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub coverage_counts: Option<Compressed<Vec<u64>>>,
    /// How often the run reached each coverage marker. A declared marker can have the count 0.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub markers: BTreeMap<String, u64>,
    /// The arguments of `record_value`, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub values: BTreeMap<String, Distribution>,
    /// The paths that the run looked for in its simulated file systems and did not find, except those of the system.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missing_files: Vec<String>,
    /// What the test expects of a campaign, and whether this run did it.
    #[serde(default, alias = "unconfirmed_triggers", skip_serializing_if = "Expectations::is_empty")]
    pub expectations: Expectations,
    /// The wall time of this execution.
    pub wall_seconds: f64,
    /// With several shards: where that time went.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard_profile: Option<Box<ShardProfile>>,
    /// The name of the worker that executed it.
    pub worker: String,
    /// The guard's kernel layers that the machine or the runner command refused.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missing_guard_layers: Vec<String>,
}

impl Outcome {
    /// Condenses `summary`. A usage error is no outcome, and is returned as the error.
    pub fn from_summary(summary: &RunSummary, wall_time: Duration, worker: &str) -> Result<Self, String> {
        let failure = match &summary.result {
            RunResult::Passed => None,
            RunResult::Failed(failure) => Some(failure.as_ref().into()),
            RunResult::UsageError(message) => return Err(message.clone()),
        };
        Ok(Self {
            failure,
            trace_hash: summary.trace_hash,
            one_shard_hash: None,
            end_time_ns: summary.end_time_ns,
            counters: summary.counters,
            fault_count: summary.schedule.faults.len() as u64 + u64::from(summary.omitted_fault_count),
            unfired_fault_count: summary.unfired_fault_count.into(),
            fault_statistics: Compressed::defer(summary.fault_statistics.clone()),
            coverage_counts: Compressed::encode(&summary.coverage_counts),
            markers: summary.markers.clone(),
            values: summary.values.clone(),
            missing_files: summary.missing_files.clone(),
            expectations: summary.expectations.clone(),
            wall_seconds: wall_time.as_secs_f64(),
            shard_profile: None,
            worker: worker.to_owned(),
            missing_guard_layers: Vec::new(),
        })
    }

    /// Returns the class of the failure, or `None` if the execution passed.
    pub fn get_failure_kind(&self) -> Option<FailureKind> {
        self.failure.as_ref().map(|failure| failure.kind)
    }
}

/// The final result of a seed. A campaign has at most one per seed, and it never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    /// The seed.
    pub seed: u64,
    /// The execution that decided the verdict.
    pub outcome: Outcome,
    /// The worker of the other execution, if two were compared.
    pub compared_worker: Option<String>,
    /// The wall time of all executions that led to the verdict, reruns included.
    #[serde(default)]
    pub total_wall_seconds: f64,
    /// For a failure: the bundle's path relative to the root of the store.
    pub bundle_key: Option<String>,
}

impl Verdict {
    /// Returns whether two completed executions were compared.
    pub fn is_verified(&self) -> bool {
        self.compared_worker.is_some() && self.outcome.get_failure_kind() != Some(FailureKind::Hang)
    }
}
