//! Loss recovery: selective acknowledgments, time-based loss detection (RACK, RFC 8985) and retransmission.

use super::congestion::CongestionWindow;
use super::sender::Sender;
use super::timers::SenderTimer;
use super::{Connection, Effects, to_timestamp};
use crate::net::packet::{Packet, SharedPayload};
use relaysim_model::SegmentHeader;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SegmentState {
    InFlight,
    Lost,
    SelectivelyAcknowledged,
}

/// A segment that no cumulative acknowledgment covers. It shares the allocation of its first transmission.
pub(super) struct SentSegment {
    pub(super) payload: SharedPayload,
    pub(super) end: u64,
    /// The time of the latest transmission.
    pub(super) sent_ns: u64,
    pub(super) state: SegmentState,
    pub(super) is_retransmitted: bool,
}

impl SentSegment {
    fn get_data(&self) -> &[u8] {
        &self.payload[SegmentHeader::LENGTH..]
    }

    /// A FIN has no data, and takes one sequence number.
    fn get_sequence_length(&self) -> u32 {
        self.get_data().len().max(1) as u32
    }

    fn get_start(&self) -> u64 {
        self.end - u64::from(self.get_sequence_length())
    }
}

/// The state that exists from the first sign of loss or reordering until all that was sent by then is acknowledged.
#[derive(Default)]
pub(super) struct Recovery {
    /// The total length of the segments that are not `InFlight`.
    pub(super) departed_length: u32,
    /// No segment that ends before this sequence number is `Lost`.
    retransmission_cursor: u64,
    /// The greatest `(sent_ns, end)` of a segment that is known to have arrived.
    latest_delivery: (u64, u64),
    /// The congestion window is reduced once for all losses below this sequence number.
    reduction_end: u64,
    /// The window before the reduction, until an acknowledgment shows whether the loss was real.
    previous_window: Option<CongestionWindow>,
    is_spurious: bool,
}

impl Recovery {
    /// Accounts for the first acknowledgment of `segment`, or for its removal from the queue.
    pub(super) fn record_delivery(&mut self, segment: &SentSegment, header: &SegmentHeader) {
        if segment.state != SegmentState::InFlight {
            self.departed_length -= segment.get_sequence_length();
        }
        if segment.state == SegmentState::SelectivelyAcknowledged {
            return;
        }
        if segment.is_retransmitted {
            // RFC 3522: an earlier timestamp shows that an earlier transmission arrived.
            if header.timestamp_echo.wrapping_sub(to_timestamp(segment.sent_ns)).cast_signed() < 0 {
                self.is_spurious = true;
                return;
            }
            self.previous_window = None;
        }
        self.latest_delivery = self.latest_delivery.max((segment.sent_ns, segment.end));
    }

    fn set_segment_state(&mut self, segment: &mut SentSegment, state: SegmentState) {
        let length = segment.get_sequence_length();
        self.departed_length += if state == SegmentState::InFlight { 0 } else { length };
        self.departed_length -= if segment.state == SegmentState::InFlight { 0 } else { length };
        segment.state = state;
        if state == SegmentState::Lost {
            self.retransmission_cursor = self.retransmission_cursor.min(segment.end);
        }
    }
}

impl Sender {
    /// Applies the selective acknowledgment of `header`, and schedules loss detection or ends the recovery.
    #[cold]
    pub(super) fn update_recovery(&mut self, header: &SegmentHeader, now_ns: u64) {
        let reorder_window_ns = self.get_reorder_window_ns();
        let recovery = self.recovery.get_or_insert_default();
        let [block_start, block_end] = header.sack_offsets.map(|offset| header.acknowledgment + u64::from(offset));
        let end_index = self.sent.partition_point(|segment| segment.end <= block_end);
        for segment in self.sent.range_mut(..end_index).rev() {
            if segment.get_start() < block_start || segment.state == SegmentState::SelectivelyAcknowledged {
                break;
            }
            recovery.record_delivery(segment, header);
            segment.state = SegmentState::SelectivelyAcknowledged;
            recovery.departed_length += segment.get_sequence_length();
        }
        if std::mem::take(&mut recovery.is_spurious)
            && let Some(window) = recovery.previous_window.take()
        {
            self.congestion_window = window;
            self.reorder_window_steps = (self.reorder_window_steps + 1).min(4);
            recovery.reduction_end = 0;
            for segment in self.sent.iter_mut().filter(|segment| segment.state == SegmentState::Lost) {
                recovery.set_segment_state(segment, SegmentState::InFlight);
            }
        }
        if recovery.departed_length == 0 && self.unacknowledged >= recovery.reduction_end {
            self.recovery = None;
        } else if header.sack_offsets[1] != 0 && now_ns + reorder_window_ns < self.deadline_ns {
            (self.timer, self.deadline_ns) = (SenderTimer::LossDetection, now_ns + reorder_window_ns);
        }
    }

    fn get_reorder_window_ns(&self) -> u64 {
        self.round_trip.get_mean_ns() / 4 * u64::from(self.reorder_window_steps)
    }

    /// Marks the overdue segments that a later one has overtaken. Returns when the next such segment is overdue.
    pub(super) fn detect_losses(&mut self, now_ns: u64) -> Option<u64> {
        let latest_delivery = self.recovery.as_ref()?.latest_delivery;
        let max_age_ns = self.round_trip.get_mean_ns() + self.get_reorder_window_ns();
        let get_deadline = |segment: &SentSegment| {
            let is_overtaken = (segment.sent_ns, segment.end) < latest_delivery;
            (is_overtaken && segment.state == SegmentState::InFlight).then_some(segment.sent_ns + max_age_ns)
        };
        self.mark_lost(|segment| get_deadline(segment).is_some_and(|deadline_ns| deadline_ns <= now_ns));
        self.sent.iter().filter_map(get_deadline).min()
    }

    /// Marks the segments in flight that satisfy `is_lost`, and reduces the congestion window.
    pub(super) fn mark_lost(&mut self, is_lost: impl Fn(&SentSegment) -> bool) {
        let recovery = self.recovery.get_or_insert_default();
        for segment in
            self.sent.iter_mut().filter(|segment| segment.state == SegmentState::InFlight && is_lost(segment))
        {
            recovery.set_segment_state(segment, SegmentState::Lost);
            if segment.end > recovery.reduction_end {
                recovery.reduction_end = self.next;
                recovery.previous_window = Some(self.congestion_window);
                self.congestion_window.reduce(self.segment_size);
            }
        }
    }

    /// Replaces an aggregate by the unacknowledged segments that it represents, which are lost independently.
    fn split_aggregate(&mut self, index: usize) {
        if self.sent[index].get_sequence_length() <= self.segment_size {
            return;
        }
        let mut following = self.sent.split_off(index);
        let aggregate = following.pop_front().expect("index is in the queue");
        let acknowledged_length = self.unacknowledged.saturating_sub(aggregate.get_start());
        if let Some(recovery) = self.recovery.as_mut().filter(|_| aggregate.state != SegmentState::InFlight) {
            recovery.departed_length -= acknowledged_length as u32;
        }
        let mut end = aggregate.get_start() + acknowledged_length;
        for data in aggregate.get_data()[acknowledged_length as usize..].chunks(self.segment_size as usize) {
            end += data.len() as u64;
            let payload = Packet::create_segment(&SegmentHeader::default(), [data, &[]]).packet.share_payload();
            self.sent.push_back(SentSegment { payload, end, ..aggregate });
        }
        self.sent.append(&mut following);
    }
}

impl Connection {
    pub(super) fn retransmit_lost_segments(&mut self, effects: &mut Effects) {
        let Some(recovery) = &self.sender.recovery else { return };
        let mut index = self.sender.sent.partition_point(|segment| segment.end < recovery.retransmission_cursor);
        while index < self.sender.sent.len() && self.sender.get_congestion_allowance() > 0 {
            if self.sender.sent[index].state == SegmentState::Lost {
                self.sender.split_aggregate(index);
                self.retransmit_segment(index, effects);
            }
            index += 1;
        }
        let cursor = self.sender.sent.get(index).map_or(u64::MAX, |segment| segment.get_start() + 1);
        self.sender.recovery.get_or_insert_default().retransmission_cursor = cursor;
    }

    /// Repeats the last segment, whose acknowledgment reveals the losses before it.
    pub(super) fn send_tail_probe(&mut self, effects: &mut Effects) {
        self.sender.split_aggregate(self.sender.sent.len() - 1);
        self.retransmit_segment(self.sender.sent.len() - 1, effects);
    }

    fn retransmit_segment(&mut self, index: usize, effects: &mut Effects) {
        let mut sent = std::mem::take(&mut self.sender.sent);
        let segment = &mut sent[index];
        if let Some(recovery) = &mut self.sender.recovery {
            recovery.set_segment_state(segment, SegmentState::InFlight);
        }
        (segment.sent_ns, segment.is_retransmitted) = (effects.now_ns, true);
        let packet = self.create_data_packet(segment.get_start(), [segment.get_data(), &[]], effects);
        effects.packets.push(packet);
        self.sender.sent = sent;
    }
}
