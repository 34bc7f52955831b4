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
        // A nondeterministic test makes healthy workers contradict each other.
        let is_mismatch = |report: &Report| {
            report.result["verdict"]["outcome"]["failure"]["kind"] == "nondeterminism"
                && list_workers(report).contains(&worker)
        };
        let mismatch_count = histories.iter().filter(|history| history.reports.iter().any(is_mismatch)).count();
        let mismatches = histories.iter().flat_map(|history| &history.reports).filter(|report| is_mismatch(report));
        let is_contradicted = campaign.spec["test"].as_str() == evidence.nondeterministic_test.as_deref()
            && mismatch_count >= QUARANTINE_SEED_COUNT
            && mismatches.flat_map(list_workers).unique().count() > 2;
        let has_cause = evidence.is_faulty(worker) || seed_count >= QUARANTINE_SEED_COUNT || is_contradicted;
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
    (report.result["failed"].is_string() || report.result["unsaved"].is_object()) && !report.is_rejected
}

/// Returns the index of the response after which `worker` must be quarantined, whatever became of unanswered requests.
fn find_quarantine_index(evidence: &Evidence, histories: &[&SeedHistory], worker: &Value) -> Option<usize> {
    let reports = histories.iter().flat_map(|history| &history.reports);
    let verdicts = reports.filter(|report| !report.is_rejected && list_workers(report).contains(&worker)).collect_vec();
    let failures = histories.iter().filter_map(|history| {
        // A seed counts once, and a lease that expired is already its failed attempt.
        let first_token = history.grants.iter().find(|grant| grant.worker == worker)?.token;
        let report = history.reports.iter().find(|report| report.token == first_token && is_failed_attempt(report))?;
        // It does not count after a failed attempt or an expired lease of another worker.
        let has_completed = |token| {
            let mut reports = history.reports.iter().filter(|other| other.token == token);
            reports.any(|other| other.acceptance_index.is_some() && !is_failed_attempt(other))
        };
        let mut other_grants = history.grants.iter().filter(|grant| grant.worker != worker);
        other_grants
            .all(|grant| report.is_accepted_before(grant.request_index) || has_completed(grant.token))
            .then_some(report)
    });
    let failure_index = find_streak_end(failures.collect(), &verdicts, |_| true);

    let is_comparison = |report: &&Report| list_workers(report).iter().any(|name| name.is_string() && *name != worker);
    let is_mismatch = |report: &&Report| report.result["verdict"]["outcome"]["failure"]["kind"] == "nondeterminism";
    let (mismatches, confirmations): (Vec<_>, _) = verdicts.into_iter().filter(is_comparison).partition(is_mismatch);
    let mismatch_index = find_streak_end(mismatches, &confirmations, |streak| {
        evidence.is_faulty(worker) && streak.iter().flat_map(|report| list_workers(report)).unique().count() > 2
    });
    failure_index.into_iter().chain(mismatch_index).min()
}

/// Returns the workers of a verdict's two executions.
fn list_workers<'a>(report: &Report<'a>) -> [&'a Value; 2] {
    let verdict = &report.result["verdict"];
    [&verdict["outcome"]["worker"], &verdict["compared_worker"]]
}

/// Returns the first index at which enough `faults` were accepted since the last of `resets` to satisfy `is_sufficient`.
fn find_streak_end(
    faults: Vec<&Report>,
    resets: &[&Report],
    is_sufficient: impl Fn(&[&Report]) -> bool,
) -> Option<usize> {
    faults.iter().filter_map(|report| report.acceptance_index).sorted().find(|end_index| {
        let earlier_resets = resets.iter().filter(|report| report.request_index < *end_index);
        let start_index = earlier_resets.map(|report| report.acceptance_index.unwrap_or(usize::MAX)).max();
        let is_in_streak =
            |report: &&Report| Some(report.request_index) > start_index && report.is_accepted_before(end_index + 1);
        let streak = faults.iter().copied().filter(is_in_streak).collect_vec();
        streak.len() >= QUARANTINE_SEED_COUNT && is_sufficient(&streak)
    })
}
