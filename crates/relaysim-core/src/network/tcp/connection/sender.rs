//! The sending half: segmentation, Nagle's algorithm and cumulative acknowledgments.
//!
//! Invariant: once the connection is established, `sent` covers `unacknowledged..next`, and `unsent` follows it.

use super::congestion::{Acknowledgment, CongestionWindow, to_milliseconds};
use super::recovery::{Phase, Recovery};
use super::round_trip::RoundTripEstimate;
use super::scoreboard::{SegmentState, SentData, SentSegment};
use super::send_buffer::INITIAL_BUFFER_SIZE;
use super::timers::SenderTimer;
use super::unsent::UnsentQueue;
use super::{Connection, Effects, NEVER, to_timestamp};
use crate::network::data_block::BlockSlice;
use crate::network::packet::{OutgoingSegment, Packet};
use relaysim_model::SegmentHeader;
use std::collections::VecDeque;

/// The segment size of Linux's loopback interface, and the limit of an aggregate.
pub(in crate::network::tcp) const MAX_SEGMENT_LENGTH: u32 = 65_483;

/// When the last segment of the buffered data is sent, if it is shorter than the MSS.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ShortSegmentPolicy {
    /// Once no other short segment is unacknowledged: Nagle's algorithm, in Minshall's form.
    Nagle,
    NoDelay,
    /// After a retransmission timeout.
    Cork,
}

pub(super) struct Sender {
    pub(super) initial_sequence: u64,
    /// `SND.UNA`.
    pub(super) unacknowledged: u64,
    /// `SND.NXT`.
    pub(super) next: u64,
    /// The end of the peer's window.
    pub(super) window_end: u64,
    /// The end of the last segment that was shorter than `segment_size`.
    short_segment_end: u64,
    pub(super) sent: VecDeque<SentSegment>,
    pub(super) unsent: UnsentQueue,
    pub(super) recovery: Box<Recovery>,
    pub(super) deadline_ns: u64,
    /// When the connection started to wait for its next acknowledgment of new data.
    pub(super) wait_start_ns: u64,
    pub(super) round_trip: RoundTripEstimate,
    pub(super) congestion_window: CongestionWindow,
    /// The number of segments that `sent` represents.
    pub(super) outstanding_count: u32,
    pub(super) retransmission_count: u32,
    /// The MSS.
    pub(super) segment_size: u32,
    /// The largest window that the peer has announced.
    pub(super) max_window: u32,
    /// `SO_SNDBUF`, as `getsockopt` returns it.
    pub(super) buffer_size: u32,
    /// `TCP_NOTSENT_LOWAT`.
    pub(super) unsent_limit: u32,
    pub(super) phase: Phase,
    pub(super) short_segment_policy: ShortSegmentPolicy,
    pub(super) timer: SenderTimer,
    pub(super) backoff_count: u8,
    /// Whether a write was incomplete, and the writers have not been woken since.
    pub(super) is_blocked: bool,
    /// Whether a FIN follows `unsent`.
    pub(super) is_fin_pending: bool,
}

impl Sender {
    pub(super) fn new() -> Self {
        Self {
            initial_sequence: 0,
            unacknowledged: 0,
            next: 0,
            window_end: 0,
            short_segment_end: 0,
            sent: VecDeque::new(),
            unsent: UnsentQueue::default(),
            recovery: Box::default(),
            deadline_ns: NEVER,
            wait_start_ns: 0,
            round_trip: RoundTripEstimate::default(),
            congestion_window: CongestionWindow::new(),
            outstanding_count: 0,
            retransmission_count: 0,
            segment_size: MAX_SEGMENT_LENGTH,
            max_window: 0,
            buffer_size: INITIAL_BUFFER_SIZE,
            unsent_limit: u32::MAX,
            phase: Phase::Open,
            short_segment_policy: ShortSegmentPolicy::Nagle,
            timer: SenderTimer::Handshake,
            backoff_count: 0,
            is_blocked: false,
            is_fin_pending: false,
        }
    }

    pub(super) fn set_initial_state(&mut self, initial_sequence: u64, segment_size: u32) {
        self.initial_sequence = initial_sequence;
        self.unacknowledged = initial_sequence;
        self.next = initial_sequence + 1;
        self.segment_size = segment_size;
    }

    pub(super) fn acknowledge_syn(&mut self, header: &SegmentHeader, effects: &Effects) {
        self.unacknowledged = self.next;
        (self.window_end, self.max_window) = (self.next + u64::from(header.window), header.window);
        self.round_trip = RoundTripEstimate::new(effects.get_timestamp().wrapping_sub(header.timestamp_echo));
        self.congestion_window.last_send_ms = to_milliseconds(effects.now_ns);
        self.backoff_count = 0;
        self.deadline_ns = NEVER;
    }

    pub(super) fn discard_data(&mut self) {
        (self.sent, self.unsent, self.recovery.scoreboard, self.outstanding_count) = Default::default();
        (self.phase, self.is_blocked, self.is_fin_pending) = (Phase::Open, false, false);
        self.deadline_ns = NEVER;
    }

    /// The number of segments that are in the network.
    #[inline]
    pub(super) fn get_flight_count(&self) -> u32 {
        let departed_count = if self.phase == Phase::Open { 0 } else { self.recovery.scoreboard.get_departed_count() };
        self.outstanding_count - departed_count
    }

    /// The number of segments for which the congestion window has room.
    #[inline]
    pub(super) fn get_congestion_allowance(&self) -> u32 {
        self.congestion_window.size.saturating_sub(self.get_flight_count())
    }

    /// The number of segments that a packet with `length` bytes of data represents.
    #[inline]
    pub(super) fn count_segments(&self, length: u32) -> u32 {
        if length <= self.segment_size { 1 } else { length.div_ceil(self.segment_size) }
    }

    /// Returns how many of `pending_length` bytes the next packet carries. The first `block_length` can form a burst.
    #[inline]
    fn get_sendable_length(&self, pending_length: usize, block_length: usize, effects: &Effects) -> usize {
        if pending_length == 0 {
            return 0;
        }
        let segment_size = self.segment_size as usize;
        let packet_limit = match self.phase {
            Phase::Open if effects.can_aggregate => MAX_SEGMENT_LENGTH as usize,
            Phase::Open => block_length.max(segment_size),
            _ => segment_size,
        };
        let window =
            ((self.window_end - self.next) as usize).min(self.get_congestion_allowance() as usize * segment_size);
        let length = pending_length.min(packet_limit).min(window);
        let allows_short_segment = match self.short_segment_policy {
            _ if length < pending_length => length < segment_size && self.sent.is_empty(),
            ShortSegmentPolicy::NoDelay => true,
            ShortSegmentPolicy::Nagle => self.short_segment_end <= self.unacknowledged || self.is_fin_pending,
            ShortSegmentPolicy::Cork => self.is_fin_pending,
        };
        if allows_short_segment { length } else { length - length % segment_size }
    }

    /// Precedes the attempt to send new data.
    #[inline]
    fn start_transmission(&mut self, now_ns: u64) {
        if self.outstanding_count == 0 && self.window_end > self.next {
            self.congestion_window.end_idle_time(now_ns, || self.round_trip.get_timeout_ns(0));
        }
    }

    /// Follows the transmission of one or more segments.
    #[inline]
    fn finish_transmission(&mut self, now_ns: u64) {
        self.congestion_window.record_usage(self.outstanding_count, self.get_congestion_allowance() == 0, now_ns);
        if self.phase == Phase::Open {
            self.set_probe_timer(now_ns);
        }
    }

    /// Takes a sample from an acknowledgment of `delivered_count` new segments, the first sent at `sent_timestamp`.
    #[inline]
    pub(super) fn measure_round_trip(
        &mut self,
        sent_timestamp: Option<u32>,
        delivered_count: u32,
        now_ns: u64,
    ) -> Acknowledgment {
        let mut sample_us = self.round_trip.mean_us;
        if let Some(timestamp) = sent_timestamp {
            sample_us = to_timestamp(now_ns).wrapping_sub(timestamp);
            self.round_trip.add_sample(sample_us, || 1 + self.outstanding_count / delivered_count.max(1));
            self.backoff_count = 0;
        }
        let &mut Self { unacknowledged, next, .. } = self;
        Acknowledgment {
            now_ns,
            delivered_count,
            sample_us,
            min_round_trip_us: self.round_trip.min_us,
            unacknowledged,
            next,
        }
    }

    #[inline]
    pub(super) fn process_acknowledgment(&mut self, header: &SegmentHeader, effects: &mut Effects) {
        let now_ns = effects.now_ns;
        self.window_end = self.window_end.max(header.acknowledgment + u64::from(header.window));
        // One acknowledgment may stand for several, the first of which would have announced this much.
        self.max_window = self.max_window.max((self.window_end - self.unacknowledged) as u32);
        if header.sack_offsets != [0; 2] || self.phase != Phase::Open {
            self.process_irregular_acknowledgment(header, now_ns, &mut effects.block_pool);
        } else if header.acknowledgment > self.unacknowledged {
            self.unacknowledged = header.acknowledgment;
            let mut delivered_count = 0;
            while let Some(segment) = self.sent.pop_front_if(|segment| segment.end <= header.acknowledgment) {
                delivered_count += u32::from(segment.segment_count);
                effects.block_pool.retain_if_last(segment.data.get_block());
            }
            if let Some(first) = self.sent.front_mut() {
                delivered_count += first.remove_acknowledged_segments(header.acknowledgment, self.segment_size);
            }
            self.outstanding_count -= delivered_count;
            let acknowledgment = self.measure_round_trip(Some(header.timestamp_echo), delivered_count, now_ns);
            self.congestion_window.advance_round(delivered_count);
            self.congestion_window.grow_if_used(acknowledgment);
            self.start_waiting(now_ns);
        }
    }
}

impl Connection {
    /// Whether writing `length` more bytes can produce consecutive segments.
    #[inline]
    pub(in crate::network::tcp) fn exceeds_one_segment(&self, length: usize) -> bool {
        self.sender.unsent.len() + length > self.sender.segment_size as usize
    }

    /// Copies the part of `data` that can be sent at once only into its packets. Returns the remainder.
    #[inline]
    pub(super) fn send_directly<'a>(&mut self, data: &'a [u8], effects: &mut Effects) -> &'a [u8] {
        self.sender.start_transmission(effects.now_ns);
        let mut remainder = data;
        while let length @ 1.. = self.sender.get_sendable_length(remainder.len(), 0, effects) {
            self.send_new_segment([&remainder[..length], &[]], effects);
            remainder = &remainder[length..];
        }
        if remainder.len() < data.len() {
            self.sender.finish_transmission(effects.now_ns);
        }
        remainder
    }

    /// Sends the concatenation of `parts`, or a FIN if that is empty.
    #[inline(always)]
    fn send_new_segment(&mut self, parts: [&[u8]; 2], effects: &mut Effects) {
        let mut outgoing = self.create_data_packet(self.sender.next, parts, effects);
        let data = SentData::Packet(outgoing.packet.share_payload());
        effects.packets.push(outgoing);
        self.record_new_data(data, (parts[0].len() + parts[1].len()) as u32, effects);
    }

    #[inline(always)]
    fn send_burst(&mut self, data: BlockSlice, effects: &mut Effects) {
        let (header, length) = (self.receiver.create_header(self.sender.next, SegmentHeader::ACK, effects), data.len());
        effects.packets.push(Packet::create_burst(&header, data.clone()));
        self.record_new_data(SentData::Block(data), length as u32, effects);
    }

    /// Records the first transmission of `data_length` bytes, or of a FIN if that is 0.
    #[inline(always)]
    fn record_new_data(&mut self, data: SentData, data_length: u32, effects: &mut Effects) {
        let sender = &mut self.sender;
        if sender.outstanding_count == 0 {
            (sender.wait_start_ns, sender.backoff_count) = (effects.now_ns, 0);
        }
        let segment_count = sender.count_segments(data_length);
        sender.next += u64::from(data_length.max(1));
        sender.outstanding_count += segment_count;
        if data_length < segment_count * sender.segment_size {
            sender.short_segment_end = sender.next;
        }
        effects.sent_pool.provide_capacity(&mut sender.sent);
        sender.sent.push_back(SentSegment {
            data,
            end: sender.next,
            sent_ns: effects.now_ns,
            retransmission_count: sender.retransmission_count,
            segment_count: segment_count as u16,
            state: SegmentState::Sent,
            was_retransmitted: false,
        });
        self.counters.sent.add_segments(segment_count, data_length > 0);
        self.receiver.detect_reply(effects.now_ns);
    }

    #[inline(always)]
    pub(super) fn create_data_packet(
        &mut self,
        sequence: u64,
        parts: [&[u8]; 2],
        effects: &Effects,
    ) -> OutgoingSegment {
        let is_fin = parts[0].is_empty() && parts[1].is_empty();
        let flags = SegmentHeader::ACK | if is_fin { SegmentHeader::FIN } else { 0 };
        Packet::create_segment(&self.receiver.create_header(sequence, flags, effects), parts)
    }

    /// Sends the retransmissions, buffered data and FIN that the windows allow, and wakes writers that then have room.
    #[inline]
    pub(super) fn send_pending(&mut self, effects: &mut Effects) {
        let sender = &self.sender;
        if sender.phase != Phase::Open || !sender.unsent.is_empty() || sender.is_fin_pending || sender.is_blocked {
            self.drain_send_buffer(effects);
        }
    }

    #[inline(never)]
    fn drain_send_buffer(&mut self, effects: &mut Effects) {
        let (flight_count, phase) = (self.sender.get_flight_count(), self.sender.phase);
        if phase != Phase::Open {
            self.retransmit_lost_segments(effects);
        } else if !self.sender.unsent.is_empty() {
            self.sender.start_transmission(effects.now_ns);
        }
        self.send_buffered_data(effects);
        if let sent_count @ 1.. = self.sender.get_flight_count() - flight_count {
            self.sender.finish_transmission(effects.now_ns);
            if phase == Phase::FastRecovery {
                self.sender.recovery.reduction.sent_count += sent_count;
            }
        }
        if self.sender.deadline_ns == NEVER {
            self.sender.start_waiting(effects.now_ns);
        }
        if self.sender.is_blocked {
            self.unblock_writers(effects);
        }
    }

    pub(super) fn send_buffered_data(&mut self, effects: &mut Effects) {
        let mut unsent = std::mem::take(&mut self.sender.unsent);
        while let length @ 1.. =
            self.sender.get_sendable_length(unsent.len(), unsent.get_first_block().map_or(0, BlockSlice::len), effects)
        {
            // An aggregate is one packet, whereas a burst is a packet per segment.
            match (!effects.can_aggregate).then(|| unsent.pop_segments(length)).flatten() {
                Some(data) => self.send_burst(data, effects),
                None => unsent.pop_bytes(length, effects, |parts, effects| self.send_new_segment(parts, effects)),
            }
        }
        unsent.release_buffers(effects);
        self.sender.unsent = unsent;
        if self.sender.unsent.is_empty() && std::mem::take(&mut self.sender.is_fin_pending) {
            self.send_new_segment([&[], &[]], effects);
        }
    }

    /// Runs `operation` with `policy` in place of the one that the options select.
    pub(super) fn with_policy<T>(&mut self, policy: ShortSegmentPolicy, operation: impl FnOnce(&mut Self) -> T) -> T {
        let previous = std::mem::replace(&mut self.sender.short_segment_policy, policy);
        let output = operation(self);
        self.sender.short_segment_policy = previous;
        output
    }

    /// Sends the buffered data that the windows allow, including a short last segment.
    pub(super) fn push_pending(&mut self, effects: &mut Effects) {
        self.with_policy(ShortSegmentPolicy::NoDelay, |connection| connection.send_pending(effects));
    }
}
