//! Loads a task's memory into the cache shortly before it is polled. See journal/working-set-prefetch.md.
//!
//! A long-lived task has a working set: the cache lines that a scan of the heap found around its future. A flow is the
//! packets that one task sends to one host. The task that a flow's last packet woke is predicted to be woken by the next
//! one too, so its working set is loaded before the socket's reader looks it up.
//!
//! The processor drops prefetches that are issued faster than memory serves them. The work is therefore split into small
//! steps, one per poll or received packet.
//!
//! Invariant: nothing here affects a result. What depends on the contents of the heap is allocated on the side heap.
//! `arrivals` is on the run heap, so `is_predicting` may depend on whether a scan has occurred, but not on its result or
//! on the time of any scan after the first.

use super::BoxedFuture;
use super::table::TaskSlot;
use super::working_set::{GROUP_COUNT, GROUP_LINE_COUNT, HeapScanner, WorkingSet};
use crate::host::Incarnation;
use crate::prefetch::{CACHE_LINE_SIZE, prefetch_lines};
use crate::trace::PROGRESS;
use crate::world::World;
use relaysim_model::{HostId, TaskId};
use std::ops::Range;
use std::sync::atomic::Ordering;

const MAX_FUTURE_LINE_COUNT: usize = 8;
/// The compiler puts the state of a large future last, after any buffer.
const TAIL_LINE_COUNT: usize = 3;
const STEP_LINE_COUNT: usize = 24;
const QUEUE_CAPACITY: usize = 512;
const READER_TABLE_LENGTH: usize = 512;
/// A smaller heap stays in the L2 cache.
const MIN_HEAP_SIZE: usize = 2 << 20;
/// The working sets of fewer tasks stay in the L2 cache too.
const MIN_TASK_COUNT: usize = 1024;
/// Scanning this many bytes takes about as long as a poll without a working set loses.
const SCANNED_BYTES_PER_POLL: usize = 128;
/// Working sets go out of date, so this many polls with one count as one without.
const UNSERVED_POLL_WEIGHT: usize = 48;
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

#[inline]
fn get_future_addresses(future: &BoxedFuture) -> Range<usize> {
    let start = (&raw const **future).addr();
    start..start + size_of_val(&**future)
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
pub(crate) struct FlowKey(pub(crate) u32);

/// The flows of the packets that wait for one reader, as a circular list in order of arrival.
///
/// It is 1 plus the index of the last element in `Prefetcher::arrivals`, or 0 if the list is empty.
#[derive(Clone, Copy, Default)]
pub(super) struct ArrivalList(u32);

pub(crate) struct Prefetcher {
    /// A ring of the slots that are being loaded, with their working sets. Overflow only loses hints.
    queue: [u32; QUEUE_CAPACITY],
    pushed_count: usize,
    popped_count: usize,
    /// `pushed_count` one step ago. Those slots have had time to arrive.
    ready_count: usize,
    /// By a hash of the socket, the position of its reader in the run queue.
    reader_positions: [u16; READER_TABLE_LENGTH],
    /// Each flow with the index of the next element of its list.
    arrivals: Vec<(FlowKey, u32)>,
    instant_stamp: u8,
    heap_start: usize,
    working_sets: Vec<WorkingSet>,
    /// Whether many elements of `working_sets` use their second cache line.
    has_large_working_sets: bool,
    /// By flow, the slot of the task that its last packet woke, or 0. The length is a power of two.
    flows: Vec<u32>,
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
            queue: [0; _],
            pushed_count: 0,
            popped_count: 0,
            ready_count: 0,
            reader_positions: [0; _],
            arrivals: Vec::new(),
            instant_stamp: 1,
            heap_start: 0,
            working_sets: Vec::new(),
            has_large_working_sets: false,
            flows: Vec::new(),
            prediction_credit: 0,
            is_predicting: false,
            received_flow: None,
            weighted_poll_count: 0,
            scan_threshold: MIN_HEAP_SIZE / SCANNED_BYTES_PER_POLL * UNSERVED_POLL_WEIGHT,
        }
    }

    pub(super) fn start_instant(&mut self) {
        self.instant_stamp = self.instant_stamp.wrapping_add(1).max(1);
        self.received_flow = None;
        self.arrivals.clear();
    }

    /// The slots of the tasks that a tick has woken are loading, but their memory must wait for their turn.
    pub(super) fn discard_queue(&mut self) {
        self.popped_count = self.pushed_count;
    }

    #[inline(always)]
    pub(super) fn start_poll(&mut self) {
        self.received_flow = None;
    }

    #[inline(always)]
    fn get_successor(&mut self, flow: FlowKey) -> Option<&mut u32> {
        let index = flow.0 as usize & self.flows.len().wrapping_sub(1);
        self.flows.get_mut(index).filter(|_| self.is_predicting)
    }

    #[inline(always)]
    pub(super) fn record_wake(&mut self, slots: &[TaskSlot], task: TaskId) {
        self.prediction_credit += i64::from(self.received_flow.is_some()) * MAX_PACKETS_PER_WAKE;
        if let Some(successor) = self.received_flow.and_then(|flow| self.get_successor(flow))
            && std::mem::replace(successor, task.index() as u32) == task.index() as u32
        {
            return;
        }
        self.push_slot(slots, task.index());
    }

    /// Returns the position of the socket's reader, if flows are being predicted.
    #[inline(always)]
    pub(super) fn track_reader(&mut self, socket_index: u32, new_position: Option<usize>) -> Option<usize> {
        self.is_predicting.then(|| {
            let position = &mut self.reader_positions[socket_index as usize % READER_TABLE_LENGTH];
            *position = new_position.map_or(*position, |position| position as u16);
            usize::from(*position)
        })
    }

    #[inline(always)]
    pub(super) fn append_arrival(&mut self, list: &mut ArrivalList, flow: FlowKey) {
        self.get_successor(flow).inspect(|successor| prefetch_lines(&**successor, 1));
        let index = self.arrivals.len() as u32;
        let last = self.arrivals.get_mut((list.0 as usize).wrapping_sub(1));
        let first_index = last.map_or(index, |(_, next_index)| std::mem::replace(next_index, index));
        self.arrivals.push((flow, first_index));
        *list = ArrivalList(index + 1);
    }

    /// Queues a task and those that its packets are predicted to wake.
    #[inline(always)]
    pub(super) fn push_reader(&mut self, slots: &[TaskSlot], task: TaskId, list: ArrivalList) {
        self.push_slot(slots, task.index());
        let Some(&(_, mut index)) = self.arrivals.get((list.0 as usize).wrapping_sub(1)) else { return };
        loop {
            let (flow, next_index) = self.arrivals[index as usize];
            if let Some(&mut successor @ 1..) = self.get_successor(flow) {
                self.push_slot(slots, successor as usize);
            }
            if std::mem::replace(&mut index, next_index) + 1 == list.0 {
                return;
            }
        }
    }

    #[inline(always)]
    pub(super) fn push_slot(&mut self, slots: &[TaskSlot], index: usize) {
        prefetch_lines(slots.as_ptr().wrapping_add(index), 1);
        prefetch_lines(self.working_sets.as_ptr().wrapping_add(index), 1);
        if self.has_large_working_sets {
            prefetch_lines(self.working_sets.as_ptr().wrapping_add(index).wrapping_byte_add(CACHE_LINE_SIZE), 1);
        }
        self.queue[self.pushed_count % QUEUE_CAPACITY] = index as u32;
        self.pushed_count += 1;
    }

    /// Prefetches the tasks whose slots have arrived, up to the limit of a step.
    #[inline(never)]
    fn prefetch_ready_tasks(&mut self, slots: &mut [TaskSlot], incarnations: &[Incarnation]) {
        let mut line_count = 0;
        while line_count < STEP_LINE_COUNT && self.popped_count < self.ready_count {
            let index = self.queue[self.popped_count % QUEUE_CAPACITY] as usize;
            self.popped_count += 1;
            let TaskSlot { future, hint, owner, .. } = &mut slots[index];
            let previous_stamp = std::mem::replace(&mut hint.instant_stamp, self.instant_stamp);
            if previous_stamp == self.instant_stamp {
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
                if usize::from(hint.size.unsigned_abs()) == MAX_FUTURE_LINE_COUNT {
                    let tail = get_future_addresses(future).end - 1 - (TAIL_LINE_COUNT - 1) * CACHE_LINE_SIZE;
                    prefetch_lines(tail as *const u8, TAIL_LINE_COUNT);
                }
            }
        }
    }

    fn learn_working_sets(&mut self, slots: &mut [TaskSlot], scanner: HeapScanner) {
        let roots = Vec::from_iter(slots.iter().map(|slot| slot.future.as_ref().map_or(0..0, get_future_addresses)));
        self.working_sets.resize(slots.len(), WorkingSet::default());
        self.flows.resize((slots.len() * FLOWS_PER_TASK).next_power_of_two(), 0);
        let mut entries = slots.iter_mut().zip(&mut self.working_sets);
        (scanner.find_working_sets)(&roots, &mut |lines| {
            let Some((slot, working_set)) = entries.next() else { return };
            slot.hint.size = working_set.assign_lines(lines, self.heap_start) as i8;
            PROGRESS.fetch_add(1, Ordering::Relaxed);
        });
        let large_count = slots.iter().filter(|slot| slot.hint.size > GROUP_COUNT as i8 / 2).count();
        self.has_large_working_sets = large_count > slots.len() / 16;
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
        prefetcher.received_flow = Some(flow);
        prefetcher.prediction_credit -= 1;
        self.continue_prefetching();
    }

    /// Takes one step, if there is work.
    #[inline(always)]
    pub(crate) fn continue_prefetching(&mut self) {
        let prefetcher = &mut self.executor.prefetcher;
        if prefetcher.popped_count < prefetcher.ready_count {
            prefetcher.prefetch_ready_tasks(&mut self.executor.slots, &self.incarnations);
        }
        prefetcher.ready_count = prefetcher.pushed_count;
    }

    /// Scans the heap once the polls without a current working set have lost as much time as the scan takes.
    pub(crate) fn update_working_sets(&mut self) {
        let prefetcher = &mut self.executor.prefetcher;
        prefetcher.prediction_credit = prefetcher.prediction_credit.clamp(-1000, 1000);
        prefetcher.is_predicting = prefetcher.prediction_credit > 0 && !prefetcher.flows.is_empty();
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
            if heap.len() >= MIN_HEAP_SIZE && self.executor.slots.len() >= MIN_TASK_COUNT {
                with_side_heap(&mut || prefetcher.learn_working_sets(&mut self.executor.slots, scanner));
            }
        }
    }
}
