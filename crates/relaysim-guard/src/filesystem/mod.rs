//! The in-memory file system of one host, and what a power loss leaves of it (journal/file-system.md).
#![forbid(unsafe_code)]

mod change_log;
mod contents;
mod inode;
mod system_files;
mod tree;

pub use contents::{BLOCK_SIZE, Contents, MAX_FILE_LENGTH};
pub use inode::{Inode, InodeKind};
pub use system_files::{NULL_DESCRIPTOR, RANDOM_DESCRIPTOR, create_system_tree, is_system_path};
pub use tree::{Entry, Tree};

/// An `errno` value.
pub type Errno = std::ffi::c_int;

/// Draws how many of `count` unsynced units survive a power loss. Both extremes are frequent.
fn draw_surviving_count(rng: &mut fastrand::Rng, count: usize) -> usize {
    [0, count, rng.usize(..=count)][rng.usize(..3)]
}
