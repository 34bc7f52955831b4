//! `relaysim replay --debug`: replays under gdb or lldb.

use crate::diagnostic::print_diagnostic;
use crate::duration::parse_nanoseconds;
use crate::exit::{CommandError, CommandResult};
use anyhow::{Context, Result, ensure};
use relaysim_debug::{TraceSource, debug_run, find_event_index, find_failing_poll};
use relaysim_format::{Bundle, EventName, EventWindow, HostId, RunSummary};
use relaysim_runner::{Executable, RunnerCommand, format_count, format_virtual_time, render_failure};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

#[derive(clap::Args)]
pub struct DebuggerArguments {
    /// Open the build in a debugger, stopped at the start of the failing poll.
    #[arg(long = "debug", conflicts_with = "runner")]
    pub is_enabled: bool,
    /// Stop at the event with this index, or with this name of `trace --names`, instead.
    #[arg(long = "at-event", value_name = "EVENT", requires = "is_enabled")]
    event: Option<String>,
    /// Stop at the first event at or after this virtual time instead.
    #[arg(long = "at-time", value_name = "TIME", value_parser = parse_nanoseconds)]
    #[arg(requires = "is_enabled", conflicts_with = "event")]
    time_ns: Option<u64>,
    /// The command that starts gdb or lldb, such as "rust-gdb --tui".
    #[arg(long, value_name = "COMMAND", default_value = "gdb", requires = "is_enabled")]
    debugger: RunnerCommand,
}

/// Returns the index of an event. Accepts an index or a name, as traces and failure reports print them.
fn resolve_event(executable: &Executable, bundle: &Bundle, text: &str) -> Result<u64> {
    let Some((time, rest)) = text.split_once('/') else { return Ok(text.replace(['#', ',', '_'], "").parse()?) };
    let (host_name, ordinal) = rest.rsplit_once('/').context("expected an index, or TIME/HOST/ORDINAL")?;
    let host = bundle.summary.names.hosts.iter().position(|name| name == host_name);
    let host = HostId(host.with_context(|| format!("the run has no host {host_name:?}"))? as u32);
    let name = EventName { time_ns: parse_nanoseconds(time)?, host, ordinal: ordinal.parse()? };
    let index = find_event_index(&TraceSource::Replay(executable.clone()), bundle, name)?;
    index.with_context(|| format!("the run has no event {text}"))
}

impl DebuggerArguments {
    /// Returns the run's summary if the user continued it to its end.
    pub fn debug_run(&self, executable: &Executable, bundle: &Bundle) -> CommandResult<Option<RunSummary>> {
        let summary = &bundle.summary;
        let (breakpoint, position) = if let Some(time_ns) = self.time_ns {
            (select_time(summary, time_ns).context("invalid --at-time"), format_virtual_time(time_ns))
        } else if let Some(event) = &self.event {
            let index = resolve_event(executable, bundle, event)
                .context("invalid --at-event")
                .map_err(CommandError::from_usage)?;
            (select_event(summary, index).context("invalid --at-event"), format_event(index))
        } else {
            let index = find_failing_poll(executable, bundle)?;
            (Ok(EventWindow::from_index(index)), format_event(index))
        };
        let breakpoint = breakpoint.map_err(CommandError::from_usage)?;
        print_diagnostic!("{}", render_failure(&bundle.spec, &bundle.summary, None));
        print_diagnostic!(
            "The run stops at {position}, inside the simulator. Set breakpoints in your code there, and continue.\n\
             In gdb, `goto-event INDEX` and `goto-time TIME` move it backward or forward, and `async-locals` shows \
             the variables of async functions."
        );
        // Ctrl-C in the debugger reaches this process too, whose exit would take the terminal from the debugger.
        let has_exited = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register_conditional_default(signal_hook::consts::SIGINT, has_exited.clone())
            .map_err(CommandError::from_infrastructure)?;
        let summary = debug_run(&self.debugger, executable, bundle, breakpoint, |unit, argument| {
            parse_position(executable, bundle, unit, argument).map_err(|error| format!("invalid {unit}: {error}"))
        })?;
        has_exited.store(true, Ordering::Relaxed);
        Ok(summary)
    }
}

fn format_event(index: u64) -> String {
    format!("event {}", format_count(index))
}

fn select_event(summary: &RunSummary, index: u64) -> Result<EventWindow> {
    let event_count = summary.counters.event_count;
    ensure!(index < event_count, "{index} is too large: the run has {event_count} events, from 0");
    Ok(EventWindow::from_index(index))
}

fn select_time(summary: &RunSummary, time_ns: u64) -> Result<EventWindow> {
    let last_time_ns = summary.trace.final_records.last().map_or(0, |record| record.get_time_ns());
    let [time, last_time] = [time_ns, last_time_ns].map(format_virtual_time);
    ensure!(time_ns <= last_time_ns, "{time} is after the run's last event at {last_time}");
    Ok(EventWindow::from_time(time_ns))
}

fn parse_position(executable: &Executable, bundle: &Bundle, unit: &str, argument: &str) -> Result<EventWindow> {
    if unit == "time" {
        select_time(&bundle.summary, parse_nanoseconds(argument)?)
    } else {
        select_event(&bundle.summary, resolve_event(executable, bundle, argument)?)
    }
}
