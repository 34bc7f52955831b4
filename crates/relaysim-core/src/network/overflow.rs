//! Packets that find a receive buffer or an accept queue full, at an instant that has woken its reader.
//!
//! Only rounding may have made their arrivals simultaneous, so the reader gets the rest of the instant to make room for
//! them. A woken reader may also have stopped waiting, so whatever still does not fit then is dropped.

use super::packet::Packet;
use super::transit::record_drop;
use super::{Network, SocketId, SocketKey};
use crate::executor::Executor;
use crate::timeline::Timeline;
use relaysim_model::{DropReason, HostId};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};

/// Empty between instants.
pub(super) type OverflowTable = BTreeMap<SocketKey, VecDeque<Packet>>;

/// The datagrams of one host for which a reader can make room within an instant. That many system calls take
/// milliseconds, during which no real reader can count on keeping its processor.
const MAX_OVERFLOW_COUNT: u32 = 2048;

/// The datagrams that each host has sent beyond the buffer of each socket, at the instant `time_ns`.
#[derive(Default)]
pub(super) struct OverflowCounts {
    time_ns: u64,
    counts: FxHashMap<(SocketId, HostId), u32>,
}

impl Network {
    /// Counts a datagram that does not fit the buffer of `socket`, and returns whether the reader may still make room for it.
    ///
    /// A `hold` delivers all of its packets, and over loopback the reader runs between the sender's polls.
    #[cold]
    pub(super) fn admit_overflow(&mut self, timeline: &Timeline, socket: SocketId, packet: &Packet) -> bool {
        let clock = &timeline.clock;
        let was_held = clock.round_up_to_tick(packet.scheduled_ns) < clock.get_current_tick();
        if was_held || packet.source_host == packet.destination_host {
            return true;
        }
        let OverflowCounts { time_ns, counts } = &mut self.overflow_counts;
        if std::mem::replace(time_ns, clock.now_ns()) != clock.now_ns() {
            counts.clear();
        }
        let count = counts.entry((socket, packet.source_host)).or_default();
        *count += 1;
        *count <= MAX_OVERFLOW_COUNT
    }

    #[cold]
    pub(super) fn defer_overflow(&mut self, socket: SocketKey, packet: Packet) {
        self.overflow.entry(socket).or_default().push_back(packet);
    }

    /// Call it when every task is idle. Returns whether a packet has fitted; if none has, all are dropped.
    #[inline]
    pub(crate) fn retry_overflow(&mut self, timeline: &mut Timeline, executor: &mut Executor) -> bool {
        !self.overflow.is_empty() && !timeline.has_ended && self.deliver_overflow(timeline, executor)
    }

    #[cold]
    fn deliver_overflow(&mut self, timeline: &mut Timeline, executor: &mut Executor) -> bool {
        let mut has_fitted = false;
        for (socket, mut packets) in std::mem::take(&mut self.overflow) {
            while !self.is_socket_full(socket)
                && let Some(packet) = packets.pop_front()
            {
                has_fitted = true;
                self.redeliver_packet(timeline, executor, socket, packet);
            }
            if !packets.is_empty() {
                packets.extend(self.overflow.remove(&socket).unwrap_or_default());
                self.overflow.insert(socket, packets);
            }
        }
        if !has_fitted {
            for (socket, packets) in std::mem::take(&mut self.overflow) {
                let reason = match socket {
                    SocketKey::Udp(_) => DropReason::ReceiveBufferFull,
                    SocketKey::Tcp(_) => DropReason::BacklogFull,
                };
                packets.iter().for_each(|packet| record_drop(timeline, packet, reason));
            }
        }
        has_fitted
    }

    fn is_socket_full(&self, socket: SocketKey) -> bool {
        match socket {
            SocketKey::Udp(id) => self.udp.is_receive_buffer_full(id),
            SocketKey::Tcp(id) => self.tcp.is_accept_queue_full(id),
        }
    }

    /// The socket may have been closed since the packet arrived, and its process may have ended.
    fn redeliver_packet(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        socket: SocketKey,
        packet: Packet,
    ) {
        match socket {
            _ if self.is_stale(&packet) && !self.stale_deliveries.is_enabled => {
                record_drop(timeline, &packet, DropReason::StaleIncarnation)
            }
            SocketKey::Udp(id) if packet.is_group() => self.redeliver_group_datagram(timeline, executor, id, packet),
            _ if self.is_stale(&packet) => self.dispatch_stale_packet(timeline, executor, packet),
            _ => self.dispatch_packet(timeline, executor, packet),
        }
    }
}
