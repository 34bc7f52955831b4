//! A file of any type. It lives while a directory entry, a descriptor or an unsynced change refers to it.

use super::{Contents, Errno};
use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::ffi::c_int;
use std::rc::{Rc, Weak};

type Entries = BTreeMap<Vec<u8>, Rc<Inode>>;

pub enum InodeKind {
    File(RefCell<Contents>),
    Directory(RefCell<Entries>),
    Symlink(Vec<u8>),
    /// The path of a Unix socket.
    Socket,
    /// Opening it returns this descriptor.
    Device(c_int),
}

pub struct Inode {
    pub kind: InodeKind,
    pub number: u64,
    /// The simulated user owns every inode, so only the owner's bits have an effect.
    pub permissions: Cell<u32>,
    pub link_count: Cell<u32>,
    pub creation_ns: i64,
    pub modification_ns: Cell<i64>,
    /// The test has declared or written the file.
    pub is_input: Cell<bool>,
    pub has_reader: Cell<bool>,
    /// The directory and the name of the latest link.
    link: RefCell<(Weak<Inode>, Vec<u8>)>,
}

impl Inode {
    pub(super) fn new(kind: InodeKind, number: u64, creation_ns: i64) -> Rc<Self> {
        let permissions = Cell::new(if matches!(kind, InodeKind::Directory(_)) { 0o755 } else { 0o600 });
        let (link_count, is_input, has_reader, link) = Default::default();
        Rc::new(Self {
            kind,
            number,
            permissions,
            link_count,
            creation_ns,
            modification_ns: creation_ns.into(),
            is_input,
            has_reader,
            link,
        })
    }

    /// Returns the `S_IFMT` bits.
    pub fn get_file_type(&self) -> u32 {
        match self.kind {
            InodeKind::File(_) => libc::S_IFREG,
            InodeKind::Directory(_) => libc::S_IFDIR,
            InodeKind::Symlink(_) => libc::S_IFLNK,
            InodeKind::Socket => libc::S_IFSOCK,
            InodeKind::Device(_) => libc::S_IFCHR,
        }
    }

    /// Fails unless the owner has each permission in `mode`, which consists of `R_OK`, `W_OK` and `X_OK`.
    pub fn check_access(&self, mode: c_int) -> Result<(), Errno> {
        if (self.permissions.get() >> 6).cast_signed() & mode == mode { Ok(()) } else { Err(libc::EACCES) }
    }

    pub fn is_directory(&self) -> bool {
        self.get_file_type() == libc::S_IFDIR
    }

    pub fn borrow_contents(&self) -> Result<RefMut<'_, Contents>, Errno> {
        if let InodeKind::File(contents) = &self.kind { Ok(contents.borrow_mut()) } else { Err(libc::EISDIR) }
    }

    pub fn borrow_entries(&self) -> Result<RefMut<'_, Entries>, Errno> {
        if let InodeKind::Directory(entries) = &self.kind { Ok(entries.borrow_mut()) } else { Err(libc::ENOTDIR) }
    }

    /// The root is its own parent.
    pub fn get_parent(self: &Rc<Self>) -> Rc<Self> {
        self.iterate_ancestors().nth(1).unwrap_or(self.clone())
    }

    /// Starts with `self`, and ends with the root.
    pub(super) fn iterate_ancestors(self: &Rc<Self>) -> impl Iterator<Item = Rc<Self>> {
        std::iter::successors(Some(self.clone()), |inode| inode.link.borrow().0.upgrade())
    }

    /// Returns the directory and the name of the latest link. The root has no name, nor has a file without any link yet.
    pub fn get_latest_link(self: &Rc<Self>) -> (Rc<Self>, Vec<u8>) {
        (self.get_parent(), self.link.borrow().1.clone())
    }

    pub fn get_path(self: &Rc<Self>) -> Vec<u8> {
        self.get_parent().get_child_path(&self.link.borrow().1)
    }

    pub(super) fn get_child_path(self: &Rc<Self>, name: &[u8]) -> Vec<u8> {
        self.iterate_ancestors().fold(name.to_vec(), |path, inode| [&inode.link.borrow().1[..], &path].join(&b'/'))
    }

    /// Sets or removes the entry `name` of this directory, and returns its previous inode.
    pub(super) fn replace_entry(self: &Rc<Self>, name: &[u8], inode: Option<Rc<Self>>) -> Option<Rc<Self>> {
        let mut entries = self.borrow_entries().expect("an entry belongs to a directory");
        let previous_inode = entries.remove(name).inspect(|inode| inode.link_count.update(|count| count - 1));
        if let Some(inode) = inode {
            inode.link_count.update(|count| count + 1);
            inode.link.replace((Rc::downgrade(self), name.to_vec()));
            entries.insert(name.to_vec(), inode);
        }
        previous_inode
    }
}
