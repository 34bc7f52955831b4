//! Runs the seeds of one test, and saves the first failure.

use std::env::{self, VarError};
use std::fs::File;
use std::num::NonZeroU64;
use std::path::Path;
use std::time::Duration;

use relaysim_format::{
    BuildDescription, BuildId, Bundle, Expectations, Failure, FailureCause, RunRequest, RunSpec, SeedRange,
};
use relaysim_runner::verdict_policy::{compute_default_run_timeout, compute_hang_timeout, extend_run_timeout};
use relaysim_runner::{
    Cancellation, EarlierExecution, Executable, Resolution, RunTimeout, SeedExecution, VerificationRate, archive_build,
    capture_bundle_divergence, format_failure_key, merge_mismatch, render_failure, render_log_line, resolve_seed,
};

use crate::Result;

const SEED_COUNT_VARIABLE: &str = "RELAYSIM_SEED_COUNT";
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
        let mut earlier: Option<EarlierExecution> = None;
        let SeedExecution { outcome, bundle } = loop {
            let hang_timeout = compute_hang_timeout(RunRequest::DEFAULT_HANG_TIMEOUT, earlier.is_some());
            let request = RunRequest { hang_timeout, ..RunRequest::new(RunSpec { seed, ..spec.clone() }) };
            let earlier_outcome = earlier.as_ref().map(|earlier| &earlier.outcome);
            let run_timeout = extend_run_timeout(run_timeout, RunRequest::DEFAULT_HANG_TIMEOUT, earlier_outcome);
            let execution = (executable.clone().with_run_timeout(RunTimeout::new(run_timeout)))
                .execute_seed(&request, &Cancellation::new())
                .map_err(|error| format!("seed {seed} did not run: {error}"))?;
            let current =
                SeedExecution::new(build_id, Some(description.clone()), request.spec, execution, "cargo-test")?;
            match resolve_seed(earlier, current, is_sampled)? {
                Resolution::Rerun(execution) => earlier = Some(execution.into()),
                Resolution::Mismatch(executions) => break merge_mismatch(*executions),
                Resolution::Verdict { execution, .. } => break execution,
            }
        };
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

/// Prints the log of `bundle`, saves it, and returns the report of its failure.
fn report_failure(executable: &Executable, mut bundle: Bundle, cause: FailureCause, output_directory: &Path) -> String {
    capture_bundle_divergence(executable, &mut bundle, &Cancellation::new());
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
