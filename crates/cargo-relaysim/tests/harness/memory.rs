//! The memory of dead incarnations. Each scenario has a memory limit of 32 MiB.

use crate::fixture::{EXECUTABLE, create_request_with, execute_request};
use relaysim_format::{EventWindow, FailureKind, RunRequest, RunResult, protocol};
use relaysim_runner::Cancellation;
use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::process::{Command, Stdio};

const HOLDERS: [&str; 9] =
    ["static", "small_blocks", "thread_local", "leak", "cycle", "mapping", "main", "blocking_call", "blocked_poll"];

fn create_holder_request(holder: &str, size_kib: &str, host_count: &str, restart_count: &str) -> RunRequest {
    let parameters =
        [("holder", holder), ("size_kib", size_kib), ("host_count", host_count), ("restart_count", restart_count)];
    create_request_with("scenarios::memory::held_memory", &parameters)
}

/// Only one buffer fits in the limit.
#[test]
fn large_buffers_of_dead_incarnations_stop_counting() {
    for holder in HOLDERS {
        let summary = execute_request(&create_holder_request(holder, "20000", "1", "10")).summary;
        assert_eq!(summary.result, RunResult::Passed, "{holder}");
    }
}

/// The whole stacks would need at least 24 GiB of address space.
#[test]
fn thousands_of_restarts_need_bounded_memory() {
    let executable = EXECUTABLE.clone().with_runner(Some("prlimit --as=4000000000".parse().unwrap()));
    for holder in HOLDERS {
        let execution = executable.execute(&create_holder_request(holder, "128", "3", "1000"), &Cancellation::new());
        assert_eq!(execution.unwrap().summary.result, RunResult::Passed, "{holder}");
    }
}

#[test]
#[ignore = "needs qemu-user"]
fn addresses_after_reclamation_are_equal_in_every_execution() {
    let runner = if cfg!(target_arch = "x86_64") { "qemu-x86_64 -cpu Nehalem" } else { "env" };
    let emulated = EXECUTABLE.clone().with_runner(Some(runner.parse().unwrap()));
    for holder in ["small_blocks", "cycle", "main"] {
        let mut request = create_holder_request(holder, "1000", "3", "30");
        let expected = execute_request(&request).log_tail;
        assert_eq!(expected.len(), 1);
        assert_eq!(emulated.execute(&request, &Cancellation::new()).unwrap().log_tail, expected, "{holder}");
        request.capture.events = Some(EventWindow::default());
        assert_eq!(execute_request(&request).log_tail, expected, "{holder}");
    }
}

#[test]
fn shared_values_of_dead_incarnations_stay_valid() {
    for size_kib in ["5", "200", "4000"] {
        let parameters = [("size_kib", size_kib), ("restart_count", "220")];
        let summary = execute_request(&create_request_with("scenarios::memory::shared_values", &parameters)).summary;
        assert_eq!(summary.result, RunResult::Passed, "{size_kib}");
    }
}

#[test]
fn unaligned_references_to_values_of_dead_incarnations_stay_valid() {
    let request = create_request_with("scenarios::memory::packed_references", &[("restart_count", "100")]);
    assert_eq!(execute_request(&request).summary.result, RunResult::Passed);
}

#[test]
fn integers_that_equal_addresses_of_dead_memory_change_no_address() {
    let [plain, masked] = ["0", "1"].map(|mask| {
        let parameters = [("mask", mask), ("restart_count", "100"), ("host_count", "2")];
        execute_request(&create_request_with("scenarios::memory::sent_addresses", &parameters)).summary
    });
    assert_eq!(plain.trace_hash, masked.trace_hash);
    assert_eq!(plain.result, RunResult::Passed);
}

#[test]
fn memory_limit_applies_to_the_peak_of_live_memory_after_a_restart() {
    for block_size in ["2048", "1048576"] {
        for (peak_mib, expected_kind) in [("31", None), ("33", Some(FailureKind::MemoryLimit))] {
            let parameters = [("peak_mib", peak_mib), ("block_size", block_size), ("restart_count", "1")];
            let request = create_request_with("scenarios::memory::peak_after_restart", &parameters);
            let summary = execute_request(&request).summary;
            assert_eq!(summary.get_failure().map(|failure| failure.kind), expected_kind, "{parameters:?}");
        }
    }
}

/// The address space holds about 20,000 whole stacks.
#[test]
fn addresses_below_the_frames_of_abandoned_stacks_are_reused() {
    let summary = execute_request(&create_holder_request("blocking_call", "1", "3", "8000")).summary;
    assert_eq!(summary.result, RunResult::Passed);
}

#[test]
fn a_leak_of_a_live_host_keeps_counting() {
    for test in ["scenarios::memory::leak_of_live_host", "scenarios::memory::leak_after_inspection"] {
        let summary = execute_request(&create_request_with(test, &[("restart_count", "50")])).summary;
        assert_eq!(summary.get_failure().map(|failure| failure.kind), Some(FailureKind::MemoryLimit), "{test}");
    }
}

#[test]
fn memory_limit_names_the_largest_holder_and_no_task_of_another_host() {
    for (holder, expected_owner) in [
        ("heap", "host edge-"),
        ("mapping", "host edge-"),
        ("socket", "the socket buffers of edge-"),
        ("packets", "the simulator"),
    ] {
        let request = create_request_with("scenarios::memory::accumulated_memory", &[("holder", holder)]);
        let summary = execute_request(&request).summary;
        let failure = summary.get_failure().unwrap();
        assert!(failure.kind == FailureKind::MemoryLimit && failure.message.contains(expected_owner), "{failure:?}");
        assert!(failure.memory_owner.as_ref().unwrap().starts_with(expected_owner), "{failure:?}");
        assert_eq!((&failure.location, &failure.task), (&None, &None), "{holder}");
    }
    let request = create_request_with("scenarios::memory::leak_of_live_host", &[("restart_count", "50")]);
    let failure = execute_request(&request).summary.get_failure().unwrap().clone();
    assert_eq!(failure.memory_owner.unwrap(), "host leaking");
}

#[test]
fn volatile_state_that_an_invariant_has_created_stops_counting() {
    let request =
        create_request_with("scenarios::memory::invariant_creates_volatile_state", &[("restart_count", "50")]);
    assert_eq!(execute_request(&request).summary.result, RunResult::Passed);
}

/// Returns the peak resident memory of a run, and what it wrote to disks. `ru_maxrss` would include that of the test's process before `exec`.
fn measure_usage_mib(request: &RunRequest) -> (u64, u64) {
    let mut command = Command::new("time");
    command.arg("--format=%M %O").arg(EXECUTABLE.path()).arg(protocol::RUN_ARGUMENT);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    protocol::write_request(&mut child.stdin.take().unwrap(), request).unwrap();
    let output = child.wait_with_output().unwrap();
    let (mut frames, mut buffer) = (&output.stdout[..], Vec::new());
    protocol::read_preamble(&mut frames).unwrap();
    loop {
        if let protocol::Frame::Summary(summary) = protocol::Frame::read_from(&mut frames, &mut buffer).unwrap() {
            assert_eq!(summary.result, RunResult::Passed);
            let (peak_kib, sector_count) = str::from_utf8(&output.stderr).unwrap().trim().split_once(' ').unwrap();
            return (peak_kib.parse::<u64>().unwrap() >> 10, sector_count.parse::<u64>().unwrap() >> 11);
        }
    }
}

/// The dead incarnations leak 780 MiB.
#[test]
#[ignore = "needs time"]
fn leaks_of_dead_incarnations_leave_real_memory() {
    for holder in ["static", "small_blocks", "cycle", "mapping"] {
        let (peak_mib, written_mib) = measure_usage_mib(&create_holder_request(holder, "4000", "2", "100"));
        assert!((8..390).contains(&peak_mib), "{holder} took {peak_mib} MiB");
        let has_equal_blocks = ["static", "cycle"].contains(&holder);
        assert!(written_mib < 40 || !has_equal_blocks, "{holder} wrote {written_mib} MiB");
    }
}

/// With a limit of 0 on the size of files, no page moves.
#[test]
fn swapped_pages_keep_their_contents_and_addresses() {
    let request = create_request_with("scenarios::memory::modified_dead_memory", &[("restart_count", "60")]);
    let [expected, actual] = ["prlimit --fsize=0", "env"].map(|runner| {
        let executable = EXECUTABLE.clone().with_runner(Some(runner.parse().unwrap()));
        executable.execute(&request, &Cancellation::new()).unwrap()
    });
    assert_eq!(actual.summary.result, RunResult::Passed);
    assert_eq!((actual.summary, actual.log_tail), (expected.summary, expected.log_tail));
}

/// A name in the directory would change its modification time, and a kill could leave it there.
#[test]
#[ignore = "needs namespaces"]
fn swap_directory_gets_no_entry_and_changes_no_result() {
    let request = create_request_with("scenarios::memory::modified_dead_memory", &[("restart_count", "60")]);
    let (expected, directory) = (execute_request(&request), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let read_modification_time = || directory.path().metadata().unwrap().modified().unwrap();
    File::open(&directory).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    let binding = format!("--bind {:?} /var/tmp", directory.path());
    for mount in
        [&binding, "-t tmpfs -o ro tmpfs /var/tmp", "-t tmpfs -o size=1m tmpfs /var/tmp", "-t tmpfs tmpfs /var"]
    {
        // The executable is opened first, because the mount can hide it.
        let script = format!(r#"exec 3< "$0" && mount {mount} && exec /proc/self/fd/3 "$@""#);
        let runner = format!("unshare --map-root-user --mount sh -c '{script}'");
        let executable = EXECUTABLE.clone().with_runner(Some(runner.parse().unwrap()));
        let actual = executable.execute(&request, &Cancellation::new()).unwrap();
        assert_eq!((&actual.summary, &actual.log_tail), (&expected.summary, &expected.log_tail), "{mount}");
    }
    let supports_unnamed_files = File::options().write(true).custom_flags(libc::O_TMPFILE).open(&directory).is_ok();
    assert_eq!(read_modification_time() == std::time::UNIX_EPOCH, supports_unnamed_files);
}

#[test]
fn dead_memory_that_fills_the_address_space_is_a_named_limit() {
    for (is_mapping, expected_text) in [("false", "heap blocks of dead"), ("true", "stacks and mappings of dead")] {
        let parameters = [("is_mapping", is_mapping), ("restart_count", "10")];
        let summary = execute_request(&create_request_with("scenarios::memory::reserved_memory", &parameters)).summary;
        let failure = summary.get_failure().unwrap();
        assert!(failure.kind == FailureKind::Unsupported && failure.message.contains(expected_text), "{failure:?}");
    }
}

#[test]
#[should_panic(expected = "KNOWN BUG memory-of-the-sender:")]
fn blocks_that_a_live_process_has_received_keep_counting() {
    let request = create_request_with("scenarios::memory::leak_of_received_blocks", &[("restart_count", "50")]);
    let summary = execute_request(&request).summary;
    let failure = summary.get_failure().expect("KNOWN BUG memory-of-the-sender: 40 MiB passed a limit of 32");
    assert_eq!(failure.kind, FailureKind::MemoryLimit);
}

#[test]
#[should_panic(expected = "KNOWN BUG memory-of-the-sender:")]
fn blocks_that_a_dead_process_has_received_stop_counting() {
    let request = create_request_with("scenarios::memory::dead_receivers_of_blocks", &[("restart_count", "50")]);
    let summary = execute_request(&request).summary;
    let kind = summary.get_failure().map(|failure| failure.kind);
    assert!(kind != Some(FailureKind::MemoryLimit), "KNOWN BUG memory-of-the-sender: dead processes hold the blocks");
    assert_eq!(summary.result, RunResult::Passed);
}

/// Returns the summary of one shard, whose hash and end time those of three shards must equal.
fn execute_host_limit(parameters: &[(&str, &str)]) -> relaysim_format::RunSummary {
    let mut request = create_request_with("scenarios::memory::host_limit", parameters);
    let expected = execute_request(&request).summary;
    request.spec.shard_count = 3.try_into().unwrap();
    let actual = execute_request(&request).summary;
    assert_eq!((actual.trace_hash, actual.end_time_ns), (expected.trace_hash, expected.end_time_ns), "{parameters:?}");
    expected
}

#[test]
fn limit_of_a_host_counts_only_its_own_heap_and_socket_buffers() {
    assert_eq!(execute_host_limit(&[("usage", "constant")]).result, RunResult::Passed);
    for usage in ["peak", "peak_before_exit", "peak_before_end", "leak", "sockets"] {
        let summary = execute_host_limit(&[("usage", usage)]);
        let failure = summary.get_failure().unwrap();
        assert_eq!(failure.kind, FailureKind::MemoryLimit);
        assert!(failure.message.starts_with("edge-") && failure.message.contains("limit of 4.0 MiB"), "{failure:?}");
        assert_eq!(failure.message.contains("with 3.0 MiB of heap"), usage == "sockets", "{failure:?}");
    }
}

/// A process exceeds the limit after 352 ms, is killed at 400 ms, and is replaced at 1 s.
#[test]
fn limit_of_a_host_can_kill_and_restart_its_process() {
    let summary = execute_host_limit(&[("usage", "leak"), ("restart_ms", "600")]);
    assert_eq!(summary.result, RunResult::Passed);
    assert_eq!([summary.markers["process killed at its memory limit"], summary.markers["process started"]], [10, 12]);
}
