//! Choosing the source address and the destination host of a packet, for UDP and TCP alike.

use super::address::{AddressTable, InternedAddress, get_primary_address_owner, is_broadcast, is_group_address};
use super::binding::LocalAddress;
use super::errno::Errno;
use super::packet::PacketHeader;
use crate::world::World;
use relaysim_model::{AddressId, Endpoint, HostId};
use std::hint::cold_path;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

/// The two ends of a packet's path.
#[derive(Clone, Copy)]
pub(super) struct Route {
    pub(super) source: Endpoint,
    pub(super) destination: Endpoint,
    pub(super) source_host: HostId,
    /// `NONE` if the destination address is unassigned, or that of a group or a NAT gateway.
    pub(super) destination_host: HostId,
}

impl PacketHeader {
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

impl World {
    /// Routes from a socket of `host` to `destination`, as `connect` and `sendto` do.
    #[inline(always)]
    pub(super) fn find_route(
        &mut self,
        host: HostId,
        local: LocalAddress,
        local_port: u16,
        destination: SocketAddr,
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
        let bound_address = local.address.filter(|_| !local.is_group);
        let is_bound_to_loopback =
            bound_address.is_some_and(|address| self.network.addresses.get_ip(address).is_loopback());
        let (source_address, target) = if ip.is_loopback() || ip.is_unspecified() || is_bound_to_loopback {
            cold_path();
            self.find_loopback_route(host, bound_address, ip)?
        } else {
            let interface = &self.host(host).interface;
            (
                bound_address.unwrap_or(if ip.is_ipv4() { interface.ipv4 } else { interface.ipv6 }),
                self.intern_address(ip),
            )
        };
        Ok(Route {
            source: Endpoint { address: source_address, port: local_port },
            destination: Endpoint { address: target.id, port: destination.port() },
            source_host: host,
            destination_host: target.owner,
        })
    }

    /// The result of `find_route` in the usual case: to the first IPv4 address of a host, from that of `host`.
    #[inline(always)]
    pub(super) fn find_direct_route(
        &self,
        host: HostId,
        local: LocalAddress,
        local_port: u16,
        destination_ip: Ipv4Addr,
        destination_port: u16,
    ) -> Option<Route> {
        let destination_host = get_primary_address_owner(destination_ip);
        let source = Endpoint { address: self.host(host).interface.ipv4, port: local_port };
        let destination =
            Endpoint { address: self.hosts.get(destination_host.0 as usize)?.interface.ipv4, port: destination_port };
        (local.accepts_ipv4 && local.address.is_none_or(|address| address == source.address)).then_some(Route {
            source,
            destination,
            source_host: host,
            destination_host,
        })
    }

    /// Returns the source address and the destination, where either is a loopback or unspecified address.
    #[inline(never)]
    fn find_loopback_route(
        &mut self,
        host: HostId,
        bound_address: Option<AddressId>,
        ip: IpAddr,
    ) -> Result<(AddressId, InternedAddress), Errno> {
        let localhost = if ip.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() };
        let source_address = bound_address.unwrap_or_else(|| self.intern_address(localhost).id);
        let ip = match ip {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => self.network.addresses.get_ip(source_address),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => localhost,
            ip => ip,
        };
        let InternedAddress { id, owner } = self.intern_address(ip);
        let is_local = owner == host || ip.is_loopback() && !is_broadcast(ip);
        if !is_local && ip.is_ipv4() && !is_group_address(ip) {
            return Err(Errno::InvalidArgument);
        }
        // Linux sends an IPv6 packet from ::1 to another host, which discards it.
        Ok((source_address, InternedAddress { id, owner: if is_local { host } else { HostId::NONE } }))
    }

    #[inline]
    pub(super) fn to_socket_address(&self, endpoint: Endpoint, is_ipv6_socket: bool) -> SocketAddr {
        self.network.addresses.to_socket_address(endpoint, is_ipv6_socket)
    }
}

impl AddressTable {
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
}
