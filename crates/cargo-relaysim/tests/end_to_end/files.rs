//! The simulated file system of each host.

use std::collections::BTreeSet;

use crate::fixture::{Project, run_command};

const TEST_SOURCE: &str = include_str!("sources/files/test.rs");
const CAMPAIGN_ARGUMENTS: [&str; 4] = ["run", "--message-format=json", "--seeds=0..2", "--verify=all"];

/// The manifest ends inside `[package.metadata.relaysim]`.
fn write_sources(project: &Project) {
    let manifest =
        "fastrand = '2'\nlibc = '0.2'\ntempfile = '3'\n[package.metadata.relaysim]\nprograms = ['operations']\n";
    project.append_to_file("Cargo.toml", manifest).write_file("tests/sim.rs", TEST_SOURCE);
    project.write_file("src/bin/operations.rs", include_str!("sources/files/operations.rs"));
    // inotify also reports what other processes read, as `du` does. Such events differ between two runs.
    let mut transcripts = (0..10).map(|index| {
        let path = format!("runs/{index}/transcript");
        project.write_file(&path, "");
        let mut command = project.create_command(env!("CARGO"), &["run"]);
        run_command(command.current_dir(project.root.join(format!("runs/{index}")))).assert_exit_code(0);
        project.read_file(&path)
    });
    let mut earlier_transcripts = BTreeSet::new();
    let transcript = transcripts.find(|transcript| !earlier_transcripts.insert(transcript.clone()));
    project.write_file("real/transcript", transcript.expect("no two real runs have equal transcripts"));
}

/// Returns the trace hash of each test and seed.
fn run_all_tests(project: &Project, arguments: &[&str], lto: &str) -> BTreeSet<String> {
    let mut command = project.create_relaysim_command(&[&CAMPAIGN_ARGUMENTS, arguments].concat());
    let output = run_command(command.env("CARGO_PROFILE_RELAYSIM_LTO", lto));
    let verdicts = output.assert_passed(2 * TEST_SOURCE.matches("#[relaysim::test").count()).parse_verdicts();
    assert!(["transcript", "synced", "copy"].iter().all(|name| !project.root.join(name).exists()));
    verdicts
        .iter()
        .map(|verdict| ["test", "seed", "trace_hash", "markers"].map(|key| verdict[key].to_string()).concat())
        .collect()
}

#[test]
fn quick_dynamic_build() {
    let project = Project::new("files").separate_target_directory();
    write_sources(&project);
    project.append_to_file("Cargo.toml", "dynamic-linking = true\n");
    run_all_tests(&project, &[], "false");

    let verdicts =
        project.run_campaign(&["power_loss_keeps_what_was_synced", "--seeds=0..40"]).assert_passed(40).parse_verdicts();
    let outcomes =
        BTreeSet::from_iter(verdicts.iter().flat_map(|verdict| verdict["markers"].as_object().unwrap().keys()));
    let expected = "created= created=? created=new mapped=new mapped=old msynced=new rewritten= \
                    rewritten=new rewritten=old synced=new";
    assert_eq!(Vec::from_iter(outcomes), Vec::from_iter(expected.split(' ')));

    let output = project
        .run_relaysim(&["run", "restart_keeps_files_and_runs_no_destructor", "--seeds=0..3"])
        .assert_exit_code(0);
    assert!(!output.assert_contains("/etc/relay/override.toml: 3 seeds").stdout.contains("/proc/stat"));

    let output = project
        .run_campaign(&["large_log_does_not_fail", "--seeds=0", "--parameter=reads_log=true"])
        .assert_exit_code(1);
    assert_eq!(
        output.assert_contains("discarded data in /var/log/relay.log").parse_verdicts()[0]["kind"],
        "unsupported"
    );

    let [expected_hashes, sharded_hashes] = ["--shards=1", "--shards=2"].map(|shards| {
        let output = project.run_campaign(&["recorder_under_disk_faults", "--seeds=0..4", shards]).assert_passed(4);
        BTreeSet::from_iter(output.parse_verdicts().iter().map(|verdict| verdict["trace_hash"].to_string()))
    });
    assert_eq!(sharded_hashes, expected_hashes);
    let arguments = ["run", "recorder_under_disk_faults", "--seeds=0..4", "--parameter=is_strict=true"];
    project.run_relaysim(&arguments).assert_exit_code(1).assert_contains(" of /app/recording at ");

    let arguments = ["restart_keeps_stores_to_a_mapping", "--seeds=0", "--parameter=maps_twice=true"];
    project.run_campaign(&arguments).assert_exit_code(1).assert_contains("a second shared mapping");
}

#[test]
#[cfg(target_arch = "x86_64")]
#[ignore = "needs qemu"]
fn optimized_build_has_equal_hashes_under_an_emulator() {
    let project = Project::new_for_lto("files");
    write_sources(&project);
    let emulated_arguments = ["--release", "--fresh", "--runner=qemu-x86_64 -cpu Nehalem"];
    assert_eq!(run_all_tests(&project, &["--release"], "fat"), run_all_tests(&project, &emulated_arguments, "fat"));
}
