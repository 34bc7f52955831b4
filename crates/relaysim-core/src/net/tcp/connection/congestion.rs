//! The round-trip estimate (RFC 6298) and the congestion window (Reno, with CUBIC's decrease factor).

use super::{MILLISECOND_NS, SECOND_NS};

/// `TCP_RTO_MIN`. Linux applies it to the variance term.
const MIN_TIMEOUT_NS: u64 = 200 * MILLISECOND_NS;
/// `TCP_RTO_MAX`.
pub(super) const MAX_TIMEOUT_NS: u64 = 120 * SECOND_NS;
/// `TCP_INIT_CWND`.
const INITIAL_SEGMENT_COUNT: u32 = 10;
const MAX_WINDOW: u32 = 16 << 20;

#[derive(Clone, Copy, Default)]
pub(super) struct RoundTripEstimate {
    mean_us: u32,
    deviation_us: u32,
}

impl RoundTripEstimate {
    pub(super) fn new(sample_us: u32) -> Self {
        Self { mean_us: sample_us, deviation_us: sample_us / 2 }
    }

    #[inline]
    pub(super) fn add_sample(&mut self, sample_us: u32) {
        self.deviation_us = self.deviation_us - self.deviation_us / 4 + self.mean_us.abs_diff(sample_us) / 4;
        self.mean_us = self.mean_us - self.mean_us / 8 + sample_us / 8;
    }

    #[inline]
    pub(super) fn get_mean_ns(self) -> u64 {
        u64::from(self.mean_us) * 1000
    }

    /// The retransmission timeout after `backoff_count` consecutive expiries.
    #[inline]
    pub(super) fn get_timeout_ns(self, backoff_count: u8) -> u64 {
        let timeout_ns = self.get_mean_ns() + (u64::from(self.deviation_us) * 4000).max(MIN_TIMEOUT_NS);
        (timeout_ns << backoff_count.min(10)).min(MAX_TIMEOUT_NS)
    }
}

/// Sizes are in bytes.
#[derive(Clone, Copy)]
pub(super) struct CongestionWindow {
    pub(super) size: u32,
    slow_start_threshold: u32,
}

impl CongestionWindow {
    pub(super) fn new(segment_size: u32) -> Self {
        Self { size: INITIAL_SEGMENT_COUNT * segment_size, slow_start_threshold: MAX_WINDOW }
    }

    pub(super) fn increase_size(&mut self, acknowledged_length: u32, segment_size: u32) {
        self.size = if self.size < self.slow_start_threshold {
            (self.size + acknowledged_length).min(self.slow_start_threshold)
        } else {
            let increase = u64::from(acknowledged_length) * u64::from(segment_size) / u64::from(self.size);
            (self.size + (increase as u32).max(1)).min(MAX_WINDOW)
        };
    }

    pub(super) fn reduce(&mut self, segment_size: u32) {
        self.slow_start_threshold = (self.size / 10 * 7).max(2 * segment_size);
        self.size = self.slow_start_threshold;
    }
}
