//! The effects of network faults. Faults may overlap in any way, and each ends by itself.

use super::Network;
use super::bandwidth::Bandwidth;
use super::errno::Errno;
use super::flow::{Flow, StartOrder};
use super::host::HostTable;
use super::link::LinkModel;
use super::link_table::{LinkId, LinkTable};
use super::packet::{Packet, PacketHeader};
use super::route::Route;
use super::set_up::refine_resolution;
use crate::duration::to_nanoseconds;
use crate::executor::Executor;
use crate::rng::Rng;
use crate::timeline::Timeline;
use relaysim_model::{
    DropReason, Fault, FaultKind, FaultType, HostId, Protocol, Traffic, check_bandwidth, check_probability,
};
use std::rc::Rc;
use std::time::Duration;

/// A fault on one of its hosts. It is not stored with its peers.
pub(super) struct ActiveFault {
    index: u32,
    start_order: StartOrder,
    traffic: Vec<Traffic>,
    /// `None` if it affects every path of the host.
    paths: Option<PathSet>,
    effect: Effect,
}

impl ActiveFault {
    pub(super) fn fails_sends(&self) -> bool {
        matches!(self.effect, Effect::SendError(_) | Effect::NoAddress)
    }
}

pub(super) enum Effect {
    /// An `isolate` or `partition` fault.
    Drop(DropReason),
    Loss(f64),
    Delay(Duration),
    Hold(Vec<Packet>),
    /// With the number of `link` faults that have started before it.
    Link(LinkId, u64),
    Bandwidth(Bandwidth),
    SendError(Errno),
    NoAddress,
    NatOutage,
    DnsFailure,
    DnsDelay(Duration),
}

/// The host that evaluates the faults of a packet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PacketEnd {
    Source,
    Destination,
}

/// The paths between the host of a fault and its peers.
struct PathSet {
    /// Ascending.
    peers: Rc<[HostId]>,
    is_one_way: bool,
}

impl PathSet {
    /// `host` is the source or the destination of the packet.
    fn contains(&self, host: HostId, header: &PacketHeader) -> bool {
        let is_outbound = host == header.source_host;
        let peer = if is_outbound { header.destination_host } else { header.source_host };
        (is_outbound || !self.is_one_way) && self.peers.binary_search(&peer).is_ok()
    }
}

/// Totals over all faults that have peers.
pub(super) struct PathFaults {
    active_count: u32,
    /// Of the `link` faults that have started: their number, and their least latency.
    link_fault_count: u64,
    pub(super) min_link_latency_ns: u64,
    has_tracked_flows: bool,
}

impl Default for PathFaults {
    fn default() -> Self {
        Self { active_count: 0, link_fault_count: 0, min_link_latency_ns: u64::MAX, has_tracked_flows: false }
    }
}

impl PathFaults {
    #[inline(always)]
    pub(super) fn is_any_active(&self) -> bool {
        self.active_count > 0
    }

    /// Whether the arrival of a packet can depend on the settings of its source.
    #[inline(always)]
    pub(super) fn can_source_affect_arrival(&self) -> bool {
        self.is_any_active() | self.has_tracked_flows
    }
}

fn check_traffic(fault: &Fault) -> Result<(), String> {
    if !fault.traffic.is_empty() && !FaultType::from(&fault.kind).can_select_traffic() {
        return Err("`only` applies to loss, delay, isolate, partition, hold, link and send_error".to_owned());
    }
    for pair @ [first, second] in [[Traffic::Udp, Traffic::Tcp], [Traffic::Ipv4, Traffic::Ipv6]] {
        if pair.iter().all(|traffic| fault.traffic.contains(traffic)) {
            return Err(format!("no packet is both {first} and {second}; a packet must meet every `only` condition"));
        }
    }
    fault.traffic.iter().try_for_each(|traffic| traffic.validate())
}

impl HostTable {
    /// Starts or ends one power loss or suspension, during which `host` neither sends nor receives.
    pub(crate) fn set_interface_down(&mut self, host: HostId, is_down: bool) {
        self.update_settings(host, |settings| {
            settings.down_count = if is_down { settings.down_count + 1 } else { settings.down_count - 1 };
        });
    }

    /// Lists the effects of the faults of `host` that have no peers and select no traffic. `host` may be `NONE`.
    #[inline]
    pub(super) fn list_host_effects(&self, host: HostId) -> impl Iterator<Item = &Effect> {
        let faults = self.states.get(host.0 as usize).map_or(&[][..], |host| &host.settings.faults);
        faults.iter().filter(|fault| fault.paths.is_none() && fault.traffic.is_empty()).map(|fault| &fault.effect)
    }

    fn has_primary_address(&self, host: HostId) -> bool {
        !self.list_host_effects(host).any(|effect| matches!(effect, Effect::NoAddress))
    }

    /// Checks that `host` is neither down nor wholly isolated.
    #[inline]
    pub(super) fn check_interface(&self, host: HostId) -> Result<(), DropReason> {
        if self.get_settings(host).down_count > 0 {
            return Err(DropReason::HostDown);
        }
        self.list_host_effects(host).try_for_each(|effect| match *effect {
            Effect::Drop(reason) => Err(reason),
            _ => Ok(()),
        })
    }

    /// Returns the lowest bandwidth limit of `host`.
    #[inline]
    pub(super) fn find_host_bandwidth(&self, host: HostId) -> Option<Bandwidth> {
        self.list_host_effects(host).fold(self.get_settings(host).bandwidth, |lowest, effect| match *effect {
            Effect::Bandwidth(limit) => Some(lowest.map_or(limit, |lowest| lowest.min(limit))),
            _ => lowest,
        })
    }

    /// Whether a packet was sent before an active `bandwidth` fault of its destination started.
    pub(super) fn precedes_bandwidth_fault(&self, header: &PacketHeader) -> bool {
        let mut faults = self.get_settings(header.destination_host).faults.iter();
        faults.any(|fault| matches!(fault.effect, Effect::Bandwidth(_)) && header.send_moment <= fault.start_order.0)
    }

    pub(super) fn has_fault(&self, host: HostId, index: u32) -> bool {
        self.get_settings(host).faults.iter().any(|fault| fault.index == index)
    }
}

impl LinkTable {
    /// Returns the bandwidth from `source` to `destination` for the traffic that no `link` fault selects specifically.
    pub(super) fn find_link_bandwidth(
        &mut self,
        hosts: &HostTable,
        source: HostId,
        destination: HostId,
    ) -> Option<Bandwidth> {
        let links = [(source, destination), (destination, source)].into_iter().flat_map(|(host, peer)| {
            hosts.get_settings(host).faults.iter().filter_map(move |fault| match (&fault.effect, &fault.paths) {
                (&Effect::Link(link, number), Some(paths))
                    if fault.traffic.is_empty() && paths.peers.binary_search(&peer).is_ok() =>
                {
                    Some((number, link))
                }
                _ => None,
            })
        });
        let link = links.max().map_or_else(|| self.get_configured_link(hosts, source, destination), |(_, link)| link);
        self.get_model(link).bandwidth
    }
}

impl Network {
    /// Returns why `fault` cannot apply to `hosts`, as far as the network is concerned.
    pub(crate) fn check_network_fault(&self, fault: &Fault, hosts: &[HostId]) -> Result<(), String> {
        check_traffic(fault)?;
        if let Some(peer) = fault.kind.get_peer()
            && *self.hosts.match_shared_hosts(peer)? == *hosts
            && hosts.len() == 1
        {
            return Err(format!("peer {peer:?} is the host itself, and faults do not affect loopback"));
        }
        match &fault.kind {
            FaultKind::Loss { probability } => check_probability("loss", *probability),
            FaultKind::Link { link, .. } => self.links.check_link(link),
            FaultKind::Bandwidth { bits_per_second, .. } => check_bandwidth(*bits_per_second),
            FaultKind::NatRebind => match hosts.iter().find(|&&host| !self.hosts.is_behind_nat(host)) {
                Some(&host) => {
                    Err(format!("{} is not behind a NAT gateway; call Sim::add_nat", self.hosts.get_host(host).name))
                }
                None => Ok(()),
            },
            _ => Ok(()),
        }
    }

    /// Does what `fault` needs from the start of the run. An invalid fault is ignored here, and reported later.
    pub(crate) fn prepare_network_fault(&mut self, timeline: &mut Timeline, fault: &Fault) {
        if let FaultKind::Link { link, .. } = &fault.kind
            && link.validate().is_ok()
        {
            refine_resolution(&mut timeline.clock, LinkModel::new(link).list_resolution_limits());
        }
        if fault.traffic.contains(&Traffic::ExistingFlows) {
            self.track_flows(&fault.host);
        }
    }

    /// Lets faults on the hosts that match `pattern` select `Traffic::ExistingFlows`. It retains no allocation.
    pub(crate) fn track_flows(&mut self, pattern: &str) {
        self.path_faults.has_tracked_flows = true;
        for host in self.hosts.match_hosts(pattern).unwrap_or_default() {
            self.hosts.update_settings(host, |settings| settings.tracks_flows = true);
        }
    }

    /// Starts a valid fault on one of its hosts. Kinds that are not network faults have no effect.
    pub(crate) fn start_network_fault(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        index: u32,
        fault: &Fault,
        host: HostId,
    ) {
        let effect = match fault.kind {
            FaultKind::Isolate => Effect::Drop(DropReason::Isolated),
            FaultKind::Partition { .. } => Effect::Drop(DropReason::Partitioned),
            FaultKind::Loss { probability } => Effect::Loss(probability),
            FaultKind::Delay { delay } => Effect::Delay(delay),
            FaultKind::Hold { .. } => Effect::Hold(Vec::new()),
            FaultKind::Link { ref link, .. } => {
                let (id, totals) = (self.links.intern_link(**link), &mut self.path_faults);
                totals.min_link_latency_ns = totals.min_link_latency_ns.min(self.links.get_model(id).min_latency_ns);
                totals.link_fault_count += 1;
                Effect::Link(id, totals.link_fault_count)
            }
            FaultKind::Bandwidth { bits_per_second, queue_size } => {
                Effect::Bandwidth(Bandwidth::new(bits_per_second, queue_size))
            }
            FaultKind::SendError => {
                let has_route = Rng::from_name(self.hosts.get_interface(host).link_key, "send-error").draw_bool(0.5);
                Effect::SendError(if has_route { Errno::NotPermitted } else { Errno::NetworkUnreachable })
            }
            FaultKind::ChangeAddress => {
                if self.hosts.has_primary_address(host) {
                    self.addresses.release_primary_addresses(&mut self.hosts, timeline, executor, host);
                }
                Effect::NoAddress
            }
            FaultKind::NatRebind => {
                let gateway = self.hosts.find_host_gateway(host).expect("the fault was checked");
                self.nat.delete_mappings(gateway, host, timeline.clock.now_ns());
                Effect::NatOutage
            }
            FaultKind::ResetConnections => return self.reset_tcp_connections(timeline, executor, host),
            FaultKind::DnsFailure => Effect::DnsFailure,
            FaultKind::DnsDelay { delay } => Effect::DnsDelay(delay),
            _ => return,
        };
        let is_one_way =
            matches!(fault.kind, FaultKind::Partition { one_way: true, .. } | FaultKind::Hold { one_way: true, .. });
        let peers =
            fault.kind.get_peer().map(|peer| self.hosts.match_shared_hosts(peer).expect("the fault was checked"));
        let paths = peers.map(|peers| PathSet { peers, is_one_way });
        self.path_faults.active_count += u32::from(paths.is_some());
        let (start_order, traffic) = ((self.arrivals.moment, timeline.trace.event_count()), fault.traffic.clone());
        let active_fault = ActiveFault { index, start_order, traffic, paths, effect };
        self.hosts.update_settings(host, |settings| settings.faults.push(active_fault));
        match fault.kind {
            FaultKind::Link { .. } => self.queues.outdated_links.push(host),
            FaultKind::Bandwidth { .. } => self.queues.outdated_hosts.push(host),
            _ => {}
        }
    }

    pub(crate) fn end_network_fault(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        index: u32,
        host: HostId,
    ) {
        let Some(fault) = self
            .hosts
            .update_settings(host, |settings| settings.faults.extract_if(.., |fault| fault.index == index).next())
        else {
            return;
        };
        self.path_faults.active_count -= u32::from(fault.paths.is_some());
        match fault.effect {
            Effect::Hold(mut packets) => {
                // An overlapping hold that ended earlier has appended older packets.
                packets.sort_by_key(|packet| (packet.scheduled_ns, packet.send_moment));
                // They arrive now, not at the next tick, where packets that were never held would precede them.
                for packet in packets {
                    self.receive_on_slow_path(timeline, executor, timeline.clock.now_ns(), packet);
                }
                self.enqueue_ingress_packets(timeline, executor);
            }
            Effect::Link(..) => self.queues.outdated_links.push(host),
            Effect::Bandwidth(_) => self.queues.outdated_hosts.push(host),
            Effect::NoAddress if self.hosts.has_primary_address(host) => {
                self.addresses.acquire_primary_addresses(&mut self.hosts, timeline, executor, host)
            }
            _ => {}
        }
    }

    #[cold]
    fn selects_flow(&self, fault: &ActiveFault, observer: HostId, flow: Flow) -> bool {
        fault.traffic.iter().all(|&traffic| self.is_flow_selected(observer, flow, traffic, fault.start_order))
    }

    /// Lists the faults of `host`, which is the source or the destination, that affect a packet.
    #[inline]
    fn list_packet_faults(
        &self,
        host: HostId,
        header: &PacketHeader,
        end: PacketEnd,
    ) -> impl Iterator<Item = &ActiveFault> {
        let observer = if end == PacketEnd::Source { header.source_host } else { header.destination_host };
        self.hosts.get_settings(host).faults.iter().filter(move |fault| {
            fault.paths.as_ref().is_none_or(|paths| paths.contains(host, header))
                && (fault.traffic.is_empty() || self.selects_flow(fault, observer, header.get_flow()))
        })
    }

    /// Applies the faults that drop a packet at its source or on arrival. Only a partition acts at both times.
    pub(super) fn check_path(&self, header: &PacketHeader, end: PacketEnd) -> Result<(), DropReason> {
        for (host, host_end) in
            [(header.source_host, PacketEnd::Source), (header.destination_host, PacketEnd::Destination)]
        {
            for fault in self.list_packet_faults(host, header, end) {
                match fault.effect {
                    Effect::Drop(reason) if fault.paths.is_some() || host_end == end => {
                        return Err(reason);
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Returns the error of a `send_error` fault that affects a packet on `route`.
    #[inline]
    pub(super) fn find_send_error(&self, protocol: Protocol, route: Route) -> Option<Errno> {
        let is_selected =
            |fault| self.selects_flow(fault, route.source_host, Flow::new(protocol, route.source, route.destination));
        self.hosts.get_settings(route.source_host).faults.iter().find_map(|fault| match fault.effect {
            Effect::SendError(errno)
                if !self.addresses.is_local_route(&self.hosts, &self.services, route) && is_selected(fault) =>
            {
                Some(errno)
            }
            _ => None,
        })
    }

    /// Returns the link of the latest `link` fault that affects a packet. If the fault selects traffic, it has its own
    /// bandwidth queues, and the second value is its index.
    pub(super) fn find_fault_link(&self, header: &PacketHeader, end: PacketEnd) -> Option<(LinkId, Option<u32>)> {
        let hosts = [header.source_host, header.destination_host].into_iter();
        let links =
            hosts.flat_map(|host| self.list_packet_faults(host, header, end)).filter_map(|fault| match fault.effect {
                Effect::Link(link, number) => Some((number, link, (!fault.traffic.is_empty()).then_some(fault.index))),
                _ => None,
            });
        links.max().map(|(_, link, fault_index)| (link, fault_index))
    }

    /// Applies the destination's `isolate` faults to a packet that leaves its ingress queue.
    pub(super) fn check_isolation(&self, header: &PacketHeader) -> Result<(), DropReason> {
        // A gateway has already translated the flow, so its hash would select other flows than on the link.
        let is_comparable = |traffic: &Traffic| {
            !(matches!(traffic, Traffic::FlowFraction(_)) && self.hosts.is_behind_nat(header.destination_host))
        };
        self.list_packet_faults(header.destination_host, header, PacketEnd::Destination).try_for_each(|fault| {
            match fault.effect {
                Effect::Drop(reason) if fault.paths.is_none() && fault.traffic.iter().all(is_comparable) => Err(reason),
                _ => Ok(()),
            }
        })
    }

    /// Applies the `loss` faults of both hosts to each fragment, and returns the sum of their `delay` faults in nanoseconds.
    pub(super) fn draw_fault_delay(
        &self,
        header: &PacketHeader,
        fragment_count: u32,
        rng: &mut Rng,
    ) -> Result<u64, DropReason> {
        let mut total_delay = Duration::ZERO;
        for host in [header.source_host, header.destination_host] {
            let mut delivery_probability = 1.0;
            for fault in self.list_packet_faults(host, header, PacketEnd::Source) {
                match fault.effect {
                    Effect::Loss(probability) => delivery_probability *= 1.0 - probability,
                    Effect::Delay(delay) => total_delay = total_delay.saturating_add(delay),
                    _ => {}
                }
            }
            if delivery_probability < 1.0 && (0..fragment_count).any(|_| rng.draw_bool(1.0 - delivery_probability)) {
                return Err(DropReason::FaultLoss);
            }
        }
        Ok(to_nanoseconds(total_delay))
    }

    /// Queues an arriving packet in the first `hold` fault on its path, or returns it if there is none.
    pub(super) fn hold_packet(&mut self, packet: Packet) -> Option<Packet> {
        let hold = [packet.source_host, packet.destination_host].into_iter().find_map(|host| {
            let fault = self
                .list_packet_faults(host, &packet, PacketEnd::Destination)
                .find(|fault| matches!(fault.effect, Effect::Hold(_)))?;
            Some((host, fault.index))
        });
        let Some((host, index)) = hold else { return Some(packet) };
        match self.hosts.get_host_mut(host).settings.faults.iter_mut().find(|fault| fault.index == index) {
            Some(ActiveFault { effect: Effect::Hold(packets), .. }) => packets.push(packet),
            _ => unreachable!("fault {index} is an active hold"),
        }
        None
    }
}
