//! The seeded scheduler.
//!
//! Invariant: a live task has an admitted entry in the run queue if its `pending_wake` is set. Other entries are skipped.

use super::incarnation::{Incarnation, IncarnationId};
use super::run_queue::{RunQueue, TaskTable};
use super::table::BoxedFuture;
use super::{Executor, TaskGroup};
use crate::task_key::TaskKey;
use crate::timeline::Timeline;
use relaysim_model::{EventKind, HostId, TaskId};
use relaysim_prefetch::{prefetch_lines, prefetch_slot};
use std::sync::atomic::{AtomicU32, Ordering};
use std::task::{Poll, Waker};

/// Ready socket, timer and channel operations per poll, as in tokio.
pub(crate) const POLL_BUDGET: u32 = 128;
/// Added to the livelock limit per task that a process has had at one time, so that the limit scales with the scenario.
const LIVELOCK_POLLS_PER_TASK: u64 = 100;

/// The slot of the latest poll, for an observer of events, which cannot borrow the world.
pub(crate) static POLLED_SLOT_INDEX: AtomicU32 = AtomicU32::new(0);

impl Incarnation {
    /// Counts a poll, and returns whether the process has exceeded `poll_limit` at this instant.
    #[inline(always)]
    fn count_poll(&mut self, instant_index: u32, poll_limit: u64) -> bool {
        let is_same_instant = std::mem::replace(&mut self.poll_instant_index, instant_index) == instant_index;
        self.instant_poll_count = std::hint::select_unpredictable(is_same_instant, self.instant_poll_count, 0) + 1;
        self.instant_poll_count > poll_limit && {
            std::hint::cold_path();
            self.instant_poll_count - poll_limit > LIVELOCK_POLLS_PER_TASK * u64::from(self.peak_task_count)
        }
    }
}

/// Why a task is runnable.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PendingWake {
    None,
    Poll,
    Abort,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Runnable {
    /// A task identifier, which has 60 bits, and `ABORT_BIT`.
    bits: u64,
    /// The low bits of the index of the event that woke the task. With two fields of one size, the compiler would copy
    /// an entry with a vector load, which defeats store forwarding.
    cause_bits: u32,
}

impl Runnable {
    const ABORT_BIT: u64 = 1 << 63;

    #[inline(always)]
    fn new(task: TaskKey, wake: PendingWake, cause_bits: u32) -> Self {
        Self { bits: task.0 | if wake == PendingWake::Abort { Self::ABORT_BIT } else { 0 }, cause_bits }
    }

    #[inline(always)]
    fn get_cause_index(self, timeline: &Timeline) -> u64 {
        let event_count = timeline.trace.event_count();
        event_count - u64::from((event_count as u32).wrapping_sub(self.cause_bits))
    }

    #[inline(always)]
    fn get_wake(self) -> PendingWake {
        if self.is_aborted() { PendingWake::Abort } else { PendingWake::Poll }
    }

    #[inline(always)]
    pub(crate) fn get_task(self) -> TaskKey {
        TaskKey(self.bits & !Self::ABORT_BIT)
    }

    #[inline(always)]
    pub(crate) fn is_aborted(self) -> bool {
        self.bits & Self::ABORT_BIT != 0
    }
}

impl TaskTable<Runnable> for Executor {
    #[inline(always)]
    fn get_queue(&mut self) -> &mut RunQueue<Runnable> {
        &mut self.run_queue
    }

    #[inline(always)]
    fn admit_entry(&mut self, entry: Runnable) -> Option<usize> {
        self.prefetch_stack_pages();
        let slot = self.get_live_slot(entry.get_task())?;
        let (wake, is_queued) = (entry.get_wake(), slot.pending_wake != PendingWake::None);
        slot.pending_wake = slot.pending_wake.max(wake);
        (!is_queued).then_some(slot.owner.index())
    }

    #[inline(always)]
    fn guess_process(&self, entry: Runnable) -> usize {
        let index = self.slots[entry.get_task().index()].owner.index();
        prefetch_lines(self.incarnations.as_ptr().wrapping_add(index), 1);
        index
    }

    /// The index of a site would depend on which host spawned first.
    #[inline(always)]
    fn get_code_key(&self, entry: Runnable) -> u32 {
        self.sites.get_line(self.slots[entry.get_task().index()].get_site())
    }

    #[inline(always)]
    fn prefetch_process(&mut self, process: Option<usize>) {
        self.announce_incarnation(IncarnationId(process.unwrap_or(0) as u32));
    }

    #[inline(always)]
    fn prefetch_entry(&mut self, entry: Runnable) {
        self.prefetch_thread(entry.get_task());
        self.prefetcher.prefetch_task(&mut self.slots, entry.get_task().index(), entry.is_aborted());
    }
}

/// The task that the caller polls next, or drops if it `is_aborted`.
pub(crate) struct StartedPoll {
    pub(crate) task: TaskKey,
    pub(crate) is_aborted: bool,
    pub(crate) future: BoxedFuture,
}

/// Why the scheduler does not poll a task next.
pub(crate) enum Interruption {
    DeferredCall,
    Livelock,
    RequestedEnd,
    Idle,
}

impl Executor {
    pub(crate) fn start_instant(&mut self, timeline: &Timeline) {
        let (time_ns, poll_count) = (timeline.clock.now_ns(), timeline.counters.poll_count);
        assert!(self.run_queue.is_empty() && self.deferred_calls.is_empty(), "time advanced while a task was runnable");
        self.instant_ns = time_ns;
        self.run_queue.start_instant(time_ns);
        let earlier_poll_count = std::mem::replace(&mut self.instant_start_poll_count, poll_count);
        self.prefetcher.start_instant(poll_count - earlier_poll_count, self.slots.len());
    }

    /// Orders the turns. The first value counts how often the run queue was empty, and the others do not depend on the
    /// other processes.
    #[inline]
    pub(crate) fn get_turn_position(&self) -> [u32; 3] {
        self.run_queue.get_turn_position()
    }

    #[inline(always)]
    pub(crate) fn wake_task(&mut self, task: TaskKey) {
        self.prefetcher.record_wake(task.index() as u32);
        self.enqueue_task(task);
    }

    /// Reads the slot only if the task may run next, because that waits for memory.
    #[inline(always)]
    pub(super) fn enqueue_task(&mut self, task: TaskKey) {
        let entry = Runnable::new(task, PendingWake::Poll, self.cause_index as u32);
        self.prefetcher.history.prefetch_task_record(task.index());
        if let Some(process) = self.run_queue.find_short_turn()
            && let Some(slot) = self.get_live_slot(task)
            && slot.owner.index() == process
            && slot.pending_wake == PendingWake::None
        {
            slot.pending_wake = PendingWake::Poll;
            let hint = slot.hint;
            self.run_queue.push_to_turn(entry);
            if self.prefetcher.is_cold(hint) {
                self.prefetch_unexpected_task(task);
                self.prefetch_thread(task);
            }
        } else {
            prefetch_slot(&self.slots, task.index());
            self.prefetcher.block_logs.prefetch_log(task.index());
            self.prefetch_suspension_entry(task);
            RunQueue::push(self, entry);
        }
    }

    #[inline]
    pub(crate) fn poll_budget(&mut self, waker: &Waker) -> Poll<()> {
        if self.budget == 0 {
            std::hint::cold_path();
            self.wake(self.clone_waker(waker));
            return Poll::Pending;
        }
        self.budget -= 1;
        Poll::Ready(())
    }

    pub(crate) fn abort_task(&mut self, task: TaskKey) {
        prefetch_slot(&self.slots, task.index());
        prefetch_lines(self.slot_tags.as_ptr().wrapping_add(task.index()), 1);
        RunQueue::push(self, Runnable::new(task, PendingWake::Abort, self.cause_index as u32));
    }

    /// Whether tokio, which polls in the order of the wakes, could have polled other tasks of the process before this point.
    ///
    /// It could not if the process was idle and only the current task has been woken.
    pub(crate) fn has_overtaken_task(&self) -> bool {
        self.omitted_yield_index == self.cause_index
            || !self.run_queue.is_turn_new()
            || self.has_waiting_pinned_task()
            || self.run_queue.get_next_entries().iter().any(|entry| entry.cause_bits != self.cause_index as u32)
    }

    /// Records that the current poll makes a call that can complete at once, but is first `Pending` in tokio.
    ///
    /// The driver of `group` would have had a turn meanwhile.
    #[inline]
    pub(crate) fn record_omitted_yield(&mut self, group: Option<TaskGroup>) {
        self.omitted_yield_index = self.cause_index;
        if let Some(group) = group.filter(|group| !group.is_default()) {
            self.task_groups.get_reactor(group).record_omitted_turn();
        }
    }

    pub(super) fn get_current_owner(&self) -> IncarnationId {
        self.current_task.map_or(IncarnationId::NONE, |task| self.slots[task.index()].owner)
    }

    /// Called when the run queue is empty. Returns whether that has made a task runnable.
    #[cold]
    #[inline(never)]
    fn wake_idle_waiters(&mut self) -> bool {
        self.current_task = None;
        // The waiters that a pool has woken can end without a poll, and then wake no others.
        while let Some(owner) = self.blocking.draining_processes.pop() {
            if self.get_incarnation(owner).is_alive {
                self.drain_pools(owner, usize::MAX);
            }
        }
        self.block_contending_threads();
        if self.run_queue.is_empty() {
            while let Some(task) = self.idle_waiters.pop() {
                self.wake_task(task);
            }
        }
        !self.run_queue.is_empty()
    }

    /// Returns the entry that is polled next, instead of that of the run queue, or else why there is none.
    #[cold]
    #[inline(never)]
    fn select_urgent_entry(&mut self, has_ended: bool) -> Result<Runnable, Interruption> {
        if has_ended || self.is_interrupted && !self.preemption.delays_interruption() {
            return Err(Interruption::Idle);
        }
        if !self.deferred_calls.is_empty() {
            return Err(Interruption::DeferredCall);
        }
        // No other task runs before the interruption, and their order must not change.
        let task = self.preemption.urgent_tasks[0];
        let slot = &mut self.slots[task.index()];
        slot.pending_wake = slot.pending_wake.max(PendingWake::Poll);
        Ok(Runnable::new(task, PendingWake::Poll, self.cause_index as u32))
    }

    /// Returns false if the task of `entry` may run although its process is paused or may lack a thread.
    #[cold]
    #[inline(never)]
    fn defer_entry(&mut self, entry: Runnable, park_task: &mut impl FnMut(HostId, Runnable, TaskId)) -> bool {
        let task = entry.get_task();
        let slot = &self.slots[task.index()];
        let (entry, owner_id) = (Runnable::new(task, slot.pending_wake, entry.cause_bits), slot.owner);
        let owner = self.get_incarnation(owner_id);
        if owner.is_paused && !self.is_interrupted {
            park_task(owner.host, entry, self.get_task_id(task));
        } else if !self.defer_without_thread(owner_id, entry) {
            return false;
        }
        self.slots[task.index()].pending_wake = PendingWake::None;
        true
    }

    /// Enters the next task, and returns its future. `park_task` receives the tasks of paused processes.
    #[inline(always)]
    pub(crate) fn start_next_poll(
        &mut self,
        timeline: &mut Timeline,
        mut park_task: impl FnMut(HostId, Runnable, TaskId),
    ) -> Result<StartedPoll, Interruption> {
        let (entry, slot, owner) = loop {
            let entry = if timeline.has_ended || self.is_interrupted || !self.deferred_calls.is_empty() {
                self.select_urgent_entry(timeline.has_ended)?
            } else if let Some(entry) = RunQueue::pop(self) {
                entry
            } else if self.wake_idle_waiters() {
                continue;
            } else {
                return Err(Interruption::Idle);
            };
            if !self.prefetcher.block_logs.is_empty() {
                std::hint::cold_path();
                self.select_block_log(entry.get_task());
            }
            let index = entry.get_task().index();
            let slot = &mut self.slots[index];
            if slot.generation != entry.get_task().generation() || slot.pending_wake == PendingWake::None {
                continue;
            }
            let owner = &mut self.incarnations[slot.owner.index()];
            if !(owner.is_paused | owner.may_lack_thread) {
                break (entry, slot, owner);
            }
            if !self.defer_entry(entry, &mut park_task) {
                let slot = &mut self.slots[index];
                let owner = &mut self.incarnations[slot.owner.index()];
                break (entry, slot, owner);
            }
        };
        let wake = std::mem::replace(&mut slot.pending_wake, PendingWake::None);
        if timeline.trace.is_end_due {
            std::hint::cold_path();
            return Err(Interruption::RequestedEnd);
        }
        let (task, host, owner_id) = (entry.get_task(), owner.host, slot.owner);
        self.current_task = Some(task);
        if owner.count_poll(self.run_queue.get_instant_index(), self.livelock_poll_limit) {
            return Err(Interruption::Livelock);
        }
        POLLED_SLOT_INDEX.store(task.index() as u32, Ordering::Relaxed);
        self.prefetcher.start_poll(task.index());
        self.budget = POLL_BUDGET;
        timeline.counters.poll_count += 1;
        let (id, cause_index) = (TaskId::new(host.0, slot.number), entry.get_cause_index(timeline));
        let event = EventKind::Poll { incarnation: owner.number, task: id, site: slot.get_site(), cause_index };
        self.cause_index = timeline.record_event(host, event, &[]);
        // Read last, so that the registers are free for the event.
        let (future, has_object) = (slot.future.take().expect("a runnable task has a future"), slot.hint.has_object());
        self.enter_poll(timeline, owner_id);
        if self.statics.has_pinned_thread && self.get_affinity(task).is_pinned() {
            self.select_pinned_thread(0);
        }
        if has_object {
            self.prefetch_objects(task);
        }
        Ok(StartedPoll { task, is_aborted: wake == PendingWake::Abort, future })
    }
}
