//! `EMSGSIZE` for datagrams that must not be fragmented.
//!
//! A link's MTU of at least `ETHERNET_MTU` is that of the sender's interface. A lower one is in the middle of the path,
//! so the sender learns it only from a datagram that it loses.

use super::SocketId;
use crate::network::Network;
use crate::network::errno::Errno;
use crate::network::faults::PacketEnd;
use crate::network::host::HostTable;
use crate::network::packet::PacketHeader;
use crate::network::route::Route;
use crate::network::sweep::sweep_if_full;
use relaysim_model::{AddressId, HostId, Protocol};
use rustc_hash::FxHashMap;

const ETHERNET_MTU: u16 = 1500;
/// `net.ipv4.route.mtu_expires`.
const DISCOVERY_LIFETIME_NS: u64 = 600_000_000_000;

/// For each destination, when the latest "packet too big" error arrives, and its MTU.
pub(super) type Discoveries = FxHashMap<AddressId, (u64, u16)>;

impl HostTable {
    fn find_learned_mtu(&self, now_ns: u64, route: Route) -> Option<u16> {
        let &(arrival_ns, mtu) =
            self.get_host(route.source_host).udp.mtu_discoveries.get(&route.destination.address)?;
        (arrival_ns..arrival_ns + DISCOVERY_LIFETIME_NS).contains(&now_ns).then_some(mtu)
    }

    /// Forgets the MTUs that `host`, which has lost power, has learned.
    pub(crate) fn discard_learned_mtus(&mut self, host: HostId) {
        self.get_host_mut(host).udp.mtu_discoveries.clear();
    }
}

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
        self.discover_path_mtu(now_ns, route, size, self.udp.socket(socket).ignores_path_mtu)
    }

    #[inline(never)]
    fn discover_path_mtu(&mut self, now_ns: u64, route: Route, size: u32, is_probe: bool) -> Result<(), Errno> {
        if !is_probe && self.hosts.find_learned_mtu(now_ns, route).is_some_and(|mtu| size > u32::from(mtu)) {
            return Err(Errno::MessageTooLong);
        }
        let Some(header) = self.create_routed_header(Protocol::Udp, route, now_ns) else { return Ok(()) };
        let (link_id, _) = self.find_packet_link(&header, PacketEnd::Source);
        let link = self.links.get_model(link_id);
        let Some(mtu) = link.mtu.filter(|&mtu| size > u32::from(mtu)) else { return Ok(()) };
        if size > u32::from(ETHERNET_MTU) {
            return Err(Errno::MessageTooLong);
        }
        // A path that drops fragments also drops the error.
        if !link.drops_fragments {
            let arrival_ns = now_ns + self.get_latency_ns(&header, PacketEnd::Source);
            let discoveries = &mut self.hosts.get_host_mut(route.source_host).udp.mtu_discoveries;
            sweep_if_full(discoveries, |_, (arrival_ns, _)| *arrival_ns + DISCOVERY_LIFETIME_NS > now_ns);
            let discovery = discoveries.entry(route.destination.address).or_default();
            if discovery.0 <= now_ns {
                *discovery = (arrival_ns, mtu);
            }
        }
        Ok(())
    }

    /// `IP_MTU`.
    pub(crate) fn get_known_mtu(&mut self, now_ns: u64, socket: SocketId) -> Result<u16, Errno> {
        let route = self.udp.socket(socket).get_route().ok_or(Errno::NotConnected)?;
        if self.addresses.get_ip(route.destination.address).is_loopback() {
            return Ok(u16::MAX);
        }
        let header = self.create_routed_header(Protocol::Udp, route, now_ns);
        let link = header.map(|header| self.find_packet_link(&header, PacketEnd::Source).0);
        let mtu = link.and_then(|link| self.links.get_model(link).mtu).unwrap_or(ETHERNET_MTU);
        Ok(self.hosts.find_learned_mtu(now_ns, route).unwrap_or(mtu.max(ETHERNET_MTU)))
    }
}
