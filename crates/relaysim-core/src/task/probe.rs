//! Finds the `.await` at which a client has stalled.
//!
//! A suspended future has no stack. But a pending one clones the waker that it is polled with, and has a stack then.
//! The run's summary is complete before that poll, so nothing that the poll does can change its result or its hash.

use crate::hooks::Observation;
use crate::run_local::run_local;
use crate::task_key::TaskKey;
use crate::world::{MAX_STACK_SAMPLE_COUNT, World, with_world};
use relaysim_model::{EventKind, RunResult, RunSummary, StackSamples};
use rustc_hash::FxHashSet;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::task::{Context, RawWaker, RawWakerVTable, Waker};

/// A task is active if it runs within this fraction of the run's length, before or after the end. The line at which an
/// active task waits is a matter of chance.
const ACTIVE_PERIOD_DIVISOR: u64 = 10;

static PROBE_VTABLE: RawWakerVTable = RawWakerVTable::new(record_backtrace, |_| {}, |_| {}, |_| {});

run_local! {
    static CURRENT_PROBE: Cell<Option<Probe>> = Cell::new(None);
}

struct Probe {
    capture_backtrace: fn() -> Vec<u64>,
    samples: StackSamples,
}

/// Adds the stacks of a task that waits for a lock and of the stalled clients to the failure in `summary`, if it is a deadlock or timeout.
pub(crate) fn sample_stalled_clients(mut summary: RunSummary) -> RunSummary {
    let capture_backtrace = with_world(|world| world.hooks.capture_backtrace);
    let (Some(capture_backtrace), RunResult::Failed(failure)) = (capture_backtrace, &mut summary.result) else {
        return summary;
    };
    if let Some(task) = with_world(|world| world.executor.blocking.futexes.stalled_task.take()) {
        failure.backtrace = super::blocking::sample_suspended_thread(task);
    }
    if failure.unfinished_clients.is_empty() {
        return summary;
    }
    failure.stack_samples = Some(Vec::new());
    let tasks = with_world(|world| {
        let tasks = list_stalled_tasks(world, &summary);
        (world.summary, world.timeline.has_ended) = (Some(Box::new(summary)), true);
        world.timeline.trace.set_observation(Observation::default());
        tasks
    });
    let sampled_hosts = with_world(|world| tasks.iter().map(|&task| world.executor.get_task_host(task)).collect());
    let stack_samples = tasks.into_iter().map(|task| probe_task(task, capture_backtrace).unwrap_or_default()).collect();
    let mut summary = with_world(|world| *world.summary.take().expect("the summary was stored above"));
    if let RunResult::Failed(failure) = &mut summary.result {
        (failure.stack_samples, failure.sampled_hosts) = (Some(stack_samples), sampled_hosts);
    }
    summary
}

/// Of the clients whose names differ only in digits, the first stalled one represents all.
fn list_stalled_tasks(world: &World, summary: &RunSummary) -> Vec<TaskKey> {
    let World { timeline, executor, hosts, .. } = world;
    let is_deadlock =
        summary.get_failure().is_some_and(|failure| failure.kind == relaysim_model::FailureKind::Deadlock);
    let mut active_tasks = FxHashSet::default();
    if !is_deadlock {
        let period_ns = summary.end_time_ns / ACTIVE_PERIOD_DIVISOR;
        let end_tick = timeline.clock.round_up_to_tick(summary.end_time_ns.saturating_add(period_ns));
        active_tasks.extend(executor.list_timer_tasks(timeline, end_tick));
        let events = summary.trace.final_records.iter().filter_map(|record| record.decode());
        for event in events.filter(|event| event.time_ns >= summary.end_time_ns - period_ns) {
            if let EventKind::Poll { task, .. } = event.kind {
                active_tasks.insert(task);
            }
        }
    }
    let mut chains = BTreeMap::<_, Vec<_>>::new();
    for client in hosts.iter().filter(|host| host.is_client) {
        let chain = chains.entry(client.name.replace(char::is_numeric, "")).or_default();
        if let Some(task) = client.process.main_task.filter(|_| chain.is_empty()) {
            *chain = executor.list_stalled_chain(task, &active_tasks);
        }
    }
    chains.into_values().flatten().take(MAX_STACK_SAMPLE_COUNT).collect()
}

/// Returns `None` if the task continued, as it does after a lost wake.
#[expect(unsafe_code)]
fn probe_task(task: TaskKey, capture_backtrace: fn() -> Vec<u64>) -> Option<StackSamples> {
    let mut future = with_world(|world| world.executor.start_probe(&mut world.timeline, task))?;
    CURRENT_PROBE.set(Some(Probe { capture_backtrace, samples: StackSamples::default() }));
    // SAFETY: no function of the vtable uses the data pointer, and they access only the state of their own thread.
    let waker = unsafe { Waker::new(std::ptr::null(), &PROBE_VTABLE) };
    let poll = catch_unwind(AssertUnwindSafe(|| future.as_mut().poll(&mut Context::from_waker(&waker))));
    with_world(|world| {
        world.executor.store_future(task, future);
        world.executor.current_task = None;
    });
    CURRENT_PROBE.take().filter(|_| poll.is_ok_and(|poll| poll.is_pending())).map(|probe| probe.samples)
}

fn record_backtrace(data: *const ()) -> RawWaker {
    if let Some(mut probe) = CURRENT_PROBE.take() {
        probe.samples.add_backtrace(&(probe.capture_backtrace)());
        CURRENT_PROBE.set(Some(probe));
    }
    RawWaker::new(data, &PROBE_VTABLE)
}
