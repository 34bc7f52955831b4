//! Gives each program only those entries of a `linkme` slice that its own binary would have.

use super::with_state;
use relaysim_format::{ProcessSlot, ProgramSlice, StaticTable};
use std::alloc::{Layout, alloc};
use std::collections::BTreeMap;

/// A start address and a size in bytes.
type Extent = [usize; 2];

pub(super) struct ProgramSlices {
    /// By the address of a program's entry point, and the extent of all entries.
    extents: BTreeMap<(usize, Extent), Extent>,
    /// The entry point of each process that runs a program, by its slot.
    entry_addresses: BTreeMap<u32, Option<usize>>,
}

impl ProgramSlices {
    /// Call it on the side heap.
    pub fn new(table: &StaticTable) -> Self {
        if let Some(address) = table.slice_selector_address.filter(|_| !table.program_slices.is_empty()) {
            // SAFETY: the build has added a variable of this type to linkme.
            unsafe { (address as *mut Option<fn(Extent) -> Extent>).write_volatile(Some(select_entries)) };
        }
        let get_key = |slice: &ProgramSlice| (slice.entry_address, [slice.section.start, slice.section.len()]);
        let extents = table.program_slices.iter().map(|slice| (get_key(slice), join_parts(slice))).collect();
        Self { extents, entry_addresses: BTreeMap::new() }
    }

    pub fn set_program(&mut self, process: ProcessSlot, entry_address: Option<usize>) {
        if !self.extents.is_empty() {
            self.entry_addresses.insert(process.0, entry_address);
        }
    }
}

fn join_parts(ProgramSlice { section, parts, .. }: &ProgramSlice) -> Extent {
    let size = parts.iter().map(ExactSizeIterator::len).sum();
    if parts.len() < 2 {
        return [parts.first().unwrap_or(section).start, size];
    }
    let alignment = 1 << section.start.trailing_zeros().min(12);
    // SAFETY: the size is not zero, the guard's allocator never returns null, and each part is readable.
    unsafe {
        let copy = alloc(Layout::from_size_align_unchecked(size, alignment));
        parts.iter().fold(copy, |cursor, part| {
            cursor.copy_from_nonoverlapping(part.start as *const u8, part.len());
            cursor.add(part.len())
        });
        [copy.expose_provenance(), size]
    }
}

fn select_entries(extent: Extent) -> Extent {
    let selection = with_state(|state| {
        let entry_address = (*state.slices.entry_addresses.get(&state.pager.current.0)?)?;
        state.slices.extents.get(&(entry_address, extent)).copied()
    });
    selection.flatten().unwrap_or(extent)
}
