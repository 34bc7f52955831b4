//! A queue of entries that are due within `HORIZON` ticks and are never cancelled: one vector per tick.

use relaysim_prefetch::{CACHE_LINE_SIZE, prefetch_lines};

pub(super) const HORIZON: u64 = 512;
const BUCKET_COUNT: usize = HORIZON as usize;

pub(super) struct CalendarQueue<T> {
    /// Indexed by the low bits of a tick. An empty bucket has no capacity.
    buckets: Box<[Vec<T>; BUCKET_COUNT]>,
    /// One bit per non-empty bucket.
    bitmap: [u64; BUCKET_COUNT / 64],
    used_bucket_count: usize,
    spare_buckets: Vec<Vec<T>>,
}

impl<T> CalendarQueue<T> {
    pub(super) fn new() -> Self {
        Self {
            buckets: Box::new([const { Vec::new() }; _]),
            bitmap: [0; _],
            used_bucket_count: 0,
            spare_buckets: Vec::new(),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.used_bucket_count == 0
    }

    /// `tick` must be after the current tick, by less than `HORIZON`.
    #[inline(always)]
    pub(super) fn push(&mut self, tick: u64, entry: T) {
        let bucket = &mut self.buckets[tick as usize % BUCKET_COUNT];
        if bucket.len() == bucket.capacity() {
            return self.push_to_full_bucket(tick as usize % BUCKET_COUNT, entry);
        }
        prefetch_lines(bucket.as_ptr_range().end.wrapping_byte_add(CACHE_LINE_SIZE / 2), 1);
        bucket.push(entry);
    }

    #[cold]
    #[inline(never)]
    fn push_to_full_bucket(&mut self, index: usize, entry: T) {
        let bucket = &mut self.buckets[index];
        if bucket.is_empty() {
            *bucket = self.spare_buckets.pop().unwrap_or_default();
            self.bitmap[index / 64] |= 1 << (index % 64);
            self.used_bucket_count += 1;
        }
        bucket.push(entry);
    }

    /// Returns the first tick that has entries.
    #[inline]
    pub(super) fn find_next_tick(&self, current_tick: u64) -> Option<u64> {
        let mut tick = current_tick;
        while !self.is_empty() {
            match self.bitmap[tick as usize % BUCKET_COUNT / 64] >> (tick % 64) {
                0 => tick = (tick | 63) + 1,
                bits => return Some(tick + u64::from(bits.trailing_zeros())),
            }
        }
        None
    }

    #[inline]
    pub(super) fn prefetch_next_tick(&self, current_tick: u64) {
        let entries = self.buckets[(current_tick as usize).wrapping_add(1) % BUCKET_COUNT].as_slice();
        prefetch_lines(entries, size_of_val(entries).div_ceil(CACHE_LINE_SIZE).min(16));
    }

    /// Returns the first tick after `tick` that has entries. `tick` must not precede `current_tick`.
    #[inline]
    pub(super) fn find_tick_after(&self, tick: u64, current_tick: u64) -> Option<u64> {
        self.find_next_tick(tick + 1).filter(|next_tick| next_tick - current_tick < HORIZON)
    }

    #[inline]
    pub(super) fn get_entries(&self, tick: u64) -> &[T] {
        &self.buckets[tick as usize % BUCKET_COUNT]
    }

    /// Makes the non-empty bucket of `tick` a spare one, and returns it. The caller must empty it.
    #[inline]
    fn release_bucket(&mut self, tick: u64) -> &mut Vec<T> {
        let index = tick as usize % BUCKET_COUNT;
        self.bitmap[index / 64] &= !(1 << (index % 64));
        self.used_bucket_count -= 1;
        self.spare_buckets.push_mut(std::mem::take(&mut self.buckets[index]))
    }

    /// Removes the entries of `tick`, which must have some.
    #[inline]
    pub(super) fn remove_entries(&mut self, tick: u64) -> impl Iterator<Item = T> {
        self.release_bucket(tick).drain(..)
    }

    /// Moves the entries of the current tick, `tick`, to the end of `expired`.
    #[inline]
    pub(super) fn drain_expired(&mut self, tick: u64, expired: &mut Vec<T>) {
        let bucket = &mut self.buckets[tick as usize % BUCKET_COUNT];
        if !bucket.is_empty() {
            if expired.is_empty() {
                std::mem::swap(expired, bucket)
            } else {
                expired.append(bucket)
            }
            self.release_bucket(tick);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeMap;

    proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..Default::default()
        })]
        #[test]
        fn queue_matches_an_ordered_map(delays in prop::collection::vec(prop::option::of(1..HORIZON), 0..400)) {
            let (mut queue, mut model, mut tick) = (CalendarQueue::new(), BTreeMap::<u64, Vec<usize>>::new(), 0);
            for (entry, delay) in delays.into_iter().enumerate() {
                prop_assert_eq!(queue.find_next_tick(tick), model.keys().next().copied());
                if let Some(delay) = delay {
                    queue.push(tick + delay, entry);
                    model.entry(tick + delay).or_default().push(entry);
                } else if let Some((next_tick, expected)) = model.pop_first() {
                    let mut expired = Vec::new();
                    tick = next_tick;
                    queue.drain_expired(tick, &mut expired);
                    prop_assert_eq!(expired, expected);
                }
            }
        }
    }
}
