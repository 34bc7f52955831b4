//! Connects the run heap to `relaysim-prefetch`.

use super::heaps::{borrow_run_heap, with_side_heap};
use relaysim_prefetch::{HashTable, ObjectPrefetcher, ScannedHeap};
use std::ops::Range;
use std::sync::Mutex;

/// A scan takes 1/16 of the heap's size from the side heap.
const MAX_SCANNED_BYTES: usize = 8 << 30;

static OBJECT_PREFETCHER: Mutex<Option<Box<ObjectPrefetcher>>> = Mutex::new(None);

/// Its `visit` callbacks must not allocate or free on the run heap.
struct RunHeap;

// SAFETY: the used range is rounded to cache lines, and the heap is never unmapped.
unsafe impl ScannedHeap for RunHeap {
    fn get_used_range(&self) -> Range<usize> {
        borrow_run_heap(|heap| heap.get_used_range())
    }

    fn visit_small_blocks(&self, visit: &mut dyn FnMut(usize, u8)) {
        borrow_run_heap(|heap| heap.visit_small_blocks(visit));
    }

    fn visit_free_blocks(&self, visit: &mut dyn FnMut(usize)) {
        borrow_run_heap(|heap| heap.list_free_blocks().for_each(visit));
    }

    fn find_large_block_size(&self, address: usize) -> Option<usize> {
        borrow_run_heap(|heap| heap.find_large_block_size(address))
    }

    fn list_hash_tables(&self) -> Vec<HashTable> {
        with_side_heap(|| borrow_run_heap(|heap| heap.hash_tables.list_tables()))
    }
}

/// Returns the addresses that the run heap has mapped.
pub fn get_heap_range() -> Range<usize> {
    borrow_run_heap(|heap| heap.get_mapped_range())
}

/// Returns whether the run heap reports its blocks to `relaysim-prefetch`.
pub fn logs_blocks() -> bool {
    borrow_run_heap(|heap| heap.logs_blocks())
}

/// Estimates the entries that large hash tables have moved by growing.
pub fn count_moved_entries() -> usize {
    borrow_run_heap(|heap| heap.hash_tables.freed_bucket_count)
}

/// Prefetches a part of the short-lived entries of the run's hash tables.
pub fn refresh_table_entries() {
    if !super::dead_pages::is_swapping() {
        borrow_run_heap(|heap| heap.hash_tables.refresh_entries());
    }
}

/// Calls [`relaysim_prefetch::find_first_pointer`] for the run heap.
pub fn find_first_pointer(block: Range<usize>) -> usize {
    relaysim_prefetch::find_first_pointer(&RunHeap, block)
}

/// Calls [`relaysim_prefetch::find_working_sets`] for the run heap. The side heap must be selected.
pub fn find_working_sets(roots: &[Range<usize>], visit: &mut dyn FnMut(&[usize], Range<usize>), report_progress: fn()) {
    #[cfg(target_arch = "x86_64")]
    super::prefetch_hint::count_scanned_bytes(RunHeap.get_used_range().len());
    // A scan would read the pages of dead processes back from their files.
    if RunHeap.get_used_range().len() > MAX_SCANNED_BYTES || super::dead_pages::is_swapping() {
        roots.iter().for_each(|_| visit(&[], 0..0));
    } else if let Ok(mut prefetcher) = OBJECT_PREFETCHER.try_lock() {
        relaysim_prefetch::find_working_sets(
            &RunHeap,
            prefetcher.get_or_insert_default(),
            roots,
            visit,
            report_progress,
        );
    }
}

/// Calls [`ObjectPrefetcher::prefetch_objects`] with the layouts of the last scan.
pub fn prefetch_objects(objects: &[Range<usize>; 3]) {
    if let Ok(Some(prefetcher)) = OBJECT_PREFETCHER.try_lock().as_deref_mut() {
        prefetcher.prefetch_objects(objects);
    }
}
