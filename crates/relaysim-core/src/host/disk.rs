//! The latency and the faults of a host's disk, and what a power loss does to its files.

use super::Hosts;
use crate::duration::to_nanoseconds;
use crate::executor::{Executor, TaskWaits, WaiterList};
use crate::rng::Rng;
use crate::timeline::Timeline;
use relaysim_model::{DiskOperation, DiskRequest, DiskResponse, EventKind, FaultKind, HostId, format_virtual_time};
use std::ops::RangeInclusive;
use std::task::{Poll, Waker};
use std::time::Duration;

const MAX_NOTE_COUNT: usize = 8;
const MILLISECOND_NS: u64 = 1_000_000;
const EIO: u16 = 5;
const ENOSPC: u16 = 28;

/// The argument of [`Sim::set_disk_latency`](crate::Sim::set_disk_latency). Each operation draws from its range.
#[derive(Clone, Debug, Default)]
#[must_use = "pass the latency to Sim::set_disk_latency"]
pub struct DiskLatency {
    /// Indexed by [`DiskOperation`].
    ranges: [Option<RangeInclusive<Duration>>; 3],
}

impl DiskLatency {
    /// No operation takes time.
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets the time of each read of a file.
    pub fn read(self, range: RangeInclusive<Duration>) -> Self {
        self.with_range(DiskOperation::Read, range)
    }

    /// Sets the time of each write, truncation and change of a directory.
    pub fn write(self, range: RangeInclusive<Duration>) -> Self {
        self.with_range(DiskOperation::Write, range)
    }

    /// Sets the time of each sync, and of each write with `O_SYNC` or `O_DSYNC`.
    pub fn sync(self, range: RangeInclusive<Duration>) -> Self {
        self.with_range(DiskOperation::Sync, range)
    }

    fn with_range(mut self, operation: DiskOperation, range: RangeInclusive<Duration>) -> Self {
        self.ranges[operation as usize] = Some(range);
        self
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        let empty_range = self.ranges.iter().flatten().find(|range| range.is_empty());
        empty_range.map_or(Ok(()), |range| Err(format!("disk latency range {range:?} is empty")))
    }
}

/// The state of a disk that has a latency, or has had a fault.
#[derive(Default)]
pub(crate) struct Disk {
    pub(crate) latency: DiskLatency,
    /// The drawn latency that is less than a timer tick. It is added to the next operation.
    latency_remainder_ns: u64,
    stall_count: u32,
    full_count: u32,
    /// Of each active `disk_error` fault.
    error_probabilities: Vec<f64>,
    stall_waiters: WaiterList,
    /// Created by the first draw, and again after a branch.
    pub(super) rng: Option<Rng>,
}

impl Disk {
    pub(crate) fn can_block(&self) -> bool {
        self.stall_count > 0 || self.latency.ranges.iter().any(Option::is_some)
    }

    pub(crate) fn is_full(&self) -> bool {
        self.full_count > 0
    }

    pub(crate) fn is_impaired(&self) -> bool {
        self.can_block() || self.is_full() || !self.error_probabilities.is_empty()
    }

    pub(crate) fn poll_stall_end(&mut self, executor: &mut Executor, waker: &Waker) -> Poll<()> {
        if self.stall_count == 0 {
            return Poll::Ready(());
        }
        self.stall_waiters.register(executor, waker);
        Poll::Pending
    }

    pub(super) fn apply_fault(&mut self, executor: &mut Executor, kind: &FaultKind, is_end: bool) {
        let change = if is_end { -1 } else { 1 };
        match *kind {
            FaultKind::DiskStall => self.stall_count = self.stall_count.strict_add_signed(change),
            FaultKind::DiskFull => self.full_count = self.full_count.strict_add_signed(change),
            FaultKind::DiskError { probability } if is_end => {
                let index = self.error_probabilities.iter().position(|&other| other == probability);
                self.error_probabilities.remove(index.expect("the fault has started"));
            }
            FaultKind::DiskError { probability } => self.error_probabilities.push(probability),
            _ => unreachable!("{kind:?} is not a disk fault"),
        }
        if self.stall_count == 0 {
            self.stall_waiters.wake_all(executor);
        }
    }

    pub(super) fn collect_waits(&self, waits: &mut TaskWaits) {
        waits.add_waiters(&self.stall_waiters, || "the end of its disk's stall".into());
    }
}

impl Hosts {
    /// Decides whether an operation of `host`, whose disk is impaired, waits, fails or takes effect. Call it on the side heap.
    pub(crate) fn request_disk(
        &mut self,
        timeline: &mut Timeline,
        id: HostId,
        request: DiskRequest<'_>,
    ) -> DiskResponse {
        let host = &mut self.hosts[id.0 as usize];
        let (name, disk) = (&host.name, host.disk.as_mut().expect("the disk is impaired"));
        let rng = disk.rng.get_or_insert_with(|| Rng::from_name(self.seed, &format!("disk-operations/{name}")));
        let mut latency_ms = 0;
        if let Some(range) = disk.latency.ranges[request.operation as usize].clone().filter(|_| request.can_wait) {
            let latency_ns = disk.latency_remainder_ns + to_nanoseconds(rng.draw_duration(range));
            (latency_ms, disk.latency_remainder_ns) = (latency_ns / MILLISECOND_NS, latency_ns % MILLISECOND_NS);
        }
        let is_stalled = request.can_wait && disk.stall_count > 0;
        let create_error =
            |errno, effect| (DiskResponse::Error(i32::from(errno)), EventKind::DiskError { errno }, Some(effect));
        let (response, event, effect) = if is_stalled || latency_ms > 0 {
            (DiskResponse::Wait(latency_ms), EventKind::DiskWait { latency_ms }, is_stalled.then_some("was stalled"))
        } else if request.needs_space && disk.full_count > 0 {
            create_error(ENOSPC, "got ENOSPC")
        } else if disk.error_probabilities.iter().any(|&probability| rng.draw_bool(probability)) {
            create_error(EIO, "got EIO")
        } else {
            return DiskResponse::Ready;
        };
        let description = format!("{} of {}", request.operation, String::from_utf8_lossy(request.path));
        timeline.record_event(id, event, description.as_bytes());
        if let Some(effect) = effect {
            let time = format_virtual_time(timeline.clock.now_ns());
            add_note(&mut self.disk_notes, &format!("{name} {effect} in a {description} at "), &time);
        }
        response
    }

    pub(super) fn drop_unsynced_files(&mut self, timeline: &mut Timeline, executor: &Executor, host: HostId) {
        let Some(file_systems) = executor.hooks.file_systems else { return };
        let (name, now_ns) = (&self.hosts[host.0 as usize].name, timeline.clock.now_ns());
        // With the time as the key, the removal of another power loss does not change this one.
        let seed = Rng::from_name(self.seed, &format!("disk/{name}")).derive_stream(now_ns).next_u64();
        file_systems.lose_power(host, seed, &mut |path| {
            timeline.record_event(host, EventKind::FileLoss {}, path.as_bytes());
            let prefix = format!("{name} lost unsynced changes of {path} in a power loss at ");
            add_note(&mut self.disk_notes, &prefix, &format!("{:.3?}", Duration::from_nanos(now_ns)));
        });
    }
}

/// Replaces the earlier note with `prefix`.
fn add_note(notes: &mut Vec<String>, prefix: &str, time: &str) {
    notes.retain(|note| !note.starts_with(prefix));
    notes.truncate(MAX_NOTE_COUNT - 1);
    notes.insert(0, format!("{prefix}{time}"));
}
