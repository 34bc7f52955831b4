//! Gives the [`TaskPrefetcher`] access to the task slots. Nothing here affects a result.

use super::Executor;
use super::table::TaskSlot;
use crate::task_key::TaskKey;
use crate::trace::PROGRESS;
use relaysim_model::HostId;
use relaysim_prefetch::{FlowKey, PrefetchedSlot, SlotHint, WorkingSet};
use std::ops::Range;
use std::sync::atomic::Ordering;

impl PrefetchedSlot for TaskSlot {
    #[inline(always)]
    fn get_future_addresses(&self) -> Option<Range<usize>> {
        let future = self.future.as_deref()?;
        let start = std::ptr::from_ref(future).addr();
        Some(start..start.wrapping_add(size_of_val(future)))
    }

    #[inline(always)]
    fn get_hints(&self) -> (SlotHint, &WorkingSet) {
        (self.hint, &self.working_set)
    }

    #[inline(always)]
    fn get_hints_mut(&mut self) -> (&mut SlotHint, &mut WorkingSet) {
        (&mut self.hint, &mut self.working_set)
    }
}

impl Executor {
    /// Adds two cache lines that no scan finds, because the current task holds an index and not their `address`.
    pub(crate) fn add_to_working_set(&mut self, address: usize) {
        if let Some(task) = self.current_task {
            self.prefetcher.add_to_working_set(&mut self.slots[task.index()], address);
        }
    }

    /// Prefetches `task`, which the current task has woken and no prediction has covered.
    #[inline(never)]
    pub(super) fn prefetch_unexpected_task(&mut self, task: TaskKey) {
        self.prefetcher.prefetch_task(&mut self.slots, task.index(), false);
        if let Some(current_task) = self.current_task {
            self.prefetcher.record_successor(&mut self.slots, current_task.index(), task.index());
        }
    }

    #[inline(always)]
    pub(crate) fn record_received_flow(&mut self, flow: FlowKey) {
        self.prefetcher.record_received_flow(&mut self.slots, flow);
    }

    /// Returns 0 outside a poll.
    #[inline(always)]
    pub(crate) fn get_current_slot_index(&self) -> u32 {
        self.current_task.map_or(0, |task| task.index() as u32)
    }

    #[inline(always)]
    pub(crate) fn prefetch_slot(&self, slot_index: u32) {
        relaysim_prefetch::prefetch_slot(&self.slots, slot_index as usize);
        self.prefetcher.block_logs.prefetch_log(slot_index as usize);
        self.prefetcher.history.prefetch_task_record(slot_index as usize);
    }

    #[inline(always)]
    pub(crate) fn prefetch_task(&mut self, slot_index: u32) {
        self.prefetcher.prefetch_task(&mut self.slots, slot_index as usize, false);
    }

    /// Selects the block log of `task`, and prefetches the logged blocks of the tasks that will probably follow.
    #[inline(never)]
    pub(super) fn select_block_log(&mut self, task: TaskKey) {
        let next_indices = self.run_queue.list_entries().map(|entry| entry.get_task().index());
        let get_future_addresses = |index: usize| self.slots[index].get_future_addresses();
        self.prefetcher.block_logs.start_poll(get_future_addresses, task.index(), next_indices);
    }

    /// Also prefetches the middle of a future that is too small to contain a buffer.
    #[inline]
    pub(crate) fn prefetch_whole_task(&mut self, slot_index: u32) {
        const MAX_FUTURE_SIZE: usize = 3072;
        self.prefetch_task(slot_index);
        let future = self.slots.get(slot_index as usize).and_then(TaskSlot::get_future_addresses);
        if let Some(future) = future.filter(|future| future.len() <= MAX_FUTURE_SIZE) {
            relaysim_prefetch::prefetch_lines(
                future.start as *const u8,
                future.len() / relaysim_prefetch::CACHE_LINE_SIZE,
            );
        }
    }

    /// Records that the current task sends a datagram to `port` of `host`, and returns its flow.
    #[inline(always)]
    pub(crate) fn record_sent_flow(&mut self, host: HostId, port: u16, payload_length: u16) -> FlowKey {
        self.prefetcher.history.record_send();
        self.prefetcher.get_flow_key(self.get_current_slot_index(), (host.0, port), payload_length)
    }

    #[inline(always)]
    pub(crate) fn predict_woken_tasks(&mut self, flows: impl Iterator<Item = FlowKey>) {
        self.prefetcher.predict_woken_tasks(&self.slots, flows);
    }

    #[inline(always)]
    pub(crate) fn prefetch_predicted_task(&mut self) {
        self.prefetcher.prefetch_predicted_task(&mut self.slots);
    }

    /// Prefetches the large objects of `task`, which is polled next, and of the tasks that will probably follow.
    #[cold]
    #[inline(never)]
    pub(super) fn prefetch_objects(&self, task: TaskKey) {
        let tasks = std::iter::once(task).chain(self.run_queue.list_entries().map(|entry| entry.get_task()));
        self.prefetcher.prefetch_objects(tasks.map(|task| &self.slots[task.index()]));
    }

    /// Called once per tick, before its polls.
    #[inline]
    pub(crate) fn update_working_sets(&mut self, now_ns: u64) {
        if self.prefetcher.history.is_phase_over() {
            self.hooks.call_on_side_heap(|| self.prefetcher.advance_history_phase(self.slots.len()));
        }
        if let Some(scope) = self.prefetcher.plan_scan(self.slots.len(), now_ns) {
            let report_progress = || _ = PROGRESS.fetch_add(1, Ordering::Relaxed);
            self.hooks.call_on_side_heap(|| self.prefetcher.scan_heap(&mut self.slots, scope, report_progress));
        }
    }
}
