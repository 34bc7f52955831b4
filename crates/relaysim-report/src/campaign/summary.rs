//! Accumulates verdicts. The result does not depend on their order.

use super::faults::FaultSummary;
use super::values::{SeedValue, ValueSummary, find_unusual_seeds, insert_ranked};
use super::{CampaignReport, FailedSeed, FailureGroup, MarkerCoverage, MissingFile, RunTimePercentiles};
use crate::{CauseKey, KnownFailures};
use relaysim_format::{BuildId, Expectations, FailureCause, Verdict};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

const MAX_SEEDS_PER_GROUP: usize = 10;
const MAX_MISSING_FILE_COUNT: usize = 1000;

/// The running totals of a campaign. It retains 24 bytes per verdict, and the details of ten seeds per cause.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CampaignSummary {
    /// The failures that its reports tolerate.
    pub known_failures: KnownFailures,
    failed_count: u64,
    verified_count: u64,
    fault_count: u64,
    unfired_fault_count: u64,
    faults: FaultSummary,
    wall_seconds: Vec<f64>,
    missing_guard_layers: BTreeSet<String>,
    marker_seed_counts: BTreeMap<String, u64>,
    /// The seed counts of the shortest paths, by length and path. Generated names, which can be many, are usually long.
    #[serde(serialize_with = "serialize_entries", deserialize_with = "deserialize_entries")]
    missing_files: PathCounts,
    expectations: Expectations,
    /// By the cause's ID.
    failure_groups: BTreeMap<String, FailureGroup>,
    values: BTreeMap<String, ValueSummary>,
    slowest_seeds: Vec<SeedValue>,
    /// The number of deliveries and the seed of each pass.
    delivery_counts: Vec<(u64, u64)>,
}

type PathCounts = BTreeMap<(usize, String), u64>;

/// JSON has no map with tuples as keys.
fn serialize_entries<S: Serializer>(counts: &PathCounts, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(counts)
}

fn deserialize_entries<'de, D: Deserializer<'de>>(deserializer: D) -> Result<PathCounts, D::Error> {
    Vec::deserialize(deserializer).map(PathCounts::from_iter)
}

impl CampaignSummary {
    /// Adds `verdict` to the totals. Returns whether it is the first failure with its cause.
    pub fn add_verdict(&mut self, verdict: &Verdict) -> bool {
        let outcome = &verdict.outcome;
        self.verified_count += u64::from(verdict.is_verified());
        self.fault_count += outcome.fault_count;
        self.unfired_fault_count += outcome.unfired_fault_count;
        self.faults.add_outcome(outcome);
        self.wall_seconds.push(outcome.wall_seconds);
        self.missing_guard_layers.extend(outcome.missing_guard_layers.iter().cloned());
        for (name, &reach_count) in &outcome.markers {
            *self.marker_seed_counts.entry(name.clone()).or_default() += u64::from(reach_count > 0);
        }
        for path in &outcome.missing_files {
            *self.missing_files.entry((path.len(), path.clone())).or_default() += 1;
            if self.missing_files.len() > MAX_MISSING_FILE_COUNT {
                self.missing_files.pop_last();
            }
        }
        self.expectations.add_run(&outcome.expectations);
        for (name, distribution) in &outcome.values {
            self.values.entry(name.clone()).or_default().add_seed(verdict.seed, distribution);
        }
        insert_ranked(
            &mut self.slowest_seeds,
            SeedValue { seed: verdict.seed, value: outcome.wall_seconds },
            |value| -value,
        );
        self.delivery_counts
            .extend(outcome.failure.is_none().then_some((outcome.counters.delivery_count, verdict.seed)));
        outcome.failure.as_ref().is_some_and(|failure| self.add_failure(verdict, failure))
    }

    fn add_failure(&mut self, verdict: &Verdict, failure: &FailureCause) -> bool {
        self.failed_count += 1;
        let cause = CauseKey::new(failure);
        let group = self.failure_groups.entry(cause.compute_id()).or_insert_with_key(|id| FailureGroup {
            id: id.clone(),
            cause: cause.clone(),
            seed_count: 0,
            quickest_seeds: Vec::new(),
            seeds: BTreeSet::new(),
            trend: Default::default(),
            known_failure: None,
            tolerated_count: 0,
        });
        // Equal declarations of two hosts give their errors one ID.
        if cause < group.cause {
            group.cause = cause;
        }
        group.seeds.insert(verdict.seed);
        let (seed, event_count) = (verdict.seed, verdict.outcome.counters.event_count);
        let rank = group.quickest_seeds.partition_point(|other| (other.event_count, other.seed) < (event_count, seed));
        if rank < MAX_SEEDS_PER_GROUP {
            let (message, bundle_key) = (failure.message.clone(), verdict.bundle_key.clone().unwrap_or_default());
            let end_time_ns = verdict.outcome.end_time_ns;
            group.quickest_seeds.insert(
                rank,
                FailedSeed { seed, event_count, end_time_ns, message, bundle: String::new(), bundle_key },
            );
            group.quickest_seeds.truncate(MAX_SEEDS_PER_GROUP);
        }
        group.seed_count += 1;
        group.seed_count == 1
    }

    /// Returns the number of verdicts.
    pub fn count_verdicts(&self) -> u64 {
        self.wall_seconds.len() as u64
    }

    /// Returns the number of failed seeds.
    pub fn count_failures(&self) -> u64 {
        self.failed_count
    }

    /// Returns the number of distinct causes.
    pub fn count_causes(&self) -> usize {
        self.failure_groups.len()
    }

    /// Creates the report of a campaign of `seed_count` seeds. `locate_bundle` maps a bundle's key to its path or URL.
    pub fn create_report(
        &self,
        test: &str,
        build_id: BuildId,
        seed_count: u128,
        locate_bundle: impl Fn(&str) -> String,
    ) -> CampaignReport {
        let mut failure_groups: Vec<_> = self.failure_groups.values().cloned().collect();
        failure_groups.sort_by_key(|group| Reverse(group.seed_count));
        for group in &mut failure_groups {
            group.quickest_seeds.iter_mut().for_each(|seed| seed.bundle = locate_bundle(&seed.bundle_key));
            if let Some(index) = self.known_failures.find_index(&group.cause) {
                let known_failure = group.known_failure.insert(self.known_failures.causes[index].clone());
                group.tolerated_count = known_failure.count_tolerated_seeds(group.seed_count, seed_count);
            }
        }
        let tolerated_count = failure_groups.iter().map(|group| group.tolerated_count).sum();
        let (median_delivery_count, unusual_seeds) = find_unusual_seeds(self.delivery_counts.clone());
        let mut markers: Vec<_> = (self.marker_seed_counts.iter())
            .map(|(name, &seed_count)| MarkerCoverage { name: name.clone(), seed_count })
            .collect();
        markers.sort_by_key(|marker| marker.seed_count);
        let mut missing_files: Vec<_> = (self.missing_files.iter())
            .map(|((_, path), &seed_count)| MissingFile { path: path.clone(), seed_count })
            .collect();
        missing_files.sort_by_key(|file| Reverse(file.seed_count));
        let passed_count = self.count_verdicts() - self.failed_count;
        let has_passed = self.failed_count == tolerated_count && u128::from(self.count_verdicts()) >= seed_count;
        CampaignReport {
            test: test.to_owned(),
            build_id,
            passed_count,
            failed_count: self.failed_count,
            not_run_count: seed_count.saturating_sub(self.count_verdicts().into()),
            verified_count: self.verified_count,
            fault_count: self.fault_count,
            unfired_fault_count: self.unfired_fault_count,
            faults: self.faults.create_report(),
            missing_guard_layers: self.missing_guard_layers.iter().cloned().collect(),
            wall_seconds: RunTimePercentiles::from_samples(self.wall_seconds.clone()),
            markers,
            missing_files,
            unmet_expectations: if passed_count > 0 { self.expectations.list_unmet() } else { Vec::new() },
            is_vacuous: has_passed && self.expectations.is_vacuous(passed_count),
            failure_groups,
            not_run_seeds: Vec::new(),
            verdict_conflicts: Vec::new(),
            tolerated_count,
            context: Default::default(),
            state: None,
            stop_reason: None,
            absent_causes: Vec::new(),
            earlier_campaigns: Default::default(),
            values: self.values.iter().map(|(name, summary)| summary.create_report(name)).collect(),
            slowest_seeds: self.slowest_seeds.clone(),
            median_delivery_count,
            unusual_seeds,
        }
    }
}
