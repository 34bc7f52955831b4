//! Suspends and wakes the callers of the `futex` system call.

use super::can_suspend;
use crate::executor::WaiterKey;
use crate::task::preemption::wait_for_lock;
use crate::world::{World, update_world, with_idle_world, with_world};
use std::pin::Pin;
use std::task::{Context, Poll};

/// Completes when its waiter has been removed from the table.
pub(crate) struct FutexWait {
    /// `None` once it has completed.
    key: Option<WaiterKey>,
    /// Nothing runs between the insertion and the first poll.
    is_new: bool,
}

impl Future for FutexWait {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<()> {
        if !std::mem::take(&mut self.is_new) {
            self.key.take_if(|&mut key| !with_world(|world| world.executor.blocking.futexes.has_waiter(key)));
        }
        if self.key.is_some() { Poll::Pending } else { Poll::Ready(()) }
    }
}

impl Drop for FutexWait {
    fn drop(&mut self) {
        if let Some(key) = self.key {
            with_world(|world| world.executor.blocking.futexes.remove_waiter(key));
        }
    }
}

/// Calls `wait` with a future that completes when [`wake_futex`] selects the current task. Returns `None` outside a task.
pub(crate) fn with_futex_wait<T>(
    address: usize,
    lock_address: usize,
    is_mutex: bool,
    has_timeout: bool,
    wait: impl FnOnce(FutexWait) -> T,
) -> Option<T> {
    can_suspend().then(|| {
        let key = with_world(|world| world.executor.add_futex_waiter(address, lock_address, is_mutex, has_timeout));
        wait_for_lock(|| wait(FutexWait { key: Some(key), is_new: true }))
    })
}

/// Wakes the `max_count` oldest waiters of the futex at `address`. Returns their number.
pub fn wake_futex(address: usize, max_count: usize) -> usize {
    let wake_waiters = move |world: &mut World| world.executor.wake_futex_waiters(address, max_count);
    with_idle_world(wake_waiters).unwrap_or_else(|| {
        update_world(wake_waiters);
        0
    })
}
