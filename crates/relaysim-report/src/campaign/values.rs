//! The values of `record_value`, and the seeds that stand out.

use crate::CampaignReference;
use relaysim_format::Distribution;
use serde::{Deserialize, Serialize};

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
    /// The same name in an earlier campaign.
    pub baseline: Option<ValueBaseline>,
}

/// The values that an earlier campaign recorded under one name.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the type's description covers its fields")]
pub struct ValueBaseline {
    pub campaign: CampaignReference,
    #[serde(flatten)]
    pub statistics: ValueStatistics,
}

/// The running totals of one name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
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

    pub fn create_report(&self, name: &str) -> ValueReport {
        let Self { distribution, highest_seeds, lowest_seeds } = self.clone();
        ValueReport { name: name.into(), statistics: distribution.into(), highest_seeds, lowest_seeds, baseline: None }
    }
}

/// Keeps the seeds with the lowest `get_rank` of their value, and of equal ones the lowest seeds.
pub(super) fn insert_ranked(seeds: &mut Vec<SeedValue>, entry: SeedValue, get_rank: impl Fn(f64) -> f64) {
    let get_key = |entry: &SeedValue| (get_rank(entry.value), entry.seed);
    seeds.insert(seeds.partition_point(|other| get_key(other) < get_key(&entry)), entry);
    seeds.truncate(MAX_SEED_COUNT);
}

/// Returns the median of the counts in `samples`, which are pairs of a count and a seed, and the unusual seeds.
pub(super) fn find_unusual_seeds(mut samples: Vec<(u64, u64)>) -> (u64, Vec<SeedValue>) {
    samples.sort_unstable();
    let median = samples.get(samples.len().saturating_sub(1) / 2).map_or(0, |sample| sample.0);
    let get_factor = |count: f64| count.max(median as f64) / count.min(median as f64).max(1.0);
    let mut seeds = Vec::new();
    for (count, seed) in samples.into_iter().filter(|(count, _)| get_factor(*count as f64) >= UNUSUAL_FACTOR) {
        insert_ranked(&mut seeds, SeedValue { seed, value: count as f64 }, |count| -get_factor(count));
    }
    (median, seeds)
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
    /// Returns the name and the value of each statistic, and the baseline's value with the change since then.
    pub(crate) fn format_statistics(&self) -> [(&'static str, String, String); 6] {
        std::array::from_fn(|index| {
            let (name, value) = self.statistics.list_statistics()[index];
            let baseline =
                self.baseline.as_ref().map(|baseline| match baseline.statistics.list_statistics()[index].1 {
                    0.0 => "0".to_owned(),
                    earlier => {
                        format!("{} (now {:+.0}%)", format_number(earlier), 100.0 * (value - earlier) / earlier.abs())
                    }
                });
            (name, format_number(value), baseline.unwrap_or_default())
        })
    }
}

/// Formats `value` with its whole integer part, and at least three significant digits.
pub(crate) fn format_number(value: f64) -> String {
    match value.abs() {
        0.0 => "0".to_owned(),
        1e-6..100.0 => format!("{value:.2e}").parse().unwrap_or(value).to_string(),
        100.0..1e15 => format!("{value:.0}"),
        _ => format!("{value:.2e}"),
    }
}

/// Formats `fraction` as a percentage.
pub(crate) fn format_rate(fraction: f64) -> String {
    format_number(100.0 * fraction) + "%"
}
