//! One attempt of one seed: execute, decide, save the bundle.

use super::WorkerOptions;
use crate::error::format_error;
use crate::protocol::{AttemptResult, Coordinator, FailureOrigin, Lease, ProvisionalOutcome};
use crate::store::{format_pass_key, format_provisional_key};
use crate::{CampaignError, CampaignSpec, VerifiedBuild};
use relaysim_format::{BuildId, Bundle, BundleError, Outcome, RunRequest, Verdict};
use relaysim_runner::verdict_policy::{Comparison, compare_outcomes, is_hang};
use relaysim_runner::{
    AttemptError, Cancellation, EarlierExecution, Executable, Execution, IncompleteRerunError, LocationCache,
    ReplayError, Resolution, RunTimeout, SeedExecution, capture_bundle_divergence, compare_with_one_shard,
    create_seed_request, format_failure_key, merge_mismatch, needs_earlier_bundle, replay_failure, resolve_seed,
};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit, oneshot};
use tokio_util::sync::CancellationToken;

/// A lease that waits longer than this for a core is released, so that another worker can run it.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(2);
/// An attempt that waits longer than this for its build leaves its core to other submissions.
const MAX_BUILD_WAIT: Duration = Duration::from_secs(5);
/// The time that an attempt has to save its bundle after its lease has ended. Its submission waits for it.
const STALE_SAVE_TIMEOUT: Duration = Duration::from_secs(30);
/// The time that a stopping worker has to save the bundles of ended executions.
const SHUTDOWN_SAVE_TIMEOUT: Duration = Duration::from_secs(2);

/// What the attempts of one campaign share.
#[derive(Default)]
pub(super) struct CampaignCache {
    /// Fetched by the first attempt that needs it.
    spec: OnceCell<CampaignSpec>,
    locations: LocationCache,
}

/// What all attempts of a worker share.
pub(super) struct AttemptContext<C> {
    pub coordinator: C,
    pub options: WorkerOptions,
    /// One permit per concurrent execution.
    pub execution_permits: Semaphore,
    /// Cancelled when the worker stops.
    pub shutdown: CancellationToken,
}

pub(super) struct Attempt<C> {
    pub context: Arc<AttemptContext<C>>,
    pub campaign: Arc<CampaignCache>,
    pub worker_name: String,
    pub lease: Lease,
    pub run_timeout: RunTimeout,
    /// Ends the executions of the attempt, but not the report of one that has ended.
    pub cancellation: CancellationToken,
    pub start_time: Instant,
    pub has_build: AtomicBool,
    /// The last execution that ended, which is reported even if the attempt then fails.
    pub last_outcome: Mutex<Option<Outcome>>,
}

/// Makes the attempts of one campaign start in the ledger's order, although tasks are first polled in any order.
pub(super) struct QueuePosition {
    /// Closes when the preceding attempt has its permit or needs none.
    pub predecessor: Option<oneshot::Receiver<()>>,
    pub _successor: oneshot::Sender<()>,
}

#[derive(Debug, thiserror::Error)]
enum InfrastructureError {
    #[error(transparent)]
    Execution(#[from] AttemptError),
    #[error(transparent)]
    Campaign(#[from] CampaignError),
    #[error(transparent)]
    Bundle(#[from] BundleError),
    #[error(transparent)]
    IncompleteRerun(#[from] IncompleteRerunError),
    #[error(transparent)]
    Replay(ReplayError),
    #[error("the attempt was cancelled before the store had saved the bundle")]
    SaveTimeout,
}

impl From<ReplayError> for InfrastructureError {
    fn from(error: ReplayError) -> Self {
        match error {
            ReplayError::Attempt(error) => Self::Execution(error),
            error => Self::Replay(error),
        }
    }
}

/// Kills an execution when the future that waits for it is dropped.
struct ExecutionGuard(Cancellation);

impl Drop for ExecutionGuard {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

impl<C: Coordinator> Attempt<C> {
    /// Returns whether the attempt has waited so long for its build that it no longer reserves a core.
    pub fn is_stalled(&self) -> bool {
        !self.has_build.load(Ordering::Relaxed) && self.start_time.elapsed() > MAX_BUILD_WAIT
    }

    pub async fn compute_result(&self, position: QueuePosition) -> AttemptResult {
        let wait_for_timeout = async {
            self.cancellation.cancelled().await;
            let _ = tokio::time::timeout(STALE_SAVE_TIMEOUT, self.context.shutdown.cancelled()).await;
            tokio::time::sleep(SHUTDOWN_SAVE_TIMEOUT).await;
        };
        let result = tokio::select! {
            biased;
            result = Box::pin(self.try_compute_result(position)) => result,
            () = wait_for_timeout => Err(InfrastructureError::SaveTimeout),
        };
        result.unwrap_or_else(|error| match (error, self.replace_last_outcome(None)) {
            (InfrastructureError::Execution(AttemptError::RunTimeout(run)), _) => AttemptResult::RunTimeout(run),
            (InfrastructureError::Execution(AttemptError::Cancelled), _) => AttemptResult::Released,
            (error, Some(outcome)) => AttemptResult::Unsaved { outcome, error: format_error(&error) },
            (error, None) => AttemptResult::Failed(format_error(&error)),
        })
    }

    fn replace_last_outcome(&self, outcome: Option<Outcome>) -> Option<Outcome> {
        std::mem::replace(&mut self.last_outcome.lock().expect("no holder of the lock panics"), outcome)
    }

    fn run_until_cancelled<T>(
        &self,
        operation: impl Future<Output = Result<T, InfrastructureError>>,
    ) -> impl Future<Output = Result<T, InfrastructureError>> {
        // Each level of nesting would otherwise multiply the size of the future, and overflow a debug build's stack.
        let operation = Box::pin(operation);
        async { self.cancellation.run_until_cancelled(operation).await.ok_or(AttemptError::Cancelled)? }
    }

    async fn try_compute_result(&self, position: QueuePosition) -> Result<AttemptResult, InfrastructureError> {
        let mut position = Some(position);
        if let Some(concurrent) = &self.lease.concurrent_outcome {
            position = None;
            if let Some(result) = self.run_until_cancelled(self.compare_saved_executions(concurrent)).await? {
                return Ok(result);
            }
        }
        let earlier = self.run_until_cancelled(self.load_earlier_execution(&mut position)).await?;
        let current = match self.execute_lease(position, earlier.as_ref()).await? {
            Ok(execution) => execution,
            Err(message) => return Ok(AttemptResult::UsageError(message)),
        };
        self.replace_last_outcome(Some(current.outcome.clone()));
        if let (Some(earlier), Some(lost)) = (&self.lease.provisional_outcome, &self.lease.concurrent_outcome)
            && is_known_mismatch(earlier, lost)
        {
            let second =
                EarlierExecution { outcome: lost.outcome.clone(), bundle: None }.into_execution(&current.bundle);
            return self.report_mismatch(earlier, second).await;
        }
        let wall_seconds = current.outcome.wall_seconds;
        let resolution = self.resolve_execution(earlier, current).await?;
        self.report_resolution(resolution, wall_seconds).await
    }

    /// The inner error is the message of the run's usage error.
    async fn execute_lease(
        &self,
        position: Option<QueuePosition>,
        earlier: Option<&EarlierExecution>,
    ) -> Result<Result<SeedExecution, String>, InfrastructureError> {
        let preparation = async {
            let spec = self.campaign.spec.get_or_try_init(|| self.fetch_spec()).await?;
            let build = self.fetch_build(spec.build_id).await?;
            let permit = tokio::time::timeout(PERMIT_TIMEOUT, self.acquire_permit(position)).await;
            Ok((spec, build, permit.map_err(|_| AttemptError::Cancelled)?))
        };
        let (spec, build, _permit) = self.run_until_cancelled(preparation).await?;
        let run_spec = spec.to_run_spec(self.lease.id.seed);
        let request = create_seed_request(run_spec.clone(), self.lease.hang_timeout, earlier);
        let is_replay = request.spec != run_spec;
        let execution = match self.execute_seed(request.clone(), &build).await {
            // The build was damaged after the fetch. Failing all attempts that hold it would quarantine the worker.
            Err(InfrastructureError::Campaign(_)) => {
                self.execute_seed(request.clone(), &*self.fetch_build(spec.build_id).await?).await?
            }
            result => result?,
        };
        match SeedExecution::new(spec.build_id, spec.description.clone(), request.spec, execution, &self.worker_name) {
            Err(message) if is_replay => Err(ReplayError::Rejected(message).into()),
            result => Ok(result),
        }
    }

    async fn acquire_permit(&self, mut position: Option<QueuePosition>) -> SemaphorePermit<'_> {
        if let Some(predecessor) = position.as_mut().and_then(|position| position.predecessor.take()) {
            let _ = predecessor.await;
        }
        // The jobs of a local worker are runs, and those of a farm's worker are cores.
        let WorkerOptions { is_local, job_count, .. } = self.context.options;
        let shard_count = self.campaign.spec.get().filter(|_| !is_local).map_or(1, |spec| spec.shard_count.get());
        self.context
            .execution_permits
            .acquire_many(shard_count.min(job_count.get()) as u32)
            .await
            .expect("the semaphore is never closed")
    }

    async fn fetch_spec(&self) -> Result<CampaignSpec, CampaignError> {
        let Lease { campaign_id, spec_digest, .. } = &self.lease;
        let spec = self.context.coordinator.fetch_spec(*campaign_id).await?;
        if spec.compute_digest() != *spec_digest {
            let message = format!("spec {} does not have the digest of its lease, {spec_digest}", campaign_id.0);
            return Err(CampaignError::InconsistentLedger(message));
        }
        Ok(spec)
    }

    async fn fetch_build(&self, build_id: BuildId) -> Result<Arc<VerifiedBuild>, CampaignError> {
        let build = self.context.coordinator.fetch_build(build_id).await?;
        self.has_build.store(true, Ordering::Relaxed);
        Ok(build)
    }

    /// Returns `None` if the two executions of the lease do not decide the seed, or the store has lost `concurrent`.
    async fn compare_saved_executions(
        &self,
        concurrent: &ProvisionalOutcome,
    ) -> Result<Option<AttemptResult>, InfrastructureError> {
        let Some(bundle) = self.load_bundle(concurrent).await? else { return Ok(None) };
        let second = SeedExecution { outcome: concurrent.outcome.clone(), bundle };
        let Some(earlier) = &self.lease.provisional_outcome else { return Ok(None) };
        if is_known_mismatch(earlier, concurrent) {
            return self.report_mismatch(earlier, second).await.map(Some);
        }
        match self.resolve_execution(self.load_earlier_execution(&mut None).await?, second.clone()).await {
            Ok(Resolution::Mismatch(_)) => self.report_mismatch(earlier, second).await.map(Some),
            // It had the short hang timeout, so it does not replace the second execution.
            Ok(_) | Err(InfrastructureError::IncompleteRerun(_)) if is_hang(&concurrent.outcome) => Ok(None),
            resolution => self.report_resolution(resolution?, concurrent.outcome.wall_seconds).await.map(Some),
        }
    }

    /// Returns the lease's provisional outcome, with its bundle if it is a failure.
    async fn load_earlier_execution(
        &self,
        position: &mut Option<QueuePosition>,
    ) -> Result<Option<EarlierExecution>, InfrastructureError> {
        let Some(provisional) = &self.lease.provisional_outcome else { return Ok(None) };
        let mut earlier = EarlierExecution { outcome: provisional.outcome.clone(), bundle: None };
        if earlier.outcome.failure.is_some() {
            // Later attempts must not wait for the store.
            *position = None;
            earlier.bundle = self.load_bundle(provisional).await?;
        }
        Ok(Some(earlier))
    }

    async fn resolve_execution(
        &self,
        mut earlier: Option<EarlierExecution>,
        current: SeedExecution,
    ) -> Result<Resolution, InfrastructureError> {
        if let Some((earlier, provisional)) = earlier.as_mut().zip(self.lease.provisional_outcome.as_ref())
            && earlier.outcome.failure.is_none()
            && needs_earlier_bundle(&earlier.outcome, &current.outcome)
        {
            earlier.bundle = self.load_bundle(provisional).await?;
        }
        Ok(resolve_seed(earlier, current, self.lease.is_sampled)?)
    }

    /// `wall_seconds` is that of the execution that led to `resolution`.
    async fn report_resolution(
        &self,
        resolution: Resolution,
        wall_seconds: f64,
    ) -> Result<AttemptResult, InfrastructureError> {
        match resolution {
            Resolution::Rerun(execution) => self.request_rerun(execution, None).await,
            // The search for the divergence is long, so the ledger gets the mismatch first. The next lease searches.
            Resolution::Mismatch(executions) => {
                let [earlier, current] = *executions;
                self.request_rerun(current, Some(earlier.outcome.worker)).await
            }
            Resolution::Verdict { execution, compared_worker, needs_replay } => {
                if needs_replay && let Some(replay) = self.replay_failure(execution.bundle.clone()).await? {
                    self.replace_last_outcome(Some(replay.outcome.clone()));
                    return self.request_rerun(replay, compared_worker).await;
                }
                let execution = self.compare_with_one_shard(execution).await?;
                self.finalize_verdict(execution, compared_worker, wall_seconds).await
            }
        }
    }

    /// Gives the verdict `nondeterminism` to two executions that the ledger has recorded.
    async fn report_mismatch(
        &self,
        earlier: &ProvisionalOutcome,
        second: SeedExecution,
    ) -> Result<AttemptResult, InfrastructureError> {
        let first = EarlierExecution { outcome: earlier.outcome.clone(), bundle: self.load_bundle(earlier).await? };
        let wall_seconds = second.outcome.wall_seconds;
        let mut executions = [first.into_execution(&second.bundle), second];
        if self.lease.concurrent_outcome.iter().all(|concurrent| concurrent.contradicted_worker.is_none()) {
            // Both ran at the same time, so load decided which ended first.
            executions.sort_by_key(|execution| execution.outcome.failure.is_some());
        }
        let compared_worker = Some(executions[1].outcome.worker.clone());
        let SeedExecution { outcome, bundle } = merge_mismatch(executions);
        let bundle = self.run_until_cancelled(self.capture_divergence(bundle)).await?;
        self.finalize_verdict(SeedExecution { outcome, bundle }, compared_worker, wall_seconds).await
    }

    /// Calls the blocking `operation`, and discards its result unless `build` is intact before and after it.
    async fn with_executable<T: Send + 'static>(
        &self,
        build: &VerifiedBuild,
        operation: impl FnOnce(&Executable, &Cancellation) -> T + Send + 'static,
    ) -> Result<T, CampaignError> {
        let executable = Executable::new(build.path())
            .with_runner(self.context.options.runner.clone())
            .with_run_timeout(self.run_timeout.clone())
            .with_location_cache(self.campaign.locations.clone());
        let cancellation = Cancellation::new();
        let guard = ExecutionGuard(cancellation.clone());
        build.verify_digest().await?;
        let mut task = tokio::task::spawn_blocking(move || operation(&executable, &cancellation));
        let result = match self.cancellation.run_until_cancelled(&mut task).await {
            Some(result) => result?,
            None => {
                // The run can have ended already, and its result then counts.
                drop(guard);
                task.await?
            }
        };
        build.verify_digest().await?;
        Ok(result)
    }

    async fn execute_seed(&self, request: RunRequest, build: &VerifiedBuild) -> Result<Execution, InfrastructureError> {
        let copy = request.clone();
        let execute = move |executable: &Executable, cancellation: &_| executable.execute_seed(&copy, cancellation);
        let execution = async { Ok(self.with_executable(build, execute).await??) };
        self.context.coordinator.intercept_execution(&request, execution).await
    }

    /// Returns the replay of `bundle` if that differs from it.
    async fn replay_failure(&self, bundle: Bundle) -> Result<Option<SeedExecution>, InfrastructureError> {
        let preparation = async { Ok((self.fetch_build(bundle.build_id).await?, self.acquire_permit(None).await)) };
        let (build, _permit) = self.run_until_cancelled(preparation).await?;
        let (hang_timeout, worker_name) = (self.lease.hang_timeout, self.worker_name.clone());
        let replay = self.with_executable(&build, move |executable, cancellation| {
            replay_failure(executable, &bundle, hang_timeout, &worker_name, cancellation)
        });
        Ok(replay.await??)
    }

    async fn compare_with_one_shard(&self, mut execution: SeedExecution) -> Result<SeedExecution, InfrastructureError> {
        if !self.lease.compares_one_shard || execution.bundle.spec.shard_count.is_one() {
            return Ok(execution);
        }
        let build_id = execution.bundle.build_id;
        let preparation = async { Ok((self.fetch_build(build_id).await?, self.acquire_permit(None).await)) };
        let (build, _permit) = self.run_until_cancelled(preparation).await?;
        let hang_timeout = self.lease.hang_timeout;
        let comparison = self.with_executable(&build, move |executable, cancellation| {
            compare_with_one_shard(executable, &mut execution, hang_timeout, cancellation).map(|()| execution)
        });
        Ok(comparison.await??)
    }

    /// Tries to find the first differing event of the two executions in `bundle`.
    async fn capture_divergence(&self, mut bundle: Bundle) -> Result<Bundle, InfrastructureError> {
        let build = self.fetch_build(bundle.build_id).await?;
        let _permit = self.acquire_permit(None).await;
        let hang_timeout = self.lease.hang_timeout;
        let capture = self.with_executable(&build, move |executable, cancellation| {
            capture_bundle_divergence(executable, &mut bundle, hang_timeout, cancellation);
            bundle
        });
        Ok(capture.await?)
    }

    /// Returns `None` if the bundle is missing or corrupt.
    async fn load_bundle(&self, provisional: &ProvisionalOutcome) -> Result<Option<Bundle>, CampaignError> {
        if provisional.bundle_key.is_empty() {
            return Ok(None);
        }
        let bytes = self.context.coordinator.load_bundle(&provisional.bundle_key).await?;
        Ok(bytes.and_then(|bytes| Bundle::decode(&bytes).ok()))
    }

    async fn request_rerun(
        &self,
        SeedExecution { outcome, bundle }: SeedExecution,
        contradicted_worker: Option<String>,
    ) -> Result<AttemptResult, InfrastructureError> {
        let bundle_key = format_provisional_key(self.lease.id);
        let replaced_wall_seconds = self.sum_earlier_wall_seconds();
        let provisional = ProvisionalOutcome { outcome, bundle_key, replaced_wall_seconds, contradicted_worker };
        let origin = FailureOrigin::new(self.lease.id, &provisional);
        self.context.coordinator.save_bundle(&provisional.bundle_key, bundle.encode()?, origin).await?;
        Ok(AttemptResult::Provisional(provisional))
    }

    fn sum_earlier_wall_seconds(&self) -> f64 {
        let earlier = self.lease.provisional_outcome.as_ref();
        earlier.map_or(0.0, |earlier| earlier.replaced_wall_seconds + earlier.outcome.wall_seconds)
    }

    /// For a failure, returns only after `bundle` is durable.
    async fn finalize_verdict(
        &self,
        SeedExecution { outcome, bundle }: SeedExecution,
        compared_worker: Option<String>,
        wall_seconds: f64,
    ) -> Result<AttemptResult, InfrastructureError> {
        let (seed, total_wall_seconds) = (self.lease.id.seed, self.sum_earlier_wall_seconds() + wall_seconds);
        let mut verdict = Verdict { seed, outcome, compared_worker, total_wall_seconds, bundle_key: None };
        if verdict.outcome.failure.is_some() {
            let bytes = bundle.encode()?;
            let prefix = self.context.coordinator.format_failure_prefix(self.lease.campaign_id);
            let key = verdict.bundle_key.insert(format_failure_key(&prefix, &bundle.spec.test, verdict.seed, &bytes));
            self.context.coordinator.save_bundle(key, bytes, None).await?;
        } else if self.context.coordinator.saves_passes() {
            let key = format_pass_key(&bundle.spec.test, verdict.seed, &self.lease.spec_digest);
            self.context.coordinator.save_bundle(&key, bundle.encode()?, None).await?;
        }
        Ok(AttemptResult::Verdict(verdict))
    }
}

/// Returns whether two executions differ, if that is known without their bundles.
fn is_known_mismatch(earlier: &ProvisionalOutcome, later: &ProvisionalOutcome) -> bool {
    later.contradicted_worker.is_some() || compare_outcomes(&earlier.outcome, &later.outcome) == Comparison::Different
}
