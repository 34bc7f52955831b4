//! Descriptors without state: the standard streams, `/dev/null` and the random devices.

use super::metadata::{describe_device, extend_metadata};
use crate::filesystem::{NULL_DESCRIPTOR, RANDOM_DESCRIPTOR};
use crate::memory::heaps::with_side_heap;
use crate::options::OutputStream;
use crate::policy::CallResult;
use crate::policy::arguments::{locate_buffer, write_result};
use crate::policy::escape::Escape;
use crate::sys::stdio::RealStream;
use crate::{entropy, state};
use libc::*;
use std::io::Write;

/// Serves a call on any descriptor that is not a file of a simulated file system.
///
/// # Safety
/// `arguments` must be valid for the system call `number`.
pub(super) unsafe fn emulate_device_call(number: c_long, [first, second, third, _]: [usize; 4]) -> CallResult {
    let descriptor = first as c_int;
    let is_open = matches!(descriptor, 0..=2 | NULL_DESCRIPTOR | RANDOM_DESCRIPTOR);
    // SAFETY: each arm accesses only the memory that the kernel would access for `number`.
    unsafe {
        match (number, second as c_int) {
            (SYS_read, _) => read_descriptor(descriptor, &mut *locate_buffer(second, third)),
            (SYS_write, _) => write_descriptor(descriptor, &*locate_buffer(second, third)),
            (SYS_statx, _) => {
                let mut metadata = describe_device();
                emulate_device_call(SYS_fstat, [first, &raw mut metadata as usize, 0, 0])?;
                write_result(second, extend_metadata(metadata, 0))
            }
            (SYS_fstat, _) if !is_open => {
                write_result(second, describe_device())?;
                state::get_active_hooks()
                    .and_then(|hooks| (hooks.manage_descriptor)(number, [first, second, 0, 0, 0]))
                    .unwrap_or_else(|| {
                        Escape::Descriptor.report(format_args!("fstat() of file descriptor {descriptor}"))
                    })
            }
            (SYS_close | SYS_dup | SYS_fcntl | SYS_ioctl, _) if !is_open && is_socket(descriptor) => {
                Escape::Socket.report(format_args!("a raw system call on descriptor {descriptor}"))
            }
            _ if !is_open => Err(EBADF),
            (SYS_fstat, _) => write_result(second, describe_device()),
            (SYS_dup, _) | (SYS_fcntl, F_DUPFD | F_DUPFD_CLOEXEC) => Ok(descriptor as usize),
            (SYS_close | SYS_fcntl | SYS_flock, _) => Ok(0),
            (SYS_ioctl, _) => Err(ENOTTY),
            (SYS_lseek | SYS_pread64 | SYS_pwrite64, _) => Err(ESPIPE),
            _ => Err(EINVAL),
        }
    }
}

/// Whether the simulator has `descriptor`. libc's functions pass their calls on to it, so only raw calls arrive here.
fn is_socket(descriptor: c_int) -> bool {
    let arguments = [descriptor as usize, F_GETFD as usize, 0, 0, 0];
    // SAFETY: `F_GETFD` takes no pointer.
    state::get_active_hooks().and_then(|hooks| unsafe { (hooks.manage_descriptor)(SYS_fcntl, arguments) }).is_some()
}

fn read_descriptor(descriptor: c_int, buffer: &mut [u8]) -> CallResult {
    match descriptor {
        NULL_DESCRIPTOR => return Ok(0),
        RANDOM_DESCRIPTOR => entropy::fill_entropy(buffer),
        _ => Escape::Descriptor.report(format_args!("read() from file descriptor {descriptor}")),
    }
    Ok(buffer.len())
}

fn write_descriptor(descriptor: c_int, bytes: &[u8]) -> CallResult {
    let stream = match descriptor {
        STDOUT_FILENO => OutputStream::Stdout,
        STDERR_FILENO => OutputStream::Stderr,
        NULL_DESCRIPTOR => return Ok(bytes.len()),
        _ => Escape::Descriptor.report(format_args!("write() to file descriptor {descriptor}")),
    };
    // A failure flushes standard output after the hooks have become inactive.
    let stdout_hooks = state::get_options().map(|options| &options.hooks).filter(|_| stream == OutputStream::Stdout);
    let Some(hooks) = state::get_active_hooks().or(stdout_hooks) else {
        // Only the harness may write to the real standard output.
        return RealStream(STDERR_FILENO).write(bytes).map_err(|error| error.raw_os_error().unwrap_or(EIO));
    };
    with_side_heap(|| (hooks.on_output)(stream, bytes));
    Ok(bytes.len())
}
