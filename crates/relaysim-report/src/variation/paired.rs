//! Confidence intervals for the change of a statistic between two runs of the same seeds.
//!
//! Each seed gives one difference, so the variation that both runs of a seed share cancels.

use super::ratio::{Ratio, compute_critical_value, find_threshold};
use relaysim_format::Distribution;
use serde::Serialize;
use std::ops::Range;

/// A larger factor between two ratios counts as infinite, because its square could overflow.
const MAX_FACTOR: f64 = 1e30;

/// The values with one name that one run recorded.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct SeedValues {
    pub count: f64,
    sum: f64,
    /// The range of each bucket, and the number of values up to its end.
    buckets: Vec<(Range<f64>, f64)>,
}

/// Where the values of a bucket are assumed to be in its range.
#[derive(Clone, Copy, PartialEq)]
enum BucketPosition {
    Start,
    Uniform,
    End,
}

/// An estimate, and its confidence interval.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Estimate {
    /// The measured value.
    pub value: f64,
    /// The lower bound, which can be infinite.
    pub lower: f64,
    /// The upper bound, which can be infinite.
    pub upper: f64,
}

/// How a statistic differs between two builds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Change {
    /// Its value in the old build.
    pub old: f64,
    /// Its value in the new build.
    pub new: f64,
    /// `new` minus `old`.
    pub difference: Estimate,
    /// `difference` as a fraction of the magnitude of `old`. If that is 0, any other difference is infinite.
    pub relative_difference: Estimate,
}

impl SeedValues {
    pub fn new(distribution: &Distribution) -> Self {
        let buckets = distribution.list_ranges().scan(0.0, |rank, (range, count)| {
            *rank += count as f64;
            Some((range, *rank))
        });
        Self { count: distribution.count as f64, sum: distribution.sum, buckets: buckets.collect() }
    }

    /// Returns the number of values up to `threshold`, and that of all values.
    fn compute_rank(&self, threshold: f64, position: BucketPosition) -> (f64, f64) {
        let index = self.buckets.partition_point(|(range, _)| match position {
            BucketPosition::Start => range.start <= threshold,
            BucketPosition::Uniform | BucketPosition::End => range.end <= threshold,
        });
        let rank = index.checked_sub(1).map_or(0.0, |index| self.buckets[index].1);
        let bucket =
            self.buckets.get(index).filter(|(range, _)| position == BucketPosition::Uniform && range.start < threshold);
        let part =
            bucket.map(|(Range { start, end }, end_rank)| (end_rank - rank) * (threshold - start) / (end - start));
        (rank + part.unwrap_or_default(), self.count)
    }
}

impl Change {
    fn new(old: f64, new: f64, [lower, upper]: [f64; 2]) -> Self {
        let difference = Estimate { value: new - old, lower, upper };
        let [value, lower, upper] =
            [new - old, lower, upper].map(|part| if part == 0.0 { 0.0 } else { part / old.abs() });
        Self { old, new, difference, relative_difference: Estimate { value, lower, upper } }
    }
}

/// The old and the new values of each seed.
#[derive(Clone, Copy)]
pub(crate) struct Pairs<'a> {
    pairs: &'a [[SeedValues; 2]],
    /// The radius of an interval, in standard errors.
    critical_value: f64,
}

impl<'a> Pairs<'a> {
    /// An interval misses the true change with the probability `significance_level`, if at least `seed_count` of the
    /// seeds have values in each build.
    pub fn new(pairs: &'a [[SeedValues; 2]], seed_count: u64, significance_level: f64) -> Self {
        Self { pairs, critical_value: compute_critical_value(seed_count, significance_level) }
    }

    /// Compares the number of values per seed.
    pub fn compare_counts(self) -> Change {
        self.compare_ratios(|values| (values.count, 1.0))
    }

    pub fn compare_means(self) -> Change {
        self.compare_ratios(|values| (values.sum, values.count))
    }

    fn compare_ratios(self, get_terms: impl Fn(&SeedValues) -> (f64, f64)) -> Change {
        let terms = Vec::from_iter(self.pairs.iter().map(|pair| pair.each_ref().map(&get_terms)));
        let [old, new] = [0, 1].map(|side| Ratio::from_seeds(terms.iter().map(|pair| pair[side])).compute_value());
        let radius = self.critical_value * Ratio::compute_paired_error(&terms, [1.0; 2]);
        let mut change = Change::new(old, new, [new - old - radius, new - old + radius]);
        // The interval has each factor with which the old ratio equals the new one, within chance.
        if old > 0.0 && new > 0.0 {
            let compute_radius = |factor| self.critical_value * Ratio::compute_paired_error(&terms, [factor, 1.0]);
            let is_beyond = |factor: f64| (factor * old - new).abs() > compute_radius(factor);
            let upper = find_threshold(new / old, MAX_FACTOR, is_beyond);
            change.relative_difference.lower = find_threshold(0.0, new / old, |factor| !is_beyond(factor)) - 1.0;
            change.relative_difference.upper = if upper < MAX_FACTOR { upper - 1.0 } else { f64::INFINITY };
        }
        change
    }

    /// The interval has the thresholds at which the rank among the new values equals that of the old percentile among
    /// the old ones, within chance. Unlike a standard error of the percentile, that is valid at a gap too.
    ///
    /// Each bound takes the values of the two builds at opposite ends of their buckets, so it holds wherever they are.
    pub fn compare_percentiles(self, percent: u64) -> Change {
        use BucketPosition::{End, Start, Uniform};
        let fraction = percent as f64 / 100.0;
        let compute_fraction = |side: usize, threshold, position| {
            let ranks = self.pairs.iter().map(|pair| pair[side].compute_rank(threshold, position));
            Ratio::from_seeds(ranks).compute_value()
        };
        let find_percentile = |side, position| {
            let is_reached = |threshold| compute_fraction(side, threshold, position) >= fraction;
            find_threshold(f64::NEG_INFINITY, f64::INFINITY, is_reached)
        };
        let [old, new] = [0, 1].map(|side| find_percentile(side, Uniform));
        if self.pairs.iter().all(|[first, second]| first == second) {
            return Change::new(old, new, [0.0; 2]);
        }
        // One value is the least uncertainty of a rank. The largest value would otherwise seem to have none.
        let min_error = 1.0 / self.pairs.iter().map(|[old, _]| old.count).sum::<f64>();
        let [old_start, old_end] = [Start, End].map(|position| find_percentile(0, position));
        let find_bound = |old, [old_position, new_position]: [BucketPosition; 2], sign: f64| {
            let is_reached = |threshold| {
                let terms = Vec::from_iter(self.pairs.iter().map(|[first, second]| {
                    [first.compute_rank(old, old_position), second.compute_rank(threshold, new_position)]
                }));
                let radius = self.critical_value * Ratio::compute_paired_error(&terms, [1.0; 2]).hypot(min_error);
                compute_fraction(1, threshold, new_position) + sign * radius >= fraction
            };
            let new = find_percentile(1, new_position);
            let (start, end) = if sign > 0.0 { (f64::NEG_INFINITY, new) } else { (new, f64::INFINITY) };
            find_threshold(start, end, is_reached)
        };
        let [lower, upper] = [find_bound(old_end, [End, Start], 1.0), find_bound(old_start, [Start, End], -1.0)];
        let mut change = Change::new(old, new, [lower - old_end, upper - old_start]);
        let [first, second] =
            [old_start, old_end].map(|old| Change::new(old, new, [lower - old, upper - old]).relative_difference);
        change.relative_difference.lower = first.lower.min(second.lower);
        change.relative_difference.upper = first.upper.max(second.upper);
        change
    }
}
