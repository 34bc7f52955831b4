//! `cargo xtask test`: the tests of the main workspace, the examples and the benchmarks.

use std::process::Command;

use anyhow::Result;

use crate::cargo;
use crate::process::{prepend_to_search_path, run_concurrently};

/// Workspaces that use relaysim as a user's project does. Their tests find the CLI on `PATH`.
const USER_WORKSPACES: [&str; 5] =
    ["examples/overlap-bugs", "examples/relay-chain", "examples/relay-systems", "examples/tcp-relay", "benchmarks"];

/// These ignored tests check nothing: they record the behaviour of Linux for other tests.
const RECORDER_FILTER: &str = "not test(/linux::record_(case|sequences)/)";

/// Runs the tests. Those that are ignored need a server, a browser, a debugger, an emulator or a namespace.
pub fn run_tests(includes_ignored: bool) -> Result<()> {
    // An installed version of the CLI must not be tested.
    let search_path = prepend_to_search_path(cargo::build_cli()?.with_file_name(""))?;
    let mut nextest_command = cargo::create_command(".");
    nextest_command.args(["nextest", "run", "--workspace"]);
    if includes_ignored {
        nextest_command.args(["--run-ignored=all", "--filterset", RECORDER_FILTER]);
    }
    let mut documentation_command = create_test_command(".");
    documentation_command.arg("--doc");
    let user_commands = USER_WORKSPACES.map(|workspace| {
        let mut command = create_test_command(workspace);
        // Their common dependencies then compile once.
        command.env("CARGO_TARGET_DIR", cargo::get_repository_root().join("target/user-workspaces"));
        cargo::minimize_build_time(&mut command, 1).env("PATH", &search_path);
        command
    });
    run_concurrently(nextest_command, [vec![documentation_command], user_commands.into()])
}

fn create_test_command(workspace: &str) -> Command {
    let mut command = cargo::create_low_priority_command(workspace);
    command.args(["test", "--workspace", "--no-fail-fast"]);
    command
}
