//! Occupies the pools of a thread for the duration of a wait, and waits for an idle thread inside a poll.

use crate::executor::{IncarnationId, ThreadPool};
use crate::world::{update_world, with_world};
use std::task::{Context, Poll};

/// Counts a thread of a pool as suspended, until it is dropped.
pub(super) struct PoolGuard(IncarnationId, ThreadPool);

impl Drop for PoolGuard {
    #[inline(never)]
    fn drop(&mut self) {
        let Self(owner, pool) = *self;
        update_world(move |world| world.executor.release_pool(owner, pool));
    }
}

#[inline(never)]
pub(super) fn occupy_pool(pool: ThreadPool) -> PoolGuard {
    let owner = with_world(|world| world.executor.get_thread_owner());
    with_world(|world| world.executor.occupy_pool(owner, pool));
    PoolGuard(owner, pool)
}

/// Counts the running thread as one that its runtime lacks, until the result is dropped.
pub(super) fn occupy_runtime_thread() -> Option<impl Drop> {
    with_world(|world| world.executor.find_runtime_pool()).map(occupy_pool)
}

/// As [`occupy_runtime_thread`]. The thread does not notice the timers and sockets of its runtime either.
///
/// The result is boxed, because it is rare and each wait stores it.
#[inline(never)]
pub(super) fn block_runtime_thread() -> Option<impl Sized> {
    let pool = with_world(|world| world.executor.find_runtime_pool())?;
    let driver_guard = if let ThreadPool::Workers(group) = pool { Some(group.occupy_driver()) } else { None };
    Some(Box::new((driver_guard, occupy_pool(pool))))
}

/// Completes when `pool`, if there is one, has an idle thread.
#[inline]
pub(super) fn poll_idle_thread(pool: Option<ThreadPool>, context: &Context<'_>) -> Poll<()> {
    pool.map_or(Poll::Ready(()), |pool| with_world(|world| world.executor.poll_idle_thread(pool, context.waker())))
}
