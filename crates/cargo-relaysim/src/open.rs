//! `relaysim open`: keeps snapshots of a recorded run for the other commands.

use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandError, CommandResult, ExitStatus};
use crate::recorded_run::BundleArguments;
use anyhow::Context;
use bytesize::ByteSize;
use relaysim_debug::{DebugError, OpenRun, open_run};
use relaysim_format::{LogFilter, LogLevel};
use relaysim_runner::{AttemptError, DEFAULT_SNAPSHOT_MEMORY_BYTES, SnapshotServer, format_virtual_time};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::io::{self, Write};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    bundle: BundleArguments,
    /// The memory for all snapshots together, such as 512MiB
    #[arg(long = "memory", value_name = "SIZE", default_value_t = ByteSize(DEFAULT_SNAPSHOT_MEMORY_BYTES))]
    memory_limit: ByteSize,
    /// The --log filter of later commands. One that selects other `tracing` spans can have to run from the start
    #[arg(long = "log", value_name = "FILTER", default_value = "debug")]
    span_filter: LogFilter,
}

pub fn execute_command(Arguments { bundle, memory_limit, span_filter }: Arguments) -> CommandResult {
    let run = bundle.load_replayable_run()?;
    let executable = run.open_executable()?;
    let describe_error = || format!("cannot open {}", run.path.display());
    let server =
        SnapshotServer::reserve_bundle(&run.bundle).with_context(describe_error).map_err(CommandError::from_usage)?;

    print_diagnostic!("Replaying {} of virtual time", format_virtual_time(run.bundle.summary.end_time_ns));
    let replay_bundle = |span_filter| open_run(&executable, &run.bundle, span_filter, memory_limit.0);
    let result = match replay_bundle(span_filter.clone()) {
        Err(DebugError::Mismatch(_)) if span_filter.get_max_level() > LogLevel::Off => replay_bundle(LogFilter::OFF)
            .inspect(|_| {
                print_diagnostic!(
                    "warning: the fields of a span change the run, so commands that log will run from the start"
                )
            }),
        result => result,
    };
    let description = match result {
        Ok(OpenRun { snapshots, shared_files }) => {
            let (count, size) = (snapshots.count_snapshots(), ByteSize(snapshots.measure_memory()));
            let print_fork = |time_ns| print_diagnostic!("Resumed from {}", format_virtual_time(time_ns));
            let result = server.start_serving(snapshots, shared_files, print_fork);
            result.with_context(describe_error).map_err(CommandError::from_infrastructure)?;
            format!("{count} snapshots use {size} of --memory {memory_limit}")
        }
        Err(DebugError::Attempt(AttemptError::UnsupportedSnapshot(reason))) => {
            format!("{reason}, so every command runs from the start")
        }
        Err(error) => return Err(error.into()),
    };
    let mut signals =
        signal_hook::iterator::Signals::new([SIGINT, SIGTERM]).map_err(CommandError::from_infrastructure)?;
    let _ = writeln!(io::stdout(), "ready: {description}. Press Ctrl-C to close the bundle.");
    signals.forever().next();
    Ok(ExitStatus::Success)
}
