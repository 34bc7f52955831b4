//! The part of the set-up interface that describes the network.

use super::Sim;
use crate::network::{FilterAction, FilteredPacket, Nat, Routing};
use crate::outcome::reject_usage;
use crate::world::{World, with_world};
use relaysim_model::{FaultKind, FaultSchedule, Link, check_probability};
use std::cell::RefCell;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::panic::Location;
use std::rc::Rc;
use std::time::Duration;

/// A call that is applied after every host has been added, and its location.
pub(super) type SetUpStep = (&'static Location<'static>, Box<dyn FnOnce(&mut World) -> Result<(), String>>);

fn apply_step<T>(location: &Location<'_>, step: impl FnOnce(&mut World) -> Result<T, String>) -> T {
    with_world(step).unwrap_or_else(|message| reject_usage(location, message))
}

/// Returns the first primary IPv4 and IPv6 address of the host `name`, which may be added later.
#[track_caller]
fn get_initial_ips(name: &str) -> [IpAddr; 2] {
    let location = Location::caller();
    apply_step(location, |world| world.network.reserve_initial_ips(name, location))
}

/// Links, addresses, NAT, filters and name lookup.
///
/// A host pattern is a comma-separated list of names with `*` and `?`. A name that starts with `!` excludes its matches.
///
/// ```
/// # use {relaysim_core::{Link, Sim, net::Nat, net::NatType}, std::time::Duration};
/// # fn set_up(sim: &mut Sim) {
/// # let ms = Duration::from_millis;
/// sim.set_link("*", "*", Link::new().latency(ms(2)..=ms(20)));
/// sim.set_link_one_way("viewer-*", "edge-*", Link::new().bandwidth(1_000_000, 64_000));
/// sim.deliver_packets_across_restarts();
/// sim.add_nat("viewer-*", Nat::new(NatType::Symmetric));
///
/// sim.set_host_bandwidth("edge-*", 1_000_000_000, 1 << 20);
/// sim.set_descriptor_limit("edge-*", 1024);
/// sim.set_udp_offload("edge-*", false);
/// sim.add_host_address("edge-0", [192, 0, 2, 7]);
///
/// sim.set_dns_record("edge.example.com", [sim.get_host_ipv6_address("edge-0"), sim.get_host_address("edge-0")]);
/// sim.schedule_dns_record(ms(60_000), "edge.example.com", [sim.get_host_address("edge-1")]);
/// sim.set_dns_delay(ms(5)..=ms(200));
/// sim.set_dns_failure_probability(0.01);
/// # }
/// ```
impl Sim {
    /// Sets the link, in both directions, between the hosts that match two patterns.
    ///
    /// The last matching call applies. Without one, hosts are joined by [`Link::new`].
    #[track_caller]
    pub fn set_link(&mut self, first_hosts: impl Into<String>, second_hosts: impl Into<String>, link: Link) {
        self.defer_link([first_hosts.into(), second_hosts.into()], link, false);
    }

    /// As [`Sim::set_link`], for the packets from `sources` to `destinations` only.
    #[track_caller]
    pub fn set_link_one_way(&mut self, sources: impl Into<String>, destinations: impl Into<String>, link: Link) {
        self.defer_link([sources.into(), destinations.into()], link, true);
    }

    /// Limits each host that matches `hosts` to `bits_per_second` per direction, shared by all its flows.
    ///
    /// Each direction has a tail-drop queue of `queue_size` bytes. Headers count, and loopback does not.
    #[track_caller]
    pub fn set_host_bandwidth(&mut self, hosts: impl Into<String>, bits_per_second: u64, queue_size: u32) {
        let hosts = hosts.into();
        self.defer_step(move |world| world.network.set_host_bandwidth(&hosts, bits_per_second, queue_size));
    }

    /// Returns the primary IPv4 address with which the host `name` starts. The host may be added later.
    ///
    /// Hosts get 10.0.0.1, 10.0.0.2 and so on, when they are added or when their address is first read.
    #[track_caller]
    pub fn get_host_address(&self, name: &str) -> IpAddr {
        get_initial_ips(name)[0]
    }

    /// As [`Sim::get_host_address`], for IPv6. Hosts get fd00::1, fd00::2 and so on.
    #[track_caller]
    pub fn get_host_ipv6_address(&self, name: &str) -> IpAddr {
        get_initial_ips(name)[1]
    }

    /// Makes the hosts that match `members` serve `address`, as a load balancer, VRRP or one-to-one NAT does.
    ///
    /// ```
    /// # use relaysim_core::{Sim, net::Routing};
    /// # fn set_up(sim: &mut Sim) {
    /// sim.add_service_address([192, 0, 2, 1], "edge-*", Routing::Ecmp);
    /// # }
    /// ```
    #[track_caller]
    pub fn add_service_address(&mut self, address: impl Into<IpAddr>, members: impl Into<String>, routing: Routing) {
        let (ip, members) = (address.into().to_canonical(), members.into());
        self.defer_step(move |world| world.network.add_service_address(&mut world.timeline, ip, &members, routing));
    }

    /// Gives the host `name` a secondary address. A socket on the wildcard address still sends from the primary one.
    #[track_caller]
    pub fn add_host_address(&mut self, name: impl Into<String>, address: impl Into<IpAddr>) {
        let (name, address) = (name.into(), address.into().to_canonical());
        self.defer_step(move |world| world.network.add_host_address(&mut world.timeline, &name, address));
    }

    /// Puts the hosts that match `hosts` behind one NAT gateway, and returns its public address.
    ///
    /// They reach each other directly. Other hosts reach them only through a mapping. IPv6 is filtered, but not translated.
    #[track_caller]
    pub fn add_nat(&mut self, hosts: impl Into<String>, nat: Nat) -> IpAddr {
        let hosts = hosts.into();
        let (gateway, public_address) =
            apply_step(Location::caller(), |world| world.network.define_gateway(&mut world.timeline, nat));
        self.defer_step(move |world| world.network.assign_gateway(&hosts, gateway));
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
        let patterns = [sources.into(), destinations.into()];
        // A sharded run watches this block, so it notices a filter whose state changes in two shards.
        let filter = Box::new(filter);
        self.defer_step(move |world| world.network.add_packet_filter(&patterns, Rc::new(RefCell::new(filter))));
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

    /// Lets each process of the hosts that match `hosts` have `limit` socket descriptors open. There is no default.
    ///
    /// Beyond that, creating, accepting or cloning a socket fails with `EMFILE`. A connection stays in the accept queue.
    #[track_caller]
    pub fn set_descriptor_limit(&mut self, hosts: impl Into<String>, limit: u32) {
        let hosts = hosts.into();
        self.defer_step(move |world| world.network.set_descriptor_limit(&hosts, limit));
    }

    /// Sets whether quinn-udp and its forks find segmentation and receive offload on the hosts that match `hosts`.
    ///
    /// By default the seed decides each of the two per host, and at most 32 sockets of a run get receive offload.
    #[track_caller]
    pub fn set_udp_offload(&mut self, hosts: impl Into<String>, is_available: bool) {
        let hosts = hosts.into();
        self.defer_step(move |world| world.network.set_udp_offload(&hosts, is_available));
    }

    #[track_caller]
    pub(super) fn defer_step(&mut self, step: impl FnOnce(&mut World) -> Result<(), String> + 'static) {
        self.deferred_steps.push((Location::caller(), Box::new(step)));
    }

    #[track_caller]
    fn defer_link(&mut self, patterns: [String; 2], link: Link, is_one_way: bool) {
        let link_index = apply_step(Location::caller(), |world| world.network.define_link(link));
        self.defer_step(move |world| world.network.assign_link(&patterns, link_index, is_one_way));
    }

    /// Applies the deferred calls, and prepares for the faults of the set-up function and of `replacement_schedule`.
    pub(super) fn finish_network_set_up(&mut self, replacement_schedule: Option<&FaultSchedule>) {
        if let Some((name, location)) = with_world(|world| world.network.resolver.find_unused_reservation()) {
            apply_step(location, |world| world.network.find_added_host(&name));
        }
        let replacement_faults = replacement_schedule.into_iter().flat_map(|schedule| &schedule.faults);
        let faults = self.fault_declarations.faults.iter().map(|(_, scheduled)| scheduled).chain(replacement_faults);
        super::files::describe_hosts(
            faults.clone().any(|scheduled| matches!(scheduled.fault.kind, FaultKind::ChangeAddress))
                || self.fault_declarations.profiles.iter().any(|(_, profile)| profile.can_change_addresses()),
        );
        for (location, step) in std::mem::take(&mut self.deferred_steps) {
            apply_step(location, step);
        }
        with_world(|World { hooks, timeline, network, .. }| {
            network.apply_path_rules(timeline);
            hooks.call_on_side_heap(|| {
                faults.for_each(|scheduled| network.prepare_network_fault(timeline, &scheduled.fault))
            });
            network.schedule_record_changes(timeline);
            self.fault_declarations.profiles.iter().for_each(|(_, profile)| profile.prepare_network(network));
        });
    }
}
