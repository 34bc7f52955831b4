//! The test of whether a ratio of sums over seeds differs between two campaigns.
//!
//! The values of one seed share its links and faults, so only seeds are independent samples. A mean is the ratio of the
//! seeds' sums to their counts, and a percentile's rank is the ratio of their counts below it to their counts.

use serde::{Deserialize, Serialize};
use std::f64::consts::SQRT_2;

/// With fewer seeds, one unusual seed decides the result.
pub const MIN_SEED_COUNT: u64 = 10;
/// Exceeds the relative rounding error of the sums, which depends on the order of the seeds.
const ROUNDING_TOLERANCE: f64 = 1e-12;

/// The sums of each seed's denominator, which is its weight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Weights {
    pub seed_count: u64,
    pub sum: f64,
    pub square_sum: f64,
}

/// The sums of each seed's numerator, of its square, and of its product with the seed's weight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Moments(pub f64, pub f64, pub f64);

/// A ratio, and its variation between seeds.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ratio(pub Moments, pub Weights);

/// JSON has no infinity.
fn add_finite(first: f64, second: f64) -> f64 {
    (first + second).clamp(f64::MIN, f64::MAX)
}

impl Weights {
    pub fn from_seed(weight: f64) -> Self {
        Self { seed_count: 1, sum: weight, square_sum: weight * weight }
    }

    pub fn merge(&mut self, other: Self) {
        self.seed_count += other.seed_count;
        (self.sum, self.square_sum) = (self.sum + other.sum, self.square_sum + other.square_sum);
    }
}

impl Moments {
    pub fn from_seed(value: f64, weight: f64) -> Self {
        Self(value, value * value, value * weight)
    }

    pub fn merge(&mut self, other: Self) {
        *self = Self(add_finite(self.0, other.0), add_finite(self.1, other.1), add_finite(self.2, other.2));
    }
}

/// Returns the probability that a normal variable is further than `score` standard deviations from its mean.
fn compute_tail_probability(score: f64) -> f64 {
    libm::erfc(score / SQRT_2)
}

/// Returns the number of standard errors that a mean of `seed_count` seeds exceeds with `significance_level`.
pub(super) fn compute_critical_value(seed_count: u64, significance_level: f64) -> f64 {
    let score = find_threshold(0.0, 40.0, |score| compute_tail_probability(score) <= significance_level);
    // From 9 degrees of freedom on, this is within 1% of the quantile of Student's distribution.
    let degrees = seed_count as f64 - 1.0;
    (degrees * (score * score * (degrees - 1.5) / (degrees - 1.0).powi(2)).exp_m1()).sqrt()
}

/// Returns the lowest number from `start` to `end` for which `is_reached` holds, or else `end`.
pub(super) fn find_threshold(start: f64, end: f64, is_reached: impl Fn(f64) -> bool) -> f64 {
    // These integers have the order of the numbers, and the conversion is its own inverse.
    let convert_bits = |bits: i64| bits ^ ((bits >> 63) & i64::MAX);
    let to_number = |key| f64::from_bits(convert_bits(key) as u64) + 0.0;
    let [mut start, mut end] = [start, end].map(|number| convert_bits(number.to_bits() as i64));
    while start < end {
        let middle = start.midpoint(end).min(end - 1);
        if is_reached(to_number(middle)) { end = middle } else { start = middle + 1 }
    }
    to_number(end)
}

impl Ratio {
    /// Takes the numerator and the weight of each seed.
    pub fn from_seeds(seeds: impl Iterator<Item = (f64, f64)>) -> Self {
        let mut ratio = Self(Moments::default(), Weights::default());
        for (value, weight) in seeds {
            ratio.0.merge(Moments::from_seed(value, weight));
            ratio.1.merge(Weights::from_seed(weight));
        }
        ratio
    }

    /// Returns the standard error of the difference between two ratios of the same seeds, each times its factor.
    pub fn compute_paired_error(seeds: &[[(f64, f64); 2]], factors: [f64; 2]) -> f64 {
        let ratios = [0, 1].map(|side| Self::from_seeds(seeds.iter().map(|pair| pair[side])));
        let differences = seeds.iter().map(|pair| {
            let [first, second] = [0, 1].map(|side| {
                let ((value, weight), ratio) = (pair[side], ratios[side]);
                factors[side] * (value - ratio.compute_value() * weight) / ratio.1.sum
            });
            (second - first, 1.0)
        });
        (Self::from_seeds(differences).compute_seed_variance() * seeds.len() as f64).sqrt()
    }

    pub fn compute_value(self) -> f64 {
        self.0.0 / self.1.sum
    }

    /// Returns the mean of the numerators.
    pub fn remove_weights(self) -> Self {
        let (Moments(sum, square_sum, _), seed_count) = (self.0, self.1.seed_count);
        let weight_sum = seed_count as f64;
        Self(Moments(sum, square_sum, sum), Weights { seed_count, sum: weight_sum, square_sum: weight_sum })
    }

    /// Returns the variance that the ratio of one seed with the mean weight has.
    fn compute_seed_variance(self) -> f64 {
        let (Self(Moments(_, square_sum, product_sum), weights), ratio) = (self, self.compute_value());
        let residual_sum = square_sum - 2.0 * ratio * product_sum + ratio * ratio * weights.square_sum;
        let seed_count = weights.seed_count as f64;
        let mean_weight = weights.sum / seed_count;
        (residual_sum.abs() + ROUNDING_TOLERANCE * square_sum) / (seed_count - 1.0) / (mean_weight * mean_weight)
    }

    /// Returns whether chance explains a difference of this size with a probability below `significance_level`.
    ///
    /// The variance is the larger of two estimates. A small campaign that lacks a rare value underestimates its own, and
    /// the pooled one is too low for a small campaign that has such a value.
    pub fn differs_from(self, other: Self, significance_level: f64) -> bool {
        if self.1.seed_count.min(other.1.seed_count) < MIN_SEED_COUNT {
            return false;
        }
        let mut pooled = self;
        pooled.0.merge(other.0);
        pooled.1.merge(other.1);
        let sum_variances = |get_variance: &dyn Fn(Self) -> f64| {
            [self, other].map(|ratio| get_variance(ratio) / ratio.1.seed_count as f64).iter().sum::<f64>()
        };
        let variance =
            sum_variances(&Self::compute_seed_variance).max(sum_variances(&|_| pooled.compute_seed_variance()));
        let difference = (self.compute_value() - other.compute_value()).abs();
        compute_tail_probability(difference / variance.sqrt()) < significance_level
    }
}
