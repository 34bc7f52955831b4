//! Packets that find a receive buffer or an accept queue full, at an instant that has woken its reader.
//!
//! Only rounding may have made their arrivals simultaneous, so the reader gets the rest of the instant to make room for
//! them. A woken reader may also have stopped waiting, so whatever still does not fit then is dropped.

use super::packet::Packet;
use super::transit::record_drop;
use super::{Network, SocketKey};
use crate::executor::Executor;
use crate::timeline::Timeline;
use relaysim_model::DropReason;
use std::collections::{BTreeMap, VecDeque};

/// Empty between instants.
pub(super) type OverflowTable = BTreeMap<SocketKey, VecDeque<Packet>>;

impl Network {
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
