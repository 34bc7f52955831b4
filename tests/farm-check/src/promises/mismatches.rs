//! Executions that differ from the verdict of their seed.

use super::distrust::Distrust;
use super::{Promise, Violations};
use crate::index::{Content, Index, SeedResult};
use crate::{Campaign, Summary, Verdict};
use itertools::Itertools;
use std::collections::HashMap;

pub(super) fn check_mismatches(index: &Index, campaign: &Campaign, violations: &mut Violations) {
    let conflicts =
        HashMap::<_, _>::from_iter(campaign.list_conflicts().map(|conflict| (conflict["seed"].as_u64(), conflict)));
    let (id, spec_sets) = (campaign.id, index.list_spec_sets(campaign));
    for (verdict, contradictions) in list_contradictions(index, campaign) {
        let Some(conflict) = conflicts.get(&Some(verdict.seed)) else {
            violations.check_promise(Promise::Mismatch, contradictions.is_empty(), || {
                format!(
                    "campaign {id} seed {}: request {} contradicts the verdict",
                    verdict.seed, contradictions[0].send_index
                )
            });
            continue;
        };
        let results = spec_sets.iter().flat_map(|result_set| result_set.get_results(verdict.seed..=verdict.seed));
        let causes =
            results.filter(|result| is_contradiction(verdict, result) || has_failed_prefix_check(result)).collect_vec();
        // Two hangs after equally many events cannot both be prefixes of the verdict.
        let has_cause = !causes.is_empty()
            || spec_sets.iter().any(|result_set| {
                let outcomes =
                    result_set.get_results(verdict.seed..=verdict.seed).iter().filter_map(SeedResult::get_outcome);
                let hangs = outcomes.map(|outcome| &outcome.summary).filter(|summary| summary.is_hang());
                hangs.tuple_combinations().any(|(first, second)| {
                    first.event_count == second.event_count && first.trace_hash != second.trace_hash
                })
            });
        // A failure without a bundle is named in preference to a pass with one.
        let is_failure =
            |result: &&SeedResult| result.get_outcome().is_some_and(|outcome| outcome.summary.failure.is_some());
        let nameable_results =
            contradictions.iter().filter(|result| is_failure(result) || !causes.iter().any(is_failure));
        let has_bundle = match conflict["bundle_key"].as_str() {
            Some(key) => index.evidence.has_bundle(campaign, key),
            None => nameable_results
                .map(|result| result.get_bundle_key())
                .chain([verdict.bundle_key])
                .all(|key| key.is_none()),
        };
        violations.check_promise(Promise::Mismatch, has_cause && has_bundle, || {
            format!("campaign {id} has {conflict}; has_cause is {has_cause}, has_bundle is {has_bundle}")
        });
    }
}

/// Returns each verdict of `campaign`, with the committed results for which it must show a mismatch.
pub(super) fn list_contradictions<'a>(
    index: &'a Index,
    campaign: &'a Campaign,
) -> impl Iterator<Item = (&'a Verdict, Vec<&'a SeedResult<'a>>)> {
    let result_set = index.get_result_set(campaign.result_set_id);
    let distrust = Distrust::new(index, campaign.result_set_id);
    campaign.verdicts.iter().map(move |verdict| {
        let history = result_set.get_seed(verdict.seed);
        let sources = history.results.iter().filter(|result| result.get_possible_verdict() == Some(verdict));
        let results = history.results.iter().filter(|result| {
            is_contradiction(verdict, result)
                && !verdict.outcome.summary.is_nondeterminism()
                && result.commit_index.is_some_and(|commit_index| {
                    let verdict_index = sources.clone().map(|source| source.commit_index.unwrap_or(usize::MAX)).max();
                    !distrust.can_exclude_result(history, result, commit_index.max(verdict_index.unwrap_or(0)))
                })
        });
        (verdict, results.collect())
    })
}

fn has_failed_prefix_check(result: &SeedResult) -> bool {
    matches!(result.content, Content::Execution(execution) if execution.prefix_checks.iter().any(|check| !check.is_prefix))
}

/// The history has no traces, so a hang that is shorter than the other execution counts as its prefix. Only a
/// `verdict` that is a hang differs from every completed execution.
fn is_contradiction(verdict: &Verdict, result: &SeedResult) -> bool {
    let can_be_prefix = |prefix: &Summary, whole: &Summary| {
        prefix.is_hang() && (prefix.event_count < whole.event_count || prefix.trace_hash == whole.trace_hash)
    };
    let verdict = &verdict.outcome.summary;
    result.get_outcome().map(|outcome| &outcome.summary).is_some_and(|other| {
        verdict != other && !(other.is_hang() && (can_be_prefix(verdict, other) || can_be_prefix(other, verdict)))
    })
}
