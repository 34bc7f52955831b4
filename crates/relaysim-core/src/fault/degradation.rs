//! The distributions of `link` and `bandwidth` faults.

use super::distribution::{choose_item, draw_log_uniform};
use crate::rng::Rng;
use relaysim_model::Link;
use std::time::Duration;

const MIN_BITS_PER_SECOND: u64 = 32_000;
pub(super) const MAX_HOST_BITS_PER_SECOND: u64 = 128_000_000;
/// A drawn link must not need a finer resolution, or the run with its saved schedule would have another one. These two
/// bounds ensure that.
const MAX_LINK_BITS_PER_SECOND: u64 = 2_048_000;
const MIN_DELAY: Duration = Duration::from_millis(5);
/// Two full packets.
const MIN_QUEUE_SIZE: u64 = 3000;
/// Those of IPv6's minimum, IPsec and WireGuard.
const TUNNEL_MTUS: [u16; 3] = [1280, 1400, 1420];

/// Returns the worse value of each setting. A `link` fault replaces both directions, and must improve neither.
pub(super) fn merge_links(first: Link, second: Link) -> Link {
    let get_maximum = |get: fn(&Link) -> Option<f64>| get(&first).into_iter().chain(get(&second)).reduce(f64::max);
    let get_burst_loss = |link: &Link| {
        let (burst, gap) = (link.mean_burst?.as_secs_f64(), link.mean_gap?.as_secs_f64());
        Some(link.burst_loss_probability? * burst / (burst + gap))
    };
    let mut link = if get_burst_loss(&second) > get_burst_loss(&first) { second } else { first };
    let [first_latency, second_latency] = [first, second].map(|link| link.get_latency_range().into_inner());
    if first_latency != second_latency {
        let mut min_latency = first_latency.0.max(second_latency.0);
        // For a range from zero, the resolution was derived from its end. A short minimum would need a finer one.
        for (_, max_latency) in [first_latency, second_latency].into_iter().filter(|range| range.0.is_zero()) {
            if !min_latency.is_zero() {
                min_latency = min_latency.max(max_latency.min(MIN_DELAY));
            }
        }
        link = link.latency(min_latency..=first_latency.1.max(second_latency.1));
    }
    let limited_links = [first, second].into_iter().filter(|link| link.bits_per_second.is_some());
    let slower = limited_links.min_by_key(|link| (link.bits_per_second, link.queue_size)).unwrap_or_default();
    (link.bits_per_second, link.queue_size) = (slower.bits_per_second, slower.queue_size);
    (link.trace_index, link.trace_offset) = (slower.trace_index, slower.trace_offset);
    link.slot_interval = first.slot_interval.max(second.slot_interval);
    link.max_jitter = first.max_jitter.max(second.max_jitter);
    link.max_reorder_delay = first.max_reorder_delay.max(second.max_reorder_delay);
    link.loss_probability = get_maximum(|link| link.loss_probability);
    link.reorder_probability = get_maximum(|link| link.reorder_probability);
    link.duplicate_probability = get_maximum(|link| link.duplicate_probability);
    link.corruption_probability = get_maximum(|link| link.corruption_probability);
    link.mtu = first.mtu.into_iter().chain(second.mtu).min();
    link.drop_fragments = first.drop_fragments.max(second.drop_fragments);
    link.mtu_black_hole = first.mtu_black_hole.max(second.mtu_black_hole);
    link
}

/// Returns `link` with one setting degraded, and the delay that this adds: about `delay` or none, and at most `max_delay`.
pub(super) fn draw_degraded_link(link: Link, delay: Duration, max_delay: Duration, rng: &mut Rng) -> (Link, Duration) {
    let (delay, probability) = (delay.max(MIN_DELAY), rng.draw_between(5, 90) as f64 / 100.0);
    let (min_latency, max_latency) = link.get_latency_range().into_inner();
    let draw_candidate = |link: Link| match rng.draw_below(7) {
        0 => (link.latency(min_latency.saturating_add(delay)..=max_latency.saturating_add(delay)), delay),
        1 => (link.jitter(delay.max(link.max_jitter.unwrap_or_default())), delay),
        2 => (link.reorder(probability, delay), delay),
        3 => (link.duplicate(probability), Duration::ZERO),
        4 => (link.burst_loss(1.0, delay / 4, delay), Duration::ZERO),
        5 => {
            let mtu = link.mtu.unwrap_or(u16::MAX).min(*choose_item(&TUNNEL_MTUS, rng));
            let link = link.mtu(mtu).drop_fragments();
            (if probability < 0.5 { link.mtu_black_hole() } else { link }, Duration::ZERO)
        }
        _ => {
            let max_rate = link.bits_per_second.unwrap_or(u64::MAX).min(MAX_LINK_BITS_PER_SECOND);
            let (bits_per_second, queue_size, drain_time) = draw_bandwidth(max_rate, delay, max_delay, rng);
            (link.bandwidth(bits_per_second, queue_size), drain_time)
        }
    };
    let mut candidates = std::iter::repeat(link).map(draw_candidate);
    let (candidate, delay) = candidates.find(|&(_, delay)| delay <= max_delay).expect("the iterator is endless");
    (merge_links(candidate, link), delay)
}

/// Returns a log-uniform rate, the size of a queue that takes about `delay` to drain, and that time in whole milliseconds.
///
/// The time exceeds `max_delay` only if `max_bits_per_second` is too low for the smallest queue.
pub(super) fn draw_bandwidth(
    max_bits_per_second: u64,
    delay: Duration,
    max_delay: Duration,
    rng: &mut Rng,
) -> (u64, u32, Duration) {
    let factor = draw_log_uniform(max_bits_per_second / MIN_BITS_PER_SECOND, rng).max(1);
    let min_bits_per_second = (MIN_QUEUE_SIZE * 8000).checked_div(max_delay.as_millis() as u64).unwrap_or(u64::MAX);
    let bits_per_second = (factor * MIN_BITS_PER_SECOND).max(min_bits_per_second).min(max_bits_per_second);
    let queue_size =
        (bits_per_second / 8000).saturating_mul(delay.as_millis() as u64).clamp(MIN_QUEUE_SIZE, u32::MAX.into());
    (bits_per_second, queue_size as u32, Duration::from_millis(queue_size * 8000 / bits_per_second))
}
