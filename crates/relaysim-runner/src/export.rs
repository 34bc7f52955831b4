//! A bundle and its build in one file.
//!
//! The layout is the magic number, the bundle's 64-bit length, the bundle, and the build as a Zstandard stream. The
//! bundle has a checksum and names the digest of the build, so the file needs no checksum of its own.

use crate::storage::{MAX_BUILD_BYTES, read_bounded};
use crate::{Executable, StorageError, find_build, verify_build, write_durably};
use relaysim_format::{BuildId, Bundle, BundleError};
use std::fs::File;
use std::io::Read;
use std::path::Path;

const MAGIC: &[u8; 8] = b"RSIMEXPT";

/// Writes `bundle` and the build at `build_path` to `path`.
pub fn write_export(path: &Path, bundle: &Bundle, build_path: &Path) -> Result<(), StorageError> {
    let bundle = bundle.encode().map_err(|error| StorageError::InvalidBundle { path: path.into(), error })?;
    let build = zstd::bulk::compress(&read_bounded(build_path, MAX_BUILD_BYTES)?, zstd::DEFAULT_COMPRESSION_LEVEL)
        .map_err(|error| StorageError::Write { path: path.into(), error })?;
    write_durably(path, &[MAGIC, &(bundle.len() as u64).to_le_bytes()[..], &bundle, &build].concat())
}

/// Returns the verified build of the bundle or export at `path`.
pub fn open_build(path: &Path, expected: BuildId) -> Result<Executable, StorageError> {
    let Some(export) = read_export(path)? else {
        let build_path = find_build(path, expected)?;
        verify_build(&build_path, expected)?;
        return Ok(Executable::new(build_path));
    };
    let mut build = Vec::new();
    // A damaged stream leaves a prefix of the build, which has another digest.
    let _ = zstd::Decoder::with_buffer(&*export.compressed_build)
        .and_then(|decoder| decoder.take(MAX_BUILD_BYTES).read_to_end(&mut build));
    let actual = BuildId::compute(&build);
    if actual != expected {
        return Err(StorageError::BuildMismatch { path: path.into(), expected, actual });
    }
    Executable::from_contents(&build).map_err(|error| StorageError::Write { path: std::env::temp_dir(), error })
}

pub(crate) struct Export {
    pub bundle: Vec<u8>,
    compressed_build: Vec<u8>,
}

/// Returns `None` if the file is not an export.
pub(crate) fn read_export(path: &Path) -> Result<Option<Export>, StorageError> {
    let mut magic = [0; MAGIC.len()];
    // Reading from a pipe would consume the start of a bundle.
    if !path.is_file() || File::open(path).and_then(|mut file| file.read_exact(&mut magic)).is_err() || magic != *MAGIC
    {
        return Ok(None);
    }
    let contents = read_bounded(path, MAX_BUILD_BYTES)?;
    let parts = contents.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk);
    let (bundle, build) = parts
        .and_then(|(length, remainder)| remainder.split_at_checked(u64::from_le_bytes(*length) as usize))
        .ok_or_else(|| StorageError::InvalidBundle { path: path.into(), error: BundleError::ChecksumMismatch })?;
    Ok(Some(Export { bundle: bundle.into(), compressed_build: build.into() }))
}
