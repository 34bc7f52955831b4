//! The causal path to a failure, with the faults, drops and log lines around it.

mod causal_path;
mod causality;
mod collector;
mod drop_totals;

pub use causality::{BranchPoint, Causality, DecisiveWindow};

use crate::{EventEntry, TraceEntry, get_host_name};
use causal_path::CausalPath;
use collector::Collector;
use relaysim_format::protocol::LogLine;
use relaysim_format::{DropReason, HostId, RunSummary, TraceEvent, TraceNames};
use relaysim_runner::{escape_control_characters, format_count, format_virtual_time};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// Context covers the duration of the path, and at least this time before the failure.
const MIN_CONTEXT_NS: u64 = 5_000_000_000;

/// Why a run failed, in terms of its events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Explanation {
    /// The rows in trace order.
    pub rows: Vec<ExplanationRow>,
    /// The hosts of the path, by their distance from the failure, and then the hosts of shown drops.
    pub hosts: Vec<HostId>,
    /// All drops between adjacent hosts of the path since `start_time_ns`.
    pub drop_totals: Vec<DropTotal>,
    /// Virtual time of the oldest event that was examined.
    pub start_time_ns: u64,
    /// Whether the path reaches an event without a cause. Otherwise it continues before its first row.
    pub is_complete: bool,
    /// Whether the run failed.
    pub has_failure: bool,
    /// The result of branching the run, if that was requested.
    pub causality: Option<Causality>,
}

/// An event of the path, or its context.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExplanationRow {
    /// The event or log line.
    pub entry: TraceEntry,
    /// False for context: faults, restarts and the last preemptions of the path's hosts, and spawns, drops and log lines of its tasks.
    pub is_on_path: bool,
    /// The number of steps of the path that are omitted before this row.
    pub omitted_step_count: u64,
}

/// The packets that one host sent to another and that were dropped for one reason.
#[derive(Clone, Debug, Serialize, Deserialize)]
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
    /// The usual value of `max_step_count`, which fills about one screen.
    pub const DEFAULT_STEP_COUNT: usize = 16;

    /// Explains a run from a suffix of its trace, showing at most `max_step_count` polls of the path.
    /// `events` has their indices, latest first; `log` is in trace order.
    pub fn new(
        summary: &RunSummary,
        events: impl Iterator<Item = (u64, TraceEvent)>,
        log: &[LogLine],
        max_step_count: usize,
    ) -> Self {
        let task = summary.get_failure().and_then(|failure| failure.task.as_ref().or(failure.waiting_tasks.first()));
        let subject = summary.get_failure().and_then(|failure| failure.check_subject);
        let mut path = CausalPath::new(subject, task.map(|task| task.id));
        let mut collector = Collector::new(log);
        let host_index = task.and_then(|task| summary.names.hosts.iter().position(|name| *name == task.host));
        collector.hosts.extend(host_index.map(|index| HostId(index as u32)).or(subject.map(|subject| subject.host)));
        let mut start_time_ns = summary.end_time_ns;
        for (index, event) in events {
            let follows_path = !path.is_complete() && collector.shown_step_count < max_step_count;
            if !follows_path && event.time_ns < summary.end_time_ns.saturating_sub(MIN_CONTEXT_NS) {
                break;
            }
            start_time_ns = event.time_ns;
            if follows_path && path.visit_event(index, &event) {
                collector.add_path_event(index, event);
            }
            collector.add_context(index, event);
        }
        collector.finish_step();
        collector.add_drop_hosts();
        collector.add_lifecycle_events(summary);
        Self {
            drop_totals: collector.list_drop_totals(&summary.names),
            rows: collector.rows.into_values().collect(),
            hosts: collector.hosts,
            start_time_ns,
            is_complete: path.is_complete() || summary.counters.poll_count == 0,
            has_failure: summary.get_failure().is_some(),
            causality: None,
        }
    }

    /// Adds a row of context at its position in the trace, or replaces the row of the same event.
    pub fn insert_event(&mut self, entry: EventEntry) {
        let position = self.rows.partition_point(|row| match &row.entry {
            TraceEntry::Event(other) => other.index < entry.index,
            TraceEntry::Log(line) => line.event_count <= entry.index,
        });
        let entry = TraceEntry::Event(entry);
        match self.rows.get_mut(position).filter(|row| row.entry.get_index() == entry.get_index()) {
            Some(row) => row.entry = entry,
            None => self.rows.insert(position, ExplanationRow { entry, is_on_path: false, omitted_step_count: 0 }),
        }
    }

    /// Returns the terminal format.
    pub fn format_text(&self, names: &TraceNames) -> String {
        let start_time = format_virtual_time(self.start_time_ns);
        let target = if self.has_failure { "failure" } else { "end" };
        let mut lines = vec![format!("Path to the {target} (*), with the faults, drops and log lines on it:")];
        if !self.is_complete {
            lines.push("  ... the path begins earlier; --steps N and --last DURATION show more of it".to_owned());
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
        lines.extend(self.causality.iter().map(|causality| causality.format_text(names)));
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
        let mut object = json!({
            "rows": self.rows.iter().map(convert_row).collect::<Value>(),
            "hosts": self.hosts.iter().map(|&host| get_host_name(names, host)).collect::<Value>(),
            "drop_totals": self.drop_totals,
            "start_time_ns": self.start_time_ns,
            "is_complete": self.is_complete,
        });
        self.causality.iter().for_each(|causality| causality.add_json_fields(&mut object, names));
        object
    }
}
