#![cfg(target_arch = "x86_64")]

use crate::fixture::{create_action_request, create_request, execute_request};

#[test]
fn each_escape_ends_the_run_with_the_kind_that_the_scenario_announced() {
    let mut request = create_request("scenarios::escapes::escape_by_seed");
    for seed in 0..12 {
        request.spec.seed = seed;
        let execution = execute_request(&request);
        let kind = execution.summary.get_failure().map(|failure| failure.kind.to_string());
        assert_eq!(Vec::from_iter(execution.log_tail.into_iter().map(|line| Some(line.text))), [kind], "seed {seed}");
    }
}

#[test]
fn virtual_std_still_ends_each_escape_that_it_does_not_simulate() {
    let mut request = create_request("scenarios::escapes::escape_by_seed");
    request.spec.parameters.insert("virtualize_std".into(), "true".into());
    for (seed, expected) in [(2, "real_socket"), (5, "real_clock"), (10, "real_process"), (11, "real_syscall")] {
        request.spec.seed = seed;
        assert_eq!(execute_request(&request).summary.get_failure().unwrap().kind.to_string(), expected);
    }
}

#[test]
fn function_of_the_test_replaces_a_denied_one_under_link_time_optimization() {
    assert_eq!(execute_request(&create_action_request("inotify")).summary.get_failure(), None);
}
