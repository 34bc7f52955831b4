//! Joins each delivery or drop with the `Send` event of its packet.

use relaysim_format::{EventKind, TraceEvent};
use relaysim_report::{EventEntry, PacketHeader};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// The trace does not say how many copies of a packet exist, and a fault can hold one for any time. So a packet is kept
/// for at least this time after its first delivery or drop, and then until the table exceeds [`RETAINED_BYTES`].
const MIN_RETENTION_NS: u64 = 2_000_000_000;
const RETAINED_BYTES: usize = 16 << 20;
/// An estimate of the memory per packet, besides its payload.
const ENTRY_BYTES: usize = 128;

#[derive(Default)]
pub(super) struct PacketTable {
    packets: FxHashMap<u64, (PacketHeader, Box<[u8]>)>,
    /// The expiry time and the send index of the packets that have arrived, earliest first.
    expiries: VecDeque<(u64, u64)>,
    byte_count: usize,
}

impl PacketTable {
    /// Returns the entry of `event`, and the payload of its packet.
    pub(super) fn resolve_event(&mut self, index: u64, event: TraceEvent, attachment: &[u8]) -> (EventEntry, &[u8]) {
        while self.byte_count > RETAINED_BYTES
            && let Some((_, send_index)) = self.expiries.pop_front_if(|(expiry_ns, _)| *expiry_ns < event.time_ns)
        {
            self.byte_count -= self.packets.remove(&send_index).map_or(0, |(_, payload)| ENTRY_BYTES + payload.len());
        }
        let mut entry = EventEntry::new(index, event);
        if let Some(header) = entry.packet {
            self.byte_count += ENTRY_BYTES + attachment.len();
            let (_, payload) = self.packets.entry(index).or_insert((header, attachment.into()));
            return (entry, payload);
        }
        entry.text = String::from_utf8_lossy(attachment).into_owned();
        if let EventKind::Delivery { send_index, .. } | EventKind::Drop { send_index, .. } = event.kind {
            self.expiries.push_back((event.time_ns.saturating_add(MIN_RETENTION_NS), send_index));
        }
        match event.kind.get_send_index().and_then(|send_index| self.packets.get(&send_index)) {
            Some((header, payload)) => (EventEntry { packet: Some(*header), ..entry }, payload),
            None => (entry, &[]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use relaysim_format::{AddressId, Endpoint, HostId, Protocol};

    #[test]
    fn late_duplicate_has_its_payload_until_the_table_is_full() {
        let (mut table, host, source) =
            (PacketTable::default(), HostId(0), Endpoint { address: AddressId(0), port: 1 });
        let send = EventKind::Send { protocol: Protocol::Udp, length: 4, source, destination: source, payload_hash: 0 };
        let delivery = EventKind::Delivery { incarnation: 1, send_index: 0, source_host: host, scheduled_ns: 0 };
        let mut resolve_payload = |index: u64, kind, attachment: &[u8]| {
            let event = TraceEvent { time_ns: index * 2 * MIN_RETENTION_NS, host, kind };
            table.resolve_event(index, event, attachment).1.to_vec()
        };
        resolve_payload(0, send, b"data");
        assert_eq!([1, 2].map(|index| resolve_payload(index, delivery, b"")), [b"data", b"data"]);
        resolve_payload(3, send, &vec![0; RETAINED_BYTES]);
        assert_eq!(resolve_payload(4, delivery, b""), b"");
    }
}
