//! The system calls on an open file.

use super::disk::{is_on_disk, with_host_disk};
use super::file_mappings::WHOLE_FILE;
use super::metadata::{describe_file_system, describe_inode, extend_metadata, set_times};
use super::open_file::OpenFile;
use super::table::HostFiles;
use crate::filesystem::{BLOCK_SIZE, Errno, Inode, MAX_FILE_LENGTH};
use crate::policy::CallResult;
use crate::policy::arguments::{locate_buffer, write_result};
use crate::policy::clock::sleep_thread;
use crate::policy::escape::Escape;
use libc::*;
use relaysim_format::DiskOperation;
use std::rc::Rc;

const LOCK_RETRY_INTERVAL: timespec = timespec { tv_sec: 0, tv_nsec: 1_000_000 };

/// # Safety
/// `arguments` must be valid for the system call `number`.
pub(super) unsafe fn emulate_open_file_call(number: c_long, arguments: [usize; 4]) -> CallResult {
    let may_wait =
        if number == SYS_flock { arguments[1] as c_int & LOCK_NB == 0 } else { arguments[1] as c_int == F_OFD_SETLKW };
    loop {
        // SAFETY: the caller guarantees the arguments.
        match with_host_disk(|files| unsafe { files.serve_descriptor_call(number, arguments) }) {
            Err(EWOULDBLOCK) if may_wait => sleep_thread(LOCK_RETRY_INTERVAL),
            result => return result,
        };
    }
}

/// Returns the end of a range of a file.
fn check_range(offset: usize, length: usize) -> CallResult {
    match isize::try_from(offset | length) {
        Err(_) => Err(EINVAL),
        Ok(_) if offset + length > MAX_FILE_LENGTH => Err(EFBIG),
        Ok(_) => Ok(offset + length),
    }
}

impl HostFiles<'_> {
    pub(super) unsafe fn serve_descriptor_call(
        &mut self,
        number: c_long,
        [first, second, third, fourth]: [usize; 4],
    ) -> CallResult {
        // std aborts if this fails while it drops a `File`, which the test can keep after the end of its process.
        if (number, second as c_int) == (SYS_fcntl, F_GETFD) {
            return Ok(FD_CLOEXEC as usize);
        }
        let file = self.find_file(first as c_int)?;
        let (inode, access_mode) = (&file.inode, file.flags.get() & O_ACCMODE);
        // SAFETY: each arm accesses only the memory that the kernel would access for `number`.
        unsafe {
            match (number, second as c_int) {
                (SYS_read | SYS_pread64, _) if access_mode == O_WRONLY => return Err(EBADF),
                (SYS_write | SYS_pwrite64 | SYS_fallocate, _) if access_mode == O_RDONLY => return Err(EBADF),
                (SYS_read | SYS_pread64, _) => {
                    let offset = (number == SYS_pread64).then_some(fourth);
                    return self.read_file(&file, offset, &mut *locate_buffer(second, third));
                }
                (SYS_write | SYS_pwrite64, _) => {
                    let offset = (number == SYS_pwrite64).then_some(fourth);
                    return self.write_file(&file, offset, &*locate_buffer(second, third));
                }
                (SYS_lseek, _) => return file.seek_to(second as isize, third as c_int),
                (SYS_getdents64, _) => {
                    let result = file.list_entries(&mut *locate_buffer(second, third as u32 as usize));
                    return result.inspect(|_| self.record_access(&file, IN_ACCESS));
                }
                (SYS_fstat, _) => return write_result(second, describe_inode(inode)),
                (SYS_statx, _) => {
                    return write_result(second, extend_metadata(describe_inode(inode), inode.creation_ns));
                }
                (SYS_fstatfs, _) => return write_result(second, describe_file_system(self.context.is_disk_full)),
                (SYS_dup, _) | (SYS_fcntl, F_DUPFD | F_DUPFD_CLOEXEC) => return self.add_descriptor(file),
                (SYS_fcntl, F_GETFL) => return Ok(file.flags.get() as usize),
                (SYS_fcntl, F_SETFL) => {
                    const MASK: c_int = O_APPEND | O_NONBLOCK;
                    file.flags.update(|flags| flags & !MASK | third as c_int & MASK);
                }
                (SYS_fcntl, command @ (F_OFD_GETLK | F_OFD_SETLK | F_OFD_SETLKW)) => {
                    self.lock_range(&file, command, &mut *(third as *mut flock))?
                }
                // These locks conflict only between processes, and a host has one.
                (SYS_fcntl, F_GETLK) => (*(third as *mut flock)).l_type = F_UNLCK as c_short,
                (SYS_fcntl, F_SETLK | F_SETLKW | F_SETFD) | (SYS_sync_file_range, _) => {}
                (SYS_fchown, _) => self.record_new_owner(&file.entry, [second, third]),
                (SYS_fallocate, FALLOC_FL_KEEP_SIZE) => self.record_access(&file, IN_MODIFY),
                (SYS_fcntl, command) => self.report_escape(Escape::FileFeature, format!("fcntl command {command}"))?,
                (SYS_ioctl, _) => return Err(ENOTTY),
                (SYS_flock, operation) => self.lock_file(&file, operation & !LOCK_NB)?,
                (SYS_close, _) => {
                    self.close_descriptor(first as c_int);
                    if Rc::strong_count(&file) == 1 {
                        self.record_close(&file);
                    }
                }
                (SYS_fchmod, mode) => {
                    inode.permissions.set(mode as u32 & !S_IFMT);
                    self.record_change(&file.entry, IN_ATTRIB);
                }
                (SYS_utimensat, _) => {
                    let mask = set_times(inode, (third as *const [timespec; 2]).as_ref(), self.get_tree().now_ns);
                    self.record_change(&file.entry, mask);
                }
                (SYS_fchdir, _) => self.change_directory(inode)?,
                (SYS_ftruncate, _) if access_mode != O_RDONLY => {
                    self.truncate_file(inode, second)?;
                    self.record_change(&file.entry, IN_MODIFY);
                }
                (SYS_fallocate, 0) => {
                    let length = inode.borrow_contents()?.get_length();
                    let end = check_range(third, fourth)?;
                    if end > length.next_multiple_of(BLOCK_SIZE) {
                        self.request_disk(DiskOperation::Write, true, || inode.get_path())?;
                    }
                    self.truncate_file(inode, end.max(length))?;
                    self.record_access(&file, IN_MODIFY);
                }
                (SYS_fallocate, _) => return Err(EOPNOTSUPP),
                (SYS_fsync | SYS_fdatasync, _) => {
                    self.get_mappings().store_changes(inode, WHOLE_FILE);
                    let result = self.request_disk(DiskOperation::Sync, false, || inode.get_path());
                    if let (Err(EIO), Ok(mut contents)) = (result, inode.borrow_contents()) {
                        contents.fail_write_back();
                    }
                    result?;
                    self.get_tree().sync_inode(inode);
                }
                (SYS_syncfs, _) => self.sync_file_system()?,
                _ => return Err(EINVAL),
            }
        }
        Ok(0)
    }

    fn read_file(&mut self, file: &OpenFile, offset: Option<usize>, buffer: &mut [u8]) -> CallResult {
        let start = offset.unwrap_or(file.offset.get()).min(MAX_FILE_LENGTH);
        if !buffer.is_empty() && start < file.inode.borrow_contents()?.get_length() {
            self.request_disk(DiskOperation::Read, false, || file.inode.get_path())?;
        }
        self.get_mappings().store_changes(&file.inode, start..start + buffer.len());
        let Some(length) = file.inode.borrow_contents()?.read_at(start, buffer) else {
            return self.report_discarded_data(&file.inode);
        };
        file.offset.update(|previous_offset| offset.map_or(start + length, |_| previous_offset));
        self.record_access(file, if length > 0 { IN_ACCESS } else { 0 });
        Ok(length)
    }

    fn write_file(&mut self, file: &OpenFile, offset: Option<usize>, bytes: &[u8]) -> CallResult {
        let length = file.inode.borrow_contents()?.get_length();
        let start = if file.flags.get() & O_APPEND != 0 { length } else { offset.unwrap_or(file.offset.get()) };
        let mut bytes = if bytes.is_empty() {
            bytes
        } else {
            &bytes[..bytes.len().min(self.check_size_limit(check_range(start, 1)?)? - start)]
        };
        let (allocated_length, is_synced) = (length.next_multiple_of(BLOCK_SIZE), file.flags.get() & O_DSYNC != 0);
        if self.context.is_disk_full && start < allocated_length && is_on_disk(&file.inode.get_path()) {
            bytes = &bytes[..bytes.len().min(allocated_length - start)];
        }
        let end = check_range(start, bytes.len())?;
        if !bytes.is_empty() {
            let operation = if is_synced { DiskOperation::Sync } else { DiskOperation::Write };
            self.request_disk(operation, end > allocated_length, || file.inode.get_path())?;
        }
        file.inode.borrow_contents()?.write_at(start, bytes);
        self.get_mappings().load_changes(&file.inode, start.min(length)..end);
        file.inode.modification_ns.set(self.get_tree().now_ns);
        file.offset.update(|previous_offset| offset.map_or(end, |_| previous_offset));
        self.record_access(file, if bytes.is_empty() { 0 } else { IN_MODIFY });
        if is_synced {
            self.get_tree().sync_inode(&file.inode);
        }
        self.limit_usage(end.div_ceil(BLOCK_SIZE) - start / BLOCK_SIZE).map(|()| bytes.len())
    }

    pub(super) fn truncate_file(&mut self, inode: &Rc<Inode>, length: usize) -> Result<(), Errno> {
        let previous_length = inode.borrow_contents()?.get_length();
        if check_range(length, 0)? > previous_length {
            self.check_size_limit(length)?;
        }
        if length != previous_length {
            self.request_disk(DiskOperation::Write, false, || inode.get_path())?;
        }
        inode.borrow_contents()?.set_length(length);
        self.get_mappings().load_changes(inode, length..previous_length);
        inode.modification_ns.set(self.get_tree().now_ns);
        Ok(())
    }

    pub(super) fn change_directory(&mut self, inode: &Rc<Inode>) -> Result<(), Errno> {
        inode.borrow_entries().and(inode.check_access(X_OK)).map(|()| self.get_tree().working_directory = inode.clone())
    }

    fn lock_file(&self, file: &OpenFile, lock: c_int) -> Result<(), Errno> {
        // As on Linux, a conversion first releases the previous lock.
        file.lock.set(LOCK_UN);
        let is_conflict = |other: &Rc<OpenFile>| {
            let locks = [lock, other.lock.get()];
            Rc::ptr_eq(&other.inode, &file.inode) && locks.contains(&LOCK_EX) && !locks.contains(&LOCK_UN)
        };
        if self.iterate_open_files().any(is_conflict) {
            return Err(EWOULDBLOCK);
        }
        file.lock.set(lock);
        Ok(())
    }
}
