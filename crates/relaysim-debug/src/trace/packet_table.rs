//! Joins each delivery or drop with the `Send` event of its packet.

use relaysim_format::{EventKind, TraceEvent};
use relaysim_report::{EventEntry, PacketHeader};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// How long a packet is kept after its first delivery or drop, for its duplicates and broadcast copies.
const RETENTION_NS: u64 = 2_000_000_000;

#[derive(Default)]
pub(super) struct PacketTable {
    packets: FxHashMap<u64, (PacketHeader, Box<[u8]>)>,
    /// The expiry time and the send index of the packets that have arrived, earliest first.
    expiries: VecDeque<(u64, u64)>,
}

impl PacketTable {
    /// Returns the entry of `event`, and the payload of its packet.
    pub(super) fn resolve_event(&mut self, index: u64, event: TraceEvent, attachment: &[u8]) -> (EventEntry, &[u8]) {
        while let Some((_, send_index)) = self.expiries.pop_front_if(|(expiry_ns, _)| *expiry_ns < event.time_ns) {
            self.packets.remove(&send_index);
        }
        let mut entry = EventEntry::new(index, event);
        if let Some(header) = entry.packet {
            let (_, payload) = self.packets.entry(index).or_insert((header, attachment.into()));
            return (entry, payload);
        }
        entry.text = String::from_utf8_lossy(attachment).into_owned();
        if let EventKind::Delivery { send_index, .. } | EventKind::Drop { send_index, .. } = event.kind {
            self.expiries.push_back((event.time_ns.saturating_add(RETENTION_NS), send_index));
        }
        match event.kind.get_send_index().and_then(|send_index| self.packets.get(&send_index)) {
            Some((header, payload)) => (EventEntry { packet: Some(*header), ..entry }, payload),
            None => (entry, &[]),
        }
    }
}
