//! Automatic triggers, and the reports of what a campaign tested.

use std::time::Duration;

use object::Object;
use relaysim_format::{FaultKind, format_schedule};
use relaysim_runner::read_bundle;
use serde_json::Value;

use crate::farm::fixture::{Farm, TOKEN};
use crate::fixture::{Project, TRACING_DEPENDENCY, format_client_test, run_command};

fn write_sources(project: Project) -> Project {
    project.append_to_file("Cargo.toml", &format!("{TRACING_DEPENDENCY}[lib]\nname = \"server\"\n"));
    project.write_file("src/lib.rs", include_str!("sources/fault_search_library.rs"));
    project.write_file("tests/sim.rs", include_str!("sources/fault_search_test.rs"));
    project
}

fn list_failures(project: &Project, option: &str) -> Vec<Value> {
    let mut verdicts = project.run_campaign(&["--seeds=0..60", option]).parse_verdicts();
    assert_eq!(verdicts.len(), 60);
    verdicts.retain(|verdict| verdict["status"] == "failed");
    verdicts
}

#[test]
fn automatic_triggers_find_a_narrow_window_and_their_schedules_replay_in_another_build() {
    let project = write_sources(Project::new_optimized("automatic-triggers"));
    // The library is compiled without edge guards first, and must be compiled again although only the test changes.
    project.write_file("tests/sim.rs", format_client_test("idle", ""));
    let build_id = project.run_campaign(&["--seeds=0"]).parse_verdicts()[0]["build_id"].clone();
    let build = std::fs::read(project.root.join(".relaysim/builds").join(build_id.as_str().unwrap())).unwrap();
    assert!(object::File::parse(build.as_slice()).unwrap().section_by_name("__sancov_guards").is_none());
    project.write_file("tests/sim.rs", include_str!("sources/fault_search_test.rs"));
    let control_count = list_failures(&project, "--parameter=burst_count=16").len();
    for [option, other_option] in [["--no-pgo", "--release"], ["--release", "--no-pgo"]] {
        let failures = list_failures(&project, option);
        assert!(failures.len() >= 5 * control_count.max(1), "{option}: {} against {control_count}", failures.len());
        for (index, verdict) in failures.iter().enumerate() {
            assert_eq!(verdict["kind"], "error");
            let bundle_path = verdict["bundle"].as_str().unwrap();
            let schedule = read_bundle(bundle_path.as_ref()).unwrap().summary.schedule;
            for (index, entry) in schedule.faults.iter().enumerate() {
                let (fault, end_time) = (&entry.fault, entry.at + entry.fault.duration);
                assert!(Duration::from_secs(15) <= entry.at && end_time <= Duration::from_secs(55), "{entry:?}");
                assert!(fault.kind == FaultKind::Restart && fault.host.starts_with("server-"), "{entry:?}");
                assert!(fault.duration <= Duration::from_millis(100) && entry.trigger.is_none(), "{entry:?}");
                assert!(
                    schedule.faults[index..].iter().all(|later| later.fault.host == fault.host || end_time < later.at)
                );
            }
            if index < 2 {
                let replay = project.run_relaysim(&["replay", bundle_path, "--log=info"]);
                replay.assert_exit_code(0).assert_contains("rewriting the file");
                project.write_file("schedule.toml", format_schedule(&schedule));
                let seed_option = format!("--seeds={}", verdict["seed"]);
                let repeated = project.run_campaign(&[&seed_option, other_option, "--schedule=schedule.toml"]);
                assert_eq!(repeated.parse_verdicts()[0]["trace_hash"], verdict["trace_hash"]);
            }
        }
    }
}

#[test]
#[ignore = "needs llvm-cov-22"]
fn coverage_counts_each_seed_once_locally_after_resuming_and_on_a_farm() {
    let project = write_sources(Project::new("line-coverage"));
    let run_with_tool = |tool: &str, options: &[&str]| {
        let mut command = project.create_relaysim_command(&["run", "--release", "--coverage=coverage.lcov"]);
        run_command(command.args(options).env("LLVM_COV", tool).env("RELAYSIM_TOKEN", TOKEN))
    };
    run_with_tool("./missing-tool", &[]).assert_exit_code(2).assert_contains("rustup component add llvm-tools");

    let farm = Farm::new(1);
    let _server = farm.start_server(0, &["up", "--workers=1"]);
    let farm_option = format!("--farm=http://{}", farm.addresses[0]);
    project.write_file("schedule.toml", "[[fault]]\nat = '1s'\nkind = 'restart'\nhost = 'server-1'\nduration = '7s'");
    for (seed_count, option) in [(2, "--fresh"), (3, "--no-pgo"), (4, &farm_option)] {
        let options = [&format!("--seeds=0..{seed_count}"), "--schedule=schedule.toml", "--verify=100%", option];
        run_with_tool("llvm-cov-22", &options)
            .assert_exit_code(0)
            .assert_contains("Functions that never ran: 1\n")
            .assert_contains("src/lib.rs:24: server::repair_file")
            .assert_contains(&format!("time with a fault: 10.0%\n  faults by kind: restart {seed_count}\n"))
            .assert_contains("most faulted hosts: server-1 (10.0%)")
            .assert_contains("least faulted hosts: spare (0.0%)");
        let lcov = project.read_file("coverage.lcov");
        let (_, record) = lcov.split_once(&format!("SF:{}/src/lib.rs\n", project.root.display())).expect(&lcov);
        assert!(record.contains(&format!("\nDA:8,{}\nDA:9,0\n", 5 * seed_count)), "{lcov}");
    }

    let verdicts = project.run_campaign(&["--seeds=0..30"]).parse_verdicts();
    let failure = verdicts.iter().find(|verdict| verdict["status"] == "failed").unwrap();
    let bundle = read_bundle(failure["bundle"].as_str().unwrap().as_ref()).unwrap();
    project.write_file("schedule.toml", format_schedule(&bundle.summary.schedule));
    let options = [&format!("--seeds={}", failure["seed"]), "--schedule=schedule.toml", "--message-format=json"];
    assert_eq!(run_with_tool("llvm-cov-22", &options).parse_verdicts()[0]["trace_hash"], failure["trace_hash"]);
}
