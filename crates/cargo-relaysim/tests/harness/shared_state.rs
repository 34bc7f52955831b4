//! State of the test that hosts of different shards share.

use crate::fixture::{create_request_with, execute_request};
use relaysim_format::{RunResult, RunSummary};

fn execute_scenario(test: &str, shard_count: usize, parameters: &[(&str, &str)]) -> RunSummary {
    let mut request = create_request_with(&format!("scenarios::shared_state::{test}"), parameters);
    request.spec.shard_count = shard_count.try_into().unwrap();
    execute_request(&request).summary
}

#[track_caller]
fn get_usage_error(parameters: &[(&str, &str)]) -> String {
    match execute_scenario("shared_value", 2, parameters).result {
        RunResult::UsageError(message) => message,
        result => panic!("{parameters:?}: {result:?}"),
    }
}

#[test]
fn each_shared_value_is_a_usage_error_with_its_origin_and_remedy() {
    let source = include_str!("../fixtures/harness/tests/scenarios/shared_state.rs");
    // The value is created in the line after its match arm.
    let locate_value = |kind| source.lines().position(|line| line.contains(&format!("\"{kind}\" =>"))).unwrap() + 2;
    for (kind, has_location, expected_text) in [
        ("leaked_cell", true, "writer wrote it at 0.051s, and reader used it at 0.101s"),
        ("missed_write", true, "give each host its own value"),
        ("channel", true, "its value changed"),
        ("undeclared_constant", true, "call sim.share_constant"),
        ("modified_constant", true, "its value changed"),
        ("mapping", false, "a block of 100 bytes"),
        ("panic_hook", false, "different shards share"),
        ("static", false, "the static sim::scenarios::shared_state::COUNTER"),
        ("lazy_static", false, "initialize a constant in the set-up function"),
        ("thread_local", false, "LOCAL_COUNTER"),
    ] {
        let (parameters, location) = ([("kind", kind)], format!("shared_state.rs:{}: ", locate_value(kind)));
        assert_eq!(execute_scenario("shared_value", 1, &parameters).result, RunResult::Passed, "{kind}");
        let message = get_usage_error(&parameters);
        assert!(message.contains(expected_text) && (!has_location || message.contains(&location)), "{kind}: {message}");
    }
}

/// The client returns at 201 ms, and the writer's shard can run 20 ms further.
#[test]
fn write_counts_up_to_the_end_tick_and_not_after_it() {
    let [last_write, late_write] = ["200", "201"].map(|time| [("kind", "leaked_cell"), ("write_ms", time)]);
    for _ in 0..10 {
        assert!(get_usage_error(&last_write).contains("writer wrote it at 0.201s"));
        assert_eq!(execute_scenario("shared_value", 2, &late_write).result, RunResult::Passed);
    }
}

#[test]
fn constants_and_the_values_of_single_hosts_give_the_hash_of_one_shard() {
    let [expected, actual] = [1, 3].map(|shard_count| execute_scenario("private_values", shard_count, &[]));
    assert_eq!((actual.result, actual.trace_hash), (RunResult::Passed, expected.trace_hash));
}

#[test]
fn each_process_has_its_own_generators_of_c() {
    assert_eq!(execute_scenario("generators_of_c", 1, &[]).result, RunResult::Passed);
}
