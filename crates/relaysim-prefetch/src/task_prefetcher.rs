//! Loads a task's memory into the cache before it is needed. See journal/working-set-prefetch.md.
//!
//! At the start of a tick, the prefetcher loads the tasks that the arriving packets are predicted to wake, because the
//! readers of the sockets touch those first. It loads any other task a few polls before that runs.
//!
//! Invariant: nothing here affects a result, or allocates on the run heap.

use crate::access_history::{AccessHistory, get_task_key};
use crate::flow_table::{FlowKey, FlowTable};
use crate::working_set::{BlockStart, HeapScanner, WorkingSet, prefetch_future};
use crate::{BlockLogs, prefetch_lines};
use std::ops::Range;

/// Predictions for this many packets are made together, so that their cache misses overlap.
pub const PREDICTION_BATCH_LENGTH: usize = 256;
/// A smaller heap stays in the L2 cache.
const MIN_HEAP_SIZE: usize = 2 << 20;
/// The working sets of fewer tasks stay in the L2 cache too.
pub const MIN_TASK_COUNT: usize = 1024;
/// Scanning this many bytes of heap for new tasks takes about as long as a poll without a working set loses.
const SCANNED_BYTES_PER_UNPREFETCHED_POLL: usize = 512;
/// Working sets go out of date, so all tasks are scanned after one poll per this many bytes of heap.
const SCANNED_BYTES_PER_POLL: usize = 3;
/// The same for a poll whose hash table entry has moved since.
const SCANNED_BYTES_PER_OUTDATED_POLL: usize = 128;
/// An aligned scan is postponed by at most this much virtual time, which is a power of two.
const MAX_SCAN_DELAY_NS: u64 = 1 << 33;
const POLLS_PER_TABLE_REFRESH: u64 = 256;
/// With fewer tasks, none becomes cold.
const MIN_COLD_TASK_COUNT: usize = 256;
const POLLS_PER_EPOCH: u64 = 256;
/// A task stays in the cache for about this many epochs.
const WARM_EPOCH_COUNT: u16 = 2;
const MAX_PACKETS_PER_WAKE: i64 = 8;
/// A larger future of a predicted task is prefetched when its packet is read, and not when that arrives.
const MAX_EARLY_FUTURE_SIZE: usize = 512;

/// An element of the executor's task table. It stores the hints, because they are read together with it.
pub trait PrefetchedSlot {
    /// Returns `None` if the slot holds no future.
    fn get_future_addresses(&self) -> Option<Range<usize>>;
    /// Returns the fields that belong to the prefetcher.
    fn get_hints(&self) -> (SlotHint, &WorkingSet);
    /// As [`Self::get_hints`].
    fn get_hints_mut(&mut self) -> (&mut SlotHint, &mut WorkingSet);
}

/// Prefetches the slot at `index`, which need not exist.
#[inline(always)]
pub fn prefetch_slot<S: PrefetchedSlot>(slots: &[S], index: usize) {
    prefetch_lines(slots.as_ptr().wrapping_add(index), size_of::<S>().div_ceil(crate::CACHE_LINE_SIZE));
}

/// What the prefetcher knows about the task of a slot.
#[derive(Clone, Copy, Default)]
pub struct SlotHint(u16);

impl SlotHint {
    const WORKING_SET_BIT: u16 = 1;
    const OBJECT_BIT: u16 = 2;
    /// The other bits are the epoch in which the task was last prefetched or spawned.
    const FLAG_MASK: u16 = Self::EPOCH_UNIT - 1;
    const EPOCH_UNIT: u16 = 4;

    #[inline(always)]
    fn has_working_set(self) -> bool {
        self.0 & Self::WORKING_SET_BIT != 0
    }

    /// Whether [`TaskPrefetcher::prefetch_objects`] has anything to load for the task.
    #[inline(always)]
    pub fn has_object(self) -> bool {
        self.0 & Self::OBJECT_BIT != 0
    }
}

struct Predictions {
    slot_indices: [u32; PREDICTION_BATCH_LENGTH],
    /// The elements of `slot_indices` that have not been prefetched.
    pending: Range<usize>,
    /// Whether a task of this batch has a future that exceeds `MAX_EARLY_FUTURE_SIZE`.
    has_deferred_future: bool,
}

impl Default for Predictions {
    fn default() -> Self {
        Self { slot_indices: [0; _], pending: 0..0, has_deferred_future: false }
    }
}

/// The tasks whose working sets a scan replaces.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ScanScope {
    /// Those that have none.
    NewTasks,
    /// Every task.
    AllTasks,
}

/// Learns from an executor's wakes and polls which tasks run next, and what they touch.
#[derive(Default)]
pub struct TaskPrefetcher {
    /// What each task has allocated.
    pub block_logs: BlockLogs,
    /// What each task and flow has accessed.
    pub history: AccessHistory,
    scanner: Option<HeapScanner>,
    /// The number of polls in units of `POLLS_PER_EPOCH`, followed by the bits of `SlotHint::FLAG_MASK`.
    epoch: u16,
    poll_count: u64,
    heap_start: usize,
    flows: FlowTable,
    predictions: Predictions,
    /// Positive if readers have recently passed enough of their packets to other tasks for prediction to save time.
    prediction_credit: i64,
    /// The flow of the packet that the current poll received last.
    received_flow: Option<FlowKey>,
    /// The polls with a working set, since `full_scan_credit` was updated.
    prefetched_poll_count: usize,
    /// The bytes that could be scanned in the time that outdated working sets have lost.
    full_scan_credit: usize,
    /// With [`Self::align_scans`]: the virtual time of the latest scan, and that of the next once it is due.
    aligned_scan_times: Option<(u64, Option<u64>)>,
    /// The result of `count_moved_entries` when all tasks were last scanned.
    scanned_moved_entry_count: usize,
    /// The polls of tasks that are older than one instant and have no working set, since the last scan.
    unprefetched_poll_count: usize,
    /// `poll_count` in units of `POLLS_PER_TABLE_REFRESH`, at the last refresh.
    refresh_index: u64,
}

impl TaskPrefetcher {
    /// Without a `scanner`, only slots and futures are prefetched.
    pub fn new(scanner: Option<HeapScanner>) -> Self {
        Self { scanner, heap_start: scanner.map_or(0, |scanner| (scanner.get_heap_range)().start), ..Self::default() }
    }

    /// Records that virtual time has advanced, after an instant with `poll_count` polls.
    #[inline]
    pub fn start_instant(&mut self, poll_count: u64, slot_count: usize) {
        self.poll_count += if slot_count >= MIN_COLD_TASK_COUNT { poll_count } else { 0 };
        self.epoch =
            ((self.poll_count / POLLS_PER_EPOCH) as u16).wrapping_mul(SlotHint::EPOCH_UNIT) | SlotHint::FLAG_MASK;
        self.received_flow = None;
        self.history.start_instant(poll_count);
    }

    /// Starts the next phase of `history`. It allocates, so the caller must redirect allocation.
    pub fn advance_history_phase(&mut self, slot_count: usize) {
        let logger = self.scanner.and_then(|scanner| scanner.access_logger);
        self.history.advance_access_history(logger, slot_count, self.heap_start);
    }

    /// Records that the task at `slot_index` is polled.
    #[inline(always)]
    pub fn start_poll(&mut self, slot_index: usize) {
        self.history.start_segment(get_task_key(slot_index));
        self.received_flow = None;
    }

    /// Resets the hints of `slot`, which has a new future.
    #[inline]
    pub fn record_spawn(&mut self, slot: &mut impl PrefetchedSlot, slot_index: usize) {
        *slot.get_hints_mut().0 = SlotHint(self.epoch & !SlotHint::FLAG_MASK);
        self.block_logs.clear_log(slot_index);
        if let (Some(scanner), Some(future)) = (&self.scanner, slot.get_future_addresses()) {
            let buffer = BlockStart::new((scanner.find_first_pointer)(future), self.heap_start);
            slot.get_hints_mut().1.set_successor(0, buffer);
        }
    }

    /// Records that the current poll has received a packet of `flow`, and completes the prefetch of its task.
    #[inline(always)]
    pub fn record_received_flow(&mut self, slots: &mut [impl PrefetchedSlot], flow: FlowKey) {
        if self.predictions.has_deferred_future
            && let (slot_index, true) = self.flows.predict_slot(flow)
        {
            self.prefetch_task(slots, slot_index as usize, false);
        }
        self.history.start_flow_segment(flow);
        self.received_flow = Some(flow);
        self.prediction_credit -= 1;
    }

    /// Records a wake of the task at `slot_index`.
    #[inline(always)]
    pub fn record_wake(&mut self, slot_index: u32) {
        if let Some(flow) = self.received_flow {
            self.prediction_credit += MAX_PACKETS_PER_WAKE;
            self.flows.record_wake(flow, slot_index);
            if !self.block_logs.is_empty() {
                self.block_logs.transfer_new_buffer(slot_index as usize);
            }
        }
    }

    /// Records that the task at `waker_index` has woken the one at `slot_index`, unless a flow predicts that.
    #[inline(always)]
    pub fn record_successor(&self, slots: &mut [impl PrefetchedSlot], waker_index: usize, slot_index: usize) {
        if let (None, Some(future)) = (self.received_flow, slots[slot_index].get_future_addresses()) {
            let future = BlockStart::new(future.start, self.heap_start);
            slots[waker_index].get_hints_mut().1.set_successor(slot_index as u32, future);
        }
    }

    /// The flow of a packet that the task at `slot_index` sends to a host and port. A forwarded packet continues the
    /// received flow.
    #[inline(always)]
    pub fn get_flow_key(&self, slot_index: u32, destination: (u32, u16), payload_length: u16) -> FlowKey {
        FlowKey::new(self.received_flow.map_or(slot_index, |flow| flow.0), destination, payload_length)
    }

    /// Adds the two cache lines at `address` to the working set of `slot`.
    #[inline]
    pub fn add_to_working_set(&self, slot: &mut impl PrefetchedSlot, address: usize) {
        slot.get_hints_mut().1.replace_last_pair(address, self.heap_start);
    }

    /// Whether the task of `hint` has probably left the cache since it was spawned or prefetched.
    #[inline(always)]
    pub fn is_cold(&self, hint: SlotHint) -> bool {
        self.epoch.wrapping_sub(hint.0) >= WARM_EPOCH_COUNT * SlotHint::EPOCH_UNIT
    }

    /// Prefetches the task at `slot_index` if it is cold. It will soon be polled, or dropped if `is_aborted` is set.
    #[inline(always)]
    pub fn prefetch_task(&mut self, slots: &mut [impl PrefetchedSlot], slot_index: usize, is_aborted: bool) {
        if slots.get(slot_index).is_some_and(|slot| self.is_cold(slot.get_hints().0)) {
            self.prefetch_cold_task(slots, slot_index, is_aborted);
        }
    }

    #[inline(never)]
    fn prefetch_cold_task(&mut self, slots: &mut [impl PrefetchedSlot], slot_index: usize, is_aborted: bool) {
        let Some(future) = slots[slot_index].get_future_addresses() else { return };
        prefetch_future(future);
        self.block_logs.prefetch_log(slot_index);
        if !is_aborted {
            self.history.prefetch_accesses(get_task_key(slot_index));
        }
        let (hint, working_set) = slots[slot_index].get_hints_mut();
        hint.0 = (hint.0 | !SlotHint::FLAG_MASK) & self.epoch;
        working_set.successor_block.prefetch(self.heap_start);
        if !hint.has_working_set() {
            self.unprefetched_poll_count += usize::from(!is_aborted);
            return;
        }
        self.prefetched_poll_count += 1;
        working_set.prefetch(self.heap_start);
        let successor_index = working_set.successor_index;
        prefetch_slot(slots, successor_index as usize);
        self.history.prefetch_task_record(successor_index as usize);
    }

    /// Starts a batch of arriving packets. Returns whether [`Self::predict_woken_tasks`] is possible and saves time.
    #[inline]
    pub fn start_batch(&mut self) -> bool {
        self.prediction_credit = self.prediction_credit.clamp(-1000, 1000);
        self.prediction_credit > 0 && !self.flows.is_empty()
    }

    /// Prefetches what the prediction for `flow` reads.
    #[inline(always)]
    pub fn prefetch_flow(&self, flow: FlowKey) {
        self.flows.prefetch_bucket(flow);
    }

    /// Predicts the tasks that at most [`PREDICTION_BATCH_LENGTH`] packets of `flows` will wake.
    #[inline(always)]
    pub fn predict_woken_tasks(&mut self, slots: &[impl PrefetchedSlot], flows: impl Iterator<Item = FlowKey>) {
        let mut slot_count = 0;
        for flow in flows {
            let (slot_index, is_known) = self.flows.predict_slot(flow);
            self.predictions.slot_indices[slot_count % PREDICTION_BATCH_LENGTH] = slot_index;
            prefetch_slot(slots, slot_index as usize);
            self.history.prefetch_task_record(slot_index as usize);
            slot_count += usize::from(is_known);
        }
        (self.predictions.pending, self.predictions.has_deferred_future) = (0..slot_count, false);
    }

    /// Prefetches one predicted task. A machine with busy memory would drop most of a longer burst.
    #[inline(always)]
    pub fn prefetch_predicted_task(&mut self, slots: &mut [impl PrefetchedSlot]) {
        if let Some(index) = self.predictions.pending.next() {
            let slot_index = self.predictions.slot_indices[index % PREDICTION_BATCH_LENGTH] as usize;
            let Some(slot) = slots.get(slot_index).filter(|slot| self.is_cold(slot.get_hints().0)) else { return };
            let (hint, working_set) = slot.get_hints();
            if hint.has_working_set() && slot.get_future_addresses().unwrap_or_default().len() > MAX_EARLY_FUTURE_SIZE {
                working_set.prefetch(self.heap_start);
                self.predictions.has_deferred_future = true;
            } else {
                self.prefetch_cold_task(slots, slot_index, false);
            }
        }
    }

    /// Prefetches the large objects of the tasks in `slots`, which will probably be polled in this order.
    #[inline]
    pub fn prefetch_objects<'a, S: PrefetchedSlot + 'a>(&self, mut slots: impl Iterator<Item = &'a S>) {
        let Some(scanner) = &self.scanner else { return };
        (scanner.prefetch_objects)(&std::array::from_fn(|_| {
            let hints = slots.next().map(S::get_hints).filter(|(hint, _)| hint.has_object());
            hints.map_or(0..0, |(_, working_set)| working_set.get_object(self.heap_start))
        }));
    }

    /// Postpones each scan to a multiple of a power of two that covers the time since the previous one.
    ///
    /// All shards of a run wait for one that scans, so they should scan together (journal/shard-waiting.md).
    pub fn align_scans(&mut self) {
        self.aligned_scan_times = Some((0, None));
    }

    /// Refreshes hash table entries once per `POLLS_PER_TABLE_REFRESH`, and returns the scan that is due.
    ///
    /// New tasks are due when `unprefetched_poll_count * 512` reaches the heap size, and all when `full_scan_credit` does.
    #[inline]
    pub fn plan_scan(&mut self, slot_count: usize, now_ns: u64) -> Option<ScanScope> {
        let scanner = self.scanner.as_ref().filter(|_| slot_count >= MIN_TASK_COUNT)?;
        let refresh_index = self.poll_count / POLLS_PER_TABLE_REFRESH;
        if std::mem::replace(&mut self.refresh_index, refresh_index) != refresh_index {
            (scanner.refresh_table_entries)();
        }
        if self.prefetched_poll_count + self.unprefetched_poll_count < MIN_TASK_COUNT {
            return None;
        }
        let (addresses, moved_entry_count) = ((scanner.get_heap_range)(), (scanner.count_moved_entries)());
        let outdated_count = (moved_entry_count - self.scanned_moved_entry_count).min(slot_count);
        let bytes_per_poll = SCANNED_BYTES_PER_POLL + SCANNED_BYTES_PER_OUTDATED_POLL * outdated_count / slot_count;
        self.full_scan_credit += std::mem::take(&mut self.prefetched_poll_count) * bytes_per_poll;
        let lacks_block_logs = (scanner.logs_blocks)() && !self.block_logs.covers_slots(slot_count);
        let includes_all = self.full_scan_credit >= addresses.len() || lacks_block_logs;
        let includes_new = self.unprefetched_poll_count * SCANNED_BYTES_PER_UNPREFETCHED_POLL >= addresses.len();
        if !(includes_all || includes_new) || addresses.len() < MIN_HEAP_SIZE {
            return None;
        }
        if let Some((latest_ns, next_ns)) = &mut self.aligned_scan_times {
            let period_ns = (now_ns - *latest_ns).min(MAX_SCAN_DELAY_NS).next_power_of_two();
            next_ns.get_or_insert(now_ns.next_multiple_of(period_ns));
            *latest_ns = next_ns.take_if(|next_ns| *next_ns <= now_ns)?;
        }
        self.unprefetched_poll_count = 0;
        if includes_all {
            (self.full_scan_credit, self.scanned_moved_entry_count) = (0, moved_entry_count);
        }
        Some(if includes_all { ScanScope::AllTasks } else { ScanScope::NewTasks })
    }

    /// Finds the working sets of the tasks in `scope`. It allocates, so the caller must redirect allocation.
    pub fn scan_heap(&mut self, slots: &mut [impl PrefetchedSlot], scope: ScanScope, report_progress: fn()) {
        let Some(scanner) = &self.scanner else { return };
        self.flows.grow_for_tasks(slots.len());
        if (scanner.logs_blocks)() {
            self.block_logs.grow_for_slots(slots.len());
        }
        let slots = Vec::from_iter(
            slots.iter_mut().filter(|slot| scope == ScanScope::AllTasks || !slot.get_hints().0.has_working_set()),
        );
        let roots = Vec::from_iter(slots.iter().map(|slot| slot.get_future_addresses().unwrap_or_default()));
        let mut entries = slots.into_iter().zip(&roots);
        let mut assign_working_set = |lines: &[usize], object: Range<usize>| {
            let Some((slot, root)) = entries.next() else { return };
            let (hint, working_set) = slot.get_hints_mut();
            working_set.assign_lines(lines, root, self.heap_start);
            hint.0 = hint.0 & !SlotHint::FLAG_MASK | SlotHint::WORKING_SET_BIT;
            if !object.is_empty() {
                working_set.set_object(&object, self.heap_start);
                hint.0 |= SlotHint::OBJECT_BIT;
            }
        };
        (scanner.find_working_sets)(&roots, &mut assign_working_set, report_progress);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl PrefetchedSlot for (SlotHint, WorkingSet) {
        fn get_future_addresses(&self) -> Option<Range<usize>> {
            Some(0..1)
        }

        fn get_hints(&self) -> (SlotHint, &WorkingSet) {
            (self.0, &self.1)
        }

        fn get_hints_mut(&mut self) -> (&mut SlotHint, &mut WorkingSet) {
            (&mut self.0, &mut self.1)
        }
    }

    #[test]
    fn task_is_prefetched_again_only_after_many_polls_of_many_tasks() {
        let mut prefetcher = TaskPrefetcher::new(None);
        let slots = &mut [(SlotHint(SlotHint::WORKING_SET_BIT), WorkingSet::default())];
        let instants = [(1_000, 5_000), (10, 5_000), (1_000, 5_000), (1_000, 50)];
        let prefetch_counts = instants.map(|(poll_count, slot_count)| {
            prefetcher.start_instant(poll_count, slot_count);
            (0..2).for_each(|_| prefetcher.prefetch_task(slots, 0, false));
            prefetcher.prefetched_poll_count
        });
        assert_eq!(prefetch_counts, [1, 1, 2, 2]);
    }
}
