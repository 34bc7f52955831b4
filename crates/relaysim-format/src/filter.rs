//! Selects the events that a run streams. Filtering inside the run keeps gigabytes of events out of the pipe.

use crate::{AddressId, Endpoint, EventKind, HostId, Protocol, SegmentHeader, TaskId, TraceRecord};
use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};

/// Conditions that an event must all meet. An empty list is no condition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventFilter {
    /// The event occurred on one of these hosts, or concerns any packet, because a `Send` does not name its receiver.
    pub hosts: Vec<HostId>,
    /// The event concerns one of these tasks, occurred during its poll, or concerns a packet that it sent.
    pub tasks: Vec<TaskId>,
    /// A packet has one of these addresses, each with an optional port, as its source or destination.
    pub endpoints: Vec<(AddressId, Option<u16>)>,
    /// A packet's payload contains these bytes.
    pub payload: Vec<u8>,
    /// Whether to omit `Poll`, `Timer`, `Spawn`, `Preemption` and `CpuWait` events.
    pub omits_scheduling: bool,
}

impl EventFilter {
    /// Whether the filter selects every event of every packet. Otherwise it needs the `Send` to decide on the later ones.
    pub fn selects_all_packets(&self) -> bool {
        self.tasks.is_empty() && self.endpoints.is_empty() && self.payload.is_empty()
    }
}

/// Applies an [`EventFilter`] to consecutive events. The default selects all of them.
#[derive(Debug, Default)]
pub struct EventSelector {
    filter: EventFilter,
    payload_finder: Option<memchr::memmem::Finder<'static>>,
    selected_hosts: FixedBitSet,
    /// The indices of the selected `Send` events. It stays empty if the filter selects every packet.
    selected_sends: FixedBitSet,
    /// The time and the host of the current poll, if its task is selected.
    selected_poll: Option<(u64, HostId)>,
}

impl EventSelector {
    /// Creates a selector that has seen no event.
    pub fn new(filter: EventFilter) -> Self {
        let mut selector = Self::default();
        selector.replace_filter(filter);
        selector
    }

    /// Applies `filter` to later events as if it had applied from the first, apart from the packets in flight.
    pub fn replace_filter(&mut self, filter: EventFilter) {
        let payload = &filter.payload;
        self.payload_finder = (!payload.is_empty()).then(|| memchr::memmem::Finder::new(payload).into_owned());
        self.selected_hosts = filter.hosts.iter().map(|host| host.0 as usize).collect();
        (self.selected_sends, self.selected_poll, self.filter) = (FixedBitSet::default(), None, filter);
    }

    /// Returns whether the filter selects the event.
    #[inline]
    pub fn select_event(&mut self, &CapturedEvent { index, record, attachment }: &CapturedEvent<'_>) -> bool {
        let Some(event) = record.decode() else { return true };
        let EventFilter { hosts, tasks, endpoints, omits_scheduling, .. } = &self.filter;
        let selects_all_packets = self.filter.selects_all_packets();
        if let Some(send_index) = event.kind.get_send_index() {
            return selects_all_packets || self.selected_sends.contains(send_index as usize);
        }
        let subject_task = event.kind.get_task();
        let is_subject_selected = subject_task.is_some_and(|task| tasks.contains(&task));
        let is_host_selected = |host: &HostId| self.selected_hosts.contains(host.0 as usize);
        let matches_host = hosts.is_empty() || is_host_selected(&event.host);
        if let EventKind::Poll { .. } = event.kind {
            self.selected_poll = is_subject_selected.then_some((event.time_ns, event.host));
        }
        let matches_task =
            tasks.is_empty() || is_subject_selected || self.selected_poll == Some((event.time_ns, event.host));
        let EventKind::Send { protocol, source, destination, .. } = event.kind else {
            return matches_host && matches_task && !(*omits_scheduling && subject_task.is_some());
        };
        if selects_all_packets {
            return true;
        }

        let matches_endpoint = |endpoint: Endpoint| {
            endpoints.contains(&(endpoint.address, None))
                || endpoints.contains(&(endpoint.address, Some(endpoint.port)))
        };
        let header_length = if protocol == Protocol::Tcp { SegmentHeader::LENGTH } else { 0 };
        let data = attachment.get(header_length..).unwrap_or_default();
        // The kernel sends it, possibly right after an unrelated poll.
        let is_acknowledgment = protocol == Protocol::Tcp
            && data.is_empty()
            && SegmentHeader::decode(attachment).is_some_and(|(header, _)| {
                !header.has_flag(SegmentHeader::SYN | SegmentHeader::FIN | SegmentHeader::RST)
            });
        let is_selected = matches_task
            && (tasks.is_empty() || !is_acknowledgment)
            && (endpoints.is_empty() || matches_endpoint(source) || matches_endpoint(destination))
            && self.payload_finder.as_ref().is_none_or(|finder| finder.find(data).is_some());
        if is_selected {
            self.selected_sends.grow_and_insert(index as usize);
        }
        is_selected
    }
}

/// A streamed trace event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CapturedEvent<'a> {
    /// The event's index in the trace.
    pub index: u64,
    /// The encoded event.
    pub record: TraceRecord,
    /// The attachment that the event's kind defines.
    pub attachment: &'a [u8],
}
