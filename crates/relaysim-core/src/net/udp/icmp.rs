//! ICMP port-unreachable errors, with Linux's default rate limits.

use crate::host::IncarnationId;
use crate::net::errno::Errno;
use crate::net::packet::PacketHeader;
use crate::world::World;
use relaysim_format::{AddressId, DropReason, HostId, Protocol};
use rustc_hash::FxHashMap;

/// `icmp_ratelimit`: one error a second to each address, after a burst of 6.
type PeerBucket = TokenBucket<1_000_000_000, 6>;
/// `icmp_msgs_per_sec` and `icmp_msgs_burst`.
type HostBucket = TokenBucket<1_000_000, 50>;

#[derive(Default)]
struct TokenBucket<const INTERVAL_NS: u64, const CAPACITY: u64> {
    /// When the bucket is full again.
    full_time_ns: u64,
}

impl<const INTERVAL_NS: u64, const CAPACITY: u64> TokenBucket<INTERVAL_NS, CAPACITY> {
    fn has_token(&self, now_ns: u64) -> bool {
        self.full_time_ns <= now_ns + (CAPACITY - 1) * INTERVAL_NS
    }

    fn take_token(&mut self, now_ns: u64) {
        self.full_time_ns = self.full_time_ns.max(now_ns) + INTERVAL_NS;
    }
}

#[derive(Default)]
pub(super) struct RateLimits {
    hosts: FxHashMap<HostId, HostBucket>,
    peers: FxHashMap<(HostId, AddressId), PeerBucket>,
}

impl RateLimits {
    fn admit_error(&mut self, host: HostId, peer: AddressId, now_ns: u64) -> bool {
        let (host_bucket, peer_bucket) =
            (self.hosts.entry(host).or_default(), self.peers.entry((host, peer)).or_default());
        let is_admitted = host_bucket.has_token(now_ns) && peer_bucket.has_token(now_ns);
        if is_admitted {
            host_bucket.take_token(now_ns);
            peer_bucket.take_token(now_ns);
        }
        is_admitted
    }
}

impl World {
    /// The error is addressed to the datagram's sender, so that a later incarnation never receives it.
    pub(super) fn reject_datagram(&mut self, header: &PacketHeader) {
        self.record_drop(header, DropReason::PortClosed);
        let limits = &mut self.network.udp.icmp_limits;
        if header.source_host == header.destination_host
            || limits.admit_error(header.destination_host, header.source_address, self.clock.now_ns())
        {
            self.send_packet(Protocol::Icmp, header.reverse_route(), IncarnationId::NONE, header.sender, &[]);
        }
    }

    /// Linux reports the error only to a connected socket.
    pub(in crate::net) fn receive_port_unreachable(&mut self, header: &PacketHeader) {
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
