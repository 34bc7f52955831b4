//! Receiving from a UDP socket, and its readiness.

use super::UdpTable;
use super::offload::count_coalesced_datagrams;
use super::{MIN_PREFETCHED_SOCKET_COUNT, SocketId, SocketState};
use crate::executor::Executor;
use crate::network::Network;
use crate::network::errno::Errno;
use crate::network::packet::Packet;
use relaysim_prefetch::FlowKey;
use std::fmt::Debug;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::task::{Poll, Waker};

/// Whether receiving removes a datagram from the queue.
///
/// [Example](../../relaysim/runtime/index.html#datagrams-timers-and-randomness).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReceiveMode {
    /// The datagram is removed.
    Consume,
    /// The datagram stays queued, as with `MSG_PEEK`.
    Peek,
}

/// A received datagram. An IPv6 socket reports IPv4 addresses in their mapped form.
///
/// [Example](../../relaysim/runtime/index.html#multicast-and-offload).
#[derive(Clone, Copy, Debug)]
pub struct Datagram<'a> {
    /// The whole payload.
    pub payload: &'a [u8],
    /// The sender.
    pub source: SocketAddr,
    /// The address to which it was sent, as `IP_PKTINFO` reports it.
    pub destination_ip: IpAddr,
    /// The DSCP and the ECN codepoint.
    pub traffic_class: u8,
    /// If receive offload has combined several datagrams, the length of each but the last.
    pub segment_size: Option<u16>,
    /// The nanoseconds for which it has been in the receive buffer.
    pub queued_ns: u64,
}

impl SocketState {
    /// An error raises `EPOLLERR` but not `EPOLLIN`, so a reader notices it only through readiness that is cached.
    #[inline(always)]
    fn is_readable(&mut self) -> bool {
        self.has_read_readiness &= !self.queue.is_empty() || self.pending_error.is_some();
        self.has_read_readiness
    }

    #[inline(always)]
    fn has_datagram_or_error(&mut self) -> bool {
        let would_block = self.queue.is_empty() && self.pending_error.is_none();
        if would_block {
            (self.has_read_readiness, self.has_error_readiness) = (false, false);
        }
        !would_block
    }

    #[inline(always)]
    fn poll_condition(
        &mut self,
        executor: &mut Executor,
        waker: &Waker,
        is_ready: impl FnOnce(&mut Self) -> bool,
    ) -> Poll<()> {
        if !is_ready(self) {
            self.readers.register(executor, waker);
            return Poll::Pending;
        }
        executor.poll_budget(waker)
    }

    /// Passes the next packet, and whether this is an IPv6 socket, to `read`.
    #[inline(always)]
    fn read_packet<T>(&mut self, mode: ReceiveMode, read: impl FnOnce(&Packet, bool) -> T) -> io::Result<(T, FlowKey)> {
        if self.pending_error.is_some() {
            return Err(self.take_read_error());
        }
        let Some(packet) = self.queue.front() else { return Err(self.take_read_error()) };
        let output = (read(packet, self.local.is_ipv6), packet.flow);
        if mode == ReceiveMode::Consume {
            self.pop_datagram();
        }
        Ok(output)
    }

    /// Returns why no packet can be read.
    #[cold]
    fn take_read_error(&mut self) -> io::Error {
        self.has_read_readiness &= self.pending_error.is_some();
        self.pending_error.take().map_or_else(|| io::ErrorKind::WouldBlock.into(), Errno::into)
    }
}

impl UdpTable {
    #[inline]
    pub(crate) fn is_readable(&mut self, socket: SocketId) -> bool {
        self.record_read_attempt(socket);
        self.socket_mut(socket).is_readable()
    }

    #[inline]
    pub(crate) fn poll_readable(&mut self, executor: &mut Executor, socket: SocketId, waker: &Waker) -> Poll<()> {
        self.record_read_attempt(socket);
        self.socket_mut(socket).poll_condition(executor, waker, SocketState::is_readable)
    }

    pub(crate) fn clear_error_readiness(&mut self, socket: SocketId) {
        self.socket_mut(socket).has_error_readiness = false
    }

    pub(crate) fn poll_error(&mut self, executor: &mut Executor, socket: SocketId, waker: &Waker) -> Poll<()> {
        let state = self.socket_mut(socket);
        state.poll_condition(executor, waker, |state| state.has_error_readiness)
    }
}

impl Network {
    #[inline]
    pub(crate) fn read_udp_payload<T>(
        &mut self,
        executor: &mut Executor,
        socket: SocketId,
        mode: ReceiveMode,
        copy: impl FnOnce(&[u8], SocketAddr) -> T,
    ) -> io::Result<T> {
        self.udp.record_read_attempt(socket);
        let (output, flow) = self.udp.socket_mut(socket).read_packet(mode, |packet, is_ipv6| {
            copy(packet.payload(), self.addresses.to_socket_address(packet.source(), is_ipv6))
        })?;
        executor.record_received_flow(flow);
        Ok(output)
    }

    pub(crate) fn read_udp_datagram<T>(
        &mut self,
        executor: &mut Executor,
        socket: SocketId,
        mode: ReceiveMode,
        now_ns: u64,
        copy: impl FnOnce(Datagram<'_>) -> T,
    ) -> io::Result<T> {
        self.udp.record_read_attempt(socket);
        let state = self.udp.socket_mut(socket);
        let count = if state.has_receive_offload { count_coalesced_datagrams(&state.queue) } else { 1 };
        let combined_payload =
            (count > 1).then(|| Vec::from_iter(state.queue.iter().take(count).map(|(_, payload)| payload)).concat());
        let (output, flow) = state.read_packet(mode, |packet, is_ipv6| {
            let to_address = |endpoint| self.addresses.to_socket_address(endpoint, is_ipv6);
            copy(Datagram {
                payload: combined_payload.as_deref().unwrap_or(packet.payload()),
                source: to_address(packet.source()),
                destination_ip: to_address(packet.destination()).ip(),
                traffic_class: packet.traffic_class,
                segment_size: (count > 1).then_some(packet.length),
                queued_ns: now_ns - packet.get_arrival_ns(),
            })
        })?;
        if mode == ReceiveMode::Consume {
            (1..count).for_each(|_| state.pop_datagram());
        }
        executor.record_received_flow(flow);
        Ok(output)
    }

    #[inline(always)]
    pub(crate) fn poll_udp_payload<T>(
        &mut self,
        executor: &mut Executor,
        socket: SocketId,
        waker: &Waker,
        mode: ReceiveMode,
        copy: impl FnOnce(&[u8], SocketAddr) -> T,
    ) -> Poll<io::Result<T>> {
        self.udp.record_read_attempt(socket);
        let socket_count = self.udp.sockets.len();
        let state = self.udp.socket_mut(socket);
        if state.poll_condition(executor, waker, SocketState::has_datagram_or_error).is_pending() {
            if socket_count >= MIN_PREFETCHED_SOCKET_COUNT {
                executor.add_to_working_set(std::ptr::from_ref(state).addr());
            }
            return Poll::Pending;
        }
        let (output, flow) = state.read_packet(
            mode,
            #[inline(always)]
            |packet, is_ipv6| copy(packet.payload(), self.addresses.to_socket_address(packet.source(), is_ipv6)),
        )?;
        executor.record_received_flow(flow);
        Poll::Ready(Ok(output))
    }
}
