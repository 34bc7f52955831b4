//! Functions on paths and files. glibc's would call the kernel without passing through the policy.

use super::emulated::{convert_result, set_errno};
use crate::filesystem::BLOCK_SIZE;
use crate::policy::CallResult;
use crate::policy::files::{BLOCK_COUNT, SYS_realpath, SYS_renameat, WORKING_DIRECTORY};
use crate::policy::system_call::emulate_system_call;
use libc::*;
use std::ffi::CStr;
use std::ptr;

const NO_FOLLOW: usize = AT_SYMLINK_NOFOLLOW as usize;
const TEMPLATE_SUFFIX: &[u8] = b"XXXXXX";

/// Defines functions that each make one system call.
macro_rules! define_functions {
    ($($($name:ident),+: $parameters:tt => $number:ident $arguments:tt;)+) => {
        $($(define_functions!(@function $name $parameters $number $arguments);)+)+
    };
    (@function $name:ident ($($parameter:ident),*) $number:ident $arguments:tt) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($parameter: usize),*) -> isize {
            // SAFETY: the function's contract is that of the system call.
            convert_result(unsafe { emulate_system_call($number, $arguments) })
        }
    };
}

define_functions! {
    openat, openat64, __openat_2, __openat64_2: (directory, path, flags, mode) => SYS_openat[directory, path, flags, mode];
    open, open64, __open_2, __open64_2: (path, flags, mode) => SYS_openat[WORKING_DIRECTORY, path, flags, mode];
    creat, creat64: (path, mode) => SYS_openat[WORKING_DIRECTORY, path, (O_CREAT | O_WRONLY | O_TRUNC) as usize, mode];
    fstatat, fstatat64: (directory, path, output, flags) => SYS_newfstatat[directory, path, output, flags];
    stat, stat64: (path, output) => SYS_newfstatat[WORKING_DIRECTORY, path, output, 0];
    lstat, lstat64: (path, output) => SYS_newfstatat[WORKING_DIRECTORY, path, output, NO_FOLLOW];
    statfs, statfs64: (path, output) => SYS_statfs[path, output, 0, 0];
    faccessat: (directory, path, mode, flags) => SYS_faccessat2[directory, path, mode, flags];
    access, eaccess, euidaccess: (path, mode) => SYS_faccessat[WORKING_DIRECTORY, path, mode, 0];
    readlinkat: (directory, path, buffer, size) => SYS_readlinkat[directory, path, buffer, size];
    readlink: (path, buffer, size) => SYS_readlinkat[WORKING_DIRECTORY, path, buffer, size];
    mkdirat: (directory, path, mode) => SYS_mkdirat[directory, path, mode, 0];
    mkdir: (path, mode) => SYS_mkdirat[WORKING_DIRECTORY, path, mode, 0];
    unlinkat: (directory, path, flags) => SYS_unlinkat[directory, path, flags, 0];
    unlink: (path) => SYS_unlinkat[WORKING_DIRECTORY, path, 0, 0];
    rmdir: (path) => SYS_unlinkat[WORKING_DIRECTORY, path, AT_REMOVEDIR as usize, 0];
    renameat: (directory, path, new_directory, new_path) => SYS_renameat[directory, path, new_directory, new_path];
    rename: (path, new_path) => SYS_renameat[WORKING_DIRECTORY, path, WORKING_DIRECTORY, new_path];
    linkat: (directory, path, new_directory, new_path) => SYS_linkat[directory, path, new_directory, new_path];
    link: (path, new_path) => SYS_linkat[WORKING_DIRECTORY, path, WORKING_DIRECTORY, new_path];
    symlinkat: (target, directory, path) => SYS_symlinkat[target, directory, path, 0];
    symlink: (target, path) => SYS_symlinkat[target, WORKING_DIRECTORY, path, 0];
    fchmodat: (directory, path, mode) => SYS_fchmodat[directory, path, mode, 0];
    chmod: (path, mode) => SYS_fchmodat[WORKING_DIRECTORY, path, mode, 0];
    fchownat: (directory, path, owner, group) => SYS_fchownat[directory, path, owner, group];
    chown, lchown: (path, owner, group) => SYS_fchownat[WORKING_DIRECTORY, path, owner, group];
    utimensat: (directory, path, times, flags) => SYS_utimensat[directory, path, times, flags];
    truncate, truncate64: (path, length) => SYS_truncate[path, length, 0, 0];
    chdir: (path) => SYS_chdir[path, 0, 0, 0];

    pread, pread64: (descriptor, buffer, length, offset) => SYS_pread64[descriptor, buffer, length, offset];
    pwrite, pwrite64: (descriptor, buffer, length, offset) => SYS_pwrite64[descriptor, buffer, length, offset];
    preadv, preadv64: (descriptor, parts, part_count, offset) => SYS_preadv[descriptor, parts, part_count, offset];
    pwritev, pwritev64: (descriptor, parts, part_count, offset) => SYS_pwritev[descriptor, parts, part_count, offset];
    getdents64: (descriptor, buffer, size) => SYS_getdents64[descriptor, buffer, size, 0];
    lseek, lseek64: (descriptor, distance, whence) => SYS_lseek[descriptor, distance, whence, 0];
    fstat, fstat64: (descriptor, output) => SYS_fstat[descriptor, output, 0, 0];
    fstatfs, fstatfs64: (descriptor, output) => SYS_fstatfs[descriptor, output, 0, 0];
    flock: (descriptor, operation) => SYS_flock[descriptor, operation, 0, 0];
    fchmod: (descriptor, mode) => SYS_fchmod[descriptor, mode, 0, 0];
    futimens: (descriptor, times) => SYS_utimensat[descriptor, 0, times, 0];
    ftruncate, ftruncate64: (descriptor, length) => SYS_ftruncate[descriptor, length, 0, 0];
    fallocate, fallocate64: (descriptor, mode, offset, length) => SYS_fallocate[descriptor, mode, offset, length];
    mmap, mmap64: (hint, size, mode, flags, descriptor, offset) => SYS_mmap[hint, size, mode, flags, descriptor, offset];
    fchdir: (descriptor) => SYS_fchdir[descriptor, 0, 0, 0];
    fsync, fdatasync: (descriptor) => SYS_fsync[descriptor, 0, 0, 0];
    syncfs: (descriptor) => SYS_syncfs[descriptor, 0, 0, 0];
    fchown: (descriptor, owner, group) => SYS_fchown[descriptor, owner, group, 0];
    inotify_init: () => SYS_inotify_init1[0; 4];
    inotify_add_watch: (descriptor, path, mask) => SYS_inotify_add_watch[descriptor, path, mask, 0];
    inotify_rm_watch: (descriptor, watch_descriptor) => SYS_inotify_rm_watch[descriptor, watch_descriptor, 0, 0];
    // Each of these only checks its descriptor.
    posix_fadvise, posix_fadvise64, readahead, sync_file_range: (descriptor) => SYS_sync_file_range[descriptor, 0, 0, 0];

    sync: () => SYS_sync[0; 4];
    umask: (mask) => SYS_umask[mask, 0, 0, 0];
    // Each of these fails with `ENOSYS`.
    renameat2, copy_file_range, sendfile, sendfile64, splice: () => SYS_renameat2[0; 4];
}

/// Defines each function under several names.
macro_rules! define_aliases {
    ($($($name:ident),+: fn $parameters:tt -> $output:ty $body:block)+) => {$($(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name $parameters -> $output $body
    )+)+};
}
pub(super) use define_aliases;

define_aliases! {
    posix_fallocate, posix_fallocate64: fn(descriptor: usize, offset: usize, length: usize) -> c_int {
        // SAFETY: the call takes no pointer.
        unsafe { emulate_system_call(SYS_fallocate, [descriptor, 0, offset, length]) }.err().unwrap_or(0)
    }
    statvfs, statvfs64: fn(path: usize, output: *mut libc::statvfs) -> isize {
        // SAFETY: `path` is a C string, and `output` is writable.
        unsafe { describe_file_system(statfs(path, 0), output) }
    }
    fstatvfs, fstatvfs64: fn(descriptor: usize, output: *mut libc::statvfs) -> isize {
        // SAFETY: `output` is writable.
        unsafe { describe_file_system(fstatfs(descriptor, 0), output) }
    }
    mkstemp, mkstemp64: fn(template: *mut c_char) -> isize {
        // SAFETY: the contract is the same.
        unsafe { mkostemp(template, 0) }
    }
    mkostemp, mkostemp64: fn(template: *mut c_char, flags: c_int) -> isize {
        let flags = (flags | O_RDWR | O_CREAT | O_EXCL) as usize;
        // SAFETY: `template` is a writable C string.
        convert_result(unsafe { create_from_template(template, SYS_openat, flags, 0o600) })
    }
    realpath, __realpath_chk: fn(path: usize, output: *mut c_char) -> *mut c_char {
        // SAFETY: `path` is a C string, and `output` is null or has `PATH_MAX` bytes.
        unsafe {
            return_path(output, PATH_MAX as usize, |buffer, size| {
                emulate_system_call(SYS_realpath, [WORKING_DIRECTORY, path, buffer, size])
            })
        }
    }
}

/// Fills `output`, and returns `result`.
unsafe fn describe_file_system(result: isize, output: *mut libc::statvfs) -> isize {
    // SAFETY: the caller guarantees `output`, which consists of integers.
    let totals = unsafe {
        output.write_bytes(0, 1);
        &mut *output
    };
    (totals.f_bsize, totals.f_frsize, totals.f_namemax) = (BLOCK_SIZE as u64, BLOCK_SIZE as u64, 255);
    [totals.f_blocks, totals.f_bfree, totals.f_bavail, totals.f_files, totals.f_ffree, totals.f_favail] =
        [BLOCK_COUNT; 6];
    result
}

/// Completes the name in `template`, and makes the system call `number` for that path.
unsafe fn create_from_template(template: *mut c_char, number: c_long, third: usize, fourth: usize) -> CallResult {
    // SAFETY: the caller guarantees that `template` is a writable C string.
    unsafe {
        let prefix_length = CStr::from_ptr(template).to_bytes().strip_suffix(TEMPLATE_SUFFIX).ok_or(EINVAL)?.len();
        loop {
            let suffix = std::slice::from_raw_parts_mut(template.add(prefix_length).cast(), TEMPLATE_SUFFIX.len());
            crate::entropy::fill_entropy(suffix);
            suffix.iter_mut().for_each(|byte| *byte = b'a' + *byte % 26);
            match emulate_system_call(number, [WORKING_DIRECTORY, template as usize, third, fourth]) {
                Err(EEXIST) => {}
                result => return result,
            }
        }
    }
}

/// Lets `write_path` fill `output`, or a new block of `malloc` if that is null. Returns the buffer, or null.
unsafe fn return_path(
    output: *mut c_char,
    size: usize,
    write_path: impl Fn(usize, usize) -> CallResult,
) -> *mut c_char {
    let mut scratch = vec![0; if output.is_null() { PATH_MAX as usize } else { 0 }];
    let (buffer, size) = if output.is_null() { (scratch.as_mut_ptr(), scratch.len()) } else { (output, size) };
    match write_path(buffer as usize, size).map_err(set_errno) {
        // SAFETY: `write_path` has written a C string.
        Ok(_) if output.is_null() => unsafe { strdup(buffer) },
        Ok(_) => output,
        Err(()) => ptr::null_mut(),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getcwd(output: *mut c_char, size: usize) -> *mut c_char {
    // SAFETY: `output` is null or has `size` bytes.
    unsafe { return_path(output, size, |buffer, size| emulate_system_call(SYS_getcwd, [buffer, size, 0, 0])) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mkdtemp(template: *mut c_char) -> *mut c_char {
    // SAFETY: `template` is a writable C string.
    unsafe { create_from_template(template, SYS_mkdirat, 0o700, 0) }
        .map_err(set_errno)
        .map_or(ptr::null_mut(), |_| template)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn remove(path: usize) -> isize {
    // SAFETY: `path` is a C string.
    unsafe {
        match emulate_system_call(SYS_unlinkat, [WORKING_DIRECTORY, path, 0, 0]) {
            Err(EISDIR) => rmdir(path),
            result => convert_result(result),
        }
    }
}

#[unsafe(export_name = "__relaysim_inotify_init1")]
extern "C" fn create_inotify_instance(flags: usize) -> isize {
    // SAFETY: the call takes no pointer.
    convert_result(unsafe { emulate_system_call(SYS_inotify_init1, [flags]) })
}
// An alias, as in `denied.rs`, so that a test can define a stub of this name.
std::arch::global_asm!(".globl inotify_init1\n.set inotify_init1, {}", sym create_inotify_instance);
