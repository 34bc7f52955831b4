//! The layout of the fault timeline.

use relaysim_format::{EventKind, HostId, RunSummary};
use std::collections::BTreeMap;

/// A fault that started.
pub(super) struct TimelineRow {
    pub description: String,
    pub start_time_ns: u64,
    /// The start and the end of the fault, in percent of the run's duration.
    pub start_percent: f64,
    pub end_percent: f64,
    pub affects_path: bool,
}

/// Returns the faults in the order in which they started. Times come from the trace, because a trigger has none.
pub(super) fn create_timeline(summary: &RunSummary, path_hosts: &[HostId]) -> Vec<TimelineRow> {
    let mut rows = BTreeMap::new();
    for event in summary.trace.lifecycle_records.iter().filter_map(|(_, record)| record.decode()) {
        let percent = 100.0 * event.time_ns as f64 / summary.end_time_ns.max(1) as f64;
        match event.kind {
            EventKind::FaultStart { fault_index } => {
                let Some(scheduled) = summary.schedule.faults.get(fault_index as usize) else { continue };
                let row = rows.entry(fault_index).or_insert_with(|| TimelineRow {
                    description: scheduled.fault.to_string(),
                    start_time_ns: event.time_ns,
                    start_percent: percent,
                    end_percent: 100.0,
                    affects_path: false,
                });
                row.affects_path |= path_hosts.contains(&event.host);
            }
            EventKind::FaultEnd { fault_index } => {
                rows.entry(fault_index).and_modify(|row| row.end_percent = percent);
            }
            _ => {}
        }
    }
    let mut rows: Vec<_> = rows.into_values().collect();
    rows.sort_by_key(|row| row.start_time_ns);
    rows
}
