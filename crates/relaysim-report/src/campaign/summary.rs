//! Accumulates verdicts. The result does not depend on their order.

use super::faults::{FaultSummary, add_counts};
use super::values::{SeedValue, ValueSummary, insert_ranked};
use super::{CampaignReport, FailedSeed, FailureGroup, MarkerCoverage, MissingFile, RunTimePercentiles, ShardReport};
use crate::{CauseKey, KnownFailures, SeedVariation};
use relaysim_format::{BuildId, Compressed, Distribution, Expectations, FailureCause, Verdict};
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

const MAX_SEEDS_PER_GROUP: usize = 10;
const MAX_PREDECESSOR_COUNT: usize = 64;
const MAX_MISSING_FILE_COUNT: usize = 1000;

/// The running totals of a campaign. Only its lists of failed seeds grow with the number of verdicts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CampaignSummary {
    /// The failures that its reports tolerate.
    pub known_failures: KnownFailures,
    failed_count: u64,
    verified_count: u64,
    fault_count: u64,
    unfired_fault_count: u64,
    faults: FaultSummary,
    #[serde(deserialize_with = "deserialize_wall_seconds")]
    wall_seconds: Distribution,
    missing_guard_layers: BTreeSet<String>,
    marker_seed_counts: BTreeMap<String, u64>,
    /// The seed counts of the shortest paths, by length and path. Generated names, which can be many, are usually long.
    #[serde(serialize_with = "serialize_entries", deserialize_with = "deserialize_entries")]
    missing_files: PathCounts,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    shard_dependent_seeds: BTreeSet<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    shards: Option<ShardReport>,
    expectations: Expectations,
    /// By the cause's ID.
    failure_groups: BTreeMap<String, FailureGroup>,
    values: BTreeMap<String, ValueSummary>,
    #[serde(default)]
    seed_variation: SeedVariation,
    slowest_seeds: Vec<SeedValue>,
    /// The number of deliveries of each pass.
    #[serde(deserialize_with = "deserialize_delivery_counts")]
    delivery_counts: ValueSummary,
}

type PathCounts = BTreeMap<(usize, String), u64>;

/// JSON has no map with tuples as keys.
fn serialize_entries<S: Serializer>(counts: &PathCounts, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(counts)
}

fn deserialize_entries<'de, D: Deserializer<'de>>(deserializer: D) -> Result<PathCounts, D::Error> {
    Vec::deserialize(deserializer).map(PathCounts::from_iter)
}

/// Reads a total, or the list of samples that 0.1.1 stored instead.
fn deserialize_total<'de, D: Deserializer<'de>, T: DeserializeOwned + Default, S: DeserializeOwned>(
    deserializer: D,
    add_sample: fn(&mut T, S),
) -> Result<T, D::Error> {
    let value = serde_json::Value::deserialize(deserializer)?;
    if !value.is_array() {
        return T::deserialize(value).map_err(D::Error::custom);
    }
    let mut total = T::default();
    Vec::deserialize(value).map_err(D::Error::custom)?.into_iter().for_each(|sample| add_sample(&mut total, sample));
    Ok(total)
}

fn deserialize_wall_seconds<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Distribution, D::Error> {
    deserialize_total(deserializer, Distribution::add_value)
}

fn deserialize_delivery_counts<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ValueSummary, D::Error> {
    deserialize_total(deserializer, |total: &mut ValueSummary, (count, seed)| total.add_value(seed, count))
}

impl FailureGroup {
    fn merge(&mut self, other: &Self) {
        self.predecessor_ids.extend(other.predecessor_ids.iter().cloned());
        while self.predecessor_ids.len() > MAX_PREDECESSOR_COUNT {
            self.predecessor_ids.pop_last();
        }
        // Equal declarations of two hosts give their errors one ID.
        if other.cause < self.cause {
            self.cause = other.cause.clone();
        }
        self.seed_count += other.seed_count;
        self.seeds.extend(&other.seeds);
        self.quickest_seeds.extend_from_slice(&other.quickest_seeds);
        self.quickest_seeds.sort_by_key(|seed| (seed.event_count, seed.seed));
        self.quickest_seeds.truncate(MAX_SEEDS_PER_GROUP);
    }
}

impl CampaignSummary {
    /// Adds `verdict` to the totals. Returns whether it is the first failure with its cause.
    pub fn add_verdict(&mut self, verdict: &Verdict) -> bool {
        let outcome = &verdict.outcome;
        self.verified_count += u64::from(verdict.is_verified());
        self.fault_count += outcome.fault_count;
        self.unfired_fault_count += outcome.unfired_fault_count;
        let fault_statistics = outcome.fault_statistics.as_ref().and_then(Compressed::decode).unwrap_or_default();
        self.seed_variation.add_seed(&outcome.values, &fault_statistics, outcome.end_time_ns);
        self.faults.add_seed(fault_statistics, outcome.end_time_ns);
        self.wall_seconds.add_value(outcome.wall_seconds);
        self.missing_guard_layers.extend(outcome.missing_guard_layers.iter().cloned());
        for (name, &reach_count) in &outcome.markers {
            *self.marker_seed_counts.entry(name.clone()).or_default() += u64::from(reach_count > 0);
        }
        self.add_missing_files(outcome.missing_files.iter().map(|path| ((path.len(), path.clone()), 1)));
        self.shard_dependent_seeds.extend(outcome.one_shard_hash.map(|_| verdict.seed));
        self.shards = ShardReport::select_slowest([self.shards.take(), ShardReport::from_verdict(verdict)]);
        self.expectations.add_run(&outcome.expectations);
        for (name, distribution) in &outcome.values {
            self.values.entry(name.clone()).or_default().add_seed(verdict.seed, distribution);
        }
        insert_ranked(
            &mut self.slowest_seeds,
            SeedValue { seed: verdict.seed, value: outcome.wall_seconds },
            |value| -value,
        );
        if outcome.failure.is_none() {
            self.delivery_counts.add_value(verdict.seed, outcome.counters.delivery_count as f64);
        }
        outcome.failure.as_ref().is_some_and(|failure| self.add_failure(verdict, failure))
    }

    /// Adds the totals of `other`, whose seeds are not in these. `known_failures` stays.
    pub fn merge(&mut self, other: &Self) {
        self.verified_count += other.verified_count;
        self.fault_count += other.fault_count;
        self.unfired_fault_count += other.unfired_fault_count;
        self.faults.merge(&other.faults);
        self.wall_seconds.add_distribution(&other.wall_seconds);
        self.missing_guard_layers.extend(other.missing_guard_layers.iter().cloned());
        add_counts(&mut self.marker_seed_counts, other.marker_seed_counts.clone());
        self.add_missing_files(other.missing_files.clone());
        self.shard_dependent_seeds.extend(&other.shard_dependent_seeds);
        self.shards = ShardReport::select_slowest([self.shards.take(), other.shards.clone()]);
        self.expectations.add_run(&other.expectations);
        other.failure_groups.values().for_each(|group| _ = self.add_group(group.clone()));
        other.values.iter().for_each(|(name, summary)| self.values.entry(name.clone()).or_default().merge(summary));
        self.seed_variation.merge(&other.seed_variation);
        other.slowest_seeds.iter().for_each(|&entry| insert_ranked(&mut self.slowest_seeds, entry, |value| -value));
        self.delivery_counts.merge(&other.delivery_counts);
    }

    fn add_missing_files(&mut self, counts: impl IntoIterator<Item = ((usize, String), u64)>) {
        add_counts(&mut self.missing_files, counts);
        while self.missing_files.len() > MAX_MISSING_FILE_COUNT {
            self.missing_files.pop_last();
        }
    }

    fn add_failure(&mut self, Verdict { seed, outcome, bundle_key, .. }: &Verdict, failure: &FailureCause) -> bool {
        let cause = CauseKey::new(failure);
        let failed_seed = FailedSeed {
            seed: *seed,
            event_count: outcome.counters.event_count,
            end_time_ns: outcome.end_time_ns,
            message: failure.message.clone(),
            bundle: String::new(),
            bundle_key: bundle_key.clone().unwrap_or_default(),
        };
        self.add_group(FailureGroup {
            id: cause.compute_id(),
            predecessor_ids: BTreeSet::from_iter(cause.list_predecessor_ids()),
            cause,
            seed_count: 1,
            quickest_seeds: vec![failed_seed],
            seeds: [*seed].into(),
            trend: Default::default(),
            known_failure: None,
            tolerated_count: 0,
            diagnosis: Default::default(),
        })
    }

    /// Returns whether the cause of `group` is new.
    fn add_group(&mut self, group: FailureGroup) -> bool {
        self.failed_count += group.seed_count;
        let cause_count = self.count_causes();
        self.failure_groups.entry(group.id.clone()).and_modify(|existing| existing.merge(&group)).or_insert(group);
        self.count_causes() > cause_count
    }

    /// The merged expectations of the verdicts.
    pub fn expectations(&self) -> &Expectations {
        &self.expectations
    }

    /// Returns the number of verdicts.
    pub fn count_verdicts(&self) -> u64 {
        self.wall_seconds.count + self.wall_seconds.non_finite_count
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
        let (median_delivery_count, unusual_seeds) = self.delivery_counts.find_unusual_seeds();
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
            wall_seconds: RunTimePercentiles::from_distribution(&self.wall_seconds),
            markers,
            missing_files,
            shard_dependent_seeds: self.shard_dependent_seeds.iter().copied().collect(),
            shards: self.shards.clone(),
            unmet_expectations: if passed_count > 0 { self.expectations.list_unmet() } else { Vec::new() },
            is_vacuous: has_passed && self.expectations.is_vacuous(passed_count),
            replaced_known_failures: self.known_failures.list_replaced_entries(&failure_groups),
            failure_groups,
            not_run_seeds: Vec::new(),
            verdict_conflicts: Vec::new(),
            tolerated_count,
            context: Default::default(),
            state: None,
            stop_reason: None,
            absent_causes: Vec::new(),
            rechecks: Vec::new(),
            earlier_campaigns: Default::default(),
            values: self.values.iter().map(|(name, summary)| summary.create_report(name)).collect(),
            seed_variation: self.seed_variation.clone(),
            slowest_seeds: self.slowest_seeds.clone(),
            median_delivery_count,
            unusual_seeds,
        }
    }
}
