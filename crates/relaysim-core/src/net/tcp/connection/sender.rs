//! The sending half: the send buffer, segmentation, Nagle's algorithm and cumulative acknowledgments.
//!
//! Invariant: once the connection is established, `sent` covers `unacknowledged..next`, and `unsent` follows it.

use super::congestion::{CongestionWindow, RoundTripEstimate};
use super::recovery::{Recovery, SegmentState, SentSegment};
use super::timers::SenderTimer;
use super::{Connection, Effects, NEVER};
use crate::net::errno::Errno;
use crate::net::packet::{OutgoingSegment, Packet};
use crate::net::tcp::TcpOption;
use relaysim_model::SegmentHeader;
use std::collections::VecDeque;
use std::io::IoSlice;

/// The segment size of Linux's loopback interface, and the limit of an aggregate.
pub(in crate::net::tcp) const MAX_SEGMENT_LENGTH: u32 = 65_483;
/// The default and the maximum of `tcp_wmem`.
const INITIAL_CAPACITY: u32 = 16 << 10;
const MAX_CAPACITY: u32 = 4 << 20;
/// The size to which Linux tunes the buffer of a new connection over Ethernet.
const MIN_TUNED_CAPACITY: u32 = 87_040;

pub(super) struct Sender {
    pub(super) initial_sequence: u64,
    /// `SND.UNA`.
    pub(super) unacknowledged: u64,
    /// `SND.NXT`.
    pub(super) next: u64,
    /// The end of the peer's window.
    window_end: u64,
    /// The end of the last segment that was shorter than `segment_size`.
    short_segment_end: u64,
    pub(super) sent: VecDeque<SentSegment>,
    pub(super) unsent: VecDeque<u8>,
    pub(super) recovery: Option<Box<Recovery>>,
    pub(super) deadline_ns: u64,
    /// When the connection started to wait for its next acknowledgment of new data.
    pub(super) wait_start_ns: u64,
    pub(super) round_trip: RoundTripEstimate,
    pub(super) congestion_window: CongestionWindow,
    /// The MSS.
    pub(super) segment_size: u32,
    pub(super) capacity: u32,
    pub(super) timer: SenderTimer,
    pub(super) backoff_count: u8,
    /// How long a segment may be reordered before it counts as lost, in quarters of the round-trip time.
    pub(super) reorder_window_steps: u8,
    /// Whether a write has filled the buffer, and less than a third of it has been freed since.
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
            unsent: VecDeque::new(),
            recovery: None,
            deadline_ns: NEVER,
            wait_start_ns: 0,
            round_trip: RoundTripEstimate::default(),
            congestion_window: CongestionWindow::new(0),
            segment_size: MAX_SEGMENT_LENGTH,
            capacity: INITIAL_CAPACITY,
            timer: SenderTimer::Handshake,
            backoff_count: 0,
            reorder_window_steps: 1,
            is_blocked: false,
            is_fin_pending: false,
        }
    }

    pub(super) fn set_initial_state(&mut self, initial_sequence: u64, segment_size: u32) {
        self.initial_sequence = initial_sequence;
        self.unacknowledged = initial_sequence;
        self.next = initial_sequence + 1;
        self.segment_size = segment_size;
        self.congestion_window = CongestionWindow::new(segment_size);
    }

    pub(super) fn acknowledge_syn(&mut self, header: &SegmentHeader, effects: &Effects) {
        self.unacknowledged = self.next;
        self.window_end = self.next + u64::from(header.window);
        self.round_trip = RoundTripEstimate::new(effects.get_timestamp().wrapping_sub(header.timestamp_echo));
        self.backoff_count = 0;
        self.deadline_ns = NEVER;
    }

    pub(super) fn discard_data(&mut self) {
        (self.sent, self.unsent, self.recovery) = Default::default();
        self.is_fin_pending = false;
        self.deadline_ns = NEVER;
    }

    #[inline]
    fn get_buffered_length(&self) -> usize {
        (self.next - self.unacknowledged) as usize + self.unsent.len()
    }

    /// The part of the congestion window that segments in flight do not use.
    #[inline]
    pub(super) fn get_congestion_allowance(&self) -> usize {
        let departed_length = self.recovery.as_ref().map_or(0, |recovery| recovery.departed_length);
        let flight_length = ((self.next - self.unacknowledged) as u32).saturating_sub(departed_length);
        self.congestion_window.size.saturating_sub(flight_length) as usize
    }
}

impl Connection {
    /// Whether writing `length` more bytes can produce consecutive segments.
    #[inline]
    pub(in crate::net::tcp) fn exceeds_one_segment(&self, length: usize) -> bool {
        self.sender.unsent.len() + length > self.sender.segment_size as usize
    }

    /// The `writev` system call.
    #[inline]
    pub(in crate::net::tcp) fn write(
        &mut self,
        buffers: &[IoSlice<'_>],
        effects: &mut Effects,
    ) -> Result<usize, Errno> {
        if !self.can_write() {
            let error = if self.is_connecting() { Errno::WouldBlock } else { Errno::BrokenPipe };
            return Err(self.error.take().unwrap_or(error));
        }
        let free_length = (self.sender.capacity as usize).saturating_sub(self.sender.get_buffered_length());
        let mut written_length = 0;
        for buffer in buffers {
            let mut data = &buffer[..buffer.len().min(free_length - written_length)];
            written_length += data.len();
            self.sender.is_blocked |= data.len() < buffer.len();
            // Data that can be sent at once is copied only into its packet.
            if buffers.len() == 1 && self.sender.unsent.is_empty() {
                while let length @ 1.. = self.get_sendable_length(data.len(), effects) {
                    self.send_new_segment([&data[..length], &[]], effects);
                    data = &data[length..];
                }
            }
            if !data.is_empty() {
                self.sender.unsent.extend(data);
            }
        }
        self.send_pending(effects);
        if written_length == 0 && self.sender.is_blocked { Err(Errno::WouldBlock) } else { Ok(written_length) }
    }

    /// Returns how many of `pending_length` bytes the next packet carries.
    #[inline]
    fn get_sendable_length(&self, pending_length: usize, effects: &Effects) -> usize {
        if pending_length == 0 {
            return 0;
        }
        let sender = &self.sender;
        let segment_size = sender.segment_size as usize;
        let packet_limit = if effects.can_aggregate { MAX_SEGMENT_LENGTH as usize } else { segment_size };
        let window = (sender.window_end - sender.next) as usize;
        let length = pending_length.min(packet_limit).min(window).min(sender.get_congestion_allowance());
        let allows_short_segment = if length == pending_length {
            // Nagle's algorithm, in Minshall's form.
            sender.short_segment_end <= sender.unacknowledged
                || sender.is_fin_pending
                || self.options.is_enabled(TcpOption::NoDelay)
        } else {
            length < segment_size && sender.sent.is_empty()
        };
        if allows_short_segment { length } else { length - length % segment_size }
    }

    /// Sends the concatenation of `parts`, or a FIN if that is empty.
    #[inline(always)]
    fn send_new_segment(&mut self, parts: [&[u8]; 2], effects: &mut Effects) {
        let data_length = (parts[0].len() + parts[1].len()) as u32;
        let outgoing = self.create_data_packet(self.sender.next, parts, effects);
        let sender = &mut self.sender;
        sender.next += u64::from(data_length.max(1));
        if data_length < sender.segment_size || !data_length.is_multiple_of(sender.segment_size) {
            sender.short_segment_end = sender.next;
        }
        sender.sent.push_back(SentSegment {
            payload: outgoing.packet.share_payload(),
            end: sender.next,
            sent_ns: effects.now_ns,
            state: SegmentState::InFlight,
            is_retransmitted: false,
        });
        effects.packets.push(outgoing);
        if sender.sent.len() == 1 {
            (sender.wait_start_ns, sender.backoff_count) = (effects.now_ns, 0);
            sender.restart_timer(effects.now_ns);
        } else if sender.sent.len() == 2 && sender.timer == SenderTimer::TailProbe {
            sender.deadline_ns = sender.deadline_ns.min(effects.now_ns + sender.get_probe_timeout_ns());
        }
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

    /// Sends the retransmissions, buffered data and FIN that the windows allow.
    #[inline]
    pub(super) fn send_pending(&mut self, effects: &mut Effects) {
        if self.sender.recovery.is_some() || !self.sender.unsent.is_empty() || self.sender.is_fin_pending {
            self.drain_send_buffer(effects);
        }
    }

    #[inline(never)]
    fn drain_send_buffer(&mut self, effects: &mut Effects) {
        self.retransmit_lost_segments(effects);
        let mut unsent = std::mem::take(&mut self.sender.unsent);
        while let length @ 1.. = self.get_sendable_length(unsent.len(), effects) {
            let (front, back) = unsent.as_slices();
            let front_length = front.len().min(length);
            self.send_new_segment([&front[..front_length], &back[..length - front_length]], effects);
            unsent.drain(..length);
        }
        self.sender.unsent = unsent;
        if self.sender.unsent.is_empty() && std::mem::take(&mut self.sender.is_fin_pending) {
            self.send_new_segment([&[], &[]], effects);
        }
        if self.sender.deadline_ns == NEVER {
            self.sender.wait_start_ns = effects.now_ns;
            self.sender.restart_timer(effects.now_ns);
        }
    }

    #[inline]
    pub(super) fn process_acknowledgment(&mut self, header: &SegmentHeader, effects: &mut Effects) {
        let sender = &mut self.sender;
        sender.window_end = sender.window_end.max(header.acknowledgment + u64::from(header.window));
        if header.acknowledgment > sender.unacknowledged {
            self.remove_acknowledged_data(header, effects);
        }
        if header.sack_offsets[1] != 0 || self.sender.recovery.is_some() {
            self.sender.update_recovery(header, effects.now_ns);
        }
    }

    #[inline]
    fn remove_acknowledged_data(&mut self, header: &SegmentHeader, effects: &mut Effects) {
        let sender = &mut self.sender;
        let acknowledged_length = (header.acknowledgment - sender.unacknowledged) as u32;
        let usable_length = sender.get_buffered_length().min((sender.window_end - sender.unacknowledged) as usize);
        sender.unacknowledged = header.acknowledgment;
        sender.round_trip.add_sample(effects.get_timestamp().wrapping_sub(header.timestamp_echo));
        while let Some(segment) = sender.sent.pop_front_if(|segment| segment.end <= header.acknowledgment) {
            if let Some(recovery) = &mut sender.recovery {
                recovery.record_delivery(&segment, header);
            }
        }
        (sender.wait_start_ns, sender.backoff_count) = (effects.now_ns, 0);
        sender.restart_timer(effects.now_ns);
        // The congestion window grows only while it is what limits the sender.
        if usable_length > sender.congestion_window.size as usize / 2 {
            sender.congestion_window.increase_size(acknowledged_length, sender.segment_size);
            self.grow_send_buffer();
        }
        let sender = &mut self.sender;
        if sender.is_blocked && sender.get_buffered_length() <= sender.capacity as usize / 3 * 2 {
            sender.is_blocked = false;
            effects.wakes_writers = true;
        }
    }

    pub(super) fn grow_send_buffer(&mut self) {
        if self.options.get_fixed_size(TcpOption::SendBufferSize).is_none() {
            let tuned_capacity = (2 * self.sender.congestion_window.size).clamp(MIN_TUNED_CAPACITY, MAX_CAPACITY);
            self.sender.capacity = self.sender.capacity.max(tuned_capacity);
        }
    }
}
