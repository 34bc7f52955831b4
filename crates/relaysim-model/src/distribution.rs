//! A mergeable distribution of numbers, in bounded memory.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// The bits of a number that its bucket omits. Four remain of the mantissa, so a bucket is at most 6.25% wide.
const OMITTED_BIT_COUNT: u32 = 48;
/// The same for a fine bucket, which is at most 0.4% wide.
const FINE_OMITTED_BIT_COUNT: u32 = 44;
/// Smaller magnitudes share the bucket of zero.
const MIN_MAGNITUDE: f64 = 1.0 / (1_u64 << 32) as f64;
/// Larger magnitudes share its bucket.
const MAX_MAGNITUDE: f64 = u64::MAX as f64;

/// The exact totals and a logarithmic histogram of some numbers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Distribution {
    /// The number of finite values.
    pub count: u64,
    /// The number of infinite values and NaNs, which the other fields omit.
    pub non_finite_count: u64,
    /// The lowest value, or 0 if `count` is 0.
    pub min: f64,
    /// The highest value, or 0 if `count` is 0.
    pub max: f64,
    /// The sum, limited to the finite range.
    pub sum: f64,
    /// The number of values by bucket index. Indexes have the order of the values.
    pub buckets: BTreeMap<i16, u64>,
    /// The same with 16 times as many buckets, for the values of [`Self::add_precise_value`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub fine_buckets: BTreeMap<i16, u64>,
}

impl Distribution {
    /// Adds one value.
    pub fn add_value(&mut self, value: f64) {
        if value.is_finite() {
            self.add_totals(1, value, value, value);
            *self.buckets.entry(compute_bucket_index(value, OMITTED_BIT_COUNT)).or_default() += 1;
        } else {
            self.non_finite_count += 1;
        }
    }

    /// Adds one value, also to `fine_buckets`.
    pub fn add_precise_value(&mut self, value: f64) {
        self.add_value(value);
        if value.is_finite() {
            *self.fine_buckets.entry(compute_bucket_index(value, FINE_OMITTED_BIT_COUNT)).or_default() += 1;
        }
    }

    /// Adds every value of `other`.
    pub fn add_distribution(&mut self, other: &Self) {
        self.non_finite_count += other.non_finite_count;
        if other.count > 0 {
            self.add_totals(other.count, other.min, other.max, other.sum);
        }
        for (buckets, other) in [(&mut self.buckets, &other.buckets), (&mut self.fine_buckets, &other.fine_buckets)] {
            other.iter().for_each(|(&index, count)| *buckets.entry(index).or_default() += count);
        }
    }

    fn add_totals(&mut self, count: u64, min: f64, max: f64, sum: f64) {
        (self.min, self.max) = if self.count == 0 { (min, max) } else { (self.min.min(min), self.max.max(max)) };
        self.count += count;
        self.sum = (self.sum + sum).clamp(f64::MIN, f64::MAX);
    }

    /// Returns the range and the count of each bucket, in ascending order. It uses `fine_buckets` if they have every value.
    ///
    /// A range contains its values, and can end with one. The magnitudes in the bucket of zero count as 0.
    pub fn list_ranges(&self) -> impl Iterator<Item = (Range<f64>, u64)> {
        let (buckets, omitted_bit_count) = match self.fine_buckets.values().sum::<u64>() == self.count {
            true => (&self.fine_buckets, FINE_OMITTED_BIT_COUNT),
            false => (&self.buckets, OMITTED_BIT_COUNT),
        };
        buckets.iter().map(move |(&index, &count)| {
            let [start, end] = [-1, 1].map(|step| {
                let [center, neighbor] =
                    [index, index.saturating_add(step)].map(|index| compute_bucket_value(index, omitted_bit_count));
                self.clamp_value(match neighbor.abs() > MAX_MAGNITUDE {
                    _ if index == 0 => 0.0,
                    true => neighbor * f64::INFINITY,
                    false => center.midpoint(neighbor),
                })
            });
            (start..end, count)
        })
    }

    fn clamp_value(&self, value: f64) -> f64 {
        value.max(self.min).min(self.max)
    }

    /// Returns the value with the nearest rank, within 3.2%.
    pub fn compute_percentile(&self, percent: u64) -> f64 {
        let mut remaining_count = self.count.saturating_mul(percent).div_ceil(100);
        let bucket = self.buckets.iter().find(|(_, count)| {
            remaining_count = remaining_count.saturating_sub(**count);
            remaining_count == 0
        });
        bucket.map_or(self.max, |(&index, _)| self.clamp_value(compute_bucket_value(index, OMITTED_BIT_COUNT)))
    }
}

/// Rounds to the nearest bucket, so integers up to 32 are exact.
fn compute_bucket_index(value: f64, omitted_bit_count: u32) -> i16 {
    let offset = value.abs().clamp(MIN_MAGNITUDE, MAX_MAGNITUDE).to_bits() - MIN_MAGNITUDE.to_bits();
    ((offset + (1 << (omitted_bit_count - 1))) >> omitted_bit_count) as i16 * value.signum() as i16
}

fn compute_bucket_value(index: i16, omitted_bit_count: u32) -> f64 {
    let offset = u64::from(index.unsigned_abs()) << omitted_bit_count;
    f64::from_bits(MIN_MAGNITUDE.to_bits() + offset) * f64::from(index.signum())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_distribution(values: &[f64]) -> Distribution {
        let mut distribution = Distribution::default();
        values.iter().for_each(|&value| distribution.add_value(value));
        distribution
    }

    #[test]
    fn merged_percentiles_are_close_to_the_exact_ones() {
        let values = Vec::from_iter((-300..700).map(|index| f64::from(index).powi(3) / 1000.0));
        let mut distribution = create_distribution(&values[500..]);
        distribution.add_distribution(&create_distribution(&values[..500]));
        assert_eq!((distribution.count, distribution.min, distribution.max), (1000, values[0], values[999]));
        for percent in 1..=100 {
            let (actual, expected) = (distribution.compute_percentile(percent), values[percent as usize * 10 - 1]);
            assert!((actual - expected).abs() <= expected.abs() * 0.032, "p{percent} is {actual}, expected {expected}");
        }
    }

    #[test]
    fn ranges_contain_their_values_and_are_fine_only_if_all_values_are_precise() {
        let values = Vec::from_iter((-3000..=3000).map(|index| f64::from(index).powi(7) / 7.0));
        let (coarse, mut fine) = (create_distribution(&values), Distribution::default());
        values.iter().for_each(|&value| fine.add_precise_value(value));
        for (distribution, max_width) in [(&coarse, 0.0646), (&fine, 0.004)] {
            let ranges = distribution.list_ranges().flat_map(|(range, count)| vec![range; count as usize]);
            let ranges = Vec::from_iter(ranges);
            assert_eq!(ranges.len(), values.len());
            for (&value, Range { start, end }) in values.iter().zip(ranges) {
                assert!((start..=end).contains(&value), "{value} is not in {start}..={end}");
                assert!(end - start <= value.abs() * max_width || value.abs() > MAX_MAGNITUDE / 2.0, "{start}..={end}");
            }
        }
        fine.add_distribution(&coarse);
        let coarse_ranges = coarse.list_ranges().map(|(range, count)| (range, 2 * count));
        assert_eq!(Vec::from_iter(fine.list_ranges()), Vec::from_iter(coarse_ranges));
    }

    #[test]
    fn extreme_values_leave_it_finite_and_bounded() {
        let values = Vec::from_iter((0..1 << 17).map(|index| f64::from_bits(index << 47)));
        let distribution = create_distribution(&values);
        assert_eq!((distribution.buckets.len(), distribution.non_finite_count), (3073, 64));
        assert!(distribution.sum.is_finite());
    }
}
