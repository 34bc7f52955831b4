//! Monitors, the invariants of single hosts, packet filters, and the end of a pass.

use super::threads::{Inputs, run_shards};
use super::traffic::add_traffic;
use super::{add_faulty_traffic, assert_equal_runs, create_inputs, fail_after, list_seeds};
use crate::scenario::{OK, assert_passed, ms, sleep};
use relaysim_core::net::FilterAction;
use relaysim_core::{HostState, Monitor, Sim, reach_marker, record_value};
use relaysim_model::{FailureKind, Fault, Link, RunResult};
use std::cell::Cell;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};

/// Unlike `sleep`, it takes exactly `duration_ms`.
async fn wait_ms(duration_ms: u64) {
    if duration_ms > 0 {
        sleep(ms(duration_ms) - ms(1) / 2).await;
    }
}

async fn send_values(monitor: Monitor<(u64, String)>, interval_ms: u64) -> Result<(), String> {
    for sequence in 0.. {
        monitor.send_value(&(sequence, "x".repeat(sequence as usize % 200)));
        if sequence % 2 == 1 {
            wait_ms(interval_ms).await;
        }
    }
    Ok(())
}

fn set_latency(sim: &mut Sim, latency_ms: u64) {
    sim.set_link("*", "*", Link::new().latency(ms(latency_ms)..=ms(latency_ms)));
}

#[test]
fn monitor_receives_every_value_up_to_the_end_in_one_order() {
    for (latency_ms, end_ms) in [(1, 60), (3, 61), (8, 62), (20, 0), (20, 59), (20, 60), (50, 63)] {
        let mut expected = Vec::new();
        for (time_ms, index) in (0..=end_ms).flat_map(|time_ms| (1..=5).map(move |index| (time_ms, index))) {
            let sequences = (0..2).filter(|_| time_ms % index == 0).map(|offset| time_ms / index * 2 + offset);
            expected.extend(sequences.map(|sequence| (ms(time_ms), format!("sender-{index}"), sequence)));
        }
        let received = Arc::new(Mutex::new(Vec::new()));
        let summary = assert_equal_runs(&create_inputs(end_ms), &|sim| {
            set_latency(sim, latency_ms);
            let received = received.clone();
            let monitor = sim.add_monitor("order", move |(sequence, text): (u64, String), source| {
                assert_eq!(text.len() as u64, sequence % 200);
                record_value("sequence", sequence as f64);
                received.lock().unwrap().push((source.time, source.host.to_owned(), sequence));
                Ok::<_, String>(())
            });
            (1..=5).for_each(|index| sim.add_host(format!("sender-{index}"), move || send_values(monitor, index)));
            sim.add_client("client", async move { (wait_ms(end_ms).await, OK).1 });
        });
        assert_passed(&summary);
        assert_eq!(*received.lock().unwrap(), [&expected[..]; 4].concat(), "{latency_ms} ms, until {end_ms} ms");
    }
}

/// The monitor wakes the client at 70 ms, and a host of another shard fails 2 ms after that.
#[test]
fn client_that_returns_before_its_timer_voids_only_a_predicting_execution() {
    let set_up = |sim: &mut Sim| {
        set_latency(sim, 20);
        let (is_done, client_waker) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(Waker::noop().clone())));
        let (flag, waker) = (is_done.clone(), client_waker.clone());
        let monitor = sim.add_monitor("done", move |(): (), _| {
            flag.set(true);
            waker.replace(Waker::noop().clone()).wake();
            Ok::<_, String>(())
        });
        sim.add_client("client", async move {
            let mut timer = pin!(sleep(ms(500)));
            poll_fn(|context| {
                client_waker.set(context.waker().clone());
                if is_done.get() { Poll::Ready(OK) } else { timer.as_mut().poll(context).map(|()| OK) }
            })
            .await
        });
        sim.add_host("sender", move || async move {
            wait_ms(50).await;
            monitor.send_value(&());
            wait_ms(22).await;
            Err::<(), _>("after the end")
        });
    };
    let [exact, predicted] =
        [false, true].map(|predicts_end| run_shards(2, &Inputs { predicts_end, ..create_inputs(0) }, &set_up));
    assert_eq!((exact.result, exact.end_time_ns), (RunResult::Passed, 70_000_000));
    assert_eq!(predicted.result, RunResult::UsageError(RunResult::MISPREDICTED_END_MESSAGE.into()));
}

#[test]
fn second_leader_fails_the_run_unless_it_follows_the_end() {
    for (end_ms, expected_ms) in
        [(None, Some(70)), (Some(500), Some(70)), (Some(55), Some(55)), (Some(50), Some(50)), (Some(49), None)]
    {
        let summary = assert_equal_runs(&create_inputs(0), &|sim| {
            set_latency(sim, 20);
            let mut leader = None;
            let monitor =
                sim.add_monitor("one leader", move |(): (), source| match leader.replace(source.host.to_owned()) {
                    None => Ok(()),
                    Some(leader) => Err(format!("{leader} and {}", source.host)),
                });
            sim.add_client("client", async move {
                if let Some(end_ms) = end_ms { (wait_ms(end_ms).await, OK).1 } else { pending().await }
            });
            for (name, delay_ms) in [("second", 50), ("first", 10)] {
                sim.add_host(name, move || async move { (wait_ms(delay_ms).await, monitor.send_value(&()), OK).2 });
            }
        });
        assert_eq!(summary.get_failure().map(|_| summary.end_time_ns / 1_000_000), expected_ms);
        if let Some(failure) = summary.get_failure() {
            assert_eq!((failure.kind, &*failure.message), (FailureKind::Invariant, "one leader: first and second"));
            assert_eq!(failure.notes, ["second sent the value at 0.050s"]);
            let subject = failure.check_subject.unwrap();
            assert!(
                super::list_events(&summary)
                    .iter()
                    .any(|event| event.time_ns == 50_000_000 && subject.includes_poll(event))
            );
        }
    }
}

#[test]
fn destructor_of_a_killed_process_sends_no_value() {
    struct Sender(Monitor<()>);
    impl Drop for Sender {
        fn drop(&mut self) {
            self.0.send_value(&());
        }
    }
    assert_passed(&assert_equal_runs(&create_inputs(0), &|sim| {
        let monitor = sim.add_monitor("no value", |(): (), _| Err("received"));
        sim.add_host("server", move || async move { (Sender(monitor), pending::<()>().await, OK).2 });
        sim.add_client("client", async { (wait_ms(100).await, OK).1 });
        sim.schedule_fault(ms(5), Fault::restart("server", ms(5)));
    }));
}

#[test]
fn value_of_the_set_up_function_is_a_usage_error() {
    let summary = run_shards(1, &create_inputs(0), &|sim| sim.add_monitor("early", |(): (), _| OK).send_value(&()));
    assert!(matches!(summary.result, RunResult::UsageError(message) if message.contains("outside a host or client")));
}

#[test]
fn invariant_of_a_host_is_checked_after_its_own_events() {
    for (limit, failure_ms, expected) in [
        (100, 500, None),
        (3, 500, Some((9, "limit: counter-3 is at 4"))),
        // Both counters exceed the limit at 0 ms.
        (0, 500, Some((0, "limit: counter-4 is at 1"))),
        (4, 11, Some((12, "\"error\""))),
        (99, 500, Some((40, "limit: counter-client is at 100"))),
    ] {
        let summary = assert_equal_runs(&create_inputs(limit), &|sim| {
            add_traffic(sim, 5);
            let state = HostState::<u64>::new_volatile();
            for interval_ms in [4, 3] {
                let state = state.clone();
                sim.add_host(format!("counter-{interval_ms}"), move || {
                    let state = state.clone();
                    async move {
                        for _ in 0..50 {
                            state.update_value(|count| *count += 1);
                            wait_ms(interval_ms).await;
                        }
                        OK
                    }
                });
            }
            let client_state = state.clone();
            sim.add_client("counter-client", async move {
                (wait_ms(40).await, client_state.update_value(|count| *count = 100), OK).2
            });
            sim.add_host("faulty", move || fail_after(ms(failure_ms), "error".into()));
            sim.add_host_invariant("counter-*", "limit", move |host| {
                reach_marker(host);
                state.read_value(
                    host,
                    |&count| if count <= limit { Ok(()) } else { Err(format!("{host} is at {count}")) },
                )
            });
        });
        let actual = summary.get_failure().map(|failure| (summary.end_time_ns / 1_000_000, &*failure.message));
        assert_eq!(actual, expected);
    }
}

#[test]
fn packet_filters_are_equal() {
    for inputs in list_seeds(8) {
        let summary = assert_equal_runs(&inputs, &|sim| {
            add_faulty_traffic(sim);
            let actions = [FilterAction::Drop, FilterAction::Delay(ms(3)), FilterAction::Duplicate(ms(2))];
            let mut actions = actions.into_iter().chain([FilterAction::Pass; 4]).cycle();
            sim.add_packet_filter("server-1", "*", move |_| actions.next().unwrap());
            sim.add_packet_filter("*", "server-*", |packet| {
                reach_marker("filtered");
                FilterAction::Delay(ms(packet.payload.len() as u64 % 3))
            });
        });
        assert!(summary.markers["filtered"] > 0);
    }
}

#[test]
fn no_shard_runs_past_the_last_client() {
    for (latency_ms, end_ms) in
        [1, 3, 8, 20].into_iter().flat_map(|latency_ms| (100..105).map(move |end| (latency_ms, end)))
    {
        let last_poll_ms = Arc::new(AtomicU64::new(0));
        assert_passed(&assert_equal_runs(&create_inputs(0), &|sim| {
            set_latency(sim, latency_ms);
            sim.add_client("early", async { (wait_ms(7).await, OK).1 });
            let last_poll_ms = last_poll_ms.clone();
            sim.add_host("server", move || {
                let last_poll_ms = last_poll_ms.clone();
                async move {
                    for time_ms in 1.. {
                        wait_ms(1).await;
                        last_poll_ms.fetch_max(time_ms, Relaxed);
                    }
                    OK
                }
            });
            sim.add_client("late", async move { (wait_ms(end_ms).await, OK).1 });
        }));
        assert_eq!(last_poll_ms.load(Relaxed), end_ms, "{latency_ms} ms");
    }
}

#[test]
fn cancelled_timer_of_a_shard_without_clients_does_not_end_the_run() {
    for deadline_ms in 95..104 {
        let summary = assert_equal_runs(&create_inputs(0), &|sim| {
            set_latency(sim, 20);
            sim.add_client("client", async { (wait_ms(103).await, OK).1 });
            sim.add_host("server", move || async move {
                let mut timer = Box::pin(sleep(ms(deadline_ms)));
                assert!(poll_fn(|context| Poll::Ready(timer.as_mut().poll(context).is_pending())).await);
                (drop(timer), pending::<()>().await, OK).2
            });
        });
        assert_eq!(summary.end_time_ns, 103_000_000);
    }
}
