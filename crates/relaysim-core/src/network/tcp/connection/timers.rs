//! The timers of a connection, with the defaults of Linux's `net.ipv4` settings.

use super::recovery::Phase;
use super::round_trip::{MAX_TIMEOUT_NS, MIN_TIMEOUT_NS};
use super::sender::Sender;
use super::{Connection, Effects, MILLISECOND_NS, NEVER, SECOND_NS, State};
use crate::network::errno::Errno;
use crate::network::tcp::TcpOption;
use relaysim_model::SegmentHeader;

/// `tcp_syn_linear_timeouts`: the retransmissions of a SYN that precede the exponential backoff.
const LINEAR_SYN_COUNT: u8 = 4;
/// `tcp_syn_retries`.
pub(super) const DEFAULT_SYN_RETRY_COUNT: u32 = 6;
/// `tcp_synack_retries`.
const MAX_SYN_ACK_RETRY_COUNT: u8 = 5;
/// `tcp_retries2`, and the time that Linux derives from it.
const MAX_PROBE_COUNT: u8 = 15;
const DATA_TIMEOUT_NS: u64 = 924_600 * MILLISECOND_NS;
/// The time that Linux derives from the 8 retries of an orphan.
const ORPHAN_TIMEOUT_NS: u64 = 102_200 * MILLISECOND_NS;
/// `TCP_TIMEWAIT_LEN` and `tcp_fin_timeout`.
const TIMED_STATE_DURATION_NS: u64 = 60 * SECOND_NS;
/// `TCP_TIMEOUT_MIN_US`, which a tail probe and loss detection add to their delays.
pub(super) const TIMER_MARGIN_NS: u64 = 2 * MILLISECOND_NS;
/// The tick of a 250 Hz kernel.
const JIFFY_NS: u64 = 4 * MILLISECOND_NS;

/// Returns when Linux's timer wheel runs a timer. Each level has 63 slots, eight times as long as those of the last.
#[inline]
pub(super) fn get_expiry_ns(start_ns: u64, delay_ns: u64) -> u64 {
    let jiffy_count = delay_ns.div_ceil(JIFFY_NS);
    let shift = (jiffy_count / 63).checked_ilog2().map_or(0, |exponent| exponent / 3 * 3 + 3);
    ((((start_ns / JIFFY_NS + jiffy_count) >> shift) + 1) << shift) * JIFFY_NS
}

/// The meaning of `Sender::deadline_ns`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SenderTimer {
    Handshake,
    TailProbe,
    LossDetection,
    Retransmission,
    WindowProbe,
}

impl Sender {
    /// Starts the wait for the next acknowledgment, with the timer that the contents of the send buffer need, if any.
    #[inline]
    pub(super) fn start_waiting(&mut self, now_ns: u64) {
        (self.wait_start_ns, self.backoff_count) = (now_ns, 0);
        if self.sent.is_empty() && self.unsent.is_empty() {
            self.deadline_ns = NEVER;
        } else if self.sent.is_empty() {
            self.set_backoff_timer(SenderTimer::WindowProbe, now_ns);
        } else if self.phase == Phase::Open {
            self.set_probe_timer(now_ns);
        } else {
            self.set_backoff_timer(SenderTimer::Retransmission, now_ns);
        }
    }

    pub(super) fn set_backoff_timer(&mut self, timer: SenderTimer, now_ns: u64) {
        (self.timer, self.deadline_ns) =
            (timer, get_expiry_ns(now_ns, self.round_trip.get_timeout_ns(self.backoff_count)));
    }

    /// A probe follows the last transmission by two round trips. The peer may delay its answer to a single segment.
    #[inline]
    pub(super) fn set_probe_timer(&mut self, now_ns: u64) {
        let margin_ns = if self.outstanding_count == 1 { MIN_TIMEOUT_NS } else { TIMER_MARGIN_NS };
        let timeout_ns = (self.wait_start_ns + self.round_trip.get_timeout_ns(0)).saturating_sub(now_ns);
        self.timer = SenderTimer::TailProbe;
        self.deadline_ns = get_expiry_ns(now_ns, timeout_ns.min(2 * self.round_trip.get_mean_ns() + margin_ns));
    }

    fn expire_detection_timer(&mut self, now_ns: u64) {
        // The timeout runs from the oldest segment, so that repeated detection cannot postpone it.
        self.set_backoff_timer(SenderTimer::Retransmission, self.sent[0].sent_ns.max(self.wait_start_ns));
        self.leave_open_phase();
        let was_reducing = self.phase == Phase::FastRecovery;
        self.detect_losses(now_ns);
        if self.phase == Phase::FastRecovery && !was_reducing {
            self.reduce_rate(1, false);
        }
    }
}

impl Connection {
    /// The time by which [`Self::expire_timers`] must be called, or `NEVER`.
    #[inline]
    pub(in crate::network::tcp) fn get_deadline_ns(&self) -> u64 {
        let sender_deadline_ns = self.sender.deadline_ns.min(self.get_user_deadline_ns());
        sender_deadline_ns.min(self.receiver.acknowledgment_deadline_ns).min(self.idle_deadline_ns)
    }

    /// When `TCP_USER_TIMEOUT` ends the wait for an acknowledgment.
    #[inline]
    fn get_user_deadline_ns(&self) -> u64 {
        if self.user_timeout_ms == 0 || self.sender.deadline_ns == NEVER {
            return NEVER;
        }
        // Linux measures from the first retransmission or probe.
        let first_timeout_ns = if self.is_connecting() { 0 } else { self.sender.round_trip.get_timeout_ns(0) };
        self.sender.wait_start_ns + first_timeout_ns + u64::from(self.user_timeout_ms) * MILLISECOND_NS
    }

    pub(in crate::network::tcp) fn expire_timers(&mut self, effects: &mut Effects) {
        if self.get_user_deadline_ns() <= effects.now_ns {
            self.enter_closed_state(Some(Errno::TimedOut), effects);
        }
        if self.sender.deadline_ns <= effects.now_ns {
            self.expire_sender_timer(effects);
        }
        if self.receiver.acknowledgment_deadline_ns <= effects.now_ns {
            self.receiver.is_interactive = false;
            self.send_acknowledgment(effects);
        }
        if self.idle_deadline_ns <= effects.now_ns {
            if self.state == State::TimeWait || self.state == State::FinWait2 && self.is_orphan {
                self.enter_closed_state(None, effects);
            } else {
                self.expire_keepalive_timer(effects);
            }
        }
    }

    pub(super) fn set_handshake_timer(&mut self, now_ns: u64) {
        let linear_count = if self.state == State::SynSent { LINEAR_SYN_COUNT } else { 0 };
        let factor = 2_u64.saturating_pow(self.sender.backoff_count.saturating_sub(linear_count).into());
        self.sender.deadline_ns = now_ns + SECOND_NS.saturating_mul(factor).min(MAX_TIMEOUT_NS);
    }

    /// `TCP_SYNCNT` is the total, but Linux adds the linear timeouts to its default, which gives 131 s.
    fn get_syn_retry_count(&self) -> u32 {
        self.options
            .get_explicit(TcpOption::SynRetryCount)
            .unwrap_or(DEFAULT_SYN_RETRY_COUNT + u32::from(LINEAR_SYN_COUNT))
    }

    fn has_exhausted_retries(&self, now_ns: u64) -> bool {
        let sender = &self.sender;
        match sender.timer {
            SenderTimer::Handshake if self.state == State::SynSent => {
                u32::from(sender.backoff_count) >= self.get_syn_retry_count()
            }
            SenderTimer::Handshake => {
                sender.backoff_count >= MAX_SYN_ACK_RETRY_COUNT.max(self.options.count_deferred_retries())
            }
            SenderTimer::Retransmission if self.user_timeout_ms == 0 => {
                now_ns >= sender.wait_start_ns + if self.is_orphan { ORPHAN_TIMEOUT_NS } else { DATA_TIMEOUT_NS }
            }
            SenderTimer::WindowProbe => {
                self.probe_count >= MAX_PROBE_COUNT
                    || self.is_orphan && sender.round_trip.get_timeout_ns(sender.backoff_count) == MAX_TIMEOUT_NS
            }
            _ => false,
        }
    }

    fn expire_sender_timer(&mut self, effects: &mut Effects) {
        let now_ns = effects.now_ns;
        if self.has_exhausted_retries(now_ns) {
            return self.enter_closed_state(Some(Errno::TimedOut), effects);
        }
        let sender = &mut self.sender;
        if !matches!(sender.timer, SenderTimer::TailProbe | SenderTimer::LossDetection) {
            sender.backoff_count = sender.backoff_count.saturating_add(1);
        }
        match sender.timer {
            SenderTimer::Handshake => {
                self.set_handshake_timer(now_ns);
                self.send_syn(effects);
            }
            SenderTimer::TailProbe => {
                sender.set_backoff_timer(SenderTimer::Retransmission, now_ns);
                self.send_tail_probe(effects);
            }
            SenderTimer::LossDetection => {
                sender.expire_detection_timer(now_ns);
                self.send_pending(effects);
            }
            SenderTimer::Retransmission => {
                sender.set_backoff_timer(SenderTimer::Retransmission, now_ns);
                sender.enter_loss_phase();
                self.send_pending(effects);
            }
            // The window is open, so the data was corked.
            SenderTimer::WindowProbe if sender.window_end > sender.next => self.push_pending(effects),
            SenderTimer::WindowProbe => {
                sender.set_backoff_timer(SenderTimer::WindowProbe, now_ns);
                self.send_probe(effects);
            }
        }
    }

    fn send_probe(&mut self, effects: &mut Effects) {
        self.probe_count = self.probe_count.saturating_add(1);
        self.send_control(self.sender.unacknowledged - 1, SegmentHeader::ACK | SegmentHeader::PROBE, effects);
    }

    /// Enters a state that ends after a fixed time.
    pub(super) fn enter_timed_state(&mut self, state: State, effects: &Effects) {
        self.state = state;
        self.idle_deadline_ns = effects.now_ns + TIMED_STATE_DURATION_NS;
        self.sender.discard_data();
    }

    pub(super) fn set_keepalive_timer(&mut self) {
        let idle_ns = u64::from(self.options.get(TcpOption::KeepAliveIdleSeconds)) * SECOND_NS;
        let is_enabled = self.options.is_enabled(TcpOption::KeepAlive);
        self.idle_deadline_ns = if is_enabled { self.last_arrival_ns + idle_ns } else { NEVER };
    }

    fn expire_keepalive_timer(&mut self, effects: &mut Effects) {
        self.set_keepalive_timer();
        if self.idle_deadline_ns > effects.now_ns {
            return;
        }
        let interval_ns = u64::from(self.options.get(TcpOption::KeepAliveIntervalSeconds)) * SECOND_NS;
        self.idle_deadline_ns = effects.now_ns + interval_ns;
        // Keepalive does not apply while the send buffer has data.
        if self.sender.deadline_ns != NEVER {
            return;
        }
        let has_timed_out = match u64::from(self.user_timeout_ms) * MILLISECOND_NS {
            0 => u32::from(self.probe_count) >= self.options.get(TcpOption::KeepAliveProbeCount),
            timeout_ns => self.probe_count > 0 && effects.now_ns >= self.last_arrival_ns + timeout_ns,
        };
        if has_timed_out { self.abort(Some(Errno::TimedOut), effects) } else { self.send_probe(effects) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timer_expires_at_the_end_of_its_slot() {
        let expiries_ms = [0, 40, 248, 249, 2012, 2013, 120_000]
            .map(|delay_ms| get_expiry_ns(MILLISECOND_NS, delay_ms * MILLISECOND_NS) / MILLISECOND_NS);
        assert_eq!(expiries_ms, [4, 44, 252, 256, 2016, 2048, 120_832]);
    }
}
