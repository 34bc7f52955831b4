//! The TTL of unicast packets. Gateways are the only routers.

use super::Network;
use super::packet::{Packet, PacketHeader};
use relaysim_model::{DropReason, Protocol};

/// One for the source, and one for the destination.
const MAX_GATEWAY_COUNT: u32 = 2;

impl Packet {
    #[inline(always)]
    pub(super) fn decrement_hop_limit(&mut self) -> Result<(), DropReason> {
        self.set_hop_limit(self.hop_limit.saturating_sub(1));
        if self.hop_limit == 0 { Err(DropReason::NoRoute) } else { Ok(()) }
    }
}

impl Network {
    /// Call it for each value that a socket sets.
    pub(super) fn register_hop_limit(&mut self, hop_limit: u32) {
        self.has_low_hop_limit |= hop_limit <= MAX_GATEWAY_COUNT;
    }

    /// Gives a packet that leaves its socket the TTL of that.
    #[inline(always)]
    pub(super) fn apply_hop_limit(&self, packet: &mut Packet) {
        if self.has_low_hop_limit {
            packet.set_hop_limit(self.find_hop_limit(packet));
        }
    }

    #[cold]
    fn find_hop_limit(&self, header: &PacketHeader) -> u8 {
        let is_ipv4 = self.addresses.is_ipv4(header.source_address);
        let hop_limit = match header.protocol {
            Protocol::Udp => self.udp.find_hop_limit(is_ipv4),
            Protocol::Tcp => self.tcp.find_hop_limit(&self.hosts, header.get_route(), is_ipv4),
            Protocol::Icmp => None,
        };
        hop_limit.map_or(u8::MAX, |value| value as u8)
    }
}
