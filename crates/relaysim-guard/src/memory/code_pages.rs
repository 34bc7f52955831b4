//! The pages outside compiled code that the code under test has made executable, as a just-in-time compiler does.
//!
//! Such a page is really executable only while `traps::generated_code` allows it.

use super::heaps::with_side_heap;
use super::range_set::RangeSet;
use crate::sys::kernel::call_kernel;
use crate::sys::stdio::abandon_attempt;
use libc::{PROT_EXEC, PROT_READ, PROT_WRITE, c_int};
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub const PAGE_SIZE: usize = 4096;

static PAGES: Mutex<CodePages> = Mutex::new(CodePages {
    executable: RangeSet::new(),
    writable: RangeSet::new(),
    verified: RangeSet::new(),
    shared_with_guard: RangeSet::new(),
});
/// Until it is set, a fault does not use `PAGES`.
static HAS_EXECUTABLE_PAGE: AtomicBool = AtomicBool::new(false);

pub struct CodePages {
    /// The addresses whose requested protection has `PROT_EXEC`.
    executable: RangeSet,
    /// Those of them for which it has `PROT_WRITE` too.
    writable: RangeSet,
    /// Those of them that are executable and read-only, because they hold no trapped instruction.
    verified: RangeSet,
    /// The addresses that a signal handler can write, which therefore never become read-only.
    pub shared_with_guard: RangeSet,
}

#[inline]
pub fn has_executable_page() -> bool {
    HAS_EXECUTABLE_PAGE.load(Relaxed)
}

/// Returns `None` in a signal handler that has interrupted another call.
pub fn edit_code_pages<T>(edit: impl FnOnce(&mut CodePages) -> T) -> Option<T> {
    with_side_heap(|| PAGES.try_lock().ok().as_deref_mut().map(edit))
}

/// Records the requested `protection` of the pages `range`, and returns the one that the kernel must get.
pub fn record_protection(range: Range<usize>, protection: c_int) -> c_int {
    let is_executable = protection & PROT_EXEC != 0;
    HAS_EXECUTABLE_PAGE.fetch_or(is_executable, Relaxed);
    let is_recorded = edit_code_pages(|pages| {
        pages.executable.set_membership(range.clone(), is_executable);
        pages.writable.set_membership(range.clone(), is_executable && protection & PROT_WRITE != 0);
        pages.verified.set_membership(range, false);
    });
    if is_executable && is_recorded.is_some() { protection & !PROT_EXEC | PROT_READ } else { protection }
}

/// Records that the kernel has replaced the protection of `range` by one without `PROT_EXEC`.
#[inline]
pub fn clear_verification(range: &Range<usize>) {
    if has_executable_page() {
        edit_code_pages(|pages| {
            pages.verified.set_membership(range.start..range.end.next_multiple_of(PAGE_SIZE), false)
        });
    }
}

/// Whether a fault at `address` is a write to a page that is read-only because it is verified.
pub fn is_verified_address(address: usize) -> bool {
    has_executable_page()
        && edit_code_pages(|pages| pages.is_verified(address..address.saturating_add(1))) == Some(true)
}

fn protect_range(range: Range<usize>, protection: c_int) {
    // SAFETY: the handler of `SIGSEGV` resumes each access that the requested protection allows.
    unsafe { call_kernel(libc::SYS_mprotect, [range.start, range.len(), (protection | PROT_READ) as usize]) }
        .unwrap_or_else(|error| abandon_attempt("protect generated code", &error));
}

impl CodePages {
    pub fn contains_page(&self, page: Range<usize>) -> bool {
        self.executable.list_ranges(page).next().is_some()
    }

    pub fn is_verified(&self, page: Range<usize>) -> bool {
        self.verified.list_ranges(page).next().is_some()
    }

    pub fn can_verify_page(&self, page: Range<usize>) -> bool {
        self.shared_with_guard.list_ranges(page.clone()).next().is_none()
            || self.writable.list_ranges(page).next().is_none()
    }

    /// Gives `page` those flags of `protection` that were requested. With `PROT_EXEC` alone, it counts as verified.
    pub fn protect_page(&mut self, page: Range<usize>, protection: c_int) {
        let is_writable = self.writable.list_ranges(page.clone()).next().is_some();
        self.verified.set_membership(page.clone(), protection == PROT_EXEC);
        protect_range(page, if is_writable { protection } else { protection & !PROT_WRITE });
    }
}
