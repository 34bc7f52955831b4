//! Loads a task's memory into the cache shortly before it is polled. See journal/working-set-prefetch.md.
//!
//! A long-lived task has a working set: the cache lines that a scan of the heap found around its future. A flow is the
//! packets that one task sends to one host. The task that a flow's last packet woke is predicted to be woken by the next
//! one too, so its working set is loaded before the socket's reader looks it up.
//!
//! Invariant: nothing here affects a result. What depends on the contents of the heap is allocated on the side heap.

use super::BoxedFuture;
use super::table::TaskSlot;
use crate::prefetch::{CACHE_LINE_SIZE, prefetch_lines};
use crate::trace::PROGRESS;
use crate::world::World;
use relaysim_format::{HostId, TaskId};
use std::ops::Range;
use std::sync::atomic::Ordering;

const MAX_FUTURE_LINE_COUNT: usize = 8;
const QUEUE_CAPACITY: usize = 2048;
const GROUP_LENGTH: usize = 4;
const GROUP_COUNT: usize = 8;
/// A smaller heap stays in the L2 cache.
const MIN_HEAP_SIZE: usize = 2 << 20;
/// Scanning this many bytes takes about as long as a poll without a working set loses.
const SCANNED_BYTES_PER_POLL: usize = 512;
const FLOWS_PER_TASK: usize = 16;

/// Access to the heap of a run, for prefetching.
#[derive(Clone, Copy)]
pub struct HeapScanner {
    /// Returns the addresses that the heap occupies.
    pub get_heap_range: fn() -> Range<usize>,
    /// Calls the visitor once per root address, in order, with the addresses of the cache lines around that block.
    pub find_working_sets: fn(roots: &[usize], visitor: LineVisitor<'_>),
}

type LineVisitor<'a> = &'a mut dyn FnMut(&mut [usize]);

/// Offsets in the heap, in words, of pairs of cache lines.
#[derive(Clone, Copy, Default)]
#[repr(align(128))]
struct WorkingSet([[u32; GROUP_LENGTH]; GROUP_COUNT]);

/// What to prefetch for a task.
#[derive(Clone, Copy, Default)]
pub(super) struct SlotHint {
    /// If positive, the groups in the task's working set. Otherwise the negated number of lines of its future.
    size: i8,
    /// The instant of the last prefetch, modulo 255 and plus 1, or 0 if there was none.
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

pub(crate) struct Prefetcher {
    /// A ring of slot indices whose slots and working sets are being loaded. Overflow only loses hints.
    queue: Box<[u32; QUEUE_CAPACITY]>,
    pushed_count: usize,
    issued_count: usize,
    /// `pushed_count` one poll ago. The slots of those entries have had time to arrive.
    ready_count: usize,
    instant_stamp: u8,
    heap_start: usize,
    working_sets: Vec<WorkingSet>,
    /// By flow, 1 plus the slot index of the task that its last packet woke, or 0. The length is a power of two.
    successors: Vec<u32>,
    /// The flow of the packet that the current poll received last.
    received_flow: Option<FlowKey>,
    /// Polls since the last scan that a working set would have served.
    unserved_poll_count: usize,
    scan_threshold: usize,
}

impl Prefetcher {
    pub(super) fn new() -> Self {
        Self {
            queue: Box::new([0; QUEUE_CAPACITY]),
            pushed_count: 0,
            issued_count: 0,
            ready_count: 0,
            instant_stamp: 1,
            heap_start: 0,
            working_sets: Vec::new(),
            successors: Vec::new(),
            received_flow: None,
            unserved_poll_count: 0,
            scan_threshold: MIN_HEAP_SIZE / SCANNED_BYTES_PER_POLL,
        }
    }

    pub(super) fn start_instant(&mut self) {
        self.instant_stamp = self.instant_stamp % u8::MAX + 1;
        (self.pushed_count, self.issued_count, self.ready_count) = (0, 0, 0);
        self.received_flow = None;
    }

    #[inline(always)]
    fn get_successor(&mut self, flow: FlowKey) -> Option<&mut u32> {
        let index = flow.0 as usize & self.successors.len().wrapping_sub(1);
        self.successors.get_mut(index)
    }

    #[inline(always)]
    pub(crate) fn record_received_flow(&mut self, flow: FlowKey) {
        self.received_flow = Some(flow);
    }

    #[inline(always)]
    pub(super) fn record_wake(&mut self, slots: &[TaskSlot], task: TaskId) {
        if let Some(successor) = self.received_flow.and_then(|flow| self.get_successor(flow)) {
            *successor = task.index() as u32 + 1;
        }
        self.push_slot(slots, task.index());
    }

    #[inline(always)]
    pub(super) fn push_slot(&mut self, slots: &[TaskSlot], index: usize) {
        prefetch_lines(slots.as_ptr().wrapping_add(index), 1);
        prefetch_lines(self.working_sets.as_ptr().wrapping_add(index), 2);
        self.queue[self.pushed_count % QUEUE_CAPACITY] = index as u32;
        self.pushed_count += 1;
    }

    /// Prefetches the tasks that were woken before the previous poll.
    #[inline(always)]
    pub(super) fn start_poll(&mut self, slots: &mut [TaskSlot]) {
        while self.issued_count < self.ready_count {
            self.issue_next(slots);
        }
        self.ready_count = self.pushed_count;
        self.received_flow = None;
    }

    #[inline(always)]
    fn issue_next(&mut self, slots: &mut [TaskSlot]) {
        let index = self.queue[self.issued_count % QUEUE_CAPACITY] as usize;
        self.issued_count += 1;
        let TaskSlot { future, hint, .. } = &mut slots[index];
        let previous_stamp = std::mem::replace(&mut hint.instant_stamp, self.instant_stamp);
        if previous_stamp == self.instant_stamp {
            return;
        }
        if hint.size > 0 {
            let heap_start = self.heap_start as *const u64;
            for group in self.working_sets[index].0.iter().take(hint.size as usize) {
                group.iter().for_each(|&offset| prefetch_lines(heap_start.wrapping_add(offset as usize), 2));
            }
        } else if let Some(future) = future {
            self.unserved_poll_count += usize::from(previous_stamp != 0);
            prefetch_lines(&**future, hint.size.unsigned_abs().into());
        }
    }

    fn learn_working_sets(&mut self, slots: &mut [TaskSlot], scanner: HeapScanner) {
        let get_root = |slot: &TaskSlot| slot.future.as_ref().map_or(0, |future| (&raw const **future).addr());
        let roots: Vec<usize> = slots.iter().map(get_root).collect();
        self.working_sets.resize(slots.len(), WorkingSet::default());
        self.successors.resize((slots.len() * FLOWS_PER_TASK).next_power_of_two(), 0);
        let mut entries = slots.iter_mut().zip(&mut self.working_sets);
        (scanner.find_working_sets)(&roots, &mut |lines| {
            let Some((slot, working_set)) = entries.next() else { return };
            slot.hint.size = working_set.assign_lines(lines, self.heap_start) as i8;
            PROGRESS.fetch_add(1, Ordering::Relaxed);
        });
    }
}

impl WorkingSet {
    /// Covers as many of `lines` as fit, and returns the number of groups in use.
    fn assign_lines(&mut self, lines: &mut [usize], heap_start: usize) -> usize {
        lines.sort_unstable();
        let offsets = self.0.as_flattened_mut();
        let (mut pair_count, mut covered_end) = (0, 0);
        for &line in &*lines {
            if line >= covered_end && pair_count < offsets.len() {
                // Repeating the offset pads the group.
                offsets[pair_count..(pair_count + 1).next_multiple_of(GROUP_LENGTH)]
                    .fill(((line - heap_start) / 8) as u32);
                (pair_count, covered_end) = (pair_count + 1, line + 2 * CACHE_LINE_SIZE);
            }
        }
        pair_count.div_ceil(GROUP_LENGTH)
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

    /// Starts loading the payloads of the due packets and the slots of the tasks that they will probably wake.
    /// Each pass reads only what the previous one requested.
    pub(crate) fn prefetch_arrivals(&mut self) {
        let (prefetcher, slots) = (&mut self.executor.prefetcher, &self.executor.slots);
        if prefetcher.successors.is_empty() {
            return;
        }
        self.events.visit_due_packets(|packet| {
            if let Some(successor) = prefetcher.get_successor(packet.flow) {
                prefetch_lines(successor, 1);
            }
        });
        self.events.visit_due_packets(|packet| {
            packet.prefetch_payload();
            if let Some(&mut successor @ 1..) = prefetcher.get_successor(packet.flow) {
                prefetcher.push_slot(slots, successor as usize - 1);
            }
        });
    }

    /// Prefetches one task, so that memory is busy while the events of a tick are dispatched.
    #[inline(always)]
    pub(crate) fn prefetch_next_task(&mut self) {
        let prefetcher = &mut self.executor.prefetcher;
        if prefetcher.issued_count + 8 < prefetcher.pushed_count {
            prefetcher.issue_next(&mut self.executor.slots);
        }
    }

    /// Scans the heap once the polls without a working set have lost as much time as the scan takes.
    pub(crate) fn update_working_sets(&mut self) {
        let prefetcher = &mut self.executor.prefetcher;
        prefetcher.ready_count = prefetcher.pushed_count;
        if prefetcher.unserved_poll_count < prefetcher.scan_threshold {
            return;
        }
        let (Some(scanner), Some(with_side_heap)) = (self.hooks.heap_scanner, self.hooks.with_side_heap) else {
            return;
        };
        let heap = (scanner.get_heap_range)();
        prefetcher.scan_threshold = heap.len().max(MIN_HEAP_SIZE) / SCANNED_BYTES_PER_POLL;
        if prefetcher.unserved_poll_count >= prefetcher.scan_threshold {
            prefetcher.unserved_poll_count = 0;
            prefetcher.heap_start = heap.start;
            if heap.len() >= MIN_HEAP_SIZE {
                with_side_heap(&mut || prefetcher.learn_working_sets(&mut self.executor.slots, scanner));
            }
        }
    }
}
