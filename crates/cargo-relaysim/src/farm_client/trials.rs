//! Runs the trials of an analysis on a farm's workers.

use super::connection::FIRST_CONTACT_TIMEOUT;
use super::connection::create_client;
use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandError, CommandResult};
use relaysim_campaign::{CampaignError, CampaignSpec, TrialRequest, format_error};
use relaysim_debug::{BundleLoader, DebugError, ResultHandler, TrialExecutor, TrialList, TrialResult, TrialTarget};
use relaysim_farm::{FarmClient, TrialResults, Url};
use relaysim_format::{BuildId, Bundle, Verdict};
use relaysim_runner::{AttemptError, Cancellation};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant};
use tokio::runtime::{Handle, Runtime};
use tokio_util::sync::CancellationToken;

/// Without a cancellation, the remaining trials only cost the workers' time.
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(2);
/// Without a count of the workers, a search only has another width.
const WORKER_LIST_TIMEOUT: Duration = Duration::from_secs(2);

/// Its methods block, so they cannot be called from a task.
pub struct FarmTrialExecutor {
    client: FarmClient,
    priority: NonZeroU32,
    max_job_count: NonZeroUsize,
    shutdown: CancellationToken,
    runtime: Handle,
    /// What a command supplies itself: the file of the build, and the owner of `runtime`.
    command_resources: Option<(PathBuf, Runtime)>,
}

impl FarmTrialExecutor {
    /// Returns an executor for builds that the farm has. `shutdown` ends its calls with an error.
    pub fn new(client: FarmClient, runtime: Handle, shutdown: CancellationToken, priority: NonZeroU32) -> Self {
        Self { client, priority, max_job_count: NonZeroUsize::MAX, shutdown, runtime, command_resources: None }
    }

    /// Uploads the build at `build_path` unless the farm has it.
    pub fn connect(urls: &[Url], build_id: BuildId, build_path: &Path, priority: NonZeroU32) -> CommandResult<Self> {
        let (client, runtime) = (create_client(urls)?, Runtime::new().map_err(CommandError::from_infrastructure)?);
        let shutdown = runtime.block_on(async {
            let workers = client.clone().with_retry_timeout(FIRST_CONTACT_TIMEOUT).list_workers().await?;
            if !workers.iter().any(|worker| worker.is_live) {
                print_diagnostic!("The farm has no live worker; trials will run when one connects");
            }
            client.upload_build(build_id, build_path).await?;
            crate::shutdown::listen_for_shutdown().map_err(CommandError::from_infrastructure)
        })?;
        let executor = Self::new(client, runtime.handle().clone(), shutdown, priority);
        Ok(Self { command_resources: Some((build_path.into(), runtime)), ..executor })
    }

    /// Makes searches plan for at most `max_job_count` concurrent trials, instead of one per core of the farm.
    pub fn with_max_job_count(self, max_job_count: NonZeroUsize) -> Self {
        Self { max_job_count, ..self }
    }

    /// Returns `None` if `cancellation` is set first.
    fn wait_for<T>(
        &self,
        cancellation: &Cancellation,
        operation: impl Future<Output = Result<T, CampaignError>>,
    ) -> Result<Option<T>, DebugError> {
        let mut operation = pin!(self.shutdown.run_until_cancelled(operation));
        while !cancellation.is_cancelled() {
            let poll = async { tokio::time::timeout(TrialList::POLL_INTERVAL, &mut operation).await };
            if let Ok(result) = self.runtime.block_on(poll) {
                let result = result.ok_or_else(|| DebugError::Farm("a signal has cancelled them".into()))?;
                return result.map(Some).map_err(|error| convert_error(&error));
            }
        }
        Ok(None)
    }

    async fn submit_trials(&self, list: TrialList<'_>) -> Result<TrialResults, CampaignError> {
        let TrialTarget { build_id, description, spec, hang_timeout } = list.target;
        let spec = CampaignSpec {
            parameters: spec.parameters.clone(),
            shard_count: spec.shard_count,
            description: description.clone(),
            ..CampaignSpec::new(*build_id, spec.test.clone())
        };
        let request = TrialRequest::new(spec, list.trials, *hang_timeout, self.priority);
        loop {
            match (self.client.submit_trials(&request).await, &self.command_resources) {
                // `farm prune` has deleted the build.
                (Err(error), Some((path, _))) if error.is_not_found() => {
                    self.client.upload_build(*build_id, path).await?
                }
                (result, _) => return result,
            };
        }
    }

    fn create_loader(&self, key: String) -> BundleLoader<'_> {
        Box::new(move || {
            let bytes = self
                .wait_for(&Cancellation::new(), self.client.load_bundle(&key))?
                .expect("the download is never cancelled");
            Bundle::decode(&bytes).map_err(|error| DebugError::Farm(format!("{key} is damaged: {error}")))
        })
    }

    fn visit_results<'a>(
        &'a self,
        results: &mut TrialResults,
        cancellation: &Cancellation,
        on_result: &mut ResultHandler<'a, '_>,
    ) -> Result<(), DebugError> {
        while let Some(Some(page)) = self.wait_for(cancellation, results.receive_results())? {
            for Verdict { seed, outcome, bundle_key, .. } in page {
                // A worker reports a cutoff or a rejected input as a pass without events.
                let outcome = (outcome.failure.is_some() || outcome.counters.event_count > 0).then_some(outcome);
                let load_bundle = bundle_key.map(|key| self.create_loader(key));
                if on_result(TrialResult { index: seed as usize, outcome, load_bundle })?.is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

/// A worker reports its error as text. An analysis has a fallback for a build without branches, so it needs that error's type.
fn convert_error(error: &CampaignError) -> DebugError {
    let message = format_error(error);
    if message.ends_with(&AttemptError::UnsupportedBranch.to_string()) {
        return AttemptError::UnsupportedBranch.into();
    }
    DebugError::Farm(message)
}

impl TrialExecutor for FarmTrialExecutor {
    fn count_jobs(&self) -> NonZeroUsize {
        let workers = self.wait_for(
            &Cancellation::new().with_deadline(Some(Instant::now() + WORKER_LIST_TIMEOUT)),
            self.client.list_workers(),
        );
        let live_workers = workers.ok().flatten().into_iter().flatten().filter(|worker| worker.is_live);
        let core_count = live_workers.map(|worker| worker.core_count as usize).sum();
        NonZeroUsize::new(core_count).unwrap_or(NonZeroUsize::MIN).min(self.max_job_count)
    }

    fn streams_results(&self) -> bool {
        true
    }

    fn run_trials<'a>(&'a self, list: TrialList<'_>, on_result: &mut ResultHandler<'a, '_>) -> Result<(), DebugError> {
        if list.trials.is_empty() {
            return Ok(());
        }
        let Some(mut results) = self.wait_for(list.cancellation, self.submit_trials(list))? else { return Ok(()) };
        let result = self.visit_results(&mut results, list.cancellation, on_result);
        let _ =
            self.runtime.block_on(async { tokio::time::timeout(CANCELLATION_TIMEOUT, results.cancel_trials()).await });
        result
    }
}
