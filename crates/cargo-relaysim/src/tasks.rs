//! `relaysim tasks`: lists the tasks of a recorded run at a virtual time.

use crate::diagnostic::print_diagnostic;
use crate::duration::parse_nanoseconds;
use crate::exit::{CommandError, CommandResult, ExitStatus};
use crate::recorded_run::BundleArguments;
use crate::trace_selection::HostArguments;
use anyhow::anyhow;
use relaysim_debug::{DebugError, list_tasks};
use relaysim_format::protocol::ListedTask;
use relaysim_report::get_host_name;
use relaysim_runner::{escape_control_characters, format_virtual_time};
use std::io::{self, Write};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    bundle: BundleArguments,
    #[command(flatten)]
    hosts: HostArguments,
    /// The virtual time, such as 212.4s [default: the end of the run]
    #[arg(long = "at-time", value_name = "TIME", value_parser = parse_nanoseconds)]
    time_ns: Option<u64>,
    /// The output format
    #[arg(long, ignore_case = true, default_value = "text")]
    format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// One line per task.
    Text,
    /// One JSON object per task and line.
    Json,
}

fn format_task(ListedTask { task, last_poll }: &ListedTask) -> String {
    let poll = last_poll.map_or("never polled".into(), |poll| {
        format!("last polled at {} (#{})", format_virtual_time(poll.time_ns), poll.index)
    });
    let line = format!(
        "{} task {} ({}), {poll}, waits for {}",
        task.host,
        task.id,
        task.spawn_location,
        task.waits.join(" or ")
    );
    escape_control_characters(&line).to_string()
}

/// The identifier has the same form as in a trace.
fn encode_task(listed: &ListedTask) -> serde_json::Value {
    let mut object = serde_json::json!(listed);
    object["id"] = listed.task.id.to_string().into();
    object
}

pub fn execute_command(arguments: Arguments) -> CommandResult {
    let run = arguments.bundle.load_replayable_run()?;
    let summary = &run.bundle.summary;
    let hosts = arguments.hosts.resolve_hosts(&summary.names).map_err(CommandError::from_usage)?;
    let time_ns = arguments.time_ns.unwrap_or(summary.end_time_ns);
    if time_ns > summary.end_time_ns {
        let [time, end] = [time_ns, summary.end_time_ns].map(format_virtual_time);
        return Err(CommandError::from_usage(anyhow!("--at-time {time} is after the end of the run at {end}")));
    }
    let mut tasks = list_tasks(&run.open_executable()?, &run.bundle, time_ns)?;
    let names: Vec<_> = hosts.iter().map(|&host| get_host_name(&summary.names, host)).collect();
    tasks.retain(|listed| names.is_empty() || names.contains(&listed.task.host.as_str()));
    if tasks.is_empty() {
        print_diagnostic!("note: no selected host has a task at that time");
    }
    let result = tasks.iter().try_for_each(|task| match arguments.format {
        Format::Text => writeln!(io::stdout(), "{}", format_task(task)),
        Format::Json => writeln!(io::stdout(), "{}", encode_task(task)),
    });
    match result {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(DebugError::Output(error).into()),
        _ => Ok(ExitStatus::Success),
    }
}
