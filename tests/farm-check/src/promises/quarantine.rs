//! Workers whose attempts fail, or whose outcomes are wrong.

use super::hangs::is_hang;
use super::{Promise, Violations};
use crate::leases::{Grant, Report, SeedHistories, SeedHistory, list_seed_histories};
use crate::timeline::Timeline;
use crate::{Call, Campaign, Evidence};
use itertools::Itertools;
use serde_json::Value;

const QUARANTINE_SEED_COUNT: usize = 10;

pub(super) fn check_quarantines(
    evidence: &Evidence,
    campaign: &Campaign,
    histories: &SeedHistories,
    violations: &mut Violations,
) {
    let (id, timeline) = (campaign.id, Timeline::new(evidence));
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
            && can_have_mismatch_streak(evidence, &histories, worker);
        let has_cause = evidence.is_faulty(worker) || seed_count >= QUARANTINE_SEED_COUNT || is_contradicted;
        violations.check_promise(Promise::Quarantine, has_cause, || {
            format!("campaign {id} quarantined {worker}, which is not faulty and failed on {seed_count} seeds")
        });
    }
    let max_count = (count_workers_before_last_verdict(evidence, &histories) / 2).max(1);
    let contradicted_workers = list_contradicted_workers(campaign).collect_vec();
    let can_be_replaced = |worker: &Value| {
        contradicted_workers.iter().any(|other| {
            *other != worker
                && starts_after_first_result(evidence, other, worker)
                && has_overlap_before_quarantine(evidence, &histories, worker, other) != Some(true)
        })
    };
    let contradicted_count = contradicted_workers.iter().filter(|worker| !can_be_replaced(worker)).count();
    violations.check_promise(Promise::Quarantine, contradicted_count <= max_count, || {
        format!("campaign {id} quarantined {contradicted_count} workers for mismatches, expected at most {max_count}")
    });
    // Submitting a campaign again ends its quarantines.
    for worker in grants.clone().map(|grant| grant.worker).unique().filter(|_| !evidence.is_resubmitted(id)) {
        let first_execution_index = first_execution_indexes.get(worker).copied().unwrap_or(usize::MAX);
        let Some(index) = find_quarantine_index(evidence, &timeline, &histories, worker, first_execution_index) else {
            continue;
        };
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

/// Returns the workers that `campaign` has quarantined for mismatches.
pub(super) fn list_contradicted_workers(campaign: &Campaign) -> impl Iterator<Item = &Value> {
    let entries = campaign.status["quarantined_workers"].as_array().into_iter().flatten();
    let is_mismatch = |error: &str| error.starts_with("two executions of the seed differ");
    entries.filter(move |entry| entry["last_error"].as_str().is_some_and(is_mismatch)).map(|entry| &entry["worker"])
}

fn list_exchanges(evidence: &Evidence) -> impl Iterator<Item = &Call> {
    evidence.calls.iter().filter(|call| call.request.target == "/api/exchange")
}

/// Returns whether a process named `successor` can have registered after the first result of `worker`.
fn starts_after_first_result(evidence: &Evidence, successor: &Value, worker: &Value) -> bool {
    let list_calls =
        |name: &Value| list_exchanges(evidence).filter(|call| call.request.body["worker"] == *name).collect_vec();
    let Some(first_call) = list_calls(worker).into_iter().find(|call| !call.request.body["results"][0].is_null())
    else {
        return false;
    };
    let responses = list_calls(successor).into_iter().map(|call| {
        let index = call.match_success("POST", "/api/exchange").map_or(usize::MAX, |pair| pair.1.index);
        (&call.request.body["instance_id"], index)
    });
    responses.into_grouping_map().min().into_values().any(|index| index > first_call.request.index)
}

/// Returns whether `worker` had a lease between the start of `successor` and the earliest verdict that can quarantine
/// that. Returns `None` if the history does not show it, as when `successor` is the name of several processes.
fn has_overlap_before_quarantine(
    evidence: &Evidence,
    histories: &[&SeedHistory],
    worker: &Value,
    successor: &Value,
) -> Option<bool> {
    let calls = list_exchanges(evidence).filter(|call| call.request.body["worker"] == *successor);
    calls.map(|call| &call.request.body["instance_id"]).all_equal_value().ok()?;
    let verdict_indexes = list_verdicts(histories, successor).into_iter().map(|report| report.request_index);
    let end_index = verdict_indexes.sorted().nth(QUARANTINE_SEED_COUNT - 1)?;
    let (start_index, _) = find_narrowest_lifetime(evidence, successor, end_index)?;
    Some(find_narrowest_lifetime(evidence, worker, end_index)?.1 > start_index)
}

/// Returns an upper bound on the number of live workers at each verdict in `histories`.
fn count_workers_before_last_verdict(evidence: &Evidence, histories: &[&SeedHistory]) -> usize {
    let verdicts =
        histories.iter().flat_map(|history| &history.reports).filter(|report| report.result["verdict"].is_object());
    let end_index = verdicts.map(|report| report.response_index.unwrap_or(usize::MAX)).max();
    let exchanges = list_exchanges(evidence).filter(|call| Some(call.request.index) < end_index);
    exchanges.map(|call| &call.request.body["worker"]).unique().count()
}

fn is_failed_attempt(report: &Report) -> bool {
    let is_unsaved = report.result["unsaved"].is_object() && !report.is_exiting;
    (report.result["failed"].is_string() || is_unsaved) && !report.is_rejected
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

/// Returns whether two distinct others can have contradicted `worker` on enough seeds, with no confirmation in between.
fn can_have_mismatch_streak(evidence: &Evidence, histories: &[&SeedHistory], worker: &Value) -> bool {
    let (mismatches, confirmations) = partition_comparisons(histories, worker);
    let is_before = |earlier: &Report, later: &Report| earlier.is_accepted_before(later.request_index);
    mismatches.iter().any(|first| {
        let streak = mismatches.iter().filter(|report| {
            !is_before(report, first)
                && !confirmations.iter().any(|reset| is_before(first, reset) && is_before(reset, report))
        });
        streak.clone().map(|report| &report.lease_id["seed"]).unique().count() >= QUARANTINE_SEED_COUNT
            && has_distinct_pair(streak.copied(), worker, |other| find_widest_lifetime(evidence, other))
    })
}

/// Returns the index of the response after which `worker` must be quarantined, whatever became of unanswered requests.
/// `first_execution_index` is that of the first request in which it completed an execution of any campaign.
fn find_quarantine_index(
    evidence: &Evidence,
    timeline: &Timeline,
    histories: &[&SeedHistory],
    worker: &Value,
    first_execution_index: usize,
) -> Option<usize> {
    let failures = histories.iter().filter_map(|history| {
        // A seed counts once, and a lease that expired is already its failed attempt.
        let first_token = history.grants.iter().find(|grant| grant.worker == worker)?.token;
        let report = history.reports.iter().find(|report| report.token == first_token && is_failed_attempt(report))?;
        // For a worker that has completed an execution, it does not count after another's failed or expired lease.
        let mut other_grants = history.grants.iter().filter(|grant| grant.worker != worker);
        (report.is_accepted_before(first_execution_index)
            || !other_grants.any(|grant| can_have_failed_before(timeline, history, grant, report)))
        .then_some(report)
    });
    let failure_index = find_streak_end(failures.collect(), &list_verdicts(histories, worker), |_| true);

    let (mismatches, confirmations) = partition_comparisons(histories, worker);
    let mismatch_index = find_streak_end(mismatches, &confirmations, |streak| {
        let end_index = streak.iter().map(|report| report.request_index).max().unwrap_or_default();
        let find_lifetime = |other: &Value| find_narrowest_lifetime(evidence, other, end_index);
        evidence.is_faulty(worker) && has_distinct_pair(streak.iter().copied(), worker, find_lifetime)
    });
    failure_index.into_iter().chain(mismatch_index).min()
}

/// Returns whether the attempt of `grant` can have failed, or its lease expired, before the ledger accepted `report`.
fn can_have_failed_before(timeline: &Timeline, history: &SeedHistory, grant: &Grant, report: &Report) -> bool {
    let end_index = report.acceptance_index.unwrap_or(usize::MAX);
    let mut results = history.reports.iter().filter(|other| other.token == grant.token);
    // A step of the ledger's clock can use up half of the lease duration.
    let min_expiry_ms = timeline.get_time_ms(grant.renewal_index) + grant.duration.as_millis() as u64 / 2;
    grant.request_index < end_index
        && !results.clone().any(|other| other.acceptance_index.is_some() && !is_failed_attempt(other))
        && (timeline.get_time_ms(end_index) >= min_expiry_ms
            || results.any(|other| {
                other.request_index < end_index
                    && (is_failed_attempt(other) || other.get_outcome().is_some_and(is_hang))
            }))
}

/// Returns whether two workers other than `worker` in `verdicts` differ in their base names, or overlap in their lifetimes.
fn has_distinct_pair<'a>(
    verdicts: impl Iterator<Item = &'a Report<'a>>,
    worker: &Value,
    find_lifetime: impl Fn(&Value) -> Option<(usize, usize)>,
) -> bool {
    let others = verdicts.flat_map(list_workers).filter(|name| *name != worker).unique();
    let others = others.map(|name| (remove_random_parts(name), find_lifetime(name))).collect_vec();
    others.iter().tuple_combinations().any(|(first, second)| {
        first.0 != second.0
            || first.1.zip(second.1).is_some_and(|(first, second)| first.0 < second.1 && second.0 < first.1)
    })
}

fn remove_random_parts(name: &Value) -> String {
    let is_random = |part: &str| part.len() == 8 && u32::from_str_radix(part, 16).is_ok();
    name.as_str().unwrap_or_default().split('-').filter(|part| !is_random(part)).join("-")
}

/// Returns the indexes between which the ledger can have executed the requests of `worker`.
fn find_widest_lifetime(evidence: &Evidence, worker: &Value) -> Option<(usize, usize)> {
    let calls = list_exchanges(evidence).filter(|call| call.request.body["worker"] == *worker).collect_vec();
    let get_end_index =
        |call: &&Call| call.match_success("POST", "/api/exchange").map_or(usize::MAX, |pair| pair.1.index);
    Some((calls.first()?.request.index, calls.iter().map(get_end_index).max()?))
}

/// Returns the first response and the last request with a lease of the process that has the name `worker` at `end_index`.
fn find_narrowest_lifetime(evidence: &Evidence, worker: &Value, end_index: usize) -> Option<(usize, usize)> {
    let exchanges = list_exchanges(evidence).filter_map(|call| call.match_success("POST", "/api/exchange"));
    let exchanges = Vec::from_iter(exchanges.filter(|(request, response)| {
        request.body["worker"] == *worker && response.index < end_index && response.body["is_name_taken"] != true
    }));
    let exchanges =
        exchanges.chunk_by(|first, second| first.0.body["instance_id"] == second.0.body["instance_id"]).last()?;
    // The ledger does not write each heartbeat of an idle worker.
    let (last_request, _) = exchanges.iter().rfind(|(request, response)| {
        let lists = [&request.body["results"], &request.body["held_leases"], &response.body["leases"]];
        lists.iter().any(|list| !list[0].is_null())
    })?;
    Some((exchanges[0].1.index, last_request.index))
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
