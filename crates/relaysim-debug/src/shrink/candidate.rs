//! Schedules that are smaller than the schedule of a failed run.

use super::inference::{Selection, Variation};
use super::ranking::list_started_faults;
use crate::cutoff::{estimate_cost, get_cutoff};
use itertools::Itertools;
use relaysim_format::{Fault, FaultKind, FaultSchedule, Link, MAX_VIRTUAL_TIME, RunSummary, ScheduledFault, Traffic};
use std::time::Duration;

/// A random weakening divides by a power of two up to this one.
const MAX_DIVISOR_EXPONENT: u32 = 13;
/// Faults move no earlier than this, so that they do not change from disturbing traffic to disturbing start-up.
const MIN_START_TIME: Duration = Duration::from_secs(5);
/// The start time of the first fault is divided by one of these, and the other faults move with it.
const START_TIME_DIVISORS: [u32; 3] = [32, 4, 1];
/// Its multiples differ modulo the usual periods of timers.
const PHASE_STEP: Duration = Duration::from_millis(37);
const MIN_LOSS_PROBABILITY: f64 = 0.01;
const MAX_BITS_PER_SECOND: u64 = 10_000_000_000;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Candidate {
    pub schedule: FaultSchedule,
    /// The virtual time after which a trial is abandoned.
    pub cutoff: Duration,
}

impl Candidate {
    fn new(faults: Vec<ScheduledFault>, expected_failure_time: Duration) -> Self {
        Self { schedule: FaultSchedule { faults }, cutoff: get_cutoff(expected_failure_time) }
    }
}

/// Returns the time by which the faults at `indices` move if the start of the first is divided by `divisor`.
fn compute_shift(summary: &RunSummary, indices: impl Iterator<Item = usize>, divisor: u32) -> Duration {
    let start_time = indices.map(|index| summary.schedule.faults[index].at).min().unwrap_or_default();
    // Whole seconds keep the phase against most timers.
    Duration::from_secs(start_time.saturating_sub((start_time / divisor).max(MIN_START_TIME)).as_secs())
}

/// Keeps the faults at `indices` in the order of the schedule, and starts them `shift` earlier.
fn select_faults(summary: &RunSummary, indices: impl Iterator<Item = usize>, shift: Duration) -> Candidate {
    let faults = indices.sorted().map(|index| &summary.schedule.faults[index]);
    let faults = faults.map(|fault| ScheduledFault { at: fault.at - shift, ..fault.clone() });
    Candidate::new(faults.collect(), Duration::from_nanos(summary.end_time_ns).saturating_sub(shift))
}

/// Returns the time by which the faults of `selection` move, and that for the next smaller divisor. `indices` has the
/// started faults.
fn compute_shifts(summary: &RunSummary, indices: &[usize], selection: &Selection) -> (Duration, Option<Duration>) {
    let [earliest, earlier, _] = START_TIME_DIVISORS;
    let get_shift =
        |divisor| compute_shift(summary, selection.faults.ones().map(|position| indices[position]), divisor);
    match selection.variation {
        Variation::Earliest => (get_shift(earliest), Some(get_shift(earlier))),
        Variation::Earlier => (get_shift(earlier), Some(Duration::ZERO)),
        Variation::Prefix | Variation::None | Variation::Seed => (Duration::ZERO, None),
    }
}

/// Returns the candidate for an attempt of `selection`, and the offset of its seed. `indices` has the started faults.
pub(super) fn create_attempt(
    summary: &RunSummary,
    indices: &[usize],
    selection: &Selection,
    attempt_index: u32,
) -> (Candidate, u32) {
    let (shift, _) = compute_shifts(summary, indices, selection);
    let attempt_index = attempt_index + u32::from(selection.variation == Variation::Seed);
    // The seed decides latencies and routes, so every second attempt keeps it, and changes the timers' phases instead.
    let (delay, seed_offset) =
        if attempt_index % 2 == 1 { (PHASE_STEP * attempt_index, 0) } else { (Duration::ZERO, attempt_index) };
    let mut candidate = select_faults(summary, selection.faults.ones().map(|position| indices[position]), shift);
    candidate.schedule.faults.iter_mut().for_each(|fault| fault.at += delay);
    candidate.cutoff += delay;
    (candidate, seed_offset)
}

/// Returns the cost of a trial of `selection` in runs of `summary`, or `None` if a smaller divisor gives the same times.
pub(super) fn estimate_relative_cost(summary: &RunSummary, indices: &[usize], selection: &Selection) -> Option<f64> {
    let get_cost = |shift| estimate_cost(get_cutoff(Duration::from_nanos(summary.end_time_ns).saturating_sub(shift)));
    let (shift, smaller_shift) = compute_shifts(summary, indices, selection);
    (smaller_shift != Some(shift)).then(|| get_cost(shift).div_duration_f64(get_cost(Duration::ZERO)))
}

/// Returns the empty schedule, those that lack one started fault, and that of all started faults if it is smaller.
/// Each also appears moved to earlier times, which shortens its run.
pub(super) fn list_removals(summary: &RunSummary) -> Vec<Candidate> {
    let indices = list_started_faults(summary);
    let lengths = [0, indices.len().saturating_sub(1), indices.len()].into_iter().dedup();
    let lengths = lengths.filter(|&length| length < summary.schedule.faults.len());
    let subsets = lengths.flat_map(|length| indices.iter().copied().combinations(length));
    let candidates = subsets.cartesian_product(START_TIME_DIVISORS).map(|(subset, divisor)| {
        let shift = compute_shift(summary, subset.iter().copied(), divisor);
        select_faults(summary, subset.into_iter(), shift)
    });
    candidates.dedup().collect()
}

/// Returns schedules in which the duration or the strength of the fault at `index` is divided by one of `divisors`.
pub(super) fn list_weakenings(summary: &RunSummary, index: usize, divisors: &[u32]) -> Vec<Candidate> {
    let (faults, failure_time) = (&summary.schedule.faults, Duration::from_nanos(summary.end_time_ns));
    let variants = divisors.iter().flat_map(|&divisor| list_weaker_faults(&faults[index], failure_time, divisor));
    Vec::from_iter(
        variants
            .map(|variant| Candidate::new([&faults[..index], &[variant], &faults[index + 1..]].concat(), failure_time)),
    )
}

/// Returns a schedule in which random faults are shorter or weaker, and the binary logarithm of its divisors' product.
pub(super) fn draw_weakening(summary: &RunSummary, rng: &mut fastrand::Rng) -> (Candidate, u32) {
    let (mut faults, failure_time) = (summary.schedule.faults.clone(), Duration::from_nanos(summary.end_time_ns));
    let (probability, mut total_exponent) = (rng.f64().powi(2), 0);
    // The second pass can add the strength to the duration.
    for index in (0..faults.len()).cycle().take(2 * faults.len()) {
        let mut variants = Vec::from_iter((1..=MAX_DIVISOR_EXPONENT).flat_map(|exponent| {
            let variants = list_weaker_faults(&faults[index], failure_time, 1 << exponent);
            variants.into_iter().map(move |variant| (variant, exponent))
        }));
        if !variants.is_empty() && rng.f64() < probability {
            let (variant, exponent) = variants.swap_remove(rng.usize(..variants.len()));
            (faults[index], total_exponent) = (variant, total_exponent + exponent);
        }
    }
    (Candidate::new(faults, failure_time), total_exponent)
}

fn list_weaker_faults(scheduled: &ScheduledFault, failure_time: Duration, divisor: u32) -> Vec<ScheduledFault> {
    let (original, mut variants) = (&scheduled.fault, Vec::new());
    let mut add_variant = |delay: Duration, fault: Fault| {
        let mut variant = ScheduledFault { fault, ..scheduled.clone() };
        match &mut variant.trigger {
            Some(trigger) => trigger.delay += delay,
            None => variant.at += delay,
        }
        variants.push(variant);
    };
    // The part of a permanent fault that follows the failure has no effect.
    let duration = if original.duration >= MAX_VIRTUAL_TIME { failure_time * 2 } else { original.duration };
    if let Some(shorter) = divide_duration(duration, divisor) {
        // Either the start or the end of the fault stays.
        for delay in [Duration::ZERO, duration - shorter] {
            add_variant(delay, Fault { duration: shorter, ..original.clone() });
        }
    }
    if let Some(kind) = weaken_kind(&original.kind, divisor) {
        add_variant(Duration::ZERO, Fault { kind, ..original.clone() });
    }
    if let Some(traffic) = narrow_traffic(&original.traffic, divisor) {
        add_variant(Duration::ZERO, Fault { traffic, ..original.clone() });
    }
    if let (2, FaultKind::Link { peer, link }) = (divisor, &original.kind) {
        for link in list_simpler_links(**link) {
            let kind = FaultKind::Link { peer: peer.clone(), link: Box::new(link) };
            add_variant(Duration::ZERO, Fault { kind, ..original.clone() });
        }
    }
    variants
}

/// Returns `link` without each of its settings in turn.
fn list_simpler_links(link: Link) -> impl Iterator<Item = Link> {
    let removals: [fn(&mut Link); _] = [
        |link| (link.min_latency, link.max_latency) = (None, None),
        |link| link.max_jitter = None,
        |link| link.loss_probability = None,
        |link| (link.burst_loss_probability, link.mean_burst, link.mean_gap) = (None, None, None),
        |link| (link.reorder_probability, link.max_reorder_delay) = (None, None),
        |link| link.duplicate_probability = None,
        |link| link.corruption_probability = None,
        |link| (link.bits_per_second, link.queue_size, link.trace_index, link.trace_offset) = Default::default(),
        |link| link.slot_interval = None,
        |link| (link.mtu, link.drop_fragments, link.mtu_black_hole) = (None, None, None),
    ];
    removals.into_iter().filter_map(move |remove_setting| {
        let mut simpler_link = link;
        remove_setting(&mut simpler_link);
        (simpler_link != link).then_some(simpler_link)
    })
}

/// Divides the flow fraction of `traffic`. Returns `None` if it has none, or if the quotient is negligible.
fn narrow_traffic(traffic: &[Traffic], divisor: u32) -> Option<Vec<Traffic>> {
    let divide_fraction = |&condition| match condition {
        Traffic::FlowFraction(fraction) if fraction / f64::from(divisor) >= MIN_LOSS_PROBABILITY => {
            Traffic::FlowFraction(fraction / f64::from(divisor))
        }
        _ => condition,
    };
    Some(Vec::from_iter(traffic.iter().map(divide_fraction))).filter(|narrower| narrower != traffic)
}

/// Rounds down to milliseconds. Returns `None` instead of zero.
fn divide_duration(duration: Duration, divisor: u32) -> Option<Duration> {
    Some(Duration::from_millis((duration / divisor).as_millis() as u64)).filter(|quotient| !quotient.is_zero())
}

/// Divides the strength of `kind`. Returns `None` if it has none, or if the quotient is negligible.
fn weaken_kind(kind: &FaultKind, divisor: u32) -> Option<FaultKind> {
    let mut kind = kind.clone();
    match &mut kind {
        FaultKind::Loss { probability } | FaultKind::DiskError { probability }
            if *probability / f64::from(divisor) >= MIN_LOSS_PROBABILITY =>
        {
            *probability /= f64::from(divisor);
        }
        FaultKind::ClockDrift { ppm } if ppm.unsigned_abs() >= divisor => *ppm /= divisor as i32,
        FaultKind::ClockSet { offset: delay, .. } | FaultKind::Delay { delay } | FaultKind::DnsDelay { delay } => {
            *delay = divide_duration(*delay, divisor)?;
        }
        FaultKind::Bandwidth { bits_per_second, .. }
            if *bits_per_second <= MAX_BITS_PER_SECOND / u64::from(divisor) =>
        {
            *bits_per_second *= u64::from(divisor);
        }
        _ => return None,
    }
    Some(kind)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_loses_one_setting_at_a_time_and_flow_fraction_narrows() {
        let simpler_links = list_simpler_links(Link::new().loss(0.1).mtu(1280).drop_fragments());
        assert_eq!(Vec::from_iter(simpler_links), [Link::new().mtu(1280).drop_fragments(), Link::new().loss(0.1)]);
        let create_traffic = |fraction| vec![Traffic::Udp, Traffic::FlowFraction(fraction)];
        assert_eq!(narrow_traffic(&create_traffic(0.5), 2), Some(create_traffic(0.25)));
        assert_eq!(narrow_traffic(&create_traffic(0.015), 2), None);
    }

    #[test]
    fn weakens_quantities_and_nothing_else() {
        let create_delay = |milliseconds| FaultKind::Delay { delay: Duration::from_millis(milliseconds) };
        let create_bandwidth = |bits_per_second| FaultKind::Bandwidth { bits_per_second, queue_size: 3000 };
        for (kind, expected) in [
            (FaultKind::Loss { probability: 1.0 }, Some(FaultKind::Loss { probability: 0.5 })),
            (FaultKind::Loss { probability: 0.015 }, None),
            (FaultKind::DiskError { probability: 0.5 }, Some(FaultKind::DiskError { probability: 0.25 })),
            (create_delay(1501), Some(create_delay(750))),
            (create_delay(1), None),
            (create_bandwidth(1000), Some(create_bandwidth(2000))),
            (create_bandwidth(MAX_BITS_PER_SECOND), None),
            (FaultKind::Partition { peer: "10s".into(), one_way: true }, None),
        ] {
            assert_eq!(weaken_kind(&kind, 2), expected);
        }
    }
}
