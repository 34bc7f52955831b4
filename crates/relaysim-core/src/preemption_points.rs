//! What the locks, atomics, spin hints and clock reads of the code under test call. See journal/preemption-points.md.

use crate::executor::{CLOCK_SITE_INDEX, ITERATION_INDEX, Spin, ThreadState};
use crate::rng::Rng;
use crate::task::blocking::{block_until_ready, can_wait};
use crate::task::preemption::{record_preemption, with_suspension_state, yield_in_state};
use crate::time::{Timer, get_monotonic_ns};
use crate::world::{World, with_idle_world, with_world};
use std::future::poll_fn;
use std::panic::Location;
use std::task::{Context, Poll};

/// Lets the seed preempt the running thread before its operation at `site` on the lock or atomic at `address`.
///
/// The countdown at `index` has expired. That of loop iterations only causes a charge.
pub fn handle_preemption_point(index: usize, site: &'static Location<'static>, address: usize) {
    if index == ITERATION_INDEX {
        return with_idle_world(|world| world.executor.count_iterations()).unwrap_or(());
    }
    if with_idle_world(|world| world.executor.may_spin() && !world.executor.has_preemption_points()) == Some(true) {
        return count_read(site);
    }
    match count_spin(Some(address)) {
        Spin::Unlikely => {}
        Spin::Possible { interval } => return with_world(|world| world.executor.restart_countdown(index, interval)),
        Spin::Due => return yield_to_preempted_threads(),
    }
    let sample_site =
        |World { executor, .. }: &mut World| executor.sample_site(index).filter(|_| executor.may_preempt_thread());
    let Some(mut rng) = with_idle_world(sample_site).flatten() else { return };
    let Some((lock_count, _)) = find_held_locks() else { return };
    // Time must not pass while a lock is held, because an invariant cannot wait for it.
    let can_deschedule = lock_count == 0 && with_world(|world| world.executor.can_deschedule_thread());
    let is_preempted = with_world(|World { executor, .. }| {
        (can_deschedule || lock_count <= 1 && executor.can_switch_thread())
            && executor.draw_site_preemption(index, &mut rng)
            && executor.is_own_address(address)
            && executor.holds_only_own_lock()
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
        let is_possible =
            executor.has_preemption_points() && executor.can_deschedule_thread() && executor.holds_only_own_lock();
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
    with_world(|world| world.executor.find_held_locks()).filter(|_| can_wait() && !std::thread::panicking())
}

/// Whether code that cannot wait, such as a log argument that is only printed, could find a lock held by a preempted thread.
pub fn may_have_preempted_lock() -> bool {
    with_idle_world(|world| world.executor.may_have_preempted_lock()) == Some(true)
}

/// Precedes a `try_lock` of the tokio lock at `address`, whose guard does not count as a held lock.
pub fn handle_try_lock(address: usize) {
    if can_wait() {
        with_world(|world| world.executor.record_try_lock(address));
    }
}

/// Counts an iteration of what may be a spin loop. After many, the preempted threads of the process continue.
pub fn handle_spin() {
    if matches!(count_spin(None), Spin::Due) {
        yield_to_preempted_threads();
    }
}

/// Counts a lock or an atomic read at `site` of a dependency or a client, with which a loop without a spin hint may wait.
pub fn count_read(site: &'static Location<'static>) {
    let count_read = |World { executor, timeline, .. }: &mut World| {
        executor.may_spin() && executor.count_dependency_read(timeline.counters.poll_count, site)
    };
    if with_idle_world(count_read) == Some(true) {
        yield_to_preempted_threads();
    }
}

#[inline]
fn count_spin(address: Option<usize>) -> Spin {
    let count_spin = |World { executor, timeline, .. }: &mut World| {
        executor.may_spin().then(|| executor.count_spin(timeline.counters.poll_count, address))
    };
    with_idle_world(count_spin).flatten().unwrap_or(Spin::Unlikely)
}

#[cold]
fn yield_to_preempted_threads() {
    if can_wait() {
        with_world(|world| world.executor.wake_descheduled_threads(world.executor.get_current_incarnation()));
        yield_in_state(ThreadState::Switched);
    }
}

fn deschedule_thread(site: Option<&'static Location<'static>>, mut rng: Rng) {
    const NS_PER_MS: u64 = 1_000_000;
    let max_delay_ms = with_world(|world| world.executor.get_max_preemption_delay_ns()).div_ceil(NS_PER_MS);
    let delay_ms = rng.draw_between(1, max_delay_ms.min(u32::MAX.into()));
    record_preemption(site, delay_ms as u32);
    // A timer fires at the first whole millisecond after its deadline.
    let delay_ns = (delay_ms - 1) * NS_PER_MS;
    let get_wake_count = || with_world(|world| world.executor.get_current_process().preemption.wake_count);
    let (mut timer, wake_count) = (Timer::new(get_monotonic_ns().saturating_add(delay_ns)), get_wake_count());
    let poll_end = |context: &mut Context<'_>| {
        if get_wake_count() == wake_count { timer.poll_elapsed(context) } else { Poll::Ready(()) }
    };
    with_suspension_state(ThreadState::Descheduled, || block_until_ready(poll_fn(poll_end)));
}
