//! Markers, triggers and saved schedules through a campaign.

use relaysim_format::format_schedule;
use relaysim_runner::read_bundle;

use crate::fixture::{Project, TRACING_DEPENDENCY};

#[test]
fn campaign_counts_markers_and_its_schedules_give_the_same_hashes() {
    let project = Project::new("triggered-faults");
    project.append_to_file("Cargo.toml", TRACING_DEPENDENCY);
    project.write_file("tests/sim.rs", include_str!("sources/faults_test.rs"));
    let output = project.run_relaysim(&["run", "--seeds", "0..6"]).assert_exit_code(1);
    output.assert_contains(
        "unreachable: never reached\n  even seed: 3 seeds\n  datagram 39: 6 seeds\n  received: 6 seeds\n",
    );

    let run_with_marker = |name| project.run_relaysim(&["run", "--seeds=0..1", &format!("--parameter=marker={name}")]);
    run_with_marker("empty datagram").assert_exit_code(1).assert_contains("empty datagram: never reached");

    let (mut schedules, mut has_fired_log_trigger) = (String::new(), false);
    for verdict in project.run_campaign(&["--seeds", "0..6"]).parse_verdicts() {
        assert_eq!(verdict["markers"]["datagram 39"], 11);
        assert_eq!(verdict["markers"]["started \"client\""], 1);
        let replay_arguments = ["replay", verdict["bundle"].as_str().unwrap(), "--log", "trace"];
        project.run_relaysim(&replay_arguments).assert_exit_code(0).assert_contains("sent datagram 399");
        let bundle = read_bundle(verdict["bundle"].as_str().unwrap().as_ref()).unwrap();
        assert!(bundle.log_tail.is_empty(), "a watched event was printed");
        let schedule = format_schedule(&bundle.summary.schedule);
        project.write_file("schedule.toml", &schedule);
        let seeds = format!("{}..{}", bundle.spec.seed, bundle.spec.seed + 1);
        let repeated = project.run_campaign(&["--seeds", &seeds, "--schedule", "schedule.toml"]).parse_verdicts();
        for field in ["trace_hash", "markers", "fault_count", "unfired_fault_count"] {
            assert_eq!(repeated[0][field], verdict[field], "{field} with\n{schedule}");
        }
        has_fired_log_trigger |= schedule.contains("on_log") && verdict["unfired_fault_count"] == 0;
        schedules += &schedule;
    }
    assert!(schedules.contains("on_marker = \"received\""), "{schedules}");
    assert!(has_fired_log_trigger, "{schedules}");
}

#[test]
fn campaign_that_tested_nothing_is_an_error_from_100_seeds() {
    let project = Project::new("vacuous-campaigns");
    project.append_to_file("Cargo.toml", &format!("{TRACING_DEPENDENCY}[features]\nfix = []\n"));
    project.write_file("tests/sim.rs", include_str!("sources/faults_expectations.rs"));
    let run_with_faults = |name: &str, arguments: &[&str]| {
        project.run_relaysim(&[&["run", &format!("--parameter=faults={name}")], arguments].concat())
    };
    for name in ["none", "allowed", "rare"] {
        let output = run_with_faults(name, &["--seeds=0..100"]).assert_exit_code(0);
        assert!(!output.stderr.contains("warning: test"), "{}", output.stderr);
    }
    for name in ["late", "late_profile"] {
        let output = run_with_faults(name, &["--seeds=0..99"]).assert_exit_code(0);
        output.assert_contains("warning: test expectations: no fault fired in any seed");
        let output = run_with_faults(name, &["--seeds=0..100"]).assert_exit_code(2).assert_contains("100 passed");
        output.assert_contains("error: test expectations: no fault fired in any seed");
    }
    run_with_faults("rare", &["--seeds=4..104"]).assert_exit_code(2).assert_contains("allow_unmatched_trigger");
    let output = run_with_faults("misspelt", &["--seeds=0..100", "--report=report.xml"]).assert_exit_code(2);
    for event in [r#"log message "reconect""#, r#"marker "rare""#] {
        let is_expected =
            |line: &str| line.starts_with("error: test expectations: tests/sim.rs:") && line.contains(event);
        assert!(output.stderr.lines().any(is_expected), "{event}: {}", output.stderr);
    }
    assert!(project.read_file("report.xml").contains("vacuous campaign"));

    let run_with_schedule = |keys: &str| {
        let fault = "kind = 'restart'\nhost = 'server'\nduration = '1s'";
        project.write_file("schedule.toml", format!("[[fault]]\n{keys}\n{fault}"));
        run_with_faults("rare", &["--seeds=4..104", "--schedule=schedule.toml"])
    };
    run_with_schedule("at = '0s'\non_log = 'reconnect'").assert_exit_code(0);
    for (keys, expected) in [
        ("at = '0s'\non_log = 'reconect'", "schedule.toml:1: no seed had the log message"),
        ("at = '1h'", "no fault fired in any seed"),
        ("at = '0s'\non_log = ''", "expected a non-empty string"),
        ("at = '2s'\non_log = 'reconnect'\ntrigger_deadline = '1s'", "`trigger_deadline` 1s precedes `at` 2s"),
    ] {
        run_with_schedule(keys).assert_exit_code(2).assert_contains(expected);
    }

    let output = run_with_faults("late", &["--seeds=900..=1000", "--message-format=json"]).assert_exit_code(1);
    let verdict = output.parse_verdicts().pop().unwrap();
    project.run_relaysim(&["recheck", verdict["bundle"].as_str().unwrap(), "--", "--features=fix"]).assert_exit_code(0);
}
