//! The system calls on a path.

use super::disk::with_host_disk;
use super::metadata::{describe_file_system, describe_inode, extend_metadata, set_times};
use super::missing_paths::record_missing_path;
use super::open_file::OpenFile;
use super::table::HostFiles;
use super::{SYS_realpath, SYS_renameat, WORKING_DIRECTORY};
use crate::filesystem::{Entry, Errno, Inode, InodeKind};
use crate::policy::CallResult;
use crate::policy::arguments::{borrow_path, locate_buffer, write_result};
use crate::policy::escape::Escape;
use libc::*;
use relaysim_format::DiskOperation;
use std::ffi::CStr;
use std::rc::Rc;

/// Prefixes of files that libraries read for the CPU count, the time zone or a backtrace, and can do without.
const ABSENT_PATH_PREFIXES: &[&str] = &[
    "/proc/self/cgroup",
    "/proc/self/mountinfo",
    "/sys/fs/cgroup",
    "/proc/cpuinfo",
    "/proc/self/exe",
    "/proc/self/maps",
    "/usr/lib/debug",
    "/etc/localtime",
    "/etc/timezone",
    "/etc/config/system",
    "/dev/sysgenid",
    "/dev/vmclock0",
];

/// # Safety
/// `arguments` must be valid for the system call `number`.
pub(super) unsafe fn emulate_path_call(number: c_long, arguments: [usize; 4]) -> Option<CallResult> {
    let ([first, second, third, _], current_path) = (arguments, c".".as_ptr() as usize);
    // The first two arguments become the directory and the path.
    let (name, arguments) = match number {
        SYS_openat => ("open", arguments),
        SYS_newfstatat | SYS_statx => ("stat", arguments),
        SYS_faccessat => ("access", [first, second, third, 0]),
        SYS_faccessat2 => ("access", arguments),
        SYS_readlinkat => ("readlink", arguments),
        SYS_realpath => ("realpath", arguments),
        SYS_mkdirat => ("mkdir", arguments),
        SYS_mknodat if third as u32 & S_IFMT == S_IFSOCK => ("mknod", arguments),
        SYS_unlinkat => ("unlink", arguments),
        SYS_renameat => ("rename", arguments),
        SYS_linkat => ("link", arguments),
        SYS_fchmodat => ("chmod", arguments),
        SYS_fchownat => ("chown", arguments),
        SYS_utimensat => ("utimensat", arguments),
        SYS_symlinkat => ("symlink", [second, third, first, 0]),
        SYS_chdir => ("chdir", [WORKING_DIRECTORY, first, 0, 0]),
        SYS_truncate => ("truncate", [WORKING_DIRECTORY, first, second, 0]),
        SYS_statfs => ("statfs", [WORKING_DIRECTORY, first, second, 0]),
        SYS_inotify_add_watch => ("inotify_add_watch", [WORKING_DIRECTORY, second, third, 0]),
        SYS_getcwd => ("getcwd", [WORKING_DIRECTORY, current_path, first, second]),
        SYS_sync => ("sync", [WORKING_DIRECTORY, current_path, 0, 0]),
        _ => return None,
    };
    // SAFETY: the caller guarantees the arguments.
    Some(with_host_disk(|files| unsafe {
        let path = borrow_path(arguments[1])?;
        let entry = files.resolve_path(arguments[0], path, follows_symlink(number, arguments));
        if !files.is_virtualized() {
            files.check_input_access(name, path, entry.as_ref().ok(), arguments[2] as c_int)?;
        }
        let result = entry.and_then(|entry| match number {
            SYS_openat if arguments[2] as c_int & O_CREAT != 0 && is_directory_path(path) => Err(EISDIR),
            SYS_symlinkat | SYS_mknodat if entry.inode.is_none() && is_directory_path(path) => Err(ENOENT),
            _ => files.serve_path_call(number, entry, arguments[2], arguments[3]),
        });
        if result == Err(ENOENT) && ["open", "stat", "access", "realpath", "chdir"].contains(&name) {
            record_missing_path(path.to_bytes());
        }
        result
    }))
}

fn is_directory_path(path: &CStr) -> bool {
    path.to_bytes().ends_with(b"/")
}

fn follows_symlink(number: c_long, [_, _, third, fourth]: [usize; 4]) -> bool {
    match number {
        SYS_openat => third as c_int & (O_NOFOLLOW | O_EXCL) == 0,
        SYS_inotify_add_watch => third as u32 & IN_DONT_FOLLOW == 0,
        SYS_newfstatat | SYS_statx | SYS_faccessat2 | SYS_utimensat => fourth as c_int & AT_SYMLINK_NOFOLLOW == 0,
        SYS_readlinkat | SYS_mkdirat | SYS_mknodat | SYS_unlinkat | SYS_renameat | SYS_linkat | SYS_symlinkat
        | SYS_fchownat => false,
        _ => true,
    }
}

/// Returns the permissions that `open` with `flags` needs.
fn get_required_access(flags: c_int) -> c_int {
    match flags & (O_ACCMODE | O_TRUNC) {
        _ if flags & O_PATH != 0 => F_OK,
        O_RDONLY => R_OK,
        _ if flags & O_ACCMODE == O_WRONLY => W_OK,
        _ => R_OK | W_OK,
    }
}

fn copy_prefix(bytes: &[u8], buffer: &mut [u8]) -> usize {
    let length = bytes.len().min(buffer.len());
    buffer[..length].copy_from_slice(&bytes[..length]);
    length
}

impl HostFiles<'_> {
    fn resolve_path(&mut self, directory: usize, path: &CStr, follows_symlink: bool) -> Result<Entry, Errno> {
        let start = match (directory as c_int, path.to_bytes()) {
            (AT_FDCWD, _) | (_, [b'/', ..]) => self.get_tree().working_directory.clone(),
            (descriptor, _) => self.find_file(descriptor)?.inode.clone(),
        };
        self.get_tree().resolve_path(&start, path.to_bytes(), follows_symlink)
    }

    /// Allows the function `name` only to use a device, to read an input, or to miss an optional system file.
    fn check_input_access(
        &mut self,
        name: &str,
        path: &CStr,
        entry: Option<&Entry>,
        flags: c_int,
    ) -> Result<(), Errno> {
        let is_optional = |prefix: &&str| path.to_bytes().starts_with(prefix.as_bytes());
        match (name, entry.and_then(|entry| entry.inode.as_ref())) {
            ("open", Some(inode)) if inode.is_input.get() && flags & (O_ACCMODE | O_TRUNC) != O_RDONLY => {
                self.report_escape(Escape::InputWrite, format!("open({path:?}) for writing"))
            }
            ("open" | "stat" | "access", Some(inode)) if inode.is_input.get() || inode.get_file_type() == S_IFCHR => {
                Ok(())
            }
            // std calls `getcwd` to format a backtrace.
            _ if name == "getcwd" || path.is_empty() || ABSENT_PATH_PREFIXES.iter().any(is_optional) => Err(ENOENT),
            _ => self.report_escape(Escape::File, format!("{name}({path:?})")),
        }
    }

    unsafe fn serve_path_call(&mut self, number: c_long, entry: Entry, third: usize, fourth: usize) -> CallResult {
        let inode = entry.require_inode().cloned();
        if matches!(number, SYS_unlinkat | SYS_linkat | SYS_renameat) && inode.is_ok() {
            self.request_disk(DiskOperation::Write, false, || entry.get_path())?;
        }
        // SAFETY: each arm accesses only the memory that the kernel would access for `number`.
        unsafe {
            match number {
                SYS_openat => return self.open_entry(entry, third as c_int, fourth),
                SYS_newfstatat => return write_result(third, describe_inode(&*inode?)),
                SYS_statx => {
                    return inode.and_then(|inode| {
                        write_result(third, extend_metadata(describe_inode(&inode), inode.creation_ns))
                    });
                }
                SYS_statfs => {
                    return inode.and_then(|_| write_result(third, describe_file_system(self.context.is_disk_full)));
                }
                SYS_readlinkat => {
                    let InodeKind::Symlink(target) = &inode?.kind else { return Err(EINVAL) };
                    return Ok(copy_prefix(target, &mut *locate_buffer(third, fourth)));
                }
                SYS_realpath | SYS_getcwd => {
                    let path = inode.map(|_| [entry.get_path(), vec![0]].concat())?;
                    return Ok(copy_prefix(
                        &path,
                        (&mut *locate_buffer(third, fourth)).get_mut(..path.len()).ok_or(ERANGE)?,
                    ));
                }
                SYS_inotify_add_watch => return self.watch_inode(&inode?, third as u32),
                SYS_mkdirat => _ = self.create_file(Some(entry), InodeKind::Directory(Default::default()), third)?,
                SYS_mknodat => _ = self.create_file(Some(entry), InodeKind::Socket, third)?,
                SYS_symlinkat => {
                    self.create_file(Some(entry), InodeKind::Symlink(borrow_path(third)?.to_bytes().into()), 0o777)?;
                }
                SYS_unlinkat => {
                    self.get_tree().remove_link(entry.clone(), third as c_int & AT_REMOVEDIR != 0)?;
                    self.record_removal(&entry, &inode?);
                }
                SYS_linkat => {
                    let (inode, destination) = (inode?, self.resolve_path(third, borrow_path(fourth)?, false)?);
                    if destination.inode.is_none() && is_directory_path(borrow_path(fourth)?) {
                        return Err(ENOENT);
                    } else if inode.is_directory() {
                        return destination.check_creation().and(Err(EPERM));
                    }
                    self.add_link(destination, &inode)?;
                }
                SYS_renameat => {
                    let destination = self.resolve_path(third, borrow_path(fourth)?, false)?;
                    if is_directory_path(borrow_path(fourth)?) && !inode.clone()?.is_directory() {
                        return Err(ENOTDIR);
                    }
                    self.get_tree().rename_link(entry.clone(), destination.clone())?;
                    self.record_rename(&entry, &destination, &inode?);
                }
                SYS_fchmodat => {
                    inode?.permissions.set(third as u32 & !S_IFMT);
                    self.record_change(&entry, IN_ATTRIB);
                }
                SYS_utimensat => {
                    let mask = set_times(&*inode?, (third as *const [timespec; 2]).as_ref(), self.get_tree().now_ns);
                    self.record_change(&entry, mask);
                }
                SYS_chdir => self.change_directory(&inode?)?,
                SYS_truncate => {
                    let inode = inode?;
                    inode.borrow_contents().and(inode.check_access(W_OK))?;
                    self.truncate_file(&inode, third)?;
                    self.record_change(&entry, IN_MODIFY);
                }
                SYS_faccessat | SYS_faccessat2 => inode?.check_access(third as c_int)?,
                // It reports no error.
                SYS_sync => self.sync_file_system().or_else(|code| if code == EIO { Ok(()) } else { Err(code) })?,
                // `chown`.
                _ => inode.map(|_| self.record_new_owner(&entry, [third, fourth]))?,
            }
        }
        Ok(0)
    }

    fn create_file(&mut self, entry: Option<Entry>, kind: InodeKind, mode: usize) -> Result<Rc<Inode>, Errno> {
        entry.as_ref().map(Entry::check_creation).transpose()?;
        self.request_disk(DiskOperation::Write, true, || entry.as_ref().map_or(b"/".into(), Entry::get_path))?;
        let umask = if matches!(kind, InodeKind::Symlink(_)) { 0 } else { self.get_tree().umask };
        let inode = self.get_tree().create_inode(kind);
        inode.permissions.set(mode as u32 & !umask & 0o7777);
        self.limit_usage(1)?;
        entry.map_or(Ok(()), |entry| self.add_link(entry, &inode)).map(|()| inode)
    }

    fn add_link(&mut self, entry: Entry, inode: &Rc<Inode>) -> Result<(), Errno> {
        self.get_tree().add_link(entry.clone(), inode.clone()).map(|()| self.record_creation(&entry, inode))
    }

    fn open_entry(&mut self, entry: Entry, flags: c_int, mode: usize) -> CallResult {
        self.check_descriptor_limit()?;
        let has_flags = |expected| flags & expected == expected;
        let is_created = entry.inode.is_none() || has_flags(O_TMPFILE);
        let inode = match entry.inode.clone() {
            None if has_flags(O_CREAT) => {
                self.create_file(Some(entry.clone()), InodeKind::File(Default::default()), mode)?
            }
            None => return Err(ENOENT),
            Some(_) if has_flags(O_CREAT | O_EXCL) => return Err(EEXIST),
            Some(inode) if has_flags(O_DIRECTORY) && !inode.is_directory() => return Err(ENOTDIR),
            Some(directory) if has_flags(O_TMPFILE) => {
                directory.check_access(W_OK | X_OK)?;
                self.create_file(None, InodeKind::File(Default::default()), mode)?
            }
            Some(inode) => inode,
        };
        match inode.kind {
            InodeKind::Device(descriptor) => return Ok(descriptor as usize),
            InodeKind::Socket if !has_flags(O_PATH) => return Err(ENXIO),
            InodeKind::Symlink(_) if !has_flags(O_PATH) => return Err(ELOOP),
            InodeKind::Directory(_) if flags & (O_ACCMODE | O_CREAT) != O_RDONLY => return Err(EISDIR),
            _ if !is_created && let Err(code) = inode.check_access(get_required_access(flags)) => return Err(code),
            InodeKind::File(_) if has_flags(O_TRUNC) => self.truncate_file(&inode, 0)?,
            _ => {}
        }
        let is_truncated = has_flags(O_TRUNC) && !is_created && inode.borrow_contents().is_ok();
        let file = OpenFile::new(entry, inode, flags);
        self.record_access(&file, IN_OPEN);
        self.record_change(&file.entry, if is_truncated { IN_MODIFY } else { 0 });
        self.add_descriptor(file)
    }
}
