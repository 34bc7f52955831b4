//! Single requests to one coordinator, which can be behind a proxy.

use super::connector::{ClientSecurity, Connector, PLAIN_HTTP_VARIABLE, is_local_url};
use crate::Token;
use crate::api::{CLIENT_HEADER, COORDINATOR_HEADER};
use crate::build_archive::MAX_COMPRESSED_BUILD_BYTES;
use crate::certificate_proof::{CERTIFICATE_PATH, ProofVerifier};
use hyper_util::client::proxy::matcher::Matcher;
use relaysim_campaign::CampaignError;
use relaysim_campaign::format_error;
use relaysim_campaign::protocol::ReleaseVersion;
use reqwest::{Client, Method, Request, RequestBuilder, Response, StatusCode, Url};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

/// The limit on the wait for the response's header, and for each further part of its body.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 100_000;
/// The text of rustls's error, which reqwest does not expose as a value.
const CERTIFICATE_ERROR_TEXT: &str = "invalid peer certificate";

/// The route to one coordinator.
#[derive(Debug)]
pub(super) struct Transport {
    connector: Connector,
    /// Verifies a generated certificate. A request can carry a token that is derived from it.
    token: Token,
    /// The URL, and the proxy that the environment selects for it.
    pub description: String,
    /// False until a coordinator has answered at a plain HTTP URL, which could be a TLS port or a redirect to one.
    can_send_token: AtomicBool,
    /// Whether the last response was from a coordinator of this release.
    has_same_version: AtomicBool,
}

impl Transport {
    pub fn new(url: Url, token: Token, security: &ClientSecurity) -> Result<Self, CampaignError> {
        let connector = Connector::new(url.clone(), security)?;
        let mut description = connector.url.to_string();
        if connector.url != url {
            description += &format!(" (instead of http, which needs {PLAIN_HTTP_VARIABLE}=1)");
        }
        let uri = connector.url.as_str().parse().ok().filter(|_| !is_local_url(&url));
        if let Some(proxy) = uri.and_then(|uri| Matcher::from_env().intercept(&uri)) {
            description += &format!(" through the proxy {} (see NO_PROXY)", proxy.uri());
        }
        let can_send_token = (connector.url.scheme() == "https").into();
        Ok(Self { connector, token, description, can_send_token, has_same_version: false.into() })
    }

    pub fn format_url(&self, path: &str) -> String {
        format!("{}{path}", self.connector.url.as_str().trim_end_matches('/'))
    }

    pub fn create_request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.connector.get_client().request(method, self.format_url(path));
        request.header(CLIENT_HEADER, ReleaseVersion::default().0)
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
            if let Some(timeout) = copy.as_ref().and_then(Request::timeout) {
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

    /// Like [`Self::execute_request`]. If the certificate is unknown, verifies it with the token and repeats `request`.
    async fn receive_header(&self, request: RequestBuilder) -> Result<Response, CampaignError> {
        let request = request.build().map_err(|error| CampaignError::InvalidInput(format_error(&error)))?;
        let copy = request.try_clone().filter(|_| self.connector.accepts_proof);
        match (self.execute_request(self.connector.get_client(), request).await, copy) {
            (Err(CampaignError::Unavailable(message)), Some(copy)) if message.contains(CERTIFICATE_ERROR_TEXT) => {
                Box::pin(self.verify_certificate(copy.timeout().copied())).await?;
                self.execute_request(self.connector.get_client(), copy).await
            }
            (result, _) => result,
        }
    }

    /// Pins the certificate that the server proves. If it offers no proof, only the roots can verify it.
    async fn verify_certificate(&self, timeout: Option<Duration>) -> Result<(), CampaignError> {
        let (verifier, body) = ProofVerifier::start_exchange(&self.token);
        let request = self.connector.create_unverified_client()?.post(self.format_url(CERTIFICATE_PATH)).json(&body);
        let response = wait_for_network(timeout.unwrap_or(RESPONSE_TIMEOUT), request.send()).await?;
        let Ok(proof) = serde_json::from_slice(&copy_body(response, Vec::new()).await?) else {
            self.connector.unpin_certificates();
            return Ok(());
        };
        let certificate = verifier.verify_response(proof).ok_or_else(|| CampaignError::Refused {
            status: StatusCode::UNAUTHORIZED.as_u16(),
            message: format!("the server at {} does not know this token; check RELAYSIM_TOKEN", self.description),
        })?;
        self.connector.pin_certificate(&certificate)
    }

    /// Returns only a coordinator's response. What a proxy answers itself, even a success, says nothing about the farm.
    async fn execute_request(&self, client: Client, request: Request) -> Result<Response, CampaignError> {
        let upload_bytes = request.body().and_then(reqwest::Body::as_bytes).map_or(0, <[u8]>::len);
        let header_timeout = RESPONSE_TIMEOUT + compute_upload_time(upload_bytes);
        let response = wait_for_network(header_timeout, client.execute(request)).await?;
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
pub(crate) fn compute_upload_time(byte_count: usize) -> Duration {
    Duration::from_secs(byte_count as u64 / MIN_UPLOAD_BYTES_PER_SECOND)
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
            let message = format_error(&error.without_url()).replace("Other(OtherError(CaUsedAsEndEntity))", hint);
            let hint = "invalid HTTP response; use an https URL if the coordinator serves TLS";
            CampaignError::Unavailable(message.replace("invalid HTTP version parsed", hint))
        }),
        Err(_) => Err(CampaignError::Unavailable(format!("no response within {duration:?}"))),
    }
}
