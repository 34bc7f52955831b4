#![cfg(target_arch = "x86_64")]

use crate::fixture::{EXECUTABLE, create_request, execute_request};
use crate::logging::list_lines;
use object::{Object, ObjectSymbol};
use std::collections::BTreeSet;

/// The run has more than 2^20 events.
#[test]
fn long_run_passes_with_unchanged_machine_code() {
    let (mut request, mut covered_cases) = (create_request("scenarios::edge_guards::long_run"), BTreeSet::new());
    let contents = std::fs::read(EXECUTABLE.path()).unwrap();
    let file = object::File::parse(contents.as_slice()).unwrap();
    for name in ["add_on_common_edge", "add_on_unused_edge"] {
        let symbol = file.symbols().find(|symbol| symbol.name().unwrap().contains(name)).unwrap();
        request.spec.parameters.insert(name.into(), symbol.size().to_string());
    }
    while covered_cases.len() < 2 {
        request.spec.seed = request.spec.seed.wrapping_add(1);
        assert!(request.spec.seed < 50, "has_automatic_triggers is always {covered_cases:?}");
        let execution = execute_request(&request);
        assert_eq!(execution.summary.get_failure(), None);
        assert_eq!(list_lines(&execution, "client"), ["[false, false]"]);
        covered_cases.insert(execution.summary.has_automatic_triggers);
    }
}
