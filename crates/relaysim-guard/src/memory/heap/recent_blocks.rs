//! Keeps the large blocks that were freed last for the next allocations with their layouts (journal/large-block-reuse.md).
//!
//! `talc` would merge such a block with its neighbours, and then search a list of cold gaps for one that fits.

use std::alloc::Layout;
use std::ptr::NonNull;

const CAPACITY: usize = 16;
/// Bounds the memory that no other layout can use.
const MAX_BLOCK_SIZE: usize = 128 << 10;

type Block = (NonNull<u8>, Layout);

/// Blocks that are allocated in `talc`, but have no record and no contents.
pub(super) struct RecentBlocks {
    /// The oldest is first.
    blocks: [Block; CAPACITY],
    block_count: usize,
}

impl RecentBlocks {
    pub(super) const EMPTY: Self = Self { blocks: [(NonNull::dangling(), Layout::new::<()>()); _], block_count: 0 };

    /// Removes the newest block with `layout`.
    pub(super) fn take_block(&mut self, layout: Layout) -> Option<NonNull<u8>> {
        let index = self.blocks[..self.block_count].iter().rposition(|&(_, other)| other == layout)?;
        Some(self.remove_block(index).0)
    }

    /// Returns the block that the caller must free instead, if any.
    pub(super) fn add_block(&mut self, block: NonNull<u8>, layout: Layout) -> Option<Block> {
        if layout.size() > MAX_BLOCK_SIZE {
            return Some((block, layout));
        }
        let oldest_block = (self.block_count == CAPACITY).then(|| self.remove_block(0));
        self.blocks[self.block_count] = (block, layout);
        self.block_count += 1;
        oldest_block
    }

    fn remove_block(&mut self, index: usize) -> Block {
        let block = self.blocks[index];
        self.blocks.copy_within(index + 1..self.block_count, index);
        self.block_count -= 1;
        block
    }
}
