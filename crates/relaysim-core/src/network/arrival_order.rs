//! Sorts the packets of one tick by their order keys. See journal/arrival-sort.md.
//!
//! The packets of one moment are adjacent, unless some were imported, and their ranks are uniform. A counting sort by the
//! high bits of the rank therefore leaves almost nothing to the insertion sort, whose moves are mispredicted branches.
#![expect(unsafe_code)]

use super::packet::Packet;

/// It exceeds every host identifier.
pub(super) const RANK_COUNT: u32 = 1 << 20;
/// An insertion sort that needs more moves per packet yields to a merge sort.
const MAX_MOVES_PER_PACKET: usize = 8;
/// With fewer packets per moment, the insertion sort alone is faster.
const MIN_COUNTED_PACKETS_PER_MOMENT: usize = 3;
const MIN_BUCKETS_PER_PACKET: usize = 2;

/// A packet in flight.
pub(super) struct Arrival {
    /// The low bits of a moment, and a rank. It is never above `u64::MAX - RANK_COUNT`, because the last phase is unused.
    pub(super) order_key: u64,
    pub(super) packet: Packet,
}

/// The buffers of the sort.
#[derive(Default)]
pub(super) struct ArrivalSorter {
    bucket_indices: Vec<u32>,
    bucket_offsets: Vec<u32>,
    /// Empty between calls.
    sorted_arrivals: Vec<Arrival>,
}

impl ArrivalSorter {
    /// A stable sort. The keys wrap around, so they count from `first_key`, which is a multiple of `RANK_COUNT`.
    #[inline]
    pub(super) fn sort_arrivals(&mut self, arrivals: &mut Vec<Arrival>, first_key: u64) {
        let get_key = |arrival: &Arrival| arrival.order_key.wrapping_sub(first_key);
        let (mut moment_count, mut descent_count) = (1, 0);
        for [first, second] in arrivals.array_windows() {
            moment_count += usize::from(!has_equal_moment(first, second));
            descent_count += usize::from(get_key(first) > get_key(second));
        }
        if descent_count == 0 {
            return;
        }
        if descent_count > 2 && arrivals.len() >= MIN_COUNTED_PACKETS_PER_MOMENT * moment_count {
            self.distribute_by_rank(arrivals, moment_count);
        }
        let mut remaining_move_count = MAX_MOVES_PER_PACKET * arrivals.len();
        for end in 1..arrivals.len() {
            let mut index = end;
            while index > 0 && get_key(&arrivals[index - 1]) > get_key(&arrivals[index]) {
                arrivals.swap(index - 1, index);
                index -= 1;
            }
            let Some(move_count) = remaining_move_count.checked_sub(end - index) else {
                return arrivals.sort_by_key(get_key);
            };
            remaining_move_count = move_count;
        }
    }

    /// Stably sorts each of the `run_count` runs of arrivals with one moment by the high bits of their ranks.
    #[inline(never)]
    fn distribute_by_rank(&mut self, arrivals: &mut Vec<Arrival>, run_count: usize) {
        let buckets_per_run = (MIN_BUCKETS_PER_PACKET * arrivals.len() / run_count) as u64;
        self.bucket_offsets.clear();
        self.bucket_offsets.resize(run_count * buckets_per_run as usize, 0);
        let (offsets, mut previous, mut first_bucket) = (&mut self.bucket_offsets[..], &arrivals[0], 0);
        self.bucket_indices.clear();
        self.bucket_indices.extend(arrivals.iter().map(|arrival| {
            first_bucket += buckets_per_run * u64::from(!has_equal_moment(previous, arrival));
            previous = arrival;
            let rank = arrival.order_key % u64::from(RANK_COUNT);
            let index = (first_bucket + rank * buckets_per_run / u64::from(RANK_COUNT)) as u32;
            offsets[index as usize] += 1;
            index
        }));
        offsets.iter_mut().fold(0, |sum, offset| sum + std::mem::replace(offset, sum));
        let length = arrivals.len();
        self.sorted_arrivals.reserve(length);
        let targets = self.sorted_arrivals.spare_capacity_mut();
        for (arrival, &index) in arrivals.drain(..).zip(&self.bucket_indices) {
            let offset = &mut offsets[index as usize];
            targets[*offset as usize].write(arrival);
            *offset += 1;
        }
        // SAFETY: the buckets divide `0..length`, and each has received as many arrivals as were counted for it.
        unsafe { self.sorted_arrivals.set_len(length) };
        std::mem::swap(arrivals, &mut self.sorted_arrivals);
    }
}

#[inline(always)]
fn has_equal_moment(first: &Arrival, second: &Arrival) -> bool {
    first.order_key ^ second.order_key < RANK_COUNT.into()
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
        fn result_equals_that_of_a_stable_sort(
            runs in prop::collection::vec((0..6_u64, prop::collection::vec(0..64_u64, 1..40)), 0..8),
            first_moment in 0..6_u64,
        ) {
            let rank_count = u64::from(RANK_COUNT);
            let keys = runs.iter().flat_map(|(moment, ranks)| {
                ranks.iter().map(move |rank| moment * rank_count + rank * (rank_count - 1) / 63)
            });
            let mut expected = Vec::from_iter(keys.zip((0_u32..).map(|index| index.to_le_bytes().to_vec())));
            let mut arrivals = Vec::from_iter(expected.iter().map(|(order_key, payload)| {
                Arrival { order_key: *order_key, packet: Packet::create_datagram(payload).0 }
            }));
            ArrivalSorter::default().sort_arrivals(&mut arrivals, first_moment * rank_count);
            expected.sort_by_key(|(key, _)| key.wrapping_sub(first_moment * rank_count));
            let actual = arrivals.iter().map(|arrival| (arrival.order_key, arrival.packet.payload().to_vec()));
            prop_assert_eq!(Vec::from_iter(actual), expected);
        }
    }
}
