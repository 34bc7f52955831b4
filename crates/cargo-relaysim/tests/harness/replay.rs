use crate::fixture::{EXECUTABLE, create_action_request, create_request, execute_request, find_action_location};
use relaysim_format::{Bundle, RunRequest};
use relaysim_runner::{Execution, archive_build, get_build_path, write_durably};
use std::fs;
use std::process::Command;
use tempfile::TempDir;

pub const BUNDLE_PATH: &str = "failures/saved.bundle";

pub fn record_bundle(request: RunRequest) -> (TempDir, Bundle) {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (build_id, _) = archive_build(EXECUTABLE.path(), directory.path()).unwrap();
    let Execution { summary, log_tail, .. } = execute_request(&request);
    let bundle = Bundle { build_id, description: None, spec: request.spec, summary, log_tail, divergent_summary: None };
    save_bundle(&directory, &bundle);
    (directory, bundle)
}

pub fn save_bundle(directory: &TempDir, bundle: &Bundle) {
    write_durably(&directory.path().join(BUNDLE_PATH), &bundle.encode().unwrap()).unwrap();
}

/// Runs `relaysim ARGUMENTS`, and returns its standard output followed by its standard error.
#[track_caller]
pub fn run_command(directory: &TempDir, arguments: &[&str], expected_code: i32) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_relaysim")).current_dir(directory).args(arguments).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(expected_code), "{text}");
    text
}

#[track_caller]
pub fn assert_replay(directory: &TempDir, options: &[&str], expected_code: i32, expected_texts: &[&str]) {
    let text = run_command(directory, &[&["replay", BUNDLE_PATH], options].concat(), expected_code);
    for expected in expected_texts {
        assert!(text.contains(expected), "{expected:?} is not in:\n{text}");
    }
}

#[test]
fn a_reproduced_failure_exits_with_0() {
    let (directory, bundle) = record_bundle(create_action_request("real_clock"));
    let expected_texts = [
        "[   1.500s client] starting real_clock\nFAIL client_action seed 18446744073709551615 at 1.500s",
        &format!("backtrace:\n    {} in ", find_action_location("real_clock")),
        &format!("replay matched the record: trace hash {}", bundle.summary.trace_hash),
    ];
    assert_replay(&directory, &[], 0, &expected_texts);
}

#[test]
fn the_path_of_the_build_and_a_runner_command_do_not_change_the_hash() {
    let (directory, _) = record_bundle(create_request("process_state"));
    assert_replay(&directory, &["--runner", "env TZ=Asia/Tokyo RUST_BACKTRACE=1"], 0, &["PASS process_state"]);
}

#[test]
fn a_different_trace_exits_with_3() {
    let (directory, mut bundle) = record_bundle(create_request("process_state"));
    bundle.spec.seed = 1;
    save_bundle(&directory, &bundle);
    assert_replay(&directory, &["--quiet"], 3, &["the replay differs from the record", "first differing event"]);

    let matching_summary = execute_request(&RunRequest::new(bundle.spec.clone())).summary;
    bundle.divergent_summary = Some(std::mem::replace(&mut bundle.summary, matching_summary));
    save_bundle(&directory, &bundle);
    assert_replay(&directory, &["--quiet"], 3, &["the bundle records two executions that differ"]);
}

#[test]
fn damaged_or_missing_files_exit_with_2() {
    let (directory, bundle) = record_bundle(create_action_request("panic"));
    let build_path = get_build_path(directory.path(), bundle.build_id);
    fs::remove_file(&build_path).unwrap();
    assert_replay(&directory, &[], 2, &[&format!("is missing: copy builds/{}", bundle.build_id)]);
    fs::write(&build_path, [fs::read(EXECUTABLE.path()).unwrap(), vec![0]].concat()).unwrap();
    assert_replay(&directory, &[], 2, &["is truncated, modified or a different build"]);
    fs::write(directory.path().join(BUNDLE_PATH), &bundle.encode().unwrap()[..100]).unwrap();
    assert_replay(&directory, &[], 2, &["saved.bundle: the bundle is truncated or corrupt"]);
}

#[test]
fn a_process_that_gives_no_summary_exits_with_4() {
    let (directory, _) = record_bundle(create_action_request("panic"));
    assert_replay(&directory, &["--runner", "true"], 4, &["the process ended without a result (exit status: 0)"]);
}

#[test]
fn a_hang_in_a_finite_poll_is_reproduced() {
    let mut request = create_action_request("long_poll");
    request.hang_timeout = std::time::Duration::from_millis(50);
    let (directory, _) = record_bundle(request);
    assert_replay(&directory, &[], 0, &["error[hang]"]);
    run_command(&directory, &["trace", BUNDLE_PATH], 0);
    run_command(&directory, &["shrink", BUNDLE_PATH, "--output=small.toml"], 0);
}

fn record_hang_in_short_poll() -> tempfile::TempDir {
    let mut request = create_action_request("long_poll");
    request.hang_timeout = std::time::Duration::from_millis(50);
    let (directory, mut bundle) = record_bundle(request);
    // Emulates a much faster machine.
    bundle.spec = create_action_request("none").spec;
    save_bundle(&directory, &bundle);
    directory
}

#[test]
fn a_hang_in_a_poll_that_is_too_short_to_interrupt_is_no_mismatch() {
    assert_replay(
        &record_hang_in_short_poll(),
        &[],
        0,
        &["error[hang]", "replay matched the record", "is a finite poll"],
    );
}

#[test]
fn debugging_commands_end_at_a_hang_in_a_poll_that_is_too_short_to_interrupt() {
    let directory = record_hang_in_short_poll();
    let bundle = Bundle::decode(&fs::read(directory.path().join(BUNDLE_PATH)).unwrap()).unwrap();
    let trace = run_command(&directory, &["trace", BUNDLE_PATH, "--format=json"], 0);
    let events = trace.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok());
    let last_index = events.filter_map(|event| event["index"].as_u64()).max();
    assert_eq!(last_index, Some(bundle.summary.counters.event_count - 1), "{trace}");
    assert!(run_command(&directory, &["explain", BUNDLE_PATH], 0).contains("hang"));
    assert!(
        run_command(&directory, &["shrink", BUNDLE_PATH, "--output=small.toml"], 2).contains("too short to interrupt")
    );
}

#[test]
fn a_recorded_poll_that_exceeds_the_default_hang_timeout_is_no_mismatch() {
    let mut request = create_action_request("long_poll");
    request.hang_timeout = RunRequest::SINGLE_ATTEMPT_HANG_TIMEOUT;
    let (directory, _) = record_bundle(request);
    // Emulates a slow machine: the default timeout expires at once.
    let runner = r#"--runner=sh -c 'LC_ALL=C sed s/secs\":5,/secs\":0,/ | "$@"' sh"#;
    assert_replay(&directory, &[runner], 0, &["replaying again with a CPU timeout of 20.0s", "PASS"]);
    run_command(&directory, &["explain", BUNDLE_PATH, runner], 0);
}

#[cfg(target_arch = "x86_64")]
#[test]
#[ignore = "needs qemu-user"]
fn an_emulator_gives_the_same_hash_and_its_missing_layers_are_reported() {
    let (directory, _) = record_bundle(create_request("process_state"));
    assert_replay(
        &directory,
        &["--runner", "qemu-x86_64 -cpu Nehalem"],
        0,
        &["unavailable in this replay: ", "seccomp"],
    );
}

#[cfg(target_arch = "x86_64")]
#[test]
#[ignore = "needs qemu-user"]
fn a_failure_that_needs_a_missing_layer_is_no_mismatch() {
    use relaysim_format::{Failure, FailureKind};
    let (directory, mut bundle) = record_bundle(create_request("process_state"));
    let failure = Failure::new(FailureKind::RealSyscall, "system call 39");
    bundle.summary.result = Failure { required_layer: Some("seccomp".into()), ..failure }.into();
    save_bundle(&directory, &bundle);
    for command in [&["replay"][..], &["trace"], &["explain"], &["shrink", "--output=shrunk.toml"]] {
        let output = run_command(&directory, &[command, &[BUNDLE_PATH, "--runner=qemu-x86_64"]].concat(), 4);
        assert!(output.contains("only the guard's seccomp layer detects it"), "{command:?}: {output}");
    }
    assert!(!directory.path().join("shrunk.toml").exists());
    assert_replay(&directory, &[], 3, &["MISMATCH"]);
}

#[test]
fn an_export_replays_alone_and_is_refused_when_damaged() {
    let (source_directory, _) = record_bundle(create_action_request("real_clock"));
    run_command(&source_directory, &["export", BUNDLE_PATH, "--output=export"], 0);
    let mut contents = fs::read(source_directory.path().join("export")).unwrap();
    drop(source_directory);
    let directory = tempfile::tempdir().unwrap();
    let assert_export = |contents: &[u8], expected_code, expected_text: &str| {
        write_durably(&directory.path().join(BUNDLE_PATH), contents).unwrap();
        assert_replay(&directory, &[], expected_code, &[expected_text]);
    };
    assert_export(&contents, 0, &format!("backtrace:\n    {} in ", find_action_location("real_clock")));
    assert_export(&contents[..100], 2, "the bundle is truncated or corrupt");
    let middle = contents.len() / 2;
    assert_export(&contents[..middle], 2, "is truncated, modified or a different build");
    contents[middle] ^= 0xff;
    assert_export(&contents, 2, "is truncated, modified or a different build");
}

#[cfg(target_arch = "x86_64")]
#[test]
fn a_build_for_another_architecture_names_the_missing_emulator() {
    const MACHINE_OFFSET: usize = 18;
    let (directory, mut bundle) = record_bundle(create_action_request("panic"));
    let mut contents = fs::read(EXECUTABLE.path()).unwrap();
    contents[MACHINE_OFFSET] = 183;
    bundle.build_id = relaysim_format::BuildId::compute(&contents);
    fs::write(get_build_path(directory.path(), bundle.build_id), contents).unwrap();
    save_bundle(&directory, &bundle);
    let mut command = Command::new(env!("CARGO_BIN_EXE_relaysim"));
    let output =
        command.current_dir(&directory).env("PATH", directory.path()).args(["replay", BUNDLE_PATH]).output().unwrap();
    assert_eq!(output.status.code(), Some(4));
    assert!(String::from_utf8(output.stderr).unwrap().contains("qemu-aarch64 is not installed"));
}

#[test]
fn a_hang_that_no_timeout_explains_is_not_retried() {
    let mut request = create_request("scenarios::hangs::hang_by_seed");
    (request.spec.seed, request.hang_timeout) = (20, std::time::Duration::from_millis(200));
    let (directory, mut bundle) = record_bundle(request.clone());
    request.spec.seed = 21;
    bundle.divergent_summary = Some(std::mem::replace(&mut bundle.summary, execute_request(&request).summary));
    save_bundle(&directory, &bundle);
    let output = run_command(&directory, &["replay", BUNDLE_PATH], 3);
    assert!(output.contains("records two executions that differ") && !output.contains("replaying again"), "{output}");

    let request = relaysim_runner::create_replay_request(&EXECUTABLE, &bundle, &relaysim_runner::Cancellation::new());
    assert_eq!(request.unwrap().hang_timeout, RunRequest::DEFAULT_HANG_TIMEOUT);
}

#[test]
fn only_a_higher_hang_timeout_repeats_a_hang() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let build = format!("--executable={}", EXECUTABLE.path().display());
    // Seed 21 passes, and 20 never ends.
    for (seed, timeout, expected_code, is_resumed) in [
        ("21", "50ms", 0, false),
        ("21", "60ms", 0, true),
        ("20", "100ms", 1, false),
        ("20", "100ms", 1, true),
        ("20", "200ms", 1, false),
    ] {
        let arguments =
            ["run", "hang_by_seed", &build, "--output-directory=.", "--seeds", seed, "--hang-timeout", timeout];
        let output = run_command(&directory, &arguments, expected_code);
        assert_eq!(output.contains("Resuming"), is_resumed, "seed {seed} with {timeout}: {output}");
    }
}

/// Runs `script`, in which `$0` is the CLI, beside a bundle whose build lacks its execute bit.
fn assert_script_replays(wrapper: &[&str], script: &str) {
    let (directory, _) = record_bundle(create_action_request("panic"));
    let script = format!("set -e; \"$0\" export {BUNDLE_PATH} --output saved.export; chmod 444 builds/*; {script}");
    let mut command = Command::new("env");
    command.args(wrapper).args(["bash", "-c", &script, env!("CARGO_BIN_EXE_relaysim")]);
    let output = command.current_dir(&directory).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success() && text.matches("replay matched the record").count() == 2, "{text}");
}

const REPLAY_SCRIPT: &str = r#""$0" replay failures/*.bundle; "$0" replay saved.export"#;

#[test]
fn replay_needs_no_execute_bit_and_no_sigchld() {
    assert_script_replays(&[], &format!("trap '' CHLD; {REPLAY_SCRIPT}"));
}

#[test]
#[ignore = "needs namespaces"]
fn replay_works_from_a_read_only_artifact_with_a_noexec_temporary_directory() {
    let mounts = r#"mkdir tmp; mount --bind -o ro "$PWD" "$PWD"; cd "$PWD"; mount -t tmpfs -o noexec tmpfs tmp"#;
    let script = format!(r#"{mounts}; export TMPDIR="$PWD/tmp"; {REPLAY_SCRIPT}"#);
    assert_script_replays(&["unshare", "--map-root-user", "--mount"], &script);
}
