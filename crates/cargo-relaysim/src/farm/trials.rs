//! Runs the trials of an analysis on a farm's workers.

use super::connection::create_client;
use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandError, CommandResult};
use crate::run::FIRST_CONTACT_TIMEOUT;
use relaysim_campaign::{CampaignError, CampaignSpec, TrialRequest, format_error};
use relaysim_debug::{DebugError, TrialExecutor, TrialList};
use relaysim_farm::{FarmClient, TrialResults, Url};
use relaysim_format::{BuildId, Bundle};
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;

/// Without a cancellation, the remaining trials only cost the workers' time.
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(2);

pub struct FarmTrialExecutor {
    client: FarmClient,
    build_path: PathBuf,
    priority: NonZeroU32,
    shutdown: CancellationToken,
    runtime: Runtime,
}

impl FarmTrialExecutor {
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
        Ok(Self { client, build_path: build_path.into(), priority, shutdown, runtime })
    }

    async fn submit_trials(&self, list: TrialList<'_>) -> Result<TrialResults, CampaignError> {
        let Bundle { build_id, description, spec, .. } = list.original;
        let spec = CampaignSpec {
            parameters: spec.parameters.clone(),
            shard_count: spec.shard_count,
            description: description.clone(),
            ..CampaignSpec::new(*build_id, spec.test.clone())
        };
        let request = TrialRequest::new(spec, list.trials, list.hang_timeout, self.priority);
        loop {
            match self.client.submit_trials(&request).await {
                // `farm prune` has deleted the build.
                Err(error) if error.is_not_found() => self.client.upload_build(*build_id, &self.build_path).await?,
                result => return result,
            };
        }
    }

    /// Visits the results in the order of their trials, so that the choice does not depend on the workers' speeds.
    async fn select_failure(
        &self,
        results: &mut TrialResults,
        is_selected: &(dyn Fn(Option<&Bundle>) -> bool + Sync),
    ) -> Result<Option<(usize, Bundle)>, CampaignError> {
        let (mut pending_results, mut index) = (BTreeMap::new(), 0);
        while let Some(page) = results.receive_results().await? {
            pending_results.extend(page.into_iter().map(|result| (result.index, result)));
            while let Some(result) = pending_results.remove(&index) {
                let bundle = results.load_bundle(&result).await?;
                if is_selected(bundle.as_ref()) && bundle.is_some() {
                    return Ok(bundle.map(|bundle| (index, bundle)));
                }
                index += 1;
            }
        }
        Ok(None)
    }
}

impl TrialExecutor for FarmTrialExecutor {
    fn find_first_failure(
        &self,
        list: TrialList<'_>,
        is_selected: &(dyn Fn(Option<&Bundle>) -> bool + Sync),
    ) -> Result<Option<(usize, Bundle)>, DebugError> {
        let timeout =
            list.deadline.map_or(Duration::MAX, |deadline| deadline.saturating_duration_since(Instant::now()));
        self.runtime.block_on(async {
            let mut results = None;
            let search =
                async { self.select_failure(results.insert(self.submit_trials(list).await?), is_selected).await };
            let result = self.shutdown.run_until_cancelled(tokio::time::timeout(timeout, search)).await;
            if let Some(results) = results {
                let _ = tokio::time::timeout(CANCELLATION_TIMEOUT, results.cancel_trials()).await;
            }
            let result = result.ok_or_else(|| DebugError::Farm("a signal has cancelled them".into()))?;
            result.unwrap_or(Ok(None)).map_err(|error| DebugError::Farm(format_error(&error)))
        })
    }
}
