//! The monitors of a run, and the values that they have not received yet.
//!
//! Shard 0 runs the monitors. A value is due after a delay that no lookahead exceeds, so it reaches that shard in time.

use crate::timeline::Timeline;
use relaysim_model::{CheckSubject, EventKind, HostId, TaskId};
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::panic::Location;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

const DELAY_NS: u64 = 20_000_000;

/// Receives a serialized value, the name of its host and its time.
type MonitorFunction = Box<dyn FnMut(&[u8], &str, Duration) -> Result<(), String>>;
/// The tick and host of a value, and the index of its event in the shard of that host.
type ValueKey = (u64, HostId, u64);

pub(crate) struct MonitorEntry {
    pub(crate) name: String,
    pub(crate) location: &'static Location<'static>,
    /// `None` while it runs.
    pub(crate) check: Option<MonitorFunction>,
}

pub(crate) struct PendingValue {
    pub(crate) source: CheckSubject,
    pub(crate) monitor_index: u32,
    pub(crate) bytes: SmallVec<[u8; 32]>,
}

#[derive(Default)]
pub(crate) struct Monitors {
    pub(crate) entries: Vec<MonitorEntry>,
    pending_values: BTreeMap<ValueKey, PendingValue>,
    /// In a shard: the encoded values of the current round.
    exports: Option<Vec<u8>>,
    /// The tick of the first of them.
    first_export_tick: Option<u64>,
}

impl Monitors {
    pub(crate) fn get_delay(timeline: &Timeline) -> u64 {
        DELAY_NS / timeline.clock.resolution_ns
    }

    /// Returns the index of the monitor.
    pub(crate) fn add_monitor(&mut self, entry: MonitorEntry) -> u32 {
        self.entries.push(entry);
        self.entries.len() as u32 - 1
    }

    pub(super) fn enter_shard(&mut self) {
        self.exports = Some(Vec::new());
    }

    pub(crate) fn send_value(
        &mut self,
        timeline: &mut Timeline,
        (host, task): (HostId, Option<TaskId>),
        monitor_index: u32,
        bytes: &[u8],
    ) {
        let event = EventKind::MonitorSend { monitor_index, value_hash: xxh3_64(bytes) };
        let event_index = timeline.record_event(host, event, self.entries[monitor_index as usize].name.as_bytes());
        let key = (timeline.clock.get_current_tick(), host, event_index);
        let value = (key, timeline.clock.now_ns(), task.map(|task| task.0), monitor_index, bytes);
        let Some(exports) = &mut self.exports else { return self.insert_value(value) };
        *exports = postcard::to_extend(&value, std::mem::take(exports)).expect("a vector grows");
        self.first_export_tick.get_or_insert(key.0);
    }

    fn insert_value(&mut self, (key, time_ns, task, monitor_index, bytes): (ValueKey, u64, Option<u64>, u32, &[u8])) {
        let source = CheckSubject { host: key.1, task: task.map(TaskId), time_ns };
        self.pending_values.insert(key, PendingValue { source, monitor_index, bytes: bytes.into() });
    }

    /// Returns the encoded values of the current round, and the tick at which the first is due, or `u64::MAX`.
    pub(crate) fn get_exports(&self, timeline: &Timeline) -> (&[u8], u64) {
        let due_tick = self.first_export_tick.map_or(u64::MAX, |tick| tick + Self::get_delay(timeline));
        (self.exports.as_deref().unwrap_or_default(), due_tick)
    }

    pub(crate) fn clear_exports(&mut self) {
        self.exports.iter_mut().for_each(Vec::clear);
        self.first_export_tick = None;
    }

    /// Adds the values that [`Self::get_exports`] has returned in any shard.
    pub(crate) fn import_values(&mut self, mut exports: &[u8]) {
        while !exports.is_empty() {
            let (value, rest) = postcard::take_from_bytes(exports).expect("a shard encoded it");
            self.insert_value(value);
            exports = rest;
        }
    }

    /// Returns the tick at which the next value is due, or `u64::MAX`.
    #[inline]
    pub(crate) fn get_next_tick(&self, timeline: &Timeline) -> u64 {
        self.pending_values.first_key_value().map_or(u64::MAX, |(&(tick, ..), _)| tick + Self::get_delay(timeline))
    }

    /// Removes the next value if it is due by `tick`.
    pub(crate) fn pop_due_value(&mut self, timeline: &Timeline, tick: u64) -> Option<PendingValue> {
        (self.get_next_tick(timeline) <= tick).then(|| Some(self.pending_values.pop_first()?.1)).flatten()
    }
}
