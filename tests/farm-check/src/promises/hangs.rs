//! Executions that the CPU timeout ended.

use super::{Promise, Violations};
use crate::Evidence;
use crate::leases::{SeedHistory, parse_duration};
use serde_json::Value;

/// The factor by which a second execution's hang timeout exceeds the lease's.
const RERUN_TIMEOUT_FACTOR: f64 = 6.0;

pub(crate) fn is_hang(outcome: &Value) -> bool {
    outcome["failure"]["kind"] == "hang"
}

/// Returns the CPU seconds after which the execution of the lease with `token` is a hang. A run has one thread, so
/// its wall time is at least that long.
pub(super) fn get_hang_timeout_seconds(history: &SeedHistory, token: i64) -> Option<f64> {
    let lease = history.grants.iter().find(|grant| grant.token == token)?.lease;
    let factor = if lease["provisional_outcome"].is_null() { 1.0 } else { RERUN_TIMEOUT_FACTOR };
    Some(parse_duration(&lease["hang_timeout"])?.as_secs_f64() * factor)
}

pub(super) fn check_hangs(evidence: &Evidence, subject: &str, history: &SeedHistory, violations: &mut Violations) {
    for report in &history.reports {
        let Some(outcome) = report.get_outcome().filter(|outcome| is_hang(outcome)) else { continue };
        let (actual, expected) = (outcome["wall_seconds"].as_f64(), get_hang_timeout_seconds(history, report.token));
        violations.check_promise(Promise::Hang, actual >= expected, || {
            format!("{subject}: {} reported a hang after {actual:?} s, expected {expected:?} s", report.worker)
        });
        let has_completed_execution = history.reports.iter().any(|other| {
            let is_completed = other.get_outcome().is_some_and(|outcome| !is_hang(outcome));
            is_completed && other.is_accepted_before(report.request_index) && !evidence.is_faulty(other.worker)
        });
        let is_verdict =
            evidence.campaigns.iter().any(|campaign| campaign.verdicts.contains(&report.result["verdict"]));
        violations.check_promise(Promise::Hang, !(is_verdict && has_completed_execution), || {
            format!("{subject}: the hang of request {} overrules a completed execution", report.request_index)
        });
    }
}
