//! The written data that has not been sent: blocks that are divided into segments, followed by plain bytes.
//!
//! A segment that does not end where one of a block does is copied from a prefix of plain bytes, which takes one block at a time.
//!
//! Invariants:
//! - No block is empty.
//! - Only the last block may end with a short segment, and then there are no plain bytes.

use super::Effects;
use super::buffer_pool::is_small;
use crate::network::data_block::{BlockSlice, get_max_block_length};
use relaysim_prefetch::prefetch_lines;
use std::collections::VecDeque;
use std::io::Read;

/// A shorter write would leave most of its block unused.
const MIN_BLOCK_WRITE_LENGTH: usize = 2048;

#[derive(Default)]
pub(super) struct UnsentBuffers {
    prefix: VecDeque<u8>,
    blocks: VecDeque<BlockSlice>,
    bytes: VecDeque<u8>,
}

impl UnsentBuffers {
    /// Moves data to `prefix` until that has at least `length` bytes.
    #[inline(never)]
    fn extend_prefix(&mut self, length: usize, effects: &mut Effects) -> &mut VecDeque<u8> {
        while let missing_length @ 1.. = length.saturating_sub(self.prefix.len()) {
            let block = self.blocks.pop_front();
            match &block {
                Some(block) => self.prefix.extend(&**block),
                None => self.prefix.extend(self.bytes.drain(..missing_length)),
            }
            effects.block_pool.retain_if_last(block.as_ref());
        }
        &mut self.prefix
    }
}

#[derive(Default)]
pub(super) struct UnsentQueue {
    buffers: Option<Box<UnsentBuffers>>,
    length: usize,
}

/// Whether a write of `length` bytes is stored in blocks. The length of an aggregate is not known in advance.
#[inline(always)]
pub(super) fn is_block_write(length: usize, segment_size: u32, effects: &Effects) -> bool {
    length >= MIN_BLOCK_WRITE_LENGTH && !effects.can_aggregate && get_max_block_length(segment_size) > 0
}

impl UnsentQueue {
    #[inline(always)]
    pub(super) fn len(&self) -> usize {
        self.length
    }

    #[inline(always)]
    pub(super) fn is_empty(&self) -> bool {
        self.length == 0
    }

    #[inline(always)]
    pub(super) fn get_first_block(&self) -> Option<&BlockSlice> {
        self.buffers.as_ref().filter(|buffers| buffers.prefix.is_empty())?.blocks.front()
    }

    /// Appends `data` as plain bytes.
    #[inline]
    pub(super) fn push_bytes(&mut self, data: &[u8], effects: &mut Effects) {
        self.open_for_appending(data.len(), effects).bytes.extend(data);
    }

    /// Moves the plain bytes and the first `length` bytes of `parts` to new blocks.
    #[inline(never)]
    pub(super) fn push_blocks<'a>(
        &mut self,
        mut parts: impl Iterator<Item = &'a [u8]>,
        length: usize,
        segment_size: u32,
        effects: &mut Effects,
    ) {
        let UnsentBuffers { blocks, bytes, .. } = self.open_for_appending(length, effects);
        let (mut remaining_length, mut part) = (bytes.len() + length, &[][..]);
        while let block_length @ 1.. = remaining_length.min(get_max_block_length(segment_size)) {
            remaining_length -= block_length;
            blocks.push_back(effects.block_pool.create_block(block_length, segment_size, |mut target| {
                while !target.is_empty() {
                    if part.is_empty() && bytes.is_empty() {
                        part = parts.next().expect("`parts` has `length` bytes");
                    }
                    let copied_length = if bytes.is_empty() { part.read(target) } else { bytes.read(target) };
                    target = &mut target[copied_length.expect("reading from memory succeeds")..];
                }
            }));
        }
    }

    /// Counts `length` more bytes. A short last segment becomes plain bytes, because the next data belongs to it.
    #[inline(always)]
    fn open_for_appending(&mut self, length: usize, effects: &mut Effects) -> &mut UnsentBuffers {
        self.length += length;
        let buffers = &mut **self.buffers.get_or_insert_with(|| effects.unsent_pool.pop().unwrap_or_default());
        if let Some(block) = buffers.blocks.back_mut() {
            buffers.bytes.extend(block.remove_short_segment());
            effects.block_pool.retain_if_last(buffers.blocks.pop_back_if(|block| block.is_empty()).as_ref());
        }
        buffers
    }

    /// Removes the first `length` bytes if they are whole segments of one block.
    #[inline(always)]
    pub(super) fn pop_segments(&mut self, length: usize) -> Option<BlockSlice> {
        let buffers = self.buffers.as_mut().filter(|buffers| buffers.prefix.is_empty())?;
        let block = buffers.blocks.front_mut()?;
        let segments = if length == block.len() {
            buffers.blocks.pop_front()?
        } else if length < block.len() && length.is_multiple_of(block.get_first_segment_length()) {
            block.split_prefix(length)
        } else {
            return None;
        };
        self.length -= length;
        Some(segments)
    }

    /// Removes the first `length` bytes and passes them to `read_parts`.
    #[inline(always)]
    pub(super) fn pop_bytes(
        &mut self,
        length: usize,
        effects: &mut Effects,
        read_parts: impl FnOnce([&[u8]; 2], &mut Effects),
    ) {
        let buffers = self.buffers.as_mut().expect("the queue is not empty");
        let bytes = if buffers.prefix.is_empty() && buffers.blocks.is_empty() {
            &mut buffers.bytes
        } else {
            buffers.extend_prefix(length, effects)
        };
        let (front, back) = bytes.as_slices();
        let front_length = front.len().min(length);
        read_parts([&front[..front_length], &back[..length - front_length]], effects);
        bytes.drain(..length);
        self.length -= length;
    }

    /// Returns the buffers of an empty queue to the pool, whose last entry is probably in the cache.
    #[inline(always)]
    pub(super) fn release_buffers(&mut self, effects: &mut Effects) {
        let is_reusable = |buffers: &mut Box<UnsentBuffers>| {
            self.length == 0 && is_small(&buffers.prefix) && is_small(&buffers.blocks) && is_small(&buffers.bytes)
        };
        if let Some(mut buffers) = self.buffers.take_if(is_reusable) {
            // Moves each head to the start of its buffer.
            buffers.prefix.clear();
            buffers.blocks.clear();
            buffers.bytes.clear();
            effects.unsent_pool.push(buffers);
        }
    }

    /// Prefetches what [`Self::get_first_block`] reads.
    #[inline(always)]
    pub(super) fn prefetch_buffers(&self) {
        self.buffers.as_deref().inspect(|&buffers| prefetch_lines(buffers, 1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const SEGMENT_SIZE: usize = 1000;

    #[test]
    fn short_segment_copies_only_the_first_block() {
        let (mut queue, effects, data) = (UnsentQueue::default(), &mut Effects::default(), vec![7; 1 << 20]);
        queue.push_blocks([&*data].into_iter(), data.len(), SEGMENT_SIZE as u32, effects);
        let count_blocks = |queue: &UnsentQueue| queue.buffers.as_ref().unwrap().blocks.len();
        let block_count = count_blocks(&queue);
        assert!(queue.pop_segments(SEGMENT_SIZE - 1).is_none());
        queue.pop_bytes(SEGMENT_SIZE - 1, effects, |_, _| {});
        assert_eq!(count_blocks(&queue), block_count - 1);
    }

    proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..Default::default()
        })]
        #[test]
        fn queue_matches_a_byte_queue(
            operations in prop::collection::vec((0..6, prop_oneof![1..3000_usize, 1..70_000_usize]), 0..40),
        ) {
            let (mut queue, mut model, effects) = (UnsentQueue::default(), VecDeque::new(), &mut Effects::default());
            let mut rng = crate::Rng::from_name(0, "data");
            for (operation, length) in operations {
                let mut data = vec![0; length + 10];
                rng.fill_bytes(&mut data);
                let block_length = queue.get_first_block().map_or(0, BlockSlice::len);
                let popped_length = match operation {
                    0 => {
                        queue.push_bytes(&data[..length], effects);
                        0
                    }
                    1 | 2 => {
                        let parts = [&[], &data[..length / 3], &[], &data[length / 3..]];
                        queue.push_blocks(parts.into_iter(), length, SEGMENT_SIZE as u32, effects);
                        0
                    }
                    3 => length.min(model.len()),
                    _ => length.next_multiple_of(SEGMENT_SIZE).min(block_length),
                };
                if operation < 3 {
                    model.extend(&data[..length]);
                } else if popped_length > 0 {
                    let expected = Vec::from_iter(model.drain(..popped_length));
                    if let Some(segments) = queue.pop_segments(popped_length) {
                        prop_assert!(*segments == expected);
                        prop_assert!(popped_length.is_multiple_of(SEGMENT_SIZE) || queue.is_empty());
                        effects.block_pool.retain_if_last(Some(&segments));
                    } else {
                        prop_assert_eq!(operation, 3, "whole segments were refused");
                        queue.pop_bytes(popped_length, effects, |parts, _| assert!(parts.concat() == expected));
                    }
                }
                queue.release_buffers(effects);
                prop_assert_eq!(queue.len(), model.len());
            }
        }
    }
}
