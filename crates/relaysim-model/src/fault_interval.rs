//! When the faults of a run were active.

use crate::{EventKind, HostId, RunSummary, TraceEvent};
use std::collections::BTreeMap;

/// A fault that started.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FaultInterval {
    /// A valid index in the run's schedule.
    pub fault_index: usize,
    /// Virtual time of the start.
    pub start_ns: u64,
    /// Virtual time of the end, or `None` if the run ended first.
    pub end_ns: Option<u64>,
    /// The hosts of its retained events, possibly repeated.
    pub hosts: Vec<HostId>,
}

impl RunSummary {
    /// Returns the faults that started, ordered by their start and then by their index.
    pub fn list_fault_intervals(&self) -> Vec<FaultInterval> {
        let (faults, records) = (&self.schedule.faults, &self.trace.lifecycle_records);
        let mut intervals = BTreeMap::new();
        // A run retains only its last lifecycle events, and the earlier starts. An older build lacks those, but its
        // schedule has the times of the faults without a trigger.
        let first_retained_ns = records.first().map_or(0, |(_, record)| record.get_time_ns());
        let scheduled_starts = (faults.iter().enumerate())
            .filter(|(_, scheduled)| scheduled.trigger.is_none() && scheduled.at.as_nanos() < first_retained_ns.into())
            .map(|(fault_index, scheduled)| (fault_index, scheduled.at.as_nanos() as u64, None));
        let recorded_starts =
            self.trace.earlier_fault_starts.iter().filter_map(|(_, record)| match record.decode()? {
                TraceEvent { kind: EventKind::FaultStart { fault_index }, time_ns, host } => {
                    Some((fault_index as usize, time_ns, Some(host)))
                }
                _ => None,
            });
        for (fault_index, start_ns, host) in recorded_starts.chain(scheduled_starts) {
            let Some(scheduled) = faults.get(fault_index) else { continue };
            let end_ns = u64::try_from(u128::from(start_ns) + scheduled.fault.duration.as_nanos());
            let end_ns = end_ns.ok().filter(|&end_ns| end_ns <= first_retained_ns);
            let interval = FaultInterval { fault_index, start_ns, end_ns, hosts: Vec::new() };
            intervals.entry(fault_index).or_insert(interval).hosts.extend(host);
        }
        for event in records.iter().filter_map(|(_, record)| record.decode()) {
            let (fault_index, end_ns) = match event.kind {
                EventKind::FaultStart { fault_index } => (fault_index as usize, None),
                EventKind::FaultEnd { fault_index } => (fault_index as usize, Some(event.time_ns)),
                _ => continue,
            };
            if end_ns.is_none() && fault_index < faults.len() {
                let interval = FaultInterval { fault_index, start_ns: event.time_ns, end_ns, hosts: Vec::new() };
                intervals.entry(fault_index).or_insert(interval);
            }
            if let Some(interval) = intervals.get_mut(&fault_index) {
                interval.end_ns = end_ns;
                interval.hosts.push(event.host);
            }
        }
        let mut intervals = Vec::from_iter(intervals.into_values());
        intervals.sort_by_key(|interval| interval.start_ns);
        intervals
    }
}
