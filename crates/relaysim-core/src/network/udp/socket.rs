//! The system calls that create, bind and connect a UDP socket.

use super::UdpTable;
use super::options::SocketOption;
use super::{Connection, SocketId, SocketState};
use crate::executor::{Executor, IncarnationId};
use crate::network::Network;
use crate::network::binding::LocalAddress;
use crate::network::errno::Errno;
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
            .resolve_local_address(timeline, host, address.ip(), !local.accepts_ipv4, is_free_bind)?
            .with_device_of(local);
        self.bind_udp_socket(executor, socket, local, address.port())
    }

    pub(crate) fn get_udp_local_address(&self, socket: SocketId) -> SocketAddr {
        let state = self.udp.socket(socket);
        self.addresses.get_bound_address(state.local, state.local_port)
    }

    pub(crate) fn get_udp_peer_address(&self, socket: SocketId) -> io::Result<SocketAddr> {
        let state = self.udp.socket(socket);
        Ok(self.to_socket_address(state.connection.ok_or(Errno::NotConnected)?.destination, state.local.is_ipv6))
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
        self.check_source_address(route)?;
        let state = self.udp.socket_mut(socket);
        state.has_automatic_address |= state.local.address.is_none();
        let local = state.local.with_address(state.local.address.unwrap_or(route.source.address), &self.addresses);
        let Route { source, destination, destination_host, .. } = route;
        self.set_udp_addresses(
            socket,
            local,
            Some(Connection { source_address: source.address, destination, destination_host }),
        );
        Ok(())
    }

    pub(crate) fn disconnect_udp_socket(&mut self, socket: SocketId) {
        let only_v6 = self.udp.get_stored_option(socket, SocketOption::OnlyV6) != 0;
        let state = self.udp.socket_mut(socket);
        let (mut local, has_automatic_port) = (state.local, state.has_automatic_port);
        if std::mem::take(&mut state.has_automatic_address) {
            local = LocalAddress::wildcard(local.is_ipv6, only_v6).with_device_of(local);
        }
        self.set_udp_addresses(socket, local, None);
        if has_automatic_port {
            self.release_udp_port(socket);
        }
    }
}
