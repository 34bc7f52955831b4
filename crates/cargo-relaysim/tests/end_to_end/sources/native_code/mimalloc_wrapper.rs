//! A counting allocator whose inner allocator is not `System`.

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

struct Counter(AtomicUsize);

unsafe impl GlobalAlloc for Counter {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        self.0.fetch_add(layout.size(), Relaxed);
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        self.0.fetch_sub(layout.size(), Relaxed);
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counter = Counter(AtomicUsize::new(0));

#[relaysim::test]
fn leak_is_counted(sim: &mut relaysim::Sim) {
    sim.add_client("client", async {
        let start_bytes = ALLOCATOR.0.load(Relaxed);
        drop(std::hint::black_box(vec![0_u8; 500]));
        std::hint::black_box(vec![0_u8; 1000].leak());
        assert_eq!(ALLOCATOR.0.load(Relaxed) - start_bytes, 1000);
        std::io::Result::Ok(())
    });
}
