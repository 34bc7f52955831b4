//! Decides which polls are preempted.
//!
//! A preempted poll holds a lock, and its future is on its stack. A kill therefore first cancels it.

use super::Executor;
use super::incarnation::IncarnationId;
use super::threads::{ThreadPool, ThreadState};
use crate::task_key::TaskKey;

/// Bounds the stacks and thread-locals of one incarnation.
const MAX_PARALLEL_POLLS: usize = 256;
/// A poll is preempted at its `n`th lock once in `n` times this many, so a loop pays for the logarithm of its length.
const PREEMPTION_INTERVAL: u64 = 8;

#[derive(Default)]
pub(crate) struct Preemption {
    /// The preempted tasks that resume before the next interruption: the one that fired its trigger, and cancelled ones.
    pub(super) urgent_tasks: Vec<TaskKey>,
    /// The tasks whose threads are [`ThreadState::Contending`].
    contending_tasks: Vec<TaskKey>,
    /// The task whose poll has most recently resumed as [`ThreadState::Cancelled`].
    cancelled_task: Option<TaskKey>,
    /// The value of `RunCounters::poll_count` when `lock_count` was last changed.
    poll_count: u64,
    lock_count: u64,
    /// The instant at which a poll was last preempted.
    preemption_ns: Option<u64>,
}

impl Preemption {
    #[inline]
    pub(crate) fn delays_interruption(&self) -> bool {
        !self.urgent_tasks.is_empty()
    }

    /// Counts a lock of the poll with the number `poll_count`. Returns the inverse probability of its preemption.
    #[inline]
    fn count_lock(&mut self, poll_count: u64) -> u64 {
        if std::mem::replace(&mut self.poll_count, poll_count) != poll_count {
            self.lock_count = 0;
        }
        self.lock_count += 1;
        PREEMPTION_INTERVAL * self.lock_count
    }

    pub(crate) fn get_lock_count(&self) -> u64 {
        self.lock_count
    }

    /// Continues the count of a preempted poll, which has resumed with the number `poll_count`.
    pub(crate) fn restore_lock_count(&mut self, poll_count: u64, lock_count: u64) {
        (self.poll_count, self.lock_count) = (poll_count, lock_count);
    }
}

impl Executor {
    /// Counts a lock of the poll with the number `poll_count`, and draws whether another task runs first.
    #[inline]
    pub(crate) fn draw_preemption(&mut self, poll_count: u64) -> bool {
        let interval = self.preemption.count_lock(poll_count);
        !self.is_interrupted
            && self.run_queue.draw_switch(self.current_incarnation.index(), interval)
            && !self.has_waiting_pinned_task()
    }

    /// Whether a task of the current process waits for its preempted polls.
    pub(super) fn has_waiting_pinned_task(&self) -> bool {
        let process = self.find_process(self.current_incarnation);
        process.is_some_and(|process| process.threads.has_waiting_task(ThreadPool::Pinned))
    }

    /// Whether the runtime of the current poll could poll another task at the same time.
    pub(crate) fn has_free_worker(&mut self) -> bool {
        let Some(group) = self.get_current_group() else { return false };
        let limit = self.task_groups.get_options(group).max_parallel_polls;
        let threads = &self.get_current_process().threads;
        let [preempted_count, worker_count] =
            [ThreadPool::Pinned, ThreadPool::Workers(group)].map(|pool| threads.count_suspended(pool));
        self.get_current_owner() == self.current_incarnation
            && !self.blocking.get_task_context().driving.is_exclusive
            && preempted_count + 1 < limit.min(MAX_PARALLEL_POLLS)
            && worker_count + 1 < limit
    }

    pub(crate) fn has_preempted_poll(&self) -> bool {
        !self.has_idle_thread(ThreadPool::Pinned)
    }

    /// Whether a preemption can have left a lock with a poll that is suspended, or with a waiter that has been woken.
    pub(crate) fn has_preempted_in_instant(&self) -> bool {
        self.preemption.preemption_ns == Some(self.instant_ns)
    }

    pub(super) fn record_preemption(&mut self, task: TaskKey, state: ThreadState) {
        self.preemption.preemption_ns = Some(self.instant_ns);
        self.preemption.contending_tasks.extend((state == ThreadState::Contending).then_some(task));
    }

    /// Follows the resumption of the thread of `task` from `state`.
    pub(super) fn finish_preemption(&mut self, task: TaskKey, state: ThreadState) {
        self.preemption.urgent_tasks.retain(|&other| other != task);
        self.preemption.contending_tasks.retain(|&other| other != task);
        if state == ThreadState::Cancelled {
            self.preemption.cancelled_task = Some(task);
        }
    }

    /// Whether the current poll only runs to return its future before a kill.
    pub(crate) fn is_poll_cancelled(&self) -> bool {
        self.current_task.is_some() && self.preemption.cancelled_task == self.current_task
    }

    /// Called when no task is runnable. The threads that still wait for a lock may then wait for any time.
    pub(super) fn block_contending_threads(&mut self) {
        while let Some(task) = self.preemption.contending_tasks.pop() {
            if let Some(thread) = self.find_thread(task) {
                thread.state = ThreadState::Blocked;
                self.release_pool(self.slots[task.index()].owner, ThreadPool::Pinned);
            }
        }
    }

    /// Lets the latest poll return before the next interruption, if it has been preempted.
    pub(crate) fn finish_current_poll(&mut self) {
        let thread = self.current_task.and_then(|task| self.find_thread(task));
        let task = thread.filter(|thread| thread.state == ThreadState::Preempted).map(|thread| thread.task);
        self.preemption.urgent_tasks.extend(task);
    }

    /// Makes the preempted polls of `owner` return before the next interruption. Returns whether it has one.
    pub(crate) fn cancel_preempted_polls(&mut self, owner: IncarnationId) -> bool {
        let threads = self.get_process(owner).threads.suspended.values_mut();
        let threads = threads.filter(|thread| matches!(thread.state, ThreadState::Preempted | ThreadState::Cancelled));
        let tasks = Vec::from_iter(threads.map(|thread| {
            thread.state = ThreadState::Cancelled;
            thread.task
        }));
        self.preemption.urgent_tasks.extend(&tasks);
        !tasks.is_empty()
    }
}
