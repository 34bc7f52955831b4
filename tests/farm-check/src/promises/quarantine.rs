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
    let farm_reports = histories.values().flat_map(|history| &history.reports);
    let executions = farm_reports.filter(|report| !report.is_rejected && report.get_outcome().is_some());
    let first_execution_indexes =
        executions.map(|report| (report.worker, report.request_index)).into_grouping_map().min();
    let histories = list_seed_histories(histories, id).map(|(_, history)| history).collect_vec();
    let grants = histories.iter().flat_map(|history| &history.grants);
    for worker in campaign.list_quarantined_workers() {
        let is_failure = |report: &Report| report.worker == worker && is_failed_attempt(report);
        let seed_count = histories.iter().filter(|history| history.reports.iter().any(is_failure)).count();
        // A nondeterministic test makes healthy workers contradict each other.
        let is_contradicted = campaign.spec["test"].as_str() == evidence.nondeterministic_test.as_deref()
            && can_have_mismatch_streak(&histories, worker);
        let has_cause = evidence.is_faulty(worker) || seed_count >= QUARANTINE_SEED_COUNT || is_contradicted;
        violations.check_promise(Promise::Quarantine, has_cause, || {
            format!("campaign {id} quarantined {worker}, which is not faulty and failed on {seed_count} seeds")
        });
    }
    // Submitting a campaign again ends its quarantines.
    for worker in grants.clone().map(|grant| grant.worker).unique().filter(|_| !evidence.is_resubmitted(id)) {
        let first_execution_index = first_execution_indexes.get(worker).copied().unwrap_or(usize::MAX);
        let Some(index) = find_quarantine_index(evidence, &histories, worker, first_execution_index) else { continue };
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

/// Returns the verdicts with an execution of `worker` that the ledger can have accepted.
fn list_verdicts<'a>(histories: &[&'a SeedHistory], worker: &Value) -> Vec<&'a Report<'a>> {
    let reports = histories.iter().flat_map(|history| &history.reports);
    reports.filter(|report| !report.is_rejected && list_workers(report).contains(&worker)).collect()
}

/// Returns the verdicts in which another worker contradicted `worker`, and those in which one confirmed it.
fn partition_comparisons<'a>(
    histories: &[&'a SeedHistory],
    worker: &Value,
) -> (Vec<&'a Report<'a>>, Vec<&'a Report<'a>>) {
    let is_comparison = |report: &&Report| list_workers(report).iter().any(|name| name.is_string() && *name != worker);
    let is_mismatch = |report: &&Report| report.result["verdict"]["outcome"]["failure"]["kind"] == "nondeterminism";
    list_verdicts(histories, worker).into_iter().filter(is_comparison).partition(is_mismatch)
}

/// Returns whether two others can have contradicted `worker` on enough seeds, without a confirmation in between.
fn can_have_mismatch_streak(histories: &[&SeedHistory], worker: &Value) -> bool {
    let (mismatches, confirmations) = partition_comparisons(histories, worker);
    let is_before = |earlier: &Report, later: &Report| earlier.is_accepted_before(later.request_index);
    mismatches.iter().any(|first| {
        let streak = mismatches.iter().filter(|report| {
            !is_before(report, first)
                && !confirmations.iter().any(|reset| is_before(first, reset) && is_before(reset, report))
        });
        streak.clone().map(|report| &report.lease_id["seed"]).unique().count() >= QUARANTINE_SEED_COUNT
            && streak.flat_map(|report| list_workers(report)).unique().count() > 2
    })
}

/// Returns the index of the response after which `worker` must be quarantined, whatever became of unanswered requests.
/// `first_execution_index` is that of the first request in which it completed an execution of any campaign.
fn find_quarantine_index(
    evidence: &Evidence,
    histories: &[&SeedHistory],
    worker: &Value,
    first_execution_index: usize,
) -> Option<usize> {
    let failures = histories.iter().filter_map(|history| {
        // A seed counts once, and a lease that expired is already its failed attempt.
        let first_token = history.grants.iter().find(|grant| grant.worker == worker)?.token;
        let report = history.reports.iter().find(|report| report.token == first_token && is_failed_attempt(report))?;
        // For a worker that has completed an execution, it does not count after another's failed or expired lease.
        let has_completed = |token| {
            let mut reports = history.reports.iter().filter(|other| other.token == token);
            reports.any(|other| other.acceptance_index.is_some() && !is_failed_attempt(other))
        };
        let mut other_grants = history.grants.iter().filter(|grant| grant.worker != worker);
        (report.is_accepted_before(first_execution_index)
            || other_grants.all(|grant| report.is_accepted_before(grant.request_index) || has_completed(grant.token)))
        .then_some(report)
    });
    let failure_index = find_streak_end(failures.collect(), &list_verdicts(histories, worker), |_| true);

    let (mismatches, confirmations) = partition_comparisons(histories, worker);
    let mismatch_index = find_streak_end(mismatches, &confirmations, |streak| {
        let others = streak.iter().flat_map(|report| list_workers(report)).filter(|name| *name != worker).unique();
        evidence.is_faulty(worker)
            && !others.tuple_combinations().all(|(first, second)| is_restart(evidence, [first, second]))
    });
    failure_index.into_iter().chain(mismatch_index).min()
}

/// Returns whether the names of `workers` differ only in random parts, and no answered requests of theirs interleave.
fn is_restart(evidence: &Evidence, workers: [&Value; 2]) -> bool {
    let is_random = |part: &str| part.len() == 8 && u32::from_str_radix(part, 16).is_ok();
    let base_names =
        workers.map(|name| name.as_str().unwrap_or_default().split('-').filter(|part| !is_random(part)).join("-"));
    let exchanges = evidence.calls.iter().filter_map(|call| call.match_success("POST", "/api/exchange"));
    let senders = exchanges.map(|(request, _)| &request.body["worker"]).filter(|name| workers.contains(name));
    base_names[0] == base_names[1] && senders.dedup().count() <= 2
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
