//! The commands that run trials: `shrink`, `explain --causality` and `compare`.

use super::fixture::{Farm, Process, wait_until};
use serde_json::Value;
use std::fs;
use std::os::unix::fs::PermissionsExt;

#[test]
fn shrink_on_a_farm_with_a_lost_worker_has_the_local_result() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator", "--lease-duration=2s"]);
    let worker = farm.start_worker("a", "");
    let options = ["periodic", "--seeds=9999", "--parameter=failure_period=3", "--parameter=has_faults=true"];
    let verdicts = farm.run_campaign(&options).assert_exit_code(1).parse_verdicts();
    let (url, campaigns) = (verdicts[0]["bundle"].as_str().unwrap(), farm.list_campaigns());
    drop(worker);

    let lost_worker = farm.start_worker("lost", "touch started; while kill -0 $PPID; do sleep 0.1; done; exit 1");
    let farm_option = format!("--farm=http://{}", farm.addresses[0]);
    let shrink = Process::spawn(&mut farm.create_command(&["shrink", url, "--output=farm.toml", &farm_option]));
    wait_until(|| farm.get_path("started").exists());
    drop(lost_worker);
    let workers = ["b", "c"].map(|name| farm.start_worker(name, "echo $seed >> seeds"));
    let outputs = [shrink.wait_for_exit(), farm.run_relaysim(&["shrink", url, "--output=local.toml", "--jobs=2"])];

    let [farm_rate, local_rate] = outputs.map(|output| {
        let output = output.assert_exit_code(0).assert_contains("Kept 0 of ");
        output.stdout.lines().find(|line| line.contains("new seeds: ")).unwrap().to_owned()
    });
    assert_eq!(farm_rate, local_rate);
    assert!(farm_rate.contains("fails 33 of 100"), "{farm_rate}");
    assert!(fs::read_to_string(farm.get_path("seeds")).unwrap().lines().count() > 100);
    let [farm_bundle, local_bundle] =
        ["farm.bundle", "local.bundle"].map(|name| relaysim_runner::read_bundle(&farm.get_path(name)).unwrap());
    assert_eq!(
        (farm_bundle.spec, farm_bundle.summary.trace_hash),
        (local_bundle.spec, local_bundle.summary.trace_hash)
    );
    let [farm_curve, local_curve] = [&farm_option, "--jobs=2"].map(|option| {
        farm.run_relaysim(&["explain", url, "--causality", "--branches=2", option]).assert_exit_code(0).stdout
    });
    assert!(farm_curve.contains("| 2 of 2"), "{farm_curve}");
    assert_eq!(farm_curve, local_curve);
    assert_eq!(farm.list_campaigns(), campaigns);

    // The runner gives a branch request an unknown tag, which it is for a build of the first release.
    drop(workers);
    let _worker = farm.start_worker("d", r"LC_ALL=C sed -i '2s/^\x11/\x7f/' request-$$");
    let output = farm.run_relaysim(&["explain", url, "--causality", "--format=json", &farm_option]).assert_exit_code(0);
    assert_eq!(serde_json::from_str::<Value>(&output.stdout).unwrap()["redraws"], false);
}

/// Writes the builds `0` to `3`, which have those revisions.
fn write_revisions(farm: &Farm) {
    let (mut build, text) = (fs::read(&farm.executable_path).unwrap(), b"revision of the build: 0");
    let position = build.windows(text.len()).position(|window| window == text).unwrap() + text.len() - 1;
    for name in ["0", "1", "2", "3"] {
        build[position] = name.as_bytes()[0];
        fs::write(farm.get_path(name), &build).unwrap();
        fs::set_permissions(farm.get_path(name), fs::Permissions::from_mode(0o755)).unwrap();
    }
}

#[test]
fn compare_gives_both_builds_the_same_faults_here_and_on_a_farm() {
    let farm = Farm::new(1);
    write_revisions(&farm);
    let run_compare = |options: &[&str]| {
        let arguments = ["compare", "periodic", "--old=./0", "--seeds=9000..9016", "--parameter=has_faults=true"];
        farm.run_relaysim(&[&arguments, options].concat())
    };
    run_compare(&["--new=./0", "--max-increase=start_ms.p50=0%"])
        .assert_exit_code(0)
        .assert_contains("16 seeds compared with equal faults (16 with equal traces)")
        .assert_contains("--max-increase start_ms.p50=0%: met");
    run_compare(&["--new=./1", "--max-increase=start_ms.p90=5%", "--max-decrease=start_ms.mean=0"])
        .assert_exit_code(1)
        .assert_contains("+10% (+10% to +10%) *")
        .assert_contains("start_ms.p90=5%: EXCEEDED")
        .assert_contains("start_ms.mean=0: met");
    run_compare(&["--new=./1", "--max-increase=timer_ms.p50=5%"])
        .assert_exit_code(1)
        .assert_contains("timer_ms.p50=5%: EXCEEDED");
    run_compare(&["--new=./1", "--max-increase=stop_ms.p90=5%"])
        .assert_exit_code(2)
        .assert_contains("no compared seed has");
    run_compare(&["--new=./3"])
        .assert_exit_code(0)
        .assert_contains("16 seeds")
        .assert_contains("the old build drew all");
    run_compare(&["--new=./missing"]).assert_exit_code(2).assert_contains("--new ./missing");

    let _coordinator = farm.start_server(0, &["coordinator"]);
    let _workers = ["a", "b"].map(|name| farm.start_worker(name, ""));
    let [farm_report, local_report] = [&format!("--farm=http://{}", farm.addresses[0]), "--jobs=2"].map(|option| {
        run_compare(&["--new=./2", option])
            .assert_exit_code(2)
            .assert_contains("with the faults that the other build drew");
        let output = run_compare(&["--new=./1", "--parameter=failure_period=10", "--message-format=json", option]);
        serde_json::from_str::<Value>(&output.assert_exit_code(1).stdout).unwrap()
    });
    assert_eq!(farm_report, local_report);
    let count = &farm_report["values"][0]["changes"]["count"];
    assert!(farm_report["compared_seed_count"] == 14 && count["old"].as_f64() > Some(1.0), "{farm_report}");
    assert_eq!(count["old"], count["new"]);
    let has_pause = |seed: u64| {
        let seeds = format!("--seeds={seed}");
        let arguments = ["compare", "periodic", "--old=./0", "--new=./1", &seeds, "--message-format=json"];
        let output = farm
            .run_relaysim(&[&arguments[..], &["--parameter=has_faults=true", "--parameter=failure_period=1"]].concat());
        let report: Value = serde_json::from_str(&output.stdout).unwrap();
        let bundle = relaysim_runner::read_bundle(report["failed_runs"]["old"][0]["bundle"].as_str().unwrap().as_ref());
        bundle.unwrap().summary.schedule.faults[0].fault.kind == relaysim_format::FaultKind::Pause
    };
    assert_eq!([9002, 9003].map(has_pause), [false, true], "the builds draw the faults in turn");
    let bundle = farm_report["failed_runs"]["new"][1]["bundle"].as_str().unwrap();
    farm.run_relaysim(&["replay", bundle]).assert_exit_code(0).assert_contains("9010 is unlucky");
}
