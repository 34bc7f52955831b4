//! The memory that the shards share: a status and a cycle of arenas per shard.
//!
//! In round `r`, a shard writes its batches to arena `r % arena_count`, of which it has at least `2 * delay`. It has then
//! seen every shard publish round `r - delay`, before which each had read the batches of round `r - 2 * delay`. So a writer
//! never waits for space, and the pages in use are only those of the largest round.
//!
//! A round costs what it takes to move its cache lines between cores. So the header of an arena is also the flag that
//! publishes it, batches are written past the caches, and an export overlaps the misses of the next import.
//! journal/shard-rounds.md has the measurements.
//!
//! A shard that sleeps is woken only when another is about to wait or end, or has run a whole lookahead. With few cores,
//! each shard therefore runs as far as it can between two switches.
//!
//! A simulation build lowers atomic operations to plain ones, so this module uses volatile accesses and its own fences.
#![expect(unsafe_code)]

use super::runtime::{ShardRuntime, SharedMemory};
use crate::fault::FaultObservation;
use crate::network::Network;
use crate::timeline::Timeline;
use relaysim_model::{ShardCount, ShardPhase};
use relaysim_prefetch::{CACHE_LINE_SIZE, prefetch_line_for_write, prefetch_lines};
use std::cell::Cell;
use std::hint::select_unpredictable;
use std::mem::MaybeUninit;

/// Two cache lines, because the processor fetches them in pairs.
const STATUS_SIZE: usize = 128;
const STATUS_TABLE_SIZE: usize = 1 << 16;
/// The table has a word per shard: 0, `FOLLOWER`, or the round for which it sleeps as `encode_round` returns it.
const SLEEPER_TABLE_OFFSET: usize = ShardCount::MAX.get() * STATUS_SIZE;
/// The table has a byte per shard, which is 1 once that has ended.
const END_TABLE_OFFSET: usize = SLEEPER_TABLE_OFFSET + ShardCount::MAX.get() * size_of::<u32>();
const BATCH_ALIGNMENT: usize = CACHE_LINE_SIZE;
const MAX_ARENA_SIZE: usize = 1 << 30;
const PAGE_SIZE: usize = 4096;
/// The lines of each batch that are prefetched before any import. A count that depends on the batch is mispredicted.
const PREFETCHED_LINE_COUNT: usize = 4;
/// The sleeper's word of a shard in [`Exchange::wait_for_tick`].
const FOLLOWER: u32 = 2;

const _: () = assert!(END_TABLE_OFFSET + ShardCount::MAX.get() <= STATUS_TABLE_SIZE);

#[repr(C)]
struct Status {
    /// Twice a tick that the run reaches unless it fails, plus 1 if the shard will not raise that tick.
    run_extent: u64,
    /// While the shard sleeps as a `FOLLOWER`: the argument of its [`Exchange::wait_for_tick`].
    awaited_tick: u64,
}

/// What a shard tells all others at the end of a round.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct RoundHeader {
    /// No event of the shard, and no packet that it has exported, is earlier. `u64::MAX` means that none is pending.
    pub(super) next_tick: u64,
    pub(super) event_count: u64,
    pub(super) observation_count: u32,
    /// The size of the values for monitors, which follow the observations.
    pub(super) value_size: u32,
}

/// The start of an arena. The end offset of each batch follows it, as a `u32`.
#[repr(C)]
struct ArenaHeader {
    /// One more than the latest round whose batches this arena has had in full.
    published_count: u64,
    round: RoundHeader,
}

pub(super) struct Exchange {
    runtime: &'static dyn ShardRuntime,
    memory: SharedMemory,
    pub(super) index: usize,
    shard_count: usize,
    delay: u64,
    /// A power of two, and at least twice `delay`.
    arena_count: u64,
    arena_size: usize,
    header_size: usize,
    published_count: u64,
    /// Every shard has published this many rounds.
    complete_count: u64,
    /// A tick that `leader` has published.
    known_extent: Cell<u64>,
    leader: Cell<usize>,
}

/// Keeps earlier loads and stores before later stores, and earlier loads before later loads.
#[inline(always)]
fn order_accesses() {
    // SAFETY: neither instruction has an operand. x86-64 itself keeps these orders.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        std::arch::asm!("", options(nostack, preserves_flags));
        #[cfg(target_arch = "aarch64")]
        std::arch::asm!("dmb ish", options(nostack, preserves_flags));
    }
}

/// As [`order_accesses`], and also keeps earlier stores before later loads.
#[inline(always)]
fn order_all_accesses() {
    // SAFETY: the instruction leaves the word unchanged.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!("lock or dword ptr [rsp], 0")
    };
    order_accesses();
}

/// Copies whole cache lines past the caches. [`finish_streaming`] must precede any access to `destination`.
///
/// An ordinary store first takes its line from the cores that have read it, which is up to 12 times slower.
///
/// # Safety
/// As for [`std::ptr::copy_nonoverlapping`]. Both addresses and `length` must be multiples of `CACHE_LINE_SIZE`.
#[inline(always)]
unsafe fn stream_lines(source: *const u8, destination: *mut u8, length: usize) {
    // SAFETY: the caller guarantees the ranges. Assembly may copy uninitialized padding.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        for offset in (0..length).step_by(CACHE_LINE_SIZE) {
            std::arch::asm!(
                ".irp offset, 0, 16, 32, 48",
                r"movaps {bytes}, [{source} + \offset]",
                r"movntps [{destination} + \offset], {bytes}",
                ".endr",
                source = in(reg) source.add(offset),
                destination = in(reg) destination.add(offset),
                bytes = out(xmm_reg) _,
                options(nostack, preserves_flags),
            );
        }
        #[cfg(not(target_arch = "x86_64"))]
        source.copy_to_nonoverlapping(destination, length);
    }
}

/// Orders the stores of [`stream_lines`] as ordinary ones.
#[inline(always)]
fn finish_streaming() {
    // SAFETY: the instruction has no operand.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!("sfence", options(nostack, preserves_flags))
    };
}

/// Keeps the low bits of `round`, which suffice because all shards are within a few rounds of each other.
fn encode_round(round: u64) -> u32 {
    (round as u32) << 1 | 1
}

impl Exchange {
    pub(super) fn new(
        runtime: &'static dyn ShardRuntime,
        memory: SharedMemory,
        index: usize,
        shard_count: usize,
        delay: u64,
    ) -> Self {
        let arena_count = (2 * delay).next_power_of_two();
        let arena_size =
            ((memory.size - STATUS_TABLE_SIZE) / (shard_count * (arena_count as usize + 1))).min(MAX_ARENA_SIZE);
        // Odd numbers of pages and of lines keep the starts of the arenas in different sets of the TLB and the caches.
        let arena_size = ((arena_size / PAGE_SIZE - 2) | 1) * PAGE_SIZE + STATUS_SIZE;
        let header_size = (size_of::<ArenaHeader>() + shard_count * size_of::<u32>()).next_multiple_of(BATCH_ALIGNMENT);
        Self {
            runtime,
            memory,
            index,
            shard_count,
            delay,
            arena_count,
            arena_size,
            header_size,
            published_count: 0,
            complete_count: 0,
            known_extent: Cell::new(0),
            leader: Cell::new(index),
        }
    }

    pub(super) fn get_shard_count(&self) -> usize {
        self.shard_count
    }

    pub(super) fn get_published_count(&self) -> u64 {
        self.published_count
    }

    pub(super) fn get_arena_size(&self) -> usize {
        self.arena_size
    }

    fn locate_status(&self, shard: usize) -> *mut Status {
        self.memory.start.wrapping_add(shard * STATUS_SIZE).cast()
    }

    fn locate_arena(&self, shard: usize, round: u64) -> *mut u8 {
        let arena_index = shard * self.arena_count as usize + (round & (self.arena_count - 1)) as usize;
        self.memory.start.wrapping_add(STATUS_TABLE_SIZE + arena_index * self.arena_size)
    }

    /// Returns an arena that only this shard uses, in which it assembles a batch.
    fn locate_buffer(&self) -> *mut u8 {
        self.locate_arena(self.get_shard_count(), 0).wrapping_add(self.index * self.arena_size)
    }

    fn locate_end_offset(arena: *mut u8, destination: usize) -> *mut u32 {
        arena.wrapping_add(size_of::<ArenaHeader>()).cast::<u32>().wrapping_add(destination)
    }

    /// Calls `write_batch` for each other shard, with the free space. It returns the length that it has initialized.
    /// Instead of a batch for this shard, it writes `observations` and `values` for all.
    ///
    /// Returns `None` if that call does. [`Self::wait_for_round`] must have returned true for the round `delay` earlier.
    pub(super) fn write_batches(
        &mut self,
        observations: &[FaultObservation],
        values: &[u8],
        mut write_batch: impl FnMut(usize, &mut [MaybeUninit<u8>]) -> Option<usize>,
    ) -> Option<()> {
        let (arena, mut offset) = (self.locate_arena(self.index, self.published_count), self.header_size);
        let imported_round = (self.published_count + 1).checked_sub(self.delay).filter(|_| self.delay > 1);
        if let Some(round) = imported_round {
            (0..self.shard_count).for_each(|source| prefetch_lines(self.locate_arena(source, round), 1));
        }
        let mut end_offsets = [MaybeUninit::<u32>::uninit(); ShardCount::MAX.get()];
        for (destination, end_offset) in end_offsets[..self.get_shard_count()].iter_mut().enumerate() {
            // SAFETY: no other shard uses the buffer, or reads the arena until it is published. Both are aligned.
            unsafe {
                let space = std::slice::from_raw_parts_mut(self.locate_buffer().cast(), self.arena_size - offset);
                let length = if destination == self.index {
                    let target: &mut [MaybeUninit<u8>] = space.get_mut(..size_of_val(observations) + values.len())?;
                    target.as_mut_ptr().cast::<FaultObservation>().copy_from(observations.as_ptr(), observations.len());
                    target[size_of_val(observations)..]
                        .as_mut_ptr()
                        .cast::<u8>()
                        .copy_from(values.as_ptr(), values.len());
                    target.len()
                } else {
                    write_batch(destination, space)?
                };
                let length = length.next_multiple_of(BATCH_ALIGNMENT);
                assert!(offset + length <= self.arena_size, "a batch of {length} bytes at {offset} exceeds its arena");
                stream_lines(self.locate_buffer(), arena.add(offset), length);
                offset += length;
            }
            end_offset.write(offset as u32);
        }
        prefetch_line_for_write(arena);
        prefetch_lines(self.locate_status(self.leader.get()), 1);
        imported_round.inspect(|&round| self.prefetch_batches(round));
        if offset > self.header_size {
            finish_streaming();
        }
        // A waiting shard takes the header's line after each write, so all are together.
        // SAFETY: the header has room for the offsets, which are initialized.
        unsafe { Self::locate_end_offset(arena, 0).copy_from(end_offsets.as_ptr().cast(), self.get_shard_count()) };
        Some(())
    }

    /// Starts to load what this shard reads of `round`, from those that have published it, so that the misses overlap.
    fn prefetch_batches(&self, round: u64) {
        for source in (0..self.shard_count).filter(|&source| self.has_published(source, round)) {
            order_accesses();
            for (destination, line_count) in [(self.index, PREFETCHED_LINE_COUNT), (source, 1)] {
                // SAFETY: `source` has published the round, and this shard has yet to import it.
                let batch = unsafe { self.locate_batch(source, round, destination) };
                prefetch_lines(
                    select_unpredictable(batch.is_empty(), self.locate_buffer().cast_const(), batch.cast()),
                    line_count,
                );
            }
        }
    }

    /// Completes the round of the latest [`Self::write_batches`].
    pub(super) fn publish_round(&mut self, header: RoundHeader) {
        let arena = self.locate_arena(self.index, self.published_count).cast::<ArenaHeader>();
        self.published_count += 1;
        // SAFETY: other shards read only `published_count` until it has changed.
        unsafe {
            (&raw mut (*arena).round).write(header);
            order_accesses();
            (&raw mut (*arena).published_count).write_volatile(self.published_count);
        }
        // Without a fence this can miss a new sleeper, which the next wait or the end of this shard then wakes.
        if self.published_count.is_multiple_of(self.delay) {
            self.wake_sleepers();
        }
    }

    /// Tells the other shards that no further round follows.
    pub(super) fn publish_end(&self) {
        order_accesses();
        // SAFETY: only this shard writes its byte.
        unsafe { self.memory.start.add(END_TABLE_OFFSET + self.index).write_volatile(1) };
        order_all_accesses();
        self.wake_sleepers();
    }

    fn has_ended(&self, shard: usize) -> bool {
        // SAFETY: the table is mapped.
        unsafe { self.memory.start.add(END_TABLE_OFFSET + shard).read_volatile() != 0 }
    }

    fn has_published(&self, shard: usize, round: u64) -> bool {
        // SAFETY: the header is mapped and aligned, and its first word only grows.
        unsafe { self.locate_arena(shard, round).cast::<u64>().read_volatile() > round }
    }

    /// Whether every shard has published `round` or ended.
    fn is_round_ready(&self, round: u64) -> bool {
        (0..self.get_shard_count()).all(|shard| self.has_published(shard, round) || self.has_ended(shard))
    }

    fn locate_sleeper(&self, shard: usize) -> *mut u32 {
        self.memory.start.wrapping_add(SLEEPER_TABLE_OFFSET).cast::<u32>().wrapping_add(shard)
    }

    /// Wakes each shard whose round is ready.
    fn wake_sleepers(&self) {
        for shard in 0..self.get_shard_count() {
            let address = self.locate_sleeper(shard);
            // SAFETY: the word is mapped and aligned. A sleeper checks its round again after each wake.
            unsafe {
                let word = address.read_volatile();
                let offset = word.wrapping_sub(encode_round(self.published_count)).cast_signed() >> 1;
                let read_awaited_tick = || (&raw const (*self.locate_status(shard)).awaited_tick).read_volatile();
                let is_ready = match word {
                    0 => false,
                    FOLLOWER => self.find_last_tick(read_awaited_tick()).is_some(),
                    _ => self.is_round_ready(self.published_count.wrapping_add_signed(offset.into())),
                };
                if is_ready {
                    address.write_volatile(0);
                    self.runtime.wake_sleeper(address);
                }
            }
        }
    }

    #[cold]
    fn wait_until_ready(&self, word: u32, next_phase: ShardPhase, is_ready: &dyn Fn() -> bool) {
        self.runtime.set_phase(ShardPhase::Waiting);
        order_all_accesses();
        self.wake_sleepers();
        self.runtime.spin_until(is_ready);
        let address = self.locate_sleeper(self.index);
        while !is_ready() {
            // SAFETY: the word is mapped and aligned.
            unsafe { address.write_volatile(word) };
            order_all_accesses();
            if !is_ready() {
                self.runtime.sleep_on_word(address, word);
            }
            // SAFETY: as above.
            unsafe { address.write_volatile(0) };
        }
        self.runtime.set_phase(next_phase);
    }

    fn read_run_extent(&self, shard: usize) -> u64 {
        // SAFETY: the status is mapped, and its words are aligned.
        unsafe { (&raw const (*self.locate_status(shard)).run_extent).read_volatile() }
    }

    /// Tells the other shards that the run reaches `tick` unless it fails, and whether this shard will name no later one.
    ///
    /// A caller that `is_final` must then wait or end, either of which wakes the sleepers.
    pub(super) fn publish_run_extent(&self, tick: u64, is_final: bool) {
        let extent = self.read_run_extent(self.index);
        if tick > extent >> 1 || is_final {
            let extent = (extent >> 1).max(tick) << 1 | u64::from(is_final);
            // SAFETY: only this shard writes its status.
            unsafe { (&raw mut (*self.locate_status(self.index)).run_extent).write_volatile(extent) };
        }
    }

    /// Returns the lesser of `tick` and the last tick that any shard will publish, if that is known.
    fn find_last_tick(&self, tick: u64) -> Option<u64> {
        if self.known_extent.get() >= tick {
            return Some(tick);
        }
        let mut last_tick = Some(0);
        for (shard, extent) in (0..self.get_shard_count()).map(|shard| (shard, self.read_run_extent(shard))) {
            if extent >> 1 >= tick {
                self.leader.set(shard);
                self.known_extent.set(extent >> 1);
                return Some(tick);
            }
            last_tick = last_tick.filter(|_| extent & 1 == 1).map(|last_tick| last_tick.max(extent >> 1));
        }
        last_tick
    }

    /// Waits for the result of [`Self::find_last_tick`], which does not depend on timing. `phase` continues after a wait.
    pub(super) fn wait_for_tick(&self, tick: u64, phase: ShardPhase) -> u64 {
        self.find_last_tick(tick).unwrap_or_else(|| {
            // SAFETY: only this shard writes its status.
            unsafe { (&raw mut (*self.locate_status(self.index)).awaited_tick).write_volatile(tick) };
            order_accesses();
            self.wait_until_ready(FOLLOWER, phase, &|| self.find_last_tick(tick).is_some());
            self.find_last_tick(tick).expect("an extent only grows")
        })
    }

    /// Waits until every shard has published `round` or ended. Returns whether all have published it.
    pub(super) fn wait_for_round(&mut self, round: u64) -> bool {
        if !self.is_round_ready(round) {
            self.wait_until_ready(encode_round(round), ShardPhase::Exchanging, &|| self.is_round_ready(round));
            self.prefetch_batches(round);
        }
        order_accesses();
        let is_complete = (0..self.get_shard_count()).all(|shard| self.has_published(shard, round));
        order_accesses();
        if is_complete {
            self.complete_count = self.complete_count.max(round + 1);
        }
        is_complete
    }

    /// Returns what `source` has written for `destination` in the round for which [`Self::wait_for_round`] last returned true.
    fn read_arena(&self, source: usize, round: u64, destination: usize) -> (RoundHeader, &[u8]) {
        assert!(self.complete_count > round, "a shard has not published round {round}");
        let header = self.locate_arena(source, round).cast::<ArenaHeader>();
        // SAFETY: `source` has written the header and the batch, and rewrites them only after this shard's next
        // `publish_round`, which the borrow precedes.
        unsafe { ((&raw const (*header).round).read(), &*self.locate_batch(source, round, destination)) }
    }

    /// # Safety
    /// `source` must have published `round`, and must not have started to reuse its arena.
    unsafe fn locate_batch(&self, source: usize, round: u64, destination: usize) -> *const [u8] {
        let arena = self.locate_arena(source, round);
        // SAFETY: the caller guarantees that the offsets are initialized and constant.
        let read_end_offset = |destination| unsafe { Self::locate_end_offset(arena, destination).read() as usize };
        let start = destination.checked_sub(1).map_or(self.header_size, read_end_offset);
        std::ptr::slice_from_raw_parts(arena.wrapping_add(start), read_end_offset(destination) - start)
    }

    pub(super) fn read_header(&self, source: usize, round: u64) -> RoundHeader {
        self.read_arena(source, round, source).0
    }

    pub(super) fn read_observations(&self, source: usize, round: u64) -> &[FaultObservation] {
        let (header, batch) = self.read_arena(source, round, source);
        // SAFETY: `write_batches` has copied that many observations to the batch, which is aligned.
        unsafe { std::slice::from_raw_parts(batch.as_ptr().cast(), header.observation_count as usize) }
    }

    pub(super) fn read_values(&self, source: usize, round: u64) -> &[u8] {
        let (header, batch) = self.read_arena(source, round, source);
        &batch[header.observation_count as usize * size_of::<FaultObservation>()..][..header.value_size as usize]
    }

    /// Passes the packets of `round` to `network`, in the order of their shards.
    pub(super) fn import_packets(&self, round: u64, timeline: &mut Timeline, network: &mut Network) {
        for source in (0..self.get_shard_count()).filter(|&source| source != self.index) {
            // SAFETY: `source` has exported the batch for this shard.
            unsafe { network.import_packets(timeline, self.read_arena(source, round, self.index).1) };
        }
    }
}
