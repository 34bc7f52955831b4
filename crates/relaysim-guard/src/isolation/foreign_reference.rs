//! Names a reference into a static that has left its process.
//!
//! All copies of a static have one address, so such a reference leads to a copy that may not be initialized.

use super::page::PageState;
use super::rules::list_words;
use super::with_state;
use crate::failure::fail_run;
use crate::memory::heaps::borrow_run_heap;
use relaysim_format::{Failure, FailureKind, StaticClass, StaticSymbol};

/// Returns the failure for the use of a null pointer, if a variable that only other processes have initialized
/// is the last that the process loaded, or is in use and has a reference on the heap.
pub fn describe_foreign_reference() -> Option<Failure> {
    let heap_range = Some(borrow_run_heap(|heap| heap.get_mapped_range())).filter(|range| !range.is_empty())?;
    // SAFETY: the range is mapped, and the interrupted code never resumes.
    let heap = unsafe { std::slice::from_raw_parts(heap_range.start as *const u8, heap_range.len()) };
    let symbol = with_state(|state| {
        let referenced_pages = list_words(heap).filter_map(|word| state.pager.find_page(word));
        let mut pages = state.pager.get_latest_loaded_page().into_iter().chain(referenced_pages);
        pages.find_map(|index| state.pager.pages[index].find_unmodified_copy())
    })??;
    Some(describe_reference(symbol, "reached a process whose own copy is not initialized"))
}

pub(super) fn reject_static_reference(address: usize) {
    let symbol = with_state(|state| {
        let address = state.pager.copies.find_linked_address(address).unwrap_or(address);
        let page =
            Some(&state.pager.pages[state.pager.find_page(address)?]).filter(|page| page.state != PageState::Shared)?;
        page.symbols.iter().find(|symbol| (symbol.address..symbol.address + symbol.size).contains(&address))
    });
    if let Some(symbol) = symbol.flatten() {
        fail_run(|| describe_reference(symbol, "left its process, and would lead to the receiver's own copy"));
    }
}

fn describe_reference(symbol: &StaticSymbol, effect: &str) -> Failure {
    let pattern = if symbol.class == StaticClass::C { "c::*" } else { &symbol.name };
    Failure::new(FailureKind::SharedStatic, format!("a reference into {} {effect}", symbol.name))
        .with_help(format!("pass an owned value between hosts, or call sim.share_statics({pattern:?})"))
}
