use super::{RECORDING, read_trace, run_subcommand};
use serde_json::Value;

fn read_tasks(bundle: &str, arguments: &[&str]) -> Vec<Value> {
    let output = run_subcommand("tasks", bundle, &[&["--format=json"], arguments].concat());
    output.assert_exit_code(0).stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn tasks_name_what_they_wait_for() {
    let cases = [
        ("udp", "10s", "a datagram on UDP port 7000"),
        ("accept", "10s", "a connection on TCP port 7100"),
        ("write", "10s", "a writable connection from TCP port * to 10.*:7100"),
        ("join", "10s", "the end of task * (tests/sim.rs:*)\n* waits for a channel, lock or other waker"),
        ("signal", "10s", "signal 1"),
        ("paused", "3s", "a timer at 3.001s"),
        ("paused", "3.001s", "the end of its host's pause"),
        ("wrapped", "10s", "a datagram on UDP port 7001 or a timer at 20.001s"),
        ("wrapped", "0s", "a datagram on UDP port 7001 or a timer at 20.001s"),
        ("read", "4s", "a timer at 5.001s"),
        ("read", "10s", "data from 10.*:7100 on TCP port * or a timer at 65.*s"),
    ];
    for (host, time, waits) in cases {
        let output = run_subcommand("tasks", &RECORDING.waiting_bundle, &["--host", host, "--at-time", time]);
        let pattern = format!("{host} task * (tests/sim.rs:*), last polled at *, waits for {waits}\n");
        let actual = output.assert_exit_code(0).stdout;
        assert!(wildmatch::WildMatch::new(&pattern).matches(&actual), "at {time}: {actual}");
        assert_eq!(actual.lines().count(), pattern.lines().count(), "{actual}");
    }
    let output = run_subcommand("tasks", &RECORDING.waiting_bundle, &["--at-time=11s"]);
    output.assert_exit_code(2).assert_contains("--at-time 11.000s is after the end of the run at 10.000s");
}

#[test]
#[should_panic(expected = "KNOWN BUG dropped-wait:")]
fn task_does_not_wait_for_the_socket_of_a_dropped_future() {
    let output = run_subcommand("tasks", &RECORDING.waiting_bundle, &["--host=dropped"]);
    let text = output.assert_exit_code(0).assert_contains("a timer at 21.").stdout;
    assert!(!text.contains("UDP port 7002"), "KNOWN BUG dropped-wait: {text}");
}

#[test]
fn timeout_shows_waits_and_the_command_for_all_tasks() {
    let bundle = relaysim_runner::read_bundle(RECORDING.waiting_bundle.as_ref()).unwrap();
    let text = relaysim_runner::render_failure(&bundle.spec, &bundle.summary, Some("stall.bundle"));
    for expected in [", for a datagram on UDP port 7000\n", "all tasks: relaysim tasks stall.bundle\n"] {
        assert!(text.contains(expected), "{text}");
    }
}

#[test]
fn last_polls_agree_with_the_trace() {
    // The server is down at 20.55 s.
    for (time, task_count) in [("0s", 4), ("7.777s", 4), ("20.55s", 3)] {
        let polls = read_trace(&RECORDING.counter_bundle, &["--type=poll", "--until", time]);
        let tasks = read_tasks(&RECORDING.counter_bundle, &["--at-time", time]);
        assert_eq!(tasks.len(), task_count, "{tasks:?}");
        for task in tasks {
            let poll = polls.iter().rfind(|poll| poll["host"] == task["host"]).unwrap();
            assert_eq!(
                [&task["last_poll"]["index"], &task["last_poll"]["time_ns"]],
                [&poll["index"], &poll["time_ns"]]
            );
            assert_eq!(task["id"], poll["task"]);
        }
    }
}
