//! Memory mappings of files (journal/file-system.md).
//!
//! Each is anonymous memory with a copy of the file. A call on the file first stores what the process has changed in
//! its shared mappings, and then updates them. Invariant: a shared mapping that is not writable equals the file.

use super::table::{HostFiles, with_host_files};
use crate::filesystem::{BLOCK_SIZE, Errno, Inode, MAX_FILE_LENGTH};
use crate::memory::address_space::READ_WRITE;
use crate::policy::CallResult;
use crate::policy::escape::Escape;
use crate::policy::protection::record_protection;
use crate::sys::kernel::call_kernel;
use libc::*;
use relaysim_format::HostId;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub(super) const WHOLE_FILE: Range<usize> = 0..MAX_FILE_LENGTH;

/// Until it is set, calls on anonymous mappings do not use the file table.
static HAS_MAPPED_FILE: AtomicBool = AtomicBool::new(false);

#[derive(Clone)]
struct FileMapping {
    host: HostId,
    inode: Rc<Inode>,
    addresses: Range<usize>,
    offset: usize,
    protection: c_int,
    is_shared: bool,
    /// It is private, or its descriptor was open for writing.
    allows_writes: bool,
}

impl FileMapping {
    fn can_change_file(&self) -> bool {
        self.is_shared && self.protection & PROT_WRITE != 0
    }

    /// Returns the mapped part of `offsets`.
    fn intersect_offsets(&self, offsets: &Range<usize>) -> Range<usize> {
        offsets.start.max(self.offset)..offsets.end.min(self.offset + self.addresses.len())
    }

    fn get_file_offsets(&self) -> Range<usize> {
        0..self.inode.borrow_contents().map_or(0, |contents| contents.get_length())
    }

    fn locate_bytes(&self, offsets: &Range<usize>) -> *mut [u8] {
        std::ptr::slice_from_raw_parts_mut((self.addresses.start + offsets.start - self.offset) as _, offsets.len())
    }

    /// Writes each block of `offsets` that differs from the file.
    fn store_changes(&self, offsets: &Range<usize>) {
        let (true, Ok(mut contents)) = (self.can_change_file(), self.inode.borrow_contents()) else { return };
        let offsets = self.intersect_offsets(&(offsets.start..offsets.end.min(contents.get_length())));
        for start in (offsets.start / BLOCK_SIZE * BLOCK_SIZE..offsets.end).step_by(BLOCK_SIZE) {
            // SAFETY: the bytes are in a writable mapping, which stays mapped while it is in the table.
            let mapped_bytes = unsafe { &*self.locate_bytes(&(start..offsets.end.min(start + BLOCK_SIZE))) };
            let stored_bytes = &mut [0; BLOCK_SIZE][..mapped_bytes.len()];
            if contents.read_at(start, stored_bytes).is_none() || stored_bytes != mapped_bytes {
                contents.write_at(start, mapped_bytes);
            }
        }
    }

    /// Copies `offsets` of the file, and zeros beyond its end. Returns `None` if the bytes have been discarded.
    fn load_bytes(&self, offsets: &Range<usize>) -> Option<()> {
        let offsets = self.intersect_offsets(offsets);
        if offsets.is_empty() {
            return Some(());
        }
        let bytes = self.locate_bytes(&offsets);
        let pages = bytes.addr() / BLOCK_SIZE * BLOCK_SIZE..bytes.addr() + bytes.len();
        // SAFETY: the bytes are in an anonymous mapping, which is writable between the two calls of `set_protection`.
        unsafe {
            let set_protection = |protection: c_int| {
                call_kernel(SYS_mprotect, [pages.start, pages.len(), protection as usize])
                    .expect("the pages are mapped")
            };
            set_protection(READ_WRITE);
            let result =
                offsets.step_by(BLOCK_SIZE).zip((*bytes).chunks_mut(BLOCK_SIZE)).try_for_each(|(start, chunk)| {
                    let stored_bytes = &mut [0; BLOCK_SIZE][..chunk.len()];
                    self.inode.borrow_contents().ok()?.read_at(start, stored_bytes)?;
                    // The holes of a sparse file are never written, so they take no memory.
                    if chunk != stored_bytes {
                        chunk.copy_from_slice(stored_bytes);
                    }
                    Some(())
                });
            set_protection(record_protection(pages.start, pages.len(), self.protection));
            result
        }
    }
}

/// The mappings of live processes, by start address.
#[derive(Default)]
pub(super) struct FileMappings(BTreeMap<usize, FileMapping>);

impl FileMappings {
    pub(super) fn iterate_inodes(&self) -> impl Iterator<Item = &Rc<Inode>> {
        self.0.values().map(|mapping| &mapping.inode)
    }

    fn iterate_shared_mappings(&self, inode: &Inode) -> impl Iterator<Item = &FileMapping> + Clone {
        self.0.values().filter(|mapping| mapping.is_shared && std::ptr::eq(&*mapping.inode, inode))
    }

    /// Precedes a read or a sync of `offsets`.
    pub(super) fn store_changes(&self, inode: &Inode, offsets: Range<usize>) {
        self.iterate_shared_mappings(inode).for_each(|mapping| mapping.store_changes(&offsets));
    }

    /// Follows a change of `offsets`.
    pub(super) fn load_changes(&self, inode: &Inode, offsets: Range<usize>) {
        self.iterate_shared_mappings(inode).for_each(|mapping| _ = mapping.load_bytes(&offsets));
    }

    pub(super) fn store_host_changes(&self, host: HostId) {
        self.0.values().filter(|mapping| mapping.host == host).for_each(|mapping| mapping.store_changes(&WHOLE_FILE));
    }

    /// The changes of a process outlive it in the page cache.
    pub(super) fn end_process(&mut self, host: HostId) {
        self.store_host_changes(host);
        self.0.retain(|_, mapping| mapping.host != host);
    }

    fn split_mapping(&mut self, address: usize) {
        let entry = self.0.range_mut(..address).next_back();
        if let Some((start, first)) = entry.filter(|(_, mapping)| mapping.addresses.contains(&address)) {
            let addresses = address..std::mem::replace(&mut first.addresses.end, address);
            let second = FileMapping { addresses, offset: first.offset + address - start, ..first.clone() };
            self.0.insert(address, second);
        }
    }
}

impl HostFiles<'_> {
    fn add_mapping(&mut self, mapping: FileMapping) -> Result<(), Errno> {
        let offsets = mapping.intersect_offsets(&WHOLE_FILE);
        let is_conflict = |other: &FileMapping| {
            (mapping.can_change_file() || other.can_change_file()) && !other.intersect_offsets(&offsets).is_empty()
        };
        if mapping.is_shared && self.get_mappings().iterate_shared_mappings(&mapping.inode).any(is_conflict) {
            let path = mapping.inode.get_path();
            let operation = format!("a second shared mapping of writable pages of {}", path.escape_ascii());
            return self.report_escape(Escape::FileFeature, operation);
        }
        self.get_mappings().0.insert(mapping.addresses.start, mapping);
        Ok(())
    }

    fn load_mapping(&mut self, mapping: &FileMapping) -> Result<(), Errno> {
        self.get_mappings().store_changes(&mapping.inode, mapping.intersect_offsets(&WHOLE_FILE));
        mapping.load_bytes(&mapping.get_file_offsets()).map_or_else(|| self.report_discarded_data(&mapping.inode), Ok)
    }
}

/// Makes the new anonymous mapping at `start` the result of `mmap` with `arguments`.
pub fn attach_file(start: usize, [_, size, protection, flags, descriptor, offset]: [usize; 6]) -> CallResult {
    HAS_MAPPED_FILE.store(true, Relaxed);
    with_host_files(|files| {
        let file = files.find_file(descriptor as c_int)?;
        let (access_mode, is_shared) = (file.flags.get() & O_ACCMODE, flags as c_int & MAP_SHARED != 0);
        let mapping = FileMapping {
            host: files.get_host(),
            inode: file.inode.clone(),
            addresses: start..start + size.next_multiple_of(BLOCK_SIZE),
            offset,
            protection: protection as c_int,
            is_shared,
            allows_writes: !is_shared || access_mode == O_RDWR,
        };
        if !offset.is_multiple_of(BLOCK_SIZE) || offset > MAX_FILE_LENGTH {
            return Err(EINVAL);
        }
        if access_mode == O_WRONLY || (mapping.can_change_file() && !mapping.allows_writes) {
            return Err(EACCES);
        }
        file.inode.borrow_contents().or(Err(ENODEV))?;
        files.load_mapping(&mapping)?;
        files.add_mapping(mapping).map(|()| start)
    })
}

/// Precedes `munmap`, `mprotect`, `msync` or `madvise` with `MADV_DONTNEED`, which then must not reach the kernel for a
/// file. Returns the number of file mappings in the range.
pub fn prepare_mapping_call(number: c_long, [start, size, flags, _]: [usize; 4]) -> CallResult {
    let end = start.checked_add(size).and_then(|end| end.checked_next_multiple_of(BLOCK_SIZE));
    let (end, flags) = (end.filter(|_| start.is_multiple_of(BLOCK_SIZE)).ok_or(EINVAL)?, flags as c_int);
    let change_mappings = |files: &mut HostFiles<'_>| {
        [start, end].into_iter().for_each(|address| files.get_mappings().split_mapping(address));
        let mappings = Vec::from_iter(files.get_mappings().0.range(start..end).map(|(_, mapping)| mapping.clone()));
        for mapping in &mappings {
            if number == SYS_mprotect && flags & PROT_WRITE != 0 && !mapping.allows_writes {
                return Err(EACCES);
            }
            mapping.store_changes(&WHOLE_FILE);
            if matches!(number, SYS_munmap | SYS_mprotect) {
                files.get_mappings().0.remove(&mapping.addresses.start);
            }
            match number {
                SYS_mprotect => files.add_mapping(FileMapping { protection: flags, ..mapping.clone() })?,
                SYS_madvise if !mapping.is_shared => files.load_mapping(mapping)?,
                SYS_msync if mapping.is_shared && flags & MS_SYNC != 0 => files.get_tree().sync_inode(&mapping.inode),
                SYS_munmap if mapping.can_change_file() => {
                    files.limit_usage(mapping.intersect_offsets(&mapping.get_file_offsets()).len() / BLOCK_SIZE)?;
                }
                _ => {}
            }
        }
        Ok(mappings.len())
    };
    match HAS_MAPPED_FILE.load(Relaxed).then(|| with_host_files(change_mappings)) {
        // The mappings of a dead process have become anonymous.
        None | Some(Err(EIO)) => Ok(0),
        Some(result) => result,
    }
}
