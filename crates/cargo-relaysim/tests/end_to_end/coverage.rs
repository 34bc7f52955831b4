//! The line coverage of a program that is blocked when the run ends.

use std::path::Path;
use std::sync::LazyLock;

use crate::fixture::{Project, TRACING_DEPENDENCY, format_client_test, run_command};
use relaysim_shared_fixture::share_fixture;

const PROGRAM: &str = "fn main() {\n    std::thread::park();\n    println!(\"stopping\");\n}\n";

/// The line numbers and counts of `PROGRAM`.
static LINE_COUNTS: LazyLock<Vec<[u64; 2]>> = LazyLock::new(|| share_fixture!("coverage", measure_line_counts));

fn measure_line_counts() -> Vec<[u64; 2]> {
    let project = Project::new("program-coverage");
    project.append_to_file("Cargo.toml", TRACING_DEPENDENCY);
    project.append_to_file("Cargo.toml", "[package.metadata.relaysim]\nprograms = ['server']\n");
    let test = format_client_test(
        "idle",
        "tracing::info!(\"idle\"); tokio::time::sleep(std::time::Duration::from_secs(1)).await",
    )
    .replace("sim.add", "sim.add_program(\"server\", relaysim::Program::new(\"server\")); sim.add");
    project.write_file("src/bin/server.rs", PROGRAM).write_file("tests/sim.rs", test);
    let mut command = project.create_relaysim_command(&["run", "--release", "--seeds=0", "--coverage=coverage.lcov"]);
    run_command(command.env("LLVM_COV", "llvm-cov-22")).assert_exit_code(0);
    let lcov = project.read_file("coverage.lcov");
    for path in lcov.lines().filter_map(|line| line.strip_prefix("SF:")) {
        assert!(["src", "tests"].iter().any(|name| Path::new(path).starts_with(project.root.join(name))), "{path}");
    }
    let record = lcov.split("end_of_record").find(|record| record.contains("src/bin/server.rs\n")).expect(&lcov);
    let entries = record.lines().filter_map(|line| line.strip_prefix("DA:")?.split_once(','));
    entries.map(|(line_number, count)| [line_number, count].map(|number| number.parse().unwrap())).collect()
}

#[test]
#[ignore = "needs llvm-cov-22"]
fn entry_point_of_the_simulator_has_no_lines() {
    assert_eq!(Vec::from_iter(LINE_COUNTS.iter().map(|[line_number, _]| *line_number)), [1, 2, 3, 4]);
}

#[test]
#[ignore = "needs llvm-cov-22"]
#[should_panic(expected = "KNOWN BUG coverage-after-a-blocked-call:")]
fn line_after_a_blocked_call_is_not_counted() {
    assert!(!LINE_COUNTS.contains(&[3, 1]), "KNOWN BUG coverage-after-a-blocked-call: line 3 was counted");
    assert!(LINE_COUNTS.contains(&[3, 0]));
}
