//! Recognizes the allocations of large `HashMap`s, and prefetches their entries (journal/hash-table-prefetch.md).
//!
//! A table is a power of two of entries in reverse order, one control byte per entry, and one group of control bytes.
//! A wrong guess costs only a useless prefetch.

use crate::{load_word, prefetch_line};
use std::alloc::Layout;
use std::ops::Range;

/// Also the alignment of a table.
const GROUP_SIZE: usize = 16;
const MIN_BUCKET_COUNT: usize = 128;
const CAPACITY: usize = 512;
/// A table's turnover is estimated from its first `MIN_BUCKET_COUNT` buckets.
const SAMPLE_WORD_COUNT: usize = MIN_BUCKET_COUNT / 64;
/// An insertion or removal that misses the cache costs as much as refreshing this many entries.
const ENTRIES_PER_CHANGE: i32 = 8;
const MAX_CREDIT: i32 = 128;
/// The calls of `refresh_entries` that visit each table once.
const STEPS_PER_SWEEP: usize = 16;

/// A block that has the layout of a table.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct HashTable {
    pub(crate) start: usize,
    bucket_count: u32,
    entry_size: u32,
}

impl HashTable {
    const NONE: Self = Self { start: 0, bucket_count: 0, entry_size: 0 };

    /// An entry that holds a pointer has an even size, so the size of the table determines its number of buckets.
    fn recognize(start: usize, layout: Layout) -> Option<Self> {
        let size = u32::try_from(layout.size().checked_sub(GROUP_SIZE + 1)? + 1).ok()?;
        let bucket_count = 1 << size.trailing_zeros();
        let entry_size = size / bucket_count - 1;
        let is_table = layout.align() == GROUP_SIZE && bucket_count as usize >= MIN_BUCKET_COUNT && entry_size > 0;
        is_table.then_some(Self { start, bucket_count, entry_size })
    }

    fn get_entries(self) -> Range<usize> {
        self.start..self.start + (self.bucket_count * self.entry_size) as usize
    }

    /// Returns the address of the control byte of the entry that contains `address`.
    pub(crate) fn find_control_byte(self, address: usize) -> Option<usize> {
        let entries = self.get_entries();
        entries.contains(&address).then(|| entries.end + (entries.end - 1 - address) / self.entry_size as usize)
    }
}

#[derive(Clone, Copy)]
struct TrackedTable {
    table: HashTable,
    /// The occupied buckets at the last sweep.
    sample: [u64; SAMPLE_WORD_COUNT],
    /// Positive if entries are short-lived enough for refreshing them to save time.
    credit: i32,
}

impl TrackedTable {
    /// # Safety
    /// The table must be mapped.
    unsafe fn visit_short_lived_entries(&mut self, mut visit: impl FnMut(Range<usize>)) {
        let (entries_end, entry_size) = (self.table.get_entries().end, self.table.entry_size as usize);
        // One bit per bucket. A control byte has its top bit set if the bucket is vacant.
        let read_occupancy = |first_bucket: usize| {
            u64::from_le_bytes(std::array::from_fn(|index| {
                // SAFETY: the word is aligned, and is part of the control bytes.
                let word = unsafe { load_word(entries_end + first_bucket + 8 * index) } as u64;
                ((!word & 0x8080_8080_8080_8080).wrapping_mul(0x0002_0408_1020_4081) >> 56) as u8
            }))
        };
        for (index, previous) in self.sample.iter_mut().enumerate() {
            let occupancy = read_occupancy(64 * index);
            let change_count = (std::mem::replace(previous, occupancy) ^ occupancy).count_ones() as i32;
            self.credit += change_count * ENTRIES_PER_CHANGE - occupancy.count_ones() as i32 - 1;
        }
        self.credit = self.credit.clamp(-MAX_CREDIT, MAX_CREDIT);
        let bucket_count = if self.credit > 0 { self.table.bucket_count as usize } else { 0 };
        for first_bucket in (0..bucket_count).step_by(64) {
            let mut occupancy = read_occupancy(first_bucket);
            while occupancy != 0 {
                let entry_end = entries_end - (first_bucket + occupancy.trailing_zeros() as usize) * entry_size;
                visit(entry_end - entry_size..entry_end);
                occupancy &= occupancy - 1;
            }
        }
    }
}

/// The allocated tables, up to `CAPACITY`.
pub struct HashTableRegistry {
    tables: [TrackedTable; CAPACITY],
    table_count: usize,
    step_count: usize,
    /// The buckets of all tables that have been freed.
    pub freed_bucket_count: usize,
}

impl HashTableRegistry {
    /// Creates an empty registry.
    #[expect(clippy::new_without_default, reason = "the allocator needs a constant")]
    pub const fn new() -> Self {
        let tables = [TrackedTable { table: HashTable::NONE, sample: [0; _], credit: 0 }; _];
        Self { tables, table_count: 0, step_count: 0, freed_bucket_count: 0 }
    }

    /// Tracks a new block if it has the layout of a table.
    ///
    /// # Safety
    /// The block must stay mapped until it is passed to `forget_block`.
    pub unsafe fn record_block(&mut self, start: usize, layout: Layout) {
        if let Some(table) = HashTable::recognize(start, layout).filter(|_| self.table_count < CAPACITY) {
            self.tables[self.table_count] = TrackedTable { table, sample: [0; _], credit: 0 };
            self.table_count += 1;
        }
    }

    /// Returns whether the block was a known table.
    pub fn forget_block(&mut self, start: usize, layout: Layout) -> bool {
        let Some(table) = HashTable::recognize(start, layout) else { return false };
        let tables = &mut self.tables[..self.table_count];
        let Some(index) = tables.iter().rposition(|tracked| tracked.table == table) else { return false };
        self.table_count -= 1;
        tables.swap(index, self.table_count);
        self.freed_bucket_count += table.bucket_count as usize;
        true
    }

    /// Returns the tables in order of their addresses.
    pub fn list_tables(&self) -> Vec<HashTable> {
        let mut tables = Vec::from_iter(self.tables[..self.table_count].iter().map(|tracked| tracked.table));
        tables.sort_unstable();
        tables
    }

    /// Prefetches a part of the entries that will soon be removed, such as those of unacknowledged packets. Nothing
    /// predicts which is next, but this keeps all of them in the last-level cache.
    pub fn refresh_entries(&mut self) {
        self.step_count += 1;
        let tables = self.tables[..self.table_count].iter_mut();
        for tracked in tables.skip(self.step_count % STEPS_PER_SWEEP).step_by(STEPS_PER_SWEEP) {
            let prefetch_ends = |entry: Range<usize>| {
                prefetch_line(entry.start as *const u8);
                prefetch_line((entry.end - 1) as *const u8);
            };
            // SAFETY: the contract of `record_block`.
            unsafe { tracked.visit_short_lived_entries(prefetch_ends) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_bytes_follow_the_entries_in_reverse_order() {
        let (start, layout) = (0x10000, Layout::from_size_align(256 * 49 + GROUP_SIZE, GROUP_SIZE).unwrap());
        let mut registry = HashTableRegistry::new();
        // SAFETY: this test does not refresh entries, so the block is never read.
        unsafe { registry.record_block(start, layout) };
        let (table, end) = (registry.list_tables()[0], start + 256 * 48);
        let control_bytes = [start - 1, start, end - 49, end - 48, end].map(|address| table.find_control_byte(address));
        assert_eq!(control_bytes, [None, Some(end + 255), Some(end + 1), Some(end), None]);
        registry.forget_block(start, layout);
        assert!(registry.list_tables().is_empty());
    }

    #[test]
    fn entries_are_visited_only_while_the_table_changes() {
        let mut memory = [u128::MAX; 256 * 9 / 16 + 1];
        let start = memory.as_mut_ptr().cast::<u8>();
        let table = HashTable::recognize(start.expose_provenance(), Layout::for_value(&memory)).unwrap();
        let (mut tracked, end) = (TrackedTable { table, sample: [0; _], credit: 0 }, table.get_entries().end);
        // SAFETY: both control bytes are in `memory`.
        [9, 200].into_iter().for_each(|bucket| unsafe { start.add(256 * 8 + bucket).write(0x7f) });
        let sweeps = [(); 4].map(|()| {
            let mut entries = Vec::new();
            // SAFETY: `memory` is alive.
            unsafe { tracked.visit_short_lived_entries(|entry| entries.push(entry)) };
            entries
        });
        assert_eq!(sweeps[0], [end - 80..end - 72, end - 1608..end - 1600]);
        assert!(sweeps[3].is_empty());
    }
}
