//! Takes over a test executable before every constructor, those of its libraries included, and libtest's `main`.

use super::loaded_objects::{get_objects, list_library_constructors, read_objects};
use std::ffi::{CStr, CString, OsString, c_char, c_int};
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;

/// An `.init_array` entry. glibc passes it `argc`, `argv` and `envp`.
pub type Constructor = unsafe extern "C" fn(c_int, *const *const c_char, *const *const c_char);

unsafe extern "C" {
    static __preinit_array_start: Constructor;
    static __preinit_array_end: Constructor;
    static __init_array_start: Constructor;
    static __init_array_end: Constructor;
    static mut program_invocation_name: *const c_char;
    static mut program_invocation_short_name: *const c_char;
    pub(crate) static mut environ: *const *const c_char;
}

const PROGRAM_NAME: *const c_char = c"relaysim".as_ptr();

static mut DEFAULT_ARGUMENTS: [*const c_char; 2] = [PROGRAM_NAME, std::ptr::null()];

extern "C" fn ignore_arguments(_: c_int, _: *const *const c_char, _: *const *const c_char) {}

/// Precedes the constructor of std that stores `argv`, which has priority 99.
#[cfg_attr(relaysim, used, unsafe(link_section = ".init_array.00098"))]
static ENTRY_BEFORE_STD: Constructor = ignore_arguments;

/// Follows that constructor.
#[cfg_attr(relaysim, used, unsafe(link_section = ".init_array.00100"))]
static ENTRY_AFTER_STD: Constructor = ignore_arguments;

/// The address of the `.preinit_array` entry that called the entry point.
static OWN_ENTRY_ADDRESS: OnceLock<usize> = OnceLock::new();

/// Registers a `fn(argument: &str) -> !` that replaces `main` if the first argument starts with `--relaysim-`.
///
/// Constructors other than those of the C runtime are code under test, so [`enter`](crate::enter) runs them.
#[macro_export]
macro_rules! register_entry_point {
    ($entry_point:path) => {
        const _: () = {
            unsafe extern "C" fn run_constructor(
                argument_count: ::core::ffi::c_int,
                arguments: *const *const ::core::ffi::c_char,
                _environment: *const *const ::core::ffi::c_char,
            ) {
                // SAFETY: glibc supplies the arguments, and `ENTRY` is this constructor's `.preinit_array` entry.
                unsafe { $crate::dispatch_entry_point(&raw const ENTRY, argument_count, arguments, $entry_point) }
            }
            #[used]
            #[unsafe(link_section = ".preinit_array")]
            static ENTRY: $crate::Constructor = run_constructor;
        };
    };
}

/// Calls `entry_point` if the first argument selects it.
///
/// # Safety
/// `own_entry` must be the running `.preinit_array` entry, and the arguments must be those that glibc passed to it.
pub unsafe fn dispatch_entry_point(
    own_entry: *const Constructor,
    argument_count: c_int,
    arguments: *const *const c_char,
    entry_point: fn(&str) -> !,
) {
    if argument_count < 2 {
        return;
    }
    // SAFETY: `arguments` holds `argument_count` C strings.
    let argument = unsafe { CStr::from_ptr(*arguments.add(1)) }.to_string_lossy();
    if !argument.starts_with("--relaysim-") {
        return;
    }
    OWN_ENTRY_ADDRESS.get_or_init(|| own_entry.addr());
    for constructor in list_library_constructors(&read_objects(), true) {
        // SAFETY: the loader has not called it yet. The environment follows the arguments.
        unsafe { constructor(argument_count, arguments, arguments.add(argument_count as usize + 1)) };
    }
    #[cfg(relaysim)]
    {
        // The executable's path and the address of the real stack must not reach the code under test.
        // SAFETY: `argv` is writable, and no other thread exists.
        unsafe {
            store_arguments(1, (&raw const DEFAULT_ARGUMENTS).cast());
            (program_invocation_name, program_invocation_short_name) = (PROGRAM_NAME, PROGRAM_NAME);
        }
    }
    entry_point(&argument)
}

/// Sets the result of `std::env::args`, and adds `environment` to the variables. Each process has its own copy of both.
pub fn set_command_line(arguments: &[OsString], environment: &[(OsString, OsString)]) {
    let strings = arguments.iter().map(|argument| CString::new(argument.as_bytes()).expect("an argument has no NUL"));
    let pointers = Vec::from_iter(strings.map(|string| string.into_raw().cast_const()).chain([std::ptr::null()]));
    // SAFETY: the array and its strings are leaked, and one thread executes at a time.
    unsafe {
        store_arguments(arguments.len() as c_int, pointers.leak().as_ptr());
        environment.iter().for_each(|(name, value)| std::env::set_var(name, value));
    }
}

/// # Safety
/// `arguments` must hold `argument_count` C strings and a null pointer for as long as the process lives.
unsafe fn store_arguments(argument_count: c_int, arguments: *const *const c_char) {
    for constructor in list_entries(&raw const ENTRY_BEFORE_STD, &raw const ENTRY_AFTER_STD) {
        // SAFETY: std's constructor only stores its arguments.
        unsafe { constructor(argument_count, arguments, environ) }
    }
}

/// Lists a part of `.preinit_array` or `.init_array`.
fn list_entries(start: *const Constructor, end: *const Constructor) -> impl Iterator<Item = Constructor> {
    let addresses = std::hint::black_box(start.addr()..end.addr()).step_by(size_of::<Constructor>());
    // SAFETY: the callers pass addresses in one array.
    addresses.map(|address| unsafe { (address as *const Constructor).read_volatile() })
}

/// Whether a function in `.preinit_array` has run before the entry point.
pub(crate) fn has_earlier_constructor() -> bool {
    OWN_ENTRY_ADDRESS.get().is_some_and(|&address| address != (&raw const __preinit_array_start).addr())
}

/// Lists the constructors that are code under test. glibc never calls them, because the entry point does not return.
pub(crate) fn list_constructors() -> Vec<Constructor> {
    let Some(&own_address) = OWN_ENTRY_ADDRESS.get() else { return Vec::new() };
    list_entries((own_address as *const Constructor).wrapping_add(1), &raw const __preinit_array_end)
        .chain(list_library_constructors(get_objects(), false))
        .chain(list_entries(&raw const __init_array_start, &raw const __init_array_end))
        .collect()
}

/// # Safety
/// The current process must not have run `constructor`.
pub(crate) unsafe fn call_constructor(constructor: Constructor) {
    // SAFETY: the arguments are those of a program without arguments.
    unsafe { constructor(1, (&raw const DEFAULT_ARGUMENTS).cast(), environ) }
}
