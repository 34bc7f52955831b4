//! How recorded values and faults vary between the seeds of a campaign. The totals are mergeable and of bounded size.

mod paired;
mod ratio;

pub use paired::{Change, Estimate};
pub(crate) use paired::{Pairs, SeedValues};
pub(crate) use ratio::MIN_SEED_COUNT;

use crate::format_number;
use ratio::{Moments, Ratio, Weights};
use relaysim_format::{Distribution, FaultStatistics};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The probability that a report states any change although the distributions are equal.
pub(crate) const SIGNIFICANCE_LEVEL: f64 = 0.01;
/// The tested statistics. `None` is the mean. An extreme depends on one seed, and on the number of seeds.
pub(crate) const STATISTICS: [(&str, Option<u64>); 4] =
    [("mean", None), ("p50", Some(50)), ("p90", Some(90)), ("p99", Some(99))];
/// The probability that campaigns with the same fault generator are reported to have other faults.
const FAULT_SIGNIFICANCE_LEVEL: f64 = 0.05;

/// What a test of significance needs besides the distributions of the values.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SeedVariation {
    pub(crate) values: BTreeMap<String, ValueVariation>,
    pub(crate) faults: FaultVariation,
}

/// The variation of the values with one name. A seed's weight is its number of values.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ValueVariation {
    weights: Weights,
    sums: Moments,
    /// By bucket: how much it adds to the moments of the number of values up to it.
    rank_increments: BTreeMap<i16, Moments>,
}

/// The variation of the faults that started. A seed's weight is its virtual time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FaultVariation {
    weights: Weights,
    /// By the measure's description.
    measures: BTreeMap<String, Moments>,
}

impl SeedVariation {
    pub(crate) fn add_seed(
        &mut self,
        values: &BTreeMap<String, Distribution>,
        faults: &FaultStatistics,
        end_time_ns: u64,
    ) {
        for (name, distribution) in values.iter().filter(|(_, distribution)| distribution.count > 0) {
            self.values.entry(name.clone()).or_default().add_seed(distribution);
        }
        // Without values, nothing is compared.
        if !values.is_empty() {
            self.faults.add_seed(faults, end_time_ns as f64 / 1e9);
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (name, other) in &other.values {
            let variation = self.values.entry(name.clone()).or_default();
            variation.weights.merge(other.weights);
            variation.sums.merge(other.sums);
            merge_maps(&mut variation.rank_increments, &other.rank_increments);
        }
        self.faults.weights.merge(other.faults.weights);
        merge_maps(&mut self.faults.measures, &other.faults.measures);
    }

    /// Returns `None` unless it covers every value of `distribution`, which a stored total of an earlier release does not.
    pub(crate) fn find_value(&self, name: &str, distribution: &Distribution) -> Option<&ValueVariation> {
        self.values.get(name).filter(|variation| variation.weights.sum == distribution.count as f64)
    }
}

fn merge_maps<K: Clone + Ord>(map: &mut BTreeMap<K, Moments>, other: &BTreeMap<K, Moments>) {
    other.iter().for_each(|(key, moments)| map.entry(key.clone()).or_default().merge(*moments));
}

impl ValueVariation {
    fn add_seed(&mut self, distribution: &Distribution) {
        let weight = distribution.count as f64;
        self.weights.merge(Weights::from_seed(weight));
        self.sums.merge(Moments::from_seed(distribution.sum, weight));
        let mut rank = 0.0;
        for (&index, &count) in &distribution.buckets {
            let count = count as f64;
            let increment = Moments(count, count * (2.0 * rank + count), count * weight);
            self.rank_increments.entry(index).or_default().merge(increment);
            rank += count;
        }
    }

    pub(crate) fn count_seeds(&self) -> u64 {
        self.weights.seed_count
    }

    pub(crate) fn has_other_mean(&self, other: &Self, significance_level: f64) -> bool {
        Ratio(self.sums, self.weights).differs_from(Ratio(other.sums, other.weights), significance_level)
    }

    /// Tests the fraction of the values below a threshold that lies between the two percentiles. Unlike the percentile
    /// itself, that fraction has a small variance at a gap in the distribution too.
    pub(crate) fn has_other_percentile(&self, other: &Self, percent: u64, significance_level: f64) -> bool {
        let [first, second] = [self, other].map(|variation| variation.find_bucket(percent));
        let threshold = first.min(second).saturating_add_unsigned(first.abs_diff(second) / 2);
        first != second && self.compute_rank(threshold).differs_from(other.compute_rank(threshold), significance_level)
    }

    fn find_bucket(&self, percent: u64) -> i16 {
        let mut remaining_count = (self.weights.sum * percent as f64 / 100.0).ceil();
        let bucket = self.rank_increments.iter().find(|(_, increment)| {
            remaining_count -= increment.0;
            remaining_count <= 0.0
        });
        bucket.map_or(i16::MAX, |(&index, _)| index)
    }

    fn compute_rank(&self, last_bucket: i16) -> Ratio {
        let mut moments = Moments::default();
        self.rank_increments.range(..=last_bucket).for_each(|(_, increment)| moments.merge(*increment));
        Ratio(moments, self.weights)
    }
}

impl FaultVariation {
    fn add_seed(&mut self, statistics: &FaultStatistics, seconds: f64) {
        self.weights.merge(Weights::from_seed(seconds));
        let totals = [
            ("faults".into(), statistics.kind_counts.values().sum::<u64>() as f64),
            ("seconds with a fault".into(), statistics.faulted_ms as f64 / 1e3),
        ];
        let kinds = statistics.kind_counts.iter().map(|(kind, &count)| (format!("{kind} faults"), count as f64));
        for (measure, value) in totals.into_iter().chain(kinds).filter(|(_, value)| *value > 0.0) {
            self.measures.entry(measure).or_default().merge(Moments::from_seed(value, seconds));
        }
    }

    /// Describes a measure that differs from that of `earlier` beyond chance.
    ///
    /// It must differ both per seed and per virtual second. If a change only lengthens the runs, the faults of a fixed
    /// window keep the first, and those without an end keep the second.
    pub(crate) fn describe_difference(&self, earlier: &Self) -> Option<String> {
        let measures = BTreeSet::from_iter(self.measures.keys().chain(earlier.measures.keys()));
        let level = FAULT_SIGNIFICANCE_LEVEL / measures.len() as f64;
        measures.into_iter().find_map(|measure| {
            let rates = [earlier, self]
                .map(|faults| Ratio(faults.measures.get(measure).copied().unwrap_or_default(), faults.weights));
            let means = rates.map(Ratio::remove_weights);
            let [earlier_mean, mean] = means.map(|mean| format_number(mean.compute_value()));
            ([rates, means].iter().all(|[first, second]| first.differs_from(*second, level)))
                .then(|| format!("{measure} per seed: {earlier_mean} then, {mean} now"))
        })
    }
}
