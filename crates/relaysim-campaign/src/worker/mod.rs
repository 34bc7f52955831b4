//! The loop that leases seeds, runs them and reports the results. [`WorkerState`] decides what to do when.

mod attempt;
mod bundle_cache;
mod run_chain;

use crate::protocol::{AttemptError, Coordinator, ExchangeResponse, TaskId, WorkerDescription};
use crate::{CampaignError, CampaignId, ResultSetId};
use attempt::{Attempt, AttemptContext, BuildEvent, ResultSetCache};
use bundle_cache::BundleCache;
use futures_util::future::{BoxFuture, FutureExt};
use futures_util::stream::{FuturesUnordered, ReadyChunks, StreamExt};
use relaysim_runner::verdict_policy::{compute_default_run_timeout, extend_run_timeout};
use relaysim_runner::{RunTimeout, RunnerCommand};
use relaysim_scheduler::{Task, TaskResult, WorkerState, format_unique_name};
use run_chain::RunChain;
use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

const MAX_CACHED_RESULT_SET_COUNT: usize = 64;

type AttemptResult = (TaskId, TaskResult);
/// The attempts of one core. They share a task, because waking a task for each can cost more than processing its pass.
type AttemptGroup = ReadyChunks<FuturesUnordered<BoxFuture<'static, AttemptResult>>>;

/// The settings of a [`Worker`]. None of them changes a trace hash.
#[derive(Clone, Debug)]
pub struct WorkerOptions {
    /// The name of the machine. It gets a suffix if another live worker has it.
    pub name: String,
    /// The number of cores for executions.
    pub job_count: NonZeroUsize,
    /// The memory of the machine, or 0 if that is unknown.
    pub memory_bytes: u64,
    /// Equal for the workers that share a kernel, or 0 if that is unknown.
    pub host_id: u32,
    /// The command that wraps each execution.
    pub runner: Option<RunnerCommand>,
    /// The local campaign that it serves. Then it returns when that stops, or when too many attempts fail in a row.
    pub local_campaign: Option<CampaignId>,
}

/// Executes the seeds that a [`Coordinator`] leases to it. Dropping it kills its executions.
pub struct Worker<C> {
    context: Arc<AttemptContext<C>>,
    state: WorkerState,
    start_time: Instant,
    /// The key includes the digest of the spec.
    result_sets: BTreeMap<(ResultSetId, String), Arc<ResultSetCache>>,
    default_run_timeouts: Vec<(ResultSetId, Duration)>,
    running_attempts: HashMap<TaskId, Arc<Attempt<C>>>,
    /// The next results of each group, and its other attempts.
    results: JoinSet<(Option<Vec<AttemptResult>>, AttemptGroup)>,
    build_events: mpsc::UnboundedReceiver<(TaskId, BuildEvent)>,
    consecutive_failure_count: usize,
    last_error: String,
}

impl<C: Coordinator> Worker<C> {
    /// Creates a worker without leases.
    pub fn new(coordinator: C, options: WorkerOptions) -> Self {
        let (session_id, job_count) = (uuid::Uuid::new_v4().as_fields().0, options.job_count.get());
        let state = WorkerState::new(WorkerDescription {
            // The commands that share an output directory all have one name.
            name: options
                .local_campaign
                .map_or(options.name.clone(), |_| format_unique_name(&options.name, session_id)),
            session_id,
            core_count: job_count as u32,
            memory_bytes: options.memory_bytes / job_count as u64,
            host_id: options.host_id,
            scope: options.local_campaign,
        });
        let (build_event_sender, build_events) = mpsc::unbounded_channel();
        let context = Arc::new(AttemptContext {
            coordinator,
            options,
            execution_permits: Semaphore::new(job_count).into(),
            bundle_cache: BundleCache::new(job_count),
            fork_servers: Default::default(),
            build_event_sender,
            diagnosis_handler: Default::default(),
            shutdown: CancellationToken::new(),
        });
        Self {
            context,
            state,
            start_time: Instant::now(),
            result_sets: BTreeMap::new(),
            default_run_timeouts: Vec::new(),
            running_attempts: HashMap::new(),
            results: JoinSet::new(),
            build_events,
            consecutive_failure_count: 0,
            last_error: String::new(),
        }
    }

    /// Sets what runs the jobs of diagnoses. Without it, their attempts fail.
    pub fn with_diagnosis_handler(self, handler: crate::DiagnosisHandler) -> Self {
        self.context.diagnosis_handler.get_or_init(|| handler);
        self
    }

    /// Runs seeds until `shutdown` is cancelled. Then commits the finished attempts and releases the other leases.
    pub async fn run_seeds(mut self, shutdown: CancellationToken) -> Result<(), CampaignError> {
        while !shutdown.is_cancelled() && self.check_health().is_ok() {
            let response = self.exchange_leases(&shutdown, false).await?;
            if self.context.options.local_campaign.is_some() && !response.has_active_campaign {
                break;
            }
            self.apply_response(response);
            shutdown.run_until_cancelled(self.run_until_exchange()).await;
        }
        self.running_attempts.values().for_each(|attempt| attempt.cancellation.cancel());
        self.context.shutdown.cancel();
        while !self.running_attempts.is_empty() {
            self.handle_event().await;
        }
        self.exchange_leases(&shutdown, true).await?;
        self.check_health()
    }

    fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    /// Fails if so many attempts failed in a row that the cause is the worker and not the seeds.
    fn check_health(&self) -> Result<(), CampaignError> {
        let options = &self.context.options;
        if options.local_campaign.is_none() || self.consecutive_failure_count < 100 + 10 * options.job_count.get() {
            return Ok(());
        }
        Err(CampaignError::WorkerUnhealthy {
            worker: options.name.clone(),
            attempt_count: self.consecutive_failure_count,
            last_error: self.last_error.clone(),
        })
    }

    /// Sends the next request, and runs the queued seeds until its response.
    async fn exchange_leases(
        &mut self,
        shutdown: &CancellationToken,
        is_exiting: bool,
    ) -> Result<ExchangeResponse, CampaignError> {
        let context = self.context.clone();
        context.lock_fork_servers().retain(|(build_id, _), _| {
            self.running_attempts.values().any(|attempt| attempt.task.lease.options.build_id == *build_id)
        });
        let request = self.state.create_request(context.coordinator.list_cached_builds(), is_exiting, self.get_time());
        let mut exchange = pin!(context.coordinator.exchange_leases(request));
        loop {
            tokio::select! {
                biased;
                response = &mut exchange => return response,
                () = self.handle_event() => if !is_exiting && !shutdown.is_cancelled() { self.start_attempts() },
            }
        }
    }

    async fn run_until_exchange(&mut self) {
        loop {
            self.start_attempts();
            let exchange_time = self.start_time + self.state.compute_exchange_time();
            if exchange_time <= Instant::now() || timeout_at(exchange_time, self.handle_event()).await.is_err() {
                return;
            }
        }
    }

    fn apply_response(&mut self, mut response: ExchangeResponse) {
        let is_name_taken = response.is_name_taken;
        self.default_run_timeouts = std::mem::take(&mut response.default_run_timeouts);
        for id in self.state.apply_response(response, self.get_time()) {
            self.running_attempts[&id].cancellation.cancel();
        }
        if is_name_taken {
            let name = &self.context.options.name;
            tracing::warn!("another live worker has the name {name}; continuing as {}", self.state.name());
        }
        for attempt in self.running_attempts.values() {
            attempt.run_timeout.set_duration(self.compute_run_timeout(&attempt.task));
        }
    }

    fn compute_run_timeout(&self, task: &Task) -> Duration {
        let default = self.default_run_timeouts.iter().find(|(id, _)| *id == task.id.lease_id.result_set_id);
        compute_run_timeout(task, default.map_or(compute_default_run_timeout(None), |(_, timeout)| *timeout))
    }

    fn start_attempts(&mut self) {
        while let Some(task) = self.state.take_task(self.get_time()) {
            let later_tasks = if C::CHAINS_RUNS { self.state.take_chained_tasks(&task) } else { Vec::new() };
            let chain = (!later_tasks.is_empty()).then(|| RunChain::new(self.context.execution_permits.clone()));
            let (attempt_count, tasks) = (1 + later_tasks.len(), std::iter::once(task).chain(later_tasks));
            let attempts = FuturesUnordered::from_iter(tasks.map(|task| {
                let attempt = self.create_attempt(task, chain.clone());
                async move { (attempt.task.id, attempt.compute_result().await) }.boxed()
            }));
            self.results.spawn(attempts.ready_chunks(attempt_count).into_future());
        }
    }

    fn create_attempt(&mut self, task: Task, chain: Option<Arc<RunChain>>) -> Arc<Attempt<C>> {
        let key = (task.id.lease_id.result_set_id, task.lease.options.spec_digest.clone());
        let options = &self.context.options;
        let attempt = Arc::new(Attempt {
            context: self.context.clone(),
            worker_name: if options.local_campaign.is_some() { &options.name } else { self.state.name() }.to_owned(),
            run_timeout: RunTimeout::new(self.compute_run_timeout(&task)),
            chain,
            result_set: self.result_sets.entry(key).or_default().clone(),
            task,
            cancellation: CancellationToken::new(),
            new_executions: Default::default(),
            loaded_bundles: Default::default(),
        });
        if self.result_sets.len() > MAX_CACHED_RESULT_SET_COUNT {
            self.result_sets.pop_first();
        }
        self.running_attempts.insert(attempt.task.id, attempt.clone());
        attempt
    }

    /// Waits for the end of some attempts or for an event of its build, and records that.
    async fn handle_event(&mut self) {
        tokio::select! {
            biased;
            Some((id, event)) = self.build_events.recv() => match event {
                BuildEvent::Stalled => self.state.mark_stalled(id),
                BuildEvent::Fetched => self.state.mark_started(id, self.start_time.elapsed()),
            },
            Some(joined) = self.results.join_next() => match joined {
                Ok((results, group)) => {
                    if !group.get_ref().is_empty() {
                        self.results.spawn(group.into_future());
                    }
                    results.into_iter().flatten().for_each(|(id, result)| self.record_result(id, result));
                }
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The runtime is shutting down, and drops this task next.
                Err(_) => std::future::pending().await,
            },
        }
    }

    fn record_result(&mut self, id: TaskId, result: TaskResult) {
        let attempt = self.running_attempts.remove(&id).expect("the attempt was running");
        match &result {
            TaskResult::Undecided(_, Some(AttemptError::Failed(error))) => {
                // The trials of a list that has just been cancelled no longer exist. Its client reports any other error.
                if self.context.options.local_campaign.is_none() && !attempt.task.lease.options.has_trials() {
                    let (campaign_id, error) =
                        (attempt.task.lease.campaign_id.0, relaysim_runner::escape_control_characters(error));
                    tracing::warn!("an attempt of seed {} of campaign {campaign_id} failed: {error}", id.seed);
                }
                self.consecutive_failure_count += 1;
                self.last_error.clone_from(error);
            }
            TaskResult::Undecided(executions, _) if executions.is_empty() => {}
            _ => self.consecutive_failure_count = 0,
        }
        self.state.record_result(id, result, self.get_time());
    }
}

impl<C> Drop for Worker<C> {
    fn drop(&mut self) {
        self.running_attempts.values().for_each(|attempt| attempt.cancellation.cancel());
    }
}

/// Returns the run timeout of `task`, whose result set currently has `default_timeout`.
fn compute_run_timeout(task: &Task, default_timeout: Duration) -> Duration {
    let (options, hang) = (&task.lease.options, task.get_executions().iter().rfind(|execution| execution.is_hang()));
    options.run_timeout.unwrap_or(extend_run_timeout(
        default_timeout,
        options.hang_timeout,
        hang.map(|hang| &hang.outcome),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use relaysim_format::{Failure, FailureKind, Outcome, RunSummary};
    use relaysim_runner::verdict_policy::compute_hang_timeout;
    use relaysim_scheduler::{Execution, Lease, ResultSetOptions};

    #[test]
    fn only_an_explicit_run_timeout_can_preempt_the_second_execution_of_a_hang() {
        let summary = RunSummary {
            result: Failure::new(FailureKind::Hang, "").into(),
            ..RunSummary::from_usage_error(String::new())
        };
        let hang = Execution::new(Outcome::from_summary(&summary, Duration::ZERO, "").unwrap());
        let hang_timeout = Duration::from_mins(5);
        assert_eq!(compute_hang_timeout(hang_timeout, true), Duration::from_mins(30));
        for (executions, run_timeout, expected_minutes) in
            [(vec![], None, 10), (vec![hang.clone()], None, 70), (vec![hang], Some(Duration::from_mins(1)), 1)]
        {
            let options = ResultSetOptions { hang_timeout, run_timeout, ..Default::default() };
            let lease = Lease { options, executions: [(0, executions)].into(), ..Lease::default() };
            let task = Task { id: TaskId::default(), lease: lease.into() };
            assert_eq!(compute_run_timeout(&task, Duration::from_mins(10)), Duration::from_mins(expected_minutes));
        }
    }
}
