//! The kernel side of UDP: port bindings, routing of datagrams and receive queues.

use super::errno::Errno;
use super::packet::{Packet, PacketHeader};
use super::transit::Route;
use crate::host::IncarnationId;
use crate::task::WaiterList;
use crate::world::World;
use relaysim_format::{AddressId, DropReason, Endpoint, HostId, Protocol};
use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;

/// Linux's default `ip_local_port_range`.
const EPHEMERAL_PORTS: Range<u16> = 32768..61000;
/// Linux's default `rmem_default`.
const DEFAULT_RECEIVE_BUFFER_SIZE: u32 = 212_992;
/// Linux charges a receive buffer for a datagram's metadata too.
const DATAGRAM_OVERHEAD: u32 = 768;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SocketId(u32);

pub(super) struct SocketState {
    pub(super) queue: VecDeque<Packet>,
    pub(super) readers: WaiterList,
    queued_size: u64,
    pub(super) receive_buffer_size: u32,
    /// When a waiting reader was last woken.
    reader_wake_ns: u64,
    pub(super) pending_error: Option<Errno>,
    owner: IncarnationId,
    host: HostId,
    pub(super) is_ipv6: bool,
    /// `None` for the wildcard address. An IPv6 wildcard accepts IPv4 too.
    pub(super) local_address: Option<AddressId>,
    pub(super) local_port: u16,
    /// The route to the peer of a connected socket.
    pub(super) connection: Option<Route>,
}

impl SocketState {
    #[inline]
    pub(super) fn pop_datagram(&mut self) {
        if let Some(packet) = self.queue.pop_front() {
            self.queued_size -= get_charged_size(&packet);
        }
    }
}

#[inline]
fn get_charged_size(header: &PacketHeader) -> u64 {
    (u32::from(header.length) + DATAGRAM_OVERHEAD).into()
}

#[derive(Default)]
pub(super) struct UdpTable {
    sockets: Slab<SocketState>,
    bindings: FxHashMap<u64, SmallVec<[SocketId; 4]>>,
}

impl UdpTable {
    #[inline]
    pub(super) fn socket(&self, socket: SocketId) -> &SocketState {
        &self.sockets[socket.0 as usize]
    }

    #[inline]
    pub(super) fn socket_mut(&mut self, socket: SocketId) -> &mut SocketState {
        &mut self.sockets[socket.0 as usize]
    }

    #[inline]
    fn find_bound(&self, host: HostId, port: u16, predicate: impl Fn(&SocketState) -> bool) -> Option<SocketId> {
        self.bindings.get(&get_binding_key(host, port))?.iter().copied().find(|&socket| predicate(self.socket(socket)))
    }
}

#[inline]
fn get_binding_key(host: HostId, port: u16) -> u64 {
    u64::from(host.0) << 16 | u64::from(port)
}

impl World {
    pub(super) fn bind_udp_socket(&mut self, address: SocketAddr) -> Result<SocketId, Errno> {
        let (owner, is_ipv6) = (self.current, address.is_ipv6());
        let host = self.incarnation(owner).host;
        let ip = address.ip().to_canonical();
        let interned = (!ip.is_unspecified()).then(|| self.intern_address(ip));
        if !self.incarnation(owner).is_alive
            || interned.is_some_and(|address| address.owner != host && !ip.is_loopback())
        {
            return Err(Errno::AddressNotAvailable);
        }
        let local_address = interned.map(|address| address.id);
        let local_port = if address.port() == 0 {
            let offset = self.incarnations[owner.index()].entropy.draw_below(EPHEMERAL_PORTS.len() as u64);
            let first_port = EPHEMERAL_PORTS.start + offset as u16;
            let mut ports = (first_port..EPHEMERAL_PORTS.end).chain(EPHEMERAL_PORTS.start..first_port);
            ports.find(|&port| self.is_udp_port_free(host, port, is_ipv6, local_address))
        } else {
            Some(address.port()).filter(|&port| self.is_udp_port_free(host, port, is_ipv6, local_address))
        };
        let local_port = local_port.ok_or(Errno::AddressInUse)?;
        let socket = SocketId(self.network.udp.sockets.insert(SocketState {
            queue: VecDeque::new(),
            readers: WaiterList::default(),
            queued_size: 0,
            receive_buffer_size: DEFAULT_RECEIVE_BUFFER_SIZE,
            reader_wake_ns: 0,
            pending_error: None,
            owner,
            host,
            is_ipv6,
            local_address,
            local_port,
            connection: None,
        }) as u32);
        self.network.udp.bindings.entry(get_binding_key(host, local_port)).or_default().push(socket);
        self.incarnations[owner.index()].udp_sockets.insert(socket);
        Ok(socket)
    }

    fn is_udp_port_free(&self, host: HostId, port: u16, is_ipv6: bool, local_address: Option<AddressId>) -> bool {
        let conflicts = |bound: &SocketState| match (local_address, bound.local_address) {
            (Some(address), _) => self.accepts_address(bound, address),
            (None, Some(bound_address)) => is_ipv6 || self.network.addresses.get_ip(bound_address).is_ipv4(),
            (None, None) => true,
        };
        self.network.udp.find_bound(host, port, conflicts).is_none()
    }

    #[inline]
    fn accepts_address(&self, socket: &SocketState, address: AddressId) -> bool {
        match socket.local_address {
            Some(local_address) => local_address == address,
            None => socket.is_ipv6 || self.network.addresses.get_ip(address).is_ipv4(),
        }
    }

    pub(crate) fn close_udp_socket(&mut self, socket: SocketId) {
        let udp = &mut self.network.udp;
        let mut state = udp.sockets.remove(socket.0 as usize);
        state.readers.wake_all(&mut self.executor);
        self.incarnations[state.owner.index()].udp_sockets.remove(&socket);
        let key = get_binding_key(state.host, state.local_port);
        let bound_sockets = udp.bindings.get_mut(&key).expect("an open socket is bound");
        bound_sockets.retain(|bound| *bound != socket);
        if bound_sockets.is_empty() {
            udp.bindings.remove(&key);
        }
    }

    /// Chooses the source address and finds the destination host, as `connect` and `sendto` do.
    #[inline(always)]
    pub(super) fn route_datagram(&mut self, socket: SocketId, destination: SocketAddr) -> Result<Route, Errno> {
        let &SocketState { host, is_ipv6, local_address, local_port, .. } = self.network.udp.socket(socket);
        if destination.is_ipv6() && !is_ipv6 {
            return Err(Errno::AddressFamilyNotSupported);
        }
        let ip = match destination.ip().to_canonical() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
            ip => ip,
        };
        let interned = self.intern_address(ip);
        let destination_host = if ip.is_loopback() { host } else { interned.owner };
        let source_address = match local_address {
            Some(address) => match self.network.addresses.get_ip(address) {
                local_ip if local_ip.is_ipv4() != ip.is_ipv4() => return Err(Errno::NetworkUnreachable),
                local_ip if local_ip.is_loopback() && destination_host != host => return Err(Errno::InvalidArgument),
                _ => address,
            },
            None if ip.is_loopback() && ip.is_ipv4() => self.intern_address(Ipv4Addr::LOCALHOST.into()).id,
            None if ip.is_loopback() => interned.id,
            None if ip.is_ipv4() => self.host(host).interface.ipv4,
            None => self.host(host).interface.ipv6,
        };
        Ok(Route {
            source: Endpoint { address: source_address, port: local_port },
            destination: Endpoint { address: interned.id, port: destination.port() },
            source_host: host,
            destination_host,
        })
    }

    #[inline(always)]
    fn find_receiving_socket(&self, header: &PacketHeader) -> Option<SocketId> {
        self.network.udp.find_bound(header.destination_host, header.destination_port, |socket| {
            match socket.connection {
                Some(route) => route.destination == header.source() && route.source == header.destination(),
                None => self.accepts_address(socket, header.destination_address),
            }
        })
    }

    #[inline]
    pub(super) fn receive_datagram(&mut self, packet: Packet) {
        let Some(socket) = self.find_receiving_socket(&packet) else { return self.reject_datagram(&packet) };
        let state = self.network.udp.socket(socket);
        // A waiting reader would have drained the queue between arrivals that only rounding made simultaneous.
        let is_draining = state.reader_wake_ns == self.clock.now_ns();
        if state.queued_size >= state.receive_buffer_size.into() && !is_draining {
            return self.record_drop(&packet, DropReason::ReceiveBufferFull);
        }
        packet.prefetch_payload();
        self.record_delivery(&packet);
        let state = self.network.udp.socket_mut(socket);
        state.queued_size += get_charged_size(&packet);
        state.queue.push_back(packet);
        if state.readers.wake_all(&mut self.executor) {
            state.reader_wake_ns = self.clock.now_ns();
        }
    }

    /// The error is addressed to the datagram's sender, so that a later incarnation never receives it.
    #[cold]
    fn reject_datagram(&mut self, header: &PacketHeader) {
        self.record_drop(header, DropReason::PortClosed);
        let route = Route {
            source: header.destination(),
            destination: header.source(),
            source_host: header.destination_host,
            destination_host: header.source_host,
        };
        self.send_packet(Protocol::Icmp, route, IncarnationId::NONE, header.sender, &[]);
    }

    /// Linux reports the error only to a connected socket.
    pub(super) fn receive_port_unreachable(&mut self, header: &PacketHeader) {
        match self.find_receiving_socket(header) {
            Some(socket) if self.network.udp.socket(socket).connection.is_some() => {
                self.record_delivery(header);
                let state = self.network.udp.socket_mut(socket);
                state.pending_error = Some(Errno::ConnectionRefused);
                state.readers.wake_all(&mut self.executor);
            }
            _ => self.record_drop(header, DropReason::PortClosed),
        }
    }
}
