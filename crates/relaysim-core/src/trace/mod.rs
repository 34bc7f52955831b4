//! The trace hash, and the bounded part of the trace that a run retains.
//!
//! The buffer holds the whole trace until it is full; from then on its last `RING_LENGTH` records are a ring that stays
//! in cache.

mod digest;
mod hashing_copy;
mod lifecycle;
mod load;
#[cfg(target_arch = "x86_64")]
mod publication;

pub(crate) use digest::HashState;
pub use hashing_copy::detect_vector_extensions;
pub(crate) use hashing_copy::{concatenate_and_hash, copy_and_hash, hash_data, hash_payload};
pub(crate) use lifecycle::LifecycleLog;
pub(crate) use load::LoadCounter;

use crate::hooks::{Hooks, Observation};
use digest::{Digest, SplitState};
use relaysim_model::{Checkpoint, HostId, TraceEvent, TraceExcerpt, TraceHash, TraceRecord};
use std::sync::atomic::{AtomicU64, Ordering};

/// The events between two streamed checkpoints.
const BLOCK_LENGTH: u64 = 128;
const RING_LENGTH: u64 = 1024;
/// 256 KiB.
const BUFFER_LENGTH: usize = 8192;
/// The most records that an excerpt ends with.
pub(crate) const MAX_FINAL_RECORD_COUNT: usize = BUFFER_LENGTH;
const RING_START: usize = BUFFER_LENGTH - RING_LENGTH as usize;
const MAX_CHECKPOINT_COUNT: usize = 512;

/// `Trace::step_start` of the latest step, for the watchdog's signal handler.
pub(crate) static PROGRESS: AtomicU64 = AtomicU64::new(0);

/// Where the trace of a run ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TraceEnd {
    /// Every host is idle.
    AfterInstant,
    /// The host of the latest event has failed.
    WithinInstant,
    /// The current step hangs, and its own events do not count.
    BeforeStep,
    /// The hash omits the last instant.
    BeforeInstant,
    /// The trace ends at `Observation::checkpoint_event_count`, which has been reached.
    AtCheckpoint,
}

/// The end of a trace prefix.
#[derive(Clone, Default)]
pub(crate) struct TracePrefix {
    pub(crate) event_count: u64,
    pub(crate) hash: TraceHash,
    /// The hash chain of the last event's host.
    pub(crate) chain: HashState,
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
    digest: Digest,
    /// By host, whether another shard runs it. It is empty in a run with one shard.
    remote_hosts: Vec<bool>,
    /// Whether another shard records the lifecycle events without a host.
    is_secondary_shard: bool,
    /// `None` in a run with one shard.
    pub(crate) load_counter: Option<Box<LoadCounter>>,
    /// The event count when the clock last advanced.
    instant_start: u64,
    /// The digest's sum at the previous value of `instant_start`, and at the current one.
    instant_sums: [HashState; 2],
    checkpoints: Vec<Checkpoint>,
    checkpoint_interval: u64,
    requested_checkpoint: Option<Checkpoint>,
    requested_chain: HashState,
    /// `Observation::ends_after_checkpoint` forbids the next poll.
    pub(crate) is_end_due: bool,
    lifecycle_log: LifecycleLog,
    /// The event count when code under test was last entered. The trace of a hang ends there.
    step_start: u64,
    /// `Digest::latest_chain` at `step_start`.
    step_chain: SplitState,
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
            digest: Digest::new(),
            remote_hosts: Vec::new(),
            is_secondary_shard: false,
            load_counter: None,
            instant_start: 0,
            instant_sums: Default::default(),
            checkpoints: Vec::new(),
            checkpoint_interval: BLOCK_LENGTH,
            requested_checkpoint: None,
            requested_chain: HashState::default(),
            is_end_due: false,
            lifecycle_log: LifecycleLog::default(),
            step_start: 0,
            step_chain: SplitState::default(),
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

    pub(crate) fn finish_set_up(&mut self) {
        self.digest.finish_set_up();
        self.start_instant();
    }

    /// From now on, the sum of the hash chains covers only the hosts of `shard`. The supervisor creates the checkpoints.
    pub(crate) fn enter_shard(&mut self, host_shards: &[u8], shard: u8) {
        self.remote_hosts = host_shards.iter().map(|&host_shard| host_shard != shard).collect();
        (self.is_secondary_shard, self.digest.sum) = (shard != 0, SplitState::default());
        let Observation { on_event, task_listing, checkpoint_event_count, checkpoint_shard, .. } = self.observation;
        self.set_observation(Observation {
            on_event,
            task_listing,
            checkpoint_event_count: checkpoint_event_count.filter(|_| checkpoint_shard == Some(shard)),
            ends_after_checkpoint: true,
            ..Observation::default()
        });
    }

    /// Whether another shard runs `host`.
    pub(crate) fn is_remote_host(&self, host: HostId) -> bool {
        self.remote_hosts.get(host.0 as usize).copied().unwrap_or(self.is_secondary_shard)
    }

    #[inline]
    pub(crate) fn get_hash_sum(&self) -> HashState {
        self.digest.sum.get()
    }

    pub(crate) fn get_chain(&self, host: HostId) -> HashState {
        self.digest.get_chain(host)
    }

    #[inline(always)]
    pub(crate) fn prefetch_chain(&self, host: HostId) {
        self.digest.prefetch_chain(host);
    }

    /// Makes `host` the one whose chain a trace covers if it ends before the next event.
    pub(crate) fn select_chain(&mut self, host: HostId) {
        self.digest.latest_chain.set(self.digest.get_chain(host));
    }

    #[inline]
    pub(crate) fn count_addresses(&self) -> usize {
        self.digest.count_addresses()
    }

    /// Returns the index of `event`, whose attachment is the concatenation of `parts`.
    #[inline(always)]
    pub(crate) fn append(&mut self, event: TraceEvent, parts: [&[u8]; 2]) -> u64 {
        let index = self.event_count;
        self.buffer[(index as usize | self.position_bits) % BUFFER_LENGTH] = event.encode().0;
        self.digest.add_event(event, parts[0]);
        self.event_count = index + 1;
        #[cfg(target_arch = "x86_64")]
        publication::publish_if_due(self, parts);
        #[cfg(not(target_arch = "x86_64"))]
        if index + 1 == self.publish_count {
            self.publish_last_record(parts[0], parts[1]);
        }
        index
    }

    /// Every shard applies every fault, but only that of the event's host records it.
    pub(crate) fn append_lifecycle(&mut self, event: TraceEvent, attachment: &[u8]) -> u64 {
        if self.is_remote_host(event.host) {
            return self.event_count - 1;
        }
        let index = self.append(event, [attachment, &[]]);
        self.lifecycle_log.push_record(index, event.encode());
        self.start_step();
        index
    }

    /// Marks that the clock has advanced.
    #[inline]
    pub(crate) fn start_instant(&mut self) {
        if self.event_count > self.instant_start {
            (self.instant_start, self.instant_sums) = (self.event_count, [self.instant_sums[1], self.digest.sum.get()]);
            self.start_step();
        }
    }

    /// Marks that code under test is about to run.
    #[inline(always)]
    pub(crate) fn start_step(&mut self) {
        self.step_start = self.event_count;
        self.step_chain.set(self.digest.latest_chain.get());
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
                self.requested_chain = self.digest.latest_chain.get();
                let hash = self.hash_partial_instant(event_count, self.requested_chain);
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
        if self.event_count == BUFFER_LENGTH as u64 {
            self.position_bits = RING_START;
        }
        if let Some(counter) = &mut self.load_counter {
            counter.count_block(&self.buffer[get_position(self.event_count - BLOCK_LENGTH)..][..BLOCK_LENGTH as usize]);
        }

        let create_checkpoint =
            || Checkpoint { event_count: self.event_count, time_ns, hash: self.digest.sum.get().hash_sum() };
        if let Some(on_checkpoint) = self.observation.on_checkpoint {
            on_checkpoint(create_checkpoint());
        }
        if self.event_count.is_multiple_of(self.checkpoint_interval) {
            self.checkpoints.push(create_checkpoint());
            if self.checkpoints.len() == MAX_CHECKPOINT_COUNT {
                self.checkpoint_interval *= 2;
                self.checkpoints.retain(|checkpoint| checkpoint.event_count.is_multiple_of(self.checkpoint_interval));
            }
        }
        if (RING_LENGTH / 2..RING_LENGTH / 2 + BLOCK_LENGTH).contains(&(self.event_count - self.step_start)) {
            self.saved_prefix = Some(self.get_prefix(TraceEnd::BeforeStep));
        }
    }

    /// Returns the hash of a trace that ends within an instant, after `event_count` events, the last of which gave `chain`.
    fn hash_partial_instant(&self, event_count: u64, chain: HashState) -> TraceHash {
        self.instant_sums[usize::from(event_count > self.instant_start)].hash_with_chain(chain)
    }

    /// Lists the hosts of the events from `first_index`. Returns `None` if the buffer may have lost one.
    pub(crate) fn list_event_hosts(&self, first_index: u64) -> Option<impl Iterator<Item = HostId>> {
        let records = (first_index..self.event_count).map(|index| TraceRecord(self.buffer[get_position(index)]));
        (self.event_count - first_index <= RING_LENGTH).then(|| records.filter_map(TraceRecord::decode_host))
    }

    fn list_final_records(&self, event_count: u64) -> Vec<TraceRecord> {
        let first_index = if self.event_count <= BUFFER_LENGTH as u64 { 0 } else { self.event_count - RING_LENGTH };
        (first_index..event_count).map(|index| TraceRecord(self.buffer[get_position(index)])).collect()
    }

    pub(crate) fn get_prefix(&self, end: TraceEnd) -> TracePrefix {
        let (event_count, chain) = match end {
            TraceEnd::AfterInstant | TraceEnd::WithinInstant => (self.event_count, self.digest.latest_chain.get()),
            TraceEnd::BeforeStep => (self.step_start, self.step_chain.get()),
            TraceEnd::BeforeInstant => (self.event_count, HashState::default()),
            TraceEnd::AtCheckpoint => {
                (self.requested_checkpoint.map_or(0, |end| end.event_count), self.requested_chain)
            }
        };
        let hash = match end {
            TraceEnd::AfterInstant => self.digest.sum.get().hash_sum(),
            _ => self.hash_partial_instant(event_count, chain),
        };
        let saved_prefix =
            self.saved_prefix.as_ref().filter(|prefix| (prefix.event_count, prefix.chain) == (event_count, chain));
        saved_prefix.cloned().unwrap_or_else(|| TracePrefix {
            event_count,
            hash,
            chain,
            final_records: self.list_final_records(event_count),
        })
    }

    pub(crate) fn create_excerpt(&self, prefix: TracePrefix) -> TraceExcerpt {
        let end = prefix.event_count;
        TraceExcerpt {
            checkpoints: self.checkpoints.iter().copied().filter(|checkpoint| checkpoint.event_count <= end).collect(),
            lifecycle_records: self.lifecycle_log.list_records(end),
            earlier_fault_starts: self.lifecycle_log.list_earlier_fault_starts(),
            final_start_index: end - prefix.final_records.len() as u64,
            final_records: prefix.final_records,
            divergent_event: None,
            partial_tick_index: None,
            shard_end: None,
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

#[cfg(test)]
mod tests {
    use super::*;
    use relaysim_model::EventKind;

    fn append_records(trace: &mut Trace, count: u64) {
        for _ in 0..count {
            let kind = if trace.event_count == 0 { EventKind::HostDefined {} } else { EventKind::ProcessPause {} };
            trace.append(TraceEvent { time_ns: trace.event_count, host: HostId(0), kind }, [&[], &[]]);
        }
    }

    #[test]
    fn excerpt_ends_with_the_last_records() {
        for (count, expected_start) in [(0, 0), (129, 0), (8192, 0), (8193, 7169), (100_000, 98_976)] {
            let mut trace = Trace::new(Hooks::default());
            append_records(&mut trace, count);
            let excerpt = trace.create_excerpt(trace.get_prefix(TraceEnd::AfterInstant));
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
                let expected = trace.get_prefix(TraceEnd::WithinInstant).hash;
                trace.start_instant();
                trace.start_step();
                append_records(&mut trace, step_length);
                assert_eq!(trace.get_prefix(TraceEnd::BeforeStep).hash, expected);
                assert_eq!(trace.get_prefix(TraceEnd::WithinInstant).hash == expected, step_length == 0);
            }
        }
    }
}
