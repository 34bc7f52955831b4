//! The transfer of builds and bundles. An upload is verified, and acknowledged only when it is durable.

use super::commit_queue::CommitQueue;
use super::ledger_pool::LedgerPool;
use super::{ServerState, State, require_input};
use crate::api::{BuildStatus, FAILURE_ORIGIN_HEADER};
use crate::build_archive::{BuildForm, MAX_COMPRESSED_BUILD_BYTES, compress_run_image, verify_compressed_build};
use crate::client::compute_upload_time;
use crate::server::HttpError;
use axum::Json;
use axum::body::HttpBody;
use axum::extract::{FromRequest, Path, Request};
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use percent_encoding::percent_decode;
use relaysim_campaign::protocol::{FailureOrigin, ReportedFailure};
use relaysim_campaign::store::{BundleKind, format_build_key, is_execution_key, parse_bundle_key};
use relaysim_campaign::{CampaignError, ResultSetId};
use relaysim_format::{BuildId, Bundle};
use relaysim_runner::format_digest_suffix;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::spawn_blocking;

pub(super) const BUILD_IDLE_TIMEOUT: Duration = Duration::from_mins(5);
/// Further uploads of builds wait, unread. A build counts as at most a quarter of this, so that one slow client blocks no other.
pub(super) const MAX_CONCURRENT_UPLOAD_BYTES: usize = 256 << 20;
/// A larger build is cached alone.
const MAX_CACHED_BYTES: usize = 512 << 20;
const MAX_FAILURES_PER_COMMIT: usize = 1024;
const MIN_UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);

/// Concurrent downloads of a build share one read of the store and one copy in memory.
pub(super) type BuildCache = moka::future::Cache<(BuildId, BuildForm), Bytes>;

/// Must be called within a tokio runtime.
pub(super) fn create_build_cache(idle_timeout: Duration) -> BuildCache {
    let cache = BuildCache::builder()
        .weigher(|_, bytes| bytes.len().min(MAX_CACHED_BYTES) as u32)
        .max_capacity(MAX_CACHED_BYTES as u64)
        .eviction_policy(moka::policy::EvictionPolicy::lru())
        .time_to_idle(idle_timeout)
        .build();
    // By itself, moka frees an expired entry only during a later access.
    let cache_clone = cache.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(idle_timeout / 10).await;
            cache_clone.run_pending_tasks().await;
        }
    });
    cache
}

/// Whether each build is stored, until a request has received that result.
pub(super) type BuildChecks = moka::future::Cache<BuildId, bool>;

pub(super) fn create_build_checks() -> BuildChecks {
    BuildChecks::builder().time_to_live(Duration::from_mins(5)).build()
}

/// Uploads share a transaction, so at most one of those precedes an exchange.
pub(super) fn start_failure_queue(pool: Arc<LedgerPool>) -> CommitQueue<ReportedFailure> {
    CommitQueue::start(MAX_FAILURES_PER_COMMIT, move |failures| {
        let pool = pool.clone();
        async move { pool.run_committing_operation(|ledger| async move { ledger.record_failures(failures).await }).await }
    })
}

pub(super) async fn verify_build(id: BuildId, compressed: Bytes) -> Result<(), CampaignError> {
    spawn_blocking(move || verify_compressed_build(&*compressed, id)).await?
}

pub(super) async fn verify_bundle(key: &str, bytes: Bytes) -> Result<Bundle, CampaignError> {
    let (kind, _) =
        parse_bundle_key(key).ok_or_else(|| CampaignError::InvalidInput(format!("{key:?} is no bundle key")))?;
    let result =
        spawn_blocking(move || Bundle::decode(&bytes).map(|bundle| (bundle, format_digest_suffix(&bytes)))).await?;
    let (bundle, suffix) = result.map_err(|error| CampaignError::InvalidInput(error.to_string()))?;
    require_input(kind == BundleKind::Provisional || key.ends_with(&suffix), || {
        format!("the key {key:?} does not end with the bundle's digest, {suffix:?}")
    })?;
    Ok(bundle)
}

/// Fails if a shutdown cancelled the verification with `result`, which then says nothing about the object.
fn check_cancellation<T>(result: Result<T, CampaignError>) -> Result<Result<T, CampaignError>, CampaignError> {
    match result {
        Err(CampaignError::Task(error)) if error.is_cancelled() => {
            Err(CampaignError::Unavailable("the coordinator is shutting down".into()))
        }
        result => Ok(result),
    }
}

async fn load_build(state: &ServerState, id: BuildId) -> Result<Bytes, CampaignError> {
    let prefix = state.ledger.run_operation(|ledger| async move { ledger.read_build_prefix(id).await }).await?;
    let bytes = state.store.load_object(&format_build_key(&prefix)).await?;
    let bytes = Bytes::from(bytes.ok_or_else(|| CampaignError::MissingObject(format!("build {id}")))?);
    let result = check_cancellation(verify_build(id, bytes.clone()).await)?;
    result.map_err(|error| CampaignError::DamagedObject(format!("the stored build {id} is damaged: {error}")))?;
    Ok(bytes)
}

/// A damaged build counts as missing, so the next campaign replaces it.
pub(super) async fn read_build_status(state: State, Path(id): Path<BuildId>) -> Result<Json<BuildStatus>, HttpError> {
    let checks = state.build_checks.clone();
    // The check continues after the client's timeout, so that a retry finds its result.
    let check = tokio::spawn(async move { state.build_checks.try_get_with(id, is_build_stored(&state, id)).await });
    let is_stored = check.await.expect("loading a build does not panic")?;
    checks.invalidate(&id).await;
    Ok(Json(BuildStatus { is_stored }))
}

async fn is_build_stored(state: &ServerState, id: BuildId) -> Result<bool, CampaignError> {
    match load_build(state, id).await {
        Err(CampaignError::NotFound(_) | CampaignError::MissingObject(_) | CampaignError::DamagedObject(_)) => {
            Ok(false)
        }
        result => result.map(|_| true),
    }
}

pub(super) async fn download_build(state: State, Path(id): Path<BuildId>) -> Result<Bytes, Response> {
    load_cached_build(state, id, BuildForm::Whole).await
}

pub(super) async fn download_run_image(state: State, Path(id): Path<BuildId>) -> Result<Bytes, Response> {
    load_cached_build(state, id, BuildForm::RunImage).await
}

async fn load_cached_build(state: State, id: BuildId, form: BuildForm) -> Result<Bytes, Response> {
    // The load continues after the client's timeout, so that a retry finds its result.
    let load = tokio::spawn(async move {
        let load_form = async {
            let build = load_build(&state, id).await?;
            if form == BuildForm::Whole {
                return Ok(build);
            }
            let image =
                check_cancellation(spawn_blocking(move || compress_run_image(&build, id)).await.map_err(Into::into))??;
            image
                .map(Bytes::from)
                .map_err(|error| CampaignError::Unavailable(format!("cannot compress build {id}: {error}")))
        };
        state.build_cache.try_get_with((id, form), load_form).await
    });
    load.await.expect("loading a build does not panic").map_err(|error| HttpError::from(error).into_response())
}

pub(super) async fn upload_build(state: State, Path(id): Path<BuildId>, request: Request) -> Result<(), HttpError> {
    let size = request.body().size_hint().exact().unwrap_or(u64::MAX).min(MAX_COMPRESSED_BUILD_BYTES as u64) as usize;
    let _permit = state.upload_permits.acquire_many(size.min(MAX_CONCURRENT_UPLOAD_BYTES / 4) as u32).await;
    // A stalled client must not keep its permit.
    let timeout = MIN_UPLOAD_TIMEOUT + compute_upload_time(size);
    let body = tokio::time::timeout(timeout, Bytes::from_request(request, &())).await;
    let body = body.map_err(|_| CampaignError::Unavailable(format!("the build did not arrive within {timeout:?}")))?;
    let body = body.map_err(|rejection| HttpError(rejection.status(), rejection.body_text()))?;
    verify_build(id, body.clone()).await?;
    let (prefix, byte_count) = (&format!("builds/{id}-{}", uuid::Uuid::new_v4().simple()), body.len());
    state.ledger.run_operation(|ledger| async move { ledger.start_upload(prefix).await }).await?;
    state.store.save_object(&format_build_key(prefix), body).await?;
    Ok(state.ledger.run_operation(|ledger| async move { ledger.register_build(id, prefix, byte_count).await }).await?)
}

pub(super) async fn download_bundle(state: State, Path(key): Path<String>) -> Result<Vec<u8>, HttpError> {
    let (key, name) = (&key, format!("bundle {key:?}"));
    let Some((kind, id)) = parse_bundle_key(key) else { return Err(CampaignError::NotFound(name).into()) };
    if let Some(bytes) = state.store.load_object(key).await? {
        let is_intact = match kind {
            BundleKind::Failure => key.ends_with(&format_digest_suffix(&bytes)),
            BundleKind::Provisional => check_cancellation(verify_bundle(key, bytes.clone().into()).await)?.is_ok(),
        };
        if !is_intact {
            return Err(
                CampaignError::DamagedObject(format!("the stored {name} is damaged: its digest has changed")).into()
            );
        }
        return Ok(bytes);
    }
    let lookup = state.ledger.run_operation(|ledger| async move {
        let is_verdict = kind == BundleKind::Failure && ledger.has_bundle(ResultSetId(id), key).await?;
        Ok(is_verdict || ledger.has_unconfirmed_bundle(ResultSetId(id), key).await?)
    });
    let is_reported = lookup.await?;
    Err(if is_reported { CampaignError::MissingObject(name).into() } else { CampaignError::NotFound(name).into() })
}

pub(super) async fn upload_bundle(
    state: State,
    Path(key): Path<String>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<(), HttpError> {
    let bundle = verify_bundle(&key, body.clone()).await?;
    let report = headers.get(FAILURE_ORIGIN_HEADER).map(|value| {
        let origin = serde_json::from_slice::<FailureOrigin>(&Vec::from_iter(percent_decode(value.as_bytes()))).ok();
        let origin = origin.filter(|origin| is_execution_key(&key, origin.task_id));
        let create_error = || CampaignError::InvalidInput(format!("{FAILURE_ORIGIN_HEADER} does not describe {key:?}"));
        origin.ok_or_else(create_error)?.into_report(&key, &bundle.summary)
    });
    let report = report.transpose()?;
    drop(bundle);
    state.store.save_object(&key, body).await.inspect_err(|error| tracing::warn!("cannot save {key}: {error}"))?;
    if let Some(report) = report {
        state.failure_queue.commit_item(report).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn idle_build_is_freed_without_another_download() {
        let (cache, bytes) = (create_build_cache(Duration::from_millis(50)), Bytes::from(vec![0; 100]));
        cache.insert((BuildId([0; 32]), BuildForm::Whole), bytes.clone()).await;
        let wait_until_freed = async {
            while !bytes.is_unique() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_mins(1), wait_until_freed).await.unwrap();
    }

    #[test]
    fn verification_that_a_shutdown_cancels_is_no_damage() {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let (handle, id) = (runtime.handle().clone(), BuildId([0; 32]));
        assert!(matches!(check_cancellation(handle.block_on(verify_build(id, Bytes::new()))), Ok(Err(_))));
        drop(runtime);
        let result = check_cancellation(handle.block_on(verify_build(id, Bytes::new())));
        assert!(matches!(result, Err(CampaignError::Unavailable(_))), "{result:?}");
    }
}
