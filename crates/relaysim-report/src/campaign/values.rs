//! The values of `record_value`, and the seeds that stand out.

use crate::{CampaignReference, format_number, format_rate};
use relaysim_format::Distribution;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const MAX_SEED_COUNT: usize = 5;
/// A passing seed is unusual if its deliveries differ from the median by this factor.
const UNUSUAL_FACTOR: f64 = 3.0;

/// A figure of one seed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the list that contains it describes the value")]
pub struct SeedValue {
    pub seed: u64,
    pub value: f64,
}

/// The statistics of a distribution. The percentiles are within 3.2%.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "each field is named for its statistic")]
pub struct ValueStatistics {
    pub count: u64,
    pub min: f64,
    pub mean: f64,
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
    pub histogram: Distribution,
}

/// The values that a campaign recorded under one name.
#[derive(Clone, Debug, Serialize)]
pub struct ValueReport {
    /// The name.
    pub name: String,
    /// The statistics of all values of all seeds.
    #[serde(flatten)]
    pub statistics: ValueStatistics,
    /// The seeds with the highest maximum.
    pub highest_seeds: Vec<SeedValue>,
    /// The seeds with the lowest minimum.
    pub lowest_seeds: Vec<SeedValue>,
    /// The same name in the last campaign with the same parameters and schedule.
    pub baseline: Option<ValueBaseline>,
    /// Why no change can be stated, although an earlier campaign has the name.
    pub incomparable_reason: Option<String>,
}

/// The values that an earlier campaign recorded under one name.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the type's description covers its fields")]
pub struct ValueBaseline {
    pub campaign: CampaignReference,
    #[serde(flatten)]
    pub statistics: ValueStatistics,
    /// By the name of each statistic that has changed beyond chance: the current value minus this one.
    pub changes: BTreeMap<&'static str, f64>,
}

/// The running totals of one figure.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ValueSummary {
    distribution: Distribution,
    highest_seeds: Vec<SeedValue>,
    lowest_seeds: Vec<SeedValue>,
}

impl ValueSummary {
    pub fn add_seed(&mut self, seed: u64, distribution: &Distribution) {
        self.distribution.add_distribution(distribution);
        if distribution.count > 0 {
            insert_ranked(&mut self.highest_seeds, SeedValue { seed, value: distribution.max }, |value| -value);
            insert_ranked(&mut self.lowest_seeds, SeedValue { seed, value: distribution.min }, |value| value);
        }
    }

    pub fn add_value(&mut self, seed: u64, value: f64) {
        let mut distribution = Distribution::default();
        distribution.add_value(value);
        self.add_seed(seed, &distribution);
    }

    pub fn merge(&mut self, other: &Self) {
        self.distribution.add_distribution(&other.distribution);
        other.highest_seeds.iter().for_each(|&entry| insert_ranked(&mut self.highest_seeds, entry, |value| -value));
        other.lowest_seeds.iter().for_each(|&entry| insert_ranked(&mut self.lowest_seeds, entry, |value| value));
    }

    pub fn create_report(&self, name: &str) -> ValueReport {
        let Self { distribution, highest_seeds, lowest_seeds } = self.clone();
        let (name, statistics) = (name.into(), distribution.into());
        ValueReport { name, statistics, highest_seeds, lowest_seeds, baseline: None, incomparable_reason: None }
    }

    /// Returns the median of these counts, and the unusual seeds.
    pub fn find_unusual_seeds(&self) -> (u64, Vec<SeedValue>) {
        let median = self.distribution.compute_percentile(50).round();
        let get_factor = |count: f64| count.max(median) / count.min(median).max(1.0);
        let high_seeds = self.highest_seeds.iter().filter(|entry| entry.value > median);
        let extremes = high_seeds.chain(self.lowest_seeds.iter().filter(|entry| entry.value < median));
        let mut seeds = Vec::new();
        for &entry in extremes.filter(|entry| get_factor(entry.value) >= UNUSUAL_FACTOR) {
            insert_ranked(&mut seeds, entry, |count| -get_factor(count));
        }
        (median as u64, seeds)
    }
}

/// Keeps the seeds with the lowest `get_rank` of their value, and of equal ones the lowest seeds.
pub(super) fn insert_ranked(seeds: &mut Vec<SeedValue>, entry: SeedValue, get_rank: impl Fn(f64) -> f64) {
    let get_key = |entry: &SeedValue| (get_rank(entry.value), entry.seed);
    seeds.insert(seeds.partition_point(|other| get_key(other) < get_key(&entry)), entry);
    seeds.truncate(MAX_SEED_COUNT);
}

impl From<Distribution> for ValueStatistics {
    fn from(histogram: Distribution) -> Self {
        let Distribution { count, min, max, sum, .. } = histogram;
        let [p50, p90, p99] = [50, 90, 99].map(|percent| histogram.compute_percentile(percent));
        Self { count, min, mean: sum / count.max(1) as f64, p50, p90, p99, max, histogram }
    }
}

impl ValueStatistics {
    pub(crate) fn list_statistics(&self) -> [(&'static str, f64); 6] {
        let Self { min, mean, p50, p90, p99, max, .. } = *self;
        [("min", min), ("mean", mean), ("p50", p50), ("p90", p90), ("p99", p99), ("max", max)]
    }
}

impl ValueReport {
    /// Returns the name and the value of each statistic, and the baseline's value with any change since then.
    pub(crate) fn format_statistics(&self) -> [(&'static str, String, String); 6] {
        std::array::from_fn(|index| {
            let (name, value) = self.statistics.list_statistics()[index];
            let baseline = self.baseline.as_ref().map(|baseline| {
                let earlier = baseline.statistics.list_statistics()[index].1;
                match baseline.changes.get(name) {
                    None => format_number(earlier),
                    Some(_) if earlier == 0.0 => format!("0 (now {})", format_number(value)),
                    Some(change) => {
                        let sign = if *change > 0.0 { "+" } else { "" };
                        format!("{} (now {sign}{})", format_number(earlier), format_rate(change / earlier.abs()))
                    }
                }
            });
            (name, format_number(value), baseline.unwrap_or_default())
        })
    }

    /// Says why no change is stated, if an earlier campaign has the value.
    pub(crate) fn describe_comparison(&self) -> Option<String> {
        let is_unchanged = self.baseline.as_ref().is_some_and(|baseline| baseline.changes.is_empty());
        let reason = self.incomparable_reason.as_ref().map(|reason| format!("not compared: {reason}"));
        reason.or(is_unchanged.then(|| "no change beyond chance".into()))
    }
}
