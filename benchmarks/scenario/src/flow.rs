//! Uneven send rates of the `sockets` and `framed` workloads.

use std::time::Duration;

use crate::rng::Rng;
use crate::{SECOND, WINDOW_START_NS};

/// The send schedule of one socket or connection: 2% send 50 packets/s and the rest 5 packets/s.
pub struct Flow {
    /// Virtual time of the first packet.
    pub start_offset: Duration,
    pub period: Duration,
    pub packet_count: u32,
}

impl Flow {
    pub fn new(id: u32, run_length: u64) -> Self {
        let packets_per_second = if id.is_multiple_of(50) { 50 } else { 5 };
        let period_ns = SECOND / packets_per_second;
        Self {
            start_offset: Duration::from_nanos(WINDOW_START_NS + Rng(id.into()).draw_below(period_ns)),
            period: Duration::from_nanos(period_ns),
            packet_count: (run_length * packets_per_second) as u32,
        }
    }
}

/// Returns the total packet count of the flows `0..flow_count`.
pub fn count_packets(flow_count: u32, run_length: u64) -> u64 {
    (0..flow_count).map(|id| u64::from(Flow::new(id, run_length).packet_count)).sum()
}
