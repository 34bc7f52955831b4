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
