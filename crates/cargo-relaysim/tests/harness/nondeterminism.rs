#![cfg(target_arch = "x86_64")]

use crate::fixture::EXECUTABLE;
use crate::replay::run_command;
use serde_json::Value;

/// About 50 seeds differ between their two executions. The probability of none is below 1e-21.
#[test]
fn a_campaign_reports_a_rare_untrappable_leak_with_both_sides() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let build = format!("--executable={}", EXECUTABLE.path().display());
    let options = ["--seeds=0..5000", "--verify=all", "--jobs=4", "--output-directory=.", "--message-format=json"];
    let output = run_command(&directory, &[&["run", "rare_leak", &build], &options[..]].concat(), 3);
    let messages = output.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let verdicts: Vec<_> = messages.filter(|message| message["type"] == "verdict").collect();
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

#[test]
fn a_completed_execution_of_an_endless_seed_is_nondeterminism() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let build = format!("--executable={}", EXECUTABLE.path().display());
    // Seed 20 never ends. Its first execution, which has the shorter timeout, is replaced with seed 15, which panics.
    let runner = r#"--runner=sh -c 'LC_ALL=C sed /secs\":0,/s/seed\":20,/seed\":15,/ | "$@"' sh"#;
    let options = ["--seeds=20", "--hang-timeout=500ms", "--output-directory=.", "--message-format=json"];
    let output = run_command(&directory, &[&["run", "hang_by_seed", &build, runner], &options[..]].concat(), 3);
    let mut messages = output.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let verdict = messages.find(|message| message["type"] == "verdict").unwrap();
    assert_eq!(verdict["kind"], "nondeterminism");

    let output = run_command(&directory, &["replay", verdict["bundle"].as_str().unwrap()], 3);
    assert!(!output.contains("replaying again"), "{output}");
}
