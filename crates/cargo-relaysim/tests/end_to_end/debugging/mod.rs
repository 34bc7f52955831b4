//! The commands that analyse a failure. All tests share one build.

mod capture;
mod debugger;
mod explain;
mod open;
mod report;
mod shrink;
mod tasks;
mod trace;

use crate::fixture::{CommandOutput, Project, TRACING_DEPENDENCY, run_command};
use relaysim_shared_fixture::share_fixture;
use serde_json::Value;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

const PROXY_NAME: &str = "<img src=x>proxy";

/// The output directory and the bundles of one campaign.
#[derive(serde::Serialize, serde::Deserialize)]
struct Recording {
    directory: PathBuf,
    counter_bundle: String,
    /// The failure of `counter_bundle`, with 3,000 more faults.
    dense_bundle: String,
    traffic_bundle: String,
    failover_bundle: String,
    waiting_bundle: String,
    vulnerable_bundle: String,
    /// The same run as `traffic_bundle`, with its full trace and without its build.
    traced_bundle: String,
    /// One for each cause of `silent_server`.
    silent_bundles: [String; 3],
    /// Only the tests of `open` use these, one each.
    long_lived_bundles: [String; 3],
}

static RECORDING: LazyLock<Recording> = LazyLock::new(|| share_fixture!("debugging", record_campaigns));

fn record_campaigns() -> Recording {
    let project = create_project("debugging");
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("debugging");
    let _ = std::fs::remove_dir_all(&directory);
    let record_failures = |name: &str, arguments: &[&str]| {
        let mut command = project.create_relaysim_command(&["run", "--message-format=json", "--seeds=0..3"]);
        command.args(arguments).arg("--output-directory").arg(directory.join(name));
        for extension in ["json", "xml", "HTML"] {
            command.arg("--report").arg(directory.join(name).with_extension(extension));
        }
        let verdicts = run_command(&mut command).assert_exit_code(1).parse_verdicts();
        [0, 1, 2].map(|seed| verdicts[seed]["bundle"].as_str().unwrap().to_owned())
    };
    let record_failure = |name: &str, arguments: &[&str]| record_failures(name, arguments)[0].clone();
    let long_lived_bundles = record_failures("long-lived", &["long_lived_state"]);
    let counter_bundle = record_failure("counter", &["counter_survives_restart"]);
    let dense_bundle = record_failure("dense", &["counter_survives_restart", "--parameter=pause_count=3000"]);
    let traffic_bundle = record_failure("traffic", &["mixed_traffic"]);
    let failover_bundle = record_failure("failover", &["failover"]);
    let waiting_bundle = record_failure("waiting", &["waiting_tasks"]);
    let vulnerable_bundle = record_failure("vulnerable", &["random_vulnerable_second"]);
    let traced_bundle = record_failure("traced", &["mixed_traffic", "--trace", "full"]);
    std::fs::remove_dir_all(directory.join("traced/builds")).unwrap();
    let silent_bundles = ["mtu", "address", "record"]
        .map(|cause| record_failure(cause, &["silent_server", &format!("--parameter=cause={cause}")]));
    Recording {
        directory,
        counter_bundle,
        dense_bundle,
        traffic_bundle,
        failover_bundle,
        waiting_bundle,
        vulnerable_bundle,
        traced_bundle,
        silent_bundles,
        long_lived_bundles,
    }
}

fn create_project(name: &str) -> Project {
    let mut project = Project::new_optimized(name);
    // With tracing, the simulator compiles again, which would delay the other optimized projects.
    project.target_directory.set_file_name("fixture target debugging");
    project.append_to_file("Cargo.toml", TRACING_DEPENDENCY);
    project.write_file("tests/sim.rs", include_str!("../sources/debugging_test.rs"));
    project
}

fn run_subcommand(name: &str, bundle: &str, arguments: &[&str]) -> CommandOutput {
    run_command(Command::new(env!("CARGO_BIN_EXE_relaysim")).args([name, bundle]).args(arguments))
}

fn read_trace(bundle: &str, arguments: &[&str]) -> Vec<Value> {
    let output = run_subcommand("trace", bundle, &[&["--format=json", "--payloads"], arguments].concat());
    output.assert_exit_code(0).stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}
