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

/// Converts `metadata` to the result of `statx`.
pub(super) fn extend_metadata(metadata: libc::stat, creation_ns: i64) -> libc::statx {
    // SAFETY: `statx` consists of integers.
    let mut output: libc::statx = unsafe { std::mem::zeroed() };
    (output.stx_mask, output.stx_mode) = (libc::STATX_BASIC_STATS | libc::STATX_BTIME, metadata.st_mode as u16);
    (output.stx_uid, output.stx_gid, output.stx_nlink) = (metadata.st_uid, metadata.st_gid, metadata.st_nlink as _);
    (output.stx_dev_minor, output.stx_ino) = (metadata.st_dev as u32, metadata.st_ino);
    (output.stx_size, output.stx_blocks) = (metadata.st_size as u64, metadata.st_blocks as u64);
    output.stx_blksize = metadata.st_blksize as u32;
    (output.stx_mtime.tv_sec, output.stx_mtime.tv_nsec) = (metadata.st_mtime, metadata.st_mtime_nsec as u32);
    [output.stx_atime, output.stx_ctime] = [output.stx_mtime; 2];
    output.stx_btime.tv_sec = creation_ns.div_euclid(NANOSECONDS_PER_SECOND);
    output.stx_btime.tv_nsec = creation_ns.rem_euclid(NANOSECONDS_PER_SECOND) as u32;
    output
}

pub(super) fn describe_file_system(is_full: bool) -> libc::statfs {
    // SAFETY: `statfs` consists of integers.
    let mut totals: libc::statfs = unsafe { std::mem::zeroed() };
    (totals.f_type, totals.f_namelen) = (libc::EXT4_SUPER_MAGIC, 255);
    [totals.f_bsize, totals.f_frsize] = [BLOCK_SIZE as _; 2];
    [totals.f_blocks, totals.f_bfree, totals.f_bavail, totals.f_files, totals.f_ffree] = [BLOCK_COUNT; 5];
    if is_full {
        [totals.f_bfree, totals.f_bavail] = [0; 2];
    }
    totals
}

/// Applies the `times` of `utimensat`. A file has no separate access time. Returns the mask of inotify's event.
pub(super) fn set_times(inode: &Inode, times: Option<&[libc::timespec; 2]>, now_ns: i64) -> u32 {
    inode.modification_ns.update(|previous_ns| match times.map(|[_, time]| (time.tv_sec, time.tv_nsec)) {
        None | Some((_, libc::UTIME_NOW)) => now_ns,
        Some((_, libc::UTIME_OMIT)) => previous_ns,
        Some((seconds, nanoseconds)) => seconds.saturating_mul(NANOSECONDS_PER_SECOND).saturating_add(nanoseconds),
    });
    match times.map(|times| times.map(|time| time.tv_nsec != libc::UTIME_OMIT)) {
        None | Some([true, true]) => libc::IN_ATTRIB,
        Some([true, false]) => libc::IN_ACCESS,
        Some([false, true]) => libc::IN_MODIFY,
        Some([false, false]) => 0,
    }
}
