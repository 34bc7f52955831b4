//! Finds the causes that need a diagnosis. Every coordinator does this, and the ledger keeps each diagnosis unique.

use super::{FailureOrigin, create_diagnosis};
use crate::server::ServerState;
use relaysim_campaign::{CampaignError, CampaignId, Ledger, VerdictCursor, VerdictSelection, format_error};
use relaysim_report::{CauseKey, Diagnosis, DiagnosisState, RecheckResult};
use std::cmp::Reverse;
use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the memory and the time for a campaign in which nearly every failure is a cause of its own.
const MAX_CAUSE_COUNT: usize = 1000;
/// The number of pages of failures after which the causes so far start, and other campaigns have their turn.
const MAX_PAGE_COUNT: usize = 64;

/// The failures of a campaign that this coordinator has read.
#[derive(Default)]
struct Examination {
    cursor: VerdictCursor,
    failure_count: u64,
    /// By ID.
    causes: HashMap<String, Cause>,
    last_error: String,
}

struct Cause {
    key: CauseKey,
    seed_count: u64,
    /// The event count and the bundle's key of the quickest failure, until the cause has been handled.
    quickest_failure: Option<(u64, String)>,
}

pub(in crate::server) async fn discover_causes(state: &ServerState) -> Infallible {
    let mut examinations = HashMap::<(CampaignId, i64), Examination>::new();
    loop {
        let _ = tokio::time::timeout(POLL_INTERVAL, state.discovery_signal.notified()).await;
        let requests = state.ledger.run_on_primary(Duration::ZERO, async |ledger| {
            ledger.complete_rechecks().await?;
            ledger.list_diagnosis_requests().await
        });
        // The requests of workers and clients report an outage of the ledger.
        let Ok(requests) = requests.await else { continue };
        examinations.retain(|request, _| requests.contains(request));
        for (id, revision) in requests {
            let examination = examinations.entry((id, revision)).or_default();
            if let Err(error) = examination.examine_campaign(state, id, revision).await {
                let message = format_error(&error);
                if message != examination.last_error {
                    tracing::warn!("cannot diagnose the causes of campaign {} yet: {message}", id.0);
                }
                if let CampaignError::InconsistentLedger(_) = error {
                    *examination = Examination::default();
                }
                examination.last_error = message;
            }
        }
    }
}

impl Examination {
    async fn examine_campaign(
        &mut self,
        state: &ServerState,
        id: CampaignId,
        revision: i64,
    ) -> Result<(), CampaignError> {
        let finish_request =
            || state.ledger.run_operation(async move |ledger| ledger.finish_diagnosis_request(id, revision).await);
        let progress = state.ledger.run_on_primary(Duration::ZERO, async |ledger| ledger.read_progress(id).await);
        let progress = match progress.await {
            Err(CampaignError::NotFound(_)) => return finish_request().await,
            result => result?,
        };
        let (campaign, mut has_read_all) = (progress.campaign, false);
        for _ in 0..MAX_PAGE_COUNT {
            has_read_all |= self.failure_count >= progress.failed_count || self.causes.len() >= MAX_CAUSE_COUNT;
            if has_read_all {
                break;
            }
            let mut cursor = self.cursor;
            let page = state.ledger.run_operation(|ledger| async move {
                Ok((ledger.read_verdicts(&campaign, VerdictSelection::Failures, &mut cursor).await?, cursor))
            });
            let verdicts;
            (verdicts, self.cursor) = page.await?;
            has_read_all = verdicts.is_empty();
            self.failure_count += verdicts.len() as u64;
            for verdict in verdicts {
                let (Some(failure), Some(bundle_key)) = (&verdict.outcome.failure, verdict.bundle_key) else {
                    continue;
                };
                self.add_failure(CauseKey::new(failure), (verdict.outcome.counters.event_count, bundle_key));
            }
        }
        self.start_diagnoses(state, id, progress.campaign.result_set_id).await?;
        let has_handled_all = self.causes.values().all(|cause| cause.quickest_failure.is_none());
        if has_read_all && has_handled_all && !progress.is_active() {
            finish_request().await?;
        }
        Ok(())
    }

    fn add_failure(&mut self, key: CauseKey, failure: (u64, String)) {
        let create_cause = || Cause { key: key.clone(), seed_count: 0, quickest_failure: Some(failure.clone()) };
        let cause = self.causes.entry(key.compute_id()).or_insert_with(create_cause);
        cause.seed_count += 1;
        cause.quickest_failure = cause.quickest_failure.take().map(|quickest| quickest.min(failure));
    }

    /// Handles the causes that are new to this coordinator, the most frequent first. A cause waits for its recheck.
    async fn start_diagnoses(
        &mut self,
        state: &ServerState,
        id: CampaignId,
        result_set_id: relaysim_campaign::ResultSetId,
    ) -> Result<(), CampaignError> {
        let mut causes = Vec::from_iter(self.causes.values_mut().filter(|cause| cause.quickest_failure.is_some()));
        if causes.is_empty() {
            return Ok(());
        }
        causes.sort_by_key(|cause| Reverse(cause.seed_count));
        let rows = state.ledger.run_operation(async |ledger| {
            Ok((ledger.read_history(id).await?, ledger.read_spec(result_set_id).await?.build_id))
        });
        let (history, build_id) = rows.await?;
        let is_own = |diagnosis: &Diagnosis| diagnosis.get_campaign_id() == Some(id.0);
        let mut diagnosis_count = history.diagnoses.iter().filter(|diagnosis| is_own(diagnosis)).count();
        for cause in causes {
            let diagnoses = history.diagnoses.iter().filter(|diagnosis| diagnosis.has_cause(&cause.key, build_id));
            let has_own = diagnoses.clone().any(is_own);
            let mut others = diagnoses.filter(|other| other.is_open && other.state != DiagnosisState::Failed);
            let find_recheck =
                |other: &Diagnosis| history.rechecks.iter().find(|recheck| recheck.diagnosis_id == other.id);
            if !has_own && others.clone().filter_map(find_recheck).any(|recheck| !recheck.is_complete) {
                continue;
            }
            // A schedule that passes on this build does not detect the cause.
            let has_other = others.any(|other| {
                find_recheck(other).is_none_or(|recheck| recheck.compute_result() != RecheckResult::Absent)
            });
            // One of its own can still lack its job.
            if let Some((_, key)) = &cause.quickest_failure
                && (has_own || (!has_other && diagnosis_count < Ledger::MAX_DIAGNOSIS_COUNT))
            {
                let origin = FailureOrigin {
                    campaign: history.context.to_reference(build_id),
                    unresolved_since: history.earlier_campaigns.find_unresolved_start(&cause.key).cloned(),
                    cause: cause.key.clone(),
                };
                let bytes = state.store.load_object(key).await?.unwrap_or_default();
                match create_diagnosis(state, bytes.into(), Some(origin)).await {
                    Err(CampaignError::InvalidInput(error)) => tracing::warn!("cannot diagnose {key}: {error}"),
                    result => diagnosis_count += usize::from(result?.is_some() && !has_own),
                }
            }
            cause.quickest_failure = None;
        }
        Ok(())
    }
}
