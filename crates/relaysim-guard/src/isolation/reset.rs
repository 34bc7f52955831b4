//! Restores the initial value of a static.

use super::page::PageState;
use super::{State, with_state};

pub(super) fn reset_static(path: &str) {
    let symbols = with_state(|state| &state.table.statics[..]).unwrap_or_default();
    for symbol in symbols.iter().filter(|symbol| symbol.name == path) {
        let initial_value = with_state(|State { pager, .. }| {
            let index = pager.find_page(symbol.address)?;
            let page = &pager.pages[index];
            let offset = symbol.address - page.range.start;
            let bytes = page.initial.get(offset..)?.get(..symbol.size)?;
            let destination =
                pager.locate_copy(index, pager.current).map_or(page.range.start, |copy| copy.addr()) + offset;
            (page.state != PageState::Shared).then_some((bytes.as_ptr(), destination))
        });
        if let Some((source, destination)) = initial_value.flatten() {
            // SAFETY: both ranges have the variable's size. The write can fault, so it is outside `with_state`.
            unsafe { source.copy_to_nonoverlapping(destination as *mut u8, symbol.size) }
        }
    }
}
