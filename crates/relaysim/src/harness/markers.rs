//! Reads the table of marker names that the build wrote into this executable.
#![allow(unsafe_code)]

use std::ffi::CStr;
use std::hint::black_box;

#[unsafe(link_section = ".relaysim_markers")]
static TABLE: [u8; 1 << 19] = [0; 1 << 19];

pub(super) fn list_patterns() -> Vec<String> {
    // `black_box` keeps the compiler from assuming that the table still holds zeros.
    let json = CStr::from_bytes_until_nul(black_box(&TABLE)).expect("the table ends with a zero byte");
    serde_json::from_slice(json.to_bytes()).unwrap_or_else(|_| vec!["*".to_owned()])
}
