//! The receiving half: reassembly, the window, delayed acknowledgments and reads.
//!
//! Invariants:
//! - `queue` holds the packets that cover `read_sequence..next`, in order. They may overlap.
//! - `window_end` never decreases.

use super::congestion::INITIAL_SIZE;
use super::reassembly::Reassembly;
use super::recovery::DUPLICATE_THRESHOLD;
use super::sender::{MAX_SEGMENT_LENGTH, Sender};
use super::timers::get_expiry_ns;
use super::{Connection, Effects, MILLISECOND_NS, NEVER, ReadSplitter, State};
use crate::network::ReceiveMode;
use crate::network::data_block::BlockPool;
use crate::network::errno::Errno;
use crate::network::packet::{Packet, PacketQueue};
use crate::network::tcp::TcpOption;
use relaysim_model::SegmentHeader;
use std::ops::Range;

/// `TCP_DELACK_MIN`.
pub(super) const ACKNOWLEDGMENT_DELAY_NS: u64 = 40 * MILLISECOND_NS;
/// The default and the maximum of `tcp_rmem`.
const INITIAL_BUFFER_SIZE: u32 = 128 << 10;
const MAX_BUFFER_SIZE: u32 = 6 << 20;
/// The acknowledgment of this many segments does not wait for the end of the instant.
const MAX_DEFERRED_COUNT: u32 = 4;
/// `TCP_MAX_QUICKACKS`.
const QUICK_ACKNOWLEDGMENT_COUNT: u8 = 16;

pub(super) struct Receiver {
    /// The sequence number of the first byte.
    pub(super) first_sequence: u64,
    /// `RCV.NXT`.
    pub(super) next: u64,
    pub(super) read_sequence: u64,
    pub(super) window_end: u64,
    queue: PacketQueue,
    reassembly: Option<Box<Reassembly>>,
    pub(super) acknowledgment_deadline_ns: u64,
    /// When data last arrived in order.
    pub(super) last_data_ns: u64,
    unacknowledged_length: u32,
    timestamp_echo: u32,
    /// The data that the buffer holds.
    capacity: u32,
    /// The bytes read since `measurement_timestamp`, from which the buffer is tuned.
    measured_length: u32,
    measurement_timestamp: u32,
    /// The most that was read in one round trip.
    pub(super) max_measured_length: u32,
    /// Whether data has arrived that the peer sent after it received a segment from `measurement_timestamp` or later.
    is_measurement_complete: bool,
    /// The number of segments that are still acknowledged without delay, because the peer is probably in slow start.
    quick_count: u8,
    pub(super) splitter: ReadSplitter,
    /// Whether the last read was split, so that the remainder is yet to arrive.
    is_split: bool,
    /// Whether a peek has seen queued data, which a read must then return whole.
    is_peeked: bool,
    /// Linux's ping-pong mode: the process replies to what it receives, so an acknowledgment waits for the reply.
    pub(super) is_interactive: bool,
    pub(super) has_fin: bool,
    /// `RCV_SHUTDOWN`: a read does not block.
    pub(super) is_shut_down: bool,
}

/// The eighths of a buffer that hold data. Linux charges a 1,448-byte segment with the 2,304 bytes that it allocates.
fn get_data_eighths(segment_size: u32) -> u32 {
    if segment_size == MAX_SEGMENT_LENGTH { 8 } else { 5 }
}

impl Receiver {
    pub(super) fn new() -> Self {
        Self {
            first_sequence: 0,
            next: 0,
            read_sequence: 0,
            window_end: 0,
            queue: PacketQueue::default(),
            reassembly: None,
            acknowledgment_deadline_ns: NEVER,
            last_data_ns: NEVER,
            unacknowledged_length: 0,
            timestamp_echo: 0,
            capacity: INITIAL_BUFFER_SIZE,
            measured_length: 0,
            measurement_timestamp: 0,
            max_measured_length: 0,
            is_measurement_complete: false,
            quick_count: 0,
            splitter: ReadSplitter::disabled(),
            is_split: false,
            is_peeked: false,
            is_interactive: false,
            has_fin: false,
            is_shut_down: false,
        }
    }

    pub(super) fn set_initial_state(&mut self, segment_size: u32, splitter: ReadSplitter) {
        self.set_buffer_size(INITIAL_BUFFER_SIZE, segment_size);
        self.max_measured_length = (INITIAL_SIZE * segment_size).min(self.capacity / 2);
        self.splitter = splitter;
    }

    /// `SO_RCVBUF`, as `getsockopt` returns it.
    pub(super) fn get_buffer_size(&self, segment_size: u32) -> u32 {
        self.capacity * 8 / get_data_eighths(segment_size)
    }

    pub(super) fn set_buffer_size(&mut self, size: u32, segment_size: u32) {
        self.capacity = size * get_data_eighths(segment_size) / 8;
    }

    pub(super) fn synchronize_sequence(&mut self, syn: &SegmentHeader) {
        self.next = syn.sequence + 1;
        (self.first_sequence, self.read_sequence) = (self.next, self.next);
        self.window_end = self.next;
        self.timestamp_echo = syn.timestamp;
    }

    #[inline]
    pub(super) fn get_queued_length(&self) -> usize {
        (self.next - self.read_sequence) as usize - usize::from(self.has_fin)
    }

    /// Returns the header of an outgoing segment, which acknowledges all that has arrived.
    #[inline]
    pub(super) fn create_header(&mut self, sequence: u64, flags: u8, effects: &Effects) -> SegmentHeader {
        self.acknowledgment_deadline_ns = NEVER;
        self.unacknowledged_length = 0;
        self.window_end = self.window_end.max(self.read_sequence + u64::from(self.capacity));
        let to_offset = |sequence: u64| sequence.saturating_sub(self.next) as u32;
        let block = self.reassembly.as_ref().map(|reassembly| &reassembly.latest_block);
        SegmentHeader {
            sequence,
            acknowledgment: self.next,
            window: to_offset(self.window_end),
            flags,
            sack_offsets: block.map_or([0; 2], |block| [block.start, block.end].map(to_offset)),
            timestamp: effects.get_timestamp(),
            timestamp_echo: self.timestamp_echo,
        }
    }

    /// Enters ping-pong mode if data that is sent now is a reply.
    #[inline]
    pub(super) fn detect_reply(&mut self, now_ns: u64) {
        self.is_interactive |= now_ns.abs_diff(self.last_data_ns) < ACKNOWLEDGMENT_DELAY_NS;
    }

    /// An acknowledgment echoes the oldest segment that waits for it, or else the latest one that was in order.
    #[inline]
    pub(super) fn record_timestamp(&mut self, header: &SegmentHeader, length: u64) {
        if self.acknowledgment_deadline_ns == NEVER && self.next.wrapping_sub(header.sequence) <= length {
            self.timestamp_echo = header.timestamp;
        }
    }

    /// Whether every sequence number of `range` has arrived before.
    #[inline]
    pub(super) fn is_duplicate(&self, range: &Range<u64>) -> bool {
        range.end <= self.next || self.reassembly.as_ref().is_some_and(|reassembly| reassembly.contains_range(range))
    }

    /// Stores a new segment with `length` bytes of data, or a FIN. Returns whether it must be acknowledged at once.
    #[inline]
    pub(super) fn insert_segment(
        &mut self,
        header: &SegmentHeader,
        length: u64,
        packet: Packet,
        sender: &Sender,
        effects: &mut Effects,
    ) -> bool {
        if self.acknowledgment_deadline_ns == NEVER {
            self.acknowledgment_deadline_ns = get_expiry_ns(effects.now_ns, ACKNOWLEDGMENT_DELAY_NS);
        }
        self.is_measurement_complete |=
            !super::is_timestamp_before(header.timestamp_echo, self.measurement_timestamp, effects.now_ns);
        // A FIN carries no data, and takes one sequence number.
        let range = header.sequence..header.sequence + length.max(1);
        if range.start != self.next || self.reassembly.is_some() {
            self.reassemble_segment(range, packet, effects);
            effects.defers_acknowledgment = self.get_compressed_block().is_some();
            return !effects.defers_acknowledgment;
        }
        let idle_ns = effects.now_ns.abs_diff(self.last_data_ns);
        self.append_segment(range.end, packet, effects);
        self.unacknowledged_length += length as u32;
        let mut is_due = self.unacknowledged_length > sender.segment_size;
        // One lost acknowledgment must not stall a whole window. The path of an aggregate has no loss.
        let mut is_urgent = self.unacknowledged_length >= MAX_DEFERRED_COUNT * sender.segment_size
            && length <= sender.segment_size.into();
        if !self.is_interactive {
            let was_idle = idle_ns > sender.round_trip.get_timeout_ns(0);
            let quick_count = if was_idle { QUICK_ACKNOWLEDGMENT_COUNT } else { self.quick_count };
            self.quick_count = u32::from(quick_count).saturating_sub(sender.count_segments(length as u32)) as u8;
            is_urgent |= length < sender.segment_size.into() || quick_count > 0 && self.quick_count == 0;
            // Segments that arrive together are acknowledged together, so the last of them does not wait.
            is_due |= self.quick_count > 0 || idle_ns == 0;
        }
        effects.defers_acknowledgment = is_due && !is_urgent;
        is_urgent
    }

    /// Linux's SACK compression: after three duplicate acknowledgments, segments that arrive together share one.
    /// Returns the block that waits for it.
    #[inline]
    pub(super) fn get_compressed_block(&self) -> Option<&Range<u64>> {
        let reassembly = self.reassembly.as_ref().filter(|_| self.acknowledgment_deadline_ns != NEVER)?;
        (reassembly.out_of_order_count > DUPLICATE_THRESHOLD).then_some(&reassembly.latest_block)
    }

    #[inline]
    fn append_segment(&mut self, end: u64, packet: Packet, effects: &mut Effects) {
        self.next = end;
        effects.wakes_readers = true;
        if packet.get_data_length() == 0 {
            (self.has_fin, self.is_shut_down) = (true, true);
        } else {
            self.last_data_ns = effects.now_ns;
            self.queue.push_back(packet);
        }
    }

    #[cold]
    fn reassemble_segment(&mut self, range: Range<u64>, packet: Packet, effects: &mut Effects) {
        let mut reassembly = self.reassembly.take().unwrap_or_default();
        reassembly.insert_segment(range, packet, self.next);
        while let Some((end, packet)) = reassembly.pop_segment(self.next) {
            if end > self.next {
                self.append_segment(end, packet, effects);
            }
        }
        self.reassembly = Some(reassembly).filter(|reassembly| !reassembly.is_empty());
    }

    #[inline]
    pub(super) fn restart_measurement(&mut self, now_ns: u64) {
        (self.measured_length, self.measurement_timestamp) = (0, super::to_timestamp(now_ns));
        self.is_measurement_complete = false;
    }

    /// The queued length, less the end of the last segment if that has just arrived and is chosen to be split.
    #[inline]
    fn draw_readable_length(&mut self, max_length: usize, now_ns: u64) -> usize {
        let queued_length = self.get_queued_length();
        let can_split = self.last_data_ns == now_ns && queued_length <= max_length && !self.is_peeked;
        let deferred_length = self.queue.back().filter(|_| can_split).map_or(0, |packet| {
            self.splitter.draw_deferred_length((usize::from(packet.length) - SegmentHeader::LENGTH).min(queued_length))
        });
        self.is_split = deferred_length > 0;
        (queued_length - deferred_length).min(max_length)
    }

    /// Passes the first `length` queued bytes to `copy`. Returns the number of packets that they exhaust.
    #[inline]
    fn copy_data(&self, length: usize, mut copy: impl FnMut(&[u8])) -> usize {
        let (mut sequence, end) = (self.read_sequence, self.read_sequence + length as u64);
        let (mut packet_count, mut segments) = (0, self.queue.list_segments());
        // The data of consecutive segments is passed in one call if it is adjacent in `pending_memory`.
        let (mut pending_memory, mut pending_range) = (&[][..], 0..0);
        while sequence < end {
            let (first_sequence, memory, range) = segments.next().expect("the queue holds `length` bytes");
            let start = range.start + (sequence - first_sequence) as usize;
            if !std::ptr::eq(memory, pending_memory) || start != pending_range.end {
                if !pending_range.is_empty() {
                    copy(&pending_memory[pending_range.clone()]);
                }
                (pending_memory, pending_range.start) = (memory, start);
            }
            pending_range.end = range.end.min(start + (end - sequence) as usize);
            sequence += (pending_range.end - start) as u64;
            packet_count += usize::from(pending_range.end == range.end);
        }
        if !pending_range.is_empty() {
            copy(&pending_memory[pending_range]);
        }
        packet_count
    }
}

impl Connection {
    /// Returns whether the previous read was split, once. The reader then yields before it gets the remainder.
    #[inline]
    pub(in crate::network::tcp) fn take_split(&mut self) -> bool {
        std::mem::take(&mut self.receiver.is_split)
    }

    /// Whether no reply has carried the acknowledgment that [`Effects::defers_acknowledgment`] announced.
    #[inline]
    pub(in crate::network::tcp) fn has_deferred_acknowledgment(&self) -> bool {
        let receiver = &self.receiver;
        let delayed_length = if receiver.is_interactive { self.sender.segment_size } else { 0 };
        // An acknowledgment that would reduce the window waits for a read, unless it is a quick one.
        let is_quick = receiver.quick_count > 0 && !receiver.is_interactive;
        let unread_length = if is_quick { 0 } else { receiver.get_queued_length() as u32 };
        let is_compressed = receiver.get_compressed_block().is_some();
        (receiver.unacknowledged_length > delayed_length.max(unread_length) || is_compressed)
            && self.state != State::Closed
    }

    /// Reports that the segment with the sequence numbers `range` has arrived twice (RFC 2883).
    #[cold]
    pub(super) fn acknowledge_duplicate(&mut self, range: Range<u64>, effects: &mut Effects) {
        let receiver = &mut self.receiver;
        // The peer has retransmitted, possibly because an acknowledgment was delayed.
        (receiver.is_interactive, receiver.quick_count) = (false, QUICK_ACKNOWLEDGMENT_COUNT);
        let mut reply =
            receiver.create_header(self.sender.next, SegmentHeader::ACK | SegmentHeader::DUPLICATE, effects);
        reply.sack_offsets = [range.start, range.end].map(|sequence| sequence.wrapping_sub(receiver.next) as u32);
        self.send_header(&reply, effects);
    }

    /// The `recv` system call. It passes at most `max_length` bytes to `copy`, in parts.
    #[inline]
    pub(in crate::network::tcp) fn read(
        &mut self,
        mode: ReceiveMode,
        max_length: usize,
        copy: impl FnMut(&[u8]),
        now_ns: u64,
        block_pool: &mut BlockPool,
    ) -> Result<usize, Errno> {
        let receiver = &mut self.receiver;
        if receiver.queue.is_empty() {
            return self.read_empty_queue();
        }
        receiver.is_peeked |= mode == ReceiveMode::Peek;
        let length = receiver.draw_readable_length(max_length, now_ns);
        let packet_count = receiver.copy_data(length, copy);
        if mode == ReceiveMode::Consume {
            for packet in (0..packet_count).filter_map(|_| receiver.queue.pop_front()) {
                block_pool.retain_if_last(packet.get_block());
            }
            receiver.is_peeked &= !receiver.queue.is_empty();
            receiver.read_sequence += length as u64;
            receiver.measured_length = receiver.measured_length.saturating_add(length as u32);
            if receiver.is_measurement_complete && receiver.measured_length <= receiver.max_measured_length {
                receiver.restart_measurement(now_ns);
            }
        }
        Ok(length)
    }

    /// Whether [`Self::update_window`] must follow a read.
    #[inline]
    pub(in crate::network::tcp) fn needs_window_update(&self, now_ns: u64) -> bool {
        let (receiver, half_capacity) = (&self.receiver, self.receiver.capacity / 2);
        receiver.is_measurement_complete
            || receiver.window_end <= receiver.next + u64::from(half_capacity)
            || self.has_withheld_acknowledgment(now_ns)
    }

    /// Whether an acknowledgment of an earlier instant has waited for a read.
    #[inline]
    fn has_withheld_acknowledgment(&self, now_ns: u64) -> bool {
        self.receiver.unacknowledged_length > self.sender.segment_size && self.receiver.last_data_ns != now_ns
    }

    fn read_empty_queue(&mut self) -> Result<usize, Errno> {
        if self.receiver.has_fin {
            return Ok(0);
        }
        match self.error.take() {
            Some(error) => Err(error),
            None if self.receiver.is_shut_down => Ok(0),
            None if self.state == State::Unconnected => Err(Errno::NotConnected),
            None => Err(Errno::WouldBlock),
        }
    }

    /// Tunes the buffer to what is read in a round trip, and announces a larger buffer or a doubled window.
    pub(in crate::network::tcp) fn update_window(&mut self, effects: &mut Effects) {
        let receiver = &mut self.receiver;
        let previous_capacity = receiver.capacity;
        if receiver.is_measurement_complete && receiver.measured_length > receiver.max_measured_length {
            if self.options.get_explicit(TcpOption::ReceiveBufferSize).is_none() {
                // Two round trips of data, and twice the increase if the rate keeps growing by the same factor.
                let [length, previous] = [receiver.measured_length, receiver.max_measured_length]
                    .map(|length| u64::from(length.min(MAX_BUFFER_SIZE)));
                let capacity = 2 * length + 4 * length * (length - previous) / previous;
                let max_capacity = MAX_BUFFER_SIZE / 8 * get_data_eighths(self.sender.segment_size);
                receiver.capacity = receiver.capacity.max(capacity.min(max_capacity.into()) as u32);
            }
            receiver.max_measured_length = receiver.measured_length;
            receiver.restart_measurement(effects.now_ns);
        }
        let announced_window = receiver.window_end.saturating_sub(receiver.next) as u32;
        let window = receiver.capacity.saturating_sub(receiver.get_queued_length() as u32);
        let min_window = (2 * announced_window).max(self.sender.segment_size.min(receiver.capacity / 2));
        let has_grown = window >= min_window || receiver.capacity > previous_capacity;
        if (has_grown || self.has_withheld_acknowledgment(effects.now_ns))
            && !self.receiver.has_fin
            && self.state != State::Closed
        {
            self.send_acknowledgment(effects);
        }
    }
}
