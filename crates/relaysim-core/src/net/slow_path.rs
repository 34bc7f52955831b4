//! The stages that a packet passes if a fault, NAT gateway, filter or impaired link may affect it.
//!
//! Sending: blocking faults, NAT, partitions, filters, the link, loss and delay faults.
//! Arrival: the addressee, blocking faults, partitions, holds, NAT.

use super::faults::ActiveFault;
use super::nat::GatewayId;
use super::packet::{Packet, PacketHeader};
use crate::world::World;
use relaysim_model::{DropReason, HostId};
use std::borrow::Cow;

/// The state of an interface that a plain host lacks.
#[derive(Default)]
pub(super) struct InterfaceExtensions {
    /// In the order in which they started.
    pub(super) faults: Vec<ActiveFault>,
    /// The number of power losses and suspensions in effect.
    pub(super) down_count: u32,
    pub(super) gateway: Option<GatewayId>,
    /// The filters whose source pattern matches the host.
    pub(super) filter_indices: Vec<usize>,
}

impl World {
    #[inline]
    pub(super) fn get_extensions(&self, host: HostId) -> Option<&InterfaceExtensions> {
        self.hosts.get(host.0 as usize)?.interface.extensions.as_deref()
    }

    /// Changes the extensions of `host`. If none remains, the host is plain again.
    pub(super) fn update_extensions<T>(
        &mut self,
        host: HostId,
        update: impl FnOnce(&mut InterfaceExtensions) -> T,
    ) -> T {
        let extensions = &mut self.host_mut(host).interface.extensions;
        let output = update(extensions.get_or_insert_default());
        extensions.take_if(|extensions| {
            let InterfaceExtensions { faults, down_count, gateway, filter_indices } = &**extensions;
            faults.is_empty() && *down_count == 0 && gateway.is_none() && filter_indices.is_empty()
        });
        output
    }

    #[cold]
    pub(super) fn transmit_on_slow_path(&mut self, packet: Packet) {
        let mut header = *packet;
        match self.admit_outbound(&mut header) {
            Ok(()) if self.has_matching_filter(&header) => {
                self.network.filters.enqueue_packet(packet.with_header(header))
            }
            Ok(()) => self.transmit_over_link(packet.with_header(header), 0),
            Err(reason) => self.record_drop(&header, reason),
        }
    }

    fn admit_outbound(&mut self, header: &mut PacketHeader) -> Result<(), DropReason> {
        self.check_interface(header.source_host)?;
        self.translate_on_send(header)?;
        self.check_partitions(header)
    }

    pub(super) fn transmit_over_link(&mut self, packet: Packet, added_delay_ns: u64) {
        let header = *packet;
        if let Err(reason) = self.try_transmit_over_link(packet, added_delay_ns) {
            self.record_drop(&header, reason);
        }
    }

    fn try_transmit_over_link(&mut self, mut packet: Packet, added_delay_ns: u64) -> Result<(), DropReason> {
        let header = *packet;
        let [source, destination] =
            [header.source_host, header.destination_host].map(|host| &self.hosts[host.0 as usize].interface);
        let mut rng = self.network.packet_streams.create_packet_rng(source, destination, self.clock.now_ns());
        let (&link, latency_ns) = self.network.links.get_link(source, destination);
        // Impairments have their own stream, and faults draw last, so that neither changes the link's other draws.
        let mut impairment_rng = rng.derive_stream(1);
        let mut payload = Cow::Borrowed(packet.payload());
        let impairment_delay_ns = self.apply_impairments(&link, &header, &mut payload, &mut impairment_rng)?;
        let mut transit = link.draw_transit(latency_ns, &mut rng)?;
        transit.delay_ns += added_delay_ns + impairment_delay_ns + self.draw_fault_delay(&header, &mut rng)?;
        if let Cow::Owned(corrupted_payload) = payload {
            packet = Packet::new(header, &corrupted_payload);
        }
        self.schedule_transit(packet, transit);
        Ok(())
    }

    #[cold]
    pub(super) fn receive_on_slow_path(&mut self, packet: Packet) {
        let header = *packet;
        match self.admit_inbound(packet) {
            Ok(Some(packet)) if self.is_stale(&header) => self.dispatch_stale_packet(packet),
            Ok(Some(packet)) => self.dispatch_packet(packet),
            Ok(None) => {}
            Err(reason) => self.record_drop(&header, reason),
        }
    }

    /// Returns `None` if a fault holds the packet.
    fn admit_inbound(&mut self, packet: Packet) -> Result<Option<Packet>, DropReason> {
        let is_loopback = packet.source_host == packet.destination_host && !self.is_addressed_to_gateway(&packet);
        // Linux delivers over loopback inside the sending call, so no such packet is in flight across a restart.
        if self.is_stale(&packet) && (is_loopback || !self.network.stale_deliveries.is_enabled) {
            return Err(DropReason::StaleIncarnation);
        }
        if is_loopback {
            return Ok(Some(packet));
        }
        self.check_interface(packet.destination_host)?;
        self.check_partitions(&packet)?;
        self.hold_packet(packet)?.map(|packet| self.translate_on_arrival(packet)).transpose()
    }
}
