//! Receiving from a UDP socket, and its readiness.

use super::{SocketState, UdpSocket};
use crate::net::packet::Packet;
use crate::world::World;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::task::{Context, Poll, Waker, ready};

/// Whether receiving removes a datagram from the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReceiveMode {
    /// The datagram is removed.
    Consume,
    /// The datagram stays queued, as with `MSG_PEEK`.
    Peek,
}

/// A received datagram. An IPv6 socket reports IPv4 addresses in their mapped form.
#[derive(Clone, Copy, Debug)]
pub struct Datagram<'a> {
    /// The whole payload.
    pub payload: &'a [u8],
    /// The sender.
    pub source: SocketAddr,
    /// The address to which it was sent, as `IP_PKTINFO` reports it.
    pub destination_ip: IpAddr,
}

impl SocketState {
    /// An error raises `EPOLLERR` but not `EPOLLIN`, so a reader notices it only through readiness that is cached.
    #[inline(always)]
    fn is_readable(&mut self) -> bool {
        self.has_datagram_or_error() && self.has_read_readiness
    }

    #[inline(always)]
    fn has_datagram_or_error(&mut self) -> bool {
        let would_block = self.queue.is_empty() && self.pending_error.is_none();
        if would_block {
            self.has_read_readiness = false;
        }
        !would_block
    }
}

impl UdpSocket {
    /// Passes the next datagram and its source to `copy`, which must not use sockets, timers or wakers.
    #[inline]
    pub fn try_receive<T>(&self, mode: ReceiveMode, copy: impl FnOnce(&[u8], SocketAddr) -> T) -> io::Result<T> {
        self.with_open_socket(|world| self.receive_payload(world, mode, copy))?
    }

    /// As [`try_receive`](Self::try_receive), with the destination address.
    pub fn try_receive_datagram<T>(&self, mode: ReceiveMode, copy: impl FnOnce(Datagram<'_>) -> T) -> io::Result<T> {
        self.with_open_socket(|world| {
            self.read_packet(world, mode, |world, packet, is_ipv6| {
                let [source, destination] =
                    [packet.source(), packet.destination()].map(|endpoint| world.to_socket_address(endpoint, is_ipv6));
                copy(Datagram { payload: packet.payload(), source, destination_ip: destination.ip() })
            })
        })?
    }

    /// As [`try_receive`](Self::try_receive), but waits for a datagram or an error.
    #[inline(always)]
    pub fn poll_receive<T>(
        &self,
        context: &mut Context<'_>,
        mode: ReceiveMode,
        copy: impl FnOnce(&[u8], SocketAddr) -> T,
    ) -> Poll<io::Result<T>> {
        self.with_open_socket(
            #[inline(always)]
            |world| {
                ready!(self.poll_condition(world, context.waker(), SocketState::has_datagram_or_error));
                Poll::Ready(self.receive_payload(world, mode, copy))
            },
        )?
    }

    /// Whether tokio would attempt a read. A pending error alone does not make a socket readable.
    #[inline]
    pub fn is_readable(&self) -> bool {
        self.with_open_socket(|world| world.network.udp.socket_mut(self.id).is_readable()).unwrap_or(true)
    }

    /// Waits until the socket [is readable](Self::is_readable). Any number of tasks may wait.
    #[inline]
    pub fn poll_readable(&self, context: &mut Context<'_>) -> Poll<()> {
        self.with_open_socket(|world| self.poll_condition(world, context.waker(), SocketState::is_readable))
            .unwrap_or(Poll::Ready(()))
    }

    /// Waits for a pending error.
    pub fn poll_error(&self, context: &mut Context<'_>) -> Poll<()> {
        self.with_open_socket(|world| {
            self.poll_condition(world, context.waker(), |state| state.pending_error.is_some())
        })
        .unwrap_or(Poll::Ready(()))
    }

    #[inline(always)]
    fn poll_condition(
        &self,
        world: &mut World,
        waker: &Waker,
        is_ready: impl FnOnce(&mut SocketState) -> bool,
    ) -> Poll<()> {
        let state = world.network.udp.socket_mut(self.id);
        if !is_ready(state) {
            state.readers.register(&mut world.executor, waker);
            return Poll::Pending;
        }
        world.executor.poll_budget(waker)
    }

    #[inline(always)]
    fn receive_payload<T>(
        &self,
        world: &mut World,
        mode: ReceiveMode,
        copy: impl FnOnce(&[u8], SocketAddr) -> T,
    ) -> io::Result<T> {
        self.read_packet(world, mode, |world, packet, is_ipv6| {
            copy(packet.payload(), world.to_socket_address(packet.source(), is_ipv6))
        })
    }

    /// Passes the next packet, and whether this is an IPv6 socket, to `read`.
    #[inline(always)]
    fn read_packet<T>(
        &self,
        world: &mut World,
        mode: ReceiveMode,
        read: impl FnOnce(&World, &Packet, bool) -> T,
    ) -> io::Result<T> {
        let state = world.network.udp.socket_mut(self.id);
        if !state.has_datagram_or_error() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        if let Some(error) = state.pending_error.take() {
            return Err(error.into());
        }
        let state = world.network.udp.socket(self.id);
        let output = read(world, &state.queue[0], state.local.is_ipv6);
        if mode == ReceiveMode::Consume {
            world.record_received_flow(state.queue[0].flow);
            world.network.udp.socket_mut(self.id).pop_datagram();
        }
        Ok(output)
    }
}
