//! The protection that the kernel gets for pages of the code under test, so that the guard sees their first execution.

use crate::isolation;
use crate::memory::address_space::{MAPPINGS, RUN_HEAP, SET_UP_HEAP};
#[cfg(target_arch = "x86_64")]
use crate::memory::code_pages::{self, PAGE_SIZE};
use crate::sys::kernel::call_kernel;
use crate::sys::stdio::abandon_attempt;
use libc::{PROT_EXEC, PROT_WRITE, c_int};

/// Records the requested `protection` of the `size` bytes at `start`, and returns the one that the kernel must get.
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub(super) fn record_protection(start: usize, size: usize, protection: c_int) -> c_int {
    #[cfg(target_arch = "x86_64")]
    let protection = code_pages::record_protection(start..start + size.next_multiple_of(PAGE_SIZE), protection);
    protection
}

/// Follows an `mprotect` of the code under test, which the kernel has applied unchanged.
pub(super) fn restrict_protection(start: usize, size: usize, protection: c_int) {
    let kernel_protection = if (RUN_HEAP.start..MAPPINGS.end).contains(&start) || SET_UP_HEAP.contains(&start) {
        record_protection(start, size, protection)
    } else {
        record_fixed_memory(start, size, protection)
    };
    if kernel_protection != protection {
        // SAFETY: the handler of `SIGSEGV` makes the pages executable again.
        unsafe { call_kernel(libc::SYS_mprotect, [start, size, kernel_protection as usize]) }
            .unwrap_or_else(|error| abandon_attempt("map memory", &error));
    }
    // The pager must be able to exchange a static. Only on x86-64 does a fault make it executable again.
    if kernel_protection & PROT_EXEC == 0 && start < RUN_HEAP.start {
        isolation::restore_protection(start..start + size);
    }
}

/// As [`record_protection`], for statics, constants, thread-locals and the run's stack. Compiled code stays executable.
#[cfg(target_arch = "x86_64")]
fn record_fixed_memory(start: usize, size: usize, protection: c_int) -> c_int {
    let pages = start..start + size.next_multiple_of(PAGE_SIZE);
    let overlaps_pages = |range: &std::ops::Range<usize>| range.start < pages.end && pages.start < range.end;
    let overlaps_segment = |flags| {
        let objects = crate::sys::loaded_objects::get_objects().iter();
        objects.flat_map(|object| object.list_segments(libc::PT_LOAD, flags)).any(|range| overlaps_pages(&range))
    };
    if overlaps_segment(libc::PF_X) {
        return protection;
    }
    // The guard never writes to a constant.
    if overlaps_segment(libc::PF_R) && !overlaps_segment(libc::PF_W) {
        return record_protection(start, size, protection);
    }
    let paged_ranges = isolation::get_paged_ranges();
    code_pages::edit_code_pages(|code_pages| {
        code_pages.shared_with_guard.set_membership(pages.clone(), true);
        paged_ranges.iter().for_each(|range| code_pages.shared_with_guard.set_membership(range.clone(), false));
    });
    if !paged_ranges.iter().any(overlaps_pages) {
        record_protection(start, size, protection)
    } else if protection & PROT_EXEC != 0 {
        // Every process has a copy of a static at this address, so none can revoke the access of another.
        record_protection(start, size, protection | PROT_WRITE)
    } else {
        code_pages::clear_verification(&pages);
        protection
    }
}

#[cfg(not(target_arch = "x86_64"))]
use record_protection as record_fixed_memory;
