//! The system calls of a UDP socket.

use super::errno::Errno;
use super::udp::SocketId;
use crate::host::{IncarnationId, with_owner};
use crate::outcome::reject_usage;
use crate::world::{World, try_with_world, with_world};
use relaysim_format::{Endpoint, Protocol};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::panic::Location;
use std::task::{Context, Poll, Waker, ready};

const MAX_IPV4_PAYLOAD_LENGTH: usize = 65_507;
const MAX_IPV6_PAYLOAD_LENGTH: usize = 65_527;
/// Linux's `SOCK_MIN_RCVBUF`.
const MIN_RECEIVE_BUFFER_SIZE: usize = 2304;
/// `rmem_max`.
const MAX_REQUESTED_RECEIVE_BUFFER_SIZE: usize = 4 << 20;

/// Whether receiving removes a datagram from the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReceiveMode {
    /// The datagram is removed.
    Consume,
    /// The datagram stays queued, as with `MSG_PEEK`.
    Peek,
}

/// A non-blocking UDP socket of the incarnation that bound it. Errors are Linux's.
#[derive(Debug)]
pub struct UdpSocket {
    id: SocketId,
    owner: IncarnationId,
}

impl UdpSocket {
    /// Binds a socket on the current host. Port 0 selects an ephemeral port.
    #[track_caller]
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let owner = with_world(|world| world.current);
        if owner == IncarnationId::NONE {
            reject_usage(Location::caller(), "the set-up function bound a socket; bind it inside a host or client");
        }
        Ok(Self { id: with_world(|world| world.bind_udp_socket(address))?, owner })
    }

    /// Runs `operation`, unless this is `Drop` code of a dead process, whose sockets are already closed.
    #[inline(always)]
    fn with_open_socket<T>(&self, operation: impl FnOnce(&mut World) -> T) -> Result<T, Errno> {
        with_owner(self.owner, "UDP socket", |world| {
            if world.incarnation(self.owner).is_alive { Ok(operation(world)) } else { Err(Errno::NotConnected) }
        })
    }

    /// The bound address, or the source address that `connect` chose.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.with_open_socket(|world| {
            let state = world.network.udp.socket(self.id);
            let port = state.local_port;
            match state.connection.map(|route| route.source.address).or(state.local_address) {
                Some(address) => world.to_socket_address(Endpoint { address, port }, state.is_ipv6),
                None if state.is_ipv6 => (Ipv6Addr::UNSPECIFIED, port).into(),
                None => (Ipv4Addr::UNSPECIFIED, port).into(),
            }
        })?)
    }

    /// The address that was passed to `connect`.
    pub fn peer_addr(&self) -> io::Result<SocketAddr> {
        self.with_open_socket(|world| {
            let state = world.network.udp.socket(self.id);
            Ok(world.to_socket_address(state.connection.ok_or(Errno::NotConnected)?.destination, state.is_ipv6))
        })?
    }

    /// Sets the default destination, and accepts datagrams only from it.
    pub fn connect(&self, peer: SocketAddr) -> io::Result<()> {
        self.with_open_socket(|world| {
            world.network.udp.socket_mut(self.id).connection = Some(world.route_datagram(self.id, peer)?);
            Ok(())
        })?
    }

    /// Returns and clears the pending error, as `SO_ERROR` does.
    pub fn take_error(&self) -> io::Result<Option<io::Error>> {
        Ok(self.with_open_socket(|world| world.network.udp.socket_mut(self.id).pending_error.take())?.map(Into::into))
    }

    /// `SO_RCVBUF`.
    pub fn receive_buffer_size(&self) -> io::Result<usize> {
        Ok(self.with_open_socket(|world| world.network.udp.socket(self.id).receive_buffer_size as usize)?)
    }

    /// Sets `SO_RCVBUF`. As in Linux, the value is doubled.
    pub fn set_receive_buffer_size(&self, size: usize) -> io::Result<()> {
        let size = (size.min(MAX_REQUESTED_RECEIVE_BUFFER_SIZE) * 2).max(MIN_RECEIVE_BUFFER_SIZE) as u32;
        Ok(self.with_open_socket(|world| world.network.udp.socket_mut(self.id).receive_buffer_size = size)?)
    }

    /// Sends a datagram to `destination`, or to the connected peer. It never blocks.
    pub fn try_send(&self, payload: &[u8], destination: Option<SocketAddr>) -> io::Result<usize> {
        self.with_open_socket(|world| {
            let route = match destination {
                Some(destination) if destination.port() == 0 => return Err(Errno::InvalidArgument),
                Some(destination) => world.route_datagram(self.id, destination)?,
                None => world.network.udp.socket(self.id).connection.ok_or(Errno::DestinationRequired)?,
            };
            let is_ipv4 = || world.network.addresses.get_ip(route.destination.address).is_ipv4();
            if payload.len() > MAX_IPV4_PAYLOAD_LENGTH && (payload.len() > MAX_IPV6_PAYLOAD_LENGTH || is_ipv4()) {
                return Err(Errno::MessageTooLong);
            }
            if let Some(error) = world.network.udp.socket_mut(self.id).pending_error.take() {
                return Err(error);
            }
            world.send_packet(Protocol::Udp, route, self.owner, world.get_addressee(route.destination_host), payload);
            Ok(())
        })??;
        Ok(payload.len())
    }

    /// Passes the next datagram and its source to `copy`, which must not use sockets, timers or wakers.
    #[inline]
    pub fn try_receive<T>(&self, mode: ReceiveMode, copy: impl FnOnce(&[u8], SocketAddr) -> T) -> io::Result<T> {
        self.with_open_socket(|world| self.receive(world, mode, copy))?
    }

    /// As [`try_receive`](Self::try_receive), but waits for a datagram or an error.
    #[inline]
    pub fn poll_receive<T>(
        &self,
        context: &mut Context<'_>,
        mode: ReceiveMode,
        copy: impl FnOnce(&[u8], SocketAddr) -> T,
    ) -> Poll<io::Result<T>> {
        self.with_open_socket(|world| {
            ready!(self.poll_queue(world, context.waker()));
            Poll::Ready(self.receive(world, mode, copy))
        })?
    }

    /// Waits for a datagram or an error. Any number of tasks may wait.
    #[inline]
    pub fn poll_readable(&self, context: &mut Context<'_>) -> Poll<()> {
        self.with_open_socket(|world| self.poll_queue(world, context.waker())).unwrap_or(Poll::Ready(()))
    }

    #[inline(always)]
    fn poll_queue(&self, world: &mut World, waker: &Waker) -> Poll<()> {
        let state = world.network.udp.socket_mut(self.id);
        if state.queue.is_empty() && state.pending_error.is_none() {
            state.readers.register(&mut world.executor, waker);
            return Poll::Pending;
        }
        world.executor.poll_budget(waker)
    }

    #[inline(always)]
    fn receive<T>(
        &self,
        world: &mut World,
        mode: ReceiveMode,
        copy: impl FnOnce(&[u8], SocketAddr) -> T,
    ) -> io::Result<T> {
        if let Some(error) = world.network.udp.socket_mut(self.id).pending_error.take() {
            return Err(error.into());
        }
        let state = world.network.udp.socket(self.id);
        let packet = state.queue.front().ok_or(io::ErrorKind::WouldBlock)?;
        let output = copy(packet.payload(), world.to_socket_address(packet.source(), state.is_ipv6));
        if mode == ReceiveMode::Consume {
            world.network.udp.socket_mut(self.id).pop_datagram();
        }
        Ok(output)
    }
}

impl Drop for UdpSocket {
    fn drop(&mut self) {
        // The socket of a dead incarnation is already closed, and its index may have been reused.
        try_with_world(|world| world.incarnation(self.owner).is_alive.then(|| world.close_udp_socket(self.id)));
    }
}

impl World {
    /// An IPv6 socket sees IPv4 addresses in their mapped form.
    #[inline]
    fn to_socket_address(&self, endpoint: Endpoint, is_ipv6_socket: bool) -> SocketAddr {
        match self.network.addresses.get_ip(endpoint.address) {
            IpAddr::V4(ip) if is_ipv6_socket => (ip.to_ipv6_mapped(), endpoint.port).into(),
            ip => (ip, endpoint.port).into(),
        }
    }
}
