//! Reads the table of statics that the build wrote into this executable.
#![allow(unsafe_code)]

use relaysim_core::StaticVariable;
use relaysim_format::StaticSymbol;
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
pub(super) fn list_variables() -> Vec<StaticVariable> {
    // `black_box` keeps the compiler from assuming that the table still holds zeros.
    let json = CStr::from_bytes_until_nul(black_box(&TABLE)).expect("the table ends with a zero byte");
    let symbols: Vec<StaticSymbol> =
        serde_json::from_slice(json.to_bytes()).expect("`cargo relaysim` writes the table of statics after linking");
    let anchor = THREAD_LOCAL_ANCHOR.with(|anchor| black_box(anchor).as_ptr().addr());
    // SAFETY: the build read the symbols from this executable, and omitted those of std and the simulator. Code under
    // test runs only on this thread.
    symbols.into_iter().map(|symbol| unsafe { StaticVariable::new(symbol, anchor) }).collect()
}
