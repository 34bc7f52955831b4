//! The value of `samples/version-1.bundle`.

use relaysim_format::protocol::LogLine;
use relaysim_format::*;
use std::time::Duration;

pub fn create_schedule() -> FaultSchedule {
    parse_schedule(include_str!("samples/version-1.toml")).unwrap()
}

pub fn create_record(time_ms: u64, kind: EventKind) -> TraceRecord {
    TraceEvent { time_ns: Duration::from_millis(time_ms).as_nanos() as u64, host: HostId(0), kind }.encode()
}

pub fn create_summary() -> RunSummary {
    let mut failure = Failure::new(FailureKind::RealClock, "std::time::Instant::now() read the host clock")
        .with_help("use tokio::time::Instant");
    failure.location = Some("src/pacer.rs:88".into());
    failure.task = Some(TaskDescription {
        id: TaskId::new(3, 1),
        host: "edge-3".into(),
        incarnation: 2,
        spawn_location: "src/relay.rs:141".into(),
        waits: Vec::new(),
    });
    let mut summary = RunSummary::from_usage_error(String::new());
    summary.result = RunResult::Failed(failure.into());
    summary.trace_hash = TraceHash(u128::MAX - 1);
    summary.end_time_ns = 212_481_000_000;
    summary.counters.event_count = 47_113_902;
    summary.schedule = create_schedule();
    summary.names.hosts.push("edge-3".into());
    summary.trace.lifecycle_records = vec![
        (10, create_record(207_000, EventKind::FaultStart { fault_index: 1 })),
        (20, create_record(209_000, EventKind::FaultStart { fault_index: 0 })),
    ];
    summary.trace.final_records =
        (0..4).map(|index| create_record(index, EventKind::Timer { task: TaskId(u64::MAX) })).collect();
    summary
}

pub fn create_log_line(text: &str) -> LogLine {
    LogLine { time_ns: 1_500_000_000, event_count: 7, host: "edge-3".into(), text: text.into() }
}

pub fn create_bundle() -> Bundle {
    Bundle {
        description: None,
        build_id: BuildId::compute(b"build"),
        spec: RunSpec {
            test: "reconnect_after_restart".into(),
            seed: u64::MAX,
            parameters: [("session_count".into(), "50".into())].into(),
            schedule: Some(create_schedule()),
            ..RunSpec::default()
        },
        summary: create_summary(),
        log_tail: vec![create_log_line("reconnecting")],
        divergent_summary: None,
    }
}
