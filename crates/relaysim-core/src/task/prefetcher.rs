//! Loads a task's memory into the cache before it is needed. See journal/working-set-prefetch.md.
//!
//! At the start of a tick, the prefetcher loads the working sets of the tasks that the arriving packets are predicted
//! to wake, because the readers of the sockets touch those first. A few polls before a task runs, it loads the rest.
//!
//! Invariant: nothing here affects a result, or allocates on the run heap.

use super::Executor;
use super::flow_table::{FlowKey, FlowTable};
use super::table::TaskSlot;
use super::working_set::{HeapScanner, get_future_addresses, prefetch_future};
use crate::net::Packet;
use crate::prefetch::prefetch_lines;
use crate::trace::PROGRESS;
use crate::world::World;
use relaysim_model::{HostId, TaskId};
use std::ops::Range;
use std::sync::atomic::Ordering;

/// Predictions for this many packets are made together, so that their cache misses overlap.
pub(crate) const PREDICTION_BATCH_LENGTH: usize = 256;
/// A smaller heap stays in the L2 cache.
const MIN_HEAP_SIZE: usize = 2 << 20;
/// The working sets of fewer tasks stay in the L2 cache too.
pub(super) const MIN_TASK_COUNT: usize = 1024;
/// Scanning this many bytes of heap for new tasks takes about as long as a poll without a working set loses.
const SCANNED_BYTES_PER_UNSERVED_POLL: usize = 512;
/// Working sets go out of date, so all tasks are scanned after one poll per this many bytes of heap.
const SCANNED_BYTES_PER_POLL: usize = 3;
/// The same for a poll whose hash table entry has moved since.
const SCANNED_BYTES_PER_OUTDATED_POLL: usize = 128;
const EVENTS_PER_TABLE_REFRESH: u64 = 512;
const MAX_PACKETS_PER_WAKE: i64 = 8;

/// What the prefetcher knows about the task of a slot.
#[derive(Clone, Copy, Default)]
pub(super) struct SlotHint {
    scan_result: ScanResult,
    /// The instant for which the task was last prefetched, modulo 255 and plus 1, or 0 if there was none.
    instant_stamp: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum ScanResult {
    #[default]
    None,
    WorkingSet,
    WorkingSetAndObject,
}

impl SlotHint {
    #[inline(always)]
    fn has_working_set(self) -> bool {
        self.scan_result != ScanResult::None
    }

    #[inline(always)]
    pub(super) fn has_object(self) -> bool {
        self.scan_result == ScanResult::WorkingSetAndObject
    }
}

struct Predictions {
    slot_indices: [u32; PREDICTION_BATCH_LENGTH],
    /// The elements of `slot_indices` that have not been prefetched.
    pending: Range<usize>,
}

impl Default for Predictions {
    fn default() -> Self {
        Self { slot_indices: [0; _], pending: 0..0 }
    }
}

#[derive(Default)]
pub(crate) struct Prefetcher {
    instant_stamp: u8,
    heap_start: usize,
    flows: FlowTable,
    predictions: Predictions,
    /// Positive if readers have recently passed enough of their packets to other tasks for prediction to save time.
    prediction_credit: i64,
    /// The flow of the packet that the current poll received last.
    received_flow: Option<FlowKey>,
    /// The polls with a working set, since `full_scan_credit` was updated.
    served_poll_count: usize,
    /// The bytes that could be scanned in the time that outdated working sets have lost.
    full_scan_credit: usize,
    /// The result of `count_moved_entries` when all tasks were last scanned.
    scanned_moved_entry_count: usize,
    /// The polls of tasks that are older than one instant and have no working set, since the last scan.
    unserved_poll_count: usize,
    /// The number of events, in units of `EVENTS_PER_TABLE_REFRESH`, at the last refresh.
    refresh_index: u64,
}

#[inline(always)]
pub(super) fn prefetch_slot(slots: &[TaskSlot], index: usize) {
    prefetch_lines(slots.as_ptr().wrapping_add(index), 2);
}

impl Prefetcher {
    pub(super) fn start_instant(&mut self) {
        self.instant_stamp = self.instant_stamp.wrapping_add(1).max(1);
        self.received_flow = None;
    }

    #[inline(always)]
    pub(super) fn start_poll(&mut self) {
        self.received_flow = None;
    }

    #[inline(always)]
    pub(super) fn record_wake(&mut self, task: TaskId) {
        if let Some(flow) = self.received_flow {
            self.prediction_credit += MAX_PACKETS_PER_WAKE;
            self.flows.record_wake(flow, task.index() as u32);
        }
    }

    /// Prefetches a task that will be polled soon, or dropped if `is_aborted` is set.
    #[inline(always)]
    pub(super) fn prefetch_task(&mut self, slot: &mut TaskSlot, is_aborted: bool) {
        let previous_stamp = std::mem::replace(&mut slot.hint.instant_stamp, self.instant_stamp);
        // A task that has just been spawned is still in the cache.
        if previous_stamp == 0 {
            return;
        }
        slot.future.as_ref().inspect(|future| prefetch_future(future));
        if previous_stamp == self.instant_stamp {
            return;
        }
        if slot.hint.has_working_set() {
            self.served_poll_count += 1;
            slot.working_set.prefetch(self.heap_start);
        } else if is_aborted {
            slot.working_set.prefetch_buffer();
        } else {
            self.unserved_poll_count += 1;
        }
    }

    fn learn_working_sets(&mut self, slots: &mut [TaskSlot], scanner: HeapScanner, includes_all: bool) {
        self.flows.grow_for_tasks(slots.len());
        let slots = Vec::from_iter(slots.iter_mut().filter(|slot| includes_all || !slot.hint.has_working_set()));
        let roots = Vec::from_iter(slots.iter().map(|slot| slot.future.as_ref().map_or(0..0, get_future_addresses)));
        let mut entries = slots.into_iter().zip(&roots);
        (scanner.find_working_sets)(
            &roots,
            &mut |lines, object| {
                let Some((slot, root)) = entries.next() else { return };
                slot.working_set.assign_lines(lines, root, self.heap_start);
                slot.hint.scan_result = ScanResult::WorkingSet;
                if !object.is_empty() {
                    slot.working_set.set_object(&object, self.heap_start);
                    slot.hint.scan_result = ScanResult::WorkingSetAndObject;
                }
            },
            || _ = PROGRESS.fetch_add(1, Ordering::Relaxed),
        );
    }
}

impl Executor {
    /// Adds two cache lines that no scan finds, because the current task holds an index and not their `address`.
    pub(crate) fn add_to_working_set(&mut self, address: usize) {
        if let Some(task) = self.current_task {
            self.slots[task.index()].working_set.replace_last_pair(address, self.prefetcher.heap_start);
        }
    }
}

impl World {
    /// The flow of a packet that is sent now. A forwarded packet continues the flow of the one that was received.
    #[inline(always)]
    pub(crate) fn get_flow_key(&self, destination: HostId, payload_length: u16) -> FlowKey {
        let task = self.executor.current_task.map_or(0, |task| task.index() as u32);
        FlowKey::new(self.executor.prefetcher.received_flow.map_or(task, |flow| flow.0), destination, payload_length)
    }

    #[inline(always)]
    pub(crate) fn record_received_flow(&mut self, flow: FlowKey) {
        let prefetcher = &mut self.executor.prefetcher;
        prefetcher.received_flow = Some(flow);
        prefetcher.prediction_credit -= 1;
    }

    /// Predicts the tasks that the first `PREDICTION_BATCH_LENGTH` of `packets` will wake.
    #[inline]
    pub(crate) fn predict_woken_tasks(&mut self, packets: &[Packet]) {
        let prefetcher = &mut self.executor.prefetcher;
        prefetcher.prediction_credit = prefetcher.prediction_credit.clamp(-1000, 1000);
        if prefetcher.prediction_credit > 0 && !prefetcher.flows.is_empty() {
            self.predict_batch(&packets[..packets.len().min(PREDICTION_BATCH_LENGTH)]);
        }
    }

    #[inline(never)]
    fn predict_batch(&mut self, packets: &[Packet]) {
        let prefetcher = &mut self.executor.prefetcher;
        for packet in packets {
            prefetcher.flows.prefetch_bucket(packet.flow);
            prefetch_lines(self.hosts.as_ptr().wrapping_add(packet.destination_host.0 as usize), 1);
        }
        let mut slot_count = 0;
        for packet in packets {
            let (slot_index, is_known) = prefetcher.flows.predict_slot(packet.flow);
            prefetcher.predictions.slot_indices[slot_count % PREDICTION_BATCH_LENGTH] = slot_index;
            prefetch_slot(&self.executor.slots, slot_index as usize);
            slot_count += usize::from(is_known);
            self.network.prefetch_primary_socket(&self.hosts[packet.destination_host.0 as usize].interface);
        }
        prefetcher.served_poll_count += slot_count;
        prefetcher.predictions.pending = 0..slot_count;
    }

    /// Prefetches the working set of one predicted task. A machine with busy memory would drop most of a longer burst.
    #[inline(always)]
    pub(crate) fn prefetch_predicted_task(&mut self) {
        let Prefetcher { predictions, instant_stamp, heap_start, .. } = &mut self.executor.prefetcher;
        if let Some(index) = predictions.pending.next()
            && let slot_index = predictions.slot_indices[index % PREDICTION_BATCH_LENGTH]
            && let Some(slot) = self.executor.slots.get_mut(slot_index as usize)
            && slot.hint.has_working_set()
        {
            slot.hint.instant_stamp = *instant_stamp;
            slot.working_set.prefetch(*heap_start);
        }
    }

    /// Prefetches the large objects of `task`, which is polled next, and of the tasks that will probably follow.
    #[cold]
    #[inline(never)]
    pub(super) fn prefetch_objects(&self, task: TaskId) {
        let (Some(scanner), executor) = (&self.hooks.heap_scanner, &self.executor) else { return };
        let mut slots =
            std::iter::once(task).chain(executor.list_next_tasks()).map(|task| &executor.slots[task.index()]);
        (scanner.prefetch_objects)(&std::array::from_fn(|_| {
            let slot = slots.next().filter(|slot| slot.hint.has_object());
            slot.map_or(0..0, |slot| slot.working_set.get_object(executor.prefetcher.heap_start))
        }));
    }

    #[inline]
    pub(crate) fn refresh_table_entries(&mut self) {
        let index = self.trace.event_count() / EVENTS_PER_TABLE_REFRESH;
        if std::mem::replace(&mut self.executor.prefetcher.refresh_index, index) != index
            && self.executor.slots.len() >= MIN_TASK_COUNT
            && let Some(scanner) = self.hooks.heap_scanner
        {
            (scanner.refresh_table_entries)();
        }
    }

    /// Scans the heap once the polls without a current working set have lost as much time as the scan takes.
    #[inline]
    pub(crate) fn update_working_sets(&mut self) {
        let prefetcher = &mut self.executor.prefetcher;
        if self.executor.slots.len() < MIN_TASK_COUNT
            || prefetcher.served_poll_count + prefetcher.unserved_poll_count < MIN_TASK_COUNT
        {
            return;
        }
        let (Some(scanner), Some(with_side_heap)) = (self.hooks.heap_scanner, self.hooks.with_side_heap) else {
            return;
        };
        let (addresses, moved_entry_count) = ((scanner.get_heap_range)(), (scanner.count_moved_entries)());
        let slots = &mut self.executor.slots;
        let outdated_count = (moved_entry_count - prefetcher.scanned_moved_entry_count).min(slots.len());
        let bytes_per_poll = SCANNED_BYTES_PER_POLL + SCANNED_BYTES_PER_OUTDATED_POLL * outdated_count / slots.len();
        prefetcher.full_scan_credit += std::mem::take(&mut prefetcher.served_poll_count) * bytes_per_poll;
        let includes_all = prefetcher.full_scan_credit >= addresses.len();
        let includes_new = prefetcher.unserved_poll_count * SCANNED_BYTES_PER_UNSERVED_POLL >= addresses.len();
        if (includes_all || includes_new) && addresses.len() >= MIN_HEAP_SIZE {
            (prefetcher.heap_start, prefetcher.unserved_poll_count) = (addresses.start, 0);
            if includes_all {
                (prefetcher.full_scan_credit, prefetcher.scanned_moved_entry_count) = (0, moved_entry_count);
            }
            with_side_heap(&mut || prefetcher.learn_working_sets(slots, scanner, includes_all));
        }
    }
}
