//! The errors of builds, bundles, exports and schedules on disk.

use crate::escape_control_characters;
use relaysim_format::{BuildId, BundleError, ScheduleError};
use std::io;
use std::path::PathBuf;

/// Why a file cannot be used.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes its variant and fields")]
pub enum StorageError {
    #[error("cannot read {path}: {error}")]
    Read { path: PathBuf, error: io::Error },
    #[error("cannot write {path}: {error}")]
    Write { path: PathBuf, error: io::Error },
    #[error("{path} exceeds the size limit of {} MiB", .limit_bytes >> 20)]
    TooLarge { path: PathBuf, limit_bytes: u64 },
    #[error("{path}:{}", escape_control_characters(&.error.to_string()))]
    InvalidSchedule { path: PathBuf, error: ScheduleError },
    #[error("{path}: {}", escape_control_characters(&.error.to_string()))]
    InvalidBundle { path: PathBuf, error: BundleError },
    #[error(
        "the build of {bundle_path} is missing: copy builds/{build_id} from the campaign's output directory into \
         the bundle's directory or one of its ancestors"
    )]
    MissingBuild { bundle_path: PathBuf, build_id: BuildId },
    #[error(
        "the build {path} is truncated, modified or a different build: its digest is {actual}, expected {expected}"
    )]
    BuildMismatch { path: PathBuf, expected: BuildId, actual: BuildId },
    #[error("the build {path} is truncated, modified or a different build: {error}")]
    InvalidBuildStream { path: PathBuf, error: io::Error },
    #[error(
        "{path}: the export has format version {actual}, and this release reads version {expected}; upgrade relaysim"
    )]
    UnsupportedExportVersion { path: PathBuf, actual: u32, expected: u32 },
}
