//! The stages that a packet passes if either host is not plain, or its link has impairments.
//!
//! Sending: the source's faults, its service address, its queue, its gateway, routing, partitions, filters, the link's
//! queue, the link, loss and delay faults. Arrival: the destination incarnation, blocking faults, holds, the gateway, the
//! destination's queue, its service address.
//!
//! A stage that needs a host's settings is skipped unless its interface is extended, so a gateway or a link with impairments
//! reads no `Host`.

use super::Network;
use super::address::{AddressTable, AddressTarget};
use super::faults::{Effect, PacketEnd};
use super::host::HostTable;
use super::link::LinkContext;
use super::link_table::{LinkId, LinkTable};
use super::nat::{FlowPacket, GatewayId, Translation};
use super::packet::{Packet, PacketHeader};
use super::packet_streams::get_direction_key;
use super::queues::{LinkQueueKey, QueueKind, QueuedPacket};
use super::transit::record_drop;
use crate::executor::Executor;
use crate::timeline::Timeline;
use relaysim_model::{DropReason, EventKind, HostId, Protocol};

/// The hosts whose links carry a packet.
enum Receivers {
    One(HostId),
    /// Those that `list_candidate_hosts` returns.
    BehindSharedGateway,
}

impl Packet {
    #[inline(always)]
    fn describe_for_gateway(&self, is_outbound: bool, now_ns: u64) -> FlowPacket {
        let (peer, tcp_flags) = (if is_outbound { self.destination() } else { self.source() }, self.get_tcp_flags());
        FlowPacket { protocol: self.protocol, peer, is_outbound, tcp_flags, send_moment: self.send_moment, now_ns }
    }
}

impl AddressTable {
    /// Whether a packet stays on its host. One that a NAT gateway returns to its sender does not.
    #[inline]
    fn is_loopback_packet(&self, header: &PacketHeader) -> bool {
        header.source_host == header.destination_host && !self.is_gateway(header.destination_address)
    }
}

impl HostTable {
    /// Whether either host of a routed packet has settings.
    #[inline(always)]
    pub(super) fn is_path_extended(&self, header: &PacketHeader) -> bool {
        self.get_interface(header.source_host).is_extended() | self.get_interface(header.destination_host).is_extended()
    }

    /// Returns the gateway in front of `host`, which may be `NONE`.
    #[inline]
    pub(super) fn find_host_gateway(&self, host: HostId) -> Option<GatewayId> {
        self.interfaces.get(host.0 as usize)?.gateway
    }

    pub(crate) fn is_behind_nat(&self, host: HostId) -> bool {
        self.find_host_gateway(host).is_some()
    }
}

impl LinkTable {
    #[inline(always)]
    pub(super) fn get_configured_link(&mut self, hosts: &HostTable, source: HostId, destination: HostId) -> LinkId {
        self.get_link_id([source, destination], [source, destination].map(|host| &hosts.interfaces[host.0 as usize]))
    }
}

impl Network {
    #[inline(always)]
    fn redirect_packet(&mut self, packet: &mut Packet, host: HostId) {
        if packet.destination_host != host {
            packet.set_destination_host(host);
            self.packet_observer.record_path(packet.source_host, host);
        }
    }

    #[inline(never)]
    pub(super) fn transmit_on_slow_path(&mut self, timeline: &mut Timeline, mut packet: Packet) {
        let source = packet.source_host;
        packet.set_scheduled_time(timeline.clock.now_ns());
        if self.hosts.get_interface(source).is_extended() {
            return self.transmit_from_extended_host(timeline, packet);
        }
        if source == packet.destination_host {
            return self.schedule_arrival(timeline, packet, 0);
        }
        self.apply_hop_limit(&mut packet);
        self.transmit_from_interface(timeline, packet);
    }

    #[inline(never)]
    fn transmit_from_extended_host(&mut self, timeline: &mut Timeline, mut packet: Packet) {
        let source = packet.source_host;
        match (self.admit_outbound(&mut packet), self.hosts.find_host_bandwidth(source)) {
            (Err(reason), _) => record_drop(timeline, &packet, reason),
            (Ok(true), _) => self.schedule_arrival(timeline, packet, 0),
            (Ok(false), None) => self.transmit_from_interface(timeline, packet),
            (Ok(false), Some(limit)) => {
                let (socket, header) = (self.udp.sending_socket.take_if(|_| packet.protocol == Protocol::Udp), *packet);
                let (id, size) = (
                    self.queues.get_host_queue(&mut self.hosts, source, QueueKind::Egress, limit),
                    header.get_wire_size(&self.addresses),
                );
                if self.enqueue_packet(timeline, id, QueuedPacket { socket, ..packet.into() }, size) {
                    socket.inspect(|&socket| self.udp.charge_send_buffer(socket, &header));
                    self.queues.schedule_departure(timeline, id);
                }
            }
        }
    }

    /// Applies the stages before the source's queue. Returns whether the packet stays on its host.
    fn admit_outbound(&mut self, packet: &mut Packet) -> Result<bool, DropReason> {
        let (source, route) = (packet.source_host, packet.get_route());
        let settings = self.hosts.get_settings(source);
        if settings.can_lose_address() && !self.addresses.has_address(&self.services, source, packet.source_address) {
            return Err(DropReason::AddressMoved);
        }
        let (is_local, is_member) =
            (self.addresses.is_local_route(&self.hosts, &self.services, route), !settings.services.is_empty());
        if is_local {
            self.redirect_packet(packet, source);
        } else {
            if settings.tracks_flows {
                let now_ns = self.arrivals.now_ns;
                self.hosts.get_host_mut(source).flows.record_packet(packet, true, now_ns);
            }
            self.hosts.check_interface(source)?;
            self.apply_hop_limit(packet);
            if self.find_send_error(packet.get_flow_protocol(), route).is_some() {
                return Err(DropReason::SendError);
            }
        }
        if is_member && !packet.is_group() {
            self.translate_member_source(packet, is_local);
        }
        Ok(is_local)
    }

    /// Continues with a packet that leaves its host at its `scheduled_ns`.
    pub(super) fn transmit_from_interface(&mut self, timeline: &mut Timeline, mut packet: Packet) {
        match self.route_packet(timeline, &mut packet) {
            Ok(Receivers::One(host)) => self.transmit_to_host(timeline, packet, host),
            Ok(Receivers::BehindSharedGateway) => self.transmit_to_shared_gateway(timeline, packet),
            Err(reason) => record_drop(timeline, &packet, reason),
        }
    }

    /// Applies the source's gateway, and routing.
    #[inline(always)]
    fn route_packet(&mut self, timeline: &mut Timeline, packet: &mut Packet) -> Result<Receivers, DropReason> {
        if self.hosts.get_interface(packet.source_host).is_extended() {
            self.hosts.check_interface(packet.source_host)?;
        }
        if packet.is_group() {
            return Ok(Receivers::One(packet.destination_host));
        }
        if let Some(gateway) = self.find_crossed_gateway(packet) {
            self.pass_source_gateway(timeline, gateway, packet)?;
        }
        self.find_receivers(packet)
    }

    /// Gives `header` the source with which it would leave its host and gateway, if that is already decided.
    pub(super) fn predict_public_source(&self, header: &mut PacketHeader) {
        let services = &self.hosts.get_settings(header.source_host).services;
        if let Some(address) = self.services.find_public_address(services, header.source_address, &self.addresses) {
            header.source_address = address;
        } else if let Some(gateway) = self.find_crossed_gateway(header)
            && let Some(public) =
                self.nat.find_public_endpoint(gateway, header, self.addresses.is_ipv4(header.source_address))
        {
            (header.source_address, header.source_port) = (public.address, public.port);
        }
    }

    /// Returns the gateway of the source of a packet, if that leaves the gateway's private network.
    #[inline(always)]
    fn find_crossed_gateway(&self, header: &PacketHeader) -> Option<GatewayId> {
        let gateway = self.hosts.get_interface(header.source_host).gateway?;
        (self.hosts.find_host_gateway(self.addresses.get_owner(header.destination_address)) != Some(gateway))
            .then_some(gateway)
    }

    #[inline(always)]
    fn pass_source_gateway(
        &mut self,
        timeline: &mut Timeline,
        gateway: GatewayId,
        packet: &mut Packet,
    ) -> Result<(), DropReason> {
        let source = packet.source_host;
        if self.hosts.get_interface(source).is_extended()
            && self.hosts.list_host_effects(source).any(|effect| matches!(effect, Effect::NatOutage))
        {
            return Err(DropReason::NoNatMapping);
        }
        packet.decrement_hop_limit()?;
        let (interface, flow_packet) =
            (&mut self.hosts.interfaces[source.0 as usize], packet.describe_for_gateway(true, timeline.clock.now_ns()));
        let is_ipv4 = || self.addresses.is_ipv4(packet.source_address);
        let public = match self.nat.translate_source(interface, packet, &flow_packet, is_ipv4)? {
            Translation::Existing(public) => public,
            Translation::Created(public) => {
                let event =
                    EventKind::NatMapping { protocol: packet.get_flow_protocol(), private: packet.source(), public };
                timeline.record_event(source, event, &[]);
                self.announce_mapping(timeline, gateway, packet, public);
                public
            }
        };
        packet.set_source(public);
        Ok(())
    }

    /// Routes a unicast packet for another host. The route that its socket holds may be outdated.
    #[inline(always)]
    fn find_receivers(&self, header: &PacketHeader) -> Result<Receivers, DropReason> {
        let address = header.destination_address;
        // Linux sends an IPv6 packet from ::1 to another host, which discards it.
        if header.destination_host == HostId::NONE && self.addresses.is_loopback(header.source_address) {
            return Err(DropReason::NoRoute);
        }
        match self.addresses.get_target(address) {
            AddressTarget::Host(owner) => {
                let interface = self.hosts.get_interface(owner);
                let is_private = interface.gateway.is_some()
                    && self.addresses.is_ipv4(address)
                    && self.hosts.get_interface(header.source_host).gateway != interface.gateway;
                let is_translated = interface.is_extended()
                    && (self.services.find_public_address(
                        &self.hosts.get_settings(owner).services,
                        address,
                        &self.addresses,
                    ))
                    .is_some();
                if is_private || is_translated { Err(DropReason::NoRoute) } else { Ok(Receivers::One(owner)) }
            }
            AddressTarget::Gateway(host) => Ok(Receivers::One(host)),
            AddressTarget::SharedGateway => Ok(Receivers::BehindSharedGateway),
            AddressTarget::None => {
                self.services.select_member(header, &self.addresses).map(Receivers::One).ok_or(DropReason::NoRoute)
            }
        }
    }

    /// Returns the host that is likely to receive a unicast packet for another host.
    pub(super) fn predict_destination_host(&self, header: &PacketHeader) -> Option<HostId> {
        match self.find_receivers(header).ok()? {
            Receivers::One(host) => Some(host),
            Receivers::BehindSharedGateway => self.list_candidate_hosts(header).first().copied(),
        }
    }

    /// The mapping can appear while the packet is in flight, so each host that can get it gets a copy.
    #[inline(never)]
    fn transmit_to_shared_gateway(&mut self, timeline: &mut Timeline, packet: Packet) {
        match self.list_candidate_hosts(&packet)[..] {
            [] => record_drop(timeline, &packet, DropReason::NoNatMapping),
            [host] => self.transmit_to_host(timeline, packet, host),
            ref hosts => {
                let header = PacketHeader { is_candidate_copy: true, ..*packet };
                hosts
                    .iter()
                    .for_each(|&host| self.transmit_to_host(timeline, packet.clone().with_header(header), host));
            }
        }
    }

    /// Continues with a packet that has been routed to `host`.
    #[inline]
    fn transmit_to_host(&mut self, timeline: &mut Timeline, mut packet: Packet, host: HostId) {
        self.redirect_packet(&mut packet, host);
        let is_extended = self.hosts.is_path_extended(&packet);
        if is_extended {
            self.track_flow(&packet, true);
            if let Err(reason) = self.check_path(&packet, PacketEnd::Source) {
                return record_drop(timeline, &packet, reason);
            }
        }
        if self.addresses.is_loopback_packet(&packet) {
            self.schedule_arrival(timeline, packet, 0);
        } else if is_extended
            && self.hosts.get_settings(packet.source_host).has_filters
            && self.filters.has_match(&packet)
        {
            self.filters.enqueue_packet(packet);
        } else {
            self.transmit_over_link(timeline, packet, 0);
        }
    }

    /// Returns the link that a packet crosses now, as its `end` knows it, and the index of a fault that has its own queues.
    #[inline(always)]
    pub(super) fn find_packet_link(&mut self, header: &PacketHeader, end: PacketEnd) -> (LinkId, Option<u32>) {
        let can_have_fault = self.path_faults.is_any_active() && self.hosts.is_path_extended(header);
        let fault_link = can_have_fault.then(|| self.find_fault_link(header, end)).flatten();
        fault_link.unwrap_or_else(|| {
            (self.links.get_configured_link(&self.hosts, header.source_host, header.destination_host), None)
        })
    }

    pub(super) fn get_latency_ns(&mut self, header: &PacketHeader, end: PacketEnd) -> u64 {
        let (link, _) = self.find_packet_link(header, end);
        let [source, destination] =
            [header.source_host, header.destination_host].map(|host| self.hosts.get_interface(host));
        self.links.get_model(link).draw_latency_ns(self.links.create_pair_rng(source, destination))
    }

    /// Continues with a packet that reaches its link at its `scheduled_ns`.
    pub(super) fn transmit_over_link(&mut self, timeline: &mut Timeline, packet: Packet, added_delay_ns: u64) {
        let (link_id, fault_index) = self.find_packet_link(&packet, PacketEnd::Source);
        let link = self.links.get_model(link_id);
        let Some(limit) = link.bandwidth else {
            return self.propagate_packet(timeline, packet, link_id, added_delay_ns);
        };
        let size = match link.fragment_packet(&packet, &self.addresses) {
            // A stream to a dead port must not fill the links of unrelated hosts.
            Ok(_) if packet.is_candidate_copy => 0,
            Ok((_, size)) => size,
            Err(reason) => return record_drop(timeline, &packet, reason),
        };
        let key = LinkQueueKey { source: packet.source_host, destination: packet.destination_host, fault_index };
        let id = self.queues.get_link_queue(timeline, key, limit);
        self.enqueue_packet(timeline, id, QueuedPacket { added_delay_ns, ..packet.into() }, size);
        while let Some(QueuedPacket { packet, added_delay_ns, .. }) = self.queues.pop_departure(timeline, id) {
            self.propagate_queued_packet(timeline, packet, added_delay_ns);
        }
    }

    /// Continues with a packet that leaves the queue of its link at its `scheduled_ns`.
    pub(super) fn propagate_queued_packet(&mut self, timeline: &mut Timeline, packet: Packet, added_delay_ns: u64) {
        let (link_id, _) = self.find_packet_link(&packet, PacketEnd::Source);
        self.propagate_packet(timeline, packet, link_id, added_delay_ns);
    }

    fn propagate_packet(&mut self, timeline: &mut Timeline, mut packet: Packet, link_id: LinkId, added_delay_ns: u64) {
        match self.draw_arrival(timeline, &mut packet, link_id) {
            Ok((arrival_ns, duplicate_offset_ns)) => {
                let arrival_ns = arrival_ns + added_delay_ns;
                if duplicate_offset_ns.is_some() {
                    self.schedule_arrival_at(timeline, packet.clone(), arrival_ns);
                }
                self.schedule_arrival_at(timeline, packet, arrival_ns + duplicate_offset_ns.unwrap_or(0));
            }
            Err(reason) => record_drop(timeline, &packet, reason),
        }
    }

    /// Applies the link and the `loss` and `delay` faults. Returns the time of arrival, and the offset of a duplicate.
    #[inline(always)]
    fn draw_arrival(
        &mut self,
        timeline: &mut Timeline,
        packet: &mut Packet,
        link_id: LinkId,
    ) -> Result<(u64, Option<u64>), DropReason> {
        let link = self.links.get_model(link_id);
        let hosts = [packet.source_host, packet.destination_host];
        let [source, destination] = hosts.map(|host| &self.hosts.interfaces[host.0 as usize]);
        let direction = self.packet_streams.open_direction(hosts, get_direction_key(source, destination));
        let mut rng = self.packet_streams.create_packet_rng(direction);
        let pair_rng = self.links.create_pair_rng(source, destination);
        let latency_ns = link.draw_latency_ns(pair_rng.clone());
        let fragment_count = if link.mtu.is_some() { link.fragment_packet(packet, &self.addresses)?.0 } else { 1 };
        // Impairments have their own stream, and faults draw last, so that neither changes the link's other draws.
        let (departure_ns, corrupted_bit) = link.apply_impairments(
            packet,
            LinkContext {
                fragment_count,
                packet_rng: rng.derive_stream(1),
                pair_rng,
                branch_key: self.branch_key,
                source_key: source.link_key,
            },
        )?;
        let transit = link.draw_transit(latency_ns, &mut rng)?;
        let mut arrival_ns = departure_ns + transit.delay_ns;
        if self.hosts.is_path_extended(packet) {
            arrival_ns += self.draw_fault_delay(packet, fragment_count, &mut rng)?;
        }
        if let Some(bit_index) = corrupted_bit {
            corrupt_packet(timeline, packet, bit_index);
        }
        Ok((arrival_ns, transit.duplicate_offset_ns))
    }

    #[inline]
    fn schedule_arrival_at(&mut self, timeline: &mut Timeline, mut packet: Packet, arrival_ns: u64) {
        match arrival_ns.saturating_sub(timeline.clock.now_ns()) {
            0 if self.arrivals.accepts_due_packets => {
                assert!(!self.is_remote(packet.destination_host), "a packet crossed shards within one tick");
                packet.set_scheduled_time(arrival_ns);
                self.arrivals.add_due_packet(packet);
            }
            delay_ns => self.schedule_arrival(timeline, packet, delay_ns),
        }
    }

    /// The caller must then call [`Self::enqueue_ingress_packets`]. A held packet has a later `arrival_ns` than was scheduled.
    #[inline(never)]
    pub(super) fn receive_on_slow_path(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        arrival_ns: u64,
        mut packet: Packet,
    ) {
        if self.addresses.get_target(packet.destination_address) == AddressTarget::SharedGateway {
            let Some(same_packet) = self.redirect_to_mapped_host(timeline, arrival_ns, packet) else { return };
            packet = same_packet;
        }
        let (is_loopback, is_extended) =
            (self.addresses.is_loopback_packet(&packet), self.hosts.is_path_extended(&packet));
        if is_extended && !is_loopback {
            self.track_flow(&packet, false);
        }
        if let Err(reason) = self.check_destination(&packet, is_loopback) {
            return record_drop(timeline, &packet, reason);
        }
        if is_extended && !is_loopback {
            if let Err(reason) = self.check_path(&packet, PacketEnd::Destination) {
                return record_drop(timeline, &packet, reason);
            }
            let Some(unheld_packet) = self.hold_packet(packet) else { return };
            packet = unheld_packet;
        }
        if let Err(reason) = self.pass_destination_gateway(&mut packet, timeline.clock.now_ns()) {
            return record_drop(timeline, &packet, reason);
        }
        if !self.hosts.get_interface(packet.destination_host).is_extended() {
            return self.dispatch_any_packet(timeline, executor, packet);
        }
        let Some(limit) = self.hosts.find_host_bandwidth(packet.destination_host).filter(|_| !is_loopback) else {
            return self.deliver_packet(timeline, executor, packet);
        };
        // An idle queue accepts one packet of any size, but a segment that precedes the fault can be an aggregate of many.
        if packet.protocol == Protocol::Tcp
            && packet.get_wire_size(&self.addresses) > limit.queue_size
            && self.hosts.precedes_bandwidth_fault(&packet)
        {
            return record_drop(timeline, &packet, DropReason::HostQueueFull);
        }
        packet.set_scheduled_time(arrival_ns);
        self.queues.ingress_packets.push(packet);
    }

    /// Returns a packet that has reached a gateway with several hosts, unless it was dropped or has a longer way to go.
    #[inline(never)]
    fn redirect_to_mapped_host(
        &mut self,
        timeline: &mut Timeline,
        arrival_ns: u64,
        mut packet: Packet,
    ) -> Option<Packet> {
        let mapped_host = self.nat.find_mapped_host(&packet, timeline.clock.now_ns());
        let Some(host) = mapped_host.filter(|&host| host != packet.destination_host) else { return Some(packet) };
        if packet.is_candidate_copy {
            record_drop(timeline, &packet, DropReason::NoNatMapping);
            return None;
        }
        let elapsed_ns = self.get_latency_ns(&packet, PacketEnd::Destination);
        self.redirect_packet(&mut packet, host);
        let scheduled_ns =
            (arrival_ns + self.get_latency_ns(&packet, PacketEnd::Destination)).saturating_sub(elapsed_ns);
        if scheduled_ns <= timeline.clock.now_ns() {
            return Some(packet);
        }
        packet.set_scheduled_time(scheduled_ns);
        let (arrival, tick) =
            (self.arrivals.create_arrival(packet, host), timeline.clock.round_up_to_tick(scheduled_ns));
        self.arrivals.schedule_arrival(timeline, tick, arrival);
        None
    }

    #[inline(always)]
    fn pass_destination_gateway(&mut self, packet: &mut Packet, now_ns: u64) -> Result<(), DropReason> {
        let gateway @ Some(_) = self.hosts.get_interface(packet.destination_host).gateway else { return Ok(()) };
        if self.hosts.get_interface(packet.source_host).gateway != gateway {
            packet.decrement_hop_limit()?;
        } else if !self.addresses.is_gateway(packet.destination_address) {
            return Ok(());
        }
        let (interface, flow_packet) = (
            &mut self.hosts.interfaces[packet.destination_host.0 as usize],
            packet.describe_for_gateway(false, now_ns),
        );
        let is_ipv4 = || self.addresses.is_ipv4(packet.destination_address);
        let private = self.nat.translate_destination(interface, packet, &flow_packet, is_ipv4)?;
        packet.set_destination(private);
        Ok(())
    }

    /// Delivers a packet that has passed the ingress queue of its destination.
    pub(super) fn receive_from_ingress_queue(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        packet: Packet,
    ) {
        match self.check_destination(&packet, false).and_then(|()| self.check_isolation(&packet)) {
            Ok(()) => self.deliver_packet(timeline, executor, packet),
            Err(reason) => record_drop(timeline, &packet, reason),
        }
    }

    #[inline(always)]
    fn check_destination(&self, header: &PacketHeader, is_loopback: bool) -> Result<(), DropReason> {
        // Linux delivers over loopback inside the sending call, so no such packet is in flight across a restart.
        if self.hosts.is_stale(header) && (is_loopback || !self.stale_deliveries.is_enabled) {
            return Err(DropReason::StaleIncarnation);
        }
        let can_be_down = !is_loopback && self.hosts.get_interface(header.destination_host).is_extended();
        if can_be_down { self.hosts.check_interface(header.destination_host) } else { Ok(()) }
    }

    fn deliver_packet(&mut self, timeline: &mut Timeline, executor: &mut Executor, mut packet: Packet) {
        let host = packet.destination_host;
        if !self.hosts.get_settings(host).services.is_empty() {
            self.translate_member_destination(&mut packet, timeline.clock.now_ns());
        }
        if self.hosts.get_settings(host).can_lose_address()
            && !self.addresses.has_address(&self.services, host, packet.destination_address)
        {
            return record_drop(timeline, &packet, DropReason::AddressMoved);
        }
        self.dispatch_any_packet(timeline, executor, packet);
    }
}

#[cold]
fn corrupt_packet(timeline: &mut Timeline, packet: &mut Packet, bit_index: u32) {
    let mut payload = packet.payload().to_vec();
    payload[bit_index as usize / 8] ^= 1 << (bit_index % 8);
    *packet = Packet::new(**packet, &payload);
    let event = EventKind::Corruption { send_index: packet.get_send_index(), bit_index };
    timeline.record_event(packet.destination_host, event, &[]);
}
