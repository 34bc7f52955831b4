//! Runs the seeds of one test, and saves the first failure.

use std::env::{self, VarError};
use std::fmt::Display;
use std::fs::File;
use std::num::NonZeroU64;
use std::path::Path;
use std::time::Duration;

use relaysim_format::{
    BuildDescription, BuildId, Bundle, Expectations, Failure, FailureCause, Outcome, RunRequest, RunSpec, SeedRange,
};
use relaysim_runner::verdict_policy::{compute_default_run_timeout, extend_run_timeout};
use relaysim_runner::{
    Cancellation, EarlierExecution, Executable, Resolution, RunTimeout, SeedExecution, VerificationRate, archive_build,
    capture_bundle_divergence, create_seed_request, format_failure_key, merge_mismatch, render_failure,
    render_log_line, replay_failure, resolve_seed,
};

use crate::Result;

const SEED_COUNT_VARIABLE: &str = "RELAYSIM_SEED_COUNT";
const WORKER_NAME: &str = "cargo-test";
const DEFAULT_SEED_COUNT: u64 = 16;

pub(crate) fn read_seed_count() -> Result<u64> {
    let text = match env::var(SEED_COUNT_VARIABLE) {
        Err(VarError::NotPresent) => return Ok(DEFAULT_SEED_COUNT),
        result => result?,
    };
    let count = text.trim().parse().map(NonZeroU64::get);
    count.map_err(|_| format!("{SEED_COUNT_VARIABLE} must be a positive integer, but is {text:?}").into())
}

pub(crate) fn run_seeds(
    executable: &Executable,
    description: &BuildDescription,
    spec: &RunSpec,
    seeds: SeedRange,
    output_directory: &Path,
) -> Result<()> {
    let build_id = BuildId::from_reader(File::open(executable.path())?)?;
    let (mut expectations, mut pass_durations) = (Expectations::default(), Vec::new());
    for seed in seeds.first()..=seeds.last() {
        // A range may be too short for the sample, so its first seed always runs twice.
        let is_sampled = seed == seeds.first() || VerificationRate::DEFAULT.includes_seed(seed);
        let run_timeout = compute_default_run_timeout(pass_durations.get(pass_durations.len() / 2).copied());
        let (spec, mut earlier) = (RunSpec { seed, ..spec.clone() }, None);
        let result = decide_seed(executable, (build_id, description), &spec, is_sampled, run_timeout, &mut earlier);
        let SeedExecution { outcome, bundle } = result.map_err(|error| match earlier {
            Some(SeedExecution { outcome: Outcome { failure: Some(cause), .. }, bundle }) => {
                let report = report_failure(executable, bundle, cause, output_directory);
                format!("{report}\n  note: the failure is unconfirmed: {error}").into()
            }
            _ => error,
        })?;
        if let Some(cause) = outcome.failure {
            return Err(report_failure(executable, bundle, cause, output_directory).into());
        }
        expectations.add_run(&outcome.expectations);
        let duration = Duration::from_secs_f64(outcome.wall_seconds);
        pass_durations.insert(pass_durations.partition_point(|other| *other < duration), duration);
    }
    if expectations.is_vacuous(seeds.count_seeds() as u64) {
        return Err(expectations.list_unmet().join("\n").into());
    }
    expectations.list_unmet().iter().for_each(|message| println!("warning: {message}"));
    println!("seeds {seeds} passed");
    Ok(())
}

/// Returns the execution that is the verdict of `spec`. After an error, `provisional` has the one that awaited it.
fn decide_seed(
    executable: &Executable,
    (build_id, description): (BuildId, &BuildDescription),
    spec: &RunSpec,
    is_sampled: bool,
    run_timeout: Duration,
    provisional: &mut Option<SeedExecution>,
) -> Result<SeedExecution> {
    let (hang_timeout, cancellation) = (RunRequest::DEFAULT_HANG_TIMEOUT, &Cancellation::new());
    let describe_error = |error: &dyn Display| format!("seed {} did not run: {error}", spec.seed);
    loop {
        let earlier = provisional.clone().map(EarlierExecution::from);
        let request = create_seed_request(spec.clone(), hang_timeout, earlier.as_ref());
        let run_timeout =
            extend_run_timeout(run_timeout, hang_timeout, earlier.as_ref().map(|earlier| &earlier.outcome));
        let executable = executable.clone().with_run_timeout(RunTimeout::new(run_timeout));
        let execution = executable.execute_seed(&request, cancellation).map_err(|error| describe_error(&error))?;
        let current = SeedExecution::new(build_id, Some(description.clone()), request.spec, execution, WORKER_NAME)?;
        match resolve_seed(earlier, current, is_sampled).map_err(|error| describe_error(&error))? {
            Resolution::Rerun(execution) => *provisional = Some(execution),
            Resolution::Mismatch(executions) => return Ok(merge_mismatch(*executions)),
            Resolution::Verdict { execution, needs_replay: false, .. } => return Ok(execution),
            Resolution::Verdict { execution, .. } => {
                return Ok(
                    match replay_failure(&executable, &execution.bundle, hang_timeout, WORKER_NAME, cancellation)? {
                        Some(replay) => merge_mismatch([execution, replay]),
                        None => execution,
                    },
                );
            }
        }
    }
}

/// Prints the log of `bundle`, saves it, and returns the report of its failure.
fn report_failure(executable: &Executable, mut bundle: Bundle, cause: FailureCause, output_directory: &Path) -> String {
    capture_bundle_divergence(executable, &mut bundle, RunRequest::DEFAULT_HANG_TIMEOUT, &Cancellation::new());
    bundle.log_tail.iter().for_each(|line| println!("{}", render_log_line(line)));
    let bundle_path = save_failure(executable, &bundle, output_directory);
    if bundle.divergent_summary.is_some() {
        bundle.summary.result = Failure::new(cause.kind, cause.message).into();
    }
    let report = render_failure(&bundle.spec, &bundle.summary, bundle_path.as_deref().ok());
    report + &bundle_path.err().map(|error| format!("\n  note: the bundle was not saved: {error}")).unwrap_or_default()
}

/// Returns the path of the bundle.
fn save_failure(executable: &Executable, bundle: &Bundle, output_directory: &Path) -> Result<String> {
    relaysim_runner::create_ignored_directory(output_directory)?;
    archive_build(executable.path(), output_directory)?;
    let bytes = bundle.encode()?;
    let path = output_directory.join(format_failure_key("failures", &bundle.spec.test, bundle.spec.seed, &bytes));
    relaysim_runner::write_durably(&path, &bytes)?;
    Ok(path.display().to_string())
}
