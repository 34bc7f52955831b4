//! The command line of relaysim. Each subcommand is a module with `Arguments` and `execute_command`.
#![forbid(unsafe_code)]
// These macros panic if the stream is closed or full.
#![deny(clippy::print_stderr, clippy::print_stdout)]

mod compare;
mod completions;
mod debugger;
mod diagnostic;
mod duration;
mod executor_selection;
mod exit;
mod explain;
mod export;
mod farm;
mod farm_client;
mod help;
mod init;
mod installation;
mod log_selection;
mod open;
mod output_file;
mod recheck;
mod recorded_run;
mod replay;
mod run;
mod shrink;
mod shutdown;
mod tasks;
mod trace;
mod trace_selection;

use clap::{CommandFactory, FromArgMatches, Parser};
use diagnostic::print_diagnostic;
use exit::CommandResult;
use std::ffi::OsString;
use std::process::ExitCode;
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Deterministic network simulation for unchanged tokio code.
#[derive(Parser)]
#[command(name = "relaysim", version, no_binary_name = true)]
enum Command {
    /// Add tests/sim.rs, with a working test, to a package.
    Init(init::Arguments),
    /// Build the tests and run a range of seeds, or resume that campaign.
    Run(Box<run::Arguments>),
    /// Run a saved failure again and compare its trace hash with the record.
    Replay(replay::Arguments),
    /// Keep snapshots of a saved failure, so that the other commands on it start at once.
    Open(open::Arguments),
    /// Write a saved failure and its build as one file.
    Export(export::Arguments),
    /// Check a fix: run a saved failure's seed, its neighbours and its faults against the working tree.
    Recheck(recheck::Arguments),
    /// Run two builds with equal seeds and faults, and report how their recorded values differ.
    Compare(compare::Arguments),
    /// Reduce the faults of a saved failure to those that matter.
    Shrink(shrink::Arguments),
    /// Show the wakes, timers and packets that led to a saved failure.
    Explain(explain::Arguments),
    /// Regenerate the events, packets and log lines of a saved failure.
    Trace(Box<trace::Arguments>),
    /// List the tasks of a saved run at a virtual time, with their last polls and what they wait for.
    Tasks(tasks::Arguments),
    /// Run campaigns on many machines.
    #[command(subcommand)]
    Farm(farm::Command),
    /// Print a shell completion script for `relaysim`.
    Completions(completions::Arguments),
}

fn execute_command(command: Command) -> CommandResult {
    match command {
        Command::Compare(arguments) => compare::execute_command(arguments),
        Command::Completions(arguments) => completions::execute_command(arguments),
        Command::Farm(command) => farm::execute_command(command),
        Command::Init(arguments) => init::execute_command(arguments),
        Command::Run(arguments) => run::execute_command(*arguments),
        Command::Replay(arguments) => replay::execute_command(arguments),
        Command::Open(arguments) => open::execute_command(arguments),
        Command::Export(arguments) => export::execute_command(arguments),
        Command::Recheck(arguments) => recheck::execute_command(arguments),
        Command::Shrink(arguments) => shrink::execute_command(arguments),
        Command::Explain(arguments) => explain::execute_command(arguments),
        Command::Tasks(arguments) => tasks::execute_command(arguments),
        Command::Trace(arguments) => trace::execute_command(*arguments),
    }
}

/// Parses `arguments`, which exclude the program's name, and executes the subcommand.
pub fn run_command_line(program_name: &'static str, arguments: impl Iterator<Item = OsString>) -> ExitCode {
    // A parent can leave SIGCHLD ignored, and then the kernel discards the exit status of every child.
    signal_hook::flag::register(signal_hook::consts::SIGCHLD, std::sync::Arc::default())
        .expect("SIGCHLD can have a handler");
    // A full disk must not turn a log line into a panic.
    let log_layer = tracing_subscriber::fmt::layer().with_writer(std::io::stderr).log_internal_errors(false);
    let filter = Targets::new()
        .with_targets(["relaysim_campaign", "relaysim_farm", "cargo_relaysim"].map(|target| (target, Level::INFO)));
    tracing_subscriber::registry().with(log_layer.with_target(false).with_ansi(false)).with(filter).init();
    let matches = help::add_examples(Command::command()).bin_name(program_name).get_matches_from(arguments);
    let result = Command::from_arg_matches(&matches).map(execute_command).unwrap_or_else(|error| error.exit());
    let status = result.unwrap_or_else(|error| {
        print_diagnostic!("error: {:#}", error.cause);
        error.status
    });
    ExitCode::from(status as u8)
}
