//! Executions that differ from the verdict of their seed.

use super::executions::summarize_outcome;
use super::hangs::is_hang;
use super::{Promise, Violations};
use crate::leases::{Report, SeedHistories, list_shared_histories};
use crate::{Campaign, Evidence};
use serde_json::Value;

pub(super) fn check_mismatches(
    evidence: &Evidence,
    campaign: &Campaign,
    histories: &SeedHistories,
    violations: &mut Violations,
) {
    let quarantined_workers = Vec::from_iter(evidence.campaigns.iter().flat_map(Campaign::list_quarantined_workers));
    let is_counted = |report: &&Report| {
        let [verdict, provisional] = [&report.result["verdict"], &report.result["provisional"]];
        let workers = [
            report.worker,
            &verdict["outcome"]["worker"],
            &verdict["compared_worker"],
            &provisional["contradicted_worker"],
        ];
        (report.is_rejected || report.acceptance_index.is_some())
            && !workers.iter().any(|worker| quarantined_workers.contains(worker))
    };
    for verdict in &campaign.verdicts {
        let (id, seed, outcome) = (campaign.id, verdict["seed"].as_u64().unwrap_or_default(), &verdict["outcome"]);
        if let Some(conflict) = campaign.list_conflicts().find(|conflict| conflict["seed"] == seed) {
            let campaigns = evidence.campaigns.iter().filter(|other| other.spec == campaign.spec);
            let reports = campaigns.filter_map(|other| histories.get(&(other.id, seed))).flat_map(|seed| &seed.reports);
            let has_cause = reports.filter_map(Report::get_execution).any(|other| is_different(outcome, other));
            let has_bundle = conflict["bundle_key"]
                .as_str()
                .is_none_or(|key| evidence.bundle_digests.get(key).is_some_and(Result::is_ok) || campaign.is_removed);
            violations.check_promise(Promise::Mismatch, has_cause && has_bundle, || {
                format!("campaign {id} has {conflict}; has_cause is {has_cause}, has_bundle is {has_bundle}")
            });
        } else if outcome["failure"]["kind"] != "nondeterminism" {
            let histories = list_shared_histories(histories, &evidence.campaigns, campaign, seed);
            for report in histories.iter().flat_map(|history| &history.reports).filter(is_counted) {
                let is_consistent = report.get_execution().is_none_or(|other| !is_different(outcome, other));
                violations.check_promise(Promise::Mismatch, is_consistent, || {
                    format!("campaign {id} seed {seed}: request {} contradicts the verdict", report.request_index)
                });
            }
        }
    }
}

/// The history has no traces, so a hang that is shorter than the other execution counts as its prefix.
fn is_different(first: &Value, second: &Value) -> bool {
    let count_events = |outcome: &Value| outcome["counters"]["event_count"].as_u64();
    let can_be_prefix = |prefix: &Value, whole: &Value| {
        is_hang(prefix) && (count_events(prefix) < count_events(whole) || prefix["trace_hash"] == whole["trace_hash"])
    };
    summarize_outcome(first) != summarize_outcome(second)
        && !can_be_prefix(first, second)
        && !can_be_prefix(second, first)
}
