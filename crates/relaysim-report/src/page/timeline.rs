//! The layout of the fault timeline.

use relaysim_format::{HostId, RunSummary};
use relaysim_runner::{Relevance, rank_last_faults, rate_faults};
use std::cmp::Reverse;

const MAX_ROW_COUNT: usize = 60;
const MAX_RANKED_ROW_COUNT: usize = 20;

/// A fault that started.
pub(super) struct TimelineRow {
    pub description: String,
    pub start_time_ns: u64,
    /// The start and the end of the fault, in percent of the run's duration.
    pub start_percent: f64,
    pub end_percent: f64,
    pub affects_path: bool,
}

/// Returns the faults in the order in which they started. Of too many, it keeps the last ones of important hosts, and those near the failure.
pub(super) fn create_timeline(summary: &RunSummary, path_hosts: &[HostId]) -> Vec<TimelineRow> {
    let to_percent = |time_ns| 100.0 * time_ns as f64 / summary.end_time_ns.max(1) as f64;
    let (mut intervals, relevances) = (summary.list_fault_intervals(), rate_faults(summary, path_hosts));
    let ranked_intervals = rank_last_faults(summary).into_iter().take(MAX_RANKED_ROW_COUNT);
    let ranked_indices = Vec::from_iter(ranked_intervals.map(|interval| interval.fault_index));
    intervals.sort_by_cached_key(|interval| {
        let is_unrelated = relevances[interval.fault_index] == Relevance::Unknown;
        (!ranked_indices.contains(&interval.fault_index), is_unrelated, Reverse(interval.end_ns.unwrap_or(u64::MAX)))
    });
    intervals.truncate(MAX_ROW_COUNT);
    intervals.sort_by_key(|interval| (interval.start_ns, interval.fault_index));
    let rows = intervals.into_iter().map(|interval| TimelineRow {
        description: summary.schedule.faults[interval.fault_index].fault.to_string(),
        start_time_ns: interval.start_ns,
        start_percent: to_percent(interval.start_ns),
        end_percent: interval.end_ns.map_or(100.0, to_percent),
        affects_path: relevances[interval.fault_index] != Relevance::Unknown,
    });
    rows.collect()
}
