//! The cache lines that polling a task will probably touch: its future, and what a scan of the heap found around it.

use super::BoxedFuture;
use crate::prefetch::{CACHE_LINE_SIZE, prefetch_lines};
use std::ops::Range;

const GROUP_LENGTH: usize = 2;
const GROUP_COUNT: usize = 7;
/// A future is prefetched in steps of this size.
const FUTURE_STEP_SIZE: usize = 4 * CACHE_LINE_SIZE;
/// Most of a larger future is usually a buffer, and the compiler puts the state last.
const MAX_WHOLE_FUTURE_SIZE: usize = 5 * FUTURE_STEP_SIZE;

/// Access to the heap of a run, for prefetching.
#[derive(Clone, Copy)]
pub struct HeapScanner {
    /// Returns the addresses that the heap occupies.
    pub get_heap_range: fn() -> Range<usize>,
    /// Estimates the entries that large hash tables have moved by growing, since the run started.
    pub count_moved_entries: fn() -> usize,
    /// Prefetches a part of the short-lived entries of large hash tables.
    pub refresh_table_entries: fn(),
    /// Calls the visitor once per root, in order, with the addresses of the cache lines around that block.
    pub find_working_sets: ScanFunction,
}

type ScanFunction = fn(roots: &[Range<usize>], visitor: LineVisitor<'_>, report_progress: fn());
type LineVisitor<'a> = &'a mut dyn FnMut(&[usize]);

#[inline(always)]
pub(super) fn get_future_addresses(future: &BoxedFuture) -> Range<usize> {
    let start = (&raw const **future).addr();
    start..start + size_of_val(&**future)
}

/// Prefetches the whole of a small future, and both ends of a large one.
#[inline(always)]
pub(super) fn prefetch_future(future: &BoxedFuture) {
    let (start, size) = ((&raw const **future).cast::<u8>(), size_of_val(&**future));
    let last_byte = start.wrapping_add(size).wrapping_sub(1);
    if size <= FUTURE_STEP_SIZE - CACHE_LINE_SIZE {
        return [start, start.wrapping_add(size / 2), last_byte].into_iter().for_each(|byte| prefetch_lines(byte, 1));
    }
    prefetch_lines(last_byte.wrapping_sub(FUTURE_STEP_SIZE - CACHE_LINE_SIZE), FUTURE_STEP_SIZE / CACHE_LINE_SIZE);
    let mut step_end = FUTURE_STEP_SIZE;
    while step_end < size {
        prefetch_lines(start.wrapping_add(step_end - FUTURE_STEP_SIZE), FUTURE_STEP_SIZE / CACHE_LINE_SIZE);
        step_end += if size <= MAX_WHOLE_FUTURE_SIZE { FUTURE_STEP_SIZE } else { size };
    }
}

/// Offsets in the heap of pairs of adjacent words. A pair covers two cache lines only if it straddles them.
#[derive(Default)]
pub(super) struct WorkingSet {
    groups: [[u32; GROUP_LENGTH]; GROUP_COUNT],
    group_count: u8,
}

impl WorkingSet {
    #[inline(always)]
    pub(super) fn prefetch(&self, heap_start: usize) {
        for group in self.groups.iter().take(self.group_count.into()) {
            for &offset in group {
                let word = (heap_start as *const u64).wrapping_add(offset as usize);
                prefetch_lines(word, 1);
                prefetch_lines(word.wrapping_add(1), 1);
            }
        }
    }

    /// Covers as many of `lines` as fit, in their order, except those that `prefetch_future` covers.
    pub(super) fn assign_lines(&mut self, lines: &[usize], future: &Range<usize>, heap_start: usize) {
        let is_in_future = |line| future.len() <= MAX_WHOLE_FUTURE_SIZE && future.contains(&line);
        let mut lines = lines.iter().copied().filter(|&line| !is_in_future(line)).peekable();
        let offsets = self.groups.as_flattened_mut();
        let mut pair_count = 0;
        while let Some(line) = lines.next().filter(|_| pair_count < offsets.len()) {
            let address = lines.next_if_eq(&(line + CACHE_LINE_SIZE)).map_or(line, |next_line| next_line - 8);
            // Repeating the offset pads the group.
            offsets[pair_count..(pair_count + 1).next_multiple_of(GROUP_LENGTH)]
                .fill(((address - heap_start) / 8) as u32);
            pair_count += 1;
        }
        self.group_count = pair_count.div_ceil(GROUP_LENGTH) as u8;
    }
}
