//! The blocks of a heap, with their owners.

use super::{CACHE_LINE_SIZE, ChunkHeader, Heap, find_size_class, get_block_size, pad_large_layout};
use crate::memory::owners::{GRANULE_SIZE, LargeBlock, MIN_LARGE_SIZE, Owner, locate_entry};
use std::alloc::Layout;
use std::ops::Range;

struct SmallBlock {
    range: Range<usize>,
    owner: Owner,
}

/// Lists the small blocks in `block`, which has none unless it is a chunk.
///
/// # Safety
/// `block` must stay allocated while the iterator is used.
unsafe fn list_small_blocks(block: LargeBlock) -> impl Iterator<Item = SmallBlock> {
    // SAFETY: `start_chunk` initialized the header of each chunk.
    let header = (block.owner == Owner::CHUNK).then(|| unsafe { &*(block.address as *const ChunkHeader) });
    let units = header.into_iter().flat_map(ChunkHeader::list_blocks);
    units.flat_map(|(start, size)| {
        (start..start + size.max(CACHE_LINE_SIZE)).step_by(size).map(move |address| {
            // SAFETY: the table covers the chunk.
            SmallBlock { range: address..address + size, owner: unsafe { locate_entry(address).read() } }
        })
    })
}

impl Heap {
    /// Marks each free small block as [`Owner::FREE`]. Until then it has the owner that allocated it last.
    pub fn mark_free_blocks(&mut self, report_progress: fn()) {
        self.drain_buffer_pools();
        for mut block in self.free_lists.iter().flatten().copied() {
            while !block.is_null() {
                report_progress();
                // SAFETY: `block` is on a free list, so its first word is the next pointer, and the table covers it.
                unsafe {
                    locate_entry(block.addr()).write(Owner::FREE);
                    block = block.cast::<*mut u8>().read();
                }
            }
        }
    }

    /// Returns the owner and the size that [`list_blocks`](Self::list_blocks) gives the block at `address`.
    ///
    /// # Safety
    /// The block must be allocated with `layout`.
    pub unsafe fn describe_block(address: usize, layout: Layout) -> (Owner, usize) {
        // SAFETY: `layout` selects the path that recorded the owner.
        unsafe {
            match find_size_class(layout) {
                Some(class) => (locate_entry(address).read(), get_block_size(class)),
                None => (LargeBlock::read_owner(address), pad_large_layout(layout).size()),
            }
        }
    }

    /// Returns the owner of the allocated block that contains `address`.
    pub fn find_owner(&self, address: usize) -> Option<Owner> {
        let start = Some(self.get_used_range()).filter(|range| range.contains(&address))?.start;
        let granule = address - address % GRANULE_SIZE;
        // SAFETY: the table covers the used range.
        let entries = unsafe { std::slice::from_raw_parts(locate_entry(start), (granule - start) / GRANULE_SIZE + 1) };
        // The only entries of a block that are not 0 are its owner or its record, which can start after `address`.
        let index = entries.iter().rposition(|&owner| owner != Owner::FREE).unwrap_or(0);
        let record_granules =
            (index.saturating_sub(MIN_LARGE_SIZE / GRANULE_SIZE)..=index).map(|index| start + index * GRANULE_SIZE);
        // SAFETY: the table has room for a record after the entry of each mapped address.
        let mut blocks = record_granules
            .chain([granule + GRANULE_SIZE])
            .filter_map(|granule| unsafe { LargeBlock::read_record(granule) });
        let block = blocks
            .find(|block| ![Owner::FREE, Owner::CHUNK].contains(&block.owner) && block.get_range().contains(&address));
        Some(block.map_or(entries[index], |block| block.owner))
    }

    /// Lists the large blocks and the chunks in order of their addresses.
    fn list_large_blocks(&self) -> impl Iterator<Item = LargeBlock> {
        self.list_large_blocks_from(self.get_used_range().start)
    }

    /// Returns the address of the chunk that was created last, or of the heap's start.
    pub fn get_newest_chunk_address(&self) -> usize {
        self.chunk_header.addr().max(self.get_used_range().start)
    }

    /// `start` must be that of the heap or of a chunk.
    fn list_large_blocks_from(&self, start: usize) -> impl Iterator<Item = LargeBlock> {
        let end = self.get_used_range().end;
        // SAFETY: each search starts at the start of the heap or of a chunk, or at the end of a block.
        let find_first = move |start| unsafe { LargeBlock::find_first(start..end) };
        std::iter::successors(find_first(start), move |block| find_first(block.get_range().end))
    }

    /// Lists each block and chunk with its owner.
    pub fn list_blocks(&self) -> impl Iterator<Item = (Range<usize>, Owner)> {
        self.list_large_blocks().flat_map(list_nested_blocks)
    }

    /// As [`list_blocks`](Self::list_blocks), but a chunk without a live block counts as one free block, and is not read.
    pub fn list_blocks_without_dead_chunks(&self) -> impl Iterator<Item = (Range<usize>, Owner)> {
        self.list_large_blocks().flat_map(|block| {
            // SAFETY: the table covers the chunk.
            let mut owners =
                block.get_range().step_by(GRANULE_SIZE).map(|address| unsafe { locate_entry(address).read() });
            let is_dead_chunk = block.owner == Owner::CHUNK
                && owners
                    .by_ref()
                    .skip(size_of::<ChunkHeader>() / GRANULE_SIZE)
                    .all(|owner| owner == Owner::FREE || owner.is_dead());
            list_nested_blocks(if is_dead_chunk { LargeBlock { owner: Owner::FREE, ..block } } else { block })
        })
    }

    /// Lists the large blocks of dead processes, and the chunks whose first block is theirs, in order of their addresses.
    /// `start` must be that of the heap or of a chunk.
    pub fn estimate_dead_ranges(&self, start: usize) -> impl Iterator<Item = Range<usize>> {
        let is_dead = |block: &LargeBlock| match block.owner {
            // SAFETY: the table covers the chunk.
            Owner::CHUNK => unsafe { locate_entry(block.address + size_of::<ChunkHeader>()).read() }.is_dead(),
            owner => owner.is_dead(),
        };
        self.list_large_blocks_from(start).filter(is_dead).map(|block| block.get_range())
    }
}

/// Lists the small blocks in `block`, and then `block` itself.
fn list_nested_blocks(block: LargeBlock) -> impl Iterator<Item = (Range<usize>, Owner)> {
    // SAFETY: no chunk is freed.
    let small_blocks = unsafe { list_small_blocks(block) }.map(|block| (block.range, block.owner));
    small_blocks.chain([(block.get_range(), block.owner)])
}
