//! Tasks of the current incarnation. A [`JoinError`] holds a panic only after `Sim::allow_task_panics`.

#[cfg(all(tokio_unstable, feature = "tracing"))]
mod builder;
mod join;
pub mod join_set;
mod local;
mod meta;
mod set;

#[cfg(all(tokio_unstable, feature = "tracing"))]
pub use builder::Builder;
pub use join::{AbortHandle, Id, JoinError, JoinHandle};
pub use join_set::JoinSet;
pub use local::{LocalEnterGuard, LocalSet, spawn_local};
#[doc(hidden)]
pub use meta::TaskMeta;
pub(crate) use set::{DriverGuard, Scheduler, TaskSet};
// This supplies `yield_now`, `coop` and task-local storage.
pub use real::task::*;

use crate::runtime::{RuntimeState, spawn_blocking_call};
use relaysim_core::task::{self as core_task, Affinity, BoxedFuture, TaskGroup};
use std::panic::Location;

/// Starts `future` as a task of the current runtime. Panics without one.
#[inline]
#[track_caller]
pub fn spawn<F>(future: F) -> JoinHandle<F::Output>
where
    F: Future + Send + 'static,
    F::Output: Send + 'static,
{
    let group = TaskGroup::require_current();
    JoinHandle(core_task::spawn_with(future, |future, location| spawn_in_group(group, future, location)))
}

fn spawn_in_group(
    group: TaskGroup,
    future: BoxedFuture,
    location: &'static Location<'static>,
) -> core_task::AbortHandle {
    if group.is_default() {
        return core_task::spawn_boxed(future, location, Affinity::Worker);
    }
    group.get_state::<RuntimeState>().spawn_task(future, location)
}

/// Calls `function` in a new task. It uses no thread, and takes virtual time only while it waits in a blocking call.
#[track_caller]
pub fn spawn_blocking<F, R>(function: F) -> JoinHandle<R>
where
    F: FnOnce() -> R + Send + 'static,
    R: Send + 'static,
{
    JoinHandle(spawn_blocking_call(TaskGroup::require_current(), function))
}

/// Calls `function` in the current task, exempt from the cooperative budget. Other tasks run while it waits.
///
/// # Panics
/// In a current-thread runtime, and in a [`LocalSet`].
#[track_caller]
pub fn block_in_place<F: FnOnce() -> R, R>(function: F) -> R {
    assert!(
        !core_task::is_thread_exclusive(),
        "cannot call `block_in_place` from a `current_thread` runtime or from within a `LocalSet`"
    );
    let _guard = TaskGroup::get_polling().map(|group| group.get_state::<RuntimeState>().release_worker());
    core_task::close_local_queue();
    core_task::block_in_place(function)
}

/// Returns the identifier of the current task. Panics outside a task.
#[track_caller]
pub fn id() -> Id {
    try_id().expect("tokio::task::id() was called outside a task")
}

/// Returns the identifier of the current task, or `None` outside a task.
pub fn try_id() -> Option<Id> {
    core_task::get_visible_id().map(Id)
}
