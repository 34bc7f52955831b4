//! Keeps a damaged executable from deciding a verdict.

use crate::CampaignError;
use relaysim_format::BuildId;
use relaysim_runner::StorageError;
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
    state: Mutex<VerificationState>,
}

#[derive(Debug, Default)]
struct VerificationState {
    /// The digest of the build's [run image](relaysim_runner::write_run_image), while the file can be that.
    image_digest: Option<BuildId>,
    /// The version that had one of the two digests, and when that result expires.
    last_verification: Option<(FileVersion, Instant)>,
}

impl VerifiedBuild {
    /// Refers to the build `id` in an output or cache `directory`. The file need not exist yet.
    pub fn new(directory: &Path, id: BuildId) -> Self {
        Self { id, path: relaysim_runner::get_build_path(directory, id), state: Mutex::default() }
    }

    /// Lets the file be the run image with `digest` too, or with `None`, only the whole build.
    pub async fn set_image_digest(&self, digest: Option<BuildId>) {
        *self.state.lock().await = VerificationState { image_digest: digest, last_verification: None };
    }

    /// Returns whether the file can be a run image.
    pub async fn accepts_image(&self) -> bool {
        self.state.lock().await.image_digest.is_some()
    }

    /// The expected digest.
    pub fn id(&self) -> BuildId {
        self.id
    }

    /// The path of the file.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Fails if the file is missing or has another digest. Returns the verified version.
    pub async fn verify_digest(&self) -> Result<FileVersion, CampaignError> {
        let VerificationState { image_digest, last_verification } = &mut *self.state.lock().await;
        let (id, path, start_time) = (self.id, &self.path, Instant::now());
        let metadata = path.metadata().map_err(|source| CampaignError::File { path: path.clone(), source })?;
        let version = (metadata.ino(), metadata.size(), metadata.ctime(), metadata.ctime_nsec());
        if last_verification
            .is_none_or(|(last_version, expiry_time)| last_version != version || expiry_time <= start_time)
        {
            *last_verification = None;
            let path = path.clone();
            match tokio::task::spawn_blocking(move || relaysim_runner::verify_build(&path, id)).await? {
                Err(StorageError::BuildMismatch { actual, .. }) if Some(actual) == *image_digest => {}
                result => result?,
            }
            *last_verification = Some((version, start_time + start_time.elapsed() * DIGEST_LIFETIME_FACTOR));
        }
        Ok(version)
    }
}
