//! The loop that leases seeds, runs them and reports the results.
//!
//! One exchange is in progress at a time, and it carries every result, renewal and request since the last one. For
//! short runs the worker holds more leases than it executes, so that no core waits for a commit.

mod attempt;

use crate::limits::compute_run_timeout;
use crate::protocol::{
    AttemptResult, Coordinator, ExchangeRequest, ExchangeResponse, Lease, LeaseId, MAX_LEASES_PER_WORKER,
    MAX_WORKER_NAME_BYTES, PREFETCH_DURATION,
};
use crate::{CampaignError, CampaignId};
use attempt::{Attempt, AttemptContext, CampaignCache, QueuePosition};
use itertools::Itertools;
use relaysim_runner::verdict_policy::compute_default_run_timeout;
use relaysim_runner::{RunTimeout, RunnerCommand};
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
    /// The name. It gets a suffix if another live worker has it.
    pub name: String,
    /// The number of concurrent executions.
    pub job_count: NonZeroUsize,
    /// The command that wraps each execution.
    pub runner: Option<RunnerCommand>,
    /// Whether it serves a local campaign. Then it returns when that stops or when too many attempts fail in a row.
    pub is_local: bool,
}

#[derive(Default)]
struct CampaignState {
    cache: Arc<CampaignCache>,
    /// The next attempt's [`QueuePosition::predecessor`].
    last_attempt: Option<oneshot::Receiver<()>>,
}

/// Executes the seeds that a [`Coordinator`] leases to it. Dropping it kills its executions.
pub struct Worker<C> {
    context: Arc<AttemptContext<C>>,
    name: String,
    instance_id: u32,
    /// The key includes the digest of the spec.
    campaigns: BTreeMap<(CampaignId, String), CampaignState>,
    held_leases: HashMap<LeaseId, Arc<Attempt<C>>>,
    attempts: JoinSet<(LeaseId, AttemptResult)>,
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
            name: options.name.clone(),
            instance_id: uuid::Uuid::new_v4().as_fields().0,
            context: Arc::new(AttemptContext {
                coordinator,
                options,
                execution_permits,
                shutdown: CancellationToken::new(),
            }),
            campaigns: BTreeMap::new(),
            held_leases: HashMap::new(),
            attempts: JoinSet::new(),
            unsent_results: Vec::new(),
            mean_wall_seconds: None,
            consecutive_failure_count: 0,
            last_error: String::new(),
        }
    }

    /// Runs seeds until `shutdown` is cancelled. Then commits the finished attempts and releases the other leases.
    pub async fn run_seeds(mut self, shutdown: CancellationToken) -> Result<(), CampaignError> {
        while !shutdown.is_cancelled() && self.check_health().is_ok() {
            let request = self.create_request();
            let requested_count = request.requested_lease_count;
            let response = self.context.coordinator.exchange_leases(request).await?;
            if self.context.options.is_local && !response.has_active_submission {
                break;
            }
            let mut timeout = response.lease_duration / 3;
            if response.leases.len() < requested_count {
                timeout = timeout.min(response.poll_interval.mul_f64(0.5 + fastrand::f64()));
            }
            self.apply_response(response);
            shutdown.run_until_cancelled(self.collect_batch(timeout)).await;
        }
        self.held_leases.values().for_each(|attempt| attempt.cancellation.cancel());
        self.context.shutdown.cancel();
        while !self.held_leases.is_empty() {
            self.collect_result().await;
        }
        if !self.context.options.is_local || !self.unsent_results.is_empty() {
            let request = ExchangeRequest { requested_lease_count: 0, is_exiting: true, ..self.create_request() };
            self.context.coordinator.exchange_leases(request).await?;
        }
        self.check_health()
    }

    /// Fails if so many attempts failed in a row that the cause is the worker and not the seeds.
    fn check_health(&self) -> Result<(), CampaignError> {
        let options = &self.context.options;
        if !options.is_local || self.consecutive_failure_count < 100 + 10 * options.job_count.get() {
            return Ok(());
        }
        Err(CampaignError::WorkerUnhealthy {
            worker: options.name.clone(),
            attempt_count: self.consecutive_failure_count,
            last_error: self.last_error.clone(),
        })
    }

    fn compute_prefetch_count(&self) -> usize {
        let depth = self.mean_wall_seconds.map_or(0, |seconds| (PREFETCH_DURATION.as_secs_f64() / seconds) as usize);
        depth.min(MAX_PREFETCH_DEPTH) * self.context.options.job_count.get()
    }

    fn create_request(&mut self) -> ExchangeRequest {
        let stalled_leases = self.held_leases.iter().filter(|(_, attempt)| attempt.is_stalled());
        let stalled_submissions = stalled_leases.map(|(id, _)| id.submission_id).collect_vec();
        let core_lease_limit = self.context.options.job_count.get() + stalled_submissions.len();
        let lease_limit = (core_lease_limit + self.compute_prefetch_count()).min(MAX_LEASES_PER_WORKER / 4);
        let requested_lease_count = lease_limit.saturating_sub(self.held_leases.len());
        let idle_core_count = core_lease_limit.saturating_sub(self.held_leases.len());
        ExchangeRequest {
            version: Default::default(),
            worker: self.name.clone(),
            instance_id: self.instance_id,
            is_exiting: false,
            results: std::mem::take(&mut self.unsent_results),
            held_leases: self.held_leases.keys().copied().collect(),
            requested_lease_count,
            prefetch_count: requested_lease_count.saturating_sub(idle_core_count),
            excluded_submissions: stalled_submissions.into_iter().unique().collect(),
        }
    }

    fn apply_response(&mut self, response: ExchangeResponse) {
        if response.is_name_taken {
            let (name, suffix) = (&self.context.options.name, format!("-{:08x}", self.instance_id));
            self.name = name[..name.floor_char_boundary(MAX_WORKER_NAME_BYTES - suffix.len())].to_owned() + &suffix;
            tracing::warn!("another live worker has the name {name}; continuing as {}", self.name);
        }
        for attempt in response.stale_leases.iter().filter_map(|id| self.held_leases.get(id)) {
            attempt.cancellation.cancel();
        }
        response.leases.into_iter().for_each(|lease| self.start_attempt(lease));
        for (submission_id, default_timeout) in response.default_run_timeouts {
            for (_, attempt) in self.held_leases.iter().filter(|(id, _)| id.submission_id == submission_id) {
                attempt.run_timeout.set_duration(compute_run_timeout(&attempt.lease, default_timeout));
            }
        }
    }

    fn start_attempt(&mut self, lease: Lease) {
        let campaign = self.campaigns.entry((lease.campaign_id, lease.spec_digest.clone())).or_default();
        let (_successor, receiver) = oneshot::channel();
        let position = QueuePosition { predecessor: campaign.last_attempt.replace(receiver), _successor };
        let attempt = Arc::new(Attempt {
            context: self.context.clone(),
            campaign: campaign.cache.clone(),
            worker_name: self.name.clone(),
            run_timeout: RunTimeout::new(compute_run_timeout(&lease, compute_default_run_timeout(None))),
            lease,
            cancellation: CancellationToken::new(),
            start_time: Instant::now().into_std(),
            has_build: false.into(),
            last_outcome: None.into(),
        });
        if self.campaigns.len() > MAX_CACHED_CAMPAIGN_COUNT {
            self.campaigns.pop_first();
        }
        self.held_leases.insert(attempt.lease.id, attempt.clone());
        self.attempts.spawn(async move { (attempt.lease.id, attempt.compute_result(position).await) });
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
                AttemptResult::Failed(error) | AttemptResult::Unsaved { error, .. } => {
                    if !self.context.options.is_local {
                        let (LeaseId { seed, submission_id, .. }, error) =
                            (lease_id, relaysim_runner::escape_control_characters(error));
                        tracing::warn!("an attempt of seed {seed} of campaign {} failed: {error}", submission_id.0);
                    }
                    self.consecutive_failure_count += 1;
                    self.last_error.clone_from(error);
                }
                // A long run can occupy the core, so prefetching pauses until the next execution ends.
                AttemptResult::Released => self.mean_wall_seconds = None,
                AttemptResult::UsageError(_) | AttemptResult::RunTimeout(_) => {}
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
        self.held_leases.values().for_each(|attempt| attempt.cancellation.cancel());
    }
}
