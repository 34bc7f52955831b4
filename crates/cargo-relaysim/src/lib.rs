//! The command line of relaysim. Each subcommand is a module with an `Arguments` type and an `execute_command` function.
#![forbid(unsafe_code)]

pub mod exit;
mod init;
mod replay;
mod run;

use clap::{CommandFactory, FromArgMatches, Parser};
use exit::CommandResult;
use std::ffi::OsString;
use std::process::ExitCode;

/// Deterministic network simulation for unchanged tokio code.
#[derive(Parser)]
#[command(name = "relaysim", version, no_binary_name = true, after_help = exit::EXIT_CODE_HELP)]
enum Command {
    /// Add tests/sim.rs, with a working test, to a package.
    Init(init::Arguments),
    /// Build the tests and run a range of seeds, or resume that campaign.
    Run(Box<run::Arguments>),
    /// Run a saved failure again and compare its trace hash with the record.
    Replay(replay::Arguments),
}

fn execute_command(command: Command) -> CommandResult {
    match command {
        Command::Init(arguments) => init::execute_command(arguments),
        Command::Run(arguments) => run::execute_command(*arguments),
        Command::Replay(arguments) => replay::execute_command(arguments),
    }
}

/// Parses `arguments`, which exclude the program's name, and executes the subcommand.
pub fn run_command_line(program_name: &'static str, arguments: impl Iterator<Item = OsString>) -> ExitCode {
    let matches = Command::command().bin_name(program_name).get_matches_from(arguments);
    let result = Command::from_arg_matches(&matches).map(execute_command).unwrap_or_else(|error| error.exit());
    let status = result.unwrap_or_else(|error| {
        eprintln!("error: {:#}", error.cause);
        error.status
    });
    ExitCode::from(status as u8)
}
