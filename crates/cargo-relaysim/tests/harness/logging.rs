use crate::environments::create_maps_request;
use crate::fixture::{create_request, create_request_with, execute_request};
use crate::replay::{BUNDLE_PATH, assert_replay, record_bundle, run_command};
use relaysim_format::{FailureKind, RunResult};
use relaysim_runner::Execution;

#[test]
fn replay_selects_levels_hosts_and_times_without_changing_the_hash() {
    let (directory, bundle) = record_bundle(create_maps_request());
    assert_eq!(bundle.log_tail, []);
    let options = ["replay", BUNDLE_PATH, "--log=debug", "--host=sec*", "--since=20ms", "--until=29ms"];
    let expected = format!(
        "[   0.020s second]  INFO session{{name=\"second\"}}: sim::scenarios::determinism: sending index=2\n\
         [   0.020s second] DEBUG session{{name=\"second\"}}: sim::scenarios::determinism: formatted text=xx\n\
         PASS {} seed {}\nreplay matched the record: trace hash {}\n",
        bundle.spec.test, bundle.spec.seed, bundle.summary.trace_hash,
    );
    assert_eq!(run_command(&directory, &options, 0), expected);
    for (filter, expected_count) in [("off", 0), ("info", 200), ("debug", 400), ("trace,side_effect=off", 600)] {
        let output = run_command(&directory, &["replay", BUNDLE_PATH, "--log", filter], 0);
        assert_eq!(output.lines().count(), expected_count + 2, "{filter}: {output}");
    }
}

#[test]
fn a_log_argument_that_changes_the_run_is_named() {
    let (directory, _) = record_bundle(create_maps_request());
    let mut lines = include_str!("../fixtures/harness/tests/scenarios/determinism.rs").lines();
    let line_number = lines.position(|line| line.contains("\"side_effect\"")).unwrap() + 1;
    let expected = format!("the log statement at tests/scenarios/determinism.rs:{line_number} change the run");
    assert_replay(&directory, &["--log=trace"], 0, &[&expected, "replay matched the record"]);
    let output = run_command(&directory, &["trace", BUNDLE_PATH, "--log=trace"], 3);
    assert!(output.contains("a replay without events and logs matches"), "{output}");

    let mut request = create_maps_request();
    request.spec.shard_count = 2.try_into().unwrap();
    assert_replay(&record_bundle(request).0, &["--log=trace"], 0, &[&expected, "replay matched the record"]);
}

pub fn list_lines<'a>(execution: &'a Execution, host: &str) -> Vec<&'a str> {
    execution.log_tail.iter().filter(|line| line.host == host).map(|line| line.text.as_str()).collect()
}

#[test]
fn each_subscriber_and_logger_receives_only_the_enabled_events_of_its_host() {
    for has_watchers in [false, true] {
        let parameters = [("has_watchers", &*has_watchers.to_string())];
        let execution = execute_request(&create_request_with("scenarios::logging::consumers", &parameters));
        assert_eq!(execution.summary.result, RunResult::Passed);
        let incarnation_count = 1 + usize::from(has_watchers);
        assert_eq!(list_lines(&execution, "none"), [""; 0]);
        assert_eq!(list_lines(&execution, "scoped"), ["scoped tracing warning"]);
        assert_eq!(list_lines(&execution, "future"), ["future tracing warning"]);
        assert_eq!(list_lines(&execution, "logger"), ["logger log warning"].repeat(incarnation_count));
        let expected = ["global tracing warning", "global log warning"].repeat(incarnation_count);
        assert_eq!(list_lines(&execution, "global"), expected);
    }
}

#[test]
fn markers_and_replay_see_each_event_once_under_any_subscriber_or_logger() {
    let mut request = create_request_with("scenarios::logging::consumers", &[("has_watchers", "true")]);
    let expected = execute_request(&request).summary;
    assert_eq!(Vec::from_iter(expected.markers.values().copied()), [7; 3]);
    request.capture.log_filter = "debug".parse().unwrap();
    assert!(execute_request(&request).summary == expected);

    request.spec.parameters.clear();
    let execution = execute_request(&request);
    for host in ["none", "global", "scoped", "future", "logger"] {
        let expected = [
            format!(" WARN sim::scenarios::logging: {host} tracing warning"),
            format!(" WARN sim::scenarios::logging: {host} log warning"),
            format!("DEBUG sim::scenarios::logging: {host} tracing detail"),
            format!("DEBUG dynamic::{host}: {host} log detail"),
        ];
        assert_eq!(
            Vec::from_iter(list_lines(&execution, host).into_iter().filter(|line| line.contains(':'))),
            expected
        );
    }
}

#[test]
fn replay_prints_an_event_once_by_default_for_a_list_of_hosts() {
    let (directory, _) = record_bundle(create_request("scenarios::logging::consumers"));
    let output = run_command(&directory, &["replay", BUNDLE_PATH, "--host=none,global,s*,logger"], 0);
    for (host, expected) in [("none", 1), ("global", 1), ("scoped", 1), ("logger", 1), ("future", 0)] {
        for message in [format!("{host} tracing warning"), format!("{host} log warning")] {
            assert_eq!(output.matches(&message).count(), expected, "{message}: {output}");
        }
    }
}

#[test]
fn a_marker_does_not_format_a_message_a_second_time() {
    let execution = execute_request(&create_request("scenarios::logging::single_use_argument"));
    assert_eq!(list_lines(&execution, "client"), ["peers 1, 2"; 2]);
    assert_eq!((execution.summary.result, execution.summary.markers["peers 1, 2"]), (RunResult::Passed, 2));
}

#[test]
fn a_printed_line_has_the_spans_of_its_own_host() {
    for has_subscriber in ["false", "true"] {
        let mut request = create_request_with("scenarios::logging::spans", &[("has_subscriber", has_subscriber)]);
        request.capture.log_filter = "info".parse().unwrap();
        let expected = r#" INFO serve_session{id=7 state="open"}: encode_frame{index=3}: codec: encoded"#;
        assert_eq!(list_lines(&execute_request(&request), "client"), [expected]);
    }
}

#[test]
fn entropy_is_seeded_and_memory_is_limited_inside_and_after_log_arguments() {
    for exit in ["return", "panic", "await", "none"] {
        for (has_watchers, filter) in [("true", "off"), ("false", "info")] {
            let parameters = [("exit", exit), ("has_watchers", has_watchers)];
            let mut request = create_request_with("scenarios::logging::interrupted_arguments", &parameters);
            request.capture.log_filter = filter.parse().unwrap();
            let entropy_lines = [1, 2].map(|seed| {
                request.spec.seed = seed;
                let Execution { summary, log_tail, .. } = execute_request(&request);
                let kind = summary.get_failure().map(|failure| failure.kind);
                assert_eq!(kind, Some(FailureKind::MemoryLimit), "{parameters:?}");
                log_tail.into_iter().find(|line| line.text.starts_with("entropy")).unwrap().text
            });
            assert_ne!(entropy_lines[0], entropy_lines[1], "{parameters:?}");
        }
    }
}

/// Runs a scenario with the log `filter`, and asserts that the hash equals that of a run without logs.
#[track_caller]
fn execute_with_logs(scenario: &str, filter: &str) -> Execution {
    let mut request = create_request(&format!("scenarios::logging::{scenario}"));
    let expected = execute_request(&request).summary;
    request.capture.log_filter = filter.parse().unwrap();
    let execution = execute_request(&request);
    let get_kind = |summary: &relaysim_format::RunSummary| summary.get_failure().map(|failure| failure.kind);
    assert_eq!(
        (execution.summary.trace_hash, get_kind(&execution.summary)),
        (expected.trace_hash, get_kind(&expected))
    );
    execution
}

#[test]
fn a_printed_span_stays_disabled_for_its_host() {
    let expected = r#" INFO send_span_state{state="open"}: inner: state: sent"#;
    assert_eq!(list_lines(&execute_with_logs("disabled_spans", "info"), "client"), [expected]);
}

#[test]
fn printing_does_not_format_a_value_a_second_time() {
    let execution = execute_with_logs("single_use_fields", "info");
    assert_eq!(
        Vec::from_iter(list_lines(&execution, "client").into_iter().filter(|line| line.contains("WARN"))),
        [" WARN span{list=1, 2}: peers: 1, 2 list=1, 2 other=1, 2", " WARN span{list=1, 2}: peers: 1, 2"]
    );
}

#[test]
fn printing_does_not_overflow_the_stack_earlier() {
    assert_eq!(execute_with_logs("logging_recursion", "info").summary.get_failure().unwrap().message, "stack overflow");
}

#[test]
fn random_arguments_do_not_depend_on_the_other_printed_statements() {
    let [info, debug] = ["info", "debug"].map(|filter| {
        let execution = execute_with_logs("random_arguments", filter);
        Vec::from_iter(execution.log_tail.iter().filter_map(|line| Some(line.text.split_once("INFO")?.1.to_owned())))
    });
    assert_eq!(info, debug);
    assert_eq!(std::collections::BTreeSet::from_iter(info).len(), 8);
}

#[test]
fn an_event_does_not_continue_an_unterminated_line() {
    let execution = execute_with_logs("random_arguments", "info");
    assert_eq!(list_lines(&execution, "first").iter().filter(|line| line.starts_with(" INFO")).count(), 4);
}

#[test]
fn a_recorded_field_is_printed_after_its_host_has_formatted_it() {
    let execution = execute_with_logs("single_use_span_field", "info");
    assert!(execution.log_tail.iter().any(|line| line.text == " INFO span{list=1, 2}: peers: recorded"));
}

#[test]
fn a_statement_in_a_printed_argument_does_not_reach_the_host() {
    assert!(execute_with_logs("statement_in_an_argument", "debug").summary.get_failure().is_none());
}

#[test]
fn a_line_has_only_the_spans_of_its_thread() {
    let execution = execute_with_logs("spans_of_waiting_threads", "info");
    let mut expected = Vec::from_iter((1..=3).map(|i| format!(" INFO session{{index={i}}}: thread: in session {i}")));
    expected.push(" INFO task: in no span".into());
    expected.extend((1..=3).map(|index| format!(" INFO thread: after session {index}")));
    assert_eq!(list_lines(&execution, "client"), expected);
}

#[test]
#[should_panic(expected = "KNOWN BUG single-use-arguments:")]
fn printing_does_not_format_the_arguments_of_a_field_a_second_time() {
    let mut request = create_request("scenarios::logging::single_use_arguments");
    assert!(execute_request(&request).summary.get_failure().is_none());
    request.capture.log_filter = "info".parse().unwrap();
    let message = execute_request(&request).summary.get_failure().map(|failure| failure.message.clone());
    assert!(message.as_deref() != Some("the list is formatted once"), "KNOWN BUG single-use-arguments: {message:?}");
    assert_eq!(message, None);
}

#[test]
fn events_above_the_watch_level_reach_no_marker_even_if_they_are_printed() {
    let mut request = create_request("scenarios::logging::watch_level");
    let summary = execute_request(&request).summary;
    assert_eq!((summary.markers["frame"], summary.values["evaluation_count"].max), (2, 2.0));
    request.capture.log_filter = "debug".parse().unwrap();
    assert_eq!(execute_request(&request).summary.markers["frame"], 2);
}
