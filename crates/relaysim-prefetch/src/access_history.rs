//! Remembers the cache lines that each task and each flow has accessed, and prefetches them before it runs again.
//!
//! A segment is the part of a poll from its start, or from a received datagram, to the next such point. For a few polls
//! at a time, the instructions that training has selected log their addresses. Their lines enter the record of the
//! segment. See journal/access-history.md.

use crate::access_record::{Access, AccessRecord};
use crate::access_training::SiteTraining;
use crate::flow_table::FlowKey;
use crate::prefetch_lines;

/// Logging is enabled for `LOGGED_POLL_COUNT` polls, and then disabled for `UNLOGGED_POLL_COUNT`.
const LOGGED_POLL_COUNT: u64 = 2 << 10;
const UNLOGGED_POLL_COUNT: u64 = 32 << 10;
/// A shorter run allocates no records.
const FIRST_LOGGED_POLL_INDEX: u64 = 64 << 10;
/// A training run skips this many polls, which mostly open sessions, and then logs at most as many.
const TRAINING_POLL_COUNT: u64 = 1 << 20;
const RECORDS_PER_TASK: usize = 16;
const MIN_RECORD_COUNT: usize = 32 << 10;
const MAX_RECORD_COUNT: usize = 256 << 10;
/// A loop that sends to many peers continues in the next record after this many datagrams.
const SENDS_PER_RECORD: u32 = 2;
/// Loading a record costs as much as the misses of fewer lines.
const MIN_PREFETCHED_LINE_COUNT: usize = 4;

/// Controls the instructions that log their accesses.
#[derive(Clone, Copy)]
pub struct AccessLogger {
    /// Enables or disables logging.
    pub set_logging: fn(bool),
    /// Passes the log to the visitor, and empties it.
    pub drain_log: DrainFunction,
    /// In a training run, the upper bound of `site_index`, and the function that receives the selected indices.
    pub training: Option<(usize, ReportFunction)>,
}

type DrainFunction = fn(visitor: &mut dyn FnMut(&[Access]));
type ReportFunction = fn(site_indices: &[u32]);

/// See the module's documentation. It is inactive until its first phase has ended, and without a logger.
pub struct AccessHistory {
    /// Whether a flow has had a segment. Otherwise all packets are those of TCP, whose readers have the keys of tasks.
    pub has_flows: bool,
    /// A direct-mapped table without tags: keys that collide share a record. The length is 0 or a power of two.
    records: Vec<AccessRecord>,
    /// One bit per record that has `MIN_PREFETCHED_LINE_COUNT` lines, followed by a byte of padding.
    bitmap: Vec<u8>,
    /// The index of the current segment's record, and the number of datagrams that the segment has sent.
    segment: Option<(usize, u32)>,
    /// Set while logging is enabled.
    drain_log: Option<DrainFunction>,
    heap_start: usize,
    poll_count: u64,
    /// The value of `poll_count` at which logging is next enabled or disabled.
    phase_end: u64,
    training: Option<Box<SiteTraining>>,
}

impl Default for AccessHistory {
    fn default() -> Self {
        Self {
            has_flows: false,
            records: Vec::new(),
            bitmap: Vec::new(),
            segment: None,
            drain_log: None,
            heap_start: 0,
            poll_count: 0,
            phase_end: FIRST_LOGGED_POLL_INDEX,
            training: None,
        }
    }
}

/// Returns the key of the segment with which a poll of the task at `slot_index` starts.
#[inline(always)]
pub(crate) fn get_task_key(slot_index: usize) -> u32 {
    ((slot_index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as u32
}

impl AccessHistory {
    #[inline(always)]
    fn is_active(&self) -> bool {
        !self.records.is_empty()
    }

    /// Records that virtual time has advanced, after an instant with `poll_count` polls.
    #[inline(always)]
    pub(crate) fn start_instant(&mut self, poll_count: u64) {
        self.poll_count += poll_count;
        if self.is_active() {
            self.switch_segment(None);
        }
    }

    /// Whether [`TaskPrefetcher::advance_history_phase`](crate::TaskPrefetcher::advance_history_phase) must be called.
    #[inline(always)]
    pub fn is_phase_over(&self) -> bool {
        self.poll_count >= self.phase_end
    }

    fn end_phase_after(&mut self, poll_count: u64) {
        self.phase_end = self.poll_count.saturating_add(poll_count);
    }

    /// Enables or disables logging. It allocates.
    ///
    /// The build selects sites only for a test whose profile counts a call of this function.
    #[inline(never)]
    pub(crate) fn advance_access_history(
        &mut self,
        logger: Option<AccessLogger>,
        slot_count: usize,
        heap_start: usize,
    ) {
        let Some(logger) = logger else { return self.end_phase_after(u64::MAX) };
        if self.drain_log.take().is_some() {
            (logger.set_logging)(false);
            self.end_phase_after(if logger.training.is_some() { u64::MAX } else { UNLOGGED_POLL_COUNT });
            if let Some((training, (_, report_sites))) = self.training.take().zip(logger.training) {
                report_sites(&training.select_sites());
            }
            return;
        }
        if logger.training.is_some() && self.poll_count < TRAINING_POLL_COUNT {
            return self.end_phase_after(TRAINING_POLL_COUNT - self.poll_count);
        }
        let record_count =
            (slot_count * RECORDS_PER_TASK).next_power_of_two().clamp(MIN_RECORD_COUNT, MAX_RECORD_COUNT);
        if record_count > self.records.len() {
            (self.records, self.bitmap) = (vec![AccessRecord::default(); record_count], vec![0; record_count / 8 + 1]);
        }
        self.training = logger.training.map(|(site_count, _)| Box::new(SiteTraining::new(site_count)));
        (self.segment, self.drain_log, self.heap_start) = (None, Some(logger.drain_log), heap_start);
        self.end_phase_after(if logger.training.is_some() { TRAINING_POLL_COUNT } else { LOGGED_POLL_COUNT });
        (logger.set_logging)(true);
    }

    #[inline(always)]
    fn get_index(&self, key: u32) -> usize {
        key as usize & (self.records.len() - 1)
    }

    /// Returns the bits of the record at `index` and of the following ones.
    #[inline(always)]
    fn get_bits(&self, index: usize) -> u16 {
        u16::from_le_bytes([self.bitmap[index / 8], self.bitmap[index / 8 + 1]]) >> (index % 8)
    }

    /// Prefetches what [`Self::prefetch_accesses`] reads for `key`.
    #[inline(always)]
    pub fn prefetch_record(&self, key: u32) {
        if self.is_active() {
            let index = self.get_index(key);
            // Record 0 stays in the cache, and a branch would be mispredicted.
            let index = std::hint::select_unpredictable(self.get_bits(index) & 3 != 0, index, 0);
            prefetch_lines(self.records.as_ptr().wrapping_add(index), 3);
        }
    }

    /// As [`Self::prefetch_record`], for the task at `slot_index`.
    #[inline(always)]
    pub fn prefetch_task_record(&self, slot_index: usize) {
        self.prefetch_record(get_task_key(slot_index));
    }

    /// Prefetches the lines that the segment with `key` will probably access.
    #[inline(always)]
    pub fn prefetch_accesses(&self, key: u32) {
        if self.is_active() && self.get_bits(self.get_index(key)) & 1 != 0 {
            self.records[self.get_index(key)].prefetch_predicted_lines();
        }
    }

    /// Ends the current segment, and starts the one with `key`.
    #[inline(always)]
    pub(crate) fn start_segment(&mut self, key: u32) {
        if self.is_active() {
            self.switch_segment(Some(self.get_index(key)));
        }
    }

    /// As [`Self::start_segment`], for a datagram of `flow` that the current poll has received.
    #[inline(always)]
    pub(crate) fn start_flow_segment(&mut self, flow: FlowKey) {
        if self.is_active() {
            self.has_flows = true;
            self.start_segment(flow.0);
        }
    }

    /// Records that the current segment sends a datagram.
    #[inline(always)]
    pub fn record_send(&mut self) {
        if let Some((index, send_count)) = &mut self.segment {
            *send_count += 1;
            if *send_count == SENDS_PER_RECORD {
                let key = *index as u32 + 1;
                self.start_segment(key);
            }
        }
    }

    /// Starts a segment with the record at `index`, and prefetches for the segments that can continue it.
    #[inline(never)]
    fn switch_segment(&mut self, index: Option<usize>) {
        if let Some(drain_log) = self.drain_log {
            drain_log(&mut |accesses| self.learn_accesses(accesses));
            prefetch_lines(self.records.as_ptr().wrapping_add(index.unwrap_or(0)), 2);
        }
        self.segment = index.map(|index| (index, 0));
        if let Some(index) = index.filter(|&index| self.get_bits(index) & 6 != 0) {
            prefetch_lines(self.records.as_ptr().wrapping_add(index + 2), 2);
            self.prefetch_accesses(index as u32 + 1);
        }
    }

    /// Adds `accesses` to the record of the current segment.
    fn learn_accesses(&mut self, accesses: &[Access]) {
        let index = self.segment.map(|(index, _)| index);
        if let Some(training) = &mut self.training {
            training.score_accesses(accesses, self.heap_start, index.map(|index| &mut self.records[index]));
            if training.is_complete() {
                self.end_phase_after(0);
            }
        } else if let Some(index) = index {
            let record = &mut self.records[index];
            record.add_lines(accesses.iter().filter_map(|access| access.find_line(self.heap_start)));
            let is_prefetched = record.get_predicted_lines().len() >= MIN_PREFETCHED_LINE_COUNT;
            let byte = &mut self.bitmap[index / 8];
            *byte = *byte & !(1 << (index % 8)) | u8::from(is_prefetched) << (index % 8);
        }
    }
}
