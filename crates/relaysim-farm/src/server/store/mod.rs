//! Where a coordinator keeps builds and bundles: in its ledger, or in a separate [`Store`].

mod copy;
mod s3;

pub use copy::{StoreCopy, copy_store};
pub use s3::open_s3_store;

use super::commit_queue::CommitQueue;
use super::ledger_pool::LedgerPool;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use relaysim_campaign::protocol::{AttemptError, ExchangeRequest, Execution, Report};
use relaysim_campaign::{CampaignError, Ledger, Store};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;

const MIN_WRITE_BYTES_PER_SECOND: u64 = 1 << 20;
const MAX_QUEUED_OBJECT_BYTES: usize = 256 << 10;
const MAX_OBJECTS_PER_COMMIT: usize = 64;
const BUNDLE_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// Has the operations and the durability of a [`Store`].
#[derive(Clone)]
pub(super) enum FarmStore {
    Separate(Store),
    /// The semaphore reserves some of the ledger's connections for exchanges and reads.
    /// Small objects share transactions.
    Ledger(Arc<LedgerPool>, Arc<Semaphore>, Arc<CommitQueue<(String, Bytes)>>),
}

impl FarmStore {
    pub fn new(separate_store: Option<Store>, pool: &Arc<LedgerPool>) -> Self {
        if let Some(store) = separate_store {
            return Self::Separate(store);
        }
        let permits = Arc::new(Semaphore::new(pool.get_max_connection_count().div_ceil(2) as usize));
        // The queue needs no permit, for which it would wait behind all downloads.
        let queue_pool = pool.clone();
        let queue =
            CommitQueue::start(MAX_OBJECTS_PER_COMMIT, move |objects| save_in_ledger(queue_pool.clone(), objects));
        Self::Ledger(pool.clone(), permits, queue.into())
    }

    pub async fn save_object(&self, key: &str, bytes: Bytes) -> Result<(), CampaignError> {
        match self {
            Self::Separate(store) => store.save_object(key, bytes).await,
            Self::Ledger(.., queue) if bytes.len() <= MAX_QUEUED_OBJECT_BYTES => {
                queue.commit_item((key.into(), bytes)).await
            }
            Self::Ledger(pool, permits, _) => {
                let _permit = permits.acquire().await;
                save_in_ledger(pool.clone(), vec![(key.into(), bytes)]).await
            }
        }
    }

    pub async fn load_object(&self, key: &str) -> Result<Option<Vec<u8>>, CampaignError> {
        let (pool, _permit) = match self {
            Self::Separate(store) => return store.load_object(key).await,
            Self::Ledger(pool, permits, _) => (pool, permits.acquire().await),
        };
        let (mut bytes, mut chunk_index) = (Vec::new(), 0);
        loop {
            // A key determines its contents, so only the absence of a chunk needs the confirmation of the standby.
            let load_chunk = |ledger: Ledger| async move { ledger.load_chunk(key, chunk_index).await };
            let chunk = match pool.run_on_primary(Duration::ZERO, load_chunk).await? {
                None => pool.run_operation(load_chunk).await?,
                chunk => chunk,
            };
            let Some((chunk, chunk_count)) = chunk else { return Ok(None) };
            bytes.extend_from_slice(&chunk);
            chunk_index += 1;
            if chunk_index >= chunk_count {
                return Ok(Some(bytes));
            }
        }
    }

    /// Checks that the store accepts a write.
    pub async fn check_access(&self) -> Result<(), CampaignError> {
        self.save_object("health", "ok".into()).await
    }

    pub async fn delete_objects(&self, keys: Vec<String>) -> Result<(), CampaignError> {
        match self {
            Self::Separate(store) => store.delete_objects(keys).await,
            Self::Ledger(pool, ..) => {
                pool.run_committing_operation(|ledger| async move { ledger.delete_objects(&keys).await }).await
            }
        }
    }

    pub async fn delete_page(&self, prefix: &str) -> Result<bool, CampaignError> {
        match self {
            Self::Separate(store) => store.delete_page(prefix).await,
            Self::Ledger(pool, ..) => {
                pool.run_committing_operation(|ledger| async move { ledger.delete_object_page(prefix).await }).await
            }
        }
    }

    /// Like [`Self::reject_verdicts_without_bundle`], for a separate store. An outage must not delay the renewal of
    /// leases, so without a timely answer the acknowledgement of the upload stands.
    pub async fn check_separate_bundles(&self, request: &mut ExchangeRequest) {
        let Self::Separate(store) = self else { return };
        let find_missing_key = async |key: String| matches!(store.load_object(&key).await, Ok(None)).then_some(key);
        let checks = FuturesUnordered::from_iter(list_bundle_keys(request).map(find_missing_key));
        let missing_keys: Vec<_> = checks.take_until(tokio::time::sleep(BUNDLE_CHECK_TIMEOUT)).collect().await;
        reject_failures(request, "store", |key| missing_keys.iter().flatten().any(|missing| missing == key));
    }

    /// Turns each verdict whose bundle `ledger` lacks into a failed attempt. A restore, or a failover without synchronous
    /// replication, can discard a bundle and keep the lease under which it was saved.
    pub async fn reject_verdicts_without_bundle(
        &self,
        ledger: &Ledger,
        requests: &mut [ExchangeRequest],
    ) -> Result<(), CampaignError> {
        let keys = Vec::from_iter(requests.iter().flat_map(list_bundle_keys));
        if matches!(self, Self::Separate(_)) || keys.is_empty() {
            return Ok(());
        }
        let stored_keys = ledger.find_stored_keys(&keys).await?;
        requests.iter_mut().for_each(|request| reject_failures(request, "ledger", |key| !stored_keys.contains(key)));
        Ok(())
    }
}

async fn save_in_ledger(pool: Arc<LedgerPool>, objects: Vec<(String, Bytes)>) -> Result<(), CampaignError> {
    let byte_count: usize = objects.iter().map(|(_, bytes)| bytes.len()).sum();
    let transfer_time = Duration::from_secs(byte_count as u64 / MIN_WRITE_BYTES_PER_SECOND);
    pool.run_on_primary(transfer_time, |ledger| async move { ledger.save_objects(objects).await }).await
}

fn list_bundle_keys(request: &ExchangeRequest) -> impl Iterator<Item = String> {
    let batches = request.reports.iter().flat_map(|report| &report.batch);
    batches.flat_map(|batch| &batch.failures).filter_map(|verdict| verdict.bundle_key.clone())
}

/// Turns the failed verdicts whose bundle `is_missing` into executions without one, and failed attempts.
fn reject_failures(request: &mut ExchangeRequest, store_name: &str, is_missing: impl Fn(&str) -> bool) {
    for Report { batch, executions, errors, .. } in &mut request.reports {
        let Some(batch) = batch else { continue };
        for mut verdict in
            batch.failures.extract_if(.., |verdict| verdict.bundle_key.as_deref().is_some_and(&is_missing))
        {
            let error =
                format!("the {store_name} has lost the saved bundle {}", verdict.bundle_key.take().unwrap_or_default());
            errors.push((verdict.seed, AttemptError::Failed(error)));
            executions.push((verdict.seed, Execution::from_rejected_verdict(verdict)));
        }
    }
}
