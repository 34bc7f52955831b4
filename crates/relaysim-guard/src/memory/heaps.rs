//! The two heaps, and which of them serves new allocations.
//!
//! The run heap serves the simulation. The side heap serves everything that may differ between two executions of one
//! seed, such as start-up and trace capture. A block returns to, and grows in, the heap that contains its address.

use super::address_space::{RUN_HEAP, SIDE_HEAP, SIDE_HEAP_RESTART_ADDRESS, is_on_signal_stack};
use super::heap::Heap;
use super::side_stack::with_side_stack;
use crate::sys::signal_flag::clobber_memory;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize};

/// The rest of the side heap is reserved for the report of a failure.
const SIDE_HEAP_END: usize = SIDE_HEAP.end - (64 << 20);

static mut RUN: Heap = Heap::new(RUN_HEAP);
static mut SIDE: Heap = Heap::new(SIDE_HEAP.start..SIDE_HEAP_END);
static SELECTED_HEAP: AtomicPtr<Heap> = AtomicPtr::new(&raw mut SIDE);
static NEEDS_SLOW_PATH: AtomicBool = AtomicBool::new(false);
static MEMORY_LIMIT_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
/// The end of the side heap's mapped range when the current print scope started, or 0 outside one.
static PRINT_START_ADDRESS: AtomicUsize = AtomicUsize::new(0);
/// The side heap's growth in finished print scopes.
static PRINT_GROWTH_BYTES: AtomicUsize = AtomicUsize::new(0);

/// One of the two heaps.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HeapKind {
    /// Serves the simulation.
    Run,
    /// Serves what may differ between two executions of one seed.
    Side,
}

#[inline]
pub fn get_selected_heap() -> HeapKind {
    if SELECTED_HEAP.load(Relaxed) == &raw mut RUN { HeapKind::Run } else { HeapKind::Side }
}

/// Directs new allocations to the heap `kind`.
#[inline]
pub fn select_heap(kind: HeapKind) {
    // The compiler assumes that an allocation reads no visible memory, and could move one across a plain store.
    clobber_memory();
    SELECTED_HEAP.store(if kind == HeapKind::Run { &raw mut RUN } else { &raw mut SIDE }, Relaxed);
    clobber_memory();
}

/// Runs `body` on the side stack, with new allocations directed to the side heap, so that it changes neither the run's
/// addresses nor the contents of its stacks.
#[inline]
pub fn with_side_heap<T>(body: impl FnOnce() -> T) -> T {
    struct RestoreHeap(HeapKind);
    impl Drop for RestoreHeap {
        #[inline]
        fn drop(&mut self) {
            select_heap(self.0);
        }
    }
    let _restore = RestoreHeap(get_selected_heap());
    select_heap(HeapKind::Side);
    with_side_stack(body)
}

/// Whether each allocation must be counted, or can belong to the set-up function of a sharded run.
#[inline(always)]
pub fn needs_slow_path() -> bool {
    NEEDS_SLOW_PATH.load(Relaxed)
}

pub fn set_slow_path(is_needed: bool) {
    // As in `select_heap`, no allocation may move across the store.
    clobber_memory();
    NEEDS_SLOW_PATH.store(is_needed, Relaxed);
    clobber_memory();
}

/// Makes later addresses on the side heap independent of start-up, unless an earlier block is freed.
pub fn restart_side_heap() {
    borrow_side_heap(|heap| heap.restart_at(SIDE_HEAP_RESTART_ADDRESS));
}

pub fn set_memory_limit(limit_bytes: usize) {
    MEMORY_LIMIT_BYTES.store(limit_bytes, Relaxed);
    set_run_heap_capacity(limit_bytes);
}

pub fn set_run_heap_capacity(capacity_bytes: usize) {
    borrow_run_heap(|heap| heap.set_end_address(RUN_HEAP.start + capacity_bytes.min(RUN_HEAP.len())));
}

pub fn get_memory_limit() -> usize {
    MEMORY_LIMIT_BYTES.load(Relaxed)
}

/// Selects the side heap for code under test that runs only to be printed, such as the arguments of a log statement.
/// The side heap's growth in all such scopes must stay within the memory limit.
///
/// Returns false, and does nothing, if the side heap is already selected.
pub fn enter_print_scope() -> bool {
    if get_selected_heap() == HeapKind::Side {
        return false;
    }
    select_heap(HeapKind::Side);
    let remaining_bytes = get_memory_limit().saturating_sub(PRINT_GROWTH_BYTES.load(Relaxed));
    PRINT_START_ADDRESS.store(limit_side_heap_growth(remaining_bytes), Relaxed);
    true
}

/// Reverts a call of [`enter_print_scope`] that returned true.
pub fn exit_print_scope() {
    PRINT_GROWTH_BYTES.fetch_add(limit_side_heap_growth(usize::MAX) - PRINT_START_ADDRESS.swap(0, Relaxed), Relaxed);
    select_heap(HeapKind::Run);
}

/// Returns whether the running code is under test, and not the simulator's own work on the side heap.
pub fn is_memory_counted() -> bool {
    get_selected_heap() == HeapKind::Run || is_in_print_scope()
}

pub fn is_in_print_scope() -> bool {
    PRINT_START_ADDRESS.load(Relaxed) != 0
}

/// Lets the side heap grow into the part that is reserved for the end of the run.
pub fn release_side_heap_reserve() {
    borrow_side_heap(|heap| heap.set_end_address(SIDE_HEAP.end));
}

/// Lets the side heap grow by `growth_bytes`, and returns the end of its mapped range.
fn limit_side_heap_growth(growth_bytes: usize) -> usize {
    borrow_side_heap(|heap| {
        let mapped_end = heap.get_mapped_range().end;
        heap.set_end_address(mapped_end.saturating_add(growth_bytes).min(SIDE_HEAP_END));
        mapped_end
    })
}

#[inline(always)]
pub fn locate_selected_heap() -> *mut Heap {
    SELECTED_HEAP.load(Relaxed)
}

#[inline(always)]
pub fn is_run_heap(heap: *mut Heap) -> bool {
    heap == &raw mut RUN
}

#[inline(always)]
pub fn find_block_heap(block: *mut u8) -> *mut Heap {
    const { assert!(SIDE_HEAP.end <= RUN_HEAP.start) };
    if block.addr() >= RUN_HEAP.start { &raw mut RUN } else { &raw mut SIDE }
}

/// Calls `access`, which must not allocate or free on the run heap, or call this function.
pub fn borrow_run_heap<T>(access: impl FnOnce(&mut Heap) -> T) -> T {
    let heap = &raw mut RUN;
    // SAFETY: one thread executes, and the allocator holds no reference while it calls other code.
    access(unsafe { &mut *heap })
}

/// As [`borrow_run_heap`], for the side heap.
fn borrow_side_heap<T>(access: impl FnOnce(&mut Heap) -> T) -> T {
    let heap = &raw mut SIDE;
    // SAFETY: one thread executes, and no call of the allocator is in progress or will resume.
    access(unsafe { &mut *heap })
}

/// Returns the mapped ranges of the side heap and the run heap.
pub fn list_mapped_ranges() -> [std::ops::Range<usize>; 2] {
    [borrow_side_heap(|heap| heap.get_mapped_range()), borrow_run_heap(|heap| heap.get_mapped_range())]
}

/// The next signal would overwrite suspended frames on its stack, and other tasks must not allocate on the side heap.
pub fn can_suspend_stack() -> bool {
    !is_on_signal_stack() && get_selected_heap() != HeapKind::Side
}
