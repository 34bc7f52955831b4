//! Where the trials of an analysis run: on this machine, or on a farm.

use crate::{DebugError, search};
use relaysim_format::Bundle;
use relaysim_runner::{Cancellation, Executable, Execution, Trial, execute_until};
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

/// Variations of one failure.
#[derive(Clone, Copy, Debug)]
pub struct TrialList<'a> {
    /// Names the build, the test, the parameters and the shards.
    pub original: &'a Bundle,
    /// In the order in which they start.
    pub trials: &'a [Trial],
    /// The CPU time within one poll after which a trial fails with `hang`.
    pub hang_timeout: Duration,
    /// When the trials that have not ended are cancelled.
    pub deadline: Option<Instant>,
}

/// Runs lists of trials concurrently.
pub trait TrialExecutor: Sync {
    /// Returns the index and the bundle of the first failure in `list` that `is_selected`, and cancels the later trials.
    ///
    /// It calls `is_selected` for each trial that ends, with `None` if that did not fail before its cutoff.
    fn find_first_failure(
        &self,
        list: TrialList<'_>,
        is_selected: &(dyn Fn(Option<&Bundle>) -> bool + Sync),
    ) -> Result<Option<(usize, Bundle)>, DebugError>;
}

/// Runs trials on this machine.
#[derive(Clone, Copy, Debug)]
pub struct LocalTrialExecutor<'a> {
    /// The build of the original failure.
    pub executable: &'a Executable,
    /// The number of concurrent runs.
    pub job_count: NonZeroUsize,
}

impl TrialExecutor for LocalTrialExecutor<'_> {
    fn find_first_failure(
        &self,
        TrialList { original, trials, hang_timeout, deadline }: TrialList<'_>,
        is_selected: &(dyn Fn(Option<&Bundle>) -> bool + Sync),
    ) -> Result<Option<(usize, Bundle)>, DebugError> {
        let is_timed_out = || deadline.is_some_and(|deadline| deadline <= Instant::now());
        let run_trial = |index: usize, cancellation: &Cancellation| {
            let (trial, cancellation) = (&trials[index], cancellation.with_deadline(deadline));
            let mut request = trial.create_request(&original.spec, hang_timeout);
            let execution = execute_until(self.executable, &mut request, &cancellation, |time| time > trial.cutoff)?;
            if execution.is_none() && is_timed_out() {
                return Ok(None);
            }
            let bundle = execution.filter(|execution| execution.summary.get_failure().is_some()).map(
                |Execution { summary, log_tail, .. }| Bundle {
                    spec: request.spec,
                    summary,
                    log_tail,
                    ..original.clone()
                },
            );
            Ok(if is_selected(bundle.as_ref()) { bundle.map(|bundle| (index, bundle)) } else { None })
        };
        let indexes = Vec::from_iter(0..trials.len());
        let result = search::find_first_result(&indexes, self.job_count, |&index, cancellation| {
            if is_timed_out() { None } else { run_trial(index, cancellation).transpose() }
        });
        result.transpose()
    }
}
