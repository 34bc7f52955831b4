//! Keeps a damaged executable from deciding a verdict.

use crate::CampaignError;
use relaysim_format::BuildId;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;
use tokio::sync::Mutex;

/// A digest is valid for this multiple of the time that it took, which is about 1 s for 20 MB. Each longer run is
/// thus followed by a digest, and shorter runs share one at a cost of 1%.
const DIGEST_LIFETIME_FACTOR: u32 = 100;

/// The inode, size and change time of a file. Every write through the file system changes them.
pub type FileVersion = (u64, u64, i64, i64);

/// An executable file that a worker verifies before and after each execution.
#[derive(Debug)]
pub struct VerifiedBuild {
    id: BuildId,
    path: PathBuf,
    /// The version that had the digest `id`, and when that result expires.
    last_verification: Mutex<Option<(FileVersion, Instant)>>,
}

impl VerifiedBuild {
    /// Refers to the build `id` in an output or cache `directory`. The file need not exist yet.
    pub fn new(directory: &Path, id: BuildId) -> Self {
        Self { id, path: relaysim_runner::get_build_path(directory, id), last_verification: Mutex::default() }
    }

    /// The expected digest.
    pub fn id(&self) -> BuildId {
        self.id
    }

    /// The path of the file.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Fails if the file is missing or does not have the digest `id`. Returns the version that has it.
    pub async fn verify_digest(&self) -> Result<FileVersion, CampaignError> {
        let mut last_verification = self.last_verification.lock().await;
        let (id, path, start_time) = (self.id, &self.path, Instant::now());
        let metadata = path.metadata().map_err(|source| CampaignError::File { path: path.clone(), source })?;
        let version = (metadata.ino(), metadata.size(), metadata.ctime(), metadata.ctime_nsec());
        if last_verification
            .is_none_or(|(last_version, expiry_time)| last_version != version || expiry_time <= start_time)
        {
            *last_verification = None;
            let path = path.clone();
            tokio::task::spawn_blocking(move || relaysim_runner::verify_build(&path, id)).await??;
            *last_verification = Some((version, start_time + start_time.elapsed() * DIGEST_LIFETIME_FACTOR));
        }
        Ok(version)
    }
}
