//! Finds memory that hosts of different shards share (journal/shared-state-detection.md).
//!
//! Each shard has its own copy of all memory, so such hosts would silently miss each other's writes. They can reach common
//! memory only through what exists at the fork: the blocks and mappings of the set-up function and of constructors, and
//! shared statics. Each of those is a region with its own pages, which trap a shard's first read and first write.
//!
//! A run with one shard never enables this module.

mod access_table;
mod allocation_sites;
mod regions;
pub(crate) mod set_up_heap;

use crate::isolation;
use crate::memory::address_space::READ_WRITE;
use crate::memory::heaps::{is_in_print_scope, with_side_heap};
use crate::state;
use access_table::AccessTable;
use regions::{Access, Origin, Region, RegionSet};
use relaysim_format::{MemoryAccess, SharedStateDetection, StateConflict};
use std::ops::Range;

pub use set_up_heap::enable_tracking as enable_shared_state_detection;

struct Detector {
    regions: RegionSet,
    table: AccessTable,
    /// The index of this process's shard, and the source of its tick and host. The supervisor has none.
    shard: Option<(usize, fn() -> MemoryAccess)>,
    /// The regions that the running log statement has opened, with their earlier access.
    printed_regions: Vec<(usize, Access)>,
}

static mut DETECTOR: Option<Detector> = None;

/// Returns `None` before the fork. `operation` must not use a region or run code under test.
fn with_detector<T>(operation: impl FnOnce(&mut Detector) -> T) -> Option<T> {
    let pointer = &raw mut DETECTOR;
    // SAFETY: one thread executes, and `operation` causes no fault, so this is the only reference.
    unsafe { (*pointer).as_mut() }.map(operation)
}

impl Detector {
    fn permit_access(&mut self, index: usize, mut access: Access) {
        // Only a replay evaluates most log statements, so they must not change the result.
        if is_in_print_scope() {
            with_side_heap(|| self.printed_regions.push((index, self.regions[index].access)));
        } else if let Some((shard_index, get_access)) = self.shard
            && state::get_active_hooks().is_some()
            && self.regions[index].origin != Origin::ReferenceCount
        {
            access = self.table.record_access(index, shard_index, access, get_access());
        }
        self.regions.set_access(index, access);
    }
}

/// Returns whether the fault at `address` was the first use of a region, after which the code can resume.
///
/// A write faults twice, because not every platform tells it from a read.
pub(crate) fn handle_fault(address: usize) -> bool {
    let handle_fault = |detector: &mut Detector| {
        let index = detector.regions.find_overlapping(address..address.saturating_add(1)).next()?;
        detector.permit_access(index, detector.regions[index].get_next_access()?);
        Some(())
    };
    with_detector(handle_fault).flatten().is_some()
}

/// Precedes an `mprotect`, `munmap` or `madvise` of the code under test, which counts as a write.
pub(crate) fn prepare_mapping_change(range: Range<usize>) {
    with_detector(|detector| {
        for index in detector.regions.find_overlapping(range) {
            detector.permit_access(index, Access::Write);
            detector.regions.release_region(index);
        }
    });
}

/// Restores the protections that a log statement has changed.
pub(crate) fn close_printed_regions() {
    with_detector(|Detector { regions, printed_regions, .. }| {
        printed_regions.drain(..).rev().for_each(|(index, access)| regions.set_access(index, access));
    });
}

fn list_regions() -> Result<Vec<Region>, String> {
    let mut regions = set_up_heap::list_regions()?;
    for (symbol, pages) in isolation::list_declared_shared_statics() {
        let pages = pages.ok_or_else(|| {
            format!(
                "hosts share the variable {}, which has no pages of its own, so --shards cannot watch it; \
                 call sim.isolate_statics for it, or run without --shards",
                symbol.name
            )
        })?;
        regions.push(Region::new(pages, READ_WRITE, Origin::Static(&symbol.name)));
    }
    Ok(regions)
}

/// The [`SharedStateDetection`] of a run for which [`enable_shared_state_detection`] has been called.
pub struct SharedStateDetector;

impl SharedStateDetection for SharedStateDetector {
    fn set_tracking(&self, is_tracking: bool) -> bool {
        set_up_heap::set_tracking(is_tracking)
    }

    fn find_reference_counts(&self, clone_constants: &mut dyn FnMut(), drop_clones: &mut dyn FnMut()) {
        set_up_heap::find_reference_counts(clone_constants, drop_clones);
    }

    fn prepare_shards(&self, shard_count: u32) -> Result<(), String> {
        with_side_heap(|| {
            let regions = RegionSet::new(list_regions()?);
            let table = AccessTable::new(regions.len(), shard_count as usize);
            // SAFETY: one thread executes, and it holds no reference to the detector.
            unsafe { DETECTOR = Some(Detector { regions, table, shard: None, printed_regions: Vec::new() }) };
            Ok(())
        })
    }

    fn enter_shard(&self, shard_index: u32, get_access: fn() -> MemoryAccess) {
        let enter_shard = |detector: &mut Detector| {
            detector.shard = Some((shard_index as usize, get_access));
            detector.regions.close_all();
        };
        with_detector(enter_shard).expect("prepare_shards precedes enter_shard");
    }

    fn get_conflict_tick(&self) -> Option<u64> {
        with_detector(|detector| detector.table.get_conflict_tick())?
    }

    fn find_conflict(&self, end_tick: u64) -> Option<StateConflict> {
        let (origin, [write, other_access]) = with_detector(|Detector { regions, table, .. }| {
            let (index, accesses) = table.find_first_conflict(end_tick)?;
            Some((regions[index].origin, accesses))
        })??;
        let (variable, size, backtrace, is_constant) = match origin {
            Origin::Static(name) => (Some(name), 0, Vec::new(), false),
            Origin::Block { size, site, is_constant } => (None, size, set_up_heap::get_backtrace(site), is_constant),
            Origin::ReferenceCount => unreachable!("no access to a reference count is recorded"),
        };
        Some(StateConflict { write, other_access, variable, size, backtrace, is_constant })
    }
}
