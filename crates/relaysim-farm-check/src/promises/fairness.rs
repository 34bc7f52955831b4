//! The choice of a campaign for an idle core.
//!
//! The history does not show when a lease expires, nor the leases of an unanswered request. So a lower bound on the
//! chosen campaign's leases is compared with an upper bound on those of each campaign that had unleased seeds.

use super::{Promise, Violations};
use crate::leases::{Grant, SeedHistories, SeedHistory, list_seed_histories, parse_duration};
use crate::{Evidence, Request, Response};
use itertools::Itertools;

/// The assumed limit on the time until a coordinator executes a request that it does not answer.
const MAX_REQUEST_DELAY_MS: u64 = 60_000;

/// A lease for an idle core, and another campaign that could have had it.
pub(crate) struct Choice {
    response_index: usize,
    chosen_id: i64,
    other_id: i64,
    min_chosen_count: usize,
    max_other_count: usize,
}

pub(super) fn check_choices(evidence: &Evidence, histories: &SeedHistories, violations: &mut Violations) {
    for choice in list_choices(evidence, histories) {
        let Choice { response_index, chosen_id, other_id, min_chosen_count, max_other_count } = choice;
        violations.check_promise(Promise::Fairness, min_chosen_count <= max_other_count, || {
            format!(
                "response {response_index} prefers campaign {chosen_id} with at least {min_chosen_count} leases to \
                 campaign {other_id} with at most {max_other_count}"
            )
        });
    }
}

pub(crate) fn list_choices(evidence: &Evidence, histories: &SeedHistories) -> Vec<Choice> {
    let timeline = Timeline::new(evidence);
    let exchanges = evidence.calls.iter().filter_map(|call| call.match_success("POST", "/api/exchange")).collect_vec();
    let mut choices = Vec::new();
    for other in evidence.campaigns.iter().filter(|campaign| !evidence.is_resubmitted(campaign.id)) {
        let Some((submission, receipt)) = evidence.list_receipts(other.id).next() else { continue };
        let new_seeds = list_new_seeds(histories, other.id);
        let compare_campaigns = |&(request, response): &(&Request, &Response)| {
            let offset = new_seeds.partition_point(|(_, grant)| grant.request_index < response.index);
            let (next_seed, next_grant) = new_seeds.get(offset).filter(|_| receipt.index < request.index)?;
            let chosen_id = response.body["leases"][0]["id"]["submission_id"].as_i64()?;
            // A step of the ledger's clock can use up the other half.
            let min_lifetime_ms = parse_duration(&response.body["lease_duration"])?.as_millis() as u64 / 2;
            let previous_index = new_seeds[..offset].last().map_or(submission.index, |(_, grant)| grant.request_index);
            let start_ms = timeline.get_time_ms(previous_index);
            let is_unleased = timeline.get_time_ms(next_grant.response_index) < start_ms + min_lifetime_ms
                || !timeline.has_unanswered_exchange(start_ms, response.time_ms);
            let (body, worker) = (&request.body, &request.body["worker"]);
            let is_eligible = body["requested_lease_count"].as_u64() > body["prefetch_count"].as_u64()
                && !other.list_quarantined_workers().contains(worker);
            (chosen_id > 0 && chosen_id != other.id && is_unleased && is_eligible).then(|| {
                let is_unexpired =
                    |grant: &Grant| response.time_ms < timeline.get_time_ms(grant.request_index) + min_lifetime_ms;
                let min_chosen_count = list_seed_histories(histories, chosen_id)
                    .filter(|(_, history)| list_held_grants(history, request, response).any(is_unexpired))
                    .count();
                let decided_count = list_seed_histories(histories, other.id)
                    .filter(|(seed, history)| seed < next_seed && is_decided(history, request, response))
                    .count();
                let max_other_count = (next_seed - other.seeds.start()) as usize - decided_count;
                let (response_index, other_id) = (response.index, other.id);
                Choice { response_index, chosen_id, other_id, min_chosen_count, max_other_count }
            })
        };
        choices.extend(exchanges.iter().filter_map(compare_campaigns));
    }
    choices
}

/// Returns the seeds that were first leased no later than every higher seed, in ascending order.
fn list_new_seeds<'a>(histories: &'a SeedHistories, id: i64) -> Vec<(u64, &'a Grant<'a>)> {
    let mut new_seeds: Vec<(u64, &Grant)> = Vec::new();
    for (seed, history) in list_seed_histories(histories, id) {
        let Some(grant) = history.grants.first() else { continue };
        while new_seeds.pop_if(|(_, lower)| lower.request_index > grant.request_index).is_some() {}
        new_seeds.push((seed, grant));
    }
    new_seeds
}

/// Returns the grants that precede `request` and whose result was sent and accepted after `response`.
fn list_held_grants<'a>(
    history: &'a SeedHistory,
    request: &Request,
    response: &Response,
) -> impl Iterator<Item = &'a Grant<'a>> {
    history.grants.iter().filter(|grant| {
        let mut reports = history.reports.iter().filter(|report| report.acceptance_index.is_some());
        grant.response_index < request.index
            && reports.any(|report| report.token == grant.token && report.request_index > response.index)
    })
}

/// Returns whether a verdict was accepted before `request`, or as a part of it.
fn is_decided(history: &SeedHistory, request: &Request, response: &Response) -> bool {
    let mut reports = history.reports.iter().filter(|report| report.result["verdict"].is_object());
    reports.any(|report| report.is_accepted_before(request.index) || report.acceptance_index == Some(response.index))
}

struct Timeline<'a> {
    /// In history order.
    responses: Vec<&'a Response>,
    /// The times of the exchanges without a successful response, in history order.
    unanswered_times_ms: Vec<u64>,
}

impl<'a> Timeline<'a> {
    fn new(evidence: &'a Evidence) -> Self {
        let responses = evidence.calls.iter().filter_map(|call| call.response.as_ref());
        let responses = responses.sorted_by_key(|response| response.index).collect();
        let mut timeline = Self { responses, unanswered_times_ms: Vec::new() };
        let calls = evidence.calls.iter().filter(|call| call.request.target == "/api/exchange");
        let calls = calls.filter(|call| call.match_success("POST", "/api/exchange").is_none());
        timeline.unanswered_times_ms = calls.map(|call| timeline.get_time_ms(call.request.index)).collect();
        timeline
    }

    /// Returns the time of the last response up to `index`, which is a lower bound for a request.
    fn get_time_ms(&self, index: usize) -> u64 {
        let count = self.responses.partition_point(|response| response.index <= index);
        self.responses[..count].last().map_or(0, |response| response.time_ms)
    }

    /// Returns whether an unanswered exchange can have taken effect between `start_ms` and `end_ms`.
    fn has_unanswered_exchange(&self, start_ms: u64, end_ms: u64) -> bool {
        let offset = self.unanswered_times_ms.partition_point(|time_ms| time_ms + MAX_REQUEST_DELAY_MS < start_ms);
        self.unanswered_times_ms.get(offset).is_some_and(|time_ms| *time_ms <= end_ms)
    }
}
