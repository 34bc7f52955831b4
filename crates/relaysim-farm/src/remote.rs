//! A worker's access to a farm over HTTP.

use crate::protocol::{Coordinator, ExchangeRequest, ExchangeResponse};
use crate::{CampaignId, CampaignSpec, FarmClient, FarmError};
use relaysim_format::BuildId;
use std::collections::VecDeque;
use std::path::PathBuf;
use tokio::sync::Mutex;

const MAX_CACHED_BUILD_COUNT: usize = 16;

/// The [`Coordinator`] of a farm's worker.
pub struct RemoteCoordinator {
    client: FarmClient,
    cache_directory: PathBuf,
    /// The verified builds, least recently used first. The lock makes concurrent attempts share a download.
    cached_builds: Mutex<VecDeque<PathBuf>>,
}

impl RemoteCoordinator {
    /// Keeps the most recently used builds in `cache_directory`, which no other process may use.
    pub fn new(client: FarmClient, cache_directory: PathBuf) -> Self {
        client.select_random_coordinator();
        Self { client, cache_directory, cached_builds: Mutex::default() }
    }
}

impl Coordinator for RemoteCoordinator {
    async fn exchange_leases(&self, request: ExchangeRequest) -> Result<ExchangeResponse, FarmError> {
        self.client.exchange_leases(&request).await
    }

    async fn fetch_spec(&self, campaign_id: CampaignId) -> Result<CampaignSpec, FarmError> {
        self.client.read_spec(campaign_id).await
    }

    async fn fetch_build(&self, build_id: BuildId) -> Result<PathBuf, FarmError> {
        let path = relaysim_runner::get_build_path(&self.cache_directory, build_id);
        let mut cached_builds = self.cached_builds.lock().await;
        if !cached_builds.contains(&path) || !path.exists() {
            let client = self.client.clone().with_retry_timeout(FarmClient::OBJECT_RETRY_TIMEOUT);
            client.download_build(build_id, &self.cache_directory).await?;
        }
        cached_builds.retain(|cached_path| *cached_path != path);
        cached_builds.push_back(path.clone());
        if cached_builds.len() > MAX_CACHED_BUILD_COUNT
            && let Some(evicted_path) = cached_builds.pop_front()
            && let Err(error) = std::fs::remove_file(&evicted_path)
        {
            tracing::warn!("cannot delete {}: {error}", evicted_path.display());
        }
        Ok(path)
    }

    fn format_failure_prefix(&self, campaign_id: CampaignId) -> String {
        crate::store::format_failure_prefix(campaign_id)
    }

    async fn save_bundle(&self, key: &str, bytes: Vec<u8>) -> Result<(), FarmError> {
        self.client.save_bundle(key, bytes.into()).await
    }

    async fn load_bundle(&self, key: &str) -> Result<Option<Vec<u8>>, FarmError> {
        match self.client.load_bundle(key).await {
            Err(error) if error.is_not_found() => Ok(None),
            result => result.map(Some),
        }
    }
}
