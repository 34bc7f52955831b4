//! Which process allocated each block (journal/dead-process-memory.md).
//!
//! A table has one entry per 32 bytes of both heaps. The entry at the start of a small block is its owner. A large block
//! has a [`LargeBlock`] record there.

use super::address_space::{OWNER_TABLE_OFFSET, READ_WRITE, map_range, request_huge_pages};
use crate::sys::signal_flag::clobber_memory;
use std::alloc::Layout;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicPtr, AtomicU16, Ordering::Relaxed};

pub const GRANULE_SIZE: usize = 32;
/// A large block covers all entries of its record.
pub const MIN_LARGE_SIZE: usize = (size_of::<Record>() / size_of::<Owner>() + 1) * GRANULE_SIZE;
const TABLE_ALIGNMENT: usize = 2 << 20;

static CURRENT_OWNER: AtomicU16 = AtomicU16::new(Owner::TEST.0);
/// Points to a word that is zero while the simulator is in the middle of an operation.
static IDLE_FLAG: AtomicPtr<usize> = AtomicPtr::new(std::ptr::from_ref::<usize>(&1).cast_mut());
/// The live processes of each owner.
static LIVE_COUNTS: [AtomicU16; Owner::COUNT] = [const { AtomicU16::new(0) }; _];

/// A process index, reduced to 16 bits. The memory of processes that collide counts until all of them are dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(transparent)]
pub struct Owner(u16);

impl Owner {
    /// A small block that is known to be on a free list.
    pub const FREE: Self = Self(0);
    /// The set-up function and invariants, which never end.
    pub const TEST: Self = Self(1);
    /// A large block that is divided into small ones.
    pub const CHUNK: Self = Self(2);
    const RECORD_MARKER: Self = Self(3);
    /// The simulator's tables, packets and socket buffers, whichever process has caused them.
    pub const SIMULATOR: Self = Self(4);
    const FIRST_PROCESS: u16 = 5;
    pub const COUNT: usize = 1 << u16::BITS;

    /// Returns a distinct number below [`Self::COUNT`].
    pub fn get_index(self) -> usize {
        self.0.into()
    }

    #[inline]
    pub fn from_process_index(process_index: u32) -> Self {
        const PROCESS_COUNT: u32 = (1 << u16::BITS) - Owner::FIRST_PROCESS as u32;
        if process_index == 0 { Self::TEST } else { Self(Self::FIRST_PROCESS + (process_index % PROCESS_COUNT) as u16) }
    }

    #[inline(always)]
    pub fn get_current() -> Self {
        Self(CURRENT_OWNER.load(Relaxed))
    }

    /// Returns the owner of a block that is allocated now.
    #[inline(always)]
    pub fn get_allocating() -> Self {
        // SAFETY: the caller of `set_idle_flag` guarantees the pointer.
        let is_idle = unsafe { IDLE_FLAG.load(Relaxed).read() } != 0;
        std::hint::select_unpredictable(is_idle, Self::get_current(), Self::SIMULATOR)
    }

    #[inline]
    pub fn make_current(self) {
        // As in `select_heap`, no allocation may move across the store.
        clobber_memory();
        CURRENT_OWNER.store(self.0, Relaxed);
        clobber_memory();
    }

    pub fn add_live_processes(self, count: i16) {
        LIVE_COUNTS[usize::from(self.0)].fetch_add(count.cast_unsigned(), Relaxed);
    }

    #[inline]
    pub fn is_dead(self) -> bool {
        self.0 >= Self::FIRST_PROCESS && LIVE_COUNTS[usize::from(self.0)].load(Relaxed) == 0
    }
}

/// Makes the simulator the owner of the blocks that are allocated while the word at `flag` is zero.
///
/// # Safety
/// `flag` must stay valid for reads.
pub unsafe fn set_idle_flag(flag: *const usize) {
    IDLE_FLAG.store(flag.cast_mut(), Relaxed);
}

/// Returns the entry of `address`, which must be a multiple of [`GRANULE_SIZE`].
#[inline(always)]
pub fn locate_entry(address: usize) -> *mut Owner {
    (OWNER_TABLE_OFFSET + address / (GRANULE_SIZE / size_of::<Owner>())) as *mut Owner
}

/// Prefetches the entry of a block that will soon be allocated. A store that misses the cache delays all later stores.
#[inline(always)]
pub fn prefetch_entry(address: usize) {
    relaysim_prefetch::prefetch_line_for_write(locate_entry(address).cast());
}

/// Returns the part of the table that is mapped for the heap addresses `range`.
pub fn locate_table(range: Range<usize>) -> Range<usize> {
    let start = locate_entry(range.start).addr() / TABLE_ALIGNMENT * TABLE_ALIGNMENT;
    start..if range.is_empty() {
        start
    } else {
        (locate_entry(range.end).addr() + size_of::<Record>()).next_multiple_of(TABLE_ALIGNMENT)
    }
}

/// Extends the table of a heap that grows from `old_range` to `new_end`.
pub fn extend_table(old_range: Range<usize>, new_end: usize, uses_huge_pages: bool) -> io::Result<()> {
    let addition = locate_table(old_range.clone()).end..locate_table(old_range.start..new_end).end;
    if !addition.is_empty() {
        map_range(addition.clone(), READ_WRITE)?;
        if uses_huge_pages && !old_range.is_empty() {
            request_huge_pages(addition);
        }
    }
    Ok(())
}

#[derive(Clone, Copy)]
#[repr(C, packed(2))]
struct Record {
    marker: Owner,
    owner: Owner,
    /// The distance from the block's start to the granule of this record.
    offset: u8,
    alignment_shift: u8,
    size: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LargeBlock {
    pub address: usize,
    pub layout: Layout,
    pub owner: Owner,
}

impl LargeBlock {
    pub fn get_range(&self) -> Range<usize> {
        self.address..self.address + self.layout.size()
    }

    fn locate_record(address: usize) -> *mut Record {
        locate_entry(address.next_multiple_of(GRANULE_SIZE)).cast()
    }

    /// # Safety
    /// The block must be allocated in a heap, and have at least [`MIN_LARGE_SIZE`] bytes.
    pub unsafe fn write_record(self) {
        let Self { address, layout, owner } = self;
        let (offset, alignment_shift) = ((address.wrapping_neg() % GRANULE_SIZE) as u8, layout.align().ilog2() as u8);
        let record = Record { marker: Owner::RECORD_MARKER, owner, offset, alignment_shift, size: layout.size() };
        // SAFETY: the entries of the record are mapped, and belong to this block.
        unsafe { Self::locate_record(address).write(record) }
    }

    /// # Safety
    /// The block at `address` must have a record.
    pub unsafe fn erase_record(address: usize) {
        // SAFETY: the entries of a record are mapped.
        unsafe { Self::locate_record(address).write_bytes(0, 1) }
    }

    /// # Safety
    /// The block at `address` must have a record.
    pub unsafe fn read_owner(address: usize) -> Owner {
        // SAFETY: the entries of a record are mapped.
        unsafe { Self::locate_record(address).read() }.owner
    }

    /// # Safety
    /// `address` must be mapped in a heap.
    pub unsafe fn read_size(address: usize) -> Option<usize> {
        // SAFETY: the table has room for a record after the entry of each mapped address.
        let Record { marker, size, .. } = unsafe { Self::locate_record(address).read() };
        (marker == Owner::RECORD_MARKER).then_some(size)
    }

    /// Returns the first block that starts in `range`.
    ///
    /// # Safety
    /// `range` must be mapped in a heap, and must not start inside a block.
    pub unsafe fn find_first(range: Range<usize>) -> Option<Self> {
        let mut granules = (range.start.next_multiple_of(GRANULE_SIZE)..range.end).step_by(GRANULE_SIZE);
        // SAFETY: the entries are mapped.
        granules.find_map(|granule| unsafe { Self::read_record(granule) })
    }

    /// Returns the block that the entries from `granule` describe, if they start with the marker.
    ///
    /// # Safety
    /// `granule` must be a multiple of [`GRANULE_SIZE`] that is mapped in a heap, or the end of its mapped range.
    #[inline]
    pub unsafe fn read_record(granule: usize) -> Option<Self> {
        // SAFETY: the table has room for a record after the entry of each such address.
        let Record { owner, offset, alignment_shift, size, .. } = unsafe {
            (locate_entry(granule).read() == Owner::RECORD_MARKER).then(|| Self::locate_record(granule).read())?
        };
        let layout = Layout::from_size_align(size, 1_usize.checked_shl(alignment_shift.into())?).ok()?;
        Some(Self { address: granule - usize::from(offset), layout, owner })
    }
}
