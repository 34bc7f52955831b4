//! Which sent segments have arrived or are lost: selective acknowledgments and time-based detection (RACK, RFC 8985).
//!
//! Each operation resumes at a cursor, so an acknowledgment does not cost a scan of the window.

use crate::network::data_block::BlockSlice;
use crate::network::packet::SharedPayload;
use relaysim_model::SegmentHeader;
use std::collections::VecDeque;
use std::ops::Range;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SegmentState {
    /// The first transmission is in flight.
    Sent,
    Lost,
    /// A later transmission is in flight.
    Retransmitted,
    SelectivelyAcknowledged,
}

/// The storage that a segment shares with its first transmission.
pub(super) enum SentData {
    Packet(SharedPayload),
    Block(BlockSlice),
}

impl SentData {
    #[inline(always)]
    pub(super) fn get_block(&self) -> Option<&BlockSlice> {
        if let Self::Block(slice) = self { Some(slice) } else { None }
    }

    /// Prefetches what dropping `self` reads.
    #[inline(always)]
    pub(super) fn prefetch_header(&self) {
        match self {
            Self::Packet(payload) => payload.prefetch_header(),
            Self::Block(slice) => slice.prefetch_reference_count(),
        }
    }
}

/// A segment that no cumulative acknowledgment covers.
pub(super) struct SentSegment {
    pub(super) data: SentData,
    pub(super) end: u64,
    /// The time of the latest transmission.
    pub(super) sent_ns: u64,
    /// The connection's number of retransmissions after that transmission.
    pub(super) retransmission_count: u32,
    /// Above 1 for an aggregate or a burst, which the scoreboard never sees.
    pub(super) segment_count: u16,
    pub(super) state: SegmentState,
    pub(super) was_retransmitted: bool,
}

/// Orders transmissions, also those of one instant.
type SendOrder = (u32, u64);

impl SentSegment {
    pub(super) fn get_data(&self) -> &[u8] {
        match &self.data {
            SentData::Packet(payload) => &payload[SegmentHeader::LENGTH..],
            SentData::Block(slice) => slice,
        }
    }

    /// A FIN has no data, and takes one sequence number.
    pub(super) fn get_start(&self) -> u64 {
        self.end - self.get_data().len().max(1) as u64
    }

    /// Removes the segments of a burst that `acknowledgment`, which is below `end`, covers. Returns their number.
    #[inline(always)]
    pub(super) fn remove_acknowledged_segments(&mut self, acknowledgment: u64, segment_size: u32) -> u32 {
        let SentData::Block(slice) = &mut self.data else { return 0 };
        let count = acknowledgment.saturating_sub(self.end - slice.len() as u64) as u32 / segment_size;
        slice.remove_prefix((count * segment_size) as usize);
        self.segment_count -= count as u16;
        count
    }

    fn get_send_order(&self) -> SendOrder {
        (self.retransmission_count, self.end)
    }
}

/// The arrival of an acknowledgment.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub(super) now_ns: u64,
    pub(super) timestamp_echo: u32,
    pub(super) min_round_trip_ns: u64,
}

impl Arrival {
    /// RFC 3522: whether the acknowledgment answers a segment that was sent before `timestamp`.
    pub(super) fn is_echo_before(self, timestamp: u32) -> bool {
        super::is_timestamp_before(self.timestamp_echo, timestamp, self.now_ns)
    }
}

#[derive(Default)]
pub(super) struct Scoreboard {
    /// The number of segments in each state but `Sent`.
    counts: [u32; 4],
    /// Whether a first transmission has ever arrived after a later one.
    pub(super) has_reordering: bool,
    highest_delivered_end: u64,
    /// When the first newly acknowledged segment without a retransmission was sent. The sender takes it.
    pub(super) sample_timestamp: Option<u32>,
    /// The last block that was applied.
    previous_block: Range<u64>,
    /// The last transmission that is known to have arrived, and its round-trip time.
    latest_delivery: SendOrder,
    latest_round_trip_ns: u64,
    /// No segment that ends before this sequence number is `Sent`.
    detection_cursor: u64,
    /// No segment that ends before this sequence number is `Lost`.
    retransmission_cursor: u64,
    /// Includes every segment that is `Retransmitted`, oldest first.
    retransmissions: VecDeque<SendOrder>,
}

impl Scoreboard {
    pub(super) fn get_count(&self, state: SegmentState) -> u32 {
        self.counts[state as usize]
    }

    /// The number of unacknowledged segments that are no longer in the network.
    pub(super) fn get_departed_count(&self) -> u32 {
        self.get_count(SegmentState::Lost) + self.get_count(SegmentState::SelectivelyAcknowledged)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.counts == [0; 4]
    }

    pub(super) fn set_state(&mut self, segment: &mut SentSegment, state: SegmentState) {
        self.counts[segment.state as usize] -= u32::from(segment.state != SegmentState::Sent);
        self.counts[state as usize] += u32::from(state != SegmentState::Sent);
        segment.state = state;
        match state {
            SegmentState::Lost => self.retransmission_cursor = self.retransmission_cursor.min(segment.end),
            SegmentState::Retransmitted => self.retransmissions.push_back(segment.get_send_order()),
            _ => {}
        }
    }

    /// Returns whether this is the first acknowledgment of `segment`.
    fn mark_delivered(&mut self, segment: &mut SentSegment, arrival: Arrival) -> bool {
        if segment.state == SegmentState::SelectivelyAcknowledged {
            return false;
        }
        self.set_state(segment, SegmentState::SelectivelyAcknowledged);
        self.has_reordering |= !segment.was_retransmitted && segment.end < self.highest_delivered_end;
        self.highest_delivered_end = self.highest_delivered_end.max(segment.end);
        if !segment.was_retransmitted {
            self.sample_timestamp.get_or_insert(super::to_timestamp(segment.sent_ns));
        }
        // An acknowledgment that follows a retransmission sooner than that belongs to an earlier transmission.
        if !segment.was_retransmitted || arrival.now_ns >= segment.sent_ns + arrival.min_round_trip_ns {
            self.latest_round_trip_ns = arrival.now_ns - segment.sent_ns;
            self.latest_delivery = self.latest_delivery.max(segment.get_send_order());
        }
        true
    }

    /// Accounts for a cumulative acknowledgment of `segment`. Returns whether it is the first acknowledgment.
    pub(super) fn remove_segment(&mut self, segment: &mut SentSegment, arrival: Arrival) -> bool {
        let is_first = self.mark_delivered(segment, arrival);
        self.set_state(segment, SegmentState::Sent);
        is_first
    }

    /// Applies a selective acknowledgment. Returns the number of segments that it is the first to cover.
    pub(super) fn apply_block(&mut self, sent: &mut VecDeque<SentSegment>, block: Range<u64>, arrival: Arrival) -> u32 {
        let previous = std::mem::replace(&mut self.previous_block, block.clone());
        let start = if previous.contains(&block.start) { previous.end } else { block.start };
        let start_index = sent.partition_point(|segment| segment.end <= start);
        let covered = sent.range_mut(start_index..).take_while(|segment| segment.end <= block.end);
        covered
            .map(|segment| u32::from(segment.get_start() >= block.start && self.mark_delivered(segment, arrival)))
            .sum()
    }

    /// Marks the overdue segments that a later one has overtaken. Returns when the next such segment is overdue.
    pub(super) fn detect_losses(
        &mut self,
        sent: &mut VecDeque<SentSegment>,
        now_ns: u64,
        reorder_window_ns: u64,
    ) -> Option<u64> {
        let (latest_delivery, max_age_ns) = (self.latest_delivery, self.latest_round_trip_ns + reorder_window_ns);
        let mut next_deadline_ns = None;
        let mut is_lost = |segment: &SentSegment| {
            let (is_overtaken, deadline_ns) =
                (segment.get_send_order() < latest_delivery, segment.sent_ns + max_age_ns);
            if is_overtaken && deadline_ns > now_ns {
                next_deadline_ns = Some(deadline_ns.min(next_deadline_ns.unwrap_or(deadline_ns)));
            }
            is_overtaken && deadline_ns <= now_ns
        };
        let start_index = sent.partition_point(|segment| segment.end < self.detection_cursor);
        for segment in sent.range_mut(start_index..) {
            self.detection_cursor = segment.end;
            match segment.state {
                SegmentState::Sent if is_lost(segment) => self.set_state(segment, SegmentState::Lost),
                SegmentState::Sent => break,
                _ => {}
            }
        }
        while let Some(&order) = self.retransmissions.front() {
            let index = sent.partition_point(|segment| segment.end < order.1);
            match sent
                .get_mut(index)
                .filter(|segment| segment.state == SegmentState::Retransmitted && segment.get_send_order() == order)
            {
                Some(segment) if is_lost(segment) => self.set_state(segment, SegmentState::Lost),
                Some(_) => break,
                None => {}
            }
            self.retransmissions.pop_front();
        }
        next_deadline_ns
    }

    pub(super) fn mark_all_lost(&mut self, sent: &mut VecDeque<SentSegment>) {
        for segment in sent.iter_mut().filter(|segment| segment.state != SegmentState::SelectivelyAcknowledged) {
            self.set_state(segment, SegmentState::Lost);
        }
    }

    pub(super) fn unmark_losses(&mut self, sent: &mut VecDeque<SentSegment>) {
        while let Some(index) = self.find_lost_segment(sent) {
            self.detection_cursor = self.detection_cursor.min(sent[index].end);
            self.set_state(&mut sent[index], SegmentState::Sent);
        }
    }

    /// Returns the index of the first segment that is `Lost`.
    pub(super) fn find_lost_segment(&mut self, sent: &VecDeque<SentSegment>) -> Option<usize> {
        if self.get_count(SegmentState::Lost) == 0 {
            return None;
        }
        let start_index = sent.partition_point(|segment| segment.end < self.retransmission_cursor);
        let index = (start_index..sent.len()).find(|&index| sent[index].state == SegmentState::Lost);
        self.retransmission_cursor = sent[index.expect("the lost segments follow retransmission_cursor")].end;
        index
    }
}
