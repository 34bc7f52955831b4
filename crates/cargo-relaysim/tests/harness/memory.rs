//! The memory of dead incarnations. Each scenario has a memory limit of 32 MiB.

use crate::fixture::{EXECUTABLE, create_request_with, execute_request};
use relaysim_format::{EventWindow, FailureKind, RunRequest, RunResult};
use relaysim_runner::Cancellation;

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
    let request = create_request_with("scenarios::memory::leak_of_live_host", &[("restart_count", "50")]);
    assert_eq!(execute_request(&request).summary.get_failure().unwrap().kind, FailureKind::MemoryLimit);
}
