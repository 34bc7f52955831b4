use crate::scenario::*;
use relaysim_core::process::observe_log_message;
use relaysim_core::{FaultProfile, Sim, reach_marker};
use relaysim_model::{EventKind, Fault, RunResult, RunSummary, Trigger};
use std::future::poll_fn;
use std::io;
use std::task::Poll;

async fn reach_markers(period_ms: u64) -> io::Result<()> {
    loop {
        sleep(ms(period_ms - 1)).await;
        reach_marker("step");
        observe_log_message("session 7: reconnect started");
    }
}

fn run_hosts(set_up: impl FnOnce(&mut Sim)) -> RunSummary {
    run_seed(0, |sim| {
        sim.add_host("fast", || reach_markers(10));
        sim.add_host("slow", || reach_markers(25));
        sim.add_client("client", async {
            sleep(ms(104)).await;
            OK
        });
        set_up(sim);
    })
}

fn list_start_times_ms(summary: &RunSummary) -> Vec<u64> {
    let events = summary.trace.lifecycle_records.iter().map(|(_, record)| record.decode().unwrap());
    events
        .filter(|event| matches!(event.kind, EventKind::FaultStart { .. }))
        .map(|event| event.time_ns / 1_000_000)
        .collect()
}

#[test]
fn fault_starts_after_the_selected_occurrence() {
    for (trigger, expected_ms) in [
        (Trigger::marker("step"), Some(13)),
        (Trigger::marker("step").occurrence(3), Some(28)),
        (Trigger::marker("step").host("sl*").occurrence(3), Some(78)),
        (Trigger::log("reconnect").occurrence(2), Some(23)),
        (Trigger { deadline: Some(ms(19)), ..Trigger::log("reconnect").occurrence(2) }, None),
        (Trigger::marker("ste"), None),
        (Trigger::log("step"), None),
    ] {
        let summary = run_hosts(|sim| sim.schedule_fault_after(trigger.clone(), ms(3), Fault::isolate("fast", ms(1))));
        assert_eq!(list_start_times_ms(&summary), Vec::from_iter(expected_ms), "{trigger}");
        assert_eq!(summary.unfired_fault_count, u32::from(expected_ms.is_none()));
        assert_eq!(summary.schedule.faults[0].trigger, Some(Trigger { delay: ms(3), ..trigger }));
    }
}

#[test]
fn fault_without_delay_precedes_the_next_poll() {
    let summary = run_hosts(|sim| {
        sim.add_host("spinner", || {
            poll_fn(|context| {
                reach_marker("poll");
                context.waker().wake_by_ref();
                Poll::<io::Result<()>>::Pending
            })
        });
        sim.schedule_fault_after(Trigger::marker("poll").occurrence(4), ms(0), Fault::restart("spinner", ms(500)));
    });
    assert_passed(&summary);
    assert_eq!(summary.markers["poll"], 4);
}

#[test]
fn summary_counts_markers_except_those_of_killed_processes() {
    struct DropMarker;
    impl Drop for DropMarker {
        fn drop(&mut self) {
            reach_marker("dropped");
        }
    }
    let summary = run_hosts(|sim| {
        sim.declare_marker("unreachable");
        sim.declare_log_marker("reconnect started");
        sim.add_host("killed", || async {
            let _marker = DropMarker;
            std::future::pending::<io::Result<()>>().await
        });
        sim.schedule_fault(ms(5), Fault::restart("killed", ms(5)));
    });
    let counts: Vec<_> = summary.markers.iter().map(|(name, &count)| (name.as_str(), count)).collect();
    assert_eq!(counts, [("dropped", 0), ("reconnect started", 14), ("step", 14), ("unreachable", 0)]);
}

#[test]
fn invalid_triggers_and_markers_are_usage_errors() {
    let run_trigger =
        |trigger| run_hosts(|sim| sim.schedule_fault_after(trigger, ms(0), Fault::isolate("fast", ms(1))));
    for (summary, expected) in [
        (run_trigger(Trigger::marker("step").occurrence(0)), "occurrence is 0"),
        (run_trigger(Trigger::marker("step").host("edge")), "no host matches \"edge\""),
        (run_trigger(Trigger::marker("")), "has 0 bytes"),
        (run_trigger(Trigger::log("")), "log text is empty"),
        (run_hosts(|sim| sim.declare_marker("")), "has 0 bytes"),
        (run_hosts(|_| (0..2000).for_each(|index| reach_marker(&index.to_string()))), "limit of 1024"),
    ] {
        assert!(
            matches!(&summary.result, RunResult::UsageError(message) if message.contains(expected)),
            "{:?}",
            summary.result
        );
    }
}

#[test]
fn each_of_20_000_log_triggers_fires() {
    const TRIGGER_COUNT: u32 = 20_000;
    let summary = run_seed(0, |sim| {
        sim.add_host("idle", std::future::pending::<io::Result<()>>);
        sim.add_host("logging", || reach_markers(1));
        for index in 1..=TRIGGER_COUNT {
            let trigger = Trigger::log("reconnect").occurrence(index * 5);
            sim.schedule_fault_after(trigger, ms(0), Fault::pause("idle", ms(1)));
        }
        sim.add_client("client", async {
            sleep(ms(10) + ms(5) * TRIGGER_COUNT).await;
            OK
        });
    });
    assert_passed(&summary);
    assert_eq!((summary.schedule.faults.len(), summary.unfired_fault_count), (TRIGGER_COUNT as usize, 0));
}

#[test]
fn each_trigger_expects_its_own_host_occurrence_and_window() {
    let list_unmet = |set_up: &dyn Fn(&mut Sim)| {
        let summary = run_hosts(|sim| {
            sim.schedule_fault_after(Trigger::marker("step"), ms(1), Fault::isolate("fast", ms(1)));
            set_up(sim);
        });
        summary.expectations.list_unmet()
    };
    let step = || Trigger::marker("step");
    for (trigger, expected_count) in [
        (step().host("slow").occurrence(4), 0),
        (step().host("client"), 1),
        (step().host("fast").occurrence(1000), 1),
        (step().host("slow").occurrence(5), 1),
        (Trigger { deadline: Some(ms(5)), ..step() }, 1),
    ] {
        let unmet = list_unmet(&|sim| {
            for trigger in [step().host("fast"), trigger.clone()] {
                sim.schedule_fault_after(trigger, ms(0), Fault::isolate("fast", ms(1)));
            }
        });
        assert_eq!(unmet.len(), expected_count, "{unmet:?}");
        assert!(unmet.iter().all(|message| message.contains("no seed had the marker \"step\"")), "{unmet:?}");
    }
    for (window, expected_count) in [(ms(11)..=ms(19), 1), (ms(11)..=ms(21), 0)] {
        let unmet = list_unmet(&|sim| {
            let profile = FaultProfile::new("client").only([relaysim_model::FaultType::Loss]);
            sim.generate_faults(profile.window(window.clone()).trigger(step()));
        });
        assert_eq!(unmet.len(), expected_count, "{unmet:?}");
    }
}

#[test]
fn trigger_that_varies_by_seed_is_one_expectation() {
    let [mut expectations, other] = [("slow", 9), ("fast", 1)].map(|(host, occurrence)| {
        let trigger = Trigger::marker("step").host(host).occurrence(occurrence);
        run_hosts(|sim| sim.schedule_fault_after(trigger, ms(0), Fault::isolate("fast", ms(1)))).expectations
    });
    assert_eq!(expectations.list_unmet().len(), 2);
    expectations.add_run(&other);
    assert_eq!(expectations.list_unmet(), [""; 0]);
}
