//! The fixed layout of the address space.
//!
//! Every region lies above a non-PIE executable's randomized `brk` area, and fits in a 39-bit address space.
//! The build puts the loader and shared libraries between 20 and 32 GiB.

use crate::sys::kernel::call_kernel;
use crate::sys::stdio::abandon_attempt;
use std::ffi::c_int;
use std::io;
use std::ops::Range;

const MIB: usize = 1 << 20;
const GIB: usize = 1 << 30;

/// The owner of the heap address `a` is at this offset plus `a / 16`, which is between 3 and 12 GiB. The offset fits in an
/// instruction, and puts a huge page boundary 8 MiB into the run heap.
pub const OWNER_TABLE_OFFSET: usize = 2 * GIB - MIB / 2;
/// The blocks of the set-up function, if the run has several shards.
pub const SET_UP_HEAP: Range<usize> = 12 * GIB + 2 * MIB..16 * GIB;
pub const SIGNAL_STACK: Range<usize> = 16 * GIB..16 * GIB + MIB;
/// A stack that starts here can be used both inside and outside a signal handler. The kernel takes it for the alternate
/// stack, and so puts the frame of the next signal below it.
pub const SIGNAL_STACK_MIDPOINT: usize = SIGNAL_STACK.start + MIB / 2;
pub const SIDE_STACK: Range<usize> = 16 * GIB + 2 * MIB..16 * GIB + 10 * MIB;
/// Stays unmapped, so that a stack overflow faults here.
pub const STACK_GUARD: Range<usize> = SIDE_STACK.end..STACK.start;
/// glibc places the thread's descriptor and thread-local storage at its upper end.
pub const STACK: Range<usize> = 16 * GIB + 496 * MIB..16 * GIB + 512 * MIB;
pub const SIDE_HEAP: Range<usize> = STACK.end + MIB..20 * GIB;
/// Where the side heap continues after start-up.
pub const SIDE_HEAP_RESTART_ADDRESS: usize = 17 * GIB + MIB;
/// Both heaps start 1 MiB before a huge page boundary, so that a small run never clears a huge page.
pub const RUN_HEAP: Range<usize> = 32 * GIB + MIB..160 * GIB;
/// Anonymous mappings of the code under test.
pub const MAPPINGS: Range<usize> = 160 * GIB..330 * GIB;
/// Which shards have used the set-up function's memory.
pub const ACCESS_TABLE: Range<usize> = 330 * GIB..333 * GIB;
/// Views of the files that equal blocks of dead processes share.
pub const TEMPLATE_VIEWS: Range<usize> = 333 * GIB..336 * GIB;
/// What the shards of a run share.
pub const SHARD_MEMORY: Range<usize> = 352 * GIB..480 * GIB;
/// The block of each process's small statics. It starts 1 MiB before a huge page boundary too.
pub const SMALL_STATICS: Range<usize> = 336 * GIB + MIB..352 * GIB;
/// Stays unmapped, so that a thread-local faults while the thread pointer is its midpoint. Only x86-64 uses it.
pub const THREAD_POINTER_GUARD: Range<usize> = 2047 * GIB..2051 * GIB;
/// Which shards have read or modified each page of statics. Only x86-64 uses it.
pub const STATIC_USE_TABLE: Range<usize> = 2051 * GIB..2052 * GIB;
/// The copies of statics of over 1 KiB. Only x86-64 uses it, so it can lie above 39 bits.
pub const LARGE_STATICS: Range<usize> = 2052 * GIB..3072 * GIB;

pub const READ_WRITE: c_int = libc::PROT_READ | libc::PROT_WRITE;

/// Maps zeroed memory at exactly `range`.
pub fn map_range(range: Range<usize>, protection: c_int) -> io::Result<()> {
    map_anonymous_range(range, protection, libc::MAP_PRIVATE)
}

/// Maps zeroed memory at exactly `range`, which later forks share.
pub fn map_shared_range(range: Range<usize>) -> io::Result<()> {
    map_anonymous_range(range, READ_WRITE, libc::MAP_SHARED)
}

fn map_anonymous_range(range: Range<usize>, protection: c_int, visibility: c_int) -> io::Result<()> {
    let flags = visibility | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_FIXED_NOREPLACE;
    let arguments = [range.start, range.len(), protection as usize, flags as usize, usize::MAX, 0];
    // SAFETY: `MAP_FIXED_NOREPLACE` never alters an existing mapping.
    let address = unsafe { call_kernel(libc::SYS_mmap, arguments) }?;
    // Kernels before 4.17 treat the address as a hint.
    if address == range.start { Ok(()) } else { Err(io::ErrorKind::AddrInUse.into()) }
}

/// Requests transparent huge pages for `range`. A refusal costs only speed.
pub fn request_huge_pages(range: Range<usize>) {
    // SAFETY: `MADV_HUGEPAGE` does not change the contents of memory.
    let _ = unsafe { call_kernel(libc::SYS_madvise, [range.start, range.len(), libc::MADV_HUGEPAGE as usize]) };
}

/// # Safety
/// Nothing may use `range` afterwards.
pub unsafe fn unmap_range(range: Range<usize>) {
    // SAFETY: the caller guarantees that the range is unused.
    unsafe { call_kernel(libc::SYS_munmap, [range.start, range.len()]) }
        .unwrap_or_else(|error| abandon_attempt("unmap memory", &error));
}

pub fn is_zero(bytes: &[u8]) -> bool {
    static ZEROS: [u8; 4096] = [0; _];
    bytes.chunks(ZEROS.len()).all(|part| *part == ZEROS[..part.len()])
}

/// Whether the caller runs inside a signal handler.
#[inline]
pub fn is_on_signal_stack() -> bool {
    let local = 0_u8;
    SIGNAL_STACK.contains(&(&raw const local).addr())
}
