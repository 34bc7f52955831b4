//! An open file description, which duplicated descriptors share.

use crate::filesystem::{Entry, Inode};
use crate::memory::range_set::RangeSet;
use crate::policy::CallResult;
use libc::*;
use std::cell::{Cell, RefCell};
use std::mem::offset_of;
use std::ops::Bound;
use std::rc::Rc;

pub(super) struct OpenFile {
    pub inode: Rc<Inode>,
    /// The name by which the file was opened.
    pub entry: Entry,
    pub flags: Cell<c_int>,
    /// For a directory, the number of listed entries.
    pub offset: Cell<usize>,
    /// `LOCK_SH`, `LOCK_EX` or `LOCK_UN`.
    pub lock: Cell<c_int>,
    /// The bytes that are locked with `F_RDLCK` and with `F_WRLCK`.
    pub range_locks: [RefCell<RangeSet>; 2],
    /// A listing continues after this name, so that it skips no entry when another is removed.
    last_name: RefCell<Vec<u8>>,
}

impl OpenFile {
    pub fn new(entry: Entry, inode: Rc<Inode>, flags: c_int) -> Rc<Self> {
        inode.has_reader.update(|has_reader| has_reader || flags & O_ACCMODE != O_WRONLY);
        Rc::new(Self {
            entry: Entry { inode: Some(inode.clone()), ..entry },
            inode,
            flags: flags.into(),
            offset: 0.into(),
            lock: LOCK_UN.into(),
            range_locks: [RangeSet::new(), RangeSet::new()].map(RefCell::new),
            last_name: RefCell::default(),
        })
    }

    pub fn seek_to(&self, distance: isize, whence: c_int) -> CallResult {
        let length = self.inode.borrow_contents().map_or(0, |contents| contents.get_length());
        let (origin, distance) = match whence {
            SEEK_DATA | SEEK_HOLE if distance as usize >= length => return Err(ENXIO),
            SEEK_SET | SEEK_DATA => (0, distance),
            SEEK_CUR => (self.offset.get(), distance),
            SEEK_END => (length, distance),
            SEEK_HOLE => (length, 0),
            _ => return Err(EINVAL),
        };
        self.offset.set((origin as isize).checked_add(distance).filter(|&sum| sum >= 0).ok_or(EINVAL)? as usize);
        Ok(self.offset.get())
    }

    /// Fills `buffer` with the next `dirent64` records, in the order of their names.
    pub fn list_entries(&self, buffer: &mut [u8]) -> CallResult {
        let (entries, parent, mut length) = (self.inode.borrow_entries()?, self.inode.get_parent(), 0);
        let dot_entries = [(&b"."[..], &self.inode), (b"..", &parent)];
        let last_name =
            if self.offset.get() > dot_entries.len() { self.last_name.borrow().clone() } else { Vec::new() };
        let named_entries = entries.range((Bound::Excluded(last_name), Bound::Unbounded));
        let named_entries = named_entries.map(|(name, inode)| (&name[..], inode));
        for (name, inode) in dot_entries.into_iter().skip(self.offset.get()).chain(named_entries) {
            let size = (offset_of!(dirent64, d_name) + name.len() + 1).next_multiple_of(align_of::<dirent64>());
            let Some(output) = buffer.get_mut(length..length + size) else {
                return if length == 0 { Err(EINVAL) } else { Ok(length) };
            };
            self.offset.update(|count| count + 1);
            self.last_name.replace(name.to_vec());
            let numbers = [inode.number, self.offset.get() as u64].map(u64::to_ne_bytes);
            let entry_type = (inode.get_file_type() >> S_IFMT.trailing_zeros()) as u8;
            let mut record = [numbers.as_flattened(), &(size as u16).to_ne_bytes(), &[entry_type], name].concat();
            record.resize(size, 0);
            output.copy_from_slice(&record);
            length += size;
        }
        Ok(length)
    }
}
