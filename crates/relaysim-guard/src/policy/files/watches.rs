//! inotify's system calls, and the events of file operations. The instances and their queues are in `relaysim-libc`.
//!
//! An operation records events only for inodes that the host's process has watched, and reports them when it has ended.

use super::open_file::OpenFile;
use super::path_calls::emulate_path_call;
use super::table::HostFiles;
use crate::filesystem::{Entry, Inode};
use crate::policy::CallResult;
use crate::state;
use libc::*;
use relaysim_format::{FileEvent, InotifyCall};
use std::rc::Rc;

/// Older versions of the libc crate lack it.
const IN_EXCL_UNLINK: u32 = 0x0400_0000;

/// Returns `None` unless the test has called `Sim::virtualize_std`.
///
/// # Safety
/// `arguments` must be valid for the system call `number`.
pub(super) unsafe fn emulate_inotify_call(number: c_long, arguments: [usize; 4]) -> Option<CallResult> {
    let hooks = state::get_active_hooks().filter(|hooks| (hooks.is_std_virtualized)())?;
    let [first, second, third, _] = arguments;
    Some((hooks.manage_inotify)(match number {
        SYS_inotify_init1 => InotifyCall::Create { flags: first as c_int },
        SYS_inotify_rm_watch => InotifyCall::RemoveWatch { descriptor: first as c_int, watch_descriptor: second as _ },
        _ => {
            // SAFETY: the caller guarantees the arguments.
            let inode_number = unsafe { emulate_path_call(number, arguments) }?.map(|number| number as u64);
            InotifyCall::AddWatch { descriptor: first as c_int, inode_number, mask: third as u32 }
        }
    }))
}

fn get_type_flag(inode: &Inode) -> u32 {
    if inode.is_directory() { IN_ISDIR } else { 0 }
}

impl HostFiles<'_> {
    /// Returns the number of `inode`.
    pub(super) fn watch_inode(&mut self, inode: &Rc<Inode>, mask: u32) -> CallResult {
        if mask & IN_ONLYDIR != 0 && !inode.is_directory() {
            return Err(ENOTDIR);
        }
        inode.check_access(R_OK)?;
        self.get_tree().watched_inodes.insert(inode.number, Rc::downgrade(inode));
        Ok(inode.number as usize)
    }

    fn is_watched(&mut self, inode: &Rc<Inode>) -> bool {
        // A descriptor can come from another host, whose inodes have the same numbers.
        self.get_tree().watched_inodes.get(&inode.number).is_some_and(|other| other.as_ptr() == Rc::as_ptr(inode))
    }

    fn record_event(&mut self, inode: &Rc<Inode>, mask: u32, cookie: u32, name: &[u8]) {
        if self.is_watched(inode) {
            let mut event = FileEvent { inode_number: inode.number, mask, cookie, name: [0; _] };
            event.name[..name.len()].copy_from_slice(name);
            self.queue_event(event);
        }
    }

    /// Follows an operation on the inode of `entry`, which its directory reports too.
    pub(super) fn record_change(&mut self, entry: &Entry, mask: u32) {
        self.record_operation(entry, mask, 0);
    }

    /// Follows `chown` with the user and group `ids`, of which -1 selects none.
    pub(super) fn record_new_owner(&mut self, entry: &Entry, ids: [usize; 2]) {
        self.record_change(entry, if ids.map(|id| id as c_int) == [-1; 2] { 0 } else { IN_ATTRIB });
    }

    /// As [`Self::record_change`], for an operation that `IN_EXCL_UNLINK` hides after the removal of the file's entry.
    pub(super) fn record_access(&mut self, file: &OpenFile, mask: u32) {
        if file.flags.get() & O_PATH == 0 {
            self.record_operation(&file.entry, mask, IN_EXCL_UNLINK);
        }
    }

    fn record_operation(&mut self, entry: &Entry, mask: u32, unlinked_flag: u32) {
        let Some(inode) = entry.inode.as_ref().filter(|_| mask != 0 && !self.get_tree().watched_inodes.is_empty())
        else {
            return;
        };
        // The file can have been renamed since it was opened, and `.` is not the name of a directory.
        let (directory, name) = inode.get_latest_link();
        let entry = if entry.is_current() { entry } else { &Entry { directory, name, inode: Some(inode.clone()) } };
        let is_unnamed = entry.name.is_empty();
        let mask = mask | get_type_flag(inode) | if is_unnamed || entry.is_current() { 0 } else { unlinked_flag };
        if !is_unnamed {
            self.record_event(&entry.directory, mask, 0, &entry.name);
        }
        self.record_event(inode, mask, 0, b"");
    }

    /// Follows the creation of `entry` for `inode`.
    pub(super) fn record_creation(&mut self, entry: &Entry, inode: &Rc<Inode>) {
        if inode.link_count.get() > 1 {
            self.record_event(inode, IN_ATTRIB, 0, b"");
        }
        self.record_event(&entry.directory, IN_CREATE | get_type_flag(inode), 0, &entry.name);
    }

    /// Follows the removal of `entry`.
    pub(super) fn record_removal(&mut self, entry: &Entry, inode: &Rc<Inode>) {
        if !inode.is_directory() {
            self.record_event(inode, IN_ATTRIB, 0, b"");
        }
        self.record_release(inode);
        self.record_event(&entry.directory, IN_DELETE | get_type_flag(inode), 0, &entry.name);
    }

    /// Follows the move of `inode`. `destination` has the inode that it has replaced.
    pub(super) fn record_rename(&mut self, source: &Entry, destination: &Entry, inode: &Rc<Inode>) {
        if destination.inode.as_ref().is_some_and(|replaced_inode| Rc::ptr_eq(replaced_inode, inode)) {
            return;
        }
        let tree = self.get_tree();
        tree.last_cookie = tree.last_cookie % u32::MAX + 1;
        let cookie = tree.last_cookie;
        self.record_event(&source.directory, IN_MOVED_FROM | get_type_flag(inode), cookie, &source.name);
        self.record_event(&destination.directory, IN_MOVED_TO | get_type_flag(inode), cookie, &destination.name);
        if let Some(replaced_inode) = &destination.inode {
            self.record_event(replaced_inode, IN_ATTRIB | get_type_flag(replaced_inode), 0, b"");
        }
        self.record_event(inode, IN_MOVE_SELF, 0, b"");
        destination.inode.iter().for_each(|replaced_inode| self.record_release(replaced_inode));
    }

    /// Follows the close of the last descriptor of `file`.
    pub(super) fn record_close(&mut self, file: &OpenFile) {
        let mask = if file.flags.get() & O_ACCMODE == O_RDONLY { IN_CLOSE_NOWRITE } else { IN_CLOSE_WRITE };
        self.record_access(file, mask);
        self.record_release(&file.inode);
    }

    /// Ends the watches of `inode` if it has neither a link nor a descriptor.
    fn record_release(&mut self, inode: &Rc<Inode>) {
        if inode.link_count.get() == 0
            && self.is_watched(inode)
            && !self.iterate_open_files().any(|file| Rc::ptr_eq(&file.inode, inode))
        {
            self.record_event(inode, IN_DELETE_SELF, 0, b"");
            self.get_tree().watched_inodes.remove(&inode.number);
        }
    }
}
