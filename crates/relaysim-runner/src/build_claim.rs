//! Deletes the archived builds that nothing needs.
//!
//! A command claims a build with a file in `build-claims/<build ID>`, and removes that only if its campaigns have ended
//! and no bundle was saved meanwhile. A build is deleted only if that directory exists and is empty. So a command that
//! is killed keeps its build, and so does a build that an earlier release or [`crate::archive_build`] has stored.

use crate::storage::{get_build_path, read_build, write_build};
use crate::{StorageError, write_durably};
use relaysim_format::BuildId;
use std::cmp::Reverse;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const CLAIM_DIRECTORY: &str = "build-claims";
const BUNDLE_DIRECTORIES: [&str; 3] = ["failures", "passes", "provisional"];
/// A new command can run one of these with `--executable`.
const RETAINED_BUILD_COUNT: usize = 3;

/// Keeps a build in its output directory. Dropping it keeps the build for good.
#[derive(Debug)]
pub struct BuildClaim {
    /// The build.
    pub build_id: BuildId,
    /// The path of the archived build.
    pub build_path: PathBuf,
    /// `None` for a build that is never deleted.
    claim_path: Option<PathBuf>,
}

/// As [`crate::archive_build`], for a caller that can release the build with [`release_builds`].
pub fn claim_build(executable: &Path, output_directory: &Path) -> Result<BuildClaim, StorageError> {
    let (build_id, contents) = read_build(executable)?;
    let (build_path, claim_directory) =
        (get_build_path(output_directory, build_id), get_claim_directory(output_directory, build_id));
    let create_claim = || {
        fs::create_dir_all(output_directory.join(CLAIM_DIRECTORY))?;
        let _lock = lock_claims(output_directory)?;
        if build_path.exists() && !claim_directory.exists() {
            return Ok(None);
        }
        fs::create_dir_all(&claim_directory)?;
        io::Result::Ok(Some(tempfile::NamedTempFile::with_prefix_in("claim-", &claim_directory)?.keep()?.1))
    };
    let claim_path = create_claim().map_err(|error| StorageError::Write { path: claim_directory.clone(), error })?;
    // The claim must survive every power loss that a bundle survives.
    claim_path.iter().try_for_each(|path| write_durably(path, b""))?;
    write_build(&build_path, &contents)?;
    Ok(BuildClaim { build_id, build_path, claim_path })
}

/// Keeps a build for good, if commands have claimed it.
fn pin_build(output_directory: &Path, build_id: BuildId) -> Result<(), StorageError> {
    let (_lock, claim_directory) = (lock_claims(output_directory), get_claim_directory(output_directory, build_id));
    if claim_directory.exists() { write_durably(&claim_directory.join("pinned"), b"") } else { Ok(()) }
}

/// Ends `claims`, whose campaigns are complete, unless a bundle was saved in `output_directory` since they began. Then deletes the
/// unclaimed builds, except for the latest few and those of `claims`.
pub fn release_builds(output_directory: &Path, claims: &[BuildClaim]) -> io::Result<()> {
    let _lock = lock_claims(output_directory)?;
    let bundle_time = find_latest_bundle_time(output_directory)?;
    for path in claims.iter().filter_map(|claim| claim.claim_path.as_ref()) {
        if path.metadata().and_then(|metadata| metadata.modified()).is_ok_and(|time| bundle_time < Some(time)) {
            fs::remove_file(path)?;
        }
    }
    let mut unclaimed_builds = Vec::new();
    for entry in fs::read_dir(output_directory.join(CLAIM_DIRECTORY))? {
        let entry = entry?;
        if let Ok(build_id) = entry.file_name().to_string_lossy().parse::<BuildId>()
            && entry.path().read_dir()?.next().is_none()
        {
            unclaimed_builds.push((Reverse(entry.metadata()?.modified()?), build_id));
        }
    }
    unclaimed_builds.sort_by_key(|&(time, _)| time);
    for (_, build_id) in unclaimed_builds.into_iter().skip(RETAINED_BUILD_COUNT.max(claims.len())) {
        match fs::remove_file(get_build_path(output_directory, build_id)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => fs::remove_dir(get_claim_directory(output_directory, build_id))?,
        }
    }
    Ok(())
}

fn get_claim_directory(output_directory: &Path, build_id: BuildId) -> PathBuf {
    output_directory.join(CLAIM_DIRECTORY).join(build_id.to_string())
}

fn lock_claims(output_directory: &Path) -> io::Result<File> {
    let directory = File::open(output_directory.join(CLAIM_DIRECTORY))?;
    directory.lock().map(|()| directory)
}

/// A campaign that passes can have saved bundles too, such as that of a slow attempt.
fn find_latest_bundle_time(output_directory: &Path) -> io::Result<Option<SystemTime>> {
    let mut latest_time = None;
    for directory in BUNDLE_DIRECTORIES.iter().map(|name| output_directory.join(name)).filter(|path| path.exists()) {
        for entry in fs::read_dir(directory)? {
            match entry?.metadata() {
                // A concurrent command has renamed or deleted it.
                Err(error) if error.kind() == io::ErrorKind::NotFound => latest_time = Some(SystemTime::now()),
                metadata => latest_time = latest_time.max(Some(metadata?.modified()?)),
            }
        }
    }
    Ok(latest_time)
}

/// Durably copies `executable` into `output_directory` for good, replacing a damaged copy. Returns its ID and its new path.
pub fn archive_build(executable: &Path, output_directory: &Path) -> Result<(BuildId, PathBuf), StorageError> {
    let (build_id, contents) = read_build(executable)?;
    pin_build(output_directory, build_id)?;
    let path = get_build_path(output_directory, build_id);
    write_build(&path, &contents).map(|()| (build_id, path))
}
