//! The file systems and descriptors of a run. They are on the side heap, so the memory limit does not apply to them.

use super::file_mappings::FileMappings;
use super::missing_paths::list_missing_paths;
use super::open_file::OpenFile;
use crate::filesystem::{BLOCK_SIZE, Contents, Errno, Inode, Tree, create_system_tree};
use crate::memory::heaps::with_side_heap;
use crate::policy::CallResult;
use crate::policy::escape::Escape;
use crate::state;
use relaysim_format::{DiskOperation, FileContext, FileEvent, FileSystems, HostId, InotifyCall};
use std::cell::RefMut;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::c_int;
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::rc::Rc;

/// They exceed the kernel's limit, and precede those of simulated sockets.
pub(super) const DESCRIPTORS: Range<c_int> = 1 << 28..1 << 29;
const LOCAL_NAMES: &str = "127.0.0.1 localhost\n::1 localhost\n";
const MAX_DESCRIPTOR_COUNT: usize = 1 << 20;
const MAX_INODE_COUNT: usize = 2_000_000;
/// Beyond this, contents are discarded. Files, deleted files and earlier versions each have this limit.
const MAX_BLOCK_COUNT: usize = (256 << 20) / BLOCK_SIZE;
/// The usage is measured after this many blocks have been written or files created.
const MEASUREMENT_INTERVAL: usize = MAX_BLOCK_COUNT / 4;

#[derive(Default)]
pub(super) struct FileTable {
    /// A host's file system is created by its first use.
    trees: BTreeMap<HostId, Tree>,
    host_names: Vec<String>,
    /// The contents of `/etc/hosts`, once all hosts have been added.
    hosts_file: Option<&'static str>,
    descriptors: BTreeMap<c_int, (HostId, Rc<OpenFile>)>,
    /// How many numbers each host has tried for a descriptor.
    descriptor_counts: BTreeMap<HostId, usize>,
    mappings: FileMappings,
    unmeasured_count: usize,
    /// Ends the run when the current call has left the side stack, so that the failure has the caller's frames.
    escape: Option<(Escape, String)>,
    /// Raises `SIGXFSZ` at the same point.
    has_exceeded_size_limit: bool,
    /// These are reported at the same point, because they wake tasks.
    events: VecDeque<FileEvent>,
}

/// The table, as the current host uses it.
pub(super) struct HostFiles<'a> {
    table: &'a mut FileTable,
    pub(super) context: FileContext,
    /// Whether the call can still wait for the disk.
    pub(super) can_wait: bool,
    /// The latency for which it must wait.
    pub(super) latency_ms: u64,
}

fn with_table<T>(operation: impl FnOnce(&mut FileTable) -> T) -> T {
    static mut TABLE: Option<FileTable> = None;
    let pointer = &raw mut TABLE;
    // SAFETY: one thread executes, and `operation` runs no code under test and makes no system call.
    with_side_heap(|| operation(unsafe { (*pointer).get_or_insert_default() }))
}

/// Calls `operation`, unless the caller is a destructor of a dead process: production would not run it.
pub(super) fn with_host_files(operation: impl FnOnce(&mut HostFiles<'_>) -> CallResult) -> CallResult {
    let (mut escape, mut raises_signal, mut event_count) = (None, false, 0);
    let result = with_table(|table| {
        let context = state::get_active_hooks().and_then(|hooks| (hooks.get_file_context)());
        let context = context.unwrap_or(FileContext::OUTSIDE_RUN);
        let mut files = HostFiles { table, context, can_wait: false, latency_ms: 0 };
        let result = if files.context.is_alive { operation(&mut files) } else { Err(libc::EIO) };
        escape = table.escape.take().map(Box::new);
        raises_signal = std::mem::take(&mut table.has_exceeded_size_limit);
        event_count = table.events.len();
        // An integer has no padding that could carry bytes of the side stack.
        result.map_or_else(|code| -code as isize, |value| value as isize)
    });
    if event_count > 0 {
        report_events();
    }
    if raises_signal && !state::get_active_hooks().is_some_and(|hooks| (hooks.raise_signal)(libc::SIGXFSZ)) {
        crate::policy::exit::crash_process("SIGXFSZ, for a file beyond RLIMIT_FSIZE,");
    }
    match escape {
        Some(escape) => escape.0.report(&escape.1),
        None => usize::try_from(result).map_err(|_| -result as Errno),
    }
}

#[cold]
fn report_events() {
    let mut event = FileEvent { inode_number: 0, mask: 0, cookie: 0, name: [0; _] };
    while with_table(|table| table.events.pop_front().map(|next_event| event = next_event).is_some()) {
        state::get_active_hooks().map(|hooks| (hooks.manage_inotify)(InotifyCall::Report(&event)));
    }
}

impl HostFiles<'_> {
    pub(super) fn queue_event(&mut self, event: FileEvent) {
        self.table.events.push_back(event);
    }

    pub(super) fn is_virtualized(&self) -> bool {
        self.context.is_virtualized
    }

    pub(super) fn get_tree(&mut self) -> &mut Tree {
        let tree = self.table.get_tree(self.context.host);
        tree.now_ns = self.context.wall_ns as i64;
        tree
    }

    pub(super) fn get_host(&self) -> HostId {
        self.context.host
    }

    pub(super) fn get_mappings(&mut self) -> &mut FileMappings {
        &mut self.table.mappings
    }

    pub(super) fn sync_file_system(&mut self) -> Result<(), Errno> {
        self.request_disk(DiskOperation::Sync, false, || b"/".into())?;
        self.table.mappings.store_host_changes(self.context.host);
        self.get_tree().sync_all();
        Ok(())
    }

    pub(super) fn report_discarded_data<T>(&mut self, inode: &Rc<Inode>) -> Result<T, Errno> {
        self.report_escape(
            Escape::FileLimit,
            format!("a read of discarded data in {}", inode.get_path().escape_ascii()),
        )
    }

    /// Ends the run instead of returning from the current call.
    pub(super) fn report_escape<T>(&mut self, escape: Escape, operation: String) -> Result<T, Errno> {
        self.table.escape = Some((escape, operation));
        Err(libc::EIO)
    }

    pub(super) fn find_file(&self, descriptor: c_int) -> Result<Rc<OpenFile>, Errno> {
        Ok(self.table.descriptors.get(&descriptor).ok_or(libc::EBADF)?.1.clone())
    }

    pub(super) fn iterate_open_files(&self) -> impl Iterator<Item = &Rc<OpenFile>> {
        self.table.descriptors.values().map(|(_, file)| file)
    }

    pub(super) fn check_descriptor_limit(&self) -> Result<(), Errno> {
        let limit = state::get_active_hooks().and_then(|hooks| (hooks.get_file_limit)());
        let is_reached = limit.is_some_and(|limit| self.table.count_descriptors(self.context.host) >= limit);
        if is_reached { Err(libc::EMFILE) } else { Ok(()) }
    }

    /// Returns `RLIMIT_FSIZE`, unless a file of `length` bytes exceeds it.
    pub(super) fn check_size_limit(&mut self, length: usize) -> CallResult {
        let limit = crate::policy::resource_limits::get_resource_limit(libc::RLIMIT_FSIZE).rlim_cur as usize;
        self.table.has_exceeded_size_limit = length > limit;
        if length > limit { Err(libc::EFBIG) } else { Ok(limit) }
    }

    /// A number is reused as late as possible, so that a stream of a dead process cannot reach another file.
    ///
    /// Each host has its own numbers, which no other host affects. The test's precede them.
    pub(super) fn add_descriptor(&mut self, file: Rc<OpenFile>) -> CallResult {
        self.check_descriptor_limit()?;
        let FileTable { descriptors, descriptor_counts, host_names, .. } = self.table;
        let (first_offset, stride, number_count) = match self.context.host.0 as usize {
            index if index >= host_names.len() => (0, 1, MAX_DESCRIPTOR_COUNT),
            index => (
                MAX_DESCRIPTOR_COUNT + index,
                host_names.len(),
                (DESCRIPTORS.len() - MAX_DESCRIPTOR_COUNT) / host_names.len(),
            ),
        };
        let descriptor_count = descriptor_counts.entry(self.context.host).or_default();
        for _ in 0..if descriptors.len() < MAX_DESCRIPTOR_COUNT { number_count } else { 0 } {
            let descriptor = DESCRIPTORS.start + (first_offset + *descriptor_count % number_count * stride) as c_int;
            *descriptor_count += 1;
            if let std::collections::btree_map::Entry::Vacant(entry) = descriptors.entry(descriptor) {
                entry.insert((self.context.host, file));
                return Ok(descriptor as usize);
            }
        }
        Err(libc::ENFILE)
    }

    pub(super) fn close_descriptor(&mut self, descriptor: c_int) {
        self.table.descriptors.remove(&descriptor);
    }

    /// Follows the creation of a file, or a write to `count` blocks.
    pub(super) fn limit_usage(&mut self, count: usize) -> Result<(), Errno> {
        self.table.unmeasured_count += count;
        if self.table.unmeasured_count >= MEASUREMENT_INTERVAL && self.table.discard_excess_blocks() > MAX_INODE_COUNT {
            return self.report_escape(Escape::FileLimit, format!("a run with more than {MAX_INODE_COUNT} files"));
        }
        Ok(())
    }
}

impl FileTable {
    fn get_tree(&mut self, host: HostId) -> &mut Tree {
        self.trees.entry(host).or_insert_with(|| {
            let host_name = self.host_names.get(host.0 as usize).map_or("relaysim", String::as_str);
            let tree = create_system_tree(host_name, self.hosts_file.unwrap_or(LOCAL_NAMES));
            let mut tree = tree.expect("the system files do not conflict");
            tree.rng.seed(state::get_options().map_or(0, |options| options.seed) ^ u64::from(host.0).reverse_bits());
            for (path, bytes) in state::get_options().into_iter().flat_map(|options| &options.files) {
                // The package's absolute path can be below a system file. The relative path then still works.
                let _ = install_input(&mut tree, path.as_bytes(), bytes);
            }
            tree
        })
    }

    fn count_descriptors(&self, host: HostId) -> u32 {
        self.descriptors.values().filter(|(owner, _)| *owner == host).count() as u32
    }

    /// Returns the files that a process can reach, and those that only a power loss can restore.
    fn partition_inodes(&mut self) -> (Vec<Rc<Inode>>, Vec<Rc<Inode>>) {
        let open_inodes = self.descriptors.values().map(|(_, file)| &file.inode).chain(self.mappings.iterate_inodes());
        let open_inodes = BTreeSet::from_iter(open_inodes.map(Rc::as_ptr));
        let inodes = self.trees.values_mut().flat_map(Tree::list_inodes);
        inodes.partition(|inode| inode.link_count.get() > 0 || open_inodes.contains(&Rc::as_ptr(inode)))
    }

    /// Returns the inode count.
    fn discard_excess_blocks(&mut self) -> usize {
        let has_excess = !select_excess_files(&self.partition_inodes().1).is_empty();
        if has_excess {
            // This frees the files that were created and deleted without a sync.
            self.trees.values_mut().for_each(|tree| tree.change_log.merge_old_changes(0));
        }
        let (reachable_inodes, deleted_inodes) = self.partition_inodes();
        for inodes in [&reachable_inodes, &deleted_inodes] {
            select_excess_files(inodes).iter_mut().for_each(|file| file.discard_blocks());
        }
        let inodes = [reachable_inodes, deleted_inodes].concat();
        let files = inodes.iter().filter_map(|inode| inode.borrow_contents().ok());
        Contents::discard_excess_snapshots(files.collect(), MAX_BLOCK_COUNT);
        self.unmeasured_count = 0;
        inodes.len()
    }
}

/// Returns the files without which `inodes` fit the limit: the largest first, but those that have had a reader last.
fn select_excess_files(inodes: &[Rc<Inode>]) -> Vec<RefMut<'_, Contents>> {
    let files = inodes.iter().filter_map(|inode| Some((inode.has_reader.get(), inode.borrow_contents().ok()?)));
    let mut files =
        Vec::from_iter(files.map(|(has_reader, contents)| (!has_reader, contents.count_blocks(), contents)));
    // Among equal files, the oldest is discarded first.
    files.reverse();
    files.sort_by_key(|&(is_unread, count, _)| (is_unread, count));
    let mut total_count = 0;
    files.retain(|&(_, count, _)| {
        total_count += count;
        count > 0 && total_count > MAX_BLOCK_COUNT
    });
    files.into_iter().map(|(.., contents)| contents).collect()
}

fn install_input(tree: &mut Tree, path: &[u8], bytes: &'static [u8]) -> Result<(), Errno> {
    tree.install_file(path, bytes).map(|inode| inode.is_input.set(true))
}

/// The [`FileSystems`] of a guarded run.
pub struct HostFileSystems;

impl FileSystems for HostFileSystems {
    fn describe_hosts(&self, host_names: &mut dyn Iterator<Item = &str>, hosts_file: &str) {
        with_table(|table| {
            table.host_names = host_names.map(String::from).collect();
            table.hosts_file = Some([LOCAL_NAMES, hosts_file].concat().leak());
        });
    }

    fn write_file(&self, hosts: &[HostId], path: &Path, contents: &[u8]) -> io::Result<()> {
        let result = with_table(|table| {
            let (path, bytes) = (path.as_os_str().as_bytes(), &*contents.to_vec().leak());
            hosts.iter().try_for_each(|&host| install_input(table.get_tree(host), path, bytes))
        });
        result.map_err(io::Error::from_raw_os_error)
    }

    fn end_process(&self, host: HostId) {
        with_table(|table| {
            table.mappings.end_process(host);
            table.descriptors.retain(|_, (owner, _)| *owner != host);
            table.trees.get_mut(&host).into_iter().for_each(Tree::reset_process_state);
        });
    }

    fn lose_power(&self, host: HostId, seed: u64, report_path: &mut dyn FnMut(&str)) {
        with_table(|table| {
            // A store to a mapping is an unsynced change too.
            table.mappings.end_process(host);
            let paths = table.trees.get_mut(&host).map(|tree| tree.lose_power(&mut fastrand::Rng::with_seed(seed)));
            paths.iter().flatten().for_each(|path| report_path(&String::from_utf8_lossy(path)));
        });
    }

    fn count_descriptors(&self, host: HostId) -> u32 {
        with_table(|table| table.count_descriptors(host))
    }

    fn list_missing_paths(&self) -> Vec<String> {
        list_missing_paths()
    }
}
