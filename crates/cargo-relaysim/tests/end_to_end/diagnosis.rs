//! `explain --causality`, branches and the bundles of passing seeds, on one build.

use crate::fixture::Project;
use serde_json::Value;

fn record_failures(project: &Project, arguments: &[&str]) -> Vec<String> {
    let verdicts = project
        .run_campaign(&[arguments, &["--seeds=0..60", "--jobs=4"]].concat())
        .assert_exit_code(1)
        .parse_verdicts();
    verdicts.iter().filter_map(|verdict| Some(verdict["bundle"].as_str()?.to_owned())).collect()
}

fn read_json(project: &Project, arguments: &[&str]) -> Value {
    serde_json::from_str(&project.run_relaysim(&[arguments, &["--format=json"]].concat()).assert_exit_code(0).stdout)
        .unwrap()
}

#[test]
fn failures_are_located_in_time_and_passes_replay() {
    let project = Project::new("diagnosis");
    project.write_file("tests/sim.rs", include_str!("sources/diagnosis_test.rs"));
    check_decisive_windows(&project);
    check_last_window(&project);
    check_branch_outputs(&project);
    check_build_without_branches(&project);
    check_passing_bundles(&project);
}

fn check_decisive_windows(project: &Project) {
    for (arguments, expected_type, expected_omission) in [
        (&["lost_update"][..], "drop", Some(false)),
        (&["short_read"], "delivery", Some(false)),
        (&["task_race"], "log", Some(false)),
        (&["interrupted_transaction", "--parameter=is_scheduled=true"], "fault_start", Some(true)),
        (&["interrupted_transaction", "--parameter=is_sparse=true"], "fault_start", Some(false)),
        // The seed draws the density of the faults, and whether automatic triggers start them.
        (&["interrupted_transaction"], "fault_start", None),
    ] {
        for bundle in &record_failures(project, arguments)[..2] {
            let cause_ns = read_json(project, &["trace", bundle, "--type=log"])["time_ns"].as_u64().unwrap();
            let explanation = read_json(project, &["explain", bundle, "--causality", "--jobs=4"]);
            let [start_ns, end_ns] =
                ["start_ns", "end_ns"].map(|name| explanation["decisive_window"][name].as_u64().unwrap());
            assert!(
                (start_ns..end_ns).contains(&cause_ns) && end_ns - start_ns <= 5_000_000_000,
                "{bundle}: {cause_ns}: {explanation}"
            );
            let entries = explanation["decisive_entries"].as_array().unwrap();
            assert!(entries.iter().any(|entry| entry["type"] == expected_type), "{explanation}");
            assert!(entries.iter().any(|entry| entry["text"] == "cause"), "{explanation}");
            assert!(expected_omission.is_none_or(|expected| explanation["omits_later_faults"] == expected), "{bundle}");
        }
    }
    let bundle = &record_failures(project, &["corrupt_from_the_start"])[0];
    project.run_relaysim(&["explain", bundle, "--causality"]).assert_exit_code(0).assert_contains("No decisive window");
}

fn check_last_window(project: &Project) {
    let bundle = &record_failures(project, &["lost_retry"])[0];
    let arguments = ["explain", bundle, "--causality", "--jobs=4", "--branches=64"];
    let explanation = read_json(project, &arguments);
    assert_eq!(explanation["decisive_window"]["start_ns"], 30_000_000_000_u64, "{explanation}");
    assert_eq!(explanation["last_window"]["start_ns"], 110_000_000_000_u64, "{explanation}");
    assert!(explanation["last_entries"].as_array().unwrap().iter().any(|entry| entry["text"] == "cause"));
    let heading = "Last necessary event: 110.000s to 115.000s";
    project
        .run_relaysim(&arguments)
        .assert_contains("35.000s. A later event is necessary too")
        .assert_contains(heading);
    project.run_relaysim(&[&arguments[..], &["--output=retry.html"]].concat()).assert_exit_code(0);
    assert!(project.read_file("retry.html").contains(heading));
}

fn check_branch_outputs(project: &Project) {
    let bundle = &record_failures(project, &["lost_update"])[0];
    let run_explain = |options: &[&str]| project.run_relaysim(&[&["explain", bundle, "--causality"], options].concat());
    assert!(!run_explain(&[]).stdout.contains("necessary"));
    assert_eq!(
        run_explain(&["--jobs=1"]).assert_contains("Decisive window").stdout,
        run_explain(&["--jobs=100"]).stdout
    );
    run_explain(&["--output=page.html", "--save-branch=branch.bundle"]).assert_exit_code(0);
    assert!(project.read_file("page.html").contains("<polyline points=\"0,"));
    project.run_relaysim(&["replay", "branch.bundle"]).assert_exit_code(0).assert_contains("PASS lost_update");
    run_explain(&["--save-branch=branch.bundle"]).assert_exit_code(2).assert_contains("exists");
}

/// The runner replaces the tag of a branch request with one that the build rejects, as the first release rejects that tag.
fn check_build_without_branches(project: &Project) {
    project.write_file("runner.sh", r#"{ dd bs=1 count=21 status=none | tr '\021' '\177'; cat; } | "$@""#);
    let bundle = &record_failures(project, &["interrupted_transaction", "--parameter=is_scheduled=true"])[0];
    let cause_ns = read_json(project, &["trace", bundle, "--type=log"])["time_ns"].as_u64().unwrap();
    let explanation = read_json(project, &["explain", bundle, "--causality", "--runner=sh runner.sh"]);
    let [start_ns, end_ns] = ["start_ns", "end_ns"].map(|name| explanation["decisive_window"][name].as_u64().unwrap());
    assert!(explanation["redraws"] == false && (start_ns..end_ns).contains(&cause_ns), "{cause_ns}: {explanation}");
}

fn check_passing_bundles(project: &Project) {
    // An earlier campaign already has these verdicts, without bundles.
    let verdicts = project.run_campaign(&["lost_update", "--seeds=0..4", "--save-bundles"]).parse_verdicts();
    let verdict = verdicts.iter().find(|verdict| verdict["status"] == "passed").unwrap();
    let [bundle, hash] = ["bundle", "trace_hash"].map(|name| verdict[name].as_str().unwrap());
    project.run_relaysim(&["replay", bundle]).assert_exit_code(0).assert_contains("PASS").assert_contains(hash);
    assert_eq!(read_json(project, &["trace", bundle, "--type=delivery"])["host"], "replica");
    project.run_relaysim(&["explain", bundle, "--causality"]).assert_exit_code(2).assert_contains("did not fail");
}
