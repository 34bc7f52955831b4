//! Learns which thread-locals and statics a poll uses, and prefetches them for the next processes. It affects only speed.
//!
//! All processes have one layout, so a few samples give the offsets for thousands. A sampled poll starts with an empty table,
//! so that each first use of a static traps. A thread-local counts if it has been modified. See journal/process-prefetch.md.

use super::State;
use super::relocation::InspectionTarget;
use super::stubs::get_table_address;
use super::thread_local_guard::MAX_SMALL_SIZE;
use crate::memory::heaps::with_side_heap;
use relaysim_format::{ProcessSlot, ThreadSlot};
use relaysim_prefetch::{CACHE_LINE_SIZE, prefetch_lines};
use std::mem::replace;

/// The interval between two samples starts at this many prefetched threads, and grows with their count.
const MIN_SAMPLE_INTERVAL: u64 = 256;
/// A variable is hot if this many of the latest 16 samples have used it.
const MIN_USE_COUNT: u32 = 4;
/// More lines would displace each other from the processor's queue of misses.
const MAX_LINE_COUNT: usize = 16;
/// The inspections that are prefetched together. Misses of the TLB overlap only in a tight loop.
const INSPECTION_BATCH_LENGTH: usize = 16;
const INSPECTION_LOOKAHEAD: usize = 2 * INSPECTION_BATCH_LENGTH;

#[derive(Default)]
pub(super) struct HotLines {
    /// The thread whose record has been prefetched.
    pending_thread: Option<ThreadSlot>,
    /// The thread whose next poll is the sample.
    pub sampled_thread: Option<ThreadSlot>,
    prefetch_count: u64,
    next_sample_count: u64,
    /// A bit per sample, by the index of each section and of each thread-local.
    section_histories: Vec<u16>,
    thread_local_histories: Vec<u16>,
    /// Offsets in the block of a process's statics, and in that of a thread.
    static_offsets: Vec<usize>,
    thread_offsets: Vec<usize>,
    inspections: Inspections,
}

/// An invariant visits its hosts in the same order each time, and uses the same statics of each.
#[derive(Default)]
struct Inspections {
    /// The latest inspected processes, in a ring.
    recent_processes: [ProcessSlot; INSPECTION_LOOKAHEAD],
    /// What those predict, in another.
    later_targets: [InspectionTarget; INSPECTION_BATCH_LENGTH],
    count: usize,
    /// The `count` from which an inspection of a host is a sample.
    next_sample_count: usize,
    /// For the first sections that inspections have used: the offsets of the entry in a table, and of the copy in a block.
    section_offsets: Vec<[usize; 2]>,
}

impl HotLines {
    /// Records that an inspection has trapped at the section `index`.
    #[cfg(target_arch = "x86_64")]
    pub(super) fn add_inspected_section(&mut self, copies: &super::copies::Copies, index: usize) {
        let (sections, mut offsets) = (&mut self.inspections.section_offsets, copies.list_block_offsets(index));
        let offsets = [(); 2].map(|()| offsets.next().unwrap_or(0));
        if sections.len() < MAX_LINE_COUNT / 2 && !sections.contains(&offsets) {
            with_side_heap(|| sections.push(offsets));
        }
    }
}

/// Adds a sample to `histories`, and lists the hot indices.
fn add_sample(histories: &mut Vec<u16>, uses: impl ExactSizeIterator<Item = bool>) -> impl Iterator<Item = usize> {
    histories.resize(uses.len(), 0);
    histories.iter_mut().zip(uses).for_each(|(history, is_used)| *history = *history << 1 | u16::from(is_used));
    (0..histories.len()).filter(|&index| histories[index].count_ones() >= MIN_USE_COUNT)
}

fn list_lines(offsets: impl Iterator<Item = usize>) -> Vec<usize> {
    let mut lines = Vec::from_iter(offsets.map(|offset| offset / CACHE_LINE_SIZE * CACHE_LINE_SIZE));
    lines.sort_unstable();
    lines.dedup();
    lines.truncate(MAX_LINE_COUNT);
    lines
}

#[inline]
fn prefetch_offsets(address: usize, offsets: &[usize]) {
    offsets.iter().for_each(|offset| prefetch_lines(std::ptr::without_provenance::<u8>(address + offset), 1));
}

impl State {
    /// Records the current inspection, and the one that followed it at a distance of `INSPECTION_LOOKAHEAD` last time.
    #[inline(always)]
    pub(super) fn record_inspection(&mut self) {
        let Self { hot_lines: HotLines { inspections, .. }, pager, threads, .. } = self;
        let (count, process) = (inspections.count, pager.current);
        let earlier_process = replace(&mut inspections.recent_processes[count % INSPECTION_LOOKAHEAD], process);
        let target = InspectionTarget { thread: threads.current, process, table_address: get_table_address() };
        inspections.later_targets[count % INSPECTION_BATCH_LENGTH] =
            pager.relocation.link_inspections(earlier_process, target);
        inspections.count += 1;
        if inspections.count.is_multiple_of(INSPECTION_BATCH_LENGTH) {
            self.prefetch_inspections();
        }
    }

    #[inline(never)]
    fn prefetch_inspections(&mut self) {
        let Self { hot_lines: HotLines { inspections, .. }, pager, threads, .. } = self;
        for &InspectionTarget { thread, process, table_address } in &inspections.later_targets {
            threads.prefetch_record(thread);
            pager.relocation.prefetch_record(process);
            let block_address = pager.copies.locate_block(process);
            for &[entry_offset, copy_offset] in &inspections.section_offsets {
                prefetch_offsets(0, &[table_address + entry_offset, block_address + copy_offset]);
            }
        }
        // The table of a client starts empty, so each of its inspections is a sample.
        if inspections.count >= inspections.next_sample_count && pager.get_client_type(pager.current).is_none() {
            inspections.next_sample_count = 2 * inspections.count;
            pager.copies.select_sample_table();
        }
    }

    /// Prefetches the record of `thread`, and the lines of the previous call's thread, whose record has arrived.
    #[inline]
    pub(super) fn prefetch_thread(&mut self, thread: Option<ThreadSlot>) {
        let Self { hot_lines, threads, pager, .. } = self;
        thread.inspect(|&thread| threads.prefetch_record(thread));
        let Some(thread) = replace(&mut hot_lines.pending_thread, thread) else { return };
        let (block_address, process) = threads.locate_thread(thread);
        prefetch_offsets(block_address, &hot_lines.thread_offsets);
        prefetch_offsets(pager.copies.locate_block(process), &hot_lines.static_offsets);
        hot_lines.prefetch_count += 1;
        if hot_lines.prefetch_count >= hot_lines.next_sample_count {
            hot_lines.next_sample_count += MIN_SAMPLE_INTERVAL + hot_lines.prefetch_count / MIN_SAMPLE_INTERVAL;
            hot_lines.sampled_thread = Some(thread);
        }
    }

    /// Records the previous sample's statics and the current thread's thread-locals, and samples its statics.
    #[cold]
    pub(super) fn start_sample(&mut self) {
        let Self { hot_lines, threads, pager, table, thread_local_guard, .. } = self;
        hot_lines.sampled_thread = None;
        with_side_heap(|| {
            let uses = pager.copies.get_sample_table().iter().map(|entry| entry.get() != 0);
            let indices = add_sample(&mut hot_lines.section_histories, uses);
            hot_lines.static_offsets = list_lines(indices.flat_map(|index| pager.copies.list_block_offsets(index)));
            let uses = table.thread_locals.iter().map(|symbol| threads.is_modified(symbol));
            let symbols =
                add_sample(&mut hot_lines.thread_local_histories, uses).map(|index| &table.thread_locals[index]);
            let has_siblings = threads.has_sibling(threads.current);
            let compared_words = thread_local_guard.small_words.iter().filter(|_| has_siblings);
            // A small variable can span several lines, and its first is not the most used one.
            let offsets = symbols.flat_map(|symbol| threads.locate_variable(symbol).take(MAX_SMALL_SIZE));
            let offsets = offsets.chain(compared_words.map(|word| word.offset));
            // Code that takes the address of a thread-local reads the word at the thread pointer.
            hot_lines.thread_offsets = list_lines(offsets.chain([threads.pointer_offset]));
        });
        pager.copies.select_sample_table();
    }
}
