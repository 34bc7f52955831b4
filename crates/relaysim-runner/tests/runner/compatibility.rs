//! Files of release 0.1.0, which every later release must read. Add samples for a new version; never edit these.
//!
//! The bundle is from a campaign with the schedule. In the export, a short text replaces the build.

use relaysim_format::*;
use relaysim_runner::{open_build, read_bundle, read_schedule};
use std::path::{Path, PathBuf};
use std::time::Duration;

const EXPORTED_BUILD: &[u8] = b"placeholder build\n";
const DEPLOYMENT_SCHEDULE: &str = include_str!("samples/deployment-faults-1.toml");

pub fn get_sample_path(extension: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/runner/samples/every-fault-1").with_extension(extension)
}

fn create_expected_schedule() -> FaultSchedule {
    let (duration, delay) = (Duration::from_millis(500), Duration::from_millis(30));
    let timed_faults = [
        Fault::restart("server", duration),
        Fault::stop_with_signal("server", Signal::Sigint, duration),
        Fault {
            kind: FaultKind::Signal { signal: Signal::Sighup, is_fatal: false },
            ..Fault::signal("server", Signal::Sighup)
        },
        Fault::power_loss("server", duration),
        Fault::pause("server", duration),
        Fault::suspend("server", duration),
        Fault::clock_backward("server", Duration::from_hours(1), duration),
        Fault::clock_drift("server", -200, duration),
        Fault::loss("server", 0.25, duration),
        Fault::isolate("server", duration),
        Fault::partition("server", "client", duration),
        Fault::hold_one_way("server", "client", duration),
        Fault::delay("server", delay, duration),
        Fault::nat_rebind("client", duration),
        Fault::dns_failure("client", duration),
        Fault::dns_delay("client", delay, duration),
    ];
    let marker_trigger = Trigger {
        delay: Duration::from_millis(5),
        deadline: Some(Duration::from_mins(1)),
        ..Trigger::marker("request").host("cli*").occurrence(2)
    };
    let faults = timed_faults.into_iter().map(|fault| (fault, None)).chain([
        (Fault::restart("server", duration), Some(marker_trigger)),
        (Fault::isolate("server", duration), Some(Trigger::log("reconnect started"))),
    ]);
    let start_times = (1..).map(Duration::from_secs);
    FaultSchedule {
        faults: start_times.zip(faults).map(|(at, (fault, trigger))| ScheduledFault { at, fault, trigger }).collect(),
    }
}

#[test]
fn schedule_has_every_fault_kind_and_both_triggers() {
    let (mut schedule, _) = read_schedule(&get_sample_path("toml")).unwrap();
    assert_eq!(schedule, create_expected_schedule());
    schedule.faults.extend(parse_schedule(DEPLOYMENT_SCHEDULE).unwrap().faults);
    schedule.faults.extend(parse_schedule(include_str!("samples/disk-faults-1.toml")).unwrap().faults);
    schedule.faults.extend(parse_schedule(include_str!("samples/cpu-faults-1.toml")).unwrap().faults);
    for fault_type in FaultType::ALL {
        let is_present = schedule.faults.iter().any(|entry| FaultType::from(&entry.fault.kind) == *fault_type);
        assert!(is_present, "no sample has the fault type {fault_type:?}");
    }
}

#[test]
fn deployment_faults_keep_their_text_and_their_descriptions() {
    let schedule = parse_schedule(DEPLOYMENT_SCHEDULE).unwrap();
    assert_eq!(format_schedule(&schedule), DEPLOYMENT_SCHEDULE);
    assert_eq!(serde_json::from_value::<FaultSchedule>(serde_json::json!(schedule)).unwrap(), schedule);
    let expected_descriptions = [
        "link client <-> !client (latency 5ms to 9ms, jitter 2ms, 1.5 Mbit/s, MTU 1280, no fragments, loss 1%, \
         burst loss 50%, reorder 2%, duplicate 3%, corruption 4%) for 1s, only udp, only flow_fraction(0.25)",
        "bandwidth 0.064 Mbit/s on server for 1s",
        "address change of client (down 1s)",
        "send errors on server for the rest of the run, only existing_flows",
        "reset of the connections of server",
    ];
    assert_eq!(Vec::from_iter(schedule.faults.iter().map(|entry| entry.fault.to_string())), expected_descriptions);
}

#[test]
fn bundle_has_its_inputs_outcome_log_and_every_event() {
    let Bundle { spec, summary, log_tail, divergent_summary, .. } = read_bundle(&get_sample_path("bundle")).unwrap();
    let (parameters, schedule) = ([("request_count".into(), "20".into())].into(), create_expected_schedule());
    assert_eq!((&summary.schedule, summary.unfired_fault_count), (&schedule, 1));
    assert_eq!(
        spec,
        RunSpec {
            test: "echo_replies".into(),
            seed: u64::MAX,
            parameters,
            schedule: Some(schedule),
            ..RunSpec::default()
        }
    );
    let RunResult::Failed(failure) = &summary.result else { panic!("expected a failure: {:?}", summary.result) };
    assert_eq!((failure.kind, failure.message.as_str()), (FailureKind::Panic, "a reply is missing"));
    assert_eq!(failure.location.as_deref(), Some("tests/sim.rs:20"));
    assert_eq!(failure.task.as_ref().unwrap().host, "client");
    assert_eq!(summary.trace_hash.to_string(), "26c7e7489bb4d5edf134f0e9bff072fe");
    assert_eq!(summary.markers, [("request".into(), 20)].into());
    assert_eq!(summary.names.hosts, ["server", "client"]);
    assert_eq!(log_tail[0].text, "sent 20 requests");
    assert_eq!(divergent_summary, None);

    let TraceExcerpt { final_records, lifecycle_records, checkpoints, .. } = &summary.trace;
    let events = Vec::from_iter(final_records.iter().map(|record| record.decode().unwrap()));
    assert_eq!(Vec::from_iter(events.iter().map(|event| event.encode())), *final_records);
    let count_events = |name| events.iter().filter(|event| <&str>::from(event.kind) == name).count() as u64;
    let RunCounters { event_count, poll_count, delivery_count, drop_count, .. } = summary.counters;
    assert_eq!(events.len() as u64, event_count);
    let counts = ["poll", "delivery", "drop", "marker", "fault_start"].map(count_events);
    assert_eq!(counts, [poll_count, delivery_count, drop_count, 20, 17]);
    for send_index in events.iter().filter_map(|event| event.kind.get_send_index()) {
        assert!(matches!(events[send_index as usize].kind, EventKind::Send { .. }), "event {send_index}");
    }
    assert!(events.iter().any(|event| event.kind == EventKind::ClockDrift { ppm: -200 }));
    assert!(!lifecycle_records.is_empty() && !checkpoints.is_empty());
    assert!(lifecycle_records.iter().all(|(index, record)| final_records[*index as usize] == *record));
    assert!(
        checkpoints.iter().all(|checkpoint| events[checkpoint.event_count as usize - 1].time_ns == checkpoint.time_ns)
    );
}

#[test]
fn export_has_its_bundle_and_build() {
    let (path, build_id) = (get_sample_path("export"), BuildId::compute(EXPORTED_BUILD));
    assert_eq!(read_bundle(&path).unwrap(), Bundle { build_id, ..read_bundle(&get_sample_path("bundle")).unwrap() });
    assert_eq!(std::fs::read(open_build(&path, build_id).unwrap().path()).unwrap(), EXPORTED_BUILD);
}
