//! Loads a task's memory into the cache shortly before it is polled. See journal/working-set-prefetch.md.
//!
//! A long-lived task has a working set: the cache lines that a scan of the heap found around its future. A flow is the
//! packets that one task sends to one host. The task that a flow's last packet woke is predicted to be woken by the next
//! one too, so its working set is loaded before the socket's reader looks it up.
//!
//! The processor drops prefetches that are issued faster than memory serves them. The work is therefore split into small
//! steps, one per poll or received packet, and the events of the next tick are prepared during the current one.
//!
//! Invariant: nothing here affects a result. What depends on the contents of the heap is allocated on the side heap.

use super::BoxedFuture;
use super::table::TaskSlot;
use super::working_set::{GROUP_LINE_COUNT, HeapScanner, WorkingSet};
use crate::host::Incarnation;
use crate::prefetch::{CACHE_LINE_SIZE, prefetch_lines};
use crate::trace::PROGRESS;
use crate::world::World;
use relaysim_format::{HostId, TaskId};
use std::sync::atomic::Ordering;

const MAX_FUTURE_LINE_COUNT: usize = 8;
const STEP_LINE_COUNT: usize = 24;
const QUEUE_CAPACITY: usize = 512;
/// The events between two stages of the lookahead. Each stage reads only what the previous one requested.
const STAGE_DISTANCE: usize = 3;
/// A smaller heap stays in the L2 cache.
const MIN_HEAP_SIZE: usize = 2 << 20;
/// Scanning this many bytes takes about as long as a poll without a working set loses.
const SCANNED_BYTES_PER_POLL: usize = 128;
/// Working sets go out of date, so this many polls with one count as one without.
const UNSERVED_POLL_WEIGHT: usize = 16;
const MAX_PACKETS_PER_WAKE: i64 = 8;
const FLOWS_PER_TASK: usize = 16;

/// What to prefetch for a task.
#[derive(Clone, Copy, Default)]
pub(super) struct SlotHint {
    /// If positive, the groups in the task's working set. Otherwise the negated number of lines of its future.
    size: i8,
    /// The instant for which the task was last prefetched, modulo 255 and plus 1, or 0 if there was none.
    instant_stamp: u8,
}

impl SlotHint {
    #[inline]
    pub(super) fn new(future: &BoxedFuture) -> Self {
        let line_count = size_of_val(&**future).div_ceil(CACHE_LINE_SIZE).min(MAX_FUTURE_LINE_COUNT);
        Self { size: -(line_count as i8), instant_stamp: 0 }
    }
}

/// A hash that identifies a flow.
#[derive(Clone, Copy, Default)]
pub(crate) struct FlowKey(u32);

/// Slots that are being loaded, with their working sets. Overflow only loses hints.
struct SlotQueue {
    indices: [u32; QUEUE_CAPACITY],
    pushed_count: usize,
    popped_count: usize,
    /// `pushed_count` one step ago. Those slots have had time to arrive.
    ready_count: usize,
}

impl SlotQueue {
    const EMPTY: Self = Self { indices: [0; _], pushed_count: 0, popped_count: 0, ready_count: 0 };

    #[inline(always)]
    fn push(&mut self, slots: &[TaskSlot], working_sets: &[WorkingSet], index: usize) {
        prefetch_lines(slots.as_ptr().wrapping_add(index), 1);
        prefetch_lines(working_sets.as_ptr().wrapping_add(index), 2);
        self.indices[self.pushed_count % QUEUE_CAPACITY] = index as u32;
        self.pushed_count += 1;
    }

    #[inline(always)]
    fn pop_ready(&mut self) -> Option<usize> {
        let index = self.indices[self.popped_count % QUEUE_CAPACITY] as usize;
        (self.popped_count < self.ready_count).then(|| {
            self.popped_count += 1;
            index
        })
    }
}

/// The slots of the tasks that handled a flow's last packet. 0 also stands for none.
#[derive(Clone, Copy, Default)]
struct FlowHandlers {
    reader: u32,
    woken: u32,
}

pub(crate) struct Prefetcher {
    woken_slots: SlotQueue,
    /// The slots that the next tick is predicted to wake.
    upcoming_slots: SlotQueue,
    /// The position in the events of the next tick, or `None` if the lookahead has finished.
    lookahead_index: Option<usize>,
    instant_stamp: u8,
    next_instant_stamp: u8,
    heap_start: usize,
    working_sets: Vec<WorkingSet>,
    /// The length is a power of two.
    flows: Vec<FlowHandlers>,
    /// Positive if readers have recently passed enough of their packets to other tasks for prediction to pay.
    prediction_credit: i64,
    is_predicting: bool,
    /// The flow of the packet that the current poll received last.
    received_flow: Option<FlowKey>,
    /// The weighted number of polls since the last scan.
    weighted_poll_count: usize,
    scan_threshold: usize,
}

impl Prefetcher {
    pub(super) fn new() -> Self {
        Self {
            woken_slots: SlotQueue::EMPTY,
            upcoming_slots: SlotQueue::EMPTY,
            lookahead_index: None,
            instant_stamp: 1,
            next_instant_stamp: 2,
            heap_start: 0,
            working_sets: Vec::new(),
            flows: Vec::new(),
            prediction_credit: 0,
            is_predicting: false,
            received_flow: None,
            weighted_poll_count: 0,
            scan_threshold: MIN_HEAP_SIZE / SCANNED_BYTES_PER_POLL * UNSERVED_POLL_WEIGHT,
        }
    }

    pub(super) fn start_instant(&mut self) {
        self.instant_stamp = self.next_instant_stamp;
        self.next_instant_stamp = self.instant_stamp.wrapping_add(1).max(1);
        self.woken_slots.popped_count = self.woken_slots.pushed_count;
        (self.received_flow, self.lookahead_index) = (None, None);
    }

    #[inline(always)]
    pub(super) fn start_poll(&mut self) {
        self.received_flow = None;
    }

    #[inline(always)]
    fn get_handlers(&mut self, flow: FlowKey) -> Option<&mut FlowHandlers> {
        let index = flow.0 as usize & self.flows.len().wrapping_sub(1);
        self.flows.get_mut(index).filter(|_| self.is_predicting)
    }

    #[inline(always)]
    pub(super) fn record_wake(&mut self, slots: &[TaskSlot], task: TaskId) {
        self.prediction_credit += i64::from(self.received_flow.is_some()) * MAX_PACKETS_PER_WAKE;
        if let Some(handlers) = self.received_flow.and_then(|flow| self.get_handlers(flow)) {
            let predicted_index = std::mem::replace(&mut handlers.woken, task.index() as u32);
            if predicted_index == handlers.woken {
                return;
            }
        }
        self.push_woken_slot(slots, task.index());
    }

    #[inline(always)]
    pub(super) fn push_woken_slot(&mut self, slots: &[TaskSlot], index: usize) {
        self.woken_slots.push(slots, &self.working_sets, index);
    }

    /// Prefetches the tasks that are ready, up to the limit of a step. Runnable tasks come first.
    #[inline(always)]
    fn prefetch_ready_tasks(&mut self, slots: &mut [TaskSlot], incarnations: &[Incarnation]) {
        let mut line_count = 0;
        while line_count < STEP_LINE_COUNT {
            let woken = self.woken_slots.pop_ready().map(|index| (index, self.instant_stamp));
            let next = woken.or_else(|| Some((self.upcoming_slots.pop_ready()?, self.next_instant_stamp)));
            let Some((index, stamp)) = next else { return };
            let TaskSlot { future, hint, owner, .. } = &mut slots[index];
            let previous_stamp = std::mem::replace(&mut hint.instant_stamp, stamp);
            if previous_stamp == self.instant_stamp || previous_stamp == self.next_instant_stamp {
                continue;
            }
            prefetch_lines(incarnations.as_ptr().wrapping_add(owner.index()), 1);
            if hint.size > 0 {
                self.weighted_poll_count += 1;
                self.working_sets[index].prefetch_groups(hint.size as usize, self.heap_start);
                line_count += hint.size as usize * GROUP_LINE_COUNT;
            } else if let Some(future) = future {
                self.weighted_poll_count += usize::from(previous_stamp != 0) * UNSERVED_POLL_WEIGHT;
                prefetch_lines(&**future, hint.size.unsigned_abs().into());
                line_count += usize::from(hint.size.unsigned_abs());
            }
        }
    }

    fn learn_working_sets(&mut self, slots: &mut [TaskSlot], scanner: HeapScanner) {
        let get_root = |slot: &TaskSlot| slot.future.as_ref().map_or(0, |future| (&raw const **future).addr());
        let roots: Vec<usize> = slots.iter().map(get_root).collect();
        self.working_sets.resize(slots.len(), WorkingSet::default());
        self.flows.resize((slots.len() * FLOWS_PER_TASK).next_power_of_two(), FlowHandlers::default());
        let mut entries = slots.iter_mut().zip(&mut self.working_sets);
        (scanner.find_working_sets)(&roots, &mut |lines| {
            let Some((slot, working_set)) = entries.next() else { return };
            slot.hint.size = working_set.assign_lines(lines, self.heap_start) as i8;
            PROGRESS.fetch_add(1, Ordering::Relaxed);
        });
    }
}

impl World {
    /// The flow of a packet that is sent now. A forwarded packet continues the flow of the one that was received.
    #[inline(always)]
    pub(crate) fn get_flow_key(&self, destination: HostId, payload_length: u16) -> FlowKey {
        let task = self.executor.current_task.map_or(0, |task| task.index() as u32);
        let origin = self.executor.prefetcher.received_flow.map_or(task, |flow| flow.0);
        let key = u64::from(origin) << 24 ^ u64::from(destination.0 << 5 | payload_length.leading_zeros());
        FlowKey((key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 38) as u32)
    }

    #[inline(always)]
    pub(crate) fn record_received_flow(&mut self, flow: FlowKey) {
        let prefetcher = &mut self.executor.prefetcher;
        let is_first_of_poll = prefetcher.received_flow.replace(flow).is_none();
        prefetcher.prediction_credit -= 1;
        if let (Some(handlers), Some(task)) = (prefetcher.get_handlers(flow), self.executor.current_task) {
            // A reader that gets several packets per tick stays in the cache.
            handlers.reader = if is_first_of_poll { task.index() as u32 } else { 0 };
        }
        self.continue_prefetching();
    }

    /// Takes one step, if there is work.
    #[inline(always)]
    pub(crate) fn continue_prefetching(&mut self) {
        let Prefetcher { woken_slots, upcoming_slots, lookahead_index, .. } = &self.executor.prefetcher;
        if lookahead_index.is_some()
            || [woken_slots, upcoming_slots].iter().any(|queue| queue.popped_count != queue.pushed_count)
        {
            self.take_prefetch_step();
        }
    }

    #[inline(never)]
    fn take_prefetch_step(&mut self) {
        let prefetcher = &mut self.executor.prefetcher;
        prefetcher.prefetch_ready_tasks(&mut self.executor.slots, &self.incarnations);
        prefetcher.woken_slots.ready_count = prefetcher.woken_slots.pushed_count;
        prefetcher.upcoming_slots.ready_count = prefetcher.upcoming_slots.pushed_count;

        let Some(index) = prefetcher.lookahead_index else { return };
        if !self.events.extend_peek(index + STAGE_DISTANCE) {
            return;
        }
        prefetcher.lookahead_index = Some(index + 1);
        if let Some(flow) = self.events.get_upcoming_flow(index)
            && let Some(handlers) = prefetcher.get_handlers(flow)
        {
            prefetch_lines(handlers, 1);
        }
        let Some(earlier_index) = index.checked_sub(STAGE_DISTANCE) else { return };
        let Some(flow) = self.events.get_upcoming_flow(earlier_index) else { return prefetcher.lookahead_index = None };
        let handlers = prefetcher.get_handlers(flow).copied().unwrap_or_default();
        for slot_index in [handlers.reader, handlers.woken] {
            if slot_index != 0 {
                prefetcher.upcoming_slots.push(&self.executor.slots, &prefetcher.working_sets, slot_index as usize);
            }
        }
    }

    /// Starts preparing the next tick. Scans the heap first if the polls without a working set have lost as much time
    /// as the scan takes.
    pub(crate) fn start_lookahead(&mut self) {
        let prefetcher = &mut self.executor.prefetcher;
        prefetcher.upcoming_slots.popped_count = prefetcher.upcoming_slots.pushed_count;
        prefetcher.prediction_credit = prefetcher.prediction_credit.clamp(-1000, 1000);
        prefetcher.is_predicting = prefetcher.prediction_credit > 0 && !prefetcher.flows.is_empty();
        if prefetcher.is_predicting {
            prefetcher.lookahead_index = Some(0);
            self.events.start_peek();
        }
        if prefetcher.weighted_poll_count < prefetcher.scan_threshold {
            return;
        }
        let (Some(scanner), Some(with_side_heap)) = (self.hooks.heap_scanner, self.hooks.with_side_heap) else {
            return;
        };
        let heap = (scanner.get_heap_range)();
        prefetcher.scan_threshold = heap.len().max(MIN_HEAP_SIZE) / SCANNED_BYTES_PER_POLL * UNSERVED_POLL_WEIGHT;
        if prefetcher.weighted_poll_count >= prefetcher.scan_threshold {
            prefetcher.weighted_poll_count = 0;
            prefetcher.heap_start = heap.start;
            if heap.len() >= MIN_HEAP_SIZE {
                with_side_heap(&mut || prefetcher.learn_working_sets(&mut self.executor.slots, scanner));
            }
        }
    }
}
