//! One NAT mapping, its flows, and when they expire.

use super::settings::{Nat, NatType};
use crate::network::moment::Moment;
use crate::network::sweep::sweep_if_full;
use relaysim_model::{AddressId, Endpoint, HostId, Protocol, SegmentHeader};
use rustc_hash::FxHashMap;

/// `nf_conntrack_tcp_timeout_syn_sent` and `nf_conntrack_tcp_timeout_time_wait`.
const TRANSITORY_TIMEOUT_NS: u64 = 120_000_000_000;
/// `nf_conntrack_tcp_timeout_close`.
const RESET_TIMEOUT_NS: u64 = 10_000_000_000;

/// A packet that passes a gateway.
#[derive(Clone, Copy)]
pub(in crate::network) struct FlowPacket {
    pub(in crate::network) protocol: Protocol,
    pub(in crate::network) peer: Endpoint,
    pub(in crate::network) is_outbound: bool,
    pub(in crate::network) tcp_flags: u8,
    pub(in crate::network) send_moment: Moment,
    pub(in crate::network) now_ns: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Closure {
    #[default]
    Open,
    InboundFin,
    OutboundFin,
    BothFins,
}

struct Flow {
    expiry_ns: u64,
    /// When the latest SYN was sent. An earlier FIN or reset belongs to another connection.
    syn_moment: Moment,
    peer_address: AddressId,
    peer_port: u16,
    closure: Closure,
    /// Whether the latest packet was a reset. Its receiver may ignore it, so any later packet restores the flow.
    is_reset: bool,
}

impl Flow {
    fn new(peer: Endpoint) -> Self {
        let (syn_moment, closure) = Default::default();
        Self { expiry_ns: 0, syn_moment, peer_address: peer.address, peer_port: peer.port, closure, is_reset: false }
    }

    #[inline(always)]
    fn get_peer(&self) -> Endpoint {
        Endpoint { address: self.peer_address, port: self.peer_port }
    }

    /// `timeout_ns` is `None` if the packet does not keep the flow alive.
    #[inline(always)]
    fn record_packet(&mut self, packet: &FlowPacket, timeout_ns: Option<u64>) {
        self.expiry_ns = timeout_ns.map_or(self.expiry_ns, |timeout_ns| packet.now_ns + timeout_ns);
        if packet.protocol == Protocol::Tcp {
            self.record_segment(packet);
        }
    }

    fn record_segment(&mut self, packet: &FlowPacket) {
        let has_flag = |flag| packet.send_moment >= self.syn_moment && packet.tcp_flags & flag != 0;
        let [is_syn, is_fin, is_reset] = [SegmentHeader::SYN, SegmentHeader::FIN, SegmentHeader::RST].map(has_flag);
        if is_syn {
            (self.syn_moment, self.closure) = (packet.send_moment, Closure::Open);
        }
        if is_fin {
            let closure = if packet.is_outbound { Closure::OutboundFin } else { Closure::InboundFin };
            self.closure = if [Closure::Open, closure].contains(&self.closure) { closure } else { Closure::BothFins };
        }
        self.is_reset = is_reset;
        let is_unanswered = is_syn && packet.is_outbound && packet.tcp_flags & SegmentHeader::ACK == 0;
        if is_unanswered || is_reset || self.closure == Closure::BothFins {
            self.expiry_ns = self.expiry_ns.min(packet.now_ns + TRANSITORY_TIMEOUT_NS);
        }
    }

    /// From when the flow no longer needs its port.
    fn get_release_ns(&self) -> u64 {
        self.expiry_ns.saturating_sub(if self.is_reset { TRANSITORY_TIMEOUT_NS - RESET_TIMEOUT_NS } else { 0 })
    }
}

/// The flows after the first one of a mapping.
#[derive(Default)]
struct LaterFlows {
    /// No flow expires after it.
    expiry_ns: u64,
    /// By peer. An address-restricted gateway also has an entry per address, with port 0.
    flows: FxHashMap<Endpoint, Flow>,
}

/// Identifies a mapping among those of its host.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct PrivateKey {
    pub(super) protocol: Protocol,
    pub(super) private: Endpoint,
    /// Set for IPv4 through a symmetric gateway.
    pub(super) destination: Option<Endpoint>,
}

/// It has the settings of its gateway, so that a packet of its first flow reads one cache line.
#[repr(align(64))]
pub(super) struct Mapping {
    first_flow: Flow,
    later_flows: Option<Box<LaterFlows>>,
    timeout_ns: u64,
    pub(super) private: Endpoint,
    /// For IPv6, this is `private`.
    pub(super) public: Endpoint,
    pub(super) host: HostId,
    pub(super) protocol: Protocol,
    nat_type: NatType,
    refreshes_on_inbound: bool,
}

const _: () = assert!(size_of::<Mapping>() == 64);

impl Mapping {
    pub(super) fn new(settings: &Nat, host: HostId, key: PrivateKey, public: Endpoint, packet: &FlowPacket) -> Self {
        let mut mapping = Self {
            first_flow: Flow::new(packet.peer),
            later_flows: None,
            timeout_ns: settings.get_timeout_ns(key.protocol),
            private: key.private,
            public,
            host,
            protocol: key.protocol,
            nat_type: settings.nat_type,
            refreshes_on_inbound: settings.refreshes_on_inbound,
        };
        mapping.record_packet(packet);
        mapping
    }

    #[inline(always)]
    pub(super) fn get_private_key(&self) -> PrivateKey {
        let is_symmetric = self.nat_type == NatType::Symmetric && self.public.address != self.private.address;
        let destination = is_symmetric.then_some(self.first_flow.get_peer());
        PrivateKey { protocol: self.protocol, private: self.private, destination }
    }

    #[inline(always)]
    pub(super) fn is_live(&self, now_ns: u64) -> bool {
        self.first_flow.expiry_ns > now_ns || self.later_flows.as_ref().is_some_and(|later| later.expiry_ns > now_ns)
    }

    #[inline(always)]
    pub(super) fn has_live_flow(&self, peer: Endpoint, now_ns: u64) -> bool {
        if self.first_flow.get_peer() == peer {
            return self.first_flow.expiry_ns > now_ns;
        }
        self.later_flows.as_ref().and_then(|later| later.flows.get(&peer)).is_some_and(|flow| flow.expiry_ns > now_ns)
    }

    /// Whether a packet without a live flow may enter.
    pub(super) fn admits_inbound_flow(
        &self,
        &FlowPacket { protocol, peer, tcp_flags, now_ns, .. }: &FlowPacket,
    ) -> bool {
        match self.nat_type {
            _ if protocol == Protocol::Tcp && tcp_flags & SegmentHeader::SYN == 0 => false,
            NatType::FullCone => self.is_live(now_ns),
            NatType::AddressRestricted => {
                self.first_flow.peer_address == peer.address && self.first_flow.expiry_ns > now_ns
                    || self.has_live_flow(Endpoint { port: 0, ..peer }, now_ns)
            }
            NatType::PortRestricted | NatType::Symmetric => false,
        }
    }

    fn list_flows(&self) -> impl Iterator<Item = &Flow> {
        self.later_flows.iter().flat_map(|later| later.flows.values()).chain([&self.first_flow])
    }

    /// From when another mapping may take the public endpoint.
    pub(super) fn get_release_ns(&self) -> u64 {
        self.list_flows().filter(|flow| flow.peer_port != 0).map(Flow::get_release_ns).max().unwrap_or(0)
    }

    fn find_flow(&mut self, peer: Endpoint) -> Option<&mut Flow> {
        if self.first_flow.get_peer() == peer {
            Some(&mut self.first_flow)
        } else {
            self.later_flows.as_mut()?.flows.get_mut(&peer)
        }
    }

    /// From when the flow with `peer` no longer counts towards the limit of the gateway.
    pub(super) fn get_flow_release_ns(&mut self, peer: Endpoint) -> u64 {
        self.find_flow(peer).map_or(0, |flow| flow.get_release_ns())
    }

    pub(super) fn expire_flow(&mut self, peer: Endpoint) {
        self.find_flow(peer).into_iter().for_each(|flow| flow.expiry_ns = 0);
    }

    pub(super) fn list_expiries(&self) -> impl Iterator<Item = (Endpoint, u64)> {
        self.list_flows().map(|flow| (flow.get_peer(), flow.expiry_ns))
    }

    #[inline(always)]
    pub(super) fn record_packet(&mut self, packet: &FlowPacket) {
        if packet.protocol == Protocol::Icmp {
            return;
        }
        let is_refresh = packet.is_outbound || self.refreshes_on_inbound || packet.tcp_flags & SegmentHeader::SYN != 0;
        let timeout_ns = is_refresh.then_some(self.timeout_ns);
        if self.first_flow.get_peer() == packet.peer {
            self.first_flow.record_packet(packet, timeout_ns);
        } else {
            self.record_later_flow(packet, timeout_ns);
        }
    }

    #[inline(never)]
    fn record_later_flow(&mut self, packet: &FlowPacket, timeout_ns: Option<u64>) {
        let LaterFlows { expiry_ns, flows } = &mut **self.later_flows.get_or_insert_default();
        let mut update_flow = |peer, update: &dyn Fn(&mut Flow)| {
            sweep_if_full(flows, |_, flow| flow.expiry_ns > packet.now_ns);
            let flow = flows.entry(peer).or_insert_with(|| Flow::new(peer));
            update(flow);
            flow.expiry_ns
        };
        let flow_expiry_ns = update_flow(packet.peer, &|flow| flow.record_packet(packet, timeout_ns));
        *expiry_ns = flow_expiry_ns.max(*expiry_ns);
        if self.nat_type == NatType::AddressRestricted {
            update_flow(Endpoint { port: 0, ..packet.peer }, &|flow| {
                flow.expiry_ns = flow.expiry_ns.max(flow_expiry_ns)
            });
        }
    }
}
