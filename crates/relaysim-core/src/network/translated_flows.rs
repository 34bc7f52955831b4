//! Connection tracking for `Routing::Translated`: which packets of a member leave with a service address.
//!
//! A flow has an inner pair of endpoints, which the member sees, and an outer pair, which its peer sees.

use super::Network;
use super::packet::PacketHeader;
use crate::executor::IncarnationId;
use relaysim_model::{AddressId, Endpoint, Protocol, SegmentHeader};
use rustc_hash::FxHashMap;

/// `nf_conntrack_udp_timeout_stream`.
const UDP_TIMEOUT_NS: u64 = 120_000_000_000;

/// The member's end of a flow, and the peer's.
type EndpointPair = (Endpoint, Endpoint);

struct UdpFlow {
    outer: EndpointPair,
    incarnation: IncarnationId,
    expiry_ns: u64,
}

impl UdpFlow {
    fn is_live(&self, incarnation: IncarnationId, now_ns: u64) -> bool {
        self.incarnation == incarnation && self.expiry_ns > now_ns
    }
}

/// Lists the candidates for the inner port of a peer whose own is `port`.
fn list_peer_ports(port: u16) -> impl Iterator<Item = u16> {
    (port..=u16::MAX).chain((1..port).rev())
}

#[derive(Default)]
pub(super) struct TranslatedFlows {
    /// By inner pair.
    udp_flows: FxHashMap<EndpointPair, UdpFlow>,
    /// The latest inner pair of each outer one.
    udp_inner_pairs: FxHashMap<EndpointPair, EndpointPair>,
    /// The outer pair of each inner one that differs from it. An entry can be replaced once its connection has ended.
    tcp_outer_pairs: FxHashMap<EndpointPair, EndpointPair>,
    /// By the outer pair and the member's address, the peer's inner port if that differs from its outer one.
    tcp_peer_ports: FxHashMap<(EndpointPair, AddressId), u16>,
}

impl Network {
    /// Translates a unicast packet that a member sends at its `scheduled_ns`. One that `is_local` stays on the member.
    pub(super) fn translate_member_source(&mut self, header: &mut PacketHeader, tcp_flags: u8, is_local: bool) {
        let (inner, now_ns) = ((header.source(), header.destination()), header.scheduled_ns);
        let services = &self.get_extensions(header.source_host).services;
        if !is_local
            && let Some(address) = self.services.find_public_address(services, header.source_address, &self.addresses)
        {
            header.source_address = address;
        }
        let (incarnation, flows) = (self.get_live_incarnation(header.source_host), &mut self.translated_flows);
        if header.protocol != Protocol::Tcp {
            if let Some(flow) = flows.udp_flows.get_mut(&inner)
                && flow.is_live(incarnation, now_ns)
            {
                (header.source_address, header.destination_port) = (flow.outer.0.address, flow.outer.1.port);
                flow.expiry_ns = now_ns + UDP_TIMEOUT_NS;
            }
        } else if tcp_flags == SegmentHeader::SYN {
            flows.set_tcp_flow(inner, (header.source(), header.destination()));
        } else if let Some((member, peer)) = flows.tcp_outer_pairs.get(&inner) {
            (header.source_address, header.destination_port) = (member.address, peer.port);
        }
    }

    /// Translates a packet that arrives at a member.
    pub(super) fn translate_member_destination(&mut self, mut header: PacketHeader, now_ns: u64) -> PacketHeader {
        let (outer, service_address) = ((header.destination(), header.source()), header.destination_address);
        let (is_translated, interface) =
            (self.services.is_translated(service_address), self.get_interface(header.destination_host));
        if is_translated {
            header.destination_address =
                if self.addresses.is_ipv4(service_address) { interface.ipv4 } else { interface.ipv6 };
        }
        let (inner, incarnation, flows) =
            ((header.destination(), header.source()), interface.incarnation, &mut self.translated_flows);
        match header.protocol {
            Protocol::Tcp => header.source_port = self.assign_peer_port(header, outer),
            Protocol::Udp if is_translated => {
                header.source_port = flows.record_datagram(outer, inner.0, incarnation, now_ns)
            }
            Protocol::Udp => _ = flows.udp_flows.remove(&inner),
            Protocol::Icmp => {}
        }
        header
    }

    /// Returns the peer's inner port for a segment of the flow `outer`, whose destination `header` has been translated.
    ///
    /// As in Linux's destination NAT, that is another port if the peer's own would join another connection of the member.
    fn assign_peer_port(&mut self, header: PacketHeader, outer: EndpointPair) -> u16 {
        let (flows, port_key) = (&self.translated_flows, (outer, header.destination_address));
        let get_inner = |port| (header.destination(), Endpoint { port, ..header.source() });
        let is_same_flow = |port| *flows.tcp_outer_pairs.get(&get_inner(port)).unwrap_or(&get_inner(port)) == outer;
        let is_in_use = |source_port| self.has_four_tuple(PacketHeader { source_port, ..header }.reverse_route());
        let latest_port = flows.tcp_peer_ports.get(&port_key).copied().filter(|&port| is_in_use(port));
        if let Some(port) = latest_port.into_iter().chain([header.source_port]).find(|&port| is_same_flow(port)) {
            return port;
        }
        let port = list_peer_ports(header.source_port).find(|&port| !is_in_use(port)).unwrap_or(header.source_port);
        self.translated_flows.set_tcp_flow(get_inner(port), outer);
        if port != header.source_port {
            self.translated_flows.tcp_peer_ports.insert(port_key, port);
        }
        port
    }
}

impl TranslatedFlows {
    /// Records a datagram of the flow `outer` at the endpoint `member`. Returns the peer's inner port, which is another one
    /// if its own belongs to a flow through another service.
    fn record_datagram(
        &mut self,
        outer: EndpointPair,
        member: Endpoint,
        incarnation: IncarnationId,
        now_ns: u64,
    ) -> u16 {
        let flow = UdpFlow { outer, incarnation, expiry_ns: now_ns + UDP_TIMEOUT_NS };
        if let Some(&inner) = self.udp_inner_pairs.get(&outer)
            && let Some(previous) = self.udp_flows.get_mut(&inner).filter(|previous| previous.outer == outer)
        {
            if inner.0 == member && previous.is_live(incarnation, now_ns) {
                *previous = flow;
                return inner.1.port;
            }
            self.udp_flows.remove(&inner);
        }
        let is_free =
            |inner: &EndpointPair| !self.udp_flows.get(inner).is_some_and(|other| other.is_live(incarnation, now_ns));
        let mut candidates = list_peer_ports(outer.1.port).map(|port| (member, Endpoint { port, ..outer.1 }));
        let inner = candidates.find(is_free).unwrap_or((member, outer.1));
        self.udp_inner_pairs.insert(outer, inner);
        self.udp_flows.insert(inner, flow);
        inner.1.port
    }

    fn set_tcp_flow(&mut self, inner: EndpointPair, outer: EndpointPair) {
        if inner == outer {
            self.tcp_outer_pairs.remove(&inner);
        } else {
            self.tcp_outer_pairs.insert(inner, outer);
        }
    }
}
