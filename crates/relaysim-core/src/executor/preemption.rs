//! Decides which polls are preempted, and which tasks wait for them.
//!
//! Invariant: while a poll is preempted, no `Affinity::Pinned` task of its incarnation starts a poll, unless every
//! other task waits. A kill first cancels the poll, whose future it would otherwise leak.

use super::Executor;
use super::incarnation::IncarnationId;
use super::scheduler::POLL_BUDGET;
use super::table::Affinity;
use crate::task_key::TaskKey;

/// Bounds the stacks and thread-locals of one incarnation.
const MAX_PARALLEL_POLLS: usize = 256;
/// A poll is preempted at its `n`th lock once in `n` times this many, so a loop pays for the logarithm of its length.
const PREEMPTION_INTERVAL: u64 = 8;

/// The state of a suspended poll.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Suspension {
    Preempted,
    /// It started to wait for a futex while a poll was preempted.
    Blocked,
    /// It has fired a trigger, whose fault waits for its return.
    Finishing,
    /// Its process is about to be killed.
    Cancelled,
}

impl Suspension {
    fn delays_interruption(self) -> bool {
        matches!(self, Self::Finishing | Self::Cancelled)
    }
}

struct SuspendedPoll {
    owner: IncarnationId,
    task: TaskKey,
    state: Suspension,
}

#[derive(Default)]
pub(crate) struct Preemption {
    suspended_polls: Vec<SuspendedPoll>,
    /// The task whose poll has most recently resumed as [`Suspension::Cancelled`].
    cancelled_task: Option<TaskKey>,
    /// The value of `RunCounters::poll_count` when `lock_count` was last changed.
    poll_count: u64,
    lock_count: u64,
    /// The instant at which a poll was last suspended.
    suspension_ns: Option<u64>,
}

impl Preemption {
    #[inline(always)]
    pub(super) fn is_active(&self) -> bool {
        !self.suspended_polls.is_empty()
    }

    #[inline]
    pub(crate) fn delays_interruption(&self) -> bool {
        self.suspended_polls.iter().any(|poll| poll.state.delays_interruption())
    }

    fn get_state(&self, task: TaskKey) -> Option<Suspension> {
        Some(self.suspended_polls.iter().find(|poll| poll.task == task)?.state)
    }

    fn is_cancelled(&self, task: TaskKey) -> bool {
        self.get_state(task) == Some(Suspension::Cancelled)
    }

    pub(super) fn find_delaying_task(&self) -> Option<TaskKey> {
        self.suspended_polls.iter().find(|poll| poll.state.delays_interruption()).map(|poll| poll.task)
    }

    /// Whether `task` of `owner` must wait for a suspended poll.
    #[cold]
    pub(super) fn must_defer(&self, owner: IncarnationId, task: TaskKey, affinity: Affinity) -> bool {
        self.get_state(task).is_none() && affinity == Affinity::Pinned && self.count_polls(owner) > 0
    }

    pub(super) fn remove_polls(&mut self, owner: IncarnationId) {
        self.suspended_polls.retain(|poll| poll.owner != owner);
    }

    fn count_polls(&self, owner: IncarnationId) -> usize {
        self.suspended_polls.iter().filter(|poll| poll.owner == owner).count()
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
            && !self.has_deferred_task()
    }

    /// Whether the runtime of the current poll could poll another task at the same time.
    pub(crate) fn has_free_worker(&mut self) -> bool {
        let Some(group) = self.get_current_group() else { return false };
        let limit = self.task_groups.get_options(group).max_parallel_polls;
        self.get_current_owner() == self.current_incarnation
            && !self.blocking.get_task_context().driving.is_exclusive
            && self.preemption.count_polls(self.current_incarnation) + 1 < limit.min(MAX_PARALLEL_POLLS)
    }

    pub(crate) fn has_preempted_poll(&self) -> bool {
        self.preemption.count_polls(self.current_incarnation) > 0
    }

    /// Whether a preemption can have left a lock with a poll that is suspended, or with a waiter that has been woken.
    pub(crate) fn has_preempted_in_instant(&self) -> bool {
        self.preemption.suspension_ns == Some(self.instant_ns)
    }

    /// Counts the current poll as suspended, until [`Self::end_suspension`] receives the result.
    pub(crate) fn start_suspension(&mut self, state: Suspension) -> (IncarnationId, TaskKey) {
        let (owner, task) = (self.current_incarnation, self.current_task.expect("only a task can be suspended"));
        self.preemption.suspension_ns = Some(self.instant_ns);
        self.preemption.suspended_polls.push(SuspendedPoll { owner, task, state });
        (owner, task)
    }

    pub(crate) fn end_suspension(&mut self, (owner, task): (IncarnationId, TaskKey)) {
        if self.preemption.is_cancelled(task) {
            self.preemption.cancelled_task = Some(task);
            // The other branches of the task then make no progress. A thread has no budget, and would poll them forever.
            if self.budget <= POLL_BUDGET {
                self.budget = 0;
            }
        }
        self.preemption.suspended_polls.retain(|poll| poll.task != task);
        if self.preemption.count_polls(owner) == 0 {
            self.release_deferred_tasks(Some(owner));
        }
    }

    /// Whether the current poll only runs to return its future before a kill.
    pub(crate) fn is_poll_cancelled(&self) -> bool {
        self.current_task.is_some() && self.preemption.cancelled_task == self.current_task
    }

    /// Stops waiting for the suspended polls, because none of them is runnable. One that a pause holds is kept.
    pub(super) fn clear_suspended_polls(&mut self) {
        let is_paused = |poll: &SuspendedPoll| self.incarnations[poll.owner.index()].is_paused;
        self.preemption.suspended_polls.retain(|poll| poll.state == Suspension::Preempted && is_paused(poll));
    }

    /// Lets the latest poll return before the next interruption, if it has been preempted.
    pub(crate) fn finish_current_poll(&mut self) {
        for poll in &mut self.preemption.suspended_polls {
            if Some(poll.task) == self.current_task && poll.state == Suspension::Preempted {
                poll.state = Suspension::Finishing;
            }
        }
    }

    /// Makes the preempted polls of `owner` return before the next interruption. Returns whether it has one.
    pub(crate) fn cancel_preempted_polls(&mut self, owner: IncarnationId) -> bool {
        let mut tasks = Vec::new();
        for poll in &mut self.preemption.suspended_polls {
            if poll.owner == owner && poll.state != Suspension::Blocked {
                poll.state = Suspension::Cancelled;
                tasks.push(poll.task);
            }
        }
        tasks.iter().for_each(|&task| self.wake_task(task));
        !tasks.is_empty()
    }
}
