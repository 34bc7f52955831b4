//! The system calls on paths and files. None reaches the real machine.
//!
//! Each host, and the test itself, has a file system. Without `Sim::virtualize_std`, only its input files and devices
//! can be used, and any other path ends the run.
#![allow(non_upper_case_globals, reason = "libc names the constants")]

mod descriptor_calls;
mod devices;
mod disk;
mod file_mappings;
mod metadata;
mod missing_paths;
mod open_file;
mod path_calls;
mod range_locks;
mod table;
mod watches;

pub use file_mappings::{attach_file, prepare_mapping_call};
pub use table::HostFileSystems;

use super::CallResult;
use super::arguments::locate_buffer;
use crate::filesystem::BLOCK_SIZE;
use libc::*;

/// The libc crate lacks that of AArch64.
pub const SYS_renameat: c_long = if cfg!(target_arch = "x86_64") { 264 } else { 38 };
/// The C function as a call with a directory, a path, a buffer and its size. The kernel has no such call.
pub const SYS_realpath: c_long = c_long::MIN;

/// A file system reports this size, all of it free.
pub const BLOCK_COUNT: u64 = (1 << 40) / BLOCK_SIZE as u64;
/// The directory argument that selects the working directory.
pub const WORKING_DIRECTORY: usize = AT_FDCWD as usize;

/// Returns `None` unless `number` is a call on a path or a descriptor.
///
/// # Safety
/// `arguments` must be valid for the system call `number`. Those of `statx` have the order of `fstatat`.
pub unsafe fn emulate_file_call(number: c_long, arguments: [usize; 4]) -> Option<CallResult> {
    #[cfg(target_arch = "x86_64")]
    let (number, arguments) = convert_legacy_call(number, arguments);
    let [first, second, third, fourth] = arguments;
    // SAFETY: the caller guarantees the arguments, and each arm passes on an equivalent call.
    Some(unsafe {
        match number {
            // Callers then use `linkat`, or `read` and `write`.
            SYS_renameat2 | SYS_copy_file_range => Err(ENOSYS),
            SYS_umask => table::with_host_files(|files| {
                Ok(std::mem::replace(&mut files.get_tree().umask, first as u32 & 0o777) as usize)
            }),
            SYS_readv => transfer_parts(SYS_read, arguments),
            SYS_writev => transfer_parts(SYS_write, arguments),
            SYS_preadv => transfer_parts(SYS_pread64, arguments),
            SYS_pwritev => transfer_parts(SYS_pwrite64, arguments),
            SYS_newfstatat | SYS_statx
                if fourth as c_int & AT_EMPTY_PATH != 0 && (second as *const u8).as_ref() <= Some(&0) =>
            {
                emulate_descriptor_call(if number == SYS_statx { number } else { SYS_fstat }, [first, third, 0, 0])
            }
            SYS_utimensat if second == 0 => emulate_descriptor_call(number, arguments),
            SYS_read | SYS_write | SYS_pread64 | SYS_pwrite64 | SYS_lseek | SYS_getdents64 | SYS_close | SYS_dup
            | SYS_fcntl | SYS_ioctl | SYS_flock | SYS_fstat | SYS_fstatfs | SYS_fchmod | SYS_fchown | SYS_fchdir
            | SYS_ftruncate | SYS_fallocate | SYS_fsync | SYS_fdatasync | SYS_syncfs | SYS_sync_file_range => {
                emulate_descriptor_call(number, arguments)
            }
            SYS_inotify_init1 | SYS_inotify_add_watch | SYS_inotify_rm_watch => {
                return watches::emulate_inotify_call(number, arguments);
            }
            _ => return path_calls::emulate_path_call(number, arguments),
        }
    })
}

unsafe fn emulate_descriptor_call(number: c_long, arguments: [usize; 4]) -> CallResult {
    let is_file = table::DESCRIPTORS.contains(&(arguments[0] as c_int));
    let emulate_call = if is_file { descriptor_calls::emulate_open_file_call } else { devices::emulate_device_call };
    // SAFETY: the caller guarantees the arguments.
    unsafe { emulate_call(number, arguments) }
}

/// Serves a vectored call with the call `number` for each of its buffers. No other thread runs between those.
unsafe fn transfer_parts(number: c_long, [descriptor, parts, part_count, offset]: [usize; 4]) -> CallResult {
    let transfer_all = |transfer_part: &mut dyn FnMut([usize; 4]) -> CallResult| {
        let mut length = 0;
        // SAFETY: the caller guarantees the array.
        for part in unsafe { &*locate_buffer::<iovec>(parts, part_count as u32 as usize) } {
            match transfer_part([descriptor, part.iov_base as usize, part.iov_len, offset.wrapping_add(length)]) {
                Ok(part_length) if part_length < part.iov_len => return Ok(length + part_length),
                Ok(part_length) => length += part_length,
                Err(code) => return if length == 0 { Err(code) } else { Ok(length) },
            }
        }
        Ok(length)
    };
    // SAFETY: the caller guarantees the buffers.
    unsafe {
        if table::DESCRIPTORS.contains(&(descriptor as c_int)) {
            disk::with_host_disk(|files| transfer_all(&mut |arguments| files.serve_descriptor_call(number, arguments)))
        } else {
            transfer_all(&mut |arguments| devices::emulate_device_call(number, arguments))
        }
    }
}

/// Returns the equivalent call that every architecture has.
#[cfg(target_arch = "x86_64")]
fn convert_legacy_call(number: c_long, arguments: [usize; 4]) -> (c_long, [usize; 4]) {
    let [path, second, third, _] = arguments;
    let (number, third, fourth) = match number {
        SYS_open => (SYS_openat, second, third),
        SYS_creat => (SYS_openat, (O_CREAT | O_WRONLY | O_TRUNC) as usize, second),
        SYS_stat => (SYS_newfstatat, second, 0),
        SYS_lstat => (SYS_newfstatat, second, AT_SYMLINK_NOFOLLOW as usize),
        SYS_access => (SYS_faccessat, second, 0),
        SYS_readlink => (SYS_readlinkat, second, third),
        SYS_chmod => (SYS_fchmodat, second, 0),
        SYS_mkdir => (SYS_mkdirat, second, 0),
        SYS_rmdir => (SYS_unlinkat, AT_REMOVEDIR as usize, 0),
        SYS_unlink => (SYS_unlinkat, 0, 0),
        SYS_rename => (SYS_renameat, WORKING_DIRECTORY, second),
        SYS_link => (SYS_linkat, WORKING_DIRECTORY, second),
        SYS_inotify_init => return (SYS_inotify_init1, [0; 4]),
        SYS_symlink => return (SYS_symlinkat, [path, WORKING_DIRECTORY, second, 0]),
        _ => return (number, arguments),
    };
    (number, [WORKING_DIRECTORY, path, third, fourth])
}
