//! A bundle and its build in one file.
//!
//! The layout is the magic number, a 32-bit version, the bundle's 32-bit length, the bundle, and the build as a
//! Zstandard stream. The bundle has a checksum and names the digest of the build, so the file needs no checksum.

use crate::storage::{MAX_BUILD_BYTES, check_digest, read_bounded};
use crate::{Executable, StorageError, find_build, write_durably};
use relaysim_format::{BuildId, Bundle, BundleError, MAX_BUNDLE_BYTES};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

const MAGIC: &[u8] = b"RSIMEXPT";
const VERSION: u32 = 1;
const HEADER_LENGTH: usize = 16;

/// Writes `bundle` and the build at `build_path` to `path`.
pub fn write_export(path: &Path, bundle: &Bundle, build_path: &Path) -> Result<(), StorageError> {
    let bundle = bundle.encode().map_err(|error| StorageError::InvalidBundle { path: path.into(), error })?;
    let build = zstd::bulk::compress(&read_bounded(build_path, MAX_BUILD_BYTES)?, zstd::DEFAULT_COMPRESSION_LEVEL)
        .map_err(|error| StorageError::Write { path: path.into(), error })?;
    write_durably(
        path,
        &[MAGIC, &VERSION.to_le_bytes(), &(bundle.len() as u32).to_le_bytes(), &bundle, &build].concat(),
    )
}

/// Returns the verified build of the bundle or export at `path`.
pub fn open_build(path: &Path, expected: BuildId) -> Result<Executable, StorageError> {
    let convert_copy_error = |error| StorageError::Write { path: std::env::temp_dir(), error };
    let Some(export) = read_export(path)? else {
        let build_path = find_build(path, expected)?;
        check_digest(&build_path, expected)?;
        if crate::program_directory::is_executable(&build_path) {
            return Ok(Executable::new(build_path));
        }
        return File::open(build_path).and_then(Executable::from_reader).map_err(convert_copy_error);
    };
    // The first pass only computes the digest, so a damaged stream fills neither memory nor the disk.
    let actual = export.decompress_build().and_then(BuildId::from_reader);
    let actual = actual.map_err(|error| StorageError::InvalidBuildStream { path: path.into(), error })?;
    if actual != expected {
        return Err(StorageError::BuildMismatch { path: path.into(), expected, actual });
    }
    let executable = export.decompress_build().and_then(Executable::from_reader);
    executable.map_err(convert_copy_error)
}

struct Export {
    pub bundle: Vec<u8>,
    file: File,
}

impl Export {
    fn decompress_build(&self) -> io::Result<impl Read> {
        (&self.file).seek(SeekFrom::Start((HEADER_LENGTH + self.bundle.len()) as u64))?;
        Ok(zstd::Decoder::new(&self.file)?.take(MAX_BUILD_BYTES))
    }
}

/// Returns `None` if the file is not an export.
fn read_export(path: &Path) -> Result<Option<Export>, StorageError> {
    // Reading from a pipe would consume the start of a bundle.
    if !path.is_file() {
        return Ok(None);
    }
    let mut file = File::open(path).map_err(|error| StorageError::Read { path: path.into(), error })?;
    let mut header = [[0; 4]; HEADER_LENGTH / 4];
    if file.read_exact(header.as_flattened_mut()).is_err() || !header.as_flattened().starts_with(MAGIC) {
        return Ok(None);
    }
    let [.., version, bundle_length] = header.map(u32::from_le_bytes);
    if version != VERSION {
        return Err(StorageError::UnsupportedExportVersion { path: path.into(), actual: version, expected: VERSION });
    }
    let create_error = |error| StorageError::InvalidBundle { path: path.into(), error };
    if bundle_length as usize > MAX_BUNDLE_BYTES {
        return Err(create_error(BundleError::TooLarge));
    }
    let mut bundle = vec![0; bundle_length as usize];
    file.read_exact(&mut bundle).map_err(|_| create_error(BundleError::ChecksumMismatch))?;
    Ok(Some(Export { bundle, file }))
}

/// Reads and verifies a bundle file, or the bundle in an export.
pub fn read_bundle(path: &Path) -> Result<Bundle, StorageError> {
    let contents = match read_export(path)? {
        Some(export) => export.bundle,
        None => read_bounded(path, MAX_BUNDLE_BYTES as u64)?,
    };
    Bundle::decode(&contents).map_err(|error| StorageError::InvalidBundle { path: path.into(), error })
}
