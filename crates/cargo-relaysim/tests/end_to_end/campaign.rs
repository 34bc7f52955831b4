//! Campaigns: verdicts, verification, retries and resumption. Runner scripts inject the infrastructure's faults.

use crate::fixture::{CommandOutput, Project};
use relaysim_format::RunResult;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Stdio;

const RUNNER_OPTION: &str = "--runner=sh runner.sh";

fn create_project(name: &str) -> Project {
    let project = Project::new(name);
    project.write_file("tests/sim.rs", include_str!("sources/campaign_test.rs"));
    write_runner(&project, "");
    project
}

/// Writes a runner that logs `$seed`, executes `statement` and then runs `$seed`. Clears the log.
fn write_runner(project: &Project, statement: &str) {
    let script = format!(
        r#"[ "$2" = --relaysim-run ] || exec "$@"
        export LC_ALL=C
        cat > request-$$
        seed=$(sed -n 's/.*"seed":\([0-9]*\).*/\1/p' request-$$)
        echo $seed >> executions.log
        {statement}
        sed 's/"seed":[0-9]*/"seed":'$seed/ request-$$ | "$@""#
    );
    project.write_file("runner.sh", script).write_file("executions.log", "");
}

fn read_executed_seeds(project: &Project) -> Vec<u64> {
    let mut seeds: Vec<u64> = project.read_file("executions.log").lines().map(|line| line.parse().unwrap()).collect();
    seeds.sort();
    seeds
}

fn get_field_values(output: &CommandOutput, field: &str) -> Vec<Value> {
    output.parse_verdicts().iter().map(|verdict| verdict[field].clone()).collect()
}

#[test]
fn hashes_are_equal_for_any_job_count() {
    let project = create_project("campaign_job_counts");
    let hashes = ["--jobs=1", "--jobs=3", "--jobs=32"].map(|jobs| {
        let output = project.run_campaign(&["sleeps", "--seeds=0..200", "--fresh", jobs]).assert_passed(200);
        assert_eq!(get_field_values(&output, "resumed"), [false; 200]);
        get_field_values(&output, "trace_hash")
    });
    assert_eq!(BTreeSet::from_iter(hashes[0].iter().map(Value::as_str)).len(), 200);
    assert_eq!(hashes[0], hashes[1]);
    assert_eq!(hashes[0], hashes[2]);
}

#[test]
fn interrupted_campaign_resumes_with_only_the_missing_seeds() {
    let project = create_project("campaign_resumption");
    for (signal, expected_exit_code) in [(Signal::KILL, None), (Signal::INT, Some(4))] {
        let directory_option = format!("--output-directory=output-{}", signal.as_raw());
        let arguments = [
            "run",
            "sleeps",
            "--seeds=0..30",
            "--jobs=3",
            "--verify=0%",
            "--message-format=json",
            RUNNER_OPTION,
            &directory_option,
        ];
        write_runner(&project, "[ $seed -lt 10 ] || { while kill -0 $PPID; do sleep 0.05; done; exit; }");
        let mut child =
            project.create_relaysim_command(&arguments).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut reported: Vec<Value> =
            lines.by_ref().take(10).map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect();
        // After all three jobs block, no process of this command writes to the log again.
        while reported.len() == 10 && read_executed_seeds(&project).len() < 13 {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        kill_process(Pid::from_child(&child), signal).unwrap();
        assert_eq!(child.wait().unwrap().code(), expected_exit_code);
        assert_eq!(lines.count(), 0);

        write_runner(&project, "");
        let verdicts = project.run_relaysim(&arguments).assert_passed(30).parse_verdicts();
        assert_eq!(read_executed_seeds(&project), Vec::from_iter(10..30));
        reported.sort_by_key(|verdict| verdict["seed"].as_u64());
        reported.iter_mut().for_each(|verdict| verdict["resumed"] = true.into());
        assert_eq!(verdicts[..10], reported);
    }
}

#[test]
fn concurrent_commands_run_each_seed_once() {
    let project = create_project("campaign_concurrency");
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                project
                    .run_campaign(&["sleeps", "--seeds=0..100", "--jobs=1", "--verify=0%", RUNNER_OPTION])
                    .assert_passed(100)
            });
        }
    });
    assert_eq!(read_executed_seeds(&project), Vec::from_iter(0..100));
}

#[test]
fn failure_runs_twice_and_has_no_verdict_until_its_bundle_is_saved() {
    let project = create_project("campaign_failure");
    let arguments = ["sleeps", "--seeds=0..3", "--parameter=failing_seed=1", "--verify=0%", RUNNER_OPTION];
    project.write_file(".relaysim/failures", "a file instead of the directory");
    let output = project.run_campaign(&arguments).assert_exit_code(4).assert_contains("NOT RUN seed 1");
    assert_eq!(get_field_values(&output, "seed"), [0, 2]);

    std::fs::remove_file(project.root.join(".relaysim/failures")).unwrap();
    write_runner(&project, "");
    let verdict = project.run_campaign(&arguments).assert_exit_code(1).parse_verdicts().remove(1);
    // The ledger has both executions, so only their bundle was missing.
    assert_eq!(read_executed_seeds(&project), [0; 0]);
    assert_eq!([&verdict["status"], &verdict["kind"]], ["failed", "error"]);
    assert_eq!(verdict["verified"], true);
    let replay_output = project.run_relaysim(&["replay", verdict["bundle"].as_str().unwrap()]);
    replay_output.assert_exit_code(0).assert_contains(verdict["trace_hash"].as_str().unwrap());

    project
        .run_relaysim(&[&["run"], &arguments[..]].concat())
        .assert_exit_code(1)
        .assert_contains("FAIL sleeps seed 1")
        .assert_contains("replay: relaysim replay")
        .assert_contains("2 passed, 1 failed")
        .assert_contains("3 of 6 faults never fired");

    std::fs::remove_file(verdict["bundle"].as_str().unwrap()).unwrap();
    project.run_campaign(&arguments).assert_exit_code(1).assert_contains("1 of these bundles were deleted");
}

#[test]
fn differing_executions_are_nondeterminism_with_both_outcomes() {
    let project = create_project("campaign_nondeterminism");
    write_runner(&project, "mkdir executed || seed=2");
    let arguments = ["sleeps", "--seeds=1", "--parameter=failing_seed=2", "--verify=all", RUNNER_OPTION];
    let verdict = project.run_campaign(&arguments).assert_exit_code(3).parse_verdicts().remove(0);
    assert_eq!([&verdict["status"], &verdict["kind"]], ["failed", "nondeterminism"]);
    let bundle = relaysim_runner::read_bundle(Path::new(verdict["bundle"].as_str().unwrap())).unwrap();
    assert_eq!(bundle.summary.result, RunResult::Passed);
    assert!(matches!(bundle.divergent_summary.unwrap().result, RunResult::Failed(_)));
}

#[test]
fn killed_attempts_are_retried_and_never_pass() {
    let project = create_project("campaign_retries");
    write_runner(&project, "if mkdir killed-$seed || [ $seed = 2 ]; then kill -9 $$; fi");
    let output = project.run_campaign(&["sleeps", "--seeds=0..3", "--verify=0%", RUNNER_OPTION]).assert_exit_code(4);
    assert_eq!(get_field_values(&output, "seed"), [0, 1]);
    assert_eq!(read_executed_seeds(&project), [0, 0, 1, 1, 2, 2, 2, 2, 2]);
    output.assert_contains(r#"{"type":"not_run","test":"sleeps","seed":2,"#).assert_contains("SIGKILL");

    let output = project.run_campaign(&["sleeps", "--seeds=3..=18446744073709551615", "--jobs=2", "--runner=false"]);
    assert_eq!(output.assert_exit_code(4).assert_contains("consecutive failed attempts").stdout, "");
}

#[test]
fn hang_needs_a_second_attempt() {
    let project = create_project("campaign_hang");
    let output =
        project.run_campaign(&["hangs", "--seeds=18446744073709551615", "--hang-timeout=200ms", RUNNER_OPTION]);
    assert_eq!(get_field_values(&output.assert_exit_code(1), "kind"), ["hang"]);
    assert_eq!(read_executed_seeds(&project), [u64::MAX; 2]);
}

#[test]
fn usage_errors_exit_with_code_2_and_no_verdict() {
    let project = create_project("campaign_usage");
    for (arguments, expected_message) in [
        (&["has_no_client"][..], "no client"),
        (&["sleep"], "the tests are: has_no_client, nested::hangs, sleeps"),
        (&["sleeps", "--parameter=failing_seed=x"], "failing_seed"),
        (&["sleeps", "--parameter=failing_seed"], "NAME=VALUE"),
        (&["sleeps", "--parameter=a=1", "--parameter=a=2"], "two values"),
        (&["sleeps", "--seeds=5..5"], "the range is empty"),
        (&["sleeps", "--jobs=0"], "expected an integer from 1"),
        (&["sleeps", "--schedule=missing.toml"], "cannot read missing.toml"),
        (&["sleeps", "--runner=./missing"], "cannot execute ./missing"),
    ] {
        assert_eq!(project.run_campaign(arguments).assert_exit_code(2).assert_contains(expected_message).stdout, "");
    }
}
