//! Takes over a test executable before libtest's `main`.

use crate::memory::allocator::{self, HeapKind};
use std::ffi::{CStr, c_char, c_int};
use std::sync::OnceLock;

/// An `.init_array` entry. glibc passes it `argc`, `argv` and `envp`.
pub type Constructor = unsafe extern "C" fn(c_int, *const *const c_char, *const *const c_char);

unsafe extern "C" {
    static __init_array_start: Constructor;
    static __init_array_end: Constructor;
}

type EntryPoint = fn(&str) -> !;

static SELECTED_ENTRY_POINT: OnceLock<(EntryPoint, String)> = OnceLock::new();

/// Registers a `fn(argument: &str) -> !` that replaces `main` if the first argument starts with `--relaysim-`.
///
/// Every other constructor of the executable runs before it.
#[macro_export]
macro_rules! register_entry_point {
    ($entry_point:path) => {
        const _: () = {
            unsafe extern "C" fn run_constructor(
                argument_count: ::core::ffi::c_int,
                arguments: *const *const ::core::ffi::c_char,
                environment: *const *const ::core::ffi::c_char,
            ) {
                // SAFETY: glibc supplies the arguments, and `ENTRY` is this constructor's `.init_array` entry.
                unsafe {
                    $crate::dispatch_entry_point(&raw const ENTRY, argument_count, arguments, environment, $entry_point)
                }
            }
            // Priority 100 precedes every constructor that is not part of a language runtime.
            #[used]
            #[unsafe(link_section = ".init_array.00100")]
            static ENTRY: $crate::Constructor = run_constructor;
        };
    };
}

/// Runs the constructors after `own_entry` and then `entry_point`, if the first argument selects it.
///
/// # Safety
/// `own_entry` must be the running `.init_array` entry, and the arguments must be those that glibc passed to it.
pub unsafe fn dispatch_entry_point(
    own_entry: *const Constructor,
    argument_count: c_int,
    arguments: *const *const c_char,
    environment: *const *const c_char,
    entry_point: EntryPoint,
) {
    if argument_count < 2 {
        return;
    }
    // SAFETY: `arguments` holds `argument_count` C strings.
    let argument = unsafe { CStr::from_ptr(*arguments.add(1)) }.to_string_lossy();
    if !argument.starts_with("--relaysim-") {
        return;
    }
    SELECTED_ENTRY_POINT.get_or_init(|| (entry_point, argument.into_owned()));
    #[cfg(relaysim)]
    {
        // SAFETY: `argv` is writable. The executable's path must not reach `std::env::args`.
        unsafe { arguments.cast_mut().write(c"relaysim".as_ptr()) };
        crate::symbols::initialize_runtime();
    }

    // Constructors are code under test, so the addresses that they allocate must be reproducible.
    allocator::select_heap(HeapKind::Run);
    let mut entry = (&raw const __init_array_start).with_addr(own_entry.addr()).wrapping_add(1);
    while entry < &raw const __init_array_end {
        // SAFETY: `entry` is inside `.init_array`. glibc never calls it, because `entry_point` does not return.
        unsafe { entry.read_volatile()(argument_count, arguments, environment) };
        entry = entry.wrapping_add(1);
    }
    call_entry_point();
}

/// Calls the entry point, skipping any remaining constructors. Returns if the first argument selected none.
pub(crate) fn call_entry_point() {
    if let Some((entry_point, argument)) = SELECTED_ENTRY_POINT.get() {
        allocator::select_heap(HeapKind::Side);
        entry_point(argument)
    }
}
