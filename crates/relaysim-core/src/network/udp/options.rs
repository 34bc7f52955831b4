//! Socket options, with Linux's defaults, ranges and errors.

use super::{SocketId, UdpTable};
use crate::network::Network;
use crate::network::binding::{Device, LocalAddress};
use crate::network::errno::Errno;
use crate::network::host::HostTable;
use crate::network::packet::PacketMode;
use relaysim_model::HostId;
use std::fmt::Debug;
use std::io;

/// `rmem_default` and `wmem_default`.
const DEFAULT_BUFFER_SIZE: u32 = 212_992;
/// The default of `rmem_max` and `wmem_max`.
const DEFAULT_BUFFER_SIZE_LIMIT: u32 = 4 << 20;
/// `SOCK_MIN_RCVBUF`.
const MIN_RECEIVE_BUFFER_SIZE: u32 = 2304;
/// `SOCK_MIN_SNDBUF`.
const MIN_SEND_BUFFER_SIZE: u32 = 4608;

/// An integer option of a UDP socket. A flag is 0 or 1.
///
/// [Example](../../relaysim/runtime/index.html#multicast-and-offload).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SocketOption {
    /// `SO_REUSEADDR`: sockets share a port, and the newest receives.
    ReuseAddress,
    /// `SO_REUSEPORT`: sockets share a port, and each flow reaches one of them.
    ReusePort,
    /// `IPV6_V6ONLY`. It can be set only before the socket is bound.
    OnlyV6,
    /// `SO_BROADCAST`.
    Broadcast,
    /// `IP_PMTUDISC_DO` and `IPV6_DONTFRAG`: a datagram that exceeds the link's MTU is lost, or fails with `EMSGSIZE`
    /// once the host knows that MTU.
    DontFragment,
    /// As `DontFragment`, for the datagrams to IPv4 addresses only.
    DontFragmentV4,
    /// As `DontFragment`, for the datagrams to IPv6 addresses only.
    DontFragmentV6,
    /// With `DontFragment`, `IP_PMTUDISC_PROBE`: only the MTU of the interface causes `EMSGSIZE`.
    IgnorePathMtu,
    /// `SO_RCVBUF`. The value that is set is doubled.
    ReceiveBufferSize,
    /// `SO_SNDBUF`. The value that is set is doubled.
    SendBufferSize,
    /// `IP_TTL`. Each NAT gateway is a hop.
    Ttl,
    /// `IP_TOS`.
    Tos,
    /// `IPV6_TCLASS`.
    TrafficClass,
    /// `IPV6_UNICAST_HOPS`.
    UnicastHops,
    /// `IP_MULTICAST_TTL`. With 0, datagrams stay on the host.
    MulticastTtl,
    /// `IPV6_MULTICAST_HOPS`. With 0, datagrams stay on the host.
    MulticastHops,
    /// `IP_MULTICAST_LOOP`.
    MulticastLoopV4,
    /// `IPV6_MULTICAST_LOOP`.
    MulticastLoopV6,
    /// `IP_FREEBIND`: the socket can bind to an address that its host does not have.
    FreeBind,
    /// `UDP_SEGMENT`: a longer payload is sent as datagrams of this size. 0 turns that off.
    SegmentSize,
    /// `UDP_GRO`: `UdpSocket::try_receive_datagram` combines consecutive datagrams of one flow.
    ReceiveOffload,
}

impl SocketOption {
    pub(super) fn get_default(self) -> u32 {
        match self {
            Self::ReceiveBufferSize | Self::SendBufferSize => DEFAULT_BUFFER_SIZE,
            Self::Ttl | Self::UnicastHops => 64,
            Self::MulticastTtl | Self::MulticastHops | Self::MulticastLoopV4 | Self::MulticastLoopV6 => 1,
            _ => 0,
        }
    }

    fn requires_ipv6(self) -> bool {
        matches!(
            self,
            Self::OnlyV6 | Self::TrafficClass | Self::UnicastHops | Self::MulticastHops | Self::MulticastLoopV6
        )
    }

    /// Returns the size that results from setting `SO_SNDBUF` to `value`, on any kind of socket.
    pub fn convert_send_buffer_size(value: u32) -> u32 {
        Self::SendBufferSize.convert_value(value.min(DEFAULT_BUFFER_SIZE_LIMIT)).expect("every size is valid")
    }

    /// Returns what the kernel stores for `value`, which it reads as signed.
    pub(in crate::network) fn convert_value(self, value: u32) -> Result<u32, Errno> {
        let buffer_size = value.min(i32::MAX as u32 / 2) * 2;
        match self {
            Self::ReceiveBufferSize => Ok(buffer_size.max(MIN_RECEIVE_BUFFER_SIZE)),
            Self::SendBufferSize => Ok(buffer_size.max(MIN_SEND_BUFFER_SIZE)),
            Self::SegmentSize => u16::try_from(value).map(u32::from).map_err(|_| Errno::InvalidArgument),
            Self::Tos => Ok(value & 0xff),
            Self::Ttl if value == 0 => Err(Errno::InvalidArgument),
            Self::Ttl | Self::TrafficClass | Self::UnicastHops | Self::MulticastTtl | Self::MulticastHops => {
                match value.cast_signed() {
                    -1 => Ok(self.get_default()),
                    0..=255 => Ok(value),
                    _ => Err(Errno::InvalidArgument),
                }
            }
            _ => Ok((value != 0).into()),
        }
    }
}

impl UdpTable {
    pub(super) fn get_option(&self, socket: SocketId, option: SocketOption) -> u32 {
        match option {
            // Binding to an IPv6 address sets it too.
            SocketOption::OnlyV6 => (!self.socket(socket).local.accepts_ipv4).into(),
            _ => self.get_stored_option(socket, option),
        }
    }

    pub(super) fn get_stored_option(&self, socket: SocketId, option: SocketOption) -> u32 {
        self.options.get(&socket).and_then(|values| values.get(&option).copied()).unwrap_or(option.get_default())
    }

    /// Returns the TTL of the sending socket.
    pub(in crate::network) fn find_hop_limit(&self, is_ipv4: bool) -> Option<u32> {
        Some(self.get_option(self.sending_socket?, if is_ipv4 { SocketOption::Ttl } else { SocketOption::UnicastHops }))
    }

    pub(super) fn is_enabled(&self, socket: SocketId, option: SocketOption) -> bool {
        self.get_option(socket, option) != 0
    }

    fn set_option(&mut self, socket: SocketId, option: SocketOption, value: u32) -> Result<(), Errno> {
        let state = self.socket_mut(socket);
        if option.requires_ipv6() && !state.local.is_ipv6 {
            return Err(Errno::OptionNotAvailable);
        }
        let value = option.convert_value(value)?;
        let send_mode = if value == 0 { PacketMode::Unicast } else { PacketMode::DontFragment };
        match option {
            SocketOption::OnlyV6 if state.local_port != 0 => return Err(Errno::InvalidArgument),
            SocketOption::OnlyV6 => state.local = LocalAddress::wildcard(true, value != 0).with_device_of(state.local),
            SocketOption::DontFragment => state.send_modes = [send_mode; 2],
            SocketOption::DontFragmentV4 => state.send_modes[0] = send_mode,
            SocketOption::DontFragmentV6 => state.send_modes[1] = send_mode,
            SocketOption::IgnorePathMtu => state.ignores_path_mtu = value != 0,
            SocketOption::ReceiveBufferSize => state.receive_buffer_size = value,
            SocketOption::Tos => state.traffic_classes[0] = value as u8,
            SocketOption::TrafficClass => state.traffic_classes[1] = value as u8,
            SocketOption::SegmentSize => state.segment_size = value as u16,
            SocketOption::ReceiveOffload => state.has_receive_offload = value != 0,
            _ => {}
        }
        self.options.entry(socket).or_default().insert(option, value);
        Ok(())
    }

    pub(crate) fn get_supported_option(&self, socket: SocketId, option: SocketOption) -> io::Result<u32> {
        if option.requires_ipv6() && !self.socket(socket).local.is_ipv6 {
            return Err(Errno::OperationNotSupported.into());
        }
        Ok(self.get_option(socket, option))
    }

    pub(crate) fn bind_device(&mut self, hosts: &mut HostTable, socket: SocketId, device: Option<Device>) {
        let state = self.socket(socket);
        self.set_addresses(hosts, socket, LocalAddress { device, ..state.local }, state.connection);
    }
}

impl HostTable {
    /// Applies the `rmem_max` or `wmem_max` of `host` to the `value` of `SO_RCVBUF` or `SO_SNDBUF`.
    pub(in crate::network) fn limit_buffer_size(&self, host: HostId, is_send_buffer: bool, value: u32) -> u32 {
        let limits = self.states.get(host.0 as usize).and_then(|host| host.buffer_size_limits);
        value.min(limits.map_or(DEFAULT_BUFFER_SIZE_LIMIT, |limits| limits[usize::from(is_send_buffer)]))
    }
}

impl Network {
    pub(crate) fn set_udp_option(
        &mut self,
        socket: SocketId,
        option: SocketOption,
        mut value: u32,
    ) -> Result<(), Errno> {
        if matches!(option, SocketOption::ReceiveBufferSize | SocketOption::SendBufferSize) {
            value = self.hosts.limit_buffer_size(
                self.udp.socket(socket).host,
                option == SocketOption::SendBufferSize,
                value,
            );
        }
        if matches!(option, SocketOption::Ttl | SocketOption::UnicastHops) {
            self.register_hop_limit(value);
        }
        if matches!(option, SocketOption::ReuseAddress | SocketOption::ReusePort) {
            self.udp.set_reuse_option(&mut self.hosts, socket, option, value != 0);
        }
        self.udp.set_option(socket, option, value)
    }
}
