//! Link settings, and the effects of a link that need no state.

use super::impairment::Impairments;
use crate::Rng;
use crate::time::to_nanoseconds;
use relaysim_model::DropReason;
use std::ops::RangeInclusive;
use std::time::Duration;

const DRAW_RANGE: u64 = 1 << 63;

/// The time that a packet takes over a link.
#[derive(Default)]
pub(super) struct Transit {
    pub(super) delay_ns: u64,
    /// How long after the packet its duplicate arrives.
    pub(super) duplicate_offset_ns: Option<u64>,
}

/// The behaviour of the path between two hosts.
///
/// ```
/// # use {relaysim_core::Link, std::time::Duration};
/// let ms = Duration::from_millis;
/// let link = Link::new().latency(ms(10)..=ms(40)).loss(0.01).reorder(0.02, ms(60)).duplicate(0.001);
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub(super) min_latency_ns: u64,
    pub(super) max_latency_ns: u64,
    pub(super) loss_probability: f64,
    reorder_probability: f64,
    max_reorder_delay_ns: u64,
    duplicate_probability: f64,
    /// A packet whose first draw is below the first value is lost. Below the second it is reordered, and below the
    /// third it is only duplicated.
    thresholds: [u64; 3],
    /// `None` for a plain link.
    pub(super) impairments: Option<Impairments>,
}

impl Default for Link {
    fn default() -> Self {
        Self::new()
    }
}

impl Link {
    /// A link with 1 ms of latency that delivers every packet once, in order.
    pub fn new() -> Self {
        Self {
            min_latency_ns: 1_000_000,
            max_latency_ns: 1_000_000,
            loss_probability: 0.0,
            reorder_probability: 0.0,
            max_reorder_delay_ns: 0,
            duplicate_probability: 0.0,
            thresholds: [0; 3],
            impairments: None,
        }
    }

    /// Whether every packet arrives once, after the same delay.
    pub(super) fn is_ideal(&self) -> bool {
        self.loss_probability + self.reorder_probability + self.duplicate_probability == 0.0
            && self.impairments.is_none()
    }

    /// Sets the one-way latency. It is drawn from `range` once per host pair.
    #[must_use]
    pub fn latency(self, range: RangeInclusive<Duration>) -> Self {
        Self { min_latency_ns: to_nanoseconds(*range.start()), max_latency_ns: to_nanoseconds(*range.end()), ..self }
    }

    /// Drops each packet with `probability`.
    #[must_use]
    pub fn loss(self, probability: f64) -> Self {
        Self { loss_probability: probability, ..self }.update_thresholds()
    }

    /// Delays each packet, with `probability`, by up to `max_delay`, so that later packets overtake it.
    #[must_use]
    pub fn reorder(self, probability: f64, max_delay: Duration) -> Self {
        Self { reorder_probability: probability, max_reorder_delay_ns: to_nanoseconds(max_delay), ..self }
            .update_thresholds()
    }

    /// Delivers a second copy of each packet with `probability`, up to one latency after the first.
    #[must_use]
    pub fn duplicate(self, probability: f64) -> Self {
        Self { duplicate_probability: probability, ..self }.update_thresholds()
    }

    fn update_thresholds(self) -> Self {
        let mut cumulative_probability = 0.0;
        let thresholds =
            [self.loss_probability, self.reorder_probability, self.duplicate_probability].map(|probability| {
                cumulative_probability += (1.0 - cumulative_probability) * probability;
                (cumulative_probability * DRAW_RANGE as f64) as u64
            });
        Self { thresholds, ..self }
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

    pub(super) fn validate(&self) -> Result<(), String> {
        if self.min_latency_ns > self.max_latency_ns {
            let [minimum, maximum] = [self.min_latency_ns, self.max_latency_ns].map(Duration::from_nanos);
            return Err(format!("latency range {minimum:?}..={maximum:?} is empty"));
        }
        check_probability("loss", self.loss_probability)?;
        check_probability("reorder", self.reorder_probability)?;
        check_probability("duplicate", self.duplicate_probability)?;
        self.impairments.as_ref().map_or(Ok(()), Impairments::validate)
    }
}

pub(crate) fn check_probability(name: &str, probability: f64) -> Result<(), String> {
    if (0.0..=1.0).contains(&probability) {
        return Ok(());
    }
    Err(format!("{name} probability {probability} is not between 0 and 1"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_reordering_and_duplication_are_independent() {
        let link = Link::new().loss(0.2).reorder(0.25, Duration::from_secs(1)).duplicate(0.1);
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
