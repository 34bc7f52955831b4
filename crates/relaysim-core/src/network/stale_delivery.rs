//! Delivery of in-flight packets to a later incarnation than the one to which they were sent.

use super::Network;
use super::packet::{Packet, PacketHeader};
use crate::executor::{Executor, IncarnationId};
use crate::timeline::Timeline;
use relaysim_model::EventKind;
use std::collections::VecDeque;
use std::time::Duration;

const MAX_LISTED_COUNT: usize = 16;

struct StaleDelivery {
    time_ns: u64,
    header: PacketHeader,
    /// The incarnation number of the receiver.
    receiver_number: u32,
}

#[derive(Default)]
pub(crate) struct StaleDeliveryLog {
    pub(crate) is_enabled: bool,
    total_count: usize,
    latest: VecDeque<StaleDelivery>,
}

impl Network {
    pub(super) fn dispatch_stale_packet(&mut self, timeline: &mut Timeline, executor: &mut Executor, packet: Packet) {
        let (header, previous_delivery_count) = (*packet, timeline.counters.delivery_count);
        self.dispatch_packet(timeline, executor, packet);
        if timeline.counters.delivery_count == previous_delivery_count {
            return;
        }
        let (host, incarnation) =
            (header.destination_host, executor.get_incarnation(header.destination_incarnation).number);
        timeline.record_event(host, EventKind::StaleDelivery { send_index: header.send_index, incarnation }, &[]);
        // During a downtime, only the kernel of the host receives a TCP segment.
        if self.get_interface(host).incarnation == IncarnationId::NONE {
            return;
        }
        let delivery = StaleDelivery {
            time_ns: timeline.clock.now_ns(),
            header,
            receiver_number: self.get_interface(host).incarnation_count,
        };
        let log = &mut self.stale_deliveries;
        if log.latest.len() == MAX_LISTED_COUNT {
            log.latest.pop_front();
        }
        log.latest.push_back(delivery);
        log.total_count += 1;
    }

    /// Returns the lines of a failure report that list the latest stale deliveries.
    pub(crate) fn describe_stale_deliveries(&self, executor: &Executor) -> impl Iterator<Item = String> {
        let log = &self.stale_deliveries;
        let omitted_count = log.total_count - log.latest.len();
        let omission = (omitted_count > 0).then(|| {
            format!("{omitted_count} earlier packet(s) crossed a restart; see the stale_delivery events of the trace")
        });
        omission.into_iter().chain(log.latest.iter().map(|StaleDelivery { time_ns, header, receiver_number }| {
            format!(
                "{:?}: {} incarnation {receiver_number} received a packet sent to incarnation {} \
                 ({} from {} to port {}, {} bytes, event {})",
                Duration::from_nanos(*time_ns),
                self.get_interface(header.destination_host).name,
                executor.get_incarnation(header.destination_incarnation).number,
                header.protocol,
                self.get_interface(header.source_host).name,
                header.destination_port,
                header.length,
                header.send_index,
            )
        }))
    }
}
