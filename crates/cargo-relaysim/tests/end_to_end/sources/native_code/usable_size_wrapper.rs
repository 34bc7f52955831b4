// A counting allocator that asks its inner allocator for the size of each block.

use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tikv_jemallocator::{Jemalloc, usable_size};

struct Counter(AtomicUsize);

unsafe impl GlobalAlloc for Counter {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block = unsafe { Jemalloc.alloc(layout) };
        self.0.fetch_add(unsafe { usable_size(block) }, Relaxed);
        block
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        self.0.fetch_sub(unsafe { usable_size(block) }, Relaxed);
        unsafe { Jemalloc.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counter = Counter(AtomicUsize::new(0));

fn get_live_bytes() -> usize {
    ALLOCATOR.0.load(Relaxed)
}
