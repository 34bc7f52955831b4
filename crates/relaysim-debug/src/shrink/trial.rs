//! Runs candidate schedules, and compares their failures with the original one.

use super::FailureRate;
use super::candidate::Candidate;
use super::stragglers::RoundProgress;
use crate::cutoff::{estimate_cost, estimate_end_times, get_cutoff};
use crate::{BundleLoader, DebugError, TrialExecutor, TrialList, TrialResult, TrialTarget};
use itertools::Itertools;
use relaysim_format::{Bundle, FaultSchedule, Outcome, RunSummary};
use relaysim_report::CauseKey;
use relaysim_runner::{Cancellation, Trial};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

/// The share of the timeout after which the search ends, so that failure rates can still be measured.
const SEARCH_TIME_SHARE: f64 = 0.8;
/// A failure rate is measured with as many seeds as have this many events in all, or with a quarter of the jobs.
const RATE_EVENT_COUNT: f64 = 400e6;
const RATE_SEED_COUNT_LIMITS: (u64, u64) = (4, 100);
/// Exceeds the distance by which the search can move from the original seed.
const NEW_SEED_OFFSET: u64 = 1 << 32;

pub(super) fn get_cause(summary: &RunSummary) -> Option<CauseKey> {
    summary.get_failure().map(CauseKey::from_failure)
}

/// What the search and the later measurements have in common.
#[derive(Clone, Debug)]
pub(super) struct SearchContext {
    pub target: TrialTarget,
    pub cause: CauseKey,
    pub start_time: Instant,
    pub timeout: Duration,
}

pub(super) struct TrialRunner<'a> {
    executor: &'a dyn TrialExecutor,
    context: &'a SearchContext,
    /// The time from the start at which trials end.
    timeout: Duration,
    run_count: Cell<u64>,
}

impl<'a> TrialRunner<'a> {
    pub(super) fn new(executor: &'a dyn TrialExecutor, context: &'a SearchContext) -> Self {
        Self { executor, context, timeout: context.timeout.mul_f64(SEARCH_TIME_SHARE), run_count: Cell::new(0) }
    }

    pub(super) fn is_timed_out(&self) -> bool {
        self.context.start_time.elapsed() >= self.timeout
    }

    pub(super) fn add_deadline(&self, cancellation: &Cancellation) -> Cancellation {
        cancellation.with_deadline(self.context.start_time.checked_add(self.timeout))
    }

    pub(super) fn start_measurements(&mut self) {
        self.timeout = self.context.timeout;
    }

    pub(super) fn count_runs(&self) -> u64 {
        self.run_count.get()
    }

    pub(super) fn count_jobs(&self) -> NonZeroUsize {
        self.executor.count_jobs()
    }

    /// Returns the progress of `attempts`, which start now.
    pub(super) fn start_round(&self, attempts: &[(Candidate, u64)], job_count: NonZeroUsize) -> RoundProgress {
        let end_times = estimate_end_times(attempts.iter().map(|(candidate, _)| candidate.cutoff), job_count);
        RoundProgress::new(end_times, job_count.get(), self.executor.streams_results().then(Instant::now))
    }

    /// Returns the index and the bundle of the first pair of a candidate and a seed that fails with the original cause.
    /// Once one has failed, stragglers are skipped.
    pub(super) fn find_first_failure(
        &self,
        attempts: Vec<(Candidate, u64)>,
    ) -> Result<Option<(usize, Bundle)>, DebugError> {
        let (mut progress, mut failures) = (self.start_round(&attempts, self.count_jobs()), BTreeMap::new());
        self.run_trials(attempts, |index, failure| {
            progress.add_result(index, Instant::now());
            failures.extend(failure.map(|(_, load_bundle)| (index, load_bundle)));
            let is_decided = failures
                .keys()
                .next()
                .is_some_and(|&index| (0..index).all(|other| progress.has_result(other)) || progress.is_complete());
            if is_decided { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        failures.pop_first().map(|(index, load_bundle)| Ok((index, load_bundle()?))).transpose()
    }

    /// Returns the rate of each schedule, with seeds that the search has not used. Each comes with a failure that has
    /// its faults, or more. Schedules run only on demand, unless jobs would be idle.
    pub(super) fn measure_failure_rates<'b>(
        &'b self,
        schedules: impl Iterator<Item = (&'b FaultSchedule, &'b RunSummary)> + 'b,
    ) -> impl Iterator<Item = Result<FailureRate, DebugError>> + 'b {
        let job_count = self.count_jobs().get();
        let mut groups =
            schedules.map(move |(schedule, summary)| self.list_rate_attempts(schedule, summary, job_count));
        let batches = std::iter::from_fn(move || {
            let (mut attempts, mut group_indexes, mut rates) = (Vec::new(), Vec::new(), Vec::new());
            while attempts.len() <= job_count * 3 / 4
                && let Some(group) = groups.next()
            {
                attempts.extend(group);
                group_indexes.resize(attempts.len(), rates.len());
                rates.push(FailureRate::default());
            }
            let result = self.run_trials(attempts, |index, failure| {
                rates[group_indexes[index]].seed_count += 1;
                rates[group_indexes[index]].failure_count += u64::from(failure.is_some());
                ControlFlow::Continue(())
            });
            (!rates.is_empty()).then_some(result.map(|()| rates))
        });
        batches.flatten_ok()
    }

    fn list_rate_attempts(
        &self,
        schedule: &FaultSchedule,
        summary: &RunSummary,
        job_count: usize,
    ) -> Vec<(Candidate, u64)> {
        // With another seed, any fault can be the cause, even one that follows this failure.
        let failure_time = Duration::from_nanos(summary.end_time_ns);
        let cutoff = get_cutoff(2 * schedule.faults.iter().map(|fault| fault.at).fold(failure_time, Duration::max));
        let candidate = Candidate { schedule: schedule.clone(), cutoff };
        let event_count =
            summary.counters.event_count as f64 * estimate_cost(cutoff).div_duration_f64(estimate_cost(failure_time));
        let seed_count = ((RATE_EVENT_COUNT / event_count) as u64).max(job_count as u64 / 4);
        let offsets = 0..seed_count.clamp(RATE_SEED_COUNT_LIMITS.0, RATE_SEED_COUNT_LIMITS.1);
        let first_seed = self.context.target.spec.seed.wrapping_add(NEW_SEED_OFFSET);
        offsets.map(|offset| (candidate.clone(), first_seed.wrapping_add(offset))).collect()
    }

    /// Runs pairs of a candidate and a seed. `on_result` gets the index of each, and its failure if that has the
    /// original cause.
    pub(super) fn run_trials(
        &self,
        attempts: Vec<(Candidate, u64)>,
        mut on_result: impl FnMut(usize, Option<(Outcome, BundleLoader<'a>)>) -> ControlFlow<()>,
    ) -> Result<(), DebugError> {
        let trials = Vec::from_iter(attempts.into_iter().map(|(Candidate { schedule, cutoff }, seed)| Trial {
            seed,
            schedule: Some(schedule),
            branch: self.context.target.spec.branch,
            shard_assignment: self.context.target.spec.shard_assignment.clone(),
            cutoff,
            saves_pass: false,
            records_fine_buckets: false,
            is_repetition: false,
        }));
        let cancellation = &self.add_deadline(&Cancellation::new());
        let list = TrialList { target: &self.context.target, trials: &trials, cancellation };
        self.executor.run_trials(list, &mut |TrialResult { index, outcome, load_bundle }| {
            self.run_count.update(|count| count + 1);
            let has_same_cause =
                |outcome: &Outcome| outcome.failure.iter().any(|other| self.context.cause.is_cause_of(other));
            Ok(on_result(index, outcome.filter(has_same_cause).zip(load_bundle)))
        })
    }
}
