//! Runs two builds with equal seeds and equal faults.

use crate::{DebugError, TrialExecutor, TrialList, TrialResult, TrialTarget};
use relaysim_format::{Bundle, FaultSchedule, Outcome};
use relaysim_report::{FailedRun, PairedRuns, PerBuild};
use relaysim_runner::{Cancellation, Executable, SeedExecution, Trial};
use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

/// The schedules of a batch of seeds are in memory together, and should have at most this many faults.
const MAX_BATCH_FAULT_COUNT: u64 = 2_000_000;
const BATCH_LENGTHS: RangeInclusive<u64> = 64..=10_000;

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

/// Runs each of `seeds` in the old build, and then with that run's schedule in the new one. It passes the number of
/// finished seeds to `on_progress`.
pub fn run_pairs(
    builds: &PerBuild<ComparedBuild<'_>>,
    mut seeds: RangeInclusive<u64>,
    save_bundle: &BundleSaver<'_>,
    on_progress: impl Fn(u64),
) -> Result<(PairedRuns, PerBuild<Vec<FailedRun>>), DebugError> {
    let (mut pairs, mut failed_runs) = (PairedRuns::default(), PerBuild::<Vec<_>>::default());
    let (mut seed_count, mut fault_count) = (0, 0);
    while !seeds.is_empty() {
        let affordable_length = (MAX_BATCH_FAULT_COUNT * seed_count / (fault_count + 1)).min(*BATCH_LENGTHS.end());
        let length = affordable_length.max(*BATCH_LENGTHS.start()).max(builds.old.executor.count_jobs().get() as u64);
        let mut trials = Vec::from_iter(seeds.by_ref().take(length as usize).map(|seed| Trial {
            seed,
            schedule: None,
            branch: None,
            shard_assignment: None,
            cutoff: Duration::MAX,
            saves_pass: true,
        }));
        let old_runs = builds.old.run_seeds(&trials, save_bundle, &mut failed_runs.old)?;
        let (old_outcomes, schedules): (Vec<_>, Vec<_>) = old_runs.into_iter().unzip();
        for (trial, schedule) in trials.iter_mut().zip(schedules) {
            (trial.schedule, trial.saves_pass) = (Some(schedule), false);
        }
        let new_runs = builds.new.run_seeds(&trials, save_bundle, &mut failed_runs.new)?;
        for ((trial, old), (new, _)) in trials.iter().zip(old_outcomes).zip(new_runs) {
            (seed_count, fault_count) = (seed_count + 1, fault_count + old.fault_count);
            if old.failure.is_none() && new.failure.is_none() {
                pairs.add_pair(trial.seed, [&old, &new]);
            }
        }
        on_progress(seed_count);
    }
    Ok((pairs, failed_runs))
}

impl ComparedBuild<'_> {
    /// Returns the outcome of each trial and, with `saves_pass`, its schedule. Each failure is saved, and runs twice.
    fn run_seeds(
        &self,
        trials: &[Trial],
        save_bundle: &BundleSaver<'_>,
        failed_runs: &mut Vec<FailedRun>,
    ) -> Result<Vec<(Outcome, FaultSchedule)>, DebugError> {
        let (mut runs, mut failures) = (vec![None; trials.len()], Vec::new());
        self.run_trials(trials, |index, outcome, load_bundle| {
            let mut schedule = FaultSchedule::default();
            if outcome.failure.is_some() || trials[index].saves_pass && outcome.fault_count > 0 {
                let bundle = load_bundle()?;
                if let Some(failure) = outcome.failure.clone() {
                    let (seed, kind, message) = (trials[index].seed, failure.kind, failure.message);
                    failed_runs.push(FailedRun { seed, kind, message, bundle: save_bundle(&bundle)? });
                    failures.push((trials[index].clone(), outcome.trace_hash));
                }
                schedule = bundle.summary.schedule;
            }
            runs[index] = Some((outcome, schedule));
            Ok(())
        })?;
        failed_runs.sort_by_key(|run| run.seed);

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
