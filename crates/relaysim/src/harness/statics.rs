//! Reads the table of statics that the build wrote into this executable.
#![allow(unsafe_code)]

use relaysim_core::{HeapInspector, StaticVariable};
use relaysim_format::{RunSummary, StaticSymbol};
use std::cell::Cell;
use std::ffi::CStr;
use std::hint::black_box;

#[unsafe(link_section = ".relaysim_statics")]
static TABLE: [u8; 1 << 20] = [0; 1 << 20];

thread_local! {
    /// The build finds this variable by name, and gives the address of each thread-local relative to it.
    static THREAD_LOCAL_ANCHOR: Cell<u8> = const { Cell::new(0) };
}

/// Call this on the thread of the run.
pub(super) fn list_variables() -> (Vec<StaticVariable>, HeapInspector) {
    // `black_box` keeps the compiler from assuming that the table still holds zeros.
    let json = CStr::from_bytes_until_nul(black_box(&TABLE)).expect("the table ends with a zero byte");
    let Ok(symbols) = serde_json::from_slice::<Vec<StaticSymbol>>(json.to_bytes()) else {
        let message =
            "the build has no valid table of statics; install the cargo-relaysim of the relaysim crate's version";
        super::finish_run(&RunSummary::from_usage_error(message.to_owned()))
    };
    let anchor = THREAD_LOCAL_ANCHOR.with(|anchor| black_box(anchor).as_ptr().addr());
    // SAFETY: the build read the symbols from this executable, and omitted those of the simulator. Code under test
    // runs only on this thread. The panic hook has size zero, and the guard never frees an environment.
    let variables = symbols.into_iter().map(|symbol| unsafe { StaticVariable::new(symbol, anchor) }).collect();
    // SAFETY: the guard never unmaps a part of the heap, and allows no other thread.
    (variables, unsafe { HeapInspector::new(relaysim_guard::get_heap_range, relaysim_guard::find_block_size) })
}
