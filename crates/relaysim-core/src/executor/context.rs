//! What tokio keeps per thread.

use super::group::TaskGroup;
use crate::task_key::TaskKey;
use relaysim_model::TaskId;
use std::fmt::Debug;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Selection<T> {
    /// That of the current task.
    #[default]
    Default,
    None,
    Some(T),
}

#[derive(Clone, Copy, Default)]
pub(crate) struct TaskContext {
    pub(crate) group: Selection<TaskGroup>,
    /// The latest guard that changed `group`.
    pub(crate) scope: Scope,
    pub(crate) task: Selection<TaskId>,
    pub(crate) driving: Driving,
}

impl TaskContext {
    /// Between polls, a context without a guard is the default one.
    #[inline]
    pub(crate) fn has_guard(&self) -> bool {
        !matches!(self.group, Selection::Default)
    }
}

/// Identifies a [`TaskGroupGuard`] among those of its thread.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Scope {
    pub(crate) task: Option<TaskKey>,
    pub(crate) depth: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum DriverId {
    /// A task that polls a `LocalSet` outside any `block_on` call.
    Task(TaskKey),
    /// The sequence number of a `block_on` call. The executor selects its thread for no other task.
    BlockOn(u64),
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Driving {
    /// The driver of the current poll.
    pub(crate) id: Option<DriverId>,
    /// The group that has polled the current task. Unlike `TaskContext::group`, no guard changes it.
    pub(crate) group: Selection<TaskGroup>,
    /// No other thread can take over the driver's tasks, so the poll can neither block in place nor be preempted.
    pub(crate) is_exclusive: bool,
    /// The panic count of the thread is that of the driver, whose destructor or hook runs the current task.
    pub(crate) is_panicking: bool,
}
