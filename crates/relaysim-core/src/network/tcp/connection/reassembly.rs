//! The received segments that follow a gap.

use crate::network::packet::Packet;
use std::collections::BTreeMap;
use std::ops::Range;

/// How much older than the recent one the timestamp of a discarded segment is. A greater difference may have wrapped around.
const OUTDATED_AGES_US: Range<u32> = 1001..120_000_000;

#[derive(Default)]
pub(super) struct Reassembly {
    /// By the start and the end of their sequence numbers.
    packets: BTreeMap<(u64, u64), Packet>,
    /// The start of each maximal range that `packets` cover, by its end.
    blocks: BTreeMap<u64, u64>,
    /// The block that the next acknowledgment reports.
    pub(super) latest_block: Range<u64>,
    /// The timestamp of the last segment that filled the first gap.
    recent_timestamp: Option<u32>,
    /// The segments that have arrived since `RCV.NXT` last advanced.
    pub(super) out_of_order_count: u32,
}

impl Reassembly {
    pub(super) fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }

    pub(super) fn contains_range(&self, range: &Range<u64>) -> bool {
        self.blocks.range(range.end..).next().is_some_and(|(_, &start)| start <= range.start)
    }

    /// Stores the segment with the sequence numbers `range`. `next` is `RCV.NXT`.
    pub(super) fn insert_segment(&mut self, range: Range<u64>, packet: Packet, next: u64) {
        // PAWS (RFC 7323) discards a segment that a retransmission has overtaken, so reordering causes loss.
        let timestamp = packet.decode_segment_header().timestamp;
        if self.recent_timestamp.is_some_and(|recent| OUTDATED_AGES_US.contains(&recent.wrapping_sub(timestamp))) {
            return;
        }
        self.out_of_order_count += 1;
        if range.start <= next {
            (self.recent_timestamp, self.out_of_order_count) = (Some(timestamp), 0);
        }
        self.packets.insert((range.start, range.end), packet);
        let mut block = range;
        while let Some((&end, &start)) = self.blocks.range(block.start..).next().filter(|entry| *entry.1 <= block.end) {
            self.blocks.remove(&end);
            block = block.start.min(start)..block.end.max(end);
        }
        if block.start > next {
            self.blocks.insert(block.end, block.start);
            self.latest_block = block;
        } else if let Some((&end, &start)) = self.blocks.first_key_value() {
            // A header has room for one block, so a lost acknowledgment can hide the one that now matters most.
            self.latest_block = start..end;
        }
    }

    /// Removes a segment that starts at or before `next`, and returns it with its end.
    pub(super) fn pop_segment(&mut self, next: u64) -> Option<(u64, Packet)> {
        let ((_, end), packet) = self.packets.first_entry().filter(|entry| entry.key().0 <= next)?.remove_entry();
        Some((end, packet))
    }
}
