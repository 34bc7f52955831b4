//! The main loop of a run.

mod checks;
mod faults;
mod filters;
mod invariants;
mod pause;
mod processes;
mod shards;

use crate::duration::to_nanoseconds;
use crate::hooks::Hooks;
use crate::outcome::{EndCallbacks, describe_panic, install_panic_hook, record_result, set_end_callbacks};
use crate::shard::ShardOptions;
use crate::sim::{ProgramEntry, Sim};
use crate::task::probe::sample_stalled_clients;
use crate::task::release_std_locks;
use crate::task::unwinding::find_waiting_hook;
use crate::task::{poll_runnable_tasks, run_workers};
use crate::world::{InstantStep, Stall, World, apply_deferred_updates, describe_stall, enter_world, with_world};
use faults::{apply_due_faults, apply_triggered_faults};
use filters::apply_packet_filters;
use processes::{kill_process, start_process};
use relaysim_model::{Branch, FaultSchedule, RunResult, RunSummary};
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

/// The inputs of a run, besides its set-up function.
#[derive(Default)]
pub struct RunOptions {
    /// The root of every random stream.
    pub seed: u64,
    /// Values for [`Sim::get_parameter`]. A name that the set-up function does not read is a usage error.
    pub parameters: BTreeMap<String, String>,
    /// Replaces the faults of the set-up function.
    pub schedule: Option<FaultSchedule>,
    /// Redraws the random streams and the generated faults from a virtual time.
    pub branch: Option<Branch>,
    /// Divides the hosts among several processes.
    pub shards: Option<ShardOptions>,
    /// The programs that [`Sim::add_program`] can run.
    pub programs: &'static [ProgramEntry],
    /// Callbacks into the process that contains the run.
    pub hooks: Hooks,
}

/// Runs one simulation to its end.
pub fn run(options: RunOptions, set_up: impl FnOnce(&mut Sim)) -> RunSummary {
    let RunOptions { seed, parameters, schedule, branch, shards, programs, hooks } = options;
    install_panic_hook();
    set_end_callbacks(EndCallbacks {
        find_unfinished_panic: || find_waiting_hook(None),
        release_std_locks,
        sample_stalled_clients,
    });
    enter_world(World::new(seed, hooks), || {
        if let Some(create_observation) = hooks.create_observation {
            hooks.call_on_side_heap(|| with_world(|world| world.timeline.trace.set_observation(create_observation())));
        }
        let result = catch_unwind(AssertUnwindSafe(|| {
            let mut sim = Sim::new(parameters, programs);
            sim.call_set_up(set_up);
            hooks.isolation.inspect(|&isolation| sim.apply_static_declarations(isolation));
            let timeout = sim.finish_set_up(schedule);
            let timeout_tick = with_world(|world| world.timeline.clock.round_up_to_tick(to_nanoseconds(timeout)));
            with_world(|world| world.timeline.trace.finish_set_up());
            with_world(|world| world.schedule_stop(timeout_tick, branch));
            if shards.as_ref().is_some_and(|options| !shards::start_shards(options, timeout)) {
                return RunResult::Passed;
            }
            with_world(|world| world.hosts.list_ids()).for_each(start_process);
            if let Some(on_start) = hooks.on_start {
                on_start();
            }
            run_workers(move || run_event_loop(timeout, timeout_tick))
        }));
        record_result(result.unwrap_or_else(|payload| describe_panic(&*payload).into()));
        let summary = with_world(|world| world.summary.clone());
        with_world(|world| world.hosts.list_ids()).for_each(kill_process);
        *summary.expect("a result was recorded")
    })
}

/// Runs tasks, triggered faults and packet filters until none has work left at the current tick.
fn run_until_idle() {
    loop {
        poll_runnable_tasks();
        if !apply_triggered_faults(get_current_tick()) {
            with_world(|world| world.network.send_deferred_acknowledgments(&mut world.timeline, &mut world.executor));
            let has_woken_task = with_world(|world| world.executor.wake_cpu_waiters(&mut world.timeline));
            let retry_overflow =
                |world: &mut World| world.network.retry_overflow(&mut world.timeline, &mut world.executor);
            let step = if has_woken_task {
                InstantStep::CpuWaiter
            } else if apply_packet_filters() {
                continue;
            } else if apply_deferred_updates() {
                InstantStep::DeferredUpdate
            } else if with_world(retry_overflow) {
                InstantStep::Overflow
            } else {
                return;
            };
            with_world(|world| world.count_step(step));
        }
    }
}

fn get_current_tick() -> u64 {
    with_world(|world| world.timeline.clock.get_current_tick())
}

/// A poll that blocks returns at a later tick, and another call of this function runs meanwhile; see [`run_workers`].
fn run_event_loop(timeout: Duration, timeout_tick: u64) -> RunResult {
    loop {
        apply_due_faults(get_current_tick());
        run_until_idle();
        // No switch may follow the last turn for a long time.
        with_world(|world| world.hooks.isolation.inspect(|isolation| isolation.check_modifications()));
        if with_world(|world| !(world.checked_hosts.is_empty() && world.monitors.entries.is_empty())) {
            checks::check_hosts_and_monitors();
        }
        if with_world(|world| !world.invariants.is_empty()) {
            invariants::check_instant(timeout_tick);
        }
        pause::pause_if_due(timeout_tick);
        if with_world(|world| world.shard.is_some()) {
            shards::record_waiting_panic();
        }
        let result = with_world(|world| {
            let (injector, mut context) = world.borrow_injector();
            injector.plan_next_fault_tick(&mut context);
            if let Some(summary) = &world.summary {
                Some(summary.result.clone())
            } else if world.shard.is_some() {
                shards::advance_shard(world, timeout, timeout_tick)
            } else if world.hosts.running_client_count == 0 {
                Some(RunResult::Passed)
            } else if invariants::is_deadlocked(world, timeout_tick) {
                Some(describe_stall(world, Stall::Deadlock).into())
            } else if world.timeline.clock.get_current_tick() == world.stop_tick {
                if world.start_pending_branch(timeout_tick) {
                    return None;
                }
                Some(describe_stall(world, Stall::Timeout(timeout)).into())
            } else {
                let limit_tick = world.get_limit_tick().min(invariants::get_next_check_tick(world));
                world.dispatch_next_tick(limit_tick.min(world.stop_tick));
                None
            }
        });
        match result {
            Some(RunResult::Passed) if with_world(|world| world.shard.is_some()) => return shards::finish_shard(),
            Some(RunResult::Passed) => return checks::check_pass(),
            Some(result) => return result,
            None => {}
        }
    }
}
