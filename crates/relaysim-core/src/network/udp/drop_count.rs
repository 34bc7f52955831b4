//! `SO_RXQ_OVFL`: each datagram reports the drops that preceded its arrival. A datagram that fits does no work for it.

use super::{SocketId, UdpTable};
use crate::network::packet::PacketHeader;
use relaysim_model::HostId;
use std::collections::VecDeque;

type PacketKey = (HostId, u64);

fn get_packet_key(header: &PacketHeader) -> PacketKey {
    (header.source_host, header.get_send_index())
}

#[derive(Default)]
pub(super) struct DropHistory {
    /// The drops before the first queued datagram.
    reported_count: u32,
    /// Queued datagrams, each with the number of drops before the next.
    later_counts: VecDeque<(PacketKey, u32)>,
}

impl UdpTable {
    pub(crate) fn count_drops(&mut self, socket: SocketId) {
        self.drop_histories.entry(socket).or_default();
    }

    /// Follows the drop of a datagram because the receive buffer of `socket` is full.
    #[cold]
    pub(in crate::network) fn record_overflow(&mut self, socket: SocketId) {
        let Some(history) = self.drop_histories.get_mut(&socket) else { return };
        let count = history.later_counts.back().map_or(history.reported_count, |entry| entry.1).wrapping_add(1);
        match self.sockets[socket.0 as usize].queue.back().map(get_packet_key) {
            None => *history = DropHistory { reported_count: count, ..DropHistory::default() },
            Some(key) => {
                history.later_counts.pop_back_if(|entry| entry.0 == key);
                history.later_counts.push_back((key, count));
            }
        }
    }

    /// Follows a read, and returns the count of its datagram.
    pub(crate) fn take_drop_count(&mut self, socket: SocketId) -> u32 {
        let Some(history) = self.drop_histories.get_mut(&socket) else { return 0 };
        let (count, queue) = (history.reported_count, &self.sockets[socket.0 as usize].queue);
        let is_read = |entry: &mut (PacketKey, u32)| queue.iter().all(|(header, _)| get_packet_key(header) != entry.0);
        while let Some((_, later_count)) = history.later_counts.pop_front_if(is_read) {
            history.reported_count = later_count;
        }
        count
    }
}
