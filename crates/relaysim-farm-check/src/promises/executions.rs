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
        let is_attributed = if outcome["failure"]["kind"] == "nondeterminism" {
            report.result["verdict"]["compared_worker"] == *report.worker
                && find_earlier_outcome(history, report).map(remove_failure) == Some(remove_failure(outcome))
        } else {
            // After a hang, a worker sends the earlier outcome, which can be another worker's.
            outcome["worker"] == *report.worker || find_earlier_outcome(history, report) == Some(outcome)
        };
        violations.check_promise(Promise::Determinism, is_attributed, || {
            let Report { worker, request_index, .. } = report;
            format!("{subject}: request {request_index} names an execution of neither {worker} nor its lease")
        });
    }
}

/// Returns the provisional outcome in the lease of `report`, if the worker that it names sent it.
fn find_earlier_outcome<'a>(history: &SeedHistory<'a>, report: &Report) -> Option<&'a Value> {
    let lease = history.grants.iter().find(|grant| grant.token == report.token)?.lease;
    let earlier = &lease["provisional_outcome"]["outcome"];
    let is_source = |other: &Report| other.get_outcome() == Some(earlier) && *other.worker == earlier["worker"];
    history.reports.iter().any(is_source).then_some(earlier)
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
        for (seed, outcome) in sent_outcomes.chain(final_outcomes).filter(|_| is_deterministic) {
            let (actual, expected) = (summarize_outcome(outcome), reference.get(&seed).unwrap_or(&Value::Null));
            violations.check_promise(Promise::Determinism, actual == *expected, || {
                format!("campaign {id} seed {}: {} got {actual}, expected {expected}", json!(seed), outcome["worker"])
            });
        }
        // The canary of campaign N is seed 0 of campaign -N, and a local campaign has none.
        let canary_reports = histories.get(&(-id, 0)).into_iter().flat_map(|history| &history.reports);
        let outcomes = canary_reports.filter_map(|report| report.get_outcome()).map(summarize_outcome);
        let outcomes = outcomes.dedup().collect_vec();
        violations.check_promise(Promise::Determinism, outcomes.len() == 1 && outcomes[0][0] == "failed", || {
            format!("campaign {id}: expected equal failures of the canary, got {}", json!(outcomes))
        });
    }
}
