//! One record of pointer-keyed maps, regex, floats and logging, replayed in different environments.

use crate::fixture::{EXECUTABLE, create_request, execute_request};
use crate::replay::{assert_replay, record_bundle};
use relaysim_format::protocol::{self, Frame};
use relaysim_format::{EventWindow, RunRequest};
use relaysim_runner::{Cancellation, Executable};
use rustix::process::{Pid, Signal, geteuid, kill_process};
use std::fs::{self, Permissions};
use std::io::BufReader;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use std::thread;

pub fn create_maps_request() -> RunRequest {
    create_request("scenarios::determinism::maps_and_logging")
}

#[test]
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
