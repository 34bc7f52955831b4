//! Choosing the source address and the destination host of a packet, for UDP and TCP alike.

use super::Network;
use super::address::{AddressTable, InternedAddress, is_broadcast, is_group_address};
use super::binding::{Device, LocalAddress};
use super::errno::Errno;
use super::faults::PacketEnd;
use super::host::HostTable;
use super::packet::PacketHeader;
use super::service::ServiceTable;
use super::tcp::WIRE_HEADER_LENGTH;
use crate::timeline::Timeline;
use relaysim_model::{AddressId, Endpoint, HostId, Link, Protocol, SegmentHeader};
use std::hint::cold_path;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

/// The two ends of a packet's path.
#[derive(Clone, Copy)]
pub(super) struct Route {
    pub(super) source: Endpoint,
    pub(super) destination: Endpoint,
    pub(super) source_host: HostId,
    /// `NONE` if the destination address is unassigned, or that of a group, a service or a NAT gateway.
    /// It is outdated if the address has moved; the slow path then finds the new owner.
    pub(super) destination_host: HostId,
}

impl PacketHeader {
    #[inline]
    pub(super) fn get_route(&self) -> Route {
        let &Self { source_host, destination_host, .. } = self;
        Route { source: self.source(), destination: self.destination(), source_host, destination_host }
    }

    /// The size of the unfragmented IP packet. The payload of a TCP packet includes its header.
    #[inline]
    pub(super) fn get_wire_size(&self, addresses: &AddressTable) -> u32 {
        let ip_header_size = if addresses.is_ipv4(self.source_address) { 20 } else { 40 };
        let size = ip_header_size + u32::from(self.length);
        if self.protocol == Protocol::Tcp { size - SegmentHeader::LENGTH as u32 + WIRE_HEADER_LENGTH } else { size + 8 }
    }

    /// The route of a reply.
    #[inline]
    pub(super) fn reverse_route(&self) -> Route {
        Route {
            source: self.destination(),
            destination: self.source(),
            source_host: self.destination_host,
            destination_host: self.source_host,
        }
    }
}

impl AddressTable {
    /// Whether the destination of `route` is its source host now.
    #[inline]
    pub(super) fn is_local_route(&self, hosts: &HostTable, services: &ServiceTable, route: Route) -> bool {
        if hosts.get_settings(route.source_host).can_lose_address() {
            let address = route.destination.address;
            return self.is_assigned(services, route.source_host, address)
                || route.source_host == route.destination_host
                    && self.has_address(services, route.source_host, address);
        }
        route.source_host == route.destination_host
    }

    /// Fails, as Linux's route lookup does, if the host no longer has the source address of `route`.
    pub(super) fn check_source_address(
        &self,
        hosts: &HostTable,
        services: &ServiceTable,
        route: Route,
    ) -> Result<(), Errno> {
        let is_lost = hosts.get_settings(route.source_host).can_lose_address()
            && !self.has_address(services, route.source_host, route.source.address);
        if is_lost { Err(Errno::NetworkUnreachable) } else { Ok(()) }
    }

    /// The result of `find_route` and `check_send` for a datagram in the usual case: from the primary IPv4 address of
    /// `host` to that of a host, a service or a gateway, without an error.
    #[inline(always)]
    pub(super) fn find_direct_route(
        &self,
        hosts: &HostTable,
        host: HostId,
        local: LocalAddress,
        local_port: u16,
        destination_ip: Ipv4Addr,
        destination_port: u16,
    ) -> Option<Route> {
        let (addresses, interface) = (self, hosts.get_interface(host));
        let target = addresses.find_consecutive_address(destination_ip)?;
        if !local.accepts_ipv4
            || local.address.is_some_and(|address| address != interface.ipv4)
            || local.device == Some(Device::Loopback)
            || interface.fails_sends
        {
            cold_path();
            return None;
        }
        Some(Route {
            source: Endpoint { address: interface.ipv4, port: local_port },
            destination: Endpoint { address: target.id, port: destination_port },
            source_host: host,
            destination_host: target.owner,
        })
    }

    /// An IPv6 socket sees IPv4 addresses in their mapped form.
    #[inline(always)]
    pub(super) fn to_socket_address(&self, endpoint: Endpoint, is_ipv6_socket: bool) -> SocketAddr {
        if let Some(ip) = self.get_ipv4(endpoint.address).filter(|_| !is_ipv6_socket) {
            return (ip, endpoint.port).into();
        }
        match self.get_ip(endpoint.address) {
            IpAddr::V4(ip) if is_ipv6_socket => (ip.to_ipv6_mapped(), endpoint.port).into(),
            ip => (ip, endpoint.port).into(),
        }
    }

    /// Returns the source address and the destination, for an `ip` that is not on `device`.
    ///
    /// Linux sends an IPv4 packet on that device, where only a group can receive it.
    #[cold]
    fn find_route_on_wrong_device(
        &mut self,
        timeline: &mut Timeline,
        device: Device,
        ip: IpAddr,
    ) -> Result<(AddressId, InternedAddress), Errno> {
        if ip.is_ipv6() && !(device == Device::Loopback && ip.is_multicast()) {
            return Err(Errno::NetworkUnreachable);
        }
        let [source, id] = [get_localhost(ip), ip].map(|ip| self.intern_address(timeline, ip).id);
        Ok((source, InternedAddress { id, owner: HostId::NONE }))
    }

    /// Returns the source address and the destination, where either is a loopback or unspecified address.
    #[inline(never)]
    fn find_loopback_route(
        &mut self,
        timeline: &mut Timeline,
        host: HostId,
        bound_address: Option<AddressId>,
        ip: IpAddr,
    ) -> Result<(AddressId, InternedAddress), Errno> {
        let localhost = get_localhost(ip);
        let source_address = bound_address.unwrap_or_else(|| self.intern_address(timeline, localhost).id);
        let ip = match ip {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => self.get_ip(source_address),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => localhost,
            ip => ip,
        };
        let InternedAddress { id, owner } = self.intern_address(timeline, ip);
        let is_local = owner == host || ip.is_loopback() && !is_broadcast(ip);
        if !is_local && ip.is_ipv4() && !is_group_address(ip) {
            return Err(Errno::InvalidArgument);
        }
        // Linux sends an IPv6 packet from ::1 to another host, which discards it.
        Ok((source_address, InternedAddress { id, owner: if is_local { host } else { HostId::NONE } }))
    }
}

impl HostTable {
    /// Hosts of one class have equal link settings towards every other host.
    pub(crate) fn get_link_class(&self, host: HostId) -> u32 {
        self.get_interface(host).link_class.0
    }
}

impl Network {
    #[inline(never)]
    fn check_extended_send(&self, protocol: Protocol, route: Route) -> Result<(), Errno> {
        self.addresses.check_source_address(&self.hosts, &self.services, route)?;
        self.find_send_error(protocol, route).map_or(Ok(()), Err)
    }

    /// Returns the error of a system call that sends a packet on `route`.
    #[inline(always)]
    pub(super) fn check_send(&self, protocol: Protocol, route: Route) -> Result<(), Errno> {
        if self.hosts.get_interface(route.source_host).is_extended() {
            cold_path();
            return self.check_extended_send(protocol, route);
        }
        Ok(())
    }

    /// Returns the header of a packet that leaves on `route` at `now_ns`, if it crosses a link.
    pub(super) fn create_routed_header(&self, protocol: Protocol, route: Route, now_ns: u64) -> Option<PacketHeader> {
        let mut header = PacketHeader { scheduled_ns: now_ns, ..PacketHeader::new(protocol, 0) };
        (header.source_address, header.source_port) = (route.source.address, route.source.port);
        (header.destination_address, header.destination_port) = (route.destination.address, route.destination.port);
        header.source_host = route.source_host;
        self.predict_public_source(&mut header);
        header.destination_host = self
            .predict_destination_host(&header)
            .filter(|_| !self.addresses.is_local_route(&self.hosts, &self.services, route))?;
        Some(header)
    }

    /// The MTU of the link that the TCP segments on `route` cross now or after its fault, if it has one that TCP knows.
    pub(super) fn get_path_mtu(&mut self, route: Route, now_ns: u64) -> Option<u16> {
        let header = self.create_routed_header(Protocol::Tcp, route, now_ns)?;
        let (current_link, _) = self.find_packet_link(&header, PacketEnd::Source);
        let links =
            [current_link, self.links.get_configured_link(&self.hosts, header.source_host, header.destination_host)];
        links.into_iter().filter_map(|link| self.links.get_model(link).get_tcp_mtu()).min()
    }

    /// The link that the test has set from `source` to `destination`.
    pub(crate) fn get_link_settings(&self, source: HostId, destination: HostId) -> Link {
        self.links.get_settings(self.links.find_link(source, destination))
    }

    /// Routes from a socket of `host` to `destination`, as `connect` does or, for a single datagram, `sendto`.
    #[inline(always)]
    pub(super) fn find_route(
        &mut self,
        timeline: &mut Timeline,
        host: HostId,
        local: LocalAddress,
        local_port: u16,
        destination: SocketAddr,
        is_connect: bool,
    ) -> Result<Route, Errno> {
        let ip = destination.ip().to_canonical();
        if destination.is_ipv6() && (!local.is_ipv6 || ip.is_ipv6() && !local.accepts_ipv6) {
            cold_path();
            return Err(Errno::AddressFamilyNotSupported);
        }
        if ip.is_ipv4() && !local.accepts_ipv4 {
            cold_path();
            return Err(Errno::NetworkUnreachable);
        }
        // A broadcast or multicast address cannot be a source.
        let bound_address = local.address.filter(|&address| !self.addresses.is_group(address));
        let is_bound_to_loopback = bound_address.is_some_and(|address| self.addresses.is_loopback(address));
        let (source_address, target) = if let Some(device) = local.device
            && !ip.is_unspecified()
            && !device.carries_address(ip)
        {
            self.addresses.find_route_on_wrong_device(timeline, device, ip)?
        } else if ip.is_loopback() || ip.is_unspecified() || is_bound_to_loopback {
            cold_path();
            self.addresses.find_loopback_route(timeline, host, bound_address, ip)?
        } else {
            let interface = self.hosts.get_interface(host);
            (
                bound_address.unwrap_or(if ip.is_ipv4() { interface.ipv4 } else { interface.ipv6 }),
                if is_connect {
                    self.addresses.intern_address(timeline, ip)
                } else {
                    self.addresses.intern_destination(&mut self.hosts, timeline, host, ip)
                },
            )
        };
        Ok(Route {
            source: Endpoint { address: source_address, port: local_port },
            destination: Endpoint { address: target.id, port: destination.port() },
            source_host: host,
            destination_host: target.owner,
        })
    }
}

/// Returns the loopback address of the family of `ip`.
fn get_localhost(ip: IpAddr) -> IpAddr {
    if ip.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() }
}
