//! Reduces the fault schedule of a failure while the cause stays the same.
//!
//! Each step lists candidate schedules, tries each with several seeds, and adopts the first trial in list order that
//! fails with the original cause. The result therefore does not depend on the number of jobs or on load.

mod candidate;
mod planner;
mod ranking;
mod regression;
mod removal;
mod trial;

use crate::cutoff::get_cutoff;
use crate::source::verify_execution;
use crate::{DebugError, TraceSource, TrialExecutor, explain_failure};
use candidate::Candidate;
pub use regression::{FailureRate, Recommendation, Reliability};
use relaysim_format::{Bundle, Capture, FaultSchedule, RunRequest, RunSummary};
use relaysim_report::Explanation;
use relaysim_runner::{AttemptError, Cancellation, Executable, create_replay_request, find_trial_hang_timeout};
use std::num::NonZeroU32;
use std::time::Duration;
use trial::TrialRunner;

/// A candidate whose run is shorter than the original gets proportionally more seeds, up to this factor.
const MAX_SEED_FACTOR: f64 = 4.0;
/// Up to this number of faults, the path to the failure is not worth a replay, and a schedule can be recommended.
const MAX_FINE_FAULT_COUNT: usize = 8;
/// Above this number, the lists of candidates for several seeds would be too long.
const MAX_LISTED_FAULT_COUNT: usize = 64;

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
    /// Its bundle. `spec.schedule` is set, and a second execution has confirmed the hash unless the timeout had passed.
    pub bundle: Bundle,
    /// The number of trials that have ended.
    pub run_count: u64,
    /// Whether the timeout ended the search.
    pub is_timed_out: bool,
    /// How it behaves with new seeds.
    pub reliability: Reliability,
}

/// Shrinks the failure of `original`, and passes each smaller failure to `on_progress` as it is found.
///
/// `executor` runs the trials. The replays of the original and of the result use `executable`.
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
    let trials = TrialRunner::new(executor, original, cause, hang_timeout, options);
    let mut smallest = original.clone();
    smallest.spec.schedule = Some(original.summary.schedule.clone());
    on_progress(&smallest)?;
    let mut shrinker = Shrinker { trials, options, on_progress, smallest, earlier: Vec::new(), rejected: Vec::new() };
    let mut path_hosts = Vec::new();
    if shrinker.count_faults() > MAX_FINE_FAULT_COUNT {
        let source =
            TraceSource::CancellableReplay(executable.clone(), shrinker.trials.add_deadline(&Cancellation::new()));
        match explain_failure(&source, original, None, Explanation::DEFAULT_STEP_COUNT, Capture::default(), None) {
            Err(DebugError::Attempt(AttemptError::Cancelled)) => {}
            explanation => path_hosts = explanation?.hosts,
        }
    }
    removal::remove_fault_groups(&mut shrinker, &path_hosts)?;
    shrinker.remove_single_faults()?;
    let unweakened_index = shrinker.earlier.len();
    if options.weakens_faults && shrinker.count_faults() <= MAX_LISTED_FAULT_COUNT {
        for index in 0..shrinker.count_faults() {
            while shrinker.adopt_first_failure(|summary| candidate::list_weakenings(summary, index))? {}
        }
        shrinker.remove_single_faults()?;
    }
    let is_timed_out = shrinker.trials.is_timed_out();
    let reliability = regression::recommend_schedule(&mut shrinker, unweakened_index)?;

    let bundle = shrinker.smallest;
    if !shrinker.trials.is_timed_out() {
        let cancellation = shrinker.trials.add_deadline(&Cancellation::new());
        let request = create_replay_request(executable, &bundle, &cancellation);
        let request = request.map(|request| RunRequest { spec: bundle.spec.clone(), ..request });
        match request.and_then(|request| executable.execute(&request, &cancellation)) {
            Err(AttemptError::Cancelled) => {}
            execution => verify_execution(&bundle.summary, &execution?)?,
        }
    }
    Ok(ShrinkResult { bundle, run_count: shrinker.trials.count_runs(), is_timed_out, reliability })
}

struct Shrinker<'a> {
    trials: TrialRunner<'a>,
    options: ShrinkOptions,
    on_progress: &'a (dyn Fn(&Bundle) -> Result<(), DebugError> + Sync),
    smallest: Bundle,
    /// The failures that `smallest` has replaced, oldest first, if they have few faults.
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

    fn adopt_failure(&mut self, bundle: Bundle) -> Result<(), DebugError> {
        (self.on_progress)(&bundle)?;
        let previous = std::mem::replace(&mut self.smallest, bundle);
        self.earlier.extend((previous.summary.schedule.faults.len() <= MAX_LISTED_FAULT_COUNT).then_some(previous));
        Ok(())
    }

    /// Returns whether one of the candidates that derive from the smallest failure has replaced it.
    fn adopt_first_failure(
        &mut self,
        list_candidates: impl Fn(&RunSummary) -> Vec<Candidate>,
    ) -> Result<bool, DebugError> {
        let mut candidates = list_candidates(&self.smallest.summary);
        candidates.retain(|candidate| !self.rejected.contains(&candidate.schedule));
        let Some((_, bundle)) = self.trials.find_first_failure(&self.list_trials(&candidates))? else {
            self.rejected.extend(candidates.into_iter().map(|candidate| candidate.schedule));
            return Ok(false);
        };
        self.adopt_failure(bundle).map(|()| true)
    }

    /// Pairs candidates with seeds, starting at the current one. The order gives each candidate an equal share of the
    /// virtual time that is simulated, so short runs come first.
    fn list_trials<'b>(&self, candidates: &'b [Candidate]) -> Vec<(&'b Candidate, u64)> {
        let original_cutoff = get_cutoff(Duration::from_nanos(self.trials.original.summary.end_time_ns));
        let mut trials = Vec::new();
        for candidate in candidates {
            let factor = original_cutoff.div_duration_f64(candidate.cutoff).clamp(1.0, MAX_SEED_FACTOR);
            let seed_count = (f64::from(self.options.seeds_per_candidate.get()) * factor) as u32;
            trials.extend((0..seed_count).map(|offset| (candidate, offset)));
        }
        trials.sort_by_key(|(candidate, offset)| candidate.cutoff * (offset + 1));
        let seed = self.smallest.spec.seed;
        trials.into_iter().map(|(candidate, offset)| (candidate, seed.wrapping_add(offset.into()))).collect()
    }
}
