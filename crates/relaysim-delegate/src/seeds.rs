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
use relaysim_runner::verdict_policy::{
    Execution, NextExecution, Requirement, Resolution, compute_default_run_timeout, extend_run_timeout, is_hang,
    resolve_seed,
};
use relaysim_runner::{
    Cancellation, EarlierExecution, Executable, RunTimeout, SeedExecution, VerificationRate, archive_build,
    capture_bundle_divergence, check_hang_prefix, create_seed_request, format_failure_key, merge_mismatch,
    needs_replay, render_failure, render_log_line, replay_failure,
};

use crate::Result;

const SEED_COUNT_VARIABLE: &str = "RELAYSIM_SEED_COUNT";
const WORKER_NAME: &str = "cargo-test";
const DEFAULT_SEED_COUNT: u64 = 16;
/// Bounds the executions of a seed that hangs in a different poll each time.
const MAX_EXECUTION_COUNT: usize = 6;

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
        let requirement = if is_sampled { Requirement::ConfirmAll } else { Requirement::ConfirmFailure };
        let (spec, mut executions) = (RunSpec { seed, ..spec.clone() }, Vec::new());
        let result = decide_seed(executable, (build_id, description), &spec, requirement, run_timeout, &mut executions);
        let failures = executions.into_iter().filter(|execution| execution.outcome.failure.is_some());
        let SeedExecution { outcome, bundle } =
            result.map_err(|error| match failures.min_by_key(|failure| is_hang(&failure.outcome)) {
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

/// Returns the execution that is the verdict of `spec`. It adds each execution to `executions`, also before an error.
fn decide_seed(
    executable: &Executable,
    (build_id, description): (BuildId, &BuildDescription),
    spec: &RunSpec,
    requirement: Requirement,
    run_timeout: Duration,
    executions: &mut Vec<SeedExecution>,
) -> Result<SeedExecution> {
    let (hang_timeout, cancellation) = (RunRequest::DEFAULT_HANG_TIMEOUT, &Cancellation::new());
    let describe_error = |error: &dyn Display| format!("seed {} did not run: {error}", spec.seed);
    let mut records = Vec::new();
    loop {
        let get_execution = |record| executions[records.element_offset(record).expect("it is a record")].clone();
        let hang = records.iter().rfind(|record: &&Execution| record.is_hang()).map(|record| &record.outcome);
        let run_timeout = RunTimeout::new(extend_run_timeout(run_timeout, hang_timeout, hang));
        let executable = executable.clone().with_run_timeout(run_timeout);
        let repeated = match resolve_seed(&records, requirement) {
            Resolution::Mismatch(pair) => return Ok(merge_mismatch(pair.map(get_execution))),
            Resolution::Verdict { execution, confirmation } => {
                let equal_executions = Vec::from_iter([execution].into_iter().chain(confirmation).map(get_execution));
                return confirm_verdict(&executable, spec, equal_executions);
            }
            Resolution::Execute(_) if records.len() == MAX_EXECUTION_COUNT => {
                let error = format!(
                    "{MAX_EXECUTION_COUNT} executions did not decide it, because some exceeded the hang timeout"
                );
                return Err(describe_error(&error).into());
            }
            Resolution::Execute(NextExecution::First) => None,
            Resolution::Execute(NextExecution::Repeat(record)) => Some(EarlierExecution::from(get_execution(record))),
        };
        let request = create_seed_request(spec.clone(), hang_timeout, repeated.as_ref());
        let replayed_machine = (request.spec != *spec).then(|| WORKER_NAME.into());
        let execution = executable.execute_seed(&request, cancellation).map_err(|error| describe_error(&error))?;
        let current = SeedExecution::new(build_id, Some(description.clone()), request.spec, execution, WORKER_NAME)?;
        let repeated_outcome = repeated.as_ref().map(|earlier| &earlier.outcome);
        let prefix_checks =
            executions.iter().filter_map(|other| check_hang_prefix(other.clone().into(), &current, repeated_outcome));
        let (generation, prefix_checks) = (records.len() as u32, prefix_checks.collect());
        records.push(Execution {
            generation,
            prefix_checks,
            replayed_machine,
            ..Execution::new(current.outcome.clone())
        });
        executions.push(current);
    }
}

/// Returns the verdict of `equal_executions`, after a replay if that has another input than all of them.
fn confirm_verdict(
    executable: &Executable,
    spec: &RunSpec,
    equal_executions: Vec<SeedExecution>,
) -> Result<SeedExecution> {
    let specs = Vec::from_iter(equal_executions.iter().map(|execution| execution.bundle.spec.clone()));
    let verdict = equal_executions.into_iter().min_by_key(|execution| execution.bundle.spec != *spec);
    let mut verdict = verdict.expect("a verdict has an execution");
    verdict.bundle.summary.trace.requested_checkpoint = None;
    let hang_timeout = RunRequest::DEFAULT_HANG_TIMEOUT;
    if needs_replay(&verdict.bundle, &specs)
        && let Some(replay) =
            replay_failure(executable, &verdict.bundle, hang_timeout, WORKER_NAME, &Cancellation::new())?
    {
        return Ok(merge_mismatch([verdict, replay]));
    }
    Ok(verdict)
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
