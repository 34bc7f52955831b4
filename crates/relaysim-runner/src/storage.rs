//! Builds, bundles and schedules on disk.
//!
//! An output directory holds each build at `builds/<build ID>`. A bundle anywhere below that directory finds it, and
//! so does one anywhere in the workspace that has the default output directory, `.relaysim`.

use crate::StorageError;
use crate::durable_file::replace_file;
use relaysim_format::{BuildId, FaultSchedule, parse_schedule_with_lines};
use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

pub(crate) const MAX_BUILD_BYTES: u64 = 4 << 30;
const MAX_SCHEDULE_BYTES: u64 = 16 << 20;

/// Reads a schedule file. Also returns the `path:line` of each fault.
pub fn read_schedule(path: &Path) -> Result<(FaultSchedule, Vec<String>), StorageError> {
    let text = io::read_to_string(read_bounded(path, MAX_SCHEDULE_BYTES)?.as_slice())
        .map_err(|error| StorageError::Read { path: path.into(), error })?;
    let (schedule, lines) =
        parse_schedule_with_lines(&text).map_err(|error| StorageError::InvalidSchedule { path: path.into(), error })?;
    Ok((schedule, lines.iter().map(|line| format!("{}:{line}", path.display())).collect()))
}

/// Returns the path at which `output_directory` stores a build.
pub fn get_build_path(output_directory: &Path, build_id: BuildId) -> PathBuf {
    output_directory.join("builds").join(build_id.to_string())
}

pub(crate) fn read_build(executable: &Path) -> Result<(BuildId, Vec<u8>), StorageError> {
    read_bounded(executable, MAX_BUILD_BYTES).map(|contents| (BuildId::compute(&contents), contents))
}

pub(crate) fn write_build(path: &Path, contents: &[u8]) -> Result<(), StorageError> {
    replace_file(path, contents, 0o777).map_err(|error| StorageError::Write { path: path.into(), error })
}

/// Returns the path of the build in the nearest ancestor of `bundle_path` that has it. See also [`verify_build`].
///
/// `bundle_path` need not exist yet.
pub fn find_build(bundle_path: &Path, build_id: BuildId) -> Result<PathBuf, StorageError> {
    let absolute_path =
        std::path::absolute(bundle_path).map_err(|error| StorageError::Read { path: bundle_path.into(), error })?;
    let resolved_path = absolute_path.ancestors().find_map(|path| path.canonicalize().ok()).unwrap_or_default();
    let directories = resolved_path.ancestors().flat_map(|path| [path.into(), path.join(".relaysim")]);
    let mut candidates = directories.map(|directory| get_build_path(&directory, build_id));
    candidates
        .find(|path| path.is_file())
        .ok_or_else(|| StorageError::MissingBuild { bundle_path: bundle_path.into(), build_id })
}

pub(crate) fn check_digest(path: &Path, expected: BuildId) -> Result<(), StorageError> {
    let actual = File::open(path).and_then(|file| BuildId::from_reader(file.take(MAX_BUILD_BYTES + 1)));
    let actual = actual.map_err(|error| StorageError::Read { path: path.into(), error })?;
    if actual != expected {
        return Err(StorageError::BuildMismatch { path: path.into(), expected, actual });
    }
    Ok(())
}

/// Checks that the file at `path` has the digest `expected`, and restores the execute permission if a copy lost it.
pub fn verify_build(path: &Path, expected: BuildId) -> Result<(), StorageError> {
    check_digest(path, expected)?;
    let result = fs::metadata(path).and_then(|metadata| match metadata.permissions().mode() {
        mode if mode & 0o111 == 0 => fs::set_permissions(path, Permissions::from_mode(mode | 0o100)),
        _ => Ok(()),
    });
    result.map_err(|error| StorageError::Write { path: path.into(), error })
}

/// Reads a file of at most `limit_bytes`.
pub fn read_bounded(path: &Path, limit_bytes: u64) -> Result<Vec<u8>, StorageError> {
    let convert_error = |error| StorageError::Read { path: path.into(), error };
    let file = File::open(path).map_err(convert_error)?;
    let length = file.metadata().map_err(convert_error)?.len();
    if length <= limit_bytes {
        // A pipe or a device reports no length.
        let mut contents = Vec::with_capacity(length as usize);
        if file.take(limit_bytes + 1).read_to_end(&mut contents).map_err(convert_error)? as u64 <= limit_bytes {
            return Ok(contents);
        }
    }
    Err(StorageError::TooLarge { path: path.into(), limit_bytes })
}
