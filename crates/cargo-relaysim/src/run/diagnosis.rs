//! The wait for the diagnoses and the rechecks of a campaign that has stopped.

use super::reporter::Reporter;
use crate::diagnostic::print_diagnostic;
use relaysim_campaign::{CampaignError, CampaignId};
use relaysim_farm::FarmClient;
use relaysim_report::DiagnosisState;
use std::time::{Duration, Instant};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Rechecks have the campaign's share, so they end about when it does. The status of an absent cause depends on them.
const RECHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// Gives `reporter` the campaign's current history. With `--wait-for-diagnosis`, that has no active diagnosis of its causes.
pub async fn update_history(
    client: &FarmClient,
    id: CampaignId,
    reporter: &mut Reporter<'_>,
) -> Result<(), CampaignError> {
    let (start_time, mut poll_interval) = (Instant::now(), MIN_POLL_INTERVAL);
    let waits_for_diagnosis = reporter.waits_for_diagnosis;
    loop {
        let history = client.read_history(id).await?;
        let own_diagnoses = history.diagnoses.iter().filter(|diagnosis| diagnosis.get_campaign_id() == Some(id.0));
        let is_pending = history.has_diagnosis_request
            || own_diagnoses.flat_map(|diagnosis| &diagnosis.earlier_builds).any(|recheck| !recheck.is_complete);
        reporter.set_history(history);
        let report = reporter.create_report(None);
        let is_pending = is_pending
            || report.failure_groups.iter().any(|group| group.diagnosis.state == Some(DiagnosisState::Active));
        let mut rechecks = report.absent_causes.iter().filter_map(|absent| absent.trend.recheck.as_ref());
        let is_rechecking = rechecks.any(|recheck| !recheck.is_complete);
        if !(waits_for_diagnosis && is_pending
            || is_rechecking && (waits_for_diagnosis || start_time.elapsed() < RECHECK_TIMEOUT))
        {
            return Ok(());
        }
        if waits_for_diagnosis && poll_interval == MIN_POLL_INTERVAL {
            print_diagnostic!("Waiting for the diagnoses of campaign {}", id.0);
        }
        tokio::time::sleep(poll_interval).await;
        poll_interval = MAX_POLL_INTERVAL.min(poll_interval * 5 / 4);
    }
}
