//! Lists of trials. They have the leases of a campaign, but each trial's first result stands, and no other is compared.

use super::{Promise, Violations, reads, verdicts};
use crate::evidence::list_items;
use crate::index::{Index, ResultSet, SeedResult};
use crate::{Call, Campaign, Request};
use itertools::Itertools;
use serde_json::Value;
use std::collections::{HashMap, HashSet};

/// The failed attempts and lost leases after which a seed is abandoned.
pub(super) const MAX_ATTEMPT_COUNT: usize = 5;

pub(super) fn check_lists(index: &Index, violations: &mut Violations) -> anyhow::Result<()> {
    let evidence = index.evidence;
    let lists = HashMap::<_, _>::from_iter(evidence.trial_lists.iter().map(|list| (list.result_set_id, list)));
    for (&id, result_set) in index.result_sets.iter().filter(|(_, result_set)| result_set.has_trials()) {
        let is_deterministic = lists.get(&id).is_some_and(|list| evidence.is_deterministic(list));
        check_result_set(index, (id, result_set), is_deterministic, violations);
    }
    let listings =
        index.get_calls("/api/campaigns").iter().filter_map(|call| call.match_success("GET", "/api/campaigns"));
    let statuses = listings.flat_map(|(_, response)| list_items(&response.body));
    let listed_ids = HashSet::<_>::from_iter(statuses.filter_map(|status| status["id"].as_i64()));
    for list in &evidence.trial_lists {
        verdicts::check_campaign(index, list, violations);
        reads::check_reads(index, list, violations)?;
        violations.check_promise(Promise::Completeness, has_valid_ending(index, list), || {
            format!("list {} has {} results and the status {}", list.id, list.verdicts.len(), list.status)
        });
        let is_hidden = index.list_campaigns(list.result_set_id).next().is_none() && !listed_ids.contains(&list.id);
        violations.check_promise(Promise::Trial, is_hidden, || {
            format!("list {} is listed, or shares its result set", list.id)
        });
    }
    check_origins(index, violations);
    Ok(())
}

fn check_result_set(
    index: &Index,
    (id, result_set): (i64, &ResultSet),
    is_deterministic: bool,
    violations: &mut Violations,
) {
    for history in result_set.list_seeds() {
        let has_execution = history.list_grants().any(|grant| !grant.get_executions(history.seed).is_empty());
        violations.check_promise(Promise::Trial, !has_execution, || {
            format!("list {id}: a lease of trial {} has an earlier execution", history.seed)
        });
        let outcomes = history.results.iter().filter_map(SeedResult::get_outcome);
        let is_compared = |outcome: &&crate::Outcome| {
            !outcome.summary.is_hang() && !index.evidence.is_faulty(outcome.worker.get_machine())
        };
        let summaries = outcomes.filter(is_compared).map(|outcome| &outcome.summary).dedup().collect_vec();
        violations.check_promise(Promise::Determinism, !is_deterministic || summaries.len() <= 1, || {
            format!("list {id}: trial {} has the results {summaries:?}", history.seed)
        });
    }
}

fn has_valid_ending(index: &Index, list: &Campaign) -> bool {
    match list.status["state"].as_str() {
        Some("finished") => {
            let result_set = index.get_result_set(list.result_set_id);
            // Faults can use up the attempts of a job, whose lease lasts for the whole diagnosis.
            let has_reason = |seed: &u64| {
                let history = result_set.get_seed(*seed);
                history.results.iter().any(|result| result.get_abandonment_reason().is_some())
                    || (list.get_diagnosis_id().is_some()
                        && history.list_grants().unique_by(|grant| grant.get_token()).count() >= MAX_ATTEMPT_COUNT)
            };
            let abandoned_seeds = list.list_abandoned_seeds().filter_map(|entry| entry["seed"].as_u64());
            let seeds = list.verdicts.iter().map(|verdict| verdict.seed).chain(abandoned_seeds.filter(has_reason));
            seeds.sorted().eq(list.seeds.clone())
        }
        Some("cancelled") => {
            [list.id].into_iter().chain(list.get_diagnosis_id()).any(|id| !index.get_cancellations(id).is_empty())
        }
        _ => false,
    }
}

/// Checks that each list has the trials of its own request, or is the job or a recheck of a diagnosis.
fn check_origins(index: &Index, violations: &mut Violations) {
    let (evidence, calls) = (index.evidence, index.get_calls("/api/trials"));
    let get_id = |call: &Call| call.response.as_ref()?.body["submission"]["id"].as_i64();
    let requests = HashMap::<_, _>::from_iter(calls.iter().filter_map(|call| Some((get_id(call)?, &call.request))));
    let answered_keys = HashSet::<_>::from_iter(requests.values().map(|request| &request.idempotency_key));
    let lost_requests =
        calls.iter().map(|call| &call.request).filter(|request| !answered_keys.contains(&request.idempotency_key));
    let mut lost_requests = lost_requests.unique_by(|request| &request.idempotency_key).collect_vec();
    for list in &evidence.trial_lists {
        let is_request = |request: &&Request| {
            let is_planner = request.client.as_ref().is_some_and(|client| client.starts_with("diagnosis-"));
            ["build_id", "test", "parameters"].iter().all(|field| request.body["spec"][field] == list.spec[field])
                && list_items(&request.body["trials"]).len() == list.seeds.clone().count()
                && is_planner == list.is_background()
        };
        let is_recheck = |diagnosis: &Value| {
            let subject = &diagnosis["subject"];
            subject["test"] == list.spec["test"] && subject["build_id"] != list.spec["build_id"]
        };
        let has_origin = match (requests.get(&list.id), list.get_diagnosis_id()) {
            (Some(request), _) => is_request(request),
            (None, Some(id)) => evidence.diagnoses.contains_key(&id),
            (None, None) => {
                evidence.diagnoses.values().flatten().any(is_recheck)
                    || lost_requests.iter().position(is_request).map(|offset| lost_requests.remove(offset)).is_some()
            }
        };
        violations.check_promise(Promise::Idempotency, has_origin, || {
            format!("list {} has no request of its own, and belongs to no diagnosis: {}", list.id, list.status)
        });
    }
}
