//! IPv4 network address and port translation.
//!
//! A gateway is adjacent to its private hosts: it translates a source when the packet is sent, and a destination when
//! the packet arrives.

use super::faults::Effect;
use super::packet::{Packet, PacketHeader};
use crate::Rng;
use crate::time::to_nanoseconds;
use crate::world::World;
use relaysim_model::{AddressId, DropReason, Endpoint, EventKind, HostId, Protocol};
use rustc_hash::{FxHashMap, FxHashSet};
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

const FIRST_PUBLIC_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const MIN_PUBLIC_PORT: u16 = 1024;

/// Which flows share a mapping, and which peers can send through it.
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
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Nat {
    nat_type: NatType,
    udp_timeout: Duration,
    tcp_timeout: Duration,
    refreshes_on_inbound: bool,
}

impl Nat {
    /// A gateway whose idle mappings expire after 30 seconds for UDP, and after 124 minutes for TCP.
    pub fn new(nat_type: NatType) -> Self {
        let (udp_timeout, tcp_timeout) = (Duration::from_secs(30), Duration::from_secs(124 * 60));
        Self { nat_type, udp_timeout, tcp_timeout, refreshes_on_inbound: true }
    }

    /// Sets how long an idle UDP mapping lasts.
    #[must_use]
    pub fn udp_timeout(self, udp_timeout: Duration) -> Self {
        Self { udp_timeout, ..self }
    }

    /// Sets how long an idle TCP mapping lasts.
    #[must_use]
    pub fn tcp_timeout(self, tcp_timeout: Duration) -> Self {
        Self { tcp_timeout, ..self }
    }

    /// Sets whether inbound packets keep a mapping alive. By default they do, as in Linux.
    #[must_use]
    pub fn refresh_on_inbound(self, refreshes_on_inbound: bool) -> Self {
        Self { refreshes_on_inbound, ..self }
    }

    fn get_timeout_ns(&self, protocol: Protocol) -> u64 {
        to_nanoseconds(if protocol == Protocol::Tcp { self.tcp_timeout } else { self.udp_timeout })
    }

    /// Reduces `peer` to the part that the gateway compares.
    fn mask_peer(&self, peer: Endpoint) -> Option<Endpoint> {
        match self.nat_type {
            NatType::FullCone => None,
            NatType::AddressRestricted => Some(Endpoint { port: 0, ..peer }),
            NatType::PortRestricted | NatType::Symmetric => Some(peer),
        }
    }
}

/// The public address of a gateway.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct GatewayId(AddressId);

pub(super) type NatTable = FxHashMap<GatewayId, Gateway>;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct MappingKey {
    protocol: Protocol,
    private: Endpoint,
    /// Set for a symmetric gateway.
    destination: Option<Endpoint>,
}

struct Mapping {
    key: MappingKey,
    host: HostId,
    expiry_ns: u64,
    admitted_peers: FxHashSet<Option<Endpoint>>,
}

pub(super) struct Gateway {
    settings: Nat,
    rng: Rng,
    /// The inverse of `mappings`.
    public_ports: FxHashMap<MappingKey, u16>,
    /// An expired mapping stays until its key or its port is used again.
    mappings: FxHashMap<(Protocol, u16), Mapping>,
}

/// An ICMP error uses the mapping of the datagram that provoked it.
fn get_mapping_protocol(header: &PacketHeader) -> Protocol {
    if header.protocol == Protocol::Icmp { Protocol::Udp } else { header.protocol }
}

impl Gateway {
    fn find_live_port(&self, key: MappingKey, now_ns: u64) -> Option<u16> {
        self.public_ports.get(&key).copied().filter(|&port| self.mappings[&(key.protocol, port)].expiry_ns > now_ns)
    }

    /// Maps `key` to a random free port. If there is none, the least recently used mapping is evicted.
    fn create_mapping(&mut self, key: MappingKey, host: HostId, now_ns: u64) -> u16 {
        let first_port = self.rng.draw_between(MIN_PUBLIC_PORT.into(), u16::MAX.into()) as u16;
        let ports = (first_port..=u16::MAX).chain(MIN_PUBLIC_PORT..first_port);
        let get_expiry_ns =
            |port: &u16| self.mappings.get(&(key.protocol, *port)).map_or(0, |mapping| mapping.expiry_ns);
        let free_port = ports.clone().find(|port| get_expiry_ns(port) <= now_ns);
        let port = free_port.or_else(|| ports.min_by_key(get_expiry_ns)).expect("the port range is not empty");
        if let Some(previous_port) = self.public_ports.insert(key, port) {
            self.mappings.remove(&(key.protocol, previous_port));
        }
        let mapping = Mapping { key, host, expiry_ns: 0, admitted_peers: FxHashSet::default() };
        if let Some(evicted) = self.mappings.insert((key.protocol, port), mapping) {
            self.public_ports.remove(&evicted.key);
        }
        port
    }
}

impl World {
    /// Creates a gateway without hosts. `name` keys its random stream.
    pub(super) fn create_gateway(&mut self, name: &str, settings: Nat) -> Result<(GatewayId, IpAddr), String> {
        if settings.udp_timeout.is_zero() || settings.tcp_timeout.is_zero() {
            return Err("a NAT gateway needs a nonzero udp_timeout and tcp_timeout".to_owned());
        }
        let ip = Ipv4Addr::from_bits(FIRST_PUBLIC_ADDRESS.to_bits() + self.network.nat.len() as u32).into();
        let id = GatewayId(self.intern_address(ip).id);
        let rng = Rng::from_name(self.seed, &format!("nat/{name}"));
        self.network
            .nat
            .insert(id, Gateway { settings, rng, public_ports: Default::default(), mappings: Default::default() });
        Ok((id, ip))
    }

    pub(super) fn attach_to_gateway(&mut self, hosts: &str, gateway: GatewayId) -> Result<(), String> {
        for host in self.match_hosts(hosts)? {
            if self.update_extensions(host, |extensions| extensions.gateway.replace(gateway)).is_some() {
                return Err(format!("{} is already behind a NAT gateway", self.host(host).name));
            }
        }
        Ok(())
    }

    pub(super) fn find_gateway(&self, host: HostId) -> Option<GatewayId> {
        self.get_extensions(host)?.gateway
    }

    pub(crate) fn is_behind_nat(&self, host: HostId) -> bool {
        self.find_gateway(host).is_some()
    }

    pub(super) fn is_addressed_to_gateway(&self, header: &PacketHeader) -> bool {
        self.find_gateway(header.destination_host) == Some(GatewayId(header.destination_address))
    }

    fn gateway_mut(&mut self, gateway: GatewayId) -> &mut Gateway {
        self.network.nat.get_mut(&gateway).expect("gateways are never removed")
    }

    pub(super) fn delete_nat_mappings(&mut self, host: HostId) {
        let gateway = self.gateway_mut(self.find_gateway(host).expect("the fault was checked"));
        for (_, mapping) in gateway.mappings.extract_if(|_, mapping| mapping.host == host) {
            gateway.public_ports.remove(&mapping.key);
        }
    }

    /// Translates the source, and finds the destination host. It exists if the result is `Ok`.
    pub(super) fn translate_on_send(&mut self, header: &mut PacketHeader) -> Result<(), DropReason> {
        if !self.network.nat.is_empty() && self.network.addresses.get_ip(header.source_address).is_ipv4() {
            let target = GatewayId(header.destination_address);
            let is_to_gateway = self.network.nat.contains_key(&target);
            let private_network = self.find_gateway(header.destination_host).filter(|_| !is_to_gateway);
            match (self.find_gateway(header.source_host), private_network) {
                (Some(gateway), None) => self.translate_source(gateway, header)?,
                (source_network, _) if source_network != private_network => return Err(DropReason::NoRoute),
                _ => {}
            }
            if is_to_gateway {
                let mapping =
                    self.gateway_mut(target).mappings.get(&(get_mapping_protocol(header), header.destination_port));
                let host = mapping.ok_or(DropReason::NoNatMapping)?.host;
                if header.destination_host != host {
                    (header.destination_host, header.addressee) = (host, self.get_addressee(host));
                }
            }
        }
        if header.destination_host == HostId::NONE { Err(DropReason::NoRoute) } else { Ok(()) }
    }

    fn translate_source(&mut self, gateway_id: GatewayId, header: &mut PacketHeader) -> Result<(), DropReason> {
        let (now_ns, host, is_error) = (self.clock.now_ns(), header.source_host, header.protocol == Protocol::Icmp);
        let can_create = !is_error && !self.list_effects(host).any(|effect| matches!(effect, Effect::NatOutage));
        let gateway = self.gateway_mut(gateway_id);
        let (protocol, private, settings) = (get_mapping_protocol(header), header.source(), gateway.settings);
        let destination = (settings.nat_type == NatType::Symmetric).then(|| header.destination());
        let key = MappingKey { protocol, private, destination };
        let live_port = gateway.find_live_port(key, now_ns);
        let port = match live_port {
            Some(port) => port,
            None if can_create => gateway.create_mapping(key, host, now_ns),
            None => return Err(DropReason::NoNatMapping),
        };
        if !is_error {
            let mapping = gateway.mappings.get_mut(&(protocol, port)).expect("the port is mapped");
            mapping.expiry_ns = now_ns + settings.get_timeout_ns(protocol);
            mapping.admitted_peers.insert(settings.mask_peer(header.destination()));
        }
        (header.source_address, header.source_port) = (gateway_id.0, port);
        if live_port.is_none() {
            self.record_event(host, EventKind::NatMapping { protocol, private, public: header.source() }, &[]);
        }
        Ok(())
    }

    pub(super) fn translate_on_arrival(&mut self, packet: Packet) -> Result<Packet, DropReason> {
        if !self.is_addressed_to_gateway(&packet) {
            return Ok(packet);
        }
        let now_ns = self.clock.now_ns();
        let Gateway { settings, mappings, .. } = self.gateway_mut(GatewayId(packet.destination_address));
        let mapping = mappings
            .get_mut(&(get_mapping_protocol(&packet), packet.destination_port))
            .filter(|mapping| mapping.host == packet.destination_host && mapping.expiry_ns > now_ns)
            .filter(|mapping| mapping.admitted_peers.contains(&settings.mask_peer(packet.source())))
            .ok_or(DropReason::NoNatMapping)?;
        if settings.refreshes_on_inbound && packet.protocol != Protocol::Icmp {
            mapping.expiry_ns = now_ns + settings.get_timeout_ns(packet.protocol);
        }
        let Endpoint { address: destination_address, port: destination_port } = mapping.key.private;
        Ok(Packet::new(PacketHeader { destination_address, destination_port, ..*packet }, packet.payload()))
    }
}
