//! The history file: one JSON line per request and per response, in the order in which the proxy saw them.

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::path::Path;

/// A request, recorded before any coordinator received it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Its line index in the history.
    pub index: usize,
    /// The HTTP method.
    pub method: String,
    /// The path and the query.
    pub target: String,
    /// The `NAME` of the prefix `/clients/NAME`, which `target` omits. The proxy's own duplicates have none.
    pub client: Option<String>,
    /// The `Idempotency-Key` header.
    pub idempotency_key: Option<String>,
    /// For an upload with `Relaysim-Failure-Origin`: its `lease_id`, and the `result` that an exchange would have.
    #[serde(default, skip_serializing_if = "Value::is_null")]
    pub uploaded_failure: Value,
    /// A JSON body, or the BLAKE3 digest of any other.
    pub body: Value,
}

/// A response, recorded before its client received it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    /// Its line index in the history.
    pub index: usize,
    /// The line index of its request.
    pub request_index: usize,
    /// The proxy's Unix time. Only `Fairness`, `RunTimeout` and `WorkerName` depend on it.
    pub time_ms: u64,
    /// The HTTP status.
    pub status: u16,
    /// A JSON body, an error's text, or the BLAKE3 digest of any other.
    pub body: Value,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Entry {
    Request(Request),
    Response(Response),
}

/// A request with its response. Without a successful response, it can have taken effect at any later time, or never.
#[derive(Clone, Debug)]
pub struct Call {
    /// The request.
    pub request: Request,
    /// The response, if the coordinator sent one.
    pub response: Option<Response>,
}

impl Call {
    /// Returns the request and the response if the call has `method` and `path`, and succeeded.
    pub fn match_success(&self, method: &str, path: &str) -> Option<(&Request, &Response)> {
        let is_match = self.request.method == method && self.request.target.split('?').next() == Some(path);
        Some((&self.request, self.response.as_ref().filter(|response| is_match && response.status == 200)?))
    }
}

/// Returns the calls in request order. The proxy can still be writing, so an unterminated last line is ignored.
pub fn read_history(path: &Path) -> Result<Vec<Call>> {
    let mut calls: Vec<Call> = Vec::new();
    for entry in read_json_lines(path)? {
        match entry {
            Entry::Request(request) => calls.push(Call { request, response: None }),
            Entry::Response(response) => {
                let index = calls.binary_search_by_key(&response.request_index, |call| call.request.index).ok();
                let index = index.with_context(|| format!("response {} has no request", response.index))?;
                calls[index].response = Some(response);
            }
        }
    }
    Ok(calls)
}

/// Parses each terminated line of the file.
pub fn read_json_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let lines = bytes.split_inclusive(|byte| *byte == b'\n').filter(|line| line.ends_with(b"\n"));
    let parse_line =
        |(line, number)| serde_json::from_slice(line).with_context(|| format!("{}:{number}", path.display()));
    lines.zip(1_u64..).map(parse_line).collect()
}
