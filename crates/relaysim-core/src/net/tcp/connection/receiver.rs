//! The receiving half: reassembly, the window, delayed acknowledgments and reads.
//!
//! Invariants:
//! - `queue` holds the packets that cover `read_sequence..next`, in order. They may overlap.
//! - `window_end` never decreases.

use super::{Connection, Effects, MILLISECOND_NS, NEVER, ReadSplitter, State};
use crate::net::ReceiveMode;
use crate::net::errno::Errno;
use crate::net::packet::Packet;
use crate::net::tcp::TcpOption;
use relaysim_model::SegmentHeader;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// `TCP_DELACK_MIN`.
pub(super) const ACKNOWLEDGMENT_DELAY_NS: u64 = 40 * MILLISECOND_NS;
/// The default and the maximum of `tcp_rmem`.
const INITIAL_CAPACITY: u32 = 128 << 10;
const MAX_CAPACITY: u32 = 6 << 20;

pub(super) struct Receiver {
    /// `RCV.NXT`.
    pub(super) next: u64,
    read_sequence: u64,
    pub(super) window_end: u64,
    queue: VecDeque<Packet>,
    reassembly: Option<Box<Reassembly>>,
    pub(super) acknowledgment_deadline_ns: u64,
    /// When data last arrived in order.
    last_data_ns: u64,
    unacknowledged_length: u32,
    timestamp_echo: u32,
    pub(super) capacity: u32,
    /// The bytes read since `measurement_timestamp`, from which the buffer is tuned.
    measured_length: u32,
    measurement_timestamp: u32,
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

/// The segments that follow a gap.
#[derive(Default)]
struct Reassembly {
    /// By the start and the end of their sequence numbers.
    packets: BTreeMap<(u64, u64), Packet>,
    /// Consecutive segments, up to the one that arrived last.
    latest_block: Range<u64>,
}

impl Receiver {
    pub(super) fn new() -> Self {
        Self {
            next: 0,
            read_sequence: 0,
            window_end: 0,
            queue: VecDeque::new(),
            reassembly: None,
            acknowledgment_deadline_ns: NEVER,
            last_data_ns: NEVER,
            unacknowledged_length: 0,
            timestamp_echo: 0,
            capacity: INITIAL_CAPACITY,
            measured_length: 0,
            measurement_timestamp: 0,
            splitter: ReadSplitter::disabled(),
            is_split: false,
            is_peeked: false,
            is_interactive: false,
            has_fin: false,
            is_shut_down: false,
        }
    }

    pub(super) fn synchronize_sequence(&mut self, syn: &SegmentHeader) {
        self.next = syn.sequence + 1;
        self.read_sequence = self.next;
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

    /// Stores a segment with `length` bytes of data, or a FIN. Returns whether it must be acknowledged at once.
    #[inline]
    pub(super) fn insert_segment(
        &mut self,
        header: &SegmentHeader,
        length: u64,
        packet: Packet,
        segment_size: u32,
        effects: &mut Effects,
    ) -> bool {
        if self.acknowledgment_deadline_ns == NEVER {
            self.acknowledgment_deadline_ns = effects.now_ns + ACKNOWLEDGMENT_DELAY_NS;
            self.timestamp_echo = header.timestamp;
        }
        // A FIN carries no data, and takes one sequence number.
        let range = header.sequence..header.sequence + length.max(1);
        if range.start != self.next || self.reassembly.is_some() {
            self.reassemble_segment(range, packet, effects);
            return true;
        }
        self.append_segment(range.end, packet, effects);
        self.unacknowledged_length += length as u32;
        let is_due = self.unacknowledged_length > segment_size;
        effects.defers_acknowledgment = is_due && self.is_interactive;
        !self.is_interactive && (is_due || length < segment_size.into())
    }

    #[inline]
    fn append_segment(&mut self, end: u64, packet: Packet, effects: &mut Effects) {
        self.next = end;
        effects.wakes_readers = true;
        if packet.decode_segment().1.is_empty() {
            (self.has_fin, self.is_shut_down) = (true, true);
        } else {
            self.last_data_ns = effects.now_ns;
            self.queue.push_back(packet);
        }
    }

    #[cold]
    fn reassemble_segment(&mut self, range: Range<u64>, packet: Packet, effects: &mut Effects) {
        if range.end <= self.next {
            return;
        }
        let mut reassembly = self.reassembly.take().unwrap_or_default();
        reassembly.packets.insert((range.start, range.end), packet);
        if range.start == reassembly.latest_block.end {
            reassembly.latest_block.end = range.end;
        } else if range.start > self.next {
            reassembly.latest_block = range;
        }
        while let Some(entry) = reassembly.packets.first_entry().filter(|entry| entry.key().0 <= self.next) {
            let ((_, end), packet) = entry.remove_entry();
            if end > self.next {
                self.append_segment(end, packet, effects);
            }
        }
        self.reassembly = Some(reassembly).filter(|reassembly| !reassembly.packets.is_empty());
    }

    /// The queued length, less the end of the last segment if that has just arrived and is chosen to be split.
    #[inline]
    fn draw_readable_length(&mut self, max_length: usize, now_ns: u64) -> usize {
        let queued_length = self.get_queued_length();
        let can_split = self.last_data_ns == now_ns && queued_length <= max_length && !self.is_peeked;
        let deferred_length =
            self.queue.back().filter(|_| can_split).map_or(0, |packet| {
                self.splitter.draw_deferred_length(packet.decode_segment().1.len().min(queued_length))
            });
        self.is_split = deferred_length > 0;
        (queued_length - deferred_length).min(max_length)
    }

    /// Passes the first `length` queued bytes to `copy`. Returns the number of packets that they exhaust.
    #[inline]
    fn copy_data(&self, length: usize, mut copy: impl FnMut(&[u8])) -> usize {
        let mut copied_length = 0;
        let mut packet_count = 0;
        while copied_length < length {
            let (header, data) = self.queue[packet_count].decode_segment();
            let unread = &data[(self.read_sequence + copied_length as u64 - header.sequence) as usize..];
            let part = &unread[..unread.len().min(length - copied_length)];
            copy(part);
            copied_length += part.len();
            packet_count += usize::from(part.len() == unread.len());
        }
        packet_count
    }
}

impl Connection {
    /// Returns whether the previous read was split, once. The reader then yields before it gets the remainder.
    #[inline]
    pub(in crate::net::tcp) fn take_split(&mut self) -> bool {
        std::mem::take(&mut self.receiver.is_split)
    }

    /// Whether no reply has carried the acknowledgment that [`Effects::defers_acknowledgment`] announced.
    #[inline]
    pub(in crate::net::tcp) fn has_deferred_acknowledgment(&self) -> bool {
        self.receiver.unacknowledged_length > self.sender.segment_size && self.state != State::Closed
    }

    /// The `recv` system call. It passes at most `max_length` bytes to `copy`, in parts.
    #[inline]
    pub(in crate::net::tcp) fn read(
        &mut self,
        mode: ReceiveMode,
        max_length: usize,
        copy: impl FnMut(&[u8]),
        now_ns: u64,
    ) -> Result<usize, Errno> {
        let receiver = &mut self.receiver;
        if receiver.queue.is_empty() {
            return self.read_empty_queue();
        }
        receiver.is_peeked |= mode == ReceiveMode::Peek;
        let length = receiver.draw_readable_length(max_length, now_ns);
        let packet_count = receiver.copy_data(length, copy);
        if mode == ReceiveMode::Consume {
            (0..packet_count).for_each(|_| drop(receiver.queue.pop_front()));
            receiver.is_peeked &= !receiver.queue.is_empty();
            receiver.read_sequence += length as u64;
            receiver.measured_length += length as u32;
        }
        Ok(length)
    }

    /// Whether [`Self::update_window`] must follow a read.
    #[inline]
    pub(in crate::net::tcp) fn needs_window_update(&self) -> bool {
        let (receiver, half_capacity) = (&self.receiver, self.receiver.capacity / 2);
        receiver.measured_length > half_capacity || receiver.window_end <= receiver.next + u64::from(half_capacity)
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

    /// Doubles a buffer of which half is read within two round trips, and announces a window that has doubled.
    pub(in crate::net::tcp) fn update_window(&mut self, effects: &mut Effects) {
        let receiver = &mut self.receiver;
        if receiver.measured_length > receiver.capacity / 2 {
            let elapsed_ns = u64::from(effects.get_timestamp().wrapping_sub(receiver.measurement_timestamp)) * 1000;
            if elapsed_ns <= 2 * self.sender.round_trip.get_mean_ns()
                && self.options.get_fixed_size(TcpOption::ReceiveBufferSize).is_none()
            {
                receiver.capacity = (receiver.capacity * 2).min(MAX_CAPACITY);
            }
            (receiver.measured_length, receiver.measurement_timestamp) = (0, effects.get_timestamp());
        }
        let announced_window = receiver.window_end.saturating_sub(receiver.next) as u32;
        let window = receiver.capacity.saturating_sub(receiver.get_queued_length() as u32);
        let min_window = (2 * announced_window).max(self.sender.segment_size.min(receiver.capacity / 2));
        if window >= min_window && !receiver.has_fin && self.state != State::Closed {
            self.send_acknowledgment(effects);
        }
    }
}
