//! The part of the set-up interface that describes the network.

use super::link::check_probability;
use super::{FilterAction, FilteredPacket, Link, Nat};
use crate::Sim;
use crate::outcome::reject_usage;
use crate::world::{World, with_world};
use relaysim_model::HostId;
use std::cell::RefCell;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::panic::Location;
use std::rc::Rc;
use std::time::Duration;

/// A call that is applied after every host has been added, and its location.
pub(super) type SetUpStep = (&'static Location<'static>, Box<dyn FnOnce(&mut World) -> Result<(), String>>);

#[track_caller]
fn defer_step(step: impl FnOnce(&mut World) -> Result<(), String> + 'static) {
    let location = Location::caller();
    with_world(|world| world.network.set_up_steps.push((location, Box::new(step))));
}

fn apply_step<T>(location: &Location<'_>, step: impl FnOnce(&mut World) -> Result<T, String>) -> T {
    with_world(step).unwrap_or_else(|message| reject_usage(location, message))
}

pub(crate) fn finish_network_set_up() {
    for (location, step) in with_world(|world| std::mem::take(&mut world.network.set_up_steps)) {
        apply_step(location, step);
    }
}

fn find_added_host(world: &World, name: &str) -> Result<HostId, String> {
    world.network.resolver.find_host(name).ok_or_else(|| format!("no host named {name:?} has been added"))
}

/// Links, addresses, NAT, filters and name lookup. Host patterns may contain `*` and `?`.
impl Sim {
    /// Sets the link, in both directions, between the hosts that match two patterns.
    ///
    /// The last matching call applies. Without one, hosts are joined by [`Link::new`].
    #[track_caller]
    pub fn set_link(&mut self, first_hosts: impl Into<String>, second_hosts: impl Into<String>, link: Link) {
        let (first_hosts, second_hosts) = (first_hosts.into(), second_hosts.into());
        self.set_link_one_way(&first_hosts, &second_hosts, link);
        self.set_link_one_way(second_hosts, first_hosts, link);
    }

    /// As [`Sim::set_link`], for the packets from `sources` to `destinations` only.
    #[track_caller]
    pub fn set_link_one_way(&mut self, sources: impl Into<String>, destinations: impl Into<String>, link: Link) {
        let (sources, destinations) = (sources.into(), destinations.into());
        defer_step(move |world| world.add_link_rule(&sources, &destinations, &link));
    }

    /// Returns the primary IPv4 address of a host that has been added. Hosts get 10.0.0.1, 10.0.0.2 and so on.
    #[track_caller]
    pub fn get_host_address(&self, name: &str) -> IpAddr {
        apply_step(Location::caller(), |world| {
            Ok(world.network.addresses.get_ip(world.host(find_added_host(world, name)?).interface.ipv4))
        })
    }

    /// Returns the primary IPv6 address of a host that has been added. Hosts get fd00::1, fd00::2 and so on.
    #[track_caller]
    pub fn get_host_ipv6_address(&self, name: &str) -> IpAddr {
        apply_step(Location::caller(), |world| {
            Ok(world.network.addresses.get_ip(world.host(find_added_host(world, name)?).interface.ipv6))
        })
    }

    /// Gives the host `name` a secondary address. A socket on the wildcard address still sends from the primary one.
    #[track_caller]
    pub fn add_host_address(&mut self, name: impl Into<String>, address: impl Into<IpAddr>) {
        let (name, address) = (name.into(), address.into().to_canonical());
        defer_step(move |world| world.add_secondary_address(find_added_host(world, &name)?, address));
    }

    /// Puts the hosts that match `hosts` behind one IPv4 NAT gateway, and returns its public address.
    ///
    /// They reach each other directly. Other hosts reach them only through a mapping, or over IPv6.
    #[track_caller]
    pub fn add_nat(&mut self, hosts: impl Into<String>, nat: Nat) -> IpAddr {
        let hosts = hosts.into();
        let (gateway, public_address) = apply_step(Location::caller(), |world| world.create_gateway(&hosts, nat));
        defer_step(move |world| world.attach_to_gateway(&hosts, gateway));
        public_address
    }

    /// Calls `filter` for each packet from one of `sources` to another host among `destinations`, in sending order.
    ///
    /// Filters run in the order in which they were added, until one returns an action other than `Pass`.
    ///
    /// ```
    /// # use relaysim_core::{Sim, net::FilterAction};
    /// # fn set_up(sim: &mut Sim) {
    /// // Drops the first acknowledgement only.
    /// let mut action = Some(FilterAction::Drop);
    /// sim.add_packet_filter("relay-*", "viewer-0", move |packet| {
    ///     action.take_if(|_| packet.payload.starts_with(b"ACK")).unwrap_or(FilterAction::Pass)
    /// });
    /// # }
    /// ```
    #[track_caller]
    pub fn add_packet_filter(
        &mut self,
        sources: impl Into<String>,
        destinations: impl Into<String>,
        filter: impl FnMut(&FilteredPacket<'_>) -> FilterAction + 'static,
    ) {
        let (sources, destinations) = (sources.into(), destinations.into());
        defer_step(move |world| world.add_filter(&sources, &destinations, Rc::new(RefCell::new(filter))));
    }

    /// Delivers packets that are in flight during a restart to the new incarnation, as a real network does.
    ///
    /// This finds protocols that accept a message meant for an earlier incarnation; turn it on if yours claims to
    /// reject one. It is off by default, so that no failure depends on something left over from a dead incarnation
    /// (journal/network-model.md). A failure report lists the packets that crossed a restart.
    pub fn deliver_packets_across_restarts(&mut self) {
        with_world(|world| world.network.stale_deliveries.is_enabled = true);
    }

    /// Makes `name` resolve to `addresses`, in this order. A record takes precedence over a host's name.
    #[track_caller]
    pub fn set_dns_record(&mut self, name: &str, addresses: impl IntoIterator<Item = IpAddr>) {
        self.schedule_dns_record(Duration::ZERO, name, addresses);
    }

    /// Replaces the addresses of `name` at virtual time `at`. With no address, the name ceases to exist.
    #[track_caller]
    pub fn schedule_dns_record(&mut self, at: Duration, name: &str, addresses: impl IntoIterator<Item = IpAddr>) {
        let addresses = addresses.into_iter().collect();
        apply_step(Location::caller(), |world| world.network.resolver.add_record(at, name, addresses));
    }

    /// Sets how long a name lookup takes. It is drawn from `range` for each lookup. The default is zero.
    #[track_caller]
    pub fn set_dns_delay(&mut self, range: RangeInclusive<Duration>) {
        if range.is_empty() {
            reject_usage(Location::caller(), format!("DNS delay range {range:?} is empty"));
        }
        with_world(|world| world.network.resolver.delay_range = Some(range));
    }

    /// Fails each name lookup with `probability`, as an unreachable name server does.
    #[track_caller]
    pub fn set_dns_failure_probability(&mut self, probability: f64) {
        apply_step(Location::caller(), |world| {
            world.network.resolver.failure_probability = probability;
            check_probability("DNS failure", probability)
        });
    }
}
