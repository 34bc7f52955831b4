//! Decides which snapshot gives a request the same output as a run from the start.

use crate::{EventWindow, FaultKind, LogFilter, RunRequest, RunSpec, ScheduledFault, SnapshotState, Traffic};
use serde::{Deserialize, Serialize};
use std::ops::{Range, RangeInclusive};

/// Arrivals that are at most this far apart are stored as one range.
const MAX_ARRIVAL_GAP_NS: u64 = 100_000_000;

/// The frames of an execution that its caller reads. The default is all of them.
#[derive(Clone, Debug, Default)]
pub struct RequiredOutput {
    /// The events and log lines from the start of this window.
    pub window: EventWindow,
    /// Also the `Send` event of each packet that arrives or is dropped in `window`.
    pub includes_earlier_sends: bool,
}

impl From<EventWindow> for RequiredOutput {
    fn from(window: EventWindow) -> Self {
        Self { window, includes_earlier_sends: false }
    }
}

/// One snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatalogEntry {
    /// Its position.
    pub state: SnapshotState,
    /// The virtual times at which packets that were sent before the snapshot arrive or are dropped.
    pub arrival_times_ns: Vec<RangeInclusive<u64>>,
}

impl CatalogEntry {
    /// Extends `arrival_times_ns`. The times must not decrease.
    pub fn add_arrival(&mut self, time_ns: u64) {
        let previous = self.arrival_times_ns.pop_if(|range| time_ns - range.end() <= MAX_ARRIVAL_GAP_NS);
        self.arrival_times_ns.push(previous.map_or(time_ns, |range| *range.start())..=time_ns);
    }

    fn has_arrival_in(&self, times_ns: &Range<u64>) -> bool {
        self.arrival_times_ns.iter().any(|range| *range.start() < times_ns.end && *range.end() >= times_ns.start)
    }

    fn precedes_output(&self, RequiredOutput { window, includes_earlier_sends }: &RequiredOutput) -> bool {
        (self.state.event_count <= window.indices.start || self.state.time_ns < window.times_ns.start)
            && !(*includes_earlier_sends && self.has_arrival_in(&window.times_ns))
    }
}

/// The snapshots of one run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SnapshotCatalog {
    /// What the snapshots run.
    pub spec: RunSpec,
    /// Selects the spans whose text the snapshots hold.
    pub span_filter: LogFilter,
    /// Earliest first.
    pub entries: Vec<CatalogEntry>,
}

impl SnapshotCatalog {
    /// Returns the index of the latest snapshot that can serve `request`.
    pub fn find_snapshot(&self, request: &RunRequest, output: &RequiredOutput) -> Option<usize> {
        let end_ns = find_first_difference(&self.spec, &request.spec);
        self.entries.iter().rposition(|entry| {
            entry.state.time_ns < end_ns
                && entry.precedes_output(output)
                && self.has_spans_of(&entry.state, &request.capture.log_filter)
        })
    }

    /// A log line starts with its spans, which can be older than the snapshot. A fork can show all of those or none.
    fn has_spans_of(&self, state: &SnapshotState, filter: &LogFilter) -> bool {
        let kinds = || state.span_kinds.iter();
        filter.get_max_level() <= self.span_filter.get_max_level()
            && (kinds().all(|kind| kind.is_selected_by(filter) == kind.is_selected_by(&self.span_filter))
                || !kinds().any(|kind| kind.is_selected_by(filter)))
    }
}

/// Returns the virtual time before which a snapshot of `base` can continue as `other`.
pub fn find_first_difference(base: &RunSpec, other: &RunSpec) -> u64 {
    if (&base.test, base.seed, &base.parameters) != (&other.test, other.seed, &other.parameters)
        || base.shard_count != other.shard_count
    {
        return 0;
    }
    let schedule_difference_ns = match (&base.schedule, &other.schedule) {
        (base, other) if base == other => u64::MAX,
        (Some(base), Some(other)) => find_schedule_difference(&base.faults, &other.faults),
        _ => 0,
    };
    let branches = [base.branch, other.branch].into_iter().flatten().filter(|_| base.branch != other.branch);
    branches.map(|branch| branch.time_ns).fold(schedule_difference_ns, u64::min)
}

/// The trace has the index of each fault, so all faults from the first unequal one count as different.
fn find_schedule_difference(base: &[ScheduledFault], other: &[ScheduledFault]) -> u64 {
    // A run without faults keeps no statistics of them.
    if base.is_empty() || other.is_empty() {
        return 0;
    }
    let equal_count = base.iter().zip(other).take_while(|(base, other)| base == other).count();
    let find_first_effect = |ScheduledFault { at, fault, trigger }: &ScheduledFault| {
        let affects_set_up = trigger.is_some()
            || matches!(fault.kind, FaultKind::Link { .. } | FaultKind::ChangeAddress)
            || fault.traffic.contains(&Traffic::ExistingFlows);
        if affects_set_up { 0 } else { at.as_nanos() as u64 }
    };
    base[equal_count..].iter().chain(&other[equal_count..]).map(find_first_effect).fold(u64::MAX, u64::min)
}
