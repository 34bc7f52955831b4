//! Predicts the task that a socket's reader will wake for a packet.
//!
//! A flow is the packets of similar size that one task sends to one port. The task that a flow's last packet woke is
//! predicted to be woken by the next one too.

use crate::prefetch_lines;
use std::hint::select_unpredictable;

const BUCKETS_PER_TASK: usize = 8;
/// The bits of a key that an entry stores. Its other bits are the index of a slot.
const TAG_MASK: u32 = 0xff << 24;

/// A hash that identifies a flow.
#[derive(Clone, Copy, Default)]
pub struct FlowKey(pub u32);

impl FlowKey {
    #[inline(always)]
    pub(crate) fn new(origin: u32, (host, port): (u32, u16), payload_length: u16) -> Self {
        let key = u64::from(origin ^ u32::from(port) << 16) << 24
            ^ u64::from(host << 5 | (u32::from(payload_length) | 1).ilog2());
        // The tag is never that of an empty entry.
        Self((key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32 | 1 << 24)
    }
}

/// A two-way set-associative cache. The number of buckets is 0 or a power of two.
#[derive(Default)]
pub(crate) struct FlowTable(Vec<[u32; 2]>);

impl FlowTable {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn grow_for_tasks(&mut self, task_count: usize) {
        self.0.resize((task_count * BUCKETS_PER_TASK).next_power_of_two(), [0; 2]);
    }

    #[inline(always)]
    fn get_bucket_index(&self, flow: FlowKey) -> usize {
        flow.0 as usize & self.0.len().wrapping_sub(1)
    }

    #[inline(always)]
    pub(crate) fn prefetch_bucket(&self, flow: FlowKey) {
        prefetch_lines(self.0.as_ptr().wrapping_add(self.get_bucket_index(flow)), 1);
    }

    /// Returns the index of the slot, or 0, and whether `flow` is known. The table must not be empty.
    ///
    /// An `Option` compiles to a branch, which is often mispredicted and then serializes the callers' cache misses.
    #[inline(always)]
    pub(crate) fn predict_slot(&self, flow: FlowKey) -> (u32, bool) {
        let [first, second] = self.0[self.get_bucket_index(flow)].map(|entry| entry ^ flow.0 & TAG_MASK);
        let slot_index = first.min(second);
        let is_known = slot_index & TAG_MASK == 0;
        (select_unpredictable(is_known, slot_index, 0), is_known)
    }

    #[inline(always)]
    pub(crate) fn record_wake(&mut self, flow: FlowKey, slot_index: u32) {
        let (index, entry) = (self.get_bucket_index(flow), flow.0 & TAG_MASK | slot_index);
        if let Some([first, second]) = self.0.get_mut(index)
            && (*first != entry) & (*second != entry)
        {
            std::hint::cold_path();
            if (*first ^ entry) & TAG_MASK != 0 {
                *second = *first;
            }
            *first = entry;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_keeps_the_latest_wake_of_two_flows() {
        let mut table = FlowTable::default();
        let flows = [1, 3, 5].map(|tag| FlowKey(tag << 24));
        table.grow_for_tasks(1);
        assert_eq!(table.predict_slot(flows[0]), (0, false));
        for (flow_index, slot_index) in [(0, 10), (1, 11), (0, 12), (0, 13)] {
            table.record_wake(flows[flow_index], slot_index);
        }
        assert_eq!(flows.map(|flow| table.predict_slot(flow)), [(13, true), (11, true), (0, false)]);
    }
}
