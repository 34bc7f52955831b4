//! What a link does to a packet.

use super::address::AddressTable;
use super::bandwidth::Bandwidth;
use super::burst_loss::BurstLoss;
use super::jitter::get_jitter_ns;
use super::link_trace::Trace;
use super::packet::{PacketHeader, PacketMode};
use crate::duration::to_nanoseconds;
use crate::rng::Rng;
use relaysim_model::{DropReason, Link, Protocol};

const DRAW_RANGE: u64 = 1 << 63;
/// The resolution gives at least this many ticks to the range of a random delay, and to a delay with serialization.
const MIN_TICK_COUNT: u64 = 5;
const FULL_PACKET_SIZE: u32 = 1500;
/// The spacing of a packet train is kept down to this value, which is about that of interrupt coalescing.
const MIN_PACKET_SPACING_NS: u64 = 100_000;
const SLOT_STREAM_KEY: u64 = 2;

/// The time that a packet takes over a link.
#[derive(Default)]
pub(super) struct Transit {
    pub(super) delay_ns: u64,
    /// How long after the packet its duplicate arrives.
    pub(super) duplicate_offset_ns: Option<u64>,
}

/// A valid [`Link`], in the form that packets read.
pub(super) struct LinkModel {
    pub(super) min_latency_ns: u64,
    max_latency_ns: u64,
    max_reorder_delay_ns: u64,
    duplicate_probability: f64,
    /// A packet whose first draw is below the first value is lost. Below the second it is reordered, and below the
    /// third it is only duplicated.
    thresholds: [u64; 3],
    /// Whether the link has a bandwidth, an MTU, slots, burst loss or corruption.
    pub(super) has_impairments: bool,
    max_jitter_ns: u64,
    loss_probability: f64,
    burst_loss: Option<BurstLoss>,
    pub(super) bandwidth: Option<Bandwidth>,
    pub(super) mtu: Option<u16>,
    pub(super) drops_fragments: bool,
    is_mtu_black_hole: bool,
    /// 0 without slots.
    slot_interval_ns: u64,
    corruption_probability: f64,
}

/// What impairments need to know about a packet, besides its header.
pub(super) struct LinkContext {
    pub(super) fragment_count: u32,
    pub(super) packet_rng: Rng,
    /// The stream that both directions share.
    pub(super) pair_rng: Rng,
    pub(super) branch_key: u64,
    /// Distinguishes the directions.
    pub(super) source_key: u64,
}

/// Returns the bounds of the resolution that keep the spacing of full packets, or 0 if that is below
/// `MIN_PACKET_SPACING_NS`, and the delay of an idle path with `latency_ns`.
pub(super) fn list_bandwidth_resolution_limits(bandwidth: Bandwidth, latency_ns: u64) -> [u64; 2] {
    let spacing_ns = bandwidth.get_serialization_ns(FULL_PACKET_SIZE);
    let delay_limit_ns = (latency_ns + spacing_ns.max(MIN_PACKET_SPACING_NS)) / MIN_TICK_COUNT;
    [if spacing_ns < MIN_PACKET_SPACING_NS { 0 } else { spacing_ns }, delay_limit_ns]
}

impl LinkModel {
    pub(super) fn new(link: &Link) -> Self {
        let (min_latency, max_latency) = link.get_latency_range().into_inner();
        let [max_reorder_delay_ns, max_jitter_ns, mean_burst_ns, mean_gap_ns] =
            [link.max_reorder_delay, link.max_jitter, link.mean_burst, link.mean_gap]
                .map(|duration| duration.map_or(0, to_nanoseconds));
        let probabilities = [link.loss_probability, link.reorder_probability, link.duplicate_probability];
        let probabilities @ [loss_probability, _, duplicate_probability] = probabilities.map(Option::unwrap_or_default);
        let mut cumulative_probability = 0.0;
        let thresholds = probabilities.map(|probability| {
            cumulative_probability += (1.0 - cumulative_probability) * probability;
            (cumulative_probability * DRAW_RANGE as f64) as u64
        });
        let burst_loss =
            link.burst_loss_probability.map(|probability| BurstLoss { probability, mean_burst_ns, mean_gap_ns });
        let bandwidth = link.bits_per_second.zip(link.queue_size).map(|(rate, size)| Bandwidth::new(rate, size));
        let corruption_probability = link.corruption_probability.unwrap_or_default();
        Self {
            min_latency_ns: to_nanoseconds(min_latency),
            max_latency_ns: to_nanoseconds(max_latency),
            max_reorder_delay_ns,
            duplicate_probability,
            thresholds,
            has_impairments: burst_loss.is_some()
                || bandwidth.is_some()
                || link.mtu.is_some()
                || link.slot_interval.is_some()
                || corruption_probability > 0.0,
            loss_probability,
            max_jitter_ns,
            burst_loss,
            bandwidth,
            mtu: link.mtu,
            drops_fragments: [link.drop_fragments, link.mtu_black_hole].contains(&Some(true)),
            is_mtu_black_hole: link.mtu_black_hole == Some(true),
            slot_interval_ns: link.slot_interval.map_or(0, to_nanoseconds),
            corruption_probability,
        }
    }

    pub(super) fn with_trace(self, trace: Option<&'static Trace>) -> Self {
        Self { bandwidth: self.bandwidth.map(|bandwidth| bandwidth.with_trace(trace)), ..self }
    }

    /// Returns the MTU that a new connection knows. Behind a black hole, that is the MTU of its own interface.
    pub(super) fn get_tcp_mtu(&self) -> Option<u16> {
        self.mtu.map(|mtu| if self.is_mtu_black_hole { mtu.max(FULL_PACKET_SIZE as u16) } else { mtu })
    }

    /// Whether every packet arrives once, after the same delay.
    pub(super) fn is_lossless_and_ordered(&self) -> bool {
        self.thresholds[2] == 0 && !self.has_impairments && self.max_jitter_ns == 0
    }

    /// The latency that the resolution must represent: the shortest or, if that is zero, the longest.
    pub(super) fn get_reference_latency_ns(&self) -> u64 {
        if self.min_latency_ns > 0 { self.min_latency_ns } else { self.max_latency_ns }
    }

    /// Lists upper bounds of the resolution, below which rounding hides none of the link's effects. 0 is no bound.
    pub(super) fn list_resolution_limits(&self) -> [u64; 6] {
        let latency_ns = self.get_reference_latency_ns();
        let [spacing_ns, delay_limit_ns] = self.bandwidth.map_or([0; 2], |bandwidth| {
            let [spacing_ns, delay_limit_ns] = list_bandwidth_resolution_limits(bandwidth, latency_ns);
            [spacing_ns.max(MIN_PACKET_SPACING_NS), delay_limit_ns]
        });
        let [jitter_limit_ns, reorder_limit_ns] =
            [self.max_jitter_ns, self.max_reorder_delay_ns].map(|max_delay_ns| max_delay_ns.div_ceil(MIN_TICK_COUNT));
        [latency_ns, spacing_ns, delay_limit_ns, jitter_limit_ns, reorder_limit_ns, self.slot_interval_ns]
    }

    /// `pair_rng` is the stream of the host pair.
    #[inline(always)]
    pub(super) fn draw_latency_ns(&self, mut pair_rng: Rng) -> u64 {
        if self.min_latency_ns == self.max_latency_ns {
            return self.min_latency_ns;
        }
        pair_rng.draw_between(self.min_latency_ns, self.max_latency_ns)
    }

    /// Returns the jitter at `time_ns` of the direction from the host with `source_key`.
    #[inline(always)]
    pub(super) fn get_jitter_ns(&self, get_pair_rng: impl FnOnce() -> Rng, source_key: u64, time_ns: u64) -> u64 {
        if self.max_jitter_ns == 0 {
            return 0;
        }
        get_jitter_ns(&get_pair_rng().derive_stream(source_key), self.max_jitter_ns, time_ns)
    }

    /// Loss, reordering and duplication are independent, but one draw decides that none of them occurs.
    #[inline(always)]
    pub(super) fn draw_transit(&self, latency_ns: u64, rng: &mut Rng) -> Result<Transit, DropReason> {
        let (draw, [loss_threshold, reorder_threshold, duplicate_threshold]) =
            (rng.next_u64() % DRAW_RANGE, self.thresholds);
        let mut transit = Transit { delay_ns: latency_ns, duplicate_offset_ns: None };
        if draw >= duplicate_threshold {
            return Ok(transit);
        }
        if draw < loss_threshold {
            return Err(DropReason::LinkLoss);
        }
        if draw < reorder_threshold {
            transit.delay_ns += rng.draw_between(0, self.max_reorder_delay_ns);
        }
        if draw >= reorder_threshold || self.duplicate_probability > 0.0 && rng.draw_bool(self.duplicate_probability) {
            std::hint::cold_path();
            transit.duplicate_offset_ns = Some(rng.draw_between(0, latency_ns));
        }
        Ok(transit)
    }

    /// Applies the burst loss, slots, trace, jitter and corruption to a packet that has left the link's queue at its
    /// `scheduled_ns`. Returns the time from which its latency counts, and the index of a corrupted bit.
    #[inline]
    pub(super) fn apply_impairments(
        &self,
        header: &PacketHeader,
        context: LinkContext,
    ) -> Result<(u64, Option<u32>), DropReason> {
        let mut time_ns = header.scheduled_ns;
        if !self.has_impairments {
            return Ok((time_ns + self.get_jitter_ns(|| context.pair_rng, context.source_key, time_ns), None));
        }
        let LinkContext { fragment_count, packet_rng: mut rng, pair_rng, source_key, .. } = context;
        // `draw_transit` draws for the first fragment.
        if (1..fragment_count).any(|_| rng.draw_bool(self.loss_probability)) {
            return Err(DropReason::LinkLoss);
        }
        if let Some(burst_loss) = self.burst_loss
            && (0..fragment_count).any(|_| rng.draw_bool(burst_loss.probability))
            && burst_loss.is_in_burst(&pair_rng.derive_stream(1 ^ context.branch_key), time_ns)
        {
            return Err(DropReason::BurstLoss);
        }
        if self.slot_interval_ns > 0 {
            let mut direction_rng = pair_rng.derive_stream(SLOT_STREAM_KEY).derive_stream(source_key);
            let phase_ns = direction_rng.draw_below(self.slot_interval_ns);
            time_ns = (time_ns + phase_ns).next_multiple_of(self.slot_interval_ns) - phase_ns;
        }
        if let Some(trace) = self.bandwidth.and_then(|bandwidth| bandwidth.trace) {
            let loss_probability;
            (time_ns, loss_probability) = trace.apply_conditions(time_ns);
            if (0..fragment_count).any(|_| rng.draw_bool(loss_probability)) {
                return Err(DropReason::LinkLoss);
            }
        }
        time_ns += self.get_jitter_ns(|| pair_rng, source_key, time_ns);
        if self.corruption_probability == 0.0 || !rng.draw_bool(self.corruption_probability) {
            return Ok((time_ns, None));
        }
        if header.protocol != Protocol::Udp || header.length == 0 {
            return Err(DropReason::BadChecksum);
        }
        Ok((time_ns, Some(rng.draw_below(u64::from(header.length) * 8) as u32)))
    }

    /// Returns the number of IP packets that carry the payload, and their total size.
    #[inline]
    pub(super) fn fragment_packet(
        &self,
        header: &PacketHeader,
        addresses: &AddressTable,
    ) -> Result<(u32, u32), DropReason> {
        let wire_size = header.get_wire_size(addresses);
        let Some(mtu) = self.mtu.map(u32::from).filter(|&mtu| wire_size > mtu) else {
            return Ok((1, wire_size));
        };
        if self.drops_fragments || matches!(header.mode, PacketMode::DontFragment | PacketMode::DontFragmentGroup) {
            return Err(DropReason::MtuExceeded);
        }
        let (ip_header_size, fragment_header_size) =
            if addresses.is_ipv4(header.source_address) { (20, 20) } else { (40, 48) };
        let transport_size = wire_size - ip_header_size;
        let fragment_count = transport_size.div_ceil((mtu - fragment_header_size) / 8 * 8);
        Ok((fragment_count, transport_size + fragment_count * fragment_header_size))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn loss_reordering_and_duplication_are_independent() {
        let link = LinkModel::new(&Link::new().loss(0.2).reorder(0.25, Duration::from_secs(1)).duplicate(0.1));
        let mut rng = Rng::from_name(1, "packets");
        let mut counts = [[0_u32; 2]; 2];
        for transit in (0..100_000).flat_map(|_| link.draw_transit(5, &mut rng)) {
            counts[usize::from(transit.delay_ns > 5)][usize::from(transit.duplicate_offset_ns.is_some())] += 1;
        }
        for (count, expected) in counts.as_flattened().iter().zip([54_000_u32, 6_000, 18_000, 2_000]) {
            assert!(count.abs_diff(expected) < 4 * expected.isqrt(), "{counts:?}");
        }
    }
}
