//! Executes the short runs of one core back to back, and delivers their passes together.
//!
//! A run evicts the worker's code and data from the processor's caches, so the processing of one result takes three
//! times as long as that of each in a series (journal/fork-server.md).

use relaysim_runner::{AttemptError, Cancellation, EncodedExecution};
use std::collections::VecDeque;
use std::mem::take;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::{Semaphore, oneshot};
use tokio_util::sync::CancellationToken;

/// After this time, the results so far are delivered, and each remaining run waits for any core.
const MAX_CHAIN_DURATION: Duration = Duration::from_millis(1250);

type RunResult = Result<EncodedExecution, AttemptError>;

struct Job {
    execute: Box<dyn FnOnce() -> RunResult + Send>,
    sender: oneshot::Sender<RunResult>,
}

#[derive(Default)]
struct ChainState {
    jobs: VecDeque<Job>,
    results: Vec<(oneshot::Sender<RunResult>, RunResult)>,
    has_driver: bool,
}

pub(super) struct RunChain {
    /// One permit per core.
    permits: Arc<Semaphore>,
    state: Mutex<ChainState>,
}

/// Kills an execution when the future that waits for it is dropped.
pub(super) struct ExecutionGuard(pub Cancellation);

impl Drop for ExecutionGuard {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

impl RunChain {
    pub fn new(permits: Arc<Semaphore>) -> Arc<Self> {
        Arc::new(Self { permits, state: Mutex::default() })
    }

    fn lock_state(&self) -> MutexGuard<'_, ChainState> {
        self.state.lock().expect("no holder of the lock panics")
    }

    /// Calls the blocking `execute` after those of earlier calls. A run that has ended counts even after `token`.
    pub async fn execute_run(
        self: &Arc<Self>,
        token: &CancellationToken,
        execute: impl FnOnce(&Cancellation) -> RunResult + Send + 'static,
    ) -> RunResult {
        let (cancellation, (sender, mut receiver)) = (Cancellation::new(), oneshot::channel());
        // Whichever of the thread and the cancellation takes it first decides whether the run starts.
        let (guard, pending) = (ExecutionGuard(cancellation.clone()), Arc::new(Mutex::new(Some(execute))));
        let take_pending = move || pending.lock().expect("no holder of the lock panics").take();
        let take_for_thread = take_pending.clone();
        let execute = move || take_for_thread().map_or(Err(AttemptError::Cancelled), |execute| execute(&cancellation));
        self.add_job(Job { execute: Box::new(execute), sender });
        let result = match token.run_until_cancelled(&mut receiver).await {
            Some(result) => result,
            None if take_pending().is_some() => return Err(AttemptError::Cancelled),
            None => {
                drop(guard);
                receiver.await
            }
        };
        result.map_err(|_| AttemptError::Protocol(std::io::Error::other("its thread has panicked")))?
    }

    fn add_job(self: &Arc<Self>, job: Job) {
        let mut state = self.lock_state();
        state.jobs.push_back(job);
        if !std::mem::replace(&mut state.has_driver, true) {
            tokio::spawn(self.clone().drive_jobs());
        }
    }

    fn deliver_results(&self) {
        let results = take(&mut self.lock_state().results);
        results.into_iter().for_each(|(sender, result)| _ = sender.send(result));
    }

    fn take_job(&self) -> Option<Job> {
        self.lock_state().jobs.pop_front()
    }

    async fn drive_jobs(self: Arc<Self>) {
        let (permit, chain) = (self.permits.clone().acquire_owned().await, self.clone());
        let mut task = tokio::task::spawn_blocking(move || {
            while let Some(Job { execute, sender }) = chain.take_job() {
                let result = execute();
                let is_failure = result.as_ref().is_ok_and(EncodedExecution::is_failure);
                chain.lock_state().results.push((sender, result));
                if is_failure {
                    chain.deliver_results();
                }
            }
            drop(permit);
        });
        let is_running = tokio::time::timeout(MAX_CHAIN_DURATION, &mut task).await.is_err();
        let remaining_jobs = {
            let mut state = self.lock_state();
            state.has_driver = false;
            take(&mut state.jobs)
        };
        remaining_jobs.into_iter().for_each(|job| Self::new(self.permits.clone()).add_job(job));
        self.deliver_results();
        if is_running {
            let _ = task.await;
            self.deliver_results();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use relaysim_format::RunSummary;

    fn create_result() -> RunResult {
        Ok(relaysim_runner::Execution::new(RunSummary::from_usage_error(String::new())).into())
    }

    fn run_until_cancelled(cancellation: &Cancellation) -> RunResult {
        while !cancellation.is_cancelled() {
            std::thread::sleep(Duration::from_millis(5));
        }
        Err(AttemptError::Cancelled)
    }

    #[tokio::test]
    async fn long_run_delays_neither_earlier_nor_later_results() {
        let (chain, token) = (RunChain::new(Semaphore::new(2).into()), CancellationToken::new());
        let execute_short_run = || chain.execute_run(&token, |_| create_result());
        tokio::select! {
            biased;
            (earlier, later) = async {
                let later = async {
                    tokio::task::yield_now().await;
                    execute_short_run().await
                };
                tokio::join!(execute_short_run(), later)
            } => assert!(earlier.is_ok() && later.is_ok()),
            _ = chain.execute_run(&token, run_until_cancelled) => panic!("the long run has ended"),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn failure_does_not_wait_for_the_chain() {
        let (chain, token) = (RunChain::new(Semaphore::new(1).into()), CancellationToken::new());
        let result = relaysim_format::Failure::new(relaysim_format::FailureKind::Panic, "").into();
        let failure =
            relaysim_runner::Execution::new(RunSummary { result, ..RunSummary::from_usage_error(String::new()) });
        // The paused clock does not advance while the second run blocks, so the chain's timeout delivers nothing.
        tokio::select! {
            biased;
            result = chain.execute_run(&token, |_| Ok(failure.into())) => assert!(result.unwrap().is_failure()),
            _ = chain.execute_run(&token, run_until_cancelled) => panic!("the long run has ended"),
        }
    }

    #[tokio::test]
    async fn cancelled_run_does_not_wait_for_a_core() {
        let (chain, tokens) = (RunChain::new(Semaphore::new(1).into()), [(); 2].map(|()| CancellationToken::new()));
        tokens[1].cancel();
        tokio::select! {
            biased;
            _ = chain.execute_run(&tokens[0], run_until_cancelled) => panic!("the long run has ended"),
            result = chain.execute_run(&tokens[1], |_| create_result()) => assert!(result.is_err()),
        }
    }
}
