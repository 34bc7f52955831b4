//! The bytes of the run heap that live processes own, to which the memory limit applies.
//!
//! They cannot exceed the limit while the whole heap is within it, so counting starts only when the heap outgrows it.

use super::heap::Heap;
use super::owners::Owner;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

static IS_COUNTING: AtomicBool = AtomicBool::new(false);
static TOTAL_BYTES: AtomicUsize = AtomicUsize::new(0);
/// The part of each owner. That of a dead one is 0.
static OWNER_BYTES: [AtomicUsize; Owner::COUNT] = [const { AtomicUsize::new(0) }; _];
/// The greatest value of `OWNER_BYTES` since [`take_peak_bytes`].
static PEAK_BYTES: [AtomicUsize; Owner::COUNT] = [const { AtomicUsize::new(0) }; _];

#[inline(always)]
pub fn is_counting() -> bool {
    IS_COUNTING.load(Relaxed)
}

/// Counts the present blocks. The caller must report every later allocation and deallocation.
pub fn start_counting(heap: &mut Heap, report_progress: fn()) {
    IS_COUNTING.store(true, Relaxed);
    super::heaps::set_slow_path(true);
    heap.mark_free_blocks(report_progress);
    for (range, owner) in heap.list_blocks_without_dead_chunks().inspect(|_| report_progress()) {
        if owner != Owner::FREE && owner != Owner::CHUNK {
            add_block((owner, range.len()));
        }
    }
}

pub fn get_total() -> usize {
    TOTAL_BYTES.load(Relaxed)
}

/// Returns the bytes of each owner, by its index.
pub fn list_owner_bytes() -> Vec<usize> {
    OWNER_BYTES.iter().map(|bytes| bytes.load(Relaxed)).collect()
}

pub fn take_peak_bytes(owner: Owner) -> usize {
    PEAK_BYTES[owner.get_index()].swap(OWNER_BYTES[owner.get_index()].load(Relaxed), Relaxed)
}

pub fn add_block((owner, size): (Owner, usize)) {
    if !owner.is_dead() {
        let owner_bytes = OWNER_BYTES[owner.get_index()].fetch_add(size, Relaxed) + size;
        PEAK_BYTES[owner.get_index()].fetch_max(owner_bytes, Relaxed);
        TOTAL_BYTES.fetch_add(size, Relaxed);
    }
}

pub fn remove_block((owner, size): (Owner, usize)) {
    let owner_bytes = &OWNER_BYTES[owner.get_index()];
    let counted_size = size.min(owner_bytes.load(Relaxed));
    owner_bytes.fetch_sub(counted_size, Relaxed);
    TOTAL_BYTES.fetch_sub(counted_size, Relaxed);
}

pub fn remove_owner(owner: Owner) {
    remove_block((owner, usize::MAX));
}
