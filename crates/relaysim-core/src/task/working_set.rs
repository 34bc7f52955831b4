//! The cache lines that polling a long-lived task will probably touch, as found by a scan of the heap.

use crate::prefetch::{CACHE_LINE_SIZE, prefetch_lines};
use std::ops::Range;

const GROUP_LENGTH: usize = 2;
pub(super) const GROUP_LINE_COUNT: usize = 2 * GROUP_LENGTH;
pub(super) const GROUP_COUNT: usize = 16;

/// Access to the heap of a run, for prefetching.
#[derive(Clone, Copy)]
pub struct HeapScanner {
    /// Returns the addresses that the heap occupies.
    pub get_heap_range: fn() -> Range<usize>,
    /// Calls the visitor once per root, in order, with the addresses of the cache lines around that block.
    pub find_working_sets: fn(roots: &[Range<usize>], visitor: LineVisitor<'_>),
}

type LineVisitor<'a> = &'a mut dyn FnMut(&mut [usize]);

/// Offsets in the heap of pairs of adjacent words. A pair covers two cache lines only if it straddles them.
#[derive(Clone, Copy, Default)]
#[repr(align(128))]
pub(super) struct WorkingSet([[u32; GROUP_LENGTH]; GROUP_COUNT]);

impl WorkingSet {
    #[inline(always)]
    pub(super) fn prefetch_groups(&self, group_count: usize, heap_start: usize) {
        for group in self.0.iter().take(group_count) {
            for &offset in group {
                let word = (heap_start as *const u64).wrapping_add(offset as usize);
                prefetch_lines(word, 1);
                prefetch_lines(word.wrapping_add(1), 1);
            }
        }
    }

    /// Covers as many of `lines` as fit, and returns the number of groups in use.
    pub(super) fn assign_lines(&mut self, lines: &mut [usize], heap_start: usize) -> usize {
        lines.sort_unstable();
        let offsets = self.0.as_flattened_mut();
        let (mut pair_count, mut covered_end) = (0, 0);
        for (position, &line) in lines.iter().enumerate() {
            if line >= covered_end && pair_count < offsets.len() {
                let has_next_line =
                    lines[position..].iter().find(|&&other| other != line) == Some(&(line + CACHE_LINE_SIZE));
                let address = if has_next_line { line + CACHE_LINE_SIZE - 8 } else { line };
                // Repeating the offset pads the group.
                offsets[pair_count..(pair_count + 1).next_multiple_of(GROUP_LENGTH)]
                    .fill(((address - heap_start) / 8) as u32);
                (pair_count, covered_end) = (pair_count + 1, line + 2 * CACHE_LINE_SIZE);
            }
        }
        pair_count.div_ceil(GROUP_LENGTH)
    }
}
