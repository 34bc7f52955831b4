//! Which host's link carries a packet to a gateway with several hosts.
//!
//! A sender cannot read the mappings, which may be in another shard. It uses the last host to which the port was assigned,
//! and learns of an assignment after the least latency of the gateway's hosts. No packet can tell it of the port sooner.
//! The mapping on arrival decides who receives the packet.

use super::port_queue::MIN_PUBLIC_PORT;
use super::{Gateway, GatewayId, NatTable};
use crate::network::Network;
use crate::network::announcements::Announcement;
use crate::network::packet::PacketHeader;
use crate::timeline::Timeline;
use relaysim_model::{AddressId, Endpoint, HostId, Protocol};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// Bounds the copies of a packet to a port that any host of a gateway can get.
const MAX_CANDIDATE_COUNT: usize = 32;

/// Every shard has an equal copy.
#[derive(Default)]
pub(super) struct PortRoutes {
    /// A lower bound for the links from the gateway's hosts to all others.
    min_latency_ns: u64,
    /// By whether the port is for TCP, and its number. The size is bounded by the number of ports.
    hosts: FxHashMap<(bool, u16), HostId>,
}

impl Gateway {
    /// Whether senders read which ports the gateway's hosts have bound, and so must be in their shard.
    pub(in crate::network) fn routes_by_bound_ports(&self) -> bool {
        self.settings.preserves_ports && self.hosts.len() > 1
    }

    /// Returns how long after its creation senders learn of a mapping, unless they never need to.
    pub(in crate::network) fn get_assignment_delay_ns(&self) -> Option<u64> {
        (self.hosts.len() > 1).then_some(self.routes.min_latency_ns)
    }
}

impl NatTable {
    fn get_gateway_at(&self, public_address: AddressId) -> &Gateway {
        &self.gateways[self.gateway_ids[&public_address].get_index()]
    }

    /// `get_min_latency_ns` returns a lower bound for the links from the given hosts to all others.
    pub(in crate::network) fn set_assignment_delays(&mut self, get_min_latency_ns: impl Fn(&[HostId]) -> u64) {
        for gateway in self.gateways.iter_mut().filter(|gateway| gateway.hosts.len() > 1) {
            gateway.routes.min_latency_ns = get_min_latency_ns(&gateway.hosts);
        }
    }

    /// Makes the packets to `public` take the link of `host`.
    pub(in crate::network) fn route_port(&mut self, is_tcp: bool, public: Endpoint, host: HostId) {
        self.gateways[self.gateway_ids[&public.address].get_index()].routes.hosts.insert((is_tcp, public.port), host);
    }
}

impl Network {
    /// Tells the senders that the source of `header` has got the endpoint `public` of the gateway `id`.
    pub(in crate::network) fn announce_mapping(
        &mut self,
        timeline: &Timeline,
        id: GatewayId,
        header: &PacketHeader,
        public: Endpoint,
    ) {
        let gateway = &self.nat.gateways[id.get_index()];
        let Some(delay_ns) = gateway.get_assignment_delay_ns().filter(|_| public.address == gateway.public_address)
        else {
            return;
        };
        let tick_count = delay_ns.min(self.path_faults.min_link_latency_ns) / timeline.clock.resolution_ns;
        let (host, is_tcp) = (header.source_host, header.protocol == Protocol::Tcp);
        self.announce_change(tick_count, Announcement::Port { host, is_tcp, public });
    }

    /// Lists the hosts that can have the mapping of a packet when it arrives at a gateway with several hosts.
    pub(in crate::network) fn list_candidate_hosts(&self, header: &PacketHeader) -> SmallVec<[HostId; 4]> {
        let (gateway, port) = (self.nat.get_gateway_at(header.destination_address), header.destination_port);
        let is_tcp = header.protocol == Protocol::Tcp;
        let mut hosts = SmallVec::new();
        if gateway.routes_by_bound_ports() {
            hosts.extend(self.nat.find_mapped_host(header, self.arrivals.now_ns));
            if hosts.is_empty() {
                hosts.extend(gateway.hosts.iter().copied().filter(|&host| match self.hosts.get_host(host) {
                    host if is_tcp => host.tcp.is_port_bound(port),
                    host => host.udp.is_port_bound(port),
                }));
            }
        }
        if hosts.is_empty() {
            hosts.extend(gateway.routes.hosts.get(&(is_tcp, port)).copied());
        }
        // The sender can only have guessed the port.
        if hosts.is_empty() && port >= MIN_PUBLIC_PORT && gateway.hosts.len() <= MAX_CANDIDATE_COUNT {
            hosts.extend_from_slice(&gateway.hosts);
        }
        hosts
    }
}
