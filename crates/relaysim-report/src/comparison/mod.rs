//! Compares the recorded values of two builds, from runs with equal seeds and faults.

mod limit;
mod text;

pub use limit::{Direction, Limit, LimitResult, LimitStatus};

use crate::variation::{Change, MIN_SEED_COUNT, Pairs, SIGNIFICANCE_LEVEL, STATISTICS, SeedValues};
use relaysim_format::{BuildId, FailureKind, Outcome};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// The name of the statistic that is the number of values per seed.
const COUNT_STATISTIC: &str = "count";

/// Something that each build has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct PerBuild<T> {
    /// That of the old build.
    pub old: T,
    /// That of the new build.
    pub new: T,
}

/// A failed run. Its seed is left out of the statistics, because its values end early.
#[derive(Clone, Debug, Serialize)]
pub struct FailedRun {
    /// Its seed.
    pub seed: u64,
    /// The class of the failure.
    pub kind: FailureKind,
    /// The failure's message.
    pub message: String,
    /// The path of its bundle.
    pub bundle: String,
}

/// Totals over the seeds that passed in both builds.
#[derive(Clone, Debug, Default, Serialize)]
pub struct PairTotals {
    /// The number of those seeds.
    pub compared_seed_count: u64,
    /// The number whose two runs have the same trace hash.
    pub equal_hash_count: u64,
    /// The number of faults in their schedules.
    pub fault_count: u64,
    /// The number of those that never started.
    pub unfired_fault_count: PerBuild<u64>,
    /// The seeds in which the builds started different numbers of them.
    pub seeds_with_unequal_faults: BTreeSet<u64>,
}

/// Collects the runs of both builds.
#[derive(Debug, Default)]
pub struct PairedRuns {
    /// In any order.
    pub failed_runs: PerBuild<Vec<FailedRun>>,
    /// Why the old build rejected the faults of the new one, and therefore drew those of every seed.
    pub rejection_message: Option<String>,
    totals: PairTotals,
    /// By name and seed, so the order in which runs end changes no sum.
    values: BTreeMap<String, BTreeMap<u64, [SeedValues; 2]>>,
    non_finite_counts: BTreeMap<String, [u64; 2]>,
}

/// The changes of the values with one name.
#[derive(Clone, Debug, Serialize)]
pub struct ValueComparison {
    /// The argument of `record_value`.
    pub name: String,
    /// The number of compared seeds that have such a value.
    pub seed_count: PerBuild<u64>,
    /// The number of compared seeds that have one only in this build.
    pub exclusive_seed_count: PerBuild<u64>,
    /// The number of infinite values and NaNs, which no statistic includes.
    pub non_finite_count: PerBuild<u64>,
    /// By the name of the statistic. One is missing if too few seeds have the value.
    pub changes: BTreeMap<&'static str, Change>,
}

/// The result of `relaysim compare`.
#[derive(Clone, Debug, Serialize)]
pub struct ComparisonReport {
    /// The test's name.
    pub test: String,
    /// The builds.
    pub build_id: PerBuild<BuildId>,
    /// The probability that all intervals contain their true changes.
    pub confidence_level: f64,
    /// What was compared.
    #[serde(flatten)]
    pub totals: PairTotals,
    /// In the order of their seeds.
    pub failed_runs: PerBuild<Vec<FailedRun>>,
    /// See [`PairedRuns::rejection_message`].
    pub rejection_message: Option<String>,
    /// In the order of their names.
    pub values: Vec<ValueComparison>,
    /// In the order of the command line.
    pub limits: Vec<LimitResult>,
}

impl PairedRuns {
    /// Adds a seed that has passed, with its outcomes in the old and in the new build.
    pub fn add_pair(&mut self, seed: u64, outcomes @ [old, new]: [&Outcome; 2]) {
        let totals = &mut self.totals;
        totals.compared_seed_count += 1;
        totals.equal_hash_count += u64::from(old.trace_hash == new.trace_hash);
        totals.fault_count += old.fault_count;
        totals.unfired_fault_count.old += old.unfired_fault_count;
        totals.unfired_fault_count.new += new.unfired_fault_count;
        totals.seeds_with_unequal_faults.extend((new.unfired_fault_count != old.unfired_fault_count).then_some(seed));
        for (side, outcome) in outcomes.into_iter().enumerate() {
            for (name, distribution) in &outcome.values {
                self.values.entry(name.clone()).or_default().entry(seed).or_default()[side] =
                    SeedValues::new(distribution);
                self.non_finite_counts.entry(name.clone()).or_default()[side] += distribution.non_finite_count;
            }
        }
    }

    /// Computes the changes, and checks `limits`.
    pub fn create_report(mut self, test: &str, build_id: PerBuild<BuildId>, limits: &[Limit]) -> ComparisonReport {
        self.failed_runs.old.sort_by_key(|run| run.seed);
        self.failed_runs.new.sort_by_key(|run| run.seed);
        let level = SIGNIFICANCE_LEVEL / ((STATISTICS.len() + 1) * self.values.len()) as f64;
        let values = Vec::from_iter(self.values.into_iter().map(|(name, pairs)| {
            let mut pairs = Vec::from_iter(pairs.into_values());
            pairs.resize(self.totals.compared_seed_count as usize, Default::default());
            let count_seeds = |is_counted: fn([bool; 2]) -> bool| {
                pairs.iter().filter(|pair| is_counted(pair.each_ref().map(|values| values.count > 0.0))).count() as u64
            };
            let seed_count = PerBuild { old: count_seeds(|[old, _]| old), new: count_seeds(|[_, new]| new) };
            let [old, new] = self.non_finite_counts[&name];
            ValueComparison {
                name,
                seed_count,
                exclusive_seed_count: PerBuild {
                    old: count_seeds(|[old, new]| old && !new),
                    new: count_seeds(|[old, new]| new && !old),
                },
                non_finite_count: PerBuild { old, new },
                changes: compare_statistics(&pairs, seed_count.old.min(seed_count.new), level),
            }
        }));
        ComparisonReport {
            test: test.into(),
            build_id,
            confidence_level: 1.0 - SIGNIFICANCE_LEVEL,
            totals: self.totals,
            failed_runs: self.failed_runs,
            rejection_message: self.rejection_message,
            limits: limits.iter().map(|limit| limit.check_values(&values)).collect(),
            values,
        }
    }
}

fn list_statistic_names() -> impl Iterator<Item = &'static str> {
    [COUNT_STATISTIC].into_iter().chain(STATISTICS.map(|(name, _)| name))
}

/// In each build, at least `seed_count` of `pairs` have values.
fn compare_statistics(pairs: &[[SeedValues; 2]], seed_count: u64, level: f64) -> BTreeMap<&'static str, Change> {
    let mut changes = BTreeMap::new();
    if pairs.len() as u64 >= MIN_SEED_COUNT {
        changes.insert(COUNT_STATISTIC, Pairs::new(pairs, pairs.len() as u64, level).compare_counts());
    }
    if seed_count >= MIN_SEED_COUNT {
        let pairs = Pairs::new(pairs, seed_count, level);
        changes.extend(STATISTICS.map(|(name, percent)| {
            (name, percent.map_or_else(|| pairs.compare_means(), |percent| pairs.compare_percentiles(percent)))
        }));
    }
    changes
}
