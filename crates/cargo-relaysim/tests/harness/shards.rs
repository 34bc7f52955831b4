//! Runs whose hosts are divided among forked processes.

use crate::fixture::{EXECUTABLE, create_request_with, execute_request};
use crate::replay::{BUNDLE_PATH, assert_replay, record_bundle, run_command, save_bundle};
use relaysim_format::protocol::{self, Frame, LogLine};
use relaysim_format::{
    BuildId, EventKind, EventWindow, FailureKind, FaultSchedule, RunRequest, RunResult, RunSpec, RunSummary,
    TraceRecord,
};
use relaysim_runner::{Cancellation, Executable, SeedExecution};
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeMap;
use std::fs;
use std::io::{BufReader, Read};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

fn create_sharded_request(test: &str, shard_count: usize, parameters: &[(&str, &str)]) -> RunRequest {
    let mut request = create_request_with(&format!("scenarios::shards::{test}"), parameters);
    request.spec.shard_count = shard_count.try_into().unwrap();
    request
}

fn create_traffic_request(shard_count: usize, parameters: &[(&str, &str)]) -> RunRequest {
    create_sharded_request("traffic", shard_count, parameters)
}

/// Sorts the lines of one time by host.
fn list_lines(lines: Vec<LogLine>) -> Vec<(u64, String, String)> {
    let mut lines = Vec::from_iter(lines.into_iter().map(|line| (line.time_ns, line.host, line.text)));
    assert!(lines.is_sorted_by_key(|line| line.0));
    lines.sort_by(|first, second| (first.0, &first.1).cmp(&(second.0, &second.1)));
    lines
}

#[test]
fn hash_and_output_are_equal_for_every_shard_count() {
    for seed in 0..3 {
        let [expected, others @ ..] = [1, 2, 3, 8].map(|shard_count| {
            let mut request = create_traffic_request(shard_count, &[]);
            request.spec.seed = seed;
            let execution = execute_request(&request);
            let RunSummary { result, trace_hash, end_time_ns, counters, .. } = execution.summary;
            (result, trace_hash, end_time_ns, counters.delivery_count, list_lines(execution.log_tail))
        });
        assert_eq!(expected.0, RunResult::Passed);
        others.into_iter().for_each(|actual| assert_eq!(actual, expected, "seed {seed}"));
    }
}

#[test]
fn every_kind_of_failure_has_the_hash_of_one_shard() {
    use FailureKind::*;
    for (action, expected_kind) in
        [("panic", Panic), ("real_clock", RealClock), ("abort", Crash), ("allocate", MemoryLimit), ("spin", Hang)]
    {
        let [expected, others @ ..] = [1, 3, 4].map(|shard_count| {
            let mut request = create_traffic_request(shard_count, &[("action", action)]);
            request.hang_timeout = Duration::from_millis(300);
            let execution = execute_request(&request);
            let (summary, failure) = (&execution.summary, execution.summary.get_failure().unwrap());
            assert_eq!(execution.log_tail.last().unwrap().text, format!("starting {action}"));
            (failure.kind, failure.task.clone(), summary.end_time_ns, summary.trace_hash)
        });
        assert_eq!(expected.0, expected_kind);
        others.into_iter().for_each(|actual| assert_eq!(actual, expected));
    }
}

#[test]
fn crash_after_the_last_client_does_not_count() {
    let expected = execute_request(&create_traffic_request(1, &[("action_ms", "100000")])).summary;
    // A timer fires in the tick after its deadline.
    for (offset_ms, is_counted) in [(0, true), (1, false)] {
        let action_ms = (expected.end_time_ns / 1_000_000 - 1 + offset_ms).to_string();
        let execution = execute_request(&create_traffic_request(8, &[("action", "abort"), ("action_ms", &action_ms)]));
        assert_eq!(execution.summary.get_failure().is_some(), is_counted);
        assert_eq!(execution.log_tail.iter().any(|line| line.text == "starting abort"), is_counted);
        assert_eq!(execution.summary.trace_hash == expected.trace_hash, !is_counted);
    }
}

#[test]
fn panic_counts_if_its_hook_waits_at_the_last_tick() {
    for (panic_ms, hook_ms, is_counted) in [("20", "1000", true), ("95", "8", true), ("103", "1000", false)] {
        let [one, two] = [1, 2].map(|count| {
            let parameters = [("panic_ms", panic_ms), ("hook_ms", hook_ms)];
            let summary = execute_request(&create_sharded_request("waiting_panic_hook", count, &parameters)).summary;
            (summary.result, summary.end_time_ns, summary.trace_hash)
        });
        assert_eq!(matches!(one.0, RunResult::Failed(_)), is_counted, "panic at {panic_ms} ms");
        assert_eq!(two, one, "panic at {panic_ms} ms");
    }
}

#[test]
fn counter_of_the_test_is_a_usage_error_instead_of_a_pass() {
    let [one, two] = [1, 2].map(|count| execute_request(&create_sharded_request("two_leaders", count, &[])).summary);
    assert_eq!(one.get_failure().unwrap().message, "\"two leaders\"");
    assert!(
        matches!(&two.result, RunResult::UsageError(message) if message.contains("different shards")),
        "{:?}",
        two.result
    );
}

#[test]
fn monitor_finds_the_second_leader_and_a_filter_cannot_share_state() {
    let execute = |count, hosts| {
        let summary =
            execute_request(&create_sharded_request("monitored_leaders", count, &[("filtered_hosts", hosts)])).summary;
        (summary.result, summary.trace_hash)
    };
    let one = execute(1, "node-1");
    assert!(matches!(&one.0, RunResult::Failed(failure) if failure.message == "one leader: two leaders"), "{one:?}");
    assert_eq!(execute(2, "node-1"), one);
    let (directory, _) = record_bundle(create_sharded_request("monitored_leaders", 2, &[("filtered_hosts", "node-1")]));
    let text = run_command(&directory, &["explain", BUNDLE_PATH], 0);
    let last_step = text.lines().rfind(|line| line.starts_with('*')).unwrap();
    assert!(["2.001s", "node-1", "poll"].iter().all(|word| last_step.contains(word)), "{text}");
    let (result, _) = execute(2, "*");
    assert!(matches!(&result, RunResult::UsageError(message) if message.contains("different shards")), "{result:?}");
}

#[test]
fn modified_static_of_the_test_ends_the_run_in_that_tick() {
    for (write_ms, neighbor_count) in [(20, "0"), (20, "6"), (100, "0"), (100, "6"), (101, "6")] {
        let [expected, others @ ..] = [1, 2, 3].map(|count| {
            let parameters = [("write_ms", &*write_ms.to_string()), ("neighbor_count", neighbor_count)];
            let summary = execute_request(&create_sharded_request("undeclared_static", count, &parameters)).summary;
            (summary.end_time_ns / 1_000_000, summary.get_failure().map(|failure| failure.kind), summary.trace_hash)
        });
        assert_eq!(
            (expected.0, expected.1),
            (101.min(write_ms + 1), (write_ms <= 100).then_some(FailureKind::SharedStatic))
        );
        assert_eq!(others, [expected; 2], "{write_ms} ms, {neighbor_count} neighbors");
    }
}

#[test]
fn event_has_one_name_for_every_shard_count() {
    let [expected, actual] = [1, 3].map(|count| {
        let (directory, _) = record_bundle(create_traffic_request(count, &[]));
        let text = run_command(&directory, &["trace", BUNDLE_PATH, "--names", "--type=send", "--format=json"], 0);
        let entries = text.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok());
        let hashes =
            BTreeMap::from_iter(entries.map(|entry| (entry["name"].to_string(), entry["payload_hash"].clone())));
        let text = run_command(&directory, &["trace", BUNDLE_PATH, "--names", "--host=actor", "--since=1ms"], 0);
        assert!(text.lines().any(|line| line.starts_with("0.301s/actor/1 ") && line.contains(" poll ")), "{text}");
        let text = run_command(&directory, &["replay", BUNDLE_PATH, "--debug", "--at-event=0.301s/actor/9"], 2);
        assert!(text.contains("the run has no event 0.301s/actor/9"), "{text}");
        hashes
    });
    assert!(expected.len() > 300 && actual == expected);
}

#[test]
fn hang_in_a_poll_that_is_too_short_to_interrupt_is_no_mismatch() {
    let mut request = create_traffic_request(3, &[("action", "long_poll")]);
    request.hang_timeout = Duration::from_millis(50);
    let (directory, mut bundle) = record_bundle(request);
    // Emulates a much faster machine.
    bundle.spec.parameters.insert("action".into(), "fast_poll".into());
    save_bundle(&directory, &bundle);
    assert_replay(&directory, &[], 0, &["error[hang]", "replay matched the record", "is a finite poll"]);
    run_command(&directory, &["trace", BUNDLE_PATH], 0);
}

#[test]
fn streamed_events_are_those_of_the_summary_and_refer_to_their_causes() {
    let mut request = create_traffic_request(3, &[]);
    (request.capture.events, request.capture.checkpoints) = (Some(EventWindow::default()), true);
    let (mut records, mut checkpoints) = (Vec::<TraceRecord>::new(), Vec::new());
    let execution = EXECUTABLE.execute_streaming(&request, &Cancellation::new(), |frame| match frame {
        Frame::Event(event) => {
            assert_eq!(event.index, records.len() as u64);
            records.push(event.record);
        }
        Frame::Log(line) => assert_eq!(line.event_count, records.len() as u64, "{line:?}"),
        Frame::Checkpoint(checkpoint) => checkpoints.push(*checkpoint),
        _ => {}
    });
    let summary = execution.unwrap().summary;
    assert!(summary == execute_request(&create_traffic_request(3, &[])).summary);
    assert!(records == summary.trace.final_records);
    assert!(summary.trace.checkpoints.len() > 100);
    assert!(summary.trace.checkpoints.iter().all(|checkpoint| checkpoints.contains(checkpoint)));

    let events = Vec::from_iter(records.iter().map(|record| record.decode().unwrap()));
    for event in &events {
        if let EventKind::Delivery { send_index, source_host, .. } = event.kind {
            let send = events[send_index as usize];
            assert!(matches!(send.kind, EventKind::Send { .. }) && send.host == source_host, "{event:?}: {send:?}");
        } else if let EventKind::Poll { cause_index, .. } = event.kind {
            assert_eq!(events[cause_index as usize].host, event.host, "{event:?}");
        }
    }
}

/// Starts the run, and returns it with the processes of its shards. It cannot end before its output is read.
fn spawn_run(request: &RunRequest) -> (Child, Vec<Pid>) {
    let mut command = Command::new(EXECUTABLE.path());
    command.arg(protocol::RUN_ARGUMENT).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    protocol::write_request(&mut child.stdin.take().unwrap(), request).unwrap();
    loop {
        let threads = fs::read_dir(format!("/proc/{}/task", child.id())).unwrap();
        let ids: String =
            threads.map(|thread| fs::read_to_string(thread.unwrap().path().join("children")).unwrap()).collect();
        let shards = Vec::from_iter(ids.split_whitespace().map(|id| Pid::from_raw(id.parse().unwrap()).unwrap()));
        if shards.len() == request.spec.shard_count.get() {
            return (child, shards);
        }
        assert!(child.try_wait().unwrap().is_none(), "the run ended before it had its shards");
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn is_running(process: &Pid) -> bool {
    fs::read_to_string(format!("/proc/{process}/status")).is_ok_and(|status| !status.contains("\nState:\tZ"))
}

#[test]
fn addresses_are_equal_on_one_core_with_paused_shards_and_with_logs() {
    let mut request = create_traffic_request(4, &[("sends_addresses", "true"), ("request_count", "400")]);
    let expected = execute_request(&request).summary;
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let allowed_cpus = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap();
    let runner = format!("taskset --cpu-list {}", allowed_cpus.rsplit(['-', ',']).next().unwrap().trim());
    let executable = Executable::new(EXECUTABLE.path()).with_runner(Some(runner.parse().unwrap()));
    assert!(executable.execute(&request, &Cancellation::new()).unwrap().summary == expected);

    (request.capture.events, request.capture.log_filter) = (Some(EventWindow::default()), "info".parse().unwrap());
    let (mut child, shards) = spawn_run(&request);
    let (mut reader, mut buffer) = (BufReader::new(child.stdout.take().unwrap()), Vec::new());
    protocol::read_preamble(&mut reader).unwrap();
    // The supervisor reaps no shard while it has output left to write.
    for &shard in shards.iter().cycle().take(20) {
        kill_process(shard, Signal::STOP).unwrap();
        std::thread::sleep(Duration::from_millis(3));
        kill_process(shard, Signal::CONT).unwrap();
    }
    loop {
        if let Frame::Summary(summary) = Frame::read_from(&mut reader, &mut buffer).unwrap() {
            break assert!(*summary == expected);
        }
    }
    assert!(child.wait().unwrap().success());
}

#[test]
fn killed_process_voids_the_attempt_and_leaves_no_shard() {
    for kills_supervisor in [false, true] {
        let (mut child, shards) = spawn_run(&create_traffic_request(3, &[("action", "spin")]));
        kill_process(if kills_supervisor { Pid::from_child(&child) } else { shards[1] }, Signal::KILL).unwrap();
        assert!(relaysim_runner::read_summary(child.stdout.take().unwrap(), |_| {}).is_err());
        // Every shard holds this pipe until it ends.
        let mut errors = String::new();
        child.stderr.take().unwrap().read_to_string(&mut errors).unwrap();
        assert_eq!(errors.contains("shard 1 ended without a result"), !kills_supervisor, "{errors}");
        assert!(!child.wait().unwrap().success());
        assert!(kills_supervisor || !shards.iter().any(is_running));
    }
}

#[test]
fn debugging_commands_use_the_recorded_shard_count() {
    let parameters =
        [("action", "panic"), ("action_ms", "9000"), ("sends_addresses", "true"), ("request_count", "400")];
    let (directory, bundle) = record_bundle(create_traffic_request(4, &parameters));
    assert!(bundle.summary.trace.final_start_index > 0);
    let expected = format!("replay matched the record: trace hash {}", bundle.summary.trace_hash);
    assert_replay(&directory, &["--log", "info"], 0, &["request length=", "expected panic", &expected]);
    for (arguments, expected) in [
        (&["trace", BUNDLE_PATH, "--host", "server-1"][..], "process_exit"),
        (&["trace", BUNDLE_PATH, "--last", "50ms"], "starting panic"),
        (&["explain", BUNDLE_PATH], "actor"),
        (&["tasks", BUNDLE_PATH, "--at-time", "1s"], "client-4"),
        (&["shrink", BUNDLE_PATH, "--output", "schedule.toml"], "Kept 0 of 2 faults"),
    ] {
        let text = run_command(&directory, arguments, 0);
        assert!(text.contains(expected), "{expected:?} is not in the output of {arguments:?}:\n{text}");
    }
}

#[test]
fn campaign_compares_its_first_seed_with_one_shard() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let run_campaign = |test: &str, options: &str, expected_code| {
        let (test, path) = (format!("scenarios::shards::{test}"), EXECUTABLE.path().to_str().unwrap());
        let arguments = ["run", &test, "--executable", path, "--seeds", "7..9", "--shards", "2"];
        run_command(&directory, &[&arguments[..], &Vec::from_iter(options.split_whitespace())].concat(), expected_code)
    };
    let text = run_campaign("traffic", "--message-format json", 0);
    assert!(text.matches("\"shard_count\":2").count() == 2 && !text.contains("one shard"), "{text}");
    let text = run_campaign("traffic", "--parameter sends_addresses=true --verify all", 0);
    assert!(text.contains("another trace hash on one shard") && text.contains("  seed 7\n"), "{text}");
    assert!(text.contains("  lookahead: 8ms, limited by the link from "), "{text}");
    let text = run_campaign("fails_on_one_shard", "", 3);
    assert!(text.contains("passes with 2 shards, but fails") && text.contains("1 passed, 1 failed"), "{text}");
    run_campaign("fails_on_one_shard", "--verify 0% --fresh", 0);
    assert!(run_campaign("two_leaders", "", 2).contains("different shards"));
}

#[test]
fn probe_assigns_the_hosts_of_a_seed_and_its_bundle_records_that() {
    let parameters = [("request_count", "2000"), ("sends_addresses", "true")];
    let request = create_traffic_request(4, &parameters);
    let execute_seed = |request: &RunRequest| {
        let execution = EXECUTABLE.execute_seed(request, &Cancellation::new()).unwrap();
        SeedExecution::new(BuildId::compute(b""), None, request.spec.clone(), execution, "worker").unwrap()
    };
    let SeedExecution { outcome, bundle } = execute_seed(&request);
    let shards = outcome.shard_profile.unwrap().shards;
    assert!(shards.len() == 4 && shards.iter().all(|shard| !shard.sampled_phase_ns[..2].contains(&0)), "{shards:?}");
    assert_eq!(execute_request(&RunRequest::new(bundle.create_replay_spec())).summary, bundle.summary);
    assert_ne!(
        execute_request(&request).summary.trace_hash,
        bundle.summary.trace_hash,
        "addresses depend on the assignment"
    );

    let schedule = Some(FaultSchedule { faults: bundle.summary.schedule.faults[..1].to_vec() });
    let other = execute_seed(&RunRequest::new(RunSpec { schedule, ..request.spec.clone() }));
    assert_eq!(other.bundle.spec.shard_assignment, bundle.spec.shard_assignment);
}

#[test]
fn seed_whose_end_was_mispredicted_runs_again() {
    let mut request = create_sharded_request("early_client", 2, &[]);
    let expected = execute_request(&request).summary;
    assert_eq!(expected.result, RunResult::Passed);
    let actual = EXECUTABLE.execute_seed(&request, &Cancellation::new()).unwrap().summary;
    assert_eq!(actual, expected);
    request.capture.predicts_end = true;
    assert_eq!(
        execute_request(&request).summary.result,
        RunResult::UsageError(RunResult::MISPREDICTED_END_MESSAGE.into())
    );
}

/// The last shard has the poll. Its tick also has a restart in an earlier shard, which the trace of the hang lacks.
#[test]
fn long_poll_that_a_first_attempt_takes_for_a_hang_is_no_mismatch() {
    let mut request = create_traffic_request(5, &[("action", "long_poll"), ("action_ms", "99")]);
    request.hang_timeout = RunRequest::SINGLE_ATTEMPT_HANG_TIMEOUT;
    let complete = execute_request(&request).summary;
    request.hang_timeout = Duration::from_millis(20);
    let hang = execute_request(&request).summary;
    assert_eq!((&complete.result, hang.get_failure().unwrap().kind), (&RunResult::Passed, FailureKind::Hang));
    assert!(!relaysim_runner::has_divergent_hang(&hang, &complete));
    request.spec.seed = 1;
    assert!(relaysim_runner::has_divergent_hang(&execute_request(&request).summary, &complete));
}

#[test]
#[ignore = "needs gdb, qemu-user"]
fn run_that_depends_on_addresses_replays_under_an_emulator_and_stops_in_a_debugger() {
    let (directory, bundle) =
        record_bundle(create_traffic_request(4, &[("action", "panic"), ("sends_addresses", "true")]));
    let expected = format!("replay matched the record: trace hash {}", bundle.summary.trace_hash);
    #[cfg(target_arch = "x86_64")]
    assert_replay(&directory, &["--runner", "qemu-x86_64 -cpu Haswell"], 0, &[&expected]);
    // Only the failing poll reaches that line.
    let source = include_str!("../fixtures/harness/tests/scenarios/shards.rs");
    let line = 1 + source.lines().position(|line| line.contains("expected panic")).unwrap();
    let debugger = format!("gdb --batch --nx -ex 'tbreak scenarios/shards.rs:{line}' -ex continue -ex continue");
    assert_replay(
        &directory,
        &["--debug", "--debugger", &debugger],
        0,
        &["relaysim_breakpoint", "breakpoint 3", &expected],
    );
}
