//! One attempt of one seed: execute, resolve, save the bundle.

use super::WorkerOptions;
use super::bundle_cache::BundleCache;
use super::run_chain::{ExecutionGuard, RunChain};
use crate::error::format_error;
use crate::protocol::{AttemptError, Coordinator, Execution, FailureOrigin, PrefixCheck, TaskId};
use crate::store::{format_pass_key, format_provisional_key};
use crate::verified_build::FileVersion;
use crate::{CampaignError, CampaignSpec, DiagnosisId, VerifiedBuild};
use relaysim_format::{BuildId, Bundle, BundleError, FailureKind, Outcome, RunRequest, RunResult, RunSummary, Verdict};
use relaysim_runner::verdict_policy::{Comparison, compare_outcomes};
use relaysim_runner::{
    Cancellation, EarlierExecution, Executable, ForkServerPool, LocationCache, PreparedRun, ReplayError, RunTimeout,
    SeedExecution, capture_bundle_divergence, check_hang_prefix, compare_with_one_shard, create_seed_request,
    execute_until, format_failure_key, is_compared_with_one_shard, merge_mismatch, needs_replay, replay_failure,
};
use relaysim_scheduler::{NextExecution, Requirement, Resolution, Task, TaskResult, resolve_seed};
use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit, mpsc};
use tokio_util::sync::CancellationToken;

/// An attempt that waits longer than this for its build leaves its cores to other campaigns.
const MAX_BUILD_WAIT: Duration = Duration::from_secs(5);
/// A shorter wait for the build counts as part of the run.
const MIN_BUILD_WAIT: Duration = Duration::from_millis(20);
/// The time that an attempt has to save its bundle after its lease has ended. Its campaign waits for it.
const STALE_SAVE_TIMEOUT: Duration = Duration::from_secs(30);
/// The time that a stopping worker has to save the bundles of ended executions.
const SHUTDOWN_SAVE_TIMEOUT: Duration = Duration::from_secs(2);
/// In a lease with several seeds, the bundle of a shorter pass stays in the worker's memory.
const MIN_SAVED_PASS_SECONDS: f64 = 1.0;
/// A fork server saves less than a thousandth of a longer run.
const MAX_FORKED_RUN_TIME: Duration = Duration::from_secs(1);

/// What the attempts of one result set share.
#[derive(Default)]
pub(super) struct ResultSetCache {
    /// Fetched by the first attempt that needs it.
    spec: OnceCell<CampaignSpec>,
    locations: LocationCache,
}

/// The progress of an attempt that has to wait for its build.
pub(super) enum BuildEvent {
    Stalled,
    Fetched,
}

/// What all attempts of a worker share.
pub(super) struct AttemptContext<C> {
    pub coordinator: C,
    pub options: WorkerOptions,
    /// One permit per core. A stalled attempt that gets its build must wait for those that have replaced it.
    pub execution_permits: Arc<Semaphore>,
    pub bundle_cache: BundleCache,
    /// A server that has started from a damaged file is never found again.
    pub fork_servers: Mutex<BTreeMap<(BuildId, FileVersion), ForkServerPool>>,
    pub build_event_sender: mpsc::UnboundedSender<(TaskId, BuildEvent)>,
    pub diagnosis_handler: std::sync::OnceLock<crate::DiagnosisHandler>,
    /// Cancelled when the worker stops.
    pub shutdown: CancellationToken,
}

impl<C> AttemptContext<C> {
    pub fn lock_fork_servers(&self) -> MutexGuard<'_, BTreeMap<(BuildId, FileVersion), ForkServerPool>> {
        self.fork_servers.lock().expect("no holder of the lock panics")
    }
}

pub(super) struct Attempt<C> {
    pub context: Arc<AttemptContext<C>>,
    pub result_set: Arc<ResultSetCache>,
    pub worker_name: String,
    pub task: Task,
    pub run_timeout: RunTimeout,
    /// Executes its run, if it shares a core with other short ones.
    pub chain: Option<Arc<RunChain>>,
    /// Ends the executions of the attempt, but not the report of one that has ended.
    pub cancellation: CancellationToken,
    /// The executions that have ended, which are reported even if the attempt then fails.
    pub new_executions: Mutex<Vec<Execution>>,
    /// The keys and bundles of earlier executions that it has read from the store.
    pub loaded_bundles: Mutex<Vec<(String, Bundle)>>,
}

#[derive(Debug, thiserror::Error)]
enum Interruption {
    #[error(transparent)]
    Execution(#[from] relaysim_runner::AttemptError),
    #[error(transparent)]
    Campaign(#[from] CampaignError),
    #[error(transparent)]
    Bundle(#[from] BundleError),
    #[error(transparent)]
    Replay(ReplayError),
    #[error("{0}")]
    UsageError(String),
    #[error("the attempt was cancelled before the store had saved the bundle")]
    SaveTimeout,
}

impl From<ReplayError> for Interruption {
    fn from(error: ReplayError) -> Self {
        match error {
            ReplayError::Attempt(error) => Self::Execution(error),
            error => Self::Replay(error),
        }
    }
}

fn create_empty_pass(start_time: Instant) -> relaysim_runner::Execution {
    let summary = RunSummary { result: RunResult::Passed, ..RunSummary::from_usage_error(String::new()) };
    relaysim_runner::Execution { wall_time: start_time.elapsed(), ..relaysim_runner::Execution::new(summary) }
}

impl<C: Coordinator> Attempt<C> {
    pub async fn compute_result(&self) -> TaskResult {
        let wait_for_timeout = async {
            self.cancellation.cancelled().await;
            let _ = tokio::time::timeout(STALE_SAVE_TIMEOUT, self.context.shutdown.cancelled()).await;
            tokio::time::sleep(SHUTDOWN_SAVE_TIMEOUT).await;
        };
        let result = tokio::select! {
            biased;
            result = Box::pin(self.find_verdict()) => result,
            () = wait_for_timeout => Err(Interruption::SaveTimeout),
        };
        let error = match result {
            Ok(Some(verdict)) => return TaskResult::Verdict(verdict),
            Ok(None) | Err(Interruption::Execution(relaysim_runner::AttemptError::Cancelled)) => None,
            Err(Interruption::Execution(relaysim_runner::AttemptError::RunTimeout(run))) => {
                Some(AttemptError::RunTimeout(run))
            }
            Err(Interruption::UsageError(message)) => Some(AttemptError::UsageError(message)),
            Err(error) => Some(AttemptError::Failed(format_error(&error))),
        };
        TaskResult::Undecided(std::mem::take(&mut self.lock_new_executions()), error)
    }

    fn lock_new_executions(&self) -> MutexGuard<'_, Vec<Execution>> {
        self.new_executions.lock().expect("no holder of the lock panics")
    }

    fn lock_loaded_bundles(&self) -> MutexGuard<'_, Vec<(String, Bundle)>> {
        self.loaded_bundles.lock().expect("no holder of the lock panics")
    }

    fn run_until_cancelled<T>(
        &self,
        operation: impl Future<Output = Result<T, Interruption>>,
    ) -> impl Future<Output = Result<T, Interruption>> {
        // Each level of nesting would otherwise multiply the size of the future, and overflow a debug build's stack.
        let operation = Box::pin(operation);
        async {
            self.cancellation.run_until_cancelled(operation).await.ok_or(relaysim_runner::AttemptError::Cancelled)?
        }
    }

    /// Returns `None` if the seed stays undecided, or has a verdict already.
    async fn find_verdict(&self) -> Result<Option<Verdict>, Interruption> {
        let spec = self.run_until_cancelled(self.wait_for_build()).await?;
        if let Some(id) = spec.get_diagnosis_id() {
            return Box::pin(self.execute_diagnosis(spec, id)).await;
        }
        if self.task.lease.options.has_trials() {
            return Box::pin(self.execute_trial(spec)).await;
        }
        let (known_executions, requirement) = (self.task.get_executions(), self.task.get_requirement());
        let resolution = resolve_seed(known_executions, requirement);
        let repeated = match resolution {
            Resolution::Execute(NextExecution::First) => None,
            Resolution::Execute(NextExecution::Repeat(execution)) => Some(execution),
            Resolution::Verdict { execution, .. } | Resolution::Mismatch([execution, _]) => {
                // If the store has lost the bundles, a further execution replaces them.
                if !self.task.has_verdict()
                    && let Some(result) = Box::pin(self.apply_resolution(spec, resolution, None)).await?
                {
                    return Ok(result);
                }
                Some(execution)
            }
        };
        let (execution, current) = Box::pin(self.execute_task(spec, repeated)).await?;
        let executions = Vec::from_iter(known_executions.iter().cloned().chain([execution]));
        let new_resolution = resolve_seed(&executions, requirement);
        // Nearly every seed ends here, without the copies that a choice among executions needs.
        if known_executions.is_empty() && matches!(new_resolution, Resolution::Verdict { .. }) {
            let is_sharded = !current.bundle.spec.shard_count.is_one();
            let current = if is_sharded { Box::pin(self.compare_with_one_shard(current)).await? } else { current };
            return self.finalize_verdict(current, None).await.map(Some);
        }
        // The search for a divergence is long, so the ledger gets a new mismatch first. The next lease searches.
        let is_new_mismatch =
            matches!(new_resolution, Resolution::Mismatch(_)) && !matches!(resolution, Resolution::Mismatch(_));
        if !self.task.has_verdict() && !is_new_mismatch && !matches!(new_resolution, Resolution::Execute(_)) {
            if let Some(result) = Box::pin(self.apply_resolution(spec, new_resolution, Some(&current))).await? {
                return Ok(result);
            }
        } else if self.task.has_verdict() && matches!(new_resolution, Resolution::Verdict { .. }) {
            return Ok(None);
        }
        let is_failure = is_new_mismatch || current.outcome.failure.is_some();
        if !is_failure
            && self.task.lease.seeds.count_seeds() > 1
            && current.outcome.wall_seconds < MIN_SAVED_PASS_SECONDS
        {
            self.context.bundle_cache.insert_bundle(current.bundle);
        } else {
            self.save_last_execution(&current.bundle, is_failure).await?;
        }
        Ok(None)
    }

    /// A trial that reaches its cutoff, or whose input the test rejects, is reported as a pass without events.
    async fn execute_trial(&self, spec: &CampaignSpec) -> Result<Option<Verdict>, Interruption> {
        let (options, index) = (&self.task.lease.options, self.task.id.seed);
        let fetch = async { Ok(self.context.coordinator.fetch_trial(&options.spec_digest, index).await?) };
        let trial = self.run_until_cancelled(fetch).await?.decode_trial()?;
        let request = trial.create_request(&spec.to_run_spec(index), options.hang_timeout);
        let (mut copy, (build, permit)) = (request.clone(), self.acquire_run_image().await?);
        let start_time = Instant::now();
        let execute = async {
            let execute = self.with_executable(&build, move |executable, cancellation| {
                let unforked_executable = trial.is_repetition.then(|| executable.clone().with_fork_servers(None));
                let executable = unforked_executable.as_ref().unwrap_or(executable);
                executable.check_guard_layers()?;
                execute_until(executable, &mut copy, cancellation, |time| time > trial.cutoff)
            });
            Ok(execute.await??.ok_or(relaysim_runner::AttemptError::Cancelled)?)
        };
        let execution = match self.context.coordinator.intercept_execution(&request, execute).await {
            Err(Interruption::Execution(relaysim_runner::AttemptError::Cancelled))
                if !self.cancellation.is_cancelled() =>
            {
                None
            }
            result => Some(result?),
        };
        drop(permit);
        let run_spec = request.spec;
        let execution = execution.filter(|execution| !matches!(execution.summary.result, RunResult::UsageError(_)));
        let execution = execution.unwrap_or_else(|| create_empty_pass(start_time));
        let result =
            SeedExecution::new(spec.build_id, spec.description.clone(), run_spec, execution, &self.worker_name);
        let result = result.map_err(Interruption::UsageError)?;
        let mut pass_key = None;
        if trial.saves_pass && result.outcome.failure.is_none() {
            let bytes = result.bundle.encode()?;
            let key = pass_key.insert(self.format_verdict_key(&result.bundle, &bytes));
            self.context.coordinator.save_bundle(key, bytes, None).await?;
        }
        let verdict = self.finalize_verdict(result, None).await?;
        Ok(Some(Verdict { bundle_key: pass_key.or(verdict.bundle_key), ..verdict }))
    }

    /// A diagnosis reports its own results, so its job ends as a pass without events.
    async fn execute_diagnosis(&self, spec: &CampaignSpec, id: DiagnosisId) -> Result<Option<Verdict>, Interruption> {
        let handler = self.context.diagnosis_handler.get().cloned();
        let handler = handler.ok_or_else(|| CampaignError::InvalidInput("this worker runs no diagnosis".into()))?;
        let (build, _) = self.acquire_resources().await?;
        let (run_timeout, cancellation) = (RunTimeout::new(self.run_timeout.get_duration()), self.cancellation.clone());
        let (start_time, shared_timeout) = (Instant::now(), run_timeout.clone());
        let mut diagnosis = pin!(self.with_executable(&build, move |executable, _| {
            handler(id, &executable.clone().with_run_timeout(shared_timeout), &cancellation)
        }));
        let Some(result) = self.cancellation.run_until_cancelled(&mut diagnosis).await else {
            // This ends the replays that are in progress.
            run_timeout.set_duration(Duration::ZERO);
            return diagnosis.await.map(|_| None).map_err(Interruption::from);
        };
        result??;
        let (run_spec, execution) = (spec.to_run_spec(0), create_empty_pass(start_time));
        let result = SeedExecution::new(spec.build_id, None, run_spec, execution, &self.worker_name);
        self.finalize_verdict(result.map_err(Interruption::UsageError)?, None).await.map(Some)
    }

    /// Returns the spec, once the build is there too.
    async fn wait_for_build(&self) -> Result<&CampaignSpec, Interruption> {
        let mut fetch = pin!(async {
            let spec = self.result_set.spec.get_or_try_init(|| self.fetch_spec()).await?;
            self.fetch_run_image().await?;
            Ok(spec)
        });
        let send_event = |event| _ = self.context.build_event_sender.send((self.task.id, event));
        if let Ok(result) = tokio::time::timeout(MIN_BUILD_WAIT, &mut fetch).await {
            return result;
        }
        let result = match tokio::time::timeout(MAX_BUILD_WAIT, &mut fetch).await {
            Ok(result) => result,
            Err(_) => {
                send_event(BuildEvent::Stalled);
                fetch.await
            }
        };
        send_event(BuildEvent::Fetched);
        result
    }

    async fn fetch_spec(&self) -> Result<CampaignSpec, CampaignError> {
        let (id, spec_digest) = (self.task.id.lease_id.result_set_id, &self.task.lease.options.spec_digest);
        let spec = self.context.coordinator.fetch_spec(id).await?;
        if spec.compute_digest() != *spec_digest {
            let message = format!("spec {} does not have the digest of its lease, {spec_digest}", id.0);
            return Err(CampaignError::InconsistentLedger(message));
        }
        Ok(spec)
    }

    /// Returns a file that suffices for runs. A runner command, such as valgrind, can need its symbols.
    async fn fetch_run_image(&self) -> Result<Arc<VerifiedBuild>, CampaignError> {
        let (coordinator, build_id) = (&self.context.coordinator, self.task.lease.options.build_id);
        match self.context.options.runner {
            Some(_) => coordinator.fetch_build(build_id).await,
            None => coordinator.fetch_run_image(build_id).await,
        }
    }

    /// Returns the whole build, and the cores of one run.
    async fn acquire_resources(&self) -> Result<(Arc<VerifiedBuild>, SemaphorePermit<'_>), Interruption> {
        let fetch = async { Ok(self.context.coordinator.fetch_build(self.task.lease.options.build_id).await?) };
        Ok((self.run_until_cancelled(fetch).await?, self.acquire_cores().await?))
    }

    /// Returns the run image, and the cores of one run unless its chain has them.
    async fn acquire_run_image(&self) -> Result<(Arc<VerifiedBuild>, Option<SemaphorePermit<'_>>), Interruption> {
        let build = self.run_until_cancelled(async { Ok(self.fetch_run_image().await?) }).await?;
        Ok((build, if self.chain.is_none() { Some(self.acquire_cores().await?) } else { None }))
    }

    async fn acquire_cores(&self) -> Result<SemaphorePermit<'_>, Interruption> {
        let core_count = self.task.lease.options.shard_count.min(self.context.options.job_count.get() as u32);
        let permit = self.context.execution_permits.acquire_many(core_count);
        self.run_until_cancelled(async { Ok(permit.await.expect("the semaphore is never closed")) }).await
    }

    /// Executes the seed once, as the successor of `repeated`, and compares its trace with those of known hangs.
    async fn execute_task(
        &self,
        spec: &CampaignSpec,
        repeated: Option<&Execution>,
    ) -> Result<(Execution, SeedExecution), Interruption> {
        let mut earlier =
            repeated.map(|execution| EarlierExecution { outcome: execution.outcome.clone(), bundle: None });
        if let Some((earlier, execution)) =
            earlier.as_mut().zip(repeated).filter(|(_, execution)| execution.is_failure())
        {
            earlier.bundle = self.run_until_cancelled(async { Ok(self.load_bundle(spec, execution).await?) }).await?;
        }
        let run_spec = spec.to_run_spec(self.task.id.seed);
        let mut request = create_seed_request(run_spec, self.task.lease.options.hang_timeout, earlier.as_ref());
        // Such a pass decides its seed at once. Its excerpt is most of what the run writes and this process parses.
        request.capture.omits_pass_excerpt = repeated.is_none()
            && self.task.get_requirement() == Requirement::ConfirmFailure
            && (spec.shard_count.is_one() || !self.is_compared_with_one_shard())
            && !self.context.coordinator.saves_passes();
        if let [first] = self.task.get_executions()
            && !first.is_failure()
            && spec.shard_count.is_one()
            && !self.context.coordinator.saves_passes()
        {
            request.capture.expected_pass_hash = Some(first.outcome.trace_hash);
        }
        let is_replay = !spec.is_original_input(self.task.id.seed, &request.spec);
        let (build, permit) = self.acquire_run_image().await?;
        let result = match self.execute_seed(&request, &build).await {
            // The build was damaged after the fetch. Failing all attempts that hold it would quarantine the worker.
            Err(Interruption::Campaign(_)) => self.execute_seed(&request, &*self.fetch_run_image().await?).await?,
            result => result?,
        };
        drop(permit);
        let current =
            SeedExecution::new(spec.build_id, spec.description.clone(), request.spec, result, &self.worker_name);
        let current = current.map_err(|message| match is_replay {
            true => ReplayError::Rejected(message).into(),
            false => Interruption::UsageError(message),
        })?;
        let mut execution = self.add_execution(&current.outcome, repeated.filter(|_| is_replay), Vec::new());
        for other in self.task.get_executions() {
            if compare_outcomes(&other.outcome, &current.outcome) == Comparison::PossiblyTruncated {
                let earlier =
                    EarlierExecution { outcome: other.outcome.clone(), bundle: self.load_bundle(spec, other).await? };
                execution.prefix_checks.extend(check_hang_prefix(
                    earlier,
                    &current,
                    repeated.map(|other| &other.outcome),
                ));
                self.lock_new_executions()[0].prefix_checks.clone_from(&execution.prefix_checks);
            }
        }
        Ok((execution, current))
    }

    fn add_execution(
        &self,
        outcome: &Outcome,
        replayed: Option<&Execution>,
        prefix_checks: Vec<PrefixCheck>,
    ) -> Execution {
        let mut executions = self.lock_new_executions();
        let generation = (self.task.get_executions().len() + executions.len()) as u32;
        let replayed_machine = replayed.map(|execution| execution.get_schedule_machine().to_owned());
        let execution = Execution { generation, prefix_checks, replayed_machine, ..Execution::new(outcome.clone()) };
        executions.push(execution.clone());
        execution
    }

    /// Saves the `bundle` of the last new execution. A farm records a failure at once, since its report may never arrive.
    async fn save_last_execution(&self, bundle: &Bundle, is_failure: bool) -> Result<(), Interruption> {
        let origin = self
            .lock_new_executions()
            .last()
            .filter(|_| is_failure)
            .map(|execution| FailureOrigin::new(self.task.id, execution));
        // Nearly every such failure becomes the verdict, with this bundle.
        let is_first_failure = self.task.get_executions().is_empty()
            && bundle.summary.get_failure().is_some_and(|failure| failure.kind != FailureKind::Hang);
        let bytes = bundle.encode()?;
        let key = match C::SAVES_FAILURES_ONCE && is_first_failure {
            true => self.format_verdict_key(bundle, &bytes),
            false => format_provisional_key(self.task.id),
        };
        self.context.coordinator.save_bundle(&key, bytes, origin).await?;
        self.lock_new_executions().last_mut().expect("an execution has ended").bundle_key = Some(key);
        Ok(())
    }

    fn format_verdict_key(&self, bundle: &Bundle, bytes: &[u8]) -> String {
        let prefix = self.context.coordinator.format_failure_prefix(self.task.id.lease_id.result_set_id);
        format_failure_key(&prefix, &bundle.spec.test, self.task.id.seed, bytes)
    }

    /// Returns the bundle of an earlier execution, or `None` if that is missing or corrupt.
    async fn load_bundle(&self, spec: &CampaignSpec, execution: &Execution) -> Result<Option<Bundle>, CampaignError> {
        let Some(key) = &execution.bundle_key else {
            return Ok(self.context.bundle_cache.find_bundle(|bundle| {
                (bundle.summary.trace_hash, bundle.build_id) == (execution.outcome.trace_hash, spec.build_id)
                    && !execution.is_failure()
                    && spec.is_original_input(self.task.id.seed, &bundle.spec)
            }));
        };
        if let Some((_, bundle)) = self.lock_loaded_bundles().iter().find(|(other_key, _)| other_key == key) {
            return Ok(Some(bundle.clone()));
        }
        let bundle = self.context.coordinator.load_bundle(key).await?.and_then(|bytes| Bundle::decode(&bytes).ok());
        self.lock_loaded_bundles().extend(bundle.clone().map(|bundle| (key.clone(), bundle)));
        Ok(bundle)
    }

    /// Returns the outcome with its statistics and the bundle of `execution`, which can be `current`.
    async fn restore_execution(
        &self,
        spec: &CampaignSpec,
        execution: &Execution,
        current: Option<&SeedExecution>,
    ) -> Result<Option<SeedExecution>, Interruption> {
        if self.lock_new_executions().contains(execution) {
            return Ok(current.cloned());
        }
        let Some(bundle) = self.load_bundle(spec, execution).await? else { return Ok(None) };
        let Outcome { worker, wall_seconds, missing_guard_layers, failure, .. } = execution.outcome.clone();
        let outcome = Outcome::from_summary(&bundle.summary, Duration::ZERO, &worker).ok();
        Ok(outcome.map(|outcome| SeedExecution {
            outcome: Outcome { wall_seconds, missing_guard_layers, failure, ..outcome },
            bundle,
        }))
    }

    /// Turns a verdict or a mismatch into the result of [`Self::find_verdict`]. Returns `None` if it has no bundle for that.
    async fn apply_resolution(
        &self,
        spec: &CampaignSpec,
        resolution: Resolution<'_>,
        current: Option<&SeedExecution>,
    ) -> Result<Option<Option<Verdict>>, Interruption> {
        match resolution {
            Resolution::Execute(_) => Ok(None),
            Resolution::Mismatch(pair) => Ok(self.report_mismatch(spec, pair, current).await?.map(Some)),
            Resolution::Verdict { execution, confirmation } => {
                self.report_result(spec, execution, confirmation, current).await
            }
        }
    }

    async fn report_result(
        &self,
        spec: &CampaignSpec,
        execution: &Execution,
        confirmation: Option<&Execution>,
        current: Option<&SeedExecution>,
    ) -> Result<Option<Option<Verdict>>, Interruption> {
        let (mut result, mut confirmed_specs) = (None::<SeedExecution>, Vec::new());
        // The verdict keeps the original input, and the statistics of its generated faults, instead of a replay's.
        for candidate in [Some(execution), confirmation].into_iter().flatten() {
            if result.as_ref().is_none_or(|result| !spec.is_original_input(self.task.id.seed, &result.bundle.spec))
                && let Some(restored) = self.restore_execution(spec, candidate, current).await?
            {
                confirmed_specs.push(restored.bundle.spec.clone());
                result = Some(restored);
            }
        }
        let Some(SeedExecution { outcome, mut bundle }) = result else { return Ok(None) };
        bundle.summary.trace.requested_checkpoint = None;
        if confirmation.is_some()
            && needs_replay(&bundle, &confirmed_specs)
            && let Some(replay) = self.replay_failure(bundle.clone()).await?
        {
            let prefix_check = PrefixCheck { other_hash: outcome.trace_hash, is_prefix: false };
            self.add_execution(&replay.outcome, Some(execution), vec![prefix_check]);
            return self.save_last_execution(&replay.bundle, true).await.map(|()| Some(None));
        }
        let Outcome { worker, wall_seconds, missing_guard_layers, shard_profile, .. } = execution.outcome.clone();
        let shard_profile = shard_profile.or_else(|| current?.outcome.shard_profile.clone());
        let outcome = Outcome { worker, wall_seconds, missing_guard_layers, shard_profile, ..outcome };
        let result = SeedExecution { outcome, bundle };
        let result = self.compare_with_one_shard(result).await?;
        let compared_worker = confirmation.map(|other| other.outcome.worker.clone());
        Ok(Some(Some(self.finalize_verdict(result, compared_worker).await?)))
    }

    /// Gives the verdict `nondeterminism` to two executions that the ledger has recorded.
    async fn report_mismatch(
        &self,
        spec: &CampaignSpec,
        pair: [&Execution; 2],
        current: Option<&SeedExecution>,
    ) -> Result<Option<Verdict>, Interruption> {
        let restored = [
            self.restore_execution(spec, pair[0], current).await?,
            self.restore_execution(spec, pair[1], current).await?,
        ];
        // The bundle of any execution stands in for a lost one, without its events.
        let Some(template) = restored.iter().flatten().chain(current).next().map(|other| other.bundle.clone()) else {
            return Ok(None);
        };
        let mut restored = restored.into_iter();
        let executions = pair.map(|execution| {
            let reconstruct =
                || EarlierExecution { outcome: execution.outcome.clone(), bundle: None }.into_execution(&template);
            restored.next().flatten().unwrap_or_else(reconstruct)
        });
        let SeedExecution { outcome, bundle } = merge_mismatch(executions);
        let bundle = self.run_until_cancelled(self.capture_divergence(bundle)).await?;
        self.finalize_verdict(SeedExecution { outcome, bundle }, Some(pair[1].outcome.worker.clone())).await.map(Some)
    }

    /// Fails unless `build` is intact.
    async fn create_executable(&self, build: &VerifiedBuild) -> Result<Executable, CampaignError> {
        let (key, lease) = ((build.id(), build.verify_digest().await?), &self.task.lease);
        // Each further execution of a seed is a new process, so a comparison covers the random addresses and the fork.
        let is_forked = self.task.get_executions().is_empty()
            && !lease.is_duplicate
            && lease.mean_run_time.is_some_and(|time| time < MAX_FORKED_RUN_TIME);
        let mut locations = self.result_set.locations.clone();
        if build.accepts_image().await {
            let (context, runtime, build_id) = (self.context.clone(), tokio::runtime::Handle::current(), build.id());
            locations = locations.with_image_replacement(move || {
                // A task ends with the runtime, whose shutdown waits for this thread.
                let (context, (sender, receiver)) = (context.clone(), std::sync::mpsc::channel());
                runtime.spawn(async move { sender.send(context.coordinator.fetch_build(build_id).await.map(drop)) });
                receiver.recv().map_err(io::Error::other)?.map_err(|error| io::Error::other(format_error(&error)))
            });
        }
        Ok(Executable::new(build.path())
            .with_fork_servers(is_forked.then(|| self.context.lock_fork_servers().entry(key).or_default().clone()))
            .with_runner(self.context.options.runner.clone())
            .with_run_timeout(self.run_timeout.clone())
            .with_location_cache(locations))
    }

    /// Calls the blocking `operation`, and discards its result unless `build` is intact before and after it.
    async fn with_executable<T: Send + 'static>(
        &self,
        build: &VerifiedBuild,
        operation: impl FnOnce(&Executable, &Cancellation) -> T + Send + 'static,
    ) -> Result<T, CampaignError> {
        let executable = self.create_executable(build).await?;
        let cancellation = Cancellation::new();
        let guard = ExecutionGuard(cancellation.clone());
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

    async fn execute_seed(
        &self,
        request: &RunRequest,
        build: &VerifiedBuild,
    ) -> Result<relaysim_runner::Execution, Interruption> {
        let execution = async {
            let request = request.clone();
            let Some(chain) = &self.chain else {
                let execute =
                    move |executable: &Executable, cancellation: &_| executable.execute_seed(&request, cancellation);
                return Ok(self.with_executable(build, execute).await??);
            };
            // This task keeps a reference, so that it and not the chain's thread frees the run.
            let run = Arc::new(PreparedRun::new(self.create_executable(build).await?, request)?);
            let shared_run = run.clone();
            let result =
                chain.execute_run(&self.cancellation, move |cancellation| shared_run.execute_seed(cancellation)).await;
            build.verify_digest().await?;
            Ok(result?.decode_summary()?)
        };
        self.context.coordinator.intercept_execution(request, execution).await
    }

    /// Returns the replay of `bundle` if that differs from it.
    async fn replay_failure(&self, bundle: Bundle) -> Result<Option<SeedExecution>, Interruption> {
        let (build, _permit) = self.acquire_resources().await?;
        let (hang_timeout, worker_name) = (self.task.lease.options.hang_timeout, self.worker_name.clone());
        let replay = self.with_executable(&build, move |executable, cancellation| {
            replay_failure(executable, &bundle, hang_timeout, &worker_name, cancellation)
        });
        Ok(replay.await??)
    }

    /// Whether the seed also runs on one shard, if its campaign has several.
    fn is_compared_with_one_shard(&self) -> bool {
        let (lease, seed) = (&self.task.lease, self.task.id.seed);
        let is_compared = |rate| is_compared_with_one_shard(rate, seed, lease.first_seeds.contains(&seed));
        lease.options.verification_rate.is_some_and(is_compared)
    }

    async fn compare_with_one_shard(&self, mut execution: SeedExecution) -> Result<SeedExecution, Interruption> {
        if execution.bundle.spec.shard_count.is_one() || !self.is_compared_with_one_shard() {
            return Ok(execution);
        }
        let lease = &self.task.lease;
        let ((build, _permit), hang_timeout) = (self.acquire_resources().await?, lease.options.hang_timeout);
        let comparison = self.with_executable(&build, move |executable, cancellation| {
            compare_with_one_shard(executable, &mut execution, hang_timeout, cancellation).map(|()| execution)
        });
        let mut execution = comparison.await??;
        if execution.bundle.divergent_summary.is_some() {
            // The scheduler recognizes this mismatch by the field, also if the hashes are equal.
            execution.outcome.one_shard_hash.get_or_insert(execution.outcome.trace_hash);
        }
        Ok(execution)
    }

    /// Tries to find the first differing event of the two executions in `bundle`.
    async fn capture_divergence(&self, mut bundle: Bundle) -> Result<Bundle, Interruption> {
        if !C::HAS_EXECUTABLE_BUILDS {
            return Ok(bundle);
        }
        let (build, _permit) = self.acquire_resources().await?;
        let hang_timeout = self.task.lease.options.hang_timeout;
        let capture = self.with_executable(&build, move |executable, cancellation| {
            capture_bundle_divergence(executable, &mut bundle, hang_timeout, cancellation);
            bundle
        });
        Ok(capture.await?)
    }

    /// For a failure, returns only after `bundle` is durable.
    async fn finalize_verdict(
        &self,
        SeedExecution { outcome, bundle }: SeedExecution,
        compared_worker: Option<String>,
    ) -> Result<Verdict, Interruption> {
        let sum_seconds =
            |executions: &[Execution]| executions.iter().map(|execution| execution.outcome.wall_seconds).sum::<f64>();
        let total_wall_seconds = sum_seconds(self.task.get_executions()) + sum_seconds(&self.lock_new_executions());
        let (seed, coordinator) = (self.task.id.seed, &self.context.coordinator);
        let mut verdict = Verdict { seed, outcome, compared_worker, total_wall_seconds, bundle_key: None };
        if verdict.outcome.failure.is_some() {
            let is_equal = |(key, other): &&(String, Bundle)| key.starts_with("failures/") && *other == bundle;
            verdict.bundle_key = self.lock_loaded_bundles().iter().find(is_equal).map(|(key, _)| key.clone());
            if verdict.bundle_key.is_none() {
                let bytes = bundle.encode()?;
                let key = verdict.bundle_key.insert(self.format_verdict_key(&bundle, &bytes));
                coordinator.save_bundle(key, bytes, None).await?;
            }
        } else if coordinator.saves_passes() {
            let key = format_pass_key(&bundle.spec.test, seed, &self.task.lease.options.spec_digest);
            coordinator.save_bundle(&key, bundle.encode()?, None).await?;
        }
        Ok(verdict)
    }
}
