//! Entropy, locks and destructors, which need the guard of a real build.

use std::collections::BTreeSet;

use crate::fixture::{Project, TRACING_DEPENDENCY};

const SEED_COUNT: usize = 3;
const DEPENDENCIES: &str = r#"hashbrown = "0.16"
parking_lot = "0.12"
rand = "0.10"
rustls = { version = "0.23", default-features = false, features = ["ring", "std"] }
tracing-subscriber = "0.3"
"#;

#[test]
fn process_state_follows_the_seed_and_the_incarnation() {
    let project = Project::new_optimized("hosts").use_private_target_directory();
    project.append_to_file("Cargo.toml", DEPENDENCIES).append_to_file("Cargo.toml", TRACING_DEPENDENCY);
    project.write_file("src/lib.rs", include_str!("sources/hosts_library.rs"));
    project.write_file("tests/sim.rs", include_str!("sources/hosts_test.rs"));
    project.write_file("tests/blocking/mod.rs", include_str!("sources/hosts_blocking.rs"));
    project.write_file("tests/process_state/mod.rs", include_str!("sources/hosts_process_state.rs"));
    project.write_file("tests/teardown/mod.rs", include_str!("sources/hosts_teardown.rs"));
    let output = project.run_campaign(&["--seeds", &format!("0..{SEED_COUNT}"), "--verify", "all"]);
    let verdicts = output.assert_exit_code(1).parse_verdicts();
    let list_field = |test: &str, field: &str| -> Vec<&str> {
        let test_verdicts = verdicts.iter().filter(|verdict| verdict["test"] == test);
        test_verdicts.map(|verdict| verdict[field].as_str().unwrap_or_default()).collect()
    };

    for test in [
        "ordinary_crates",
        "blocking::contended_locks",
        "blocking::std_channel",
        "blocking::task_locals_across_a_wait",
        "blocking::lock_across_await_on_many_threads",
        "blocking::lock_across_await_with_a_free_worker",
        "blocking::lock_across_await_in_a_client",
        "blocking::channel_and_condition_variable_in_a_client",
        "process_state::environment_of_each_incarnation",
        "process_state::replaced_panic_hooks",
        "process_state::chained_panic_hooks",
        "teardown::fatal_destructors",
    ] {
        assert_eq!(list_field(test, "status"), ["passed"; SEED_COUNT], "{test}: {:?}", list_field(test, "message"));
    }
    for (test, expected_kind, expected_text) in [
        ("stack_overflow_in_main", "crash", "stack overflow"),
        ("stack_overflow_in_a_task", "crash", "stack overflow"),
        ("blocking::lock_across_await_on_one_thread", "deadlock", "every task waits"),
        ("blocking::lock_across_await_without_a_free_worker", "deadlock", "every task waits"),
        ("blocking::lock_across_await_with_a_local_task", "deadlock", "every task waits"),
        ("blocking::own_lock_cycle_after_a_kill", "deadlock", "every task waits"),
        ("blocking::idle_waiter_of_a_shared_condition_variable", "deadlock", "every task waits"),
        ("blocking::lock_cycle", "deadlock", "every task waits"),
        ("blocking::lock_of_a_dead_process", "unsupported", "a lock that a dead process may hold"),
        ("blocking::write_lock_of_a_dead_process", "unsupported", "a lock that a dead process may hold"),
        ("blocking::static_lock_of_a_dead_process", "unsupported", "a lock that a dead process may hold"),
        ("blocking::parking_lot_lock_of_a_dead_process", "unsupported", "a lock of parking_lot"),
        ("blocking::restart_during_a_wait_inside_with_host", "unsupported", "while with_host waited"),
        ("teardown::panic_after_abandoned_destructors", "panic", "poisoned: true, panicking: false"),
        ("teardown::crash_in_a_dead_destructor", "unsupported", "dead process: stack overflow"),
        ("teardown::escape_in_a_destructor_after_an_exit", "real_clock", "real clock"),
        ("teardown::abort_in_a_live_destructor", "crash", "abort()"),
        ("random_draws", "error", ";"),
    ] {
        let messages = list_field(test, "message");
        assert_eq!(list_field(test, "kind"), [expected_kind; SEED_COUNT], "{test}: {messages:?}");
        assert!(messages.iter().all(|message| message.contains(expected_text)), "{test}: {messages:?}");
    }
    for hook in ["a_silent", "an_exiting", "an_aborting"] {
        let test = &format!("process_state::panic_with_{hook}_hook");
        assert_eq!(list_field(test, "kind"), ["panic"; SEED_COUNT], "{test}");
        assert_eq!(list_field(test, "location"), list_field(test, "message"), "{test}");
    }
    let draws = list_field("random_draws", "message");
    for (index, source) in ["select!", "HashSet", "rand"].into_iter().enumerate() {
        let values = BTreeSet::from_iter(draws.iter().map(|message| message.split(';').nth(index)));
        assert_eq!(values.len(), SEED_COUNT, "{source} does not vary with the seed");
    }
    let repeated = project.run_campaign(&["random_draws", "--seeds", "2..3", "--fresh"]).parse_verdicts();
    assert_eq!(repeated[0]["message"], draws[2]);
    assert_eq!(repeated[0]["trace_hash"], list_field("random_draws", "trace_hash")[2]);
}
