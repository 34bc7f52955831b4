//! The storage of a long TCP write, which its segments, the retransmission queue and the receive queue all refer to.
//!
//! The data of consecutive segments is contiguous, so a write and a read are one copy each. A long copy to memory that
//! has left the cache takes half as long as several short ones (journal/tcp-data-blocks.md).

use crate::trace::hash_data;
use relaysim_prefetch::prefetch_lines;
use std::ops::{Deref, Range};
use std::rc::Rc;

const MIN_BLOCK_SIZE: usize = 4 << 10;
const MAX_BLOCK_SIZE: usize = 32 << 10;
/// One per power of two.
const CLASS_COUNT: usize = (MAX_BLOCK_SIZE / MIN_BLOCK_SIZE).ilog2() as usize + 1;
const MAX_SEGMENT_COUNT: usize = 22;
/// A block starts with the hash of each segment, computed while the data was in the cache. The data follows.
const DATA_OFFSET: usize = MAX_SEGMENT_COUNT * size_of::<u64>();

/// Returns the length of the most whole segments that a block holds.
#[inline(always)]
pub(super) fn get_max_block_length(segment_size: u32) -> usize {
    ((MAX_BLOCK_SIZE - DATA_OFFSET) / segment_size as usize).min(MAX_SEGMENT_COUNT) * segment_size as usize
}

/// A reference to consecutive segments of a block, which are immutable. Only the last of a block may be short.
#[derive(Clone)]
pub(super) struct BlockSlice {
    block: Rc<[u8]>,
    start: u16,
    end: u16,
    segment_size: u16,
}

impl BlockSlice {
    /// Returns the whole block, and the range of `self` in it.
    #[inline(always)]
    pub(super) fn get_location(&self) -> (&[u8], Range<usize>) {
        (&self.block, self.start.into()..self.end.into())
    }

    /// Unlike the method of `[u8]`, it has no bounds check.
    #[inline(always)]
    pub(super) fn len(&self) -> usize {
        (self.end - self.start).into()
    }

    #[inline(always)]
    pub(super) fn get_first_segment_length(&self) -> usize {
        self.len().min(self.segment_size.into())
    }

    /// Lists the data of each segment, with its [`hash_data`].
    #[inline(always)]
    pub(super) fn list_segments(&self) -> impl Iterator<Item = (&[u8], u64)> {
        let first_index = (self.start - DATA_OFFSET as u16) / self.segment_size;
        let hashes = &self.block[..DATA_OFFSET].as_chunks().0[first_index.into()..];
        self.chunks(self.segment_size.into()).zip(hashes.iter().copied().map(u64::from_ne_bytes))
    }

    /// Removes the first `length` bytes, which must be whole segments, and returns them.
    #[inline(always)]
    pub(super) fn split_prefix(&mut self, length: usize) -> Self {
        let start = self.start;
        self.remove_prefix(length);
        Self { block: self.block.clone(), start, end: self.start, ..*self }
    }

    /// Removes the first `length` bytes, which must be whole segments.
    #[inline(always)]
    pub(super) fn remove_prefix(&mut self, length: usize) {
        debug_assert!(length == self.len() || length < self.len() && length.is_multiple_of(self.segment_size.into()));
        self.start += length as u16;
    }

    /// Removes the last segment if it is short, and returns its data.
    #[inline(always)]
    pub(super) fn remove_short_segment(&mut self) -> &[u8] {
        let end = self.end;
        self.end -= (end - self.start) % self.segment_size;
        &self.block[self.end.into()..end.into()]
    }

    /// Prefetches what cloning or dropping `self` reads.
    #[inline(always)]
    pub(super) fn prefetch_reference_count(&self) {
        prefetch_reference_count(&self.block);
    }
}

#[inline(always)]
fn prefetch_reference_count(block: &Rc<[u8]>) {
    prefetch_lines(block.as_ptr().wrapping_sub(2 * size_of::<usize>()), 1);
}

impl Deref for BlockSlice {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        let (block, range) = self.get_location();
        &block[range]
    }
}

/// The unused blocks of each size. The allocator would touch several cold cache lines for each allocation of that size.
#[derive(Default)]
pub(super) struct BlockPool([Vec<Rc<[u8]>>; CLASS_COUNT]);

#[inline(always)]
fn get_size_class(length: usize) -> usize {
    (length.max(MIN_BLOCK_SIZE).next_power_of_two() / MIN_BLOCK_SIZE).ilog2() as usize
}

impl BlockPool {
    /// Returns `length` bytes, at most [`get_max_block_length`], all of which `write_data` must overwrite.
    #[inline(always)]
    pub(super) fn create_block(
        &mut self,
        length: usize,
        segment_size: u32,
        write_data: impl FnOnce(&mut [u8]),
    ) -> BlockSlice {
        self.fill_block(length, segment_size, |hashes, data| {
            write_data(data);
            for (index, segment) in data.chunks(segment_size as usize).enumerate() {
                hashes.as_chunks_mut().0[index] = hash_data(segment).to_ne_bytes();
            }
        })
    }

    /// Copies segments that another shard has sent. Only a sender reads their hashes, so the block has none.
    #[inline(always)]
    pub(super) fn import_block(&mut self, segments: &[u8], segment_size: u32) -> BlockSlice {
        self.fill_block(segments.len(), segment_size, |_, data| data.copy_from_slice(segments))
    }

    /// `write_block` receives the space for the hashes and that for the data.
    #[inline(always)]
    fn fill_block(
        &mut self,
        length: usize,
        segment_size: u32,
        write_block: impl FnOnce(&mut [u8], &mut [u8]),
    ) -> BlockSlice {
        let (end, class) = (DATA_OFFSET + length, get_size_class(DATA_OFFSET + length));
        let mut block =
            self.0[class].pop().unwrap_or_else(|| std::iter::repeat_n(0, MIN_BLOCK_SIZE << class).collect());
        self.0[class].last().inspect(|block| prefetch_reference_count(block));
        let (hashes, data) = Rc::make_mut(&mut block)[..end].split_at_mut(DATA_OFFSET);
        write_block(hashes, data);
        BlockSlice { block, start: DATA_OFFSET as u16, end: end as u16, segment_size: segment_size as u16 }
    }

    /// Keeps the block for reuse if `slice`, which the caller is about to drop, is its last reference.
    #[inline(always)]
    pub(super) fn retain_if_last(&mut self, slice: Option<&BlockSlice>) {
        if let Some(BlockSlice { block, .. }) = slice.filter(|slice| Rc::strong_count(&slice.block) == 1) {
            self.0[get_size_class(block.len())].push(block.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_hashes_are_those_of_the_segments() {
        for segment_size in [88, 1448, 8948] {
            let length = get_max_block_length(segment_size) - 1;
            let fill = |data: &mut [u8]| crate::Rng::from_name(0, "data").fill_bytes(data);
            let mut block = BlockPool::default().create_block(length, segment_size, fill);
            block.remove_prefix(segment_size as usize);
            let expected = block.chunks(segment_size as usize).map(|segment| (segment, hash_data(segment)));
            assert!(block.list_segments().eq(expected), "segment size {segment_size}");
        }
    }

    #[test]
    fn block_is_reused_only_after_its_last_reference() {
        let mut pool = BlockPool::default();
        let mut suffix = pool.create_block(5000, 1000, |data| data.fill(1));
        let (address, prefix) = (suffix.as_ptr(), suffix.split_prefix(1000));
        pool.retain_if_last(Some(&suffix));
        drop(suffix);
        assert_ne!(pool.create_block(5000, 1000, |data| data.fill(2)).as_ptr(), address);
        assert_eq!(*prefix, [1; 1000]);
        pool.retain_if_last(Some(&prefix));
        drop(prefix);
        assert_ne!(pool.create_block(3000, 1000, |data| data.fill(3)).as_ptr(), address);
        assert_eq!(pool.create_block(7000, 1000, |data| data.fill(4)).as_ptr(), address);
    }
}
