//! Selects the pages of dead processes that move to files. The choice affects only speed and resident memory.

use super::address_space::{RUN_HEAP, request_huge_pages};
use super::block_templates::{MAX_TEMPLATE_SIZE, MIN_TEMPLATE_SIZE, TEMPLATE_ALIGNMENT, swap_out_block};
use super::heaps::{borrow_run_heap, with_side_heap};
use super::mapping_table::lock_mapping_table;
use super::range_set::RangeSet;
use super::stack::clear_stack_below;
use super::swap_file::{PageMap, has_file, move_to_file, swap_out};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

/// The heap moves in units of a huge page.
const SEGMENT_SIZE: usize = 2 << 20;
const MIN_DEAD_SEGMENT_BYTES: usize = SEGMENT_SIZE / 4 * 3;
/// The resident bytes beyond its live ones for which the rest of a segment is worth writing, however small it is.
const MIN_SAVED_GAP_BYTES: usize = 32 << 10;
const MIN_SAVED_MAPPING_BYTES: usize = 128 << 10;
/// Each adds two mappings, of which Linux allows 65,530 by default. Later ones move with their segments.
const MAX_BLOCK_COUNT: usize = 12_000;
/// Pass n examines what the heap has gained in this many passes, times the largest power of two that divides n. Most blocks die
/// young, and listing all of them each time would take quadratic time.
const MIN_WINDOW_PASS_COUNT: usize = 4;
const GROWTH_BYTES_PER_PASS: usize = 64 << 20;
/// Pages move once dead processes own this much, and half of all memory.
const MIN_DEAD_BYTES: usize = 128 << 20;

/// The size of the heap and the mappings at the latest pass.
static EXAMINED_BYTES: AtomicUsize = AtomicUsize::new(0);
static IS_SWAPPING: AtomicBool = AtomicBool::new(false);
static PASS_COUNT: AtomicUsize = AtomicUsize::new(0);
/// The heap's newest chunk at each pass. No chunk is freed, so a list of blocks can start there.
static CHUNK_ADDRESSES: [AtomicUsize; 4096] = [const { AtomicUsize::new(RUN_HEAP.start) }; _];
/// The pages that have been passed to [`swap_out_block`].
static SWAPPED_BLOCKS: Mutex<RangeSet> = Mutex::new(RangeSet::new());

/// Whether pages may have moved to files. It does not depend on the machine.
pub fn is_swapping() -> bool {
    IS_SWAPPING.load(Relaxed)
}

/// Moves the pages of dead processes to files, if memory has grown enough since the latest pass.
pub fn swap_out_dead_pages(report_progress: fn()) {
    let used_bytes =
        borrow_run_heap(|heap| heap.get_used_range().len()) + lock_mapping_table().counted_pages.get_address_count();
    let total_bytes = used_bytes + lock_mapping_table().uncounted_dead_bytes;
    if total_bytes < EXAMINED_BYTES.fetch_min(total_bytes, Relaxed) + GROWTH_BYTES_PER_PASS {
        return;
    }
    EXAMINED_BYTES.store(total_bytes, Relaxed);
    with_side_heap(|| {
        if is_swapping() || measure_dead_bytes(report_progress) >= MIN_DEAD_BYTES.max(total_bytes / 2) {
            IS_SWAPPING.store(true, Relaxed);
            let page_map = PageMap::open();
            let count_private_bytes = |range: &_| page_map.as_ref().map_or(0, |map| map.count_private_bytes(range));
            let mut blocks = SWAPPED_BLOCKS.lock().unwrap_or_else(PoisonError::into_inner);
            let start = select_window_start();
            swap_out_blocks(start, &mut blocks, count_private_bytes, report_progress);
            swap_out_segments(start, &blocks, count_private_bytes, report_progress);
            if has_file() {
                // The unused capacity of dead processes now leaves memory, whatever the size of its pages.
                borrow_run_heap(|heap| {
                    request_huge_pages(
                        heap.get_used_range().end / SEGMENT_SIZE * SEGMENT_SIZE..heap.get_mapped_range().end,
                    )
                });
            }
            for range in lock_mapping_table().mark_swapped_mappings().inspect(|_| report_progress()) {
                if count_private_bytes(&range) >= MIN_SAVED_MAPPING_BYTES {
                    // SAFETY: the table returns writable mappings, and `change_mapping` first reverts this.
                    let _ = unsafe { swap_out(range, report_progress) };
                }
            }
        }
    });
    // What the pass has left on the side stack depends on the machine.
    with_side_heap(clear_stack_below);
}

/// Starts a pass, and returns the address from which it examines the heap.
fn select_window_start() -> usize {
    let pass_number = PASS_COUNT.fetch_add(1, Relaxed) + 1;
    let get_entry = |number: usize| &CHUNK_ADDRESSES[number % CHUNK_ADDRESSES.len()];
    let first_number = pass_number.checked_sub(MIN_WINDOW_PASS_COUNT << pass_number.trailing_zeros());
    let start = first_number.map_or(RUN_HEAP.start, |number| get_entry(number).load(Relaxed));
    get_entry(pass_number).store(borrow_run_heap(|heap| heap.get_newest_chunk_address()), Relaxed);
    start
}

fn measure_dead_bytes(report_progress: fn()) -> usize {
    let sum_sizes = |ranges: &mut dyn Iterator<Item = Range<usize>>| -> usize {
        ranges.inspect(|_| report_progress()).map(|range| range.len()).sum()
    };
    borrow_run_heap(|heap| sum_sizes(&mut heap.estimate_dead_ranges(RUN_HEAP.start)))
        + sum_sizes(&mut lock_mapping_table().list_swappable_ranges())
}

/// Gives each new large block of a dead process its own mapping. `blocks` does not depend on the machine, because it allocates.
fn swap_out_blocks(
    start: usize,
    blocks: &mut RangeSet,
    count_private_bytes: impl Fn(&Range<usize>) -> usize,
    report_progress: fn(),
) {
    borrow_run_heap(|heap| {
        let ranges = heap.estimate_dead_ranges(start).inspect(|_| report_progress());
        for range in ranges.filter(|range| (MIN_TEMPLATE_SIZE..=MAX_TEMPLATE_SIZE).contains(&range.len())) {
            let pages = range.start..range.end / TEMPLATE_ALIGNMENT * TEMPLATE_ALIGNMENT;
            if pages.start.is_multiple_of(TEMPLATE_ALIGNMENT)
                && blocks.get_range_count() < MAX_BLOCK_COUNT
                && blocks.list_ranges(pages.clone()).next().is_none()
            {
                blocks.set_membership(pages.clone(), true);
                if count_private_bytes(&pages) >= MIN_SAVED_GAP_BYTES {
                    // SAFETY: the pages are in the mapped heap, whose pages only `discard_pages` releases.
                    unsafe { swap_out_block(pages, report_progress) };
                }
            }
        }
    });
}

/// Moves the parts of `segments` that are outside `blocks`.
fn write_segments(segments: Range<usize>, blocks: &RangeSet, report_progress: fn()) {
    let mut end = segments.end;
    for block in blocks.list_ranges(segments.clone()).chain(std::iter::once(segments.start..segments.start)) {
        // SAFETY: the segments are in the mapped heap, whose pages only `discard_pages` releases.
        unsafe {
            match block.end..std::mem::replace(&mut end, block.start) {
                gap if gap.is_empty() => {}
                // It already is a mapping of its own.
                gap if gap.start > segments.start && gap.end < segments.end => _ = move_to_file(gap, report_progress),
                gap => _ = swap_out(gap, report_progress),
            }
        }
    }
}

fn swap_out_segments(
    start: usize,
    blocks: &RangeSet,
    count_private_bytes: impl Fn(&Range<usize>) -> usize,
    report_progress: fn(),
) {
    borrow_run_heap(|heap| {
        let (mut adjacent_segments, mapped_range) = (0..0, heap.get_mapped_range());
        for (segment, dead_bytes) in sum_by_segment(heap.estimate_dead_ranges(start)) {
            report_progress();
            // Half of the first segment precedes the heap, so this also excludes it.
            if dead_bytes < MIN_DEAD_SEGMENT_BYTES || segment.end > mapped_range.end {
                continue;
            }
            let block_bytes = blocks.list_ranges(segment.clone()).map(|range| range.len()).sum::<usize>();
            let min_saved_bytes = ((SEGMENT_SIZE - block_bytes) / 16).max(MIN_SAVED_GAP_BYTES);
            let count_block_bytes =
                || blocks.list_ranges(segment.clone()).map(|range| count_private_bytes(&range)).sum::<usize>();
            if block_bytes < SEGMENT_SIZE
                && count_private_bytes(&segment) >= count_block_bytes() + SEGMENT_SIZE - dead_bytes + min_saved_bytes
            {
                if adjacent_segments.end == segment.start {
                    adjacent_segments.end = segment.end;
                } else {
                    write_segments(std::mem::replace(&mut adjacent_segments, segment), blocks, report_progress);
                }
            }
        }
        write_segments(adjacent_segments, blocks, report_progress);
    });
}

/// Lists each segment that the ascending `ranges` overlap, with the bytes that they have in it.
fn sum_by_segment(ranges: impl Iterator<Item = Range<usize>>) -> impl Iterator<Item = (Range<usize>, usize)> {
    let split_range = |Range { start, end }: Range<usize>| {
        (start / SEGMENT_SIZE * SEGMENT_SIZE..end)
            .step_by(SEGMENT_SIZE)
            .map(move |segment_start| (segment_start, end.min(segment_start + SEGMENT_SIZE) - start.max(segment_start)))
    };
    let mut parts = ranges.flat_map(split_range).peekable();
    std::iter::from_fn(move || {
        let (start, mut total_bytes) = parts.next()?;
        while let Some((_, size)) = parts.next_if(|part| part.0 == start) {
            total_bytes += size;
        }
        Some((start..start + SEGMENT_SIZE, total_bytes))
    })
}
