//! Detects a modification of the heap memory that hosts share because they inherit the variables of C.
//!
//! A block is watched from a host's first use of a page whose pointers lead to it.

use super::page::{Page, PageState, Restriction};
use super::rules::list_words;
use relaysim_format::StaticSymbol;
use std::collections::BTreeMap;

/// The bytes that switches can compare before [`BYTES_PER_SWITCH`] applies.
const INITIAL_COMPARISON_BYTES: u64 = 64 << 20;
const BYTES_PER_SWITCH: u64 = 256;
/// The fixed cost of comparing a block, in the same unit.
const BLOCK_COST_BYTES: u64 = 64;

struct Block {
    address: usize,
    /// As the set-up function left them.
    contents: Box<[u8]>,
}

#[derive(Default)]
pub(super) struct InheritedHeap {
    /// By address.
    unwatched_blocks: BTreeMap<usize, Block>,
    /// Each with a variable that leads to it.
    watched_blocks: Vec<(Block, &'static StaticSymbol)>,
    /// The cost of comparing all watched blocks.
    comparison_bytes: u64,
    compared_bytes: u64,
}

fn read_block<'a>(address: usize, size: usize) -> &'a [u8] {
    // SAFETY: the heap is never unmapped, and no code under test runs while the result is used.
    unsafe { std::slice::from_raw_parts(address as *const u8, size) }
}

/// Removes and returns the `blocks` to which the words of `root` lead, directly or through each other.
fn extract_reachable_blocks<T>(root: &[u8], blocks: &mut BTreeMap<usize, T>, get_bytes: fn(&T) -> &[u8]) -> Vec<T> {
    let (mut pointers, mut reachable_blocks) = (Vec::from_iter(list_words(root)), Vec::new());
    while let Some(pointer) = pointers.pop() {
        if let Some((&address, block)) = blocks.range(..=pointer).next_back()
            && pointer - address < get_bytes(block).len()
        {
            pointers.extend(list_words(get_bytes(block)));
            reachable_blocks.extend(blocks.remove(&address));
        }
    }
    reachable_blocks
}

impl InheritedHeap {
    /// Copies the blocks of C to which an inherited page leads, and no shared one. Call it on the side heap.
    pub fn new(pages: &mut [Page], block_sizes: BTreeMap<usize, usize>) -> Self {
        let blocks = block_sizes.into_iter().map(|(address, size)| (address, read_block(address, size)));
        let (mut blocks, mut heap) = (BTreeMap::from_iter(blocks), Self::default());
        for page in pages.iter().filter(|page| page.state == PageState::Shared) {
            extract_reachable_blocks(page.read_memory(), &mut blocks, |bytes| bytes);
        }
        for page in pages.iter_mut().filter(|page| page.restriction == Restriction::ModificationByHost) {
            for bytes in extract_reachable_blocks(&page.initial, &mut blocks, |bytes| bytes) {
                let address = bytes.as_ptr().addr();
                heap.unwatched_blocks.insert(address, Block { address, contents: bytes.into() });
            }
            page.has_unwatched_blocks = list_words(&page.initial).any(|word| heap.has_unwatched_block(word));
        }
        heap
    }

    fn has_unwatched_block(&self, pointer: usize) -> bool {
        let block = self.unwatched_blocks.range(..=pointer).next_back();
        block.is_some_and(|(address, block)| pointer - address < block.contents.len())
    }

    /// Starts to watch the blocks to which `page` leads. Call it on the side heap.
    pub fn watch_blocks(&mut self, page: &mut Page) {
        page.has_unwatched_blocks = false;
        for (index, word) in page.initial.chunks(size_of::<usize>()).enumerate() {
            let address = page.range.start + index * size_of::<usize>();
            let symbol = page.symbols.iter().rfind(|symbol| symbol.address <= address).unwrap_or(&page.symbols[0]);
            for block in extract_reachable_blocks(word, &mut self.unwatched_blocks, |block| &block.contents) {
                self.comparison_bytes += BLOCK_COST_BYTES + block.contents.len() as u64;
                self.watched_blocks.push((block, symbol));
            }
        }
    }

    /// Returns whether the blocks are compared at the switch `switch_count`. In a long run, large ones are not at each.
    #[inline]
    pub fn request_comparison(&mut self, switch_count: u64) -> bool {
        let is_granted = self.comparison_bytes > 0
            && self.compared_bytes < INITIAL_COMPARISON_BYTES + switch_count * BYTES_PER_SWITCH;
        if is_granted {
            self.compared_bytes += self.comparison_bytes;
        }
        is_granted
    }

    /// Returns a variable that leads to a modified block.
    #[inline(never)]
    pub fn find_modification(&self) -> Option<&'static StaticSymbol> {
        let is_modified = |block: &Block| *read_block(block.address, block.contents.len()) != *block.contents;
        self.watched_blocks.iter().find(|(block, _)| is_modified(block)).map(|&(_, symbol)| symbol)
    }
}
