//! Reduces the fault schedule of a failure while the cause stays the same.
//!
//! Each step lists candidate schedules, tries each with several seeds, and adopts the first trial in list order that
//! fails with the original cause. The result therefore does not depend on the number of jobs or on load.

mod candidate;
mod search;

use crate::DebugError;
use crate::source::verify_execution;
use candidate::Candidate;
use relaysim_format::protocol::Frame;
use relaysim_format::{Bundle, FaultSchedule, RunRequest, RunSpec, RunSummary};
use relaysim_report::CauseKey;
use relaysim_runner::{AttemptError, Cancellation, Executable, create_replay_request};
use std::num::{NonZeroU32, NonZeroUsize};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// A candidate whose run is shorter than the original gets proportionally more seeds, up to this factor.
const MAX_SEED_FACTOR: f64 = 4.0;

/// The effort that shrinking may take.
#[derive(Clone, Copy, Debug)]
pub struct ShrinkOptions {
    /// The number of concurrent runs.
    pub job_count: NonZeroUsize,
    /// The number of seeds for a candidate that runs as long as the original failure.
    pub seeds_per_candidate: NonZeroU32,
    /// Whether to shorten and weaken the faults that remain.
    pub weakens_faults: bool,
    /// The wall time after which no further trial starts.
    pub timeout: Duration,
}

/// The smallest failure that was found.
#[derive(Clone, Debug)]
pub struct ShrinkResult {
    /// Its bundle. `spec.schedule` is set, and a second execution has confirmed the hash.
    pub bundle: Bundle,
    /// The number of runs that were started.
    pub run_count: u64,
    /// Whether the timeout ended the search.
    pub is_timed_out: bool,
}

/// Shrinks the failure of `original`, and passes each smaller failure to `on_progress` as it is found.
pub fn shrink_failure(
    executable: &Executable,
    original: &Bundle,
    options: ShrinkOptions,
    on_progress: &(dyn Fn(&Bundle) -> Result<(), DebugError> + Sync),
) -> Result<ShrinkResult, DebugError> {
    if original.divergent_summary.is_some() {
        return Err(DebugError::NotShrinkable("nondeterminism"));
    }
    let cause = get_cause(&original.summary).ok_or(DebugError::NotShrinkable("a run that did not fail"))?;
    let replay_request = create_replay_request(executable, original, &Cancellation::new())?;
    // Without the layer no trial could fail, and the escape would take effect in each.
    if original.summary.get_failure().is_some_and(|failure| failure.required_layer.is_some()) {
        executable.execute(&replay_request, &Cancellation::new())?.check_required_layer(&original.summary)?;
    }
    let mut shrinker = Shrinker {
        executable,
        original,
        cause,
        // Another schedule can cause a real hang.
        hang_timeout: replay_request.hang_timeout.min(RunRequest::SINGLE_ATTEMPT_HANG_TIMEOUT),
        options,
        on_progress,
        start_time: Instant::now(),
        run_count: AtomicU64::new(0),
        smallest: original.clone(),
        rejected: Vec::new(),
    };
    shrinker.smallest.spec.schedule = Some(original.summary.schedule.clone());
    on_progress(&shrinker.smallest)?;
    while shrinker.adopt_first_failure(candidate::list_removals)? {}
    if options.weakens_faults {
        for index in 0..shrinker.smallest.summary.schedule.faults.len() {
            while shrinker.adopt_first_failure(|summary| candidate::list_weakenings(summary, index))? {}
        }
        while shrinker.adopt_first_failure(candidate::list_removals)? {}
    }

    let is_timed_out = shrinker.is_timed_out();
    let Shrinker { smallest: bundle, run_count, .. } = shrinker;
    let execution =
        executable.execute(&RunRequest { spec: bundle.spec.clone(), ..replay_request }, &Cancellation::new())?;
    verify_execution(&bundle.summary, &execution)?;
    Ok(ShrinkResult { bundle, run_count: run_count.into_inner() + 1, is_timed_out })
}

fn get_cause(summary: &RunSummary) -> Option<CauseKey> {
    summary.get_failure().map(CauseKey::from_failure)
}

struct Shrinker<'a> {
    executable: &'a Executable,
    original: &'a Bundle,
    cause: CauseKey,
    hang_timeout: Duration,
    options: ShrinkOptions,
    on_progress: &'a (dyn Fn(&Bundle) -> Result<(), DebugError> + Sync),
    start_time: Instant,
    run_count: AtomicU64,
    smallest: Bundle,
    /// The schedules with which no trial reproduced the failure.
    rejected: Vec<FaultSchedule>,
}

impl Shrinker<'_> {
    fn is_timed_out(&self) -> bool {
        self.start_time.elapsed() >= self.options.timeout
    }

    /// Returns whether one of the candidates that derive from the smallest failure has replaced it.
    fn adopt_first_failure(
        &mut self,
        list_candidates: impl Fn(&RunSummary) -> Vec<Candidate>,
    ) -> Result<bool, DebugError> {
        let mut candidates = list_candidates(&self.smallest.summary);
        candidates.retain(|candidate| !self.rejected.contains(&candidate.schedule));
        let trials = self.list_trials(&candidates);
        let run_trial = |&(candidate, seed): &(&Candidate, u64), cancellation: &Cancellation| {
            self.run_trial(candidate, seed, cancellation).transpose()
        };
        let Some(bundle) = search::find_first_result(&trials, self.options.job_count, run_trial).transpose()? else {
            self.rejected.extend(candidates.into_iter().map(|candidate| candidate.schedule));
            return Ok(false);
        };
        (self.on_progress)(&bundle)?;
        self.smallest = bundle;
        Ok(true)
    }

    /// Pairs candidates with seeds, starting at the current one. The order gives each candidate an equal share of the
    /// virtual time that is simulated, so short runs come first.
    fn list_trials<'b>(&self, candidates: &'b [Candidate]) -> Vec<(&'b Candidate, u64)> {
        let original_cutoff = candidate::get_cutoff(Duration::from_nanos(self.original.summary.end_time_ns));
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

    fn run_trial(
        &self,
        candidate: &Candidate,
        seed: u64,
        cancellation: &Cancellation,
    ) -> Result<Option<Bundle>, AttemptError> {
        if self.is_timed_out() {
            return Ok(None);
        }
        self.run_count.fetch_add(1, Ordering::Relaxed);
        let schedule = Some(candidate.schedule.clone());
        let mut request = RunRequest::new(RunSpec { seed, schedule, ..self.original.spec.clone() });
        request.hang_timeout = self.hang_timeout;
        request.capture.checkpoints = true;
        let cancel_after_cutoff = |frame: &Frame<'_>| {
            if matches!(frame, Frame::Checkpoint(checkpoint) if Duration::from_nanos(checkpoint.time_ns) > candidate.cutoff)
            {
                cancellation.cancel();
            }
        };
        let execution = match self.executable.execute_streaming(&request, cancellation, cancel_after_cutoff) {
            // A run can end before the cancellation takes effect. Accepting it would make the result depend on load.
            _ if cancellation.is_cancelled() => return Ok(None),
            result => result?,
        };
        let (summary, log_tail) = (execution.summary, execution.log_tail);
        let has_same_cause = get_cause(&summary).as_ref() == Some(&self.cause);
        Ok(has_same_cause.then(|| Bundle { spec: request.spec, summary, log_tail, ..self.original.clone() }))
    }
}
