//! Addresses that several hosts serve: load balancers, failover addresses and one-to-one NAT.

use super::address::AddressTable;
use super::packet::PacketHeader;
use crate::rng::Rng;
use relaysim_model::{AddressId, EventKind, HostId};
use rustc_hash::FxHashMap;
use std::fmt::Debug;

/// How a service address selects a member, for [`Sim::add_service_address`](crate::Sim::add_service_address).
///
/// A member is running while it has a live incarnation, even if it is paused or isolated.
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
    /// Ascending, as is `running_members`.
    members: Vec<HostId>,
    running_members: Vec<HostId>,
}

impl Service {
    fn is_one_to_one_nat(&self) -> bool {
        self.routing == Routing::Translated && self.members.len() == 1
    }
}

pub(super) struct ServiceTable {
    services: FxHashMap<AddressId, Service>,
    flow_rng: Rng,
}

impl ServiceTable {
    pub(super) fn new(seed: u64) -> Self {
        Self { services: FxHashMap::default(), flow_rng: Rng::from_name(seed, "services") }
    }

    pub(super) fn add_service(&mut self, address: AddressId, members: Vec<HostId>, routing: Routing) {
        self.services.insert(address, Service { routing, members, running_members: Vec::new() });
    }

    /// Records the start or end of a member's incarnation. Returns the resulting trace events with their hosts.
    pub(super) fn set_running(
        &mut self,
        address: AddressId,
        host: HostId,
        is_running: bool,
    ) -> Vec<(HostId, EventKind)> {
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
        let Service { routing, running_members, .. } = self.services.get(&header.destination_address)?;
        let index = match routing {
            Routing::Failover => 0,
            _ => header.get_flow().derive_stream(&self.flow_rng, addresses).draw_below(running_members.len() as u64),
        };
        running_members.get(index as usize).copied()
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

    /// Lists the members of each service that has one table of flows for all of them.
    pub(super) fn list_coupled_members(&self) -> impl Iterator<Item = &[HostId]> {
        self.services.values().filter(|service| service.routing == Routing::Translated).map(|service| &*service.members)
    }

    pub(super) fn is_translated(&self, address: AddressId) -> bool {
        self.services.get(&address).is_some_and(|service| service.routing == Routing::Translated)
    }
}
