//! `relaysim shrink`: writes a smaller schedule with the same failure, and its bundle.

use crate::diagnostic::print_diagnostic;
use crate::executor_selection::ExecutorArguments;
use crate::exit::{CommandError, CommandResult, ExitStatus};
use crate::output_file::check_output_path;
use crate::recorded_run::{BundleArguments, RecordedRun, save_bundle};
use anyhow::{Result, ensure};
use relaysim_debug::{
    DebugError, FailureRate, Recommendation, Reliability, ShrinkOptions, measure_schedules, recommend_schedule,
    shrink_failure,
};
use relaysim_format::{Bundle, FaultSchedule, format_schedule};
use relaysim_runner::{escape_control_characters, format_virtual_time, render_failure, write_durably};
use std::io::{self, Write};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

/// Another build draws differently, so the regression test needs more than the one seed.
const REGRESSION_SEED_COUNT: u64 = 100;
const MAX_PRINTED_FAULT_COUNT: usize = 32;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    bundle: BundleArguments,
    /// The schedule file to write. The new bundle is written beside it, with the extension .bundle
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    executor: ExecutorArguments,
    /// The number of seeds to try with each schedule; one whose run is shorter gets up to four times as many
    #[arg(long, value_name = "N", default_value = "8", value_parser = parse_seed_count)]
    seeds_per_candidate: NonZeroU32,
    /// Only remove faults, and keep the duration and strength of the others
    #[arg(long = "no-weaken")]
    keeps_strength: bool,
    /// The wall time after which the smallest failure so far is the result
    #[arg(long, value_name = "DURATION", default_value = "12m", value_parser = crate::duration::parse_duration)]
    timeout: humantime::Duration,
}

pub fn parse_seed_count(text: &str) -> Result<NonZeroU32, &'static str> {
    text.parse().ok().filter(|count: &NonZeroU32| count.get() <= 1000).ok_or("expected an integer from 1 to 1000")
}

pub fn execute_command(arguments: Arguments) -> CommandResult {
    let run = arguments.bundle.load_replayable_run()?;
    let executable = run.open_executable()?.with_shared_prefixes();
    let (schedule_path, bundle_path) = (&arguments.output, &arguments.output.with_extension("bundle"));
    let larger_path = &arguments.output.with_extension("regression.toml");
    check_paths(&run, [schedule_path, larger_path], bundle_path).map_err(CommandError::from_usage)?;
    let executor = arguments.executor.create_executor(&executable, run.bundle.build_id)?;
    let options = ShrinkOptions {
        seeds_per_candidate: arguments.seeds_per_candidate,
        weakens_faults: !arguments.keeps_strength,
        timeout: arguments.timeout.into(),
    };

    let start_time = Instant::now();
    let (progress_sender, progress_receiver) = mpsc::channel();
    std::thread::spawn(move || {
        loop {
            match progress_receiver.recv_timeout(PROGRESS_INTERVAL) {
                Ok(()) => {}
                Err(RecvTimeoutError::Timeout) => {
                    print_diagnostic!("[{:>6.1}s] no smaller failure yet", start_time.elapsed().as_secs_f64())
                }
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    });
    // Each improvement is saved at once, so an interruption loses nothing.
    let save_progress = |bundle: &Bundle| {
        let _ = progress_sender.send(());
        print_diagnostic!("[{:>6.1}s] {}", start_time.elapsed().as_secs_f64(), describe_failure(bundle));
        save_failure(bundle, executable.path(), schedule_path, bundle_path)
            .map_err(|error| DebugError::Output(io::Error::other(error)))
    };
    let result = shrink_failure(&executable, &*executor, &run.bundle, options, &save_progress)?;
    // The measurements can last until the timeout, so they follow the confirmation.
    let mut is_confirmed = result.confirm_failure(&executable, &result.bundle)?;
    let rates = measure_schedules(&*executor, &result)?;
    let (bundle, failure_rate, run_count) =
        (rates.robust_failure, rates.robust_rate, result.run_count + rates.run_count);
    if *bundle != result.bundle {
        save_progress(bundle)?;
        is_confirmed = result.confirm_failure(&executable, bundle)?;
    }
    let Reliability { original_failure_rate, recommendation } =
        recommend_schedule(&*executor, &run.bundle, &result, &rates)?;

    let faults = &bundle.summary.schedule.faults;
    let (original_count, elapsed) = (run.bundle.summary.schedule.faults.len(), start_time.elapsed());
    let mut lines =
        vec![format!("Kept {} of {original_count} faults, after {run_count} runs in {elapsed:.1?}", faults.len())];
    lines.extend(faults.iter().take(MAX_PRINTED_FAULT_COUNT).map(|fault| {
        let trigger = fault.trigger.as_ref().map(|trigger| format!(", {trigger}")).unwrap_or_default();
        format!("  {} {}{trigger}", format_virtual_time(fault.at.as_nanos() as u64), fault.fault)
    }));
    if let omitted_count @ 1.. = faults.len().saturating_sub(MAX_PRINTED_FAULT_COUNT) {
        lines.push(format!("  {omitted_count} more in {}", schedule_path.display()));
    }
    if result.is_timed_out {
        lines.push(format!("note: --timeout {} passed; shrink the new bundle to continue", arguments.timeout));
    }
    if !is_confirmed {
        lines.push(
            "note: the timeout passed before the new bundle had replayed; check it with `relaysim replay`".into(),
        );
    }
    lines.push(render_failure(&bundle.spec, &bundle.summary, Some(&bundle_path.to_string_lossy())));
    let format_rate = |rate: FailureRate| format!("{} of {}", rate.failure_count, rate.seed_count);
    let comparison = original_failure_rate.map(|rate| format!("; the original fails {}", format_rate(rate)));
    lines.push(format!(
        "  new seeds: this schedule fails {}{}",
        format_rate(failure_rate),
        comparison.unwrap_or_default()
    ));
    let regression_path = match recommendation {
        Some(Recommendation::Smallest) => Some(schedule_path),
        Some(Recommendation::Larger(schedule, rate)) => {
            save_schedule(bundle, &schedule, larger_path).map_err(CommandError::from_infrastructure)?;
            let (path, count, rate) = (larger_path.display(), schedule.faults.len(), format_rate(rate));
            lines.push(format!("  new seeds: {path}, with {count} of the original faults, fails {rate}"));
            Some(larger_path)
        }
        None => None,
    };
    lines.push(match regression_path {
        Some(path) => format!("  regression test: {}", format_regression_command(bundle, path)),
        None => {
            "  no regression test: confirm a fix with `relaysim recheck` on the original bundle, and a full campaign"
                .into()
        }
    });
    // The files are the result, even if the reader of standard output has exited.
    let _ = writeln!(io::stdout(), "{}", escape_control_characters(&lines.join("\n")));
    Ok(ExitStatus::Success)
}

fn check_paths(run: &RecordedRun, schedule_paths @ [schedule_path, _]: [&Path; 2], bundle_path: &Path) -> Result<()> {
    for path in schedule_paths {
        check_output_path(path)?;
        ensure!(
            !path.exists() || path.is_file() && relaysim_runner::read_schedule(path).is_ok(),
            "--output would overwrite {}, which is not a schedule; delete it or choose another path",
            path.display()
        );
    }
    ensure!(schedule_path != bundle_path, "--output names the schedule, so its extension cannot be .bundle");
    ensure!(
        !bundle_path.exists() || bundle_path.canonicalize().ok() != run.path.canonicalize().ok(),
        "the new bundle {} would overwrite the input; choose another --output",
        bundle_path.display()
    );
    ensure!(
        !bundle_path.exists() || is_earlier_result(schedule_path, bundle_path).unwrap_or(false),
        "the new bundle would overwrite {}; delete it or choose another --output",
        bundle_path.display()
    );
    Ok(())
}

/// Returns whether [`save_failure`] wrote the two files, which are then replaced together.
fn is_earlier_result(schedule_path: &Path, bundle_path: &Path) -> Result<bool> {
    let (text, bundle) = (std::fs::read_to_string(schedule_path)?, Bundle::decode(&std::fs::read(bundle_path)?)?);
    Ok(text.contains(&format!(" --seeds {}..=", bundle.spec.seed))
        && text.ends_with(&format_schedule(&bundle.summary.schedule)))
}

fn describe_failure(Bundle { spec, summary, .. }: &Bundle) -> String {
    let (faults, end_time) = (&summary.schedule.faults, format_virtual_time(summary.end_time_ns));
    let total_seconds = faults.iter().fold(0.0, |total, scheduled| total + scheduled.fault.duration.as_secs_f64());
    format!("faults: {}, lasting {total_seconds:.3}s; seed {} fails at {end_time}", faults.len(), spec.seed)
}

fn save_failure(bundle: &Bundle, build_path: &Path, schedule_path: &Path, bundle_path: &Path) -> Result<()> {
    save_bundle(bundle, build_path, bundle_path)?;
    save_schedule(bundle, &bundle.summary.schedule, schedule_path)
}

fn save_schedule(bundle: &Bundle, schedule: &FaultSchedule, schedule_path: &Path) -> Result<()> {
    let command = escape_control_characters(&format_regression_command(bundle, schedule_path)).replace('\n', "\n# ");
    let text = format!("# {command}\n\n{}", format_schedule(schedule));
    Ok(write_durably(schedule_path, text.as_bytes())?)
}

fn format_regression_command(Bundle { spec, description, .. }: &Bundle, schedule_path: &Path) -> String {
    let seeds = format!("{}..={}", spec.seed, spec.seed.saturating_add(REGRESSION_SEED_COUNT - 1));
    let quote_word = |word: &str| shlex::try_quote(word).unwrap_or(word.into()).into_owned();
    let [test, path] = [&spec.test, &*schedule_path.to_string_lossy()].map(quote_word);
    let parameters =
        spec.parameters.iter().map(|(name, value)| format!(" --parameter {}={}", quote_word(name), quote_word(value)));
    let build_options = description.iter().flat_map(relaysim_format::BuildDescription::list_run_options);
    let build_options =
        build_options.map(|option| option.splitn(2, '=').map(|word| format!(" {}", quote_word(word))).collect());
    let shards = (!spec.shard_count.is_one()).then(|| format!(" --shards {}", spec.shard_count));
    format!(
        "cargo relaysim run {test} --schedule {path} --seeds {seeds}{}",
        parameters.chain(shards).chain(build_options).collect::<String>()
    )
}
