//! Which hosts must share a shard.

use super::Network;
use super::link::LinkModel;
use crate::timeline::Timeline;
use relaysim_model::{Fault, FaultKind, HostId};
use std::collections::BTreeMap;

#[derive(Clone, Copy)]
pub(crate) enum CouplingCause {
    /// From the first host to the second.
    Link,
    LinkFault,
    Gateway,
    Service,
}

/// Why two hosts are in one group.
pub(crate) struct Coupling {
    pub(crate) hosts: [HostId; 2],
    pub(crate) cause: CouplingCause,
}

/// A union-find structure. The representative of a set is its lowest member.
struct DisjointSets {
    parents: Vec<u32>,
    /// Each has joined two sets.
    couplings: Vec<Coupling>,
}

impl DisjointSets {
    fn find_representative(&mut self, HostId(mut member): HostId) -> u32 {
        while self.parents[member as usize] != member {
            self.parents[member as usize] = self.parents[self.parents[member as usize] as usize];
            member = self.parents[member as usize];
        }
        member
    }

    fn join_hosts<'a>(&mut self, cause: CouplingCause, hosts: impl IntoIterator<Item = &'a HostId>) {
        hosts.into_iter().reduce(|first, second| {
            let roots = [first, second].map(|&host| self.find_representative(host));
            self.parents[roots[0].max(roots[1]) as usize] = roots[0].min(roots[1]);
            self.couplings.extend((roots[0] != roots[1]).then_some(Coupling { hosts: [*first, *second], cause }));
            first
        });
    }
}

impl Network {
    /// Describes a part of the set-up with which a sender reads the state of other hosts.
    pub(crate) fn find_unshardable_feature(&self) -> Option<String> {
        let gateway = self.nat.list_gateways().iter().find(|gateway| gateway.routes_by_bound_ports())?;
        Some(format!(
            "`preserve_ports` on the gateway that {} shares with other hosts",
            self.hosts.get_host(gateway.hosts[0]).name
        ))
    }

    /// Returns a group number for each host, from 0 in the order of the groups' first hosts.
    ///
    /// What one group sends during a tick affects no other group in the next `lookahead - 1` ticks, with any of `faults`.
    /// Hosts that share a gateway, a failover address or the flow table of a service are in one group.
    pub(crate) fn group_hosts(&self, timeline: &Timeline, faults: &[&Fault], lookahead: u64) -> Vec<u32> {
        let (mut sets, mut group_numbers) = (self.join_coupled_hosts(timeline, faults, lookahead), BTreeMap::new());
        let get_group_number = |host| {
            let group_count = group_numbers.len() as u32;
            *group_numbers.entry(sets.find_representative(host)).or_insert(group_count)
        };
        self.hosts.list_hosts().map(get_group_number).collect()
    }

    /// Returns a spanning forest of the groups of [`Self::group_hosts`].
    pub(crate) fn list_couplings(&self, timeline: &Timeline, faults: &[&Fault], lookahead: u64) -> Vec<Coupling> {
        self.join_coupled_hosts(timeline, faults, lookahead).couplings
    }

    fn join_coupled_hosts(&self, timeline: &Timeline, faults: &[&Fault], lookahead: u64) -> DisjointSets {
        use CouplingCause::{Gateway, Link, LinkFault, Service};
        // A packet can leave a bandwidth queue just after the previous tick, so a latency counts in whole ticks.
        let is_short = |latency_ns: u64| latency_ns / timeline.clock.resolution_ns < lookahead;
        let all_hosts = Vec::from_iter(self.hosts.list_hosts());
        let mut sets = DisjointSets { parents: all_hosts.iter().map(|host| host.0).collect(), couplings: Vec::new() };
        let mut min_fault_latency_ns = u64::MAX;
        for fault in faults {
            if let FaultKind::Link { link, peer } = &fault.kind
                && let latency_ns = LinkModel::new(link).min_latency_ns
                && is_short(latency_ns)
            {
                min_fault_latency_ns = min_fault_latency_ns.min(latency_ns);
                let hosts =
                    [&fault.host, peer].map(|pattern| self.hosts.match_shared_hosts(pattern).unwrap_or_default());
                sets.join_hosts(LinkFault, hosts.iter().flat_map(|hosts| hosts.iter()));
            }
        }
        for gateway in self.nat.list_gateways() {
            let delay_ns = gateway.get_assignment_delay_ns().map(|delay_ns| delay_ns.min(min_fault_latency_ns));
            sets.join_hosts(Gateway, if delay_ns.is_some_and(is_short) { &all_hosts } else { &gateway.hosts });
        }
        self.services.list_coupled_members().for_each(|members| sets.join_hosts(Service, members));
        if self.services.get_announcement_delay(&timeline.clock).is_some_and(|tick_count| tick_count < lookahead) {
            sets.join_hosts(Service, &all_hosts);
        }

        let mut classes = BTreeMap::<_, Vec<HostId>>::new();
        all_hosts
            .iter()
            .for_each(|&host| classes.entry(self.hosts.get_interface(host).link_class).or_default().push(host));
        // Whether all hosts of each class are known to be in one set.
        let mut classes = Vec::from_iter(classes.into_values().map(|hosts| (hosts.len() == 1, hosts)));
        for source_index in 0..classes.len() {
            let source = classes[source_index].1[0];
            if sets.couplings.len() + 1 == all_hosts.len()
                || !is_short(self.links.get_min_latency_ns(source, &[], all_hosts.len()))
            {
                continue;
            }
            for destination_index in 0..classes.len() {
                let (indices, destination) = ([source_index, destination_index], classes[destination_index].1[0]);
                let is_joined = indices.iter().all(|&index| classes[index].0)
                    && sets.find_representative(source) == sets.find_representative(destination);
                if !is_joined
                    && is_short(self.links.get_model(self.links.find_link(source, destination)).min_latency_ns)
                {
                    sets.join_hosts(Link, &[source, destination]);
                    if !std::mem::replace(&mut classes[destination_index].0, true) {
                        classes[destination_index].1.iter().for_each(|host| sets.join_hosts(Link, [&source, host]));
                    }
                    if !std::mem::replace(&mut classes[source_index].0, true) {
                        classes[source_index].1.iter().for_each(|host| sets.join_hosts(Link, [host, &destination]));
                    }
                }
            }
        }
        sets
    }
}
