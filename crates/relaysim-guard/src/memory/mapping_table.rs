//! The anonymous mappings of the code under test, and the stacks of coroutines.

use super::address_space::{MAPPINGS, READ_WRITE, unmap_range};
use super::heaps::with_side_heap;
use super::owners::Owner;
use super::range_set::RangeSet;
use super::swap_file::swap_in;
use std::collections::BTreeMap;
use std::ffi::c_int;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// The largest page size of the supported architectures.
const MAPPING_ALIGNMENT: usize = 64 << 10;
/// An upper bound on the frames and saved registers below the address at which a stack is suspended.
const SWITCH_FRAME_SIZE: usize = 1024;
const MAX_PAGE_SIZE: usize = if cfg!(target_arch = "x86_64") { 4 << 10 } else { MAPPING_ALIGNMENT };

static TABLE: Mutex<MappingTable> = Mutex::new(MappingTable {
    mappings: BTreeMap::new(),
    free_starts: BTreeMap::new(),
    next_address: MAPPINGS.start,
    counted_pages: RangeSet::new(),
    uncounted_dead_bytes: 0,
});

#[derive(Clone, Copy, PartialEq, Eq)]
enum SwapState {
    /// It is entirely readable and writable, and no stack.
    Swappable,
    /// Its pages may be in a file.
    Swapped,
    Unswappable,
}

struct Mapping {
    range: Range<usize>,
    /// The addresses that are reserved from the start of `range` on.
    reserved_size: usize,
    owner: Owner,
    swap_state: SwapState,
}

impl Mapping {
    fn get_pages(&self) -> Range<usize> {
        let page_size = crate::sys::kernel::__getauxval(libc::AT_PAGESZ) as usize;
        self.range.start..self.range.end.next_multiple_of(page_size)
    }

    fn can_swap_out(&self) -> bool {
        self.swap_state == SwapState::Swappable && self.owner.is_dead()
    }
}

/// Call a method that allocates through [`edit_mapping_table`].
pub struct MappingTable {
    /// By start address.
    mappings: BTreeMap<usize, Mapping>,
    /// The start of each unmapped range, by its reserved size.
    free_starts: BTreeMap<usize, Vec<usize>>,
    next_address: usize,
    /// The accessible pages of the code under test. The memory limit applies to them separately from the heap.
    pub counted_pages: RangeSet,
    /// The bytes that have left `counted_pages` because their owners were dead.
    pub uncounted_dead_bytes: usize,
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
    pub fn reserve_range(&mut self, size: usize, protection: c_int, is_stack: bool) -> Option<usize> {
        let owner = if is_stack { Owner::TEST } else { Owner::get_current() };
        let reserved_size = size.checked_next_multiple_of(MAPPING_ALIGNMENT).filter(|&size| size <= MAPPINGS.len())?;
        let start = self.free_starts.get_mut(&reserved_size).and_then(Vec::pop).or_else(|| {
            let end = Some(self.next_address + reserved_size).filter(|&end| end <= MAPPINGS.end)?;
            Some(std::mem::replace(&mut self.next_address, end))
        })?;
        let swap_state =
            if protection == READ_WRITE && !is_stack { SwapState::Swappable } else { SwapState::Unswappable };
        self.mappings.insert(start, Mapping { range: start..start + size, reserved_size, owner, swap_state });
        Some(start)
    }

    /// Records that `range` has been unmapped. The address of each mapping inside it can be used again.
    pub fn release_range(&mut self, range: Range<usize>) {
        for (start, mapping) in self.mappings.extract_if(range.clone(), |_, mapping| mapping.range.end <= range.end) {
            self.free_starts.entry(mapping.reserved_size).or_default().push(start);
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
        if (start + 1..stack.range.end).contains(&kept_start) {
            // SAFETY: the caller guarantees that the range holds no frame, and never will.
            unsafe { unmap_range(start..kept_start) };
        }
    }

    /// Removes the mappings of dead processes from `counted_pages`.
    pub fn stop_counting_dead_mappings(&mut self) {
        let counted_bytes = self.counted_pages.get_address_count();
        for mapping in self.mappings.values().filter(|mapping| mapping.owner.is_dead()) {
            self.counted_pages.set_membership(mapping.range.start..mapping.range.start + mapping.reserved_size, false);
        }
        self.uncounted_dead_bytes += counted_bytes - self.counted_pages.get_address_count();
    }

    /// Returns the bytes of `counted_pages` that each owner has, by its index.
    pub fn list_owner_bytes(&self) -> Vec<usize> {
        let mut owner_bytes = vec![0; Owner::COUNT];
        for mapping in self.mappings.values() {
            let ranges = self.counted_pages.list_ranges(mapping.get_pages());
            owner_bytes[mapping.owner.get_index()] += ranges.map(|range| range.len()).sum::<usize>();
        }
        owner_bytes
    }

    /// Lists the mappings of dead processes that can move to a file.
    pub fn list_swappable_ranges(&self) -> impl Iterator<Item = Range<usize>> {
        self.mappings.values().filter(|mapping| mapping.can_swap_out()).map(Mapping::get_pages)
    }

    /// As [`Self::list_swappable_ranges`], for a caller that may move each of them.
    pub fn mark_swapped_mappings(&mut self) -> impl Iterator<Item = Range<usize>> {
        self.mappings.values_mut().filter(|mapping| mapping.can_swap_out()).map(|mapping| {
            mapping.swap_state = SwapState::Swapped;
            mapping.get_pages()
        })
    }

    /// Makes the mappings that overlap `range` anonymous permanently, before the code under test changes it.
    pub fn prepare_change(&mut self, range: Range<usize>) {
        let mappings = self.mappings.range_mut(..range.end).rev().map(|(_, mapping)| mapping);
        for mapping in mappings.take_while(|mapping| mapping.range.end > range.start) {
            if std::mem::replace(&mut mapping.swap_state, SwapState::Unswappable) == SwapState::Swapped {
                // SAFETY: nothing has changed the mapping since its creation.
                unsafe { swap_in(mapping.get_pages()) };
            }
        }
    }

    /// Returns the bytes of address space that dead processes occupy.
    pub fn measure_dead_bytes(&self) -> usize {
        self.mappings.values().filter(|mapping| mapping.owner.is_dead()).map(|mapping| mapping.reserved_size).sum()
    }
}
