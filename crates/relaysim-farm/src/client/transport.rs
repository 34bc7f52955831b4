//! Single requests to one coordinator, which can be behind a proxy.

use crate::Token;
use crate::api::{CLIENT_HEADER, COORDINATOR_HEADER};
use crate::build_archive::MAX_COMPRESSED_BUILD_BYTES;
use hyper_util::client::proxy::matcher::Matcher;
use relaysim_campaign::CampaignError;
use relaysim_campaign::format_error;
use relaysim_campaign::protocol::ReleaseVersion;
use reqwest::{Certificate, Method, RequestBuilder, Response, StatusCode, Url};
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The limit on the wait for the response's header, and for each further part of its body.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 100_000;

/// The route to one coordinator.
#[derive(Debug)]
pub(super) struct Transport {
    http: reqwest::Client,
    url: Url,
    /// `url`, and the proxy that the environment selects for it.
    pub description: String,
    /// False until a coordinator has answered at a plain HTTP `url`, which could be a TLS port or a redirect to one.
    can_send_token: AtomicBool,
    /// Whether the last response was from a coordinator of this release.
    has_same_version: AtomicBool,
}

impl Transport {
    /// With `ca_certificates`, in PEM format, it trusts only those.
    pub fn new(url: Url, ca_certificates: Option<&[u8]>) -> Result<Self, CampaignError> {
        let convert_error =
            |error| CampaignError::InvalidInput(format!("cannot configure TLS: {}", format_error(&error)));
        let mut builder =
            reqwest::Client::builder().connect_timeout(CONNECT_TIMEOUT).redirect(reqwest::redirect::Policy::none());
        let has_tls = url.scheme() == "https";
        // Plain HTTP must work on a machine without root certificates.
        if ca_certificates.is_some() || !has_tls {
            let certificates = Certificate::from_pem_bundle(ca_certificates.unwrap_or_default());
            builder = builder.tls_certs_only(certificates.map_err(convert_error)?);
        }
        let mut description = url.to_string();
        if is_local_host(url.host_str().unwrap_or_default()) {
            builder = builder.no_proxy();
        } else if let Some(proxy) = url.as_str().parse().ok().and_then(|uri| Matcher::from_env().intercept(&uri)) {
            description += &format!(" through the proxy {} (see NO_PROXY)", proxy.uri());
        }
        Ok(Self {
            http: builder.build().map_err(convert_error)?,
            url,
            description,
            can_send_token: has_tls.into(),
            has_same_version: false.into(),
        })
    }

    pub fn format_url(&self, path: &str) -> String {
        format!("{}{path}", self.url.as_str().trim_end_matches('/'))
    }

    pub fn create_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, self.format_url(path)).header(CLIENT_HEADER, ReleaseVersion::default().0)
    }

    /// Sends `request` once, and writes the response's body to `output`. A transient error is [`CampaignError::Unavailable`].
    pub async fn send_request<W: AsyncWrite + Unpin>(
        &self,
        request: RequestBuilder,
        token: &Token,
        output: W,
    ) -> Result<W, CampaignError> {
        let copy = request.try_clone().and_then(|copy| copy.build().ok());
        // Any release can read, but another one would misinterpret a change.
        let is_write = copy.as_ref().is_some_and(|copy| !copy.method().is_safe());
        if !self.can_send_token.load(Ordering::Relaxed) || (is_write && !self.has_same_version.load(Ordering::Relaxed))
        {
            let mut probe = self.create_request(Method::GET, "/health");
            if let Some(timeout) = copy.as_ref().and_then(reqwest::Request::timeout) {
                probe = probe.timeout(*timeout);
            }
            let response = self.receive_header(probe).await?;
            if is_write {
                self.check_version(&response)?;
            }
            copy_body(response, Vec::new()).await?;
            self.can_send_token.store(true, Ordering::Relaxed);
        }
        let response = self.receive_header(request.bearer_auth(token.expose_secret())).await?;
        let status = response.status();
        if status.is_success() {
            return copy_body(response, output).await;
        }
        let message = format!("{:.1000}", String::from_utf8_lossy(&copy_body(response, Vec::new()).await?));
        let message = relaysim_runner::escape_control_characters(&message).to_string();
        Err(match status {
            _ if status.is_server_error() => CampaignError::Unavailable(format!("{status}: {message}")),
            StatusCode::GONE => CampaignError::DamagedObject(message),
            _ => CampaignError::Refused { status: status.as_u16(), message },
        })
    }

    fn check_version(&self, response: &Response) -> Result<(), CampaignError> {
        let version = String::from_utf8_lossy(response.headers()[COORDINATOR_HEADER].as_bytes());
        ReleaseVersion(version.into()).check_peer(&format!("the coordinator at {}", self.description))
    }

    /// Returns only a coordinator's response. What a proxy answers itself, even a success, says nothing about the farm.
    async fn receive_header(&self, request: RequestBuilder) -> Result<Response, CampaignError> {
        let request = request.build().map_err(|error| CampaignError::InvalidInput(format_error(&error)))?;
        let upload_bytes = request.body().and_then(reqwest::Body::as_bytes).map_or(0, <[u8]>::len);
        let header_timeout = RESPONSE_TIMEOUT + compute_upload_time(upload_bytes);
        let response = wait_for_network(header_timeout, self.http.execute(request)).await?;
        match response.status() {
            _ if response.headers().contains_key(COORDINATOR_HEADER) => {
                self.has_same_version.store(self.check_version(&response).is_ok(), Ordering::Relaxed);
                Ok(response)
            }
            StatusCode::PAYLOAD_TOO_LARGE => Err(CampaignError::InvalidInput(format!(
                "a proxy at {} refuses a request of {upload_bytes} bytes; raise its limit, such as nginx's \
                 client_max_body_size, to 1 GiB",
                self.description
            ))),
            status => Err(CampaignError::Unavailable(format!(
                "{status} from a proxy, or from a server that is not a coordinator of this relaysim release"
            ))),
        }
    }
}

/// Returns the time that a body of `byte_count` bytes takes on the slowest supported link.
pub(super) fn compute_upload_time(byte_count: usize) -> Duration {
    Duration::from_secs(byte_count as u64 / MIN_UPLOAD_BYTES_PER_SECOND)
}

/// Returns whether `host` names this machine. A proxy would connect to itself instead.
fn is_local_host(host: &str) -> bool {
    match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(address) => address.to_canonical().is_loopback() || address.is_unspecified(),
        Err(_) => host.trim_end_matches('.').rsplit('.').next() == Some("localhost"),
    }
}

async fn copy_body<W: AsyncWrite + Unpin>(mut response: Response, mut output: W) -> Result<W, CampaignError> {
    let mut byte_count = 0;
    while let Some(chunk) = wait_for_network(RESPONSE_TIMEOUT, response.chunk()).await? {
        byte_count += chunk.len();
        if byte_count > MAX_COMPRESSED_BUILD_BYTES {
            return Err(CampaignError::Unavailable(format!("the response exceeds {MAX_COMPRESSED_BUILD_BYTES} bytes")));
        }
        output.write_all(&chunk).await.map_err(CampaignError::Download)?;
    }
    output.flush().await.map_err(CampaignError::Download)?;
    Ok(output)
}

async fn wait_for_network<T>(
    duration: Duration,
    operation: impl Future<Output = reqwest::Result<T>>,
) -> Result<T, CampaignError> {
    match timeout(duration, operation).await {
        Ok(result) => result.map_err(|error| {
            let hint = "a server's certificate must not be a CA's; create it with `-addext basicConstraints=CA:FALSE`";
            CampaignError::Unavailable(
                format_error(&error.without_url()).replace("Other(OtherError(CaUsedAsEndEntity))", hint),
            )
        }),
        Err(_) => Err(CampaignError::Unavailable(format!("no response within {duration:?}"))),
    }
}
