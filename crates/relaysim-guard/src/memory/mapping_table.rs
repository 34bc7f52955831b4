//! The anonymous mappings of the code under test, and the stacks of coroutines.

use super::address_space::{MAPPINGS, unmap_range};
use super::heaps::with_side_heap;
use super::owners::Owner;
use super::range_set::RangeSet;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// The largest page size of the supported architectures.
const MAPPING_ALIGNMENT: usize = 64 << 10;
/// An upper bound on the frames and saved registers below the address at which a stack is suspended.
const SWITCH_FRAME_SIZE: usize = 1024;
/// The addresses that are reserved below a stack, so that its successors fit below the frames of dead processes.
const STACK_PADDING_SIZE: usize = 512 << 10;
const MAX_PAGE_SIZE: usize = if cfg!(target_arch = "x86_64") { 4 << 10 } else { MAPPING_ALIGNMENT };

static TABLE: Mutex<MappingTable> = Mutex::new(MappingTable {
    mappings: BTreeMap::new(),
    free_starts: BTreeMap::new(),
    next_address: MAPPINGS.start,
    counted_pages: RangeSet::new(),
});

struct Mapping {
    range: Range<usize>,
    /// The addresses that are reserved from the start of `range` on.
    reserved_size: usize,
    /// The addresses that are reserved below `range`.
    padding_size: usize,
    owner: Owner,
}

/// Call a method that allocates through [`edit_mapping_table`].
pub struct MappingTable {
    /// By start address.
    mappings: BTreeMap<usize, Mapping>,
    /// The start and padding size of each unmapped range, by its reserved size.
    free_starts: BTreeMap<usize, Vec<(usize, usize)>>,
    next_address: usize,
    /// The accessible pages of the code under test. The memory limit applies to them separately from the heap.
    pub counted_pages: RangeSet,
}

pub fn lock_mapping_table() -> MutexGuard<'static, MappingTable> {
    TABLE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Calls `edit` so that the table is on the side heap.
pub fn edit_mapping_table<T>(edit: impl FnOnce(&mut MappingTable) -> T) -> T {
    with_side_heap(|| edit(&mut lock_mapping_table()))
}

impl MappingTable {
    /// Returns the address for a new mapping, or `None` if the address space is exhausted.
    pub fn reserve_range(&mut self, size: usize, is_stack: bool) -> Option<usize> {
        let (alignment, padding_size, owner) = if is_stack {
            (MAX_PAGE_SIZE, STACK_PADDING_SIZE, Owner::TEST)
        } else {
            (MAPPING_ALIGNMENT, 0, Owner::get_current())
        };
        let reserved_size = size.checked_next_multiple_of(alignment).filter(|&size| size <= MAPPINGS.len())?;
        let (start, padding_size) = self.free_starts.get_mut(&reserved_size).and_then(Vec::pop).or_else(|| {
            let start = self.next_address.next_multiple_of(MAPPING_ALIGNMENT) + padding_size;
            self.next_address = Some(start + reserved_size).filter(|&end| end <= MAPPINGS.end)?;
            Some((start, padding_size))
        })?;
        self.mappings.insert(start, Mapping { range: start..start + size, reserved_size, padding_size, owner });
        Some(start)
    }

    /// Records that `range` has been unmapped. The address of each mapping inside it can be used again.
    pub fn release_range(&mut self, range: Range<usize>) {
        for (start, mapping) in self.mappings.extract_if(range.clone(), |_, mapping| mapping.range.end <= range.end) {
            self.free_starts.entry(mapping.reserved_size).or_default().push((start, mapping.padding_size));
        }
        self.counted_pages.set_membership(range, false);
    }

    /// Whether the `size` bytes at `start` are in one mapping.
    pub fn contains_range(&self, start: usize, size: usize) -> bool {
        let mapping = self.mappings.range(..=start).next_back();
        mapping
            .is_some_and(|(_, mapping)| start.saturating_add(size) <= mapping.range.end.next_multiple_of(MAX_PAGE_SIZE))
    }

    /// Unmaps the stack that ends with `frames`, except for them: a list of the test can link to a pinned value there.
    ///
    /// # Safety
    /// The stack must be suspended at the start of `frames`, and never be resumed.
    pub unsafe fn abandon_stack(&mut self, frames: Range<usize>) {
        let (&start, stack) = self.mappings.range_mut(..frames.end).next_back().expect("a stack is a mapping");
        stack.owner = Owner::get_current();
        let kept_start = (frames.start - SWITCH_FRAME_SIZE) / MAX_PAGE_SIZE * MAX_PAGE_SIZE;
        // If the code under test has switched to a stack of its own, the extent of the frames is unknown.
        if !(start + 1..stack.range.end).contains(&kept_start) {
            return;
        }
        // SAFETY: the caller guarantees that the range holds no frame, and never will.
        unsafe { unmap_range(start..kept_start) };
        let next_start = kept_start - stack.reserved_size;
        if let Some(padding_size) = stack.padding_size.checked_sub(start - next_start) {
            self.free_starts.entry(stack.reserved_size).or_default().push((next_start, padding_size));
            self.mappings.remove(&start);
        }
    }

    /// Removes the mappings of dead processes from `counted_pages`.
    pub fn stop_counting_dead_mappings(&mut self) {
        for mapping in self.mappings.values().filter(|mapping| mapping.owner.is_dead()) {
            self.counted_pages.set_membership(mapping.range.start..mapping.range.start + mapping.reserved_size, false);
        }
    }

    /// Returns the bytes of address space that dead processes occupy.
    pub fn measure_dead_bytes(&self) -> usize {
        self.mappings.values().filter(|mapping| mapping.owner.is_dead()).map(|mapping| mapping.reserved_size).sum()
    }
}
