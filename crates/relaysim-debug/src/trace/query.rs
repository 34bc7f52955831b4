//! Which entries a trace contains. The run streams a superset, because a delivery needs the fields of its `Send`.

use super::TraceFormat;
use regex::Regex;
use relaysim_format::protocol::LogLine;
use relaysim_format::{
    Capture, EventFilter, EventKind, EventWindow, FaultKind, HostId, RunSummary, TraceEvent, TraceNames,
};
use relaysim_report::{TraceEntry, get_host_name};
use std::ops::Range;

/// How long a packet is assumed to be in flight unless a fault holds it. A slower packet appears without its fields.
const MAX_TRANSIT_NS: u64 = 5_000_000_000;

const PACKET_TRACE_TYPES: &[&str] =
    &["send", "delivery", "drop", "stale_delivery", "corruption", "nat_mapping", "fault_start", "fault_end", "log"];

/// The selection and format of a trace.
#[derive(Clone, Debug)]
pub struct TraceQuery {
    /// The output format.
    pub format: TraceFormat,
    /// The virtual times of the entries.
    pub times_ns: Range<u64>,
    /// The hosts, tasks and packets. `omits_scheduling` is derived from the other fields.
    pub filter: EventFilter,
    /// The type names of the entries. If empty: all, or only packets, faults and logs beside a packet filter.
    pub types: Vec<String>,
    /// A pattern that log lines must contain.
    pub log_pattern: Option<Regex>,
    /// The number of payload bytes that a text or JSON entry shows. `None` omits the payload.
    pub max_payload_length: Option<usize>,
    /// Whether text and JSON have the names of events. `filter` may then select only hosts.
    pub includes_names: bool,
}

impl TraceQuery {
    pub(super) fn create_capture(&self, summary: &RunSummary, mut base: Capture) -> Capture {
        let host_names: Vec<_> =
            self.filter.hosts.iter().map(|&host| get_host_name(&summary.names, host).into()).collect();
        for directive in &mut base.log_filter.directives {
            directive.hosts = (!host_names.is_empty()).then(|| host_names.clone());
            directive.times_ns = self.times_ns.clone();
        }
        let start_ns = find_earliest_send_time(summary, self.times_ns.start);
        // The polls of a selected task identify its log lines.
        let omits_scheduling = !self.includes_names
            && self.filter.tasks.is_empty()
            && !["poll", "timer", "spawn", "preemption", "cpu_wait"].iter().any(|name| self.includes_type(name));
        Capture {
            events: Some(EventWindow {
                indices: 0..summary.counters.event_count,
                times_ns: start_ns..self.times_ns.end,
            }),
            filter: EventFilter { omits_scheduling, ..self.filter.clone() },
            // The payload of a TCP packet begins with its header, which the text format shows.
            payloads: self.max_payload_length.is_some()
                || matches!(self.format, TraceFormat::Pcapng | TraceFormat::Text),
            tls_secrets: self.format == TraceFormat::Pcapng,
            ..base
        }
    }

    fn includes_type(&self, name: &str) -> bool {
        let filters_packets = !self.filter.endpoints.is_empty() || !self.filter.payload.is_empty();
        if self.types.is_empty() {
            !(filters_packets || self.format == TraceFormat::Pcapng) || PACKET_TRACE_TYPES.contains(&name)
        } else {
            self.types.iter().any(|selected| selected == name)
        }
    }

    /// A host's entries are its own events, and the drops of the packets that it sent.
    pub(super) fn includes_event(&self, event: &TraceEvent) -> bool {
        let hosts = &self.filter.hosts;
        let matches_host = match event.kind {
            _ if hosts.is_empty() || hosts.contains(&event.host) => true,
            EventKind::Drop { source_host, .. } => hosts.contains(&source_host),
            // A timer of an older build has no host, and the run has selected it by its task.
            kind => matches!(kind, EventKind::Timer { .. }) && event.host == HostId::NONE,
        };
        matches_host && self.times_ns.contains(&event.time_ns) && self.includes_type(event.kind.into())
    }

    pub(super) fn includes_log_line(&self, line: &LogLine, names: &TraceNames, is_in_streamed_poll: bool) -> bool {
        let EventFilter { hosts, tasks, .. } = &self.filter;
        self.times_ns.contains(&line.time_ns)
            && self.includes_type(TraceEntry::LOG_TYPE)
            && (hosts.is_empty() || hosts.iter().any(|&host| get_host_name(names, host) == line.host))
            && (tasks.is_empty() || is_in_streamed_poll)
            && self.log_pattern.as_ref().is_none_or(|pattern| pattern.is_match(&line.text))
    }
}

/// Returns the earliest time at which a packet that is in flight at `time_ns` can have been sent.
fn find_earliest_send_time(summary: &RunSummary, time_ns: u64) -> u64 {
    let release_time_ns = time_ns.saturating_sub(MAX_TRANSIT_NS);
    let mut intervals = summary.list_fault_intervals().into_iter().filter(|interval| {
        let kind = &summary.schedule.faults[interval.fault_index].fault.kind;
        // These kinds only drop packets.
        !matches!(
            kind,
            FaultKind::Restart
                | FaultKind::PowerLoss
                | FaultKind::Loss { .. }
                | FaultKind::Isolate
                | FaultKind::Partition { .. }
        )
    });
    let oldest_active = intervals.find(|interval| interval.end_ns.is_none_or(|end_ns| end_ns >= release_time_ns));
    oldest_active.map_or(u64::MAX, |interval| interval.start_ns).min(release_time_ns).saturating_sub(MAX_TRANSIT_NS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use relaysim_format::protocol::CapturedEvent;
    use relaysim_format::{EventSelector, SiteId, TaskId};

    #[test]
    fn run_streams_the_events_of_a_task_whose_type_is_selected() {
        let task = TaskId(0);
        for kind in [
            EventKind::Timer { task },
            EventKind::Preemption { site: SiteId(0), task, line: 1, duration_ms: 0 },
            EventKind::CpuWait { wait_us: 1, task, busy_task: task },
        ] {
            let query = TraceQuery {
                format: TraceFormat::Text,
                times_ns: 0..1,
                filter: EventFilter::default(),
                types: vec![<&str>::from(kind).into()],
                log_pattern: None,
                max_payload_length: None,
                includes_names: false,
            };
            let capture = query.create_capture(&RunSummary::from_usage_error(String::new()), Capture::default());
            let record = TraceEvent { time_ns: 0, host: HostId(0), kind }.encode();
            let event = CapturedEvent { index: 0, record, attachment: &[] };
            assert!(EventSelector::new(capture.filter).select_event(&event), "{kind:?}");
        }
    }
}
