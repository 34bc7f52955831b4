//! The threads that poll the tasks of a current-thread runtime or a `LocalSet`.
//!
//! Such tasks are ordinary tasks of the executor, so that the seed orders them. Each poll borrows the context and the
//! thread-locals of its driver: the caller of `block_on` or `run_until`.
//!
//! Invariant: while one of a driver's polls is suspended, none of its others starts, and none of its tasks is dropped.

use super::thread::call_outlined;
use super::thread_pool::poll_idle_thread;
use super::unwinding::catch_unwind;
use crate::executor::{DriverId, Driving, IncarnationId, Selection, TaskContext, TaskGroup, ThreadPool};
use crate::world::{try_with_world, update_world, with_world};
use relaysim_model::{TaskId, ThreadSlot};
use std::mem::replace;
use std::task::{Context, Poll};

fn is_driver_blocked(driver: Option<DriverId>) -> bool {
    driver.is_some_and(|driver| with_world(|world| !world.executor.has_idle_thread(ThreadPool::Driver(driver))))
}

#[inline]
pub(super) fn poll_driver_unblocked(driver: Option<DriverId>, context: &Context<'_>) -> Poll<()> {
    poll_idle_thread(driver.map(ThreadPool::Driver), context)
}

/// Calls `function` while the field that `get_field` selects is `value`.
#[inline]
pub(super) fn with_context_field<T: Copy, R>(
    get_field: impl Fn(&mut TaskContext) -> &mut T,
    value: T,
    function: impl FnOnce() -> R,
) -> R {
    let set_field = |value| with_world(|world| replace(get_field(world.executor.blocking.get_task_context()), value));
    let _guard = scopeguard::guard(set_field(value), |outer_value| _ = set_field(outer_value));
    function()
}

/// Calls `function` as the main thread of a process calls it: without a group, a task identifier or a budget.
pub(crate) fn call_outside_runtime<R>(function: impl FnOnce() -> R) -> R {
    let context = TaskContext { group: Selection::None, task: Selection::None, ..TaskContext::default() };
    with_context_field(|context| context, context, || super::with_unconstrained_budget(function))
}

/// Calls `function`, which drops a part of `task`, so that [`get_visible_id`] returns `task`.
pub(super) fn with_visible_id<R>(task: TaskId, function: impl FnOnce() -> R) -> R {
    with_context_field(|context| &mut context.task, Selection::Some(task), function)
}

/// Returns the result of tokio's `task::try_id`.
pub fn get_visible_id() -> Option<TaskId> {
    match try_with_world(|world| world.executor.blocking.get_task_context().task)? {
        Selection::Default => with_world(|world| world.executor.get_current_task_id()),
        Selection::None => None,
        Selection::Some(task) => Some(task),
    }
}

/// Whether the caller's thread is the only one that can poll the tasks of its driver.
pub fn is_thread_exclusive() -> bool {
    try_with_world(|world| world.executor.blocking.get_task_context().driving.is_exclusive) == Some(true)
}

/// Reserves the thread of its creator for the [pinned](super::Affinity::Pinned) tasks of the process.
pub struct ThreadPin((IncarnationId, ThreadSlot));

impl ThreadPin {
    pub(super) fn new() -> Self {
        Self(with_world(|world| world.executor.pin_thread()))
    }
}

impl Drop for ThreadPin {
    fn drop(&mut self) {
        let thread = self.0;
        update_world(move |world| world.executor.unpin_thread(thread));
    }
}

/// A thread and a group in which tasks can be polled.
#[derive(Clone, Copy)]
pub struct Driver {
    driving: Driving,
    /// `None` is the worker thread that the executor has selected.
    thread: Option<ThreadSlot>,
    /// The thread of a driver outside `block_on`, which only the executor can select for a task.
    pinned_thread: Option<ThreadSlot>,
}

impl Driver {
    /// Creates a driver that polls on any worker thread.
    pub fn from_group(group: TaskGroup) -> Self {
        Self {
            driving: Driving { group: Selection::Some(group), ..Driving::default() },
            thread: None,
            pinned_thread: None,
        }
    }

    /// Calls `poll` with a driver for the caller's thread and group. It is valid until that thread ends.
    pub fn poll_as_driver<T>(
        is_exclusive: bool,
        context: &mut Context<'_>,
        poll: impl FnOnce(Self, &mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        let (driving, group, thread) = with_world(|world| {
            let TaskContext { group, driving, .. } = *world.executor.blocking.get_task_context();
            let id = driving.id.or(world.executor.current_task.map(DriverId::Task));
            (Driving { id, is_exclusive, ..driving }, group, world.executor.statics.get_thread())
        });
        let is_in_block_on = matches!(driving.id, Some(DriverId::BlockOn(_)));
        let (thread, pinned_thread) = if is_in_block_on { (Some(thread), None) } else { (None, Some(thread)) };
        std::task::ready!(poll_driver_unblocked(driving.id, context));
        let driver = Self {
            driving: Driving { group, is_panicking: std::thread::panicking(), ..driving },
            thread,
            pinned_thread,
        };
        with_context_field(|context| &mut context.driving, driving, || poll(driver, context))
    }

    /// Makes the executor select the caller's thread for the driver's tasks, unless they select it themselves.
    pub fn pin_thread(self) -> Option<ThreadPin> {
        self.pinned_thread.map(|_| ThreadPin::new())
    }

    /// Whether the current task cannot run on the driver's thread now.
    pub fn is_thread_unavailable(self) -> bool {
        let is_other_thread = |thread| with_world(|world| world.executor.statics.get_thread()) != thread;
        is_driver_blocked(self.driving.id) || self.pinned_thread.is_some_and(is_other_thread)
    }

    /// Whether a task needs another driver, because a suspended poll occupies this one or its `block_on` has returned.
    pub fn is_replaceable(self) -> bool {
        let has_finished = |id| {
            with_world(|world| world.executor.get_process(world.executor.get_thread_owner()).threads.has_finished(id))
        };
        self.driving.id.is_some_and(has_finished) || !self.driving.is_exclusive && is_driver_blocked(self.driving.id)
    }

    /// Calls `poll` through [`Self::call_function`], or waits while a suspended poll occupies the driver or the
    /// last thread of its group.
    pub fn poll_task(self, context: &mut Context<'_>, poll: impl FnOnce(&mut Context<'_>) -> Poll<()>) -> Poll<()> {
        std::task::ready!(poll_driver_unblocked(self.driving.id, context));
        self.call_function(|| {
            let group = with_world(|world| world.executor.get_current_group());
            let get_pool =
                |group: TaskGroup| if group.is_default() { ThreadPool::Main } else { ThreadPool::Workers(group) };
            // The thread of a `block_on` call is no worker.
            let group = group.filter(|group| group.is_default() || !self.driving.is_exclusive);
            std::task::ready!(poll_idle_thread(group.map(get_pool), context));
            with_world(|world| world.executor.charge_member_poll());
            poll(context)
        })
    }

    /// Calls `function` in the driver's thread and group.
    pub fn call_function<R>(self, function: impl FnOnce() -> R) -> R {
        let context = TaskContext { group: self.driving.group, driving: self.driving, ..TaskContext::default() };
        let call = || with_context_field(|context| context, context, function);
        // The threads of a dead process may have been freed.
        let is_alive = || with_world(|world| world.executor.is_current_alive());
        let Some(thread) = self.thread.filter(|_| is_alive()) else { return call() };
        let outer_thread = with_world(|world| world.executor.statics.get_thread());
        with_world(|world| world.executor.restore_thread(thread));
        // The panic count is a thread-local, so a panic must end on the thread on which it started.
        let result = call_outlined(|| catch_unwind(std::panic::AssertUnwindSafe(call)));
        with_world(|world| world.executor.restore_thread(outer_thread));
        result.unwrap_or_else(|payload| call_outlined(|| std::panic::resume_unwind(payload)))
    }
}
