//! The stages that a packet passes if either host has extensions, or its link has impairments.
//!
//! Sending: the source's faults, its service address, its queue, its gateway, routing, partitions, filters, the link's
//! queue, the link, loss and delay faults. Arrival: the destination incarnation, blocking faults, holds, the gateway, the
//! destination's queue, its service address.

use super::Network;
use super::faults::Effect;
use super::link::{LinkContext, LinkModel};
use super::link_table::get_direction_key;
use super::nat::GatewayId;
use super::packet::{Packet, PacketHeader};
use super::queues::{QueueKey, QueuedPacket};
use super::transit::record_drop;
use crate::executor::Executor;
use crate::timeline::Timeline;
use relaysim_model::{DropReason, EventKind, HostId, Protocol};

impl Network {
    /// Whether a packet stays on its host. One that a NAT gateway returns to its sender does not.
    #[inline]
    fn is_loopback(&self, header: &PacketHeader) -> bool {
        header.source_host == header.destination_host && self.nat.find_gateway(header.destination_address).is_none()
    }

    /// Applies the stages before the source's queue to `header`, a copy of that of `packet`. Returns whether the packet
    /// stays on its host.
    fn admit_outbound(&mut self, header: &mut PacketHeader, packet: &Packet) -> Result<bool, DropReason> {
        let (source, route) = (header.source_host, header.get_route());
        let extensions = &self.extensions[source.0 as usize];
        if extensions.can_lose_address() && !self.has_address(source, header.source_address) {
            return Err(DropReason::AddressMoved);
        }
        let (is_local, is_member) = (self.is_local_route(route), !extensions.services.is_empty());
        if is_local {
            self.redirect_packet(header, source);
        } else {
            if extensions.tracks_flows {
                self.flows.record_packet(header.get_flow(), packet);
            }
            self.check_interface(source)?;
            if self.has_low_hop_limit {
                header.hop_limit = self.find_hop_limit(header);
            }
            if self.find_send_error(header.get_flow_protocol(), route).is_some() {
                return Err(DropReason::SendError);
            }
        }
        if is_member && !header.is_group() {
            self.translate_member_source(header, packet.get_tcp_flags(), is_local);
        }
        Ok(is_local)
    }

    /// Applies the source's gateway and routing, and sets `destination_host` to an existing host.
    fn route_packet(
        &mut self,
        timeline: &mut Timeline,
        header: &mut PacketHeader,
        packet: &Packet,
    ) -> Result<(), DropReason> {
        let source = header.source_host;
        self.check_interface(source)?;
        if !header.is_group() {
            if let Some(event) = self.pass_source_gateway(header, packet.get_tcp_flags(), timeline.clock.now_ns())? {
                timeline.record_event(source, event, &[]);
            }
            self.redirect_packet(header, self.find_destination_host(header)?);
        }
        Ok(())
    }

    /// Gives `header` the source with which it would leave its host and gateway, if that is already decided.
    pub(super) fn predict_public_source(&self, header: &mut PacketHeader) {
        let services = &self.get_extensions(header.source_host).services;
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
    #[inline]
    fn find_crossed_gateway(&self, header: &PacketHeader) -> Option<GatewayId> {
        let gateway = self.find_host_gateway(header.source_host)?;
        (self.find_host_gateway(self.addresses.get_owner(header.destination_address)) != Some(gateway))
            .then_some(gateway)
    }

    /// Passes a packet through the gateway of its source, if it leaves that gateway's private network.
    #[inline]
    fn pass_source_gateway(
        &mut self,
        header: &mut PacketHeader,
        tcp_flags: u8,
        now_ns: u64,
    ) -> Result<Option<EventKind>, DropReason> {
        let Some(gateway) = self.find_crossed_gateway(header) else { return Ok(None) };
        if self.list_host_effects(header.source_host).any(|effect| matches!(effect, Effect::NatOutage)) {
            return Err(DropReason::NoNatMapping);
        }
        header.decrement_hop_limit()?;
        let is_ipv4 = self.addresses.is_ipv4(header.source_address);
        self.nat.get_gateway_mut(gateway).translate_source(header, is_ipv4, tcp_flags, now_ns)
    }

    /// Finds the host that receives a unicast packet for another host. The route that its socket holds may be outdated.
    #[inline]
    pub(super) fn find_destination_host(&self, header: &PacketHeader) -> Result<HostId, DropReason> {
        let address = header.destination_address;
        // Linux sends an IPv6 packet from ::1 to another host, which discards it.
        if header.destination_host == HostId::NONE && self.addresses.get_ip(header.source_address).is_loopback() {
            return Err(DropReason::NoRoute);
        }
        let owner = self.addresses.get_owner(address);
        let Some(extensions) = self.extensions.get(owner.0 as usize) else {
            return match self.nat.find_gateway(address) {
                Some(gateway) => self.predict_private_host(gateway, header).ok_or(DropReason::NoNatMapping),
                None => self.services.select_member(header, &self.addresses).ok_or(DropReason::NoRoute),
            };
        };
        let is_private = extensions.gateway.is_some_and(|gateway| {
            self.addresses.is_ipv4(address) && self.find_host_gateway(header.source_host) != Some(gateway)
        });
        if is_private || self.services.find_public_address(&extensions.services, address, &self.addresses).is_some() {
            return Err(DropReason::NoRoute);
        }
        Ok(owner)
    }

    #[inline(never)]
    pub(super) fn transmit_on_slow_path(&mut self, timeline: &mut Timeline, packet: Packet) {
        let mut header = PacketHeader { scheduled_ns: timeline.clock.now_ns(), ..*packet };
        let result = self.admit_outbound(&mut header, &packet);
        let (source, packet) = (header.source_host, packet.with_header(header));
        match (result, self.find_host_bandwidth(source)) {
            (Err(reason), _) => record_drop(timeline, &header, reason),
            (Ok(true), _) => self.schedule_transit(timeline, packet, Default::default()),
            (Ok(false), None) => self.transmit_from_interface(timeline, packet),
            (Ok(false), Some(limit)) => {
                let socket = self.udp.sending_socket.take_if(|_| header.protocol == Protocol::Udp);
                let (key, size) = (QueueKey::Egress(source), header.get_wire_size(&self.addresses));
                if self.enqueue_packet(timeline, (key, limit), QueuedPacket { socket, ..packet.into() }, size) {
                    socket.inspect(|&socket| self.charge_send_buffer(socket, &header));
                    self.schedule_departure(timeline, key);
                }
            }
        }
    }

    /// Continues with a packet that leaves its host at its `scheduled_ns`.
    pub(super) fn transmit_from_interface(&mut self, timeline: &mut Timeline, packet: Packet) {
        let mut header = *packet;
        let result = self.route_packet(timeline, &mut header, &packet);
        let packet = packet.with_header(header);
        match result {
            Ok(()) if let Some(hosts) = self.list_candidate_hosts(&header) => {
                header.is_candidate_copy = true;
                for host in hosts {
                    self.redirect_packet(&mut header, host);
                    self.transmit_to_host(timeline, packet.clone().with_header(header));
                }
            }
            Ok(()) => self.transmit_to_host(timeline, packet),
            Err(reason) => record_drop(timeline, &header, reason),
        }
    }

    /// Continues with a packet that has been routed.
    fn transmit_to_host(&mut self, timeline: &mut Timeline, packet: Packet) {
        let header = *packet;
        if [header.source_host, header.destination_host].iter().any(|&host| self.get_extensions(host).tracks_flows) {
            self.flows.record_packet(header.get_flow(), &packet);
        }
        match if self.has_faults(&header) { self.check_path(&header, false) } else { Ok(()) } {
            Ok(()) if self.is_loopback(&header) => self.schedule_transit(timeline, packet, Default::default()),
            Ok(()) if self.has_matching_filter(&header) => self.filters.enqueue_packet(packet),
            Ok(()) => self.transmit_over_link(timeline, packet, 0),
            Err(reason) => record_drop(timeline, &header, reason),
        }
    }

    /// Returns the link that a packet crosses now, and the index of a fault that has its own queues.
    #[inline]
    pub(super) fn find_packet_link(&mut self, header: &PacketHeader) -> (LinkModel, Option<u32>) {
        let fault_link = self.path_faults.is_any_active().then(|| self.find_fault_link(header)).flatten();
        fault_link.unwrap_or_else(|| (*self.get_configured_link(header.source_host, header.destination_host), None))
    }

    #[inline]
    pub(super) fn get_configured_link(&mut self, source: HostId, destination: HostId) -> &LinkModel {
        let [source, destination] = [source, destination].map(|host| &self.interfaces[host.0 as usize]);
        let link_index = self.links.get_link_index(source, destination);
        self.links.get_model(link_index)
    }

    pub(super) fn get_latency_ns(&mut self, header: &PacketHeader) -> u64 {
        let pair_rng = self
            .links
            .create_pair_rng(self.get_interface(header.source_host), self.get_interface(header.destination_host));
        self.find_packet_link(header).0.draw_latency_ns(pair_rng)
    }

    /// Continues with a packet that reaches its link at its `scheduled_ns`.
    pub(super) fn transmit_over_link(&mut self, timeline: &mut Timeline, packet: Packet, added_delay_ns: u64) {
        let (link, fault_index) = self.find_packet_link(&packet);
        let Some(limit) = link.bandwidth else { return self.propagate_packet(timeline, packet, added_delay_ns) };
        let size = match link.fragment_packet(&packet, &self.addresses) {
            // A stream to a dead port must not fill the links of unrelated hosts.
            Ok(_) if packet.is_candidate_copy => 0,
            Ok((_, size)) => size,
            Err(reason) => return record_drop(timeline, &packet, reason),
        };
        let key = QueueKey::Link(packet.source_host, packet.destination_host, fault_index);
        self.enqueue_packet(timeline, (key, limit), QueuedPacket { added_delay_ns, ..packet.into() }, size);
        while let Some(QueuedPacket { packet, added_delay_ns, .. }) = self.pop_departure(timeline, key) {
            self.propagate_packet(timeline, packet, added_delay_ns);
        }
    }

    /// Continues with a packet that leaves the queue of its link, if there is one, at its `scheduled_ns`.
    pub(super) fn propagate_packet(&mut self, timeline: &mut Timeline, packet: Packet, added_delay_ns: u64) {
        let header = *packet;
        if let Err(reason) = self.try_transmit_over_link(timeline, packet, added_delay_ns) {
            record_drop(timeline, &header, reason);
        }
    }

    fn try_transmit_over_link(
        &mut self,
        timeline: &mut Timeline,
        mut packet: Packet,
        added_delay_ns: u64,
    ) -> Result<(), DropReason> {
        let (now_ns, (link, _)) = (timeline.clock.now_ns(), self.find_packet_link(&packet));
        let [source, destination] =
            [packet.source_host, packet.destination_host].map(|host| &self.interfaces[host.0 as usize]);
        let mut rng = self.packet_streams.create_packet_rng(get_direction_key(source, destination), now_ns);
        let pair_rng = self.links.create_pair_rng(source, destination);
        let latency_ns = link.draw_latency_ns(pair_rng.clone());
        let (fragment_count, _) = link.fragment_packet(&packet, &self.addresses)?;
        // Impairments have their own stream, and faults draw last, so that neither changes the link's other draws.
        let (departure_ns, corrupted_bit) = link.apply_impairments(
            &packet,
            LinkContext {
                fragment_count,
                packet_rng: rng.derive_stream(1),
                pair_rng,
                branch_key: self.branch_key,
                source_key: source.link_key,
            },
        )?;
        let transit = link.draw_transit(latency_ns, &mut rng)?;
        let mut arrival_ns = departure_ns + transit.delay_ns + added_delay_ns;
        if self.has_faults(&packet) {
            arrival_ns += self.draw_fault_delay(&packet, fragment_count, &mut rng)?;
        }
        if let Some(bit_index) = corrupted_bit {
            let mut payload = packet.payload().to_vec();
            payload[bit_index as usize / 8] ^= 1 << (bit_index % 8);
            packet = Packet::new(*packet, &payload);
            let event = EventKind::Corruption { send_index: packet.send_index, bit_index };
            timeline.record_event(packet.destination_host, event, &[]);
        }
        if transit.duplicate_offset_ns.is_some() {
            self.schedule_arrival_at(timeline, packet.clone(), arrival_ns);
        }
        self.schedule_arrival_at(timeline, packet, arrival_ns + transit.duplicate_offset_ns.unwrap_or(0));
        Ok(())
    }

    fn schedule_arrival_at(&mut self, timeline: &mut Timeline, mut packet: Packet, arrival_ns: u64) {
        match arrival_ns.saturating_sub(timeline.clock.now_ns()) {
            0 if self.arrivals.accepts_due_packets => {
                packet.set_scheduled_time(arrival_ns);
                self.arrivals.due_packets.push(packet);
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
        packet: Packet,
    ) {
        let mut header = *packet;
        if let Some(host) = self
            .nat
            .find_gateway(header.destination_address)
            .and_then(|gateway| gateway.find_mapped_host(&header, arrival_ns))
            && host != header.destination_host
        {
            if header.is_candidate_copy {
                return record_drop(timeline, &header, DropReason::NoNatMapping);
            }
            let elapsed_ns = self.get_latency_ns(&header);
            self.redirect_packet(&mut header, host);
            if let remaining_ns @ 1.. =
                (arrival_ns + self.get_latency_ns(&header)).saturating_sub(timeline.clock.now_ns() + elapsed_ns)
            {
                return self.schedule_arrival(timeline, packet.with_header(header), remaining_ns);
            }
        }
        if let Err(reason) = self.admit_inbound(timeline, executor, arrival_ns, packet.with_header(header)) {
            record_drop(timeline, &header, reason);
        }
    }

    /// Delivers a packet that has passed the ingress queue of its destination.
    pub(super) fn receive_from_ingress_queue(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        packet: Packet,
    ) {
        let header = *packet;
        if let Err(reason) = self
            .check_destination(&header, false)
            .and_then(|()| self.check_isolation(&header))
            .and_then(|()| self.deliver_packet(timeline, executor, packet))
        {
            record_drop(timeline, &header, reason);
        }
    }

    #[inline]
    fn check_destination(&self, header: &PacketHeader, is_loopback: bool) -> Result<(), DropReason> {
        // Linux delivers over loopback inside the sending call, so no such packet is in flight across a restart.
        if self.is_stale(header) && (is_loopback || !self.stale_deliveries.is_enabled) {
            return Err(DropReason::StaleIncarnation);
        }
        if is_loopback { Ok(()) } else { self.check_interface(header.destination_host) }
    }

    fn admit_inbound(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        arrival_ns: u64,
        mut packet: Packet,
    ) -> Result<(), DropReason> {
        let (mut header, now_ns, is_loopback) = (*packet, timeline.clock.now_ns(), self.is_loopback(&packet));
        self.check_destination(&header, is_loopback)?;
        let host = header.destination_host;
        if !is_loopback && self.has_faults(&header) {
            self.check_path(&header, true)?;
            let Some(unheld_packet) = self.hold_packet(packet) else { return Ok(()) };
            packet = unheld_packet;
        }
        if let Some(gateway) = self.find_host_gateway(host)
            && (self.find_host_gateway(header.source_host) != Some(gateway)
                || self.nat.find_gateway(header.destination_address).is_some())
        {
            if self.find_host_gateway(header.source_host) != Some(gateway) {
                header.decrement_hop_limit()?;
            }
            self.nat.get_gateway_mut(gateway).translate_destination(&mut header, packet.get_tcp_flags(), now_ns)?;
        }
        let Some(limit) = self.find_host_bandwidth(host).filter(|_| !is_loopback) else {
            return self.deliver_packet(timeline, executor, packet.with_header(header));
        };
        // An idle queue accepts one packet of any size, but a segment that precedes the fault can be an aggregate of many.
        if header.protocol == Protocol::Tcp
            && header.get_wire_size(&self.addresses) > limit.queue_size
            && self.precedes_bandwidth_fault(&header)
        {
            return Err(DropReason::HostQueueFull);
        }
        self.queues.ingress_packets.push(packet.with_header(PacketHeader { scheduled_ns: arrival_ns, ..header }));
        Ok(())
    }

    fn deliver_packet(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        mut packet: Packet,
    ) -> Result<(), DropReason> {
        let host = packet.destination_host;
        if !self.get_extensions(host).services.is_empty() {
            let header = self.translate_member_destination(*packet, timeline.clock.now_ns());
            packet = packet.with_header(header);
        }
        if self.get_extensions(host).can_lose_address() && !self.has_address(host, packet.destination_address) {
            return Err(DropReason::AddressMoved);
        }
        if self.is_stale(&packet) {
            self.dispatch_stale_packet(timeline, executor, packet);
        } else {
            self.dispatch_packet(timeline, executor, packet);
        }
        Ok(())
    }
}
