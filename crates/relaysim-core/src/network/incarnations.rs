//! What the start and the end of a process do to the network, and which packets are stale.
//!
//! The receiver decides that, so that no sender reads the state of another host's process. A packet is addressed to the
//! incarnation that its destination had at its `send_moment`. If one ended at that moment, the packet counts as earlier.

use super::Network;
use super::host::HostTable;
use super::moment::Moment;
use super::packet::{Packet, PacketHeader, PacketMode};
use crate::executor::{Executor, Incarnation, IncarnationId};
use crate::timeline::Timeline;
use relaysim_model::{EventKind, HostId};
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

const MAX_LISTED_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct IncarnationHistory {
    /// Of each incarnation that has ended, by its number less one.
    lifetimes: Vec<RangeInclusive<Moment>>,
    /// Of the latest incarnation.
    start_moment: Moment,
}

impl IncarnationHistory {
    /// Returns the number of the first incarnation that was alive at `moment` and has ended.
    fn find_ended_incarnation(&self, moment: Moment) -> Option<u32> {
        let index = self.lifetimes.partition_point(|lifetime| *lifetime.end() < moment);
        self.lifetimes.get(index)?.contains(&moment).then_some(index as u32 + 1)
    }
}

struct StaleDelivery {
    time_ns: u64,
    header: PacketHeader,
    addressee_number: u32,
    receiver_number: u32,
}

/// The packets that have reached a later incarnation than the one to which they were sent.
#[derive(Default)]
pub(crate) struct StaleDeliveryLog {
    pub(crate) is_enabled: bool,
    total_count: usize,
    latest: VecDeque<StaleDelivery>,
}

impl HostTable {
    /// False if [`Self::find_dead_addressee`] is certain to return `None`.
    #[inline(always)]
    pub(super) fn can_be_stale(&self, header: &PacketHeader) -> bool {
        (header.send_moment <= self.get_interface(header.destination_host).exit_moment)
            | (header.mode == PacketMode::Reply)
    }

    /// Returns the number of the incarnation to which a packet was sent, if that has ended.
    #[inline]
    pub(super) fn find_dead_addressee(&self, header: &PacketHeader) -> Option<u32> {
        if !self.can_be_stale(header) {
            return None;
        }
        std::hint::cold_path();
        let host = header.destination_host;
        if header.mode == PacketMode::Reply || header.source_host == host {
            return header.origin.find_other_incarnation(self.get_interface(host).get_live_incarnation());
        }
        self.get_host(host).incarnations.find_ended_incarnation(header.send_moment)
    }

    #[inline]
    pub(super) fn is_stale(&self, header: &PacketHeader) -> bool {
        self.find_dead_addressee(header).is_some()
    }
}

impl StaleDeliveryLog {
    #[cold]
    fn record_stale_delivery(
        &mut self,
        hosts: &HostTable,
        timeline: &mut Timeline,
        header: PacketHeader,
        addressee_number: u32,
    ) {
        let event = EventKind::StaleDelivery { send_index: header.get_send_index(), incarnation: addressee_number };
        timeline.record_event(header.destination_host, event, &[]);
        let receiver_number = hosts.get_interface(header.destination_host).get_live_incarnation();
        // During a downtime, only the kernel of the host receives a TCP segment.
        if receiver_number == 0 {
            return;
        }
        let log = self;
        if log.latest.len() == MAX_LISTED_COUNT {
            log.latest.pop_front();
        }
        log.latest.push_back(StaleDelivery {
            time_ns: timeline.clock.now_ns(),
            header,
            addressee_number,
            receiver_number,
        });
        log.total_count += 1;
    }

    /// Returns the lines of a failure report that list the latest stale deliveries.
    pub(crate) fn describe_stale_deliveries(&self, hosts: &HostTable) -> impl Iterator<Item = String> {
        let log = self;
        let omitted_count = log.total_count - log.latest.len();
        let omission = (omitted_count > 0).then(|| {
            format!("{omitted_count} earlier packet(s) crossed a restart; see the stale_delivery events of the trace")
        });
        let describe = |StaleDelivery { time_ns, header, addressee_number, receiver_number }: &StaleDelivery| {
            format!(
                "{:?}: {} incarnation {receiver_number} received a packet sent to incarnation {addressee_number} \
                 ({} from {} to port {}, {} bytes, event {})",
                Duration::from_nanos(*time_ns),
                hosts.get_host(header.destination_host).name,
                header.protocol,
                hosts.get_host(header.source_host).name,
                header.destination_port,
                header.length,
                header.get_send_index(),
            )
        };
        omission.into_iter().chain(log.latest.iter().map(describe))
    }
}

impl Network {
    /// Follows the start of `incarnation`.
    pub(crate) fn attach_process(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        incarnation: IncarnationId,
    ) {
        let &Incarnation { host, number, .. } = executor.get_incarnation(incarnation);
        let interface = self.hosts.get_interface_mut(host);
        (interface.incarnation_count, interface.is_running) = (number, true);
        self.hosts.get_host_mut(host).incarnations.start_moment = self.arrivals.moment;
        self.update_service_membership(timeline, executor, host, true);
    }

    /// Closes the sockets of the process of `host`, which has ended.
    pub(crate) fn detach_process(&mut self, timeline: &mut Timeline, executor: &mut Executor, host: HostId) {
        let (moment, interface) = (self.arrivals.moment, self.hosts.get_interface_mut(host));
        (interface.exit_moment, interface.is_running) = (moment, false);
        let history = &mut self.hosts.get_host_mut(host).incarnations;
        history.lifetimes.push(history.start_moment..=moment);
        self.udp.close_sockets(&mut self.hosts, executor, host);
        self.close_tcp_sockets(timeline, executor, host);
        self.update_service_membership(timeline, executor, host, false);
    }

    /// As `dispatch_packet`, for a packet that can be stale.
    #[inline]
    pub(super) fn dispatch_any_packet(&mut self, timeline: &mut Timeline, executor: &mut Executor, packet: Packet) {
        let stale_packet = self.hosts.find_dead_addressee(&packet).map(|number| (number, *packet));
        let previous_delivery_count = timeline.counters.delivery_count;
        self.dispatch_packet(timeline, executor, packet);
        if let Some((number, header)) = stale_packet
            && timeline.counters.delivery_count != previous_delivery_count
        {
            self.stale_deliveries.record_stale_delivery(&self.hosts, timeline, header, number);
        }
    }
}
