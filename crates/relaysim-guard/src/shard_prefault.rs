//! Makes the shards fault in the next pages of their heaps at the same time. It affects only speed.
//!
//! Clearing a huge page takes up to several milliseconds in a virtual machine, in which all other shards run out of work.
//! So a shard that is about to need one asks all to fill their reserves. journal/shard-pauses.md has the measurements.

use crate::memory::heaps::borrow_run_heap;
use crate::memory::live_bytes::is_counting;
use crate::shard_phases::TABLE_ADDRESS;
use crate::sys::kernel::call_kernel;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const HUGE_PAGE_SIZE: usize = 2 << 20;
/// A smaller heap is unlikely to need another huge page.
const MIN_HEAP_SIZE: usize = 4 << 20;
/// A shard with fewer populated bytes after the used part of its heap makes a request.
const MIN_RESERVE_SIZE: usize = 512 << 10;
const FULL_RESERVE_SIZE: usize = 3 << 20;
/// The shared word that each request changes. It has two cache lines to itself.
pub(crate) const REQUEST_ADDRESS: usize = TABLE_ADDRESS - 128;

static SERVED_REQUEST: AtomicUsize = AtomicUsize::new(0);
static POPULATED_END: AtomicUsize = AtomicUsize::new(0);

/// In a shard: fills the reserve if it is low, or if that of another shard is. Call it on the side stack.
pub fn prefault_heap() {
    let (used, mapped_end) = borrow_run_heap(|heap| (heap.get_used_range(), heap.get_mapped_range().end));
    if used.len() < MIN_HEAP_SIZE || is_counting() {
        return;
    }
    let (word, start) = (REQUEST_ADDRESS as *mut usize, POPULATED_END.load(Relaxed));
    // SAFETY: `fork_shards` has mapped the word. Two concurrent requests may count as one.
    let mut request = unsafe { word.read_volatile() };
    if request == SERVED_REQUEST.load(Relaxed) {
        if start >= mapped_end.min(used.end + MIN_RESERVE_SIZE) {
            return;
        }
        request += 1;
        // SAFETY: as above.
        unsafe { word.write_volatile(request) };
    }
    let start = start.max(used.end.next_multiple_of(HUGE_PAGE_SIZE));
    let end = mapped_end.min((used.end + FULL_RESERVE_SIZE).next_multiple_of(HUGE_PAGE_SIZE));
    if start < end {
        // SAFETY: `MADV_POPULATE_WRITE` does not change the contents of memory. A refusal costs only speed.
        let _ = unsafe { call_kernel(libc::SYS_madvise, [start, end - start, libc::MADV_POPULATE_WRITE as usize]) };
    }
    POPULATED_END.store(end, Relaxed);
    SERVED_REQUEST.store(request, Relaxed);
}
