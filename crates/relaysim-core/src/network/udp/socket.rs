//! The system calls that create, bind and connect a UDP socket.

use super::UdpTable;
use super::options::SocketOption;
use super::{Connection, SocketId, SocketState};
use crate::executor::{Executor, IncarnationId};
use crate::network::Network;
use crate::network::address::AddressTable;
use crate::network::binding::LocalAddress;
use crate::network::errno::Errno;
use crate::network::host::HostTable;
use crate::network::route::Route;
use crate::timeline::Timeline;
use std::io;
use std::net::{Shutdown, SocketAddr};

impl UdpTable {
    pub(crate) fn take_error(&mut self, socket: SocketId) -> Option<Errno> {
        self.socket_mut(socket).pending_error.take()
    }

    pub(crate) fn shut_down_socket(&mut self, socket: SocketId, direction: Shutdown) -> io::Result<()> {
        let state = self.socket_mut(socket);
        if direction != Shutdown::Read {
            state.send_error = Some(Errno::BrokenPipe);
        }
        state.connection.map(drop).ok_or(Errno::NotConnected.into())
    }

    /// Returns `NONE` once `socket` is closed.
    #[inline(always)]
    pub(crate) fn get_owner(&self, socket: SocketId) -> IncarnationId {
        self.socket(socket).owner
    }

    pub(crate) fn get_local_address(&self, addresses: &AddressTable, socket: SocketId) -> SocketAddr {
        let state = self.socket(socket);
        addresses.get_bound_address(state.local, state.local_port)
    }

    pub(crate) fn get_peer_address(&self, addresses: &AddressTable, socket: SocketId) -> io::Result<SocketAddr> {
        let state = self.socket(socket);
        Ok(addresses.to_socket_address(state.connection.ok_or(Errno::NotConnected)?.destination, state.local.is_ipv6))
    }

    pub(crate) fn disconnect_socket(&mut self, hosts: &mut HostTable, socket: SocketId) {
        let only_v6 = self.get_stored_option(socket, SocketOption::OnlyV6) != 0;
        let state = self.socket_mut(socket);
        let (mut local, has_automatic_port) = (state.local, state.has_automatic_port);
        if std::mem::take(&mut state.has_automatic_address) {
            local = LocalAddress::wildcard(local.is_ipv6, only_v6).with_device_of(local);
        }
        self.set_addresses(hosts, socket, local, None);
        if has_automatic_port {
            self.release_port(hosts, socket);
        }
    }
}

impl Network {
    pub(crate) fn bind_udp_address(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        socket: SocketId,
        address: SocketAddr,
    ) -> Result<(), Errno> {
        let &SocketState { host, local, local_port, .. } = self.udp.socket(socket);
        if address.is_ipv6() && !local.is_ipv6 {
            return Err(Errno::AddressFamilyNotSupported);
        }
        if address.is_ipv6() != local.is_ipv6 || local_port != 0 {
            return Err(Errno::InvalidArgument);
        }
        let is_free_bind = self.udp.is_enabled(socket, SocketOption::FreeBind);
        let local = self
            .addresses
            .resolve_local_address(&self.services, timeline, host, address.ip(), !local.accepts_ipv4, is_free_bind)?
            .with_device_of(local);
        self.udp.bind_socket(&mut self.hosts, executor, socket, local, address.port())
    }

    pub(crate) fn connect_udp_socket(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        socket: SocketId,
        peer: SocketAddr,
    ) -> io::Result<()> {
        if peer.is_ipv4() && self.udp.is_enabled(socket, SocketOption::OnlyV6) {
            return Err(Errno::AddressFamilyNotSupported.into());
        }
        let route = self.route_datagram(timeline, executor, socket, peer, None, true)?;
        self.addresses.check_source_address(&self.hosts, &self.services, route)?;
        let state = self.udp.socket_mut(socket);
        state.has_automatic_address |= state.local.address.is_none();
        let local = state.local.with_address(state.local.address.unwrap_or(route.source.address), &self.addresses);
        let Route { source, destination, destination_host, .. } = route;
        self.udp.set_addresses(
            &mut self.hosts,
            socket,
            local,
            Some(Connection { source_address: source.address, destination, destination_host }),
        );
        Ok(())
    }
}
