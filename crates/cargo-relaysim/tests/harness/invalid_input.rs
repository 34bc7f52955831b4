//! Mistyped schedules, patterns and output paths on the command line.

use crate::fixture::EXECUTABLE;
use crate::replay::run_command;
use std::fs;
use tempfile::TempDir;

#[track_caller]
fn run_campaign(directory: &TempDir, options: &[&str], expected_code: i32) -> String {
    let arguments = ["run", "--seeds=0..2", "--jobs=1", "--executable", EXECUTABLE.path().to_str().unwrap()];
    run_command(directory, &[&arguments, options].concat(), expected_code)
}

/// Returns the sorted paths in a subdirectory of the output directory.
fn list_files(directory: &TempDir, subdirectory: &str) -> Vec<String> {
    let entries = fs::read_dir(directory.path().join(".relaysim").join(subdirectory)).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path().display().to_string()));
    paths.sort();
    paths
}

#[test]
fn a_fault_that_the_test_rejects_is_reported_with_its_line() {
    let directory = tempfile::tempdir().unwrap();
    for (keys, expected_cause) in [
        ("kind = 'restart'\nhost = 'sever'", "no host matches \"sever\"; the hosts are server, client"),
        ("kind = 'restart'\nhost = '*'", "client is a client"),
        ("kind = 'hold'\nhost = 'server'\npeer = 'edge-*'", "no host matches \"edge-*\""),
        ("kind = 'pause'\nhost = 'server'\non_log = 'a'\ntrigger_host = 'b'", "no host matches \"b\""),
        ("kind = 'pause'\nhost = 'server'\non_marker = ''", "a marker name has 0 bytes"),
    ] {
        let header = "[[fault]]\nat = '1h'\nduration = '1s'\n";
        let text = format!("\u{feff}{header}kind = 'pause'\nhost = 'SERVER'\n\n{header}{keys}");
        fs::write(directory.path().join("faults.toml"), text.replace('\n', "\r\n")).unwrap();
        let output = run_campaign(&directory, &["process_state", "--schedule=faults.toml"], 2);
        assert!(output.contains("process_state: faults.toml:7: ") && output.contains(expected_cause), "{output}");
    }
}

#[test]
fn an_isolation_pattern_without_a_match_is_a_usage_error() {
    let directory = tempfile::tempdir().unwrap();
    let options = ["client_action", "--parameter=isolated_statics=harness-fixture::*", "--report=junit.xml"];
    let output = run_campaign(&directory, &options, 2);
    assert!(fs::read_to_string(directory.path().join("junit.xml")).unwrap().contains("2 seeds not run"));
    assert!(output.contains("tests/sim.rs:") && output.contains("matches \"harness-fixture::*\""), "{output}");
}

#[test]
fn host_names_and_duration_units_are_case_insensitive() {
    let directory = tempfile::tempdir().unwrap();
    run_campaign(&directory, &["client_action", "--parameter=action=panic", "--hang-timeout=5500 MS"], 1);
    let bundle = &list_files(&directory, "failures")[0];
    let output = run_command(&directory, &["replay", bundle, "--host=CLIENT", "--last=1.5S"], 0);
    assert!(output.contains("client] starting panic"), "{output}");
}

#[test]
fn no_command_overwrites_stored_data() {
    let directory = tempfile::tempdir().unwrap();
    run_campaign(&directory, &["client_action", "--parameter=action=panic", "--trace=full"], 1);
    let [bundle, trace, other_bundle, _] = list_files(&directory, "failures").try_into().unwrap();
    let build = &list_files(&directory, "builds")[0];
    fs::write(directory.path().join("newer.bundle"), b"RSIMBNDL\x02\0\0\0").unwrap();
    // An export can replace an export of the same run.
    for _ in 0..2 {
        run_command(&directory, &["export", &other_bundle, "--output=other.export"], 0);
    }
    for path in [".relaysim/ledger.sqlite", "newer.bundle", "other.export", build, &trace, &other_bundle] {
        let contents = fs::read(directory.path().join(path)).unwrap();
        for subcommand in ["explain", "export", "shrink", "trace"] {
            let output = run_command(&directory, &[subcommand, &bundle, "--output", path], 2);
            assert!(output.contains("would overwrite"), "{subcommand} {path}: {output}");
        }
        assert!(fs::read(directory.path().join(path)).unwrap() == contents, "{path} changed");
    }
}

#[test]
fn replay_that_cannot_write_its_build_or_its_result_is_an_infrastructure_error() {
    let directory = tempfile::tempdir().unwrap();
    run_campaign(&directory, &["client_action", "--parameter=action=panic"], 1);
    run_command(&directory, &["export", &list_files(&directory, "failures")[0], "--output=run.export"], 0);
    for (script, expected) in [("\"$@\"", 0), ("\"$@\" >/dev/full", 4), ("TMPDIR=run.export \"$@\"", 4)] {
        let mut command = std::process::Command::new("sh");
        command.args(["-c", script, "sh", env!("CARGO_BIN_EXE_relaysim"), "replay", "run.export"]);
        assert_eq!(command.current_dir(&directory).output().unwrap().status.code(), Some(expected), "{script}");
    }
}

#[test]
fn schedules_with_millions_of_values_are_refused_under_a_memory_limit() {
    let directory = tempfile::tempdir().unwrap();
    let dotted_keys = String::from_iter((0..2_000).map(|index| format!("{index}{}=1\n", ".a".repeat(60))));
    for (text, expected) in [
        (format!("fault = [{}]", "1,".repeat(8_000_000)), "exceeds the limit of 256 KiB"),
        ("[[fault]]\n".repeat(1_600_000), "faults.toml:1:1: missing field"),
        (format!("[[fault]]\n{dotted_keys}").repeat(60), "faults.toml:1:1: missing field"),
    ] {
        fs::write(directory.path().join("faults.toml"), text).unwrap();
        let script = "ulimit -v 1048576 && exec \"$0\" run --schedule=faults.toml";
        let mut command = std::process::Command::new("sh");
        let output =
            command.args(["-c", script, env!("CARGO_BIN_EXE_relaysim")]).current_dir(&directory).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && stderr.contains(expected), "{}: {stderr:.500}", output.status);
    }
}
