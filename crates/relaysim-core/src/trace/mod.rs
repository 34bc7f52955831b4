//! The trace hash, and the bounded part of the trace that a run retains.
//!
//! Records are hashed in blocks: each is reduced with NH and chained with XXH3-128, from 0. The buffer holds
//! the whole trace until it is full; from then on its last `RING_LENGTH` records are a ring that stays in cache.

mod hashing_copy;
#[cfg(target_arch = "x86_64")]
mod publication;

pub use hashing_copy::detect_vector_extensions;
pub(crate) use hashing_copy::{concatenate_and_hash, copy_and_hash, hash_data, hash_payload};

use crate::hooks::{Hooks, Observation};
use hashing_copy::reduce_with_widest_vectors;
use relaysim_model::{Checkpoint, EventKind, TraceEvent, TraceExcerpt, TraceHash, TraceRecord};
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use xxhash_rust::xxh3::xxh3_128;

const BLOCK_LENGTH: u64 = 128;
/// Each key of NH contributes 32 bits.
const KEY_COUNT: usize = 4;
const RING_LENGTH: u64 = 1024;
const RING_BLOCK_COUNT: usize = (RING_LENGTH / BLOCK_LENGTH) as usize;
/// 256 KiB.
const BUFFER_LENGTH: usize = 8192;
const RING_START: usize = BUFFER_LENGTH - RING_LENGTH as usize;
const MAX_CHECKPOINT_COUNT: usize = 512;
const MAX_LIFECYCLE_RECORD_COUNT: usize = 4096;

/// `Trace::step_start` of the latest step, for the watchdog's signal handler.
pub(crate) static PROGRESS: AtomicU64 = AtomicU64::new(0);

/// The end of a trace prefix.
#[derive(Clone, Default)]
pub(crate) struct TracePrefix {
    pub(crate) event_count: u64,
    pub(crate) hash: TraceHash,
    final_records: Vec<TraceRecord>,
}

pub(crate) struct Trace {
    pub(crate) observation: Observation,
    event_count: u64,
    /// An event's position in `buffer` is its index with these bits set: 0 at first, then the start of the ring.
    position_bits: usize,
    /// The event count at which `publish_last_record` is next due.
    publish_count: u64,
    /// 0 selects the current stack.
    #[cfg(target_arch = "x86_64")]
    publication_stack_end: usize,
    buffer: Box<[[u64; 4]; BUFFER_LENGTH]>,
    /// For each block in the ring, the hash of all events before it.
    block_start_hashes: [TraceHash; RING_BLOCK_COUNT],
    checkpoints: Vec<Checkpoint>,
    checkpoint_interval: u64,
    requested_checkpoint: Option<Checkpoint>,
    /// `Observation::ends_after_checkpoint` forbids the next poll.
    pub(crate) is_end_due: bool,
    lifecycle_records: VecDeque<(u64, TraceRecord)>,
    /// By the index of the fault.
    earlier_fault_starts: BTreeMap<u32, Vec<(u64, TraceEvent)>>,
    /// The event count when code under test was last entered. The trace of a hang ends there.
    step_start: u64,
    /// The prefix that ends at `step_start`, if that step has since filled half of the ring.
    saved_prefix: Option<TracePrefix>,
}

impl Trace {
    #[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
    pub(crate) fn new(hooks: Hooks) -> Self {
        Self {
            observation: Observation::default(),
            event_count: 0,
            position_bits: 0,
            publish_count: 1,
            #[cfg(target_arch = "x86_64")]
            publication_stack_end: hooks.publication_stack.map_or(0, |stack| stack.end_address),
            buffer: vec![[0; 4]; BUFFER_LENGTH].try_into().expect("the length is BUFFER_LENGTH"),
            block_start_hashes: Default::default(),
            checkpoints: Vec::new(),
            checkpoint_interval: BLOCK_LENGTH,
            requested_checkpoint: None,
            is_end_due: false,
            lifecycle_records: VecDeque::new(),
            earlier_fault_starts: BTreeMap::new(),
            step_start: 0,
            saved_prefix: None,
        }
    }

    pub(crate) fn event_count(&self) -> u64 {
        self.event_count
    }

    #[inline]
    pub(crate) fn is_pause_due(&self, now_ns: u64) -> bool {
        self.observation.pause_event_count.is_some_and(|event_count| self.event_count >= event_count)
            && now_ns >= self.observation.pause_time_ns
    }

    pub(crate) fn set_observation(&mut self, observation: Observation) {
        (self.observation, self.publish_count) = (observation, self.event_count + 1);
    }

    #[inline(always)]
    pub(crate) fn append(&mut self, record: TraceRecord, attachment: &[u8]) -> u64 {
        self.append_with_parts(record, [attachment, &[]])
    }

    /// As [`Self::append`], for an attachment that is the concatenation of `parts`.
    #[inline(always)]
    pub(crate) fn append_with_parts(&mut self, record: TraceRecord, parts: [&[u8]; 2]) -> u64 {
        let index = self.event_count;
        self.buffer[(index as usize | self.position_bits) % BUFFER_LENGTH] = record.0;
        self.event_count = index + 1;
        #[cfg(target_arch = "x86_64")]
        publication::publish_if_due(self, parts);
        #[cfg(not(target_arch = "x86_64"))]
        if index + 1 == self.publish_count {
            self.publish_last_record(parts[0], parts[1]);
        }
        index
    }

    fn evict_lifecycle_record(&mut self) {
        let Some((index, Some(event))) =
            self.lifecycle_records.pop_front().map(|(index, record)| (index, record.decode()))
        else {
            return;
        };
        if let EventKind::FaultStart { fault_index } = event.kind {
            self.earlier_fault_starts.entry(fault_index).or_default().push((index, event));
        } else if let EventKind::FaultEnd { fault_index } = event.kind
            && let Some(starts) = self.earlier_fault_starts.get_mut(&fault_index).filter(|starts| starts.len() > 1)
        {
            starts.retain(|(_, start)| start.host != event.host);
        }
    }

    pub(crate) fn append_lifecycle(&mut self, record: TraceRecord, attachment: &[u8]) -> u64 {
        let index = self.append(record, attachment);
        if self.lifecycle_records.len() == MAX_LIFECYCLE_RECORD_COUNT {
            self.evict_lifecycle_record();
        }
        self.lifecycle_records.push_back((index, record));
        self.start_step();
        index
    }

    /// Marks that code under test is about to run.
    #[inline(always)]
    pub(crate) fn start_step(&mut self) {
        self.step_start = self.event_count;
        PROGRESS.store(self.event_count, Ordering::Relaxed);
    }

    #[cold]
    #[inline(never)]
    fn publish_last_record(&mut self, first_part: &[u8], second_part: &[u8]) {
        let record = TraceRecord(self.buffer[get_position(self.event_count - 1)]);
        self.publish_count = (self.event_count + 1).next_multiple_of(BLOCK_LENGTH);
        if let Some(on_event) = self.observation.on_event {
            self.publish_count = self.event_count + 1;
            on_event(self.event_count - 1, record, first_part, second_part);
        }
        if self.event_count.is_multiple_of(BLOCK_LENGTH) {
            self.finish_block(record.0[0]);
        }
        match self.observation.checkpoint_event_count {
            Some(event_count) if event_count == self.event_count => {
                let hash = self.hash_prefix(event_count);
                self.requested_checkpoint = Some(Checkpoint { event_count, time_ns: record.0[0], hash });
                self.is_end_due = self.observation.ends_after_checkpoint;
            }
            Some(event_count) if event_count > self.event_count => {
                self.publish_count = self.publish_count.min(event_count)
            }
            _ => {}
        }
    }

    fn finish_block(&mut self, time_ns: u64) {
        let hash = self.hash_block(self.event_count - BLOCK_LENGTH, BLOCK_LENGTH);
        self.block_start_hashes[get_block_index(self.event_count)] = hash;
        if self.event_count == BUFFER_LENGTH as u64 {
            self.position_bits = RING_START;
        }

        let checkpoint = Checkpoint { event_count: self.event_count, time_ns, hash };
        if let Some(on_checkpoint) = self.observation.on_checkpoint {
            on_checkpoint(checkpoint);
        }
        if self.event_count.is_multiple_of(self.checkpoint_interval) {
            self.checkpoints.push(checkpoint);
            if self.checkpoints.len() == MAX_CHECKPOINT_COUNT {
                self.checkpoint_interval *= 2;
                self.checkpoints.retain(|checkpoint| checkpoint.event_count.is_multiple_of(self.checkpoint_interval));
            }
        }
        if (RING_LENGTH / 2..RING_LENGTH / 2 + BLOCK_LENGTH).contains(&(self.event_count - self.step_start)) {
            self.saved_prefix = Some(self.get_prefix(self.step_start));
        }
    }

    /// The hash of all events up to `start + length`, where `start` begins a block in the ring.
    fn hash_block(&self, start: u64, length: u64) -> TraceHash {
        let previous_hash = self.block_start_hashes[get_block_index(start)];
        if length == 0 {
            return previous_hash;
        }
        let block = &self.buffer[get_position(start)..][..length as usize];
        let (stripes, last_record) = bytemuck::cast_slice(block).as_chunks();
        // Above 240 bytes, XXH3 itself reduces its input with 32-bit products.
        let sums: [[u8; 128]; 2] = bytemuck::cast(reduce_with_widest_vectors::<KEY_COUNT>(stripes, |_, _| {}));
        let [first_hash, second_hash, last_hash] = [&sums[0], &sums[1], last_record].map(xxh3_128);
        TraceHash(xxh3_128(bytemuck::bytes_of(&[previous_hash.0, first_hash, second_hash, last_hash, length.into()])))
    }

    fn hash_prefix(&self, event_count: u64) -> TraceHash {
        let partial_length = event_count % BLOCK_LENGTH;
        self.hash_block(event_count - partial_length, partial_length)
    }

    fn get_prefix(&self, event_count: u64) -> TracePrefix {
        let first_index = if self.event_count <= BUFFER_LENGTH as u64 { 0 } else { self.event_count - RING_LENGTH };
        TracePrefix {
            event_count,
            hash: self.hash_prefix(event_count),
            final_records: (first_index..event_count)
                .map(|index| TraceRecord(self.buffer[get_position(index)]))
                .collect(),
        }
    }

    pub(crate) fn get_complete_prefix(&self) -> TracePrefix {
        self.get_prefix(self.event_count)
    }

    pub(crate) fn get_prefix_before_step(&self) -> TracePrefix {
        let saved_prefix = self.saved_prefix.as_ref().filter(|prefix| prefix.event_count == self.step_start);
        saved_prefix.cloned().unwrap_or_else(|| self.get_prefix(self.step_start))
    }

    pub(crate) fn create_excerpt(&self, prefix: TracePrefix) -> TraceExcerpt {
        let end = prefix.event_count;
        TraceExcerpt {
            checkpoints: self.checkpoints.iter().copied().filter(|checkpoint| checkpoint.event_count <= end).collect(),
            lifecycle_records: self.lifecycle_records.iter().copied().filter(|&(index, _)| index < end).collect(),
            earlier_fault_starts: self
                .earlier_fault_starts
                .values()
                .flatten()
                .map(|&(index, event)| (index, event.encode()))
                .collect(),
            final_start_index: end - prefix.final_records.len() as u64,
            final_records: prefix.final_records,
            divergent_event: None,
            requested_checkpoint: self.requested_checkpoint.filter(|checkpoint| checkpoint.event_count <= end),
        }
    }
}

fn get_position(event_index: u64) -> usize {
    if event_index < BUFFER_LENGTH as u64 {
        event_index as usize
    } else {
        RING_START + (event_index % RING_LENGTH) as usize
    }
}

fn get_block_index(event_index: u64) -> usize {
    (event_index / BLOCK_LENGTH) as usize % RING_BLOCK_COUNT
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append_records(trace: &mut Trace, count: u64) {
        for _ in 0..count {
            trace.append(TraceRecord([trace.event_count; 4]), &[]);
        }
    }

    #[test]
    fn excerpt_ends_with_the_last_records() {
        for (count, expected_start) in [(0, 0), (129, 0), (8192, 0), (8193, 7169), (100_000, 98_976)] {
            let mut trace = Trace::new(Hooks::default());
            append_records(&mut trace, count);
            let excerpt = trace.create_excerpt(trace.get_complete_prefix());
            assert_eq!(excerpt.final_start_index, expected_start);
            assert!(excerpt.final_records.iter().map(|record| record.0[0]).eq(expected_start..count));
            assert!(excerpt.checkpoints.len() < MAX_CHECKPOINT_COUNT);
        }
    }

    #[test]
    fn hash_before_a_step_ignores_the_events_of_that_step() {
        for prefix_length in [0, 1, 128, 8191, 20_000] {
            for step_length in [0, 100, 511, 512, 640, 30_000] {
                let mut trace = Trace::new(Hooks::default());
                append_records(&mut trace, prefix_length);
                let expected = trace.get_complete_prefix().hash;
                trace.start_step();
                append_records(&mut trace, step_length);
                assert_eq!(trace.get_prefix_before_step().hash, expected);
                assert_eq!(trace.get_complete_prefix().hash == expected, step_length == 0);
            }
        }
    }
}
