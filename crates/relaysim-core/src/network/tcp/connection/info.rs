//! The statistics and queue lengths that a process can read.

use super::congestion::to_milliseconds;
use super::receiver::ACKNOWLEDGMENT_DELAY_NS;
use super::scoreboard::SegmentState;
use super::timers::SenderTimer;
use super::{Connection, SECOND_NS, State};

/// The state of a TCP socket. Each comment names the field of Linux's `struct tcp_info`, or the `ioctl` request.
///
/// [Example](../../relaysim/runtime/index.html#name-lookup-tcp-and-tasks).
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpInfo {
    /// `tcpi_state`.
    pub state: u8,
    /// `tcpi_ca_state`.
    pub recovery_phase: u8,
    /// `tcpi_retransmits`.
    pub timeout_count: u8,
    /// `tcpi_probes`.
    pub probe_count: u8,
    /// `tcpi_backoff`.
    pub backoff_count: u8,
    /// `tcpi_rto`.
    pub timeout_us: u32,
    /// `tcpi_ato`.
    pub acknowledgment_delay_us: u32,
    /// `tcpi_snd_mss`.
    pub segment_size: u32,
    /// `tcpi_unacked`. For a listener, the length of the accept queue.
    pub unacknowledged_count: u32,
    /// `tcpi_sacked`. For a listener, the backlog.
    pub selectively_acknowledged_count: u32,
    /// `tcpi_lost`.
    pub lost_count: u32,
    /// `tcpi_retrans`.
    pub retransmitted_count: u32,
    /// `tcpi_last_data_sent`.
    pub send_idle_ms: u32,
    /// `tcpi_last_data_recv`.
    pub receive_idle_ms: u32,
    /// `tcpi_last_ack_recv`.
    pub acknowledgment_idle_ms: u32,
    /// `tcpi_rtt`.
    pub round_trip_us: u32,
    /// `tcpi_rttvar`.
    pub round_trip_deviation_us: u32,
    /// `tcpi_min_rtt`.
    pub min_round_trip_us: u32,
    /// `tcpi_snd_ssthresh`.
    pub slow_start_threshold: u32,
    /// `tcpi_snd_cwnd`.
    pub congestion_window: u32,
    /// The segments per round trip from which `tcpi_delivery_rate` is estimated.
    pub used_window: u32,
    /// `tcpi_rcv_space`.
    pub receive_space: u32,
    /// `tcpi_total_retrans`.
    pub retransmission_count: u32,
    /// `tcpi_bytes_acked`.
    pub acknowledged_length: u64,
    /// `tcpi_bytes_received`.
    pub received_length: u64,
    /// `tcpi_bytes_sent`.
    pub sent_length: u64,
    /// `tcpi_bytes_retrans`.
    pub retransmitted_length: u64,
    /// `tcpi_segs_out` and `tcpi_data_segs_out`.
    pub sent_segments: SegmentCounts,
    /// `tcpi_segs_in` and `tcpi_data_segs_in`.
    pub received_segments: SegmentCounts,
    /// `tcpi_snd_wnd`.
    pub send_window: u32,
    /// `tcpi_notsent_bytes` and `SIOCOUTQNSD`.
    pub unsent_length: u32,
    /// `SIOCOUTQ`.
    pub send_queue_length: u32,
    /// `SIOCINQ`.
    pub receive_queue_length: u32,
}

impl TcpInfo {
    /// The `state` of a listener.
    pub const LISTEN_STATE: u8 = 10;
}

/// The segments of one direction, modulo 2^32.
///
/// [Example](../../relaysim/runtime/index.html#name-lookup-tcp-and-tasks).
#[derive(Clone, Copy, Debug, Default)]
pub struct SegmentCounts {
    /// All segments.
    pub total_count: u32,
    /// Those that carry data.
    pub data_count: u32,
}

impl SegmentCounts {
    #[inline]
    pub(super) fn add_segments(&mut self, count: u32, has_data: bool) {
        self.total_count = self.total_count.wrapping_add(count);
        self.data_count = self.data_count.wrapping_add(if has_data { count } else { 0 });
    }
}

#[derive(Default)]
pub(super) struct Counters {
    /// Without retransmissions of data.
    pub(super) sent: SegmentCounts,
    pub(super) received: SegmentCounts,
}

impl Connection {
    /// The bytes in both buffers.
    pub(in crate::network::tcp) fn get_buffered_length(&self) -> usize {
        self.sender.get_buffered_length() + self.receiver.get_queued_length()
    }

    pub(in crate::network::tcp) fn get_info(&self, now_ns: u64) -> TcpInfo {
        let (sender, receiver, scoreboard) = (&self.sender, &self.receiver, &self.sender.recovery.scoreboard);
        let mut sent_segments = self.counters.sent;
        sent_segments.add_segments(sender.retransmission_count, true);
        let is_probing = sender.timer == SenderTimer::WindowProbe;
        let unsynchronized = TcpInfo {
            state: get_state_number(self.state),
            timeout_count: if is_probing { 0 } else { sender.backoff_count },
            backoff_count: sender.backoff_count,
            timeout_us: (SECOND_NS / 1000) as u32,
            segment_size: self.get_segment_size(),
            slow_start_threshold: sender.congestion_window.slow_start_threshold,
            congestion_window: sender.congestion_window.size,
            sent_segments,
            received_segments: self.counters.received,
            ..TcpInfo::default()
        };
        if sender.unacknowledged == sender.initial_sequence {
            return unsynchronized;
        }
        let unsent_length = sender.unsent.len() as u32 + u32::from(sender.is_fin_pending);
        let has_sent_fin = !self.can_write() && self.state != State::Closed && !sender.is_fin_pending;
        let first_sent_length = sender.next - sender.initial_sequence - 1 - u64::from(has_sent_fin);
        TcpInfo {
            recovery_phase: sender.phase as u8,
            probe_count: self.probe_count,
            timeout_us: (sender.round_trip.get_timeout_ns(unsynchronized.timeout_count) / 1000) as u32,
            acknowledgment_delay_us: (ACKNOWLEDGMENT_DELAY_NS / 1000) as u32,
            unacknowledged_count: sender.outstanding_count,
            selectively_acknowledged_count: scoreboard.get_count(SegmentState::SelectivelyAcknowledged),
            lost_count: scoreboard.get_count(SegmentState::Lost) + scoreboard.get_count(SegmentState::Retransmitted),
            retransmitted_count: scoreboard.get_count(SegmentState::Retransmitted),
            send_idle_ms: to_milliseconds(now_ns).wrapping_sub(sender.congestion_window.last_send_ms),
            receive_idle_ms: to_milliseconds(now_ns.saturating_sub(receiver.last_data_ns.min(self.last_arrival_ns))),
            acknowledgment_idle_ms: to_milliseconds(now_ns.saturating_sub(self.last_arrival_ns)),
            round_trip_us: sender.round_trip.mean_us,
            round_trip_deviation_us: sender.round_trip.deviation_us,
            min_round_trip_us: sender.round_trip.min_us,
            used_window: sender.congestion_window.get_used_size(),
            receive_space: receiver.max_measured_length,
            retransmission_count: sender.retransmission_count,
            // Linux counts the SYN of an active open only.
            acknowledged_length: sender.unacknowledged - sender.initial_sequence - u64::from(self.is_passive),
            received_length: receiver.next - receiver.first_sequence,
            sent_length: first_sent_length + sender.recovery.retransmitted_length,
            retransmitted_length: sender.recovery.retransmitted_length,
            send_window: sender.window_end.saturating_sub(sender.unacknowledged) as u32,
            unsent_length,
            send_queue_length: (sender.next - sender.unacknowledged) as u32 + unsent_length,
            receive_queue_length: receiver.get_queued_length() as u32,
            ..unsynchronized
        }
    }
}

fn get_state_number(state: State) -> u8 {
    match state {
        State::Established => 1,
        State::SynSent => 2,
        State::SynReceived => 3,
        State::FinWait1 => 4,
        State::FinWait2 => 5,
        // Linux moves `TIME_WAIT` to a separate object, and closes the socket.
        State::Unconnected | State::TimeWait | State::Closed => 7,
        State::CloseWait => 8,
        State::LastAck => 9,
        State::Closing => 11,
    }
}
