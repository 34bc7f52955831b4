//! Recognizes the allocations of large `HashMap`s, so that a scan finds their live entries (journal/hash-table-prefetch.md).
//!
//! A table is a power of two of entries in reverse order, one control byte per entry, and one group of control bytes.
//! A wrong guess costs only a useless prefetch.

use std::alloc::Layout;
use std::ops::Range;

/// Also the alignment of a table.
const GROUP_SIZE: usize = 16;
const MIN_BUCKET_COUNT: usize = 128;
const CAPACITY: usize = 512;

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

/// The allocated tables, up to `CAPACITY`.
pub struct HashTableRegistry {
    tables: [HashTable; CAPACITY],
    table_count: usize,
    /// The buckets of all tables that have been freed.
    pub freed_bucket_count: usize,
}

impl HashTableRegistry {
    /// Creates an empty registry.
    #[expect(clippy::new_without_default, reason = "the allocator needs a constant")]
    pub const fn new() -> Self {
        Self { tables: [HashTable::NONE; _], table_count: 0, freed_bucket_count: 0 }
    }

    /// Tracks a new block if it has the layout of a table.
    pub fn record_block(&mut self, start: usize, layout: Layout) {
        if let Some(table) = HashTable::recognize(start, layout).filter(|_| self.table_count < CAPACITY) {
            self.tables[self.table_count] = table;
            self.table_count += 1;
        }
    }

    /// Returns whether the block was a known table.
    pub fn forget_block(&mut self, start: usize, layout: Layout) -> bool {
        let Some(table) = HashTable::recognize(start, layout) else { return false };
        let tables = &mut self.tables[..self.table_count];
        let Some(index) = tables.iter().rposition(|&other| other == table) else { return false };
        self.table_count -= 1;
        tables.swap(index, self.table_count);
        self.freed_bucket_count += table.bucket_count as usize;
        true
    }

    /// Returns the tables in order of their addresses.
    pub fn list_tables(&self) -> Vec<HashTable> {
        let mut tables = self.tables[..self.table_count].to_vec();
        tables.sort_unstable();
        tables
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_bytes_follow_the_entries_in_reverse_order() {
        let (start, layout) = (0x10000, Layout::from_size_align(256 * 49 + GROUP_SIZE, GROUP_SIZE).unwrap());
        let mut registry = HashTableRegistry::new();
        registry.record_block(start, layout);
        let (table, end) = (registry.list_tables()[0], start + 256 * 48);
        let control_bytes = [start - 1, start, end - 49, end - 48, end].map(|address| table.find_control_byte(address));
        assert_eq!(control_bytes, [None, Some(end + 255), Some(end + 1), Some(end), None]);
        registry.forget_block(start, layout);
        assert!(registry.list_tables().is_empty());
    }
}
