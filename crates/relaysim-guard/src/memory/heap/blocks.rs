//! The blocks of a heap, with their owners.

use super::{CACHE_LINE_SIZE, ChunkHeader, Heap, find_size_class, get_block_size, pad_large_layout};
use crate::memory::owners::{LargeBlock, Owner, locate_entry};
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

    /// Lists the large blocks and the chunks in order of their addresses.
    fn list_large_blocks(&self) -> impl Iterator<Item = LargeBlock> {
        let Range { start, end } = self.get_used_range();
        // SAFETY: each search starts at the start of the heap or at the end of a block.
        let find_first = move |start| unsafe { LargeBlock::find_first(start..end) };
        std::iter::successors(find_first(start), move |block| find_first(block.get_range().end))
    }

    /// Lists each block and chunk with its owner.
    pub fn list_blocks(&self) -> impl Iterator<Item = (Range<usize>, Owner)> {
        self.list_large_blocks().flat_map(|block| {
            // SAFETY: nothing is freed while `self` is borrowed.
            let small_blocks = unsafe { list_small_blocks(block) }.map(|block| (block.range, block.owner));
            small_blocks.chain([(block.get_range(), block.owner)])
        })
    }
}
