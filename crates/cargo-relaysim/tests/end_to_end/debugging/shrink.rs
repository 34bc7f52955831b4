use super::{PROXY_NAME, RECORDING, create_project, run_subcommand};
use std::time::Duration;

#[test]
fn shrunk_schedule_has_the_necessary_faults_and_is_a_regression_test() {
    let project = create_project("regression");
    let shrink_schedule = |job_option| {
        let arguments =
            ["shrink", &RECORDING.counter_bundle, "--output=tests/a b.toml", "--seeds-per-candidate=1", job_option];
        let output = project.run_relaysim(&arguments).assert_exit_code(0).assert_contains("Kept 2 of 14 faults");
        output.assert_contains("this schedule fails 100 of 100");
        project.read_file("tests/a b.toml")
    };
    let [narrow_text, wide_text, text] = ["--jobs=1", "--jobs=64", "--jobs=4"].map(shrink_schedule);
    assert_eq!(shrink_schedule("--jobs=4"), text);

    for text in [&narrow_text, &wide_text, &text] {
        let faults = relaysim_format::parse_schedule(text).unwrap().faults;
        let [isolation, restart] = [&faults[0].fault, &faults[1].fault];
        assert_eq!((isolation.host.as_str(), restart.host.as_str()), (PROXY_NAME, "server"));
        assert!((400..=1000).contains(&isolation.duration.as_millis()), "{isolation}");
        assert_eq!(restart.duration, Duration::from_millis(1));
    }

    project
        .run_relaysim(&["replay", "--quiet", "tests/a b.bundle"])
        .assert_exit_code(0)
        .assert_contains("error[panic]");
    let words = shlex::split(text.lines().next().unwrap().strip_prefix("# cargo relaysim ").unwrap()).unwrap();
    let arguments: Vec<_> = words.iter().map(String::as_str).collect();
    project.run_relaysim(&arguments).assert_exit_code(1).assert_contains("100 seeds: error[panic]");
}

#[test]
fn input_bundle_is_never_overwritten() {
    let bundle = &RECORDING.counter_bundle;
    for output in [bundle, &bundle.replace(".bundle", ".toml")] {
        run_subcommand("shrink", bundle, &["--output", output]).assert_exit_code(2).assert_contains("would overwrite");
    }
}

#[test]
fn unrelated_file_is_never_overwritten() {
    let project = create_project("unrelated");
    project.write_file("other.bundle", "contents");
    let arguments = ["shrink", &RECORDING.counter_bundle, "--output=other.toml"];
    project.run_relaysim(&arguments).assert_exit_code(2).assert_contains("would overwrite other.bundle");
    assert_eq!(project.read_file("other.bundle"), "contents");
    for (output, expected) in [("Cargo.toml", "not a schedule"), ("src", "is a directory")] {
        let arguments = ["shrink", &RECORDING.counter_bundle, "--output", output];
        project.run_relaysim(&arguments).assert_exit_code(2).assert_contains(expected);
    }
}

#[test]
fn thousands_of_unrelated_faults_are_neither_listed_nor_kept() {
    let report = run_subcommand("replay", &RECORDING.dense_bundle, &["--quiet"]).assert_exit_code(0).stdout;
    let last_faults = report.lines().find(|line| line.contains("last faults:")).unwrap();
    assert!(
        last_faults.contains(&format!("isolate {PROXY_NAME}")) && !last_faults.contains("unrelated"),
        "{last_faults}"
    );
    let output_option = format!("--output={}", RECORDING.directory.join("dense.toml").display());
    let output =
        run_subcommand("shrink", &RECORDING.dense_bundle, &[&output_option, "--no-weaken", "--seeds-per-candidate=1"]);
    output.assert_exit_code(0).assert_contains("Kept 2 of 3014 faults");
}

#[test]
fn larger_schedule_is_recommended_if_the_smallest_depends_on_its_seed() {
    let output_option = format!("--output={}", RECORDING.directory.join("rare.toml").display());
    let output = run_subcommand("shrink", &RECORDING.vulnerable_bundle, &[&output_option]).assert_exit_code(0);
    let output = output.assert_contains("Kept 1 of 80 faults").assert_contains("; the original fails 100 of 100");
    let output = output.assert_contains("rare.regression.toml, with 40 of the original faults, fails 100 of 100");
    let command = output.stdout.lines().find(|line| line.contains("regression test: cargo relaysim run")).unwrap();
    assert!(command.contains("rare.regression.toml"), "{command}");
    let (schedule, _) = relaysim_runner::read_schedule(&RECORDING.directory.join("rare.regression.toml")).unwrap();
    assert!(schedule.faults.len() == 40 && schedule.faults.iter().all(|scheduled| scheduled.fault.host == "server"));
}

#[test]
fn only_the_result_of_an_earlier_shrink_is_replaced() {
    let directory = crate::fixture::create_temporary_directory();
    let [schedule_path, bundle_path] =
        ["incident.toml", "incident.bundle"].map(|name| directory.path().join(name).display().to_string());
    let run_shrink = || run_subcommand("shrink", &RECORDING.counter_bundle, &["--timeout=1ms", "-o", &schedule_path]);
    run_shrink().assert_exit_code(0);
    run_shrink().assert_exit_code(0);
    std::fs::copy(&RECORDING.traffic_bundle, &bundle_path).unwrap();
    run_shrink().assert_exit_code(2).assert_contains("would overwrite");
    assert_eq!(std::fs::read(bundle_path).unwrap(), std::fs::read(&RECORDING.traffic_bundle).unwrap());
}

#[test]
fn timeout_ends_an_execution_without_events() {
    for bundle in [&RECORDING.dense_bundle, &RECORDING.silent_bundles[0]] {
        let directory = crate::fixture::create_temporary_directory();
        let [marker_path, schedule_path] = ["ended", "small.toml"].map(|name| directory.path().join(name));
        let runner = format!("--runner=sh -c 'sleep 120; touch \"$0\"' {}", marker_path.display());
        let output =
            run_subcommand("shrink", bundle, &["--timeout=1s", &runner, "-o", schedule_path.to_str().unwrap()]);
        assert!(!marker_path.exists());
        output.assert_exit_code(0);
    }
}
