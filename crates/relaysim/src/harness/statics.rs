//! Reads the table of statics that the build wrote into this executable.

use relaysim_format::{RunSummary, StaticTable};
use std::ffi::CStr;

const TABLE_SIZE: usize = 1 << 20;

relaysim_guard::declare_patched_static!(RELAYSIM_STATIC_TABLE: [u8; TABLE_SIZE], ".relaysim_statics");

pub(super) fn read_table() -> &'static StaticTable {
    let json = CStr::from_bytes_until_nul(&RELAYSIM_STATIC_TABLE).expect("the table ends with a zero byte");
    let Ok(mut table) = relaysim_format::decode_json::<Box<StaticTable>>(json.to_bytes()) else {
        let message =
            "the build has no valid table of statics; install the cargo-relaysim of the relaysim crate's version";
        super::exit_with_summary(&RunSummary::from_usage_error(message.to_owned()))
    };
    // The pages of the table can be larger than the segments of a library on other architectures.
    if cfg!(target_arch = "x86_64") {
        relaysim_guard::add_library_statics(&mut table);
    }
    Box::leak(table)
}
