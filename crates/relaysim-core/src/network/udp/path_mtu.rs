//! `EMSGSIZE` for datagrams that must not be fragmented.
//!
//! A link's MTU of at least `ETHERNET_MTU` is that of the sender's interface. A lower one is in the middle of the path,
//! so the sender learns it only from a datagram that it loses.

use super::SocketId;
use crate::network::Network;
use crate::network::errno::Errno;
use crate::network::packet::PacketHeader;
use crate::network::route::Route;
use relaysim_model::{AddressId, HostId, Protocol};
use rustc_hash::FxHashMap;

const ETHERNET_MTU: u16 = 1500;
/// `net.ipv4.route.mtu_expires`.
const DISCOVERY_LIFETIME_NS: u64 = 600_000_000_000;

/// For each host and destination, when the latest "packet too big" error arrives.
pub(super) type DiscoveryTimes = FxHashMap<(HostId, AddressId), u64>;

impl Network {
    /// Fails if the sender knows that a datagram of `length` bytes does not fit `route`.
    #[inline]
    pub(super) fn check_datagram_size(
        &mut self,
        now_ns: u64,
        socket: SocketId,
        route: Route,
        length: usize,
    ) -> Result<(), Errno> {
        let header =
            PacketHeader { source_address: route.source.address, ..PacketHeader::new(Protocol::Udp, length as u16) };
        let size = header.get_wire_size(&self.addresses);
        if self.udp.socket(socket).ignores_path_mtu && size <= u32::from(ETHERNET_MTU) {
            return Ok(());
        }
        self.discover_path_mtu(now_ns, route, size)
    }

    #[inline(never)]
    fn discover_path_mtu(&mut self, now_ns: u64, route: Route, size: u32) -> Result<(), Errno> {
        let Some(header) = self.create_routed_header(Protocol::Udp, route, now_ns) else { return Ok(()) };
        let link = self.find_packet_link(&header).0;
        if link.mtu.is_none_or(|mtu| size <= u32::from(mtu)) {
            return Ok(());
        }
        let discovery_ns = self.find_discovery_time(now_ns, route);
        if size > u32::from(ETHERNET_MTU) || discovery_ns.is_some_and(|time_ns| time_ns <= now_ns) {
            return Err(Errno::MessageTooLong);
        }
        // A path that drops fragments also drops the error.
        if discovery_ns.is_none() && !link.drops_fragments {
            let time_ns = now_ns + self.get_latency_ns(&header);
            self.udp.mtu_discoveries.insert((route.source_host, route.destination.address), time_ns);
        }
        Ok(())
    }

    fn find_discovery_time(&self, now_ns: u64, route: Route) -> Option<u64> {
        let time_ns = *self.udp.mtu_discoveries.get(&(route.source_host, route.destination.address))?;
        (now_ns < time_ns + DISCOVERY_LIFETIME_NS).then_some(time_ns)
    }

    /// `IP_MTU`.
    pub(crate) fn get_known_mtu(&mut self, now_ns: u64, socket: SocketId) -> Result<u16, Errno> {
        let route = self.udp.socket(socket).connection.ok_or(Errno::NotConnected)?;
        if self.addresses.get_ip(route.destination.address).is_loopback() {
            return Ok(u16::MAX);
        }
        let header = self.create_routed_header(Protocol::Udp, route, now_ns);
        let mtu = header.and_then(|header| self.find_packet_link(&header).0.mtu).unwrap_or(ETHERNET_MTU);
        let is_discovered = self.find_discovery_time(now_ns, route).is_some_and(|time_ns| time_ns <= now_ns);
        Ok(if is_discovered { mtu } else { mtu.max(ETHERNET_MTU) })
    }
}
