//! A worker's access to a farm over HTTP.

use crate::FarmClient;
use crate::build_archive::BuildForm;
use crate::build_cache::BuildCache;
use relaysim_campaign::protocol::{Coordinator, ExchangeRequest, ExchangeResponse, FailureOrigin};
use relaysim_campaign::{CampaignError, CampaignSpec, EncodedTrial, ResultSetId, VerifiedBuild};
use relaysim_format::BuildId;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// The [`Coordinator`] of a farm's worker.
pub struct RemoteCoordinator {
    client: FarmClient,
    build_cache: BuildCache,
    /// That of the last response.
    lease_duration_ms: AtomicU64,
}

impl RemoteCoordinator {
    /// Keeps the most recently used builds in a new directory in `temporary_directory`.
    pub fn new(client: FarmClient, temporary_directory: &Path) -> std::io::Result<Self> {
        client.select_random_coordinator();
        Ok(Self { client, build_cache: BuildCache::new(temporary_directory)?, lease_duration_ms: u64::MAX.into() })
    }
}

impl Coordinator for RemoteCoordinator {
    async fn exchange_leases(&self, request: ExchangeRequest) -> Result<ExchangeResponse, CampaignError> {
        // After an outage a lease can have as little as a sixth of its duration left.
        let max_retry_delay = Duration::from_millis(self.lease_duration_ms.load(Ordering::Relaxed) / 15);
        let response = self.client.clone().with_max_retry_delay(max_retry_delay).exchange_leases(&request).await?;
        self.lease_duration_ms.store(response.lease_duration.as_millis() as u64, Ordering::Relaxed);
        Ok(response)
    }

    async fn fetch_spec(&self, result_set_id: ResultSetId) -> Result<CampaignSpec, CampaignError> {
        self.client.read_spec(result_set_id).await
    }

    async fn fetch_trial(&self, spec_digest: &str, index: u64) -> Result<EncodedTrial, CampaignError> {
        self.client.read_trial(spec_digest, index).await
    }

    async fn fetch_build(&self, build_id: BuildId) -> Result<Arc<VerifiedBuild>, CampaignError> {
        self.build_cache.fetch_build(&self.client, build_id, BuildForm::Whole).await
    }

    async fn fetch_run_image(&self, build_id: BuildId) -> Result<Arc<VerifiedBuild>, CampaignError> {
        self.build_cache.fetch_build(&self.client, build_id, BuildForm::RunImage).await
    }

    fn list_cached_builds(&self) -> BTreeSet<BuildId> {
        self.build_cache.list_builds()
    }

    fn format_failure_prefix(&self, result_set_id: ResultSetId) -> String {
        relaysim_campaign::store::format_failure_prefix(result_set_id)
    }

    async fn save_bundle(&self, key: &str, bytes: Vec<u8>, origin: Option<FailureOrigin>) -> Result<(), CampaignError> {
        self.client.save_bundle(key, bytes.into(), origin).await
    }

    async fn load_bundle(&self, key: &str) -> Result<Option<Vec<u8>>, CampaignError> {
        match self.client.load_bundle(key).await {
            Err(error) if error.is_not_found() || matches!(error, CampaignError::DamagedObject(_)) => Ok(None),
            result => result.map(Some),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::http::StatusCode;
    use axum::routing::{get, post};

    async fn connect_to_mock(router: axum::Router, version: &'static str) -> (RemoteCoordinator, tempfile::TempDir) {
        let add_header = move |response: axum::response::Response| async move {
            ([(crate::api::COORDINATOR_HEADER, version)], response)
        };
        let router = router.layer(axum::middleware::map_response(add_header));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
        let directory = tempfile::tempdir().unwrap();
        let client =
            FarmClient::new(vec![url.parse().unwrap()], crate::Token::generate_random(), &Default::default()).unwrap();
        (RemoteCoordinator::new(client, directory.path()).unwrap(), directory)
    }

    #[tokio::test]
    async fn coordinator_of_another_release_gets_no_exchange() {
        let router = axum::Router::new().route("/health", get("ok\n"));
        let (coordinator, _directory) = connect_to_mock(router, "0.1.0").await;
        let message = coordinator.exchange_leases(ExchangeRequest::default()).await.unwrap_err().to_string();
        assert!(message.contains("has relaysim \"0.1.0\""), "{message}");
    }

    #[tokio::test]
    async fn first_contact_with_a_paused_coordinator_has_the_timeout_of_an_exchange() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let client =
            FarmClient::new(vec![url.parse().unwrap()], crate::Token::generate_random(), &Default::default()).unwrap();
        let result = client.with_retry_timeout(Duration::ZERO).exchange_leases(&ExchangeRequest::default()).await;
        let message = result.unwrap_err().to_string();
        assert!(message.contains("timed out"), "{message}");
    }

    /// With the delays for the default lease duration, 40 retries take at least 50 s.
    #[tokio::test]
    async fn retry_delay_follows_a_short_lease_duration() {
        static REQUEST_COUNT: AtomicU64 = AtomicU64::new(0);
        let exchange_leases = async || match REQUEST_COUNT.fetch_add(1, Ordering::Relaxed) {
            1..=40 => Err(StatusCode::SERVICE_UNAVAILABLE),
            _ => Ok(axum::Json(ExchangeResponse { lease_duration: Duration::from_secs(1), ..Default::default() })),
        };
        let router = axum::Router::new().route("/health", get("ok\n")).route("/api/exchange", post(exchange_leases));
        let (coordinator, _directory) = connect_to_mock(router, env!("CARGO_PKG_VERSION")).await;
        coordinator.exchange_leases(ExchangeRequest::default()).await.unwrap();
        let exchange = coordinator.exchange_leases(ExchangeRequest::default());
        tokio::time::timeout(Duration::from_secs(50), exchange).await.unwrap().unwrap();
    }
}
