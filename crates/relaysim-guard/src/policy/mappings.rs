//! Anonymous memory mappings of the code under test, at reproducible addresses.

use super::CallResult;
use super::escape::Escape;
use crate::failure::abandon_attempt;
use crate::kernel::raw::call_kernel;
use crate::memory::address_space::{MAPPINGS, map_range};
use crate::memory::allocator::fail_allocation;
use crate::run;
use std::ffi::{c_int, c_long};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The largest page size of the supported architectures.
const MAPPING_ALIGNMENT: usize = 64 << 10;

static NEXT_ADDRESS: AtomicUsize = AtomicUsize::new(MAPPINGS.start);
/// The memory limit applies to this total separately from the heap.
static MAPPED_BYTES: AtomicUsize = AtomicUsize::new(0);

pub fn create_mapping(size: usize, protection: c_int, flags: c_int) -> CallResult {
    if flags & libc::MAP_ANONYMOUS == 0 {
        Escape::File.report("mmap()");
    }
    if flags & (libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE) != 0 {
        Escape::SystemCall.report("mmap() with a fixed address");
    }
    if size == 0 {
        return Err(libc::EINVAL);
    }
    let start = NEXT_ADDRESS.load(Relaxed);
    let limit_bytes = run::get_options().map_or(MAPPINGS.len(), |options| options.memory_limit_bytes as usize);
    // An inaccessible mapping only reserves addresses, as the stack of a blocking call does.
    let charged_bytes = if protection == libc::PROT_NONE { 0 } else { size };
    if size > MAPPINGS.end - start || MAPPED_BYTES.fetch_add(charged_bytes, Relaxed) + charged_bytes > limit_bytes {
        fail_allocation(size, limit_bytes);
    }
    map_range(start..start + size, protection).unwrap_or_else(|error| abandon_attempt("map memory", &error));
    NEXT_ADDRESS.store(start + size.next_multiple_of(MAPPING_ALIGNMENT), Relaxed);
    Ok(start)
}

/// Passes `munmap`, `mprotect` or `madvise` to the kernel.
///
/// # Safety
/// `arguments` must be valid for the system call `number`.
pub unsafe fn change_mapping(number: c_long, arguments: [usize; 4]) -> CallResult {
    // SAFETY: the caller guarantees the arguments.
    unsafe { call_kernel(number, arguments) }.map_err(|error| error.raw_os_error().unwrap_or(libc::EINVAL))?;
    if number == libc::SYS_munmap {
        MAPPED_BYTES.store(MAPPED_BYTES.load(Relaxed).saturating_sub(arguments[1]), Relaxed);
    }
    Ok(0)
}
