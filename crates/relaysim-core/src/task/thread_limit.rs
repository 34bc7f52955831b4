//! Stops the tasks of a group while synchronous waits block all of its threads.

use super::JoinHandle;
use crate::world::with_world;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

/// Blocks the thread of the current poll until the result is dropped.
pub(super) fn block_group_thread() -> Option<impl Drop> {
    let (group, thread_count) = with_world(|world| world.executor.find_blocked_group())?;
    with_world(|world| world.executor.blocking.blocked_groups.block_thread(group, thread_count));
    let driver_guard = (!group.is_default()).then(|| group.occupy_driver());
    Some(scopeguard::guard(group, |group| {
        drop(driver_guard);
        let wakers = with_world(|world| world.executor.blocking.blocked_groups.release_thread(group));
        wakers.into_iter().for_each(Waker::wake);
    }))
}

/// Completes when the current group has a free thread.
#[inline]
pub(super) fn poll_free_thread(context: &Context<'_>) -> Poll<()> {
    if with_world(|world| world.executor.blocking.blocked_groups.is_empty()) {
        return Poll::Ready(());
    }
    poll_blocked_group(context)
}

#[cold]
fn poll_blocked_group(context: &Context<'_>) -> Poll<()> {
    let mut waker = Some(context.waker().clone());
    with_world(|world| {
        let group = world.executor.get_current_group()?;
        world.executor.blocking.blocked_groups.get_wakers(group).map(|wakers| wakers.extend(waker.take()))
    });
    if waker.is_some() { Poll::Ready(()) } else { Poll::Pending }
}

pin_project_lite::pin_project! {
    struct LocalTask<F> {
        #[pin]
        future: F,
    }
}

impl<F: Future> Future for LocalTask<F> {
    type Output = F::Output;

    #[inline]
    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        ready!(poll_free_thread(context));
        self.project().future.poll(context)
    }
}

/// As [`spawn`](super::spawn), on the thread of the host's main future: while one of them blocks, the others wait.
#[inline]
#[track_caller]
pub fn spawn_local<F: Future + 'static>(future: F) -> JoinHandle<F::Output> {
    super::spawn(LocalTask { future })
}
