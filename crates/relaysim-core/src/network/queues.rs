//! The bandwidth queues of hosts and links. The later stages of a packet run only when it leaves a queue, so they see
//! the faults, links and gateways of that time (journal/bug-queued-packets.md).
//!
//! Invariant: a queue that has a packet has an event at or before the tick of its next departure.

use super::Network;
use super::bandwidth::{Bandwidth, BandwidthQueue};
use super::host::HostTable;
use super::packet::Packet;
use super::sweep::sweep_if_full;
use super::transit::record_drop;
use super::udp::SocketId;
use crate::executor::Executor;
use crate::timeline::{EntryHandle, Event, Timeline};
use relaysim_model::{DropReason, HostId};
use rustc_hash::FxHashMap;

/// Marks the argument of an `Event::Network` that is a [`QueueId`].
pub(super) const DEPARTURE_EVENT_BIT: u32 = 1 << 31;
/// A smaller table of link queues would be swept too often.
const MIN_LINK_QUEUE_CAPACITY: usize = 32;

#[derive(Clone, Copy)]
pub(super) struct QueueId(pub(super) u32);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct LinkQueueKey {
    pub(super) source: HostId,
    pub(super) destination: HostId,
    /// The index of a `link` fault that selects traffic.
    pub(super) fault_index: Option<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum QueueKind {
    Egress,
    Ingress,
    Link,
}

/// The egress and the ingress queue of a host, once it has had a bandwidth limit.
#[derive(Clone, Copy, Default)]
pub(super) struct HostQueues([Option<QueueId>; 2]);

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
    kind: QueueKind,
    /// The link that has used the queue last.
    link: Option<LinkQueueKey>,
    /// Set until the event is handled or cancelled.
    event: Option<EntryHandle>,
    /// The send index of the latest broadcast or multicast datagram, and whether it was accepted.
    latest_group_send: Option<(u64, bool)>,
}

fn add_queue(queues: &mut Vec<Queue>, kind: QueueKind, limit: Bandwidth) -> QueueId {
    queues.push(Queue { packets: BandwidthQueue::new(limit), kind, link: None, event: None, latest_group_send: None });
    QueueId(queues.len() as u32 - 1)
}

#[derive(Default)]
pub(super) struct QueueTable {
    queues: Vec<Queue>,
    /// The queues that no link uses. They keep their capacity, because most links are busy for only one packet.
    free_link_queues: Vec<QueueId>,
    /// The links that have been busy recently. An idle queue acts as a new one, so the table stays in the cache.
    link_queues: FxHashMap<LinkQueueKey, QueueId>,
    /// The arrivals of this tick that have yet to enter an ingress queue.
    pub(super) ingress_packets: Vec<Packet>,
    /// The hosts whose `link` fault has started or ended since [`Network::update_outdated_queues`].
    pub(super) outdated_links: Vec<HostId>,
    /// The same for a `bandwidth` fault.
    pub(super) outdated_hosts: Vec<HostId>,
}

impl QueueTable {
    #[inline(always)]
    fn get_queue(&mut self, id: QueueId) -> &mut Queue {
        &mut self.queues[id.0 as usize]
    }

    /// A new queue gets `limit`.
    #[inline]
    pub(super) fn get_link_queue(&mut self, timeline: &Timeline, key: LinkQueueKey, limit: Bandwidth) -> QueueId {
        let previous_tick_ns = timeline.clock.now_ns().saturating_sub(timeline.clock.resolution_ns);
        self.link_queues.reserve(MIN_LINK_QUEUE_CAPACITY * usize::from(self.link_queues.capacity() == 0));
        sweep_if_full(&mut self.link_queues, |_, id| {
            let queue = &self.queues[id.0 as usize];
            let is_idle = queue.event.is_none() && queue.packets.is_idle(previous_tick_ns);
            self.free_link_queues.extend(is_idle.then_some(*id));
            !is_idle
        });
        *self.link_queues.entry(key).or_insert_with(|| {
            let id = self.free_link_queues.pop().unwrap_or_else(|| add_queue(&mut self.queues, QueueKind::Link, limit));
            let queue = &mut self.queues[id.0 as usize];
            queue.packets.reset(limit);
            queue.link = Some(key);
            id
        })
    }

    /// Removes a packet that has left a queue, and sets its `scheduled_ns` to that time. If there is none, it schedules
    /// the queue's next event.
    #[inline]
    pub(super) fn pop_departure(&mut self, timeline: &mut Timeline, id: QueueId) -> Option<QueuedPacket> {
        let Some((departure_ns, mut entry)) = self.get_queue(id).packets.pop_packet(timeline.clock.now_ns()) else {
            self.schedule_departure(timeline, id);
            return None;
        };
        entry.packet.set_scheduled_time(departure_ns);
        Some(entry)
    }

    /// Restores the module's invariant. A packet that is already due has an event later in this tick.
    #[inline]
    pub(super) fn schedule_departure(&mut self, timeline: &mut Timeline, id: QueueId) {
        let queue = self.get_queue(id);
        if queue.event.is_none()
            && let Some(departure_ns) = queue.packets.get_next_departure_ns()
            && departure_ns > timeline.clock.now_ns()
        {
            let tick = timeline.clock.round_up_to_tick(departure_ns);
            queue.event = Some(timeline.events.schedule(tick, Event::Network(id.0 | DEPARTURE_EVENT_BIT)));
        }
    }

    /// The events of the current tick must have been handled.
    fn set_limit(&mut self, timeline: &mut Timeline, id: QueueId, limit: Option<Bandwidth>) {
        let queue = self.get_queue(id);
        queue.packets.set_limit(limit, timeline.clock.now_ns());
        // An outdated event would postpone the detection of a deadlock.
        queue.event.take().inspect(|&event| timeline.events.cancel(event));
    }

    /// Returns the `Egress` or the `Ingress` queue of `host`. A new one gets `limit`.
    pub(super) fn get_host_queue(
        &mut self,
        hosts: &mut HostTable,
        host: HostId,
        kind: QueueKind,
        limit: Bandwidth,
    ) -> QueueId {
        let create_queue = || add_queue(&mut self.queues, kind, limit);
        *hosts.states[host.0 as usize].queues.0[kind as usize].get_or_insert_with(create_queue)
    }
}

impl Network {
    /// Adds `packet` to a queue at its `scheduled_ns`, or drops it. Returns whether it was added, in which case the caller
    /// must call `schedule_departure`, or `pop_departure` until that returns `None`.
    #[inline]
    pub(super) fn enqueue_packet(
        &mut self,
        timeline: &mut Timeline,
        id: QueueId,
        mut entry: QueuedPacket,
        mut size: u32,
    ) -> bool {
        let packet = &mut entry.packet;
        let (queue, time_ns) = (self.queues.get_queue(id), packet.scheduled_ns);
        let mut is_accepted = queue.packets.has_capacity(size, time_ns);
        // A host transmits a broadcast once for all of its copies.
        if packet.is_group() && queue.kind == QueueKind::Egress {
            match queue.latest_group_send {
                Some((send_index, was_accepted)) if send_index == packet.get_send_index() => {
                    (size, is_accepted) = (0, was_accepted)
                }
                _ => queue.latest_group_send = Some((packet.get_send_index(), is_accepted)),
            }
        }
        if !is_accepted {
            let is_link = queue.kind == QueueKind::Link;
            record_drop(timeline, packet, if is_link { DropReason::QueueFull } else { DropReason::HostQueueFull });
            return false;
        }
        if packet.is_ecn_capable() && self.marks_congestion && queue.packets.is_congested(time_ns) {
            packet.mark_congestion();
        }
        queue.packets.push_packet(entry, size, time_ns);
        true
    }

    /// The packets that have left the queue since the previous tick can arrive in this one.
    pub(super) fn handle_departure_event(&mut self, timeline: &mut Timeline, executor: &mut Executor, id: QueueId) {
        (self.queues.get_queue(id).event, self.arrivals.accepts_due_packets) = (None, true);
        self.forward_departures(timeline, executor, id);
        self.arrivals.accepts_due_packets = false;
        // The next link then reuses a queue that is in the cache. Only a packet from an egress queue could still reach
        // this link before the current time, and find it busy.
        if let Queue { link: Some(key), event: None, .. } = *self.queues.get_queue(id)
            && !self.hosts.get_interface(key.source).is_extended()
        {
            self.queues.link_queues.remove(&key);
            self.queues.free_link_queues.push(id);
        }
    }

    /// Passes the packets that have left a queue to their next stage.
    fn forward_departures(&mut self, timeline: &mut Timeline, executor: &mut Executor, id: QueueId) {
        let kind = self.queues.get_queue(id).kind;
        while let Some(QueuedPacket { packet, socket, added_delay_ns }) = self.queues.pop_departure(timeline, id) {
            socket.inspect(|&socket| self.udp.release_send_buffer(executor, socket, &packet));
            match kind {
                QueueKind::Egress => self.transmit_from_interface(timeline, packet),
                QueueKind::Link => self.propagate_queued_packet(timeline, packet, added_delay_ns),
                QueueKind::Ingress => self.receive_from_ingress_queue(timeline, executor, packet),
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
            let limit = self.hosts.find_host_bandwidth(host).expect("the host has a limit");
            let id = self.queues.get_host_queue(&mut self.hosts, host, QueueKind::Ingress, limit);
            if self.enqueue_packet(timeline, id, packet.into(), size) {
                self.forward_departures(timeline, executor, id);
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
        let mut hosts = std::mem::take(&mut self.queues.outdated_links);
        hosts.sort_unstable();
        let is_outdated =
            |key: &LinkQueueKey| [key.source, key.destination].iter().any(|host| hosts.binary_search(host).is_ok());
        let mut keys = Vec::from_iter(self.queues.link_queues.keys().copied().filter(is_outdated));
        keys.sort_unstable();
        for key in keys {
            self.update_link_queue(timeline, executor, key);
        }
        for host in std::mem::take(&mut self.queues.outdated_hosts) {
            for id in self.hosts.get_host(host).queues.0.into_iter().flatten() {
                self.queues.set_limit(timeline, id, self.hosts.find_host_bandwidth(host));
                self.forward_departures(timeline, executor, id);
            }
        }
    }

    /// Applies the start or the end of a `link` fault to a queue of one of its hosts.
    fn update_link_queue(&mut self, timeline: &mut Timeline, executor: &mut Executor, key: LinkQueueKey) {
        let Some(&id) = self.queues.link_queues.get(&key) else { return };
        match key.fault_index {
            None => {
                let limit = self.links.find_link_bandwidth(&self.hosts, key.source, key.destination);
                self.queues.set_limit(timeline, id, limit);
                self.forward_departures(timeline, executor, id);
            }
            Some(index) if [key.source, key.destination].iter().any(|&host| self.hosts.has_fault(host, index)) => {}
            // The packets of a fault that has ended join the other traffic of their link.
            Some(_) => {
                self.queues.set_limit(timeline, id, None);
                while let Some(QueuedPacket { packet, added_delay_ns, .. }) = self.queues.pop_departure(timeline, id) {
                    self.transmit_over_link(timeline, packet, added_delay_ns);
                }
            }
        }
    }

    /// Drops the packets in the queues of `host`, whose interface has gone down.
    pub(crate) fn discard_host_queues(&mut self, timeline: &mut Timeline, executor: &mut Executor, host: HostId) {
        for id in self.hosts.get_host(host).queues.0.into_iter().flatten() {
            self.queues.set_limit(timeline, id, None);
            while let Some(QueuedPacket { packet, socket, .. }) = self.queues.pop_departure(timeline, id) {
                socket.inspect(|&socket| self.udp.release_send_buffer(executor, socket, &packet));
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
            let key = LinkQueueKey { source: HostId(index as u32), destination: HostId(0), fault_index: None };
            let id = table.get_link_queue(&timeline, key, limit);
            let queue = table.get_queue(id);
            let [actual, expected] = [&mut queue.packets, &mut model[index as usize]].map(|queue| {
                let is_congested = queue.is_congested(time_ns);
                if queue.has_capacity(1000, time_ns) {
                    queue.push_packet(Packet::create_datagram(&[]).0.into(), 1000, time_ns);
                }
                (queue.pop_packet(u64::MAX).map(|(departure_ns, _)| departure_ns), is_congested)
            });
            assert_eq!(actual, expected);
        }
        assert!(table.queues.len() < 256);
    }
}
