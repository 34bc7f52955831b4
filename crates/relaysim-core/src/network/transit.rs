//! The path of a packet from the sending host to the receiving host's protocol.

use super::Network;
use super::link::Transit;
use super::link_table::get_direction_key;
use super::packet::{Packet, PacketHeader, PacketMode, PayloadStorage};
use super::route::Route;
use crate::executor::{Executor, IncarnationId};
use crate::timeline::Timeline;
use crate::trace::hash_payload;
use relaysim_model::{DropReason, EventKind, HostId, Protocol};
use relaysim_prefetch::FlowKey;

/// What the packets from one plain host to another have in common at one instant.
pub(super) enum FastPath {
    Loopback,
    Link { link_index: u32, direction_key: u64, latency_ns: u64, jitter_ns: u64 },
}

impl Network {
    /// The live incarnation of `host`, to which a packet sent now is addressed.
    #[inline]
    pub(super) fn get_live_incarnation(&self, host: HostId) -> IncarnationId {
        self.interfaces.get(host.0 as usize).map_or(IncarnationId::NONE, |interface| interface.incarnation)
    }

    /// Sends at most 65,535 bytes from the first of `incarnations` to the second, unless that dies before they arrive.
    #[inline(always)]
    pub(super) fn send_packet(
        &mut self,
        timeline: &mut Timeline,
        protocol: Protocol,
        route: Route,
        incarnations: [IncarnationId; 2],
        payload: &[u8],
    ) {
        let header =
            self.record_hashed_send(timeline, protocol, route, incarnations, [payload, &[]], hash_payload(payload));
        self.transmit_packet(timeline, header, payload);
    }

    #[inline(always)]
    pub(super) fn record_hashed_send(
        &mut self,
        timeline: &mut Timeline,
        protocol: Protocol,
        route: Route,
        [sender, destination_incarnation]: [IncarnationId; 2],
        payload_parts: [&[u8]; 2],
        payload_hash: u64,
    ) -> PacketHeader {
        let Route { source, destination, source_host, destination_host } = route;
        self.packet_observer.record_path(source_host, destination_host);
        let length = (payload_parts[0].len() + payload_parts[1].len()) as u16;
        let event = EventKind::Send { protocol, length, source, destination, payload_hash };
        PacketHeader {
            send_index: timeline.record_event_with_parts(source_host, event, payload_parts),
            scheduled_ns: 0,
            source_address: source.address,
            destination_address: destination.address,
            source_port: source.port,
            destination_port: destination.port,
            source_host,
            destination_host,
            sender,
            destination_incarnation,
            flow: FlowKey::default(),
            length,
            protocol,
            mode: PacketMode::Unicast,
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
            |path| self.draw_fast_path_transit(timeline, path),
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

    /// Whether all packets that `source` sends to `destination` at this instant share one fate.
    pub(super) fn is_path_lossless_and_ordered(&mut self, source: HostId, destination: HostId) -> bool {
        let Some(destination_interface) = self.interfaces.get(destination.0 as usize) else { return false };
        let interfaces = [&self.interfaces[source.0 as usize], destination_interface];
        source == destination
            || (interfaces.iter().all(|interface| !interface.has_extensions)
                || [source, destination].iter().all(|&host| self.get_extensions(host).is_transparent()))
                && self.links.get_link(interfaces[0], interfaces[1]).0.is_lossless_and_ordered()
    }

    /// Returns `None` unless both hosts and their link are plain.
    #[inline(always)]
    pub(super) fn find_fast_path(
        &mut self,
        timeline: &Timeline,
        source: HostId,
        destination: HostId,
    ) -> Option<FastPath> {
        let (is_loopback, source) = (source == destination, &self.interfaces[source.0 as usize]);
        if is_loopback {
            return (!source.has_extensions).then_some(FastPath::Loopback);
        }
        let destination = self.interfaces.get(destination.0 as usize)?;
        let pair_rng = self.links.create_pair_rng(source, destination);
        let link_index = self.links.get_link_index(source, destination);
        let link = self.links.get_model(link_index);
        if source.has_extensions | destination.has_extensions | link.has_impairments {
            std::hint::cold_path();
            return None;
        }
        let jitter_ns = link.get_jitter_ns(|| pair_rng.clone(), source.link_key, timeline.clock.now_ns());
        let direction_key = get_direction_key(source, destination);
        Some(FastPath::Link { link_index, direction_key, latency_ns: link.draw_latency_ns(pair_rng), jitter_ns })
    }

    #[inline(always)]
    pub(super) fn draw_fast_path_transit(
        &mut self,
        timeline: &Timeline,
        path: &FastPath,
    ) -> Result<Transit, DropReason> {
        let &FastPath::Link { link_index, direction_key, latency_ns, jitter_ns } = path else {
            return Ok(Transit::default());
        };
        let mut rng = self.packet_streams.create_packet_rng(direction_key, timeline.clock.now_ns());
        let transit = self.links.get_model(link_index).draw_transit(latency_ns, &mut rng)?;
        Ok(Transit { delay_ns: transit.delay_ns + jitter_ns, ..transit })
    }

    pub(super) fn schedule_transit(&mut self, timeline: &mut Timeline, packet: Packet, transit: Transit) {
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
        let tick = timeline.clock.round_up_to_tick(scheduled_ns);
        self.arrivals.schedule_packet(timeline, tick, packet);
    }

    #[inline]
    pub(super) fn receive_packet(&mut self, timeline: &mut Timeline, executor: &mut Executor, packet: Packet) {
        assert!(timeline.clock.now_ns() >= packet.scheduled_ns, "a packet arrived before its scheduled time");
        let has_extensions = |host| self.get_interface(host).has_extensions;
        let may_have_path_fault = self.path_faults.is_any_active() && has_extensions(packet.source_host);
        if self.is_stale(&packet) | has_extensions(packet.destination_host) | may_have_path_fault {
            std::hint::cold_path();
            return self.receive_on_slow_path(timeline, executor, packet.scheduled_ns, packet);
        }
        self.dispatch_packet(timeline, executor, packet);
    }

    /// Whether the incarnation to which the packet was sent has died.
    #[inline(always)]
    pub(super) fn is_stale(&self, header: &PacketHeader) -> bool {
        header.destination_incarnation != self.get_interface(header.destination_host).incarnation
            && header.destination_incarnation != IncarnationId::NONE
    }

    #[inline(always)]
    pub(super) fn dispatch_packet(&mut self, timeline: &mut Timeline, executor: &mut Executor, packet: Packet) {
        match packet.protocol {
            Protocol::Udp => self.receive_datagram(timeline, executor, packet),
            Protocol::Icmp => self.receive_port_unreachable(timeline, executor, &packet),
            Protocol::Tcp => self.receive_segment(timeline, executor, packet),
        }
    }

    /// Records that a socket accepted the packet, which becomes the cause of the wakes that follow.
    #[inline(always)]
    pub(super) fn record_delivery(&mut self, timeline: &mut Timeline, executor: &mut Executor, header: &PacketHeader) {
        let &PacketHeader { send_index, source_host, destination_host, scheduled_ns, .. } = header;
        let incarnation = self.get_interface(destination_host).incarnation_count;
        timeline.counters.delivery_count += 1;
        let event = EventKind::Delivery { incarnation, send_index, source_host, scheduled_ns };
        executor.cause_index = timeline.record_event(destination_host, event, &[]);
    }
}

#[inline]
pub(super) fn record_drop(timeline: &mut Timeline, header: &PacketHeader, reason: DropReason) {
    let &PacketHeader { send_index, source_host, destination_host, .. } = header;
    timeline.counters.drop_count += 1;
    timeline.record_event(destination_host, EventKind::Drop { reason, send_index, source_host }, &[]);
}
