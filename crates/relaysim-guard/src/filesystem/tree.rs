//! Path resolution, and changes of directories.

use super::change_log::ChangeLog;
use super::{Contents, Errno, Inode, InodeKind};
use libc::{EBUSY, EEXIST, EINVAL, EISDIR, ELOOP, ENAMETOOLONG, ENOENT, ENOTDIR, ENOTEMPTY, W_OK, X_OK};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};

pub(super) const DEFAULT_UMASK: u32 = 0o022;
const MAX_NAME_LENGTH: usize = 255;
const MAX_SYMLINK_COUNT: u32 = 40;

/// A name in a directory, and its inode if it has one.
#[derive(Clone)]
pub struct Entry {
    pub directory: Rc<Inode>,
    pub name: Vec<u8>,
    pub inode: Option<Rc<Inode>>,
}

impl Entry {
    pub fn require_inode(&self) -> Result<&Rc<Inode>, Errno> {
        self.inode.as_ref().ok_or(ENOENT)
    }

    pub fn get_path(&self) -> Vec<u8> {
        match &self.inode {
            Some(inode) if inode.is_directory() => inode.get_path(),
            _ => self.directory.get_child_path(&self.name),
        }
    }

    /// Whether the directory still has this name for this inode.
    pub fn is_current(&self) -> bool {
        let find_inode = |entries: std::cell::RefMut<'_, BTreeMap<_, _>>| entries.get(&self.name).map(Rc::as_ptr);
        self.directory.borrow_entries().ok().and_then(find_inode) == self.inode.as_ref().map(Rc::as_ptr)
    }

    fn is_below(&self, inode: &Rc<Inode>) -> bool {
        self.directory.iterate_ancestors().any(|ancestor| Rc::ptr_eq(&ancestor, inode))
    }

    fn check_name(&self) -> Result<(), Errno> {
        if matches!(&self.name[..], b"." | b"..") { Err(EBUSY) } else { Ok(()) }
    }

    pub fn check_creation(&self) -> Result<(), Errno> {
        match self.inode {
            Some(_) => Err(EEXIST),
            None if self.directory.link_count.get() == 0 => Err(ENOENT),
            None => self.directory.check_access(W_OK),
        }
    }

    fn check_removal(&self, expects_directory: bool) -> Result<(), Errno> {
        self.require_inode().and_then(|_| self.directory.check_access(W_OK))?;
        match (self.require_inode()?.borrow_entries(), expects_directory) {
            (Ok(_), false) => Err(EISDIR),
            (Ok(entries), true) if !entries.is_empty() => Err(ENOTEMPTY),
            (Err(_), true) => Err(ENOTDIR),
            _ => self.check_name(),
        }
    }
}

pub struct Tree {
    root: Rc<Inode>,
    pub working_directory: Rc<Inode>,
    /// That of the host's process.
    pub umask: u32,
    /// By number, the inodes that the host's process has passed to `inotify_add_watch`.
    pub watched_inodes: BTreeMap<u64, Weak<Inode>>,
    /// That of the latest rename.
    pub last_cookie: u32,
    pub change_log: ChangeLog,
    inodes: Vec<Weak<Inode>>,
    last_inode_number: u64,
    /// The host's wall clock.
    pub now_ns: i64,
    /// Seeds the [`Contents`] of each new file.
    pub rng: fastrand::Rng,
}

impl Tree {
    pub(super) fn new() -> Self {
        let root = Inode::new(InodeKind::Directory(Default::default()), 1, 0);
        root.link_count.set(1);
        let working_directory = root.clone();
        Self {
            root,
            working_directory,
            umask: DEFAULT_UMASK,
            watched_inodes: BTreeMap::new(),
            last_cookie: 0,
            change_log: ChangeLog::default(),
            inodes: Vec::new(),
            last_inode_number: 1,
            now_ns: 0,
            rng: fastrand::Rng::with_seed(0),
        }
    }

    /// Resolves `path` from the directory `start`. `follows_symlink` applies to the last component.
    pub fn resolve_path(&self, start: &Rc<Inode>, path: &[u8], follows_symlink: bool) -> Result<Entry, Errno> {
        self.walk_path(start, path, follows_symlink, &mut 0)
    }

    fn walk_path(
        &self,
        start: &Rc<Inode>,
        path: &[u8],
        follows_symlink: bool,
        symlink_count: &mut u32,
    ) -> Result<Entry, Errno> {
        let directory = if *path.first().ok_or(ENOENT)? == b'/' { &self.root } else { start };
        let mut entry = Entry { directory: directory.clone(), name: b".".into(), inode: Some(directory.clone()) };
        let mut names = path.split(|&byte| byte == b'/').peekable();
        while let Some(name) = names.find(|name| !name.is_empty()) {
            let directory = entry.inode.ok_or(ENOENT)?;
            let inode = match (name, directory.borrow_entries()?) {
                _ if let Err(code) = directory.check_access(X_OK) => return Err(code),
                _ if name.len() > MAX_NAME_LENGTH || path.len() >= libc::PATH_MAX as usize => return Err(ENAMETOOLONG),
                (b".", _) => Some(directory.clone()),
                (b"..", _) => Some(directory.get_parent()),
                (_, entries) => entries.get(name).cloned(),
            };
            entry = match inode.as_ref().map(|inode| &inode.kind) {
                Some(InodeKind::Symlink(_)) if *symlink_count == MAX_SYMLINK_COUNT => return Err(ELOOP),
                Some(InodeKind::Symlink(target)) if follows_symlink || names.peek().is_some() => {
                    *symlink_count += 1;
                    self.walk_path(&directory, target, true, symlink_count)?
                }
                _ => Entry { directory, name: name.into(), inode },
            };
        }
        let is_file = entry.inode.as_ref().is_some_and(|inode| !inode.is_directory());
        if is_file && path.ends_with(b"/") { Err(ENOTDIR) } else { Ok(entry) }
    }

    /// Returns an inode without a link.
    pub fn create_inode(&mut self, kind: InodeKind) -> Rc<Inode> {
        self.last_inode_number += 1;
        let inode = Inode::new(kind, self.last_inode_number, self.now_ns);
        _ = inode.borrow_contents().map(|mut contents| contents.sampling_seed = self.rng.u64(..));
        self.inodes.push(Rc::downgrade(&inode));
        inode
    }

    fn apply_change<const COUNT: usize>(&mut self, entries: [Entry; COUNT]) {
        entries.iter().for_each(|entry| entry.directory.modification_ns.set(self.now_ns));
        self.change_log.apply_change(&entries);
    }

    pub fn add_link(&mut self, entry: Entry, inode: Rc<Inode>) -> Result<(), Errno> {
        entry.check_creation().map(|()| self.apply_change([Entry { inode: Some(inode), ..entry }]))
    }

    pub fn remove_link(&mut self, entry: Entry, expects_directory: bool) -> Result<(), Errno> {
        entry.check_removal(expects_directory).map(|()| self.apply_change([Entry { inode: None, ..entry }]))
    }

    pub fn rename_link(&mut self, source: Entry, destination: Entry) -> Result<(), Errno> {
        let inode = source.check_name().and(source.require_inode())?.clone();
        if destination.is_below(&inode) {
            return Err(EINVAL);
        }
        match &destination.inode {
            Some(replaced_inode) if Rc::ptr_eq(replaced_inode, &inode) => return Ok(()),
            Some(replaced_inode) if source.is_below(replaced_inode) => return Err(ENOTEMPTY),
            _ => source.directory.check_access(W_OK)?,
        }
        let result = match destination.inode {
            Some(_) => destination.check_removal(inode.is_directory()),
            None => destination.check_creation(),
        };
        // A move changes the directory's entry for its parent. Linux checks that before the emptiness of the destination.
        if inode.is_directory()
            && !Rc::ptr_eq(&source.directory, &destination.directory)
            && matches!(result, Ok(()) | Err(ENOTEMPTY))
        {
            inode.check_access(W_OK)?;
        }
        result?;
        self.apply_change([Entry { inode: None, ..source }, Entry { inode: Some(inode), ..destination }]);
        Ok(())
    }

    /// Creates or replaces a synced file at `path`, with its directories.
    pub fn install_inode(&mut self, path: &[u8], kind: InodeKind) -> Result<Rc<Inode>, Errno> {
        for length in (1..path.len()).filter(|&index| path[index] == b'/') {
            let entry = self.resolve_path(&self.working_directory, &path[..length], true)?;
            if entry.inode.is_none() {
                let directory = self.create_inode(InodeKind::Directory(Default::default()));
                entry.directory.replace_entry(&entry.name, Some(directory));
            }
        }
        let (entry, inode) = (self.resolve_path(&self.working_directory, path, false)?, self.create_inode(kind));
        entry.inode.as_ref().map_or(Ok(()), |_| entry.check_removal(false))?;
        entry.directory.replace_entry(&entry.name, Some(inode.clone()));
        Ok(inode)
    }

    pub fn install_file(&mut self, path: &[u8], bytes: &'static [u8]) -> Result<Rc<Inode>, Errno> {
        self.install_inode(path, InodeKind::File(Contents::new(bytes).into()))
    }

    pub fn list_inodes(&mut self) -> Vec<Rc<Inode>> {
        self.inodes.retain(|inode| inode.strong_count() > 0);
        self.inodes.iter().filter_map(Weak::upgrade).collect()
    }

    /// Syncs the data of a file, or the entries of a directory.
    pub fn sync_inode(&mut self, inode: &Rc<Inode>) {
        if let Ok(mut contents) = inode.borrow_contents() {
            return contents.sync_data();
        }
        self.change_log.sync_directory(inode);
    }

    pub fn sync_all(&mut self) {
        self.change_log = ChangeLog::default();
        self.list_inodes().iter().for_each(|inode| self.sync_inode(inode));
    }

    /// Drops a part of what is not synced, and returns the affected paths.
    pub fn lose_power(&mut self, rng: &mut fastrand::Rng) -> BTreeSet<Vec<u8>> {
        let mut inodes = self.list_inodes();
        let mut paths = std::mem::take(&mut self.change_log).lose_power(rng);
        // The entries of a lost directory do not count as links.
        while let Some(inode) = inodes.pop() {
            if let (0, Ok(mut entries)) = (inode.link_count.get(), inode.borrow_entries()) {
                let children = std::mem::take(&mut *entries).into_values();
                inodes.extend(children.inspect(|child| child.link_count.update(|count| count - 1)));
            }
        }
        for inode in self.list_inodes().iter().filter(|inode| inode.link_count.get() > 0) {
            let has_loss = inode.borrow_contents().is_ok_and(|mut contents| contents.lose_power(rng));
            paths.extend(has_loss.then(|| inode.get_path()));
        }
        paths
    }
}

#[cfg(test)]
mod tests {
    use super::super::change_log::MAX_SEPARATE_CHANGE_COUNT;
    use super::*;

    fn find_entry(tree: &Tree, path: &str) -> Entry {
        tree.resolve_path(&tree.root, path.as_bytes(), true).unwrap()
    }

    /// Returns the lengths that `state/epoch` can have after it was replaced by a longer file and the power failed.
    fn list_outcomes(syncs_file: bool, synced_directory: &str) -> Vec<usize> {
        let run_seed = |seed| {
            let mut tree = Tree::new();
            tree.install_file(b"state/epoch", b"9").unwrap();
            let file = tree.create_inode(InodeKind::File(Default::default()));
            tree.add_link(find_entry(&tree, "state/new"), file.clone()).unwrap();
            file.borrow_contents().unwrap().write_at(0, b"10");
            syncs_file.then(|| tree.sync_inode(&file));
            tree.rename_link(find_entry(&tree, "state/new"), find_entry(&tree, "state/epoch")).unwrap();
            tree.sync_inode(&find_entry(&tree, synced_directory).inode.unwrap());
            tree.lose_power(&mut fastrand::Rng::with_seed(seed));
            find_entry(&tree, "state/epoch").inode.unwrap().borrow_contents().unwrap().get_length()
        };
        BTreeSet::from_iter((0..100).map(run_seed)).into_iter().collect()
    }

    #[test]
    fn merged_changes_are_lost_together_until_their_directory_is_synced() {
        let run_seed = |seed, synced_directory| {
            let mut tree = Tree::new();
            _ = [&b"outer/inner/file"[..], b"unchanged/file"].map(|path| tree.install_file(path, b"").unwrap());
            for (source, destination) in [("outer/inner", "inner"), ("outer", "inner/outer")] {
                tree.rename_link(find_entry(&tree, source), find_entry(&tree, destination)).unwrap();
            }
            for _ in 0..MAX_SEPARATE_CHANGE_COUNT {
                let file = tree.create_inode(InodeKind::File(Default::default()));
                tree.add_link(find_entry(&tree, "inner/new"), file).unwrap();
                tree.remove_link(find_entry(&tree, "inner/new"), false).unwrap();
            }
            assert!(tree.list_inodes().len() < MAX_SEPARATE_CHANGE_COUNT);
            tree.sync_inode(&find_entry(&tree, synced_directory).inode.unwrap());
            tree.lose_power(&mut fastrand::Rng::with_seed(seed));
            [&b"outer/inner/file"[..], b"inner/outer/."].map(|path| tree.resolve_path(&tree.root, path, true).is_ok())
        };
        let list_outcomes = |directory| BTreeSet::from_iter((0..12).map(|seed| run_seed(seed, directory)));
        assert_eq!(list_outcomes("unchanged"), [[false, true], [true, false]].into());
        assert_eq!(list_outcomes("/"), [[false, true]].into());
    }

    /// Returns the inodes below `directory`, once for each link.
    fn list_descendants(directory: &Rc<Inode>) -> Vec<Rc<Inode>> {
        let children = directory.borrow_entries().map_or(Vec::new(), |entries| entries.values().cloned().collect());
        children.iter().flat_map(list_descendants).chain([directory.clone()]).collect()
    }

    #[test]
    fn synced_inodes_stay_reachable_once_after_random_changes() {
        for seed in 0..2000 {
            let (mut tree, mut rng) = (Tree::new(), fastrand::Rng::with_seed(seed));
            let mut synced_numbers = BTreeSet::new();
            for _ in 0..80 {
                let inodes = list_descendants(&tree.root);
                let directories = Vec::from_iter(inodes.iter().filter(|inode| inode.is_directory()));
                let [first, second] = [(); 2].map(|()| {
                    tree.resolve_path(rng.choice(&directories).unwrap(), &[rng.u8(b'a'..=b'c')], false).unwrap()
                });
                match rng.u8(..16) {
                    operation @ 0..6 => {
                        let kind = match operation {
                            0..4 => InodeKind::Directory(Default::default()),
                            _ => InodeKind::File(Default::default()),
                        };
                        let inode = tree.create_inode(kind);
                        _ = tree.add_link(first, inode);
                    }
                    6..12 => _ = tree.rename_link(first, second),
                    12..14 => _ = tree.remove_link(first, rng.bool()),
                    14 => tree.change_log.merge_old_changes(rng.usize(..4)),
                    _ => {
                        tree.sync_inode(&first.directory);
                        synced_numbers
                            .extend(first.directory.borrow_entries().unwrap().values().map(|inode| inode.number));
                    }
                }
                synced_numbers =
                    &synced_numbers & &list_descendants(&tree.root).iter().map(|inode| inode.number).collect();
            }
            tree.lose_power(&mut rng);
            let inodes = list_descendants(&tree.root);
            for inode in &inodes {
                let entry = tree.resolve_path(&tree.root, &inode.get_path(), false).unwrap();
                assert!(inode.link_count.get() == 1 && Rc::ptr_eq(inode, &entry.inode.unwrap()), "seed {seed}");
            }
            assert!(synced_numbers.is_subset(&inodes.iter().map(|inode| inode.number).collect()), "seed {seed}");
        }
    }

    #[test]
    fn files_that_pass_through_unsynced_directories_are_freed() {
        let mut tree = Tree::new();
        let paths = Vec::from_iter((0..1002).map(|index| format!("{index}/job")));
        paths.iter().for_each(|path| _ = tree.install_file(format!("{path}.lock").as_bytes(), b"").unwrap());
        for index in 0..4 * MAX_SEPARATE_CHANGE_COUNT {
            let file = tree.create_inode(InodeKind::File(Default::default()));
            let route = [0, 1 + index % 1000, 1001].map(|index| &paths[index]);
            tree.add_link(find_entry(&tree, route[0]), file).unwrap();
            route
                .windows(2)
                .for_each(|pair| tree.rename_link(find_entry(&tree, pair[0]), find_entry(&tree, pair[1])).unwrap());
            tree.remove_link(find_entry(&tree, route[2]), false).unwrap();
        }
        assert!(tree.list_inodes().len() < 2 * MAX_SEPARATE_CHANGE_COUNT);
    }

    /// `source` moves a file into each of many directories. A sync of the first must not store the later renames.
    #[test]
    fn sync_stores_no_old_change_of_another_directory() {
        const DIRECTORY_COUNT: usize = 300;
        let count_survivors = |seed| {
            let mut tree = Tree::new();
            let paths =
                Vec::from_iter((0..DIRECTORY_COUNT).map(|index| [format!("source/{index}"), format!("{index}/file")]));
            for [source, destination] in &paths {
                tree.install_file(source.as_bytes(), b"").and(tree.install_file(destination.as_bytes(), b"")).unwrap();
            }
            for [source, destination] in &paths {
                tree.rename_link(find_entry(&tree, source), find_entry(&tree, destination)).unwrap();
            }
            paths.iter().for_each(|[_, destination]| tree.remove_link(find_entry(&tree, destination), false).unwrap());
            tree.change_log.merge_old_changes(0);
            tree.sync_inode(&find_entry(&tree, "0").inode.unwrap());
            tree.lose_power(&mut fastrand::Rng::with_seed(seed));
            paths.iter().filter(|[source, _]| find_entry(&tree, source).inode.is_none()).count()
        };
        assert_eq!((0..30).map(count_survivors).min(), Some(1));
    }

    #[test]
    fn replacement_needs_a_sync_of_the_file_and_of_its_directory() {
        assert_eq!(list_outcomes(true, "state"), [2]);
        assert_eq!(list_outcomes(true, "/"), [1, 2]);
        assert_eq!(list_outcomes(false, "state"), [0, 2]);
        assert_eq!(list_outcomes(false, "/"), [0, 1, 2]);
    }
}
