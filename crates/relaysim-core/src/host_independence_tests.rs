//! Checks that the events of a host depend neither on the other hosts of its executor nor on the order of turns.

use crate::executor::REVERSES_TURNS;
use crate::process::{block_thread, create_rng, with_host_name};
use crate::task::{self, BoxedFuture, offer_preemption, spawn, spawn_local, spawn_parallel};
use crate::time::{Timer, get_monotonic_ns};
use crate::{Hooks, Observation, Rng, RunOptions, Sim, consume_cpu, run};
use relaysim_model::{EventKind, Fault, HostId, RunResult, SiteId, TraceEvent, TraceRecord};
use std::cell::RefCell;
use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

const HOST_COUNT: u32 = 4;
const MILLISECOND_NS: u64 = 1_000_000;

thread_local!(static EVENTS: RefCell<Vec<TraceEvent>> = const { RefCell::new(Vec::new()) });

struct ForwardingWaker(Waker);

impl Wake for ForwardingWaker {
    fn wake(self: Arc<Self>) {
        self.0.wake_by_ref();
    }
}

fn sleep_for(duration_ms: u64) -> impl Future<Output = ()> {
    let mut timer = Timer::new(get_monotonic_ns() + duration_ms * MILLISECOND_NS);
    poll_fn(move |context| timer.poll_elapsed(context))
}

/// Sleeps as a future inside `FuturesUnordered` does.
async fn sleep_with_foreign_waker(duration_ms: u64) {
    let waker = poll_fn(|context| Waker::from(Arc::new(ForwardingWaker(context.waker().clone()))).into()).await;
    let mut sleep = std::pin::pin!(sleep_for(duration_ms));
    poll_fn(|_| sleep.as_mut().poll(&mut Context::from_waker(&waker))).await;
}

/// Performs random operations. Any change of the order of tasks changes them, because all draw from one stream.
fn run_random_steps(depth: u32) -> BoxedFuture {
    Box::pin(async move {
        for _ in 0..12 {
            let mut rng: Rng = create_rng();
            let duration_ms = rng.draw_below(6);
            if with_host_name(|name| name >= "host-2") == Some(true) {
                consume_cpu(Duration::from_micros(rng.draw_below(400)));
            }
            match rng.draw_below(if depth < 2 { 10 } else { 6 }) {
                0 => sleep_for(duration_ms).await,
                1 => sleep_with_foreign_waker(duration_ms).await,
                2 | 3 => _ = (0..20).find(|_| offer_preemption().is_pending()),
                4 => task::wait_until_idle().await,
                5 => _ = block_thread(pending::<()>(), Some(Duration::from_millis(duration_ms / 4))),
                6 => _ = spawn_parallel(run_random_steps(depth + 1)),
                7 => _ = spawn_local(run_random_steps(depth + 1)),
                8 => _ = spawn_parallel(task::call_blocking(move || task::block_on(run_random_steps(2)))),
                _ => {
                    // The aborted task leaves a deadline check in its slot.
                    let child = spawn(sleep_for(8));
                    sleep_for(duration_ms).await;
                    child.abort();
                }
            }
        }
    })
}

fn set_up_hosts(sim: &mut Sim, is_active: impl Fn(u32) -> bool) {
    for index in 0..HOST_COUNT {
        let (name, task_count) = (format!("host-{index}"), if is_active(index) { 8 } else { 0 });
        sim.add_host(&name, move || async move {
            (0..task_count).for_each(|_| _ = spawn_parallel(run_random_steps(0)));
            pending::<Result<(), String>>().await
        });
        sim.set_core_count(&name, 1 + index as usize);
        let get_time = |time_ms: u32| Duration::from_millis((time_ms + index % 2).into());
        sim.schedule_fault(get_time(5), Fault::pause(&name, get_time(4)));
        sim.schedule_fault(get_time(12), Fault::clock_drift(&name, 100_000, get_time(4)));
        sim.schedule_fault(get_time(20), Fault::restart(&name, get_time(1)));
    }
    sim.add_client("client", async {
        sleep_for(50).await;
        Ok::<_, String>(())
    });
}

/// Returns the events of each host, without the indices that are local to an executor.
fn record_host_events(seed: u64, is_active: impl Fn(u32) -> bool) -> Vec<Vec<TraceEvent>> {
    fn store_event(_: u64, record: TraceRecord, _: &[u8], _: &[u8]) {
        EVENTS.with_borrow_mut(|events| events.extend(record.decode()));
    }
    let create_observation = || Observation { on_event: Some(store_event), ..Observation::default() };
    let hooks = Hooks { create_observation: Some(create_observation), ..Hooks::default() };
    let summary = run(RunOptions { seed, hooks, ..RunOptions::default() }, |sim| set_up_hosts(sim, is_active));
    assert_eq!(summary.result, RunResult::Passed);
    let mut events = EVENTS.take();
    for event in &mut events {
        match &mut event.kind {
            EventKind::Spawn { site, .. } | EventKind::Preemption { site, .. } => *site = SiteId(0),
            EventKind::Poll { site, cause_index, .. } => (*site, *cause_index) = (SiteId(0), 0),
            _ => {}
        }
    }
    let list_events = |index| events.iter().copied().filter(|event| event.host == HostId(index)).collect();
    (0..HOST_COUNT).map(list_events).collect()
}

#[track_caller]
fn assert_equal_events(seed: u64, events: &[TraceEvent], expected_events: &[TraceEvent]) {
    let difference = events.iter().zip(expected_events).find(|(event, expected)| event != expected);
    assert_eq!((difference, events.len()), (None, expected_events.len()), "seed {seed}");
    assert!(events.len() > 500, "seed {seed} has only {} events", events.len());
}

#[test]
fn events_of_a_host_do_not_depend_on_other_hosts() {
    for seed in 0..8 {
        for (index, expected_events) in (0..).zip(record_host_events(seed, |_| true)) {
            let events = record_host_events(seed, |other_index| other_index == index);
            assert_equal_events(seed, &events[index as usize], &expected_events);
        }
    }
}

#[test]
fn events_of_a_host_do_not_depend_on_the_order_of_turns() {
    for seed in 0..8 {
        let [expected_events, events] = [false, true].map(|is_reversed| {
            REVERSES_TURNS.set(is_reversed);
            record_host_events(seed, |_| true)
        });
        events.iter().zip(&expected_events).for_each(|(events, expected)| assert_equal_events(seed, events, expected));
    }
}
