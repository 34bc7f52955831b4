//! Tasks of the current incarnation. A panic in any task fails the run, so no [`JoinError`] holds one.

mod join;
mod join_set;
mod local;

pub use join::{AbortHandle, Id, JoinError, JoinHandle};
pub use join_set::JoinSet;
pub use local::{LocalEnterGuard, LocalSet, spawn_local};
// This supplies `yield_now`, `coop` and task-local storage.
pub use real::task::*;

/// Starts `future` as a task of the current incarnation.
#[inline]
#[track_caller]
pub fn spawn<F>(future: F) -> JoinHandle<F::Output>
where
    F: Future + Send + 'static,
    F::Output: Send + 'static,
{
    JoinHandle(relaysim_core::task::spawn(future))
}

/// Calls `function` in a new task. It uses no thread, and takes virtual time only while it waits in a blocking call.
#[track_caller]
pub fn spawn_blocking<F, R>(function: F) -> JoinHandle<R>
where
    F: FnOnce() -> R + Send + 'static,
    R: Send + 'static,
{
    JoinHandle(relaysim_core::task::spawn(relaysim_core::task::call_blocking(function)))
}

/// Calls `function` in the current task, exempt from the cooperative budget. Other tasks run while it waits.
pub fn block_in_place<F: FnOnce() -> R, R>(function: F) -> R {
    relaysim_core::task::block_in_place(function)
}

/// Returns the identifier of the current task. Panics outside a task.
#[track_caller]
pub fn id() -> Id {
    try_id().expect("tokio::task::id() was called outside a task")
}

/// Returns the identifier of the current task, or `None` outside a task.
pub fn try_id() -> Option<Id> {
    relaysim_core::task::get_current_id().map(Id)
}
