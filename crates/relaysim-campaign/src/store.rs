//! Durable storage of builds and bundles.
//!
//! | Key in an output directory | Key on a farm | Object |
//! | --- | --- | --- |
//! | `builds/BUILD_ID` | `builds/BUILD_ID-UPLOAD/executable.zst` | An executable |
//! | `failures/TEST-SEED-DIGEST.bundle` | `failures/RESULT_SET/TEST-SEED-DIGEST.bundle` | The bundle of a verdict. On a farm, also of a seed's first failure |
//! | `provisional/RESULT_SET/SEED-TOKEN-NONCE.bundle` | The same | The bundle of an execution that awaits its comparison |
//!
//! Different contents never share a key, so a worker with a stale lease cannot replace the bundle of a verdict.

use crate::protocol::{LeaseId, TaskId};
use crate::{CampaignError, ResultSetId};
use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::{ObjectStore, ObjectStoreExt};
use relaysim_runner::format_failure_key;
use std::collections::HashSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

/// Keeps a file name below the usual limit of 255 bytes.
const MAX_KEY_LENGTH: usize = 220;
/// The time without a response after which an operation also starts at the next endpoint.
const HEDGE_DELAY: Duration = Duration::from_secs(5);

/// The time that a server has for a response, besides that of an upload, and for each part of a download.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 100_000;

/// An object store whose writes are atomic and durable.
#[derive(Clone, Debug)]
pub struct Store {
    /// Equivalent ways to reach the same objects.
    endpoints: Arc<[Arc<dyn ObjectStore>]>,
    preferred_index: Arc<AtomicUsize>,
    /// The root of a store in the local file system.
    directory: Option<Arc<Path>>,
    /// The inode and creation time of each subdirectory whose entry, and those of its ancestors, a write has synced.
    synced_directories: Arc<Mutex<HashSet<(u64, SystemTime)>>>,
}

impl Store {
    /// The number of keys that one request to S3 can delete.
    pub const MAX_DELETION_COUNT: usize = 1000;

    /// Opens the existing `directory`. Each write syncs the file and its directory.
    pub fn open_directory(directory: &Path) -> Result<Self, CampaignError> {
        let objects: Arc<dyn ObjectStore> = Arc::new(LocalFileSystem::new_with_prefix(directory)?.with_fsync(true));
        Ok(Self { directory: Some(directory.into()), ..Self::from_endpoints(vec![objects]) })
    }

    /// Creates a store whose `endpoints` all have the same objects. They need no timeout of their own.
    pub fn from_endpoints(endpoints: Vec<Arc<dyn ObjectStore>>) -> Self {
        assert!(!endpoints.is_empty(), "a store needs at least one endpoint");
        Self {
            endpoints: endpoints.into(),
            preferred_index: Arc::default(),
            directory: None,
            synced_directories: Arc::default(),
        }
    }

    /// Returns after `bytes` is durable under `key`.
    pub async fn save_object(&self, key: &str, bytes: impl Into<Bytes>) -> Result<(), CampaignError> {
        let bytes = &bytes.into();
        let timeout = RESPONSE_TIMEOUT + Duration::from_secs(bytes.len() as u64 / MIN_UPLOAD_BYTES_PER_SECOND);
        self.run_operation(|Endpoint(objects)| async move {
            self.limit_time(timeout, objects.put(&key.into(), bytes.clone().into())).await.map(drop)
        })
        .await?;
        let Some(directory) = &self.directory else { return Ok(()) };
        let metadata = directory.join(key).with_file_name("").metadata().ok();
        let identity = metadata.and_then(|metadata| Some((metadata.ino(), metadata.created().ok()?)));
        let lock_directories = || self.synced_directories.lock().expect("no holder of the lock panics");
        if identity.is_some_and(|identity| lock_directories().contains(&identity)) {
            return Ok(());
        }
        // `put` syncs a directory's entry only if it created the directory. An earlier call can have failed to.
        for path in Vec::from_iter(Path::new(key).ancestors().skip(2).map(|ancestor| directory.join(ancestor))) {
            let sync = async { tokio::fs::File::open(&path).await?.sync_all().await };
            sync.await.map_err(|source| CampaignError::File { path: path.clone(), source })?;
        }
        lock_directories().extend(identity);
        Ok(())
    }

    /// Returns the object under `key`, or `None` if every endpoint answers that it does not exist. One server of a
    /// cluster can lack an object that another has.
    pub async fn load_object(&self, key: &str) -> Result<Option<Vec<u8>>, CampaignError> {
        let not_found_count = &AtomicUsize::new(0);
        let operation = self.run_operation(|Endpoint(objects)| async move {
            let result = self.limit_time(RESPONSE_TIMEOUT, objects.get(&key.into())).await;
            not_found_count.fetch_add(result.as_ref().is_err_and(is_missing_object).into(), Ordering::Relaxed);
            let object = result?;
            if self.directory.is_some() {
                return object.bytes().await.map(Vec::from);
            }
            let (mut chunks, mut bytes) = (object.into_stream(), Vec::new());
            while let Some(chunk) = self.limit_time(RESPONSE_TIMEOUT, chunks.try_next()).await? {
                bytes.extend_from_slice(&chunk);
            }
            Ok(bytes)
        });
        match (operation.await, not_found_count.load(Ordering::Relaxed)) {
            (Ok(bytes), _) => Ok(Some(bytes)),
            (Err(error), 0) => Err(error),
            (Err(_), count) if count == self.endpoints.len() => Ok(None),
            (Err(_), _) => {
                Err(CampaignError::Unavailable(format!("{key} is missing, or on a store server that is down")))
            }
        }
    }

    /// Deletes those of `keys` that exist.
    pub async fn delete_objects(&self, keys: Vec<String>) -> Result<(), CampaignError> {
        let keys = &keys;
        self.run_operation(|Endpoint(objects)| async move {
            let mut results =
                objects.delete_stream(futures_util::stream::iter(keys.clone()).map(|key| Ok(key.into())).boxed());
            while let Some(result) = self.limit_time(RESPONSE_TIMEOUT, async { Ok(results.next().await) }).await? {
                if !result.as_ref().is_err_and(is_missing_object) {
                    result?;
                }
            }
            Ok(())
        })
        .await
    }

    /// Returns the keys of at most `max_count` objects under the directory `prefix`.
    pub async fn list_keys(&self, prefix: &str, max_count: usize) -> Result<Vec<String>, CampaignError> {
        self.run_operation(|Endpoint(objects)| {
            let page = objects.list(Some(&prefix.into())).take(max_count);
            self.limit_time(RESPONSE_TIMEOUT, page.map_ok(|object| String::from(object.location)).try_collect())
        })
        .await
    }

    /// Deletes a bounded number of the objects under the directory `prefix`. Returns whether none is left.
    pub async fn delete_page(&self, prefix: &str) -> Result<bool, CampaignError> {
        let keys = self.list_keys(prefix, Self::MAX_DELETION_COUNT).await?;
        let is_last_page = keys.len() < Self::MAX_DELETION_COUNT;
        self.delete_objects(keys).await?;
        if let (true, Some(directory)) = (is_last_page, &self.directory) {
            // This fails if the directory never existed, or a stale worker has just saved an object in it.
            let _ = tokio::fs::remove_dir(directory.join(prefix)).await;
        }
        Ok(is_last_page)
    }

    /// Deletes the provisional bundles that killed workers left. The ledger must name none of them.
    pub async fn delete_provisional_bundles(&self, id: ResultSetId) -> Result<(), CampaignError> {
        while !self.delete_page(&format_provisional_prefix(id)).await? {}
        Ok(())
    }

    /// Applies `timeout` to a `request` to a server.
    async fn limit_time<T>(
        &self,
        timeout: Duration,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> object_store::Result<T> {
        if self.directory.is_some() {
            return request.await;
        }
        let create_error =
            |_| object_store::Error::Generic { store: "S3", source: format!("no response within {timeout:?}").into() };
        tokio::time::timeout(timeout, request).await.map_err(create_error)?
    }

    /// Returns the first success of the idempotent `operation` at any endpoint, or else the last error.
    async fn run_operation<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        operation: impl Fn(Endpoint) -> F,
    ) -> Result<T, CampaignError> {
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        let mut offsets = 0..self.endpoints.len();
        let mut attempts = FuturesUnordered::new();
        loop {
            if let Some(offset) = offsets.next() {
                let index = (first_index + offset) % self.endpoints.len();
                let attempt = operation(Endpoint(self.endpoints[index].clone()));
                attempts.push(async move { (index, attempt.await) });
            }
            match tokio::time::timeout(HEDGE_DELAY, attempts.next()).await {
                Ok(Some((index, Ok(value)))) => {
                    self.preferred_index.store(index, Ordering::Relaxed);
                    return Ok(value);
                }
                Ok(Some((_, Err(error)))) if attempts.is_empty() && offsets.is_empty() => return Err(error.into()),
                _ => {}
            }
        }
    }
}

/// S3 also answers 404 if the whole bucket is missing, and only the body tells the difference.
fn is_missing_object(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::NotFound { source, .. } if !source.to_string().contains("<Code>NoSuchBucket<"))
}

/// Hides the trait object's lifetime, with which rustc cannot prove that a closure's future is `Send`.
struct Endpoint(Arc<dyn ObjectStore>);

/// The role of a stored bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BundleKind {
    /// It belongs to a verdict.
    Failure,
    /// Its execution awaits a comparison.
    Provisional,
}

/// Returns the kind and the result set's ID, if `key` has the form of a bundle's key on a farm.
pub fn parse_bundle_key(key: &str) -> Option<(BundleKind, i64)> {
    let (kind, id, name) = itertools::Itertools::collect_tuple(key.split('/'))?;
    let (kind, stem) = match kind {
        "failures" => (BundleKind::Failure, name.strip_suffix(".bundle")?),
        // The keys of release 0.1.0 have no extension.
        "provisional" => (BundleKind::Provisional, name.strip_suffix(".bundle").unwrap_or(name)),
        _ => return None,
    };
    let is_valid_stem =
        !stem.is_empty() && stem.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    (is_valid_stem && key.len() <= MAX_KEY_LENGTH).then_some((kind, id.parse().ok()?))
}

/// Returns the key of the compressed build under `prefix`.
pub fn format_build_key(prefix: &str) -> String {
    format!("{prefix}/executable.zst")
}

/// On a farm, campaigns share no bundle, so each can be deleted alone.
pub fn format_failure_prefix(result_set_id: ResultSetId) -> String {
    format!("failures/{}", result_set_id.0)
}

/// Returns the key of a passing seed's bundle. The ledger does not hold it, so it depends on the campaign's `spec_digest`.
pub fn format_pass_key(test: &str, seed: u64, spec_digest: &str) -> String {
    format_failure_key("passes", test, seed, spec_digest.as_bytes())
}

pub(crate) fn format_provisional_prefix(id: ResultSetId) -> String {
    format!("provisional/{}", id.0)
}

/// Returns the key of the provisional bundle of a task. After a restore, only the nonce distinguishes two leases.
pub fn format_provisional_key(TaskId { lease_id, seed }: TaskId) -> String {
    let LeaseId { result_set_id, fencing_token, nonce, .. } = lease_id;
    format!("{}/{seed}-{fencing_token}-{nonce}.bundle", format_provisional_prefix(result_set_id))
}

/// Returns whether an execution of the task `id` can have the bundle `key`.
pub fn is_execution_key(key: &str, id: TaskId) -> bool {
    key == format_provisional_key(id)
        || parse_bundle_key(key) == Some((BundleKind::Failure, id.lease_id.result_set_id.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failure_key_is_one_short_file_name_per_content() {
        assert!(format_failure_key("failures", "relay::../é x", 7, b"a").starts_with("failures/relay-_____x-7-"));
        let prefix = format_failure_prefix(ResultSetId(i64::MIN));
        let longest_key = format_failure_key(&prefix, &"n".repeat(1000), u64::MAX, b"a");
        assert_eq!(parse_bundle_key(&longest_key), Some((BundleKind::Failure, i64::MIN)));
        assert_ne!(format_failure_key("failures", "test", 7, b"a"), format_failure_key("failures", "test", 7, b"b"));
    }

    #[tokio::test]
    async fn an_object_is_missing_only_if_every_endpoint_answers() {
        let [empty, complete, failing] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        std::fs::write(complete.path().join("key"), "a").unwrap();
        std::os::unix::fs::symlink("key", failing.path().join("key")).unwrap();
        let load_object = async |directories: [&tempfile::TempDir; 2]| {
            let endpoints =
                directories.map(|directory| Store::open_directory(directory.path()).unwrap().endpoints[0].clone());
            Store::from_endpoints(endpoints.into()).load_object("key").await
        };
        assert_eq!(load_object([&empty, &empty]).await.unwrap(), None);
        assert_eq!(load_object([&empty, &complete]).await.unwrap().unwrap(), b"a");
        for directories in [[&empty, &failing], [&failing, &empty]] {
            assert!(matches!(load_object(directories).await, Err(CampaignError::Unavailable(_))));
        }
    }

    #[test]
    fn lease_that_a_restored_ledger_repeats_has_another_key() {
        let keys = [1, 2]
            .map(|nonce| format_provisional_key(TaskId { lease_id: LeaseId { nonce, ..LeaseId::default() }, seed: 0 }));
        assert_ne!(keys[0], keys[1]);
        for key in [&keys[0], "provisional/0/0-0"] {
            assert_eq!(parse_bundle_key(key), Some((BundleKind::Provisional, 0)));
        }
    }

    #[test]
    fn other_objects_are_no_bundles() {
        for key in
            ["token", "ledger.sqlite", "failures/../token", "provisional/1/..", "builds/1/a", "failures/1/a/b.bundle"]
        {
            assert_eq!(parse_bundle_key(key), None, "{key}");
        }
    }

    #[tokio::test]
    #[ignore = "needs strace"]
    async fn save_syncs_the_entries_of_directories_that_already_exist() {
        const PATH_VARIABLE: &str = "RELAYSIM_TEST_STORE_PATH";
        if let Some(path) = std::env::var_os(PATH_VARIABLE) {
            return Store::open_directory(path.as_ref()).unwrap().save_object("a/b/key", "contents").await.unwrap();
        }
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().canonicalize().unwrap();
        std::fs::create_dir_all(root.join("a/b")).unwrap();
        let mut command = std::process::Command::new("strace");
        command.args(["-fy", "--trace=fsync"]).arg(std::env::current_exe().unwrap()).env(PATH_VARIABLE, &root);
        command.args(["--ignored", "--exact", std::thread::current().name().unwrap()]);
        let trace = String::from_utf8(command.output().unwrap().stderr).unwrap();
        for suffix in ["/a/b/key", "/a/b>", "/a>", ">"] {
            assert!(trace.contains(&format!("{}{suffix}", root.display())), "{suffix} is missing from {trace}");
        }
    }
}
