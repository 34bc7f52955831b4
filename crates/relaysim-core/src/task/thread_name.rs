//! The names of the threads of runtimes.

use crate::executor::{Selection, TaskGroup};
use crate::world::{World, update_world, with_idle_world, with_world};

/// The name of the workers of a default group, and tokio's default from version 1.50.
pub const DEFAULT_THREAD_NAME: &str = "tokio-rt-worker";

/// Gives the caller's thread `name`, until the result is dropped.
pub fn set_thread_name(name: &'static str) -> impl Drop {
    let (owner, thread) = with_world(|World { executor, .. }| {
        let thread = executor.statics.get_thread().0;
        executor.get_current_process().thread_names.insert(thread, name);
        (executor.get_current_incarnation(), thread)
    });
    scopeguard::guard((), move |()| {
        update_world(move |world| world.executor.get_process(owner).thread_names.remove(&thread))
    })
}

impl TaskGroup {
    /// Sets the name that the tasks of this created group see on the workers of their process.
    pub fn set_worker_name(self, name: &'static str) {
        with_world(|world| world.executor.task_groups.get_worker_name(self).map(|entry| *entry = Some(name)));
    }
}

/// Returns the name of the caller's thread, if that belongs to a runtime.
pub fn find_runtime_thread_name() -> Option<&'static str> {
    with_idle_world(|World { executor, .. }| {
        let thread = executor.statics.get_thread().0;
        executor.get_current_process().thread_names.get(&thread).copied().or_else(|| {
            let task = executor.current_task.filter(|&task| !executor.has_own_coroutine(task))?;
            (!executor.get_affinity(task).is_pinned()).then_some(())?;
            match executor.blocking.thread.task_context.driving.group {
                Selection::Some(group) if !group.is_default() => *executor.task_groups.get_worker_name(group)?,
                _ => Some(DEFAULT_THREAD_NAME),
            }
        })
    })?
}
