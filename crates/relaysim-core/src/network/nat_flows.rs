//! The flows of one NAT mapping, and when they expire.

use relaysim_model::{Endpoint, SegmentHeader};
use rustc_hash::FxHashMap;

/// `nf_conntrack_tcp_timeout_time_wait`.
const CLOSED_TIMEOUT_NS: u64 = 120_000_000_000;
/// `nf_conntrack_tcp_timeout_close`.
const RESET_TIMEOUT_NS: u64 = 10_000_000_000;

/// A packet that passes a gateway.
pub(super) struct FlowPacket {
    pub(super) peer: Endpoint,
    pub(super) is_outbound: bool,
    pub(super) tcp_flags: u8,
    pub(super) send_index: u64,
    /// `None` if the packet does not keep its flow alive.
    pub(super) timeout_ns: Option<u64>,
    /// Whether the flow admits every port of the peer's address.
    pub(super) opens_address: bool,
}

#[derive(Default)]
struct FlowState {
    expiry_ns: u64,
    /// From when the flow no longer needs its port. That is before its expiry if the connection has ended.
    release_ns: u64,
    /// The `send_index` of the latest SYN. An earlier FIN or reset belongs to another connection.
    syn_index: u64,
    /// Inbound and outbound.
    has_fin: [bool; 2],
}

impl FlowState {
    fn record_packet(&mut self, packet: &FlowPacket, now_ns: u64) {
        let flags = if packet.send_index > self.syn_index { packet.tcp_flags } else { 0 };
        if flags & SegmentHeader::SYN != 0 {
            (self.syn_index, self.has_fin) = (packet.send_index, [false; 2]);
        }
        self.has_fin[usize::from(packet.is_outbound)] |= flags & SegmentHeader::FIN != 0;
        self.expiry_ns = packet.timeout_ns.map_or(self.expiry_ns, |timeout_ns| now_ns + timeout_ns);
        // The receiver may ignore a reset, so any later packet restores the flow.
        self.release_ns = self.expiry_ns.min(match self.has_fin {
            _ if flags & SegmentHeader::RST != 0 => now_ns + RESET_TIMEOUT_NS,
            [true, true] => now_ns + CLOSED_TIMEOUT_NS,
            _ => u64::MAX,
        });
    }
}

#[derive(Default)]
pub(super) struct MappedFlows {
    /// When the last flow expires.
    pub(super) expiry_ns: u64,
    /// By peer. An address-restricted gateway also has an entry per address, with port 0.
    flows: FxHashMap<Endpoint, FlowState>,
}

impl MappedFlows {
    pub(super) fn has_live_flow(&self, peer: Endpoint, now_ns: u64) -> bool {
        self.flows.get(&peer).is_some_and(|flow| flow.expiry_ns > now_ns)
    }

    /// From when another mapping may take the public endpoint.
    pub(super) fn get_release_ns(&self) -> u64 {
        self.flows.values().map(|flow| flow.release_ns).max().unwrap_or(0)
    }

    pub(super) fn list_expiries(&self) -> impl Iterator<Item = (Endpoint, u64)> {
        self.flows.iter().map(|(&peer, flow)| (peer, flow.expiry_ns))
    }

    pub(super) fn record_packet(&mut self, packet: FlowPacket, now_ns: u64) {
        // The table grows only if at least half of its flows are live, so removal takes amortized constant time.
        if self.flows.len() + 1 >= self.flows.capacity() && !self.flows.contains_key(&packet.peer) {
            self.flows.retain(|_, flow| flow.expiry_ns > now_ns);
            self.flows.reserve(self.flows.len());
        }
        let flow = self.flows.entry(packet.peer).or_default();
        flow.record_packet(&packet, now_ns);
        let Some(timeout_ns) = packet.timeout_ns else { return };
        self.expiry_ns = now_ns + timeout_ns;
        if packet.opens_address {
            self.flows.entry(Endpoint { port: 0, ..packet.peer }).or_default().expiry_ns = self.expiry_ns;
        }
    }
}
