//! `relaysim export`: writes a bundle and its build as one file.

use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandError, CommandResult, ExitStatus};
use crate::output_file::check_output_path;
use crate::recorded_run::BundleArguments;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    bundle: BundleArguments,
    /// The file to write. Every command that takes a bundle accepts it.
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
}

pub fn execute_command(arguments: Arguments) -> CommandResult {
    let run = arguments.bundle.load_run()?;
    // Replacing a copy of the same run loses nothing.
    if !(arguments.output.is_file()
        && relaysim_runner::read_bundle(&arguments.output).is_ok_and(|bundle| bundle == run.bundle))
    {
        check_output_path(&arguments.output).map_err(CommandError::from_usage)?;
    }
    relaysim_runner::write_export(&arguments.output, &run.bundle, run.open_executable()?.path())
        .map_err(CommandError::from_infrastructure)?;
    let command = relaysim_runner::format_replay_command(&arguments.output.to_string_lossy());
    print_diagnostic!("exported the bundle with its build; on another machine, run: {command}");
    Ok(ExitStatus::Success)
}
