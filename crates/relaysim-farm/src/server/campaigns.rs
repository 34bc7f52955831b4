//! The JSON endpoints for campaigns and workers.

use super::{State, require_input};
use crate::api::{IDEMPOTENCY_HEADER, VerdictPage};
use crate::server::HttpError;
use axum::Json;
use axum::extract::{Path, Query};
use axum::http::HeaderMap;
use relaysim_campaign::{
    CampaignId, CampaignSpec, Removal, RetentionPolicy, SubmissionId, SubmissionProgress, SubmissionRequest,
    SubmissionResponse, SubmissionStatus, VerdictCursor, WorkerStatus,
};
use relaysim_runner::format_digest_suffix;
use std::time::{Duration, Instant};

const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(2);
const VERDICT_POLL_INTERVAL: Duration = Duration::from_millis(100);

type JsonResult<T> = Result<Json<T>, HttpError>;

#[derive(serde::Deserialize)]
pub(super) struct ListQuery {
    limit: Option<u32>,
}

pub(super) async fn check_health(state: State) -> Result<&'static str, HttpError> {
    state.exchange_queue.check_last_exchange()?;
    state.ledger.check_storage().await?;
    state.ledger.run_operation(|ledger| async move { ledger.check_write_access().await }).await?;
    state.store.check_access().await?;
    Ok("ok\n")
}

pub(super) async fn submit_campaign(
    state: State,
    headers: HeaderMap,
    Json(request): Json<SubmissionRequest>,
) -> JsonResult<SubmissionResponse> {
    let key = headers.get(IDEMPOTENCY_HEADER).and_then(|value| value.to_str().ok()).unwrap_or_default();
    require_input(!key.is_empty(), || format!("the {IDEMPOTENCY_HEADER} header is missing"))?;
    require_input(SubmissionRequest::HANG_TIMEOUT_RANGE.contains(&request.hang_timeout), || {
        format!("hang_timeout must be in {:?}", SubmissionRequest::HANG_TIMEOUT_RANGE)
    })?;
    require_input(
        request.run_timeout.is_none_or(|timeout| SubmissionRequest::RUN_TIMEOUT_RANGE.contains(&timeout)),
        || format!("run_timeout must be in {:?}", SubmissionRequest::RUN_TIMEOUT_RANGE),
    )?;
    let request = &request;
    let submission = state.ledger.run_operation(|ledger| async move {
        let receipt = ledger.submit_farm_campaign(request, key).await?;
        Ok((receipt, ledger.read_progress(receipt.submission.id).await?.canary_bundle_key))
    });
    let (receipt, canary_key) = submission.await?;
    if let Some(key) = canary_key
        && state.store.load_object(&key).await?.is_none_or(|bytes| !key.ends_with(&format_digest_suffix(&bytes)))
    {
        state
            .ledger
            .run_operation(|ledger| async move { ledger.restart_canary(receipt.submission.id, request).await })
            .await?;
    }
    Ok(Json(receipt))
}

pub(super) async fn list_submissions(state: State, query: Query<ListQuery>) -> JsonResult<Vec<SubmissionProgress>> {
    let limit = query.limit.unwrap_or(100);
    state
        .ledger
        .run_operation(|ledger| async move { ledger.list_submissions(limit).await })
        .await
        .map(Json)
        .map_err(HttpError::from)
}

pub(super) async fn list_workers(state: State) -> JsonResult<Vec<WorkerStatus>> {
    state
        .ledger
        .run_operation(|ledger| async move { ledger.list_workers().await })
        .await
        .map(Json)
        .map_err(HttpError::from)
}

pub(super) async fn read_spec(state: State, Path(id): Path<CampaignId>) -> JsonResult<CampaignSpec> {
    Ok(state.ledger.run_operation(|ledger| async move { ledger.read_spec(id).await }).await.map(Json)?)
}

pub(super) async fn read_status(state: State, Path(id): Path<SubmissionId>) -> JsonResult<SubmissionStatus> {
    state
        .ledger
        .run_operation(|ledger| async move { ledger.read_status(id).await })
        .await
        .map(Json)
        .map_err(HttpError::from)
}

pub(super) async fn read_history(
    state: State,
    Path(id): Path<SubmissionId>,
) -> JsonResult<relaysim_campaign::SubmissionHistory> {
    state
        .ledger
        .run_operation(|ledger| async move { ledger.read_history(id).await })
        .await
        .map(Json)
        .map_err(HttpError::from)
}

pub(super) async fn read_verdicts(
    state: State,
    Path(id): Path<SubmissionId>,
    Query(mut cursor): Query<VerdictCursor>,
) -> JsonResult<VerdictPage> {
    let start_time = Instant::now();
    let page = state.ledger.run_operation(|ledger| async move {
        loop {
            // Reading the state first ensures that no verdict of a stopped submission is missed.
            let progress = ledger.read_progress(id).await?;
            let verdicts = ledger.read_verdicts(&progress.submission, &mut cursor).await?;
            if !verdicts.is_empty() || !progress.is_active() || start_time.elapsed() >= LONG_POLL_TIMEOUT {
                return Ok(VerdictPage {
                    is_last: verdicts.is_empty() && !progress.is_active(),
                    verdicts,
                    progress,
                    cursor,
                });
            }
            tokio::time::sleep(VERDICT_POLL_INTERVAL).await;
        }
    });
    Ok(page.await.map(Json)?)
}

pub(super) async fn cancel_submission(state: State, Path(id): Path<SubmissionId>) -> JsonResult<SubmissionProgress> {
    let progress = state.ledger.run_operation(|ledger| async move {
        if ledger.read_progress(id).await?.is_active() {
            ledger.cancel_submission(id).await?;
        }
        ledger.read_progress(id).await
    });
    progress.await.map(Json).map_err(HttpError::from)
}

pub(super) async fn prune_campaigns(state: State, Json(policy): Json<RetentionPolicy>) -> JsonResult<Removal> {
    state.ledger.release_reserve().await;
    let step = state.ledger.run_operation(|ledger| async move {
        Ok((ledger.prune_campaigns(policy).await?, ledger.find_obsolete_prefix().await?))
    });
    let (removal, prefix) = step.await?;
    let Some(prefix) = prefix else {
        if removal.is_complete {
            state.ledger.fill_reserve().await;
        }
        return Ok(Json(removal));
    };
    // An error of the store must not discard the counts of a committed step.
    let has_counts = removal != Removal { is_complete: removal.is_complete, ..Removal::default() };
    if !has_counts && state.store.delete_page(&prefix).await? {
        state.ledger.run_operation(|ledger| async move { ledger.remove_obsolete_prefix(&prefix).await }).await?;
    }
    Ok(Json(Removal { is_complete: false, ..removal }))
}
