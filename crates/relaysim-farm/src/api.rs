//! The parts of the HTTP interface that the client and the server share. docs/farm.md lists the endpoints.

use crate::{FarmError, VerdictCursor};
use relaysim_format::Verdict;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

pub(crate) const IDEMPOTENCY_HEADER: &str = "idempotency-key";
pub(crate) const MAX_COMPRESSED_BUILD_BYTES: usize = 1 << 30;
const MAX_BUILD_BYTES: u64 = 4 << 30;
/// The path below which a coordinator serves bundles by key.
pub const BUNDLE_PATH_PREFIX: &str = "/bundles/";

/// Consecutive verdicts of a submission, in commit order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VerdictPage {
    /// The verdicts after the requested cursor.
    pub verdicts: Vec<Verdict>,
    /// The cursor for the next request.
    pub cursor: VerdictCursor,
    /// Whether the submission has stopped and no verdict is left.
    pub is_last: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct BuildStatus {
    pub is_stored: bool,
}

/// Returns the absolute path at which a coordinator serves the bundle under `key`.
pub fn format_bundle_path(key: &str) -> String {
    format!("{BUNDLE_PATH_PREFIX}{key}")
}

/// Builds are transferred and stored as Zstandard streams.
pub(crate) fn compress_build(path: &Path) -> Result<Vec<u8>, FarmError> {
    let result = File::open(path).and_then(|file| zstd::encode_all(file, zstd::DEFAULT_COMPRESSION_LEVEL));
    let compressed = result.map_err(|source| FarmError::File { path: path.into(), source })?;
    if compressed.len() > MAX_COMPRESSED_BUILD_BYTES {
        let message = format!("{} exceeds {MAX_COMPRESSED_BUILD_BYTES} bytes after compression", path.display());
        return Err(FarmError::InvalidInput(message));
    }
    Ok(compressed)
}

/// Writes at most [`MAX_BUILD_BYTES`] to `output`. The caller verifies the digest.
pub(crate) fn decompress_build(compressed: &[u8], output: &mut impl Write) -> Result<(), FarmError> {
    let result =
        zstd::Decoder::new(compressed).and_then(|decoder| io::copy(&mut decoder.take(MAX_BUILD_BYTES), output));
    result.map(drop).map_err(|error| FarmError::InvalidInput(format!("the build is not a Zstandard stream: {error}")))
}
