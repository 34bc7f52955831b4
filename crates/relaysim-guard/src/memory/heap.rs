//! A single-threaded heap whose addresses depend only on the sequence of calls.
//!
//! Small blocks have no header and are recycled through one LIFO free list per size class and alignment. A block has
//! 32 bytes or whole cache lines, so a block occupies the fewest lines that its size allows. The alignment separates
//! byte buffers and packets from longer-lived objects, which keeps them on few pages. New blocks come from one chunk,
//! so objects that are created together are adjacent. `talc` manages the chunks and all other blocks.

mod blocks;
mod buffer_pool;
mod recent_blocks;

use super::address_space::{READ_WRITE, map_range, request_huge_pages};
use super::block_templates::{MIN_TEMPLATE_SIZE, TEMPLATE_ALIGNMENT};
use super::dead_pages::is_swapping;
use super::owners::{GRANULE_SIZE, LargeBlock, MIN_LARGE_SIZE, Owner, extend_table, locate_entry, prefetch_entry};
use crate::sys::stdio::abandon_attempt;
use recent_blocks::RecentBlocks;
use relaysim_prefetch::{CACHE_LINE_SIZE, HashTableRegistry, prefetch_line_for_write, prefetch_lines};
use std::alloc::Layout;
use std::ops::Range;
use std::ptr::{self, NonNull};
use talc::{OomHandler, Span, Talc};

const MAX_SMALL_SIZE: usize = 4096;
const MIN_BLOCK_SIZE: usize = GRANULE_SIZE;
const CLASS_COUNT: usize = MAX_SMALL_SIZE / MIN_BLOCK_SIZE;
const ALIGNMENT_COUNT: usize = CACHE_LINE_SIZE.ilog2() as usize + 1;
/// Byte buffers and packets are created in runs of this size.
const RUN_SIZE: usize = 4096;
/// The packet of a full TCP segment is larger. It is freed a round trip after it was written, so its block is cold.
const SEGMENT_SIZE: usize = 1536;
const CHUNK_SIZE: usize = 64 << 10;
const HUGE_PAGE_SIZE: usize = 2 << 20;
/// An upper bound on the bytes that `talc` writes after a block: its tag and the header of the next gap.
const TRAILING_METADATA_SIZE: usize = 64;
/// An upper bound on the bins that `talc` stores at the start of a heap, plus the overhead of one block.
const GROWTH_OVERHEAD: usize = 4096;

/// Returns the size class that serves `layout`, or `None` if `talc` serves it.
#[inline(always)]
fn find_size_class(layout: Layout) -> Option<usize> {
    let last_offset = (layout.size() - 1) | (layout.align() - 1);
    (last_offset < MAX_SMALL_SIZE && layout.align() <= CACHE_LINE_SIZE).then_some(last_offset / MIN_BLOCK_SIZE)
}

#[inline(always)]
fn get_alignment_index(layout: Layout) -> usize {
    layout.align().trailing_zeros() as usize
}

/// Returns the layout with which `talc` serves `layout`.
fn pad_large_layout(layout: Layout) -> Layout {
    Layout::from_size_align(layout.size().max(MIN_LARGE_SIZE), layout.align()).unwrap_or(layout)
}

fn get_block_size(class: usize) -> usize {
    if class == 0 { MIN_BLOCK_SIZE } else { ((class + 1) * MIN_BLOCK_SIZE).next_multiple_of(CACHE_LINE_SIZE) }
}

/// A buffer that is freed without being read has often left the cache, and the next allocation fills it.
#[inline(always)]
fn prefetch_block(block: *const u8, size: usize) {
    for offset in [CACHE_LINE_SIZE, size / 2 + CACHE_LINE_SIZE / 2, size - 1] {
        prefetch_line_for_write(block.wrapping_add(offset));
    }
}

/// The start of a chunk. Blocks never change their size, so recording it costs an allocation nothing after the first.
#[repr(C, align(64))]
struct ChunkHeader {
    previous: *mut ChunkHeader,
    /// The alignment index and size class of each block after the header. Blocks that share a line count as one.
    list_indices: [[u8; 2]; CHUNK_SIZE / CACHE_LINE_SIZE - 10],
    block_count: u16,
}

impl ChunkHeader {
    fn add_blocks(&mut self, alignment_index: usize, class: usize, block_count: usize) {
        self.list_indices[self.block_count.into()..][..block_count].fill([alignment_index as u8, class as u8]);
        self.block_count += block_count as u16;
    }

    /// Lists the address and size of each block that starts a cache line.
    fn list_blocks(&self) -> impl Iterator<Item = (usize, usize)> {
        let mut next_address = ptr::from_ref(self).addr() + size_of::<Self>();
        self.list_indices[..self.block_count.into()].iter().map(move |&[_, class]| {
            let (address, size) = (next_address, get_block_size(class.into()));
            next_address += size.max(CACHE_LINE_SIZE);
            (address, size)
        })
    }
}

/// The address range of a heap, mapped on demand.
struct Region {
    range: Range<usize>,
    mapped_end: usize,
    span: Span,
    /// Memory from this address on has never been written, except for `talc`'s footer at `mapped_end`.
    zeroed_start: usize,
    can_grow: bool,
}

impl Region {
    const fn new(range: Range<usize>) -> Self {
        Self { mapped_end: range.start, zeroed_start: range.start, span: Span::empty(), range, can_grow: false }
    }
}

impl OomHandler for Region {
    fn handle_oom(talc: &mut Talc<Self>, layout: Layout) -> Result<(), ()> {
        let Region { range: Range { start, end: limit }, mapped_end: old_end, span: old_span, .. } = talc.oom_handler;
        if !talc.oom_handler.can_grow || old_end >= limit || layout.size().max(layout.align()) > limit - start {
            return Err(());
        }
        let growth = (layout.size() + layout.align() + GROWTH_OVERHEAD).max((old_end - start) / 4);
        let new_end = (old_end + growth).next_multiple_of(HUGE_PAGE_SIZE).min(limit);
        // Beyond the memory limit, a huge page would keep the unused capacity of dead processes resident.
        let uses_huge_pages = !super::live_bytes::is_counting();
        // A machine that is short of memory must not decide a verdict.
        map_range(old_end..new_end, READ_WRITE)
            .and_then(|()| extend_table(start..old_end, new_end, uses_huge_pages && !is_swapping()))
            .unwrap_or_else(|error| abandon_attempt("map heap memory", &error));
        if uses_huge_pages && new_end - old_end >= HUGE_PAGE_SIZE {
            request_huge_pages(old_end..new_end);
        }
        let span = Span::new(start as *mut u8, new_end as *mut u8);
        // SAFETY: `span` is mapped, belongs to this heap alone, and contains `old_span`, which `talc` returned last.
        let span = unsafe { if old_span.is_empty() { talc.claim(span)? } else { talc.extend(old_span, span) } };
        let zeroed_start = old_end + GROWTH_OVERHEAD;
        talc.oom_handler = Region { range: start..limit, mapped_end: new_end, span, zeroed_start, can_grow: true };
        Ok(())
    }
}

/// See the module's documentation. Allocation returns `None` if the heap is full and cannot grow.
#[repr(C, align(64))]
pub struct Heap {
    /// The first word of a free block points to the next one.
    free_lists: [[*mut u8; CLASS_COUNT]; ALIGNMENT_COUNT],
    /// The unused part of the current chunk, in whole cache lines.
    chunk: Range<usize>,
    chunk_header: *mut ChunkHeader,
    /// Set once `total_buffer_size`, the weighted size of all buffers that have been created, exceeds the cache.
    buffer_pools: Option<NonNull<buffer_pool::PoolTable>>,
    total_buffer_size: usize,
    recent_blocks: RecentBlocks,
    talc: Talc<Region>,
    pub hash_tables: HashTableRegistry,
}

impl Heap {
    /// Creates a heap in `range`, which must be unmapped and start on a page boundary.
    pub const fn new(range: Range<usize>) -> Self {
        Self {
            free_lists: [[ptr::null_mut(); _]; _],
            chunk: 0..0,
            chunk_header: ptr::null_mut(),
            buffer_pools: None,
            total_buffer_size: 0,
            recent_blocks: RecentBlocks::EMPTY,
            talc: Talc::new(Region::new(range)),
            hash_tables: HashTableRegistry::new(),
        }
    }

    pub fn get_mapped_range(&self) -> Range<usize> {
        self.talc.oom_handler.range.start..self.talc.oom_handler.mapped_end
    }

    /// The part of the mapped range that may have been written.
    pub fn get_used_range(&self) -> Range<usize> {
        let region = &self.talc.oom_handler;
        region.range.start..region.zeroed_start.next_multiple_of(CACHE_LINE_SIZE).min(region.mapped_end)
    }

    /// Calls `visit` with the address and the number of cache lines of each small block, whether or not it is free.
    pub fn visit_small_blocks(&self, mut visit: impl FnMut(usize, u8)) {
        for (address, size) in self.list_chunks().flat_map(ChunkHeader::list_blocks) {
            visit(address, size.div_ceil(CACHE_LINE_SIZE) as u8);
        }
    }

    /// Returns the size of the large block that starts at `address`. For another address the result is unspecified.
    pub fn find_large_block_size(&self, address: usize) -> Option<usize> {
        // SAFETY: the table covers the used range.
        self.get_used_range().contains(&address).then(|| unsafe { LargeBlock::read_size(address) })?
    }

    fn list_chunks(&self) -> impl Iterator<Item = &ChunkHeader> {
        // SAFETY: `start_chunk` initialized each header, and no chunk is freed.
        unsafe { std::iter::successors(self.chunk_header.as_ref(), |header| header.previous.as_ref()) }
    }

    /// Lists the addresses of the free small blocks that do not share a cache line.
    pub fn list_free_blocks(&self) -> impl Iterator<Item = usize> {
        // SAFETY: `block` is on a free list, which cannot change while `self` is borrowed.
        let get_next = |block: &NonNull<u8>| NonNull::new(unsafe { block.cast().read() });
        let heads = self.free_lists.iter().flat_map(|heads| &heads[1..]);
        let lists = heads.map(move |&head| std::iter::successors(NonNull::new(head), get_next));
        lists.flatten().map(|block| block.addr().get())
    }

    /// Leaks all free memory, and continues at `address`, which must be far above the mapped range.
    pub fn restart_at(&mut self, address: usize) {
        let end = self.talc.oom_handler.range.end;
        for layout in (0..u32::BITS).rev().flat_map(|shift| Layout::array::<u8>(1 << shift)) {
            // SAFETY: the size is not zero.
            while unsafe { self.talc.malloc(layout) }.is_ok() {}
        }
        (self.free_lists, self.chunk, self.recent_blocks) = ([[ptr::null_mut(); _]; _], 0..0, RecentBlocks::EMPTY);
        self.talc.oom_handler = Region::new(address..end);
    }

    /// Calls `allocate` with permission to map more memory.
    pub fn with_growth<T>(&mut self, allocate: impl FnOnce(&mut Self) -> T) -> T {
        self.talc.oom_handler.can_grow = true;
        let output = allocate(self);
        self.talc.oom_handler.can_grow = false;
        output
    }

    /// Sets the address at which growth stops.
    pub fn set_end_address(&mut self, address: usize) {
        self.talc.oom_handler.range.end = address;
    }

    /// # Safety
    /// `layout.size()` must not be zero.
    #[inline(always)]
    pub unsafe fn allocate(&mut self, layout: Layout) -> Option<NonNull<u8>> {
        // SAFETY: the caller guarantees the size.
        let Some(class) = find_size_class(layout) else { return unsafe { self.allocate_large(layout) } };
        if self.is_logged(layout) {
            // SAFETY: `layout` has `class`, and is logged.
            return unsafe { self.allocate_logged_block(layout, class) };
        }
        self.allocate_from_free_list(get_alignment_index(layout), class)
    }

    #[inline(always)]
    fn allocate_from_free_list(&mut self, alignment_index: usize, class: usize) -> Option<NonNull<u8>> {
        self.pop_from_free_list(alignment_index, class).or_else(|| self.refill_free_list(alignment_index, class))
    }

    /// Serves `layout`, whose size is not zero, from a free list.
    #[inline(always)]
    pub fn pop_free_block(&mut self, layout: Layout) -> Option<NonNull<u8>> {
        let class = find_size_class(layout).filter(|_| !self.is_logged(layout))?;
        self.pop_from_free_list(get_alignment_index(layout), class)
    }

    #[inline(always)]
    fn pop_from_free_list(&mut self, alignment_index: usize, class: usize) -> Option<NonNull<u8>> {
        let head = &mut self.free_lists[alignment_index][class];
        let block = NonNull::new(*head)?;
        // SAFETY: `block` is on a free list, so its first word is the next pointer, and the table covers it.
        unsafe {
            *head = block.cast().read();
            prefetch_line_for_write(*head);
            prefetch_entry(head.addr());
            if alignment_index == ALIGNMENT_COUNT - 1 && class >= SEGMENT_SIZE / MIN_BLOCK_SIZE {
                prefetch_lines(head.wrapping_add(CACHE_LINE_SIZE), SEGMENT_SIZE / CACHE_LINE_SIZE);
            }
            locate_entry(block.addr().get()).write(Owner::get_allocating());
        }
        Some(block)
    }

    /// Leaves fresh pages untouched, so that a large sparse table costs no page faults.
    ///
    /// # Safety
    /// `layout.size()` must not be zero.
    #[inline]
    pub unsafe fn allocate_zeroed(&mut self, layout: Layout) -> Option<NonNull<u8>> {
        // SAFETY: the caller guarantees the size, and the writes stay within the new block.
        unsafe {
            if find_size_class(layout).is_some() {
                return self.allocate(layout).inspect(|block| block.write_bytes(0, layout.size()));
            }
            let block = self.find_large_block(layout)?;
            let dirty_size = self.talc.oom_handler.zeroed_start.saturating_sub(block.addr().get());
            block.write_bytes(0, dirty_size.min(layout.size()));
            Some(self.register_large_block(block, layout))
        }
    }

    /// # Safety
    /// `block` must be a live allocation of this heap with `layout`.
    #[inline(always)]
    pub unsafe fn deallocate(&mut self, block: NonNull<u8>, layout: Layout) {
        // SAFETY: `layout` selects the path that allocated `block`.
        unsafe {
            match find_size_class(layout) {
                Some(class) if self.is_logged(layout) => self.free_logged_block(block, layout, class),
                Some(class) => {
                    self.push_free_block(get_alignment_index(layout), class, block.as_ptr());
                    prefetch_entry(block.addr().get());
                    if layout.align() == 1 && layout.size() > CACHE_LINE_SIZE {
                        prefetch_block(block.as_ptr(), layout.size());
                    }
                }
                None => self.deallocate_large(block, layout),
            }
        }
    }

    /// # Safety
    /// As for [`std::alloc::GlobalAlloc::realloc`].
    pub unsafe fn reallocate(&mut self, block: NonNull<u8>, layout: Layout, new_size: usize) -> Option<NonNull<u8>> {
        // SAFETY: the caller guarantees `new_size`, and that `block` is live with `layout`.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            if layout.size() > MAX_SMALL_SIZE {
                // A real table is never reallocated.
                self.hash_tables.forget_block(block.addr().get(), layout);
            }
            match (find_size_class(layout), find_size_class(new_layout)) {
                (Some(old_class), Some(new_class)) if old_class == new_class => Some(block),
                (None, None) if layout.size().min(new_size) >= MIN_LARGE_SIZE => {
                    let new_block = if new_size <= layout.size() {
                        self.talc.shrink(block, layout, new_size);
                        block
                    } else {
                        self.talc.grow(block, layout, new_size).ok()?
                    };
                    LargeBlock::erase_record(block.addr().get());
                    Some(self.register_large_block(new_block, new_layout))
                }
                _ => {
                    let new_block = self.allocate(new_layout)?;
                    new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                    self.deallocate(block, layout);
                    Some(new_block)
                }
            }
        }
    }

    #[inline(always)]
    unsafe fn push_free_block(&mut self, alignment_index: usize, class: usize, block: *mut u8) {
        let head = &mut self.free_lists[alignment_index][class];
        // SAFETY: the caller passes an unused block of `class`, which holds an aligned pointer.
        unsafe { block.cast::<*mut u8>().write(*head) };
        *head = block;
    }

    #[cold]
    #[inline(never)]
    fn refill_free_list(&mut self, alignment_index: usize, class: usize) -> Option<NonNull<u8>> {
        let block_size = get_block_size(class);
        let unit_size = block_size.max(CACHE_LINE_SIZE);
        if self.chunk.len() < unit_size {
            self.start_chunk()?;
        }
        let is_buffer = [0, ALIGNMENT_COUNT - 1].contains(&alignment_index);
        let unit_count = if is_buffer { RUN_SIZE.min(self.chunk.len()) / unit_size } else { 1 };
        // SAFETY: `start_chunk` initialized the header of the current chunk, and no block overlaps it.
        unsafe { (*self.chunk_header).add_blocks(alignment_index, class, unit_count) };
        let start = self.chunk.start;
        self.chunk.start += unit_count * unit_size;
        let mut spare_address = self.chunk.start - block_size;
        while spare_address > start {
            // SAFETY: the address lies in the range that was just reserved, at a multiple of `block_size`.
            unsafe { self.push_free_block(alignment_index, class, spare_address as *mut u8) };
            spare_address -= block_size;
        }
        // SAFETY: the table covers the chunk.
        unsafe { locate_entry(start).write(Owner::get_allocating()) };
        self.count_new_blocks(Layout::from_size_align(block_size, 1 << alignment_index).ok()?, unit_count * unit_size);
        NonNull::new(start as *mut u8)
    }

    fn start_chunk(&mut self) -> Option<()> {
        let header = self.allocate_chunk()?;
        // SAFETY: the chunk is allocated.
        unsafe { self.link_chunk(header) };
        self.chunk = header.addr() + size_of::<ChunkHeader>()..header.addr() + CHUNK_SIZE;
        Some(())
    }

    fn allocate_chunk(&mut self) -> Option<*mut ChunkHeader> {
        let layout = Layout::from_size_align(CHUNK_SIZE, CACHE_LINE_SIZE).ok()?;
        // SAFETY: `CHUNK_SIZE` is not zero. The chunk is aligned for a header, which is valid and empty if it is zeroed.
        unsafe {
            let address = self.allocate_zeroed(layout)?.as_ptr() as usize;
            locate_entry(address).write_bytes(0, CHUNK_SIZE / GRANULE_SIZE);
            LargeBlock { address, layout, owner: Owner::CHUNK }.write_record();
            Some(address as *mut ChunkHeader)
        }
    }

    unsafe fn link_chunk(&mut self, header: *mut ChunkHeader) {
        // SAFETY: the caller passes the header of an allocated chunk.
        unsafe { (*header).previous = std::mem::replace(&mut self.chunk_header, header) };
    }

    #[inline(never)]
    unsafe fn allocate_large(&mut self, layout: Layout) -> Option<NonNull<u8>> {
        // SAFETY: the size is not zero, the block is new, and the heap is never unmapped.
        unsafe {
            let block = self.find_large_block(layout)?;
            self.hash_tables.record_block(block.addr().get(), layout);
            Some(self.register_large_block(block, layout))
        }
    }

    /// `talc` walks the whole bin of a size, most of whose gaps can be too small. A byte buffer of an irregular size,
    /// which is unlikely to find a gap of exactly that size, therefore requests the least size of the next bin.
    unsafe fn find_large_block(&mut self, layout: Layout) -> Option<NonNull<u8>> {
        const TAG_SIZE: usize = size_of::<usize>();
        if let Some(block) = self.recent_blocks.take_block(layout) {
            return Some(block);
        }
        let size = layout.size();
        // SAFETY: the sizes are not zero, and the block is shrunk from the layout with which it was allocated.
        unsafe {
            if layout.align() == 1 && size < MIN_TEMPLATE_SIZE && !size.is_multiple_of(RUN_SIZE) {
                let bin_size = (size + TAG_SIZE).next_multiple_of(1 << (size.ilog2() - 2));
                let bin_layout = Layout::array::<u8>(bin_size - TAG_SIZE).ok()?;
                if let Ok(block) = self.talc.malloc(bin_layout) {
                    self.talc.shrink(block, bin_layout, size);
                    let zeroed_start = &mut self.talc.oom_handler.zeroed_start;
                    *zeroed_start = (block.addr().get() + bin_size + TRAILING_METADATA_SIZE).max(*zeroed_start);
                    return Some(block);
                }
            }
            let alignment = if size >= MIN_TEMPLATE_SIZE { TEMPLATE_ALIGNMENT } else { 1 };
            self.talc.malloc(pad_large_layout(layout).align_to(alignment).ok()?).ok()
        }
    }

    #[inline(never)]
    unsafe fn deallocate_large(&mut self, block: NonNull<u8>, layout: Layout) {
        let address = block.addr().get();
        // SAFETY: the caller guarantees that `block` is a large block with `layout`, and no longer uses it.
        unsafe {
            if self.hash_tables.forget_block(address, layout) {
                // The scan for working sets would treat its entries as live.
                block.write_bytes(0, layout.size());
            }
            LargeBlock::erase_record(block.addr().get());
            if let Some((block, layout)) = self.recent_blocks.add_block(block, layout) {
                self.talc.free(block, pad_large_layout(layout));
            }
        }
    }

    /// Records the owner of a block that `talc` has just returned for `layout`, and that it is no longer zeroed.
    unsafe fn register_large_block(&mut self, block: NonNull<u8>, layout: Layout) -> NonNull<u8> {
        let (address, layout, region) = (block.addr().get(), pad_large_layout(layout), &mut self.talc.oom_handler);
        region.zeroed_start = region.zeroed_start.max(address + layout.size() + TRAILING_METADATA_SIZE);
        // SAFETY: the block is allocated, and padded to the minimum size.
        unsafe { LargeBlock { address, layout, owner: Owner::get_allocating() }.write_record() };
        block
    }
}

#[cfg(test)]
pub(super) mod tests;
