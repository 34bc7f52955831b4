//! The fault and process events that a bundle keeps however early they occur.

use relaysim_model::{EventKind, HostId, TraceRecord};
use std::collections::{BTreeMap, VecDeque};

const MAX_RECORD_COUNT: usize = 4096;

#[derive(Default)]
pub(crate) struct LifecycleLog {
    /// The latest events, each with its index.
    records: VecDeque<(u64, TraceRecord)>,
    /// The evicted `FaultStart` events, by the index of the fault and by host.
    earlier_fault_starts: BTreeMap<u32, BTreeMap<HostId, (u64, TraceRecord)>>,
}

impl LifecycleLog {
    pub(crate) fn push_record(&mut self, index: u64, record: TraceRecord) {
        if self.records.len() == MAX_RECORD_COUNT {
            self.evict_record();
        }
        self.records.push_back((index, record));
    }

    fn evict_record(&mut self) {
        let (index, record) = self.records.pop_front().expect("the log is full");
        let Some(event) = record.decode() else { return };
        if let EventKind::FaultStart { fault_index } = event.kind {
            self.earlier_fault_starts.entry(fault_index).or_default().insert(event.host, (index, record));
        } else if let EventKind::FaultEnd { fault_index } = event.kind
            && let Some(starts) = self.earlier_fault_starts.get_mut(&fault_index).filter(|starts| starts.len() > 1)
        {
            starts.remove(&event.host);
        }
    }

    /// Returns the retained events whose index is less than `end_index`.
    pub(crate) fn list_records(&self, end_index: u64) -> Vec<(u64, TraceRecord)> {
        self.records.iter().copied().filter(|&(index, _)| index < end_index).collect()
    }

    /// Returns the evicted starts of faults that had not ended at their eviction, and at least one of each fault.
    pub(crate) fn list_earlier_fault_starts(&self) -> Vec<(u64, TraceRecord)> {
        let mut starts = Vec::from_iter(self.earlier_fault_starts.values().flat_map(BTreeMap::values).copied());
        starts.sort_unstable_by_key(|&(index, _)| index);
        starts
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use relaysim_model::TraceEvent;

    #[test]
    fn evicted_fault_keeps_its_active_starts_and_at_least_one() {
        let mut log = LifecycleLog::default();
        let [start, end] =
            [|fault_index| EventKind::FaultStart { fault_index }, |fault_index| EventKind::FaultEnd { fault_index }];
        let events = [(start(0), 0..3), (start(1), 0..3), (end(0), 0..3), (end(1), 1..2)];
        let padding = (EventKind::ProcessPause {}, 0..MAX_RECORD_COUNT as u32);
        let events = events.into_iter().chain([padding]).flat_map(|(kind, hosts)| hosts.map(move |host| (kind, host)));
        for (index, (kind, host)) in (0..).zip(events) {
            log.push_record(index, TraceEvent { time_ns: 0, host: HostId(host), kind }.encode());
        }
        assert_eq!(Vec::from_iter(log.list_earlier_fault_starts().iter().map(|&(index, _)| index)), [2, 3, 5]);
        assert_eq!(log.list_records(u64::MAX).len(), MAX_RECORD_COUNT);
    }
}
