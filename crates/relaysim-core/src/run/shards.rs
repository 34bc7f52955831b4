//! Starts the shards of a run, and advances the clock of each.

use super::checks::check_pass;
use crate::fault::FaultObservation;
use crate::outcome::{end_run, record_summary};
use crate::shard::{Assignment, RoundOutcome, Shard, ShardMerger, ShardOptions, ShardRole, ShardView};
use crate::task::unwinding::find_waiting_hook;
use crate::world::{Stall, World, describe_stall, merge_stalls, summarize_state, with_world};
use relaysim_model::{Failure, FailureKind, RunResult, ShardEndReason};
use std::time::Duration;

/// Returns true in each shard, and false in the supervisor once it has recorded the summary of the run.
pub(super) fn start_shards(options: &ShardOptions, timeout: Duration) -> bool {
    let &ShardOptions { runtime, count: shard_count, is_probe, .. } = options;
    let hooks = with_world(|world| world.hooks);
    let assignment = hooks.call_on_side_heap(|| with_world(|world| plan_shards(world, options)));
    let assignment = assignment.unwrap_or_else(|message| end_run(RunResult::UsageError(message)));
    hooks.call_on_side_heap(|| match runtime.start_shards(shard_count) {
        ShardRole::Shard(index, memory) => with_world(|world| {
            world.enter_shard(&assignment, index as u8, is_probe);
            let mut shard = Shard::new(options, (index, memory), &assignment, world.stop_tick, world.get_shard_view());
            shard.watched_client =
                world.select_watched_client(options, &assignment, index as u8).filter(|_| runtime.predicts_end());
            world.shard = Some(Box::new(shard));
            true
        }),
        ShardRole::Supervisor => {
            let mut merger = with_world(|world| {
                let (set_up, timeline) = (summarize_state(world), &world.timeline);
                ShardMerger::new(
                    shard_count.get(),
                    assignment.host_shards.clone(),
                    timeline.clock.resolution_ns,
                    set_up,
                    timeline.trace.get_hash_sum(),
                )
            });
            runtime.supervise_shards(&mut merger);
            with_world(|world| world.report_loads(options, &assignment, &merger));
            let conflict_limit = merger.get_conflict_limit();
            record_summary(with_world(|world| {
                let transitions = merger.list_fault_transitions();
                let mut summary =
                    merger.create_summary(|kind, stalls| merge_stalls(world, Stall::new(kind, timeout), stalls));
                if let Some(transitions) = transitions {
                    let (injector, context) = world.borrow_injector();
                    injector.recount_faults(&context.get_topology(), transitions, &mut summary);
                }
                let isolation = world.hooks.isolation.filter(|_| summary.result == RunResult::Passed);
                match world.describe_conflict(conflict_limit).or_else(|| isolation?.find_read_across_shards()) {
                    Some(conflict) => summary.result = conflict.into(),
                    None => assert!(is_probe || conflict_limit != u64::MAX, "the shards have stopped without a result"),
                }
                summary
            }));
            false
        }
    })
}

/// Assigns the hosts and prepares the detection of shared state, or describes what needs one shard.
fn plan_shards(world: &World, options: &ShardOptions) -> Result<Assignment, String> {
    let World { network, invariants, .. } = world;
    if let Some(name) = invariants.first().map(|invariant| &invariant.name) {
        return Err(format!(
            "the invariant {name:?} cannot be used with several shards; \
             replace it by Sim::add_host_invariant or Sim::add_monitor, or omit --shards"
        ));
    }
    if let Some(feature) = network.find_unshardable_feature() {
        return Err(describe_unshardable_feature(&feature));
    }
    let (assignment, shard_count) = (world.assign_shards(options)?, options.count);
    world.hooks.shared_state.map(|detector| detector.prepare_shards(shard_count.get() as u32)).transpose()?;
    world.hooks.isolation.inspect(|isolation| isolation.prepare_shards(shard_count.get()));
    Ok(assignment)
}

fn describe_unshardable_feature(feature: &str) -> String {
    format!("{feature} cannot be used with several shards; omit --shards")
}

/// Calls `operation` with the shard's empty buffer of observations. The caller is on the side heap.
fn with_observations(world: &mut World, operation: impl FnOnce(&mut World, &mut Vec<FaultObservation>)) {
    let mut observations = std::mem::take(&mut get_shard(&mut world.shard).fault_observations);
    operation(world, &mut observations);
    get_shard(&mut world.shard).fault_observations = observations;
}

/// Calls `operation` on the side heap.
fn update_shard<T>(world: &mut World, operation: impl FnOnce(&mut Shard, ShardView<'_>) -> T) -> T {
    let World { hooks, shard, timeline, executor, network, .. } = world;
    hooks.call_on_side_heap(|| operation(get_shard(shard), ShardView { timeline, executor, network }))
}

fn get_shard(shard: &mut Option<Box<Shard>>) -> &mut Shard {
    shard.as_mut().expect("the process is a shard")
}

/// Call it at the end of an instant. If the run ends there, a fatal panic whose hook has not returned is its result.
#[inline(never)]
pub(super) fn record_waiting_panic() {
    let has_changed = with_world(|World { executor, shard, .. }| {
        let task = executor.blocking.fatal_panic_hooks.first().map(|&(_, task)| task);
        std::mem::replace(&mut get_shard(shard).panicking_task, task) != task
    });
    if has_changed {
        with_world(|world| world.hooks).call_on_side_heap(|| {
            let mut panic = find_waiting_hook(None);
            with_world(|World { executor, hosts, timeline, shard, .. }| {
                if let Some(failure) = &mut panic {
                    failure.task = executor.current_task.take().map(|task| hosts.describe_task(executor, task));
                    failure.truncate_message();
                }
                get_shard(shard).waiting_panics.push((timeline.clock.get_current_tick(), panic));
            });
        });
    }
}

/// Call it at the end of an instant. It starts the next one, or returns the result with which the shard ends.
#[inline(never)]
pub(super) fn advance_shard(world: &mut World, timeout: Duration, timeout_tick: u64) -> Option<RunResult> {
    if world.timeline.trace.is_end_due {
        return Some(Failure::new(FailureKind::Hang, Failure::REQUESTED_END_MESSAGE).into());
    }
    if let Some(feature) = world.network.take_shard_conflict() {
        return Some(RunResult::UsageError(describe_unshardable_feature(&feature)));
    }
    update_shard(world, Shard::record_events);
    let current_tick = world.timeline.clock.get_current_tick();
    if current_tick == world.stop_tick {
        world.start_pending_branch(timeout_tick);
    }
    if world.hosts.running_client_count == 0
        && get_shard(&mut world.shard).is_leading
        && !world.with_side_heap(|world| get_shard(&mut world.shard).start_following(current_tick))
    {
        return Some(RunResult::UsageError(RunResult::MISPREDICTED_END_MESSAGE.into()));
    }
    loop {
        let (next_tick, last_tick) = (world.find_next_tick(), get_shard(&mut world.shard).epochs.get_last_tick());
        let target_tick = next_tick.min(world.stop_tick);
        if target_tick <= last_tick
            && current_tick < world.stop_tick
            && let limit_tick = wait_for_tick(world, target_tick)
            && limit_tick >= target_tick
        {
            get_shard(&mut world.shard).extend_run(target_tick);
            world.dispatch_next_tick(limit_tick.min(world.stop_tick).min(world.get_limit_tick()));
            if next_tick != u64::MAX {
                get_shard(&mut world.shard).busy_tick = world.timeline.clock.get_current_tick();
            }
            return None;
        }
        if finish_round(world, next_tick).is_none() {
            return Some(RunResult::UsageError(get_shard(&mut world.shard).describe_overflow()));
        }
        // The tick of a conflict depends on the progress of other shards, so it must not reach the run's stack.
        let is_timeout = current_tick == timeout_tick;
        let outcome = world.with_side_heap(|world| {
            let outcome = match world.hooks.shared_state.and_then(|detector| detector.get_conflict_tick()) {
                Some(tick) if tick <= last_tick => RoundOutcome::Stop,
                _ => get_shard(&mut world.shard).wait_for_outcome(is_timeout),
            };
            if let (RoundOutcome::Continue(next_tick), false) = (&outcome, is_timeout) {
                start_round(world, *next_tick);
            }
            outcome
        });
        match outcome {
            RoundOutcome::Continue(_) if is_timeout => return Some(stop_shard(world, Some(Stall::Timeout(timeout)))),
            RoundOutcome::Continue(_) => import_round(world),
            RoundOutcome::Pass(end_tick) => {
                // No event is left before that tick, but the check of a cancelled timer can be.
                while world.timeline.clock.get_current_tick() < end_tick {
                    world.dispatch_next_tick(end_tick);
                }
                return Some(RunResult::Passed);
            }
            RoundOutcome::Stop => return Some(stop_shard(world, None)),
            RoundOutcome::Deadlock => return Some(stop_shard(world, Some(Stall::Deadlock))),
        }
    }
}

/// Returns the last tick to which the clock may advance, in order to reach `tick` of this round. It is earlier than `tick`
/// only if the run ends there.
fn wait_for_tick(World { hooks, shard, .. }: &mut World, tick: u64) -> u64 {
    let shard = get_shard(shard);
    if shard.is_leading { shard.epochs.get_last_tick() } else { hooks.call_on_side_heap(|| shard.follow_to_tick(tick)) }
}

/// It uses the side heap and stack, because a generator has observations and rounds that its saved schedule lacks.
fn finish_round(world: &mut World, next_tick: u64) -> Option<()> {
    let hooks = world.hooks;
    hooks.call_on_side_stack(|| {
        if world.faults.needs_observations() {
            world.with_side_heap(|world| {
                with_observations(world, |world, observations| {
                    let (injector, mut context) = world.borrow_injector();
                    injector.take_observations(&mut context, observations);
                })
            });
        }
        if let Some(tick) = get_shard(&mut world.shard).watched_client.and_then(|host| world.predict_wake_tick(host)) {
            get_shard(&mut world.shard).predict_extent(tick);
        }
        let World { shard, timeline, network, monitors, .. } = world;
        let result = get_shard(shard).finish_round(timeline, network, monitors.get_exports(timeline), next_tick);
        monitors.clear_exports();
        result
    })
}

/// Call it on the side heap.
fn start_round(world: &mut World, next_tick: u64) {
    let World { shard, markers, values, stop_tick, .. } = world;
    get_shard(shard).start_round(next_tick.min(*stop_tick), |observation| {
        observation.add_to_totals(&mut markers.reach_counts, values)
    });
    let first_tick = get_shard(shard).epochs.get_first_tick();
    world.report_tasks_before(first_tick * world.timeline.clock.resolution_ns);
    get_shard(&mut world.shard).send_message_if_due();
    if world.faults.needs_observations() {
        with_observations(world, |world, observations| {
            get_shard(&mut world.shard).import_observations(observations);
            let (injector, mut context) = world.borrow_injector();
            injector.apply_observations(&mut context, observations);
            observations.clear();
        });
    }
}

fn import_round(world: &mut World) {
    let event_count = world.timeline.trace.event_count();
    // The addresses of the batches depend on the number of rounds, which a generator and its schedule do not share.
    let World { hooks, shard, timeline, network, monitors, .. } = world;
    hooks.call_on_side_stack(|| {
        get_shard(shard).import_batches(timeline, network);
        if !monitors.entries.is_empty() {
            get_shard(shard).import_values(1, |values| monitors.import_values(values));
        }
    });
    if world.timeline.trace.event_count() != event_count {
        update_shard(world, Shard::record_events);
    }
}

/// Ends a shard that has not failed. Unless it has stopped, it is at the tick of the last client's return.
#[cold]
pub(super) fn finish_shard() -> RunResult {
    if with_world(|world| get_shard(&mut world.shard).end_reason.is_some()) {
        return RunResult::Passed;
    }
    with_world(|World { shard, monitors, .. }| {
        get_shard(shard).import_values(u64::MAX, |values| monitors.import_values(values))
    });
    let result = check_pass();
    if result == RunResult::Passed {
        with_world(|world| {
            let shard = get_shard(&mut world.shard);
            world.hooks.isolation.inspect(|isolation| isolation.publish_uses(shard.get_index()));
            shard.end_reason = Some(ShardEndReason::Pass);
        });
    }
    result
}

/// The supervisor replaces the result by that of the run.
#[cold]
fn stop_shard(world: &mut World, stall: Option<Stall>) -> RunResult {
    let shard = get_shard(&mut world.shard);
    let idle_tick = matches!(stall, Some(Stall::Deadlock)).then_some(shard.busy_tick);
    shard.end_reason = Some(if stall.is_some() { ShardEndReason::Stall { idle_tick } } else { ShardEndReason::Stop });
    stall.map_or(RunResult::Passed, |stall| describe_stall(world, stall).into())
}
