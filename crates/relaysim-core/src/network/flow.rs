//! Flows, and the conditions that restrict a fault to some of them.

use super::address::AddressTable;
use super::packet::{Packet, PacketHeader};
use super::tcp::INITIAL_SEQUENCE_SHIFT;
use crate::rng::Rng;
use relaysim_model::{Endpoint, Protocol, SegmentHeader, Traffic};
use rustc_hash::FxHashMap;
use std::net::IpAddr;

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

pub(super) struct FlowTable {
    fraction_rng: Rng,
    /// The index of the first `Send` event of each flow of the hosts that track their flows.
    first_send_indices: FxHashMap<Flow, u64>,
}

impl FlowTable {
    pub(super) fn new(seed: u64) -> Self {
        Self { fraction_rng: Rng::from_name(seed, "flow-fraction"), first_send_indices: FxHashMap::default() }
    }

    /// A SYN starts a new flow, even between endpoints that were connected before. Its retransmission does not.
    pub(super) fn record_packet(&mut self, flow: Flow, packet: &Packet) {
        let first_send_index = self.first_send_indices.entry(flow).or_insert(packet.send_index);
        if packet.get_tcp_flags() == SegmentHeader::SYN {
            *first_send_index =
                (packet.decode_segment_header().sequence >> INITIAL_SEQUENCE_SHIFT).max(*first_send_index);
        }
    }

    /// Whether `flow` meets a condition of the fault that started at the event `start_index`.
    pub(super) fn is_selected(&self, traffic: Traffic, start_index: u64, flow: Flow, addresses: &AddressTable) -> bool {
        match traffic {
            Traffic::Udp => flow.protocol == Protocol::Udp,
            Traffic::Tcp => flow.protocol == Protocol::Tcp,
            Traffic::Ipv4 => addresses.is_ipv4(flow.endpoints[0].address),
            Traffic::Ipv6 => !addresses.is_ipv4(flow.endpoints[0].address),
            Traffic::FlowFraction(fraction) => flow.derive_stream(&self.fraction_rng, addresses).draw_bool(fraction),
            Traffic::ExistingFlows => self.first_send_indices.get(&flow).is_some_and(|&index| index < start_index),
        }
    }
}
