//! Memory mappings of the code under test, at reproducible addresses.

use super::CallResult;
use super::allocation::{fail_accumulation, fail_allocation, fail_for_dead_memory, is_limited_caller};
use super::escape::Escape;
use super::files::{attach_file, prepare_mapping_call};
use super::protection::{record_protection, restrict_protection};
use crate::failure::fail_run;
use crate::memory::address_space::{MAPPINGS, map_range};
use crate::memory::heaps::{get_memory_limit, is_memory_counted};
use crate::memory::limited_processes;
use crate::memory::mapping_table::{edit_mapping_table, lock_mapping_table};
use crate::memory::owners::Owner;
use crate::shared_state::{self, set_up_heap};
use crate::sys::kernel::call_kernel;
use crate::sys::stdio::abandon_attempt;
use relaysim_format::{Failure, FailureKind};
use std::ffi::{c_int, c_long};

/// The smallest page size of the supported architectures.
const CHARGE_ALIGNMENT: usize = 4 << 10;

pub fn create_mapping(arguments: [usize; 6]) -> CallResult {
    let (size, protection, flags) = (arguments[1], arguments[2] as c_int, arguments[3] as c_int);
    if flags & (libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE) != 0 {
        Escape::SystemCall.report("mmap() with a fixed address");
    }
    if size == 0 {
        return Err(libc::EINVAL);
    }
    // Both limits count such a mapping.
    let is_limited = protection & libc::PROT_WRITE != 0
        && flags & (libc::MAP_ANONYMOUS | libc::MAP_SHARED) == libc::MAP_ANONYMOUS
        && is_limited_caller();
    if is_limited && limited_processes::exceeds_limit(Owner::get_current(), size) {
        return Err(libc::ENOMEM);
    }
    let is_stack = !is_memory_counted();
    let Some(start) = edit_mapping_table(|table| table.reserve_range(size, protection, is_stack)) else {
        if lock_mapping_table().measure_dead_bytes() > MAPPINGS.len() / 2 {
            fail_for_dead_memory("stacks and mappings", MAPPINGS.len());
        }
        fail_run(|| {
            let size_gib = MAPPINGS.len() >> 30;
            if is_stack {
                let message =
                    format!("the simulator's stacks for waiting threads exceeded {size_gib} GiB of address space");
                let help = "each add_process or add_program host, thread and blocked call has a stack; \
                            use add_host for numerous hosts, or run fewer blocking calls at once";
                let memory_owner = Some("the stacks of threads".into());
                return Failure { memory_owner, ..Failure::new(FailureKind::MemoryLimit, message) }.with_help(help);
            }
            let message = format!("a mapping of {size} bytes exceeded {size_gib} GiB of address space");
            Failure::new(FailureKind::MemoryLimit, message)
                .with_help("an address is reused only for an equal size; map less")
        })
    };
    let is_anonymous = flags & libc::MAP_ANONYMOUS != 0;
    if is_anonymous && protection != libc::PROT_NONE && is_memory_counted() && size > get_memory_limit() {
        fail_allocation(size);
    }
    let kernel_protection = record_protection(start, size, protection);
    map_range(start..start + size, kernel_protection).unwrap_or_else(|error| abandon_attempt("map memory", &error));
    set_up_heap::add_mapping(start..start + size, protection);
    if !is_anonymous {
        // SAFETY: after an error, nothing has the address of the new mapping.
        let remove_mapping = || unsafe { change_mapping(libc::SYS_munmap, [start, size, 0, 0]) };
        return attach_file(start, arguments).inspect_err(|_| _ = remove_mapping());
    }
    charge_pages(start, size, protection != libc::PROT_NONE);
    if is_limited {
        limited_processes::add_range(Owner::get_current(), start..start + size);
    }
    Ok(start)
}

/// Serves `munmap`, `mprotect`, `msync`, or `madvise` with `MADV_DONTNEED`.
///
/// # Safety
/// `arguments` must be valid for the system call `number`.
pub unsafe fn change_mapping(number: c_long, arguments: [usize; 4]) -> CallResult {
    let [start, size, protection, _] = arguments;
    if number != libc::SYS_msync {
        shared_state::prepare_mapping_change(start..start.saturating_add(size));
    }
    let is_file = prepare_mapping_call(number, arguments)? > 0;
    if is_file && number == libc::SYS_madvise {
        return Ok(0);
    }
    if number != libc::SYS_msync {
        edit_mapping_table(|table| table.prepare_change(start..start.saturating_add(size)));
    }
    // SAFETY: the caller guarantees the arguments.
    unsafe { call_kernel(number, arguments) }.map_err(|error| match error.raw_os_error() {
        // Outside a mapping, this error means that the pages do not exist.
        Some(libc::ENOMEM) if lock_mapping_table().contains_range(start, size) => abandon_attempt("map memory", &error),
        code => code.unwrap_or(libc::EINVAL),
    })?;
    if number == libc::SYS_munmap || number == libc::SYS_mprotect {
        limited_processes::remove_range(Owner::get_current(), start..start.saturating_add(size));
        set_up_heap::record_mapping_change(start..start.saturating_add(size), number == libc::SYS_munmap);
    }
    if number == libc::SYS_munmap {
        record_protection(start, size, libc::PROT_NONE);
        edit_mapping_table(|table| table.release_range(start..start + size.next_multiple_of(CHARGE_ALIGNMENT)));
    } else if number == libc::SYS_mprotect {
        if !is_file && MAPPINGS.contains(&start) {
            charge_pages(start, size, protection as c_int != libc::PROT_NONE);
        }
        restrict_protection(start, size, protection as c_int);
    }
    Ok(0)
}

/// Counts or stops counting mapped pages. The simulator maps its coroutines' stacks while the side heap is selected.
fn charge_pages(start: usize, size: usize, is_accessible: bool) {
    let (pages, is_counted) =
        (start..start + size.next_multiple_of(CHARGE_ALIGNMENT), is_accessible && is_memory_counted());
    edit_mapping_table(|table| table.counted_pages.set_membership(pages, is_counted));
    let count_bytes = || lock_mapping_table().counted_pages.get_address_count();
    if is_counted && count_bytes() > get_memory_limit() {
        edit_mapping_table(|table| table.stop_counting_dead_mappings());
        if count_bytes() > get_memory_limit() {
            fail_accumulation(size, 0, || lock_mapping_table().list_owner_bytes());
        }
    }
}
