//! Keeps the executable's `.eh_frame` out of libgcc's registry.
//!
//! The start-up code of a static executable registers that section, and the first panic or backtrace of every run then
//! sorts all of its entries. For an unregistered address, libgcc searches the linker's sorted `.eh_frame_hdr`.

use std::ffi::c_void;
use std::ptr::null_mut;

unsafe extern "C" {
    static __ehdr_start: c_void;
    static _end: c_void;
    fn __register_frame_info_bases(table: *const c_void, node: *mut c_void, text: *mut c_void, data: *mut c_void);
    fn __deregister_frame_info_bases(table: *const c_void) -> *mut c_void;
}

/// The table of generated code is outside the executable, and has no `.eh_frame_hdr`.
fn is_in_executable(table: *const c_void) -> bool {
    (&raw const __ehdr_start..&raw const _end).contains(&table)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __register_frame_info(table: *const c_void, node: *mut c_void) {
    if !is_in_executable(table) {
        // SAFETY: with null base addresses, the callee has this function's contract.
        unsafe { __register_frame_info_bases(table, node, null_mut(), null_mut()) }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __deregister_frame_info(table: *const c_void) -> *mut c_void {
    // SAFETY: the callee has this function's contract.
    if is_in_executable(table) { null_mut() } else { unsafe { __deregister_frame_info_bases(table) } }
}
