//! The cache lines that polling a task will probably touch: its future, and what a scan of the heap found around it.

use crate::{AccessLogger, CACHE_LINE_SIZE, prefetch_lines};
use std::ops::Range;

const PAIR_COUNT: usize = 14;
/// The pairs that hold the start and the end of a large object, because a slot has no other room.
const OBJECT_PAIR_INDICES: [usize; 2] = [PAIR_COUNT - 3, PAIR_COUNT - 2];
/// Most of a larger future is usually a buffer.
const MAX_WHOLE_FUTURE_LINE_COUNT: usize = 20;
const MAX_WHOLE_FUTURE_SIZE: usize = MAX_WHOLE_FUTURE_LINE_COUNT * CACHE_LINE_SIZE;
/// The lines at each end of a larger future that are always prefetched.
const END_LINE_COUNT: usize = 12;
const BLOCK_START_LINE_COUNT: usize = 4;

/// Access to the heap of a run, for prefetching.
#[derive(Clone, Copy)]
pub struct HeapScanner {
    /// Returns the addresses that the heap occupies.
    pub get_heap_range: fn() -> Range<usize>,
    /// Returns whether the allocator calls [`record_allocation`](crate::record_allocation), which needs a single thread.
    pub logs_blocks: fn() -> bool,
    /// Estimates the entries that large hash tables have moved by growing, since the run started.
    pub count_moved_entries: fn() -> usize,
    /// Prefetches a part of the short-lived entries of large hash tables.
    pub refresh_table_entries: fn(),
    /// Returns the first heap address that is stored at the start of a block, or else the block's own address.
    pub find_first_pointer: fn(block: Range<usize>) -> usize,
    /// Calls the visitor once per root, in order, with the addresses of the cache lines around that block, and
    /// with its large object or an empty range.
    pub find_working_sets: ScanFunction,
    /// Prefetches the large objects of the next polls.
    pub prefetch_objects: fn(&[Range<usize>; 3]),
    /// `None` if the executable has no instructions that log.
    pub access_logger: Option<AccessLogger>,
}

type ScanFunction = fn(roots: &[Range<usize>], visitor: LineVisitor<'_>, report_progress: fn());
type LineVisitor<'a> = &'a mut dyn FnMut(&[usize], Range<usize>);

/// Prefetches the whole of a small future, and both ends of a large one.
#[inline(always)]
pub(crate) fn prefetch_future(future: Range<usize>) {
    let (first, last) = (future.start as *const u8, future.end.wrapping_sub(1) as *const u8);
    // Repeating some lines costs less than the mispredicted exit of a loop.
    let prefetch_ends = |line_count: usize| {
        prefetch_lines(first, line_count);
        prefetch_lines(last.wrapping_sub((line_count - 1) * CACHE_LINE_SIZE), line_count);
    };
    match last.addr().wrapping_sub(first.addr()) / CACHE_LINE_SIZE {
        ..4 => prefetch_ends(2),
        4..8 => prefetch_ends(4),
        8..16 => prefetch_ends(8),
        16..MAX_WHOLE_FUTURE_LINE_COUNT => prefetch_ends(MAX_WHOLE_FUTURE_LINE_COUNT / 2),
        _ => prefetch_ends(END_LINE_COUNT),
    }
}

/// The start of a block, as an offset in the heap.
#[derive(Clone, Copy, Default)]
pub(crate) struct BlockStart(u32);

impl BlockStart {
    #[inline(always)]
    pub(crate) fn new(address: usize, heap_start: usize) -> Self {
        Self(get_pair_offset(address, false, heap_start))
    }

    #[inline(always)]
    pub(crate) fn prefetch(self, heap_start: usize) {
        prefetch_lines((heap_start as *const u64).wrapping_add(self.0 as usize), BLOCK_START_LINE_COUNT);
    }
}

/// Offsets in the heap of pairs of adjacent words. A pair covers two cache lines only if it straddles them.
#[derive(Default)]
pub struct WorkingSet {
    offsets: [u32; PAIR_COUNT],
    /// The slot of the task that this one will probably wake, or 0.
    pub(crate) successor_index: u32,
    /// The future of that task. At first it is the first block that this future points to, which a drop often frees.
    pub(crate) successor_block: BlockStart,
}

impl WorkingSet {
    #[inline(always)]
    pub(crate) fn set_successor(&mut self, slot_index: u32, block: BlockStart) {
        (self.successor_index, self.successor_block) = (slot_index, block);
    }

    #[inline(always)]
    pub(crate) fn prefetch(&self, heap_start: usize) {
        for &offset in &self.offsets {
            let word = (heap_start as *const u64).wrapping_add(offset as usize);
            prefetch_lines(word, 1);
            prefetch_lines(word.wrapping_add(1), 1);
        }
    }

    /// Covers the two lines from `address`.
    pub(crate) fn replace_last_pair(&mut self, address: usize, heap_start: usize) {
        self.offsets[PAIR_COUNT - 1] = get_pair_offset(address, true, heap_start);
    }

    /// Valid from `set_object` to the next `assign_lines`.
    pub(crate) fn get_object(&self, heap_start: usize) -> Range<usize> {
        let [start, end] = OBJECT_PAIR_INDICES.map(|index| heap_start + self.offsets[index] as usize * 8);
        start..end
    }

    pub(crate) fn set_object(&mut self, object: &Range<usize>, heap_start: usize) {
        for (index, address) in OBJECT_PAIR_INDICES.into_iter().zip([object.start, object.end]) {
            self.offsets[index] = ((address - heap_start) / 8) as u32;
        }
    }

    /// Covers as many of `lines` as fit, in their order, except those that `prefetch_future` covers.
    pub(crate) fn assign_lines(&mut self, lines: &[usize], future: &Range<usize>, heap_start: usize) {
        let end_size =
            if future.len() <= MAX_WHOLE_FUTURE_SIZE { future.len() } else { END_LINE_COUNT * CACHE_LINE_SIZE };
        let is_in_future = |line: usize| {
            future.contains(&line)
                && (line - future.start + CACHE_LINE_SIZE <= end_size || future.end - line <= end_size)
        };
        let mut lines = lines.iter().copied().filter(|&line| !is_in_future(line)).peekable();
        self.offsets = [0; _];
        for index in 0..PAIR_COUNT {
            let Some(line) = lines.next() else { break };
            let includes_next_line = lines.next_if_eq(&(line + CACHE_LINE_SIZE)).is_some();
            // The last offset pads the array.
            self.offsets[index..].fill(get_pair_offset(line, includes_next_line, heap_start));
        }
    }
}

fn get_pair_offset(line_address: usize, includes_next_line: bool, heap_start: usize) -> u32 {
    let address = if includes_next_line { line_address + CACHE_LINE_SIZE - 8 } else { line_address };
    (address.wrapping_sub(heap_start) / 8) as u32
}
