//! The random stream of each packet that crosses a link.
//!
//! It is a function of the names of both hosts, the time, and the number of packets that have preceded it in that direction
//! and tick. So no other traffic changes it.

use super::interface::Interface;
use crate::rng::Rng;
use relaysim_model::HostId;
use relaysim_prefetch::prefetch_lines;

const INITIAL_COUNTER_COUNT: usize = 256;
/// Bounds the probability that a lookup has a second probe, which is a mispredicted branch.
const MAX_LOAD_DIVISOR: usize = 8;
/// Exceeds the packets of one direction and tick, which would take over 1 GiB.
const NUMBERS_PER_TICK: u64 = 1 << 24;

#[derive(Clone, Copy, Default)]
struct Counter {
    path_key: u64,
    /// That of the next packet. It counts from the `first_number` of the tick in which the entry was created.
    packet_number: u64,
}

/// One direction of a link. It is valid until the next call of [`PacketStreams::open_direction`] or `start_tick`.
#[derive(Clone, Copy)]
pub(super) struct Direction {
    counter_index: usize,
    /// The key of a packet's stream, less its number.
    key_offset: u64,
}

pub(super) struct PacketStreams {
    pub(super) packet_rng: Rng,
    /// A hash table with linear probing. An entry whose `packet_number` is below `first_number` is vacant.
    counters: Box<[Counter]>,
    first_number: u64,
    /// How many more directions fit in `counters` in this tick.
    free_count: usize,
    tick_key: u64,
}

#[inline(always)]
pub(super) fn get_direction_key(source: &Interface, destination: &Interface) -> u64 {
    source.link_key ^ destination.link_key.rotate_left(31)
}

/// Distinct for each source and destination. Unlike the key of a direction, it needs no load, so a send can prefetch its counter.
#[inline(always)]
fn get_path_key([source, destination]: [HostId; 2]) -> u64 {
    (u64::from(source.0) << 20 ^ u64::from(destination.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32)
}

impl PacketStreams {
    pub(super) fn new(seed: u64) -> Self {
        let counters = vec![Counter::default(); INITIAL_COUNTER_COUNT].into();
        let packet_rng = Rng::from_name(seed, "packets");
        let mut streams = Self { packet_rng, counters, first_number: 0, free_count: 0, tick_key: 0 };
        streams.start_tick(0);
        streams
    }

    #[inline]
    pub(super) fn start_tick(&mut self, now_ns: u64) {
        (self.first_number, self.free_count) =
            (self.first_number + NUMBERS_PER_TICK, self.counters.len() / MAX_LOAD_DIVISOR);
        self.tick_key = now_ns.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    #[inline(always)]
    pub(super) fn prefetch_counter(&self, hosts: [HostId; 2]) {
        prefetch_lines(
            self.counters.as_ptr().wrapping_add(get_path_key(hosts) as usize & (self.counters.len() - 1)),
            1,
        );
    }

    #[inline(always)]
    fn find_index(&self, path_key: u64) -> usize {
        let mask = self.counters.len() - 1;
        let mut index = path_key as usize & mask;
        while (self.counters[index].packet_number >= self.first_number) & (self.counters[index].path_key != path_key) {
            std::hint::cold_path();
            index = (index + 1) & mask;
        }
        index
    }

    #[cold]
    #[inline(never)]
    fn grow_table(&mut self) {
        let counters = vec![Counter::default(); 2 * self.counters.len()].into();
        let old_counters = std::mem::replace(&mut self.counters, counters);
        self.free_count = old_counters.len() / MAX_LOAD_DIVISOR;
        for &counter in old_counters.iter().filter(|counter| counter.packet_number >= self.first_number) {
            self.counters[self.find_index(counter.path_key)] = counter;
        }
    }

    #[inline(always)]
    pub(super) fn open_direction(&mut self, hosts: [HostId; 2], direction_key: u64) -> Direction {
        if self.free_count == 0 {
            self.grow_table();
        }
        let path_key = get_path_key(hosts);
        let counter_index = self.find_index(path_key);
        let counter = &mut self.counters[counter_index];
        self.free_count -= usize::from(counter.packet_number < self.first_number);
        *counter = Counter { path_key, packet_number: counter.packet_number.max(self.first_number) };
        Direction { counter_index, key_offset: (direction_key ^ self.tick_key).wrapping_sub(self.first_number) }
    }

    /// Returns the random stream of the next packet in `direction`.
    #[inline(always)]
    pub(super) fn create_packet_rng(&mut self, direction: Direction) -> Rng {
        let counter = &mut self.counters[direction.counter_index];
        counter.packet_number += 1;
        self.packet_rng.derive_stream(direction.key_offset.wrapping_add(counter.packet_number))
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
