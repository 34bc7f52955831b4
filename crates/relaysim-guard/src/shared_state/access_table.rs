//! The first read and the first write of each region by each shard, in memory that all shards map.
//!
//! Each entry has one writer and is written once, so the entries up to a tick that all shards have completed do not depend
//! on timing. The build lowers atomic operations, so accesses are volatile.

use super::regions::Access;
use crate::memory::address_space::{ACCESS_TABLE, map_shared_range};
use crate::sys::stdio::abandon_attempt;
use relaysim_format::{HostId, MemoryAccess};

#[derive(Clone, Copy)]
#[repr(C)]
struct Entry {
    /// The tick plus one, or 0 without an access.
    next_tick: u64,
    host: HostId,
}

/// The first access of either kind, and the first write.
type EntryPair = [Entry; 2];

/// As `Entry::next_tick`, for some conflict. It precedes the entries.
const CONFLICT_NEXT_TICK: *mut u64 = ACCESS_TABLE.start as *mut u64;
const ENTRIES_OFFSET: usize = 64;

pub(super) struct AccessTable {
    region_count: usize,
    shard_count: usize,
}

impl AccessTable {
    pub fn new(region_count: usize, shard_count: usize) -> Self {
        let size = ENTRIES_OFFSET + region_count * shard_count * size_of::<EntryPair>();
        assert!(size <= ACCESS_TABLE.len(), "{region_count} regions of {shard_count} shards exceed the access table");
        map_shared_range(ACCESS_TABLE.start..ACCESS_TABLE.start + size)
            .unwrap_or_else(|error| abandon_attempt("map the table of shared state", &error));
        Self { region_count, shard_count }
    }

    fn locate_entry(&self, region_index: usize, shard_index: usize, access: Access) -> *mut Entry {
        assert!(region_index < self.region_count && shard_index < self.shard_count);
        let pairs = (ACCESS_TABLE.start + ENTRIES_OFFSET) as *mut EntryPair;
        let pair = pairs.wrapping_add(region_index * self.shard_count + shard_index);
        pair.cast::<Entry>().wrapping_add(usize::from(access == Access::Write))
    }

    fn read_entry(&self, region_index: usize, shard_index: usize, access: Access) -> Option<MemoryAccess> {
        let entry = self.locate_entry(region_index, shard_index, access);
        // SAFETY: the entry is mapped, and each field is written in one access.
        unsafe {
            let tick = (&raw const (*entry).next_tick).read_volatile().checked_sub(1)?;
            Some(MemoryAccess { tick, host: (&raw const (*entry).host).read_volatile() })
        }
    }

    /// Records `access` unless the shard has made one of that kind, and returns the strongest that it has made.
    pub fn record_access(
        &self,
        region_index: usize,
        shard_index: usize,
        access: Access,
        context: MemoryAccess,
    ) -> Access {
        for kind in [Access::Read, Access::Write].into_iter().filter(|&kind| kind <= access) {
            if self.read_entry(region_index, shard_index, kind).is_none() {
                let entry = self.locate_entry(region_index, shard_index, kind);
                // SAFETY: the entry is mapped, and only this shard writes it.
                unsafe {
                    (&raw mut (*entry).host).write_volatile(context.host);
                    (&raw mut (*entry).next_tick).write_volatile(context.tick.saturating_add(1));
                }
            }
        }
        if let Some((tick, _)) = self.find_region_conflict(region_index)
            && self.get_conflict_tick().is_none_or(|known_tick| tick < known_tick)
        {
            // SAFETY: the word is mapped. After a race it has the tick of either conflict.
            unsafe { CONFLICT_NEXT_TICK.write_volatile(tick + 1) };
        }
        if self.read_entry(region_index, shard_index, Access::Write).is_some() { Access::Write } else { access }
    }

    pub fn get_conflict_tick(&self) -> Option<u64> {
        // SAFETY: `new` has mapped the word.
        unsafe { CONFLICT_NEXT_TICK.read_volatile() }.checked_sub(1)
    }

    /// Returns the least tick by which one shard has written the region and another has used it, with those accesses.
    fn find_region_conflict(&self, region_index: usize) -> Option<(u64, [MemoryAccess; 2])> {
        let list_accesses = |access| {
            (0..self.shard_count).filter_map(move |shard| Some((shard, self.read_entry(region_index, shard, access)?)))
        };
        let pairs = list_accesses(Access::Write).flat_map(|(writer, write)| {
            let others = list_accesses(Access::Read).filter(move |&(shard, _)| shard != writer);
            others.map(move |(_, other)| (write.tick.max(other.tick), [write, other]))
        });
        pairs.min_by_key(|&(tick, _)| tick)
    }

    /// Returns the region and the accesses of the earliest conflict up to `end_tick`.
    pub fn find_first_conflict(&self, end_tick: u64) -> Option<(usize, [MemoryAccess; 2])> {
        let conflicts = (0..self.region_count).filter_map(|index| Some((index, self.find_region_conflict(index)?)));
        let (index, (tick, accesses)) = conflicts.min_by_key(|&(_, (tick, _))| tick)?;
        (tick <= end_tick).then_some((index, accesses))
    }
}
