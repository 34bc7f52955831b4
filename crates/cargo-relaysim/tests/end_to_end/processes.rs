//! Verdicts of processes that panic, block, exit or lose power. A test's name states its expected verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use serde_json::Value;

use crate::fixture::{Project, format_package};
use relaysim_shared_fixture::share_fixture;

const SEED_COUNT: usize = 40;
const MANIFEST_SUFFIX: &str = r#"dashmap = { version = "6", features = ["raw-api"] }
libc = "0.2"
log = "0.4"
parking_lot = "0.12"
signal-hook = "0.3"
spin-flag.path = "../spin-flag"
tracing = "0.1"
tracing-subscriber = "0.3"
[package.metadata.relaysim]
programs = ["service"]
"#;
const SOURCES: &[(&str, &str)] = &[
    ("main", include_str!("sources/processes/main.rs")),
    ("costs", include_str!("sources/processes/costs.rs")),
    ("files", include_str!("sources/processes/files.rs")),
    ("known_bugs", include_str!("sources/processes/known_bugs.rs")),
    ("limits", include_str!("sources/processes/limits.rs")),
    ("loopback", include_str!("sources/processes/loopback.rs")),
    ("panics", include_str!("sources/processes/panics.rs")),
    ("preemption", include_str!("sources/processes/preemption.rs")),
    ("races", include_str!("sources/processes/races.rs")),
    ("signals", include_str!("sources/processes/signals.rs")),
    ("threads", include_str!("sources/processes/threads.rs")),
    ("timers", include_str!("sources/processes/timers.rs")),
];

/// Returns `passed`, `planted bug` for a failure with that message and a location in the package, or else its details.
fn describe_outcome(verdict: &Value) -> String {
    let [kind, message, location] =
        ["kind", "message", "location"].map(|key| verdict[key].as_str().unwrap_or_default());
    let is_in_package = location.starts_with("tests/sim/") || location.starts_with("src/bin/");
    match (kind, message) {
        _ if verdict["status"] == "passed" => "passed".into(),
        _ if verdict["test"].as_str().unwrap().ends_with(&format!("_ends_as_{kind}")) => "named kind".into(),
        ("panic" | "error", "planted bug") if is_in_package => message.into(),
        _ => format!("{kind} at {location}: {message:.200}"),
    }
}

fn list_expected_outcomes(test: &str) -> &'static [&'static str] {
    match test.rsplit('_').next() {
        Some("fails") => &["planted bug"],
        Some("seed") if test.ends_with("_fails_by_seed") => &["passed", "planted bug"],
        _ if test.contains("_ends_as_") => &["named kind"],
        _ => &["passed"],
    }
}

/// The outcomes of each test whose seeds do not have the expected ones.
static UNEXPECTED_OUTCOMES: LazyLock<BTreeMap<String, BTreeSet<String>>> =
    LazyLock::new(|| share_fixture!("processes", list_unexpected_outcomes));

fn list_unexpected_outcomes() -> BTreeMap<String, BTreeSet<String>> {
    let project = Project::new("processes");
    let manifest = project.read_file("Cargo.toml").replace("\"full\"", "\"full\", \"test-util\"");
    project.write_file("Cargo.toml", manifest + MANIFEST_SUFFIX);
    project.write_file("src/bin/service.rs", include_str!("sources/processes/service.rs"));
    project.write_package("../spin-flag", format_package("spin-flag"), include_str!("sources/processes/spin_flag.rs"));
    SOURCES.iter().for_each(|(name, source)| _ = project.write_file(&format!("tests/sim/{name}.rs"), source));
    let output = project.run_campaign(&[&format!("--seeds=0..{SEED_COUNT}")]).assert_exit_code(1);
    let (verdicts, mut outcomes) = (output.parse_verdicts(), BTreeMap::<_, BTreeSet<_>>::new());
    let test_count: usize = SOURCES.iter().map(|(_, source)| source.matches("#[relaysim::test").count()).sum();
    assert_eq!(verdicts.len(), test_count * SEED_COUNT);
    for verdict in &verdicts {
        outcomes.entry(verdict["test"].as_str().unwrap().to_owned()).or_default().insert(describe_outcome(verdict));
    }
    check_preempted_runs(&project, &verdicts);
    outcomes.retain(|test, outcomes| !outcomes.iter().eq(list_expected_outcomes(test)));
    outcomes
}

/// Checks that neither shards nor printed statements change a preemption, and that an explanation names its line.
fn check_preempted_runs(project: &Project, verdicts: &[Value]) {
    let find_failure = |test: &str| {
        verdicts.iter().find(|verdict| verdict["test"] == test && verdict["status"] != "passed").expect(test)
    };
    let verdict = find_failure("races::run_of_busy_hosts_fails");
    let arguments = ["races::run_of_busy_hosts_fails", &format!("--seeds={}", verdict["seed"]), "--shards=3"];
    assert_eq!(project.run_campaign(&arguments).parse_verdicts()[0]["trace_hash"], verdict["trace_hash"]);
    let test = "preemption::run_with_points_before_tokio_locks_passes";
    let output = project.run_campaign(&[test, "--seeds=0..8", "--shards=3"]).assert_exit_code(0);
    for sharded in output.parse_verdicts() {
        let expected = verdicts.iter().find(|other| other["test"] == test && other["seed"] == sharded["seed"]).unwrap();
        assert_eq!(sharded["trace_hash"], expected["trace_hash"], "seed {}", sharded["seed"]);
    }
    let replay = project.run_relaysim(&["replay", verdict["bundle"].as_str().unwrap(), "--log=debug"]);
    replay.assert_exit_code(0).assert_contains("the count was 0").assert_contains("a preempted thread holds a lock");
    for verdict in verdicts
        .iter()
        .filter(|verdict| verdict["test"] == "preemption::run_with_locks_in_log_arguments_fails")
        .take(12)
    {
        let replay = project.run_relaysim(&["replay", verdict["bundle"].as_str().unwrap(), "--log=info"]);
        let replay = replay.assert_exit_code(0).assert_contains("INFO sim::preemption");
        assert!(!replay.stderr.contains("warning"), "{}", replay.stderr);
    }

    let bundle = find_failure("races::update_of_an_atomic_fails_by_seed")["bundle"].as_str().unwrap();
    let line_index = include_str!("sources/processes/races.rs").lines().position(|line| line.contains("counter.store"));
    let site = format!(" before tests/sim/races.rs:{}", line_index.unwrap() + 1);
    project.run_relaysim(&["explain", bundle]).assert_exit_code(0).assert_contains(&site);
}

#[test]
fn each_test_has_the_verdict_in_its_name() {
    let outcomes = Vec::from_iter(UNEXPECTED_OUTCOMES.iter().filter(|(test, _)| !test.starts_with("known_bugs::")));
    assert!(outcomes.is_empty(), "unexpected outcomes: {outcomes:#?}");
}

/// Panics with the name `bug` if every outcome of `test` contains `symptom`.
fn check_known_bug(bug: &str, test: &str, symptom: &str) {
    let Some(outcomes) = UNEXPECTED_OUTCOMES.get(&format!("known_bugs::{test}")) else { return };
    assert!(!outcomes.iter().all(|outcome| outcome.contains(symptom)), "KNOWN BUG {bug}: {outcomes:?}");
    panic!("unexpected outcomes: {outcomes:#?}");
}

#[test]
#[should_panic(expected = "KNOWN BUG shared-parking-lot-lock:")]
fn parking_lot_lock_is_shared_by_two_processes() {
    check_known_bug("shared-parking-lot-lock", "parking_lot_lock_is_shared_by_two_processes", "a lock of parking_lot");
}

#[test]
#[should_panic(expected = "KNOWN BUG handlers-of-c-code:")]
fn exit_handler_of_c_runs() {
    check_known_bug("handlers-of-c-code", "exit_handler_of_c_runs", "no handler ran");
}

#[test]
#[should_panic(expected = "KNOWN BUG woken-task-outside-the-lifo-slot:")]
fn woken_task_waits_for_the_worker_that_woke_it() {
    check_known_bug(
        "woken-task-outside-the-lifo-slot",
        "woken_task_waits_for_the_worker_that_woke_it",
        "the task has finished",
    );
}

#[test]
#[should_panic(expected = "KNOWN BUG readiness-without-a-driver:")]
fn first_try_read_needs_a_turn_of_the_driver() {
    check_known_bug("readiness-without-a-driver", "first_try_read_needs_a_turn_of_the_driver", "the data was read");
}

#[test]
#[should_panic(expected = "KNOWN BUG driver-that-blocks-later:")]
fn waiting_task_of_another_runtime_needs_the_driver() {
    check_known_bug(
        "driver-that-blocks-later",
        "waiting_task_of_another_runtime_needs_the_driver",
        "the data was read",
    );
}

#[test]
#[should_panic(expected = "KNOWN BUG loopback-takes-a-tick:")]
fn datagram_of_another_thread_has_arrived_when_send_returns() {
    check_known_bug("loopback-takes-a-tick", "datagram_of_another_thread_has_arrived_when_send_returns", "WouldBlock");
}

#[test]
#[should_panic(expected = "KNOWN BUG late-loopback-listener:")]
fn connect_is_refused_before_a_later_bind() {
    check_known_bug("late-loopback-listener", "connect_is_refused_before_a_later_bind", "the connection was accepted");
}

#[test]
#[should_panic(expected = "KNOWN BUG killed-receiver:")]
fn killed_receiver_takes_no_message() {
    check_known_bug("killed-receiver", "killed_receiver_takes_no_message", "no reply");
}

#[test]
#[should_panic(expected = "KNOWN BUG killed-lock-holder:")]
fn killed_thread_releases_a_lock_of_tokio() {
    check_known_bug("killed-lock-holder", "killed_thread_releases_a_lock_of_tokio", "the lock is held");
}

#[test]
#[should_panic(expected = "KNOWN BUG thread-of-the-main-future:")]
fn main_future_keeps_its_thread() {
    check_known_bug("thread-of-the-main-future", "main_future_keeps_its_thread", "the thread has changed");
}

#[test]
#[should_panic(expected = "KNOWN BUG cpu-limit:")]
fn cpu_limit_ends_a_process() {
    check_known_bug("cpu-limit", "computation_without_cpu_time_ends_as_crash", "passed");
}

#[test]
#[should_panic(expected = "KNOWN BUG stack-limit:")]
fn stack_limit_ends_a_process() {
    check_known_bug("stack-limit", "frame_above_the_stack_limit_ends_as_crash", "passed");
}

#[test]
#[should_panic(expected = "KNOWN BUG writable-protected-static:")]
fn write_to_a_read_only_static_is_a_crash() {
    check_known_bug("writable-protected-static", "write_to_a_read_only_static_ends_as_crash", "passed");
}

#[test]
#[should_panic(expected = "KNOWN BUG block-in-place-outside-the-pool:")]
fn block_in_place_takes_a_thread_of_the_blocking_pool() {
    check_known_bug(
        "block-in-place-outside-the-pool",
        "block_in_place_takes_a_thread_of_the_blocking_pool",
        "the task has finished",
    );
}

#[test]
#[should_panic(expected = "KNOWN BUG send-after-the-runtime:")]
fn socket_can_send_after_the_drop_of_its_runtime() {
    check_known_bug("send-after-the-runtime", "socket_can_send_after_the_drop_of_its_runtime", "no datagram was sent");
}

#[test]
#[should_panic(expected = "KNOWN BUG first-poll-of-run-until:")]
fn first_poll_of_run_until_runs_the_local_tasks() {
    check_known_bug("first-poll-of-run-until", "first_poll_of_run_until_runs_the_local_tasks", "the task has not run");
}

#[test]
#[should_panic(expected = "KNOWN BUG thread-of-a-handler:")]
fn handler_has_the_thread_locals_of_the_main_thread() {
    check_known_bug(
        "thread-of-a-handler",
        "handler_has_the_thread_locals_of_the_main_thread",
        "the variable is unchanged",
    );
}

#[test]
#[should_panic(expected = "KNOWN BUG handler-of-signal-hook:")]
fn tokio_shares_the_replaced_handler_of_signal_hook() {
    check_known_bug(
        "handler-of-signal-hook",
        "tokio_shares_the_replaced_handler_of_signal_hook",
        "the signal was received",
    );
}
