//! Selects the pages of dead processes that move to files. The choice affects only speed and resident memory.

use super::heaps::{borrow_run_heap, with_side_heap};
use super::mapping_table::lock_mapping_table;
use super::stack::clear_stack_below;
use super::swap_file::{PageMap, swap_out};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// The heap moves in units of a huge page.
const SEGMENT_SIZE: usize = 2 << 20;
const MIN_DEAD_SEGMENT_BYTES: usize = SEGMENT_SIZE / 4 * 3;
/// The resident bytes beyond its live ones for which a segment is worth writing.
const MIN_SAVED_SEGMENT_BYTES: usize = SEGMENT_SIZE / 16;
const GROWTH_BYTES_PER_PASS: usize = 64 << 20;
/// Pages move once dead processes own this much, and half of all memory.
const MIN_DEAD_BYTES: usize = 128 << 20;

/// The size of the heap and the mappings at the latest pass.
static EXAMINED_BYTES: AtomicUsize = AtomicUsize::new(0);
static IS_SWAPPING: AtomicBool = AtomicBool::new(false);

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
            swap_out_segments(count_private_bytes, report_progress);
            for range in lock_mapping_table().mark_swapped_mappings().inspect(|_| report_progress()) {
                if count_private_bytes(&range) >= MIN_SAVED_SEGMENT_BYTES {
                    // SAFETY: the table returns writable mappings, and `change_mapping` first reverts this.
                    let _ = unsafe { swap_out(range, report_progress) };
                }
            }
        }
    });
    // What the pass has left on the side stack depends on the machine.
    with_side_heap(clear_stack_below);
}

fn measure_dead_bytes(report_progress: fn()) -> usize {
    let sum_sizes = |ranges: &mut dyn Iterator<Item = Range<usize>>| -> usize {
        ranges.inspect(|_| report_progress()).map(|range| range.len()).sum()
    };
    borrow_run_heap(|heap| sum_sizes(&mut heap.estimate_dead_ranges()))
        + sum_sizes(&mut lock_mapping_table().list_swappable_ranges())
}

fn swap_out_segments(count_private_bytes: impl Fn(&Range<usize>) -> usize, report_progress: fn()) {
    let write_segments = |segments: Range<usize>| {
        if !segments.is_empty() {
            // SAFETY: the segments are in the mapped heap, whose pages only `discard_pages` releases.
            let _ = unsafe { swap_out(segments, report_progress) };
        }
    };
    borrow_run_heap(|heap| {
        let mut adjacent_segments = 0..0;
        for (segment, dead_bytes) in sum_by_segment(heap.estimate_dead_ranges()) {
            report_progress();
            // Half of the first segment precedes the heap, so this also excludes it.
            if dead_bytes >= MIN_DEAD_SEGMENT_BYTES
                && segment.end <= heap.get_mapped_range().end
                && count_private_bytes(&segment) >= SEGMENT_SIZE - dead_bytes + MIN_SAVED_SEGMENT_BYTES
            {
                if adjacent_segments.end == segment.start {
                    adjacent_segments.end = segment.end;
                } else {
                    write_segments(std::mem::replace(&mut adjacent_segments, segment));
                }
            }
        }
        write_segments(adjacent_segments);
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
