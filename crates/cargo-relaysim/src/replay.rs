//! `relaysim replay`: executes a bundle's archived build and compares the outcome with the record.

use crate::debugger::DebuggerArguments;
use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandError, CommandResult, ExitStatus};
use crate::recorded_run::BundleArguments;
use crate::trace_selection::SelectionArguments;
use relaysim_debug::DebugError;
use relaysim_format::protocol::Frame;
use relaysim_format::{Bundle, EventWindow, LogFilter, RunRequest, RunResult, RunSummary};
use relaysim_runner::{Cancellation, Executable, Execution};
use std::io::{self, Write};

/// The arguments of `relaysim replay`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    bundle: BundleArguments,
    /// Do not print the output of the code under test.
    #[arg(long, short)]
    quiet: bool,
    /// The levels of `tracing` and `log` events, such as "warn,relay::session=trace" [default: info, without those that a host prints itself]
    #[arg(long = "log", value_name = "FILTER", conflicts_with = "quiet")]
    log_filter: Option<LogFilter>,
    #[command(flatten, next_help_heading = "Selection of output")]
    selection: SelectionArguments,
    #[command(flatten)]
    debugger: DebuggerArguments,
}

/// Replays the bundle. A replay that reproduces a failure succeeds.
pub fn execute_command(arguments: Arguments) -> CommandResult {
    let run = arguments.bundle.load_replayable_run()?;
    let (executable, mut bundle) = (run.open_executable()?, run.bundle);
    let (mut summary, missing_layers) = if arguments.debugger.is_enabled {
        let Some(summary) = arguments.debugger.debug_run(&executable, &bundle)? else { return Ok(ExitStatus::Success) };
        (restore_recorded_hang(&bundle, summary), Vec::new())
    } else {
        let selection = OutputSelection::new(&arguments, &bundle.summary).map_err(CommandError::from_usage)?;
        let execution =
            replay_with_logging(&executable, &bundle, &selection).map_err(CommandError::from_infrastructure)?;
        (execution.summary, execution.missing_layers)
    };
    if bundle.divergent_summary.is_none() {
        let spec = bundle.create_replay_spec();
        let summaries = [&mut bundle.summary, &mut summary];
        relaysim_runner::capture_divergence(
            &executable,
            &[&spec],
            summaries,
            RunRequest::SINGLE_ATTEMPT_HANG_TIMEOUT,
            &Cancellation::new(),
        );
    }

    let (status, mut comparison) = compare_with_record(&bundle, &summary);
    if status == ExitStatus::HashMismatch && bundle.divergent_summary.is_none() && !missing_layers.is_empty() {
        comparison += &format!("\n  {}", relaysim_runner::EMULATOR_HINT);
    }
    // The exit code reports the comparison even if the reader of standard output has exited.
    match writeln!(io::stdout(), "{}\n{comparison}", render_outcome(&executable, &bundle, &summary)) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(DebugError::Output(error).into()),
        _ => Ok(status),
    }
}

/// The output to print. The default selects none.
#[derive(Default)]
struct OutputSelection {
    log_filter: LogFilter,
    hosts: Option<Vec<String>>,
    times_ns: std::ops::Range<u64>,
}

impl OutputSelection {
    fn new(arguments: &Arguments, summary: &RunSummary) -> anyhow::Result<Self> {
        if arguments.quiet {
            return Ok(Self::default());
        }
        let times_ns = arguments.selection.resolve_times(summary.end_time_ns)?;
        let host_ids = arguments.selection.hosts.resolve_hosts(&summary.names)?;
        let names = host_ids.iter().map(|host| summary.names.hosts[host.0 as usize].clone());
        let hosts = (!host_ids.is_empty()).then(|| names.collect());
        let mut log_filter = arguments
            .log_filter
            .clone()
            .unwrap_or_else(|| LogFilter { omits_printed_events: true, .."info".parse().expect("it is a level") });
        for directive in &mut log_filter.directives {
            (directive.hosts, directive.times_ns) = (hosts.clone(), times_ns.clone());
        }
        Ok(Self { log_filter, hosts, times_ns })
    }

    fn create_request(&self, bundle: &Bundle) -> RunRequest {
        let mut request = relaysim_runner::create_default_replay_request(bundle);
        request.capture.log_filter = self.log_filter.clone();
        request
    }
}

/// The record was made without `--log` output. If that output changes the run, returns the outcome without it.
fn replay_with_logging(
    executable: &Executable,
    bundle: &Bundle,
    selection: &OutputSelection,
) -> anyhow::Result<Execution> {
    let is_matching = |summary: &RunSummary| relaysim_runner::describe_divergence(&bundle.summary, summary).is_none();
    let (logged, has_logged) = execute_bundle(executable, bundle, selection)?;
    if is_matching(&logged.summary) || !has_logged || bundle.divergent_summary.is_some() {
        return Ok(logged);
    }
    let (execution, _) = execute_bundle(executable, bundle, &OutputSelection::default())?;
    if is_matching(&execution.summary) {
        let location = relaysim_runner::find_perturbing_statement(
            executable,
            selection.create_request(bundle),
            &execution.summary,
        )?;
        // The difference did not recur, so the run is nondeterministic.
        let Some(location) = location else { return Ok(logged) };
        print_diagnostic!(
            "warning: the arguments of the log statement at {} change the run, so the output above is not that of the \
             recorded run. The result below is from a replay without logging.\n  help: remove the side effect, such as \
             creating a HashMap, drawing a random number or changing stack bytes that later code reads uninitialized, or \
             disable the statement with --log TARGET=off",
            relaysim_runner::escape_control_characters(&location),
        );
    }
    Ok(execution)
}

/// Also returns whether a log statement was enabled.
fn execute_bundle(
    executable: &Executable,
    bundle: &Bundle,
    selection: &OutputSelection,
) -> anyhow::Result<(Execution, bool)> {
    let (mut request, mut has_logged) = (selection.create_request(bundle), false);
    let mut printed_line_count = 0_u64;
    let start_ns = if selection.times_ns.is_empty() { u64::MAX } else { selection.times_ns.start };
    let output = EventWindow::from_time(start_ns).into();
    let execution = relaysim_runner::search_hang_timeouts(&bundle.summary, |timeout| {
        let is_retry = std::mem::replace(&mut request.hang_timeout, timeout) != timeout;
        if is_retry {
            print_diagnostic!("note: replaying again with a CPU timeout of {timeout:.1?} per poll");
        }
        let mut line_count = 0;
        let print_new_line = |frame: &Frame<'_>| {
            has_logged |= matches!(frame, Frame::LogStatement(_));
            let Frame::Log(line) = frame else { return };
            let is_selected = selection.times_ns.contains(&line.time_ns)
                && selection.hosts.as_ref().is_none_or(|hosts| hosts.contains(&line.host));
            line_count += u64::from(is_selected);
            if is_selected && line_count > printed_line_count {
                printed_line_count = line_count;
                let _ = writeln!(io::stdout(), "{}", relaysim_runner::render_log_line(line));
            }
        };
        let execution = executable.execute_suffix(&request, &output, &Cancellation::new(), print_new_line)?;
        if !is_retry && !execution.missing_layers.is_empty() {
            print_diagnostic!(
                "note: escape detection layers unavailable in this replay: {}",
                execution.missing_layers.join(", ")
            );
        }
        Ok(execution)
    })?;
    execution.check_required_layer(&bundle.summary)?;
    Ok((Execution { summary: restore_recorded_hang(bundle, execution.summary), ..execution }, has_logged))
}

/// Returns the record instead of a `summary` that has matched all of it, and has then completed the poll of its hang.
fn restore_recorded_hang(bundle: &Bundle, summary: RunSummary) -> RunSummary {
    if !relaysim_runner::has_completed_hang(&bundle.summary, &summary) {
        return summary;
    }
    print_diagnostic!(
        "note: the recorded hang is a finite poll, which this replay completed; the backtrace is the record's"
    );
    bundle.summary.clone()
}

fn render_outcome(executable: &Executable, bundle: &Bundle, summary: &RunSummary) -> String {
    let mut lines = vec![match summary.result {
        RunResult::Passed => format!("PASS {} seed {}", bundle.spec.test, bundle.spec.seed),
        _ => relaysim_runner::render_failure(&bundle.spec, summary, None),
    }];
    if let Some(failure) = summary.get_failure() {
        let mut frames = relaysim_runner::resolve_backtrace(executable.path(), &failure.backtrace).unwrap_or_default();
        frames.retain(|frame| frame.is_user_code || frame.is_dependency && failure.kind.is_denied_call());
        frames.dedup();
        lines.extend((!frames.is_empty()).then(|| "  backtrace:".into()));
        lines.extend(frames.iter().map(|frame| format!("    {} in {}", frame.location, frame.function)));
    }
    relaysim_runner::escape_control_characters(&lines.join("\n"))
}

fn compare_with_record(bundle: &Bundle, summary: &RunSummary) -> (ExitStatus, String) {
    let mut mismatches = Vec::new();
    if let Some(second_summary) = &bundle.divergent_summary {
        let divergence = relaysim_runner::describe_divergence(&bundle.summary, second_summary).unwrap_or_default();
        mismatches.push(format!("MISMATCH the bundle records two executions that differ\n{divergence}"));
    }
    if let Some(divergence) = relaysim_runner::describe_divergence(&bundle.summary, summary) {
        mismatches.push(format!("MISMATCH the replay differs from the record\n{divergence}"));
    }
    if mismatches.is_empty() {
        return (ExitStatus::Success, format!("replay matched the record: trace hash {}", summary.trace_hash));
    }
    let mismatches: Vec<_> = mismatches.iter().map(|text| text.replace('\n', "\n  ")).collect();
    (ExitStatus::HashMismatch, mismatches.join("\n"))
}
