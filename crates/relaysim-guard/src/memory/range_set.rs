//! A set of addresses, stored as disjoint ranges.

use std::collections::BTreeMap;
use std::ops::Range;

pub struct RangeSet {
    /// The end of each range, by its start.
    ends: BTreeMap<usize, usize>,
    address_count: usize,
}

impl RangeSet {
    pub const fn new() -> Self {
        Self { ends: BTreeMap::new(), address_count: 0 }
    }

    pub fn get_address_count(&self) -> usize {
        self.address_count
    }

    /// Adjacent ranges are not merged.
    pub fn get_range_count(&self) -> usize {
        self.ends.len()
    }

    /// Adds or removes the addresses of `range`.
    pub fn set_membership(&mut self, range: Range<usize>, is_member: bool) {
        while let Some((&start, &end)) = self.ends.range(..range.end).next_back().filter(|(_, end)| **end > range.start)
        {
            self.ends.remove(&start);
            self.address_count -= end - start;
            self.insert_disjoint(start..range.start);
            self.insert_disjoint(range.end..end);
        }
        if is_member {
            self.insert_disjoint(range);
        }
    }

    /// Lists the parts of the set that are inside `range`, in descending order.
    pub fn list_ranges(&self, range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let parts = self.ends.range(..range.end).rev().take_while(move |(_, end)| **end > range.start);
        parts.map(move |(&start, &end)| start.max(range.start)..end.min(range.end))
    }

    fn insert_disjoint(&mut self, range: Range<usize>) {
        if !range.is_empty() {
            self.address_count += range.len();
            self.ends.insert(range.start, range.end);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..Default::default()
        })]
        #[test]
        fn address_count_equals_that_of_a_bitmap(
            updates in prop::collection::vec((0..32usize, 0..32usize, any::<bool>()), 0..32),
        ) {
            let (mut set, mut bitmap) = (RangeSet::new(), [false; 64]);
            for (start, length, is_member) in updates {
                set.set_membership(start..start + length, is_member);
                bitmap[start..start + length].fill(is_member);
                prop_assert_eq!(set.get_address_count(), bitmap.iter().filter(|&&bit| bit).count());
            }
        }
    }
}
