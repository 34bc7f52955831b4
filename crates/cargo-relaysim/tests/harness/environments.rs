//! One record of pointer-keyed maps, regex, floats and logging, replayed in different environments.

use crate::fixture::{EXECUTABLE, create_request, create_request_with, execute_request};
use crate::replay::{assert_replay, record_bundle, run_command};
use relaysim_format::protocol::{self, Frame};
use relaysim_format::{Capture, EventWindow, RunRequest};
use relaysim_runner::{Cancellation, Executable};
use rustix::process::{Pid, Signal, geteuid, kill_process};
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};
use std::fs::{self, Permissions};
use std::io::BufReader;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use std::thread;

pub const STACK_CONTEXTS: [&str; 7] = ["set_up", "task", "print", "log", "glibc", "panic", "blocking"];

pub fn create_maps_request() -> RunRequest {
    create_request("scenarios::determinism::maps_and_logging")
}

#[test]
#[ignore = "needs gdb, qemu-user"]
fn the_hash_is_independent_of_the_process_environment() {
    let (directory, bundle) = record_bundle(create_maps_request());
    let expected = format!("replay matched the record: trace hash {}", bundle.summary.trace_hash);
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let allowed_cpus = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap();
    let affinity = format!("taskset --cpu-list {}", allowed_cpus.rsplit(['-', ',']).next().unwrap().trim());
    for runner in [
        #[cfg(target_arch = "x86_64")]
        "qemu-x86_64 -cpu Nehalem",
        #[cfg(target_arch = "x86_64")]
        "qemu-x86_64 -cpu Haswell",
        "env --chdir=/",
        "env --ignore-environment",
        "env RUST_LOG=trace RUST_BACKTRACE=full RUST_MIN_STACK=1 MALLOC_PERTURB_=7 LD_LIBRARY_PATH=/missing",
        "env LC_ALL=tr_TR.UTF-8 LANG=ja_JP.UTF-8 TZ=Pacific/Chatham",
        &affinity,
    ] {
        assert_replay(&directory, &["--runner", runner], 0, &[&expected]);
    }
    let debugger = "gdb --batch --nx --eval-command=continue";
    assert_replay(&directory, &["--debug", "--debugger", debugger], 0, &[&expected]);
}

#[test]
#[ignore = "needs namespaces"]
fn the_hash_is_independent_of_the_path_the_user_and_the_root_file_system() {
    let request = create_maps_request();
    let expected = execute_request(&request).summary;
    let directory = tempfile::tempdir().unwrap();
    fs::set_permissions(&directory, Permissions::from_mode(0o755)).unwrap();
    let file_name = "long-name-".repeat(20);
    fs::copy(EXECUTABLE.path(), directory.path().join(&file_name)).unwrap();
    let (other_user, namespace) = if geteuid().is_root() {
        ("setpriv --reuid=65534 --regid=65534 --clear-groups", "")
    } else {
        ("unshare --map-user=65534", "unshare --map-root-user")
    };
    // The root directory contains only the build. The harness ignores the arguments that the runner appends.
    let empty_root =
        format!("{namespace} /usr/sbin/chroot {:?} /{file_name} {}", directory.path(), protocol::RUN_ARGUMENT);
    for runner in [None, Some(other_user), Some(&empty_root)] {
        let executable =
            Executable::new(directory.path().join(&file_name)).with_runner(runner.map(|text| text.parse().unwrap()));
        let execution = executable.execute(&request, &Cancellation::new()).unwrap();
        assert!(execution.summary == expected && execution.missing_layers.is_empty(), "{runner:?}");
    }
}

/// The captured payloads exceed the pipe's capacity, so the run is unfinished at the first stops.
#[test]
fn the_hash_is_independent_of_load_and_sigstop() {
    let mut request = create_maps_request();
    let expected = execute_request(&request).summary;
    (request.capture.events, request.capture.payloads) = (Some(EventWindow::default()), true);
    let execute_with_stops = || {
        let mut command = Command::new(EXECUTABLE.path());
        let mut child =
            command.arg(protocol::RUN_ARGUMENT).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        protocol::write_request(&mut child.stdin.take().unwrap(), &request).unwrap();
        let (mut reader, mut buffer) = (BufReader::new(child.stdout.take().unwrap()), Vec::new());
        protocol::read_preamble(&mut reader).unwrap();
        loop {
            match Frame::read_from(&mut reader, &mut buffer).unwrap() {
                Frame::Summary(summary) => break assert!(*summary == expected),
                Frame::Event(event) if event.index % 50 == 0 => {
                    kill_process(Pid::from_child(&child), Signal::STOP).unwrap();
                    thread::sleep(std::time::Duration::from_millis(10));
                    kill_process(Pid::from_child(&child), Signal::CONT).unwrap();
                }
                _ => {}
            }
        }
        assert!(child.wait().unwrap().success());
    };
    thread::scope(|scope| {
        for _ in 0..2 * thread::available_parallelism().unwrap().get() {
            scope.spawn(execute_with_stops);
            scope.spawn(|| (0..4).for_each(|_| assert!(execute_request(&request).summary == expected)));
        }
    });
}

#[test]
#[ignore = "needs qemu-user"]
fn uninitialized_stack_bytes_are_equal_in_every_environment() {
    let large_environment = format!("env PADDING={} LD_LIBRARY_PATH=/missing", "x".repeat(5000));
    for context in STACK_CONTEXTS {
        let mut request = create_request_with("scenarios::determinism::uninitialized_stack", &[("context", context)]);
        let expected = execute_request(&request).log_tail;
        assert!(expected.iter().any(|line| line.text.starts_with("stack")), "{context}");
        request.hang_timeout *= 1_000_000;
        // Nehalem lacks BMI1, and so executes the `tzcnt` of `printf` as `bsf`.
        let emulators = ["qemu-x86_64 -cpu Haswell", "qemu-x86_64 -cpu Nehalem"];
        for runner in emulators.into_iter().filter(|_| cfg!(target_arch = "x86_64")).chain([large_environment.as_str()])
        {
            let executable = EXECUTABLE.clone().with_runner(Some(runner.parse().unwrap()));
            let lines = executable.execute(&request, &Cancellation::new()).unwrap().log_tail;
            let difference = lines.iter().zip(&expected).find(|(line, expected_line)| line != expected_line);
            assert_eq!((difference, lines.len()), (None, expected.len()), "{context}, {runner:.30}");
        }
    }
}

fn compare_stacks(context: &str, edit_capture: fn(&mut Capture)) -> Result<(), String> {
    let mut request = create_request_with("scenarios::determinism::uninitialized_stack", &[("context", context)]);
    let list_words = |request: &RunRequest| {
        let lines = execute_request(request).log_tail.into_iter().map(|line| line.text);
        Vec::from_iter(lines.filter(|text| text.starts_with("stack")))
    };
    let expected = list_words(&request);
    assert!(!expected.is_empty(), "{context}");
    edit_capture(&mut request.capture);
    let actual = list_words(&request);
    let list_missing =
        |left: &[String], right: &[String]| Vec::from_iter(left.iter().filter(|word| !right.contains(word)).cloned());
    let [removed, added] = [list_missing(&expected, &actual), list_missing(&actual, &expected)];
    if actual == expected { Ok(()) } else { Err(format!("{removed:?} became {added:?}")) }
}

#[test]
fn uninitialized_stack_bytes_are_equal_while_events_are_captured() {
    let edits: [fn(&mut Capture); 5] = [
        |capture| (capture.events, capture.payloads) = (Some(Default::default()), true),
        |capture| capture.checkpoints = true,
        |capture| capture.checkpoint_event_count = Some(3),
        |capture| capture.keeps_history = true,
        |capture| capture.task_list_time_ns = Some(u64::MAX),
    ];
    let results = STACK_CONTEXTS.iter().flat_map(|context| edits.map(|edit| compare_stacks(context, edit)));
    let differences = Vec::from_iter(results.enumerate().filter(|(_, result)| result.is_err()));
    assert!(differences.is_empty(), "{differences:#?}");
}

#[test]
#[should_panic(expected = "KNOWN BUG uninitialized-bytes-under-log:")]
fn uninitialized_stack_bytes_are_equal_while_logs_are_printed() {
    compare_stacks("log", |capture| capture.log_filter = "info".parse().unwrap())
        .expect("KNOWN BUG uninitialized-bytes-under-log: the statement has left its arguments");
}

#[cfg(target_arch = "x86_64")]
#[test]
#[ignore = "needs qemu-user"]
fn only_an_emulated_mismatch_names_the_emulator() {
    let (directory, mut bundle) = record_bundle(create_request("scenarios::determinism::nan_sum"));
    // The altered hash gives a mismatch natively too, and in a version of QEMU that selects NaNs as the hardware does.
    bundle.summary.trace_hash = execute_request(&create_maps_request()).summary.trace_hash;
    crate::replay::save_bundle(&directory, &bundle);
    assert_replay(&directory, &["--runner=qemu-x86_64"], 3, &["MISMATCH", "probable cause", "emulator", "NaN"]);
    assert!(!run_command(&directory, &["replay", crate::replay::BUNDLE_PATH], 3).contains("emulator"));
}

#[test]
fn a_refused_guard_layer_ends_a_campaign_before_its_first_seed() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let filter = SeccompFilter::new(
        [(libc::SYS_seccomp, Vec::new())].into(),
        SeccompAction::Allow,
        SeccompAction::Errno(libc::EPERM as u32),
        std::env::consts::ARCH.try_into().unwrap(),
    );
    let program = BpfProgram::try_from(filter.unwrap()).unwrap();
    // The filter applies to this thread and its children. A seed that started would not end.
    let run_campaign = move || {
        seccompiler::apply_filter(&program).unwrap();
        let build = format!("--executable={}", EXECUTABLE.path().display());
        run_command(&directory, &["run", "client_action", &build, "--parameter=action=spin", "--hang-timeout=10m"], 4)
    };
    let output = thread::spawn(run_campaign).join().unwrap();
    assert!(output.contains("refuses layers of the guard, so an escape could pass: seccomp"), "{output}");
    assert!(!output.contains("Running"), "{output}");
}
