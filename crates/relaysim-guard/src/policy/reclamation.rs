//! The memory that dead processes have leaked (journal/bug-dead-memory-scan.md).
//!
//! It stops counting towards the memory limit, but stays allocated: nothing tells exactly whether the test still uses it.
//! Its pages can move to files.

use crate::isolation;
use crate::memory::address_space::{LARGE_STATICS, MAPPINGS, RUN_HEAP, SMALL_STATICS};
use crate::memory::dead_pages::swap_out_dead_pages;
use crate::memory::heaps::borrow_run_heap;
use crate::memory::mapping_table::edit_mapping_table;
use crate::memory::owners::Owner;
use crate::memory::{limited_processes, live_bytes};
use relaysim_format::ProcessMemory;
use std::collections::BTreeSet;
use std::ops::Range;

/// The [`ProcessMemory`] of a guarded run.
pub struct MemoryReclaimer;

impl ProcessMemory for MemoryReclaimer {
    fn start_process(&self, process_index: u32) {
        Owner::from_process_index(process_index).add_live_processes(1);
        swap_out_dead_pages(crate::state::report_progress);
    }

    fn select_process(&self, process_index: u32) {
        Owner::from_process_index(process_index).make_current();
    }

    fn end_process(&self, process_index: u32) {
        let owner = Owner::from_process_index(process_index);
        owner.add_live_processes(-1);
        if owner.is_dead() {
            live_bytes::remove_owner(owner);
            limited_processes::remove_owner(owner);
            super::c_generators::remove_owner(owner);
        }
    }

    fn take_peak_bytes(&self, process_index: u32) -> usize {
        super::allocation::start_counting();
        live_bytes::take_peak_bytes(Owner::from_process_index(process_index))
    }

    fn get_final_bytes(&self, process_index: Option<u32>) -> Option<usize> {
        super::allocation::get_final_bytes(process_index.map_or(Owner::SIMULATOR, Owner::from_process_index))
    }

    fn find_foreign_use(&self, uses: &BTreeSet<(usize, u32)>) -> Option<(usize, u32)> {
        let find_use = |(range, owner): (Range<usize>, Owner)| {
            let mut block_uses = uses.range((range.start, 0)..(range.end, 0)).copied();
            block_uses.find(|&(_, process_index)| Owner::from_process_index(process_index) != owner)
        };
        // The key of a futex in an isolated static is outside these ranges.
        let statics = isolation::get_paged_ranges().iter().map(|range| (range.clone(), Owner::TEST));
        borrow_run_heap(|heap| {
            statics
                .chain(heap.list_blocks().filter(|(_, owner)| ![Owner::CHUNK, Owner::SIMULATOR].contains(owner)))
                .find_map(find_use)
        })
    }

    fn is_own_address(&self, address: usize) -> bool {
        if RUN_HEAP.contains(&address) {
            let owner = borrow_run_heap(|heap| heap.find_owner(address));
            return owner == Some(Owner::get_current()) || owner == Some(Owner::SIMULATOR);
        }
        [MAPPINGS, SMALL_STATICS, LARGE_STATICS].iter().any(|range| range.contains(&address))
            || isolation::get_futex_key(address) != address
    }

    fn abandon_stack(&self, frames: Range<usize>) {
        // SAFETY: the core never resumes the stack.
        edit_mapping_table(|table| unsafe { table.abandon_stack(frames) });
    }
}
