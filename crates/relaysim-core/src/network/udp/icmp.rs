//! ICMP port-unreachable errors, with Linux's default rate limits.

use crate::executor::Executor;
use crate::network::Network;
use crate::network::errno::Errno;
use crate::network::packet::PacketHeader;
use crate::network::sweep::sweep_if_full;
use crate::network::transit::record_drop;
use crate::timeline::Timeline;
use relaysim_model::{AddressId, DropReason, HostId, Protocol};
use rustc_hash::FxHashMap;

/// `net.ipv4.icmp_ratelimit`.
const IPV4_ERROR_INTERVAL_NS: u64 = 1_000_000_000;
/// `net.ipv6.icmp.ratelimit`.
const IPV6_ERROR_INTERVAL_NS: u64 = 100_000_000;
/// `XRLIM_BURST_FACTOR`.
const ERROR_BURST_COUNT: u64 = 6;

/// For each peer address, when its token bucket is full again.
pub(super) type RateLimits = FxHashMap<AddressId, u64>;

impl Network {
    /// The error is addressed to the datagram's sender, so that a later incarnation never receives it.
    pub(super) fn reject_datagram(&mut self, timeline: &mut Timeline, header: &PacketHeader) {
        let Network { udp, addresses, .. } = &*self;
        let sockets = self.hosts.list_bound_sockets(header);
        let is_bound =
            sockets.iter().any(|&socket| udp.socket(socket).local.accepts(header.destination_address, addresses));
        record_drop(timeline, header, if is_bound { DropReason::WrongSource } else { DropReason::PortClosed });
        if header.source_host == header.destination_host
            || self.take_error_token(timeline, header.destination_host, header.source_address)
        {
            self.send_reply(timeline, Protocol::Icmp, header, &[]);
        }
    }

    fn take_error_token(&mut self, timeline: &Timeline, host: HostId, peer: AddressId) -> bool {
        let is_ipv4 = self.addresses.get_ip(peer).is_ipv4();
        let interval_ns = if is_ipv4 { IPV4_ERROR_INTERVAL_NS } else { IPV6_ERROR_INTERVAL_NS };
        let (now_ns, limits) = (timeline.clock.now_ns(), &mut self.hosts.get_host_mut(host).udp.icmp_limits);
        sweep_if_full(limits, |_, full_time_ns| *full_time_ns > now_ns);
        let full_time_ns = limits.entry(peer).or_default();
        let has_token = *full_time_ns <= now_ns + (ERROR_BURST_COUNT - 1) * interval_ns;
        if has_token {
            *full_time_ns = now_ns.max(*full_time_ns) + interval_ns;
        }
        has_token
    }

    /// Linux reports the error only to a connected socket.
    pub(in crate::network) fn receive_port_unreachable(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        header: &PacketHeader,
    ) {
        match self.find_receiving_socket(header, &[]) {
            Some(socket) if self.udp.socket(socket).connection.is_some() => {
                self.hosts.record_delivery(timeline, executor, header);
                let state = self.udp.socket_mut(socket);
                (state.pending_error, state.has_error_readiness) = (Some(Errno::ConnectionRefused), true);
                state.readers.wake_all(executor);
            }
            _ => record_drop(timeline, header, DropReason::PortClosed),
        }
    }
}
