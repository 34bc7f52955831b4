//! The test of whether a ratio of sums over seeds differs between two campaigns.
//!
//! The values of one seed share its links and faults, so only seeds are independent samples. A mean is the ratio of the
//! seeds' sums to their counts, and a percentile's rank is the ratio of their counts below it to their counts.

use serde::{Deserialize, Serialize};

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

impl Ratio {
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
        libm::erfc(difference / (2.0 * variance).sqrt()) < significance_level
    }
}
