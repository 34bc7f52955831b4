//! The pages of one campaign.

use super::{MAX_ROW_COUNT, PageQuery, State, format_number, format_origin};
use crate::api::{format_bundle_path, locate_campaign_files};
use crate::server::HttpError;
use askama::Template;
use axum::extract::{Path, Query};
use axum::http::{HeaderMap, Uri};
use axum::response::Html;
use relaysim_campaign::{CampaignError, CampaignId, CampaignProgress, CampaignStatus, VerdictCursor, VerdictSelection};
use relaysim_report::{CampaignSummary, CauseKey, DiagnosisState};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Mutex, OwnedMutexGuard};

const MAX_CAUSE_COUNT: usize = 200;
const SEEDS_PER_PAGE: usize = 1000;
/// The rate is measured from the last load of the page that is at least this old, or from a later request.
const RATE_WINDOW_MS: u64 = 120_000;

pub(in crate::server) type SummaryCache = moka::future::Cache<CampaignId, Arc<Mutex<CachedSummary>>>;

pub(in crate::server) fn create_summary_cache() -> SummaryCache {
    SummaryCache::builder().max_capacity(32).time_to_idle(Duration::from_mins(10)).build()
}

/// The failures of a campaign. A reload reads only those after the cursor.
#[derive(Default)]
pub(in crate::server) struct CachedSummary {
    summary: CampaignSummary,
    cursor: VerdictCursor,
    /// The cause's ID and the bundle's key, by seed.
    failures: BTreeMap<u64, (String, String)>,
    /// The `elapsed_ms` and the number of verdicts at recent loads.
    samples: VecDeque<(u64, u64)>,
    /// The last sample that has left the window.
    window_start: (u64, u64),
}

impl CachedSummary {
    /// Returns the verdicts per second.
    fn measure_rate(&mut self, progress: &CampaignProgress, (requested_at_ms, resumed_count): (u64, u64)) -> f64 {
        let (now_ms, verdict_count) = (progress.elapsed_ms, progress.passed_count + progress.failed_count);
        self.samples.push_back((now_ms, verdict_count));
        while let Some(sample) = self.samples.pop_front_if(|(time_ms, _)| now_ms.abs_diff(*time_ms) >= RATE_WINDOW_MS) {
            self.window_start = sample;
        }
        let (start_ms, start_count) =
            self.window_start.max((requested_at_ms.saturating_sub(progress.submitted_at_ms), resumed_count));
        1000.0 * verdict_count.saturating_sub(start_count) as f64 / now_ms.abs_diff(start_ms).max(1) as f64
    }
}

#[derive(Template)]
#[template(path = "campaign.html")]
struct CampaignPage<'a> {
    progress: &'a CampaignProgress,
    status: &'a CampaignStatus,
    /// `None` unless the campaign is active.
    activity: Option<Activity>,
    findings: String,
    has_active_diagnosis: bool,
}

struct Activity {
    live_worker_count: usize,
    verdicts_per_second: f64,
}

impl Activity {
    fn format_time_left(&self, progress: &CampaignProgress) -> String {
        let seconds = (progress.count_remaining_seeds() as f64 / self.verdicts_per_second).ceil();
        let duration = Duration::try_from_secs_f64(seconds).ok().filter(|_| self.live_worker_count > 0);
        duration.map_or("unknown".into(), |duration| humantime::format_duration(duration).to_string())
    }
}

#[derive(Template)]
#[template(path = "failed_seeds.html")]
struct FailedSeedsPage<'a> {
    progress: &'a CampaignProgress,
    query: &'a PageQuery,
    failures: Vec<(&'a u64, &'a (String, String))>,
    has_next_page: bool,
}

async fn update_summary(
    state: &State,
    progress: &CampaignProgress,
) -> Result<OwnedMutexGuard<CachedSummary>, CampaignError> {
    let campaign = progress.campaign;
    let mut cached = state.summary_cache.get_with(campaign.id, async { Arc::default() }).await.lock_owned().await;
    let mut is_reset = false;
    loop {
        let mut cursor = cached.cursor;
        let page = state.ledger.run_operation(|ledger| async move {
            Ok((ledger.read_verdicts(&campaign, VerdictSelection::Failures, &mut cursor).await?, cursor))
        });
        let verdicts;
        (verdicts, cached.cursor) = match page.await {
            // The cached verdicts precede a rollback.
            Err(CampaignError::InconsistentLedger(_)) if !is_reset => {
                (*cached, is_reset) = (CachedSummary::default(), true);
                continue;
            }
            result => result?,
        };
        for verdict in &verdicts {
            cached.summary.add_verdict(verdict);
            if let (Some(failure), Some(key)) = (&verdict.outcome.failure, &verdict.bundle_key) {
                cached.failures.insert(verdict.seed, (CauseKey::new(failure).compute_id(), key.clone()));
            }
        }
        if verdicts.is_empty() || cached.summary.count_verdicts() >= progress.failed_count {
            return Ok(cached);
        }
    }
}

pub(in crate::server) async fn render_campaign(
    state: State,
    Path(id): Path<CampaignId>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Html<String>, HttpError> {
    let rows = state.ledger.run_operation(|ledger| async move {
        let status = ledger.read_status(id).await?;
        let spec = ledger.read_spec(status.progress.campaign.result_set_id).await?;
        let workers = if status.progress.is_active() { Some(ledger.list_workers().await?) } else { None };
        Ok((status, spec, workers, ledger.read_history(id).await?, ledger.read_pass_totals(id).await?))
    });
    let (status, spec, workers, history, mut summary) = rows.await?;
    let (progress, origin) = (&status.progress, format_origin(&state, &uri, &headers));
    let mut cached = update_summary(&state, progress).await?;
    summary.merge(&cached.summary);
    summary.known_failures = history.known_failures;
    let locate_bundle = |key: &str| origin.clone() + &format_bundle_path(key);
    let seed_count = progress.campaign.seeds.count_seeds();
    let mut report = summary.create_report(&spec.test, spec.build_id, seed_count, locate_bundle);
    let files = locate_campaign_files(progress.campaign.result_set_id, &spec, |path| origin.clone() + path);
    status.complete_report(&mut report, &spec, &files, locate_bundle);
    report.context = history.context;
    report.rechecks = history.rechecks;
    report.apply_history(history.earlier_campaigns);
    report.apply_diagnoses(&history.diagnoses, |path| origin.clone() + path);
    let activity = workers.map(|workers| Activity {
        live_worker_count: workers.iter().filter(|worker| worker.is_live).count(),
        verdicts_per_second: cached.measure_rate(progress, history.last_request),
    });
    let findings = relaysim_report::render_farm_findings(&report, MAX_CAUSE_COUNT);
    let has_active_diagnosis = history.has_diagnosis_request
        || report.failure_groups.iter().any(|group| group.diagnosis.state == Some(DiagnosisState::Active));
    Ok(Html(CampaignPage { progress, status: &status, activity, findings, has_active_diagnosis }.to_string()))
}

pub(in crate::server) async fn render_failed_seeds(
    state: State,
    Path(id): Path<CampaignId>,
    Query(query): Query<PageQuery>,
) -> Result<Html<String>, HttpError> {
    let progress = &state.ledger.run_operation(|ledger| async move { ledger.read_progress(id).await }).await?;
    let cached = update_summary(&state, progress).await?;
    let failures = cached.failures.iter().filter(|(_, (cause_id, _))| cause_id.starts_with(&query.cause));
    let mut remaining_failures = failures.skip(query.page as usize * SEEDS_PER_PAGE);
    let failures = remaining_failures.by_ref().take(SEEDS_PER_PAGE).collect();
    let has_next_page = remaining_failures.next().is_some();
    Ok(Html(FailedSeedsPage { progress, query: &query, failures, has_next_page }.to_string()))
}
