//! Connection tracking for `Routing::Translated`: which packets of a member leave with a service address.
//!
//! A flow has an inner pair of endpoints, which the member sees, and an outer pair, which its peer sees.

use super::Network;
use super::host::{Host, HostTable};
use super::packet::{Packet, PacketHeader};
use super::route::Route;
use super::sweep::sweep_if_full;
use relaysim_model::{AddressId, Endpoint, HostId, Protocol, SegmentHeader};
use rustc_hash::FxHashMap;

/// `nf_conntrack_udp_timeout_stream`.
const UDP_TIMEOUT_NS: u64 = 120_000_000_000;

/// The member's end of a flow, and the peer's.
type EndpointPair = (Endpoint, Endpoint);

/// A member, and the number of its live incarnation.
type Process = (HostId, u32);

struct UdpFlow {
    outer: EndpointPair,
    process: Process,
    expiry_ns: u64,
}

impl UdpFlow {
    fn is_live(&self, process: Process, now_ns: u64) -> bool {
        self.process == process && self.expiry_ns > now_ns
    }
}

/// Lists the candidates for the inner port of a peer whose own is `port`.
fn list_peer_ports(port: u16) -> impl Iterator<Item = u16> {
    (port..=u16::MAX).chain((1..port).rev())
}

/// An entry of a TCP flow. It can be removed if its member has no connection with its inner pair.
#[derive(Clone, Copy)]
struct TcpEntry<T> {
    value: T,
    member: HostId,
    /// A SYN can wait for the accept queue until the end of this instant.
    created_ns: u64,
}

impl<T> TcpEntry<T> {
    fn is_live(&self, hosts: &[Host], (source, destination): EndpointPair, now_ns: u64) -> bool {
        let route = Route { source, destination, source_host: self.member, destination_host: HostId::NONE };
        self.created_ns == now_ns || hosts[self.member.0 as usize].tcp.find_connection(route).is_some()
    }
}

#[derive(Default)]
pub(super) struct TranslatedFlows {
    /// By inner pair.
    udp_flows: FxHashMap<EndpointPair, UdpFlow>,
    /// The latest inner pair of each outer one.
    udp_inner_pairs: FxHashMap<EndpointPair, EndpointPair>,
    /// The outer pair of each inner one that differs from it. An entry can be replaced once its connection has ended.
    tcp_outer_pairs: FxHashMap<EndpointPair, TcpEntry<EndpointPair>>,
    /// By the outer pair and the member's address, the peer's inner port if that differs from its outer one.
    tcp_peer_ports: FxHashMap<(EndpointPair, AddressId), TcpEntry<u16>>,
}

impl HostTable {
    fn get_process(&self, member: HostId) -> Process {
        (member, self.get_interface(member).get_live_incarnation())
    }
}

impl TranslatedFlows {
    /// Returns the peer's inner port for a segment of the flow `outer`, whose destination in `header` has been translated.
    ///
    /// As in Linux's destination NAT, that is another port if the peer's own would join another connection of the member.
    fn assign_peer_port(&mut self, hosts: &HostTable, header: &PacketHeader, outer: EndpointPair, now_ns: u64) -> u16 {
        let (flows, hosts, member) = (self, &hosts.states, header.destination_host);
        let port_key = (outer, header.destination_address);
        let get_inner = |port| (header.destination(), Endpoint { port, ..header.source() });
        let is_same_flow =
            |port| flows.tcp_outer_pairs.get(&get_inner(port)).map_or(get_inner(port), |entry| entry.value) == outer;
        let is_in_use = |source_port| {
            hosts[member.0 as usize]
                .tcp
                .find_connection(PacketHeader { source_port, ..*header }.reverse_route())
                .is_some()
        };
        let known_ports =
            flows.tcp_peer_ports.get(&port_key).map(|entry| entry.value).into_iter().chain([header.source_port]);
        if let Some(port) = known_ports.into_iter().find(|&port| is_in_use(port) && is_same_flow(port)) {
            return port;
        }
        let port = list_peer_ports(header.source_port).find(|&port| !is_in_use(port)).unwrap_or(header.source_port);
        flows.set_tcp_flow(hosts, get_inner(port), TcpEntry { value: outer, member, created_ns: now_ns });
        if port != header.source_port {
            sweep_if_full(&mut flows.tcp_peer_ports, |&((service, peer), address), entry| {
                entry.is_live(hosts, (Endpoint { address, ..service }, Endpoint { port: entry.value, ..peer }), now_ns)
            });
            flows.tcp_peer_ports.insert(port_key, TcpEntry { value: port, member, created_ns: now_ns });
        }
        port
    }

    /// Records a datagram of the flow `outer` at the endpoint `member`. Returns the peer's inner port, which is another one
    /// if its own belongs to a flow through another service.
    fn record_datagram(&mut self, outer: EndpointPair, member: Endpoint, process: Process, now_ns: u64) -> u16 {
        let flow = UdpFlow { outer, process, expiry_ns: now_ns + UDP_TIMEOUT_NS };
        if let Some(&inner) = self.udp_inner_pairs.get(&outer)
            && let Some(previous) = self.udp_flows.get_mut(&inner).filter(|previous| previous.outer == outer)
        {
            if inner.0 == member && previous.is_live(process, now_ns) {
                *previous = flow;
                return inner.1.port;
            }
            self.udp_flows.remove(&inner);
        }
        let is_free =
            |inner: &EndpointPair| !self.udp_flows.get(inner).is_some_and(|other| other.is_live(process, now_ns));
        let mut candidates = list_peer_ports(outer.1.port).map(|port| (member, Endpoint { port, ..outer.1 }));
        let inner = candidates.find(is_free).unwrap_or((member, outer.1));
        sweep_if_full(&mut self.udp_flows, |_, flow| flow.expiry_ns > now_ns);
        sweep_if_full(&mut self.udp_inner_pairs, |outer, inner| {
            self.udp_flows.get(inner).is_some_and(|flow| flow.outer == *outer && flow.expiry_ns > now_ns)
        });
        self.udp_inner_pairs.insert(outer, inner);
        self.udp_flows.insert(inner, flow);
        inner.1.port
    }

    fn set_tcp_flow(&mut self, hosts: &[Host], inner: EndpointPair, outer: TcpEntry<EndpointPair>) {
        if inner == outer.value {
            self.tcp_outer_pairs.remove(&inner);
        } else {
            sweep_if_full(&mut self.tcp_outer_pairs, |&inner, entry| entry.is_live(hosts, inner, outer.created_ns));
            self.tcp_outer_pairs.insert(inner, outer);
        }
    }
}

impl Network {
    /// Translates a unicast packet that a member sends at its `scheduled_ns`. One that `is_local` stays on the member.
    pub(super) fn translate_member_source(&mut self, packet: &mut Packet, is_local: bool) {
        let (inner, now_ns, member) =
            ((packet.source(), packet.destination()), packet.scheduled_ns, packet.source_host);
        let (mut outer, services) = (inner, &self.hosts.get_settings(member).services);
        if !is_local
            && let Some(address) = self.services.find_public_address(services, inner.0.address, &self.addresses)
        {
            outer.0.address = address;
        }
        let (process, flows) = (self.hosts.get_process(member), &mut self.translated_flows);
        if packet.protocol != Protocol::Tcp {
            if let Some(flow) = flows.udp_flows.get_mut(&inner).filter(|flow| flow.is_live(process, now_ns)) {
                (outer, flow.expiry_ns) = (flow.outer, now_ns + UDP_TIMEOUT_NS);
            }
        } else if packet.get_tcp_flags() == SegmentHeader::SYN {
            flows.set_tcp_flow(&self.hosts.states, inner, TcpEntry { value: outer, member, created_ns: now_ns });
        } else if let Some(entry) = flows.tcp_outer_pairs.get(&inner) {
            outer = entry.value;
        }
        packet.set_source(outer.0);
        packet.set_destination(outer.1);
    }

    /// Translates a packet that arrives at a member.
    pub(super) fn translate_member_destination(&mut self, packet: &mut Packet, now_ns: u64) {
        let (outer, member) = ((packet.destination(), packet.source()), packet.destination_host);
        let (mut inner, is_translated) = (outer, self.services.is_translated(outer.0.address));
        if is_translated {
            let interface = self.hosts.get_interface(member);
            inner.0.address = if self.addresses.is_ipv4(outer.0.address) { interface.ipv4 } else { interface.ipv6 };
        }
        packet.set_destination(inner.0);
        let process = self.hosts.get_process(member);
        match packet.protocol {
            Protocol::Tcp => inner.1.port = self.translated_flows.assign_peer_port(&self.hosts, packet, outer, now_ns),
            Protocol::Udp if is_translated => {
                inner.1.port = self.translated_flows.record_datagram(outer, inner.0, process, now_ns)
            }
            Protocol::Udp => _ = self.translated_flows.udp_flows.remove(&inner),
            Protocol::Icmp => {}
        }
        packet.set_source(inner.1);
    }
}
