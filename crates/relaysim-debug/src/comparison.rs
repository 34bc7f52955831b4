//! Runs two builds with equal seeds and equal faults.

use crate::{DebugError, TrialExecutor, TrialList, TrialResult, TrialTarget};
use relaysim_format::{Bundle, FailureCause, FaultSchedule, Outcome};
use relaysim_report::{FailedRun, PairedRuns, PerBuild};
use relaysim_runner::{Cancellation, Executable, SeedExecution, Trial};
use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

/// The schedules of a batch of seeds are in memory together, and should have at most this many faults.
const MAX_BATCH_FAULT_COUNT: u64 = 2_000_000;
const BATCH_LENGTHS: RangeInclusive<u64> = 32..=5_000;

/// One of the two builds.
pub struct ComparedBuild<'a> {
    /// Only tells why the test rejected an input, which a farm does not report.
    pub executable: &'a Executable,
    /// Runs the seeds.
    pub executor: &'a dyn TrialExecutor,
    /// The build and the test.
    pub target: TrialTarget,
}

/// Saves the bundle of a failed run, and returns where.
pub type BundleSaver<'a> = dyn Fn(&Bundle) -> Result<String, DebugError> + 'a;

/// Runs each of `seeds` in one build, and then with that run's schedule in the other. It passes the number of finished
/// seeds to `on_progress`.
///
/// A profile aims its faults at the run that draws them, so the builds take turns, unless the old one rejects the
/// faults of the new one.
pub fn run_pairs(
    builds: &PerBuild<ComparedBuild<'_>>,
    mut seeds: RangeInclusive<u64>,
    save_bundle: &BundleSaver<'_>,
    on_progress: impl Fn(u64),
) -> Result<PairedRuns, DebugError> {
    let (mut pairs, mut seed_count, mut fault_count) = (PairedRuns::default(), 0, 0);
    while !seeds.is_empty() {
        let affordable_length = (MAX_BATCH_FAULT_COUNT * seed_count / (fault_count + 1)).min(*BATCH_LENGTHS.end());
        let length = affordable_length.max(*BATCH_LENGTHS.start()).max(builds.old.executor.count_jobs().get() as u64);
        let (even_seeds, odd_seeds): (Vec<_>, Vec<_>) =
            seeds.by_ref().take(2 * length as usize).partition(|seed| seed % 2 == 0);
        for (seeds, is_new_first) in [(even_seeds, false), (odd_seeds, pairs.rejection_message.is_none())] {
            let runs = match run_batch(builds, &seeds, is_new_first, save_bundle) {
                Err(DebugError::RejectedInput { has_schedule: true, message, .. }) if is_new_first => {
                    pairs.rejection_message = Some(message);
                    run_batch(builds, &seeds, false, save_bundle)
                }
                result => result,
            };
            for (seed, [old, new]) in seeds.into_iter().zip(runs?) {
                (seed_count, fault_count) = (seed_count + 1, fault_count + old.outcome.fault_count);
                if old.failure.is_none() && new.failure.is_none() {
                    pairs.add_pair(seed, [&old.outcome, &new.outcome]);
                }
                pairs.failed_runs.old.extend(old.failure);
                pairs.failed_runs.new.extend(new.failure);
            }
        }
        on_progress(seed_count);
    }
    Ok(pairs)
}

#[derive(Clone)]
struct Run {
    outcome: Outcome,
    /// Empty unless the run has drawn its faults.
    schedule: FaultSchedule,
    failure: Option<FailedRun>,
}

/// Returns the old and the new run of each of `seeds`. The first build draws the faults.
fn run_batch(
    PerBuild { old, new }: &PerBuild<ComparedBuild<'_>>,
    seeds: &[u64],
    is_new_first: bool,
    save_bundle: &BundleSaver<'_>,
) -> Result<Vec<[Run; 2]>, DebugError> {
    let [first_build, second_build] = if is_new_first { [new, old] } else { [old, new] };
    let create_trial = |seed, schedule: Option<_>| {
        let saves_pass = schedule.is_none();
        Trial {
            seed,
            schedule,
            branch: None,
            shard_assignment: None,
            cutoff: Duration::MAX,
            saves_pass,
            records_fine_buckets: true,
            is_repetition: false,
        }
    };
    let trials = Vec::from_iter(seeds.iter().map(|&seed| create_trial(seed, None)));
    let mut first_runs = first_build.run_seeds(&trials, save_bundle)?;
    let schedules = first_runs.iter_mut().map(|run| Some(std::mem::take(&mut run.schedule)));
    let trials = Vec::from_iter(seeds.iter().zip(schedules).map(|(&seed, schedule)| create_trial(seed, schedule)));
    let pairs = first_runs.into_iter().zip(second_build.run_seeds(&trials, save_bundle)?);
    Ok(pairs.map(|(first, second)| if is_new_first { [second, first] } else { [first, second] }).collect())
}

impl ComparedBuild<'_> {
    /// Each failure is saved, and runs twice.
    fn run_seeds(&self, trials: &[Trial], save_bundle: &BundleSaver<'_>) -> Result<Vec<Run>, DebugError> {
        let (mut runs, mut failures) = (vec![None; trials.len()], Vec::new());
        self.run_trials(trials, |index, outcome, load_bundle| {
            let (trial, run) = (&trials[index], Run { outcome, schedule: FaultSchedule::default(), failure: None });
            let run = runs[index].insert(run);
            if run.outcome.failure.is_some() || trial.saves_pass && run.outcome.fault_count > 0 {
                let bundle = load_bundle()?;
                if let Some(FailureCause { kind, message, .. }) = run.outcome.failure.clone() {
                    run.failure = Some(FailedRun { seed: trial.seed, kind, message, bundle: save_bundle(&bundle)? });
                    failures.push((Trial { is_repetition: true, ..trial.clone() }, run.outcome.trace_hash));
                }
                if trial.saves_pass {
                    run.schedule = bundle.summary.schedule;
                }
            }
            Ok(())
        })?;

        let (trials, hashes): (Vec<_>, Vec<_>) = failures.into_iter().unzip();
        self.run_trials(&trials, |index, outcome, _| {
            let (seed, build_id) = (trials[index].seed, self.target.build_id);
            if outcome.trace_hash == hashes[index] {
                Ok(())
            } else {
                Err(DebugError::Nondeterminism { build_id, seed })
            }
        })?;
        Ok(runs.into_iter().map(|run| run.expect("a list that is not cancelled has every result")).collect())
    }

    fn run_trials(
        &self,
        trials: &[Trial],
        mut on_outcome: impl FnMut(usize, Outcome, crate::BundleLoader<'_>) -> Result<(), DebugError>,
    ) -> Result<(), DebugError> {
        let list = TrialList { target: &self.target, trials, cancellation: &Cancellation::new() };
        self.executor.run_trials(list, &mut |TrialResult { index, outcome, load_bundle }| {
            let outcome = outcome.map_or_else(|| self.execute_locally(&trials[index]), Ok)?;
            let report_missing_bundle =
                || Err(DebugError::Farm("a worker saved no bundle of a pass; upgrade it".into()));
            on_outcome(index, outcome, load_bundle.unwrap_or(Box::new(report_missing_bundle)))
                .map(ControlFlow::Continue)
        })
    }

    fn execute_locally(&self, trial: &Trial) -> Result<Outcome, DebugError> {
        let TrialTarget { build_id, spec, hang_timeout, .. } = &self.target;
        let request = trial.create_request(spec, *hang_timeout);
        let execution = self.executable.execute(&request, &Cancellation::new())?;
        let result = SeedExecution::new(*build_id, None, request.spec, execution, "");
        let (build_id, seed, has_schedule) = (*build_id, trial.seed, trial.schedule.is_some());
        Ok(result.map_err(|message| DebugError::RejectedInput { build_id, seed, has_schedule, message })?.outcome)
    }
}
