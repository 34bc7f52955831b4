//! Recycles packet-sized blocks in a run that keeps more of them than the cache holds (journal/video-speed.md).
//!
//! Such a block is usually cold when it is freed and when it is reused. Freeing it therefore does not touch it, and the
//! next allocations are selected in advance, so that their page walks overlap and their lines are prefetched. Buffers
//! have chunks of their own, so that other blocks stay on few pages.

use super::{ALIGNMENT_COUNT, CHUNK_SIZE, CLASS_COUNT, ChunkHeader, Heap, get_alignment_index, get_block_size};
use crate::memory::address_space::SIDE_HEAP;
use crate::memory::owners::{Owner, locate_entry};
use relaysim_prefetch::{BlockKind, CACHE_LINE_SIZE, LineIndex, prefetch_line, prefetch_lines};
use std::alloc::Layout;
use std::ptr::NonNull;

/// Pooling starts when buffers of this total size have been created.
const MIN_TOTAL_BUFFER_SIZE: usize = 16 << 20;
/// A block with the alignment of a word is more often a future or a table, so it counts this many times less.
const ALIGNED_BLOCK_DIVISOR: usize = 8;
/// The blocks whose page walks overlap.
const BATCH_LENGTH: usize = 16;
const SELECTED_CAPACITY: usize = 2 * BATCH_LENGTH;
/// In allocations from one pool.
const PREFETCH_DISTANCE: usize = 3;
/// The rest of a larger buffer is usually spare capacity.
const MAX_PREFETCHED_LINE_COUNT: usize = 25;
const MAGAZINE_CAPACITY: usize = 127;

pub(super) type PoolTable = [[BufferPool; CLASS_COUNT]; ALIGNMENT_COUNT];

/// A free block that lists other free blocks.
#[repr(C)]
struct Magazine {
    /// A full magazine.
    previous: Option<LineIndex>,
    blocks: [LineIndex; MAGAZINE_CAPACITY],
}

const _: () = assert!(size_of::<Magazine>() <= 512, "a magazine must fit in the smallest buffer");

/// The free blocks of one size class and alignment. It is empty if it is zeroed.
pub(super) struct BufferPool {
    /// The latest allocation. If it is freed before the next one, it is still in the cache, and is reused at once.
    latest: Option<LineIndex>,
    is_latest_free: bool,
    magazine: Option<LineIndex>,
    magazine_length: usize,
    first_index: usize,
    selected_count: usize,
    /// A ring of the next allocations.
    selected: [Option<LineIndex>; SELECTED_CAPACITY],
}

impl BufferPool {
    /// # Safety
    /// `block` must be unused, and have room for a [`Magazine`].
    #[inline(always)]
    unsafe fn push_block(&mut self, block: LineIndex) {
        // SAFETY: `block` and `self.magazine` are unused blocks with room for a magazine.
        unsafe {
            if let Some(magazine) = self.magazine.filter(|_| self.magazine_length < MAGAZINE_CAPACITY) {
                (*magazine.to_pointer::<Magazine>()).blocks[self.magazine_length] = block;
                self.magazine_length += 1;
            } else {
                (*block.to_pointer::<Magazine>()).previous = self.magazine.replace(block);
                self.magazine_length = 0;
            }
        }
    }

    #[inline(always)]
    fn pop_block(&mut self) -> Option<LineIndex> {
        let magazine = self.magazine?.to_pointer::<Magazine>();
        // SAFETY: `push_block` initialized `previous` and the first `magazine_length` blocks.
        unsafe {
            let Some(index) = self.magazine_length.checked_sub(1) else {
                self.magazine_length = MAGAZINE_CAPACITY;
                return std::mem::replace(&mut self.magazine, (*magazine).previous);
            };
            self.magazine_length = index;
            Some((*magazine).blocks[index])
        }
    }

    #[inline(always)]
    fn get_selected_block(&mut self, distance: usize) -> &mut Option<LineIndex> {
        &mut self.selected[self.first_index.wrapping_add(distance) % SELECTED_CAPACITY]
    }

    /// Removes any free block.
    fn remove_block(&mut self) -> Option<LineIndex> {
        if std::mem::take(&mut self.is_latest_free) {
            return self.latest.take();
        }
        self.pop_block().or_else(|| {
            self.selected_count = self.selected_count.checked_sub(1)?;
            *self.get_selected_block(self.selected_count)
        })
    }
}

#[inline(always)]
fn count_prefetched_lines(class: usize) -> usize {
    (get_block_size(class) / CACHE_LINE_SIZE).min(MAX_PREFETCHED_LINE_COUNT)
}

impl Heap {
    /// Whether a small block with `layout` must be allocated and freed by the functions of this module.
    #[inline(always)]
    pub(super) fn is_logged(&self, layout: Layout) -> bool {
        self.buffer_pools.is_some() && BlockKind::classify(layout).is_some()
    }

    /// Counts `size` bytes of new blocks with `layout`, and starts pooling if buffers have outgrown the cache.
    pub(super) fn count_new_blocks(&mut self, layout: Layout, size: usize) {
        self.total_buffer_size += match BlockKind::classify(layout) {
            Some(BlockKind::Buffer) if layout.align() > 1 => size / ALIGNED_BLOCK_DIVISOR,
            Some(BlockKind::Buffer) => size,
            _ => return,
        };
        let is_side_heap = SIDE_HEAP.contains(&self.get_mapped_range().start);
        if self.buffer_pools.is_none() && self.total_buffer_size >= MIN_TOTAL_BUFFER_SIZE && !is_side_heap {
            // SAFETY: the size is not zero.
            self.buffer_pools = unsafe { self.allocate_zeroed(Layout::new::<PoolTable>()) }.map(NonNull::cast);
        }
    }

    /// Whether the heap reports its allocations to the block logs of `relaysim-prefetch`.
    pub fn logs_blocks(&self) -> bool {
        self.buffer_pools.is_some()
    }

    /// # Safety
    /// Pooling must have started, and no other reference to the pool may be used while the result is.
    #[inline(always)]
    unsafe fn get_pool<'a>(&self, alignment_index: usize, class: usize) -> &'a mut BufferPool {
        // SAFETY: the table was zeroed, and is never freed.
        unsafe { &mut (*self.buffer_pools.unwrap_unchecked().as_ptr())[alignment_index][class] }
    }

    /// # Safety
    /// `layout` must have the size class `class`, and [`Self::is_logged`] must accept it.
    #[inline(always)]
    pub(super) unsafe fn allocate_logged_block(&mut self, layout: Layout, class: usize) -> Option<NonNull<u8>> {
        let (alignment_index, kind) = (get_alignment_index(layout), BlockKind::classify(layout)?);
        // SAFETY: pooling has started, and one thread executes.
        unsafe {
            let block = match kind {
                BlockKind::Object => self.allocate_from_free_list(alignment_index, class)?,
                BlockKind::Buffer | BlockKind::Packet => self.allocate_from_pool(alignment_index, class)?,
            };
            relaysim_prefetch::record_allocation(kind, block, layout.size());
            Some(block)
        }
    }

    /// # Safety
    /// As for [`Self::allocate_logged_block`]. `block` must be a live allocation with `layout`.
    #[inline(never)]
    pub(super) unsafe fn free_logged_block(&mut self, block: NonNull<u8>, layout: Layout, class: usize) {
        let alignment_index = get_alignment_index(layout);
        let Some((kind, line)) = BlockKind::classify(layout).zip(LineIndex::new(block.addr().get())) else { return };
        // SAFETY: pooling has started, one thread executes, and a buffer is larger than a magazine.
        unsafe {
            relaysim_prefetch::record_deallocation(kind, line);
            if kind == BlockKind::Object {
                return self.push_free_block(alignment_index, class, block.as_ptr());
            }
            let pool = self.get_pool(alignment_index, class);
            if pool.latest == Some(line) { pool.is_latest_free = true } else { pool.push_block(line) }
        }
    }

    #[inline(always)]
    unsafe fn allocate_from_pool(&mut self, alignment_index: usize, class: usize) -> Option<NonNull<u8>> {
        // SAFETY: the caller guarantees that pooling has started.
        let pool = unsafe { self.get_pool(alignment_index, class) };
        if !std::mem::take(&mut pool.is_latest_free) {
            if pool.selected_count <= SELECTED_CAPACITY - BATCH_LENGTH {
                self.select_blocks(pool, alignment_index, class)?;
            }
            pool.latest = *pool.get_selected_block(0);
            let later_block = (*pool.get_selected_block(PREFETCH_DISTANCE))?;
            prefetch_lines(later_block.to_pointer::<u8>(), count_prefetched_lines(class));
            (pool.first_index, pool.selected_count) = (pool.first_index.wrapping_add(1), pool.selected_count - 1);
        }
        let block = NonNull::new(pool.latest?.to_pointer::<u8>())?;
        // SAFETY: the table covers every block.
        unsafe { locate_entry(block.addr().get()).write(Owner::get_allocating()) };
        Some(block)
    }

    /// Fills the ring of the next allocations, and starts their page walks.
    #[inline(never)]
    fn select_blocks(&mut self, pool: &mut BufferPool, alignment_index: usize, class: usize) -> Option<()> {
        let last_offset = (count_prefetched_lines(class) - 1) * CACHE_LINE_SIZE;
        while pool.selected_count < SELECTED_CAPACITY {
            let Some(block) = (pool.pop_block())
                .or_else(|| LineIndex::new(self.pop_from_free_list(alignment_index, class)?.addr().get()))
            else {
                self.add_buffer_chunk(pool, alignment_index, class)?;
                continue;
            };
            *pool.get_selected_block(pool.selected_count) = Some(block);
            pool.selected_count += 1;
            let start = block.to_pointer::<u8>();
            [start, start.wrapping_add(last_offset), locate_entry(start.addr()).cast()]
                .into_iter()
                .for_each(|address| prefetch_line(address));
        }
        Some(())
    }

    #[cold]
    fn add_buffer_chunk(&mut self, pool: &mut BufferPool, alignment_index: usize, class: usize) -> Option<()> {
        let (header, block_size) = (self.allocate_chunk()?, get_block_size(class));
        let block_count = (CHUNK_SIZE - size_of::<ChunkHeader>()) / block_size;
        // SAFETY: the new chunk is unused. A current chunk exists, because blocks were created before pooling started.
        unsafe {
            (*header).previous = std::mem::replace(&mut (*self.chunk_header).previous, header);
            (*header).add_blocks(alignment_index, class, block_count);
            for index in (0..block_count).rev() {
                pool.push_block(LineIndex::new(header.addr() + size_of::<ChunkHeader>() + index * block_size)?);
            }
        }
        Some(())
    }

    /// Moves the blocks of all pools to the free lists.
    pub(super) fn drain_buffer_pools(&mut self) {
        let Some(mut table) = self.buffer_pools else { return };
        // SAFETY: no other reference to the table exists, and its blocks are unused.
        unsafe {
            for (alignment_index, pools) in table.as_mut().iter_mut().enumerate() {
                for (class, pool) in pools.iter_mut().enumerate() {
                    while let Some(block) = pool.remove_block().map(LineIndex::to_pointer::<u8>) {
                        self.push_free_block(alignment_index, class, block);
                    }
                    pool.latest = None;
                }
            }
        }
    }
}
