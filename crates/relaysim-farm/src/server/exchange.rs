//! Group commit: the requests that arrive during one transaction share the next.

use super::admission::{ExchangeBatch, ExchangeReceiver, ExchangeSender, create_queue};
use super::ledger_pool::LedgerPool;
use super::metrics::ExchangeMetrics;
use super::store::FarmStore;
use super::{State, require_input};
use crate::server::HttpError;
use axum::Json;
use bytes::Bytes;
use relaysim_campaign::format_error;
use relaysim_campaign::protocol::{
    ExchangeRequest, ExchangeResponse, MAX_LEASES_PER_WORKER, MAX_WORKER_NAME_BYTES, ReleaseVersion, Report, TaskId,
    WorkerDescription, get_machine_name,
};
use relaysim_campaign::store::{BundleKind, is_execution_key, parse_bundle_key};
use relaysim_campaign::{CampaignError, Store};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{mpsc, watch};

const MAX_OBSOLETE_KEY_COUNT: usize = 16_384;
/// A load balancer sends no exchange to a coordinator that fails `/health`, so an error must expire.
const ERROR_LIFETIME: Duration = Duration::from_secs(10);
const MAX_WALL_SECONDS: f64 = 1e7;

/// Exceeds the size of every lease.
const MAX_BATCH_SEED_COUNT: u64 = 100_000;

/// The field of a request that every release can read.
#[derive(serde::Deserialize)]
struct VersionField {
    #[serde(default = "ReleaseVersion::create_initial")]
    version: ReleaseVersion,
}

/// The time and message of the last transaction's error, if it failed.
type LastError = Option<(Instant, String)>;

pub(super) struct ExchangeQueue {
    sender: ExchangeSender,
    last_error: watch::Receiver<LastError>,
}

impl ExchangeQueue {
    /// Starts the tasks that serve the queue until it is dropped.
    pub fn start(ledger: Arc<LedgerPool>, store: FarmStore, metrics: ExchangeMetrics) -> Self {
        let (sender, receiver) = create_queue();
        let (key_sender, key_receiver) = mpsc::channel(MAX_OBSOLETE_KEY_COUNT);
        let (error_sender, last_error) = watch::channel(None);
        tokio::spawn(commit_batches(receiver, ledger, store.clone(), key_sender, error_sender, metrics));
        tokio::spawn(delete_obsolete_bundles(key_receiver, store));
        Self { sender, last_error }
    }

    /// Fails if the last transaction failed, and is recent.
    pub fn check_last_exchange(&self) -> Result<(), CampaignError> {
        match &*self.last_error.borrow() {
            Some((time, message)) if time.elapsed() < ERROR_LIFETIME => {
                Err(CampaignError::Unavailable(format!("the last exchange failed: {message}")))
            }
            _ => Ok(()),
        }
    }
}

pub(super) async fn exchange_leases(state: State, body: Bytes) -> Result<Json<ExchangeResponse>, HttpError> {
    let create_error =
        |error| CampaignError::InvalidInput(format!("the request is no exchange of this release: {error}"));
    let version: VersionField = serde_json::from_slice(&body).map_err(create_error)?;
    version.version.check_peer("this worker")?;
    let mut request = serde_json::from_slice(&body).map_err(create_error)?;
    validate_request(&request)?;
    state.store.check_separate_bundles(&mut request).await;
    Ok(Json(state.exchange_queue.sender.exchange_leases(request).await?))
}

/// Rejects what would fail the whole batch, or make the ledger refer to an object of another kind.
fn validate_request(request: &ExchangeRequest) -> Result<(), CampaignError> {
    let WorkerDescription { name, core_count, scope, .. } = &request.worker;
    let is_valid_name = (1..=MAX_WORKER_NAME_BYTES).contains(&get_machine_name(name).len())
        && name.len() <= 2 * MAX_WORKER_NAME_BYTES
        && !name.contains(char::is_control);
    require_input(is_valid_name && scope.is_none(), || {
        format!("a worker name must have 1 to {MAX_WORKER_NAME_BYTES} bytes and no control character")
    })?;
    require_input(
        (request.reports.len() + request.held_leases.len()).max(*core_count as usize) <= MAX_LEASES_PER_WORKER,
        || format!("a request can name at most {MAX_LEASES_PER_WORKER} leases, and as many cores"),
    )?;
    let is_valid_time = |seconds: f64| (0.0..MAX_WALL_SECONDS).contains(&seconds);
    for Report { lease_id, batch, executions, .. } in &request.reports {
        let is_valid_batch = batch.iter().all(|batch| {
            let is_failure_key = |key: &str| matches!(parse_bundle_key(key), Some((BundleKind::Failure, _)));
            batch.is_consistent()
                && batch.passed_seeds.count_seeds() <= MAX_BATCH_SEED_COUNT
                && is_valid_time(batch.pass_seconds.sum / batch.pass_seconds.count.max(1) as f64)
                && batch.failures.iter().all(|verdict| {
                    verdict.bundle_key.as_deref().is_some_and(is_failure_key)
                        && is_valid_time(verdict.outcome.wall_seconds)
                })
        });
        let has_valid_executions = executions.iter().all(|(seed, execution)| {
            let id = TaskId { lease_id: *lease_id, seed: *seed };
            execution.bundle_key.iter().all(|key| is_execution_key(key, id))
                && is_valid_time(execution.outcome.wall_seconds)
        });
        require_input(is_valid_batch && has_valid_executions, || {
            format!("the report of lease {} has an invalid count, bundle_key or wall_seconds", lease_id.fencing_token)
        })?;
    }
    Ok(())
}

async fn commit_batches(
    mut receiver: ExchangeReceiver,
    ledger: Arc<LedgerPool>,
    store: FarmStore,
    key_sender: mpsc::Sender<String>,
    error_sender: watch::Sender<LastError>,
    metrics: ExchangeMetrics,
) {
    // A bucket is backed up after its running ledger, whose dump can name an unconfirmed failure.
    let keeps_failures = matches!((&*ledger, &store), (LedgerPool::Postgresql { .. }, FarmStore::Separate(_)));
    while let Some(batch) = receiver.receive_batch().await {
        let ExchangeBatch { mut requests, response_senders: senders, throttled_count } = batch;
        metrics.throttled_count.inc_by(throttled_count);
        let start_time = Instant::now();
        let store = &store;
        let result = ledger
            .run_committing_operation(|ledger| async move {
                store.reject_verdicts_without_bundle(&ledger, &mut requests).await?;
                ledger.exchange_leases(requests).await
            })
            .await;
        receiver.record_transaction(result.is_ok(), start_time.elapsed());
        metrics.commit_seconds.observe(start_time.elapsed().as_secs_f64());
        error_sender.send_replace(result.as_ref().err().map(|error| (Instant::now(), format_error(error))));
        match result {
            Ok(mut commit) => {
                commit.obsolete_bundles.retain(|bundle| !(keeps_failures && bundle.is_failure));
                metrics.request_count.inc_by(senders.len() as u64);
                senders.into_iter().zip(commit.responses).for_each(|(sender, response)| _ = sender.send(Ok(response)));
                // Retention deletes the bundles that do not fit in the queue.
                commit.obsolete_bundles.into_iter().for_each(|bundle| _ = key_sender.try_send(bundle.key));
            }
            Err(error) => {
                metrics.error_count.inc();
                let message = format_error(&error);
                tracing::warn!("cannot commit {} exchanges: {message}", senders.len());
                senders
                    .into_iter()
                    .for_each(|sender| _ = sender.send(Err(CampaignError::Unavailable(message.clone()))));
            }
        }
    }
}

async fn delete_obsolete_bundles(mut receiver: mpsc::Receiver<String>, store: FarmStore) {
    let mut keys = Vec::new();
    while receiver.recv_many(&mut keys, Store::MAX_DELETION_COUNT).await > 0 {
        if let Err(error) = store.delete_objects(std::mem::take(&mut keys)).await {
            tracing::warn!("cannot delete provisional bundles, which remain until their campaign is pruned: {error}");
        }
    }
}
