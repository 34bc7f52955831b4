use crate::environments::create_maps_request;
use crate::replay::{BUNDLE_PATH, assert_replay, record_bundle, run_command};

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
}
