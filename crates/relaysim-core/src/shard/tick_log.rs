//! A shard's event count at the end of each tick, from which the supervisor computes positions in the merged trace.
//!
//! A full-size run has millions of ticks, so an entry is two LEB128 differences. Each block starts from absolute values,
//! and can be found by a binary search.

const BLOCK_SIZE: usize = 128;
const MAX_ENTRY_SIZE: usize = 20;

/// A tick with events, and the event count at its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct TickEntry {
    pub(super) tick: u64,
    pub(super) event_count: u64,
}

/// Entries whose event counts strictly increase, and whose ticks do not decrease.
#[derive(Clone, Default)]
pub(super) struct TickLog {
    /// A zero ends a block early.
    bytes: Vec<u8>,
    /// The latest entry of the last block.
    previous: TickEntry,
}

/// The blocks that the supervisor has received from one shard. It keeps each message's vector, because copying them to a
/// growing one stops the shards.
#[derive(Default)]
pub(super) struct TickIndex {
    /// None is empty.
    parts: Vec<Vec<u8>>,
}

fn write_number(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

fn read_number(bytes: &mut &[u8]) -> Option<u64> {
    let (mut number, mut shift) = (0, 0);
    loop {
        let &byte = bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
        shift += 7;
    }
}

fn list_entries(mut block: &[u8]) -> impl Iterator<Item = TickEntry> {
    let mut entry = TickEntry::default();
    std::iter::from_fn(move || {
        entry.event_count += read_number(&mut block).filter(|&count| count > 0)?;
        entry.tick += read_number(&mut block)?;
        Some(entry)
    })
}

impl TickLog {
    pub(super) fn push_entry(&mut self, entry: TickEntry) {
        if self.bytes.len() % BLOCK_SIZE + MAX_ENTRY_SIZE >= BLOCK_SIZE {
            self.close_block();
        }
        write_number(&mut self.bytes, entry.event_count - self.previous.event_count);
        write_number(&mut self.bytes, entry.tick - self.previous.tick);
        self.previous = entry;
    }

    fn close_block(&mut self) {
        self.bytes.resize(self.bytes.len().next_multiple_of(BLOCK_SIZE), 0);
        self.previous = TickEntry::default();
    }

    /// Removes all entries, for [`TickIndex::append_blocks`].
    pub(super) fn take_blocks(&mut self) -> Vec<u8> {
        self.close_block();
        std::mem::take(&mut self.bytes)
    }
}

impl TickIndex {
    pub(super) fn append_blocks(&mut self, blocks: Vec<u8>) {
        self.parts.extend((!blocks.is_empty()).then_some(blocks));
    }

    /// Returns the last entry of the prefix that meets `is_earlier`, and the entry after it.
    fn find_boundary(&self, is_earlier: impl Fn(&TickEntry) -> bool) -> [Option<TickEntry>; 2] {
        let starts_earlier = |bytes: &[u8]| list_entries(bytes).next().as_ref().is_some_and(&is_earlier);
        let parts = &self.parts[self.parts.partition_point(|part| starts_earlier(part)).saturating_sub(1)..];
        let first_blocks = parts.first().map_or(&[][..], |part| part.as_chunks::<BLOCK_SIZE>().0);
        let skipped_count = first_blocks.partition_point(|block| starts_earlier(block)).saturating_sub(1);
        let blocks = parts.iter().flat_map(|part| part.as_chunks::<BLOCK_SIZE>().0).skip(skipped_count);
        let mut earlier = None;
        for entry in blocks.flat_map(|block| list_entries(block)) {
            if !is_earlier(&entry) {
                return [earlier, Some(entry)];
            }
            earlier = Some(entry);
        }
        [earlier, None]
    }

    /// Returns the event count at the start of `tick`, or `None` if no earlier tick has an entry.
    pub(super) fn count_events_before(&self, tick: u64) -> Option<u64> {
        self.find_boundary(|entry| entry.tick < tick)[0].map(|entry| entry.event_count)
    }

    /// Returns the tick of the event with `index`.
    pub(super) fn find_tick(&self, index: u64) -> Option<u64> {
        self.find_boundary(|entry| entry.event_count <= index)[1].map(|entry| entry.tick)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            cases: 32,
            ..Default::default()
        })]
        #[test]
        fn searches_agree_with_a_list(
            steps in prop::collection::vec((0..3_u64, 1..4_u64, prop_oneof![9 => Just(0), 1 => 0..50_u32], 0..50), 0..300),
        ) {
            let (mut writer, mut reader, mut model) = (TickLog::default(), TickIndex::default(), Vec::new());
            let mut entry = TickEntry::default();
            for (tick_step, count_step, shift, flush_choice) in steps {
                entry.tick += tick_step << shift;
                entry.event_count += count_step << shift;
                writer.push_entry(entry);
                model.push(entry);
                if flush_choice == 0 {
                    reader.append_blocks(writer.take_blocks());
                }
            }
            reader.append_blocks(writer.take_blocks());
            for TickEntry { tick, event_count } in model.iter().copied().chain([TickEntry::default()]) {
                for (tick, index) in [(tick, event_count.saturating_sub(1)), (tick + 1, event_count)] {
                    let earlier = model.iter().rfind(|entry| entry.tick < tick);
                    prop_assert_eq!(reader.count_events_before(tick), earlier.map(|entry| entry.event_count));
                    let owner = model.iter().find(|entry| entry.event_count > index);
                    prop_assert_eq!(reader.find_tick(index), owner.map(|entry| entry.tick));
                }
            }
        }
    }
}
