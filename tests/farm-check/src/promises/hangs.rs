//! Executions that the CPU timeout ended.

use super::{Promise, SeedChecker};
use crate::index::{Acceptance, SeedHistory, SeedResult};

/// The factor by which a second execution's hang timeout exceeds the lease's.
const RERUN_TIMEOUT_FACTOR: f64 = 6.0;

/// Returns the CPU seconds after which the execution of `result` is a hang. A poll has one thread, so its wall time is
/// at least that long.
pub(super) fn get_hang_timeout_seconds(history: SeedHistory, result: &SeedResult) -> Option<f64> {
    let grant = history.list_own_grants(result).min_by_key(|grant| grant.get_executions(result.seed).len())?;
    let is_first = grant.get_executions(result.seed).is_empty()
        && (result.get_verdict().is_none() || grant.lease.options.has_trials());
    Some(grant.lease.options.hang_timeout.as_secs_f64() * if is_first { 1.0 } else { RERUN_TIMEOUT_FACTOR })
}

impl SeedChecker<'_> {
    pub(super) fn check_hang(&mut self, history: SeedHistory, result: &SeedResult) {
        let Some(outcome) = result.get_outcome().filter(|outcome| outcome.summary.is_hang()) else { return };
        let (actual, expected) = (outcome.wall_seconds, get_hang_timeout_seconds(history, result));
        self.check_promise(Promise::Hang, result.seed, Some(actual) >= expected, || {
            format!("{} reported a hang after {actual} s, expected {expected:?} s", result.sender)
        });
        if self.index.get_result_set(self.result_set_id).has_trials() {
            return;
        }
        let has_completed_execution = history.results.iter().any(|other| {
            // A rejected `nondeterminism` can stand for two hangs.
            let summary = other.get_outcome().map(|outcome| &outcome.summary);
            summary.is_some_and(|summary| !summary.is_hang() && !summary.is_nondeterminism())
                && other.is_committed_before(result.send_index)
                && !self.distrust.can_exclude_result(history, other, result.send_index)
        });
        let is_verdict = result.get_verdict().is_some_and(|verdict| match result.acceptance {
            Acceptance::Unknown => self.campaigns.iter().any(|campaign| campaign.verdicts.contains(verdict)),
            acceptance => acceptance == Acceptance::Accepted,
        });
        self.check_promise(Promise::Hang, result.seed, !(has_completed_execution && is_verdict), || {
            format!("the hang of request {} overrules a completed execution", result.send_index)
        });
    }
}
