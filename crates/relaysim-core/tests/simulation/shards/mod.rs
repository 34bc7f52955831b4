//! A run has one result, end and hash for every shard count.

mod assignment;
mod checks;
mod network;
mod threads;
mod traffic;

use crate::scenario::{OK, assert_passed, bind_socket, get_address, get_failure, ms, receive_datagram, sleep};
use relaysim_core::{FaultProfile, Sim, reach_marker, with_host};
use relaysim_model::{
    Branch, EventKind, FailureKind, Fault, FaultType, HostId, Link, RunResult, RunSummary, TraceEvent, Trigger,
};
use std::future::pending;
use std::time::Duration;
use threads::{Inputs, run_shards};
use traffic::{add_traffic, list_faults};

type SetUp<'a> = &'a (dyn Fn(&mut Sim) + Sync);

fn list_events(summary: &RunSummary) -> Vec<TraceEvent> {
    summary.trace.final_records.iter().map(|record| record.decode().unwrap()).collect()
}

/// Describes the events of `host` without identifiers that depend on the shard count. The trace must be complete.
///
/// It omits the drops and corruptions from `partial_time_ns`, which the turns of other hosts can cause.
fn describe_events(summary: &RunSummary, host: HostId, partial_time_ns: u64) -> Vec<String> {
    let events = list_events(summary);
    let describe_event = |TraceEvent { time_ns, mut kind, .. }: TraceEvent| {
        let mut text = String::new();
        kind.replace_addresses(|address| {
            text += &format!("{} ", summary.names.addresses[address.0 as usize]);
            relaysim_model::AddressId(0)
        });
        let name = <&str>::from(kind);
        match &mut kind {
            EventKind::Poll { site, task, .. } | EventKind::Spawn { site, task, .. } => {
                format!("{time_ns} {name} {task} {}", summary.names.sites[site.0 as usize])
            }
            EventKind::Delivery { send_index, .. }
            | EventKind::Corruption { send_index, .. }
            | EventKind::StaleDelivery { send_index, .. }
            | EventKind::Drop { send_index, .. } => {
                let send = events[std::mem::take(send_index) as usize];
                let EventKind::Send { payload_hash, .. } = send.kind else { panic!("{kind:?} refers to {send:?}") };
                format!("{time_ns} {kind:?} {} {:?} {payload_hash}", send.time_ns, send.host)
            }
            _ => format!("{time_ns} {text}{kind:?}"),
        }
    };
    let is_unordered = |event: &TraceEvent| matches!(event.kind, EventKind::Drop { .. } | EventKind::Corruption { .. });
    let host_events = events
        .iter()
        .copied()
        .filter(|event| event.host == host && !matches!(event.kind, EventKind::AddressDefined { .. }));
    let (unordered, ordered): (Vec<_>, Vec<_>) = host_events.partition(is_unordered);
    let unordered = unordered.into_iter().filter(|event| event.time_ns < partial_time_ns);
    let mut descriptions = Vec::from_iter(unordered.map(describe_event));
    descriptions.sort();
    descriptions.extend(ordered.into_iter().map(describe_event));
    descriptions
}

/// Returns the summary of one shard.
#[track_caller]
fn assert_equal_runs(inputs: &Inputs, set_up: SetUp<'_>) -> RunSummary {
    let expected = run_shards(1, inputs, set_up);
    for shard_count in [2, 3, 8] {
        let inputs = &Inputs { predicts_end: shard_count == 3, ..inputs.clone() };
        let (actual, context) =
            (run_shards(shard_count, inputs, set_up), format!("seed {}, {shard_count} shards", inputs.seed));
        assert_equal_summaries(&actual, &expected, &context);
    }
    expected
}

#[track_caller]
fn assert_equal_summaries(actual: &RunSummary, expected: &RunSummary, context: &str) {
    let is_last_instant_complete = actual.trace.partial_tick_index.is_none();
    let partial_time_ns = if is_last_instant_complete { u64::MAX } else { expected.end_time_ns };
    let failed_host = expected.get_failure().and_then(|failure| Some(&failure.task.as_ref()?.host));
    if actual.trace.final_start_index == 0 && expected.trace.final_start_index == 0 {
        let differences = expected.names.hosts.iter().zip(0..).filter_map(|(name, host)| {
            let [actual, expected] =
                [actual, expected].map(|summary| describe_events(summary, HostId(host), partial_time_ns));
            let index = (0..=actual.len()).find(|&index| actual.get(index) != expected.get(index))?;
            // Other hosts can be anywhere in the instant at which one fails, so one list can lack the end of that instant.
            let is_prefix = (actual.get(index).xor(expected.get(index)))
                .is_some_and(|event| event.starts_with(&format!("{partial_time_ns} ")));
            (!is_prefix || Some(name) == failed_host)
                .then(|| format!("{name} has {:?}, expected {:?}", actual.get(index), expected.get(index)))
        });
        let differences = Vec::from_iter(differences);
        assert!(differences.is_empty(), "{context}: {differences:#?}");
    }
    assert_eq!(actual.result, expected.result, "{context}");
    assert_eq!((actual.end_time_ns, actual.trace_hash), (expected.end_time_ns, expected.trace_hash), "{context}");
    assert_eq!(
        (&actual.schedule, &actual.fault_statistics, actual.unfired_fault_count),
        (&expected.schedule, &expected.fault_statistics, expected.unfired_fault_count),
        "{context}"
    );
    if is_last_instant_complete {
        let list_counts = |summary: &RunSummary| relaysim_model::RunCounters { event_count: 0, ..summary.counters };
        assert_eq!(list_counts(actual), list_counts(expected), "{context}");
        assert_eq!((&actual.markers, &actual.values), (&expected.markers, &expected.values), "{context}");
        assert_eq!(actual.trace.lifecycle_records.len(), expected.trace.lifecycle_records.len(), "{context}");
    }
}

fn create_inputs(seed: u64) -> Inputs {
    Inputs { seed, ..Inputs::default() }
}

/// `RELAYSIM_SEED_COUNT` extends the tests with random inputs.
fn list_seeds(default_count: u64) -> impl Iterator<Item = Inputs> {
    (0..std::env::var("RELAYSIM_SEED_COUNT").map_or(default_count, |text| text.parse().unwrap())).map(create_inputs)
}

fn add_faulty_traffic(sim: &mut Sim) {
    add_traffic(sim, 20);
    let mut rng = sim.create_rng("faults");
    for fault in list_faults(&mut rng) {
        if rng.draw_bool(0.4) {
            sim.schedule_fault(rng.draw_duration(ms(0)..=ms(300)), fault);
        }
    }
}

#[test]
fn traffic_with_scheduled_faults_is_equal() {
    for inputs in list_seeds(16) {
        let summary = assert_equal_runs(&inputs, &add_faulty_traffic);
        assert_passed(&summary);
        assert_eq!(summary.trace.final_start_index, 0);
    }
}

#[test]
fn schedule_of_a_sharded_generator_gives_its_hash_with_every_shard_count() {
    let set_up = |sim: &mut Sim| {
        add_traffic(sim, 20);
        let profile = FaultProfile::new("*").include(FaultType::ALL.iter().copied()).window(ms(0)..=ms(400));
        sim.generate_faults(profile.burst_count(2..=5).trigger(Trigger::marker("request")));
    };
    let mut triggered_count = 0;
    for inputs in list_seeds(12) {
        let generated = run_shards(4, &inputs, &set_up);
        assert!(generated == run_shards(4, &inputs, &set_up), "seed {}", inputs.seed);
        triggered_count += generated.schedule.faults.iter().filter(|fault| fault.trigger.is_some()).count();
        let saved = assert_equal_runs(&Inputs { schedule: Some(generated.schedule.clone()), ..inputs }, &set_up);
        assert_equal_summaries(&generated, &saved, &format!("seed {}, the generator", inputs.seed));
    }
    assert!(triggered_count > 0);
}

#[test]
fn trigger_counts_the_occurrences_of_all_shards() {
    for inputs in list_seeds(4) {
        let summary = assert_equal_runs(&inputs, &|sim| {
            add_traffic(sim, 20);
            sim.schedule_fault_after(
                Trigger::marker("request").occurrence(17),
                ms(20),
                Fault::restart("server-2", ms(9)),
            );
        });
        assert_eq!(summary.unfired_fault_count, 0);
    }
}

#[test]
fn quick_trigger_acts_on_the_process_of_its_own_host() {
    for inputs in list_seeds(12) {
        let set_up = |sim: &mut Sim| {
            add_traffic(sim, 20);
            sim.add_packet_filter("*", "client-*", |_| relaysim_core::net::FilterAction::Pass);
            let mut rng = sim.create_rng("triggers");
            for index in 0..4 {
                let (host, delay) = (format!("server-{index}"), ms(rng.draw_below(4).saturating_sub(1)));
                let drift_clock = |host, duration| Fault::clock_drift(host, 90_000, duration);
                let set_clock = |host, duration| Fault::clock_forward(host, ms(50), duration);
                for create_fault in [Fault::restart, Fault::pause, Fault::stop, drift_clock, set_clock] {
                    let trigger = Trigger::marker("request").host(&host).occurrence(1 + rng.draw_below(12) as u32);
                    sim.schedule_fault_after(trigger, delay, create_fault(host.clone(), ms(rng.draw_below(30))));
                }
            }
            if sim.seed() % 2 == 1 {
                let profile = FaultProfile::new("server-*").window(ms(0)..=ms(400)).burst_count(2..=5);
                sim.generate_faults(profile.trigger(Trigger::marker("request")));
            }
        };
        let first = run_shards(4, &inputs, &set_up);
        assert!(first.fault_statistics.kind_counts["pause"] > 0 && first.expectations.0.values().any(|&is_met| is_met));
        let saved = assert_equal_runs(&Inputs { schedule: Some(first.schedule.clone()), ..inputs }, &set_up);
        assert_equal_summaries(&first, &saved, &format!("seed {}, the first run", inputs.seed));
    }
}

#[test]
fn long_run_has_equal_checkpoints_and_an_excerpt_that_ends_with_its_trace() {
    let set_up = |sim: &mut Sim| add_traffic(sim, 250);
    let [one, two, three] = [1, 2, 3].map(|shard_count| run_shards(shard_count, &create_inputs(0), &set_up));
    assert_equal_summaries(&two, &one, "2 shards");
    let list_hashes = |summary: &RunSummary| {
        Vec::from_iter(summary.trace.checkpoints.iter().map(|checkpoint| (checkpoint.time_ns, checkpoint.hash)))
    };
    assert_eq!(list_hashes(&two), list_hashes(&three));
    assert!((200..=512).contains(&two.trace.checkpoints.len()));
    let (trace, last_event) = (&two.trace, list_events(&two).pop().unwrap());
    assert_eq!(trace.final_start_index + trace.final_records.len() as u64, two.counters.event_count);
    assert!(trace.final_start_index > 0 && last_event.time_ns == one.end_time_ns);
}

#[test]
fn branch_is_equal() {
    let inputs = Inputs { branch: Some(Branch { time_ns: 100_000_000, seed: 1 }), ..create_inputs(1) };
    let summary = assert_equal_runs(&inputs, &add_faulty_traffic);
    assert_ne!(summary.trace_hash, run_shards(1, &create_inputs(1), &add_faulty_traffic).trace_hash);
}

async fn fail_after(delay: Duration, message: String) -> Result<(), String> {
    sleep(delay).await;
    reach_marker(&message);
    Err(message)
}

#[test]
fn earliest_failure_is_reported_and_ties_have_one_winner() {
    let mut messages = std::collections::BTreeSet::new();
    for inputs in list_seeds(12) {
        let summary = assert_equal_runs(&inputs, &|sim| {
            add_traffic(sim, 20);
            for (index, delay_ms) in [51, 50, 50, 50, 52].into_iter().enumerate() {
                sim.add_host(format!("faulty-{index}"), move || fail_after(ms(delay_ms), format!("error {index}")));
            }
        });
        messages.insert(get_failure(&summary).message.clone());
    }
    assert_eq!(Vec::from_iter(messages), [1, 2, 3].map(|index| format!("\"error {index}\"")));
}

/// The run queue is empty between some of the failures.
#[test]
fn failures_in_different_phases_of_a_tick_have_one_winner() {
    let mut messages = std::collections::BTreeSet::new();
    for inputs in list_seeds(40) {
        let summary = assert_equal_runs(&inputs, &|sim| {
            sim.set_link("*", "*", Link::new().latency(ms(5)..=ms(5)));
            sim.add_client("client", pending::<Result<(), ()>>());
            let mut rng = sim.create_rng("phases");
            for index in 0..4 {
                let (idle_count, is_filtered) = (rng.draw_below(3), rng.draw_bool(0.6));
                sim.add_host(format!("host-{index}"), move || async move {
                    for _ in 0..idle_count {
                        relaysim_core::task::wait_until_idle().await;
                    }
                    bind_socket().try_send(&[index], Some(get_address(0))).unwrap();
                    if is_filtered { pending().await } else { Err(format!("task {index}")) }
                });
            }
            sim.add_packet_filter("*", "*", |packet| panic!("filter {}", packet.payload[0]));
        });
        messages.insert(get_failure(&summary).message.clone());
    }
    assert!(messages.len() >= 6, "{messages:?}");
}

#[test]
fn failure_counts_until_the_tick_of_the_last_client() {
    for (delay_ms, is_failure) in [(99, true), (100, true), (101, false), (103, false)] {
        let summary = assert_equal_runs(&create_inputs(0), &|sim| {
            sim.set_link("*", "*", Link::new().latency(ms(20)..=ms(20)));
            sim.add_client("early", async { OK });
            sim.add_host("faulty", move || fail_after(ms(delay_ms), "error".into()));
            sim.add_client("late", async { (sleep(ms(100)).await, OK).1 });
        });
        assert_eq!((summary.get_failure().is_some(), summary.markers.len()), (is_failure, usize::from(is_failure)));
    }
}

#[test]
fn deadlock_and_timeout_list_the_tasks_of_all_shards() {
    for (timeout_ms, expected_kind) in [
        (3_600_000, FailureKind::Deadlock),
        (70_012, FailureKind::Deadlock),
        (70_011, FailureKind::Deadlock),
        (70_010, FailureKind::Timeout),
        (3, FailureKind::Timeout),
    ] {
        let summary = assert_equal_runs(&create_inputs(0), &|sim| {
            sim.set_timeout(ms(timeout_ms));
            sim.set_link("*", "*", Link::new().latency(ms(10)..=ms(10)));
            sim.add_host("server", pending::<std::io::Result<()>>);
            sim.add_client("receiver", async {
                let socket = bind_socket();
                receive_datagram(&socket).await?;
                receive_datagram(&socket).await.map(drop)
            });
            sim.add_client("finished", async { OK });
            sim.add_client("sender", async {
                sleep(ms(70_000)).await;
                bind_socket().try_send(b"last", Some(get_address(1)))?;
                pending::<std::io::Result<()>>().await
            });
            sim.schedule_fault(ms(1), Fault::pause("server", ms(1)));
        });
        let failure = get_failure(&summary);
        assert_eq!((failure.kind, failure.waiting_tasks.len()), (expected_kind, 3), "timeout {timeout_ms} ms");
    }
}

#[test]
fn first_of_the_stalled_clients_with_one_name_is_sampled() {
    let summary = assert_equal_runs(&create_inputs(0), &|sim| {
        sim.add_client("viewer-0", async { OK });
        for name in ["viewer-1", "viewer-2", "publisher-0", "viewer-3"] {
            sim.add_client(name, async { receive_datagram(&bind_socket()).await.map(drop) });
        }
    });
    assert_eq!(get_failure(&summary).stack_samples.as_ref().unwrap().len(), 2);
}

#[test]
fn features_that_need_one_shard_are_usage_errors() {
    let cases: [(SetUp<'_>, _); _] = [
        (&|sim| sim.add_invariant("limit", || OK), "the invariant \"limit\" cannot be used with several shards"),
        (
            &|sim| sim.schedule_fault_after(Trigger::marker("start"), ms(0), Fault::isolate("client", ms(1))),
            "starts 0s after its trigger, and the least delay with shards is",
        ),
        (
            &|sim| {
                let trigger = Trigger::marker("start").host("client");
                sim.schedule_fault_after(trigger, ms(0), Fault::dns_failure("client", ms(1)))
            },
            "unless the fault concerns only the process",
        ),
        (&|sim| sim.add_client("inspector", async { with_host("client", || OK) }), "client is on another shard"),
    ];
    for (add_feature, expected) in cases {
        let summary = run_shards(2, &create_inputs(0), &|sim| {
            sim.add_client("client", async { (sleep(ms(1)).await, OK).1 });
            add_feature(sim);
        });
        assert!(
            matches!(&summary.result, RunResult::UsageError(message) if message.contains(expected)),
            "{:?}",
            summary.result
        );
    }
}

#[test]
fn livelock_of_many_hosts_has_one_report_and_needs_few_polls() {
    const HOST_COUNT: u64 = 48;
    const POLL_LIMIT: u64 = 40_000;
    let set_up = |sim: &mut Sim| {
        sim.set_link("*", "*", Link::new().latency(ms(5)..=ms(5)));
        sim.set_livelock_poll_limit(POLL_LIMIT);
        for index in 0..HOST_COUNT {
            let spin_forever = std::future::poll_fn(|context| {
                context.waker().wake_by_ref();
                std::task::Poll::<std::io::Result<()>>::Pending
            });
            sim.add_client(format!("client-{index}"), spin_forever);
        }
    };
    for inputs in list_seeds(2) {
        let summary = assert_equal_runs(&inputs, &set_up);
        assert_eq!(get_failure(&summary).kind, FailureKind::Livelock);
        assert!(summary.counters.poll_count < HOST_COUNT * POLL_LIMIT / 2, "{} polls", summary.counters.poll_count);
    }
}
