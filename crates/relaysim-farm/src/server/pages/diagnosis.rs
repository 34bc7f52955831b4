//! The page of one diagnosis.

use super::{State, format_origin};
use crate::api::format_bundle_path;
use crate::server::HttpError;
use crate::server::objects::download_bundle;
use askama::Template;
use axum::extract::Path;
use axum::http::{HeaderMap, Uri, header};
use axum::response::{Html, IntoResponse};
use relaysim_campaign::{CampaignError, DiagnosisId};
use relaysim_format::{Bundle, format_schedule};
use relaysim_report::{Diagnosis, DiagnosisState, Recheck, render_diagnosed_failure, render_failure_section};

#[derive(Template)]
#[template(path = "diagnosis.html")]
struct DiagnosisPage {
    diagnosis: Diagnosis,
    /// Why it has failed.
    error: Option<String>,
    /// The rechecks of the latest campaigns, and then those of earlier builds.
    rechecks: Vec<Recheck>,
    /// The smallest failure so far.
    section: String,
}

pub(in crate::server) async fn render_diagnosis(
    state: State,
    Path(id): Path<DiagnosisId>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Html<String>, HttpError> {
    let rows = state.ledger.run_operation(async |ledger| {
        let diagnosis = ledger.read_diagnosis(id).await?;
        let error = match diagnosis.state {
            DiagnosisState::Failed => ledger.read_diagnosis_error(id).await?,
            _ => None,
        };
        let key = diagnosis.findings.as_ref().map_or(&diagnosis.original_key, |findings| &findings.bundle_key).clone();
        let rechecks = [ledger.list_recent_rechecks(id).await?, diagnosis.earlier_builds.clone()].concat();
        Ok((diagnosis, error, rechecks, ledger.read_explanation(id, &key).await?, key))
    });
    let (diagnosis, error, rechecks, explanation, key) = rows.await?;
    let bundle_url = format_origin(&state, &uri, &headers) + &format_bundle_path(&key);
    let bytes = download_bundle(state, Path(key)).await?;
    let render_page = move || {
        let bundle = Bundle::decode(&bytes).map_err(|error| CampaignError::DamagedObject(error.to_string()))?;
        let section = match explanation {
            Some(explanation) => render_diagnosed_failure(&bundle, &explanation, &bundle_url),
            None => render_failure_section(&bundle, &bundle_url),
        };
        Ok(Html(DiagnosisPage { diagnosis, error, rechecks, section }.to_string()))
    };
    tokio::task::spawn_blocking(render_page).await.map_err(CampaignError::from)?
}

/// Returns the smallest schedule, or with the `name` regression.toml the one that fails most reliably.
pub(in crate::server) async fn download_schedule(
    state: State,
    Path((id, name)): Path<(DiagnosisId, String)>,
) -> Result<impl IntoResponse, HttpError> {
    let findings = state.ledger.run_operation(async |ledger| ledger.read_diagnosis(id).await).await?.findings;
    let schedule = findings.and_then(|findings| match &*name {
        "schedule.toml" => Some(findings.schedule),
        "regression.toml" => Some(findings.larger_schedule.map_or(findings.schedule, |(schedule, _)| schedule)),
        _ => None,
    });
    let schedule = schedule.ok_or_else(|| CampaignError::NotFound(format!("{name:?} of diagnosis {}", id.0)))?;
    Ok(([(header::CONTENT_TYPE, "text/plain; charset=utf-8")], format_schedule(&schedule)))
}
