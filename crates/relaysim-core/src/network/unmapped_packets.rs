//! Packets for a gateway's port whose mapping, and so whose host and link, is decided while they are in flight.
//!
//! Such a packet meets no link until its host is known. It keeps its departure time, from which the latency counts.

use super::packet::{Packet, PacketHeader};
use super::transit::record_drop;
use super::{Network, NetworkEvent};
use crate::timeline::Timeline;
use relaysim_model::DropReason;

impl Network {
    /// Sends a packet to the host that has its mapping, or waits for the next time at which it could reach a host.
    /// After the last of those, it crosses the link of that host, whose other delays can still let it meet a mapping.
    #[cold]
    pub(super) fn await_mapping(&mut self, timeline: &mut Timeline, packet: Packet) {
        let (mut header, now_ns) = (*packet, timeline.clock.now_ns());
        let gateway = self.nat.find_gateway(header.destination_address).expect("the packet is addressed to a gateway");
        let (mapped_host, hosts) =
            (gateway.find_mapped_host(&header, now_ns), Vec::from_iter(self.list_hosts_with_port(gateway, &header)));
        let mut get_arrival_ns =
            |destination_host| packet.scheduled_ns + self.get_latency_ns(&PacketHeader { destination_host, ..*packet });
        let (next_arrival_ns, host) = match mapped_host {
            Some(host) if timeline.clock.round_up_to_tick(get_arrival_ns(host)) < timeline.clock.get_current_tick() => {
                return record_drop(timeline, &header, DropReason::NoNatMapping);
            }
            Some(host) => (None, host),
            None => (hosts.into_iter().map(|host| (Some(get_arrival_ns(host)), host)))
                .filter(|&(arrival_ns, _)| arrival_ns > Some(now_ns))
                .min()
                .unwrap_or((None, header.destination_host)),
        };
        self.redirect_packet(&mut header, host);
        let packet = packet.with_header(header);
        match next_arrival_ns {
            Some(time_ns) => _ = self.schedule_network_event(timeline, time_ns, NetworkEvent::UnmappedArrival(packet)),
            None => self.transmit_to_host(timeline, packet),
        }
    }
}
