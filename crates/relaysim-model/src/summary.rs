//! What a run reports when it ends.

use crate::{Distribution, Expectations, Failure, FaultSchedule, FaultStatistics, TraceHash, TraceRecord};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::IpAddr;

/// The deterministic result of one execution.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunSummary {
    /// How the run ended.
    pub result: RunResult,
    /// The hash of the whole trace.
    pub trace_hash: TraceHash,
    /// Virtual time at the end.
    pub end_time_ns: u64,
    /// Event totals.
    pub counters: RunCounters,
    /// The scheduled and generated faults. Running with this schedule gives the same hash.
    pub schedule: FaultSchedule,
    /// The number of faults in `schedule` that never started.
    pub unfired_fault_count: u32,
    /// The number of faults that `schedule` lacks, because the request has omitted the excerpt of a pass.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub omitted_fault_count: u32,
    /// Whether `schedule` depends on which code the run executed, and so on its capture and log output.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_automatic_triggers: bool,
    /// 1 for a run of this release, and 0 for one of eed4887 or 361c2d8.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub harness_version: u32,
    /// Totals over the faults that started.
    #[serde(default)]
    pub fault_statistics: FaultStatistics,
    /// In a coverage build: the values of LLVM's counters.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub coverage_counts: Vec<u64>,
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
    /// The tables that identifiers in `trace` index.
    pub names: TraceNames,
    /// The retained part of the trace.
    pub trace: TraceExcerpt,
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

impl RunSummary {
    /// Returns whether the build that ran is from eed4887 or 361c2d8.
    pub fn is_from_older_build(&self) -> bool {
        self.harness_version == 0
    }

    /// Returns the failure, or `None` for a pass or a usage error.
    pub fn get_failure(&self) -> Option<&Failure> {
        if let RunResult::Failed(failure) = &self.result { Some(failure) } else { None }
    }

    /// Creates the summary of a run that could not start.
    pub fn from_usage_error(message: String) -> Self {
        Self {
            result: RunResult::UsageError(message),
            trace_hash: TraceHash::default(),
            end_time_ns: 0,
            counters: RunCounters::default(),
            schedule: FaultSchedule::default(),
            unfired_fault_count: 0,
            has_automatic_triggers: false,
            omitted_fault_count: 0,
            harness_version: 0,
            fault_statistics: FaultStatistics::default(),
            coverage_counts: Vec::new(),
            markers: BTreeMap::new(),
            values: BTreeMap::new(),
            missing_files: Vec::new(),
            expectations: Expectations::default(),
            names: TraceNames::default(),
            trace: TraceExcerpt::default(),
        }
    }
}

/// How a run ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RunResult {
    /// Every client returned `Ok`.
    Passed,
    /// The code under test failed.
    Failed(Box<Failure>),
    /// The test, a parameter or the schedule is invalid. This is no verdict.
    UsageError(String),
}

impl RunResult {
    /// The usage error of a sharded execution that has predicted a later end than the real one. It must be repeated
    /// without predictions.
    pub const MISPREDICTED_END_MESSAGE: &str = "a client returned before its timer, up to which other shards have run";
}

/// Event totals of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunCounters {
    /// All trace events.
    pub event_count: u64,
    /// Task polls.
    pub poll_count: u64,
    /// Timers that were armed, including those that were cancelled or reset afterwards.
    pub timer_count: u64,
    /// Packets accepted by a socket.
    pub delivery_count: u64,
    /// Packets dropped for any reason.
    pub drop_count: u64,
}

/// The tables that trace identifiers index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceNames {
    /// Host names, by [`HostId`](crate::HostId).
    pub hosts: Vec<String>,
    /// IP addresses, by [`AddressId`](crate::AddressId).
    pub addresses: Vec<IpAddr>,
    /// Spawn locations as `file:line`, by [`SiteId`](crate::SiteId).
    pub sites: Vec<String>,
}

/// The hash of the first `event_count` events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The length of the hashed prefix.
    pub event_count: u64,
    /// Virtual time of the last event of the prefix.
    pub time_ns: u64,
    /// The hash of the prefix.
    pub hash: TraceHash,
}

/// The bounded part of a trace that every run retains. Replay regenerates the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceExcerpt {
    /// Evenly spaced hashes over the whole run.
    pub checkpoints: Vec<Checkpoint>,
    /// The hash at the event count that the request named, for an exact comparison with a hang.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub requested_checkpoint: Option<Checkpoint>,
    /// The last fault and process lifecycle events, each with its event index.
    pub lifecycle_records: Vec<(u64, TraceRecord)>,
    /// The `FaultStart` events before those: all that had not ended by then, and at least one of each fault.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_fault_starts: Vec<(u64, TraceRecord)>,
    /// For a sharded run that ends within a tick: the index of that tick's first event. The trace has only one shard's
    /// events in it, which have other indices in a run that completes the tick.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial_tick_index: Option<u64>,
    /// For such a run: the index of the shard that has failed, and the number of events in its own trace.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard_end: Option<(u8, u64)>,
    /// The event index of `final_records[0]`. It is 0 if the whole trace fits in 256 KiB.
    pub final_start_index: u64,
    /// The last events of the run.
    pub final_records: Vec<TraceRecord>,
    /// For `nondeterminism`: one side of the first difference between two further executions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub divergent_event: Option<DivergentEvent>,
}

/// One side of the first event at which two executions differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DivergentEvent {
    /// The event's index.
    pub index: u64,
    /// The event, or `None` if this side's trace ends before it.
    pub record: Option<TraceRecord>,
}

impl From<Failure> for RunResult {
    fn from(failure: Failure) -> Self {
        Self::Failed(Box::new(failure))
    }
}
