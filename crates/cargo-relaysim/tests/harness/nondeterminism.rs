#![cfg(target_arch = "x86_64")]

use crate::fixture::EXECUTABLE;
use crate::replay::run_command;
use serde_json::Value;
use tempfile::TempDir;

fn parse_verdicts(output: &str) -> Vec<Value> {
    let messages = output.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    messages.filter(|message| message["type"] == "verdict").collect()
}

/// About 50 seeds differ between their two executions. The probability of none is below 1e-21.
#[test]
fn a_campaign_reports_a_rare_untrappable_leak_with_both_sides() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let build = format!("--executable={}", EXECUTABLE.path().display());
    let options = ["--seeds=0..5000", "--verify=all", "--jobs=4", "--output-directory=.", "--message-format=json"];
    let output = run_command(&directory, &[&["run", "rare_leak", &build], &options[..]].concat(), 3);
    let verdicts = parse_verdicts(&output);
    let failures: Vec<_> = verdicts.iter().filter(|verdict| verdict["status"] == "failed").collect();
    assert_eq!(verdicts.len(), 5000);
    assert!(failures.iter().all(|verdict| verdict["kind"] == "nondeterminism"));

    let has_both_sides =
        |path: &&str| relaysim_runner::read_bundle(path.as_ref()).unwrap().summary.trace.divergent_event.is_some();
    let paths: Vec<_> =
        failures.iter().map(|verdict| verdict["bundle"].as_str().unwrap()).filter(has_both_sides).collect();
    println!("{} of {} failures have both sides", paths.len(), failures.len());
    let output = run_command(&directory, &["replay", paths[0]], 3);
    let (_, sides) = output.split_once("first differing event: 2,0").unwrap_or_else(|| panic!("{output}"));
    assert!(sides.contains("\"length\":1,") && sides.contains("\"length\":2,"), "{output}");
}

/// Runs `seed` of `hang_by_seed`. Each of its executions first evaluates the shell code `script`, which reads its `index`
/// and can change its `seed`. Seed 15 panics, 20 never ends, and 21 passes.
fn run_substituted_seed(seed: u64, script: &str, expected_code: i32) -> (TempDir, Value) {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let runner_path = directory.path().join("runner.sh");
    let runner_script = format!(
        r#"cd "$(dirname "$0")"; export LC_ALL=C; seed={seed}; cat >request
        if grep -q 'seed":{seed},' request; then
            touch executions; index=$(wc -l <executions); echo >>executions
            {script}
        fi
        sed "s/seed\":{seed},/seed\":$seed,/" request | "$@""#
    );
    std::fs::write(&runner_path, runner_script).unwrap();
    let arguments = [
        "run",
        "hang_by_seed",
        &format!("--executable={}", EXECUTABLE.path().display()),
        &format!("--runner=sh '{}'", runner_path.display()),
        &format!("--seeds={seed}"),
        "--hang-timeout=200ms",
        "--output-directory=.",
        "--message-format=json",
    ];
    let output = run_command(&directory, &arguments, expected_code);
    (directory, parse_verdicts(&output).remove(0))
}

#[test]
fn a_completed_execution_of_an_endless_seed_is_nondeterminism() {
    let (directory, verdict) = run_substituted_seed(20, "[ $index = 0 ] && seed=15", 3);
    assert_eq!(verdict["kind"], "nondeterminism");
    let output = run_command(&directory, &["replay", verdict["bundle"].as_str().unwrap()], 3);
    assert!(!output.contains("replaying again"), "{output}");
}

#[test]
fn a_mismatch_keeps_both_outcomes_if_the_first_bundle_is_lost() {
    let (directory, verdict) = run_substituted_seed(21, "[ $index = 0 ] && seed=15; rm -f provisional/*/*", 3);
    let path = verdict["bundle"].as_str().unwrap();
    let output = run_command(&directory, &["replay", path], 3);
    for expected in ["two executions that differ", verdict["trace_hash"].as_str().unwrap(), "seed 15 completed"] {
        assert!(output.contains(expected), "{expected:?} is not in:\n{output}");
    }
    assert!(relaysim_runner::read_bundle(path.as_ref()).unwrap().summary.trace.final_records.is_empty());
}
