//! The history: every request and response, in the order in which the proxy saw them. Its file has one JSON line for each.

use crate::{ExchangeRequest, ExchangeResponse, Execution, LeaseId, Name, Verdict};
use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;
use std::collections::HashMap;
use std::io::{BufRead, BufReader};
use std::path::Path;

const ENTRIES_PER_CHUNK: usize = 4096;

/// A request, recorded before any coordinator received it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Request<Body = Value> {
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
    /// For an upload with `Relaysim-Failure-Origin`: the JSON of an [`UploadedFailure`].
    #[serde(default, skip_serializing_if = "Value::is_null")]
    pub uploaded_failure: Value,
    /// A JSON body, or the BLAKE3 digest of any other.
    pub body: Body,
}

impl<Body> Request<Body> {
    /// Turns a request for the lists of diagnosis `ID` into the equivalent one of the client `diagnosis-ID`.
    fn remove_diagnosis_prefix(&mut self) {
        if let Some((id, suffix)) = self.target.strip_prefix("/api/diagnoses/").and_then(|path| path.split_once('/'))
            && (suffix == "trials" || suffix.starts_with("campaigns/"))
        {
            (self.client, self.target) = (Some(format!("diagnosis-{id}")), format!("/api/{suffix}"));
        }
    }
}

/// A response, recorded before its client received it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Response<Body = Value> {
    /// Its line index in the history.
    pub index: usize,
    /// The line index of its request.
    pub request_index: usize,
    /// The proxy's time. Only `Fairness`, `Quarantine`, `RunTimeout` and `WorkerName` depend on it.
    pub time_ms: u64,
    /// The HTTP status.
    pub status: u16,
    /// A JSON body, an error's text, or the BLAKE3 digest of any other.
    pub body: Body,
}

/// A line of the history's file.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants are named for their types")]
pub enum Entry {
    Request(Request<Box<RawValue>>),
    Response(Response<Box<RawValue>>),
}

/// A request with its response. Without one, it can have taken effect at any later time, or never.
#[derive(Clone, Debug, Default)]
pub struct Call<RequestBody = Value, ResponseBody = Value> {
    /// The request.
    pub request: Request<RequestBody>,
    /// The response, if it had the status 200.
    pub response: Option<Response<ResponseBody>>,
}

/// A call of `POST /api/exchange`.
pub type Exchange = Call<ExchangeRequest, ExchangeResponse>;

/// The answer to `GET /api/campaigns/ID/verdicts`.
#[derive(Clone, Debug, Default, Deserialize)]
#[expect(missing_docs, reason = "docs/farm.md describes the fields")]
pub struct Page<Item = Verdict> {
    pub verdicts: Vec<Item>,
    pub progress: Value,
    pub cursor: Value,
    pub is_last: bool,
}

impl<Item> Page<Item> {
    /// Returns the query for the next page.
    pub(crate) fn format_cursor(&self) -> String {
        let fields = ["revision", "seed", "checksum"].into_iter().filter(|field| !self.cursor[field].is_null());
        Vec::from_iter(fields.map(|field| format!("{field}={}", self.cursor[field]))).join("&")
    }
}

/// The execution that the upload of a bundle reports.
#[derive(Clone, Debug, Deserialize)]
#[expect(missing_docs, reason = "the fields are named for their types")]
pub struct UploadedFailure {
    pub lease_id: LeaseId,
    pub seed: u64,
    pub execution: Execution,
}

/// A call of `PUT`. Its request has the digest of its body, and the failure that it reports.
pub type Upload = Call<(Name, Option<UploadedFailure>), Value>;

/// Each list is in request order.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// The workers' exchanges.
    pub exchanges: Vec<Exchange>,
    /// The reads of verdicts.
    pub pages: Vec<Call<Value, Page>>,
    /// The uploads of builds and bundles.
    pub uploads: Vec<Upload>,
    /// All other calls.
    pub calls: Vec<Call>,
    /// For each request without a response so far, the list that has it and its index there.
    pending_calls: HashMap<usize, (CallKind, usize)>,
}

#[derive(Clone, Copy, Debug)]
enum CallKind {
    Exchange,
    Page,
    Upload,
    Other,
}

impl<RequestBody, ResponseBody: DeserializeOwned> Call<RequestBody, ResponseBody> {
    /// Returns the path, without the query.
    pub(crate) fn get_path(&self) -> &str {
        self.request.target.split('?').next().unwrap_or_default()
    }

    /// Returns the request and the response if the call has `method` and `path`, and succeeded.
    pub fn match_success(&self, method: &str, path: &str) -> Option<(&Request<RequestBody>, &Response<ResponseBody>)> {
        let is_match = self.request.method == method && self.get_path() == path;
        Some((&self.request, self.response.as_ref().filter(|_| is_match)?))
    }

    /// Adds a call of `request` with `body` to `calls`, and returns its index there.
    fn push_request(calls: &mut Vec<Self>, request: Request<Box<RawValue>>, body: RequestBody) -> usize {
        let Request { index, method, target, client, idempotency_key, .. } = request;
        let request = Request { index, method, target, client, idempotency_key, uploaded_failure: Value::Null, body };
        calls.push(Self { request, response: None });
        calls.len() - 1
    }

    fn set_response(&mut self, response: Response<Box<RawValue>>) -> Result<()> {
        let Response { index, request_index, time_ms, status, body } = response;
        self.response =
            Some(Response { index, request_index, time_ms, status, body: serde_json::from_str(body.get())? });
        Ok(())
    }
}

impl History {
    /// Reads the file at `path`. The proxy can still be writing, so an unterminated last line is ignored.
    pub fn read_file(path: &Path) -> Result<Self> {
        let (mut history, mut entries) = (Self::default(), Vec::new());
        visit_json_lines(path, |entry| {
            entries.push(entry);
            if entries.len() < ENTRIES_PER_CHUNK { Ok(()) } else { history.add_entries(std::mem::take(&mut entries)) }
        })?;
        history.add_entries(entries).with_context(|| path.display().to_string())?;
        Ok(history)
    }

    /// Decodes the workers' requests, which have nearly all the verdicts, on several threads.
    fn add_entries(&mut self, entries: Vec<Entry>) -> Result<()> {
        let part_length = entries.len().div_ceil(std::thread::available_parallelism()?.get().min(8)).max(1);
        let bodies: Vec<_> = std::thread::scope(|scope| {
            let parts = entries.chunks(part_length);
            let threads =
                Vec::from_iter(parts.map(|part| scope.spawn(|| Vec::from_iter(part.iter().map(parse_exchange)))));
            threads.into_iter().flat_map(|thread| thread.join().expect("decoding does not panic")).collect()
        });
        entries.into_iter().zip(bodies).try_for_each(|(entry, body)| {
            let (Entry::Request(Request { index, .. }) | Entry::Response(Response { index, .. })) = entry;
            body.and_then(|body| self.add_parsed_entry(entry, body)).with_context(|| format!("invalid entry {index}"))
        })
    }

    /// Adds the next entry. An error means that its body does not have the expected fields.
    pub fn add_entry(&mut self, entry: Entry) -> Result<()> {
        let exchange = parse_exchange(&entry)?;
        self.add_parsed_entry(entry, exchange)
    }

    fn add_parsed_entry(&mut self, entry: Entry, exchange: Option<ExchangeRequest>) -> Result<()> {
        match entry {
            Entry::Request(mut request) => {
                request.remove_diagnosis_prefix();
                let (index, body) = (request.index, request.body.get());
                let location = if let Some(body) = exchange {
                    (CallKind::Exchange, Call::push_request(&mut self.exchanges, request, body))
                } else if request.method == "PUT" && !request.target.ends_with("/findings") {
                    let body = (serde_json::from_str(body)?, Option::deserialize(&request.uploaded_failure)?);
                    (CallKind::Upload, Call::push_request(&mut self.uploads, request, body))
                } else if request.target.split('?').next().is_some_and(|path| path.ends_with("/verdicts")) {
                    (CallKind::Page, Call::push_request(&mut self.pages, request, Value::Null))
                } else {
                    let body = serde_json::from_str(body)?;
                    (CallKind::Other, Call::push_request(&mut self.calls, request, body))
                };
                self.pending_calls.insert(index, location);
                Ok(())
            }
            Entry::Response(response) => {
                let location = self.pending_calls.remove(&response.request_index);
                match location.with_context(|| format!("response {} has no request", response.index))? {
                    _ if response.status != 200 => Ok(()),
                    (CallKind::Exchange, index) => self.exchanges[index].set_response(response),
                    (CallKind::Page, index) => self.pages[index].set_response(response),
                    (CallKind::Upload, index) => self.uploads[index].set_response(response),
                    (CallKind::Other, index) => self.calls[index].set_response(response),
                }
            }
        }
    }

    /// Returns the index and the time of the response to each call, if it has one.
    pub(crate) fn list_response_times(&self) -> impl Iterator<Item = Option<(usize, u64)>> {
        fn get_time<RequestBody, ResponseBody>(call: &Call<RequestBody, ResponseBody>) -> Option<(usize, u64)> {
            call.response.as_ref().map(|response| (response.index, response.time_ms))
        }
        let times = self.exchanges.iter().map(get_time).chain(self.pages.iter().map(get_time));
        times.chain(self.uploads.iter().map(get_time)).chain(self.calls.iter().map(get_time))
    }

    /// Returns the acknowledged submissions.
    pub(crate) fn list_submissions(&self) -> impl Iterator<Item = (&Request, &Response)> {
        self.calls.iter().filter_map(|call| call.match_success("POST", "/api/campaigns"))
    }

    /// Returns the acknowledged submissions of lists of trials.
    pub(crate) fn list_trial_submissions(&self) -> impl Iterator<Item = (&Request, &Response)> {
        self.calls.iter().filter_map(|call| call.match_success("POST", "/api/trials"))
    }
}

fn parse_exchange(entry: &Entry) -> Result<Option<ExchangeRequest>> {
    match entry {
        Entry::Request(request) if request.target == "/api/exchange" => {
            Ok(serde_json::from_str(request.body.get()).map(Some)?)
        }
        _ => Ok(None),
    }
}

/// Parses each terminated line of the file.
pub fn read_json_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let mut values = Vec::new();
    visit_json_lines(path, |value| {
        values.push(value);
        Ok(())
    })?;
    Ok(values)
}

fn visit_json_lines<T: DeserializeOwned>(path: &Path, mut visit_value: impl FnMut(T) -> Result<()>) -> Result<()> {
    let file = std::fs::File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (mut reader, mut line) = (BufReader::new(file), Vec::new());
    for number in 1_u64.. {
        line.clear();
        reader.read_until(b'\n', &mut line)?;
        if !line.ends_with(b"\n") {
            break;
        }
        let result = serde_json::from_slice(&line).map_err(Into::into).and_then(&mut visit_value);
        result.with_context(|| format!("{}:{number}", path.display()))?;
    }
    Ok(())
}
