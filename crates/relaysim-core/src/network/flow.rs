//! Flows, and the conditions that restrict a fault to some of them.

use super::Network;
use super::address::AddressTable;
use super::moment::Moment;
use super::packet::{Packet, PacketHeader};
use super::sweep::sweep_if_full;
use crate::rng::Rng;
use relaysim_model::{Endpoint, HostId, Protocol, SegmentHeader, Traffic};
use rustc_hash::FxHashMap;
use std::net::IpAddr;

/// `nf_conntrack_tcp_timeout_established`.
const ESTABLISHED_TIMEOUT_NS: u64 = 432_000_000_000_000;
/// `nf_conntrack_udp_timeout_stream`, and the longest timeout of a connection that is opening or closing.
const TRANSITORY_TIMEOUT_NS: u64 = 120_000_000_000;

/// The packets of one protocol between two endpoints, in both directions.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Flow {
    protocol: Protocol,
    /// Ascending.
    endpoints: [Endpoint; 2],
}

impl Flow {
    #[inline]
    pub(super) fn new(protocol: Protocol, first: Endpoint, second: Endpoint) -> Self {
        Self { protocol, endpoints: [first.min(second), first.max(second)] }
    }

    /// A stream that depends on the IP addresses and ports, but not on the order in which addresses were interned.
    pub(super) fn derive_stream(self, rng: &Rng, addresses: &AddressTable) -> Rng {
        let [first, second] = self.endpoints.map(|endpoint| {
            let ip_bits = match addresses.get_ip(endpoint.address) {
                IpAddr::V4(ip) => ip.to_bits().into(),
                IpAddr::V6(ip) => ip.to_bits() as u64 ^ (ip.to_bits() >> 64) as u64,
            };
            rng.derive_stream(ip_bits.rotate_left(16) ^ u64::from(endpoint.port)).next_u64()
        });
        rng.derive_stream(first.wrapping_add(second))
    }
}

impl PacketHeader {
    /// An ICMP error belongs to the flow of the datagram that provoked it.
    #[inline]
    pub(super) fn get_flow_protocol(&self) -> Protocol {
        if self.protocol == Protocol::Icmp { Protocol::Udp } else { self.protocol }
    }

    #[inline]
    pub(super) fn get_flow(&self) -> Flow {
        Flow::new(self.get_flow_protocol(), self.source(), self.destination())
    }
}

/// When a flow carried its first packet, or a fault started. For a packet of another host, only the `Moment` is known.
pub(super) type StartOrder = (Moment, u64);

struct TrackedFlow {
    start_order: StartOrder,
    expiry_ns: u64,
    /// The sequence number of the SYN that started the flow.
    syn_sequence: Option<u64>,
    /// Whether the flow has had a FIN or a reset.
    is_closing: bool,
}

/// The flows on which one host has sent or received, if either end has `tracks_flows`.
#[derive(Default)]
pub(super) struct FlowTable(FxHashMap<Flow, TrackedFlow>);

impl FlowTable {
    /// A SYN starts a new flow, even between endpoints that were connected before. Its retransmission does not.
    pub(super) fn record_packet(&mut self, packet: &Packet, is_outbound: bool, now_ns: u64) {
        let (flags, event_index) =
            (packet.get_tcp_flags(), if is_outbound { packet.get_send_index() } else { u64::MAX });
        let syn_sequence = (flags == SegmentHeader::SYN).then(|| packet.decode_segment_header().sequence);
        let start_order = (packet.send_moment, event_index);
        let create_flow = || TrackedFlow { start_order, expiry_ns: 0, syn_sequence, is_closing: false };
        sweep_if_full(&mut self.0, |_, flow| flow.expiry_ns > now_ns);
        let flow = self.0.entry(packet.get_flow()).or_insert_with(create_flow);
        if flow.expiry_ns <= now_ns || syn_sequence.is_some() && syn_sequence != flow.syn_sequence {
            *flow = create_flow();
        }
        flow.start_order = flow.start_order.min(start_order);
        flow.is_closing |= flags & (SegmentHeader::FIN | SegmentHeader::RST) != 0;
        let is_established = packet.protocol == Protocol::Tcp && flags & SegmentHeader::SYN == 0 && !flow.is_closing;
        flow.expiry_ns = now_ns + if is_established { ESTABLISHED_TIMEOUT_NS } else { TRANSITORY_TIMEOUT_NS };
    }
}

impl Network {
    /// Whether `flow`, as `observer` knows it, meets a condition of the fault that started at `start_order`.
    pub(super) fn is_flow_selected(
        &self,
        observer: HostId,
        flow: Flow,
        traffic: Traffic,
        start_order: StartOrder,
    ) -> bool {
        match traffic {
            Traffic::Udp => flow.protocol == Protocol::Udp,
            Traffic::Tcp => flow.protocol == Protocol::Tcp,
            Traffic::Ipv4 => self.addresses.is_ipv4(flow.endpoints[0].address),
            Traffic::Ipv6 => !self.addresses.is_ipv4(flow.endpoints[0].address),
            Traffic::FlowFraction(fraction) => {
                flow.derive_stream(&Rng::from_name(self.seed, "flow-fraction"), &self.addresses).draw_bool(fraction)
            }
            Traffic::ExistingFlows => (self.hosts.get_host(observer).flows.0.get(&flow))
                .is_some_and(|flow| flow.expiry_ns > self.arrivals.now_ns && flow.start_order < start_order),
        }
    }

    /// Records a packet that leaves its source or reaches its destination.
    pub(super) fn track_flow(&mut self, packet: &Packet, is_outbound: bool) {
        let hosts = [packet.source_host, packet.destination_host];
        if hosts.iter().any(|&host| self.hosts.get_settings(host).tracks_flows) {
            let now_ns = self.arrivals.now_ns;
            self.hosts.get_host_mut(hosts[usize::from(!is_outbound)]).flows.record_packet(packet, is_outbound, now_ns);
        }
    }
}
