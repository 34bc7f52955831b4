//! C's `stdout` and `stderr`. glibc's own streams call the kernel without passing through the `write` symbol.

use crate::policy::files::write_descriptor;
use libc::{FILE, c_char, c_int};

/// glibc's `cookie_io_functions_t`.
#[repr(C)]
#[derive(Default)]
struct StreamFunctions {
    read: Option<extern "C" fn()>,
    write: Option<unsafe extern "C" fn(usize, *const u8, usize) -> usize>,
    seek: Option<extern "C" fn()>,
    close: Option<extern "C" fn()>,
}

unsafe extern "C" {
    static mut stdout: *mut FILE;
    static mut stderr: *mut FILE;
    fn fopencookie(cookie: usize, mode: *const c_char, functions: StreamFunctions) -> *mut FILE;
}

unsafe extern "C" fn write_stream(descriptor: usize, bytes: *const u8, length: usize) -> usize {
    // SAFETY: glibc passes `length` readable bytes.
    write_descriptor(descriptor as c_int, unsafe { std::slice::from_raw_parts(bytes, length) }).unwrap_or(0)
}

pub fn replace_streams() {
    for (stream, descriptor) in [(&raw mut stdout, libc::STDOUT_FILENO), (&raw mut stderr, libc::STDERR_FILENO)] {
        let functions = StreamFunctions { write: Some(write_stream), ..StreamFunctions::default() };
        // SAFETY: glibc allows assignment to both variables. `fopencookie` fails only if `malloc` returns null.
        unsafe {
            *stream = fopencookie(descriptor as usize, c"w".as_ptr(), functions);
            libc::setvbuf(*stream, std::ptr::null_mut(), libc::_IONBF, 0);
        }
    }
}
