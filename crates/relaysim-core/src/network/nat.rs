//! NAT gateways: address and port translation for IPv4, and a stateful firewall for both families.
//!
//! A gateway is adjacent to its private hosts: it translates a source when the packet leaves its host, and a destination
//! when the packet arrives.

use super::Network;
use super::nat_flows::{FlowPacket, MappedFlows};
use super::packet::PacketHeader;
use crate::duration::to_nanoseconds;
use crate::rng::Rng;
use relaysim_model::{AddressId, DropReason, Endpoint, EventKind, HostId, Protocol, SegmentHeader};
use rustc_hash::{FxHashMap, FxHashSet};
use std::fmt::Debug;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

const FIRST_PUBLIC_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const MIN_PUBLIC_PORT: u16 = 1024;
/// Bounds the copies of a packet to a port that any host of a gateway can get.
const MAX_CANDIDATE_COUNT: usize = 32;

/// Which flows share a mapping, and which peers can send through it.
///
/// [`Nat`] has an example.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NatType {
    /// One mapping per private endpoint, open to every peer.
    FullCone,
    /// One mapping per private endpoint, open to the IP addresses to which it has sent.
    AddressRestricted,
    /// One mapping per private endpoint, open to the endpoints to which it has sent.
    PortRestricted,
    /// One mapping per private endpoint and destination, open to that destination.
    Symmetric,
}

/// The settings of a NAT gateway, for [`Sim::add_nat`](crate::Sim::add_nat).
///
/// ```
/// # use {relaysim_core::net::{Nat, NatType}, std::time::Duration};
/// let nat = Nat::new(NatType::PortRestricted).udp_timeout(Duration::from_secs(20));
/// let gateway = nat.tcp_timeout(Duration::from_secs(350)).refresh_on_inbound(false).preserve_ports(true);
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Nat {
    nat_type: NatType,
    udp_timeout: Duration,
    tcp_timeout: Duration,
    refreshes_on_inbound: bool,
    preserves_ports: bool,
}

impl Nat {
    /// A gateway whose idle flows expire after 30 seconds for UDP, and after 124 minutes for TCP.
    pub fn new(nat_type: NatType) -> Self {
        let (udp_timeout, tcp_timeout) = (Duration::from_secs(30), Duration::from_secs(124 * 60));
        Self { nat_type, udp_timeout, tcp_timeout, refreshes_on_inbound: true, preserves_ports: false }
    }

    /// Sets how long an idle UDP flow lasts.
    #[must_use]
    pub fn udp_timeout(self, udp_timeout: Duration) -> Self {
        Self { udp_timeout, ..self }
    }

    /// Sets how long an idle TCP connection lasts. Its later segments are dropped in both directions.
    #[must_use]
    pub fn tcp_timeout(self, tcp_timeout: Duration) -> Self {
        Self { tcp_timeout, ..self }
    }

    /// Sets whether inbound packets keep a mapping alive. By default they do, as in Linux.
    #[must_use]
    pub fn refresh_on_inbound(self, refreshes_on_inbound: bool) -> Self {
        Self { refreshes_on_inbound, ..self }
    }

    /// Sets whether a mapping keeps the private port if that is free, as Linux's does. By default it gets a random
    /// port, as in carrier-grade NAT. After a `nat_rebind` fault, a host always gets random ports.
    #[must_use]
    pub fn preserve_ports(self, preserves_ports: bool) -> Self {
        Self { preserves_ports, ..self }
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        if self.udp_timeout.is_zero() || self.tcp_timeout.is_zero() {
            return Err("a NAT gateway needs a nonzero udp_timeout and tcp_timeout".to_owned());
        }
        Ok(())
    }

    fn describe_packet(&self, header: &PacketHeader, tcp_flags: u8, is_outbound: bool) -> FlowPacket {
        let timeout = if header.protocol == Protocol::Tcp { self.tcp_timeout } else { self.udp_timeout };
        let is_refresh = is_outbound || self.refreshes_on_inbound || tcp_flags & SegmentHeader::SYN != 0;
        FlowPacket {
            peer: if is_outbound { header.destination() } else { header.source() },
            is_outbound,
            tcp_flags,
            send_index: header.send_index,
            timeout_ns: is_refresh.then(|| to_nanoseconds(timeout)),
            opens_address: self.nat_type == NatType::AddressRestricted,
        }
    }
}

/// An index in `NatTable::gateways`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct GatewayId(u32);

#[derive(Default)]
pub(super) struct NatTable {
    gateways: Vec<Gateway>,
    /// By public address.
    gateway_ids: FxHashMap<AddressId, GatewayId>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct MappingKey {
    host: HostId,
    protocol: Protocol,
    private: Endpoint,
    /// Set for IPv4 through a symmetric gateway.
    destination: Option<Endpoint>,
}

struct Mapping {
    key: MappingKey,
    flows: MappedFlows,
}

pub(super) struct Gateway {
    settings: Nat,
    public_address: AddressId,
    rng: Rng,
    pub(super) hosts: Vec<HostId>,
    /// The inverse of `mappings`.
    public_endpoints: FxHashMap<MappingKey, Endpoint>,
    /// By public endpoint, which for IPv6 is the private one. An expired mapping stays until its key or its public
    /// endpoint is used again.
    mappings: FxHashMap<(Protocol, Endpoint), Mapping>,
    /// The keys that `mappings` has ever had.
    used_endpoints: FxHashSet<(Protocol, Endpoint)>,
    rebound_hosts: FxHashSet<HostId>,
    /// The expiry of each TCP flow whose mapping a `nat_rebind` fault deleted. It continues from a new port.
    rebound_flows: FxHashMap<(MappingKey, Endpoint), u64>,
}

impl Gateway {
    /// Returns the key of the mapping of an outbound packet.
    #[inline]
    fn get_key(&self, header: &PacketHeader, is_ipv4: bool) -> MappingKey {
        let destination = (is_ipv4 && self.settings.nat_type == NatType::Symmetric).then_some(header.destination());
        MappingKey {
            host: header.source_host,
            protocol: header.get_flow_protocol(),
            private: header.source(),
            destination,
        }
    }

    /// Translates an outbound packet. Returns the trace event of a new mapping.
    pub(super) fn translate_source(
        &mut self,
        header: &mut PacketHeader,
        is_ipv4: bool,
        tcp_flags: u8,
        now_ns: u64,
    ) -> Result<Option<EventKind>, DropReason> {
        let (key @ MappingKey { protocol, private, .. }, peer) = (self.get_key(header, is_ipv4), header.destination());
        let can_open_flow = header.protocol == Protocol::Udp
            || tcp_flags & SegmentHeader::SYN != 0
            || self.rebound_flows.get(&(key, peer)).is_some_and(|&expiry_ns| expiry_ns > now_ns);
        let (public, event) = if let Some(&public) = self.public_endpoints.get(&key)
            && let Some(mapping) =
                self.mappings.get_mut(&(protocol, public)).filter(|mapping| mapping.flows.expiry_ns > now_ns)
        {
            if header.protocol != Protocol::Icmp {
                if !can_open_flow && !mapping.flows.has_live_flow(peer, now_ns) {
                    return Err(DropReason::NoNatMapping);
                }
                mapping.flows.record_packet(self.settings.describe_packet(header, tcp_flags, true), now_ns);
            }
            (public, None)
        } else if can_open_flow {
            let public = if is_ipv4 { self.choose_public_endpoint(key, now_ns) } else { private };
            let mut mapping = Mapping { key, flows: MappedFlows::default() };
            mapping.flows.record_packet(self.settings.describe_packet(header, tcp_flags, true), now_ns);
            self.insert_mapping(public, mapping);
            (public, Some(EventKind::NatMapping { protocol, private, public }))
        } else {
            return Err(DropReason::NoNatMapping);
        };
        (header.source_address, header.source_port) = (public.address, public.port);
        Ok(event)
    }

    /// Filters and translates an inbound packet.
    pub(super) fn translate_destination(
        &mut self,
        header: &mut PacketHeader,
        tcp_flags: u8,
        now_ns: u64,
    ) -> Result<(), DropReason> {
        let (peer, needs_own_flow) =
            (header.source(), header.protocol == Protocol::Tcp && tcp_flags & SegmentHeader::SYN == 0);
        let is_admitted = |mapping: &Mapping| match self.settings.nat_type {
            NatType::FullCone if !needs_own_flow => mapping.flows.expiry_ns > now_ns,
            NatType::AddressRestricted if !needs_own_flow => {
                mapping.flows.has_live_flow(Endpoint { port: 0, ..peer }, now_ns)
            }
            _ => mapping.flows.has_live_flow(peer, now_ns),
        };
        let mapping = (self.mappings.get_mut(&(header.get_flow_protocol(), header.destination())))
            .filter(|mapping| mapping.key.host == header.destination_host && is_admitted(mapping))
            .ok_or(DropReason::NoNatMapping)?;
        if header.protocol != Protocol::Icmp {
            mapping.flows.record_packet(self.settings.describe_packet(header, tcp_flags, false), now_ns);
        }
        (header.destination_address, header.destination_port) = (mapping.key.private.address, mapping.key.private.port);
        Ok(())
    }

    /// Returns the host of the mapping to which a packet is addressed, unless that has expired by `time_ns`.
    pub(super) fn find_mapped_host(&self, header: &PacketHeader, time_ns: u64) -> Option<HostId> {
        let mapping = self.mappings.get(&(header.get_flow_protocol(), header.destination()))?;
        (mapping.flows.expiry_ns > time_ns).then_some(mapping.key.host)
    }

    /// Returns the hosts that can draw the destination port of a packet, if its sender can only have guessed that port.
    fn list_hosts_of_unused_port(&self, header: &PacketHeader) -> &[HostId] {
        let is_unused = header.destination_port >= MIN_PUBLIC_PORT
            && !self.used_endpoints.contains(&(header.get_flow_protocol(), header.destination()));
        if is_unused && self.hosts.len() <= MAX_CANDIDATE_COUNT { &self.hosts } else { &[] }
    }

    pub(super) fn delete_mappings(&mut self, host: HostId) {
        self.rebound_hosts.insert(host);
        for (_, mapping) in self.mappings.extract_if(|_, mapping| mapping.key.host == host) {
            let Mapping { key, flows } = mapping;
            self.public_endpoints.remove(&key);
            if key.protocol == Protocol::Tcp {
                self.rebound_flows.extend(flows.list_expiries().map(|(peer, expiry_ns)| ((key, peer), expiry_ns)));
            }
        }
    }

    /// Returns a free endpoint or, if there is none, the one that would be free first.
    #[cold]
    fn choose_public_endpoint(&mut self, key: MappingKey, now_ns: u64) -> Endpoint {
        let preserves_port = self.settings.preserves_ports && !self.rebound_hosts.contains(&key.host);
        let first_port = self.rng.draw_between(MIN_PUBLIC_PORT.into(), u16::MAX.into()) as u16;
        let ports = preserves_port.then_some(key.private.port).into_iter();
        let ports = ports.chain(first_port..=u16::MAX).chain(MIN_PUBLIC_PORT..first_port);
        let endpoints = ports.map(|port| Endpoint { address: self.public_address, port });
        let get_release_ns = |public: &Endpoint| {
            self.mappings.get(&(key.protocol, *public)).map_or(0, |mapping| mapping.flows.get_release_ns())
        };
        let free_endpoint = endpoints.clone().find(|public| get_release_ns(public) <= now_ns);
        free_endpoint.or_else(|| endpoints.min_by_key(get_release_ns)).expect("the port range is not empty")
    }

    #[cold]
    fn insert_mapping(&mut self, public: Endpoint, mapping: Mapping) {
        let key = mapping.key;
        self.used_endpoints.insert((key.protocol, public));
        if let Some(previous) = self.public_endpoints.insert(key, public) {
            self.mappings.remove(&(key.protocol, previous));
        }
        if let Some(evicted) = self.mappings.insert((key.protocol, public), mapping) {
            self.public_endpoints.remove(&evicted.key);
        }
    }
}

impl NatTable {
    pub(super) fn list_streams(&mut self) -> impl Iterator<Item = &mut Rng> {
        self.gateways.iter_mut().map(|gateway| &mut gateway.rng)
    }

    pub(super) fn get_next_public_ip(&self) -> IpAddr {
        Ipv4Addr::from_bits(FIRST_PUBLIC_ADDRESS.to_bits() + self.gateways.len() as u32).into()
    }

    pub(super) fn add_gateway(&mut self, settings: Nat, public_address: AddressId, rng: Rng) -> GatewayId {
        let (id, (public_endpoints, mappings, used_endpoints, rebound_hosts, rebound_flows)) =
            (GatewayId(self.gateways.len() as u32), Default::default());
        self.gateways.push(Gateway {
            settings,
            public_address,
            rng,
            hosts: Vec::new(),
            public_endpoints,
            mappings,
            used_endpoints,
            rebound_hosts,
            rebound_flows,
        });
        self.gateway_ids.insert(public_address, id);
        id
    }

    #[inline]
    pub(super) fn find_gateway(&self, public_address: AddressId) -> Option<&Gateway> {
        self.gateway_ids.get(&public_address).map(|id| &self.gateways[id.0 as usize])
    }

    /// Returns the endpoint of the latest mapping that the gateway `id` has for an outbound packet.
    pub(super) fn find_public_endpoint(&self, id: GatewayId, header: &PacketHeader, is_ipv4: bool) -> Option<Endpoint> {
        let gateway = &self.gateways[id.0 as usize];
        gateway.public_endpoints.get(&gateway.get_key(header, is_ipv4)).copied()
    }

    #[inline]
    pub(super) fn get_gateway_mut(&mut self, id: GatewayId) -> &mut Gateway {
        &mut self.gateways[id.0 as usize]
    }
}

impl Network {
    /// Returns the gateway in front of `host`, which may be `NONE`.
    #[inline]
    pub(super) fn find_host_gateway(&self, host: HostId) -> Option<GatewayId> {
        self.extensions.get(host.0 as usize)?.gateway
    }

    /// Selects the host whose link carries a packet that leaves for `gateway` at its `scheduled_ns`.
    ///
    /// The mapping can appear while the packet is in flight, so without one this is the host that is likely to get it.
    pub(super) fn predict_private_host(&self, gateway: &Gateway, header: &PacketHeader) -> Option<HostId> {
        let find_likely_host = || match gateway.hosts[..] {
            [host] => Some(host),
            _ if gateway.settings.preserves_ports => self.list_hosts_with_port(gateway, header).next(),
            _ => None,
        };
        gateway
            .find_mapped_host(header, header.scheduled_ns)
            .or_else(find_likely_host)
            .or_else(|| gateway.find_mapped_host(header, 0))
            .or_else(|| gateway.list_hosts_of_unused_port(header).first().copied())
    }

    /// Lists the hosts of `gateway` that have bound the destination port of a packet.
    fn list_hosts_with_port(&self, gateway: &Gateway, header: &PacketHeader) -> impl Iterator<Item = HostId> {
        gateway.hosts.iter().copied().filter(|&host| match header.protocol {
            Protocol::Tcp => self.tcp.is_port_bound(host, header.destination_port),
            _ => self.udp.is_port_bound(host, header.destination_port),
        })
    }

    /// Returns the hosts that can get the mapping of a packet while it is in flight, if there are several.
    #[inline]
    pub(super) fn list_candidate_hosts(&self, header: &PacketHeader) -> Option<Vec<HostId>> {
        let gateway = self.nat.find_gateway(header.destination_address).filter(|gateway| {
            gateway.hosts.len() > 1 && gateway.find_mapped_host(header, header.scheduled_ns).is_none()
        })?;
        let mut hosts = Vec::new();
        if gateway.settings.preserves_ports {
            hosts.extend(self.list_hosts_with_port(gateway, header));
        }
        if hosts.is_empty() {
            hosts.extend(gateway.list_hosts_of_unused_port(header));
        }
        (hosts.len() > 1).then_some(hosts)
    }

    pub(crate) fn is_behind_nat(&self, host: HostId) -> bool {
        self.find_host_gateway(host).is_some()
    }
}
