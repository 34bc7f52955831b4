//! Reduces the fault schedule of a failure while the cause stays the same.
//!
//! Rounds of planned trials first remove most faults. Each later step lists candidate schedules, tries each with several
//! seeds, and adopts the first trial in list order that fails with the original cause. The search is a deterministic
//! function of the job count and of the sequence of results. On a farm, their times also decide when a round ends.

mod candidate;
mod group_testing;
mod inference;
mod planner;
mod ranking;
mod regression;
mod removal;
mod stragglers;
mod subsets;
mod trial;

use crate::cutoff::get_cutoff;
use crate::source::verify_execution;
use crate::{DebugError, TrialExecutor, TrialTarget};
use candidate::Candidate;
use itertools::Itertools;
pub use regression::{
    FailureRate, Recommendation, Reliability, ScheduleRates, find_larger_schedule, measure_schedules,
    recommend_schedule,
};
use relaysim_format::{Bundle, FaultSchedule, RunRequest, RunSummary};
use relaysim_runner::{AttemptError, Cancellation, Executable, create_replay_request, find_trial_hang_timeout};
use std::cmp::Reverse;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};
use trial::{SearchContext, TrialRunner};

/// A candidate whose run is shorter than the original gets proportionally more seeds, up to this factor.
const MAX_SEED_FACTOR: f64 = 4.0;
/// Up to this number of faults, a schedule can be recommended.
const MAX_FINE_FAULT_COUNT: usize = 8;
/// Above this number, the lists of candidates for several seeds would be too long.
const MAX_LISTED_FAULT_COUNT: usize = 64;
/// With fewer jobs, random weakenings of all faults take longer than steps of one fault.
const MIN_WIDE_JOB_COUNT: usize = 48;
/// Up to this number of faults, the removals of a wide weakening replace the planned rounds.
const MAX_UNPLANNED_FAULT_COUNT: usize = 3;
/// Weakening ends after a round whose divisors have a product below two to this power.
const MIN_ROUND_EXPONENT: u32 = 3;

/// The effort that shrinking may take.
#[derive(Clone, Copy, Debug)]
pub struct ShrinkOptions {
    /// The number of seeds for a candidate that runs as long as the original failure.
    pub seeds_per_candidate: NonZeroU32,
    /// Whether to shorten and weaken the faults that remain.
    pub weakens_faults: bool,
    /// The wall time after which all trials end.
    pub timeout: Duration,
}

/// The smallest failure that was found.
#[derive(Clone, Debug)]
pub struct ShrinkResult {
    /// Its bundle. `spec.schedule` is set.
    pub bundle: Bundle,
    /// The number of trials that have ended.
    pub run_count: u64,
    /// Whether the timeout ended the search.
    pub is_timed_out: bool,
    /// The wall time of removing faults, and of weakening them.
    pub phase_times: [Duration; 2],
    /// The failures before the last steps, newest first. They are unweakened, and have at most twice the faults.
    earlier_failures: Vec<Bundle>,
    /// The failures before those, newest first and without the original.
    larger_failures: Vec<Bundle>,
    context: SearchContext,
}

impl ShrinkResult {
    /// Replays `bundle`, which a trial has produced. Returns false if the timeout of the search passes first.
    pub fn confirm_failure(&self, executable: &Executable, bundle: &Bundle) -> Result<bool, DebugError> {
        let cancellation = Cancellation::new().with_deadline(self.context.start_time.checked_add(self.context.timeout));
        let request = create_replay_request(executable, bundle, &cancellation);
        let request = request.map(|request| RunRequest { spec: bundle.spec.clone(), ..request });
        match request.and_then(|request| executable.execute(&request, &cancellation)) {
            Err(AttemptError::Cancelled) => Ok(false),
            execution => verify_execution(&bundle.summary, &execution?).map(|()| true),
        }
    }
}

/// Shrinks the failure of `original`, and passes each smaller failure to `on_progress` as it is found.
///
/// `executor` runs the trials, and `executable` the replays of the original. The caller must confirm the result.
pub fn shrink_failure(
    executable: &Executable,
    executor: &dyn TrialExecutor,
    original: &Bundle,
    options: ShrinkOptions,
    on_progress: &(dyn Fn(&Bundle) -> Result<(), DebugError> + Sync),
) -> Result<ShrinkResult, DebugError> {
    if original.divergent_summary.is_some() {
        return Err(DebugError::NotShrinkable("nondeterminism"));
    }
    let cause = trial::get_cause(&original.summary).ok_or(DebugError::NotShrinkable("a run that did not fail"))?;
    let hang_timeout = find_trial_hang_timeout(executable, original, &Cancellation::new())?
        .ok_or(DebugError::NotShrinkable(DebugError::SHORT_HANG_DESCRIPTION))?;
    // Without the layer no trial could fail, and the escape would take effect in each.
    if original.summary.get_failure().is_some_and(|failure| failure.required_layer.is_some()) {
        let request = create_replay_request(executable, original, &Cancellation::new())?;
        executable.execute(&request, &Cancellation::new())?.check_required_layer(&original.summary)?;
    }
    let target = TrialTarget::from_bundle(original, hang_timeout);
    let context = SearchContext { target, cause, start_time: Instant::now(), timeout: options.timeout };
    let trials = TrialRunner::new(executor, &context);
    let mut smallest = original.clone();
    smallest.spec.schedule = Some(original.summary.schedule.clone());
    on_progress(&smallest)?;
    let mut shrinker = Shrinker {
        trials,
        original,
        options,
        on_progress,
        max_reported_fault_count: usize::MAX,
        smallest,
        earlier: Vec::new(),
        rejected: Vec::new(),
    };
    // The last planned round and each round of the wide weakening try to remove each single fault.
    let has_wide_weakening = options.weakens_faults && shrinker.trials.count_jobs().get() >= MIN_WIDE_JOB_COUNT;
    removal::remove_fault_groups(&mut shrinker, if has_wide_weakening { MAX_UNPLANNED_FAULT_COUNT } else { 2 })?;
    // A failure can precede most faults of its schedule.
    if !has_wide_weakening || shrinker.count_faults() > MAX_LISTED_FAULT_COUNT {
        shrinker.remove_single_faults()?;
    }
    let removal_time = context.start_time.elapsed();
    let unweakened_index = shrinker.earlier.len();
    if options.weakens_faults && shrinker.count_faults() <= MAX_LISTED_FAULT_COUNT {
        match shrinker.trials.count_jobs().get() {
            job_count @ MIN_WIDE_JOB_COUNT.. => shrinker.weaken_all_faults(job_count.min(planner::MAX_JOB_COUNT))?,
            _ => shrinker.weaken_each_fault()?,
        }
    }
    let max_fault_count = (2 * shrinker.count_faults()).clamp(4, MAX_FINE_FAULT_COUNT).max(shrinker.count_faults());
    let Shrinker { trials, smallest: bundle, earlier, .. } = shrinker;
    let mut earlier = earlier.into_iter().take(unweakened_index + 1).rev().peekable();
    let earlier_failures =
        earlier.peeking_take_while(|other| other.summary.schedule.faults.len() <= max_fault_count).collect();
    let larger_failures = earlier.filter(|other| other.summary.schedule != original.summary.schedule).collect();
    let (run_count, is_timed_out) = (trials.count_runs(), trials.is_timed_out());
    let phase_times = [removal_time, context.start_time.elapsed() - removal_time];
    Ok(ShrinkResult { bundle, run_count, is_timed_out, phase_times, earlier_failures, larger_failures, context })
}

struct Shrinker<'a> {
    trials: TrialRunner<'a>,
    original: &'a Bundle,
    options: ShrinkOptions,
    on_progress: &'a (dyn Fn(&Bundle) -> Result<(), DebugError> + Sync),
    /// A repeated search reports only failures that improve on the earlier searches.
    max_reported_fault_count: usize,
    smallest: Bundle,
    /// The failures that `smallest` has replaced, oldest first.
    earlier: Vec<Bundle>,
    /// The schedules with which no seed reproduced the failure.
    rejected: Vec<FaultSchedule>,
}

impl Shrinker<'_> {
    fn count_faults(&self) -> usize {
        self.smallest.summary.schedule.faults.len()
    }

    fn remove_single_faults(&mut self) -> Result<(), DebugError> {
        while ranking::list_started_faults(&self.smallest.summary).len() <= MAX_LISTED_FAULT_COUNT
            && self.adopt_first_failure(candidate::list_removals)?
        {}
        Ok(())
    }

    fn weaken_each_fault(&mut self) -> Result<(), DebugError> {
        for index in 0..self.count_faults() {
            while self.adopt_first_failure(|summary| candidate::list_weakenings(summary, index, &[8, 2]))? {}
        }
        self.remove_single_faults()
    }

    /// Takes few rounds, each of which tries to remove every fault, and to weaken many at once.
    fn weaken_all_faults(&mut self, job_count: usize) -> Result<(), DebugError> {
        let mut rng = fastrand::Rng::with_seed(0);
        while self.count_faults() > 0 {
            let Bundle { summary, spec, .. } = &self.smallest;
            let removals =
                candidate::list_removals(summary).into_iter().filter(|other| !self.rejected.contains(&other.schedule));
            let mut attempts = self.list_trials(&Vec::from_iter(removals));
            attempts.truncate(job_count / 3);
            let removal_count = attempts.len();
            let mut weakenings = Vec::new();
            for (index, exponent) in itertools::iproduct!(0..self.count_faults(), 1..=MIN_ROUND_EXPONENT) {
                let candidates = candidate::list_weakenings(summary, index, &[1 << exponent]);
                weakenings.extend(candidates.into_iter().map(|candidate| (candidate, exponent)));
            }
            let draws = std::iter::repeat_with(|| candidate::draw_weakening(summary, &mut rng)).take(8 * job_count);
            let draw_count = job_count.saturating_sub(removal_count + weakenings.len());
            weakenings.extend(draws.filter(|&(_, exponent)| exponent > 0).take(draw_count));
            weakenings.sort_by_key(|&(_, exponent)| Reverse(exponent));
            attempts.extend(weakenings.iter().enumerate().map(|(index, weakening)| {
                let repetition_count = weakenings[..index].iter().filter(|&other| other == weakening).count();
                (weakening.0.clone(), spec.seed.wrapping_add(repetition_count as u64))
            }));
            let Some((index, bundle)) = self.trials.find_first_failure(attempts)? else { break };
            self.adopt_failure(bundle)?;
            if index.checked_sub(removal_count).is_some_and(|index| weakenings[index].1 < MIN_ROUND_EXPONENT) {
                break;
            }
        }
        Ok(())
    }

    fn report_failure(&self, bundle: &Bundle) -> Result<(), DebugError> {
        if bundle.summary.schedule.faults.len() > self.max_reported_fault_count {
            return Ok(());
        }
        (self.on_progress)(bundle)
    }

    fn replace_smallest(&mut self, bundle: Bundle) {
        self.earlier.push(std::mem::replace(&mut self.smallest, bundle));
    }

    fn adopt_failure(&mut self, bundle: Bundle) -> Result<(), DebugError> {
        self.report_failure(&bundle).map(|()| self.replace_smallest(bundle))
    }

    /// Returns whether one of the candidates that derive from the smallest failure has replaced it.
    fn adopt_first_failure(
        &mut self,
        list_candidates: impl Fn(&RunSummary) -> Vec<Candidate>,
    ) -> Result<bool, DebugError> {
        let mut candidates = list_candidates(&self.smallest.summary);
        candidates.retain(|candidate| !self.rejected.contains(&candidate.schedule));
        let Some((_, bundle)) = self.trials.find_first_failure(self.list_trials(&candidates))? else {
            self.rejected.extend(candidates.into_iter().map(|candidate| candidate.schedule));
            return Ok(false);
        };
        self.adopt_failure(bundle).map(|()| true)
    }

    /// Pairs candidates with seeds, starting at the current one. The order gives each candidate an equal share of the
    /// virtual time that is simulated, so short runs come first.
    fn list_trials(&self, candidates: &[Candidate]) -> Vec<(Candidate, u64)> {
        let original_cutoff = get_cutoff(Duration::from_nanos(self.original.summary.end_time_ns));
        let mut trials = Vec::new();
        for candidate in candidates {
            let factor = original_cutoff.div_duration_f64(candidate.cutoff).clamp(1.0, MAX_SEED_FACTOR);
            let seed_count = (f64::from(self.options.seeds_per_candidate.get()) * factor) as u32;
            trials.extend((0..seed_count).map(|offset| (candidate, offset)));
        }
        trials.sort_by_key(|(candidate, offset)| candidate.cutoff * (offset + 1));
        let seed = self.smallest.spec.seed;
        trials.into_iter().map(|(candidate, offset)| (candidate.clone(), seed.wrapping_add(offset.into()))).collect()
    }
}
