//! The loop that leases seeds, runs them and reports the results.
//!
//! One exchange is in progress at a time, and it carries every result, renewal and request since the last one. For
//! short runs the worker holds more leases than it executes, so that no core waits for a commit.

mod attempt;
mod decision;

use crate::protocol::{
    AttemptResult, Coordinator, ExchangeRequest, ExchangeResponse, Lease, LeaseId, MAX_LEASES_PER_WORKER,
    PREFETCH_DURATION,
};
use crate::{CampaignId, FarmError};
use attempt::{Attempt, AttemptContext, CampaignCache};
use relaysim_runner::RunnerCommand;
use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

const MAX_PREFETCH_DEPTH: usize = 32;
/// The longest time for which a result waits for others to share its commit.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(50);
const MAX_CACHED_CAMPAIGN_COUNT: usize = 64;

/// The settings of a [`Worker`]. None of them changes a trace hash.
#[derive(Clone, Debug)]
pub struct WorkerOptions {
    /// The name, which must be unique among the workers of a submission.
    pub name: String,
    /// The number of concurrent executions.
    pub job_count: NonZeroUsize,
    /// The command that wraps each execution.
    pub runner: Option<RunnerCommand>,
    /// Whether it serves a local campaign. Then it returns when that stops or when too many attempts fail in a row.
    pub is_local: bool,
}

/// Executes the seeds that a [`Coordinator`] leases to it. Dropping it kills its executions.
pub struct Worker<C> {
    context: Arc<AttemptContext<C>>,
    /// The key includes the digest of the spec.
    campaigns: BTreeMap<(CampaignId, String), Arc<CampaignCache>>,
    held_leases: HashMap<LeaseId, CancellationToken>,
    attempts: JoinSet<(LeaseId, AttemptResult)>,
    /// Closes when the latest attempt has its execution permit.
    last_start_receiver: Option<oneshot::Receiver<()>>,
    unsent_results: Vec<(LeaseId, AttemptResult)>,
    /// An exponential moving average over executions.
    mean_wall_seconds: Option<f64>,
    consecutive_failure_count: usize,
    last_error: String,
}

impl<C: Coordinator> Worker<C> {
    /// Creates a worker without leases.
    pub fn new(coordinator: C, options: WorkerOptions) -> Self {
        let execution_permits = Semaphore::new(options.job_count.get());
        Self {
            context: Arc::new(AttemptContext { coordinator, options, execution_permits }),
            campaigns: BTreeMap::new(),
            held_leases: HashMap::new(),
            attempts: JoinSet::new(),
            last_start_receiver: None,
            unsent_results: Vec::new(),
            mean_wall_seconds: None,
            consecutive_failure_count: 0,
            last_error: String::new(),
        }
    }

    /// Runs seeds until `shutdown` is cancelled. Then commits the finished attempts and releases the other leases.
    pub async fn run_seeds(mut self, shutdown: CancellationToken) -> Result<(), FarmError> {
        while !shutdown.is_cancelled() && self.check_health().is_ok() {
            let lease_limit = self.context.options.job_count.get() + self.compute_prefetch_count();
            let requested_count = lease_limit.min(MAX_LEASES_PER_WORKER / 4).saturating_sub(self.held_leases.len());
            let response = self.exchange_leases(requested_count).await?;
            if self.context.options.is_local && !response.has_active_submission {
                break;
            }
            let mut timeout = response.lease_duration / 3;
            if response.leases.len() < requested_count {
                timeout = timeout.min(response.poll_interval.mul_f64(0.5 + fastrand::f64()));
            }
            response.leases.into_iter().for_each(|lease| self.start_attempt(lease));
            shutdown.run_until_cancelled(self.collect_batch(timeout)).await;
        }
        self.held_leases.values().for_each(CancellationToken::cancel);
        while !self.held_leases.is_empty() {
            self.collect_result().await;
        }
        if !self.unsent_results.is_empty() {
            self.exchange_leases(0).await?;
        }
        self.check_health()
    }

    /// Fails if so many attempts failed in a row that the cause is the worker and not the seeds.
    fn check_health(&self) -> Result<(), FarmError> {
        let options = &self.context.options;
        if !options.is_local || self.consecutive_failure_count < 100 + 10 * options.job_count.get() {
            return Ok(());
        }
        Err(FarmError::WorkerUnhealthy {
            worker: options.name.clone(),
            attempt_count: self.consecutive_failure_count,
            last_error: self.last_error.clone(),
        })
    }

    fn compute_prefetch_count(&self) -> usize {
        let depth = self.mean_wall_seconds.map_or(0, |seconds| (PREFETCH_DURATION.as_secs_f64() / seconds) as usize);
        depth.min(MAX_PREFETCH_DEPTH) * self.context.options.job_count.get()
    }

    async fn exchange_leases(&mut self, requested_lease_count: usize) -> Result<ExchangeResponse, FarmError> {
        let idle_core_count = self.context.options.job_count.get().saturating_sub(self.held_leases.len());
        let request = ExchangeRequest {
            worker: self.context.options.name.clone(),
            results: std::mem::take(&mut self.unsent_results),
            held_leases: self.held_leases.keys().copied().collect(),
            requested_lease_count,
            prefetch_count: requested_lease_count.saturating_sub(idle_core_count),
        };
        let response = self.context.coordinator.exchange_leases(request).await?;
        response.stale_leases.iter().filter_map(|id| self.held_leases.get(id)).for_each(CancellationToken::cancel);
        Ok(response)
    }

    fn start_attempt(&mut self, lease: Lease) {
        let campaign = self.campaigns.entry((lease.campaign_id, lease.spec_digest.clone())).or_default().clone();
        if self.campaigns.len() > MAX_CACHED_CAMPAIGN_COUNT {
            self.campaigns.pop_first();
        }
        let cancellation = CancellationToken::new();
        self.held_leases.insert(lease.id, cancellation.clone());
        let attempt = Attempt { context: self.context.clone(), campaign, lease, cancellation };
        // Tasks are first polled in any order, so each waits for its predecessor to keep the ledger's order.
        let (start_sender, start_receiver) = oneshot::channel();
        let predecessor = self.last_start_receiver.replace(start_receiver);
        self.attempts.spawn(async move {
            if let Some(predecessor) = predecessor {
                let _ = predecessor.await;
            }
            let permit = attempt.context.execution_permits.acquire().await.expect("the semaphore is never closed");
            drop(start_sender);
            (attempt.lease.id, attempt.compute_result(permit).await)
        });
    }

    /// Collects results until the next exchange is due: after `timeout`, or when half the prefetched leases are used.
    async fn collect_batch(&mut self, timeout: Duration) {
        let mut deadline = Instant::now() + timeout;
        while timeout_at(deadline, self.collect_result()).await.is_ok() {
            if self.held_leases.len() <= self.context.options.job_count.get() + self.compute_prefetch_count() / 2 {
                break;
            }
            deadline = deadline.min(Instant::now() + MAX_BATCH_DELAY);
        }
    }

    /// Waits for an attempt to end, and records all that have ended.
    async fn collect_result(&mut self) {
        let mut next = self.attempts.join_next().await;
        if next.is_none() {
            return std::future::pending().await;
        }
        while let Some(joined) = next {
            let (lease_id, result) = joined.expect("an attempt neither panics nor is aborted");
            match &result {
                AttemptResult::Verdict(verdict) => self.record_execution(verdict.outcome.wall_seconds),
                AttemptResult::Provisional(provisional) => self.record_execution(provisional.outcome.wall_seconds),
                AttemptResult::Failed(error) => {
                    self.consecutive_failure_count += 1;
                    self.last_error.clone_from(error);
                }
                AttemptResult::UsageError(_) | AttemptResult::Released => {}
            }
            self.held_leases.remove(&lease_id);
            self.unsent_results.push((lease_id, result));
            next = self.attempts.try_join_next();
        }
    }

    fn record_execution(&mut self, wall_seconds: f64) {
        self.consecutive_failure_count = 0;
        let mean = self.mean_wall_seconds.get_or_insert(wall_seconds);
        *mean += (wall_seconds - *mean) / 16.0;
    }
}

impl<C> Drop for Worker<C> {
    fn drop(&mut self) {
        self.held_leases.values().for_each(CancellationToken::cancel);
    }
}
