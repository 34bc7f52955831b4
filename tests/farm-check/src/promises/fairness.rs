//! The choice of a campaign for an idle core.
//!
//! The history does not show when a lease expires, nor the leases of an unanswered request. So a lower bound on the
//! chosen command's leases is compared with an upper bound on those of each command that had unleased seeds. Within
//! one command, campaigns are compared.

use super::{Promise, Violations};
use crate::leases::{Grant, SeedHistories, SeedHistory, list_seed_histories, parse_duration};
use crate::timeline::Timeline;
use crate::{Campaign, Evidence, Request, Response};
use itertools::Itertools;

/// A lease for an idle core, and another campaign that could have had it.
pub(crate) struct Choice {
    response_index: usize,
    chosen_id: i64,
    other_id: i64,
    min_chosen_count: usize,
    max_other_count: usize,
}

pub(super) fn check_choices(evidence: &Evidence, histories: &SeedHistories, violations: &mut Violations) {
    check_overlap_waits(evidence, histories, violations);
    for choice in list_choices(evidence, histories) {
        let Choice { response_index, chosen_id, other_id, min_chosen_count, max_other_count } = choice;
        violations.check_promise(Promise::Fairness, min_chosen_count <= max_other_count, || {
            format!(
                "response {response_index} prefers campaign {chosen_id}, whose share has at least {min_chosen_count} \
                 leases, to campaign {other_id}, whose share has at most {max_other_count}"
            )
        });
    }
}

/// Checks that new seeds overtake one that waits for an overlapping campaign only until that wait has ended.
fn check_overlap_waits(evidence: &Evidence, histories: &SeedHistories, violations: &mut Violations) {
    let timeline = Timeline::new(evidence);
    let responses = evidence.calls.iter().filter_map(|call| Some(call.match_success("POST", "/api/exchange")?.1));
    let lease_duration = responses.filter_map(|response| parse_duration(&response.body["lease_duration"])).max();
    let lease_ms = lease_duration.unwrap_or_default().as_millis() as u64;
    let verdicts = evidence.campaigns.iter().flat_map(|campaign| &campaign.verdicts);
    let max_wall_seconds =
        verdicts.filter_map(|verdict| verdict["outcome"]["wall_seconds"].as_f64()).fold(0.0, f64::max);
    let max_wait_ms = lease_ms.max((max_wall_seconds * 1500.0) as u64 + 2000);
    for Campaign { id, shared_id, .. } in
        evidence.campaigns.iter().filter(|campaign| !evidence.is_resubmitted(campaign.id))
    {
        let grants =
            list_seed_histories(histories, *id).filter_map(|(seed, history)| Some((seed, history.grants.first()?)));
        let grants = grants.sorted_by_key(|(_, grant)| grant.token).collect_vec();
        let key = evidence.list_receipts(*id).next().map(|(request, _)| &request.idempotency_key);
        let first_call = evidence.calls.iter().find(|call| Some(&call.request.idempotency_key) == key);
        let submission_ms = first_call.map_or(0, |call| timeline.get_time_ms(call.request.index));
        let mut max_seed = 0;
        for (index, &(seed, grant)) in grants.iter().enumerate() {
            max_seed = max_seed.max(seed);
            if seed == max_seed {
                continue;
            }
            // An unanswered exchange can have leased the seed, which then waits for that lease and for another worker.
            let end_ms = timeline.get_time_ms(grant.response_index);
            let max_wait_ms = max_wait_ms * if timeline.has_unanswered_exchange(submission_ms, end_ms) { 2 } else { 1 };
            let add_gap = |wait_ms: &mut u64, (first, second): (&Grant, &Grant)| {
                let [start_ms, end_ms] =
                    [first.response_index, second.request_index].map(|index| timeline.get_time_ms(index));
                // The ledger counts at most half a lease duration between two exchanges.
                *wait_ms += end_ms.saturating_sub(start_ms).min(lease_ms / 2);
                if timeline.has_unanswered_exchange(start_ms, end_ms) {
                    *wait_ms = 0;
                }
                Some(*wait_ms)
            };
            // A seed that no overlapping campaign has leased cannot have waited too.
            let is_new = |seed| {
                evidence
                    .campaigns
                    .iter()
                    .filter(|other| other.id != *id && other.shared_id == *shared_id)
                    .all(|other| !histories.contains_key(&(other.id, seed)))
            };
            let overtaking = grants[..index].iter().filter(|(other_seed, other)| {
                *other_seed > seed && other.request_index < grant.response_index && is_new(*other_seed)
            });
            let wait_ms = overtaking.map(|(_, grant)| *grant).tuple_windows().scan(0, add_gap).max().unwrap_or(0);
            violations.check_promise(Promise::Fairness, wait_ms <= max_wait_ms, || {
                format!("campaign {id} seed {seed} waited for at least {wait_ms} ms, expected at most {max_wait_ms} ms")
            });
        }
    }
}

/// A successful exchange, with what is needed to bound the number of leases at its time.
struct Exchange<'a> {
    request: &'a Request,
    response: &'a Response,
    histories: &'a SeedHistories<'a>,
    timeline: &'a Timeline<'a>,
    /// Half the lease duration. A step of the ledger's clock can use up the other half.
    min_lifetime_ms: u64,
}

/// A campaign that was submitted once.
struct Competitor<'a> {
    campaign: &'a Campaign,
    submission: (&'a Request, &'a Response),
    new_seeds: Vec<(u64, &'a Grant<'a>)>,
}

impl Exchange<'_> {
    fn count_min_leases(&self, campaign: &Campaign) -> usize {
        let is_unexpired = |grant: &Grant| {
            self.response.time_ms < self.timeline.get_time_ms(grant.request_index) + self.min_lifetime_ms
        };
        list_seed_histories(self.histories, campaign.id)
            .filter(|(_, history)| history.list_held_grants(self.request, self.response).any(is_unexpired))
            .count()
    }

    /// Returns a seed that `competitor` had certainly not leased yet.
    fn find_unleased_seed(&self, competitor: &Competitor) -> Option<u64> {
        let Competitor { submission: (submission, receipt), new_seeds, .. } = competitor;
        let offset = new_seeds.partition_point(|(_, grant)| grant.request_index < self.response.index);
        let (next_seed, next_grant) = new_seeds.get(offset).filter(|_| receipt.index < self.request.index)?;
        let previous_index = new_seeds[..offset].last().map_or(submission.index, |(_, grant)| grant.request_index);
        let start_ms = self.timeline.get_time_ms(previous_index);
        let is_unleased = self.timeline.get_time_ms(next_grant.response_index) < start_ms + self.min_lifetime_ms
            || !self.timeline.has_unanswered_exchange(start_ms, self.response.time_ms);
        is_unleased.then_some(*next_seed)
    }

    fn count_max_leases(&self, campaign: &Campaign, competitors: &[Competitor]) -> usize {
        let competitor = competitors.iter().find(|competitor| competitor.campaign.id == campaign.id);
        let end_seed = competitor.and_then(|competitor| self.find_unleased_seed(competitor));
        let end_seed = end_seed.unwrap_or(campaign.seeds.end().saturating_add(1));
        let decided_count = list_seed_histories(self.histories, campaign.id)
            .filter(|(seed, history)| *seed < end_seed && is_decided(history, self.request, self.response))
            .count();
        (end_seed - campaign.seeds.start()) as usize - decided_count
    }

    fn list_choices(&self, campaigns: &[Campaign], competitors: &[Competitor]) -> Vec<Choice> {
        let (body, chosen_id) = (&self.request.body, &self.response.body["leases"][0]["id"]["submission_id"]);
        let has_idle_core = body["requested_lease_count"].as_u64() > body["prefetch_count"].as_u64();
        let Some(chosen) = campaigns.iter().find(|campaign| *chosen_id == campaign.id && has_idle_core) else {
            return Vec::new();
        };
        let alternatives = competitors.iter().filter(|competitor @ Competitor { campaign, .. }| {
            campaign.id != chosen.id
                && !campaign.list_quarantined_workers().contains(&body["worker"])
                && body["excluded_submissions"].as_array().is_none_or(|ids| !ids.contains(&campaign.id.into()))
                && self.find_unleased_seed(competitor).is_some()
        });
        let compare_shares = |&Competitor { campaign: other, .. }: &Competitor| {
            let is_one_command = chosen.status["command_id"] == other.status["command_id"];
            let [chosen_share, other_share] = [chosen, other].map(|member| {
                campaigns.iter().filter(move |campaign| {
                    campaign.id == member.id
                        || (!is_one_command && campaign.status["command_id"] == member.status["command_id"])
                })
            });
            Choice {
                response_index: self.response.index,
                chosen_id: chosen.id,
                other_id: other.id,
                min_chosen_count: chosen_share.map(|campaign| self.count_min_leases(campaign)).sum(),
                max_other_count: other_share
                    .map(|campaign| {
                        self.count_max_leases(campaign, competitors)
                            + usize::from(!is_one_command && !self.has_canary_verdict(campaign))
                    })
                    .sum(),
            }
        };
        alternatives.map(compare_shares).collect()
    }

    fn has_canary_verdict(&self, campaign: &Campaign) -> bool {
        self.histories.get(&(-campaign.id, 0)).is_some_and(|history| is_decided(history, self.request, self.response))
    }
}

pub(crate) fn list_choices(evidence: &Evidence, histories: &SeedHistories) -> Vec<Choice> {
    let timeline = &Timeline::new(evidence);
    let campaigns = evidence.campaigns.iter().filter(|campaign| !evidence.is_resubmitted(campaign.id));
    let competitors = Vec::from_iter(campaigns.filter_map(|campaign| {
        let submission = evidence.list_receipts(campaign.id).next()?;
        let siblings =
            evidence.campaigns.iter().filter(|other| other.shared_id == campaign.shared_id && other.id != campaign.id);
        let mut new_seeds = list_new_seeds(histories, campaign.id);
        // A seed can wait for an overlapping campaign, from the first attempt to submit that.
        for other in siblings {
            let keys = evidence.list_receipts(other.id).map(|(request, _)| &request.idempotency_key).collect_vec();
            let first_call = evidence.calls.iter().find(|call| keys.contains(&&call.request.idempotency_key));
            let start_index = first_call.map_or(0, |call| call.request.index);
            new_seeds.retain(|(seed, grant)| grant.response_index < start_index || !other.seeds.contains(seed));
        }
        Some(Competitor { campaign, submission, new_seeds })
    }));
    let exchanges = evidence.calls.iter().filter_map(|call| {
        let (request, response) = call.match_success("POST", "/api/exchange")?;
        let min_lifetime_ms = parse_duration(&response.body["lease_duration"])?.as_millis() as u64 / 2;
        Some(Exchange { request, response, histories, timeline, min_lifetime_ms })
    });
    exchanges.flat_map(|exchange| exchange.list_choices(&evidence.campaigns, &competitors)).collect()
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

/// Returns whether a verdict was accepted before `request`, or as a part of it.
fn is_decided(history: &SeedHistory, request: &Request, response: &Response) -> bool {
    let mut reports = history.reports.iter().filter(|report| report.result["verdict"].is_object());
    reports.any(|report| report.is_accepted_before(request.index) || report.acceptance_index == Some(response.index))
}
