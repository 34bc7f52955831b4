//! Spawning, joining and blocking, for the tokio facade.

pub(crate) mod blocking;
mod context;
pub(crate) mod exit_handlers;
mod file_operation;
mod group;
mod join;
mod local_queue;
mod panics;
mod polling;
pub(crate) mod preemption;
pub(crate) mod probe;
mod readiness;
mod thread;
mod thread_name;
mod thread_pool;
pub(crate) mod unwinding;

pub use crate::executor::{Affinity, BoxedFuture, GroupOptions, PoolCallback, TaskGroup};
pub use crate::task_key::TaskKey;
pub use blocking::{
    block_in_place, block_on, call_blocking, can_block, is_in_async_code, is_on_worker_thread, replace_local_set,
    yield_as_driver,
};
pub(crate) use blocking::{
    call_as_destructor, call_process_main, drop_dead_futures, release_std_locks, run_main, run_workers,
};
pub(crate) use context::call_outside_runtime;
pub use context::{Driver, ThreadPin, get_visible_id, is_thread_exclusive};
pub use file_operation::{FileOperation, start_file_operation, wait_for_file_operations};
pub use group::{CLOSED_GROUP_MESSAGE, MISSING_GROUP_MESSAGE, TaskGroupGuard};
pub use join::{
    AbortHandle, Cancelled, JoinHandle, find_running_waker, postpone_abort, spawn, spawn_boxed, spawn_local,
    spawn_parallel, spawn_with,
};
pub use local_queue::{close_local_queue, defer_wake, fill_lifo_slot, with_local_queue};
pub use panics::{PanicPayload, has_task_panicked};
pub(crate) use polling::poll_runnable_tasks;
pub(crate) use preemption::abandon_cancelled_poll;
pub use preemption::offer_preemption;
pub use readiness::{NetworkReadiness, ReadReadiness};
pub use relaysim_prefetch::HeapScanner;
pub(crate) use thread::call_outlined;
pub use thread::restart_idle_workers;
pub use thread_name::{DEFAULT_THREAD_NAME, find_default_thread_name, find_thread_name, set_thread_name};
pub use unwinding::has_fatal_panic;

use crate::executor::WakerKey;
use crate::world::{try_with_world, with_world};
use std::task::{Context, Poll};

/// Returns the task that is being polled.
pub fn get_current_key() -> Option<TaskKey> {
    try_with_world(|world| world.executor.current_task).flatten()
}

/// Consumes one unit of the current poll's budget, or yields if none is left.
pub fn poll_budget(context: &mut Context<'_>) -> Poll<()> {
    with_world(|world| world.executor.poll_budget(context.waker()))
}

/// Whether the current poll may complete another operation. Outside a run the budget is unlimited.
pub fn has_budget_remaining() -> bool {
    try_with_world(|world| world.executor.budget > 0).unwrap_or(true)
}

/// Records that the current poll has got the error of the timeout that was created at `location`, which its failure can name.
pub fn record_expiry(location: &'static std::panic::Location<'static>) {
    try_with_world(|world| world.executor.record_expiry(world.timeline.counters.poll_count, location));
}

/// Consumes one unit of the current poll's budget, if any is left.
pub fn consume_budget() {
    try_with_world(|world| world.executor.budget = world.executor.budget.saturating_sub(1));
}

/// Calls `operation` without charging the current poll's budget.
pub fn with_unconstrained_budget<T>(operation: impl FnOnce() -> T) -> T {
    let budget = with_world(|world| std::mem::replace(&mut world.executor.budget, u32::MAX));
    let _guard = scopeguard::guard(budget, |budget| with_world(|world| world.executor.budget = budget));
    operation()
}

/// Calls `poll` of a socket. As with tokio's `poll_*` methods, its waker replaces that of the socket's previous call with
/// the same `descriptor` and direction.
#[inline(always)]
pub fn with_replaceable_waker<T>(descriptor: u32, is_writer: bool, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
    with_world(|world| world.executor.waker_key = WakerKey::new(descriptor, is_writer));
    let _guard = scopeguard::guard((), |()| with_world(|world| world.executor.waker_key = WakerKey::PERMANENT));
    poll()
}

/// Completes when no task is runnable, before virtual time advances. Any wake of the current task completes it too.
pub async fn wait_until_idle() {
    with_world(|world| world.executor.idle_waiters.extend(world.executor.current_task));
    preemption::yield_once().await;
}
