//! C's allocation functions, over the global allocator. Each block is preceded by its `Layout`.

use crate::policy::allocation::Allocator;
use std::alloc::{GlobalAlloc, Layout};
use std::ffi::c_int;
use std::ptr;

/// The alignment of `max_align_t`.
const MIN_ALIGNMENT: usize = 16;
const _: () = assert!(size_of::<Layout>() <= MIN_ALIGNMENT);

/// Obtains a block from `allocate`, with a prefix of one alignment unit, and returns the address after the prefix.
fn create_block(size: usize, alignment: usize, allocate: impl FnOnce(Layout) -> *mut u8) -> *mut u8 {
    let alignment = alignment.max(MIN_ALIGNMENT);
    let layout = Layout::from_size_align(size.saturating_add(alignment), alignment).ok();
    let Some((block, layout)) = layout.map(|layout| (allocate(layout), layout)).filter(|(block, _)| !block.is_null())
    else {
        super::emulated::set_errno(libc::ENOMEM);
        return ptr::null_mut();
    };
    // SAFETY: `allocate` returns a block with `layout`, whose prefix has room for a `Layout`.
    unsafe {
        let data = block.add(alignment);
        data.cast::<Layout>().sub(1).write(layout);
        data
    }
}

/// Returns the start and layout of the block for which [`create_block`] returned `data`.
unsafe fn find_block(data: *mut u8) -> (*mut u8, Layout) {
    // SAFETY: `create_block` wrote the layout before `data`.
    unsafe {
        let layout = data.cast::<Layout>().sub(1).read();
        (data.sub(layout.align()), layout)
    }
}

#[unsafe(no_mangle)]
extern "C" fn malloc(size: usize) -> *mut u8 {
    allocate_aligned(MIN_ALIGNMENT, size)
}

#[unsafe(no_mangle)]
extern "C" fn aligned_alloc(alignment: usize, size: usize) -> *mut u8 {
    allocate_aligned(alignment, size)
}

#[unsafe(no_mangle)]
extern "C" fn memalign(alignment: usize, size: usize) -> *mut u8 {
    allocate_aligned(alignment, size)
}

fn allocate_aligned(alignment: usize, size: usize) -> *mut u8 {
    // SAFETY: the prefix makes the size positive.
    create_block(size, alignment, |layout| unsafe { Allocator.alloc(layout) })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn posix_memalign(output: *mut *mut u8, alignment: usize, size: usize) -> c_int {
    if !alignment.is_power_of_two() || alignment < size_of::<usize>() {
        return libc::EINVAL;
    }
    let data = allocate_aligned(alignment, size);
    if data.is_null() {
        return libc::ENOMEM;
    }
    // SAFETY: `output` is writable.
    unsafe { output.write(data) };
    0
}

#[unsafe(no_mangle)]
extern "C" fn calloc(count: usize, size: usize) -> *mut u8 {
    // SAFETY: the prefix makes the size positive.
    create_block(count.saturating_mul(size), MIN_ALIGNMENT, |layout| unsafe { Allocator.alloc_zeroed(layout) })
}

#[unsafe(no_mangle)]
#[inline(never)]
unsafe extern "C" fn realloc(data: *mut u8, size: usize) -> *mut u8 {
    if data.is_null() {
        return allocate_aligned(MIN_ALIGNMENT, size);
    }
    // SAFETY: `data` is a live result of `create_block`.
    unsafe {
        let (block, layout) = find_block(data);
        create_block(size, layout.align(), |new_layout| Allocator.realloc(block, layout, new_layout.size()))
    }
}

// Inlined into a caller of `malloc`, the read of the prefix would look out of bounds to the optimizer.
#[unsafe(no_mangle)]
#[inline(never)]
unsafe extern "C" fn free(data: *mut u8) {
    if !data.is_null() {
        // SAFETY: `data` is a live result of `create_block`.
        unsafe {
            let (block, layout) = find_block(data);
            Allocator.dealloc(block, layout);
        }
    }
}

#[unsafe(no_mangle)]
#[inline(never)]
unsafe extern "C" fn malloc_usable_size(data: *mut u8) -> usize {
    if data.is_null() {
        return 0;
    }
    // SAFETY: `data` is a live result of `create_block`.
    let (_, layout) = unsafe { find_block(data) };
    layout.size() - layout.align()
}
