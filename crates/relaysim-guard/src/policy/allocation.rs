//! The global allocator, and what it does when a heap is full.

use crate::failure::fail_run;
use crate::memory::address_space::RUN_HEAP;
use crate::memory::heap::Heap;
use crate::memory::heaps::{
    HeapKind, borrow_run_heap, find_block_heap, get_memory_limit, get_selected_heap, is_memory_counted, is_run_heap,
    locate_selected_heap, needs_slow_path, set_run_heap_capacity, with_side_heap,
};
use crate::memory::owners::Owner;
use crate::memory::{limited_processes, live_bytes};
use crate::shared_state::set_up_heap;
use crate::state;
use relaysim_format::{Failure, FailureKind};
use std::alloc::{GlobalAlloc, Layout};
use std::ptr::NonNull;
use std::sync::OnceLock;

/// The bytes of each owner, by its index, when the limit was exceeded.
static FINAL_OWNER_BYTES: OnceLock<Vec<usize>> = OnceLock::new();

/// Returns the bytes that `owner` had or requested, if the run has ended at the memory limit.
pub(super) fn get_final_bytes(owner: Owner) -> Option<usize> {
    FINAL_OWNER_BYTES.get().map(|owner_bytes| owner_bytes[owner.get_index()])
}

/// As [`fail_allocation`], if `list_owner_bytes` tells whose memory has filled the limit. It lacks `uncounted_size` bytes
/// of the request.
#[cold]
pub fn fail_accumulation(size: usize, uncounted_size: usize, list_owner_bytes: fn() -> Vec<usize>) -> ! {
    let requester = Owner::get_allocating();
    with_side_heap(|| {
        let mut owner_bytes = list_owner_bytes();
        owner_bytes[requester.get_index()] += uncounted_size;
        _ = FINAL_OWNER_BYTES.set(owner_bytes);
    });
    fail_allocation(size)
}

/// Ends the run because a request for `size` bytes exceeds the memory limit.
#[cold]
#[inline(never)]
pub fn fail_allocation(size: usize) -> ! {
    fail_run(|| {
        let limit_mib = get_memory_limit() >> 20;
        let message = format!("an allocation of {size} bytes exceeded the memory limit of {limit_mib} MiB");
        Failure::new(FailureKind::MemoryLimit, message)
            .with_help("look for a queue or map that grows without bound, or raise the memory limit")
    })
}

fn fail_side_allocation(size: usize) -> ! {
    if is_memory_counted() {
        fail_allocation(size);
    }
    fail_run(|| {
        let message = "the copies of statics, the hosts' files and the simulator's other state exceeded about 3 GiB";
        Failure::new(FailureKind::Unsupported, message).with_help("move large statics to the heap, or add fewer hosts")
    })
}

/// Ends the run because the `contents` that dead processes have left fill an address range of `range_size` bytes.
#[cold]
pub fn fail_for_dead_memory(contents: &str, range_size: usize) -> ! {
    fail_run(|| {
        let message =
            format!("the {contents} of dead processes fill {} GiB of address space", range_size.div_ceil(1 << 30));
        Failure::new(FailureKind::Unsupported, message)
            .with_help("restart hosts less often in one run, or keep less memory in statics, leaks and blocked calls")
    })
}

/// Calls `allocate`, which replaces `old_block` by a block with `layout`, with permission to grow within the memory limit.
///
/// # Safety
/// No reference to `heap` may exist, and `old_block` must be live in it.
#[cold]
#[inline(never)]
unsafe fn retry_allocation(
    heap: *mut Heap,
    old_block: Option<(*mut u8, Layout)>,
    layout: Layout,
    allocate: &dyn Fn(&mut Heap) -> Option<NonNull<u8>>,
) -> *mut u8 {
    // SAFETY: the reference ends before the heap is borrowed again.
    let try_allocate = || unsafe { (*heap).with_growth(allocate) }.map(NonNull::as_ptr);
    if !is_run_heap(heap) {
        return try_allocate().unwrap_or_else(|| fail_side_allocation(layout.size()));
    }
    if old_block.is_none() && set_up_heap::is_tracked_caller() {
        return allocate_set_up_block(layout);
    }
    if !live_bytes::is_counting() {
        if let Some(block) = try_allocate() {
            return block;
        }
        start_counting();
    }
    let is_limited = is_limited_caller();
    let added_bytes = layout.size().saturating_sub(old_block.map_or(0, |(_, layout)| layout.size()));
    if is_limited && added_bytes > 0 && !limited_processes::request_block(Owner::get_current(), added_bytes) {
        return std::ptr::null_mut();
    }
    if let Some((block, layout)) = old_block {
        // SAFETY: the caller guarantees the block.
        unsafe { stop_counting_block(block, layout) };
    }
    let limit_bytes = get_memory_limit().min(RUN_HEAP.len());
    // A request that could never succeed is a bug at its own line.
    if added_bytes > limit_bytes {
        fail_allocation(layout.size());
    }
    if live_bytes::get_total() + layout.size() > limit_bytes {
        fail_accumulation(layout.size(), layout.size(), live_bytes::list_owner_bytes);
    }
    let block = try_allocate().unwrap_or_else(|| fail_for_dead_memory("heap blocks", RUN_HEAP.len()));
    // SAFETY: the block has just been allocated with `layout`.
    let (owner, size) = unsafe { Heap::describe_block(block.addr(), layout) };
    live_bytes::add_block((owner, size));
    if is_limited && owner == Owner::get_current() {
        limited_processes::add_range(owner, block.addr()..block.addr() + layout.size());
    }
    block
}

fn allocate_set_up_block(layout: Layout) -> *mut u8 {
    if set_up_heap::get_live_bytes() + layout.size() > get_memory_limit() {
        fail_allocation(layout.size());
    }
    set_up_heap::allocate_block(layout)
}

/// Precedes an abort. Ends the run if the limit of the current process has refused its latest allocation.
pub fn report_refused_allocation() {
    if let Some(size) = limited_processes::get_refused_size(Owner::get_current()) {
        fail_run(|| {
            let message = format!("a request for {size} more bytes exceeded RLIMIT_AS or RLIMIT_DATA");
            Failure::new(FailureKind::MemoryLimit, message)
                .with_help("look for a leak, or raise the limit that the process passes to setrlimit")
        });
    }
}

/// Whether the caller is a task of a process with a limit. Linux does not count the simulator's socket buffers and tables.
pub fn is_limited_caller() -> bool {
    get_selected_heap() == HeapKind::Run
        && limited_processes::has_limit(Owner::get_current())
        && !super::program_allocator::is_table_borrowed()
        && state::get_active_hooks().is_some_and(|hooks| !(hooks.is_simulator_busy)() && (hooks.can_wait_on_futex)())
}

/// # Safety
/// `block` must be live in the run heap with `layout`.
unsafe fn stop_counting_block(block: *mut u8, layout: Layout) {
    // SAFETY: the caller guarantees the block.
    let (owner, size) = unsafe { Heap::describe_block(block.addr(), layout) };
    live_bytes::remove_block((owner, size));
    limited_processes::remove_range(owner, block.addr()..block.addr() + layout.size());
}

/// A second call has no effect.
pub(super) fn start_counting() {
    if !live_bytes::is_counting() {
        borrow_run_heap(|heap| live_bytes::start_counting(heap, state::report_progress));
        set_run_heap_capacity(usize::MAX);
    }
}

/// Limits the memory that the current process requests from now on to `limit_bytes`.
pub fn limit_process_heap(limit_bytes: usize) {
    if limit_bytes < get_memory_limit() || limited_processes::has_limit(Owner::get_current()) {
        limited_processes::set_limit(Owner::get_current(), limit_bytes);
        start_counting();
    }
}

/// # Safety
/// As for [`retry_allocation`].
#[inline(always)]
unsafe fn allocate_or_retry(
    heap: *mut Heap,
    old_block: Option<(*mut u8, Layout)>,
    layout: Layout,
    allocate: impl Fn(&mut Heap) -> Option<NonNull<u8>>,
) -> *mut u8 {
    // SAFETY: the caller guarantees that the reference is the only one, and it ends before the retry.
    unsafe {
        let block = if needs_slow_path() { None } else { allocate(&mut *heap) };
        block.map_or_else(move || retry_allocation(heap, old_block, layout, &allocate), NonNull::as_ptr)
    }
}

/// Serves `alloc` if no free list can, or if the block must be counted.
#[inline(never)]
unsafe fn allocate_new_block(layout: Layout) -> *mut u8 {
    // SAFETY: the caller guarantees that the size is not zero.
    unsafe { allocate_or_retry(locate_selected_heap(), None, layout, move |heap| heap.allocate(layout)) }
}

/// Serves the rare cases of `dealloc`, so that the inlined code has the run heap's address as a constant.
#[cold]
#[inline(never)]
unsafe fn free_side_or_counted_block(heap: *mut Heap, block: *mut u8, layout: Layout) {
    // SAFETY: the caller guarantees that `block` is live in `heap` with `layout`.
    unsafe {
        if set_up_heap::contains_address(block.addr()) {
            return set_up_heap::free_block(block.addr());
        }
        if is_run_heap(heap) && live_bytes::is_counting() {
            stop_counting_block(block, layout);
        }
        (*heap).deallocate(NonNull::new_unchecked(block), layout);
    }
}

/// Serves `realloc` for a block of the set-up heap.
#[cold]
#[inline(never)]
unsafe fn move_set_up_block(block: *mut u8, layout: Layout, new_layout: Layout) -> *mut u8 {
    // SAFETY: the caller guarantees `new_layout`, and that `block` is live with `layout`.
    unsafe {
        let new_block = allocate_new_block(new_layout);
        if !new_block.is_null() {
            new_block.copy_from_nonoverlapping(block, layout.size().min(new_layout.size()));
            set_up_heap::free_block(block.addr());
        }
        new_block
    }
}

/// Returns null only beyond a limit that the process has set itself. Any other allocation that does not fit ends the run.
pub struct Allocator;

// SAFETY: `Heap` returns disjoint blocks that fit their layouts. The crate's single-thread invariant makes each
// reference to a heap exclusive. Only the watchdog can interrupt the allocator, and it then never returns.
unsafe impl GlobalAlloc for Allocator {
    #[inline(always)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller guarantees that the size is not zero.
        unsafe {
            let block = if needs_slow_path() { None } else { (*locate_selected_heap()).pop_free_block(layout) };
            let Some(block) = block else {
                std::hint::cold_path();
                return allocate_new_block(layout);
            };
            block.as_ptr()
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller guarantees that the size is not zero.
        unsafe { allocate_or_retry(locate_selected_heap(), None, layout, move |heap| heap.allocate_zeroed(layout)) }
    }

    #[inline(always)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller guarantees that `block` is live with `layout`.
        unsafe {
            match find_block_heap(block) {
                heap if is_run_heap(heap) && !needs_slow_path() => {
                    (*heap).deallocate(NonNull::new_unchecked(block), layout)
                }
                heap => free_side_or_counted_block(heap, block, layout),
            }
        }
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees `new_size`, and that `block` is live with `layout`.
        unsafe {
            let reallocate = move |heap: &mut Heap| heap.reallocate(NonNull::new_unchecked(block), layout, new_size);
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            if set_up_heap::contains_address(block.addr()) {
                return move_set_up_block(block, layout, new_layout);
            }
            allocate_or_retry(find_block_heap(block), Some((block, layout)), new_layout, reallocate)
        }
    }
}
