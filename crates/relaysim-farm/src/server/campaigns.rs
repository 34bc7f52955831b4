//! The JSON endpoints for campaigns and workers.

use super::{State, require_input};
use crate::api::{IDEMPOTENCY_HEADER, SelectionQuery, VerdictPage};
use crate::server::HttpError;
use axum::Json;
use axum::extract::{Path, Query};
use axum::http::HeaderMap;
use relaysim_campaign::{
    CampaignError, CampaignId, CampaignProgress, CampaignRequest, CampaignSpec, CampaignStatus, EncodedTrial,
    ResultSetId, SubmissionResponse, TrialRequest, VerdictCursor, VerdictSelection, WorkerStatus,
};
use relaysim_runner::format_digest_suffix;
use std::time::{Duration, Instant};

const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout for a reader of only the failures, whose progress comes with each response.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// Results that follow each other closely, as those of trials do, are read with little delay.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(super) type JsonResult<T> = Result<Json<T>, HttpError>;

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

/// Returns the idempotency key.
pub(super) fn validate_submission<'a>(
    headers: &'a HeaderMap,
    request: &CampaignRequest,
) -> Result<&'a str, CampaignError> {
    let key = headers.get(IDEMPOTENCY_HEADER).and_then(|value| value.to_str().ok()).unwrap_or_default();
    require_input(!key.is_empty(), || format!("the {IDEMPOTENCY_HEADER} header is missing"))?;
    require_input(CampaignRequest::HANG_TIMEOUT_RANGE.contains(&request.hang_timeout), || {
        format!("hang_timeout must be in {:?}", CampaignRequest::HANG_TIMEOUT_RANGE)
    })?;
    require_input(
        request.run_timeout.is_none_or(|timeout| CampaignRequest::RUN_TIMEOUT_RANGE.contains(&timeout)),
        || format!("run_timeout must be in {:?}", CampaignRequest::RUN_TIMEOUT_RANGE),
    )?;
    require_input(request.priority.get() <= CampaignRequest::MAX_PRIORITY, || {
        format!("priority must be at most {}", CampaignRequest::MAX_PRIORITY)
    })?;
    Ok(key)
}

pub(super) async fn submit_trials(
    state: State,
    headers: HeaderMap,
    Json(request): Json<TrialRequest>,
) -> JsonResult<SubmissionResponse> {
    let key = validate_submission(&headers, &request.to_campaign_request()?)?;
    let submission = state.ledger.run_committing_operation(async |ledger| ledger.submit_trials(&request, key).await);
    Ok(Json(submission.await?))
}

pub(super) async fn read_trial(state: State, Path((digest, index)): Path<(String, u64)>) -> JsonResult<EncodedTrial> {
    // The digest determines the trial, so no failover can change it.
    let read = state.ledger.run_on_primary(Duration::ZERO, async |ledger| ledger.read_trial(&digest, index).await);
    Ok(Json(read.await?))
}

pub(super) async fn submit_campaign(
    state: State,
    headers: HeaderMap,
    Json(request): Json<CampaignRequest>,
) -> JsonResult<SubmissionResponse> {
    let (key, request) = (validate_submission(&headers, &request)?, &request);
    let campaign = state.ledger.run_operation(|ledger| async move {
        let receipt = ledger.submit_farm_campaign(request, key).await?;
        Ok((receipt, ledger.read_progress(receipt.campaign.id).await?.canary_bundle_key))
    });
    let (receipt, canary_key) = campaign.await?;
    if let Some(key) = canary_key
        && state.store.load_object(&key).await?.is_none_or(|bytes| !key.ends_with(&format_digest_suffix(&bytes)))
    {
        state.ledger.run_operation(|ledger| async move { ledger.restart_canary(&receipt.campaign).await }).await?;
    }
    Ok(Json(receipt))
}

pub(super) async fn list_campaigns(state: State, query: Query<ListQuery>) -> JsonResult<Vec<CampaignProgress>> {
    let limit = query.limit.unwrap_or(100);
    state
        .ledger
        .run_operation(|ledger| async move { ledger.list_campaigns(limit).await })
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

pub(super) async fn read_spec(state: State, Path(id): Path<ResultSetId>) -> JsonResult<CampaignSpec> {
    Ok(state.ledger.run_operation(|ledger| async move { ledger.read_spec(id).await }).await.map(Json)?)
}

pub(super) async fn read_status(state: State, Path(id): Path<CampaignId>) -> JsonResult<CampaignStatus> {
    state
        .ledger
        .run_operation(|ledger| async move { ledger.read_status(id).await })
        .await
        .map(Json)
        .map_err(HttpError::from)
}

pub(super) async fn read_history(
    state: State,
    Path(id): Path<CampaignId>,
) -> JsonResult<relaysim_campaign::CampaignHistory> {
    state
        .ledger
        .run_operation(|ledger| async move { ledger.read_history(id).await })
        .await
        .map(Json)
        .map_err(HttpError::from)
}

pub(super) async fn read_verdicts(
    state: State,
    Path(id): Path<CampaignId>,
    Query(mut cursor): Query<VerdictCursor>,
    Query(SelectionQuery { selection }): Query<SelectionQuery>,
) -> JsonResult<VerdictPage> {
    let sums_passes = selection == VerdictSelection::Failures;
    let deadline = Instant::now() + if sums_passes { PROGRESS_INTERVAL } else { LONG_POLL_TIMEOUT };
    let poll_permits = &state.poll_permits;
    let page = state.ledger.run_operation(|ledger| async move {
        let (mut poll_interval, mut last_count) = (if sums_passes { 5 } else { 1 } * MIN_POLL_INTERVAL, None);
        loop {
            let permit = poll_permits.acquire().await;
            // Reading the state first ensures that no verdict of a stopped campaign is missed.
            let progress = ledger.read_progress(id).await?;
            drop(permit);
            let (count, mut verdicts) =
                (progress.failed_count + if sums_passes { 0 } else { progress.passed_count }, Vec::new());
            if last_count.replace(count) != Some(count) || !progress.is_active() {
                verdicts = ledger.read_verdicts(&progress.campaign, selection, &mut cursor).await?;
            }
            if !verdicts.is_empty() || !progress.is_active() || Instant::now() >= deadline {
                let pass_totals = if sums_passes { Some(ledger.read_pass_totals(id).await?) } else { None };
                let is_last = verdicts.is_empty() && !progress.is_active();
                return Ok(VerdictPage { verdicts, progress, pass_totals, cursor, is_last });
            }
            tokio::time::sleep(poll_interval).await;
            // The first result of a round of trials is late by about an eighth of its wait.
            poll_interval =
                MAX_POLL_INTERVAL.min(if sums_passes { poll_interval * 3 / 2 } else { poll_interval * 9 / 8 });
        }
    });
    Ok(page.await.map(Json)?)
}

pub(super) async fn cancel_campaign(state: State, Path(id): Path<CampaignId>) -> JsonResult<CampaignProgress> {
    let progress = state.ledger.run_operation(|ledger| async move {
        let id = ledger.find_diagnosis_job(relaysim_campaign::DiagnosisId(id.0)).await?.unwrap_or(id);
        let progress = ledger.read_progress(id).await?;
        if progress.is_active() {
            ledger.cancel_campaign(&progress.campaign).await?;
        }
        ledger.read_progress(id).await
    });
    progress.await.map(Json).map_err(HttpError::from)
}
