//! Runs candidate schedules, and compares their failures with the original one.

use super::candidate::Candidate;
use super::{FailureRate, ShrinkOptions};
use crate::cutoff::get_cutoff;
use crate::{DebugError, TrialExecutor, TrialList, TrialResult, TrialTarget};
use relaysim_format::{Bundle, FaultSchedule, RunSummary};
use relaysim_report::CauseKey;
use relaysim_runner::{Cancellation, Trial};
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// The share of the timeout after which the search ends, so that failure rates can still be measured.
const SEARCH_TIME_SHARE: f64 = 0.8;
/// A failure rate is measured with as many seeds as have this many events in all, within [`RATE_SEED_COUNT_LIMITS`].
const RATE_EVENT_COUNT: f64 = 400e6;
const RATE_SEED_COUNT_LIMITS: (u64, u64) = (4, 100);
/// Exceeds the distance by which the search can move from the original seed.
const NEW_SEED_OFFSET: u64 = 1 << 32;

pub(super) fn get_cause(summary: &RunSummary) -> Option<CauseKey> {
    summary.get_failure().map(CauseKey::from_failure)
}

pub(super) struct TrialRunner<'a> {
    executor: &'a dyn TrialExecutor,
    pub(super) original: &'a Bundle,
    cause: CauseKey,
    hang_timeout: Duration,
    options: ShrinkOptions,
    start_time: Instant,
    /// The time from `start_time` at which trials end.
    timeout: Duration,
    run_count: AtomicU64,
}

impl<'a> TrialRunner<'a> {
    pub(super) fn new(
        executor: &'a dyn TrialExecutor,
        original: &'a Bundle,
        cause: CauseKey,
        hang_timeout: Duration,
        options: ShrinkOptions,
    ) -> Self {
        Self {
            executor,
            original,
            cause,
            hang_timeout,
            options,
            start_time: Instant::now(),
            timeout: options.timeout.mul_f64(SEARCH_TIME_SHARE),
            run_count: AtomicU64::new(0),
        }
    }

    pub(super) fn is_timed_out(&self) -> bool {
        self.start_time.elapsed() >= self.timeout
    }

    pub(super) fn add_deadline(&self, cancellation: &Cancellation) -> Cancellation {
        cancellation.with_deadline(self.start_time.checked_add(self.timeout))
    }

    pub(super) fn start_measurements(&mut self) {
        self.timeout = self.options.timeout;
    }

    pub(super) fn count_runs(&self) -> u64 {
        self.run_count.load(Relaxed)
    }

    /// Returns the index and the bundle of the first pair of a candidate and a seed that fails with the original cause.
    pub(super) fn find_first_failure(
        &self,
        trials: &[(&Candidate, u64)],
    ) -> Result<Option<(usize, Bundle)>, DebugError> {
        self.run_trials(trials, |has_same_cause| has_same_cause)
    }

    /// Runs `schedule` with seeds that the search has not used. `summary` is a failure with these faults, or more.
    pub(super) fn measure_failure_rate(
        &self,
        schedule: &FaultSchedule,
        summary: &RunSummary,
    ) -> Result<FailureRate, DebugError> {
        // With another seed, any fault can be the cause, even one that follows this failure.
        let failure_time = Duration::from_nanos(summary.end_time_ns.max(1));
        let cutoff = get_cutoff(2 * schedule.faults.iter().map(|fault| fault.at).fold(failure_time, Duration::max));
        let candidate = Candidate { schedule: schedule.clone(), cutoff };
        let event_count = summary.counters.event_count as f64 * cutoff.div_duration_f64(failure_time);
        let seed_count = (RATE_EVENT_COUNT / event_count) as u64;
        let offsets = 0..seed_count.clamp(RATE_SEED_COUNT_LIMITS.0, RATE_SEED_COUNT_LIMITS.1);
        let trials = offsets.map(|offset| (&candidate, self.original.spec.seed.wrapping_add(NEW_SEED_OFFSET + offset)));
        let (failure_count, seed_count) = (AtomicU64::new(0), AtomicU64::new(0));
        self.run_trials(&Vec::from_iter(trials), |has_same_cause| {
            seed_count.fetch_add(1, Relaxed);
            failure_count.fetch_add(has_same_cause.into(), Relaxed);
            false
        })?;
        Ok(FailureRate { failure_count: failure_count.into_inner(), seed_count: seed_count.into_inner() })
    }

    /// The argument of `is_selected` is whether a trial has failed with the original cause.
    fn run_trials(
        &self,
        trials: &[(&Candidate, u64)],
        is_selected: impl Fn(bool) -> bool + Sync,
    ) -> Result<Option<(usize, Bundle)>, DebugError> {
        if trials.is_empty() || self.is_timed_out() {
            return Ok(None);
        }
        let trials = Vec::from_iter(trials.iter().map(|&(candidate, seed)| Trial {
            seed,
            schedule: Some(candidate.schedule.clone()),
            branch: self.original.spec.branch,
            shard_assignment: self.original.spec.shard_assignment.clone(),
            cutoff: candidate.cutoff,
            saves_pass: false,
        }));
        let cancellation = &self.add_deadline(&Cancellation::new());
        let target = TrialTarget::from_bundle(self.original, self.hang_timeout);
        let (mut pending, mut next_index, mut selected) = (BTreeMap::new(), 0, None);
        self.executor.run_trials(TrialList { target: &target, trials: &trials, cancellation }, &mut |result| {
            pending.insert(result.index, result);
            while let Some(TrialResult { index, outcome, load_bundle }) = pending.remove(&next_index) {
                self.run_count.fetch_add(1, Relaxed);
                let failure = outcome.and_then(|outcome| outcome.failure);
                if is_selected(failure.is_some_and(|failure| self.cause.is_cause_of(&failure))) {
                    selected = load_bundle.map(|load_bundle| (index, load_bundle));
                    return Ok(ControlFlow::Break(()));
                }
                next_index += 1;
            }
            Ok(ControlFlow::Continue(()))
        })?;
        selected.map(|(index, load_bundle)| Ok((index, load_bundle()?))).transpose()
    }
}
