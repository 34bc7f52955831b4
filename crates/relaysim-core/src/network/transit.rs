//! The path of a packet from the sending host to the receiving host's protocol.

use super::Network;
use super::host::HostTable;
use super::link::Transit;
use super::link_table::{LinkId, LinkTable};
use super::packet::{Origin, Packet, PacketHeader, PacketMode, PayloadStorage};
use super::packet_streams::{Direction, get_direction_key};
use super::route::Route;
use crate::executor::Executor;
use crate::timeline::Timeline;
use crate::trace::hash_payload;
use relaysim_model::{DropReason, EventKind, HostId, Protocol};
use relaysim_prefetch::{FlowKey, prefetch_lines};

/// What the packets from one plain host to another have in common at one instant.
pub(super) enum FastPath {
    Loopback,
    Link { link_id: LinkId, direction: Direction, latency_ns: u64, jitter_ns: u64 },
}

/// The incarnation number and the mode of a packet.
#[derive(Clone, Copy)]
pub(super) struct Addressing(u32, PacketMode);

impl HostTable {
    /// Addresses a packet of `host` to the incarnation that its destination has now.
    #[inline(always)]
    pub(super) fn address_packet(&self, host: HostId, mode: PacketMode) -> Addressing {
        Addressing(self.get_interface(host).get_live_incarnation(), mode)
    }

    /// Addresses a packet to the incarnation that sent `cause`, so that a later one never receives it.
    pub(super) fn address_reply(&self, cause: &PacketHeader) -> Addressing {
        match cause.origin.get_incarnation() {
            0 => self.address_packet(cause.destination_host, PacketMode::Unicast),
            incarnation => Addressing(incarnation, PacketMode::Reply),
        }
    }

    /// Records that a socket accepted the packet, which becomes the cause of the wakes that follow.
    #[inline(always)]
    pub(super) fn record_delivery(&self, timeline: &mut Timeline, executor: &mut Executor, header: &PacketHeader) {
        let (&PacketHeader { source_host, destination_host, scheduled_ns, .. }, send_index) =
            (header, header.get_send_index());
        let incarnation = self.get_interface(destination_host).incarnation_count;
        timeline.counters.delivery_count += 1;
        let event = EventKind::Delivery { incarnation, send_index, source_host, scheduled_ns };
        executor.cause_index = timeline.record_event(destination_host, event, &[]);
    }
}

impl LinkTable {
    /// Whether all packets that `source` sends to `destination` at this instant share one fate.
    pub(super) fn is_path_lossless_and_ordered(
        &mut self,
        hosts: &HostTable,
        source: HostId,
        destination: HostId,
    ) -> bool {
        if source == destination || destination == HostId::NONE {
            return source == destination;
        }
        let is_transparent =
            |&host: &HostId| !hosts.get_interface(host).is_extended() || hosts.get_settings(host).is_transparent();
        [source, destination].iter().all(is_transparent) && {
            let link_id = self.get_configured_link(hosts, source, destination);
            self.get_model(link_id).is_lossless_and_ordered()
        }
    }
}

impl Network {
    /// Answers `cause` with at most 65,535 bytes.
    pub(super) fn send_reply(
        &mut self,
        timeline: &mut Timeline,
        protocol: Protocol,
        cause: &PacketHeader,
        payload: &[u8],
    ) {
        let (route, addressing) = (cause.reverse_route(), self.hosts.address_reply(cause));
        let header =
            self.record_hashed_send(timeline, protocol, route, addressing, [payload, &[]], hash_payload(payload));
        self.transmit_packet(timeline, header, payload);
    }

    #[inline(always)]
    pub(super) fn record_hashed_send(
        &mut self,
        timeline: &mut Timeline,
        protocol: Protocol,
        route: Route,
        Addressing(incarnation, mode): Addressing,
        payload_parts: [&[u8]; 2],
        payload_hash: u64,
    ) -> PacketHeader {
        let Route { source, destination, source_host, destination_host } = route;
        self.packet_observer.record_path(source_host, destination_host);
        let length = (payload_parts[0].len() + payload_parts[1].len()) as u16;
        let event = EventKind::Send { protocol, length, source, destination, payload_hash };
        PacketHeader {
            origin: Origin::new(timeline.record_event_with_parts(source_host, event, payload_parts), incarnation),
            send_moment: self.arrivals.moment,
            scheduled_ns: 0,
            source_address: source.address,
            destination_address: destination.address,
            source_port: source.port,
            destination_port: destination.port,
            source_host,
            destination_host,
            flow: FlowKey::default(),
            length,
            protocol,
            mode,
            traffic_class: 0,
            hop_limit: u8::MAX,
            is_candidate_copy: false,
            storage: PayloadStorage::Inline,
        }
    }

    pub(super) fn transmit_packet(&mut self, timeline: &mut Timeline, header: PacketHeader, payload: &[u8]) {
        self.transmit_addressed_packet(timeline, Packet::new(header, payload));
    }

    /// Only a single arrival over a plain link is inlined.
    #[inline(always)]
    pub(super) fn transmit_addressed_packet(&mut self, timeline: &mut Timeline, packet: Packet) {
        let path = self.find_fast_path(timeline, packet.source_host, packet.destination_host);
        self.transmit_on_path(timeline, path.as_ref(), packet);
    }

    /// `path` is the result of [`Self::find_fast_path`] for the hosts of `packet`.
    #[inline(always)]
    pub(super) fn transmit_on_path(&mut self, timeline: &mut Timeline, path: Option<&FastPath>, packet: Packet) {
        match path.map(
            #[inline(always)]
            |path| self.draw_fast_path_transit(path),
        ) {
            Some(Ok(Transit { delay_ns, duplicate_offset_ns: None })) => {
                self.schedule_arrival(timeline, packet, delay_ns)
            }
            transit => self.transmit_out_of_line(timeline, packet, transit),
        }
    }

    #[cold]
    #[inline(never)]
    pub(super) fn transmit_out_of_line(
        &mut self,
        timeline: &mut Timeline,
        packet: Packet,
        transit: Option<Result<Transit, DropReason>>,
    ) {
        match transit {
            Some(Ok(transit)) => self.schedule_transit(timeline, packet, transit),
            Some(Err(reason)) => record_drop(timeline, &packet, reason),
            None => self.transmit_on_slow_path(timeline, packet),
        }
    }

    /// Prefetches what [`Self::find_fast_path`] reads. `destination` may be `NONE`.
    #[inline(always)]
    pub(super) fn prefetch_path(&self, source: HostId, destination: HostId) {
        prefetch_lines(self.hosts.interfaces.as_ptr().wrapping_add(destination.0 as usize), 1);
        self.packet_streams.prefetch_counter([source, destination]);
    }

    /// Returns `None` unless both hosts and their link are plain.
    #[inline(always)]
    pub(super) fn find_fast_path(
        &mut self,
        timeline: &Timeline,
        source: HostId,
        destination: HostId,
    ) -> Option<FastPath> {
        let (hosts, source) = ([source, destination], &self.hosts.interfaces[source.0 as usize]);
        if hosts[0] == hosts[1] {
            return (!source.is_extended()).then_some(FastPath::Loopback);
        }
        let destination = self.hosts.interfaces.get(destination.0 as usize)?;
        if !(source.is_plain() & destination.is_plain()) {
            std::hint::cold_path();
            return None;
        }
        let pair_rng = self.links.create_pair_rng(source, destination);
        let link_id = self.links.get_link_id(hosts, [source, destination]);
        let link = self.links.get_model(link_id);
        if link.has_impairments {
            std::hint::cold_path();
            return None;
        }
        let jitter_ns = link.get_jitter_ns(|| pair_rng.clone(), source.link_key, timeline.clock.now_ns());
        let direction = self.packet_streams.open_direction(hosts, get_direction_key(source, destination));
        Some(FastPath::Link { link_id, direction, latency_ns: link.draw_latency_ns(pair_rng), jitter_ns })
    }

    #[inline(always)]
    pub(super) fn draw_fast_path_transit(&mut self, path: &FastPath) -> Result<Transit, DropReason> {
        let &FastPath::Link { link_id, direction, latency_ns, jitter_ns } = path else {
            return Ok(Transit::default());
        };
        let mut rng = self.packet_streams.create_packet_rng(direction);
        let transit = self.links.get_model(link_id).draw_transit(latency_ns, &mut rng)?;
        Ok(Transit { delay_ns: transit.delay_ns + jitter_ns, ..transit })
    }

    fn schedule_transit(&mut self, timeline: &mut Timeline, packet: Packet, transit: Transit) {
        if transit.duplicate_offset_ns.is_some() {
            self.schedule_arrival(timeline, packet.clone(), transit.delay_ns);
        }
        self.schedule_arrival(timeline, packet, transit.delay_ns + transit.duplicate_offset_ns.unwrap_or(0));
    }

    /// Every packet takes at least one tick, so that an exchange over loopback lets time advance.
    #[inline(always)]
    pub(super) fn schedule_arrival(&mut self, timeline: &mut Timeline, mut packet: Packet, delay_ns: u64) {
        let scheduled_ns = timeline.clock.now_ns() + delay_ns.max(1);
        packet.set_scheduled_time(scheduled_ns);
        let (source, destination) = (packet.source_host, packet.destination_host);
        let arrival = self.arrivals.create_arrival(packet, source);
        if self.is_remote(destination) {
            return self.exchange.add_arrival(self.hosts.get_interface(destination).shard, arrival);
        }
        self.arrivals.schedule_arrival(timeline, timeline.clock.round_up_to_tick(scheduled_ns), arrival);
    }

    #[inline]
    pub(super) fn receive_packet(&mut self, timeline: &mut Timeline, executor: &mut Executor, packet: Packet) {
        assert!(timeline.clock.now_ns() >= packet.scheduled_ns, "a packet arrived before its scheduled time");
        let is_source_relevant =
            self.path_faults.can_source_affect_arrival() && self.hosts.get_interface(packet.source_host).is_extended();
        if self.hosts.can_be_stale(&packet)
            | !self.hosts.get_interface(packet.destination_host).is_plain()
            | is_source_relevant
        {
            std::hint::cold_path();
            return self.receive_on_slow_path(timeline, executor, packet.scheduled_ns, packet);
        }
        self.dispatch_packet(timeline, executor, packet);
    }

    #[inline(always)]
    pub(super) fn dispatch_packet(&mut self, timeline: &mut Timeline, executor: &mut Executor, packet: Packet) {
        match packet.protocol {
            Protocol::Udp => self.receive_datagram(timeline, executor, packet),
            Protocol::Icmp => self.receive_port_unreachable(timeline, executor, &packet),
            Protocol::Tcp => self.receive_segment(timeline, executor, packet),
        }
    }
}

#[inline]
pub(super) fn record_drop(timeline: &mut Timeline, header: &PacketHeader, reason: DropReason) {
    let (&PacketHeader { source_host, destination_host, .. }, send_index) = (header, header.get_send_index());
    timeline.counters.drop_count += 1;
    timeline.record_event(destination_host, EventKind::Drop { reason, send_index, source_host }, &[]);
}
