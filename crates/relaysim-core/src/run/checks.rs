//! When the checks that work for every shard count run: those of single hosts, the monitors, and those of a pass.

use super::filters::find_thread_local_use;
use super::run_until_idle;
use crate::sim::{check_host, deliver_value, find_final_memory_excess};
use crate::world::{CheckPhase, World, with_world};
use relaysim_model::{Failure, HostId, RunResult};

/// Limits the checks of one instant, because an invariant may wake a task in each of them.
pub(super) const MAX_CHECK_COUNT: u32 = 8;

/// Call it when every task is idle.
#[inline(never)]
pub(super) fn check_hosts_and_monitors() {
    let find_unchecked_host =
        |start| with_world(|world| world.checked_hosts.find_unchecked_host(&world.timeline.trace, start));
    let mut start = HostId(0);
    while let Some(host) = find_unchecked_host(start) {
        for _ in 0..MAX_CHECK_COUNT {
            check_host(host);
            with_world(|world| {
                world.checked_hosts.get_host_mut(host).checked_chain = world.timeline.trace.get_chain(host)
            });
            run_until_idle();
            if find_unchecked_host(host) != Some(host) {
                break;
            }
        }
        start = HostId(host.0 + 1);
    }
    if deliver_values(super::get_current_tick()) {
        run_until_idle();
    }
    with_world(|world| world.position.check_phase = None);
}

/// Delivers the values that are due by `tick`, and returns whether there was one.
fn deliver_values(tick: u64) -> bool {
    let pop_value = || with_world(|world| world.monitors.pop_due_value(&world.timeline, tick));
    std::iter::from_fn(pop_value).map(deliver_value).count() > 0
}

/// Returns the result of a run whose last client has returned in this instant.
#[cold]
pub(super) fn check_pass() -> RunResult {
    deliver_values(u64::MAX);
    with_world(|world| {
        world.enter_check(CheckPhase::Pass, HostId::NONE);
        world.hooks.isolation.inspect(|isolation| isolation.check_modifications());
    });
    find_thread_local_use().or_else(|| with_world(find_memory_excess)).map_or(RunResult::Passed, Into::into)
}

/// Returns the failure of the first host that has exceeded its memory limit since its latest check.
fn find_memory_excess(world: &mut World) -> Option<Failure> {
    let (host, failure) =
        world.hosts.list_ids().find_map(|host| Some((host, find_final_memory_excess(world, host)?)))?;
    world.position.check_phase = Some(CheckPhase::FinalMemoryLimit(host));
    Some(failure)
}
