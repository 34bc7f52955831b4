//! Lists of trials. They have the leases of a campaign, but each trial's first result stands, and no other is compared.

use super::{Promise, Violations, reads, verdicts};
use crate::Campaign;
use crate::index::{Index, ResultSet, SeedResult};
use itertools::Itertools;

/// Checks the leases and results of a list, which the farm itself can have started.
pub(super) fn check_result_set(index: &Index, id: i64, result_set: &ResultSet, violations: &mut Violations) {
    for history in result_set.list_seeds() {
        let has_execution = history.list_grants().any(|grant| !grant.get_executions(history.seed).is_empty());
        violations.check_promise(Promise::Trial, !has_execution, || {
            format!("list {id}: a lease of trial {} has an earlier execution", history.seed)
        });
        let outcomes = history.results.iter().filter_map(SeedResult::get_outcome);
        let is_compared = |outcome: &&crate::Outcome| {
            !outcome.summary.is_hang() && !index.evidence.is_faulty(outcome.worker.get_machine())
        };
        let is_deterministic = index
            .evidence
            .trial_lists
            .iter()
            .any(|list| list.result_set_id == id && index.evidence.is_deterministic(list));
        let summaries = outcomes.filter(is_compared).map(|outcome| &outcome.summary).dedup().collect_vec();
        violations.check_promise(Promise::Determinism, !is_deterministic || summaries.len() <= 1, || {
            format!("list {id}: trial {} has the results {summaries:?}", history.seed)
        });
    }
}

pub(super) fn check_list(index: &Index, list: &Campaign, violations: &mut Violations) -> anyhow::Result<()> {
    let (id, calls) = (list.id, &index.evidence.history.calls);
    verdicts::check_campaign(index, list, violations);
    reads::check_reads(index, list, violations)?;
    let is_valid = match list.status["state"].as_str() {
        Some("finished") => {
            let result_set = index.get_result_set(list.result_set_id);
            let has_timed_out = |seed: &u64| {
                result_set.get_results(*seed..=*seed).iter().any(|result| result.get_abandonment_reason().is_some())
            };
            let abandoned_seeds = list.list_abandoned_seeds().filter_map(|entry| entry["seed"].as_u64());
            let seeds = list.verdicts.iter().map(|verdict| verdict.seed).chain(abandoned_seeds.filter(has_timed_out));
            seeds.sorted().eq(list.seeds.clone())
        }
        Some("cancelled") => calls.iter().any(|call| call.request.target == format!("/api/campaigns/{id}/cancel")),
        _ => false,
    };
    violations.check_promise(Promise::Completeness, is_valid, || {
        format!("list {id} has {} results and the status {}", list.verdicts.len(), list.status)
    });
    let is_hidden = index.list_campaigns(list.result_set_id).next().is_none()
        && (calls.iter().filter_map(|call| call.match_success("GET", "/api/campaigns")))
            .all(|(_, response)| response.body.as_array().into_iter().flatten().all(|status| status["id"] != id));
    violations.check_promise(Promise::Trial, is_hidden, || format!("list {id} is listed, or shares its result set"));
    Ok(())
}
