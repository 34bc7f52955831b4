//! Each incarnation has its own statics, and each simulated thread its own thread-locals, in every kind of build.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use crate::fixture::{CommandOutput, Project, run_command};
use relaysim_shared_fixture::share_fixture;

const SEED_COUNT: usize = 3;
const CAMPAIGN_ARGUMENTS: [&str; 4] = ["run", "--message-format=json", "--seeds=0..3", "--verify=all"];
const MANIFEST_SUFFIX: &str = r#"ahash = "0.8"
arc-swap = "1"
dashmap = "6"
fastrand = "2"
futures-util = "0.3"
hashbrown = "0.16"
inventory = "0.3"
libc = "0.2"
log = "0.4"
memchr = "2"
metrics = "0.24"
metrics-exporter-prometheus = { version = "0.17", default-features = false }
once_cell = "1"
prometheus = { version = "0.14", default-features = false }
rand = "0.10"
reqwest = { version = "0.13", default-features = false }
sha2 = "0.10"
uuid = { version = "1", features = ["v4", "v7"] }
[build-dependencies]
cc = "1"
"#;
const SOURCES: [(&str, &str); 10] = [
    ("build.rs", include_str!("sources/statics/build_script.rs")),
    ("src/lib.rs", include_str!("sources/statics/library.rs")),
    ("tests/allocator.rs", include_str!("sources/statics/allocator.rs")),
    ("tests/checks/mod.rs", include_str!("sources/statics/checks.rs")),
    ("tests/crates/mod.rs", include_str!("sources/statics/crates.rs")),
    ("tests/instructions/mod.rs", include_str!("sources/statics/instructions.rs")),
    ("tests/native.rs", include_str!("sources/statics/native.rs")),
    ("tests/scenario/mod.rs", include_str!("sources/statics/scenario.rs")),
    ("tests/threads/mod.rs", include_str!("sources/statics/threads.rs")),
    ("tests/tokio.rs", include_str!("sources/statics/test.rs")),
];
const GENERATOR_TEST: &str = "crates::generators_follow_the_seed_and_the_thread";
/// The test, the kind of its failure and a part of the message. Every other test must pass.
const EXPECTED_FAILURES: &[(&str, &str, &str)] = &[
    ("checks::invariant_reads_a_registry", "shared_static", "own copy of prometheus::registry::DEFAULT_REGISTRY"),
    ("checks::invariant_reads_a_thread_local", "shared_static", "statics::REQUEST_COUNT"),
    ("checks::last_check_reads_a_thread_local", "shared_static", "statics::REQUEST_COUNT"),
    ("checks::invariant_modifies_a_thread_local", "shared_static", "own copy of statics::REQUEST_COUNT"),
    ("checks::invariant_reads_a_thread_local_buffer_that_hosts_empty_again", "shared_static", "statics::BUFFER"),
    ("checks::invariant_reads_a_thread_local_buffer_of_a_dead_process", "shared_static", "statics::BUFFER"),
    ("checks::busy_client_reads_a_static_that_hosts_log", "shared_static", "own copy of statics::HISTOGRAM"),
    ("checks::client_reads_under_a_mutex", "shared_static", "own copy of statics::LOCKED_COUNT"),
    ("checks::client_reads_under_two_mutexes", "shared_static", "own copy of statics::LOCKED_COUNTS"),
    ("checks::client_reads_under_a_mutex_of_tokio", "shared_static", "own copy of statics::ASYNC_COUNT"),
    ("checks::client_reads_under_a_read_lock", "shared_static", "own copy of statics::ERROR_CODES"),
    ("checks::invariant_reads_after_with_host", "shared_static", "own copy of statics::NEXT_ID"),
    ("checks::invariant_fails_once", "invariant", "history: once"),
    ("checks::filter_reads_a_static", "shared_static", "own copy of statics::NEXT_ID"),
    ("checks::filter_asserts_on_a_thread_local", "shared_static", "such as statics::REQUEST_COUNT"),
    ("checks::filter_drops_packets_by_a_thread_local", "shared_static", "such as statics::REQUEST_COUNT"),
    ("checks::client_reads_a_static", "shared_static", "a client read its own copy of statics::NEXT_ID"),
    ("checks::one_of_many_busy_clients_reads_a_static_late", "shared_static", "own copy of statics::NEXT_ID"),
    ("checks::client_reads_a_static_that_an_invariant_inspects", "shared_static", "statics::RECEIVED_COUNT"),
    ("checks::client_reads_a_lazy_static", "shared_static", "a client read its own copy of statics::SESSIONS"),
    ("checks::client_reads_a_lazy_metric", "shared_static", "a client read its own copy of statics::ERROR_METRIC"),
    ("checks::client_reads_a_lazy_metric_of_a_dead_process", "shared_static", "own copy of statics::ERROR_METRIC"),
    ("checks::client_reads_a_cell_of_once_cell", "shared_static", "own copy of statics::LAZY_COUNTS"),
    (
        "checks::client_gathers_its_empty_registry",
        "shared_static",
        "own copy of prometheus::registry::DEFAULT_REGISTRY",
    ),
    ("checks::client_reads_a_static_through_a_table", "shared_static", "own copy of statics::RECEIVED_COUNT"),
    ("checks::invariant_reads_a_static_that_only_a_dead_process_has_modified", "shared_static", "statics::NEXT_ID"),
    ("checks::invariant_reads_a_static_before_hosts_modify_it", "shared_static", "own copy of statics::NEXT_ID"),
    ("invariant_finds_a_leak", "invariant", "memory: leak"),
    ("shared_application_statics", "panic", "NEXT_ID is shared"),
    ("undeclared_test_static", "shared_static", "tokio::TEST_COUNT was modified"),
    ("undeclared_test_static_in_the_last_poll", "shared_static", "tokio::TEST_COUNT was modified"),
    ("single_host_modifies_a_test_static", "shared_static", "tokio::TEST_COUNT was modified"),
    ("host_modifies_a_test_static_in_the_last_tick", "shared_static", "tokio::TEST_COUNT was modified"),
    ("undeclared_test_thread_local", "shared_static", "tokio::TEST_NUMBERS was modified"),
    ("undeclared_set_up_change", "shared_static", "modified statics::REQUEST_COUNT, statics::SESSIONS"),
    ("invariant_reads_the_copy_of_the_test", "shared_static", "the test's own copy of statics::NEXT_ID"),
    ("invariant_reads_the_copy_of_a_host", "invariant", "few requests: 30"),
    ("client_reads_its_own_copy", "panic", "no request"),
    ("reference_reaches_another_host", "shared_static", "a reference into statics::NAME"),
    ("reference_leaves_with_host", "shared_static", "a reference into statics::NEXT_ID left"),
    ("lock_guard_leaves_with_host", "shared_static", "a reference into statics::SESSIONS left"),
    ("reference_leaves_host_state", "shared_static", "a reference into statics::NEXT_ID left"),
    ("crates::registry_of_the_set_up_function_is_used", "shared_static", "prometheus::registry::DEFAULT_REGISTRY"),
    (GENERATOR_TEST, "error", "["),
    ("crates::values_of_a_single_process", "error", "ThreadId"),
    ("crates::values_after_other_processes", "error", "ThreadId"),
    ("crates::thread_values_of_a_single_process", "error", "hash"),
    ("crates::thread_values_among_many_tasks", "error", "hash"),
];

fn write_sources(project: &Project) {
    project.append_to_file("Cargo.toml", MANIFEST_SUFFIX);
    for (path, source) in SOURCES {
        project.write_file(path, source);
    }
}

/// Returns the trace hash of each test and seed.
fn check_verdicts(output: CommandOutput) -> BTreeSet<String> {
    let verdicts = output.assert_exit_code(1).parse_verdicts();
    let test_count: usize = SOURCES.iter().map(|(_, source)| source.matches("#[relaysim::test]").count()).sum();
    assert_eq!(verdicts.len(), test_count * SEED_COUNT);
    let is_unexpected =
        |verdict: &&serde_json::Value| match EXPECTED_FAILURES.iter().find(|row| verdict["test"] == row.0) {
            Some((_, kind, text)) => verdict["kind"] != *kind || !verdict["message"].as_str().unwrap().contains(text),
            None => verdict["status"] != "passed",
        };
    let unexpected_verdicts = Vec::from_iter(verdicts.iter().filter(is_unexpected).map(ToString::to_string));
    assert!(unexpected_verdicts.is_empty(), "{}", unexpected_verdicts.join("\n"));

    let verdict = verdicts.iter().find(|verdict| verdict["test"] == "client_reads_its_own_copy").unwrap();
    let bundle = relaysim_runner::read_bundle(verdict["bundle"].as_str().unwrap().as_ref()).unwrap();
    let notes = &bundle.summary.get_failure().unwrap().notes;
    assert!(notes.concat().contains("its own copy of statics::NEXT_ID"), "{notes:?}");

    let verdict =
        verdicts.iter().find(|verdict| verdict["test"] == "checks::invariant_reports_repeated_checks").unwrap();
    assert!(!verdict.to_string().contains("repeated check"), "{verdict}");

    // The argument of a log statement reads the static first.
    for test in ["checks::client_reads_a_static", "checks::busy_client_reads_a_static_that_hosts_log"] {
        let bundle = verdicts.iter().find(|verdict| verdict["test"] == test).unwrap()["bundle"].as_str().unwrap();
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_relaysim"));
        let replay = run_command(command.args(["replay", bundle, "--log=debug"])).assert_exit_code(0);
        assert!(!(replay.stdout + &replay.stderr).contains("side effect"), "logging changed the replay of {test}");
    }

    let list_messages = |test: &str| {
        let verdicts = verdicts.iter().filter(|verdict| verdict["test"] == test);
        BTreeSet::from_iter(verdicts.map(|verdict| format!("{} {}", verdict["seed"], verdict["message"])))
    };
    assert_eq!(
        list_messages("crates::values_after_other_processes"),
        list_messages("crates::values_of_a_single_process")
    );
    assert_eq!(
        list_messages("crates::thread_values_among_many_tasks"),
        list_messages("crates::thread_values_of_a_single_process")
    );

    let draws = verdicts.iter().filter(|verdict| verdict["test"] == GENERATOR_TEST);
    let values = Vec::from_iter(draws.flat_map(|verdict| verdict["message"].as_str().unwrap().split(',')));
    assert_eq!(BTreeSet::from_iter(&values).len(), values.len(), "a generator ignores the seed: {values:?}");
    verdicts
        .iter()
        .map(|verdict| format!("{} {} {}", verdict["test"], verdict["seed"], verdict["trace_hash"]))
        .collect()
}

fn create_dynamic_project() -> Project {
    let project = Project::new("statics").separate_target_directory().persist("statics");
    write_sources(&project);
    project.append_to_file("Cargo.toml", "[package.metadata.relaysim]\ndynamic-linking = true\n");
    project.append_to_file(".cargo/config.toml", "strip = true\n");
    project
}

fn run_quick_dynamic_build(arguments: &[&str]) -> CommandOutput {
    static PROJECT: LazyLock<Project> = LazyLock::new(|| share_fixture!("statics", create_dynamic_project));
    run_command(PROJECT.create_relaysim_command(&CAMPAIGN_ARGUMENTS).args(arguments).env("RUSTFLAGS", "-Cdebuginfo=0"))
}

#[test]
fn quick_dynamic_build_without_debug_information() {
    check_verdicts(run_quick_dynamic_build(&[]));
}

fn run_shards(test: &str, shard_count: usize) -> CommandOutput {
    let directory_argument = format!("--output-directory=../shards-{shard_count}-{test}");
    run_quick_dynamic_build(&[test, &format!("--shards={shard_count}"), "--jobs=1", &directory_argument])
}

#[test]
fn generators_in_a_filter_draw_the_same_values_for_every_shard_count() {
    let [expected, actual] = [1, 4].map(|shard_count| {
        let verdicts =
            run_shards("filters_and_checks_use_generators", shard_count).assert_exit_code(0).parse_verdicts();
        BTreeSet::from_iter(verdicts.iter().map(|verdict| verdict["trace_hash"].to_string()))
    });
    assert_eq!(actual, expected);
}

#[test]
fn filter_that_uses_a_static_of_another_shard_is_a_usage_error() {
    for test in ["filter_reads_a_static", "filter_counts_the_packets_of_two_senders_in_a_static"] {
        run_shards(test, 4).assert_exit_code(2).assert_contains("NEXT_ID, which another shard has modified");
    }
}

/// With a shard for each host, the client's shard has no process that modifies the static.
#[test]
fn client_that_reads_a_static_of_another_shard_is_a_usage_error() {
    let run_shards = |test| run_shards(test, 4);
    for (test, name) in [("client_reads_under_a_mutex", "LOCKED_COUNT"), ("client_reads_a_lazy_static", "SESSIONS")] {
        run_shards(test).assert_exit_code(2).assert_contains(&format!("{name}, which a process of another shard"));
    }
    run_shards("single_host_modifies_a_test_static").assert_exit_code(1).assert_contains("TEST_COUNT was modified");
    for test in ["client_reads_a_declared_static", "client_modifies_another_field_than_hosts"] {
        run_shards(test).assert_exit_code(0);
    }
}

/// Panics with the name `bug` if the outcome of `test` is `symptom`. An outcome is `passed` or the kind of a failure.
fn check_known_bug(bug: &str, test: &str, symptom: &str, expected: &str) {
    let directory_argument = format!("--output-directory=../{test}");
    let mut arguments = vec![test, &directory_argument];
    // Without the parameter, a test whose symptom is a failure passes.
    arguments.extend((symptom != "passed").then_some("--parameter=shows_bug=true"));
    let verdict = run_quick_dynamic_build(&arguments).parse_verdicts().remove(0);
    let outcome = verdict["kind"].as_str().or(verdict["status"].as_str()).unwrap();
    assert!(outcome != symptom, "KNOWN BUG {bug}: {verdict}");
    assert_eq!(outcome, expected);
}

#[test]
#[should_panic(expected = "KNOWN BUG wrong-copy-of-thread-local:")]
fn client_that_reads_a_thread_local_of_the_hosts_is_named() {
    check_known_bug("wrong-copy-of-thread-local", "client_reads_a_thread_local", "passed", "shared_static");
}

#[test]
#[should_panic(expected = "KNOWN BUG reference-between-hosts:")]
fn host_that_reads_a_reference_of_a_client_is_named() {
    check_known_bug("reference-between-hosts", "host_reads_a_reference_of_a_client", "passed", "shared_static");
}

#[test]
#[should_panic(expected = "KNOWN BUG read-under-many-locks:")]
fn client_that_reads_under_nine_locks_is_named() {
    check_known_bug("read-under-many-locks", "client_reads_under_nine_mutexes", "passed", "shared_static");
}

#[test]
#[should_panic(expected = "KNOWN BUG heap-of-a-thread-local:")]
fn invariant_that_reads_the_heap_of_a_thread_local_is_named() {
    let test = "invariant_reads_an_element_that_hosts_restore";
    check_known_bug("heap-of-a-thread-local", test, "passed", "shared_static");
}

#[test]
#[should_panic(expected = "KNOWN BUG restored-field:")]
fn client_that_restores_a_field_of_its_own_passes() {
    check_known_bug("restored-field", "client_restores_another_field_than_hosts_modify", "shared_static", "passed");
}

#[test]
#[should_panic(expected = "KNOWN BUG destructors-after-kill:")]
fn killed_process_runs_no_destructor() {
    check_known_bug("destructors-after-kill", "destructor_of_a_killed_process_releases_a_lease", "panic", "passed");
}

#[test]
#[ignore = "needs qemu-user"]
fn build_with_link_time_optimization() {
    let project = Project::new_for_lto("statics");
    write_sources(&project);
    let run_campaign = |arguments: &[&str]| {
        let mut command = project.create_relaysim_command(&CAMPAIGN_ARGUMENTS);
        check_verdicts(run_command(command.arg("--release").args(arguments).env("CARGO_PROFILE_RELAYSIM_LTO", "fat")))
    };
    let expected = run_campaign(&[]);
    // This CPU lacks the instruction that sets the thread pointer.
    if cfg!(target_arch = "x86_64") {
        assert_eq!(run_campaign(&["--fresh", "--runner=qemu-x86_64 -cpu Nehalem"]), expected);
    }
}
