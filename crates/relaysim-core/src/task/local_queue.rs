//! The operations on the local queue of a worker that a tokio runtime calls.

use crate::task_key::TaskKey;
use crate::world::{try_with_world, with_world};
use std::task::Waker;

/// Calls `poll` as a worker calls that of a task. [`defer_wake`] and [`fill_lifo_slot`] take effect until it returns.
#[inline]
pub fn with_local_queue<T>(poll: impl FnOnce() -> T) -> T {
    with_world(|world| world.executor.blocking.thread.local_queue.is_open = true);
    let _guard = scopeguard::guard((), |()| close_local_queue());
    poll()
}

/// Hands the wakes of the caller's worker to the other workers, and keeps no further ones during the current poll.
#[inline]
pub fn close_local_queue() {
    let wakers =
        try_with_world(|world| std::mem::take(&mut world.executor.blocking.thread.local_queue).deferred_wakers);
    wakers.into_iter().flatten().for_each(Waker::wake);
}

/// Makes `task`, which the current poll has just spawned, wait while that poll blocks.
pub fn fill_lifo_slot(task: TaskKey) {
    with_world(|world| {
        let queue = &mut world.executor.blocking.thread.local_queue;
        queue.lifo_task = queue.is_open.then_some(task);
    });
}

/// Wakes `waker` when the poll of the caller's worker returns, or at once outside such a poll.
pub fn defer_wake(waker: &Waker) {
    if try_with_world(|world| world.executor.blocking.thread.local_queue.is_open) != Some(true) {
        return waker.wake_by_ref();
    }
    let waker = waker.clone();
    with_world(|world| world.executor.blocking.thread.local_queue.deferred_wakers.push(waker));
}
