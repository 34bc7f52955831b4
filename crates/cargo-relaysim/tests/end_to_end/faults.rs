//! Markers, triggers and saved schedules through a campaign.

use relaysim_format::format_schedule;
use relaysim_runner::read_bundle;

use crate::fixture::Project;

#[test]
fn campaign_counts_markers_and_its_schedules_give_the_same_hashes() {
    let project = Project::new("triggered-faults");
    project.append_to_file("Cargo.toml", "tracing = \"0.1\"\n");
    project.write_file("tests/sim.rs", include_str!("sources/faults_test.rs"));
    let output = project.run_relaysim(&["run", "--seeds", "0..6"]).assert_exit_code(1);
    output.assert_contains(
        "unreachable: never reached\n  even seed: 3 seeds\n  datagram 39: 6 seeds\n  received: 6 seeds\n",
    );

    let run_with_marker = |name| project.run_relaysim(&["run", "--seeds=0..1", &format!("--parameter=marker={name}")]);
    run_with_marker("empty datagram").assert_exit_code(1).assert_contains("empty datagram: never reached");
    let output = run_with_marker("recieved").assert_exit_code(2).assert_contains("tests/sim.rs:");
    output.assert_contains(r#"has the name "recieved"; the markers are ["empty datagram", "even seed", "received", "#);

    let (mut schedules, mut has_fired_log_trigger) = (String::new(), false);
    for verdict in project.run_campaign(&["--seeds", "0..6"]).parse_verdicts() {
        assert_eq!(verdict["markers"]["datagram 39"], 11);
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
fn trigger_needs_its_text_in_the_sources_or_in_a_run() {
    let project = Project::new("trigger-spelling");
    project.append_to_file("Cargo.toml", "tracing = \"0.1\"\n");
    project.write_file("tests/sim.rs", include_str!("sources/faults_spelling.rs"));
    let run_with_triggers = |name: &str, arguments: &[&str]| {
        project.run_relaysim(&[&["run", &format!("--parameter=triggers={name}")], arguments].concat())
    };
    run_with_triggers("rare", &["--seeds=0..4"]).assert_exit_code(0);
    run_with_triggers("computed", &["--seeds=0..4"]).assert_exit_code(0);
    run_with_triggers("computed", &["--seeds=0..3"]).assert_exit_code(2).assert_contains("allow_unmatched_trigger");
    let output = run_with_triggers("misspelt", &["--seeds=0..4", "--report=report.xml"]).assert_exit_code(2);
    for event in [r#"log message "reconect""#, r#"marker "at lats""#, r#"marker "rare""#, r#"marker "shard 7 mvoed""#] {
        let is_expected = |line: &str| line.starts_with("error: test spelling: tests/sim.rs:") && line.contains(event);
        assert!(output.stderr.lines().any(is_expected), "{event}: {}", output.stderr);
    }
    assert!(project.read_file("report.xml").contains("unmatched triggers"));

    let run_with_schedule = |text: &str| {
        let fault = "at = '0s'\nkind = 'restart'\nhost = 'server'\nduration = '1s'";
        project.write_file("schedule.toml", format!("[[fault]]\non_log = '{text}'\n{fault}"));
        run_with_triggers("computed", &["--seeds=0..3", "--schedule=schedule.toml"])
    };
    run_with_schedule("entered TimedOut").assert_exit_code(0);
    run_with_schedule("reconnect").assert_exit_code(0);
    run_with_schedule("reconect").assert_exit_code(2).assert_contains("schedule.toml:1: no seed had the log message");
}
