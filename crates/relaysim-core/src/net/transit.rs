//! The path of a packet from the sending host to the receiving host's protocol.

use super::packet::{Packet, PacketHeader};
use crate::event::Event;
use crate::host::IncarnationId;
use crate::world::World;
use relaysim_format::{DropReason, Endpoint, EventKind, HostId, Protocol};

/// The two ends of a packet's path.
#[derive(Clone, Copy)]
pub(super) struct Route {
    pub(super) source: Endpoint,
    pub(super) destination: Endpoint,
    pub(super) source_host: HostId,
    /// `NONE` if no host has the destination address.
    pub(super) destination_host: HostId,
}

struct Transit {
    delay_ns: u64,
    duplicate_delay_ns: Option<u64>,
}

impl World {
    /// The live incarnation of `host`, to which a packet sent now is addressed.
    #[inline]
    pub(super) fn get_addressee(&self, host: HostId) -> IncarnationId {
        self.hosts.get(host.0 as usize).map_or(IncarnationId::NONE, |host| host.incarnation)
    }

    /// Sends a packet of at most 65,535 bytes. It is dropped on arrival if `addressee` has died by then.
    #[inline(always)]
    pub(super) fn send_packet(
        &mut self,
        protocol: Protocol,
        route: Route,
        sender: IncarnationId,
        addressee: IncarnationId,
        payload: &[u8],
    ) {
        let Route { source, destination, source_host, destination_host } = route;
        let (length, payload_hash) = (payload.len() as u16, xxhash_rust::xxh3::xxh3_64(payload));
        let event = EventKind::Send { protocol, length, source, destination, payload_hash };
        let header = PacketHeader {
            send_index: self.record_event(source_host, event, payload),
            scheduled_ns: 0,
            source_address: source.address,
            destination_address: destination.address,
            source_port: source.port,
            destination_port: destination.port,
            source_host,
            destination_host,
            sender,
            addressee,
            length,
            protocol,
        };
        match self.draw_transit(source_host, destination_host) {
            Ok(transit) => {
                self.schedule_arrival(header, transit.delay_ns, payload);
                if let Some(delay_ns) = transit.duplicate_delay_ns {
                    self.schedule_arrival(header, delay_ns, payload);
                }
            }
            Err(reason) => self.record_drop(&header, reason),
        }
    }

    #[inline(always)]
    fn draw_transit(&mut self, source_host: HostId, destination_host: HostId) -> Result<Transit, DropReason> {
        if source_host == destination_host {
            return Ok(Transit { delay_ns: 0, duplicate_delay_ns: None });
        }
        let source = &self.hosts[source_host.0 as usize];
        let destination = self.hosts.get(destination_host.0 as usize).ok_or(DropReason::NoRoute)?;
        if source.faults.is_isolated() {
            return Err(DropReason::Isolated);
        }
        let links = &mut self.network.links;
        let mut rng = links.create_packet_rng(&source.interface, &destination.interface, self.clock.now_ns());
        let (link, latency_ns) = links.get_link(&source.interface, &destination.interface);
        if rng.draw_bool(link.loss_probability) {
            return Err(DropReason::LinkLoss);
        }
        let mut transit = Transit { delay_ns: latency_ns, duplicate_delay_ns: None };
        if link.reorder_probability > 0.0 && rng.draw_bool(link.reorder_probability) {
            transit.delay_ns += rng.draw_between(0, link.max_reorder_delay_ns);
        }
        if link.duplicate_probability > 0.0 && rng.draw_bool(link.duplicate_probability) {
            transit.duplicate_delay_ns = Some(transit.delay_ns + rng.draw_between(0, latency_ns));
        }
        // Faults draw last, so that they do not change what the link does to the packets that they spare.
        for probability in [source.faults.loss_probability, destination.faults.loss_probability] {
            if probability > 0.0 && rng.draw_bool(probability) {
                return Err(DropReason::FaultLoss);
            }
        }
        Ok(transit)
    }

    /// Every packet takes at least one tick, so that an exchange over loopback lets time advance.
    #[inline(always)]
    fn schedule_arrival(&mut self, header: PacketHeader, delay_ns: u64, payload: &[u8]) {
        let scheduled_ns = self.clock.now_ns() + delay_ns.max(1);
        let packet = Packet::new(PacketHeader { scheduled_ns, ..header }, payload);
        self.events.schedule(self.clock.round_up_to_tick(scheduled_ns), Event::Arrival(packet));
    }

    #[inline]
    pub(crate) fn receive_packet(&mut self, packet: Packet) {
        assert!(self.clock.now_ns() >= packet.scheduled_ns, "a packet arrived before its scheduled time");
        let host = self.host(packet.destination_host);
        if packet.addressee != host.incarnation && packet.addressee != IncarnationId::NONE {
            return self.record_drop(&packet, DropReason::StaleIncarnation);
        }
        if host.faults.is_isolated() && packet.source_host != packet.destination_host {
            return self.record_drop(&packet, DropReason::Isolated);
        }
        match packet.protocol {
            Protocol::Udp => self.receive_datagram(packet),
            Protocol::Icmp => self.receive_port_unreachable(&packet),
            Protocol::Tcp => self.record_drop(&packet, DropReason::PortClosed),
        }
    }

    /// Records that a socket accepted the packet, which becomes the cause of the wakes that follow.
    #[inline(always)]
    pub(super) fn record_delivery(&mut self, header: &PacketHeader) {
        let &PacketHeader { send_index, source_host, destination_host, scheduled_ns, .. } = header;
        let incarnation = self.host(destination_host).incarnation_count;
        self.counters.delivery_count += 1;
        let event = EventKind::Delivery { incarnation, send_index, source_host, scheduled_ns };
        self.executor.cause_index = self.record_event(destination_host, event, &[]);
    }

    #[inline]
    pub(super) fn record_drop(&mut self, header: &PacketHeader, reason: DropReason) {
        let &PacketHeader { send_index, source_host, destination_host, .. } = header;
        self.counters.drop_count += 1;
        self.record_event(destination_host, EventKind::Drop { reason, send_index, source_host }, &[]);
    }
}
