//! Selects the rows of an explanation during one backward scan.
//!
//! The path is divided into steps: a poll, and the path's events up to the next poll. Periodic traffic repeats the same
//! steps thousands of times, so repetitions are omitted.

use super::drop_totals::DropCounter;
use super::{DropTotal, ExplanationRow};
use crate::{EventEntry, PacketHeader, TraceEntry, get_host_name};
use relaysim_format::protocol::LogLine;
use relaysim_format::{EventKind, HostId, RunSummary, TaskId, TraceEvent, TraceNames};
use std::collections::{BTreeMap, HashMap, HashSet};

/// The number of consecutive repeated steps that are shown.
const MAX_REPEAT_COUNT: usize = 2;
/// Kernels can exchange any number of TCP segments without a poll.
const MAX_STEP_LENGTH: usize = 8;
const MAX_DROPS_PER_TASK: usize = 3;
const MAX_LOG_LINES_PER_TASK: usize = 8;
const MAX_PREEMPTIONS_PER_HOST: usize = 3;
const MAX_BATCHED_DELIVERY_COUNT: usize = 4;

#[derive(Default)]
struct TaskContext {
    drop_count: usize,
    log_line_count: usize,
}

#[derive(Default)]
pub(super) struct Collector<'a> {
    /// Keyed by the number of earlier events, then by the index of a log line or `usize::MAX` for an event.
    pub rows: BTreeMap<(u64, usize), ExplanationRow>,
    pub hosts: Vec<HostId>,
    /// The source and destination host of each packet that is shown on the path, or that the failing host lost later.
    links: HashSet<(HostId, HostId)>,
    /// The tasks of the steps shown so far. What they did after their last step cannot have caused the failure.
    tasks: HashMap<TaskId, TaskContext>,
    /// The events of the incomplete step, latest first.
    step: Vec<EventEntry>,
    step_signatures: HashSet<Vec<(&'static str, HostId, Option<TaskId>)>>,
    pub shown_step_count: usize,
    repeat_count: usize,
    oldest_shown_index: u64,
    /// The deliveries of the oldest visited instant that has any, latest first.
    instant_deliveries: Vec<(u64, TraceEvent)>,
    /// The drops of the incomplete step's packets, and the other deliveries that the poll after it can have handled.
    step_context: Vec<EventEntry>,
    /// The index of each shown delivery whose `Send` has not been visited, by the index of that `Send`.
    unmatched_deliveries: HashMap<u64, u64>,
    /// Drops whose `Send` has not been visited, by its index.
    unmatched_drops: HashMap<u64, EventEntry>,
    /// Drops whose `Send` has been visited but not the poll before it, each with the sending host.
    unattributed_drops: Vec<(HostId, EventEntry)>,
    drop_counter: DropCounter,
    unvisited_log: &'a [LogLine],
    /// The indices of the last drops of packets to the failing host, after the path's last delivery.
    inbound_drops: Vec<u64>,
    /// The hosts that received a packet from the failing host after the path's last delivery.
    contacted_hosts: HashSet<HostId>,
    has_path_delivery: bool,
    /// The number of shown preemptions of each host, by whether their tasks are on the path.
    preemption_counts: HashMap<(HostId, bool), usize>,
}

impl<'a> Collector<'a> {
    pub(super) fn new(log: &'a [LogLine]) -> Self {
        Self { unvisited_log: log, ..Self::default() }
    }

    fn insert_event(&mut self, entry: EventEntry, is_on_path: bool) -> &mut ExplanationRow {
        let slot = self.rows.entry((entry.index, usize::MAX));
        slot.or_insert(ExplanationRow { entry: TraceEntry::Event(entry), is_on_path, omitted_step_count: 0 })
    }

    pub(super) fn add_path_event(&mut self, index: u64, event: TraceEvent) {
        let entry = EventEntry::new(index, event);
        if let Some(successor) = self.step.last_mut() {
            successor.packet = successor.packet.or(entry.packet);
            if successor.event.host == HostId::NONE {
                successor.event.host = event.host;
            }
        }
        if matches!(event.kind, EventKind::Delivery { .. }) {
            self.has_path_delivery = true;
            let batch = self.instant_deliveries.iter().rev();
            let batch = batch.filter(|(_, other)| (other.host, other.time_ns) == (event.host, event.time_ns));
            let batch = batch.take(MAX_BATCHED_DELIVERY_COUNT).map(|&(index, other)| EventEntry::new(index, other));
            self.step_context.extend(batch);
        }
        if let Some(drop) = self.unmatched_drops.remove(&index) {
            self.step_context.push(EventEntry { packet: entry.packet, ..drop });
        }
        self.step.push(entry);
        let is_full = self.step.len() >= MAX_STEP_LENGTH && matches!(event.kind, EventKind::Send { .. });
        if is_full || get_polled_task(&event).is_some() {
            self.finish_step();
        }
    }

    pub(super) fn finish_step(&mut self) {
        let (step, context) = (std::mem::take(&mut self.step), std::mem::take(&mut self.step_context));
        let Some(oldest_index) = step.last().map(|entry| entry.index) else { return };
        let signature =
            step.iter().map(|EventEntry { event, .. }| (event.kind.into(), event.host, get_polled_task(event)));
        self.repeat_count = if self.step_signatures.insert(signature.collect()) { 0 } else { self.repeat_count + 1 };
        if self.repeat_count > MAX_REPEAT_COUNT {
            self.rows.entry((self.oldest_shown_index, usize::MAX)).and_modify(|row| row.omitted_step_count += 1);
            return;
        }
        self.shown_step_count += 1;
        self.oldest_shown_index = oldest_index;
        for entry in context {
            self.unmatched_deliveries
                .extend(entry.event.kind.get_send_index().map(|send_index| (send_index, entry.index)));
            self.insert_event(entry, false);
        }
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

    /// After the path's last delivery the failing task waited for a packet, which is on no path because it never arrived.
    fn add_missing_traffic(&mut self, index: u64, event: &TraceEvent) {
        let Some(&failing_host) = self.hosts.first().filter(|_| !self.has_path_delivery) else { return };
        match event.kind {
            EventKind::Drop { source_host, .. } if [source_host, event.host].contains(&failing_host) => {
                self.links.insert((source_host, event.host));
                if event.host == failing_host && self.inbound_drops.len() < MAX_DROPS_PER_TASK {
                    self.inbound_drops.push(index);
                }
            }
            EventKind::Delivery { source_host, .. } if source_host == failing_host => {
                self.contacted_hosts.insert(event.host);
            }
            _ => {}
        }
    }

    pub(super) fn add_context(&mut self, index: u64, event: TraceEvent) {
        self.add_missing_traffic(index, &event);
        self.drop_counter.visit_event(index, &event);
        match event.kind {
            EventKind::Drop { send_index, .. } => {
                self.unmatched_drops.insert(send_index, EventEntry::new(index, event));
            }
            EventKind::Delivery { .. } => {
                if self.instant_deliveries.last().is_some_and(|(_, later)| later.time_ns != event.time_ns) {
                    self.instant_deliveries.clear();
                }
                self.instant_deliveries.push((index, event));
            }
            EventKind::Send { .. } => self.add_packet_fields(index, &event),
            EventKind::Spawn { task, .. } if self.tasks.contains_key(&task) => {
                self.insert_event(EventEntry::new(index, event), false);
            }
            // The thread that loses a race need not be on the path.
            EventKind::Preemption { task, .. } if self.hosts.contains(&event.host) => {
                let count = self.preemption_counts.entry((event.host, self.tasks.contains_key(&task))).or_default();
                *count += 1;
                if *count <= MAX_PREEMPTIONS_PER_HOST {
                    self.insert_event(EventEntry::new(index, event), false);
                }
            }
            EventKind::Poll { task, .. } => self.add_poll_effects(index, &event, task),
            _ => {}
        }
    }

    /// Completes the visited drops and deliveries of the packet that `send` describes.
    fn add_packet_fields(&mut self, index: u64, send: &TraceEvent) {
        let packet = PacketHeader::from_event(send);
        if let Some(drop) = self.unmatched_drops.remove(&index) {
            let drop = EventEntry { packet, ..drop };
            if self.inbound_drops.contains(&drop.index) {
                self.insert_event(drop.clone(), false);
            }
            self.unattributed_drops.push((send.host, drop));
        }
        for delivery in &mut self.step_context {
            if delivery.event.kind.get_send_index() == Some(index) {
                delivery.packet = packet;
            }
        }
        if let Some(delivery_index) = self.unmatched_deliveries.remove(&index)
            && let Some(row) = self.rows.get_mut(&(delivery_index, usize::MAX))
            && let TraceEntry::Event(delivery) = &mut row.entry
        {
            delivery.packet = packet;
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

    /// Adds both hosts of the shown drops, because their faults can explain those drops.
    pub(super) fn add_drop_hosts(&mut self) {
        for row in self.rows.values() {
            let TraceEntry::Event(EventEntry { event, .. }) = &row.entry else { continue };
            let source_host =
                if let EventKind::Drop { source_host, .. } = event.kind { source_host } else { HostId::NONE };
            for host in [event.host, source_host] {
                if host != HostId::NONE && !self.hosts.contains(&host) {
                    self.hosts.push(host);
                }
            }
        }
    }

    /// Adds the faults and restarts of the path's hosts over the whole run.
    pub(super) fn add_lifecycle_events(&mut self, summary: &RunSummary) {
        let records = &summary.trace.lifecycle_records;
        let first_retained_ns = records.first().map_or(0, |(_, record)| record.get_time_ns());
        let mut intervals = summary.list_fault_intervals();
        // The start of an earlier fault would appear without its end.
        intervals.retain(|interval| {
            interval.start_ns <= first_retained_ns && interval.end_ns.is_none_or(|end_ns| end_ns > first_retained_ns)
        });
        let earlier_records = summary.trace.earlier_fault_starts.iter().filter(|(_, record)| {
            let kind = record.decode().map(|event| event.kind);
            intervals
                .iter()
                .any(|interval| kind == Some(EventKind::FaultStart { fault_index: interval.fault_index as u32 }))
        });
        for &(index, record) in earlier_records.chain(records) {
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

    pub(super) fn list_drop_totals(&self, names: &TraceNames) -> Vec<DropTotal> {
        let mut totals = Vec::from_iter(self.drop_counter.compute_totals());
        totals.retain(|&((source, destination, _), _)| {
            self.links.contains(&(source, destination)) || self.links.contains(&(destination, source))
                // The request can have been lost behind its first hop.
                || !self.has_path_delivery && [source, destination].iter().any(|host| self.contacted_hosts.contains(host))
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
