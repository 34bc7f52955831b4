//! The blocks that each task has allocated and not freed, such as the nodes and payloads of a jitter buffer.
//!
//! They change faster than scans can follow, and a run that streams buffers evicts them between two polls. See
//! journal/video-speed.md.

use crate::{CACHE_LINE_SIZE, prefetch_lines};
use std::alloc::Layout;
use std::num::NonZeroU32;
use std::ops::Range;
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

const OBJECT_COUNT: usize = 8;
const BUFFER_COUNT: usize = 32;
const MAX_OBJECT_SIZE: usize = 1024;
const MAX_UNLOGGED_BUFFER_SIZE: usize = 512;
/// Of each block. The hardware prefetcher continues from there.
const MAX_LINE_COUNT: usize = 25;
/// On each side of a receive buffer inside a future.
const STATE_LINE_COUNT: usize = 12;
/// A task that has exceeded `OBJECT_COUNT` this often has too many objects, or passes them to other tasks.
const MAX_OVERFLOW_COUNT: u8 = 8;
/// In polls.
const TASK_PREFETCH_DISTANCE: usize = 1;
/// Before a poll. From then on, freeing a buffer prefetches the second next.
const MAX_PREFETCHED_BUFFER_COUNT: usize = 3;

/// The log of the task that is being polled, or null.
static CURRENT_LOG: AtomicPtr<BlockLog> = AtomicPtr::new(ptr::null_mut());

/// The address of a cache line below 256 GiB. A conservative scan does not take it for a pointer.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(transparent)]
pub struct LineIndex(NonZeroU32);

impl LineIndex {
    /// Returns the line that contains `address`, unless that is line 0.
    #[inline(always)]
    pub fn new(address: usize) -> Option<Self> {
        NonZeroU32::new(to_line(address)).map(Self)
    }

    /// Returns the start of the line.
    #[inline(always)]
    pub fn to_pointer<T>(self) -> *mut T {
        to_pointer(self.0.get()).cast()
    }
}

#[inline(always)]
fn to_line(address: usize) -> u32 {
    (address / CACHE_LINE_SIZE) as u32
}

#[inline(always)]
fn to_pointer(line: u32) -> *mut u8 {
    (line as usize * CACHE_LINE_SIZE) as *mut u8
}

#[inline(always)]
fn count_lines(size: usize) -> u8 {
    size.div_ceil(CACHE_LINE_SIZE).min(MAX_LINE_COUNT) as u8
}

#[inline(always)]
fn prefetch_block(line: u32, line_count: u8) {
    prefetch_lines(to_pointer(line), line_count.into());
}

/// Returns one bit per element of `lines` that equals `line`.
#[inline(always)]
fn find_lines<const LENGTH: usize>(lines: &[u32; LENGTH], line: u32) -> u32 {
    (0..LENGTH).fold(0, |mask, index| mask | u32::from(lines[index] == line) << index)
}

/// What a small block probably holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockKind {
    /// A node of a collection, which most polls of its task read.
    Object,
    /// A payload, which is written once, and perhaps read before it is freed.
    Buffer,
    /// A long packet, which its sender does not use again.
    Packet,
}

impl BlockKind {
    /// Returns `None` for a block that is too small to matter. A buffer or packet has more than 512 bytes.
    #[inline(always)]
    pub fn classify(layout: Layout) -> Option<Self> {
        match layout.align() {
            1 => (layout.size() > MAX_UNLOGGED_BUFFER_SIZE).then_some(Self::Buffer),
            CACHE_LINE_SIZE => (layout.size() > MAX_UNLOGGED_BUFFER_SIZE).then_some(Self::Packet),
            _ if layout.size() > MAX_OBJECT_SIZE => Some(Self::Buffer),
            _ => (layout.size() > CACHE_LINE_SIZE).then_some(Self::Object),
        }
    }
}

/// Blocks are stored as the index of their first line. 0 is no block.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct BlockLog {
    objects: [u32; OBJECT_COUNT],
    object_line_counts: [u8; OBJECT_COUNT],
    overflow_count: u8,
    /// The buffer into which the task last received a datagram.
    receive_buffer: u32,
    receive_buffer_end: u32,
    /// The long datagram that has woken the task, unless `packet_line_count` is 0.
    packet: u32,
    packet_line_count: u8,
    /// Whether one had woken it for its latest poll.
    had_packet: bool,
    /// Whether the blocks have been prefetched since the latest poll.
    is_prefetched: bool,
    /// The buffers that the latest poll without and with such a datagram has freed.
    freed_counts: [u8; 2],
    buffer_line_count: u8,
    /// Whether the newest buffer was allocated after the latest datagram was received.
    has_new_buffer: bool,
    /// The indices in `buffers` after those of the last freed and the last allocated buffer.
    oldest_index: u8,
    end_index: u8,
    /// A ring, in order of allocation.
    buffers: [u32; BUFFER_COUNT],
}

impl BlockLog {
    #[inline(always)]
    fn add_object(&mut self, line: u32, size: usize) {
        match find_lines(&self.objects, 0).trailing_zeros() as usize {
            _ if self.overflow_count == MAX_OVERFLOW_COUNT => {}
            index @ ..OBJECT_COUNT => (self.objects[index], self.object_line_counts[index]) = (line, count_lines(size)),
            _ => (self.objects, self.overflow_count) = ([0; _], self.overflow_count + 1),
        }
    }

    #[inline(always)]
    fn add_buffer(&mut self, line: u32, size: usize) {
        self.buffers[usize::from(self.end_index) % BUFFER_COUNT] = line;
        self.has_new_buffer = true;
        (self.end_index, self.buffer_line_count) = (self.end_index.wrapping_add(1), count_lines(size));
    }

    #[inline(always)]
    fn remove_buffer(&mut self, line: u32) {
        let newest_index = self.end_index.wrapping_sub(1);
        let newest = &mut self.buffers[usize::from(newest_index) % BUFFER_COUNT];
        if *newest == line {
            (*newest, self.end_index, self.has_new_buffer) = (0, newest_index, false);
        } else if let index @ ..BUFFER_COUNT = find_lines(&self.buffers, line).trailing_zeros() as usize {
            (self.buffers[index], self.oldest_index) = (0, index as u8 + 1);
            let freed_count = &mut self.freed_counts[usize::from(self.had_packet)];
            *freed_count = freed_count.saturating_add(1);
            if usize::from(*freed_count) >= MAX_PREFETCHED_BUFFER_COUNT {
                self.prefetch_old_buffer(1, self.buffer_line_count);
            }
        }
    }

    #[inline(always)]
    fn prefetch_old_buffer(&self, age_rank: usize, line_count: u8) {
        if let line @ 1.. = self.buffers[(usize::from(self.oldest_index) + age_rank) % BUFFER_COUNT] {
            prefetch_block(line, line_count);
        }
    }

    /// The number of buffers that the next poll will probably read and free.
    #[inline(always)]
    fn predict_freed_count(&self) -> usize {
        usize::from(self.freed_counts[usize::from(self.packet_line_count > 0)]).min(MAX_PREFETCHED_BUFFER_COUNT)
    }

    #[inline(always)]
    fn list_object_indices(&self) -> impl Iterator<Item = usize> {
        let mut mask = !find_lines(&self.objects, 0) as u8;
        std::iter::from_fn(move || {
            let index = mask.trailing_zeros() as usize;
            mask &= mask.checked_sub(1)?;
            Some(index)
        })
    }

    #[inline(never)]
    fn prefetch_blocks(&self, future: Range<usize>) {
        let future = to_line(future.start)..to_line(future.end.wrapping_add(CACHE_LINE_SIZE - 1));
        // The state of a future that contains the buffer is on both sides of that.
        if future.contains(&self.receive_buffer) {
            let start = future.start.max(self.receive_buffer.saturating_sub(STATE_LINE_COUNT as u32));
            prefetch_lines(to_pointer(start), (start..=self.receive_buffer).count());
            let remainder = self.receive_buffer_end..future.end;
            prefetch_lines(to_pointer(remainder.start), remainder.len().min(STATE_LINE_COUNT));
        }
        prefetch_block(self.packet, self.packet_line_count);
        if self.receive_buffer != 0 {
            prefetch_block(self.receive_buffer, self.packet_line_count);
        }
        self.list_object_indices()
            .for_each(|index| prefetch_block(self.objects[index], self.object_line_counts[index]));
        (0..self.predict_freed_count()).for_each(|age_rank| self.prefetch_old_buffer(age_rank, self.buffer_line_count));
    }
}

/// # Safety
/// Only one thread may execute.
#[inline(always)]
unsafe fn update_current_log(update: impl FnOnce(&mut BlockLog)) {
    // SAFETY: `BlockLogs` clears the pointer before it moves a log, and holds no reference while other code runs.
    if let Some(log) = unsafe { CURRENT_LOG.load(Relaxed).as_mut() } {
        update(log);
    }
}

/// Adds a block to the log of the current task.
///
/// # Safety
/// Only one thread may execute.
#[inline(always)]
pub unsafe fn record_allocation(kind: BlockKind, block: NonNull<u8>, size: usize) {
    let add_block = |log: &mut BlockLog| match kind {
        BlockKind::Object => log.add_object(to_line(block.addr().get()), size),
        BlockKind::Buffer => log.add_buffer(to_line(block.addr().get()), size),
        BlockKind::Packet => {}
    };
    // SAFETY: the caller guarantees that one thread executes.
    unsafe { update_current_log(add_block) }
}

/// Removes a block from the log of the current task.
///
/// # Safety
/// Only one thread may execute.
#[inline(always)]
pub unsafe fn record_deallocation(kind: BlockKind, LineIndex(line): LineIndex) {
    let remove_block = |log: &mut BlockLog| match kind {
        BlockKind::Object => log.objects = log.objects.map(|object| if object == line.get() { 0 } else { object }),
        BlockKind::Buffer => log.remove_buffer(line.get()),
        BlockKind::Packet => {}
    };
    // SAFETY: the caller guarantees that one thread executes.
    unsafe { update_current_log(remove_block) }
}

/// Records that the current task receives a datagram into `capacity` bytes at `buffer`.
#[inline(always)]
pub fn record_receive_buffer(buffer: *const u8, capacity: usize) {
    let set_buffer = |log: &mut BlockLog| {
        (log.receive_buffer, log.has_new_buffer) = (to_line(buffer.addr()), false);
        log.receive_buffer_end = to_line(buffer.addr().wrapping_add(capacity));
    };
    // SAFETY: there is no current log unless `HeapScanner::logs_blocks` has guaranteed that one thread executes.
    unsafe { update_current_log(set_buffer) }
}

/// The log of each task slot. It is empty until the allocator reports blocks.
#[derive(Default)]
pub struct BlockLogs(Vec<BlockLog>);

impl BlockLogs {
    /// Whether no task has a log.
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Only one thread may execute from then on.
    pub(crate) fn grow_for_slots(&mut self, slot_count: usize) {
        self.finish_polls();
        self.0.resize(slot_count.next_power_of_two(), BlockLog::default());
    }

    pub(crate) fn covers_slots(&self, slot_count: usize) -> bool {
        self.0.len() >= slot_count
    }

    fn finish_polls(&self) {
        if !self.is_empty() {
            CURRENT_LOG.store(ptr::null_mut(), Relaxed);
        }
    }

    #[inline(always)]
    pub(crate) fn clear_log(&mut self, index: usize) {
        if let Some(log) = self.0.get_mut(index) {
            *log = BlockLog::default();
        }
    }

    /// Makes the log at `index` the current one, and prefetches for it and for the first of `next_indices`.
    #[inline(always)]
    pub fn start_poll(
        &mut self,
        get_future_addresses: impl Fn(usize) -> Option<Range<usize>>,
        index: usize,
        next_indices: impl Iterator<Item = usize>,
    ) {
        let mut prefetch_task = |index: usize| {
            if let Some(log) = self.0.get_mut(index)
                && !std::mem::replace(&mut log.is_prefetched, true)
            {
                log.prefetch_blocks(get_future_addresses(index).unwrap_or_default());
            }
        };
        prefetch_task(index);
        next_indices.take(TASK_PREFETCH_DISTANCE).for_each(prefetch_task);
        let Some(log) = self.0.get_mut(index) else { return self.finish_polls() };
        (log.had_packet, log.is_prefetched) = (std::mem::take(&mut log.packet_line_count) > 0, false);
        log.freed_counts[usize::from(log.had_packet)] = 0;
        CURRENT_LOG.store(log, Relaxed);
    }

    /// Records that the packet at `addresses` wakes the task at `index`.
    #[inline(always)]
    pub fn record_packet(&mut self, index: usize, addresses: Range<usize>) {
        if let Some(log) = self.0.get_mut(index) {
            (log.packet, log.packet_line_count) = (to_line(addresses.start), count_lines(addresses.len()));
        }
    }

    /// Moves the current task's copy of a datagram to the log at `index`, whose task it has woken.
    #[inline(never)]
    pub(crate) fn transfer_new_buffer(&mut self, index: usize) {
        let current_index =
            CURRENT_LOG.load(Relaxed).addr().wrapping_sub(self.0.as_ptr().addr()) / size_of::<BlockLog>();
        if let Ok([source, target]) = self.0.get_disjoint_mut([current_index, index])
            && source.has_new_buffer
        {
            let line = source.buffers[usize::from(source.end_index.wrapping_sub(1)) % BUFFER_COUNT];
            source.remove_buffer(line);
            target.add_buffer(line, usize::from(source.buffer_line_count) * CACHE_LINE_SIZE);
            (target.packet, target.packet_line_count) = (line, 1);
        }
    }

    /// Prefetches what the other methods read.
    #[inline(always)]
    pub fn prefetch_log(&self, index: usize) {
        self.0.get(index).inspect(|&log| prefetch_lines(log, size_of::<BlockLog>() / CACHE_LINE_SIZE));
    }
}

impl Drop for BlockLogs {
    fn drop(&mut self) {
        self.finish_polls();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_follows_a_queue_of_buffers_and_ignores_temporary_ones() {
        let mut log = BlockLog::default();
        (1..=10).for_each(|line| log.add_buffer(line, 1200));
        for line in 1..1000 {
            log.add_buffer(u32::MAX, 1200);
            log.remove_buffer(u32::MAX);
            log.add_buffer(line + 10, 1200);
            log.remove_buffer(line);
            assert_eq!(log.buffers[usize::from(log.oldest_index) % BUFFER_COUNT], line + 1);
            assert_eq!(log.predict_freed_count(), MAX_PREFETCHED_BUFFER_COUNT.min(line as usize));
        }
    }

    #[test]
    fn copy_of_a_datagram_moves_to_the_first_woken_task() {
        let mut logs = BlockLogs::default();
        logs.grow_for_slots(4);
        logs.0[1].add_buffer(7, 1200);
        CURRENT_LOG.store(&raw mut logs.0[1], Relaxed);
        [1, 4, 3, 2].into_iter().for_each(|index| logs.transfer_new_buffer(index));
        assert_eq!(Vec::from_iter(logs.0.iter().map(|log| log.buffers[0])), [0, 0, 0, 7]);
    }

    #[test]
    fn task_that_keeps_adding_objects_has_none_prefetched() {
        let mut log = BlockLog::default();
        (1..=3).for_each(|line| log.add_object(line, 600));
        assert_eq!(Vec::from_iter(log.list_object_indices().map(|index| log.objects[index])), [1, 2, 3]);
        (4..1000).for_each(|line| log.add_object(line, 600));
        assert_eq!(log.list_object_indices().count(), 0);
    }
}
