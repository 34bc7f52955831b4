//! `relaysim explain`: shows the wakes, timers and packets that led to a failure.

use crate::diagnostic::print_diagnostic;
use crate::duration::parse_nanoseconds;
use crate::executor_selection::ExecutorArguments;
use crate::exit::{CommandError, CommandResult, ExitStatus};
use crate::log_selection::LogSelection;
use crate::output_file::check_output_path;
use crate::recorded_run::{BundleArguments, RecordedRun, save_bundle};
use clap::ValueEnum;
use relaysim_debug::{
    CausalityOptions, DebugError, TraceSource, collect_window_entries, explain_failure, measure_causality,
};
use relaysim_format::Capture;
use relaysim_report::{BranchPoint, Causality, Explanation, render_explanation_page};
use relaysim_runner::{format_virtual_time, render_failure, write_durably};
use std::io::{self, Write};
use std::num::NonZeroU32;
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(mut_group("ExecutorArguments", |group| group.requires("causality")))]
pub struct Arguments {
    #[command(flatten)]
    bundle: BundleArguments,
    /// The number of polls of the path to show
    #[arg(long = "steps", value_name = "N", default_value_t = Explanation::DEFAULT_STEP_COUNT)]
    step_count: usize,
    /// The virtual time before the failure to examine [default: the last 16 million events]
    #[arg(long = "last", value_name = "DURATION", value_parser = parse_nanoseconds)]
    last_ns: Option<u64>,
    #[command(flatten)]
    log: LogSelection,
    /// Run branches from several times, and show the window in which the failure's probability rose most
    #[arg(long)]
    causality: bool,
    /// The largest number of branches from one time
    #[arg(long = "branches", value_name = "N", default_value = "16", value_parser = crate::shrink::parse_seed_count)]
    #[arg(requires = "causality")]
    branch_count: NonZeroU32,
    /// The longest decisive window, in virtual time
    #[arg(long = "window", value_name = "DURATION", default_value = "5s", value_parser = parse_nanoseconds)]
    #[arg(requires = "causality")]
    max_window_ns: u64,
    #[command(flatten)]
    executor: ExecutorArguments,
    /// Save the bundle of a branch that is equal until the decisive window and lacks the failure
    #[arg(long = "save-branch", value_name = "FILE", requires = "causality")]
    branch_path: Option<PathBuf>,
    /// The output format [default: by the extension of --output, or text]
    #[arg(long, ignore_case = true)]
    format: Option<Format>,
    /// The output file [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    /// One line per event
    Text,
    /// One JSON document
    Json,
    /// A page with the fault timeline and a sequence diagram
    #[value(alias = "htm")]
    Html,
}

pub fn execute_command(arguments: Arguments) -> CommandResult {
    let run = arguments.bundle.load_replayable_run()?;
    let (bundle, summary, output_path) = (&run.bundle, &run.bundle.summary, arguments.output.as_deref());
    output_path.map(check_output_path).transpose().map_err(CommandError::from_usage)?;
    let start_time_ns = arguments.last_ns.map(|last_ns| summary.end_time_ns.saturating_sub(last_ns));
    let source = run.open_trace_source(arguments.log.is_enabled())?;
    let extension_format = output_path.and_then(|path| Format::from_str(path.extension()?.to_str()?, true).ok());
    let format = arguments.format.or(extension_format).unwrap_or(Format::Text);
    let explain_with = |capture| {
        explain_failure(&source, bundle, start_time_ns, arguments.step_count, capture, arguments.log.pattern.as_ref())
    };
    let has_default_log =
        matches!((format, &source), (Format::Html, TraceSource::Replay(_))) && !arguments.log.is_enabled();
    let default_capture = Capture { log_filter: "info".parse().expect("info is a level"), ..Capture::default() };
    let result = match has_default_log.then(|| explain_with(default_capture)) {
        // The arguments of a log statement can change the run.
        None | Some(Err(DebugError::Mismatch(_))) => explain_with(arguments.log.to_capture()),
        Some(result) => result,
    };
    let mut explanation = result.map_err(|error| arguments.log.convert_error(error))?;
    if arguments.causality {
        explanation.causality = Some(run_branches(&arguments, &run, &explanation)?);
    }

    let text = match format {
        Format::Text => {
            format!("{}\n\n{}\n", explanation.format_text(&summary.names), render_failure(&bundle.spec, summary, None))
        }
        Format::Json => format!("{:#}\n", explanation.to_json(&summary.names)),
        Format::Html => render_explanation_page(bundle, &explanation, &arguments.bundle.bundle.to_string_lossy()),
    };
    match output_path {
        Some(path) => write_durably(path, text.as_bytes()).map_err(CommandError::from_infrastructure)?,
        None => match io::stdout().write_all(text.as_bytes()) {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => return Err(DebugError::Output(error).into()),
            _ => {}
        },
    }
    Ok(ExitStatus::Success)
}

fn run_branches(arguments: &Arguments, run: &RecordedRun, explanation: &Explanation) -> CommandResult<Causality> {
    if let Some(path) = &arguments.branch_path
        && (path.exists() || arguments.branch_path == arguments.output)
    {
        let error = anyhow::anyhow!("--save-branch {} exists or is also --output; choose another path", path.display());
        return Err(CommandError::from_usage(error));
    }
    let options = CausalityOptions {
        timeout: None,
        branch_count: arguments.branch_count,
        max_window_ns: arguments.max_window_ns,
        needs_counterexample: arguments.branch_path.is_some(),
    };
    let print_point = |&BranchPoint { time_ns, branch_count, failure_count, .. }: &BranchPoint| {
        print_diagnostic!(
            "Branched at {}: {failure_count} of {branch_count} have the failure",
            format_virtual_time(time_ns)
        );
    };
    let executable = run.open_executable()?.with_shared_prefixes();
    let executor = arguments.executor.create_executor(&executable, run.bundle.build_id)?;
    let (mut causality, counterexample) =
        measure_causality(&executable, &*executor, &run.bundle, &options, print_point)?;
    let (source, log) = (TraceSource::Replay(executable.clone()), &arguments.log);
    collect_window_entries(
        &source,
        &run.bundle,
        &mut causality,
        &explanation.hosts,
        &log.to_capture(),
        log.pattern.as_ref(),
    )
    .map_err(|error| arguments.log.convert_error(error))?;
    match (&arguments.branch_path, counterexample) {
        (Some(path), Some(bundle)) => {
            save_bundle(&bundle, executable.path(), path).map_err(CommandError::from_infrastructure)?
        }
        (Some(path), None) => {
            print_diagnostic!("warning: every branch has the failure, so {} was not written", path.display())
        }
        (None, _) => {}
    }
    Ok(causality)
}
