//! Stores the large blocks that successive incarnations initialize alike only once (journal/dead-block-templates.md).
//!
//! The first dead block of a kind moves to a file, its template. A later one becomes a private mapping of that file, in which
//! only its differing pages are resident. Nothing here allocates, and a refusal only leaves the pages where they are.

use super::address_space::TEMPLATE_VIEWS;
use super::swap_file::{RealFile, move_to_file, replace_pages};
use crate::sys::kernel::call_kernel;
use crate::sys::stdio::abandon_attempt;
use std::ops::Range;
use std::sync::Mutex;

/// The heap aligns a block of this size, so that equal blocks have equal pages.
pub const MIN_TEMPLATE_SIZE: usize = 512 << 10;
pub const MAX_TEMPLATE_SIZE: usize = 256 << 20;
/// The largest page size of the architecture.
pub const TEMPLATE_ALIGNMENT: usize = if cfg!(target_arch = "x86_64") { 4 << 10 } else { 64 << 10 };
const TEMPLATE_COUNT: usize = 8;
/// A block gets a file of its own if more than one in this many of its pages differ.
const MAX_DIFFERENCE_DIVISOR: usize = 32;
/// Where a block's new mapping is prepared. The views of the templates precede it.
const STAGING_ADDRESS: usize = TEMPLATE_VIEWS.start + TEMPLATE_COUNT * MAX_TEMPLATE_SIZE;
const _: () = assert!(STAGING_ADDRESS + MAX_TEMPLATE_SIZE <= TEMPLATE_VIEWS.end);

struct Template {
    file: RealFile,
    /// A mapping of `file` that is never written.
    view: Range<usize>,
}

/// The most recently used template comes first.
static TEMPLATES: Mutex<[Option<Template>; TEMPLATE_COUNT]> = Mutex::new([const { None }; _]);

impl Template {
    /// Replaces the pages of `range` by those of the template, unless too many differ.
    ///
    /// # Safety
    /// As for [`swap_out_block`].
    unsafe fn apply_to(&self, range: Range<usize>) -> bool {
        if range.len() != self.view.len() {
            return false;
        }
        let mut remaining_count = range.len() / TEMPLATE_ALIGNMENT / MAX_DIFFERENCE_DIVISOR;
        // SAFETY: the caller guarantees `range`, the view and the staging area have its size, and it keeps its contents.
        unsafe {
            replace_pages(STAGING_ADDRESS..STAGING_ADDRESS + range.len(), Some(&self.file));
            for offset in (0..range.len()).step_by(TEMPLATE_ALIGNMENT) {
                let locate_page = |start: usize| (start + offset) as *mut [u8; TEMPLATE_ALIGNMENT];
                if *locate_page(range.start) != *locate_page(self.view.start) {
                    let Some(count) = remaining_count.checked_sub(1) else { return false };
                    remaining_count = count;
                    locate_page(STAGING_ADDRESS).copy_from_nonoverlapping(locate_page(range.start), 1);
                }
            }
            let flags = (libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED) as usize;
            call_kernel(libc::SYS_mremap, [STAGING_ADDRESS, range.len(), range.len(), flags, range.start])
                .unwrap_or_else(|error| abandon_attempt("map memory", &error));
        }
        true
    }
}

/// Moves the pages of a large block out of real memory. That adds at most two mappings.
///
/// # Safety
/// As for [`move_to_file`]. `range` must have at most [`MAX_TEMPLATE_SIZE`] bytes, in units of [`TEMPLATE_ALIGNMENT`].
pub unsafe fn swap_out_block(range: Range<usize>, report_progress: fn()) {
    let Ok(mut templates) = TEMPLATES.try_lock() else { return };
    // SAFETY: the caller guarantees the range, and nothing else uses the addresses of the views.
    unsafe {
        let mut candidates = templates.iter().flatten().inspect(|_| report_progress());
        if let Some(index) = candidates.position(|template| template.apply_to(range.clone())) {
            templates[..=index].rotate_right(1);
        } else if let Ok(file) = move_to_file(range.clone(), report_progress) {
            let unused_start = TEMPLATE_VIEWS.start + templates.iter().flatten().count() * MAX_TEMPLATE_SIZE;
            templates.rotate_right(1);
            let start = templates[0].take().map_or(unused_start, |evicted| evicted.view.start);
            replace_pages(start..start + range.len(), Some(&file));
            templates[0] = Some(Template { file, view: start..start + range.len() });
        }
    }
}
