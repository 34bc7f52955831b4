//! `relaysim completions`: prints a shell completion script.

use crate::exit::{CommandError, CommandResult, ExitStatus};
use clap::CommandFactory;
use clap_complete::{Generator, Shell};

#[derive(clap::Args)]
pub struct Arguments {
    /// The shell that reads the script
    #[arg(ignore_case = true)]
    shell: Shell,
}

pub fn execute_command(arguments: Arguments) -> CommandResult {
    let mut command = crate::Command::command().bin_name("relaysim");
    command.build();
    arguments.shell.try_generate(&command, &mut std::io::stdout()).map_err(CommandError::from_infrastructure)?;
    Ok(ExitStatus::Success)
}
