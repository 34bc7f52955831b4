//! The comparison of every execution, accepted or not, with the reference campaign.

use super::hangs::is_hang;
use super::{Promise, Violations};
use crate::Evidence;
use crate::leases::{Report, SeedHistories, SeedHistory, list_seed_histories};
use itertools::Itertools;
use serde_json::{Value, json};
use std::collections::HashMap;

/// Returns the fields of a client's JSON line that do not depend on the machine.
pub(super) fn summarize_line(line: &Value) -> Value {
    let fields = ["status", "trace_hash", "end_time_ns", "event_count", "kind", "message", "location"];
    fields.iter().map(|field| line[field].clone()).collect()
}

/// Returns the same fields as [`summarize_line`], from an outcome of the HTTP interface.
pub(super) fn summarize_outcome(outcome: &Value) -> Value {
    let failure = &outcome["failure"];
    json!([
        if failure.is_null() { "passed" } else { "failed" },
        outcome["trace_hash"],
        outcome["end_time_ns"],
        outcome["counters"]["event_count"],
        failure["kind"],
        failure["message"],
        failure["location"],
    ])
}

/// Returns the two trace hashes in the message of a `nondeterminism` failure.
pub(super) fn parse_divergent_hashes(outcome: &Value) -> Option<(&str, &str)> {
    let message = outcome["failure"]["message"].as_str().filter(|_| outcome["failure"]["kind"] == "nondeterminism")?;
    message.split("with hash ").skip(1).filter_map(|text| text.get(..32)).collect_tuple()
}

/// Returns whether `verdict` is a mismatch in which a faulty worker took part.
fn is_detected_fault(evidence: &Evidence, verdict: &Value) -> bool {
    verdict["outcome"]["failure"]["kind"] == "nondeterminism"
        && (evidence.is_faulty(&verdict["outcome"]["worker"]) || evidence.is_faulty(&verdict["compared_worker"]))
}

/// Returns whether `verdict` is a faulty worker's pass that ran once. `Verification` checks that it was not sampled.
fn is_undetectable_fault(evidence: &Evidence, verdict: &Value) -> bool {
    let outcome = &verdict["outcome"];
    let is_only_execution = verdict["total_wall_seconds"] == outcome["wall_seconds"];
    evidence.is_faulty(&outcome["worker"]) && outcome["failure"].is_null() && is_only_execution
}

/// Returns whether `outcome` is a hang in a poll that the reference, with the summary `expected`, completed.
fn is_interrupted(outcome: &Value, expected: Option<&Value>) -> bool {
    let Some([_, _, _, event_count, kind, ..]) = expected.and_then(Value::as_array).map(Vec::as_slice) else {
        return false;
    };
    let ordering = outcome["counters"]["event_count"].as_u64().cmp(&event_count.as_u64());
    is_hang(outcome) && (ordering.is_lt() || (ordering.is_eq() && kind != "hang"))
}

/// The exemptions of [`check_executions`] depend on the worker names in a result, so each name must be supported.
pub(super) fn check_attributions(subject: &str, history: &SeedHistory, violations: &mut Violations) {
    for report in &history.reports {
        let Some(outcome) = report.get_outcome() else { continue };
        let leased_outcomes = list_leased_outcomes(history, report);
        let is_attributed = if outcome["failure"]["kind"] == "nondeterminism" {
            let compared_worker = &report.result["verdict"]["compared_worker"];
            let is_first = |first: &Value| remove_failure(first) == remove_failure(outcome);
            leased_outcomes.iter().enumerate().any(|(index, first)| {
                let concurrent_worker = leased_outcomes.get(1 - index).map(|second| &second["worker"]);
                is_first(first) && [concurrent_worker, Some(report.worker)].contains(&Some(compared_worker))
            })
        } else {
            // After a hang or a comparison, a worker sends an outcome of its lease, which can be another worker's.
            outcome["worker"] == *report.worker || leased_outcomes.contains(&outcome)
        };
        violations.check_promise(Promise::Determinism, is_attributed, || {
            let Report { worker, request_index, .. } = report;
            format!("{subject}: request {request_index} names an execution of neither {worker} nor its lease")
        });
    }
}

/// Returns the provisional and the concurrent outcome in the lease of `report`, each if the worker that it names sent it.
fn list_leased_outcomes<'a>(history: &SeedHistory<'a>, report: &Report) -> Vec<&'a Value> {
    let Some(grant) = history.grants.iter().find(|grant| grant.token == report.token) else { return Vec::new() };
    let is_sent = |outcome: &&Value| {
        history.reports.iter().any(|other| {
            // Only the audit of a hang can have an outcome without a bundle.
            let sent_outcome = if is_hang(outcome) { other.get_execution() } else { other.get_outcome() };
            sent_outcome == Some(outcome) && *other.worker == outcome["worker"]
        })
    };
    ["provisional_outcome", "concurrent_outcome"]
        .iter()
        .map(|field| &grant.lease[field]["outcome"])
        .filter(is_sent)
        .collect()
}

fn remove_failure(outcome: &Value) -> Value {
    let mut outcome = outcome.clone();
    outcome["failure"] = Value::Null;
    outcome
}

pub(super) fn check_executions(evidence: &Evidence, histories: &SeedHistories, violations: &mut Violations) {
    for campaign in &evidence.campaigns {
        let id = campaign.id;
        let has_spec = |line: &&Value| ["build_id", "test"].iter().all(|field| line[field] == campaign.spec[field]);
        let lines = evidence.reference.iter().filter(has_spec);
        let not_run_reasons: HashMap<_, _> =
            lines.clone().map(|line| (line["seed"].as_u64(), &line["reason"])).collect();
        let has_reason = |seed, reason: &str| not_run_reasons.get(&seed).is_some_and(|actual| **actual == reason);
        let reference: HashMap<_, _> = lines.map(|line| (line["seed"].as_u64(), summarize_line(line))).collect();
        let reports = list_seed_histories(histories, id)
            .flat_map(|(seed, history)| history.reports.iter().map(move |report| (Some(seed), report)));
        let sent_outcomes = reports.filter_map(|(seed, report)| {
            let outcome = report.get_outcome()?;
            let is_exempt = evidence.is_faulty(&outcome["worker"])
                || is_detected_fault(evidence, &report.result["verdict"])
                || is_interrupted(&report.result["provisional"]["outcome"], reference.get(&seed));
            (!is_exempt).then_some((seed, outcome))
        });
        let verdicts = campaign.verdicts.iter();
        let verdicts = verdicts
            .filter(|verdict| !is_detected_fault(evidence, verdict) && !is_undetectable_fault(evidence, verdict));
        let final_outcomes = verdicts.map(|verdict| (verdict["seed"].as_u64(), &verdict["outcome"]));
        let is_deterministic = campaign.spec["test"].as_str() != evidence.nondeterministic_test.as_deref();
        for entry in campaign.list_abandoned_seeds().filter(|entry| entry["reason"] == "usage_error") {
            let is_expected = reference
                .get(&entry["seed"].as_u64())
                .is_none_or(|_| has_reason(entry["seed"].as_u64(), "usage_error"));
            violations.check_promise(Promise::Determinism, is_expected, || {
                format!("campaign {id}: the reference lacks the usage error of {entry}")
            });
        }
        let outcomes = sent_outcomes.chain(final_outcomes);
        for (seed, outcome) in outcomes.filter(|(seed, _)| is_deterministic && !has_reason(*seed, "run_timeout")) {
            let (actual, expected) = (summarize_outcome(outcome), reference.get(&seed).unwrap_or(&Value::Null));
            violations.check_promise(Promise::Determinism, actual == *expected, || {
                format!("campaign {id} seed {}: {} got {actual}, expected {expected}", json!(seed), outcome["worker"])
            });
        }
        // The canary of campaign N is seed 0 of campaign -N, and a local campaign has none.
        let canary_reports = histories.get(&(-id, 0)).into_iter().flat_map(|history| &history.reports);
        let outcomes = canary_reports.filter_map(|report| report.get_outcome()).map(summarize_outcome);
        let outcomes = outcomes.dedup().collect_vec();
        let is_expected = match &outcomes[..] {
            [] => campaign.status["state"] != "finished",
            [first, others @ ..] => first[0] == "failed" && others.is_empty(),
        };
        violations.check_promise(Promise::Determinism, is_expected, || {
            format!("campaign {id}: expected equal failures of the canary, got {}", json!(outcomes))
        });
    }
}
