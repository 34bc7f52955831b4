//! The random stream of each packet that crosses a link.
//!
//! It is a function of the names of both hosts, the time, and the number of packets that have preceded it in that direction
//! and tick. So no other traffic changes it.

use super::interface::Interface;
use crate::rng::Rng;
use relaysim_model::HostId;
use relaysim_prefetch::prefetch_lines;

const MIN_COUNTER_COUNT: usize = 32;
/// Bounds the probability that a lookup has a second probe, which is a mispredicted branch.
const MAX_LOAD_DIVISOR: usize = 4;
/// The bits of a counter that hold its number of packets. More packets in one direction and tick would take over 1 GiB.
const COUNT_MASK: u64 = (1 << 24) - 1;

/// One direction of a link. It is valid until the next call of [`PacketStreams::open_direction`] or `start_tick`.
#[derive(Clone, Copy)]
pub(super) struct Direction {
    counter_index: usize,
    /// The key of a packet's stream, less its number.
    key_offset: u64,
}

pub(super) struct PacketStreams {
    pub(super) packet_rng: Rng,
    /// A hash table with linear probing. An entry is the sum of a path key and a number of packets, or 0 if it is vacant.
    counters: Vec<u64>,
    /// The entries of `counters` that are not vacant.
    used_count: usize,
    /// The maximum of `used_count` in recent ticks. It selects the table's length, so that the table stays in the cache.
    recent_used_count: usize,
    tick_key: u64,
}

#[inline(always)]
pub(super) fn get_direction_key(source: &Interface, destination: &Interface) -> u64 {
    source.link_key ^ destination.link_key.rotate_left(31)
}

/// Distinct for each pair of hosts, and 0 in the bits of `COUNT_MASK`. It needs no load, so a send can prefetch its counter.
#[inline(always)]
fn get_path_key([source, destination]: [HostId; 2]) -> u64 {
    !(u64::from(source.0) << 44 ^ u64::from(destination.0) << 24) & !COUNT_MASK
}

impl PacketStreams {
    pub(super) fn new(seed: u64) -> Self {
        let (counters, packet_rng) = (vec![0; MIN_COUNTER_COUNT], Rng::from_name(seed, "packets"));
        Self { packet_rng, counters, used_count: 0, recent_used_count: 0, tick_key: 0 }
    }

    #[inline]
    pub(super) fn start_tick(&mut self, now_ns: u64) {
        self.tick_key = now_ns.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        if self.used_count > 0 {
            let used_count = std::mem::take(&mut self.used_count);
            self.recent_used_count = used_count.max(self.recent_used_count * 7 / 8);
            let length = (self.recent_used_count * (MAX_LOAD_DIVISOR + 1)).next_power_of_two().max(MIN_COUNTER_COUNT);
            self.counters.clear();
            self.counters.resize(length, 0);
        }
    }

    #[inline(always)]
    fn get_first_index(&self, path_key: u64) -> usize {
        ((path_key >> 24).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 36) as usize & (self.counters.len() - 1)
    }

    #[inline(always)]
    pub(super) fn prefetch_counter(&self, hosts: [HostId; 2]) {
        prefetch_lines(self.counters.as_ptr().wrapping_add(self.get_first_index(get_path_key(hosts))), 1);
    }

    #[inline(always)]
    fn find_index(&self, path_key: u64) -> usize {
        let mut index = self.get_first_index(path_key);
        // Two comparisons would compile to a branch on whether the direction is new, which is unpredictable.
        while self.counters[index].min(self.counters[index] ^ path_key) > COUNT_MASK {
            std::hint::cold_path();
            index = (index + 1) & (self.counters.len() - 1);
        }
        index
    }

    #[cold]
    #[inline(never)]
    fn grow_table(&mut self) {
        let counters = vec![0; 4 * self.counters.len()];
        for counter in std::mem::replace(&mut self.counters, counters).into_iter().filter(|&counter| counter != 0) {
            let index = self.find_index(counter & !COUNT_MASK);
            self.counters[index] = counter;
        }
    }

    #[inline(always)]
    pub(super) fn open_direction(&mut self, hosts: [HostId; 2], direction_key: u64) -> Direction {
        if self.used_count * MAX_LOAD_DIVISOR >= self.counters.len() {
            self.grow_table();
        }
        let path_key = get_path_key(hosts);
        let counter_index = self.find_index(path_key);
        let counter = &mut self.counters[counter_index];
        self.used_count += usize::from(*counter == 0);
        *counter |= path_key;
        Direction { counter_index, key_offset: (direction_key ^ self.tick_key).wrapping_sub(path_key) }
    }

    /// Returns the random stream of the next packet in `direction`.
    #[inline(always)]
    pub(super) fn create_packet_rng(&mut self, direction: Direction) -> Rng {
        let counter = &mut self.counters[direction.counter_index];
        *counter += 1;
        self.packet_rng.derive_stream(direction.key_offset.wrapping_add(*counter))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    fn draw_next(streams: &mut PacketStreams, direction_key: u64) -> u64 {
        let direction =
            streams.open_direction([0, 20].map(|shift| HostId((direction_key >> shift) as u32 >> 12)), direction_key);
        streams.create_packet_rng(direction).next_u64()
    }

    #[test]
    fn streams_are_distinct_and_independent_of_other_directions() {
        let (mut alone, mut shared, mut draws) = (PacketStreams::new(1), PacketStreams::new(1), BTreeSet::new());
        let mut rng = Rng::from_name(0, "directions");
        let keys = Vec::from_iter((0..2000).map(|_| rng.next_u64()));
        for now_ns in 0..50 {
            [&mut alone, &mut shared].into_iter().for_each(|streams| streams.start_tick(now_ns));
            for _ in 0..20 {
                let draw = draw_next(&mut alone, keys[0]);
                assert_eq!(draw_next(&mut shared, keys[0]), draw);
                assert!(draws.insert(draw));
                for _ in 0..now_ns {
                    assert!(draws.insert(draw_next(&mut shared, keys[rng.draw_between(1, 1999) as usize])));
                }
            }
        }
    }
}
