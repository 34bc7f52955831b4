//! The input of a run.

use crate::filter::CapturedEvent;
use crate::{Branch, Checkpoint, EventFilter, FaultSchedule, ShardAssignment, ShardCount};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// Everything besides the build that determines a trace hash.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunSpec {
    /// The test's module path without the crate name, as libtest prints it.
    pub test: String,
    /// The root of all random streams.
    pub seed: u64,
    /// The values of `--parameter`.
    pub parameters: BTreeMap<String, String>,
    /// If set, replaces the faults of the set-up function.
    pub schedule: Option<FaultSchedule>,
    /// If set, the run draws differently from a virtual time. The faults of `schedule` stay as they are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub branch: Option<Branch>,
    /// The number of processes among which the hosts are divided.
    #[serde(default, skip_serializing_if = "ShardCount::is_one")]
    pub shard_count: ShardCount,
    /// How they are divided. Without it, they are assigned in order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard_assignment: Option<ShardAssignment>,
    /// Whether a run with several shards ends early, and proposes a `shard_assignment`. Its summary is no verdict.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_probe: bool,
}

/// One execution of a [`RunSpec`]. Only `spec` affects the trace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunRequest {
    /// What to run.
    pub spec: RunSpec,
    /// The CPU time within one poll after which the execution ends with a `hang` failure.
    pub hang_timeout: Duration,
    /// What to stream besides the log.
    pub capture: Capture,
}

impl RunRequest {
    /// The default of `hang_timeout`.
    pub const DEFAULT_HANG_TIMEOUT: Duration = Duration::from_secs(5);
    /// The `hang_timeout` of an execution whose `hang` no second, longer attempt confirms.
    pub const SINGLE_ATTEMPT_HANG_TIMEOUT: Duration = Duration::from_secs(60);

    /// Creates a request that captures nothing.
    pub fn new(spec: RunSpec) -> Self {
        Self { spec, hang_timeout: Self::DEFAULT_HANG_TIMEOUT, capture: Capture::default() }
    }
}

/// The parts of the trace that a run streams.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capture {
    /// The events to stream. Events that define a host, address or site are streamed outside the window too.
    pub events: Option<EventWindow>,
    /// Further conditions on the events in the window.
    #[serde(default)]
    pub filter: EventFilter,
    /// The run calls the function `relaysim_breakpoint` at the first event in this window.
    pub breakpoint: Option<EventWindow>,
    /// For a run with several shards: the shard of this event sends a breakpoint frame there, and waits for a debugger.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard_breakpoint: Option<crate::EventName>,
    /// Whether `Send` events carry their payload.
    pub payloads: bool,
    /// Whether to stream the secrets that rustls derives at the times of `events`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub tls_secrets: bool,
    /// Whether to stream the hash after every 128 events.
    pub checkpoints: bool,
    /// The summary gets the hash of this many events as its `requested_checkpoint`. Older builds ignore it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint_event_count: Option<u64>,
    /// The run ends as a `hang` instead of starting a poll after `checkpoint_event_count` events.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ends_after_checkpoint: bool,
    /// With several shards, it replaces the two fields above: the `shard_end` of the hang at which the run ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard_end: Option<(u8, u64)>,
    /// Lists the tasks that are alive after this virtual time, or at an earlier end of the run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task_list_time_ns: Option<u64>,
    /// Whether the summary of a pass lacks `schedule`, `trace` and `names`, which only its bundle needs. Older builds ignore it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub omits_pass_excerpt: bool,
    /// The summary of a pass with this hash lacks them too, because it only confirms another one. Older builds ignore it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expected_pass_hash: Option<crate::TraceHash>,
    /// Whether shards may run up to the timer of an idle client, so that the result can be
    /// [`RunResult::MISPREDICTED_END_MESSAGE`](crate::RunResult::MISPREDICTED_END_MESSAGE). Older builds ignore it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub predicts_end: bool,
    /// Whether the recorded values of a run with one shard also have fine buckets. Older builds ignore it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub records_fine_buckets: bool,
    /// The `tracing` events to print.
    #[serde(default)]
    pub log_filter: crate::LogFilter,
    /// The run becomes a snapshot at the end of the first instant with this many events in all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pause_event_count: Option<u64>,
    /// Postpones that pause until this virtual time.
    #[serde(default)]
    pub pause_time_ns: u64,
    /// Whether to follow every event, for the filters and task lists of forks. A fork then also streams the events of
    /// the packets that were sent before its snapshot.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_history: bool,
}

/// Selects the events that lie in both ranges. The default selects all events.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventWindow {
    /// Event indices.
    pub indices: Range<u64>,
    /// Virtual times.
    pub times_ns: Range<u64>,
}

impl EventWindow {
    /// Selects the events from `start_index` on.
    pub fn from_index(start_index: u64) -> Self {
        Self { indices: start_index..u64::MAX, ..Self::default() }
    }

    /// Selects the events from `start_ns` on.
    pub fn from_time(start_ns: u64) -> Self {
        Self { times_ns: start_ns..u64::MAX, ..Self::default() }
    }

    /// Limits the times to those that `checkpoints` allow for the indices. A shard can select events only by time.
    pub fn narrow_times(&mut self, checkpoints: &[Checkpoint]) {
        let earlier = checkpoints.iter().rfind(|checkpoint| checkpoint.event_count <= self.indices.start);
        self.times_ns.start = earlier.map_or(0, |checkpoint| checkpoint.time_ns).max(self.times_ns.start);
        let later = checkpoints.iter().find(|checkpoint| checkpoint.event_count >= self.indices.end);
        self.times_ns.end = later.map_or(u64::MAX, |checkpoint| checkpoint.time_ns + 1).min(self.times_ns.end);
    }

    /// Returns whether `event` lies in both ranges.
    #[inline]
    pub fn contains_event(&self, event: &CapturedEvent<'_>) -> bool {
        self.indices.contains(&event.index) && self.times_ns.contains(&event.record.get_time_ns())
    }
}

impl Default for EventWindow {
    fn default() -> Self {
        Self { indices: 0..u64::MAX, times_ns: 0..u64::MAX }
    }
}
