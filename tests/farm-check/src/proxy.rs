//! The recording HTTP proxy. It never records the token.

use crate::history::{Entry, Request, Response};
use crate::upload::describe_uploaded_failure;
use anyhow::{Context, Result};
use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::DefaultBodyLimit;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use axum_server::tls_rustls::RustlsConfig;
use futures_util::stream;
use serde_json::value::{RawValue, to_raw_value};
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};
use tokio::net::TcpListener;

/// A duplicate's delay is 2^N ms for N up to this, so that some race with the original and some outlive its lease.
const MAX_DELAY_EXPONENT: u32 = 13;

type Reply = (StatusCode, HeaderMap, Body);

/// Forwards requests to coordinators. Clones share one history.
#[derive(Clone)]
pub struct Proxy {
    http: reqwest::Client,
    /// The file and its line count.
    history: Arc<Mutex<(File, usize)>>,
    fault_probability: f64,
}

impl Proxy {
    /// Creates the file `history_path`. With `fault_probability` each, a request is duplicated or its response is lost.
    pub fn new(history_path: &Path, fault_probability: f64) -> Result<Self> {
        let file = File::create_new(history_path).with_context(|| format!("cannot create {}", history_path.display()));
        let http = crate::http::create_client()?;
        Ok(Self { http, history: Arc::new(Mutex::new((file?, 0))), fault_probability })
    }

    /// Forwards every request on `listener` to `coordinator_url`.
    pub async fn serve_route(self, listener: TcpListener, coordinator_url: String) -> std::io::Result<()> {
        axum::serve(listener, self.create_router(coordinator_url)).await
    }

    /// Like [`Self::serve_route`], with HTTPS on `listener`.
    pub async fn serve_tls_route(
        self,
        listener: TcpListener,
        coordinator_url: String,
        config: RustlsConfig,
    ) -> std::io::Result<()> {
        let server = axum_server::from_tcp_rustls(listener.into_std()?, config)?;
        server.serve(self.create_router(coordinator_url).into_make_service()).await
    }

    fn create_router(self, coordinator_url: String) -> Router {
        let handler = move |parts: Parts, body: Bytes| self.handle_request(coordinator_url, parts, body);
        Router::new().fallback(handler).layer(DefaultBodyLimit::disable())
    }

    async fn handle_request(self, url: String, parts: Parts, body: Bytes) -> Result<Reply, (StatusCode, String)> {
        if fastrand::f64() < self.fault_probability {
            let (proxy, url, parts, body) = (self.clone(), url.clone(), parts.clone(), body.clone());
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(1 << fastrand::u32(..=MAX_DELAY_EXPONENT))).await;
                proxy.forward_request(&url, parts, body, true).await
            });
        }
        let reply = self.forward_request(&url, parts, body, false).await;
        if fastrand::f64() < self.fault_probability {
            return Err((StatusCode::BAD_GATEWAY, "the proxy dropped the response".to_owned()));
        }
        reply.map_err(|error| (StatusCode::BAD_GATEWAY, error.to_string()))
    }

    async fn forward_request(
        &self,
        url: &str,
        parts: Parts,
        body: Bytes,
        is_duplicate: bool,
    ) -> reqwest::Result<Reply> {
        // In HTTP/2, the URI includes the proxy's address.
        let target = parts.uri.path_and_query().map_or("/", |target| target.as_str());
        let (client, target) = match target.strip_prefix("/clients/").and_then(|suffix| suffix.split_once('/')) {
            Some((name, suffix)) => ((!is_duplicate).then(|| name.to_owned()), format!("/{suffix}")),
            None => (None, target.to_owned()),
        };
        let (method, url) = (parts.method.to_string(), format!("{url}{target}"));
        let idempotency_key = parts.headers.get("idempotency-key").and_then(|key| key.to_str().ok()).map(String::from);
        let summary = summarize_body(&parts.headers, &body);
        let uploaded_failure = describe_uploaded_failure(&target, &parts.headers, &body).unwrap_or_default();
        let request_index = self.append_entry(|index| {
            Entry::Request(Request { index, method, target, client, idempotency_key, uploaded_failure, body: summary })
        });

        let request = self.http.request(parts.method, url).headers(parts.headers);
        let response = request.body(body).send().await?;
        let (status, headers) = (response.status(), response.headers().clone());
        if status.is_success() && !is_json(&headers) && response.content_length() != Some(0) {
            return Ok((status, headers, self.clone().stream_download(request_index, response)));
        }
        let bytes = response.bytes().await?;
        let body = if status.is_success() {
            summarize_body(&headers, &bytes)
        } else {
            encode_text(&String::from_utf8_lossy(&bytes))
        };
        self.append_response(request_index, status, body);
        Ok((status, headers, bytes.into()))
    }

    /// Forwards each chunk when the next has arrived, so the digest is recorded before the client has the last one.
    fn stream_download(self, request_index: usize, response: reqwest::Response) -> Body {
        let state = Some((self, response, blake3::Hasher::new(), Bytes::new()));
        Body::from_stream(stream::try_unfold(state, move |state| async move {
            let Some((proxy, mut response, mut hasher, chunk)) = state else { return reqwest::Result::Ok(None) };
            hasher.update(&chunk);
            let Some(next_chunk) = response.chunk().await? else {
                proxy.append_response(request_index, response.status(), encode_text(&hasher.finalize().to_hex()));
                return Ok(Some((chunk, None)));
            };
            Ok(Some((chunk, Some((proxy, response, hasher, next_chunk)))))
        }))
    }

    fn append_response(&self, request_index: usize, status: StatusCode, body: Box<RawValue>) {
        self.append_entry(|index| {
            let time_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            Entry::Response(Response { index, request_index, time_ms, status: status.as_u16(), body })
        });
    }

    /// A failed write poisons the lock, so no later message passes unrecorded.
    fn append_entry(&self, create_entry: impl FnOnce(usize) -> Entry) -> usize {
        let (file, line_count) = &mut *self.history.lock().expect("an earlier write to the history failed");
        let line = serde_json::to_string(&create_entry(*line_count)).expect("every map key is a string") + "\n";
        file.write_all(line.as_bytes()).expect("cannot write the history");
        *line_count += 1;
        *line_count - 1
    }
}

fn is_json(headers: &HeaderMap) -> bool {
    headers.get(CONTENT_TYPE).is_some_and(|value| value == "application/json")
}

fn summarize_body(headers: &HeaderMap, bytes: &[u8]) -> Box<RawValue> {
    let text = str::from_utf8(bytes).ok().filter(|_| is_json(headers));
    // A line break in JSON is only white space, but would end the history's line.
    let json = text.and_then(|text| RawValue::from_string(text.replace('\n', " ")).ok());
    json.unwrap_or_else(|| encode_text(&blake3::hash(bytes).to_hex()))
}

fn encode_text(text: &str) -> Box<RawValue> {
    to_raw_value(text).expect("a string is valid JSON")
}
