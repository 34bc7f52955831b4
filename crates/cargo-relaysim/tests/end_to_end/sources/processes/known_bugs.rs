//! Each name states the verdict of real processes, which the simulator does not reach.

use crate::{SECOND, add_awaited_server, add_checking_client};
use relaysim::Sim;
use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

struct CountingAllocator(AtomicUsize);

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator(AtomicUsize::new(0));

unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        self.0.fetch_add(1, SeqCst);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

#[relaysim::test]
fn counting_allocator_counts(sim: &mut Sim) {
    add_awaited_server(sim, || {
        let initial_count = ALLOCATOR.0.load(SeqCst);
        std::hint::black_box(Box::new(0));
        assert!(ALLOCATOR.0.load(SeqCst) > initial_count, "nothing was counted");
    });
}

#[relaysim::test]
fn parking_lot_lock_is_shared_by_two_processes(sim: &mut Sim) {
    let lock = std::sync::Arc::new(parking_lot::Mutex::new(()));
    sim.virtualize_std();
    for (name, lock) in [("first", lock.clone()), ("second", lock)] {
        sim.add_client(name, async move { Ok::<_, ()>(drop((lock.lock(), std::thread::sleep(SECOND)))) });
    }
}

#[relaysim::test]
fn exit_handler_of_c_runs(sim: &mut Sim) {
    unsafe extern "C" {
        safe fn atexit(handler: extern "C" fn()) -> i32;
    }
    extern "C" fn create_file() {
        std::fs::write("exited", "").unwrap();
    }
    crate::add_server(sim, || _ = atexit(create_file));
    add_checking_client(sim, || assert!(relaysim::with_host("server", || std::fs::exists("exited")).unwrap(), "no handler ran"));
}
