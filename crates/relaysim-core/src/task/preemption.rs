//! Suspends a poll, so that other tasks run meanwhile, as other threads would run them. See journal/preemption.md.

use super::blocking::{can_suspend, can_wait, wait_for_future};
use super::thread_pool::{block_runtime_thread, occupy_runtime_thread};
use crate::executor::{CLOCK_SITE_INDEX, ITERATION_INDEX, ThreadState};
use crate::rng::Rng;
use crate::time::{Timer, get_monotonic_ns};
use crate::world::{World, try_with_world, with_idle_world, with_world};
use std::future::poll_fn;
use std::panic::Location;
use std::task::{Context, Poll};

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
    if std::thread::panicking() || !can_suspend() || !with_world(|world| world.executor.has_free_worker()) {
        return Poll::Ready(());
    }
    record_preemption(None, 0);
    yield_in_state(ThreadState::Preempted);
    if with_world(|world| world.executor.is_poll_cancelled()) { Poll::Pending } else { Poll::Ready(()) }
}

/// Lets the seed preempt the running thread before its operation at `site` on the lock or atomic at `address`.
///
/// The countdown at `index` has expired. That of loop iterations only causes a charge.
pub fn handle_preemption_point(index: usize, site: &'static Location<'static>, address: usize) {
    if index == ITERATION_INDEX {
        return with_idle_world(|world| world.executor.count_iterations()).unwrap_or(());
    }
    let sample_site =
        |World { executor, .. }: &mut World| executor.sample_site(index).filter(|_| executor.may_preempt_thread());
    let Some(mut rng) = with_idle_world(sample_site).flatten() else { return };
    handle_spin();
    let Some((lock_count, lock_address)) = find_held_locks() else { return };
    // Time must not pass while a lock is held, because an invariant cannot wait for it.
    let can_deschedule = lock_count == 0 && with_world(|world| world.executor.can_deschedule_thread());
    let is_preempted = with_world(|World { executor, .. }| {
        (can_deschedule || lock_count <= 1 && executor.can_switch_thread())
            && executor.draw_site_preemption(index, &mut rng)
            && executor.is_own_address(address)
            && (lock_count == 0 || executor.is_own_address(lock_address))
    });
    if is_preempted && can_deschedule {
        deschedule_thread(Some(site), rng);
    } else if is_preempted {
        record_preemption(Some(site), 0);
        yield_in_state(ThreadState::Switched);
    }
}

/// Lets a `preempt` fault deschedule the running thread, which has just read a clock.
#[inline]
pub fn handle_clock_read() {
    if with_idle_world(|world| world.executor.preemption.has_active_fault()) == Some(true) {
        preempt_clock_read();
    }
}

#[cold]
fn preempt_clock_read() {
    let draw_preemption = |World { executor, .. }: &mut World| {
        let is_possible = executor.has_preemption_points() && executor.can_deschedule_thread();
        let mut rng = is_possible.then(|| executor.sample_clock_read())??;
        executor.draw_site_preemption(CLOCK_SITE_INDEX, &mut rng).then_some(rng)
    };
    if let Some((0, _)) = find_held_locks()
        && let Some(rng) = with_world(draw_preemption)
    {
        deschedule_thread(None, rng);
    }
}

/// Returns the number of locks that the running thread holds and the sum of their addresses, if it can be suspended.
fn find_held_locks() -> Option<(usize, usize)> {
    let points = with_world(|world| world.hooks.preemption_points)?;
    (can_wait() && !std::thread::panicking()).then(points.get_held_locks)
}

/// Counts an iteration of what may be a spin loop. After many, the preempted threads of the process continue.
pub fn handle_spin() {
    let count_spin = |World { executor, timeline, .. }: &mut World| {
        executor.has_preemption_points() && executor.count_spin(timeline.counters.poll_count)
    };
    if with_idle_world(count_spin) == Some(true) && can_wait() {
        with_world(|world| world.executor.wake_descheduled_threads(world.executor.get_current_incarnation()));
        yield_in_state(ThreadState::Contending);
    }
}

fn record_preemption(site: Option<&'static Location<'static>>, duration_ms: u32) {
    with_world(|world| world.executor.record_preemption_event(&mut world.timeline, site, duration_ms));
}

fn yield_in_state(state: ThreadState) {
    let lock_count = with_world(|world| world.executor.preemption.get_lock_count());
    // The races of a new task must not depend on the LIFO slot, which tokio does not always use.
    with_world(|world| world.executor.clear_lifo_slot());
    let thread_guard = occupy_runtime_thread();
    with_suspension_state(state, || wait_for_future(yield_once()));
    drop(thread_guard);
    with_world(|world| world.executor.preemption.restore_lock_count(world.timeline.counters.poll_count, lock_count));
}

fn deschedule_thread(site: Option<&'static Location<'static>>, mut rng: Rng) {
    const NS_PER_MS: u64 = 1_000_000;
    let max_delay_ms = with_world(|world| world.executor.get_max_preemption_delay_ns()).div_ceil(NS_PER_MS);
    let delay_ms = rng.draw_between(1, max_delay_ms.min(u32::MAX.into()));
    record_preemption(site, delay_ms as u32);
    // A timer fires at the first whole millisecond after its deadline.
    let delay_ns = (delay_ms - 1) * NS_PER_MS;
    let (mut timer, _thread_guard) = (Timer::new(get_monotonic_ns().saturating_add(delay_ns)), block_runtime_thread());
    let get_wake_count = || with_world(|world| world.executor.get_current_process().preemption.wake_count);
    let wake_count = get_wake_count();
    let poll_end = |context: &mut Context<'_>| {
        if get_wake_count() == wake_count { timer.poll_elapsed(context) } else { Poll::Ready(()) }
    };
    with_suspension_state(ThreadState::Descheduled, || wait_for_future(poll_fn(poll_end)));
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
fn with_suspension_state<T>(state: ThreadState, wait: impl FnOnce() -> T) -> T {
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
