//! NAT gateways: address and port translation for IPv4, and a stateful firewall for both families.
//!
//! A gateway is adjacent to its private hosts: it translates a source when the packet leaves its host, and a destination
//! when the packet arrives. Only those hosts use its mappings. Senders select a link as `routing` describes.

mod flow_limit;
mod mapping;
mod port_queue;
mod routing;
mod settings;

pub(super) use mapping::FlowPacket;
pub use settings::{Nat, NatType};

use super::interface::Interface;
use super::packet::PacketHeader;
use crate::rng::Rng;
use flow_limit::{FlowKey, FlowTable};
use mapping::{Mapping, PrivateKey};
use port_queue::{MIN_PUBLIC_PORT, PortQueue};
use relaysim_model::{AddressId, DropReason, Endpoint, HostId, Protocol, SegmentHeader};
use relaysim_prefetch::prefetch_lines;
use rustc_hash::FxHashMap;
use slab::Slab;
use std::num::NonZeroU32;

/// A gateway that draws this many used ports in a row continues with a `PortQueue`.
const MAX_DRAW_COUNT: usize = 16;

/// An index in `NatTable::gateways`, plus one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct GatewayId(NonZeroU32);

impl GatewayId {
    fn get_index(self) -> usize {
        self.0.get() as usize - 1
    }
}

/// An index in `NatTable::mappings`.
#[derive(Clone, Copy)]
pub(super) struct MappingId(u32);

impl MappingId {
    pub(super) const NONE: Self = Self(u32::MAX);
}

/// The protocol and the public endpoint of a mapping. An IPv6 address can move to another host, so it has its host.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct PublicKey(u64, HostId);

impl PublicKey {
    fn new(protocol: Protocol, public: Endpoint, ipv6_host: Option<HostId>) -> Self {
        let bits = u64::from(public.address.0) << 24 | u64::from(public.port) << 8 | protocol as u64;
        Self(bits, ipv6_host.unwrap_or(HostId::NONE))
    }

    fn from_mapping(mapping: &Mapping) -> Self {
        Self::new(mapping.protocol, mapping.public, (mapping.public == mapping.private).then_some(mapping.host))
    }
}

pub(super) struct Gateway {
    settings: Nat,
    public_address: AddressId,
    /// Ascending.
    pub(super) hosts: Vec<HostId>,
    /// For UDP and TCP.
    port_queues: [Option<Box<PortQueue>>; 2],
    routes: routing::PortRoutes,
    /// Only with a `max_flow_count`.
    flows: Option<Box<FlowTable>>,
}

impl Gateway {
    fn get_port_queue(&mut self, protocol: Protocol) -> &mut Option<Box<PortQueue>> {
        &mut self.port_queues[usize::from(protocol == Protocol::Tcp)]
    }

    /// Follows every change that can end the flows of `mapping` with `peers` sooner.
    #[inline(never)]
    fn reset_bounds(&mut self, mapping: &Mapping, peers: impl IntoIterator<Item = Endpoint>) {
        self.reset_port_bound(mapping);
        if let Some(flows) = &mut self.flows {
            let (host, mapping) = (mapping.host, mapping.get_private_key());
            peers.into_iter().for_each(|peer| flows.set_bound(FlowKey { host, mapping, peer }, 0));
        }
    }

    /// Follows every change that can make the public endpoint of `mapping` free sooner.
    fn reset_port_bound(&mut self, mapping: &Mapping) {
        if mapping.public.address == self.public_address
            && let Some(queue) = self.get_port_queue(mapping.protocol)
        {
            queue.reset_bound(mapping.public.port);
        }
    }
}

/// What a gateway knows about one of its hosts.
struct PrivateHost {
    rng: Rng,
    /// It includes expired mappings, until it is swept.
    mappings: FxHashMap<PrivateKey, MappingId>,
    /// The length of `mappings` at which that is next swept. Its capacity would allow three expired mappings per live one.
    sweep_length: usize,
    /// Whether the host has had a `nat_rebind` fault.
    is_rebound: bool,
    /// The expiry of each TCP flow whose mapping such a fault deleted. It continues from a new port.
    rebound_flows: FxHashMap<(PrivateKey, Endpoint), u64>,
}

#[derive(Default)]
pub(super) struct NatTable {
    gateways: Vec<Gateway>,
    /// By public address.
    gateway_ids: FxHashMap<AddressId, GatewayId>,
    private_hosts: FxHashMap<HostId, PrivateHost>,
    /// Each has one entry in `public_index`, and one in the `mappings` of its host.
    mappings: Slab<Mapping>,
    /// The address of mapping 0. Indexing the table would wait for the line that tells whether the entry is vacant.
    table_address: usize,
    public_index: FxHashMap<PublicKey, MappingId>,
}

/// The public endpoint of an outbound packet.
pub(super) enum Translation {
    Existing(Endpoint),
    Created(Endpoint),
}

impl NatTable {
    pub(super) fn list_streams(&mut self) -> impl Iterator<Item = &mut Rng> {
        self.private_hosts.values_mut().map(|host| &mut host.rng)
    }

    pub(super) fn list_gateways(&self) -> &[Gateway] {
        &self.gateways
    }

    pub(super) fn add_gateway(&mut self, settings: Nat, public_address: AddressId) -> GatewayId {
        let (hosts, port_queues, routes) = Default::default();
        self.gateways.push(Gateway { settings, public_address, hosts, port_queues, routes, flows: None });
        let id = GatewayId(NonZeroU32::new(self.gateways.len() as u32).expect("the table is not empty"));
        self.gateway_ids.insert(public_address, id);
        id
    }

    /// Puts `host` behind the gateway `id`, and returns its public address. `rng` draws the host's ports.
    pub(super) fn add_private_host(&mut self, id: GatewayId, host: HostId, rng: Rng) -> AddressId {
        let (mappings, rebound_flows) = Default::default();
        self.private_hosts
            .insert(host, PrivateHost { rng, mappings, sweep_length: 0, is_rebound: false, rebound_flows });
        self.gateways[id.get_index()].hosts.push(host);
        self.gateways[id.get_index()].public_address
    }

    #[inline(always)]
    pub(super) fn prefetch_mapping(&self, id: MappingId) {
        if id.0 != MappingId::NONE.0 {
            prefetch_lines((self.table_address as *const Mapping).wrapping_add(id.0 as usize), 1);
        }
    }

    fn get_private_key(&self, id: GatewayId, header: &PacketHeader, is_ipv4: bool) -> PrivateKey {
        let is_symmetric = is_ipv4 && self.gateways[id.get_index()].settings.nat_type == NatType::Symmetric;
        let destination = is_symmetric.then_some(header.destination());
        PrivateKey { protocol: header.get_flow_protocol(), private: header.source(), destination }
    }

    fn find_live_mapping(&self, host: HostId, key: PrivateKey, now_ns: u64) -> Option<MappingId> {
        self.private_hosts[&host].mappings.get(&key).copied().filter(|id| self.mappings[id.0 as usize].is_live(now_ns))
    }

    /// Returns the endpoint of the mapping that the gateway `id` has for an outbound packet at its `scheduled_ns`.
    pub(super) fn find_public_endpoint(&self, id: GatewayId, header: &PacketHeader, is_ipv4: bool) -> Option<Endpoint> {
        let key = self.get_private_key(id, header, is_ipv4);
        self.find_live_mapping(header.source_host, key, header.scheduled_ns)
            .map(|id| self.mappings[id.0 as usize].public)
    }

    /// Translates a packet that leaves the private network of its source, which has `interface`.
    #[inline(always)]
    pub(super) fn translate_source(
        &mut self,
        interface: &mut Interface,
        header: &PacketHeader,
        packet: &FlowPacket,
        is_ipv4: impl FnOnce() -> bool,
    ) -> Result<Translation, DropReason> {
        if let Some(mapping) = self.mappings.get_mut(interface.recent_mapping.0 as usize)
            && (mapping.host, mapping.protocol, mapping.private)
                == (header.source_host, packet.protocol, header.source())
            && mapping.has_live_flow(packet.peer, packet.now_ns)
        {
            let public = mapping.public;
            self.record_packet(interface, packet);
            return Ok(Translation::Existing(public));
        }
        self.translate_other_source(interface, header, packet, is_ipv4())
    }

    #[inline(never)]
    fn translate_other_source(
        &mut self,
        interface: &mut Interface,
        header: &PacketHeader,
        packet: &FlowPacket,
        is_ipv4: bool,
    ) -> Result<Translation, DropReason> {
        let (gateway, host) = (interface.gateway.expect("the source has a gateway"), header.source_host);
        let (key, &FlowPacket { peer, now_ns, .. }) = (self.get_private_key(gateway, header, is_ipv4), packet);
        let can_open_flow = || {
            packet.protocol == Protocol::Udp
                || packet.tcp_flags & SegmentHeader::SYN != 0
                || self.private_hosts[&host]
                    .rebound_flows
                    .get(&(key, peer))
                    .is_some_and(|&expiry_ns| expiry_ns > now_ns)
        };
        let Some(id) = self.find_live_mapping(host, key, now_ns) else {
            can_open_flow().then_some(()).ok_or(DropReason::NoNatMapping)?;
            self.admit_flow(gateway, FlowKey { host, mapping: key, peer }, now_ns)?;
            let public = if is_ipv4 { self.choose_public_endpoint(gateway, host, key, now_ns) } else { key.private };
            let mapping = Mapping::new(&self.gateways[gateway.get_index()].settings, host, key, public, packet);
            interface.recent_mapping = self.insert_mapping(gateway, mapping, now_ns);
            return Ok(Translation::Created(public));
        };
        let mapping = &self.mappings[id.0 as usize];
        let public = mapping.public;
        if packet.protocol != Protocol::Icmp && !mapping.has_live_flow(peer, now_ns) {
            can_open_flow().then_some(()).ok_or(DropReason::NoNatMapping)?;
            self.admit_flow(gateway, FlowKey { host, mapping: key, peer }, now_ns)?;
        }
        interface.recent_mapping = id;
        self.record_packet(interface, packet);
        Ok(Translation::Existing(public))
    }

    /// Filters a packet that enters the private network of its destination, which has `interface`. Returns its private endpoint.
    #[inline(always)]
    pub(super) fn translate_destination(
        &mut self,
        interface: &mut Interface,
        header: &PacketHeader,
        packet: &FlowPacket,
        is_ipv4: impl FnOnce() -> bool,
    ) -> Result<Endpoint, DropReason> {
        let (host, protocol, public) = (header.destination_host, header.get_flow_protocol(), header.destination());
        let is_addressed =
            |mapping: &Mapping| (mapping.host, mapping.protocol, mapping.public) == (host, protocol, public);
        if !self.mappings.get(interface.recent_mapping.0 as usize).is_some_and(is_addressed) {
            let key = PublicKey::new(protocol, public, (!is_ipv4()).then_some(host));
            interface.recent_mapping = *self.public_index.get(&key).ok_or(DropReason::NoNatMapping)?;
        }
        let mapping = &self.mappings[interface.recent_mapping.0 as usize];
        let private = mapping.private;
        if mapping.host != host || !mapping.has_live_flow(packet.peer, packet.now_ns) {
            self.open_inbound_flow(interface, host, packet)?;
        }
        self.record_packet(interface, packet);
        Ok(private)
    }

    /// Filters a packet to `host` that has no flow in the `recent_mapping` of its `interface`.
    #[cold]
    fn open_inbound_flow(
        &mut self,
        interface: &Interface,
        host: HostId,
        packet: &FlowPacket,
    ) -> Result<(), DropReason> {
        let mapping = &self.mappings[interface.recent_mapping.0 as usize];
        if mapping.host != host || !mapping.admits_inbound_flow(packet) {
            return Err(DropReason::NoNatMapping);
        }
        let key = FlowKey { host, mapping: mapping.get_private_key(), peer: packet.peer };
        let gateway = interface.gateway.filter(|_| packet.protocol != Protocol::Icmp);
        gateway.map_or(Ok(()), |gateway| self.admit_flow(gateway, key, packet.now_ns))
    }

    /// Records a packet of the `recent_mapping` of `interface`.
    #[inline(always)]
    fn record_packet(&mut self, interface: &Interface, packet: &FlowPacket) {
        let mapping = &mut self.mappings[interface.recent_mapping.0 as usize];
        mapping.record_packet(packet);
        if packet.tcp_flags & (SegmentHeader::SYN | SegmentHeader::FIN | SegmentHeader::RST) != 0
            && let Some(gateway) = interface.gateway
        {
            self.gateways[gateway.get_index()].reset_bounds(mapping, [packet.peer]);
        }
    }

    /// Returns the host of the IPv4 mapping to which a packet is addressed, unless that has expired.
    pub(super) fn find_mapped_host(&self, header: &PacketHeader, now_ns: u64) -> Option<HostId> {
        let id = self.public_index.get(&PublicKey::new(header.get_flow_protocol(), header.destination(), None))?;
        Some(&self.mappings[id.0 as usize]).filter(|mapping| mapping.is_live(now_ns)).map(|mapping| mapping.host)
    }

    /// Applies a `nat_rebind` fault to `host`, which is behind `gateway`.
    pub(super) fn delete_mappings(&mut self, gateway: GatewayId, host: HostId, now_ns: u64) {
        let private_host = self.private_hosts.get_mut(&host).expect("the host has a gateway");
        private_host.is_rebound = true;
        private_host.rebound_flows.retain(|_, expiry_ns| *expiry_ns > now_ns);
        for (key, id) in private_host.mappings.drain() {
            let mapping = self.mappings.remove(id.0 as usize);
            self.public_index.remove(&PublicKey::from_mapping(&mapping));
            self.gateways[gateway.get_index()].reset_bounds(&mapping, mapping.list_expiries().map(|(peer, _)| peer));
            let flows =
                mapping.list_expiries().filter(|&(_, expiry_ns)| key.protocol == Protocol::Tcp && expiry_ns > now_ns);
            private_host.rebound_flows.extend(flows.map(|(peer, expiry_ns)| ((key, peer), expiry_ns)));
        }
    }

    /// Returns a free endpoint or, if there is none, the one that would be free first.
    fn choose_public_endpoint(&mut self, id: GatewayId, host: HostId, key: PrivateKey, now_ns: u64) -> Endpoint {
        let gateway = &mut self.gateways[id.get_index()];
        let PrivateHost { rng, is_rebound, .. } = self.private_hosts.get_mut(&host).expect("the host has a gateway");
        let address = gateway.public_address;
        let get_release_ns = |port| {
            let id = self.public_index.get(&PublicKey::new(key.protocol, Endpoint { address, port }, None));
            id.map_or(0, |id| self.mappings[id.0 as usize].get_release_ns())
        };
        let preserved_port = (gateway.settings.preserves_ports && !*is_rebound).then_some(key.private.port);
        let drawn_ports = (0..MAX_DRAW_COUNT).map(|_| rng.draw_between(MIN_PUBLIC_PORT.into(), u16::MAX.into()) as u16);
        let free_port = preserved_port.into_iter().chain(drawn_ports).find(|&port| get_release_ns(port) <= now_ns);
        let port = free_port.unwrap_or_else(|| {
            let queue = gateway.get_port_queue(key.protocol).get_or_insert_with(|| Box::new(PortQueue::new()));
            queue.find_port(now_ns, get_release_ns)
        });
        Endpoint { address, port }
    }

    /// Replaces any mapping with the private key or the public endpoint of `mapping`.
    fn insert_mapping(&mut self, gateway: GatewayId, mapping: Mapping, now_ns: u64) -> MappingId {
        let (host, private_key, public_key) =
            (mapping.host, mapping.get_private_key(), PublicKey::from_mapping(&mapping));
        if let Some(id) = self.public_index.remove(&public_key) {
            let evicted = self.mappings.remove(id.0 as usize);
            let evicted_host = self.private_hosts.get_mut(&evicted.host).expect("the host has a gateway");
            evicted_host.mappings.remove(&evicted.get_private_key());
            self.gateways[gateway.get_index()].reset_bounds(&evicted, evicted.list_expiries().map(|(peer, _)| peer));
        }
        self.gateways[gateway.get_index()].reset_port_bound(&mapping);
        let PrivateHost { mappings: host_mappings, sweep_length, .. } =
            self.private_hosts.get_mut(&host).expect("the host has a gateway");
        let mut remove_if_expired = |id: MappingId| {
            let is_live = self.mappings[id.0 as usize].is_live(now_ns);
            if !is_live {
                self.public_index.remove(&PublicKey::from_mapping(&self.mappings.remove(id.0 as usize)));
            }
            is_live
        };
        host_mappings.remove(&private_key).map(&mut remove_if_expired);
        if host_mappings.len() >= *sweep_length {
            host_mappings.retain(|_, id| remove_if_expired(*id));
            *sweep_length = host_mappings.len() * 3 / 2 + 1;
            // A sweep takes time in proportion to the capacity.
            host_mappings.shrink_to(2 * *sweep_length);
        }
        let id = MappingId(self.mappings.insert(mapping) as u32);
        self.table_address = std::ptr::from_ref(&self.mappings[id.0 as usize]).wrapping_sub(id.0 as usize).addr();
        host_mappings.insert(private_key, id);
        self.public_index.insert(public_key, id);
        id
    }
}
