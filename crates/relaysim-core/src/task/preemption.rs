//! Suspends a poll, so that other tasks run meanwhile, as other threads would run them. See journal/preemption.md.

use super::blocking::{can_suspend, can_wait, wait_for_future};
use super::thread_pool::occupy_runtime_thread;
use crate::executor::ThreadState;
use crate::world::{try_with_world, with_world};
use std::future::poll_fn;
use std::panic::Location;
use std::task::Poll;

/// Lets the seed preempt the current poll, which has just taken a lock or a permit of tokio.
///
/// After `Pending`, the caller must release that and return `Pending` too. Its process is killed before another poll.
pub fn offer_preemption() -> Poll<()> {
    if try_with_world(|world| world.executor.draw_preemption(world.timeline.counters.poll_count)) == Some(true) {
        return preempt_poll();
    }
    Poll::Ready(())
}

#[cold]
fn preempt_poll() -> Poll<()> {
    let can_preempt = !std::thread::panicking() && can_suspend();
    let Some(state) = can_preempt.then(|| with_world(|world| world.executor.select_lock_preemption())).flatten() else {
        return Poll::Ready(());
    };
    record_preemption(None, 0);
    yield_in_state(state);
    if with_world(|world| world.executor.is_poll_cancelled()) { Poll::Pending } else { Poll::Ready(()) }
}

pub(crate) fn record_preemption(site: Option<&'static Location<'static>>, duration_ms: u32) {
    with_world(|world| world.executor.record_preemption_event(&mut world.timeline, site, duration_ms));
}

pub(crate) fn yield_in_state(state: ThreadState) {
    let lock_count = with_world(|world| world.executor.preemption.get_lock_count(world.timeline.counters.poll_count));
    // The races of a new task must not depend on the LIFO slot, which tokio does not always use.
    with_world(|world| world.executor.clear_lifo_slot());
    let thread_guard = occupy_runtime_thread();
    with_suspension_state(state, || wait_for_future(yield_once()));
    drop(thread_guard);
    with_world(|world| world.executor.preemption.restore_lock_count(world.timeline.counters.poll_count, lock_count));
}

/// Does not return if the current poll has been cancelled, because the unexpected `Pending` has caused its failure.
pub(crate) fn abandon_cancelled_poll() {
    if can_wait() && with_world(|world| world.executor.is_poll_cancelled()) {
        wait_for_future(std::future::pending())
    }
}

/// Calls `wait`. A preempted poll may hold the lock that it waits for, so it then counts as preempted too.
pub(super) fn wait_for_lock<T>(wait: impl FnOnce() -> T) -> T {
    with_suspension_state(ThreadState::Contending, wait)
}

/// Completes when the current incarnation has no preempted poll, whose frames a kill would leak.
pub(super) async fn wait_for_preempted_polls() {
    while with_world(|world| world.executor.prepare_exit()) {
        yield_once().await;
    }
}

/// Calls `wait`, which polls no code under test.
pub(crate) fn with_suspension_state<T>(state: ThreadState, wait: impl FnOnce() -> T) -> T {
    with_world(|world| world.executor.blocking.thread.suspension_state = state);
    let output = wait();
    with_world(|world| world.executor.blocking.thread.suspension_state = ThreadState::Blocked);
    output
}

pub(super) fn yield_once() -> impl Future<Output = ()> {
    let mut has_yielded = false;
    poll_fn(move |context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
}
