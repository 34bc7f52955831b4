//! Takes the snapshots of one run, and keeps them within a memory limit.

use super::heap_store::HeapStore;
use crate::execution::Ending;
use crate::resumed_run::ResumedRun;
use crate::{AttemptError, Cancellation, Executable, Execution};
use relaysim_format::protocol::Frame;
use relaysim_format::{CatalogEntry, RunRequest, RunSummary, SnapshotCatalog, SnapshotState};
use std::io;
use std::time::Instant;

/// The number of intervals between the snapshots of a run, if memory allows.
const MAX_INTERVAL_COUNT: u64 = 64;

/// The paused processes of one run.
#[derive(Debug)]
pub struct SnapshotSet {
    pub(super) catalog: SnapshotCatalog,
    /// The process of each entry of `catalog`.
    pub(super) processes: Vec<ResumedRun>,
    /// The heaps of those processes.
    pub(super) heaps: HeapStore,
    memory_limit_bytes: u64,
}

impl SnapshotSet {
    /// Creates an empty set.
    pub fn new(memory_limit_bytes: u64) -> Self {
        Self {
            catalog: SnapshotCatalog::default(),
            processes: Vec::new(),
            heaps: HeapStore::default(),
            memory_limit_bytes,
        }
    }

    /// Returns the number of snapshots.
    pub fn count_snapshots(&self) -> usize {
        self.processes.len()
    }

    /// Returns the bytes that the snapshots occupy together. A process that another has killed occupies none.
    pub fn measure_memory(&self) -> u64 {
        self.heaps.measure_memory()
            + self.processes.iter().filter_map(|process| process.measure_memory().ok()).sum::<u64>()
    }

    /// Executes `request`, and replaces the set with evenly spaced snapshots, of which the last is shortly before the
    /// end of `expected`.
    pub fn record_run(
        &mut self,
        executable: &Executable,
        mut request: RunRequest,
        expected: &RunSummary,
        mut on_frame: impl FnMut(&Frame<'_>),
    ) -> Result<Execution, AttemptError> {
        let start_time = Instant::now();
        *self = Self::new(self.memory_limit_bytes);
        self.catalog = SnapshotCatalog {
            spec: request.spec.clone(),
            span_filter: request.capture.log_filter.clone(),
            entries: Vec::new(),
        };
        request.capture.keeps_history = true;
        let last_checkpoint = expected.trace.checkpoints.iter().rfind(|point| point.time_ns < expected.end_time_ns);
        let last_event_count = last_checkpoint.map_or(0, |checkpoint| checkpoint.event_count);
        let (mut process, mut event_count) = (executable.spawn_pausable_run(&request.spec)?, 0);
        let mut interval = last_event_count.div_ceil(MAX_INTERVAL_COUNT);
        loop {
            let pause_event_count = last_event_count.min(interval.saturating_add(event_count));
            request.capture.pause_event_count = (pause_event_count > event_count).then_some(pause_event_count);
            let ending = process.execute_request(&request, &Cancellation::new(), &mut |frame| {
                self.record_arrival(frame);
                on_frame(frame);
            })?;
            let Ending::Snapshot(state) = ending else {
                drop(process);
                self.evict_snapshots();
                return executable.finish_execution(&request, ending, start_time);
            };
            event_count = state.event_count;
            let fork = process.fork_process().map_err(AttemptError::Snapshot)?;
            self.add_snapshot(state, std::mem::replace(&mut process, fork)).map_err(AttemptError::Snapshot)?;
            interval = interval.max(self.evict_snapshots());
        }
    }

    fn record_arrival(&mut self, frame: &Frame<'_>) {
        if let Frame::Event(captured) = frame
            && let Some(event) = captured.record.decode()
            && let Some(send_index) = event.kind.get_send_index()
        {
            let entries = self.catalog.entries.iter_mut().rev();
            entries
                .take_while(|entry| entry.state.event_count > send_index)
                .for_each(|entry| entry.add_arrival(event.time_ns));
        }
    }

    fn add_snapshot(&mut self, state: SnapshotState, mut process: ResumedRun) -> io::Result<()> {
        self.heaps.read_image(process.export_heaps()?)?;
        self.catalog.entries.push(CatalogEntry { state, arrival_times_ns: Vec::new() });
        self.processes.push(process);
        Ok(())
    }

    /// Each eviction leaves about the shortest possible interval, and the last snapshot is evicted last. Returns the event
    /// count of the longest such interval, or 0.
    fn evict_snapshots(&mut self) -> u64 {
        let mut max_interval = 0;
        while self.measure_memory() > self.memory_limit_bytes {
            let event_counts = self.catalog.entries.iter().map(|entry| entry.state.event_count);
            let bounds = Vec::from_iter([0].into_iter().chain(event_counts).chain([u64::MAX]));
            let intervals = (0..self.count_snapshots()).map(|index| (bounds[index + 2] - bounds[index], index));
            // Of two neighbours, the one on which no heap is based frees more memory.
            let compute_cost =
                |&(interval, index): &(u64, _)| interval + if self.heaps.is_base(index) { interval / 3 } else { 0 };
            let (interval, index) = intervals.min_by_key(compute_cost).expect("an empty set occupies no memory");
            max_interval = max_interval.max(interval);
            self.catalog.entries.remove(index);
            self.processes.remove(index);
            self.heaps.remove_image(index);
        }
        max_interval
    }

    /// The fork waits for its image in `heaps`.
    pub(super) fn fork_snapshot(&mut self, index: usize) -> io::Result<ResumedRun> {
        self.processes.get_mut(index).ok_or(io::ErrorKind::InvalidInput)?.fork_process()
    }
}
