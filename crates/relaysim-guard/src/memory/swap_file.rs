//! Moves pages from real memory to temporary files.
//!
//! Each file is written once, unlinked and mapped privately over its pages. They keep their addresses and contents, in a fork
//! too, and a write copies a page back. Nothing here allocates, and a refusal only leaves the pages where they are.

use super::address_space::{READ_WRITE, is_zero};
use crate::sys::kernel::{__getauxval, call_kernel};
use crate::sys::stdio::abandon_attempt;
use std::ffi::{CStr, c_int};
use std::io::{self, Write};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// Unlike `/tmp`, it is usually on a disk.
const DIRECTORY: &CStr = c"/var/tmp";
const MIN_FREE_DISK_BYTES: u64 = 2 << 30;
/// Each can add two mappings, of which Linux allows 65,530 by default.
const MAX_FILE_COUNT: usize = 8192;
const WRITE_SIZE: usize = 64 << 10;

static FILE_COUNT: AtomicUsize = AtomicUsize::new(0);
static HAS_FILE: AtomicBool = AtomicBool::new(false);

/// Whether any pages have moved. It depends on the machine.
pub fn has_file() -> bool {
    HAS_FILE.load(Relaxed)
}

pub struct RealFile(usize);

impl RealFile {
    fn open(path: &CStr, flags: c_int) -> io::Result<Self> {
        let arguments = [libc::AT_FDCWD as usize, path.as_ptr() as usize, flags as usize, 0o600];
        // SAFETY: `path` is a C string.
        unsafe { call_kernel(libc::SYS_openat, arguments) }.map(Self)
    }
}

impl Drop for RealFile {
    fn drop(&mut self) {
        // SAFETY: this value owns the descriptor.
        let _ = unsafe { call_kernel(libc::SYS_close, [self.0]) };
    }
}

/// The kernel's table of the pages of this process.
pub struct PageMap(RealFile);

impl PageMap {
    pub fn open() -> io::Result<Self> {
        RealFile::open(c"/proc/self/pagemap", libc::O_RDONLY).map(Self)
    }

    /// Returns the bytes of `range` that are resident, and belong to no file and no other process.
    pub fn count_private_bytes(&self, range: &Range<usize>) -> usize {
        const PRESENT_AND_EXCLUSIVE: u64 = 1 << 63 | 1 << 56;
        const FILE_BACKED: u64 = 1 << 61;
        let (page_size, mut entries) = (__getauxval(libc::AT_PAGESZ) as usize, [0_u64; 512]);
        let pages = range.start / page_size..range.end / page_size;
        let page_counts = pages.clone().step_by(entries.len()).map(|page| {
            let size = entries.len().min(pages.end - page) * size_of::<u64>();
            let arguments = [self.0.0, entries.as_mut_ptr() as usize, size, page * size_of::<u64>()];
            // SAFETY: `entries` has at least `size` bytes.
            let entry_count = unsafe { call_kernel(libc::SYS_pread64, arguments) }.unwrap_or(0) / size_of::<u64>();
            let is_private = |entry: &&u64| *entry & (PRESENT_AND_EXCLUSIVE | FILE_BACKED) == PRESENT_AND_EXCLUSIVE;
            entries[..entry_count].iter().filter(is_private).count()
        });
        page_counts.sum::<usize>() * page_size
    }
}

/// Replaces `O_TMPFILE` on a file system that lacks it. A kill between the two calls leaves an empty file.
fn create_and_unlink_file() -> io::Result<RealFile> {
    let mut path = [0; 64];
    let directory = DIRECTORY.to_str().expect("the path is ASCII");
    // SAFETY: `getpid` takes no argument, and `path` is a C string.
    unsafe {
        write!(&mut path[..], "{directory}/relaysim-{}.swap", call_kernel(libc::SYS_getpid, [])?)?;
        let path = CStr::from_bytes_until_nul(&path).expect("the path is shorter than the buffer");
        let file = RealFile::open(path, libc::O_RDWR | libc::O_CREAT | libc::O_EXCL)?;
        call_kernel(libc::SYS_unlinkat, [libc::AT_FDCWD as usize, path.as_ptr() as usize]).map(|_| file)
    }
}

/// Returns an unlinked file of `size` zeros, if the disk and the resource limit have room for it.
fn create_file(size: usize) -> io::Result<RealFile> {
    let file = RealFile::open(DIRECTORY, libc::O_RDWR | libc::O_TMPFILE).or_else(|_| create_and_unlink_file())?;
    // SAFETY: zeros are valid for both structures, and each pointer outlives its call.
    unsafe {
        let (mut disk, mut limit): (libc::statfs, libc::rlimit) = std::mem::zeroed();
        call_kernel(libc::SYS_fstatfs, [file.0, &raw mut disk as usize])?;
        call_kernel(libc::SYS_prlimit64, [0, libc::RLIMIT_FSIZE as usize, 0, &raw mut limit as usize])?;
        let usable_bytes = disk.f_bavail.saturating_mul(disk.f_bsize as u64).saturating_sub(MIN_FREE_DISK_BYTES);
        if size as u64 > usable_bytes.min(limit.rlim_cur) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        call_kernel(libc::SYS_ftruncate, [file.0, size])?;
        Ok(file)
    }
}

/// Moves the pages of `range` to a new file.
///
/// # Safety
/// `range` must consist of whole private pages that are readable and writable, and must not get `MADV_DONTNEED` afterwards.
pub unsafe fn swap_out(range: Range<usize>, report_progress: fn()) -> io::Result<()> {
    if FILE_COUNT.load(Relaxed) == MAX_FILE_COUNT {
        return Err(io::ErrorKind::QuotaExceeded.into());
    }
    // SAFETY: the caller guarantees the range.
    unsafe { move_to_file(range, report_progress) }.map(|_| _ = FILE_COUNT.fetch_add(1, Relaxed))
}

/// As [`swap_out`], for a caller that limits the number of mappings itself.
///
/// # Safety
/// As for [`swap_out`].
pub unsafe fn move_to_file(range: Range<usize>, report_progress: fn()) -> io::Result<RealFile> {
    let file = create_file(range.len())?;
    // SAFETY: the caller guarantees the range. The file gets its contents before it is mapped there.
    unsafe {
        let bytes = std::slice::from_raw_parts(range.start as *const u8, range.len());
        for part in bytes.chunks(WRITE_SIZE).inspect(|_| report_progress()).filter(|part| !is_zero(part)) {
            let address = part.as_ptr() as usize;
            if call_kernel(libc::SYS_pwrite64, [file.0, address, part.len(), address - range.start])? < part.len() {
                return Err(io::ErrorKind::WriteZero.into());
            }
        }
        replace_pages(range, Some(&file));
    }
    HAS_FILE.store(true, Relaxed);
    Ok(file)
}

/// Makes the pages of `range` anonymous again.
///
/// # Safety
/// `range` must consist of whole private pages that are readable and writable.
pub unsafe fn swap_in(range: Range<usize>) {
    let mut buffer = [0; WRITE_SIZE];
    for start in range.clone().step_by(WRITE_SIZE) {
        let size = WRITE_SIZE.min(range.end - start);
        // SAFETY: the caller guarantees the range, which gets its contents back.
        unsafe {
            (start as *const u8).copy_to(buffer.as_mut_ptr(), size);
            replace_pages(start..start + size, None);
            (start as *mut u8).copy_from(buffer.as_ptr(), size);
        }
    }
}

/// Fills `range` with zeros, and releases its memory and files.
///
/// # Safety
/// `range` must consist of whole private pages that are readable and writable, and nothing may use their contents.
pub unsafe fn discard_pages(range: Range<usize>) {
    let arguments = [range.start, range.len(), libc::MADV_DONTNEED as usize];
    // SAFETY: the caller guarantees the range.
    unsafe {
        // `madvise` keeps the request for huge pages, but would restore the contents of a file.
        if has_file() || call_kernel(libc::SYS_madvise, arguments).is_err() {
            replace_pages(range, None);
        }
    }
}

/// Maps `file`, or else zeros, over `range`.
///
/// # Safety
/// Nothing may need the present contents of `range`.
pub unsafe fn replace_pages(range: Range<usize>, file: Option<&RealFile>) {
    let (source_flag, descriptor) = file.map_or((libc::MAP_ANONYMOUS, usize::MAX), |file| (0, file.0));
    let flags = libc::MAP_PRIVATE | libc::MAP_NORESERVE | libc::MAP_FIXED | source_flag;
    // SAFETY: the caller guarantees that the contents can be replaced.
    unsafe { call_kernel(libc::SYS_mmap, [range.start, range.len(), READ_WRITE as usize, flags as usize, descriptor]) }
        .unwrap_or_else(|error| abandon_attempt("map memory", &error));
}
