//! The JSON trace event format, which Perfetto opens. A host is a process, a task is a thread, and a packet is a flow.
//!
//! Events take no virtual time, and a flow needs a slice at each end. So each entry is a slice of one nanosecond, and
//! the entries of one instant follow each other.

use super::EntryWriter;
use relaysim_format::{EventKind, HostId, TaskId, TraceNames};
use relaysim_report::{EventEntry, TraceEntry};
use rustc_hash::FxHashMap;
use serde_json::{Value, json};
use std::io::{self, Write};

/// The process of the entries that have no host. Hosts follow it.
const SIMULATOR_PROCESS_ID: usize = 1;

pub(super) struct PerfettoWriter<'a> {
    output: &'a mut dyn Write,
    names: &'a TraceNames,
    process_ids: FxHashMap<&'a str, usize>,
    /// The process and thread of each task that has been polled. Other entries are on their process's main thread.
    task_tracks: FxHashMap<TaskId, (usize, usize)>,
    active_faults: rustc_hash::FxHashSet<(HostId, u32)>,
    next_free_time_ns: u64,
}

impl<'a> PerfettoWriter<'a> {
    pub(super) fn new(output: &'a mut dyn Write, names: &'a TraceNames) -> io::Result<Self> {
        let create_process = |id, name| json!({"ph": "M", "name": "process_name", "pid": id, "args": {"name": name}});
        write!(output, "[\n{}", create_process(SIMULATOR_PROCESS_ID, "simulator"))?;
        let hosts = names.hosts.iter().map(String::as_str).zip(SIMULATOR_PROCESS_ID + 1..);
        hosts.clone().try_for_each(|(name, id)| write!(output, ",\n{}", create_process(id, name)))?;
        let (task_tracks, active_faults) = Default::default();
        Ok(Self { output, names, process_ids: hosts.collect(), task_tracks, active_faults, next_free_time_ns: 0 })
    }

    fn write_object(&mut self, object: &Value) -> io::Result<()> {
        write!(self.output, ",\n{object}")
    }

    /// Writes the name of a task's thread at its first poll, and the start or end of a fault's span.
    fn write_track_event(&mut self, entry: &EventEntry, process_id: usize, time_us: f64) -> io::Result<()> {
        let host = entry.event.host;
        let (phase, fault_index) = match entry.event.kind {
            EventKind::Poll { task, site, .. } if !self.task_tracks.contains_key(&task) => {
                let thread_id = SIMULATOR_PROCESS_ID + self.process_ids.len() + self.task_tracks.len() + 1;
                self.task_tracks.insert(task, (process_id, thread_id));
                let name = format!("task {task} {}", self.names.sites.get(site.0 as usize).map_or("", String::as_str));
                return self.write_object(
                    &json!({"ph": "M", "name": "thread_name", "pid": process_id, "tid": thread_id, "args": {"name": name}}),
                );
            }
            EventKind::FaultStart { fault_index } if self.active_faults.insert((host, fault_index)) => {
                ("b", fault_index)
            }
            EventKind::FaultEnd { fault_index } if self.active_faults.remove(&(host, fault_index)) => {
                ("e", fault_index)
            }
            _ => return Ok(()),
        };
        self.write_object(&json!({
            "ph": phase, "cat": "fault", "name": entry.text, "id2": {"local": format!("{fault_index:#x}")},
            "pid": process_id, "tid": process_id, "ts": time_us,
        }))
    }
}

impl EntryWriter for PerfettoWriter<'_> {
    fn write_entry(&mut self, entry: &TraceEntry, _payload: &[u8]) -> io::Result<()> {
        let time_ns = entry.get_time_ns().max(self.next_free_time_ns);
        // The gap keeps slices apart when the importer rounds their floating-point times.
        self.next_free_time_ns = time_ns + 3;
        let time_us = time_ns as f64 / 1000.0;
        let process_id = self.process_ids.get(entry.get_host_name(self.names)).copied().unwrap_or(SIMULATOR_PROCESS_ID);
        let mut slice = json!({
            "ph": "X", "cat": "relaysim", "name": entry.get_type_name(), "ts": time_us, "dur": 0.001,
            "pid": process_id, "tid": process_id, "args": entry.to_json(self.names),
        });
        if let TraceEntry::Event(entry) = entry {
            self.write_track_event(entry, process_id, time_us)?;
            if let Some((process_id, thread_id)) =
                entry.event.kind.get_task().and_then(|task| self.task_tracks.get(&task))
            {
                (slice["pid"], slice["tid"]) = (json!(process_id), json!(thread_id));
            }
            let flow = match entry.event.kind {
                EventKind::Send { .. } => Some(("flow_out", entry.index)),
                kind => kind.get_send_index().map(|send_index| ("flow_in", send_index)),
            };
            if let Some((direction, send_index)) = flow {
                (slice[direction], slice["bind_id"]) = (json!(true), json!(format!("{send_index:#x}")));
            }
            if let EventKind::Drop { reason, .. } = entry.event.kind {
                slice["name"] = json!(format!("drop: {reason}"));
            }
        }
        self.write_object(&slice)
    }

    fn finish_output(&mut self) -> io::Result<()> {
        writeln!(self.output, "\n]")
    }
}
