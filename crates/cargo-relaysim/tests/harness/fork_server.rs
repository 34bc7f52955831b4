//! A fork of a server behaves as a new process does.

use crate::environments::{STACK_CONTEXTS, create_maps_request};
use crate::fixture::{EXECUTABLE, create_action_request, create_request_with, execute_request};
use relaysim_runner::{AttemptError, Cancellation, Executable, ForkServerPool, PreparedRun, RunTimeout};
use rustix::process::{Pid, Signal, kill_process};
use std::time::Duration;

fn create_forking_executable() -> Executable {
    EXECUTABLE.clone().with_fork_servers(Some(ForkServerPool::default()))
}

/// `thread_path` is relative to `/proc`.
fn list_children(thread_path: &str) -> Vec<i32> {
    let text = std::fs::read_to_string(format!("/proc/{thread_path}/children")).unwrap();
    text.split_whitespace().map(|id| id.parse().unwrap()).collect()
}

/// Each request follows runs that have changed the statics, the heap and the stack.
#[test]
fn forks_have_the_summaries_addresses_and_uninitialized_bytes_of_new_processes() {
    let stacks = STACK_CONTEXTS
        .map(|context| create_request_with("scenarios::determinism::uninitialized_stack", &[("context", context)]));
    let actions = ["panic", "real_clock", "exit", "abort", "stack_overflow"].map(create_action_request);
    let (executable, mut server_ids) = (create_forking_executable(), None);
    for request in actions.iter().chain(&stacks).chain(&[create_maps_request(), create_maps_request()]) {
        let (expected, actual) = (execute_request(request), executable.execute(request, &Cancellation::new()).unwrap());
        assert!(actual.summary == expected.summary && actual.log_tail == expected.log_tail, "{:?}", request.spec);
        let ids = list_children("thread-self");
        assert!(ids.len() == 1 && ids == *server_ids.get_or_insert_with(|| ids.clone()), "{ids:?}");
    }
    drop(executable);
    assert_eq!(list_children("thread-self"), [0; 0]);
}

#[test]
fn prepared_run_has_the_result_of_a_direct_execution() {
    for executable in [EXECUTABLE.clone(), create_forking_executable()] {
        for (request, is_failure) in [(create_maps_request(), false), (create_action_request("panic"), true)] {
            let expected = execute_request(&request);
            let encoded =
                PreparedRun::new(executable.clone(), request).unwrap().execute_seed(&Cancellation::new()).unwrap();
            assert_eq!(encoded.is_failure(), is_failure);
            let actual = encoded.decode_summary().unwrap();
            assert!(actual.summary == expected.summary && actual.log_tail == expected.log_tail);
        }
    }
}

#[test]
fn pass_lacks_its_excerpt_only_if_it_has_the_expected_hash() {
    let mut request = create_maps_request();
    let whole = execute_request(&request).summary;
    request.capture.expected_pass_hash = Some(relaysim_format::TraceHash(!whole.trace_hash.0));
    assert!(execute_request(&request).summary == whole && !whole.trace.final_records.is_empty());
    request.capture.expected_pass_hash = Some(whole.trace_hash);
    let summary = execute_request(&request).summary;
    assert_eq!((summary.trace_hash, summary.trace), (whole.trace_hash, Default::default()));
}

#[test]
fn killed_or_timed_out_fork_fails_only_its_own_attempt() {
    let (executable, request) = (create_forking_executable(), create_maps_request());
    let expected = executable.execute(&request, &Cancellation::new()).unwrap().summary;
    let server_id = list_children("thread-self")[0];
    let mut endless_request = create_action_request("print_forever");
    endless_request.hang_timeout = Duration::from_mins(10);
    let mut is_killed = false;
    let result = executable.execute_streaming(&endless_request, &Cancellation::new(), |_| {
        if !std::mem::replace(&mut is_killed, true) {
            let fork_id = list_children(&format!("{server_id}/task/{server_id}"))[0];
            kill_process(Pid::from_raw(fork_id).unwrap(), Signal::KILL).unwrap();
        }
    });
    assert!(result.unwrap_err().to_string().contains("without a result (signal: 9"));
    assert!(executable.execute(&request, &Cancellation::new()).unwrap().summary == expected);

    let limited = executable.clone().with_run_timeout(RunTimeout::new(Duration::from_millis(100)));
    let result = limited.execute(&endless_request, &Cancellation::new());
    assert!(matches!(result, Err(AttemptError::RunTimeout(_))), "{:?}", result.err());
    assert!(executable.execute(&request, &Cancellation::new()).unwrap().summary == expected);
}
