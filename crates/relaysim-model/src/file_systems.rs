//! What the core and the simulated file systems tell each other.

use crate::HostId;
use std::path::Path;

/// The caller of a file operation.
#[derive(Clone, Copy, Debug)]
pub struct FileContext {
    /// The owner of the file system. [`HostId::NONE`] is the test itself.
    pub host: HostId,
    /// False for a destructor of a dead process.
    pub is_alive: bool,
    /// Whether the test has called `Sim::virtualize_std`.
    pub is_virtualized: bool,
    /// The host's wall clock.
    pub wall_ns: u64,
    /// Whether the disk can delay or fail an operation of the caller.
    pub is_disk_impaired: bool,
    /// Whether a `disk_full` fault applies to the caller.
    pub is_disk_full: bool,
}

impl FileContext {
    /// That of a constructor.
    pub const OUTSIDE_RUN: Self = Self {
        host: HostId::NONE,
        is_alive: true,
        is_virtualized: false,
        wall_ns: 0,
        is_disk_impaired: false,
        is_disk_full: false,
    };
}

/// What a file operation does on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum DiskOperation {
    /// Reads the data of a file.
    Read,
    /// Changes the data or the length of a file, or a directory.
    Write,
    /// Makes changes durable.
    Sync,
}

/// A file operation that has not had an effect yet.
#[derive(Clone, Copy, Debug)]
pub struct DiskRequest<'a> {
    /// It selects the latency.
    pub operation: DiskOperation,
    /// The absolute path of the file.
    pub path: &'a [u8],
    /// Whether the operation allocates a block or a file.
    pub needs_space: bool,
    /// False if the caller has waited for this operation, or cannot be suspended.
    pub can_wait: bool,
}

/// The answer to a [`DiskRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskResponse {
    /// The operation takes effect now.
    Ready,
    /// The caller waits for this many milliseconds and for the end of any stall, and then repeats the request.
    Wait(u64),
    /// The operation fails with this `errno` value.
    Error(i32),
}

/// The file system of each host.
pub trait FileSystems: Sync {
    /// Follows the set-up function. `hosts_file` has the lines of `/etc/hosts` for the simulated names.
    fn describe_hosts(&self, host_names: &mut dyn Iterator<Item = &str>, hosts_file: &str);
    /// Creates or replaces a synced file on each of `hosts`, with its directories.
    fn write_file(&self, hosts: &[HostId], path: &Path, contents: &[u8]) -> std::io::Result<()>;
    /// Closes the files of the process of `host`.
    fn end_process(&self, host: HostId);
    /// Drops a part of what `host` has not synced. `report_path` receives each affected path, on the side heap.
    fn lose_power(&self, host: HostId, seed: u64, report_path: &mut dyn FnMut(&str));
    /// Returns the number of descriptors of files that the process of `host` has open.
    fn count_descriptors(&self, host: HostId) -> u32;
    /// Returns the paths that the run has looked for and not found, except those of the system.
    fn list_missing_paths(&self) -> Vec<String>;
}

/// An operation on a watched inode, or on an entry of a watched directory. It has no padding.
#[derive(Clone, Copy, Debug)]
pub struct FileEvent {
    /// That of the watched inode.
    pub inode_number: u64,
    /// inotify's bit of the operation, with `IN_ISDIR`, and with `IN_EXCL_UNLINK` if the file's entry has been removed.
    pub mask: u32,
    /// It is equal in the two events of a rename, and 0 in any other.
    pub cookie: u32,
    /// The entry's name, followed by zeros. It is empty for the inode itself.
    pub name: [u8; 256],
}

/// What the file systems ask of the inotify instances of the current process.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the fields are the arguments of the system calls")]
pub enum InotifyCall<'a> {
    /// `inotify_init1`.
    Create { flags: i32 },
    /// `inotify_add_watch`, with the inode number of the path or the `errno` value of its lookup.
    AddWatch { descriptor: i32, inode_number: Result<u64, i32>, mask: u32 },
    /// `inotify_rm_watch`.
    RemoveWatch { descriptor: i32, watch_descriptor: i32 },
    /// Queues the event in each instance that watches its inode.
    Report(&'a FileEvent),
}
