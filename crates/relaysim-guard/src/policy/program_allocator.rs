//! Passes the allocations of a process's tasks to its `#[global_allocator]`, which gets its memory from the guard's `malloc`.
//!
//! The allocator's statics belong to the process, so a block returns to it only in the process that allocated the block.

use super::allocation::Allocator;
use crate::isolation::record_block;
use crate::memory::address_space::{MAPPINGS, RUN_HEAP};
use crate::memory::heaps::{HeapKind, get_selected_heap};
use crate::memory::owners::Owner;
use crate::state::{self, AllocatorHook, IS_IN_PROGRAM_ALLOCATOR, bypass_program_allocator};
use crate::sys::signal_flag::clobber_memory;
use foldhash_v2::fast::FixedState;
use std::alloc::{GlobalAlloc, Layout};
use std::collections::HashMap;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// It is on the run heap, because its addresses reach the stack of the code under test.
struct Table {
    /// By owner index. The allocator of [`Owner::TEST`] serves each process that has none of its own.
    processes: Vec<Process>,
    /// By the address of each block, its source and the block that the allocator has returned for it.
    blocks: HashMap<usize, (Source, *mut u8), FixedState>,
}

#[derive(Default)]
struct Process {
    allocator: Option<&'static dyn GlobalAlloc>,
    /// The blocks that were freed while their allocator could not run.
    freed_blocks: Vec<(*mut u8, Layout)>,
}

impl Table {
    #[inline(always)]
    fn get_process(&mut self, owner: Owner) -> &mut Process {
        if self.processes.len() <= owner.get_index() {
            std::hint::cold_path();
            self.processes.resize_with(owner.get_index() + 1, Process::default);
        }
        &mut self.processes[owner.get_index()]
    }
}

#[derive(Clone, Copy)]
struct Source {
    owner: Owner,
    allocator: &'static dyn GlobalAlloc,
}

static mut TABLE: Table = Table { processes: Vec::new(), blocks: HashMap::with_hasher(FixedState::with_seed(0)) };
static IS_TABLE_BORROWED: AtomicBool = AtomicBool::new(false);

/// Whether a new block belongs to the table, and not to the current process.
pub(super) fn is_table_borrowed() -> bool {
    IS_TABLE_BORROWED.load(Relaxed)
}

#[inline(always)]
fn with_table<T>(access: impl FnOnce(&mut Table) -> T) -> T {
    let table = &raw mut TABLE;
    AllocatorHook::ProgramAllocator.set_enabled(false);
    IS_TABLE_BORROWED.store(true, Relaxed);
    // The compiler assumes that an allocation reads no visible memory.
    clobber_memory();
    // SAFETY: one thread executes, and the allocations of `access` do not use the table.
    let output = access(unsafe { &mut *table });
    clobber_memory();
    IS_TABLE_BORROWED.store(false, Relaxed);
    AllocatorHook::ProgramAllocator.set_enabled(true);
    output
}

/// Selects the allocator of the current process or, before the set-up function, of all processes.
pub fn register_allocator(allocator: &'static dyn GlobalAlloc) {
    with_table(|table| table.get_process(Owner::get_current()).allocator = Some(allocator));
}

impl Source {
    /// Returns the source of a new block, unless the simulator, the test or an allocator requests it.
    #[inline(always)]
    fn find_current() -> Option<Self> {
        let owner = Owner::get_current();
        state::get_active_hooks().filter(|hooks| can_call_allocator(owner) && (hooks.can_wait_on_futex)())?;
        let find_allocator =
            |table: &mut Table| table.get_process(owner).allocator.or(table.get_process(Owner::TEST).allocator);
        Some(Self { owner, allocator: with_table(find_allocator)? })
    }

    fn call_allocator<T>(self, call: impl FnOnce(&dyn GlobalAlloc) -> T) -> T {
        bypass_program_allocator(|| call(self.allocator))
    }

    /// Returns the block for the allocator's result `original`, which has `layout`.
    ///
    /// Every process has its own bytes at the address of a static, and the simulator uses blocks from any process. A block of
    /// the heap therefore replaces one in a static or thread-local, which stays allocated so that the counts are right.
    #[inline(always)]
    fn register_block(self, original: *mut u8, layout: Layout) -> *mut u8 {
        if original.is_null() {
            return original;
        }
        let is_in_heap = (RUN_HEAP.start..MAPPINGS.end).contains(&original.addr());
        // SAFETY: the allocator has accepted `layout`.
        let block = if is_in_heap { original } else { unsafe { Allocator.alloc_zeroed(layout) } };
        if block.is_null() {
            std::alloc::handle_alloc_error(layout);
        }
        with_table(|table| table.blocks.insert(block.addr(), (self, original)));
        block
    }
}

#[inline(always)]
fn can_call_allocator(owner: Owner) -> bool {
    owner == Owner::get_current()
        && get_selected_heap() == HeapKind::Run
        && !IS_IN_PROGRAM_ALLOCATOR.get()
        && state::get_active_hooks().is_some_and(|hooks| !(hooks.is_simulator_busy)())
}

/// Returns the blocks that others have freed to the allocator of the current process.
#[inline(always)]
fn release_freed_blocks() {
    let take_blocks = |table: &mut Table| {
        let blocks = &mut table.get_process(Owner::get_current()).freed_blocks;
        (!blocks.is_empty()).then(|| std::mem::take(blocks))
    };
    if let Some(blocks) = with_table(take_blocks) {
        std::hint::cold_path();
        // SAFETY: each block was passed to `dealloc` with its layout, and is still allocated.
        blocks.into_iter().for_each(|(block, layout)| unsafe { free_block(block, layout) });
    }
}

#[inline(never)]
fn allocate_block(layout: Layout, allocate: impl FnOnce(&dyn GlobalAlloc) -> *mut u8) -> *mut u8 {
    let block = match AllocatorHook::ProgramAllocator.is_enabled().then(Source::find_current).flatten() {
        Some(source) => {
            release_freed_blocks();
            source.register_block(source.call_allocator(allocate), layout)
        }
        None => allocate(&Allocator),
    };
    record_block(null_mut(), block, layout.size());
    block
}

#[inline(never)]
unsafe fn free_block(block: *mut u8, layout: Layout) {
    record_block(block, null_mut(), 0);
    let remove_entry = || with_table(|table| table.blocks.remove(&block.addr()));
    match AllocatorHook::ProgramAllocator.is_enabled().then(remove_entry).flatten() {
        // SAFETY: the caller guarantees that `block` is live with `layout`, and the table names its allocator.
        None => unsafe { Allocator.dealloc(block, layout) },
        Some((source, original)) if can_call_allocator(source.owner) => {
            // SAFETY: as above.
            source.call_allocator(|allocator| unsafe { allocator.dealloc(original, layout) });
            if block != original {
                // SAFETY: `register_block` has allocated it with `layout`.
                unsafe { Allocator.dealloc(block, layout) };
            }
            release_freed_blocks();
        }
        Some((source, original)) => with_table(|table| {
            table.blocks.insert(block.addr(), (source, original));
            table.get_process(source.owner).freed_blocks.push((block, layout));
        }),
    }
}

#[inline(never)]
unsafe fn reallocate_block(block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
    // SAFETY: the caller guarantees `new_size`, and that `block` is live with `layout`.
    let new_block = unsafe {
        match AllocatorHook::ProgramAllocator.is_enabled() {
            true => reallocate_in_source(block, layout, new_size),
            false => Allocator.realloc(block, layout, new_size),
        }
    };
    record_block(block, new_block, new_size);
    new_block
}

unsafe fn reallocate_in_source(block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
    // SAFETY: the caller guarantees `new_size`, and that `block` is live with `layout`. The table names its allocator.
    unsafe {
        let (new_layout, kept_size) =
            (Layout::from_size_align_unchecked(new_size, layout.align()), layout.size().min(new_size));
        match with_table(|table| table.blocks.get(&block.addr()).copied()) {
            None => Allocator.realloc(block, layout, new_size),
            Some((source, original)) if can_call_allocator(source.owner) => {
                release_freed_blocks();
                let new_original = source.call_allocator(|allocator| allocator.realloc(original, layout, new_size));
                if new_original.is_null() {
                    return new_original;
                }
                with_table(|table| table.blocks.remove(&block.addr()));
                let new_block = source.register_block(new_original, new_layout);
                if block != original {
                    new_block.copy_from_nonoverlapping(block, kept_size);
                    Allocator.dealloc(block, layout);
                } else if new_block != new_original {
                    new_block.copy_from_nonoverlapping(new_original, kept_size);
                }
                new_block
            }
            Some(_) => {
                let new_block = Allocator.alloc(new_layout);
                if !new_block.is_null() {
                    new_block.copy_from_nonoverlapping(block, kept_size);
                    free_block(block, layout);
                }
                new_block
            }
        }
    }
}

#[inline(always)]
fn is_active() -> bool {
    let is_active = AllocatorHook::is_any_enabled();
    if is_active {
        std::hint::cold_path();
    }
    is_active
}

/// The allocator of Rust code. Until a program registers its own, it is [`Allocator`].
pub struct RustAllocator;

// SAFETY: each block returns to the allocator that it came from.
unsafe impl GlobalAlloc for RustAllocator {
    #[inline(always)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller guarantees `layout`.
        unsafe {
            if is_active() {
                allocate_block(layout, move |allocator| allocator.alloc(layout))
            } else {
                Allocator.alloc(layout)
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller guarantees `layout`.
        unsafe {
            if is_active() {
                allocate_block(layout, move |allocator| allocator.alloc_zeroed(layout))
            } else {
                Allocator.alloc_zeroed(layout)
            }
        }
    }

    #[inline(always)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller guarantees that `block` is live with `layout`.
        unsafe { if is_active() { free_block(block, layout) } else { Allocator.dealloc(block, layout) } }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees `new_size`, and that `block` is live with `layout`.
        unsafe {
            if is_active() {
                reallocate_block(block, layout, new_size)
            } else {
                Allocator.realloc(block, layout, new_size)
            }
        }
    }
}
