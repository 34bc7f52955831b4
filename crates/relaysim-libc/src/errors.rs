//! `errno` values, and the end of a run that needs what is not simulated.

use libc::{__errno_location, EAGAIN, EIO, c_int};
use relaysim_model::{Failure, FailureKind};
use std::io;

const HELP: &str =
    "skip the call, or the setting that causes it, with #[cfg(not(relaysim))]; docs/std.md lists what is simulated";

pub(crate) fn get_errno(error: io::Error) -> c_int {
    error.raw_os_error().unwrap_or(if error.kind() == io::ErrorKind::WouldBlock { EAGAIN } else { EIO })
}

pub(crate) fn create_error<T>(errno: c_int) -> io::Result<T> {
    Err(io::Error::from_raw_os_error(errno))
}

/// Converts to libc's convention of -1 and `errno`.
pub(crate) fn convert_result<T: From<i8>>(result: io::Result<T>) -> T {
    result.unwrap_or_else(|error| {
        // SAFETY: glibc returns the address of the current thread's `errno`.
        unsafe { __errno_location().write(get_errno(error)) };
        T::from(-1)
    })
}

/// Ends the run with `message`, unless the test has called `Sim::virtualize_std`.
#[track_caller]
pub fn require_virtual_std(message: &str) {
    if !relaysim_core::process::is_std_virtualized() {
        fail_without_virtual_std(message);
    }
}

#[cold]
#[inline(never)]
#[track_caller]
fn fail_without_virtual_std(message: &str) -> ! {
    let help = "call sim.virtualize_std(), which simulates it";
    relaysim_core::fail_run(Failure::new(FailureKind::Unsupported, message).with_help(help))
}

pub(crate) fn fail_unsupported(operation: std::fmt::Arguments<'_>) -> ! {
    relaysim_core::fail_run(describe_unsupported(operation).with_help(HELP))
}

/// Fails with the `errno` that the test has set for the function `name`, or ends the run. `remedy` precedes the usual help.
pub(crate) fn deny_call<T>(name: &str, operation: std::fmt::Arguments<'_>, remedy: &str) -> io::Result<T> {
    let Some(errno) = relaysim_core::process::find_call_error(name) else {
        let help =
            format!("{remedy}if the caller handles an error, call sim.fail_call({name:?}, errno); otherwise {HELP}");
        relaysim_core::fail_run(describe_unsupported(operation).with_help(help))
    };
    create_error(errno)
}

fn describe_unsupported(operation: std::fmt::Arguments<'_>) -> Failure {
    Failure::new(FailureKind::Unsupported, format!("{operation} is not simulated"))
}
