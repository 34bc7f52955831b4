//! Collects what each task waits for, from the wakers that are registered with the simulator.

use super::scheduler::PendingWake;
use super::threads::Threads;
use super::{Executor, WaiterList};
use crate::task_key::TaskKey;
use crate::timeline::{Timeline, TimerTarget};
use relaysim_model::format_virtual_time;
use rustc_hash::FxHashMap;

/// One task can poll thousands of sockets.
const MAX_WAIT_COUNT: usize = 8;

/// The descriptions of the events that would wake each task.
#[derive(Default)]
pub(crate) struct TaskWaits {
    registrations: FxHashMap<TaskKey, Vec<String>>,
    /// What each task that has been woken still needs. Its registrations no longer matter.
    prerequisites: FxHashMap<TaskKey, &'static str>,
}

impl TaskWaits {
    pub(crate) fn add_wait(&mut self, task: TaskKey, description: String) {
        let waits = self.registrations.entry(task).or_default();
        if waits.len() <= MAX_WAIT_COUNT && !waits.contains(&description) {
            waits.push(if waits.len() < MAX_WAIT_COUNT { description } else { "others".into() });
        }
    }

    pub(crate) fn add_waiters(&mut self, waiters: &WaiterList, describe_wait: impl Fn() -> String) {
        waiters.list_tasks().for_each(|task| self.add_wait(task, describe_wait()));
    }

    pub(crate) fn add_woken_tasks(&mut self, tasks: impl IntoIterator<Item = TaskKey>, prerequisite: &'static str) {
        self.prerequisites.extend(tasks.into_iter().map(|task| (task, prerequisite)));
    }

    pub(crate) fn take_waits(&mut self, task: TaskKey) -> Vec<String> {
        let prerequisite = self.prerequisites.get(&task).map(|&text| vec![text.into()]);
        let waits = prerequisite.or_else(|| self.registrations.remove(&task));
        waits.unwrap_or_else(|| vec!["a channel, lock or other waker".into()])
    }
}

impl Executor {
    /// Adds the joins, futex waits, timers and runnable tasks.
    pub(crate) fn collect_waits(&self, timeline: &Timeline, waits: &mut TaskWaits) {
        let mut joins = Vec::from_iter(self.joins.iter().filter(|&(&task, _)| self.is_task_alive(task)));
        joins.sort_unstable_by_key(|&(&task, _)| self.get_task_id(task));
        for (&task, entry) in joins {
            if let Some(waker) = &entry.waker {
                let (task, location) = (self.get_task_id(task), self.get_spawn_location(task));
                waits.add_wait(waker.task, format!("the end of task {task} ({location})"));
            }
        }
        for task in self.blocking.futexes.list_tasks() {
            waits.add_wait(task, "a blocking lock, condition variable or channel".into());
        }
        for (tick, task) in self.list_timers(timeline) {
            let time = format_virtual_time(tick.saturating_mul(timeline.clock.resolution_ns));
            waits.add_wait(task, format!("a timer at {time}"));
        }
        let threads = self.processes.iter().flatten().map(|process| &process.threads);
        waits.add_woken_tasks(threads.flat_map(Threads::list_waiting_tasks), "an idle thread of its runtime");
        let cpus = self.processes.iter().flatten().filter_map(|process| process.cpu.as_ref());
        waits.add_woken_tasks(cpus.flat_map(|cpu| cpu.list_queued_tasks()), "its host's CPU");
        let runnable_slots = (0..).zip(&self.slots).filter(|(_, slot)| slot.pending_wake != PendingWake::None);
        let runnable_tasks = runnable_slots.map(|(index, slot)| TaskKey::new(index, slot.generation));
        let unadmitted_tasks = self.run_queue.get_unadmitted_entries().iter().map(|entry| entry.get_task());
        waits.add_woken_tasks(runnable_tasks.chain(unadmitted_tasks), "its next poll");
        waits.add_woken_tasks(self.current_task, "the end of its current poll");
    }

    /// Returns the tick and task of each pending timer, earliest first.
    pub(super) fn list_timers(&self, timeline: &Timeline) -> Vec<(u64, TaskKey)> {
        let current_tick = timeline.clock.get_current_tick();
        let mut timers = Vec::from_iter(timeline.events.list_timers(current_tick).map(|(tick, target)| match target {
            TimerTarget::Task(task) => (tick, task),
            TimerTarget::Foreign(index) => (tick, self.foreign_timers[index as usize].waker.task),
        }));
        for (index, slot) in (0..).zip(&self.slots) {
            timers.extend(
                slot.deadlines.list_ticks(current_tick).map(|tick| (tick, TaskKey::new(index, slot.generation))),
            );
        }
        timers.sort_unstable_by_key(|&(tick, _)| tick);
        timers
    }
}
