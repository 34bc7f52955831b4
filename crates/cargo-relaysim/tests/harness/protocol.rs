use crate::fixture::{EXECUTABLE, create_action_request, create_request, execute_request, find_action_location};
use relaysim_format::protocol::{self, Frame};
use relaysim_format::{Capture, EventKind, EventWindow, Failure, FailureKind, RunResult};
use relaysim_runner::{Cancellation, Execution, describe_divergence, has_divergent_hang};
use std::io::BufReader;
use std::process::{Command, Stdio};
use std::time::Duration;

fn get_failure(execution: &Execution) -> &Failure {
    match &execution.summary.result {
        RunResult::Failed(failure) => failure,
        result => panic!("expected a failure, found {result:?}"),
    }
}

#[test]
fn tests_have_libtest_names() {
    let names = EXECUTABLE.list_tests().unwrap();
    assert_eq!(names[..4], ["client_action", "large_heap", "nested::output", "process_state"]);
    let expected = format!("the build has no test `output`; its tests are: {}", names.join(", "));
    assert_eq!(execute_request(&create_request("output")).summary.result, RunResult::UsageError(expected));
}

#[test]
fn output_is_stamped_with_host_and_virtual_time() {
    let execution = execute_request(&create_request("nested::output"));
    assert_eq!(execution.summary.result, RunResult::Passed);
    let lines = execution.log_tail.iter().map(|line| (line.time_ns / 1_000_000, &*line.host, &*line.text));
    let expected = [
        (0, "", "setting up"),
        (10, "first", "one line"),
        (10, "first", "two"),
        (10, "first", &"€".repeat(5_462)),
        (10, "first", &"€".repeat(538)),
        (10, "first", "unterminated \u{fffd}"),
        (20, "second", "another host"),
        (20, "second", "last"),
    ];
    assert_eq!(lines.collect::<Vec<_>>(), expected);
}

#[test]
fn a_failure_names_the_line_in_the_test_and_keeps_the_log() {
    let cases = [
        ("panic", FailureKind::Panic),
        ("panic_in_std", FailureKind::Panic),
        ("real_clock", FailureKind::RealClock),
        ("real_socket", FailureKind::RealSocket),
        ("thread", FailureKind::UnmanagedThread),
        ("exit", FailureKind::ProcessExit),
        ("abort", FailureKind::Crash),
    ];
    for (action, kind) in cases {
        let execution = execute_request(&create_action_request(action));
        let failure = get_failure(&execution);
        assert_eq!((failure.kind, &failure.location), (kind, &Some(find_action_location(action))), "{action}");
        assert_eq!(failure.task.as_ref().unwrap().host, "client");
        assert_eq!(execution.summary.end_time_ns, 1_500_000_000);
        assert_eq!(execution.log_tail[0].text, format!("starting {action}"));
    }
}

#[test]
fn a_run_sees_its_declared_inputs_and_memory_limit_and_keeps_an_unterminated_line() {
    let execution = execute_request(&create_request("scenarios::determinism::declarations"));
    let lines: Vec<_> = execution.log_tail.iter().map(|line| &line.text).collect();
    assert_eq!(lines, ["port = 7000", "port = 7000", r#"[("CARGO_PKG_NAME", "harness-fixture")]"#]);
    assert!(get_failure(&execution).message.ends_with("the memory limit of 32 MiB"));
}

#[test]
fn a_stack_overflow_while_printing_keeps_the_log() {
    let execution = execute_request(&create_action_request("stack_overflow"));
    assert_eq!(get_failure(&execution).kind, FailureKind::Crash);
    assert!(execution.log_tail.last().unwrap().text.starts_with("depth "));
}

#[test]
fn a_hang_while_printing_gives_one_outcome_for_any_timeout() {
    let mut request = create_action_request("print_forever");
    let executions = [200, 210, 220, 230, 240, 250, 260, 270].map(|timeout_ms| {
        request.hang_timeout = Duration::from_millis(timeout_ms);
        execute_request(&request)
    });
    for execution in &executions {
        assert_eq!(get_failure(execution).kind, FailureKind::Hang);
        assert!(get_failure(execution).task.is_some());
        assert_eq!(describe_divergence(&executions[0].summary, &execution.summary), None);
    }
}

#[test]
fn a_loop_on_a_ready_channel_is_a_livelock_at_a_fixed_event() {
    let executions = [(); 2].map(|()| execute_request(&create_action_request("ready_channel")));
    let failure = get_failure(&executions[0]);
    assert_eq!((failure.kind, failure.task.as_ref().unwrap().host.as_str()), (FailureKind::Livelock, "client"));
    assert_eq!(executions[0].summary.counters, executions[1].summary.counters);
    assert_eq!(describe_divergence(&executions[0].summary, &executions[1].summary), None);
}

#[test]
fn capture_streams_the_trace_without_changing_it() {
    let mut request = create_request("process_state");
    let expected = execute_request(&request).summary;
    assert_eq!((&expected.result, expected.trace.final_start_index), (&RunResult::Passed, 0));

    request.capture =
        Capture { events: Some(EventWindow::default()), payloads: true, checkpoints: true, ..Capture::default() };
    let (mut records, mut payload_count, mut checkpoint_count) = (Vec::new(), 0, 0);
    let collect_frame = |frame: &Frame<'_>| match frame {
        Frame::Event(event) => {
            assert_eq!(event.index, records.len() as u64);
            records.push(event.record);
            payload_count += u32::from(event.attachment.starts_with(b"state 0x"));
        }
        Frame::Checkpoint(_) => checkpoint_count += 1,
        _ => {}
    };
    assert_eq!(EXECUTABLE.execute_streaming(&request, &Cancellation::new(), collect_frame).unwrap().summary, expected);
    assert_eq!(records, expected.trace.final_records);
    assert_eq!((payload_count, checkpoint_count), (200, expected.counters.event_count / 128));
}

#[test]
fn a_run_that_scans_its_heap_has_the_same_hash_with_capture_and_logging() {
    let mut request = create_request("large_heap");
    let expected = execute_request(&request);
    assert_eq!((&expected.summary.result, expected.log_tail.len()), (&RunResult::Passed, 0));

    let (events, log_filter) = (Some(EventWindow::default()), "debug".parse().unwrap());
    request.capture = Capture { events, payloads: true, checkpoints: true, log_filter, ..Capture::default() };
    let mut event_count = 0;
    let count_event = |frame: &Frame<'_>| event_count += u64::from(matches!(frame, Frame::Event(_)));
    let captured = EXECUTABLE.execute_streaming(&request, &Cancellation::new(), count_event).unwrap();
    assert_eq!(captured.summary.trace_hash, expected.summary.trace_hash);
    assert_eq!(event_count, expected.summary.counters.event_count);
    assert!(captured.log_tail.last().unwrap().text.contains("received"));
}

#[test]
fn a_capture_window_selects_events_and_keeps_definitions() {
    let mut request = create_request("process_state");
    request.capture.events = Some(EventWindow { indices: 100..120, ..EventWindow::default() });
    let (mut indices, mut host_names) = (Vec::new(), Vec::new());
    let collect_frame = |frame: &Frame<'_>| {
        let Frame::Event(event) = frame else { return };
        match event.record.decode().unwrap().kind {
            EventKind::HostDefined {} => host_names.push(event.attachment.to_vec()),
            EventKind::AddressDefined { .. } | EventKind::SiteDefined { .. } => {}
            _ => indices.push(event.index),
        }
        assert!(!event.attachment.starts_with(b"state 0x"), "payloads were not requested");
    };
    EXECUTABLE.execute_streaming(&request, &Cancellation::new(), collect_frame).unwrap();
    assert_eq!(indices, Vec::from_iter(100..120));
    assert_eq!(host_names, [b"server", b"client"]);
}

#[test]
fn a_saved_schedule_gives_the_same_hash() {
    let mut request = create_request("process_state");
    let expected = execute_request(&request).summary;
    let text = relaysim_format::format_schedule(&expected.schedule);
    request.spec.schedule = Some(relaysim_format::parse_schedule(&text).unwrap());
    assert_eq!(execute_request(&request).summary.trace_hash, expected.trace_hash);
    request.spec.schedule = Some(Default::default());
    assert_ne!(execute_request(&request).summary.trace_hash, expected.trace_hash);
}

#[test]
fn a_run_exits_when_its_runner_closes_the_output_pipe() {
    let mut request = create_action_request("spin");
    request.hang_timeout = Duration::from_secs(1_000_000);
    let mut command = Command::new("timeout");
    command.arg("120").arg(EXECUTABLE.path()).arg(protocol::RUN_ARGUMENT);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    protocol::write_request(&mut child.stdin.take().unwrap(), &request).unwrap();
    protocol::read_preamble(&mut BufReader::new(child.stdout.take().unwrap())).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(70));
}

#[test]
fn a_hang_diverges_only_if_it_is_no_prefix_of_the_other_execution() {
    let execute_seed = |seed, iteration_count: u64| {
        let mut request = create_request("scenarios::hangs::hang_by_seed");
        (request.spec.seed, request.hang_timeout) = (seed, Duration::from_millis(200));
        request.spec.parameters.insert("iteration_count".into(), iteration_count.to_string());
        execute_request(&request).summary
    };
    // The iterations imitate a slow machine: they add no event. Seed 5 passes, 15 panics, and 20 never ends.
    let endless = execute_seed(20, 0);
    for seed in [5, 15] {
        let (completed, interrupted) = (execute_seed(seed, 0), execute_seed(seed, u64::MAX));
        assert_eq!(interrupted.get_failure().unwrap().kind, FailureKind::Hang);
        assert!(!has_divergent_hang(&completed, &interrupted) && !has_divergent_hang(&interrupted, &completed));
        assert!(has_divergent_hang(&completed, &endless) && has_divergent_hang(&endless, &completed));
        assert!(has_divergent_hang(&interrupted, &endless));

        let mut shorter = completed.clone();
        shorter.counters.event_count = interrupted.counters.event_count - 1;
        assert!(has_divergent_hang(&shorter, &interrupted) && !has_divergent_hang(&shorter, &completed));
    }
}
