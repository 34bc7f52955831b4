//! The calls on a simulated descriptor that the guard passes on.

use crate::descriptor::Target;
use crate::errors::{deny_call, get_errno};
use crate::{memory, options, socket, statistics, transfer};
use libc::*;
use relaysim_core::process::is_std_virtualized;

/// Serves a system call that manages a simulated descriptor, which `std` makes for an `OwnedFd` or a
/// `std::net` type. Returns `None` for any other call or descriptor. The error is an `errno` value.
pub unsafe fn manage_descriptor(number: c_long, arguments: [usize; 5]) -> Option<Result<usize, c_int>> {
    let [first, second, third, fourth, fifth] = arguments;
    let target = Target::find(first as c_int)?;
    let set_blocking = |is_blocking| {
        target.with_settings(|settings| settings.is_blocking = is_blocking);
        Ok(0)
    };
    // SAFETY: each arm accesses only the memory that the kernel would access for `number`.
    let result = unsafe {
        match (number, second as c_int) {
            (SYS_read | SYS_write | SYS_readv | SYS_writev, _) if is_std_virtualized() => {
                return Some(transfer::transfer_bytes(&target, number, second, third).map_err(get_errno));
            }
            (SYS_close, _) => Ok(Target::take(first as c_int).map(|_| 0)?),
            (SYS_fcntl, F_GETFD) => Ok(FD_CLOEXEC),
            (SYS_fcntl, F_SETFD) => Ok(0),
            (SYS_fcntl, F_DUPFD | F_DUPFD_CLOEXEC) | (SYS_dup, _) => target.into_duplicate(),
            (SYS_fcntl, F_GETFL) => Ok(target.get_mode().1 | if target.is_blocking() { 0 } else { O_NONBLOCK }),
            // The guard has written the other fields.
            (SYS_fstat, _) => {
                (*(second as *mut stat)).st_mode = target.get_mode().0 | 0o600;
                Ok(0)
            }
            (SYS_fcntl, F_SETFL) => set_blocking(third as c_int & O_NONBLOCK == 0),
            (SYS_ioctl, request) if request == FIONBIO as c_int => set_blocking((third as *const c_int).read() == 0),
            (SYS_ioctl, request) if matches!(request as c_ulong, FIOCLEX | FIONCLEX) => Ok(0),
            (SYS_ioctl, request) if matches!(request as c_ulong, FIONREAD | TIOCOUTQ | statistics::SIOCOUTQNSD) => {
                statistics::get_queue_length(&target, request as c_ulong)
                    .map(|length| (third as *mut u32).write_unaligned(length))
                    .map(|()| 0)
            }
            (SYS_fcntl, command) => deny_call("fcntl", format_args!("fcntl command {command} on a socket"), ""),
            (SYS_ioctl, request) => deny_call("ioctl", format_args!("ioctl request {request:#x} on a socket"), ""),
            (SYS_getsockname, _) => socket::write_local_address(&target, second as _, third as _),
            (SYS_getpeername, _) => socket::write_peer_address(&target, second as _, third as _),
            (SYS_shutdown, direction) => socket::shut_down_socket(&target, direction),
            (SYS_getsockopt, level) => options::copy_option(&target, (level, third as _), fourth as _, fifth as _),
            (SYS_setsockopt, level) => {
                options::set_option(&target, (level, third as _), memory::borrow_input(fourth as _, fifth as u32 as _))
            }
            _ => return None,
        }
    };
    Some(result.map(|value| value as usize).map_err(get_errno))
}
