//! Workers whose attempts fail, or whose outcomes are wrong.

use super::{Promise, Violations};
use crate::leases::{Report, SeedHistories, SeedHistory, list_seed_histories};
use crate::{Campaign, Evidence};
use itertools::Itertools;
use serde_json::Value;

const QUARANTINE_SEED_COUNT: usize = 10;

pub(super) fn check_quarantines(
    evidence: &Evidence,
    campaign: &Campaign,
    histories: &SeedHistories,
    violations: &mut Violations,
) {
    let id = campaign.id;
    let histories = list_seed_histories(histories, id).map(|(_, history)| history).collect_vec();
    let grants = histories.iter().flat_map(|history| &history.grants);
    for worker in campaign.list_quarantined_workers() {
        let is_failure = |report: &Report| report.worker == worker && is_failed_attempt(report);
        let seed_count = histories.iter().filter(|history| history.reports.iter().any(is_failure)).count();
        let has_cause = evidence.is_faulty(worker) || seed_count >= QUARANTINE_SEED_COUNT;
        violations.check_promise(Promise::Quarantine, has_cause, || {
            format!("campaign {id} quarantined {worker}, which is not faulty and failed on {seed_count} seeds")
        });
    }
    // Submitting a campaign again ends its quarantines.
    for worker in grants.clone().map(|grant| grant.worker).unique().filter(|_| !evidence.is_resubmitted(id)) {
        let Some(index) = find_quarantine_index(evidence, &histories, worker) else { continue };
        let lease_count = grants.clone().filter(|grant| grant.worker == worker && grant.request_index > index).count();
        let is_late_outcome = |report: &&Report| {
            let is_accepted = report.acceptance_index.is_some() && report.get_outcome().is_some();
            is_accepted && report.worker == worker && evidence.is_faulty(worker) && report.request_index > index
        };
        let outcome_count = histories.iter().flat_map(|history| &history.reports).filter(is_late_outcome).count();
        let is_named = campaign.list_quarantined_workers().contains(worker);
        violations.check_promise(Promise::Quarantine, is_named && lease_count + outcome_count == 0, || {
            format!(
                "campaign {id}: after response {index}, {worker} got {lease_count} leases and had {outcome_count} \
                 outcomes accepted; is_named is {is_named}"
            )
        });
    }
}

fn is_failed_attempt(report: &Report) -> bool {
    report.result["failed"].is_string() && !report.is_rejected
}

/// Returns the index of the response after which `worker` must be quarantined, whatever became of unanswered requests.
fn find_quarantine_index(evidence: &Evidence, histories: &[&SeedHistory], worker: &Value) -> Option<usize> {
    let is_participant = |report: &Report| {
        let verdict = &report.result["verdict"];
        [&verdict["outcome"]["worker"], &verdict["compared_worker"]].contains(&worker) && !report.is_rejected
    };
    let is_mismatch = |report: &Report| report.result["verdict"]["outcome"]["failure"]["kind"] == "nondeterminism";
    let is_fault = |report: &&Report| {
        (report.worker == worker && is_failed_attempt(report))
            || (evidence.is_faulty(worker) && is_participant(report) && is_mismatch(report))
    };
    let reports = histories.iter().flat_map(|history| &history.reports);
    let successes = reports.filter(|report| is_participant(report) && !is_mismatch(report)).collect_vec();
    let faults = histories.iter().filter_map(|history| {
        // A seed counts once, and a lease that expired is already its failed attempt.
        let first_token = history.grants.iter().find(|grant| grant.worker == worker)?.token;
        let report = history.reports.iter().find(is_fault)?;
        (report.token == first_token || is_mismatch(report)).then_some((report.acceptance_index?, report.request_index))
    });
    faults.sorted().collect_vec().windows(QUARANTINE_SEED_COUNT).find_map(|window| {
        let (start_index, end_index) = (window.iter().map(|(_, index)| *index).min()?, window.last()?.0);
        let is_outside = |report: &&Report| report.is_accepted_before(start_index) || report.request_index > end_index;
        successes.iter().all(is_outside).then_some(end_index)
    })
}
