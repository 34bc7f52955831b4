//! The summary of a run, collected from every component.

use super::{CheckPhase, World};
use crate::executor::IncarnationId;
use crate::shard::ShardStall;
use crate::trace::{TraceEnd, TracePrefix};
use relaysim_model::{Failure, FailureKind, RunCounters, RunResult, RunSummary, ShardEndReason, TraceNames};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const MAX_WAITING_TASK_COUNT: usize = 32;
pub(crate) const MAX_STACK_SAMPLE_COUNT: usize = 32;

/// Why the clients cannot finish.
#[derive(Clone, Copy)]
pub(crate) enum Stall {
    Deadlock,
    Timeout(Duration),
}

impl Stall {
    pub(crate) fn new(kind: FailureKind, timeout: Duration) -> Self {
        if kind == FailureKind::Deadlock { Self::Deadlock } else { Self::Timeout(timeout) }
    }

    fn create_failure(self, client_count: usize) -> Failure {
        let prefix = format!("{client_count} client(s) did not finish");
        let Self::Timeout(timeout) = self else {
            return Failure::new(FailureKind::Deadlock, format!("{prefix}: every task waits and no event is pending"));
        };
        let message = format!("{prefix}: the virtual time limit of {} passed", humantime::format_duration(timeout));
        Failure::new(FailureKind::Timeout, message)
            .with_help("if the scenario needs more virtual time, call Sim::set_timeout")
    }
}

/// Creates a failure that lists waiting tasks: one per host and spawn location, those of clients first.
pub(crate) fn describe_stall(world: &World, stall: Stall) -> Failure {
    let mut listed = BTreeSet::new();
    let waiting_tasks = world
        .describe_tasks()
        .filter(|task| listed.insert((task.host.clone(), task.spawn_location.clone())))
        .take(MAX_WAITING_TASK_COUNT)
        .collect();
    let (mut locations, mut unfinished_clients) = (BTreeMap::<_, BTreeMap<_, _>>::new(), BTreeSet::new());
    for client in world.hosts.iter().filter(|host| host.is_client) {
        let name = client.name.replace(char::is_numeric, "");
        let ordinals = locations.entry(name.clone()).or_default();
        let next_ordinal = ordinals.len();
        let ordinal = *ordinals.entry(client.location).or_insert(next_ordinal);
        unfinished_clients.extend((client.incarnation != IncarnationId::NONE).then_some((name, ordinal)));
    }
    Failure { waiting_tasks, unfinished_clients, ..stall.create_failure(world.hosts.running_client_count) }
}

/// Combines the results of [`describe_stall`] in all shards.
pub(crate) fn merge_stalls(world: &World, stall: Stall, stalls: Vec<ShardStall<'_>>) -> Failure {
    let mut merged = stall.create_failure(stalls.iter().map(|&(_, client_count)| client_count).sum());
    let lock_waiter = stalls.iter().filter_map(|(failure, _)| failure.lock_waiter).min();
    let mut lock_note = None;
    for &(failure, _) in &stalls {
        // A wait for a lock can make a stall another kind of failure.
        if !matches!(failure.kind, FailureKind::Deadlock | FailureKind::Timeout) {
            return failure.clone();
        }
        merged.waiting_tasks.extend_from_slice(&failure.waiting_tasks);
        merged.unfinished_clients.extend(failure.unfinished_clients.iter().cloned());
        merged.notes.extend_from_slice(&failure.notes);
        let note = merged.notes.pop_if(|_| failure.lock_waiter.is_some());
        if failure.lock_waiter == lock_waiter {
            (lock_note, merged.lock_waiter, merged.backtrace) = (note, lock_waiter, failure.backtrace.clone());
        }
    }
    merged.notes.extend(lock_note);
    merge_stack_samples(world, &stalls, &mut merged);
    let host_ranks = world.hosts.iter().enumerate().map(|(index, host)| (&host.name, (!host.is_client, index)));
    let host_ranks = BTreeMap::from_iter(host_ranks);
    merged.waiting_tasks.sort_by_key(|task| host_ranks[&task.host]);
    merged.waiting_tasks.truncate(MAX_WAITING_TASK_COUNT);
    merged
}

/// As with one shard, the first sampled client represents those whose names differ only in digits.
fn merge_stack_samples(world: &World, stalls: &[ShardStall<'_>], merged: &mut Failure) {
    let mut chains = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
    for (failure, _) in stalls {
        merged.stack_samples = merged.stack_samples.take().or(failure.stack_samples.as_ref().map(|_| Vec::new()));
        for (&host, samples) in failure.sampled_hosts.iter().zip(failure.stack_samples.iter().flatten()) {
            let name = world.hosts.get_host(host).name.replace(char::is_numeric, "");
            chains.entry(name).or_default().entry(host).or_default().push((host, samples.clone()));
        }
    }
    let first_chains = chains.into_values().filter_map(|chains| chains.into_values().next());
    for (host, samples) in first_chains.flatten().take(MAX_STACK_SAMPLE_COUNT) {
        merged.sampled_hosts.push(host);
        merged.stack_samples.get_or_insert_default().push(samples);
    }
}

pub(crate) fn get_trace_end(world: &World, result: &RunResult) -> TraceEnd {
    let RunResult::Failed(failure) = result else { return TraceEnd::AfterInstant };
    match (failure.kind, world.executor.current_task) {
        (FailureKind::Hang, _) => TraceEnd::BeforeStep,
        _ if matches!(world.position.check_phase, Some(CheckPhase::HostInvariant(_))) => TraceEnd::WithinInstant,
        _ if world.position.check_phase.is_some() => TraceEnd::AfterInstant,
        // A switch can notice a modification when another host has started its poll.
        (FailureKind::SharedStatic, _) => TraceEnd::BeforeInstant,
        (FailureKind::Deadlock | FailureKind::Timeout | FailureKind::Invariant, None) => TraceEnd::AfterInstant,
        _ => TraceEnd::WithinInstant,
    }
}

/// Ends the run, or this shard of it.
pub(crate) fn summarize_run(world: &World, result: RunResult) -> RunSummary {
    let end = get_trace_end(world, &result);
    summarize_run_until(world, result, end)
}

/// As [`summarize_run`], for a result that has replaced the one which decided `end`.
pub(crate) fn summarize_run_until(world: &World, mut result: RunResult, end: TraceEnd) -> RunSummary {
    world.report_tasks();
    if let RunResult::Failed(failure) = &mut result {
        failure.task = world.executor.current_task.map(|task| world.hosts.describe_task(&world.executor, task));
        failure.notes.extend(world.network.stale_deliveries.describe_stale_deliveries(&world.network.hosts));
        failure.notes.extend(world.hosts.disk_notes.iter().cloned());
        failure.notes.extend(world.timeline.describe_clock_wrap());
        if matches!(failure.kind, FailureKind::Panic | FailureKind::Error | FailureKind::Invariant)
            && let Some(name) = world.hooks.isolation.and_then(|isolation| isolation.find_unmodified_copy())
        {
            failure.notes.push(format!(
                "the failing process used its own copy of {name}, which only other processes have modified; \
                 relaysim::with_host reads the copy of a host"
            ));
        }
        world.annotate_memory_limit(failure);
        world.executor.annotate_teardown_failure(failure);
        world.executor.annotate_preemption(failure);
        world.executor.annotate_lock_wait(failure, |task| world.hosts.describe_task(&world.executor, task));
        failure.truncate_message();
    }
    let trace = &world.timeline.trace;
    let end = if trace.is_end_due && world.shard.is_some() { TraceEnd::AtCheckpoint } else { end };
    let prefix = trace.get_prefix(end);
    if let Some(shard) = &world.shard {
        // The hang that a replay requests was the earliest failure.
        let order = if trace.is_end_due { Default::default() } else { world.get_failure_order() };
        let failure =
            ShardEndReason::Failure { order, chain: (end != TraceEnd::AfterInstant).then_some(prefix.chain.0) };
        let client_count = world.hosts.running_client_count;
        let transitions = world.faults.get_transition_log();
        shard.report_end(&world.hooks, world.get_shard_view(), prefix.event_count, failure, client_count, transitions);
    }
    create_summary(world, result, prefix)
}

/// Returns the summary that the run would have if it passed at the end of this instant.
pub(crate) fn summarize_state(world: &World) -> RunSummary {
    create_summary(world, RunResult::Passed, world.timeline.trace.get_prefix(TraceEnd::AfterInstant))
}

fn create_summary(world: &World, result: RunResult, prefix: TracePrefix) -> RunSummary {
    let topology = world.get_topology();
    let has_schedule = world.shard.as_ref().is_none_or(|shard| shard.reports_schedule());
    let (schedule, unfired_fault_count) =
        if has_schedule { world.faults.summarize_faults(&topology) } else { Default::default() };
    RunSummary {
        result,
        trace_hash: prefix.hash,
        end_time_ns: world.timeline.clock.now_ns(),
        counters: RunCounters { event_count: prefix.event_count, ..world.timeline.counters },
        schedule,
        unfired_fault_count,
        has_automatic_triggers: world.faults.has_automatic_triggers(),
        omitted_fault_count: 0,
        harness_version: 1,
        fault_statistics: world.faults.create_statistics(&topology),
        coverage_counts: Vec::new(),
        markers: world.markers.reach_counts.clone(),
        values: world.values.clone(),
        missing_files: world.hooks.file_systems.map_or(Vec::new(), |files| files.list_missing_paths()),
        expectations: world.faults.summarize_expectations(),
        names: TraceNames {
            hosts: world.hosts.iter().map(|host| host.name.clone()).collect(),
            addresses: world.network.addresses.list_addresses(),
            sites: world.executor.sites.list_names(),
        },
        trace: world.timeline.trace.create_excerpt(prefix),
    }
}
