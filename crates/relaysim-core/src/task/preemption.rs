//! Suspends a poll when it takes a lock, so that other tasks run meanwhile, as other workers would run them. The
//! preempted future never sees `Pending`. See journal/preemption.md.

use super::blocking::{can_suspend, wait_for_future};
use crate::world::{try_with_world, with_world};
use std::task::Poll;

/// Lets the seed preempt the current poll, which has just taken a lock or a permit.
pub fn offer_preemption() {
    if try_with_world(|world| world.executor.draw_preemption(world.timeline.counters.poll_count)) == Some(true) {
        preempt_poll();
    }
}

#[cold]
fn preempt_poll() {
    if std::thread::panicking() || !can_suspend() || !with_world(|world| world.executor.has_free_worker()) {
        return;
    }
    let lock_count = with_world(|world| world.executor.preemption.get_lock_count());
    track_suspension(|| wait_for_future(yield_once()));
    with_world(|world| world.executor.preemption.restore_lock_count(world.timeline.counters.poll_count, lock_count));
}

/// Calls `wait`. A preempted poll may hold the lock that it waits for, so it then counts as preempted too.
pub(super) fn wait_for_lock<T>(wait: impl FnOnce() -> T) -> T {
    if has_preempted_poll() { track_suspension(wait) } else { wait() }
}

/// Completes when the current incarnation has no preempted poll, whose frames a kill would leak. The task must be pinned.
pub(super) async fn wait_for_preempted_polls() {
    if has_preempted_poll() {
        yield_once().await;
    }
}

fn has_preempted_poll() -> bool {
    with_world(|world| world.executor.has_preempted_poll())
}

fn track_suspension<T>(suspend: impl FnOnce() -> T) -> T {
    let poll = with_world(|world| world.executor.start_suspension());
    let output = suspend();
    with_world(|world| world.executor.end_suspension(poll));
    output
}

pub(super) fn yield_once() -> impl Future<Output = ()> {
    let mut has_yielded = false;
    std::future::poll_fn(move |context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
}
