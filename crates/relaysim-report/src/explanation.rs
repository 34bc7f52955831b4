//! The causal path to a failure, with the faults, drops and log lines around it.
//!
//! The path is divided into steps: a poll, and the path's events up to the next poll. Periodic traffic repeats the same
//! steps thousands of times, so only the latest occurrence of each is shown.

use crate::causal_path::CausalPath;
use crate::{EventEntry, PacketHeader, TraceEntry, get_host_name};
use relaysim_format::protocol::LogLine;
use relaysim_format::{DropReason, EventKind, HostId, RunResult, RunSummary, TaskId, TraceEvent, TraceNames};
use relaysim_runner::{escape_control_characters, format_count, format_virtual_time};
use serde::Serialize;
use serde_json::{Value, json};
use std::collections::{BTreeMap, HashMap, HashSet};

/// The number of steps before the failure that are shown even if they repeat.
const FINAL_STEP_COUNT: usize = 6;
const MAX_STEP_COUNT: usize = 48;
const MAX_DROPS_PER_TASK: usize = 3;
const MAX_LOG_LINES_PER_TASK: usize = 8;

/// Why a run failed, in terms of its events.
#[derive(Clone, Debug)]
pub struct Explanation {
    /// The rows in trace order.
    pub rows: Vec<ExplanationRow>,
    /// The hosts of the path, by their distance from the failure.
    pub hosts: Vec<HostId>,
    /// All drops between adjacent hosts of the path since `start_time_ns`.
    pub drop_totals: Vec<DropTotal>,
    /// Virtual time of the oldest event that was examined.
    pub start_time_ns: u64,
    /// Whether the path reaches an event without a cause. Otherwise it continues before `start_time_ns`.
    pub is_complete: bool,
}

/// An event of the path, or its context.
#[derive(Clone, Debug)]
pub struct ExplanationRow {
    /// The event or log line.
    pub entry: TraceEntry,
    /// False for context: faults and restarts of the path's hosts, and spawns, drops and log lines of its tasks.
    pub is_on_path: bool,
    /// The number of steps of the path that are omitted before this row.
    pub omitted_step_count: u64,
}

/// The packets that one host sent to another and that were dropped for one reason.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the type's description covers its fields")]
pub struct DropTotal {
    pub source_host: String,
    pub destination_host: String,
    pub reason: DropReason,
    pub packet_count: u64,
    pub first_time_ns: u64,
    pub last_time_ns: u64,
}

impl Explanation {
    /// Explains a run from a suffix of its trace. `events` has their indices, latest first; `log` is in trace order.
    pub fn new(summary: &RunSummary, events: impl Iterator<Item = (u64, TraceEvent)>, log: &[LogLine]) -> Self {
        let task = match &summary.result {
            RunResult::Failed(failure) => failure.task.as_ref().or(failure.waiting_tasks.first()),
            _ => None,
        };
        let mut path = CausalPath::new(task.map(|task| task.id));
        let mut collector = Collector { unvisited_log: log, ..Collector::default() };
        let host_index = task.and_then(|task| summary.names.hosts.iter().position(|name| *name == task.host));
        collector.hosts.extend(host_index.map(|index| HostId(index as u32)));
        let mut start_time_ns = summary.end_time_ns;
        for (index, event) in events {
            start_time_ns = event.time_ns;
            if path.visit_event(index, &event) {
                collector.add_path_event(index, event);
            }
            collector.add_context(index, event);
        }
        collector.finish_step();
        collector.add_lifecycle_events(summary);
        Self {
            drop_totals: collector.list_drop_totals(&summary.names),
            rows: collector.rows.into_values().collect(),
            hosts: collector.hosts,
            start_time_ns,
            is_complete: path.is_complete(),
        }
    }

    /// Returns the terminal format.
    pub fn format_text(&self, names: &TraceNames) -> String {
        let start_time = format_virtual_time(self.start_time_ns);
        let mut lines = vec!["Path to the failure (*), with the faults, drops and log lines on it:".to_owned()];
        if !self.is_complete {
            lines.push(format!("  ... the path begins before {start_time}; --last DURATION examines more"));
        }
        for row in &self.rows {
            if row.omitted_step_count > 0 {
                lines.push(format!("  ... steps omitted: {}", format_count(row.omitted_step_count)));
            }
            lines.push(format!("{} {}", if row.is_on_path { '*' } else { ' ' }, row.entry.format_line(names)));
        }
        if !self.drop_totals.is_empty() {
            lines.push(format!("\nAll drops on the links of the path since {start_time}:"));
        }
        for total @ DropTotal { source_host, destination_host, reason, .. } in &self.drop_totals {
            let [first_time, last_time] = [total.first_time_ns, total.last_time_ns].map(format_virtual_time);
            let count = format_count(total.packet_count);
            lines.push(format!("  {source_host} > {destination_host}: {count} {reason}, {first_time} to {last_time}"));
        }
        escape_control_characters(&lines.join("\n"))
    }

    /// Returns the JSON format.
    pub fn to_json(&self, names: &TraceNames) -> Value {
        let convert_row = |row: &ExplanationRow| {
            let mut object = json!(row.entry.to_json(names));
            object["is_on_path"] = json!(row.is_on_path);
            object["omitted_step_count"] = json!(row.omitted_step_count);
            object
        };
        json!({
            "rows": self.rows.iter().map(convert_row).collect::<Value>(),
            "hosts": self.hosts.iter().map(|&host| get_host_name(names, host)).collect::<Value>(),
            "drop_totals": self.drop_totals,
            "start_time_ns": self.start_time_ns,
            "is_complete": self.is_complete,
        })
    }
}

#[derive(Default)]
struct TaskContext {
    drop_count: usize,
    log_line_count: usize,
}

/// Selects rows during one backward scan.
#[derive(Default)]
struct Collector<'a> {
    /// Keyed by the number of earlier events, then by the index of a log line or `usize::MAX` for an event.
    rows: BTreeMap<(u64, usize), ExplanationRow>,
    hosts: Vec<HostId>,
    /// The source and destination host of each packet that is shown on the path.
    links: HashSet<(HostId, HostId)>,
    /// The tasks of the steps shown so far. What they did after their last step cannot have caused the failure.
    tasks: HashMap<TaskId, TaskContext>,
    /// The events of the incomplete step, latest first.
    step: Vec<EventEntry>,
    step_signatures: HashSet<Vec<(&'static str, HostId, Option<TaskId>)>>,
    shown_step_count: usize,
    oldest_shown_index: u64,
    /// Drops whose `Send` has not been visited, by its index.
    unmatched_drops: HashMap<u64, EventEntry>,
    /// Drops whose `Send` has been visited but not the poll before it, each with the sending host.
    unattributed_drops: Vec<(HostId, EventEntry)>,
    /// The count, first time and last time by source host, destination host and reason.
    drop_totals: HashMap<(HostId, HostId, DropReason), (u64, u64, u64)>,
    unvisited_log: &'a [LogLine],
}

impl Collector<'_> {
    fn insert_event(&mut self, entry: EventEntry, is_on_path: bool) -> &mut ExplanationRow {
        let slot = self.rows.entry((entry.index, usize::MAX));
        slot.or_insert(ExplanationRow { entry: TraceEntry::Event(entry), is_on_path, omitted_step_count: 0 })
    }

    fn add_path_event(&mut self, index: u64, event: TraceEvent) {
        let entry = EventEntry::new(index, event);
        if let Some(successor) = self.step.last_mut() {
            successor.packet = successor.packet.or(entry.packet);
            if successor.event.host == HostId::NONE {
                successor.event.host = event.host;
            }
        }
        self.step.push(entry);
        if get_polled_task(&event).is_some() {
            self.finish_step();
        }
    }

    fn finish_step(&mut self) {
        let step = std::mem::take(&mut self.step);
        let Some(oldest_index) = step.last().map(|entry| entry.index) else { return };
        let signature =
            step.iter().map(|EventEntry { event, .. }| (event.kind.into(), event.host, get_polled_task(event)));
        let is_new = self.shown_step_count < MAX_STEP_COUNT && self.step_signatures.insert(signature.collect());
        if !is_new && self.shown_step_count >= FINAL_STEP_COUNT {
            self.rows.entry((self.oldest_shown_index, usize::MAX)).and_modify(|row| row.omitted_step_count += 1);
            return;
        }
        self.shown_step_count += 1;
        self.oldest_shown_index = oldest_index;
        for entry in step {
            let host = entry.event.host;
            if host != HostId::NONE && !self.hosts.contains(&host) {
                self.hosts.push(host);
            }
            match entry.event.kind {
                EventKind::Poll { task, .. } => _ = self.tasks.entry(task).or_default(),
                EventKind::Delivery { source_host, .. } => {
                    self.links.insert((source_host, host));
                    self.hosts.extend((!self.hosts.contains(&source_host)).then_some(source_host));
                }
                _ => {}
            }
            self.insert_event(entry, true);
        }
    }

    fn add_context(&mut self, index: u64, event: TraceEvent) {
        match event.kind {
            EventKind::Drop { reason, send_index, source_host } => {
                let total = self.drop_totals.entry((source_host, event.host, reason)).or_insert((0, 0, event.time_ns));
                *total = (total.0 + 1, event.time_ns, total.2);
                self.unmatched_drops.insert(send_index, EventEntry::new(index, event));
            }
            EventKind::Send { .. } => {
                if let Some(drop) = self.unmatched_drops.remove(&index) {
                    let packet = PacketHeader::from_event(&event);
                    self.unattributed_drops.push((event.host, EventEntry { packet, ..drop }));
                }
            }
            EventKind::Spawn { task, .. } if self.tasks.contains_key(&task) => {
                self.insert_event(EventEntry::new(index, event), false);
            }
            EventKind::Poll { task, .. } => self.add_poll_effects(index, &event, task),
            _ => {}
        }
    }

    /// Adds the log lines and the dropped packets of a poll, if `task` is on the path.
    fn add_poll_effects(&mut self, index: u64, poll: &TraceEvent, task: TaskId) {
        while let Some((line, older_lines)) = self.unvisited_log.split_last()
            && line.event_count > index
        {
            self.unvisited_log = older_lines;
            if let Some(context) = self.tasks.get_mut(&task)
                && line.time_ns == poll.time_ns
                && context.log_line_count < MAX_LOG_LINES_PER_TASK
            {
                context.log_line_count += 1;
                let entry = TraceEntry::Log(line.clone());
                let row = ExplanationRow { entry, is_on_path: false, omitted_step_count: 0 };
                self.rows.insert((line.event_count, older_lines.len()), row);
            }
        }
        for (source_host, drop) in std::mem::take(&mut self.unattributed_drops) {
            if let Some(context) = self.tasks.get_mut(&task)
                && source_host == poll.host
                && drop.packet.is_some_and(|packet| packet.send_time_ns == poll.time_ns)
                && context.drop_count < MAX_DROPS_PER_TASK
            {
                context.drop_count += 1;
                self.insert_event(drop, false);
            }
        }
    }

    /// Adds the faults and restarts of the path's hosts over the whole run.
    fn add_lifecycle_events(&mut self, summary: &RunSummary) {
        for &(index, record) in &summary.trace.lifecycle_records {
            let Some(event) = record.decode().filter(|event| self.hosts.contains(&event.host)) else { continue };
            let fault = match event.kind {
                EventKind::ProcessStart { incarnation: 1 } => continue,
                EventKind::FaultStart { fault_index } | EventKind::FaultEnd { fault_index } => {
                    summary.schedule.faults.get(fault_index as usize)
                }
                _ => None,
            };
            let text = fault.map(|scheduled| scheduled.fault.to_string()).unwrap_or_default();
            let entry = EventEntry { text, ..EventEntry::new(index, event) };
            // A row of the path lacks the text.
            let row = self.insert_event(entry.clone(), false);
            row.entry = TraceEntry::Event(entry);
        }
    }

    fn list_drop_totals(&self, names: &TraceNames) -> Vec<DropTotal> {
        let mut totals: Vec<_> = self.drop_totals.iter().map(|(key, total)| (*key, *total)).collect();
        totals.retain(|&((source, destination, _), _)| {
            self.links.contains(&(source, destination)) || self.links.contains(&(destination, source))
        });
        totals.sort_by_key(|&((source, destination, reason), _)| (source, destination, reason as u8));
        let create_total = |((source, destination, reason), (packet_count, first_time_ns, last_time_ns))| DropTotal {
            source_host: get_host_name(names, source).to_owned(),
            destination_host: get_host_name(names, destination).to_owned(),
            reason,
            packet_count,
            first_time_ns,
            last_time_ns,
        };
        totals.into_iter().map(create_total).collect()
    }
}

fn get_polled_task(event: &TraceEvent) -> Option<TaskId> {
    if let EventKind::Poll { task, .. } = event.kind { Some(task) } else { None }
}
