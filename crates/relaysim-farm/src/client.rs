//! The HTTP client of a farm, with failover between its coordinators. Every request is safe to repeat.

use crate::api::{self, BuildStatus, VerdictPage};
use crate::build_archive::{MAX_COMPRESSED_BUILD_BYTES, compress_build, extract_build};
use crate::error::format_error;
use crate::protocol::{ExchangeRequest, ExchangeResponse};
use crate::{
    CampaignId, CampaignSpec, FarmError, Receipt, Removal, RetentionPolicy, SubmissionId, SubmissionProgress,
    SubmissionRequest, SubmissionStatus, Token, VerdictCursor, WorkerStatus,
};
use bytes::Bytes;
use relaysim_format::BuildId;
use reqwest::{Certificate, Method, RequestBuilder, Response, StatusCode, Url};
use serde::de::DeserializeOwned;
use std::convert::identity;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The limit on the wait for the response's header, and for each further part of its body.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// Leaves time to renew the leases at another coordinator.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(8);
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 100_000;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// A connection to the coordinators of one farm. Clones share the choice of the coordinator.
#[derive(Clone, Debug)]
pub struct FarmClient {
    http: reqwest::Client,
    urls: Arc<[Url]>,
    url_index: Arc<AtomicUsize>,
    token: Token,
    retry_timeout: Duration,
}

impl FarmClient {
    /// Creates a client that starts at the first of `urls` and retries without limit. With `ca_certificates`, in PEM
    /// format, it trusts only those.
    pub fn new(urls: Vec<Url>, token: Token, ca_certificates: Option<&[u8]>) -> Result<Self, FarmError> {
        let is_valid = |url: &Url| ["http", "https"].contains(&url.scheme()) && !url.authority().contains('@');
        if urls.is_empty() || !urls.iter().all(is_valid) {
            let message = "a farm URL must start with http:// or https:// and contain no credentials";
            return Err(FarmError::InvalidInput(message.into()));
        }
        let convert_error = |error| FarmError::InvalidInput(format!("cannot configure TLS: {}", format_error(&error)));
        let mut builder =
            reqwest::Client::builder().connect_timeout(CONNECT_TIMEOUT).redirect(reqwest::redirect::Policy::none());
        // Plain HTTP must work on a machine without root certificates.
        if ca_certificates.is_some() || urls.iter().all(|url| url.scheme() == "http") {
            let certificates = Certificate::from_pem_bundle(ca_certificates.unwrap_or_default());
            builder = builder.tls_certs_only(certificates.map_err(convert_error)?);
        }
        let http = builder.build().map_err(convert_error)?;
        Ok(Self { http, urls: urls.into(), url_index: Arc::default(), token, retry_timeout: Duration::MAX })
    }

    /// The retry timeout for an object that the ledger names. A coordinator cannot tell whether a missing one will return.
    pub const OBJECT_RETRY_TIMEOUT: Duration = Duration::from_mins(10);

    /// Makes a request fail once every coordinator was tried and `retry_timeout` has passed.
    pub fn with_retry_timeout(self, retry_timeout: Duration) -> Self {
        Self { retry_timeout, ..self }
    }

    /// Continues at a random coordinator, which spreads the workers evenly.
    pub fn select_random_coordinator(&self) {
        self.url_index.store(fastrand::usize(..self.urls.len()), Ordering::Relaxed);
    }

    /// Returns the URL of the absolute `path` at the coordinator that is in use.
    pub fn format_url(&self, path: &str) -> String {
        self.format_url_at(self.url_index.load(Ordering::Relaxed), path)
    }

    fn format_url_at(&self, index: usize, path: &str) -> String {
        format!("{}{path}", self.urls[index].as_str().trim_end_matches('/'))
    }

    /// Uploads the executable at `path` unless the farm has the build. Returns whether it did.
    pub async fn upload_build(&self, id: BuildId, path: &Path) -> Result<bool, FarmError> {
        if self.get_json::<BuildStatus>(&format!("/api/builds/{id}/status")).await?.is_stored {
            return Ok(false);
        }
        let path = path.to_owned();
        let body = Bytes::from(spawn_blocking(move || compress_build(&path)).await??);
        self.send_request(Method::PUT, &format!("/api/builds/{id}"), |request| request.body(body.clone())).await?;
        Ok(true)
    }

    /// Returns the verified build in `cache_directory`, after downloading it if it is missing or damaged.
    pub async fn download_build(&self, id: BuildId, cache_directory: &Path) -> Result<PathBuf, FarmError> {
        let path = relaysim_runner::get_build_path(cache_directory, id);
        let cached_path = path.clone();
        if spawn_blocking(move || relaysim_runner::verify_build(&cached_path, id)).await?.is_ok() {
            return Ok(path);
        }
        let directory = path.with_file_name("");
        let create_file = || {
            std::fs::create_dir_all(&directory)?;
            tempfile::tempfile_in(&directory).map(tokio::fs::File::from_std)
        };
        let compressed = self.stream_response(Method::GET, &format!("/api/builds/{id}"), identity, create_file).await;
        let compressed = match compressed {
            Err(FarmError::Download(source)) => return Err(FarmError::File { path: directory, source }),
            result => result?.into_std().await,
        };
        spawn_blocking(move || extract_build(compressed, id, &path).map(|()| path)).await?
    }

    /// Creates or resumes a submission, whose build must be uploaded.
    pub async fn submit_campaign(&self, submission: &SubmissionRequest) -> Result<Receipt, FarmError> {
        let key = uuid::Uuid::new_v4().to_string();
        let configure = |request: RequestBuilder| request.header(api::IDEMPOTENCY_HEADER, &key).json(submission);
        self.request_json(Method::POST, "/api/campaigns", configure).await
    }

    /// Returns at most `limit` submissions: the active ones, then the others, each newest first.
    pub async fn list_submissions(&self, limit: u32) -> Result<Vec<SubmissionProgress>, FarmError> {
        self.get_json(&format!("/api/campaigns?limit={limit}")).await
    }

    /// Returns the workers of the last 24 hours.
    pub async fn list_workers(&self) -> Result<Vec<WorkerStatus>, FarmError> {
        self.get_json("/api/workers").await
    }

    /// Returns the status of a submission.
    pub async fn read_status(&self, id: SubmissionId) -> Result<SubmissionStatus, FarmError> {
        self.get_json(&format!("/api/campaigns/{}", id.0)).await
    }

    /// Returns the spec of a campaign.
    pub async fn read_spec(&self, id: CampaignId) -> Result<CampaignSpec, FarmError> {
        self.get_json(&format!("/api/specs/{}", id.0)).await
    }

    /// Returns the verdicts after `cursor`. The coordinator waits briefly if there are none yet.
    pub async fn read_verdicts(&self, id: SubmissionId, cursor: VerdictCursor) -> Result<VerdictPage, FarmError> {
        let path = format!("/api/campaigns/{}/verdicts", id.0);
        self.request_json(Method::GET, &path, |request| request.query(&cursor)).await
    }

    /// Stops a submission if it is active, and returns its state afterwards.
    pub async fn cancel_submission(&self, id: SubmissionId) -> Result<SubmissionProgress, FarmError> {
        self.request_json(Method::POST, &format!("/api/campaigns/{}/cancel", id.0), identity).await
    }

    /// Does a bounded part of the removal that `policy` describes. Call it until the result is complete.
    pub async fn prune_campaigns(&self, policy: RetentionPolicy) -> Result<Removal, FarmError> {
        self.request_json(Method::POST, "/api/prune", |request| request.json(&policy)).await
    }

    /// Commits the results of `exchange`, renews its leases and acquires new ones.
    pub async fn exchange_leases(&self, exchange: &ExchangeRequest) -> Result<ExchangeResponse, FarmError> {
        self.request_json(Method::POST, "/api/exchange", |request| request.json(exchange).timeout(EXCHANGE_TIMEOUT))
            .await
    }

    /// Returns after `bytes` is durable under `key`.
    pub async fn save_bundle(&self, key: &str, bytes: Bytes) -> Result<(), FarmError> {
        self.send_request(Method::PUT, &api::format_bundle_path(key), |request| request.body(bytes.clone()))
            .await
            .map(drop)
    }

    /// Returns the contents of the bundle under `key`.
    pub async fn load_bundle(&self, key: &str) -> Result<Vec<u8>, FarmError> {
        self.send_request(Method::GET, &api::format_bundle_path(key), identity).await
    }

    async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, FarmError> {
        self.request_json(Method::GET, path, identity).await
    }

    async fn request_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        configure: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, FarmError> {
        serde_json::from_slice(&self.send_request(method, path, configure).await?).map_err(|error| {
            let url = self.format_url(path);
            FarmError::InvalidInput(format!("{url} is not a coordinator of this relaysim release: {error}"))
        })
    }

    async fn send_request(
        &self,
        method: Method,
        path: &str,
        configure: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Vec<u8>, FarmError> {
        self.stream_response(method, path, configure, || Ok(Vec::new())).await
    }

    /// Repeats a request while it fails with a transient error. Each attempt writes the body to a new output.
    async fn stream_response<W: AsyncWrite + Unpin>(
        &self,
        method: Method,
        path: &str,
        configure: impl Fn(RequestBuilder) -> RequestBuilder,
        create_output: impl Fn() -> std::io::Result<W>,
    ) -> Result<W, FarmError> {
        let start_time = Instant::now();
        let (mut retry_delay, mut next_warning_time) = (MIN_RETRY_DELAY, start_time);
        let mut index = self.url_index.load(Ordering::Relaxed);
        loop {
            let mut errors = Vec::new();
            for _ in 0..self.urls.len() {
                let request = self.http.request(method.clone(), self.format_url_at(index, path));
                let request = configure(request.bearer_auth(self.token.expose_secret()));
                match receive_response(request, create_output().map_err(FarmError::Download)?).await {
                    Err(FarmError::Unavailable(message)) => errors.push(format!("{}: {message}", self.urls[index])),
                    result => {
                        self.url_index.store(index, Ordering::Relaxed);
                        return result;
                    }
                }
                index = (index + 1) % self.urls.len();
            }
            if start_time.elapsed() >= self.retry_timeout {
                return Err(FarmError::Unavailable(format!("no coordinator is available: {}", errors.join("; "))));
            }
            if Instant::now() >= next_warning_time {
                tracing::warn!("retrying {method} {path}: {}", errors.join("; "));
                next_warning_time = Instant::now() + WARNING_INTERVAL;
            }
            tokio::time::sleep(retry_delay.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
            retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
        }
    }
}

/// Sends `request` once. A transient error is [`FarmError::Unavailable`].
async fn receive_response<W: AsyncWrite + Unpin>(request: RequestBuilder, output: W) -> Result<W, FarmError> {
    let (http, request) = request.build_split();
    let request = request.map_err(|error| FarmError::InvalidInput(format_error(&error)))?;
    let upload_bytes = request.body().and_then(reqwest::Body::as_bytes).map_or(0, <[u8]>::len) as u64;
    let header_timeout = RESPONSE_TIMEOUT + Duration::from_secs(upload_bytes / MIN_UPLOAD_BYTES_PER_SECOND);
    let response = wait_for_network(header_timeout, http.execute(request)).await?;
    let status = response.status();
    if status.is_success() {
        return copy_body(response, output).await;
    }
    let message = format!("{:.1000}", String::from_utf8_lossy(&copy_body(response, Vec::new()).await?));
    let message = relaysim_runner::escape_control_characters(&message).to_string();
    if status.is_server_error() || [StatusCode::REQUEST_TIMEOUT, StatusCode::TOO_MANY_REQUESTS].contains(&status) {
        return Err(FarmError::Unavailable(format!("{status}: {message}")));
    }
    Err(FarmError::Refused { status, message })
}

async fn copy_body<W: AsyncWrite + Unpin>(mut response: Response, mut output: W) -> Result<W, FarmError> {
    let mut byte_count = 0;
    while let Some(chunk) = wait_for_network(RESPONSE_TIMEOUT, response.chunk()).await? {
        byte_count += chunk.len();
        if byte_count > MAX_COMPRESSED_BUILD_BYTES {
            return Err(FarmError::Unavailable(format!("the response exceeds {MAX_COMPRESSED_BUILD_BYTES} bytes")));
        }
        output.write_all(&chunk).await.map_err(FarmError::Download)?;
    }
    output.flush().await.map_err(FarmError::Download)?;
    Ok(output)
}

async fn wait_for_network<T>(
    duration: Duration,
    operation: impl Future<Output = reqwest::Result<T>>,
) -> Result<T, FarmError> {
    match timeout(duration, operation).await {
        Ok(result) => result.map_err(|error| FarmError::Unavailable(format_error(&error.without_url()))),
        Err(_) => Err(FarmError::Unavailable(format!("no response within {duration:?}"))),
    }
}
