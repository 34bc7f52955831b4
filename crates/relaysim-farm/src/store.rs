//! Durable storage of builds and bundles.
//!
//! | Key | Object |
//! | --- | --- |
//! | `builds/BUILD_ID` | An executable |
//! | `failures/TEST-SEED-DIGEST.bundle` | The bundle of a verdict |
//! | `provisional/SUBMISSION/SEED-TOKEN` | The bundle of an execution that awaits its comparison |
//!
//! Different contents never share a key, so a worker with a stale lease cannot replace the bundle of a verdict.

use crate::protocol::LeaseId;
use crate::{FarmError, SubmissionId};
use futures_util::{StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::{ObjectStore, ObjectStoreExt};
use std::path::Path;
use std::sync::Arc;

/// Keeps a file name below the usual limit of 255 bytes.
const MAX_TEST_NAME_LENGTH: usize = 120;

/// An object store whose writes are atomic and durable.
#[derive(Clone, Debug)]
pub struct Store {
    objects: Arc<dyn ObjectStore>,
}

impl Store {
    /// Opens the existing `directory`. Each write syncs the file and its directory.
    pub fn open_directory(directory: &Path) -> Result<Self, FarmError> {
        Ok(Self { objects: Arc::new(LocalFileSystem::new_with_prefix(directory)?.with_fsync(true)) })
    }

    /// Returns after `bytes` is durable under `key`.
    pub async fn save_object(&self, key: &str, bytes: Vec<u8>) -> Result<(), FarmError> {
        self.objects.put(&key.into(), bytes.into()).await?;
        Ok(())
    }

    /// Returns the object under `key`, or `None` if it does not exist.
    pub async fn load_object(&self, key: &str) -> Result<Option<Vec<u8>>, FarmError> {
        match self.objects.get(&key.into()).await {
            Ok(object) => Ok(Some(object.bytes().await?.into())),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Deletes those of `keys` that exist.
    pub async fn delete_objects(&self, keys: Vec<String>) -> Result<(), FarmError> {
        let keys = futures_util::stream::iter(keys).map(|key| Ok(key.into())).boxed();
        let mut results = self.objects.delete_stream(keys);
        while let Some(result) = results.next().await {
            if !matches!(result, Err(object_store::Error::NotFound { .. })) {
                result?;
            }
        }
        Ok(())
    }

    /// Deletes the provisional bundles that killed workers left. Every seed of the submission must have a verdict.
    pub async fn delete_provisional_bundles(&self, submission_id: SubmissionId) -> Result<(), FarmError> {
        let prefix = format_provisional_prefix(submission_id).into();
        let keys =
            self.objects.list(Some(&prefix)).map_ok(|object| String::from(object.location)).try_collect().await?;
        self.delete_objects(keys).await
    }
}

pub(crate) fn format_failure_key(test: &str, seed: u64, bundle_bytes: &[u8]) -> String {
    let mut name =
        test.replace("::", "-").replace(|character: char| !character.is_ascii_alphanumeric() && character != '-', "_");
    name.truncate(MAX_TEST_NAME_LENGTH);
    format!("failures/{name}-{seed}-{}.bundle", &blake3::hash(bundle_bytes).to_hex()[..12])
}

fn format_provisional_prefix(submission_id: SubmissionId) -> String {
    format!("provisional/{}", submission_id.0)
}

pub(crate) fn format_provisional_key(lease_id: LeaseId) -> String {
    format!("{}/{}-{}", format_provisional_prefix(lease_id.submission_id), lease_id.seed, lease_id.fencing_token)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failure_key_is_one_short_file_name_per_content() {
        assert!(format_failure_key("relay::../é x", 7, b"a").starts_with("failures/relay-_____x-7-"));
        assert!(format_failure_key(&"n".repeat(1000), u64::MAX, b"a").len() < 200);
        assert_ne!(format_failure_key("test", 7, b"a"), format_failure_key("test", 7, b"b"));
    }
}
