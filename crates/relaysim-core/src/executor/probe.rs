//! Selects and enters the tasks whose stacks identify a deadlock or timeout.

use super::scheduler::{POLL_BUDGET, PendingWake};
use super::{BoxedFuture, Executor};
use crate::task_key::TaskKey;
use crate::timeline::Timeline;
use relaysim_model::TaskId;
use rustc_hash::FxHashSet;

/// The limit on the length of a chain of tasks, each of which joins the next.
const MAX_JOIN_DEPTH: usize = 4;

impl Executor {
    /// `task` must be alive.
    pub(crate) fn get_task_host(&self, task: TaskKey) -> relaysim_model::HostId {
        self.get_incarnation(self.slots[task.index()].owner).host
    }

    /// Returns the tasks that have a timer up to `end_tick`.
    pub(crate) fn list_timer_tasks(&self, timeline: &Timeline, end_tick: u64) -> impl Iterator<Item = TaskId> {
        let timers = self.list_timers(timeline).into_iter().take_while(move |&(tick, _)| tick <= end_tick);
        timers.filter(|&(_, task)| self.is_task_alive(task)).map(|(_, task)| self.get_task_id(task))
    }

    /// Returns `task`, a task that it joins, and so on. The list ends before the first one that can make progress.
    pub(crate) fn list_stalled_chain(&self, task: TaskKey, active_tasks: &FxHashSet<TaskId>) -> Vec<TaskKey> {
        let is_stalled = |task: &TaskKey| {
            let slot = &self.slots[task.index()];
            self.is_task_alive(*task)
                && !active_tasks.contains(&self.get_task_id(*task))
                && slot.future.is_some()
                && slot.pending_wake == PendingWake::None
                && !self.get_incarnation(slot.owner).is_paused
        };
        let find_joined_task = |joiner: &TaskKey| {
            let joins =
                self.joins.iter().filter(|(_, join)| join.waker.as_ref().is_some_and(|waker| waker.task == *joiner));
            joins
                .map(|(&task, _)| task)
                .filter(is_stalled)
                .min_by_key(|&task| (self.get_spawn_location(task), self.get_task_id(task)))
        };
        std::iter::successors(Some(task).filter(is_stalled), find_joined_task).take(MAX_JOIN_DEPTH).collect()
    }

    /// Enters `task` without an event, and returns its future.
    pub(crate) fn start_probe(&mut self, timeline: &mut Timeline, task: TaskKey) -> Option<BoxedFuture> {
        let slot = self.get_live_slot(task)?;
        let (future, owner) = (slot.future.take()?, slot.owner);
        (self.current_task, self.budget) = (Some(task), POLL_BUDGET);
        self.enter_code_under_test(timeline, owner);
        Some(future)
    }
}
