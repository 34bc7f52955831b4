//! When the invariants are checked.

use super::checks::MAX_CHECK_COUNT;
use super::run_until_idle;
use crate::sim::{check_invariants, repeat_final_checks};
use crate::world::{World, with_world};

/// Checks the due invariants, and again after the tasks that they wake and the faults that they trigger.
#[inline(never)]
pub(super) fn check_instant(timeout_tick: u64) {
    let get_poll_count = || with_world(|world| world.timeline.counters.poll_count);
    // Each of these changes a finite number of times.
    let get_progress = || with_world(|world| (world.faults.started_count, world.hosts.running_client_count));
    let mut check_count = 0;
    while check_count < MAX_CHECK_COUNT && check_invariants(with_world(|world| is_last_instant(world, timeout_tick))) {
        let (poll_count, progress) = (get_poll_count(), get_progress());
        run_until_idle();
        if get_progress() == progress {
            if get_poll_count() == poll_count {
                break;
            }
            check_count += 1;
        }
    }
    if with_world(|world| world.hosts.running_client_count == 0) {
        repeat_final_checks();
    }
}

fn is_last_instant(world: &mut World, timeout_tick: u64) -> bool {
    world.hosts.running_client_count == 0
        || world.timeline.clock.get_current_tick() == timeout_tick
        || is_deadlocked(world, timeout_tick)
}

/// Whether nothing is pending that could wake a task.
///
/// A periodic check can replace a profile's pending fault by a triggered one, and the saved schedule then lacks the former.
/// So that such a run lasts equally long with either input, it continues for as long as a profile could have one.
#[inline]
pub(super) fn is_deadlocked(world: &mut World, timeout_tick: u64) -> bool {
    if world.has_pending_event()
        || world.monitors.get_next_tick(&world.timeline) != u64::MAX
        || get_next_check_tick(world) != u64::MAX
            && world.timeline.clock.get_current_tick() < world.faults.window_end_tick.min(timeout_tick)
    {
        return false;
    }
    let (injector, mut context) = world.borrow_injector();
    injector.plan_next_fault_tick(&mut context).is_none()
}

/// Returns the tick at which the next periodic invariant is due, or `u64::MAX`.
#[inline]
pub(super) fn get_next_check_tick(world: &World) -> u64 {
    let periodic_invariants = world.invariants.iter().filter(|invariant| invariant.interval_ns > 0);
    let next_check_ns = periodic_invariants.map(|invariant| invariant.next_check_ns).min();
    next_check_ns.map_or(u64::MAX, |time_ns| world.timeline.clock.round_up_to_tick(time_ns))
}
