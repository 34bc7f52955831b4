//! The part of the set-up interface that describes the network.

use super::Sim;
use crate::network::{FilterAction, FilteredPacket, MatrixCell, Nat, Routing, parse_latency_matrix, parse_link_trace};
use crate::outcome::reject_usage;
use crate::world::{World, with_world};
use relaysim_model::{FaultKind, FaultSchedule, Link, LinkTrace, check_probability};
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
/// sim.set_socket_buffer_limits("edge-*", 212_992, 212_992);
/// sim.set_udp_offload("edge-*", false);
/// sim.add_host_address("edge-0", [192, 0, 2, 7]);
///
/// sim.set_dns_record("edge.example.com", [sim.get_host_ipv6_address("edge-0"), sim.get_host_address("edge-0")]);
/// sim.schedule_dns_record(ms(60_000), "edge.example.com", [sim.get_host_address("edge-1")]);
/// sim.set_dns_delay(ms(5)..=ms(200));
/// sim.set_dns_failure_probability(0.01);
/// sim.set_dns_ttl("edge.example.com", ms(30_000));
/// sim.set_dns_negative_ttl("*.example.com", ms(1_800_000));
/// sim.add_dns_cache("viewer-*");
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

    /// Calls [`Sim::set_link_one_way`] for each cell of a CSV file, with `link` and the cell's one-way latency.
    ///
    /// The first column has the patterns of the sources, and the first row those of the destinations. A number without
    /// a unit is in milliseconds. An empty cell has the latency of the opposite direction, if that has one.
    ///
    /// ```
    /// # fn set_up(sim: &mut relaysim_core::Sim) {
    /// sim.set_latency_matrix("from,eu-*,us-*\neu-*,1,42.5\nus-*,,1", relaysim_core::Link::new().loss(0.001));
    /// sim.set_rtt_matrix("from,ap-*\neu-*,210\nus-*,150", relaysim_core::Link::new());
    /// # }
    /// ```
    #[track_caller]
    pub fn set_latency_matrix(&mut self, contents: impl AsRef<[u8]>, link: Link) {
        self.defer_matrix(contents.as_ref(), link, 1);
    }

    /// As [`Sim::set_latency_matrix`], for a file of round-trip times. Each direction gets half.
    #[track_caller]
    pub fn set_rtt_matrix(&mut self, contents: impl AsRef<[u8]>, link: Link) {
        self.defer_matrix(contents.as_ref(), link, 2);
    }

    /// Parses a trace in mahimahi's format, or a CSV file with a time and a rate, delay or loss, for [`Link::trace`].
    ///
    /// ```
    /// # use {relaysim_core::{Link, Sim}, std::time::Duration};
    /// # fn set_up(sim: &mut Sim) {
    /// let trace = sim.add_link_trace("time_s,rate_mbps,delay_ms,loss_percent\n0,12,20,0\n5,0.8,90,2");
    /// sim.set_link_one_way("edge-*", "viewer-0", Link::new().trace(trace, 256_000));
    /// sim.set_link_one_way("edge-*", "viewer-1", Link::new().trace(trace.start_at(Duration::from_secs(3)), 256_000));
    /// # }
    /// ```
    #[track_caller]
    pub fn add_link_trace(&mut self, contents: impl AsRef<[u8]>) -> LinkTrace {
        let contents = contents.as_ref();
        apply_step(Location::caller(), |world| {
            let trace = parse_link_trace(contents).map_err(|message| format!("invalid link trace: {message}"))?;
            Ok(world.network.add_link_trace(trace))
        })
    }

    /// Limits each host that matches `hosts` to `bits_per_second` per direction, shared by all its flows.
    ///
    /// Each direction has a tail-drop queue of `queue_size` bytes. Headers count, and loopback does not.
    #[track_caller]
    pub fn set_host_bandwidth(&mut self, hosts: impl Into<String>, bits_per_second: u64, queue_size: u32) {
        let hosts = hosts.into();
        self.defer_step(move |world| world.network.hosts.set_host_bandwidth(&hosts, bits_per_second, queue_size));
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

    /// Sets the TTL of the records whose names match `names`, a pattern with `*` and `?`. The default is zero.
    ///
    /// The last matching call applies. Only [`Sim::add_dns_cache`] and resolvers that send their own queries use a TTL.
    #[track_caller]
    pub fn set_dns_ttl(&mut self, names: &str, ttl: Duration) {
        apply_step(Location::caller(), |world| world.network.resolver.set_ttl(names, ttl, false));
    }

    /// As [`Sim::set_dns_ttl`], for the answer that a name does not exist, or has no address of the requested family.
    #[track_caller]
    pub fn set_dns_negative_ttl(&mut self, names: &str, ttl: Duration) {
        apply_step(Location::caller(), |world| world.network.resolver.set_ttl(names, ttl, true));
    }

    /// Makes the hosts that match `hosts` keep each answer for its TTL, as systemd-resolved does, also across restarts.
    #[track_caller]
    pub fn add_dns_cache(&mut self, hosts: impl Into<String>) {
        let hosts = hosts.into();
        self.defer_step(move |world| world.network.hosts.add_name_cache(&hosts));
    }

    /// Sets the largest `SO_RCVBUF` and `SO_SNDBUF` of the hosts that match `hosts`. Both defaults are 4 MiB.
    ///
    /// As on Linux, a larger request is lowered without an error. Many distributions have 212,992 for both.
    #[track_caller]
    pub fn set_socket_buffer_limits(&mut self, hosts: impl Into<String>, rmem_max: u32, wmem_max: u32) {
        let hosts = hosts.into();
        self.defer_step(move |world| world.network.hosts.set_buffer_size_limits(&hosts, [rmem_max, wmem_max]));
    }

    /// Lets each process of the hosts that match `hosts` have `limit` socket descriptors open. There is no default.
    ///
    /// Beyond that, creating, accepting or cloning a socket fails with `EMFILE`. A connection stays in the accept queue.
    #[track_caller]
    pub fn set_descriptor_limit(&mut self, hosts: impl Into<String>, limit: u32) {
        let hosts = hosts.into();
        self.defer_step(move |world| world.network.hosts.set_descriptor_limit(&hosts, limit));
    }

    /// Sets whether quinn-udp and its forks find segmentation and receive offload on the hosts that match `hosts`.
    ///
    /// By default the seed decides each of the two per host, and at most 32 sockets of a run get receive offload.
    #[track_caller]
    pub fn set_udp_offload(&mut self, hosts: impl Into<String>, is_available: bool) {
        let hosts = hosts.into();
        self.defer_step(move |world| world.network.hosts.set_udp_offload(&hosts, is_available));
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

    #[track_caller]
    fn defer_matrix(&mut self, contents: &[u8], link: Link, divisor: u32) {
        let parse = |_: &mut World| {
            parse_latency_matrix(contents).map_err(|message| format!("invalid latency matrix: {message}"))
        };
        for MatrixCell { patterns, latency, is_one_way } in apply_step(Location::caller(), parse) {
            self.defer_link(patterns, link.latency(latency / divisor..=latency / divisor), is_one_way);
        }
    }

    /// Applies the deferred calls, and prepares for the faults of the set-up function and of `replacement_schedule`.
    pub(super) fn finish_network_set_up(&mut self, replacement_schedule: Option<&FaultSchedule>) {
        if let Some((name, location)) = with_world(|world| world.network.resolver.find_unused_reservation()) {
            apply_step(location, |world| world.network.hosts.find_added_host(&name));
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
        with_world(|World { hooks, timeline, network, hosts, .. }| {
            hosts
                .list_ids()
                .for_each(|host| network.hosts.reduce_host_bandwidth(host, hosts.get_host(host).cpu.background_load));
            network.apply_path_rules(timeline);
            hooks.call_on_side_heap(|| {
                faults.for_each(|scheduled| network.prepare_network_fault(timeline, &scheduled.fault))
            });
            network.schedule_record_changes(timeline);
            self.fault_declarations.profiles.iter().for_each(|(_, profile)| profile.prepare_network(network));
        });
    }
}
