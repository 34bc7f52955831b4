//! The HTTP client of a farm, with failover between its coordinators. Every request is safe to repeat.

mod connector;
mod diagnosis;
mod transport;
mod trial_results;

pub use connector::{ClientSecurity, PLAIN_HTTP_VARIABLE};
pub use trial_results::TrialResults;

use crate::Token;
use crate::api::{self, BuildStatus, VerdictPage};
use crate::build_archive::{BuildForm, compress_build, extract_build};
use bytes::Bytes;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use relaysim_campaign::protocol::{ExchangeRequest, ExchangeResponse, FailureOrigin};
use relaysim_campaign::{
    CampaignError, CampaignId, CampaignProgress, CampaignRequest, CampaignSpec, CampaignStatus, EncodedTrial, Removal,
    ResultSetId, RetentionPolicy, SubmissionResponse, TrialRequest, VerdictCursor, VerdictSelection, WorkerStatus,
};
use relaysim_format::BuildId;
use reqwest::{Method, RequestBuilder, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::convert::identity;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;
use tokio::io::AsyncWrite;
use tokio::task::spawn_blocking;
use tokio::time::Instant;
use transport::Transport;
pub(crate) use transport::compute_upload_time;

/// Leaves time to renew the leases at another coordinator.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(8);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// A connection to the coordinators of one farm. Clones share the choice of the coordinator.
#[derive(Clone, Debug)]
pub struct FarmClient {
    transports: Arc<[Transport]>,
    url_index: Arc<AtomicUsize>,
    token: Token,
    restricts_token: bool,
    retry_timeout: Duration,
    max_retry_delay: Duration,
    /// The path below which the requests about campaigns, trials and workers go.
    api_prefix: Arc<str>,
}

impl FarmClient {
    /// Creates a client that starts at the first of `urls` and retries without limit.
    pub fn new(urls: Vec<Url>, token: Token, security: &ClientSecurity) -> Result<Self, CampaignError> {
        assert!(!urls.is_empty(), "a client needs at least one URL");
        urls.iter().try_for_each(Self::validate_url)?;
        let transports =
            urls.into_iter().map(|url| Transport::new(url, token.clone(), security)).collect::<Result<_, _>>()?;
        Ok(Self {
            transports,
            url_index: Arc::default(),
            token,
            restricts_token: false,
            retry_timeout: Duration::MAX,
            max_retry_delay: MAX_RETRY_DELAY,
            api_prefix: "/api".into(),
        })
    }

    /// For downloads from a server that need not be the token's farm: each request authorizes only its own path.
    pub fn with_restricted_token(self) -> Self {
        Self { restricts_token: true, ..self }
    }

    /// Checks that `url` can be that of a coordinator.
    pub fn validate_url(url: &Url) -> Result<(), CampaignError> {
        if !["http", "https"].contains(&url.scheme()) || url.authority().contains('@') {
            let message = "a farm URL must start with http:// or https:// and contain no credentials";
            return Err(CampaignError::InvalidInput(message.into()));
        }
        Ok(())
    }

    /// The retry timeout for an object that the ledger names. A coordinator cannot tell whether a missing one will return.
    pub const OBJECT_RETRY_TIMEOUT: Duration = Duration::from_mins(10);

    /// Shortens the delay between retries to at most `delay`.
    pub(crate) fn with_max_retry_delay(self, delay: Duration) -> Self {
        Self { max_retry_delay: delay.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY), ..self }
    }

    /// Makes a request fail once every coordinator was tried and `retry_timeout` has passed.
    pub fn with_retry_timeout(self, retry_timeout: Duration) -> Self {
        Self { retry_timeout, ..self }
    }

    /// Continues at a random coordinator, which spreads the workers evenly.
    pub fn select_random_coordinator(&self) {
        self.url_index.store(fastrand::usize(..self.transports.len()), Ordering::Relaxed);
    }

    /// Returns the URL of the absolute `path` at the coordinator that is in use.
    pub fn format_url(&self, path: &str) -> String {
        self.transports[self.url_index.load(Ordering::Relaxed)].format_url(path)
    }

    /// Uploads the executable at `path` unless the farm has the build. Returns whether it did.
    pub async fn upload_build(&self, id: BuildId, path: &Path) -> Result<bool, CampaignError> {
        if self.get_json::<BuildStatus>(&format!("/api/builds/{id}/status")).await?.is_stored {
            return Ok(false);
        }
        let path = path.to_owned();
        let body = Bytes::from(spawn_blocking(move || compress_build(&path)).await??);
        self.send_request(Method::PUT, &format!("/api/builds/{id}"), |request| request.body(body.clone())).await?;
        Ok(true)
    }

    /// Returns the verified build in `cache_directory`, after downloading it if it is missing or damaged.
    pub async fn download_build(&self, id: BuildId, cache_directory: &Path) -> Result<PathBuf, CampaignError> {
        let path = relaysim_runner::get_build_path(cache_directory, id);
        let cached_path = path.clone();
        if spawn_blocking(move || relaysim_runner::verify_build(&cached_path, id)).await?.is_err() {
            self.replace_build(id, BuildForm::Whole, path.clone()).await?;
        }
        Ok(path)
    }

    /// Downloads the build `id` to `path`. Returns the digest of that file.
    pub(crate) async fn replace_build(
        &self,
        id: BuildId,
        form: BuildForm,
        path: PathBuf,
    ) -> Result<BuildId, CampaignError> {
        let directory = path.with_file_name("");
        let create_file = || {
            std::fs::create_dir_all(&directory)?;
            tempfile::tempfile_in(&directory).map(tokio::fs::File::from_std)
        };
        let url_path = format!("/api/builds/{id}{}", if form == BuildForm::RunImage { "/image" } else { "" });
        let compressed = self.stream_response(Method::GET, &url_path, identity, create_file).await;
        let compressed = match compressed {
            Err(CampaignError::Download(source)) => return Err(CampaignError::File { path: directory, source }),
            result => result?.into_std().await,
        };
        spawn_blocking(move || extract_build(compressed, id, form, &path)).await?
    }

    /// Creates or resumes a campaign, whose build must be uploaded.
    pub async fn submit_campaign(&self, campaign: &CampaignRequest) -> Result<SubmissionResponse, CampaignError> {
        self.submit_request("/api/campaigns", campaign).await
    }

    /// Starts a list of trials, whose build must be uploaded.
    pub async fn submit_trials(&self, request: &TrialRequest) -> Result<TrialResults, CampaignError> {
        let spec = request.to_campaign_request()?.spec;
        let response = self.submit_request(&format!("{}/trials", self.api_prefix), request).await?;
        Ok(TrialResults::new(self.clone(), &spec, response.campaign))
    }

    async fn submit_request(&self, path: &str, body: &impl Serialize) -> Result<SubmissionResponse, CampaignError> {
        let key = uuid::Uuid::new_v4().to_string();
        let configure = |request: RequestBuilder| request.header(api::IDEMPOTENCY_HEADER, &key).json(body);
        self.request_json(Method::POST, path, configure).await
    }

    /// Returns the trial with `index` in the active list whose spec has `spec_digest`.
    pub async fn read_trial(&self, spec_digest: &str, index: u64) -> Result<EncodedTrial, CampaignError> {
        self.get_json(&format!("/api/trials/{spec_digest}/{index}")).await
    }

    /// Returns at most `limit` campaigns: the active ones, then the others, each newest first.
    pub async fn list_campaigns(&self, limit: u32) -> Result<Vec<CampaignProgress>, CampaignError> {
        self.get_json(&format!("/api/campaigns?limit={limit}")).await
    }

    /// Returns the workers of the last 24 hours.
    pub async fn list_workers(&self) -> Result<Vec<WorkerStatus>, CampaignError> {
        self.get_json(&format!("{}/workers", self.api_prefix)).await
    }

    /// Returns the status of a campaign.
    pub async fn read_status(&self, id: CampaignId) -> Result<CampaignStatus, CampaignError> {
        self.get_json(&format!("{}/campaigns/{}", self.api_prefix, id.0)).await
    }

    /// Returns the history before a campaign.
    pub async fn read_history(&self, id: CampaignId) -> Result<relaysim_campaign::CampaignHistory, CampaignError> {
        self.get_json(&format!("/api/history/{}", id.0)).await
    }

    /// Returns the spec of a result set.
    pub async fn read_spec(&self, id: ResultSetId) -> Result<CampaignSpec, CampaignError> {
        self.get_json(&format!("/api/specs/{}", id.0)).await
    }

    /// Returns the verdicts after `cursor`. The coordinator waits briefly if there are none yet.
    pub async fn read_verdicts(
        &self,
        id: CampaignId,
        selection: VerdictSelection,
        cursor: VerdictCursor,
    ) -> Result<VerdictPage, CampaignError> {
        let path = format!("{}/campaigns/{}/verdicts", self.api_prefix, id.0);
        self.request_json(Method::GET, &path, |request| {
            request.query(&cursor).query(&api::SelectionQuery { selection })
        })
        .await
    }

    /// Stops a campaign if it is active, and returns its state afterwards.
    pub async fn cancel_campaign(&self, id: CampaignId) -> Result<CampaignProgress, CampaignError> {
        self.request_json(Method::POST, &format!("{}/campaigns/{}/cancel", self.api_prefix, id.0), identity).await
    }

    /// Does a bounded part of the removal that `policy` describes. Call it until the result is complete.
    pub async fn prune_campaigns(&self, policy: RetentionPolicy) -> Result<Removal, CampaignError> {
        self.request_json(Method::POST, "/api/prune", |request| request.json(&policy)).await
    }

    /// Commits the results of `exchange`, renews its leases and acquires new ones.
    pub async fn exchange_leases(&self, exchange: &ExchangeRequest) -> Result<ExchangeResponse, CampaignError> {
        let (body, is_retry) =
            (Bytes::from(serde_json::to_vec(&api::VersionedRequest::new(exchange))?), AtomicBool::new(false));
        let configure = |request: RequestBuilder| {
            // Only a retry has time for a slow link, so that the first failover is quick whatever the size.
            let byte_count = if is_retry.swap(true, Ordering::Relaxed) { body.len() } else { 0 };
            let request = request.header(reqwest::header::CONTENT_TYPE, "application/json").body(body.clone());
            request.timeout(EXCHANGE_TIMEOUT + compute_upload_time(byte_count))
        };
        self.request_json(Method::POST, "/api/exchange", configure).await
    }

    /// Returns after `bytes` is durable under `key`, and the ledger has recorded the execution of `origin`.
    pub async fn save_bundle(
        &self,
        key: &str,
        bytes: Bytes,
        origin: Option<FailureOrigin>,
    ) -> Result<(), CampaignError> {
        let origin = origin.as_ref().map(serde_json::to_string).transpose()?;
        let configure = |mut request: RequestBuilder| {
            if let Some(text) = &origin {
                request =
                    request.header(api::FAILURE_ORIGIN_HEADER, utf8_percent_encode(text, NON_ALPHANUMERIC).to_string());
            }
            request.body(bytes.clone())
        };
        self.send_request(Method::PUT, &api::format_bundle_path(key), configure).await.map(drop)
    }

    /// Returns the contents of the bundle under `key`.
    pub async fn load_bundle(&self, key: &str) -> Result<Vec<u8>, CampaignError> {
        self.send_request(Method::GET, &api::format_bundle_path(key), identity).await
    }

    async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, CampaignError> {
        self.request_json(Method::GET, path, identity).await
    }

    async fn request_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        configure: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, CampaignError> {
        serde_json::from_slice(&self.send_request(method, path, configure).await?).map_err(|error| {
            let url = self.format_url(path);
            CampaignError::InvalidInput(format!("{url} is not a coordinator of this relaysim release: {error}"))
        })
    }

    async fn send_request(
        &self,
        method: Method,
        path: &str,
        configure: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Vec<u8>, CampaignError> {
        self.stream_response(method, path, configure, || Ok(Vec::new())).await
    }

    /// Repeats a request while it fails with a transient error. Each attempt writes the body to a new output.
    async fn stream_response<W: AsyncWrite + Unpin>(
        &self,
        method: Method,
        path: &str,
        configure: impl Fn(RequestBuilder) -> RequestBuilder,
        create_output: impl Fn() -> std::io::Result<W>,
    ) -> Result<W, CampaignError> {
        let start_time = Instant::now();
        let (mut retry_delay, mut next_warning_time) = (MIN_RETRY_DELAY, start_time);
        let mut index = self.url_index.load(Ordering::Relaxed);
        let token = if self.restricts_token { &self.token.restrict_to_path(path) } else { &self.token };
        loop {
            let mut errors = Vec::new();
            for _ in 0..self.transports.len() {
                let transport = &self.transports[index];
                let request = configure(transport.create_request(method.clone(), path));
                match transport.send_request(request, token, create_output().map_err(CampaignError::Download)?).await {
                    Err(CampaignError::Unavailable(message)) => {
                        errors.push(format!("{}: {message}", transport.description))
                    }
                    result => {
                        self.url_index.store(index, Ordering::Relaxed);
                        return result;
                    }
                }
                index = (index + 1) % self.transports.len();
            }
            if start_time.elapsed() >= self.retry_timeout {
                return Err(CampaignError::Unavailable(format!("no coordinator is available: {}", errors.join("; "))));
            }
            if Instant::now() >= next_warning_time {
                tracing::warn!("retrying {method} {path}: {}", errors.join("; "));
                next_warning_time = Instant::now() + WARNING_INTERVAL;
            }
            tokio::time::sleep(retry_delay.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
            retry_delay = self.max_retry_delay.min(retry_delay * 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use relaysim_campaign::protocol::ReleaseVersion;

    #[tokio::test]
    async fn retry_of_a_large_exchange_has_time_for_its_transfer() {
        let router = axum::Router::new().fallback(async |body: Bytes| {
            if !body.is_empty() {
                tokio::time::sleep(EXCHANGE_TIMEOUT + Duration::from_secs(1)).await;
            }
            ([(api::COORDINATOR_HEADER, ReleaseVersion::default().0)], axum::Json(ExchangeResponse::default()))
        });
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        tokio::spawn(axum::serve(listener, router).into_future());
        let client = FarmClient::new(vec![url], Token::generate_random(), &Default::default()).unwrap();
        let mut request = ExchangeRequest::default();
        request.worker.name = "a".repeat(2_000_000);
        client.with_retry_timeout(Duration::from_secs(30)).exchange_leases(&request).await.unwrap();
    }
}
