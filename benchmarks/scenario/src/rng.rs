//! The workloads' own generator, so that the load does not depend on the backend.

use std::ops::Range;

use crate::{LOSS_PROBABILITY, LOSSY_LATENCY_NS};

const LOSS_THRESHOLD: u32 = (u32::MAX as f64 * LOSS_PROBABILITY) as u32;

/// SplitMix64 generator.
pub struct Rng(pub u64);

impl Rng {
    #[inline]
    pub fn draw_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let value = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ (value >> 31)
    }

    #[inline]
    pub fn draw_below(&mut self, bound: u64) -> u64 {
        ((self.draw_u64() as u128 * bound as u128) >> 64) as u64
    }

    /// Samples [`LinkModel::Lossy`](crate::LinkModel::Lossy) for one packet. `None` means that it is lost.
    #[inline]
    pub fn draw_latency_ns(&mut self) -> Option<u64> {
        let value = self.draw_u64();
        let jitter_ns = ((value >> 32) * (LOSSY_LATENCY_NS.end - LOSSY_LATENCY_NS.start)) >> 32;
        (value as u32 >= LOSS_THRESHOLD).then_some(LOSSY_LATENCY_NS.start + jitter_ns)
    }

    /// Draws from `values` with Zipf exponent 1.
    pub fn draw_zipf(&mut self, values: Range<u8>) -> u8 {
        let total_weight: f64 = (1..=values.len()).map(|rank| 1.0 / rank as f64).sum();
        let mut remainder = self.draw_u64() as f64 / u64::MAX as f64 * total_weight;
        for (index, value) in values.clone().enumerate() {
            remainder -= 1.0 / (index + 1) as f64;
            if remainder <= 0.0 {
                return value;
            }
        }
        values.end - 1
    }
}
