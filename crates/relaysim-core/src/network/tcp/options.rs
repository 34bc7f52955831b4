//! Socket options, with Linux's defaults, ranges and errors.

use crate::network::errno::Errno;
use crate::network::packet::ECN_MASK;
use crate::network::udp::SocketOption;
use std::fmt::Debug;

/// An integer option of a TCP socket. A flag is 0 or 1. An accepted socket inherits the options of its listener.
///
/// [Example](../../relaysim/runtime/index.html#name-lookup-tcp-and-tasks).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TcpOption {
    /// `SO_REUSEADDR`: sockets share a port unless one of them listens.
    ReuseAddress,
    /// `SO_REUSEPORT`: listeners share a port, and each connection reaches one of them.
    ReusePort,
    /// `IPV6_V6ONLY`. It can be set only before the socket is bound.
    OnlyV6,
    /// `IP_FREEBIND`: the socket can bind to an address that its host does not have.
    FreeBind,
    /// `TCP_NODELAY`.
    NoDelay,
    /// `TCP_CORK`.
    Cork,
    /// `TCP_MAXSEG`. It limits the segments of both directions, if it is set before the handshake.
    MaxSegmentSize,
    /// `TCP_NOTSENT_LOWAT`.
    UnsentLimit,
    /// `TCP_SYNCNT`.
    SynRetryCount,
    /// `TCP_DEFER_ACCEPT`. It is rounded up to the time of a retransmission of the SYN-ACK.
    DeferAcceptSeconds,
    /// Whether `TCP_CONGESTION` is `reno` instead of `cubic`.
    Reno,
    /// `TCP_QUICKACK`. The connection changes it as the traffic changes.
    QuickAck,
    /// `SO_KEEPALIVE`.
    KeepAlive,
    /// `TCP_KEEPIDLE`.
    KeepAliveIdleSeconds,
    /// `TCP_KEEPINTVL`.
    KeepAliveIntervalSeconds,
    /// `TCP_KEEPCNT`.
    KeepAliveProbeCount,
    /// `TCP_USER_TIMEOUT`.
    UserTimeoutMilliseconds,
    /// `SO_SNDBUF`. The value that is set is doubled, and disables tuning.
    SendBufferSize,
    /// `SO_RCVBUF`. The value that is set is doubled, and disables tuning.
    ReceiveBufferSize,
    /// `IP_TTL`. Each NAT gateway is a hop.
    Ttl,
    /// `IPV6_UNICAST_HOPS`.
    UnicastHops,
    /// `IP_TOS`. It does not affect delivery.
    Tos,
    /// `IPV6_TCLASS`. It does not affect delivery.
    TrafficClass,
}

const OPTION_COUNT: usize = TcpOption::TrafficClass as usize + 1;

#[derive(Clone)]
pub(super) struct TcpOptions {
    values: [u32; OPTION_COUNT],
    /// `SO_LINGER`.
    pub(super) linger_seconds: Option<u32>,
}

impl Default for TcpOptions {
    fn default() -> Self {
        let mut values = [0; OPTION_COUNT];
        values[TcpOption::KeepAliveIdleSeconds as usize] = 7200;
        values[TcpOption::KeepAliveIntervalSeconds as usize] = 75;
        values[TcpOption::KeepAliveProbeCount as usize] = 9;
        values[TcpOption::Ttl as usize] = 64;
        values[TcpOption::UnicastHops as usize] = 64;
        Self { values, linger_seconds: None }
    }
}

impl TcpOptions {
    #[inline]
    pub(super) fn get(&self, option: TcpOption) -> u32 {
        self.values[option as usize]
    }

    #[inline]
    pub(super) fn is_enabled(&self, option: TcpOption) -> bool {
        self.get(option) != 0
    }

    /// Returns how often the SYN-ACK is retransmitted before an acknowledgment without data ends the handshake.
    pub(super) fn count_deferred_retries(&self) -> u8 {
        self.get(TcpOption::DeferAcceptSeconds).count_ones() as u8
    }

    /// The value of an option for which 0 selects the default.
    pub(super) fn get_explicit(&self, option: TcpOption) -> Option<u32> {
        Some(self.get(option)).filter(|&value| value != 0)
    }

    pub(super) fn set(&mut self, option: TcpOption, value: u32) -> Result<(), Errno> {
        let check_range = |minimum, maximum| (minimum..=maximum).contains(&value).then_some(value);
        let stored_value = match option {
            TcpOption::KeepAliveIdleSeconds | TcpOption::KeepAliveIntervalSeconds => check_range(1, 32_767),
            TcpOption::KeepAliveProbeCount | TcpOption::SynRetryCount => check_range(1, 127),
            TcpOption::MaxSegmentSize => check_range(0, 0).or(check_range(88, 32_767)),
            TcpOption::UnsentLimit => Some(value),
            TcpOption::DeferAcceptSeconds => Some((value.cast_signed().max(0) as u32 + 1).next_power_of_two() - 1),
            TcpOption::UserTimeoutMilliseconds => check_range(0, i32::MAX as u32),
            TcpOption::SendBufferSize => SocketOption::SendBufferSize.convert_value(value).ok(),
            TcpOption::ReceiveBufferSize => SocketOption::ReceiveBufferSize.convert_value(value).ok(),
            TcpOption::Ttl => SocketOption::Ttl.convert_value(value).ok(),
            TcpOption::UnicastHops => SocketOption::UnicastHops.convert_value(value).ok(),
            // TCP, not the process, controls the ECN codepoint.
            TcpOption::Tos => Some(SocketOption::Tos.convert_value(value)? & !u32::from(ECN_MASK)),
            TcpOption::TrafficClass => Some(SocketOption::TrafficClass.convert_value(value)? & !u32::from(ECN_MASK)),
            _ => Some((value != 0).into()),
        };
        self.values[option as usize] = stored_value.ok_or(Errno::InvalidArgument)?;
        Ok(())
    }
}
