//! The variables of shared libraries.

use crate::sys::loaded_objects::get_objects;
use relaysim_format::{StaticClass, StaticSymbol, StaticTable};

/// Adds the writable memory of each shared library outside the C runtime to `table`, as one variable of C.
pub fn add_library_statics(table: &mut StaticTable) {
    for library in get_objects()[1..].iter().filter(|library| !library.is_runtime()) {
        for segment in library.list_segments(libc::PT_LOAD, libc::PF_W) {
            let constants = library.list_segments(libc::PT_GNU_RELRO, 0).find(|range| range.contains(&segment.start));
            let address = constants.map_or(segment.start, |range| range.end) / table.page_size * table.page_size;
            if address < segment.end {
                let name = format!("c::{}", library.get_stem());
                table.paged_ranges.push(address..segment.end.next_multiple_of(table.page_size));
                table.statics.push(StaticSymbol { name, address, size: segment.end - address, class: StaticClass::C });
            }
        }
    }
    table.statics.sort_by_key(|symbol| symbol.address);
}

/// A non-PIE executable lies below 4 GiB, and its libraries above.
pub(super) fn is_in_library(address: usize) -> bool {
    address > u32::MAX as usize
}
