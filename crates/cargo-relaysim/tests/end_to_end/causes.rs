//! The identity of failures that have no line of their own, and the history in a chain of baselines.

use crate::fixture::{CommandOutput, Project, create_temporary_directory, run_command};
use relaysim_shared_fixture::share_fixture;
use serde_json::Value;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

/// The run of the first test interrupts the command, and ends only when it is killed.
const INTERRUPTING_RUNNER: &str =
    r#"--runner=sh -c '[ "$2" = --relaysim-run ] || exec "$@"; kill $PPID; exec sleep 600' sh"#;

static BUILD: LazyLock<PathBuf> = LazyLock::new(|| share_fixture!("causes", build_tests));

fn build_tests() -> PathBuf {
    let project = Project::new("causes");
    project.write_file("tests/sim.rs", include_str!("sources/causes_test.rs"));
    let verdicts = project.run_campaign(&["playback", "--seeds=0"]).assert_passed(1).parse_verdicts();
    let path = project.root.join(".relaysim/builds").join(verdicts[0]["build_id"].as_str().unwrap());
    relaysim_runner::archive_build(&path, &Path::new(env!("CARGO_TARGET_TMPDIR")).join("causes")).unwrap().1
}

pub fn run_campaign(directory: &Path, arguments: &[&str]) -> CommandOutput {
    let mut command = Command::new(env!("CARGO_BIN_EXE_relaysim"));
    command.args(["run", "--message-format=json", "--jobs=2", "--executable"]).arg(&*BUILD);
    run_command(command.args(arguments).current_dir(directory))
}

fn list_cause_ids(arguments: &[&str]) -> Vec<Value> {
    let verdicts = run_campaign(create_temporary_directory().path(), arguments).assert_exit_code(1).parse_verdicts();
    verdicts.iter().map(|verdict| verdict["cause_id"].clone()).collect()
}

/// Returns the index of the first equal ID for each ID.
fn group_ids(ids: &[Value]) -> Vec<usize> {
    ids.iter().map(|id| ids.iter().position(|other| other == id).unwrap()).collect()
}

#[test]
fn stalls_of_other_clients_or_tests_have_other_causes() {
    for parameter in ["--parameter=deadlock=false", "--parameter=deadlock=true"] {
        let ids = list_cause_ids(&["playback", "--seeds=1..6", parameter]);
        assert_eq!(group_ids(&ids), [0, 0, 0, 3, 4]);
        let directory = create_temporary_directory();
        let entry = format!("[[cause]]\nid = {}\nnote = 'viewer'\nmax_rate = 1", ids[0]);
        fs::write(directory.path().join("known.toml"), entry).unwrap();
        for (test, seeds, expected) in [("playback", "1..4", 0), ("playback", "4", 1), ("billing", "1", 1)] {
            run_campaign(directory.path(), &[test, "--seeds", seeds, parameter, "--known-failures=known.toml"])
                .assert_exit_code(expected);
        }
    }
}

#[test]
fn cause_of_a_hang_is_its_task_and_not_the_interrupted_line() {
    assert_eq!(group_ids(&list_cause_ids(&["endless_loop", "--seeds=0..4", "--hang-timeout=200ms"])), [0, 0, 2, 2]);
}

#[test]
fn deadlocks_on_different_locks_have_different_causes() {
    assert_eq!(group_ids(&list_cause_ids(&["lock_deadlock", "--seeds=0..3"])), [0, 1, 1]);
}

#[test]
fn hang_without_a_task_has_one_cause() {
    assert_eq!(group_ids(&list_cause_ids(&["other_loops", "--seeds=0..2", "--hang-timeout=200ms"])), [0, 0]);
}

#[test]
fn hangs_of_different_tasks_from_one_spawn_site_have_different_causes() {
    let ids = list_cause_ids(&["other_loops", "--seeds=2..6", "--hang-timeout=200ms"]);
    assert_eq!(group_ids(&ids), [0, 1, 2, 3]);
}

#[test]
fn hang_in_a_deep_recursion_has_one_cause() {
    assert_eq!(group_ids(&list_cause_ids(&["deep_recursion", "--seeds=0..4", "--hang-timeout=200ms"])), [0; 4]);
}

#[test]
fn timeouts_at_different_lines_of_one_client_have_different_causes() {
    assert_eq!(group_ids(&list_cause_ids(&["two_bugs", "--seeds=0..2"])), [0, 1]);
}

#[test]
fn hangs_in_different_callees_of_one_task_have_different_causes() {
    assert_eq!(group_ids(&list_cause_ids(&["two_bugs", "--seeds=2..4", "--hang-timeout=200ms"])), [0, 1]);
}

#[test]
fn loop_has_one_cause_wherever_it_spends_its_time() {
    assert_eq!(group_ids(&list_cause_ids(&["two_bugs", "--seeds=4..10", "--hang-timeout=200ms"])), [0; 6]);
}

#[test]
fn each_stall_of_a_session_has_one_cause() {
    let ids = list_cause_ids(&["session_bugs", "--seeds=0..48"]);
    assert_eq!(group_ids(&ids), Vec::from_iter((0..48).map(|seed| seed % 8)));
}

#[test]
fn each_expired_timeout_of_a_client_has_one_cause() {
    let ids = list_cause_ids(&["timeout_bugs", "--seeds=0..30"]);
    assert_eq!(group_ids(&ids), Vec::from_iter((0..30).map(|seed| seed % 5)));
}

#[test]
fn cause_of_a_leak_is_its_owner_and_not_the_last_allocation() {
    assert_eq!(group_ids(&list_cause_ids(&["leak_bugs", "--seeds=0..4"])), [0, 1, 0, 1]);
}

#[test]
fn replaced_id_of_a_known_failure_is_an_error_that_lists_its_successors() {
    let directory = create_temporary_directory();
    let arguments = ["two_bugs", "--seeds=0..2"];
    let verdicts = run_campaign(directory.path(), &arguments).assert_exit_code(1).parse_verdicts();
    // The ID of both timeouts in 0.1.1.
    fs::write(directory.path().join("known.toml"), "[[cause]]\nid = '726eba82ac84d116'\nnote = ''\nmax_rate = 1")
        .unwrap();
    let output = run_campaign(directory.path(), &[&arguments[..], &["--known-failures=known.toml"]].concat());
    let mut output = output.assert_exit_code(2).assert_contains("is an ID of relaysim 0.1.1");
    for verdict in verdicts {
        let (id, location) = (verdict["cause_id"].as_str().unwrap(), verdict["location"].as_str().unwrap());
        output = output.assert_contains(&format!("{id} (1 seed, {location})"));
    }
}

/// Runs a job in a new output directory. Returns the status and the number of rates of the first cause of `playback`.
fn run_nightly_job(directory: &Path, arguments: &[&str], expected_exit_code: i32) -> Option<(String, usize)> {
    let path = directory.join("last.json");
    let baseline_option = Vec::from_iter(path.exists().then_some("--baseline=last.json"));
    run_campaign(
        directory,
        &[
            &[
                "--skip=endless_loop",
                "--skip=other_loops",
                "--skip=deep_recursion",
                "--skip=lock_deadlock",
                "--skip=two_bugs",
                "--skip=session_bugs",
                "--skip=leak_bugs",
                "--report=last.json",
            ],
            arguments,
            &baseline_option,
        ]
        .concat(),
    )
    .assert_exit_code(expected_exit_code);
    fs::remove_dir_all(directory.join(".relaysim")).unwrap();
    let report: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    let campaign = report["campaigns"].as_array()?.iter().find(|campaign| campaign["test"] == "playback")?;
    let group = &campaign["failure_groups"][0];
    Some((group["status"].as_str()?.into(), group["rates"].as_array()?.len()))
}

#[test]
fn baseline_keeps_the_history_of_a_test_that_did_not_run() {
    for (option, expected_exit_code) in [("--skip=playback", 1), (INTERRUPTING_RUNNER, 4)] {
        let directory = create_temporary_directory();
        assert_eq!(run_nightly_job(directory.path(), &["--seeds=0..2"], 1), Some(("new".into(), 1)));
        for seeds in ["--seeds=8..10", "--seeds=16..18"] {
            assert_eq!(run_nightly_job(directory.path(), &[seeds, option], expected_exit_code), None);
        }
        assert_eq!(run_nightly_job(directory.path(), &["--seeds=24..26"], 1), Some(("ongoing".into(), 2)), "{option}");
    }
}

#[test]
fn repeated_job_repeats_its_statuses() {
    let directory = create_temporary_directory();
    for (seeds, status, rate_count) in
        [("0..2", "new", 1), ("0..2", "new", 1), ("0..3", "new", 1), ("8..10", "ongoing", 2), ("8..10", "ongoing", 2)]
    {
        assert_eq!(run_nightly_job(directory.path(), &["--seeds", seeds], 1), Some((status.into(), rate_count)));
    }
}

#[test]
fn interrupted_repetition_changes_no_status() {
    let directory = create_temporary_directory();
    assert_eq!(run_nightly_job(directory.path(), &["--seeds=0..2"], 1), Some(("new".into(), 1)));
    for (seeds, status, rate_count) in [("--seeds=0..2", "new", 1), ("--seeds=8..10", "ongoing", 2)] {
        run_nightly_job(directory.path(), &["--seeds=0..2", INTERRUPTING_RUNNER], 4);
        assert_eq!(run_nightly_job(directory.path(), &[seeds], 1), Some((status.into(), rate_count)));
    }
}

#[test]
fn overlapping_range_keeps_the_earlier_campaigns() {
    let directory = create_temporary_directory();
    for (seeds, expected) in [("0..2", "new"), ("0..3", "new"), ("3..12", "ongoing"), ("0..4", "ongoing")] {
        run_campaign(directory.path(), &["playback", "--seeds", seeds, "--report=report.json"]).assert_exit_code(1);
        let report: Value = serde_json::from_slice(&fs::read(directory.path().join("report.json")).unwrap()).unwrap();
        let groups = report["campaigns"][0]["failure_groups"].as_array().unwrap();
        assert_eq!(groups.last().unwrap()["status"], expected, "{seeds}");
        run_campaign(directory.path(), &["playback", "--seeds=0", "--parameter=deadlock=true"]).assert_passed(1);
    }
}

/// The builds of eed4887 are those without a description.
#[test]
fn older_build_refuses_the_schedule_keys_that_it_would_ignore() {
    let directory = create_temporary_directory();
    let mut build = fs::read(&*BUILD).unwrap();
    let offset = build.windows(8).rposition(|bytes| bytes == b"RSIMDESC").unwrap();
    build[offset] = 0;
    fs::write(directory.path().join("contents"), build).unwrap();
    run_command(Command::new("install").args(["contents", "build"]).current_dir(&directory)).assert_exit_code(0);
    for keys in [
        "kind = 'signal'\nsignal = 'sighup'\nfatal = true",
        "kind = 'loss'\nprobability = 1.0\nduration = '1s'\nonly = 'tcp'",
    ] {
        fs::write(directory.path().join("faults.toml"), format!("[[fault]]\nat = '1h'\nhost = '*'\n{keys}")).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_relaysim"));
        command.args(["run", "playback", "--seeds=0", "--executable=./build", "--schedule=faults.toml"]);
        run_command(command.current_dir(&directory)).assert_exit_code(2).assert_contains("would ignore");
    }
}

#[test]
fn old_builds_are_deleted_unless_they_have_a_bundle_or_an_incomplete_campaign() {
    let directory = create_temporary_directory();
    let mut build = fs::read(&*BUILD).unwrap();
    let mut build_paths = Vec::new();
    // The builds differ in a padding byte of the ELF header. Seed 0 passes.
    for (index, (option, expected_exit_code)) in [
        ("--seeds=0", 0),
        ("--seeds=1", 1),
        ("--save-bundles", 0),
        (INTERRUPTING_RUNNER, 4),
        ("--seeds=0", 0),
        ("--seeds=0", 0),
        ("--seeds=0", 0),
        ("--seeds=0", 0),
    ]
    .into_iter()
    .enumerate()
    {
        build[15] = index as u8;
        fs::write(directory.path().join("contents"), &build).unwrap();
        run_command(Command::new("install").args(["contents", "build"]).current_dir(&directory)).assert_exit_code(0);
        let mut command = Command::new(env!("CARGO_BIN_EXE_relaysim"));
        command.args(["run", "playback", "--executable=./build", option]).current_dir(&directory);
        run_command(command.args((!option.starts_with("--seeds")).then_some("--seeds=0")))
            .assert_exit_code(expected_exit_code);
        let build_id = relaysim_format::BuildId::compute(&build);
        build_paths.push(relaysim_runner::get_build_path(&directory.path().join(".relaysim"), build_id));
    }
    let existing_indices = (0..build_paths.len()).filter(|&index| build_paths[index].exists());
    assert_eq!(Vec::from_iter(existing_indices), [1, 2, 3, 5, 6, 7]);
}
