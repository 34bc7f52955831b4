//! Machines whose attempts fail, or whose outcomes are wrong.

use super::{Promise, Violations};
use crate::index::{Acceptance, Grant, Index, ResultSet, SeedHistory, SeedResult};
use crate::{AttemptError, Campaign, Name};
use itertools::Itertools;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

pub(super) const QUARANTINE_SEED_COUNT: usize = 10;
/// The number of a machine's earlier faults that the search for a streak reads. It bounds the time of the check.
const MAX_STREAK_LENGTH: usize = 1000;

/// The results of one result set that the ledger can have counted for or against a name, in request order. Attempts
/// count for a worker, and comparisons for a machine.
#[derive(Default)]
struct HealthRecord<'a> {
    failed_attempts: Vec<&'a SeedResult<'a>>,
    /// Its completed executions, one per request.
    completions: Vec<&'a SeedResult<'a>>,
    /// The verdicts in which another machine contradicted it, each with that machine.
    mismatches: Vec<(&'a SeedResult<'a>, &'static str)>,
    /// The verdicts of the seeds that it and another machine executed without a mismatch.
    confirmations: Vec<&'a SeedResult<'a>>,
    /// Those of them that name both machines and are no hangs, which certainly count.
    named_confirmations: Vec<&'a SeedResult<'a>>,
}

fn is_failed_attempt(result: &SeedResult) -> bool {
    matches!(result.get_error(), Some(AttemptError::Failed(_))) && result.can_be_accepted()
}

fn collect_records<'a>(result_set: &'a ResultSet) -> BTreeMap<&'a str, HealthRecord<'a>> {
    let mut records = BTreeMap::<&str, HealthRecord>::new();
    for results in result_set.get_all_results().chunk_by(|first, second| first.seed == second.seed) {
        for result in results.iter().filter(|result| result.can_be_accepted()) {
            let record = records.entry(&result.sender).or_default();
            if is_failed_attempt(result) {
                record.failed_attempts.push(result);
            } else if result.get_outcome().is_some()
                && record.completions.last().is_none_or(|last| last.send_index != result.send_index)
            {
                record.completions.push(result);
            }
            let Some(verdict) = result.get_verdict().filter(|_| results.len() > 1) else { continue };
            let pair = verdict.list_machines().dedup().collect_tuple();
            for (machine, other) in pair.into_iter().flat_map(|(first, second)| [(first, second), (second, first)]) {
                let record = records.entry(machine).or_default();
                match verdict.outcome.summary.is_nondeterminism() {
                    true => record.mismatches.push((result, other)),
                    false if verdict.outcome.summary.is_hang() => {}
                    false => record.named_confirmations.push(result),
                }
            }
            let machines = results.iter().map(|other| other.sender.get_machine()).unique().collect_vec();
            for machine in
                machines.iter().filter(|_| machines.len() > 1 && !verdict.outcome.summary.is_nondeterminism())
            {
                records.entry(machine).or_default().confirmations.push(result);
            }
        }
    }
    for record in records.values_mut() {
        for results in [
            &mut record.failed_attempts,
            &mut record.completions,
            &mut record.confirmations,
            &mut record.named_confirmations,
        ] {
            results.sort_by_key(|result| result.send_index);
        }
        record.mismatches.sort_by_key(|(result, _)| result.send_index);
    }
    records
}

pub(super) fn check_quarantines(index: &Index, campaign: &Campaign, violations: &mut Violations) {
    let (id, evidence, result_set) = (campaign.id, index.evidence, index.get_result_set(campaign.result_set_id));
    let records = collect_records(result_set);
    let siblings = index.list_campaigns(campaign.result_set_id).collect_vec();
    let submission_indexes = siblings.iter().map(|campaign| index.find_submission_index(campaign)).collect_vec();
    for machine in campaign.list_quarantined_names() {
        let record = records.get(machine);
        let failures = record.into_iter().flat_map(|record| &record.failed_attempts);
        // A submission gives its seeds new attempts, so one seed can count again.
        let count_submissions =
            |result: &SeedResult| submission_indexes.iter().filter(|index| **index < result.send_index).count();
        // So does a late execution of a seed that has got its verdict meanwhile.
        let is_reopened = |result: &SeedResult| {
            result_set.get_seed(result.seed).list_leased_executions(result).any(|execution| execution.is_verdict)
        };
        let seed_count =
            failures.map(|result| (result.seed, count_submissions(result), is_reopened(result))).unique().count();
        // A nondeterministic test makes healthy machines contradict each other, and so do two faulty ones.
        let is_contradicted = record.is_some_and(|record| {
            record.can_have_mismatch_streak(|other| !evidence.is_deterministic(campaign) || evidence.is_faulty(other))
        });
        let has_cause = evidence.is_faulty(machine) || seed_count >= QUARANTINE_SEED_COUNT || is_contradicted;
        violations.check_promise(Promise::Quarantine, has_cause, || {
            format!("campaign {id} quarantined {machine}, which is not faulty and failed on {seed_count} seeds")
        });
    }
    check_distrusted_count(index, campaign, violations);
    for (period, (&name, record)) in list_periods(index, &siblings).into_iter().cartesian_product(&records) {
        let is_in_period = |end_index: &usize| *end_index < period.end;
        let failure_index = find_failure_streak(index, campaign, (name, record), period.start).filter(is_in_period);
        let mismatch_index = find_mismatch_streak(index, campaign, (name, record), period.start).filter(is_in_period);
        let Some(end_index) = failure_index.into_iter().chain(mismatch_index).min() else { continue };
        let is_late = |worker: Name, send_index| {
            let is_after = |end_index: Option<usize>| end_index.is_some_and(|end_index| send_index > end_index);
            (*worker == *name && is_after(failure_index)) || (worker.get_machine() == name && is_after(mismatch_index))
        };
        let grants = result_set.grants.iter().filter(|grant| grant.response_index < period.end);
        let lease_count = grants.filter(|grant| is_late(grant.request.worker.name, grant.send_index)).count();
        let results = result_set.get_all_results().iter().filter(|result| result.is_accepted_before(period.end));
        let result_count = results.filter(|result| is_late(result.sender, result.send_index)).count();
        // Another campaign of the result set can have ended before the quarantine, and a later request can have ended that.
        let mut names = siblings.iter().flat_map(|campaign| campaign.list_quarantined_names());
        let is_named = names.any(|other| other == name || other == Name::from(name).get_machine())
            || (period.end < usize::MAX && siblings.iter().any(|campaign| index.is_resubmitted(campaign.id)));
        violations.check_promise(Promise::Quarantine, is_named && lease_count + result_count == 0, || {
            format!(
                "campaign {id}: after response {end_index}, {name} got {lease_count} leases and had {result_count} \
                 results accepted; is_named is {is_named}"
            )
        });
    }
}

/// Returns the ranges of history indexes between the submissions that can have ended the quarantines of the result set
/// of `campaigns`. Those are a repeated campaign, and a new one unless another was active.
fn list_periods(index: &Index, campaigns: &[&Campaign]) -> Vec<Range<usize>> {
    let mut submissions = Vec::new();
    for campaign in campaigns {
        let own_submissions = index.get_submissions(campaign.id).iter();
        for (offset, (request, response)) in
            own_submissions.unique_by(|(request, _)| &request.idempotency_key).enumerate()
        {
            let start_index = index.find_first_copy_index(request);
            let mut grants = index.get_result_set(campaign.result_set_id).grants.iter();
            let joins_active_set = offset == 0
                && grants.any(|grant| {
                    grant.response_index < start_index
                        && index.last_use_indexes.get(&grant.get_token()) > Some(&response.index)
                });
            submissions.extend((!joins_active_set).then_some((start_index, response.index)));
        }
    }
    let (mut periods, mut start_index) = (Vec::new(), 0);
    for (request_index, response_index) in submissions.into_iter().sorted().chain([(usize::MAX, 0)]) {
        periods.extend((start_index < request_index).then_some(start_index..request_index));
        start_index = start_index.max(response_index);
    }
    periods
}

/// Checks that at most half of the workers are quarantined for mismatches. One that was lost by then does not count.
fn check_distrusted_count(index: &Index, campaign: &Campaign, violations: &mut Violations) {
    let machines = campaign.list_distrusted_machines().collect_vec();
    if machines.len() < 2 {
        return;
    }
    let results = index.get_result_set(campaign.result_set_id).get_all_results().iter();
    let verdicts = results.filter(|result| result.get_verdict().is_some());
    let end_index = verdicts.map(|result| result.commit_index.unwrap_or(usize::MAX)).max().unwrap_or(0);
    let mut last_indexes = HashMap::new();
    for message in index.messages.iter().filter(|message| message.send_index < end_index) {
        last_indexes.insert(message.body.worker.name, message.send_index);
    }
    let end_ms = index.timeline.get_time_ms(end_index);
    let can_be_lost = |machine: &&str| {
        let mut workers = last_indexes.iter().filter(|(name, _)| name.get_machine() == *machine).peekable();
        workers.peek().is_some()
            && workers.all(|(_, last_index)| {
                index.timeline.get_time_ms(*last_index) + index.timeline.lease_duration_ms / 2 < end_ms
            })
    };
    let (count, max_count) =
        (machines.into_iter().filter(|machine| !can_be_lost(machine)).count(), (last_indexes.len() / 2).max(1));
    violations.check_promise(Promise::Quarantine, count <= max_count, || {
        format!("campaign {} quarantined {count} machines for mismatches, expected at most {max_count}", campaign.id)
    });
}

impl HealthRecord<'_> {
    /// Returns whether two machines that satisfy `can_differ` can have contradicted it on enough seeds, with no
    /// confirmation in between.
    fn can_have_mismatch_streak(&self, can_differ: impl Fn(&str) -> bool) -> bool {
        let resets =
            self.named_confirmations.iter().filter_map(|reset| Some((reset.send_index, reset.get_acceptance_index()?)));
        let resets = resets.collect_vec();
        self.mismatches.iter().enumerate().any(|(offset, (first, _))| {
            let first_index = first.get_acceptance_index().unwrap_or(usize::MAX);
            let later_resets = &resets[resets.partition_point(|(send_index, _)| *send_index <= first_index)..];
            let end_index =
                later_resets.iter().take(MAX_STREAK_LENGTH).map(|reset| reset.1).min().unwrap_or(usize::MAX);
            let candidates = self.mismatches[offset.saturating_sub(MAX_STREAK_LENGTH)..].iter();
            let streak = candidates.take_while(|(result, _)| result.send_index < end_index);
            let streak =
                streak.filter(|(result, other)| !result.is_accepted_before(first.send_index) && can_differ(other));
            streak.clone().map(|(result, _)| result.seed).unique().nth(QUARANTINE_SEED_COUNT - 1).is_some()
                && !streak.map(|(_, other)| other).all_equal()
        })
    }
}

/// Returns the index of the response after which `worker` must be quarantined for failed attempts that follow
/// `start_index`, whatever became of unanswered requests.
fn find_failure_streak(
    index: &Index,
    campaign: &Campaign,
    (worker, record): (&str, &HealthRecord),
    start_index: usize,
) -> Option<usize> {
    record.failed_attempts.get(QUARANTINE_SEED_COUNT - 1)?;
    let result_set = index.get_result_set(campaign.result_set_id);
    let own_messages = index.messages.iter().filter(|message| *message.body.worker.name == *worker);
    // A process can have lost a lease that the history lacks. Its seed has then failed under this name already.
    let lost_messages =
        own_messages.clone().filter(|message| message.can_have_unknown_lease(&index.timeline)).collect_vec();
    let mut completing_messages = own_messages
        .filter(|message| message.body.reports.iter().any(|report| report.batch.0.len() + report.executions.len() > 0));
    let first_execution_index = completing_messages.next().map_or(usize::MAX, |message| message.send_index);
    let failures = record.failed_attempts.iter().filter(|result| {
        let history = result_set.get_seed(result.seed);
        let (own_grants, other_grants): (Vec<&Grant>, _) =
            history.list_grants().partition(|grant| *grant.request.worker.name == *worker);
        // A seed counts once, and a lease that expired is already its failed attempt. For a worker that has completed
        // an execution, it does not count after another's failed or expired lease.
        result.send_index > start_index
            && own_grants.first().is_some_and(|grant| grant.lease.id == *result.lease_id)
            && (result.is_accepted_before(first_execution_index)
                || !other_grants.iter().any(|grant| can_have_failed_before(index, history, grant, result)))
    });
    find_streak_end(failures.map(|result| (*result, "")), &record.completions, |streak, end_index| {
        let earlier_messages = lost_messages.iter().take_while(|message| message.send_index < end_index);
        let lost_seed_count: u32 = earlier_messages.map(|message| message.body.idle_core_count).sum();
        streak.len() >= QUARANTINE_SEED_COUNT + lost_seed_count as usize
    })
}

/// Like [`find_failure_streak`], for the mismatches of `machine`.
fn find_mismatch_streak(
    index: &Index,
    campaign: &Campaign,
    (machine, record): (&str, &HealthRecord),
    start_index: usize,
) -> Option<usize> {
    // The quarantine of another machine discards its part of the count, and can reach the limit of half of them.
    let is_only_suspect =
        index.evidence.is_faulty(machine) && campaign.list_distrusted_machines().all(|other| other == machine);
    let mismatches = record.mismatches.iter().filter(|(result, other)| {
        result.send_index > start_index && is_only_suspect && !campaign.list_quarantined_names().contains(other)
    });
    find_streak_end(mismatches.copied(), &record.confirmations, |others, _| !others.iter().all_equal())
}

/// Returns whether the attempt of `grant` can have failed, or its lease expired, before the ledger accepted `result`.
fn can_have_failed_before(index: &Index, history: SeedHistory, grant: &Grant, result: &SeedResult) -> bool {
    let (timeline, end_index) = (&index.timeline, result.get_acceptance_index().unwrap_or(usize::MAX));
    let mut results = history.results.iter().filter(|other| *other.lease_id == grant.lease.id);
    // A step of the ledger's clock can use up half of the lease duration.
    let min_expiry_ms = timeline.get_time_ms(grant.send_index) + timeline.lease_duration_ms / 2;
    let can_count_as_failure = |other: &SeedResult| {
        is_failed_attempt(other) || other.get_outcome().is_some_and(|outcome| outcome.summary.is_hang())
    };
    let has_completed = results.clone().any(|other| other.acceptance == Acceptance::Accepted);
    grant.send_index < end_index
        && (results.any(|other| other.send_index < end_index && can_count_as_failure(other))
            || (!has_completed && timeline.get_time_ms(end_index) >= min_expiry_ms))
}

/// Returns the first index at which enough `faults` were accepted since the last of `resets`, and their other machines
/// and that index satisfy `is_sufficient`.
fn find_streak_end<'a>(
    faults: impl Iterator<Item = (&'a SeedResult<'a>, &'a str)>,
    resets: &[&SeedResult],
    is_sufficient: impl Fn(&[&str], usize) -> bool,
) -> Option<usize> {
    let faults = faults.filter_map(|(result, other)| Some((result.get_acceptance_index()?, result.send_index, other)));
    let faults = faults.sorted().collect_vec();
    let (mut resets, mut start_index) = (resets.iter().peekable(), None);
    faults.iter().enumerate().find_map(|(offset, &(end_index, ..))| {
        while let Some(reset) = resets.next_if(|reset| reset.send_index < end_index) {
            start_index = start_index.max(Some(reset.commit_index.unwrap_or(usize::MAX)));
        }
        let earlier_faults = faults[..=offset].iter().rev().take(MAX_STREAK_LENGTH);
        let streak = earlier_faults
            .filter(|(_, send_index, _)| Some(*send_index) > start_index)
            .map(|fault| fault.2)
            .collect_vec();
        (streak.len() >= QUARANTINE_SEED_COUNT && is_sufficient(&streak, end_index)).then_some(end_index)
    })
}
