//! The execution that the upload of a bundle reports.

use axum::http::HeaderMap;
use percent_encoding::percent_decode;
use serde_json::{Value, json};

/// The magic number, the version and the digest.
const BUNDLE_PREFIX_BYTES: usize = 44;
/// The tag and the length.
const FRAME_PREFIX_BYTES: usize = 5;
/// The limit on a message in an outcome.
const MAX_MESSAGE_BYTES: usize = 8192;

/// Returns the [`Request::uploaded_failure`](crate::Request::uploaded_failure) of a request for `target`.
pub(crate) fn describe_uploaded_failure(target: &str, headers: &HeaderMap, bundle: &[u8]) -> Option<Value> {
    let origin = Vec::from_iter(percent_decode(headers.get("relaysim-failure-origin")?.as_bytes()));
    let (origin, summary): (Value, _) = (serde_json::from_slice(&origin).ok()?, decode_summary(bundle)?);
    let mut failure = summary["result"]["failed"].clone();
    if let Some(Value::String(message)) = failure.get_mut("message") {
        message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
    }
    let outcome = json!({
        "failure": failure,
        "trace_hash": summary["trace_hash"],
        "end_time_ns": summary["end_time_ns"],
        "counters": summary["counters"],
        "worker": origin["worker"],
        "wall_seconds": origin["wall_seconds"],
    });
    let execution = json!({
        "outcome": outcome,
        "bundle_key": target.strip_prefix("/bundles/")?,
        "replayed_machine": origin["replayed_machine"],
        "prefix_checks": origin["prefix_checks"].as_array().cloned().unwrap_or_default(),
    });
    Some(json!({ "lease_id": origin["lease_id"], "seed": origin["seed"], "execution": execution }))
}

/// The summary is the second frame. Its JSON follows a 32-bit length.
fn decode_summary(bundle: &[u8]) -> Option<Value> {
    let frames = zstd::decode_all(bundle.get(BUNDLE_PREFIX_BYTES..)?).ok()?;
    let header_bytes = u32::from_le_bytes(*frames.get(1..)?.first_chunk()?) as usize;
    let (length, payload) = frames.get(2 * FRAME_PREFIX_BYTES + header_bytes..)?.split_first_chunk()?;
    serde_json::from_slice(payload.get(..u32::from_le_bytes(*length) as usize)?).ok()
}
