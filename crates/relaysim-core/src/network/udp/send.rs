//! Sending from a UDP socket.

use super::UdpTable;
use super::options::SocketOption;
use super::{SocketId, SocketState};
use crate::executor::Executor;
use crate::network::Network;
use crate::network::address::is_broadcast;
use crate::network::errno::Errno;
use crate::network::host::HostTable;
use crate::network::packet::{Packet, PacketHeader, PacketMode};
use crate::network::route::Route;
use crate::network::transit::record_drop;
use crate::timeline::Timeline;
use relaysim_model::{DropReason, HostId, Protocol};
use std::fmt::Debug;
use std::hint::cold_path;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

pub(crate) const MAX_IPV4_PAYLOAD_LENGTH: usize = 65_507;
const MAX_IPV6_PAYLOAD_LENGTH: usize = 65_527;
/// `UDP_MAX_SEGMENTS`.
const MAX_SEGMENT_COUNT: usize = 128;

/// The control messages of one `sendmsg` call. `None` selects the socket's setting.
///
/// [Example](../../relaysim/runtime/index.html#multicast-and-offload).
#[derive(Clone, Copy, Debug, Default)]
pub struct SendOptions {
    /// `IP_PKTINFO` or `IPV6_PKTINFO`.
    pub source_ip: Option<IpAddr>,
    /// `IP_TOS` and `IPV6_TCLASS`. The destination's family selects one.
    pub traffic_classes: [Option<u8>; 2],
    /// `UDP_SEGMENT`: the payload is sent as datagrams of this size. 0 sends one datagram.
    pub segment_size: Option<u16>,
}

impl UdpTable {
    #[cold]
    fn check_broadcast_permission(&self, socket: SocketId, destination: SocketAddr) -> Result<(), Errno> {
        if is_broadcast(destination.ip().to_canonical()) && !self.is_enabled(socket, SocketOption::Broadcast) {
            return Err(Errno::PermissionDenied);
        }
        Ok(())
    }

    #[cold]
    fn bind_implicitly(
        &mut self,
        hosts: &mut HostTable,
        executor: &mut Executor,
        socket: SocketId,
    ) -> Result<u16, Errno> {
        self.bind_socket(hosts, executor, socket, self.socket(socket).local, 0).map_err(|_| Errno::WouldBlock)?;
        Ok(self.socket(socket).local_port)
    }
}

impl Network {
    #[inline(always)]
    pub(crate) fn send_datagram(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        socket: SocketId,
        payload: &[u8],
        destination: Option<SocketAddr>,
        options: SendOptions,
    ) -> Result<usize, Errno> {
        let source_ip = options.source_ip.filter(|ip| !ip.to_canonical().is_unspecified());
        let route = match destination {
            Some(destination) if destination.port() == 0 => {
                cold_path();
                return Err(Errno::InvalidArgument);
            }
            Some(destination) => self.route_datagram(timeline, executor, socket, destination, source_ip, false)?,
            None => match self.udp.socket(socket) {
                SocketState { local_port: 0, .. } => {
                    return self
                        .udp
                        .bind_implicitly(&mut self.hosts, executor, socket)
                        .and(Err(Errno::DestinationRequired));
                }
                // The device can have changed since `connect`.
                &SocketState { connection: Some(connection), local, .. } if local.device.is_some() => {
                    cold_path();
                    let peer = self.addresses.to_socket_address(connection.destination, local.is_ipv6);
                    self.route_datagram(timeline, executor, socket, peer, None, true)?
                }
                state => state.get_route().ok_or(Errno::DestinationRequired)?,
            },
        };
        let is_ipv4 = self.addresses.is_ipv4(route.destination.address);
        self.check_send(Protocol::Udp, route)?;
        if payload.len() > if is_ipv4 { MAX_IPV4_PAYLOAD_LENGTH } else { MAX_IPV6_PAYLOAD_LENGTH } {
            cold_path();
            return Err(Errno::MessageTooLong);
        }
        let state = self.udp.socket_mut(socket);
        if let Some(error) = state.pending_error.take().or(state.send_error) {
            cold_path();
            return Err(error);
        }
        let family_index = usize::from(!is_ipv4);
        let traffic_class = options.traffic_classes[family_index].unwrap_or(state.traffic_classes[family_index]);
        let ip_fields = (state.send_modes[family_index], traffic_class);
        let segment_size = options.segment_size.unwrap_or(state.segment_size).into();
        let is_segmented = (1..payload.len()).contains(&segment_size);
        if ip_fields.0 == PacketMode::DontFragment {
            let length = if is_segmented { segment_size } else { payload.len() };
            self.check_datagram_size(timeline.clock.now_ns(), socket, route, length)?;
        }
        if is_segmented {
            self.transmit_segments(timeline, executor, socket, route, ip_fields, payload.chunks(segment_size))?;
        } else {
            self.transmit_datagram(timeline, executor, socket, route, ip_fields, Packet::create_datagram(payload));
        }
        Ok(payload.len())
    }

    #[inline(never)]
    fn transmit_segments(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        socket: SocketId,
        route: Route,
        ip_fields: (PacketMode, u8),
        segments: std::slice::Chunks<'_, u8>,
    ) -> Result<(), Errno> {
        if segments.len() > MAX_SEGMENT_COUNT {
            return Err(Errno::InvalidArgument);
        }
        segments.for_each(|segment| {
            self.transmit_datagram(timeline, executor, socket, route, ip_fields, Packet::create_datagram(segment))
        });
        Ok(())
    }

    #[inline(always)]
    fn transmit_datagram(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        socket: SocketId,
        route: Route,
        (mode, traffic_class): (PacketMode, u8),
        (packet, payload_hash): (Packet, u64),
    ) {
        self.udp.sending_socket = Some(socket);
        let addressing = self.hosts.address_packet(route.source_host, mode);
        let header =
            self.record_hashed_send(timeline, Protocol::Udp, route, addressing, [packet.payload(), &[]], payload_hash);
        let flow = executor.record_sent_flow(route.destination_host, route.destination.port, header.length);
        let packet = packet.with_header(PacketHeader { flow, traffic_class, ..header });
        if route.destination_host == HostId::NONE && self.addresses.is_group(route.destination.address) {
            cold_path();
            self.transmit_group_datagram(timeline, socket, *packet, packet.payload());
        } else if route.source_host == route.destination_host && self.charge_loopback_burst(timeline, &packet) {
            record_drop(timeline, &packet, DropReason::ReceiveBufferFull);
        } else {
            self.transmit_addressed_packet(timeline, packet);
        }
    }

    #[inline(always)]
    pub(super) fn route_datagram(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        socket: SocketId,
        destination: SocketAddr,
        source_ip: Option<IpAddr>,
        is_connect: bool,
    ) -> Result<Route, Errno> {
        let &SocketState { host, mut local, mut local_port, .. } = self.udp.socket(socket);
        if local_port == 0 {
            local_port = self.udp.bind_implicitly(&mut self.hosts, executor, socket)?;
        }
        if let Some(source_ip) = source_ip {
            let error =
                if source_ip.to_canonical().is_ipv4() { Errno::NetworkUnreachable } else { Errno::InvalidArgument };
            let address = self
                .addresses
                .resolve_local_address(&self.services, timeline, host, source_ip, false, false)
                .ok()
                .and_then(|source| source.address);
            local = local.with_address(address.ok_or(error)?, &self.addresses);
        }
        let route = self.find_route(timeline, host, local, local_port, destination, is_connect)?;
        if route.destination_host == HostId::NONE {
            self.udp.check_broadcast_permission(socket, destination)?;
        }
        Ok(route)
    }

    /// The fast path of `send_datagram`. Returns false, and sends nothing, if it does not apply.
    #[inline(always)]
    pub(crate) fn send_on_direct_route(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        socket: SocketId,
        ip: Ipv4Addr,
        port: u16,
        payload: &[u8],
    ) -> bool {
        let state = self.udp.socket(socket);
        let Some(route) =
            self.addresses.find_direct_route(&self.hosts, state.host, state.local, state.local_port, ip, port)
        else {
            cold_path();
            return false;
        };
        if state.local_port == 0
            || state.pending_error.is_some()
            || state.send_error.is_some()
            || state.segment_size != 0
            || state.send_modes[0] == PacketMode::DontFragment
        {
            cold_path();
            return false;
        }
        let ip_fields = (state.send_modes[0], state.traffic_classes[0]);
        self.prefetch_path(route.source_host, route.destination_host);
        self.transmit_datagram(timeline, executor, socket, route, ip_fields, Packet::create_datagram(payload));
        true
    }
}
