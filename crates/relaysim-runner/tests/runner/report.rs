use crate::sample::{create_bundle, create_log_line, create_record, create_summary};
use relaysim_format::{
    Checkpoint, EventKind, Failure, FailureKind, Fault, HostId, RunResult, ScheduledFault, TraceEvent, TraceHash,
};
use relaysim_runner::*;

#[test]
fn a_failure_shows_its_origin_faults_and_replay_command() {
    let bundle = create_bundle();
    let expected = "\
FAIL reconnect_after_restart seed 18446744073709551615 at 212.481s (event 47,113,902)
  error[real_clock]: std::time::Instant::now() read the host clock
    --> src/pacer.rs:88, host edge-3 (incarnation 2), task spawned at src/relay.rs:141
  help: use tokio::time::Instant
  last faults: 209.000s restart edge-3 (down 2s 100ms) [active]; 207.000s loss 20% on edge-3 for 10s [active]
  replay: relaysim replay 'my failures/$1.bundle'";
    assert_eq!(render_failure(&bundle.spec, &bundle.summary, Some("my failures/$1.bundle")), expected);
}

#[test]
fn an_active_fault_is_listed_after_later_faults_have_ended() {
    let mut bundle = create_bundle();
    let summary = &mut bundle.summary;
    summary.trace.lifecycle_records.truncate(1);
    for fault_index in 2..8 {
        summary.schedule.faults.push(summary.schedule.faults[0].clone());
        for kind in [EventKind::FaultStart { fault_index }, EventKind::FaultEnd { fault_index }] {
            summary.trace.lifecycle_records.push((20, create_record(208_000 + u64::from(fault_index), kind)));
        }
    }
    let report = render_failure(&bundle.spec, &bundle.summary, None);
    let expected = "; 208.005s restart edge-3 (down 2s 100ms); 207.000s loss 20% on edge-3 for 10s [active]";
    assert!(report.ends_with(expected), "{report}");
}

#[test]
fn an_active_fault_is_listed_after_its_start_event_was_discarded() {
    let mut bundle = create_bundle();
    let expected = render_failure(&bundle.spec, &bundle.summary, None);
    bundle.summary.trace.lifecycle_records.remove(0);
    assert_eq!(render_failure(&bundle.spec, &bundle.summary, None), expected);
}

#[test]
fn text_from_a_run_cannot_control_the_terminal() {
    let mut bundle = create_bundle();
    bundle.summary.result = RunResult::Failed(Failure::new(FailureKind::Panic, "\x1b[2J\r\nPASS").into());
    let report = render_failure(&bundle.spec, &bundle.summary, None);
    assert!(report.contains("error[panic]: \\u{1b}[2J\\r\n    PASS\n"), "{report}");
    assert_eq!(render_log_line(&create_log_line("\x1b[32mINFO\x1b[0m a\rb")), "[   1.500s edge-3] INFO a\\rb");
}

#[test]
fn equal_hashes_with_different_results_diverge() {
    let mut actual = create_summary();
    assert_eq!(describe_divergence(&create_summary(), &actual), None);
    actual.result = RunResult::Passed;
    assert!(describe_divergence(&create_summary(), &actual).unwrap().ends_with("events, passed"));
}

#[test]
fn a_divergence_in_the_retained_events_shows_both_sides() {
    let mut actual = create_summary();
    actual.trace_hash = TraceHash(1);
    actual.trace.final_records[2] = create_record(2, EventKind::ProcessExit { incarnation: 1 });
    let description = describe_divergence(&create_summary(), &actual).unwrap();
    let lines: Vec<_> = description.lines().collect();
    assert_eq!(lines[2], "first differing event: 2");
    assert!(lines[3].contains("timer") && lines[4].contains("process_exit"), "{description}");
}

#[test]
fn an_earlier_divergence_is_bounded_by_checkpoints() {
    let [expected, actual] = [[1, 2, 3, 4], [1, 2, 8, 9]].map(|hashes| {
        let mut summary = create_summary();
        summary.trace_hash = TraceHash(hashes[3]);
        summary.trace.final_start_index = 5_000;
        let create_checkpoint = |(index, hash): (u64, u128)| Checkpoint {
            event_count: index * 1_000,
            time_ns: index * 1_000,
            hash: TraceHash(hash),
        };
        summary.trace.checkpoints = (1..).zip(hashes).map(create_checkpoint).collect();
        summary
    });
    let description = describe_divergence(&expected, &actual).unwrap();
    assert!(description.ends_with("between event 2,000 (at 0.000002s) and event 3,000"), "{description}");
}

/// viewer-0 fails. Its packets come from origin-0 through relay-0 and edge-0, and the others have had many faults since.
#[test]
fn last_restart_of_a_distant_host_is_listed() {
    let mut bundle = create_bundle();
    let summary = &mut bundle.summary;
    summary.result = Failure::new(FailureKind::Error, "viewer-0 has stalled").into();
    summary.names.hosts = ["viewer-0", "edge-0", "relay-0", "origin-0"].map(String::from).into();
    summary.trace.final_records = Vec::from_iter((0..3).map(|host| {
        let kind =
            EventKind::Delivery { incarnation: 1, send_index: 0, source_host: HostId(host + 1), scheduled_ns: 0 };
        TraceEvent { time_ns: 0, host: HostId(host), kind }.encode()
    }));
    let duration = std::time::Duration::from_millis(1);
    for later_fault_count in [10, 200] {
        let hosts = bundle.summary.names.hosts.clone();
        let later_faults =
            hosts.iter().cycle().take(later_fault_count).map(|host| Fault::isolate(host.as_str(), duration));
        let summary = &mut bundle.summary;
        (summary.schedule.faults, summary.trace.lifecycle_records) = Default::default();
        for (fault_index, fault) in (0..).zip([Fault::power_loss("origin-0", duration)].into_iter().chain(later_faults))
        {
            summary.schedule.faults.push(ScheduledFault { at: duration * fault_index, fault, trigger: None });
            for kind in [EventKind::FaultStart { fault_index }, EventKind::FaultEnd { fault_index }] {
                summary.trace.lifecycle_records.push((0, create_record(fault_index.into(), kind)));
            }
        }
        let (expected, report) =
            (summary.schedule.faults[0].fault.to_string(), render_failure(&bundle.spec, summary, None));
        assert!(report.contains(&expected), "{report}");
    }
}
