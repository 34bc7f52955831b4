//! Addresses that several hosts serve: load balancers, failover addresses and one-to-one NAT.

use super::Network;
use super::address::AddressTable;
use super::announcements::Announcement;
use super::host::HostTable;
use super::moment::Moment;
use super::packet::PacketHeader;
use crate::executor::Executor;
use crate::rng::Rng;
use crate::timeline::{Clock, Timeline};
use relaysim_model::{AddressId, EventKind, HostId};
use rustc_hash::FxHashMap;
use std::fmt::Debug;

/// Senders learn of an exit no sooner, so that short links between members do not force all hosts into one shard.
const MIN_ANNOUNCEMENT_DELAY_NS: u64 = 1_000_000;

/// How a service address selects a member, for [`Sim::add_service_address`](crate::Sim::add_service_address).
///
/// A member is running while it has a live incarnation, even if it is paused or isolated. Senders notice a restart or a power
/// loss at once, and any other start or exit after the least latency from a member to another host, or 1 ms if that is longer.
///
/// ```
/// # use relaysim_core::net::Routing;
/// # fn set_up(sim: &mut relaysim_core::Sim) {
/// sim.add_service_address([192, 0, 2, 1], "edge-*", Routing::Ecmp);
/// # }
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Routing {
    /// Every member has the address, and a hash of the flow selects a running one, as with anycast or direct server
    /// return. The hash is not consistent: a change of the running members can move any flow.
    Ecmp,
    /// Only the first running member has the address, in the order in which the hosts were added, as with VRRP.
    Failover,
    /// As `Ecmp`, but no member has the address: each sees its own, and its replies are translated back.
    ///
    /// With a single member this is one-to-one NAT: all its packets of that address family leave with the service
    /// address, other hosts cannot reach its own, and it receives packets even while it has no process.
    Translated,
}

struct Service {
    routing: Routing,
    /// Ascending, as are the following lists.
    members: Vec<HostId>,
    /// Those of this shard that have a process.
    running_members: Vec<HostId>,
    /// Those that senders believe to have one. Every shard has an equal copy.
    routed_members: Vec<HostId>,
}

impl Service {
    fn is_one_to_one_nat(&self) -> bool {
        self.routing == Routing::Translated && self.members.len() == 1
    }
}

pub(super) struct ServiceTable {
    services: FxHashMap<AddressId, Service>,
    flow_rng: Rng,
    /// For each member, the moment of the latest start or exit that `routed_members` reflects.
    change_moments: FxHashMap<HostId, Moment>,
    /// A lower bound for the links of all members.
    pub(super) min_latency_ns: u64,
}

impl ServiceTable {
    pub(super) fn new(seed: u64) -> Self {
        let (services, change_moments) = Default::default();
        Self { services, flow_rng: Rng::from_name(seed, "services"), change_moments, min_latency_ns: 0 }
    }

    pub(super) fn add_service(&mut self, address: AddressId, members: Vec<HostId>, routing: Routing) {
        let (running_members, routed_members) = (Vec::new(), members.clone());
        self.services.insert(address, Service { routing, members, running_members, routed_members });
    }

    /// Records the start or end of a member's incarnation. Returns the resulting trace events with their hosts.
    fn set_running(&mut self, address: AddressId, host: HostId, is_running: bool) -> Vec<(HostId, EventKind)> {
        let service = self.services.get_mut(&address).expect("the host is a member");
        // A NAT does not look at processes, so its member counts as running from its first start.
        if service.is_one_to_one_nat() && !service.running_members.is_empty() {
            return Vec::new();
        }
        let Service { routing, running_members, .. } = service;
        let index = running_members.partition_point(|&member| member < host);
        let (acquisition, release) = (EventKind::AddressAcquire { address }, EventKind::AddressRelease { address });
        if !is_running {
            running_members.remove(index);
        }
        let standby = running_members.first().copied().filter(|_| *routing == Routing::Failover);
        if is_running {
            running_members.insert(index, host);
        }
        if *routing == Routing::Failover && index > 0 {
            return Vec::new();
        }
        let hosts = if is_running { [standby, Some(host)] } else { [Some(host), standby] };
        hosts.into_iter().zip([release, acquisition]).filter_map(|(host, event)| Some((host?, event))).collect()
    }

    /// Whether `address` is a service address to which `host` can bind now.
    pub(super) fn has_address(&self, host: HostId, address: AddressId) -> bool {
        self.services.get(&address).is_some_and(|service| match service.routing {
            Routing::Ecmp => service.members.binary_search(&host).is_ok(),
            Routing::Failover => service.running_members.first() == Some(&host),
            Routing::Translated => false,
        })
    }

    /// Returns the member that receives the packet, if it is addressed to a service with a running member.
    pub(super) fn select_member(&self, header: &PacketHeader, addresses: &AddressTable) -> Option<HostId> {
        let Service { routing, routed_members, .. } = self.services.get(&header.destination_address)?;
        let index = match routing {
            Routing::Failover => 0,
            _ => header.get_flow().derive_stream(&self.flow_rng, addresses).draw_below(routed_members.len() as u64),
        };
        routed_members.get(index as usize).copied()
    }

    /// Returns the first of `services` that is a one-to-one NAT for the family of `private_address`.
    pub(super) fn find_public_address(
        &self,
        services: &[AddressId],
        private_address: AddressId,
        addresses: &AddressTable,
    ) -> Option<AddressId> {
        services.iter().copied().find(|address| {
            self.services[address].is_one_to_one_nat()
                && addresses.is_ipv4(*address) == addresses.is_ipv4(private_address)
                && !self.services.contains_key(&private_address)
        })
    }

    /// Lists the members of each service whose members share an address or a table of flows.
    pub(super) fn list_coupled_members(&self) -> impl Iterator<Item = &[HostId]> {
        self.services.values().filter(|service| service.routing != Routing::Ecmp).map(|service| &*service.members)
    }

    /// Returns after how many ticks senders learn of an exit, unless there is no service.
    pub(super) fn get_announcement_delay(&self, clock: &Clock) -> Option<u64> {
        let delay_ns = self.min_latency_ns.max(MIN_ANNOUNCEMENT_DELAY_NS);
        (!self.services.is_empty()).then(|| (delay_ns / clock.resolution_ns).max(1))
    }

    pub(super) fn is_translated(&self, address: AddressId) -> bool {
        self.services.get(&address).is_some_and(|service| service.routing == Routing::Translated)
    }

    /// Lets the services of `host` select it or not, unless they know of a change after `moment`.
    pub(super) fn route_services(&mut self, hosts: &HostTable, host: HostId, is_running: bool, moment: Moment) {
        let ServiceTable { services, change_moments, .. } = self;
        for address in &hosts.states[host.0 as usize].settings.services {
            let (service, latest_moment) =
                (services.get_mut(address).expect("the host is a member"), change_moments.entry(host).or_default());
            if moment < *latest_moment || service.is_one_to_one_nat() {
                continue;
            }
            *latest_moment = moment;
            match service.routed_members.binary_search(&host) {
                Err(index) if is_running => service.routed_members.insert(index, host),
                Ok(index) if !is_running => _ = service.routed_members.remove(index),
                _ => {}
            }
        }
    }
}

impl HostTable {
    pub(crate) fn is_service_member(&self, host: HostId) -> bool {
        !self.get_settings(host).services.is_empty()
    }
}

impl Network {
    /// Moves the service addresses of `host`, whose incarnation has started or ended.
    pub(super) fn update_service_membership(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        host: HostId,
        is_running: bool,
    ) {
        for address in self.hosts.get_settings(host).services.clone() {
            for (host, event) in self.services.set_running(address, host, is_running) {
                self.hosts.report_address_change(timeline, executor, host, event);
            }
        }
        if self.hosts.is_service_member(host)
            && let Some(tick_count) = self.services.get_announcement_delay(&timeline.clock)
        {
            self.announce_change(
                tick_count,
                Announcement::Membership { host, is_running, moment: self.arrivals.moment },
            );
        }
    }

    /// Tells the senders at once that a fault ends or starts the process of `host`. Every shard must call it.
    pub(crate) fn apply_outage(&mut self, host: HostId, is_running: bool) {
        self.services.route_services(&self.hosts, host, is_running, self.arrivals.moment);
    }
}
