//! The list of loaded objects, without the vDSO and the directories of libraries, which depend on the machine.

use crate::sys::loaded_objects::{ObjectCallback, get_objects};
use std::ffi::{c_int, c_void};

#[unsafe(no_mangle)]
unsafe extern "C" fn dl_iterate_phdr(callback: ObjectCallback, data: *mut c_void) -> c_int {
    let objects = get_objects();
    // SAFETY: zeros are valid for the other fields, and the caller guarantees `callback`.
    let mut results = objects.iter().map(|object| unsafe {
        let mut description = libc::dl_phdr_info {
            dlpi_addr: object.base_address as u64,
            dlpi_name: object.name.as_ptr(),
            dlpi_phdr: object.headers.as_ptr(),
            dlpi_phnum: object.headers.len() as u16,
            dlpi_adds: objects.len() as u64,
            ..std::mem::zeroed()
        };
        callback(&mut description, size_of_val(&description), data)
    });
    results.find(|&result| result != 0).unwrap_or(0)
}
