//! The results of `stat` and `statfs`, and changes of a file's time.

use super::BLOCK_COUNT;
use crate::filesystem::{BLOCK_SIZE, Inode, InodeKind};
use crate::policy::identity::USER_ID;

const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;

pub(super) fn describe_device() -> libc::stat {
    // SAFETY: `stat` consists of integers.
    let mut metadata: libc::stat = unsafe { std::mem::zeroed() };
    (metadata.st_mode, metadata.st_nlink, metadata.st_blksize) = (libc::S_IFCHR | 0o666, 1, BLOCK_SIZE as _);
    (metadata.st_uid, metadata.st_gid) = (USER_ID as u32, USER_ID as u32);
    metadata
}

pub(super) fn describe_inode(inode: &Inode) -> libc::stat {
    let mut metadata = describe_device();
    let length = match &inode.kind {
        InodeKind::File(contents) => contents.borrow().get_length(),
        InodeKind::Directory(_) => BLOCK_SIZE,
        InodeKind::Symlink(target) => target.len(),
        InodeKind::Socket => 0,
        InodeKind::Device(_) => return metadata,
    };
    (metadata.st_size, metadata.st_blocks) = (length as i64, length.div_ceil(512) as i64);
    (metadata.st_dev, metadata.st_ino, metadata.st_nlink) = (1, inode.number, inode.link_count.get() as _);
    metadata.st_mode = inode.get_file_type() | inode.permissions.get();
    let time_ns = inode.modification_ns.get();
    [metadata.st_atime, metadata.st_ctime, metadata.st_mtime] = [time_ns.div_euclid(NANOSECONDS_PER_SECOND); 3];
    [metadata.st_atime_nsec, metadata.st_ctime_nsec, metadata.st_mtime_nsec] =
        [time_ns.rem_euclid(NANOSECONDS_PER_SECOND); 3];
    metadata
}

pub(super) fn describe_file_system() -> libc::statfs {
    // SAFETY: `statfs` consists of integers.
    let mut totals: libc::statfs = unsafe { std::mem::zeroed() };
    (totals.f_type, totals.f_namelen) = (libc::EXT4_SUPER_MAGIC, 255);
    [totals.f_bsize, totals.f_frsize] = [BLOCK_SIZE as _; 2];
    [totals.f_blocks, totals.f_bfree, totals.f_bavail, totals.f_files, totals.f_ffree] = [BLOCK_COUNT; 5];
    totals
}

/// Applies the `times` of `utimensat`. A file has no separate access time.
pub(super) fn set_times(inode: &Inode, times: Option<&[libc::timespec; 2]>, now_ns: i64) {
    inode.modification_ns.update(|previous_ns| match times.map(|[_, time]| (time.tv_sec, time.tv_nsec)) {
        None | Some((_, libc::UTIME_NOW)) => now_ns,
        Some((_, libc::UTIME_OMIT)) => previous_ns,
        Some((seconds, nanoseconds)) => seconds.saturating_mul(NANOSECONDS_PER_SECOND).saturating_add(nanoseconds),
    });
}
