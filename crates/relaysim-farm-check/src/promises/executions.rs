//! The comparison of every execution, accepted or not, with the reference campaign.

use super::{Promise, Violations};
use crate::Evidence;
use crate::leases::SeedHistories;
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

pub(super) fn check_executions(evidence: &Evidence, histories: &SeedHistories, violations: &mut Violations) {
    for campaign in &evidence.campaigns {
        let id = campaign.id;
        let has_spec = |line: &&Value| ["build_id", "test"].iter().all(|field| line[field] == campaign.spec[field]);
        let lines = evidence.reference.iter().filter(has_spec);
        let reference: HashMap<_, _> = lines.map(|line| (line["seed"].as_u64(), summarize_line(line))).collect();
        let sent_outcomes = histories.range((id, 0)..=(id, u64::MAX)).flat_map(|((_, seed), history)| {
            history.reports.iter().filter_map(|report| Some((Some(*seed), report.get_outcome()?)))
        });
        let final_outcomes = campaign.verdicts.iter().map(|verdict| (verdict["seed"].as_u64(), &verdict["outcome"]));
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
