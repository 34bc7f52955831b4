//! The state machine of one connection. It performs no I/O: the time comes from an [`Effects`], which collects the
//! segments to send and the waiters to wake.

mod buffer_pool;
mod congestion;
mod cubic;
mod hystart;
mod info;
mod input;
mod prefetch;
mod read_splitter;
mod reassembly;
mod receiver;
mod recovery;
mod retransmission;
mod round_trip;
mod scoreboard;
mod send_buffer;
mod sender;
mod settings;
mod timers;
mod unsent;

pub use info::{SegmentCounts, TcpInfo};
pub(super) use read_splitter::ReadSplitter;
pub(super) use sender::MAX_SEGMENT_LENGTH;

use super::options::TcpOptions;
use crate::network::data_block::BlockPool;
use crate::network::errno::Errno;
use crate::network::packet::{OutgoingSegment, Packet};
use buffer_pool::BufferPool;
use receiver::Receiver;
use relaysim_model::SegmentHeader;
use sender::Sender;
use std::net::Shutdown;

/// The deadline of a timer that is not set.
pub(super) const NEVER: u64 = u64::MAX;
const MILLISECOND_NS: u64 = 1_000_000;
const SECOND_NS: u64 = 1_000_000_000;

/// The states of RFC 9293. `Unconnected` precedes a connection and `Closed` follows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Unconnected,
    SynSent,
    SynReceived,
    Established,
    CloseWait,
    FinWait1,
    FinWait2,
    Closing,
    LastAck,
    TimeWait,
    Closed,
}

/// The environment and the results of one operation on a connection.
#[derive(Default)]
pub(super) struct Effects {
    pub(super) now_ns: u64,
    /// Whether consecutive segments would all arrive together, so that one packet can represent them.
    pub(super) can_aggregate: bool,
    pub(super) packets: Vec<OutgoingSegment>,
    /// An acknowledgment is due at this instant, and a reply of the process will probably carry it.
    pub(super) defers_acknowledgment: bool,
    pub(super) wakes_readers: bool,
    pub(super) wakes_writers: bool,
    sent_pool: BufferPool<scoreboard::SentSegment>,
    #[expect(clippy::vec_box, reason = "a connection takes the box")]
    unsent_pool: Vec<Box<unsent::UnsentBuffers>>,
    pub(super) block_pool: BlockPool,
}

impl Effects {
    #[inline]
    fn get_timestamp(&self) -> u32 {
        to_timestamp(self.now_ns)
    }
}

#[inline]
fn to_timestamp(time_ns: u64) -> u32 {
    (time_ns / 1000) as u32
}

/// Compares two past timestamps of this host by their ages. A signed difference is wrong after 36 minutes.
#[inline]
fn is_timestamp_before(first: u32, second: u32, now_ns: u64) -> bool {
    to_timestamp(now_ns).wrapping_sub(first) > to_timestamp(now_ns).wrapping_sub(second)
}

/// What `epoll` reports for a TCP socket.
///
/// [Example](../../relaysim/runtime/index.html#name-lookup-tcp-and-tasks).
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpReadiness {
    /// `EPOLLIN`.
    pub is_readable: bool,
    /// Whether tokio reports the socket as readable even without data, because no read has found it empty yet.
    pub is_assumed_readable: bool,
    /// `EPOLLOUT`.
    pub is_writable: bool,
    /// `EPOLLRDHUP`.
    pub is_read_closed: bool,
    /// `EPOLLHUP`.
    pub is_closed: bool,
    /// `EPOLLERR`, as tokio caches it: it outlasts the pending error.
    pub has_error: bool,
}

pub(super) struct Connection {
    pub(super) state: State,
    /// `SO_ERROR`.
    pub(super) error: Option<Errno>,
    /// Set with `error`, and cleared when an operation that waited for it would block.
    pub(super) has_error_readiness: bool,
    /// As in [`TcpReadiness`].
    pub(super) is_assumed_readable: bool,
    /// Whether the peer sent the first SYN.
    is_passive: bool,
    /// Whether the process has closed the socket.
    pub(super) is_orphan: bool,
    pub(super) options: Box<TcpOptions>,
    sender: Sender,
    receiver: Receiver,
    counters: info::Counters,
    /// The next keepalive check, or the end of `TimeWait` or of an orphan's `FinWait2`.
    idle_deadline_ns: u64,
    last_arrival_ns: u64,
    /// Keepalive and zero-window probes since `last_arrival_ns`.
    probe_count: u8,
    /// A copy of the option, which every operation reads.
    user_timeout_ms: u32,
}

impl Connection {
    pub(super) fn new(options: Box<TcpOptions>) -> Self {
        Self {
            state: State::Unconnected,
            error: None,
            is_orphan: false,
            has_error_readiness: false,
            is_assumed_readable: false,
            is_passive: false,
            user_timeout_ms: 0,
            counters: info::Counters::default(),
            options,
            sender: Sender::new(),
            receiver: Receiver::new(),
            idle_deadline_ns: NEVER,
            last_arrival_ns: 0,
            probe_count: 0,
        }
    }

    pub(super) fn get_splitter_rng(&mut self) -> &mut crate::Rng {
        &mut self.receiver.splitter.rng
    }

    /// Sets the parameters that depend on the peer, before the handshake.
    pub(super) fn set_initial_state(&mut self, initial_sequence: u64, segment_size: u32, splitter: ReadSplitter) {
        let segment_size = self.limit_segment_size(segment_size);
        self.sender.set_initial_state(initial_sequence, segment_size);
        self.receiver.set_initial_state(segment_size, splitter);
        self.apply_options();
    }

    /// Sends a SYN, which answers `peer_syn` in a passive open.
    pub(super) fn start_handshake(&mut self, peer_syn: Option<&SegmentHeader>, effects: &mut Effects) {
        self.is_passive = self.state == State::Unconnected && peer_syn.is_some();
        self.counters.received.add_segments(self.is_passive.into(), false);
        self.state = if peer_syn.is_some() { State::SynReceived } else { State::SynSent };
        self.sender.wait_start_ns = effects.now_ns;
        if let Some(header) = peer_syn {
            self.receive_syn(header);
        }
        self.send_syn(effects);
        self.set_handshake_timer(effects.now_ns);
    }

    fn send_syn(&mut self, effects: &mut Effects) {
        let flags = SegmentHeader::SYN | if self.state == State::SynReceived { SegmentHeader::ACK } else { 0 };
        let header = self.receiver.create_header(self.sender.unacknowledged, flags, effects);
        // Until data arrives, Linux assumes that metadata takes half of the buffer.
        let window =
            (self.receiver.get_buffer_size(self.sender.segment_size) / 2).min(header.window).min(u16::MAX.into());
        self.send_header(&SegmentHeader { window, sack_offsets: [self.sender.segment_size, 0], ..header }, effects);
    }

    pub(super) fn send_acknowledgment(&mut self, effects: &mut Effects) {
        self.send_control(self.sender.next, SegmentHeader::ACK, effects);
    }

    #[inline(never)]
    fn send_control(&mut self, sequence: u64, flags: u8, effects: &mut Effects) {
        let header = self.receiver.create_header(sequence, flags, effects);
        self.send_header(&header, effects);
    }

    #[inline(always)]
    fn send_header(&mut self, header: &SegmentHeader, effects: &mut Effects) {
        self.counters.sent.add_segments(1, false);
        effects.packets.push(Packet::create_segment(header, [&[], &[]]));
    }

    #[inline]
    pub(super) fn is_connecting(&self) -> bool {
        matches!(self.state, State::SynSent | State::SynReceived)
    }

    #[inline]
    fn can_write(&self) -> bool {
        matches!(self.state, State::Established | State::CloseWait)
    }

    /// Whether `getpeername` succeeds.
    pub(super) fn has_peer(&self) -> bool {
        !matches!(self.state, State::Unconnected | State::SynSent | State::TimeWait | State::Closed)
    }

    #[inline]
    pub(super) fn get_readiness(&self) -> TcpReadiness {
        let is_read_closed = self.receiver.is_shut_down || self.state == State::Unconnected;
        let is_write_closed = !self.can_write() && !self.is_connecting();
        TcpReadiness {
            is_readable: self.receiver.get_queued_length() > 0 || is_read_closed,
            is_writable: self.can_write() && !self.sender.is_blocked || is_write_closed,
            is_assumed_readable: self.is_assumed_readable,
            is_read_closed,
            is_closed: is_read_closed && is_write_closed,
            has_error: self.has_error_readiness,
        }
    }

    pub(super) fn shut_down(&mut self, direction: Shutdown, effects: &mut Effects) -> Result<(), Errno> {
        if self.is_connecting() {
            self.enter_closed_state(Some(Errno::ConnectionReset), effects);
            return Ok(());
        }
        if !self.has_peer() {
            return Err(Errno::NotConnected);
        }
        if direction != Shutdown::Write {
            self.receiver.is_shut_down = true;
            effects.wakes_readers = true;
        }
        if direction != Shutdown::Read && self.can_write() {
            self.state = if self.state == State::Established { State::FinWait1 } else { State::LastAck };
            self.sender.is_fin_pending = true;
            effects.wakes_writers = true;
            self.send_pending(effects);
        }
        Ok(())
    }

    /// The `close` system call. The connection continues as an orphan until its data is acknowledged.
    pub(super) fn close(&mut self, effects: &mut Effects) {
        let is_abortive = self.receiver.get_queued_length() > 0 || self.options.linger_seconds == Some(0);
        match self.state {
            State::Unconnected | State::SynSent | State::SynReceived | State::Closed => {
                self.enter_closed_state(None, effects)
            }
            State::TimeWait => {}
            _ if is_abortive => self.abort(None, effects),
            _ => {
                self.shut_down(Shutdown::Both, effects).expect("the connection has a peer");
                if self.state == State::FinWait2 {
                    self.enter_timed_state(State::FinWait2, effects);
                }
            }
        }
    }

    /// `SND.NXT`.
    pub(super) fn get_next_sequence(&self) -> u64 {
        self.sender.next
    }

    /// Whether `peer` has sent a sequence number that has not arrived.
    pub(super) fn lags_behind(&self, peer: &Self) -> bool {
        peer.sender.next > self.receiver.next
    }

    /// Resets the connection.
    pub(super) fn abort(&mut self, error: Option<Errno>, effects: &mut Effects) {
        if self.has_peer() {
            self.send_control(self.sender.next, SegmentHeader::RST | SegmentHeader::ACK, effects);
        }
        self.enter_closed_state(error, effects);
    }

    /// Ends the connection without a segment. Data that was received in order stays readable.
    pub(super) fn enter_closed_state(&mut self, error: Option<Errno>, effects: &mut Effects) {
        self.state = State::Closed;
        self.error = error;
        self.has_error_readiness |= error.is_some();
        self.idle_deadline_ns = NEVER;
        self.sender.discard_data();
        self.receiver.is_shut_down = true;
        self.receiver.acknowledgment_deadline_ns = NEVER;
        (effects.wakes_readers, effects.wakes_writers) = (true, true);
    }
}

/// Returns the reset that answers a segment of no connection. A reset is never answered.
pub(super) fn create_reset(header: &SegmentHeader) -> Option<OutgoingSegment> {
    let reset = if header.has_flag(SegmentHeader::ACK) {
        SegmentHeader { sequence: header.acknowledgment, flags: SegmentHeader::RST, ..SegmentHeader::default() }
    } else {
        let flags = SegmentHeader::RST | SegmentHeader::ACK;
        SegmentHeader { acknowledgment: header.sequence + 1, flags, ..SegmentHeader::default() }
    };
    (!header.has_flag(SegmentHeader::RST)).then(|| Packet::create_segment(&reset, [&[], &[]]))
}
