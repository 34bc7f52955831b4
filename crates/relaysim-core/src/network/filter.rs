//! Packet filters: functions of the test that decide what happens to individual packets.
//!
//! A filter cannot run while the world is borrowed. So a sent packet waits in a queue until every task is idle or a
//! fault starts or ends, and is filtered then, at the same virtual time.

use super::Network;
use super::packet::{Packet, PacketHeader};
use super::path_rules::{PathRules, PatternId};
use super::transit::record_drop;
use crate::duration::to_nanoseconds;
use crate::timeline::Timeline;
use relaysim_model::{DropReason, HostId, Protocol};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

/// A packet that is about to enter a link, as a filter sees it.
///
/// [`FilterAction`] has an example.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct FilteredPacket<'a> {
    /// Virtual time since the start of the run.
    pub time: Duration,
    /// The transport protocol.
    pub protocol: Protocol,
    /// The sender. Behind a NAT gateway, this is its public endpoint.
    pub source: SocketAddr,
    /// The endpoint to which it was sent.
    pub destination: SocketAddr,
    /// The application's bytes in the packet.
    pub payload: &'a [u8],
}

/// The decision of a packet filter.
///
/// ```
/// # use relaysim_core::net::FilterAction;
/// # fn set_up(sim: &mut relaysim_core::Sim) {
/// sim.add_packet_filter("edge-*", "viewer-0", |packet| {
///     if packet.payload.starts_with(b"ACK") { FilterAction::Drop } else { FilterAction::Pass }
/// });
/// # }
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FilterAction {
    /// Leaves the packet to the next filter, or to the link.
    Pass,
    /// Drops the packet.
    Drop,
    /// Adds to the link's delay. Later packets overtake the packet.
    Delay(Duration),
    /// Sends the packet, and a copy with this added delay.
    Duplicate(Duration),
}

pub(crate) type FilterFunction = Rc<RefCell<dyn FnMut(&FilteredPacket<'_>) -> FilterAction>>;

#[derive(Default)]
pub(crate) struct FilterTable {
    functions: Vec<FilterFunction>,
    /// The indices in `functions` for each pair of patterns.
    pub(super) paths: PathRules<Vec<usize>>,
    source_patterns: FxHashSet<PatternId>,
    /// The packets that wait for their filters.
    pub(crate) queue: Vec<Packet>,
    /// The first packet on the path of each filter, by its index in `functions`.
    first_packets: BTreeMap<usize, Packet>,
}

impl FilterTable {
    pub(super) fn add_filter(&mut self, patterns: [PatternId; 2], function: FilterFunction) {
        self.source_patterns.insert(patterns[0]);
        self.paths.rules.entry(patterns).or_default().push(self.functions.len());
        self.functions.push(function);
    }

    pub(super) fn is_source(&self, host: HostId) -> bool {
        self.paths.list_patterns(self.paths.get_class(host)).any(|pattern| self.source_patterns.contains(&pattern))
    }

    pub(super) fn enqueue_packet(&mut self, packet: Packet) {
        if self.first_packets.len() < self.functions.len() {
            for index in SmallVec::<[usize; 4]>::from_iter(self.list_indices(&packet)) {
                self.first_packets.entry(index).or_insert_with(|| packet.clone());
            }
        }
        self.queue.push(packet);
    }

    /// Lists each filter whose path has had a packet, with the first one.
    pub(crate) fn list_first_packets(&self) -> Vec<(FilterFunction, Packet)> {
        self.first_packets.iter().map(|(&index, packet)| (self.functions[index].clone(), packet.clone())).collect()
    }

    fn list_indices(&self, header: &PacketHeader) -> impl Iterator<Item = usize> {
        let classes = [header.source_host, header.destination_host].map(|host| self.paths.get_class(host));
        self.paths.list_rules(classes).flatten().copied()
    }

    /// Returns the filters of a packet, in the order in which they were added.
    fn list_functions(&self, header: &PacketHeader) -> SmallVec<[FilterFunction; 4]> {
        let mut indices: SmallVec<[usize; 4]> = self.list_indices(header).collect();
        indices.sort_unstable();
        indices.into_iter().map(|index| self.functions[index].clone()).collect()
    }
}

impl Network {
    #[inline]
    pub(super) fn has_matching_filter(&self, header: &PacketHeader) -> bool {
        self.get_extensions(header.source_host).has_filters && self.filters.list_indices(header).next().is_some()
    }

    /// Returns the filters of `packet`, in the order in which they were added, and their argument.
    pub(crate) fn prepare_filters<'a>(
        &self,
        timeline: &Timeline,
        packet: &'a Packet,
    ) -> (SmallVec<[FilterFunction; 4]>, FilteredPacket<'a>) {
        let view = FilteredPacket {
            time: Duration::from_nanos(timeline.clock.now_ns()),
            protocol: packet.protocol,
            source: self.to_socket_address(packet.source(), false),
            destination: self.to_socket_address(packet.destination(), false),
            payload: if packet.protocol == Protocol::Tcp { packet.get_data() } else { packet.payload() },
        };
        (self.filters.list_functions(packet), view)
    }

    pub(crate) fn apply_filter_action(&mut self, timeline: &mut Timeline, packet: &Packet, action: FilterAction) {
        let mut transmit = |delay| self.transmit_over_link(timeline, packet.clone(), to_nanoseconds(delay));
        match action {
            FilterAction::Pass => transmit(Duration::ZERO),
            FilterAction::Delay(delay) => transmit(delay),
            FilterAction::Duplicate(delay) => [Duration::ZERO, delay].into_iter().for_each(transmit),
            FilterAction::Drop => record_drop(timeline, packet, DropReason::Filtered),
        }
    }
}
