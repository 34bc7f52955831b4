//! Sending and receiving through the handle of a UDP socket.

use super::udp::UdpSocket;
use crate::network::{Datagram, MAX_IPV4_PAYLOAD_LENGTH, ReceiveMode, SendOptions, is_in_subnet};
use std::hint::cold_path;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::task::{Context, Poll, ready};

impl UdpSocket {
    /// Sends a datagram to `destination`, or to the connected peer. It would block only under a host's bandwidth limit.
    #[inline(always)]
    pub fn try_send(&self, payload: &[u8], destination: Option<SocketAddr>) -> io::Result<usize> {
        match destination {
            Some(SocketAddr::V4(address)) => self.send_to_ipv4(payload, address.ip().to_bits(), address.port()),
            Some(SocketAddr::V6(address)) => self.try_send_from(payload, address.into(), None),
            None => self.send_to_peer(payload),
        }
    }

    /// Takes scalars, because a `SocketAddr` argument is stored by field and loaded whole, which defeats store
    /// forwarding (journal/network-fast-path.md).
    #[inline(never)]
    fn send_to_ipv4(&self, payload: &[u8], ip_bits: u32, port: u16) -> io::Result<usize> {
        let ip = Ipv4Addr::from_bits(ip_bits);
        if payload.len() > MAX_IPV4_PAYLOAD_LENGTH || port == 0 || !is_in_subnet(ip) {
            cold_path();
            return self.try_send_from(payload, (ip, port).into(), None);
        }
        let is_sent = self.with_open_socket(
            #[inline(always)]
            |world| {
                let is_sent = world.network.send_on_direct_route(
                    &mut world.timeline,
                    &mut world.executor,
                    self.id,
                    ip,
                    port,
                    payload,
                );
                if is_sent {
                    world.charge_packet_cost(payload.len());
                }
                is_sent
            },
        );
        if is_sent? {
            return Ok(payload.len());
        }
        cold_path();
        self.try_send_from(payload, (ip, port).into(), None)
    }

    #[inline(never)]
    fn send_to_peer(&self, payload: &[u8]) -> io::Result<usize> {
        Ok(self.with_open_socket(|world| {
            world
                .network
                .send_datagram(&mut world.timeline, &mut world.executor, self.id, payload, None, SendOptions::default())
                .inspect(|&length| world.charge_packet_cost(length))
        })??)
    }

    /// Sends a datagram to `destination`. `source_ip` overrides the source address, as `IP_PKTINFO` does.
    #[inline(never)]
    pub fn try_send_from(
        &self,
        payload: &[u8],
        destination: SocketAddr,
        source_ip: Option<IpAddr>,
    ) -> io::Result<usize> {
        self.try_send_with(payload, Some(destination), SendOptions { source_ip, ..SendOptions::default() })
    }

    /// As [`Self::try_send`], with control messages.
    #[inline(never)]
    pub fn try_send_with(
        &self,
        payload: &[u8],
        destination: Option<SocketAddr>,
        options: SendOptions,
    ) -> io::Result<usize> {
        Ok(self.with_open_socket(|world| {
            world
                .network
                .send_datagram(&mut world.timeline, &mut world.executor, self.id, payload, destination, options)
                .inspect(|&length| world.charge_packet_cost(length))
        })??)
    }

    /// `SIOCINQ`, which is the length of the next datagram, and `SIOCOUTQ`, which is the used part of the send buffer.
    pub fn get_queue_lengths(&self) -> std::io::Result<[u32; 2]> {
        Ok(self.with_open_socket(|world| world.network.udp.get_queue_lengths(self.id))?)
    }

    /// Waits until a send would not block. Any number of tasks may wait.
    pub fn poll_writable(&self, context: &mut Context<'_>) -> Poll<()> {
        self.with_open_socket(|world| world.network.udp.poll_writable(&mut world.executor, self.id, context.waker()))
            .unwrap_or(Poll::Ready(()))
    }

    /// As [`Self::try_receive`], for a `copy` that does not call the simulator.
    #[doc(hidden)]
    #[inline]
    pub fn try_receive_in_place<T>(
        &self,
        mode: ReceiveMode,
        copy: impl FnOnce(&[u8], SocketAddr) -> T,
    ) -> io::Result<T> {
        self.with_open_socket(|world| {
            let copy = |payload: &[u8], source| (copy(payload, source), payload.len());
            let (output, length) = world.network.read_udp_payload(&mut world.executor, self.id, mode, copy)?;
            world.charge_packet_cost(length);
            Ok(output)
        })?
    }

    /// As [`Self::try_receive_datagram`], for a `copy` that does not call the simulator.
    #[doc(hidden)]
    pub fn try_receive_datagram_in_place<T>(
        &self,
        mode: ReceiveMode,
        copy: impl FnOnce(Datagram<'_>) -> T,
    ) -> io::Result<T> {
        self.with_open_socket(|world| {
            let copy = |datagram: Datagram<'_>| (datagram.payload.len(), copy(datagram));
            let now_ns = world.timeline.clock.now_ns();
            let (length, output) = world.network.read_udp_datagram(&mut world.executor, self.id, mode, now_ns, copy)?;
            world.charge_packet_cost(length);
            Ok(output)
        })?
    }

    /// As [`Self::poll_receive`], for a `copy` that does not call the simulator.
    #[doc(hidden)]
    #[inline(always)]
    pub fn poll_receive_in_place<T>(
        &self,
        context: &mut Context<'_>,
        mode: ReceiveMode,
        copy: impl FnOnce(&[u8], SocketAddr) -> T,
    ) -> Poll<io::Result<T>> {
        self.with_open_socket(
            #[inline(always)]
            |world| {
                let copy = |payload: &[u8], source| (copy(payload, source), payload.len());
                let (output, length) =
                    ready!(world.network.poll_udp_payload(&mut world.executor, self.id, context.waker(), mode, copy))?;
                world.charge_packet_cost(length);
                Poll::Ready(Ok(output))
            },
        )?
    }

    /// Whether tokio would attempt a read. A pending error alone does not make a socket readable.
    #[inline]
    pub fn is_readable(&self) -> bool {
        self.with_open_socket(|world| world.network.udp.is_readable(self.id)).unwrap_or(true)
    }

    /// Waits until the socket [is readable](Self::is_readable). Any number of tasks may wait.
    #[inline]
    pub fn poll_readable(&self, context: &mut Context<'_>) -> Poll<()> {
        self.with_open_socket(|world| world.network.udp.poll_readable(&mut world.executor, self.id, context.waker()))
            .unwrap_or(Poll::Ready(()))
    }

    /// Makes [`Self::poll_error`] wait again, as tokio does when an operation that waited for an error would block.
    pub fn clear_error_readiness(&self) {
        _ = self.with_open_socket(|world| world.network.udp.clear_error_readiness(self.id));
    }

    /// Waits for an error, which another call may already have taken.
    pub fn poll_error(&self, context: &mut Context<'_>) -> Poll<()> {
        self.with_open_socket(|world| world.network.udp.poll_error(&mut world.executor, self.id, context.waker()))
            .unwrap_or(Poll::Ready(()))
    }
}
