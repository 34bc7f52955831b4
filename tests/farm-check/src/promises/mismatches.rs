//! Executions that differ from the verdict of their seed.

use super::executions::summarize_outcome;
use super::hangs::is_hang;
use super::quarantine::list_contradicted_workers;
use super::{Promise, Violations};
use crate::leases::{Report, SeedHistories, SeedHistory};
use crate::{Campaign, Evidence};
use serde_json::Value;

pub(super) fn check_mismatches(
    evidence: &Evidence,
    campaign: &Campaign,
    histories: &SeedHistories,
    violations: &mut Violations,
) {
    for verdict in &campaign.verdicts {
        let (id, seed, outcome) = (campaign.id, verdict["seed"].as_u64().unwrap_or_default(), &verdict["outcome"]);
        let contradictions = list_contradictions(evidence, campaign, histories, verdict);
        let Some(conflict) = campaign.list_conflicts().find(|conflict| conflict["seed"] == seed) else {
            violations.check_promise(Promise::Mismatch, contradictions.is_empty(), || {
                format!(
                    "campaign {id} seed {seed}: request {} contradicts the verdict",
                    contradictions[0].request_index
                )
            });
            continue;
        };
        let campaigns = evidence.campaigns.iter().filter(|other| other.spec == campaign.spec);
        let reports =
            campaigns.filter_map(|other| histories.get(&(other.id, seed))).flat_map(SeedHistory::list_executions);
        let causes =
            Vec::from_iter(reports.filter_map(Report::get_execution).filter(|other| is_different(outcome, other)));
        let has_cause = !causes.is_empty();
        // A failure without a bundle is named in preference to a pass with one.
        let can_be_named = |report: &&&Report| {
            report.get_execution().is_some_and(|other| !other["failure"].is_null())
                || causes.iter().all(|other| other["failure"].is_null())
        };
        let results = contradictions.iter().filter(can_be_named).map(|report| report.result);
        let mut sources = results.flat_map(|result| [&result["verdict"], &result["provisional"]]).chain([verdict]);
        let has_bundle = match conflict["bundle_key"].as_str() {
            Some(key) => evidence.bundle_digests.get(key).is_some_and(Result::is_ok) || campaign.is_removed,
            None => sources.all(|source| source["bundle_key"].is_null()),
        };
        violations.check_promise(Promise::Mismatch, has_cause && has_bundle, || {
            format!("campaign {id} has {conflict}; has_cause is {has_cause}, has_bundle is {has_bundle}")
        });
    }
}

/// Returns the acknowledged reports for which `campaign` must show a mismatch with `verdict`.
pub(super) fn list_contradictions<'a>(
    evidence: &Evidence,
    campaign: &Campaign,
    histories: &'a SeedHistories<'a>,
    verdict: &Value,
) -> Vec<&'a Report<'a>> {
    let (seed, outcome) = (verdict["seed"].as_u64().unwrap_or_default(), &verdict["outcome"]);
    let mut contradictions = Vec::new();
    for other in evidence.campaigns.iter().filter(|other| other.shared_id == campaign.shared_id) {
        let reports = histories.get(&(other.id, seed)).into_iter().flat_map(SeedHistory::list_executions);
        contradictions.extend(reports.filter(|report| {
            outcome["failure"]["kind"] != "nondeterminism"
                && report.response_index.is_some()
                && report.get_execution().is_some_and(|execution| is_different(outcome, execution))
                && !is_discounted(other, report)
        }));
    }
    contradictions
}

/// Returns whether `report` depends on a worker that its own `campaign` has quarantined for mismatches.
fn is_discounted(campaign: &Campaign, report: &Report) -> bool {
    let [verdict, provisional] = [&report.result["verdict"], &report.result["provisional"]];
    let workers = [
        report.worker,
        &verdict["outcome"]["worker"],
        &verdict["compared_worker"],
        &provisional["contradicted_worker"],
    ];
    list_contradicted_workers(campaign).any(|worker| workers.contains(&worker))
}

/// The history has no traces, so a hang that is shorter than the other execution counts as its prefix. Only a
/// `verdict` that is a hang differs from every completed execution.
fn is_different(verdict: &Value, other: &Value) -> bool {
    let count_events = |outcome: &Value| outcome["counters"]["event_count"].as_u64();
    let can_be_prefix = |prefix: &Value, whole: &Value| {
        is_hang(prefix) && (count_events(prefix) < count_events(whole) || prefix["trace_hash"] == whole["trace_hash"])
    };
    summarize_outcome(verdict) != summarize_outcome(other)
        && !(is_hang(other) && (can_be_prefix(verdict, other) || can_be_prefix(other, verdict)))
}
