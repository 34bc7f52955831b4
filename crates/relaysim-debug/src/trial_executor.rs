//! Where the trials of an analysis run: on this machine, or on a farm.

use crate::DebugError;
use crate::cutoff::estimate_end_times;
use itertools::Itertools;
use relaysim_format::{BuildDescription, BuildId, Bundle, Outcome, RunSpec};
use relaysim_runner::{Cancellation, Executable, SeedExecution, Trial, execute_until};
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

/// What the trials of a list have in common.
#[derive(Clone, Debug)]
pub struct TrialTarget {
    /// The build.
    pub build_id: BuildId,
    /// Where the build came from.
    pub description: Option<BuildDescription>,
    /// Names the test, the parameters and the shard count.
    pub spec: RunSpec,
    /// The CPU time within one poll after which a trial fails with `hang`.
    pub hang_timeout: Duration,
}

impl TrialTarget {
    /// Returns the target for variations of the run of `bundle`.
    pub fn from_bundle(bundle: &Bundle, hang_timeout: Duration) -> Self {
        let (description, spec) = (bundle.description.clone(), bundle.spec.clone());
        Self { build_id: bundle.build_id, description, spec, hang_timeout }
    }
}

/// Runs of one test.
#[derive(Clone, Copy, Debug)]
pub struct TrialList<'a> {
    /// The build and the test.
    pub target: &'a TrialTarget,
    /// In the order in which they start.
    pub trials: &'a [Trial],
    /// Ends the list without an error. It can have a deadline.
    pub cancellation: &'a Cancellation,
}

impl TrialList<'_> {
    /// How often an executor checks `cancellation`.
    pub const POLL_INTERVAL: Duration = Duration::from_millis(20);
}

/// Returns a trial's bundle. On a farm, that is a download.
pub type BundleLoader<'a> = Box<dyn FnOnce() -> Result<Bundle, DebugError> + Send + 'a>;

/// How one trial ended.
pub struct TrialResult<'a> {
    /// Its index in the list.
    pub index: usize,
    /// `None` if it reached its cutoff, or if the test rejected its input.
    pub outcome: Option<Outcome>,
    /// Present at least for a failure. No second execution has confirmed that.
    pub load_bundle: Option<BundleLoader<'a>>,
}

/// Receives a result. With `Break`, the trials that have no result yet are cancelled.
pub type ResultHandler<'a, 'b> = dyn FnMut(TrialResult<'a>) -> Result<ControlFlow<()>, DebugError> + 'b;

/// Runs lists of trials concurrently.
pub trait TrialExecutor: Sync {
    /// Returns the number of trials that can run at once.
    fn count_jobs(&self) -> NonZeroUsize;

    /// Returns whether results come as their trials end. A search can then measure which workers are slow.
    fn streams_results(&self) -> bool;

    /// Passes the result of each trial to `on_result`, in any order, until that breaks or the list is cancelled.
    fn run_trials<'a>(&'a self, list: TrialList<'_>, on_result: &mut ResultHandler<'a, '_>) -> Result<(), DebugError>;
}

/// Runs trials on this machine. Their results come in the order of their estimated ends, so load changes no search.
#[derive(Clone, Copy, Debug)]
pub struct LocalTrialExecutor<'a> {
    /// The build of the trials' target.
    pub executable: &'a Executable,
    /// The number of concurrent runs.
    pub job_count: NonZeroUsize,
}

impl LocalTrialExecutor<'_> {
    fn run_trial(
        &self,
        TrialList { target, trials, .. }: TrialList<'_>,
        index: usize,
        cancellation: &Cancellation,
    ) -> Result<TrialResult<'static>, DebugError> {
        let trial = &trials[index];
        let mut request = trial.create_request(&target.spec, target.hang_timeout);
        let execution = execute_until(self.executable, &mut request, cancellation, |time| time > trial.cutoff)?;
        let execution = execution.and_then(|execution| {
            SeedExecution::new(target.build_id, target.description.clone(), request.spec, execution, "").ok()
        });
        let (outcome, bundle) = execution.map(|SeedExecution { outcome, bundle }| (outcome, bundle)).unzip();
        Ok(TrialResult { index, outcome, load_bundle: bundle.map(|bundle| Box::new(|| Ok(bundle)) as _) })
    }
}

impl TrialExecutor for LocalTrialExecutor<'_> {
    fn count_jobs(&self) -> NonZeroUsize {
        self.job_count
    }

    fn streams_results(&self) -> bool {
        false
    }

    fn run_trials<'a>(&'a self, list: TrialList<'_>, on_result: &mut ResultHandler<'a, '_>) -> Result<(), DebugError> {
        let end_times = estimate_end_times(list.trials.iter().map(|trial| trial.cutoff), self.job_count);
        let order = Vec::from_iter((0..end_times.len()).sorted_by_key(|&index| end_times[index]));
        let run_trial = |index, cancellation: &Cancellation| self.run_trial(list, index, cancellation);
        visit_in_order(&order, self.job_count, list.cancellation, run_trial, |result| on_result(result?))
    }
}

/// Evaluates the indexes `0..order.len()` concurrently, starting them in ascending order, and visits their outputs in
/// `order`. A break, an error or `cancellation` cancels the other evaluations.
fn visit_in_order<Output: Send, Error>(
    order: &[usize],
    job_count: NonZeroUsize,
    cancellation: &Cancellation,
    evaluate: impl Fn(usize, &Cancellation) -> Output + Sync,
    mut visit: impl FnMut(Output) -> Result<ControlFlow<()>, Error>,
) -> Result<(), Error> {
    let (cancellations, next_index) = (Vec::from_iter(order.iter().map(|_| Cancellation::new())), AtomicUsize::new(0));
    let (sender, receiver) = mpsc::channel();
    std::thread::scope(|scope| {
        for sender in std::iter::repeat_n(sender, job_count.get().min(order.len())) {
            let (cancellations, next_index, evaluate) = (&cancellations, &next_index, &evaluate);
            scope.spawn(move || {
                let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
                for index in indexes.take_while(|&index| index < order.len() && !cancellation.is_cancelled()) {
                    let _ = sender.send((index, evaluate(index, &cancellations[index])));
                }
            });
        }
        let mut outputs = BTreeMap::new();
        let mut receive_output = |index| {
            while !outputs.contains_key(index) && !cancellation.is_cancelled() {
                match receiver.recv_timeout(TrialList::POLL_INTERVAL) {
                    Err(RecvTimeoutError::Disconnected) => break,
                    result => outputs.extend(result),
                }
            }
            outputs.remove(index)
        };
        let mut flows = order.iter().map_while(&mut receive_output).map(&mut visit);
        let last_flow = flows.find(|flow| !flow.as_ref().is_ok_and(ControlFlow::is_continue));
        next_index.store(order.len(), Ordering::Relaxed);
        cancellations.iter().for_each(Cancellation::cancel);
        last_flow.transpose().map(drop)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Barrier;

    #[test]
    fn outputs_are_visited_in_the_given_order_and_an_error_cancels_the_rest() {
        let (barrier, mut outputs) = (Barrier::new(2), Vec::new());
        // Index 2 starts only after index 0 has ended, and index 1 ends only after that.
        let evaluate = |index: usize, cancellation: &Cancellation| {
            if index > 0 {
                barrier.wait();
            }
            while index == 2 && !cancellation.is_cancelled() {
                std::thread::yield_now();
            }
            index
        };
        let result =
            visit_in_order(&[1, 0, 2], NonZeroUsize::new(2).unwrap(), &Cancellation::new(), evaluate, |output| {
                outputs.push(output);
                if output == 0 { Err("stop") } else { Ok(ControlFlow::Continue(())) }
            });
        assert_eq!((result, outputs), (Err("stop"), vec![1, 0]));
    }
}
