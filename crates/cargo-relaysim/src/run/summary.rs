//! The totals of a campaign.

use crate::exit::ExitStatus;
use relaysim_format::{FailureKind, Verdict};
use std::collections::{BTreeMap, BTreeSet};

/// The failures with one kind and source location.
pub struct FailureGroup {
    pub seed_count: u64,
    /// The verdict with the fewest events, which replays fastest.
    pub shortest_verdict: Verdict,
}

#[derive(Default)]
pub struct CampaignSummary {
    pub passed_count: u64,
    pub failed_count: u64,
    pub verified_count: u64,
    pub fault_count: u64,
    pub unfired_fault_count: u64,
    pub total_wall_seconds: f64,
    pub missing_guard_layers: BTreeSet<String>,
    pub failure_groups: BTreeMap<(FailureKind, Option<String>), FailureGroup>,
}

impl CampaignSummary {
    /// Adds `verdict` to the totals. Returns whether it is the first failure of its group.
    pub fn add_verdict(&mut self, verdict: &Verdict) -> bool {
        let outcome = &verdict.outcome;
        self.verified_count += u64::from(verdict.compared_worker.is_some());
        self.fault_count += outcome.fault_count;
        self.unfired_fault_count += outcome.unfired_fault_count;
        self.total_wall_seconds += outcome.wall_seconds;
        self.missing_guard_layers.extend(outcome.missing_guard_layers.iter().cloned());
        let Some(failure) = &outcome.failure else {
            self.passed_count += 1;
            return false;
        };
        self.failed_count += 1;
        let group = self
            .failure_groups
            .entry((failure.kind, failure.location.clone()))
            .or_insert_with(|| FailureGroup { seed_count: 0, shortest_verdict: verdict.clone() });
        let get_sort_key = |verdict: &Verdict| (verdict.outcome.counters.event_count, verdict.seed);
        if get_sort_key(verdict) < get_sort_key(&group.shortest_verdict) {
            group.shortest_verdict = verdict.clone();
        }
        group.seed_count += 1;
        group.seed_count == 1
    }

    pub fn count_verdicts(&self) -> u64 {
        self.passed_count + self.failed_count
    }

    /// Returns the highest exit code that applies to a campaign of `seed_count` seeds.
    pub fn get_exit_status(&self, seed_count: u128) -> ExitStatus {
        if u128::from(self.count_verdicts()) < seed_count {
            ExitStatus::Incomplete
        } else if self.failure_groups.keys().any(|(kind, _)| *kind == FailureKind::Nondeterminism) {
            ExitStatus::HashMismatch
        } else if self.failed_count > 0 {
            ExitStatus::SeedFailed
        } else {
            ExitStatus::Success
        }
    }
}
