//! Packets that find a receive buffer or an accept queue full, at an instant that has woken its reader.
//!
//! Only rounding may have made their arrivals simultaneous, so the reader gets the rest of the instant to make room for
//! them. A woken reader may also have stopped waiting, so whatever still does not fit then is dropped.

use super::Network;
use super::packet::Packet;
use super::transit::record_drop;
use crate::executor::Executor;
use crate::timeline::Timeline;
use relaysim_model::{DropReason, HostId};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};

/// The datagrams of one host for which a reader can make room within an instant. That many system calls take
/// milliseconds, during which no real reader can count on keeping its processor.
const MAX_OVERFLOW_COUNT: u32 = 2048;

/// A socket by its slot in its host, because that order does not depend on other hosts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct SocketSlot {
    pub(super) host: HostId,
    pub(super) is_tcp: bool,
    pub(super) index: u32,
}

#[derive(Default)]
pub(super) struct OverflowTable {
    /// Empty between instants.
    packets: BTreeMap<SocketSlot, VecDeque<Packet>>,
    /// The datagrams that each host has sent beyond the buffer of each socket, at the instant `counted_ns`.
    counts: FxHashMap<(SocketSlot, HostId), u32>,
    counted_ns: u64,
}

impl OverflowTable {
    #[inline(always)]
    pub(super) fn has_packets(&self, get_socket: impl FnOnce() -> SocketSlot) -> bool {
        !self.packets.is_empty() && self.packets.contains_key(&get_socket())
    }

    #[cold]
    pub(super) fn defer_packet(&mut self, socket: SocketSlot, packet: Packet) {
        self.packets.entry(socket).or_default().push_back(packet);
    }

    /// Counts a datagram that does not fit the buffer of `socket`, and returns whether the reader may still make room for it.
    ///
    /// A `hold` delivers all of its packets, and over loopback the reader runs between the sender's polls.
    #[cold]
    pub(super) fn admit_datagram(&mut self, timeline: &Timeline, socket: SocketSlot, packet: &Packet) -> bool {
        let clock = &timeline.clock;
        let was_held = clock.round_up_to_tick(packet.scheduled_ns) < clock.get_current_tick();
        if was_held || packet.source_host == packet.destination_host {
            return true;
        }
        let Self { counted_ns, counts, .. } = self;
        if std::mem::replace(counted_ns, clock.now_ns()) != clock.now_ns() {
            counts.clear();
        }
        let count = counts.entry((socket, packet.source_host)).or_default();
        *count += 1;
        *count <= MAX_OVERFLOW_COUNT
    }
}

impl Network {
    /// Call it when every task is idle. Returns whether a packet has fitted; if none has, all are dropped.
    #[inline]
    pub(crate) fn retry_overflow(&mut self, timeline: &mut Timeline, executor: &mut Executor) -> bool {
        !self.overflow.packets.is_empty() && !timeline.has_ended && self.deliver_overflow(timeline, executor)
    }

    #[cold]
    fn deliver_overflow(&mut self, timeline: &mut Timeline, executor: &mut Executor) -> bool {
        let mut has_fitted = false;
        for (socket, mut packets) in std::mem::take(&mut self.overflow.packets) {
            while !self.is_socket_full(socket)
                && let Some(packet) = packets.pop_front()
            {
                has_fitted = true;
                self.redeliver_packet(timeline, executor, socket, packet);
            }
            if !packets.is_empty() {
                packets.extend(self.overflow.packets.remove(&socket).unwrap_or_default());
                self.overflow.packets.insert(socket, packets);
            }
        }
        if !has_fitted {
            for (socket, packets) in std::mem::take(&mut self.overflow.packets) {
                let reason = if socket.is_tcp { DropReason::BacklogFull } else { DropReason::ReceiveBufferFull };
                let udp_socket =
                    self.hosts.get_host(socket.host).udp.find_socket(socket.index).filter(|_| !socket.is_tcp);
                for packet in &packets {
                    udp_socket.inspect(|&socket| self.udp.record_overflow(socket));
                    record_drop(timeline, packet, reason);
                }
            }
        }
        has_fitted
    }

    fn is_socket_full(&self, socket: SocketSlot) -> bool {
        let host = self.hosts.get_host(socket.host);
        if socket.is_tcp {
            host.tcp.find_socket(socket.index).is_some_and(|id| self.tcp.is_accept_queue_full(id))
        } else {
            host.udp.find_socket(socket.index).is_some_and(|id| self.udp.is_receive_buffer_full(id))
        }
    }

    /// The socket may have been closed since the packet arrived, and its process may have ended.
    fn redeliver_packet(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        socket: SocketSlot,
        packet: Packet,
    ) {
        if self.hosts.is_stale(&packet) && !self.stale_deliveries.is_enabled {
            record_drop(timeline, &packet, DropReason::StaleIncarnation);
        } else if packet.is_group() {
            self.redeliver_group_datagram(timeline, executor, socket.index, packet);
        } else {
            self.dispatch_any_packet(timeline, executor, packet);
        }
    }
}
