//! Sets of seeds that consist of few ranges.

use rangemap::RangeInclusiveSet;
use relaysim_format::SeedRange;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// A set of seeds. Its JSON is a list of `[first, last]` pairs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<(u64, u64)>")]
pub struct SeedSet(RangeInclusiveSet<u64>);

pub(crate) fn to_range(seeds: SeedRange) -> RangeInclusive<u64> {
    seeds.first()..=seeds.last()
}

pub(crate) fn count_range(range: &RangeInclusive<u64>) -> u64 {
    (range.end() - range.start()).saturating_add(1)
}

pub(crate) fn have_overlap(first: &RangeInclusive<u64>, second: &RangeInclusive<u64>) -> bool {
    first.start() <= second.end() && second.start() <= first.end()
}

impl SeedSet {
    /// Returns whether it has no seed.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether it has `seed`.
    pub fn contains(&self, seed: u64) -> bool {
        self.0.contains(&seed)
    }

    /// Returns whether it has a seed of `range`.
    pub fn overlaps(&self, range: &RangeInclusive<u64>) -> bool {
        range.start() <= range.end() && self.0.overlaps(range)
    }

    /// Returns the number of seeds, or `u64::MAX` if it has all.
    pub fn count_seeds(&self) -> u64 {
        self.0.iter().map(count_range).fold(0, u64::saturating_add)
    }

    /// Returns the range from its lowest to its highest seed.
    pub fn get_bounds(&self) -> Option<RangeInclusive<u64>> {
        Some(*self.0.first()?.start()..=*self.0.last()?.end())
    }

    /// Iterates over the seeds in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.list_ranges().flatten()
    }

    /// Iterates over the maximal ranges in ascending order.
    pub fn list_ranges(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.0.iter().cloned()
    }

    /// Iterates over the maximal parts of `range` that it lacks.
    pub fn list_gaps<'a>(&'a self, range: &'a RangeInclusive<u64>) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.0.gaps(range)
    }

    /// Adds `seed`.
    pub fn insert(&mut self, seed: u64) {
        self.0.insert(seed..=seed);
    }

    /// Removes `seed`.
    pub fn remove(&mut self, seed: u64) {
        self.0.remove(seed..=seed);
    }

    /// Removes and returns the lowest seed.
    pub fn pop_first(&mut self) -> Option<u64> {
        self.0.first().map(|range| *range.start()).inspect(|seed| self.remove(*seed))
    }

    /// Adds the seeds of `other`.
    pub fn insert_set(&mut self, other: &Self) {
        self.0.extend(other.list_ranges());
    }

    /// Removes the seeds of `other`.
    pub fn remove_set(&mut self, other: &Self) {
        other.list_ranges().for_each(|range| self.0.remove(range));
    }

    /// Returns the seeds that `other` has too.
    pub fn intersection(&self, other: &Self) -> Self {
        Self(self.0.intersection(&other.0).collect())
    }

    /// Returns the seeds that `other` lacks.
    pub fn difference(&self, other: &Self) -> Self {
        Self(self.0.iter().flat_map(|range| other.0.gaps(range)).collect())
    }
}

impl From<RangeInclusive<u64>> for SeedSet {
    fn from(range: RangeInclusive<u64>) -> Self {
        Self([range].into())
    }
}

impl From<SeedRange> for SeedSet {
    fn from(seeds: SeedRange) -> Self {
        to_range(seeds).into()
    }
}

impl FromIterator<u64> for SeedSet {
    fn from_iter<I: IntoIterator<Item = u64>>(seeds: I) -> Self {
        let ranges = itertools::Itertools::coalesce(seeds.into_iter().map(|seed| seed..=seed), |range, next| {
            let is_adjacent = range.end().checked_add(1) == Some(*next.start());
            if is_adjacent { Ok(*range.start()..=*next.end()) } else { Err((range, next)) }
        });
        Self(ranges.collect())
    }
}

impl TryFrom<Vec<(u64, u64)>> for SeedSet {
    type Error = String;

    fn try_from(pairs: Vec<(u64, u64)>) -> Result<Self, String> {
        let convert_pair = |(first, last)| {
            if first <= last { Ok(first..=last) } else { Err(format!("the seed range {first}..={last} is empty")) }
        };
        pairs.into_iter().map(convert_pair).collect::<Result<_, _>>().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_covers_the_highest_seed_and_rejects_an_empty_range() {
        let seeds = SeedSet::from_iter([3, 4, 5, u64::MAX, 0]);
        let text = serde_json::to_string(&seeds).unwrap();
        assert_eq!(text, format!("[[0,0],[3,5],[{0},{0}]]", u64::MAX));
        assert_eq!(serde_json::from_str::<SeedSet>(&text).unwrap(), seeds);
        assert_eq!(SeedSet::from(0..=u64::MAX).difference(&seeds).count_seeds(), u64::MAX - 4);
        assert!(serde_json::from_str::<SeedSet>("[[5,3]]").unwrap_err().to_string().contains("5..=3 is empty"));
    }
}
