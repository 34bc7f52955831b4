//! The bandwidth queues of hosts and links. The later stages of a packet run only when it leaves a queue, so they see
//! the faults, links and gateways of that time (journal/bug-queued-packets.md).
//!
//! Invariant: a queue that has a packet has an event at or before the tick of its next departure.

use super::bandwidth::{Bandwidth, BandwidthQueue};
use super::packet::Packet;
use super::transit::record_drop;
use super::udp::SocketId;
use super::{Network, NetworkEvent};
use crate::executor::Executor;
use crate::timeline::{EntryHandle, Timeline};
use relaysim_model::{DropReason, HostId};
use rustc_hash::FxHashMap;

const MIN_SPARE_CAPACITY: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum QueueKey {
    Ingress(HostId),
    /// The source, the destination and, for a `link` fault that selects traffic, the fault's index.
    Link(HostId, HostId, Option<u32>),
    Egress(HostId),
}

pub(super) struct QueuedPacket {
    pub(super) packet: Packet,
    /// In an egress queue, the socket whose send buffer it occupies.
    pub(super) socket: Option<SocketId>,
    /// In a link's queue, the delay that a filter has added.
    pub(super) added_delay_ns: u64,
}

impl From<Packet> for QueuedPacket {
    fn from(packet: Packet) -> Self {
        Self { packet, socket: None, added_delay_ns: 0 }
    }
}

struct Queue {
    packets: BandwidthQueue<QueuedPacket>,
    /// The tick of the latest `NetworkEvent::Departure` that was scheduled.
    event_tick: u64,
    event: (usize, EntryHandle),
    /// The `send_index` of the latest broadcast or multicast datagram, and whether it was accepted.
    latest_group_send: Option<(u64, bool)>,
}

/// The queues that have been busy recently. An idle queue acts as a new one, so the table stays small.
#[derive(Default)]
pub(super) struct QueueTable {
    queues: FxHashMap<QueueKey, Queue>,
    /// The arrivals of this tick that have yet to enter an ingress queue.
    pub(super) ingress_packets: Vec<Packet>,
    /// The hosts whose `link` fault has started or ended since [`Network::update_outdated_queues`].
    pub(super) outdated_links: Vec<HostId>,
    /// The same for a `bandwidth` fault.
    pub(super) outdated_hosts: Vec<HostId>,
}

impl QueueTable {
    fn get_or_insert_queue(&mut self, timeline: &Timeline, key: QueueKey, limit: Bandwidth) -> &mut Queue {
        // The table grows only if at least half of its queues are busy, so removal takes amortized constant time.
        if self.queues.len() == self.queues.capacity() {
            let previous_tick_ns = timeline.clock.now_ns().saturating_sub(timeline.clock.resolution_ns);
            self.queues.retain(|_, queue| !queue.packets.is_idle(previous_tick_ns));
            self.queues.reserve(self.queues.len().max(MIN_SPARE_CAPACITY));
        }
        let create_queue = || Queue {
            packets: BandwidthQueue::new(limit),
            event_tick: 0,
            event: Default::default(),
            latest_group_send: None,
        };
        self.queues.entry(key).or_insert_with(create_queue)
    }
}

impl Network {
    /// Adds `packet` to a queue at its `scheduled_ns`, or drops it. Returns whether it was added, in which case the caller
    /// must call [`Self::schedule_departure`], or [`Self::pop_departure`] until that returns `None`.
    pub(super) fn enqueue_packet(
        &mut self,
        timeline: &mut Timeline,
        (key, limit): (QueueKey, Bandwidth),
        mut entry: QueuedPacket,
        mut size: u32,
    ) -> bool {
        let packet = &mut entry.packet;
        let (queue, time_ns) = (self.queues.get_or_insert_queue(timeline, key, limit), packet.scheduled_ns);
        let mut is_accepted = queue.packets.has_capacity(size, time_ns);
        // A host transmits a broadcast once for all of its copies.
        if packet.is_group() && matches!(key, QueueKey::Egress(_)) {
            match queue.latest_group_send {
                Some((send_index, was_accepted)) if send_index == packet.send_index => {
                    (size, is_accepted) = (0, was_accepted)
                }
                _ => queue.latest_group_send = Some((packet.send_index, is_accepted)),
            }
        }
        if !is_accepted {
            let is_link = matches!(key, QueueKey::Link(..));
            record_drop(timeline, packet, if is_link { DropReason::QueueFull } else { DropReason::HostQueueFull });
            return false;
        }
        if packet.is_ecn_capable() && self.marks_congestion && queue.packets.is_congested(time_ns) {
            packet.mark_congestion();
        }
        queue.packets.push_packet(entry, size, time_ns);
        true
    }

    /// Removes a packet that has left a queue, and sets its `scheduled_ns` to that time. If there is none, it schedules
    /// the queue's next event.
    pub(super) fn pop_departure(&mut self, timeline: &mut Timeline, key: QueueKey) -> Option<QueuedPacket> {
        let queue = self.queues.queues.get_mut(&key)?;
        if let Some((departure_ns, mut entry)) = queue.packets.pop_packet(timeline.clock.now_ns()) {
            entry.packet.set_scheduled_time(departure_ns);
            return Some(entry);
        }
        if queue.packets.get_next_departure_ns().is_some() {
            self.schedule_departure(timeline, key);
        }
        None
    }

    /// Restores the module's invariant. A packet that is already due has an event later in this tick.
    pub(super) fn schedule_departure(&mut self, timeline: &mut Timeline, key: QueueKey) {
        let queue = self.queues.queues.get_mut(&key).expect("the queue exists");
        let departure_ns = queue.packets.get_next_departure_ns().expect("the queue has a packet");
        let tick = timeline.clock.round_up_to_tick(departure_ns);
        let early_ticks = timeline.clock.get_current_tick() + 1..=tick;
        if !early_ticks.is_empty() && !early_ticks.contains(&queue.event_tick) {
            queue.event_tick = tick;
            let event = self.schedule_network_event(timeline, departure_ns, NetworkEvent::Departure(key));
            self.queues.queues.get_mut(&key).expect("the queue exists").event = event;
        }
    }

    /// Passes the packets that have left a queue to their next stage.
    pub(super) fn forward_departures(&mut self, timeline: &mut Timeline, executor: &mut Executor, key: QueueKey) {
        while let Some(QueuedPacket { packet, socket, added_delay_ns }) = self.pop_departure(timeline, key) {
            socket.inspect(|&socket| self.release_send_buffer(executor, socket, &packet));
            match key {
                QueueKey::Egress(_) => self.transmit_from_interface(timeline, packet),
                QueueKey::Link(..) => self.propagate_packet(timeline, packet, added_delay_ns),
                QueueKey::Ingress(_) => self.receive_from_ingress_queue(timeline, executor, packet),
            }
        }
    }

    /// Moves `ingress_packets` to their queues. They were collected in the order of sending, which is not that of arrival.
    #[inline(never)]
    pub(super) fn enqueue_ingress_packets(&mut self, timeline: &mut Timeline, executor: &mut Executor) {
        let mut packets = std::mem::take(&mut self.queues.ingress_packets);
        packets.sort_by_key(|packet| packet.scheduled_ns);
        for packet in packets.drain(..) {
            let (host, size) = (packet.destination_host, packet.get_wire_size(&self.addresses));
            let (key, limit) = (QueueKey::Ingress(host), self.find_host_bandwidth(host).expect("the host has a limit"));
            if self.enqueue_packet(timeline, (key, limit), packet.into(), size) {
                self.forward_departures(timeline, executor, key);
            }
        }
        self.queues.ingress_packets = packets;
    }

    #[inline]
    pub(crate) fn has_outdated_queues(&self) -> bool {
        !(self.queues.outdated_links.is_empty() && self.queues.outdated_hosts.is_empty())
    }

    /// Applies the changes of `link` and `bandwidth` faults to their queues. A successor that starts in the same tick must
    /// be active by now, because a queue without a limit is emptied at once.
    #[cold]
    pub(crate) fn update_outdated_queues(&mut self, timeline: &mut Timeline, executor: &mut Executor) {
        // Links come first, so that the backlog of a host does not overtake theirs.
        for host in std::mem::take(&mut self.queues.outdated_links) {
            self.update_link_queues(timeline, executor, host);
        }
        for host in std::mem::take(&mut self.queues.outdated_hosts) {
            self.update_host_queues(timeline, executor, host);
        }
    }

    /// Applies the start or the end of a `bandwidth` fault to the queues of `host`.
    fn update_host_queues(&mut self, timeline: &mut Timeline, executor: &mut Executor, host: HostId) {
        for key in [QueueKey::Egress(host), QueueKey::Ingress(host)] {
            self.set_queue_limit(timeline, key, self.find_host_bandwidth(host));
            self.forward_departures(timeline, executor, key);
        }
    }

    /// Applies the start or the end of a `link` fault to the queues of the links of `host`.
    fn update_link_queues(&mut self, timeline: &mut Timeline, executor: &mut Executor, host: HostId) {
        let is_affected = |key: &QueueKey| matches!(*key, QueueKey::Link(source, destination, _) if [source, destination].contains(&host));
        let mut keys = Vec::from_iter(self.queues.queues.keys().copied().filter(is_affected));
        keys.sort_unstable();
        for key in keys {
            let QueueKey::Link(source, destination, fault_index) = key else { continue };
            match fault_index {
                None => {
                    let limit = self.find_link_bandwidth(source, destination);
                    self.set_queue_limit(timeline, key, limit);
                    self.forward_departures(timeline, executor, key);
                }
                Some(index) if [source, destination].iter().any(|&host| self.has_fault(host, index)) => {}
                // The packets of a fault that has ended join the other traffic of their link.
                Some(_) => {
                    self.set_queue_limit(timeline, key, None);
                    while let Some(QueuedPacket { packet, added_delay_ns, .. }) = self.pop_departure(timeline, key) {
                        self.transmit_over_link(timeline, packet, added_delay_ns);
                    }
                }
            }
        }
    }

    fn set_queue_limit(&mut self, timeline: &mut Timeline, key: QueueKey, limit: Option<Bandwidth>) {
        if let Some(queue) = self.queues.queues.get_mut(&key) {
            queue.packets.set_limit(limit, timeline.clock.now_ns());
            // An outdated event would postpone the detection of a deadlock.
            if std::mem::take(&mut queue.event_tick) > timeline.clock.get_current_tick() {
                self.pending_events.remove(queue.event.0);
                timeline.events.cancel(queue.event.1);
            }
        }
    }

    /// Drops the packets in the queues of `host`, whose interface has gone down.
    pub(crate) fn discard_host_queues(&mut self, timeline: &mut Timeline, executor: &mut Executor, host: HostId) {
        for key in [QueueKey::Egress(host), QueueKey::Ingress(host)] {
            self.set_queue_limit(timeline, key, None);
            while let Some(QueuedPacket { packet, socket, .. }) = self.pop_departure(timeline, key) {
                socket.inspect(|&socket| self.release_send_buffer(executor, socket, &packet));
                record_drop(timeline, &packet, DropReason::HostDown);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removing_idle_queues_changes_no_departure() {
        let (mut table, mut rng) = (QueueTable::default(), crate::Rng::from_name(0, "packets"));
        let (mut timeline, limit, mut time_ns) =
            (Timeline::new(Default::default()), Bandwidth::new(7_999_999, 3000), 0);
        let mut model = Vec::from_iter(std::iter::repeat_with(|| BandwidthQueue::new(limit)).take(1024));
        for _ in 0..100_000 {
            time_ns += rng.draw_below(3) * 100_000;
            if timeline.clock.now_ns() < time_ns {
                timeline.clock.advance_to_tick(timeline.clock.round_up_to_tick(time_ns));
            }
            let index = rng.draw_below(1024) >> rng.draw_below(10);
            let queue = table.get_or_insert_queue(&timeline, QueueKey::Ingress(HostId(index as u32)), limit);
            let [actual, expected] = [&mut queue.packets, &mut model[index as usize]].map(|queue| {
                let is_congested = queue.is_congested(time_ns);
                if queue.has_capacity(1000, time_ns) {
                    queue.push_packet(Packet::create_datagram(&[]).0.into(), 1000, time_ns);
                }
                (queue.pop_packet(u64::MAX).map(|(departure_ns, _)| departure_ns), is_congested)
            });
            assert_eq!(actual, expected);
        }
        assert!(table.queues.capacity() < 256);
    }
}
