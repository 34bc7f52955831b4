//! A hierarchical timer wheel with constant-time insertion and removal.
//!
//! The wheel links chunks of entries that share a tick, not single entries. A tick is therefore read from a few
//! contiguous cache lines, and an entry never moves, so its handle stays valid. Distant deadlines rarely share a tick,
//! so the first chunk of such a tick holds one entry.
//!
//! Invariants:
//! - A linked chunk has at least one entry, so memory is proportional to the pending entries.
//! - A chunk is in the slot that `get_slot` computes from its tick and the current tick.
//! - Entries of one tick expire in insertion order.

use relaysim_prefetch::prefetch_lines;
use std::fmt::Debug;

const LEVEL_BITS: u32 = 12;
const SLOTS_PER_LEVEL: usize = 1 << LEVEL_BITS;
const LEVEL_COUNT: usize = u64::BITS.div_ceil(LEVEL_BITS) as usize;
const BLOCK_LENGTH: usize = 16;
const PREFETCHED_CHUNKS_PER_STEP: usize = 4;
const PREFETCHED_TICK_COUNT: usize = 4;
/// Chunk 0 is never linked, and its mask is full.
const NO_CHUNK: u32 = 0;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct EntryBlock([u64; BLOCK_LENGTH]);

/// The storage of a chunk's entries: a whole block, or one element of it.
#[derive(Clone, Copy, Default)]
struct EntryRange {
    block_index: u32,
    start: u8,
    length: u8,
}

#[derive(Clone, Copy, Default)]
struct Chunk {
    tick: u64,
    previous: u32,
    next: u32,
    range: EntryRange,
}

/// Repeats fields of the chunk, so that an insertion does not wait for the chunk to load.
#[derive(Clone, Copy, Default)]
struct OpenChunk {
    /// 0 if there is no chunk; entries are always inserted after tick 0.
    tick: u64,
    /// `NO_CHUNK` if the chunk holds only one entry.
    index: u32,
    block_index: u32,
}

/// The position of a pending entry. It is invalid once the entry has expired or been removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct EntryHandle(u32);

impl EntryHandle {
    /// The position of no entry.
    pub(crate) const NONE: Self = Self(u32::MAX);

    /// Stores `value`, which must be below 16, as a handle that `insert` never returns.
    #[inline]
    pub(crate) fn from_spare_value(value: u8) -> Self {
        Self(NO_CHUNK << 4 | u32::from(value))
    }

    #[inline]
    pub(crate) fn to_spare_value(self) -> Option<u8> {
        (self.0 >> 4 == NO_CHUNK).then_some(self.0 as u8)
    }
}

pub(crate) struct TimerWheel {
    tick: u64,
    chunks: Vec<Chunk>,
    /// Separate from `chunks`, so that the lists occupy few cache lines.
    blocks: Vec<EntryBlock>,
    /// Per chunk, one bit per pending entry. Separate from `chunks`, so that removal touches 2 bytes.
    masks: Vec<u16>,
    /// The unused chunks with a whole block, and those with one element.
    free_chunks: [Vec<u32>; 2],
    /// By the low bits of a tick, the chunk that was last allocated for it.
    open_chunks: Box<[OpenChunk; SLOTS_PER_LEVEL]>,
    /// Per slot, the first chunk of a circular list.
    heads: Vec<u32>,
    /// One bit per non-empty slot.
    slot_bitmap: Vec<u64>,
    /// Per level, one bit per non-zero word of `slot_bitmap`.
    word_bitmap: [u64; LEVEL_COUNT],
}

impl TimerWheel {
    pub(crate) fn new() -> Self {
        Self {
            tick: 0,
            chunks: vec![Chunk::default()],
            blocks: Vec::new(),
            masks: vec![u16::MAX],
            free_chunks: Default::default(),
            open_chunks: Box::new([OpenChunk::default(); SLOTS_PER_LEVEL]),
            heads: vec![NO_CHUNK; LEVEL_COUNT * SLOTS_PER_LEVEL],
            slot_bitmap: vec![0; LEVEL_COUNT * SLOTS_PER_LEVEL / 64],
            word_bitmap: [0; LEVEL_COUNT],
        }
    }

    #[cfg(test)]
    fn is_empty(&self) -> bool {
        self.word_bitmap == [0; LEVEL_COUNT]
    }

    #[inline(always)]
    pub(crate) fn insert(&mut self, tick: u64, entry: u64) -> EntryHandle {
        assert!(tick > self.tick, "an event was scheduled at or before the current tick");
        let open_chunk = self.open_chunks[tick as usize % SLOTS_PER_LEVEL];
        let chunk_index = open_chunk.index as usize;
        let entry_index = (u32::from(self.masks[chunk_index]) * 2 + 1).ilog2() as usize;
        if open_chunk.tick != tick || entry_index >= BLOCK_LENGTH {
            return self.insert_into_new_chunk(tick, entry);
        }
        self.blocks[open_chunk.block_index as usize].0[entry_index] = entry;
        self.masks[chunk_index] |= 1 << entry_index;
        EntryHandle((chunk_index << 4 | entry_index) as u32)
    }

    #[inline]
    pub(crate) fn remove(&mut self, handle: EntryHandle) {
        let (chunk_index, bit) = (handle.0 >> 4, 1 << (handle.0 & 15));
        let mask = &mut self.masks[chunk_index as usize];
        assert!(*mask & bit != 0, "an event was cancelled that is not pending");
        *mask &= !bit;
        if *mask == 0 {
            self.free_chunk(chunk_index);
        }
    }

    /// Returns the tick and value of each pending entry, in no particular order.
    pub(crate) fn list_entries(&self) -> impl Iterator<Item = (u64, u64)> {
        self.chunks.iter().zip(&self.masks).skip(1).flat_map(|(&Chunk { tick, range, .. }, &mask)| {
            let entries = &self.blocks[range.block_index as usize].0[usize::from(range.start)..];
            (0..).zip(entries).filter(move |(bit, _)| mask >> bit & 1 != 0).map(move |(_, &entry)| (tick, entry))
        })
    }

    /// Advances to the first tick that has entries, or to `limit_tick` if that is earlier, and returns that tick.
    pub(crate) fn advance_tick(&mut self, limit_tick: u64) -> u64 {
        while let Some((slot, slot_start)) = self.find_next_slot() {
            if slot_start > limit_tick {
                break;
            }
            self.tick = slot_start;
            if slot < SLOTS_PER_LEVEL {
                return slot_start;
            }
            while let chunk_index @ 1.. = self.heads[slot] {
                self.unlink_chunk(chunk_index, slot);
                self.link_chunk(chunk_index);
            }
        }
        self.tick = limit_tick;
        limit_tick
    }

    /// Moves the entries of the current tick to the end of `expired`.
    #[inline]
    pub(crate) fn drain_expired(&mut self, expired: &mut Vec<u64>) {
        let slot = self.tick as usize % SLOTS_PER_LEVEL;
        let head @ 1.. = self.heads[slot] else { return };
        let get_next = |chunks: &[Chunk], index: u32| Some(chunks[index as usize].next).filter(|&next| next != head);
        let (mut position, mut prefetch_position) = (Some(head), get_next(&self.chunks, head));
        while let Some(chunk_index) = position {
            for _ in 0..PREFETCHED_CHUNKS_PER_STEP {
                let Some(index) = prefetch_position else { break };
                prefetch_lines(&self.blocks[self.chunks[index as usize].range.block_index as usize], 2);
                prefetch_position = get_next(&self.chunks, index);
            }
            let range = self.chunks[chunk_index as usize].range;
            let entries = &self.blocks[range.block_index as usize].0;
            let mut mask = std::mem::take(&mut self.masks[chunk_index as usize]) << range.start;
            if mask == u16::MAX {
                expired.extend_from_slice(entries);
            } else {
                while mask != 0 {
                    expired.push(entries[mask.trailing_zeros() as usize]);
                    mask &= mask - 1;
                }
            }
            self.free_chunks[usize::from(range.length == 1)].push(chunk_index);
            position = get_next(&self.chunks, chunk_index);
        }
        if self.open_chunks[slot].tick == self.tick {
            self.open_chunks[slot] = OpenChunk::default();
        }
        self.clear_slot(slot);
    }

    #[inline]
    pub(crate) fn prefetch_open_chunk(&self, tick: u64) {
        prefetch_lines(&self.open_chunks[tick as usize % SLOTS_PER_LEVEL], 1);
    }

    /// Follows the lists of the next ticks, each one link further than at the previous tick.
    #[inline]
    pub(crate) fn prefetch_next_ticks(&self) {
        for distance in 1..=PREFETCHED_TICK_COUNT {
            let mut index = self.heads[(self.tick as usize).wrapping_add(distance) % SLOTS_PER_LEVEL];
            for _ in distance..PREFETCHED_TICK_COUNT {
                let chunk = &self.chunks[index as usize];
                if distance == 1 {
                    prefetch_lines(self.blocks.as_ptr().wrapping_add(chunk.range.block_index as usize), 2);
                    prefetch_lines(&self.masks[index as usize], 1);
                }
                index = chunk.next;
            }
            prefetch_lines(&self.chunks[index as usize], 1);
        }
    }

    /// The level is that of the most significant digit in which `tick` differs from the current tick.
    fn get_slot(&self, tick: u64) -> usize {
        let level = ((self.tick ^ tick) | 1).ilog2() / LEVEL_BITS;
        level as usize * SLOTS_PER_LEVEL + (tick >> (level * LEVEL_BITS)) as usize % SLOTS_PER_LEVEL
    }

    /// Returns the earliest slot that has entries, and the first tick that it covers.
    #[inline]
    pub(crate) fn find_next_slot(&self) -> Option<(usize, u64)> {
        let level = self.word_bitmap.iter().position(|&words| words != 0)?;
        let word = level * 64 + self.word_bitmap[level].trailing_zeros() as usize;
        let (slot, shift) = (word * 64 + self.slot_bitmap[word].trailing_zeros() as usize, level as u32 * LEVEL_BITS);
        // The higher digits are those of the current tick, and reading the slot's chunk would miss the cache.
        let digits = self.tick >> shift & !(SLOTS_PER_LEVEL as u64 - 1) | (slot % SLOTS_PER_LEVEL) as u64;
        Some((slot, digits << shift))
    }

    #[cold]
    #[inline(never)]
    fn insert_into_new_chunk(&mut self, tick: u64, entry: u64) -> EntryHandle {
        let open_position = tick as usize % SLOTS_PER_LEVEL;
        let is_single = tick - self.tick > SLOTS_PER_LEVEL as u64 && self.open_chunks[open_position].tick != tick;
        let chunk_index = self.free_chunks[usize::from(is_single)].pop().unwrap_or_else(|| self.add_block(is_single));
        let chunk = &mut self.chunks[chunk_index as usize];
        chunk.tick = tick;
        let EntryRange { block_index, start, .. } = chunk.range;
        self.blocks[block_index as usize].0[usize::from(start)] = entry;
        self.masks[chunk_index as usize] = 1;
        let index = if is_single { NO_CHUNK } else { chunk_index };
        self.open_chunks[open_position] = OpenChunk { tick, index, block_index };
        self.link_chunk(chunk_index);
        EntryHandle(chunk_index << 4)
    }

    /// Divides a new block into chunks. Returns the first, and adds the others to the free list.
    #[cold]
    fn add_block(&mut self, is_single: bool) -> u32 {
        let (first_index, block_index) = (self.chunks.len() as u32, self.blocks.len() as u32);
        let length = if is_single { 1 } else { BLOCK_LENGTH as u8 };
        self.blocks.push(EntryBlock::default());
        for start in (0..BLOCK_LENGTH as u8).step_by(length.into()) {
            self.chunks.push(Chunk { range: EntryRange { block_index, start, length }, ..Chunk::default() });
        }
        self.masks.resize(self.chunks.len(), 0);
        self.free_chunks[usize::from(is_single)].extend(first_index + 1..self.chunks.len() as u32);
        first_index
    }

    #[cold]
    #[inline(never)]
    fn free_chunk(&mut self, chunk_index: u32) {
        let Chunk { tick, range, .. } = self.chunks[chunk_index as usize];
        let open_chunk = &mut self.open_chunks[tick as usize % SLOTS_PER_LEVEL];
        if open_chunk.index == chunk_index {
            *open_chunk = OpenChunk::default();
        }
        self.unlink_chunk(chunk_index, self.get_slot(tick));
        self.free_chunks[usize::from(range.length == 1)].push(chunk_index);
    }

    /// Appends the chunk to its slot.
    fn link_chunk(&mut self, chunk_index: u32) {
        let slot = self.get_slot(self.chunks[chunk_index as usize].tick);
        let head = self.heads[slot];
        if head == NO_CHUNK {
            self.heads[slot] = chunk_index;
            self.slot_bitmap[slot / 64] |= 1 << (slot % 64);
            self.word_bitmap[slot / SLOTS_PER_LEVEL] |= 1 << (slot / 64 % 64);
            self.set_adjacent(chunk_index, chunk_index);
        } else {
            self.set_adjacent(self.chunks[head as usize].previous, chunk_index);
            self.set_adjacent(chunk_index, head);
        }
    }

    fn unlink_chunk(&mut self, chunk_index: u32, slot: usize) {
        let Chunk { previous, next, .. } = self.chunks[chunk_index as usize];
        if next == chunk_index {
            self.clear_slot(slot);
        } else {
            self.set_adjacent(previous, next);
            if self.heads[slot] == chunk_index {
                self.heads[slot] = next;
            }
        }
    }

    fn clear_slot(&mut self, slot: usize) {
        self.heads[slot] = NO_CHUNK;
        self.slot_bitmap[slot / 64] &= !(1 << (slot % 64));
        if self.slot_bitmap[slot / 64] == 0 {
            self.word_bitmap[slot / SLOTS_PER_LEVEL] &= !(1 << (slot / 64 % 64));
        }
    }

    fn set_adjacent(&mut self, previous: u32, next: u32) {
        self.chunks[previous as usize].next = next;
        self.chunks[next as usize].previous = previous;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use std::collections::BTreeMap;

    #[derive(Clone, Debug)]
    enum Operation {
        Insert { delay: u64, count: usize },
        Remove(prop::sample::Index),
        Advance(u64),
    }

    fn generate_operation() -> impl Strategy<Value = Operation> {
        let delay = || prop_oneof![1..4u64, 4094..4099u64, Just(8193), (0..50u32).prop_map(|shift| 1 << shift)];
        prop_oneof![
            (delay(), 1..20usize).prop_map(|(delay, count)| Operation::Insert { delay, count }),
            any::<prop::sample::Index>().prop_map(Operation::Remove),
            delay().prop_map(Operation::Advance),
        ]
    }

    proptest! {
            #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

            #[test]
            fn wheel_matches_an_ordered_map(operations in prop::collection::vec(generate_operation(), 0..300)) {
                let mut wheel = TimerWheel::new();
                let mut model = BTreeMap::new();
                let mut entries = 0u64..;
                for operation in operations {
                    match operation {
                        Operation::Insert { delay, count } => {
                            for entry in entries.by_ref().take(count) {
                                model.insert((wheel.tick + delay, entry), wheel.insert(wheel.tick + delay, entry));
                            }
                        }
                        Operation::Remove(index) if !model.is_empty() => {
                            let key = *model.keys().nth(index.index(model.len())).unwrap();
                            wheel.remove(model.remove(&key).unwrap());
                        }
                        Operation::Remove(_) => {}
                        Operation::Advance(delay) => {
                            let limit_tick = wheel.tick + delay;
                            let expected_tick = model.keys().next().map_or(limit_tick, |key| key.0.min(limit_tick));
                            prop_assert_eq!(wheel.advance_tick(limit_tick), expected_tick);
                            let expected: Vec<u64> =
                                model.extract_if(..(expected_tick + 1, 0), |_, _| true).map(|(key, _)| key.1).collect();
                            let mut expired = Vec::new();
    wheel.drain_expired(&mut expired);
                            prop_assert_eq!(expired, expected);
                        }
                    }
                    prop_assert_eq!(wheel.is_empty(), model.is_empty());
                }
            }
        }

    #[test]
    fn resets_do_not_grow_memory() {
        let mut wheel = TimerWheel::new();
        for tick in 1_000_000..1_100_000 {
            let handle = wheel.insert(tick, 0);
            wheel.remove(handle);
        }
        assert_eq!(wheel.blocks.len(), 1);
    }

    #[test]
    fn distant_entries_of_distinct_ticks_share_blocks() {
        let mut wheel = TimerWheel::new();
        for tick in 1_000_000..1_001_600 {
            wheel.insert(tick, 0);
        }
        assert_eq!(wheel.blocks.len(), 1600 / BLOCK_LENGTH);
    }
}
