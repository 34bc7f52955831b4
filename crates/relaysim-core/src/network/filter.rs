//! Packet filters: functions of the test that decide what happens to individual packets.
//!
//! A filter cannot run while the world is borrowed. So a sent packet waits in a queue until every task is idle or a
//! fault starts or ends, and is filtered then, at the same virtual time.

use super::Network;
use super::packet::{Packet, PacketHeader};
use super::path_rules::{HostClass, PathRules, PatternId};
use super::transit::record_drop;
use crate::duration::to_nanoseconds;
use crate::timeline::Timeline;
use relaysim_model::{DropReason, HostId, Protocol};
use rustc_hash::FxHashMap;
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
    pub(super) paths: PathRules<Vec<u32>>,
    /// Those indices in ascending order, for each pair of host classes that has had a packet.
    resolved_paths: FxHashMap<[HostClass; 2], SmallVec<[u32; 4]>>,
    /// The packets that wait for their filters.
    pub(crate) queue: Vec<Packet>,
    /// The first packet on the path of each filter, by its index in `functions`.
    first_packets: BTreeMap<u32, Packet>,
}

impl FilterTable {
    pub(super) fn add_filter(&mut self, [source, destination]: [PatternId; 2], function: FilterFunction) {
        self.paths.get_rules_mut(source).entry(destination).or_default().push(self.functions.len() as u32);
        self.functions.push(function);
    }

    pub(super) fn is_source(&self, host: HostId) -> bool {
        self.paths.list_source_rules(host).next().is_some()
    }

    fn get_classes(&self, header: &PacketHeader) -> [HostClass; 2] {
        [header.source_host, header.destination_host].map(|host| self.paths.get_class(host))
    }

    /// Whether a packet has a filter. It must precede the other uses of that packet.
    pub(super) fn has_match(&mut self, header: &PacketHeader) -> bool {
        let indices = self.resolved_paths.entry(self.get_classes(header)).or_insert_with(|| {
            let mut indices = SmallVec::new();
            self.paths.visit_rules(header.source_host, header.destination_host, |rule| indices.extend_from_slice(rule));
            indices.sort_unstable();
            indices
        });
        !indices.is_empty()
    }

    pub(super) fn enqueue_packet(&mut self, packet: Packet) {
        if self.first_packets.len() < self.functions.len() {
            for &index in &self.resolved_paths[&self.get_classes(&packet)] {
                self.first_packets.entry(index).or_insert_with(|| packet.clone());
            }
        }
        self.queue.push(packet);
    }

    /// Lists each filter whose path has had a packet, with the first one.
    pub(crate) fn list_first_packets(&self) -> Vec<(FilterFunction, Packet)> {
        self.first_packets
            .iter()
            .map(|(&index, packet)| (self.functions[index as usize].clone(), packet.clone()))
            .collect()
    }

    /// Returns the filters of a packet, in the order in which they were added.
    fn list_functions(&self, header: &PacketHeader) -> SmallVec<[FilterFunction; 4]> {
        self.resolved_paths[&self.get_classes(header)]
            .iter()
            .map(|&index| self.functions[index as usize].clone())
            .collect()
    }
}

impl Packet {
    pub(crate) fn get_source_host(&self) -> HostId {
        self.source_host
    }
}

impl Network {
    /// Returns the filters of `packet`, in the order in which they were added, and their argument.
    pub(crate) fn prepare_filters<'a>(
        &self,
        timeline: &Timeline,
        packet: &'a Packet,
    ) -> (SmallVec<[FilterFunction; 4]>, FilteredPacket<'a>) {
        let view = FilteredPacket {
            time: Duration::from_nanos(timeline.clock.now_ns()),
            protocol: packet.protocol,
            source: self.addresses.to_socket_address(packet.source(), false),
            destination: self.addresses.to_socket_address(packet.destination(), false),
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
