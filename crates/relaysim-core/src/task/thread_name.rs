//! The names of threads.

use crate::executor::{Executor, Selection, TaskGroup};
use crate::world::{World, with_idle_world, with_world};
use std::sync::Arc;

/// The name of the workers of a default group, and tokio's default from version 1.50.
pub const DEFAULT_THREAD_NAME: &str = "tokio-rt-worker";

/// Gives the caller's thread `name` until its end.
pub fn set_thread_name(name: Arc<str>) {
    with_world(|World { executor, .. }| {
        let thread = executor.statics.get_thread().0;
        executor.get_current_process().thread_names.insert(thread, name)
    });
}

impl TaskGroup {
    /// Sets the name that the tasks of this created group see on the workers of their process.
    pub fn set_worker_name(self, name: Arc<str>) {
        with_world(|world| world.executor.task_groups.get_worker_name(self).map(|entry| *entry = Some(name)));
    }
}

/// Returns the group of the running task, if that runs on a worker of its process.
fn find_worker_group(executor: &Executor) -> Option<TaskGroup> {
    executor
        .current_task
        .filter(|&task| !executor.has_own_coroutine(task) && !executor.get_affinity(task).is_pinned())?;
    Some(match executor.blocking.thread.task_context.driving.group {
        Selection::Some(group) => group,
        _ => TaskGroup::get_default(executor.get_current_incarnation()),
    })
}

/// Returns the name that the caller's thread has got from [`set_thread_name`] or [`TaskGroup::set_worker_name`].
pub fn find_thread_name() -> Option<Arc<str>> {
    with_idle_world(|World { executor, .. }| {
        let names = &executor.find_process(executor.get_current_incarnation())?.thread_names;
        let name = names.get(&executor.statics.get_thread().0).cloned();
        name.or_else(|| {
            find_worker_group(executor).and_then(|group| executor.task_groups.get_worker_name(group)?.clone())
        })
    })?
}

/// Returns the name of the caller's thread, if that is a worker of a default group.
pub fn find_default_thread_name() -> Option<&'static str> {
    with_idle_world(|world| find_worker_group(&world.executor))??.is_default().then_some(DEFAULT_THREAD_NAME)
}
