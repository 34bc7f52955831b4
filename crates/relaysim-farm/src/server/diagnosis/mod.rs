//! The endpoints of diagnoses. A worker's token reaches only the lists of trials that diagnoses have submitted.

mod discovery;

pub(super) use discovery::discover_causes;

use super::campaigns::{self, JsonResult};
use super::{HttpError, ServerState, State, require_input};
use crate::api::{SelectionQuery, VerdictPage};
use axum::extract::{DefaultBodyLimit, Path, Query};
use axum::http::{HeaderMap, header};
use axum::response::IntoResponse;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use bytes::Bytes;
use relaysim_campaign::store::parse_bundle_key;
use relaysim_campaign::{
    BACKGROUND_COMMAND_ID, BACKGROUND_DIVISOR, CampaignError, CampaignId, CampaignProgress, CampaignSpec,
    CampaignStatus, DiagnosisId, DiagnosisUpdate, SubmissionResponse, TrialRequest, VerdictCursor, WorkerStatus,
};
use relaysim_format::{Bundle, Failure, FailureKind, MAX_BUNDLE_BYTES};
use relaysim_report::{CampaignReference, CauseKey, Diagnosis, DiagnosisSubject};
use std::sync::Arc;

/// Returns the routes with which a worker runs a diagnosis. Most mirror those of a client.
pub(super) fn create_worker_routes() -> Router<Arc<ServerState>> {
    Router::new()
        .route("/api/diagnoses/{id}/findings", put(update_diagnosis))
        .route("/api/diagnoses/{id}/capture", put(upload_capture).layer(DefaultBodyLimit::max(MAX_BUNDLE_BYTES)))
        .route("/api/diagnoses/{id}/workers", get(list_available_workers))
        .route("/api/diagnoses/{id}/trials", post(submit_trials))
        .route("/api/diagnoses/{id}/campaigns/{list_id}", get(read_list_status))
        .route("/api/diagnoses/{id}/campaigns/{list_id}/verdicts", get(read_list_verdicts))
        .route("/api/diagnoses/{id}/campaigns/{list_id}/cancel", post(cancel_list))
}

pub(super) async fn request_diagnoses(state: State, Path(id): Path<CampaignId>) -> Result<(), HttpError> {
    state.ledger.run_operation(async |ledger| ledger.request_diagnoses(id).await).await?;
    state.discovery_signal.notify_one();
    Ok(())
}

pub(super) async fn read_diagnosis(state: State, Path(id): Path<DiagnosisId>) -> JsonResult<Diagnosis> {
    Ok(Json(state.ledger.run_operation(async |ledger| ledger.read_diagnosis(id).await).await?))
}

pub(super) async fn upload_failure(state: State, body: Bytes) -> JsonResult<DiagnosisId> {
    let id = create_diagnosis(&state, body, None).await?;
    Ok(Json(id.expect("only a campaign has a limit on its diagnoses")))
}

/// The fields of a [`DiagnosisSubject`] that only the failure of a campaign has.
struct FailureOrigin {
    campaign: CampaignReference,
    unresolved_since: Option<CampaignReference>,
    cause: CauseKey,
}

/// Starts the diagnosis of the failure with the bundle `bytes`, unless it exists.
async fn create_diagnosis(
    state: &ServerState,
    bytes: Bytes,
    origin: Option<FailureOrigin>,
) -> Result<Option<DiagnosisId>, CampaignError> {
    let copy = bytes.clone();
    let bundle = tokio::task::spawn_blocking(move || Bundle::decode(&copy)).await?;
    let bundle = bundle.map_err(|error| CampaignError::InvalidInput(error.to_string()))?;
    let divergence = bundle.divergent_summary.as_ref().map(|_| Failure::new(FailureKind::Nondeterminism, ""));
    let own_cause = divergence.as_ref().or(bundle.summary.get_failure()).map(CauseKey::from_failure);
    let unresolved_since = origin.as_ref().and_then(|origin| origin.unresolved_since.clone());
    let (campaign, cause) = origin.map(|origin| (origin.campaign, origin.cause)).unzip();
    let subject = &DiagnosisSubject {
        test: bundle.spec.test.clone(),
        target: bundle.description.as_ref().map(|description| description.target.to_string()),
        build_id: bundle.build_id,
        campaign,
        unresolved_since,
        cause: cause
            .or(own_cause)
            .ok_or_else(|| CampaignError::InvalidInput("the bundle records no failure".into()))?,
        seed: bundle.spec.seed,
        fault_count: bundle.summary.schedule.faults.len(),
    };
    let creation = state.ledger.run_operation(async |ledger| ledger.create_diagnosis(subject, &bytes).await).await?;
    if let Some((id, Some(key))) = &creation {
        state.store.save_object(key, bytes).await?;
        let spec = CampaignSpec::from_bundle(&bundle);
        state.ledger.run_operation(async |ledger| ledger.start_diagnosis(*id, subject, key, spec).await).await?;
    }
    Ok(creation.map(|(id, _)| id))
}

async fn update_diagnosis(
    state: State,
    Path(id): Path<DiagnosisId>,
    Json(update): Json<DiagnosisUpdate>,
) -> Result<(), HttpError> {
    let (bundle_key, capture) = (&update.findings.bundle_key, update.findings.capture.as_ref());
    let has_own_keys = parse_bundle_key(bundle_key).is_some()
        && bundle_key.starts_with(&(id.format_prefix() + "/"))
        && capture.is_none_or(|capture| DiagnosisId::from_capture_key(&capture.key) == Some(id));
    require_input(has_own_keys, || format!("the findings name an object outside {}", id.format_prefix()))?;
    Ok(state.ledger.run_operation(async |ledger| ledger.update_diagnosis(id, &update).await).await?)
}

async fn upload_capture(state: State, Path(id): Path<DiagnosisId>, body: Bytes) -> JsonResult<String> {
    state.ledger.run_operation(async |ledger| ledger.read_diagnosis(id).await).await?;
    let key = id.format_capture_key(&body);
    state.store.save_object(&key, body).await?;
    Ok(Json(key))
}

pub(super) async fn download_capture(state: State, Path(key): Path<String>) -> Result<impl IntoResponse, HttpError> {
    let create_error = || CampaignError::NotFound(format!("capture {key:?}"));
    DiagnosisId::from_capture_key(&key).ok_or_else(create_error)?;
    let bytes = state.store.load_object(&key).await?.ok_or_else(create_error)?;
    verify_capture(&key, &bytes)?;
    Ok(([(header::CONTENT_TYPE, "application/x-pcapng"), (header::CONTENT_DISPOSITION, "attachment")], bytes))
}

pub(super) fn verify_capture(key: &str, bytes: &[u8]) -> Result<(), CampaignError> {
    match DiagnosisId::from_capture_key(key).is_some_and(|id| id.format_capture_key(bytes) == key) {
        true => Ok(()),
        false => Err(CampaignError::DamagedObject(format!("the stored capture {key:?} has another digest"))),
    }
}

/// Returns as many live workers as one diagnosis can expect to get, which decides the width of its search.
async fn list_available_workers(state: State) -> JsonResult<Vec<WorkerStatus>> {
    let rows = state.ledger.run_operation(async |ledger| {
        Ok((ledger.list_workers().await?, ledger.list_campaigns(1).await?, ledger.count_active_diagnoses().await?))
    });
    let (mut workers, campaigns, diagnosis_count) = rows.await?;
    let divisor = if campaigns.iter().any(CampaignProgress::is_active) { BACKGROUND_DIVISOR.into() } else { 1 };
    workers.retain(|worker| worker.is_live);
    workers.truncate(workers.len().div_ceil((divisor * diagnosis_count.max(1)) as usize));
    Ok(Json(workers))
}

async fn submit_trials(
    state: State,
    Path(id): Path<DiagnosisId>,
    headers: HeaderMap,
    Json(request): Json<TrialRequest>,
) -> JsonResult<SubmissionResponse> {
    let key = campaigns::validate_submission(&headers, &request.to_campaign_request()?)?;
    let submission =
        state.ledger.run_committing_operation(async |ledger| ledger.submit_diagnosis_trials(id, &request, key).await);
    Ok(Json(submission.await?))
}

type ListPath = Path<(DiagnosisId, CampaignId)>;

async fn check_list(state: &ServerState, Path((_, id)): ListPath) -> Result<Path<CampaignId>, CampaignError> {
    let progress = state.ledger.run_operation(async |ledger| ledger.read_progress(id).await).await?;
    let is_background = progress.command_id == i64::from(BACKGROUND_COMMAND_ID);
    is_background.then_some(Path(id)).ok_or_else(|| CampaignError::NotFound(format!("list {} of a diagnosis", id.0)))
}

async fn read_list_status(state: State, path: ListPath) -> JsonResult<CampaignStatus> {
    campaigns::read_status(state.clone(), check_list(&state, path).await?).await
}

async fn read_list_verdicts(
    state: State,
    path: ListPath,
    cursor: Query<VerdictCursor>,
    selection: Query<SelectionQuery>,
) -> JsonResult<VerdictPage> {
    campaigns::read_verdicts(state.clone(), check_list(&state, path).await?, cursor, selection).await
}

async fn cancel_list(state: State, path: ListPath) -> JsonResult<CampaignProgress> {
    campaigns::cancel_campaign(state.clone(), check_list(&state, path).await?).await
}
