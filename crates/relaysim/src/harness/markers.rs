//! Reads the lists of marker names and string literals that the build wrote into this executable.
#![allow(unsafe_code)]

use std::hint::black_box;

#[unsafe(link_section = ".relaysim_markers")]
static TABLE: [u8; 1 << 19] = [0; 1 << 19];

pub(super) fn list_patterns() -> Vec<String> {
    read_list(0).unwrap_or_else(|| vec!["*".to_owned()])
}

pub(super) fn list_literals() -> Vec<String> {
    read_list(1).unwrap_or_default()
}

fn read_list(index: usize) -> Option<Vec<String>> {
    // `black_box` keeps the compiler from assuming that the table still holds zeros.
    serde_json::from_slice(black_box(&TABLE).split(|&byte| byte == 0).nth(index)?).ok()
}
