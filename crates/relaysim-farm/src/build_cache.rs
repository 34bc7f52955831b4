//! A worker's downloaded builds.

use crate::FarmClient;
use crate::build_archive::BuildForm;
use relaysim_campaign::format_error;
use relaysim_campaign::{CampaignError, VerifiedBuild};
use relaysim_format::BuildId;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;
use tempfile::{NamedTempFile, TempDir};

const MAX_BUILD_COUNT: usize = 16;
const DIRECTORY_PREFIX: &str = "relaysim-worker-";
const LOCK_FILE_NAME: &str = "lock";

#[derive(Clone)]
struct Entry {
    /// Every other reference is an attempt that needs the file.
    build: Arc<VerifiedBuild>,
    /// Makes concurrent attempts share a download. Once the file has been the whole build, an attempt can rely on
    /// that, so no image replaces it.
    has_been_whole: Arc<tokio::sync::Mutex<bool>>,
}

/// A private directory with the most recently used builds. Dropping it deletes them.
pub(crate) struct BuildCache {
    directory: TempDir,
    /// Least recently used first.
    entries: Mutex<Vec<Entry>>,
    _lock: File,
}

impl BuildCache {
    /// Creates a cache in `parent_directory`, and deletes those that killed workers left there.
    pub fn new(parent_directory: &Path) -> io::Result<Self> {
        for entry in fs::read_dir(parent_directory)?.flatten() {
            if entry.file_name().as_encoded_bytes().starts_with(DIRECTORY_PREFIX.as_bytes())
                && File::open(entry.path().join(LOCK_FILE_NAME)).is_ok_and(|file| file.try_lock().is_ok())
            {
                // Another starting worker can delete it concurrently.
                let _ = fs::remove_dir_all(entry.path());
            }
        }
        let directory = TempDir::with_prefix_in(DIRECTORY_PREFIX, parent_directory)?;
        // The file gets its name only after it is locked.
        let lock = NamedTempFile::new_in(&directory)?;
        lock.as_file().lock()?;
        Ok(Self { _lock: lock.persist(directory.path().join(LOCK_FILE_NAME))?, directory, entries: Mutex::default() })
    }

    /// Returns the build `id`, after downloading it if it is missing, damaged, or only an image although `form` is not.
    pub async fn fetch_build(
        &self,
        client: &FarmClient,
        id: BuildId,
        form: BuildForm,
    ) -> Result<Arc<VerifiedBuild>, CampaignError> {
        let start_time = Instant::now();
        let Entry { build, has_been_whole } = self.use_entry(id);
        // Other runs continue while the whole build replaces its image.
        if form == BuildForm::RunImage && build.verify_digest().await.is_ok() {
            return Ok(build);
        }
        let mut has_been_whole = has_been_whole.lock().await;
        match build.verify_digest().await {
            Ok(_) if *has_been_whole || form == BuildForm::RunImage => return Ok(build),
            Err(error) if fs::remove_file(build.path()).is_ok() => {
                tracing::warn!("downloading a cached build again: {}", format_error(&error));
            }
            _ => {}
        }
        let form = if *has_been_whole { BuildForm::Whole } else { form };
        self.evict_builds(MAX_BUILD_COUNT);
        // The wait for another attempt's download counts, so attempts that need a missing build fail together.
        let client =
            client.clone().with_retry_timeout(FarmClient::OBJECT_RETRY_TIMEOUT.saturating_sub(start_time.elapsed()));
        let digest = loop {
            let error = match client.replace_build(id, form, build.path().into()).await {
                Ok(digest) => break digest,
                Err(error) => error,
            };
            let is_full = matches!(&error, CampaignError::File { source, .. }
                if [ErrorKind::StorageFull, ErrorKind::QuotaExceeded].contains(&source.kind()));
            if !is_full || self.evict_builds(0) == 0 {
                return Err(error);
            }
        };
        *has_been_whole = digest == id;
        build.set_image_digest((digest != id).then_some(digest)).await;
        // A run unpacks the shared libraries that its build contains into the same file system.
        if let (Ok(statistics), Ok(metadata)) = (rustix::fs::statvfs(build.path()), build.path().metadata())
            && statistics.f_bavail * statistics.f_frsize < metadata.len()
        {
            self.evict_builds(0);
        }
        Ok(build)
    }

    /// Returns the builds that are not being downloaded.
    pub fn list_builds(&self) -> BTreeSet<BuildId> {
        self.lock_entries().iter().filter(|entry| entry.build.path().exists()).map(|entry| entry.build.id()).collect()
    }

    fn lock_entries(&self) -> MutexGuard<'_, Vec<Entry>> {
        self.entries.lock().expect("no holder of the lock panics")
    }

    fn use_entry(&self, id: BuildId) -> Entry {
        let mut entries = self.lock_entries();
        let entry = entries.extract_if(.., |entry| entry.build.id() == id).next().unwrap_or_else(|| Entry {
            build: Arc::new(VerifiedBuild::new(self.directory.path(), id)),
            has_been_whole: Arc::default(),
        });
        entries.push(entry.clone());
        entry
    }

    /// Deletes the unused builds other than the `kept_count` most recent entries. Returns their number.
    fn evict_builds(&self, kept_count: usize) -> usize {
        let mut entries = self.lock_entries();
        let range = ..entries.len().saturating_sub(kept_count);
        let unused_entries = entries.extract_if(range, |entry| Arc::strong_count(&entry.build) == 1);
        // The file of a failed download does not exist.
        unused_entries.filter(|entry| fs::remove_file(entry.build.path()).is_ok()).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deletes_only_the_caches_of_dead_workers() {
        let parent = tempfile::tempdir().unwrap();
        let live_cache = BuildCache::new(parent.path()).unwrap();
        let dead_path = BuildCache::new(parent.path()).unwrap().directory.keep();
        assert!(dead_path.exists());
        BuildCache::new(parent.path()).unwrap();
        assert!(live_cache.directory.path().exists() && !dead_path.exists());
    }

    #[test]
    fn evicts_only_unused_builds() {
        let parent = tempfile::tempdir().unwrap();
        let cache = BuildCache::new(parent.path()).unwrap();
        let builds = [0, 1, 2].map(|byte| cache.use_entry(BuildId([byte; 32])).build);
        let paths = builds.each_ref().map(|build| build.path().to_owned());
        paths.iter().for_each(|path| relaysim_runner::write_durably(path, b"").unwrap());
        let _used_build = builds.into_iter().next();
        assert_eq!(cache.evict_builds(1), 1);
        assert_eq!(paths.map(|path| path.exists()), [true, false, true]);
    }
}
