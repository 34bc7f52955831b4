//! The copy of a separate store into the ledger.

use super::FarmStore;
use crate::LedgerLocation;
use crate::server::diagnosis::verify_capture;
use crate::server::ledger_pool::LedgerPool;
use crate::server::objects::{verify_build, verify_bundle};
use crate::server::require_input;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use relaysim_campaign::store::format_build_key;
use relaysim_campaign::{CampaignError, LeasePolicy, Store};
use relaysim_format::BuildId;
use std::sync::Arc;

const CONCURRENT_OBJECT_COUNT: usize = 8;

/// The totals of [`copy_store`].
#[derive(Debug, Default)]
pub struct StoreCopy {
    /// The number of objects that were copied, read back and verified.
    pub copied_count: u64,
    /// The number of objects that the ledger already had intact.
    pub present_count: u64,
    /// A message for each object that is missing or damaged both in the ledger and in the source.
    pub defects: Vec<String>,
}

enum ObjectCopy {
    Copied,
    Present,
    Defective(String),
}

/// Copies every build and bundle that the ledger names from `source` into the ledger, and verifies its digest there.
/// It only reads `source`, and a repetition resumes it. No coordinator may write to `source` meanwhile.
pub async fn copy_store(
    location: LedgerLocation,
    source: &Store,
    mut on_object: impl FnMut(),
) -> Result<StoreCopy, CampaignError> {
    let pool = Arc::new(LedgerPool::connect(location, LeasePolicy::default(), false).await?);
    check_same_farm(&pool, source).await?;
    let (destination, mut totals) = (&FarmStore::new(None, &pool), StoreCopy::default());
    let references = pool.run_operation(|ledger| async move {
        let keys = [ledger.list_provisional_bundle_keys().await?, ledger.list_diagnosis_keys().await?].concat();
        Ok((ledger.list_builds().await?, keys))
    });
    let (builds, keys) = references.await?;
    let builds = builds.into_iter().map(|(id, prefix)| (format_build_key(&prefix), Some(id)));
    let mut objects = Vec::from_iter(builds.chain(keys.into_iter().map(|key| (key, None))));
    let mut position = (i64::MIN, String::new());
    loop {
        let mut copies = stream::iter(objects)
            .map(|(key, build_id)| async move { copy_object(source, destination, &key, build_id).await })
            .buffer_unordered(CONCURRENT_OBJECT_COUNT);
        while let Some(copy) = copies.try_next().await? {
            match copy {
                ObjectCopy::Copied => totals.copied_count += 1,
                ObjectCopy::Present => totals.present_count += 1,
                ObjectCopy::Defective(message) => totals.defects.push(message),
            }
            on_object();
        }
        let page = pool.run_operation(|ledger| async move { ledger.list_verdict_bundle_keys(position).await });
        let Some((keys, next_position)) = page.await? else { return Ok(totals) };
        (objects, position) = (keys.into_iter().map(|key| (key, None)).collect(), next_position);
    }
}

/// Fails if `source` has builds, and the ledger knows none of them. Each upload has a random prefix.
async fn check_same_farm(pool: &LedgerPool, source: &Store) -> Result<(), CampaignError> {
    let keys = source.list_keys("builds", usize::MAX).await?;
    let prefixes = pool.run_operation(|ledger| async move { ledger.list_upload_prefixes().await }).await?;
    require_input(keys.is_empty() || prefixes.iter().any(|prefix| keys.contains(&format_build_key(prefix))), || {
        format!(
            "the ledger of --ledger-url names none of the {} builds in --store-url; it belongs to another farm",
            keys.len()
        )
    })
}

/// `build_id` is `None` for a bundle or a capture.
async fn copy_object(
    source: &Store,
    destination: &FarmStore,
    key: &str,
    build_id: Option<BuildId>,
) -> Result<ObjectCopy, CampaignError> {
    let verify_object = async |bytes: Option<Vec<u8>>| {
        let bytes = Bytes::from(bytes.ok_or_else(|| format!("{key} is missing"))?);
        let result = match build_id {
            Some(id) => verify_build(id, bytes.clone()).await,
            None if key.ends_with(".pcapng") => verify_capture(key, &bytes),
            None => verify_bundle(key, bytes.clone()).await.map(drop),
        };
        result.map(|()| bytes).map_err(|error| format!("{key} is damaged: {error}"))
    };
    if verify_object(destination.load_object(key).await?).await.is_ok() {
        return Ok(ObjectCopy::Present);
    }
    match verify_object(source.load_object(key).await?).await {
        Ok(bytes) => destination.save_object(key, bytes).await?,
        Err(message) => return Ok(ObjectCopy::Defective(message)),
    }
    let copy = verify_object(destination.load_object(key).await?).await;
    Ok(copy.map_or_else(ObjectCopy::Defective, |_| ObjectCopy::Copied))
}
