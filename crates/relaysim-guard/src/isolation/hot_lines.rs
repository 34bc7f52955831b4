//! Learns which thread-locals and statics a poll uses, and prefetches them for the next processes. It affects only speed.
//!
//! All processes have one layout, so a few samples give the offsets for thousands. A sampled poll starts with an empty table,
//! so that each first use of a static traps. A thread-local counts if it has been modified. See journal/process-prefetch.md.

use super::State;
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

#[derive(Default)]
pub(super) struct HotLines {
    /// The thread whose record has been prefetched.
    pending_thread: Option<ThreadSlot>,
    /// The arguments of the later stages of `prefetch_inspection`.
    inspected_thread: ThreadSlot,
    inspected_process: ProcessSlot,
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
pub(super) fn prefetch_offsets(address: usize, offsets: &[usize]) {
    offsets.iter().for_each(|offset| prefetch_lines(std::ptr::without_provenance::<u8>(address + offset), 1));
}

impl State {
    /// Advances the prefetch of `thread`, and of the two previous arguments. Each stage reads what the previous one has loaded.
    #[inline]
    pub(super) fn prefetch_inspection(&mut self, thread: ThreadSlot) {
        self.threads.prefetch_record(thread);
        let (_, process) = self.threads.locate_thread(replace(&mut self.hot_lines.inspected_thread, thread));
        self.pager.prefetch_process_records(process);
        let process = replace(&mut self.hot_lines.inspected_process, process);
        // An inspection of a host has no traps, so the statics that its polls use are a guess.
        if !self.pager.prefetch_client_inspection(process) {
            prefetch_offsets(self.pager.copies.locate_block(process), &self.hot_lines.static_offsets);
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
            let compared_symbols = thread_local_guard.small_symbols.iter().copied().filter(|_| has_siblings);
            // A comparison reads the whole variable, which can span two lines.
            let ends = compared_symbols
                .map(|symbol| threads.locate_variable(symbol))
                .flat_map(|range| [range.start, range.end - 1]);
            let offsets = symbols.map(|symbol| threads.locate_variable(symbol).start).chain(ends);
            // Code that takes the address of a thread-local reads the word at the thread pointer.
            hot_lines.thread_offsets = list_lines(offsets.chain([threads.pointer_offset]));
        });
        pager.copies.select_sample_table();
    }
}
