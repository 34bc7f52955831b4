//! The web pages. They load nothing, and their links are relative, so they work under any path prefix.

mod campaign;
mod diagnosis;

pub(super) use campaign::{SummaryCache, create_summary_cache, render_campaign, render_failed_seeds};
pub(super) use diagnosis::{download_schedule, render_diagnosis};

use super::State;
use super::objects::download_bundle;
use crate::api::format_bundle_path;
use crate::server::HttpError;
use askama::Template;
use axum::extract::{Path, Query, Request};
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::{Html, IntoResponse, Response};
use relaysim_campaign::store::parse_bundle_key;
use relaysim_campaign::{CampaignError, CampaignProgress, ResultSetId, WorkerActivity, WorkerStatus};
use relaysim_format::Bundle;
use relaysim_runner::format_count;
use std::time::Duration;
use strum::IntoEnumIterator;

const CAMPAIGNS_PER_PAGE: u32 = 100;
const MAX_ROW_COUNT: usize = 2000;

#[derive(Default, serde::Deserialize)]
#[serde(default)]
pub(super) struct PageQuery {
    /// The index of the page, from 0.
    page: u32,
    /// The ID of the only cause to list, or empty.
    cause: String,
}

impl PageQuery {
    /// Returns the query string of the page at the distance `step`.
    fn format_query(&self, step: i32) -> String {
        let cause = percent_encoding::utf8_percent_encode(&self.cause, percent_encoding::NON_ALPHANUMERIC);
        let filter = if self.cause.is_empty() { String::new() } else { format!("cause={cause}&") };
        format!("?{filter}page={}", self.page.saturating_add_signed(step))
    }
}

#[derive(Template)]
#[template(path = "campaigns.html")]
struct CampaignsPage {
    campaigns: Vec<CampaignProgress>,
    query: PageQuery,
    has_next_page: bool,
}

#[derive(Template)]
#[template(path = "failure.html")]
struct FailurePage {
    title: String,
    key: String,
    /// The campaigns whose range contains the seed.
    campaign_ids: Vec<i64>,
    section: String,
}

#[derive(Template)]
#[template(path = "error.html")]
struct ErrorPage {
    /// The relative URL of the list of campaigns.
    root_url: String,
    status: StatusCode,
    message: String,
}

#[derive(Template)]
#[template(path = "workers.html")]
struct WorkersPage {
    state_counts: Vec<(WorkerActivity, usize)>,
    workers: Vec<WorkerStatus>,
}

/// Puts the text of an error response into a page.
pub(super) async fn render_error(request: Request, next: Next) -> Response {
    let root_url = "./".to_owned() + &"../".repeat(request.uri().path().matches('/').count().saturating_sub(1));
    let response = next.run(request).await;
    let status = response.status();
    if status.is_success() {
        return response;
    }
    let body = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default();
    let page = ErrorPage { root_url, status, message: String::from_utf8_lossy(&body).into() };
    (status, Html(page.to_string())).into_response()
}

pub(super) async fn render_campaigns(state: State, Query(query): Query<PageQuery>) -> Result<Html<String>, HttpError> {
    let (offset, limit) = (u64::from(query.page) * u64::from(CAMPAIGNS_PER_PAGE), CAMPAIGNS_PER_PAGE + 1);
    let list = state.ledger.run_operation(|ledger| async move { ledger.list_campaign_page(offset, limit).await });
    let mut campaigns = list.await?;
    let has_next_page = campaigns.len() == limit as usize;
    campaigns.truncate(CAMPAIGNS_PER_PAGE as usize);
    Ok(Html(CampaignsPage { campaigns, query, has_next_page }.to_string()))
}

pub(super) async fn render_workers(state: State) -> Result<Html<String>, HttpError> {
    let mut workers = state.ledger.run_operation(|ledger| async move { ledger.list_workers().await }).await?;
    workers.sort_by_key(|worker| (worker.quarantine_count == 0, worker.failed_attempt_count == 0, !worker.is_live));
    Ok(Html(WorkersPage { state_counts: count_worker_states(&workers), workers }.to_string()))
}

pub(super) async fn render_failure(
    state: State,
    Path(name): Path<String>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Html<String>, HttpError> {
    let key = format!("failures/{name}");
    let bundle_url = format_origin(&state, &uri, &headers) + &format_bundle_path(&key);
    let id = ResultSetId(parse_bundle_key(&key).map_or(0, |(_, id)| id));
    let campaigns = state.ledger.run_operation(|ledger| async move { ledger.list_result_set_campaigns(id).await });
    let campaigns = campaigns.await?.into_iter().map(|progress| progress.campaign);
    let bytes = download_bundle(state, Path(key.clone())).await?;
    let render_page = move || {
        let bundle = Bundle::decode(&bytes).map_err(|error| CampaignError::DamagedObject(error.to_string()))?;
        let (seed, section) = (bundle.spec.seed, relaysim_report::render_failure_section(&bundle, &bundle_url));
        let campaigns = campaigns.filter(|campaign| (campaign.seeds.first()..=campaign.seeds.last()).contains(&seed));
        let campaign_ids = campaigns.map(|campaign| campaign.id.0).collect();
        Ok(Html(
            FailurePage { title: format!("{} seed {seed}", bundle.spec.test), key, campaign_ids, section }.to_string(),
        ))
    };
    tokio::task::spawn_blocking(render_page).await.map_err(CampaignError::from)?
}

pub(super) fn count_worker_states(workers: &[WorkerStatus]) -> Vec<(WorkerActivity, usize)> {
    let count_workers = |state| workers.iter().filter(|worker| worker.get_state() == state).count();
    WorkerActivity::iter().map(|state| (state, count_workers(state))).collect()
}

/// Returns the URL at which the browser reached the farm, without a final slash.
fn format_origin(state: &State, uri: &Uri, headers: &HeaderMap) -> String {
    // In a chain of proxies, the first value is that of the outermost one.
    let get_header = |name| Some(headers.get(name)?.to_str().ok()?.split(',').next()?.trim());
    let url = state.public_url.as_ref().map(ToString::to_string).unwrap_or_else(|| {
        let scheme = if state.has_tls || get_header("x-forwarded-proto") == Some("https") { "https" } else { "http" };
        let host = get_header("x-forwarded-host").or(get_header("host")).or(uri.authority().map(|host| host.as_str()));
        format!("{scheme}://{}{}", host.unwrap_or_default(), get_header("x-forwarded-prefix").unwrap_or_default())
    });
    url.trim_end_matches('/').to_owned()
}

/// Templates pass fields by reference and other expressions by value, so this takes anything that prints an integer.
fn format_number(count: impl ToString) -> String {
    let text = count.to_string();
    text.parse().map_or(text, format_count)
}

fn format_age(age_ms: &i64) -> String {
    humantime::format_duration(Duration::from_secs(u64::try_from(age_ms / 1000).unwrap_or(0))).to_string()
}
