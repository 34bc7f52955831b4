//! A group of faults that are close in time and share a network path.

use crate::Rng;
use crate::time::to_nanoseconds;
use crate::world::World;
use relaysim_model::{ClockDirection, Fault, FaultKind, FaultType, HostId, ScheduledFault, Signal, Trigger};
use std::rc::Rc;
use std::time::Duration;

const MAX_CLOCK_OFFSET_MS: u64 = 3_600_000;
const MAX_DRIFT_PPM: u64 = 50_000;

/// What all bursts of one profile and seed draw from.
pub(super) struct FaultMix {
    /// Ascending. At least one of `fault_types` applies to each.
    hosts: Vec<HostId>,
    /// The multiplicity of a type is its weight.
    fault_types: Vec<FaultType>,
    max_duration_ms: u64,
    /// The virtual time by which every fault has ended.
    end_ms: u64,
}

impl FaultMix {
    pub(super) fn new(
        world: &World,
        mut hosts: Vec<HostId>,
        fault_types: Vec<FaultType>,
        max_duration_ms: u64,
        end_ms: u64,
    ) -> Self {
        hosts.retain(|&host| fault_types.iter().any(|&fault_type| world.is_applicable(fault_type, host)));
        Self { hosts, fault_types, max_duration_ms, end_ms }
    }

    fn contains_host(&self, host: HostId) -> bool {
        self.hosts.binary_search(&host).is_ok()
    }
}

pub(crate) struct Burst {
    /// The start time, or the time from which `trigger` counts events.
    pub(super) at: Duration,
    pub(super) trigger: Option<Trigger>,
    pub(super) fault_count: u64,
    pub(super) mix: Rc<FaultMix>,
    pub(super) rng: Rng,
}

impl Burst {
    /// Draws the faults for a start at `start_time`. `source` is the host of the trigger's event, or `HostId::NONE`.
    ///
    /// The first fault starts with the burst, so a run with the saved schedule visits the same ticks.
    pub(super) fn draw_faults(&self, world: &World, start_time: Duration, source: HostId) -> Vec<ScheduledFault> {
        let (mix, rng) = (&*self.mix, &mut self.rng.clone());
        let targets = self.list_targets(world, source, rng);
        let available_ms = mix.end_ms.saturating_sub(to_nanoseconds(start_time).div_ceil(1_000_000));
        // The starts and ends of the faults so far, relative to `start_time`.
        let mut transitions_ms = Vec::new();
        let mut faults = Vec::new();
        for _ in 0..self.fault_count {
            // Recovery code runs shortly after a transition, on a time scale that is unknown here.
            let offset_ms = match transitions_ms.as_slice() {
                [] => 0,
                transitions_ms => choose_item(transitions_ms, rng) + draw_log_uniform(mix.max_duration_ms, rng),
            };
            let offset_ms = offset_ms.min(available_ms);
            let duration_ms = draw_magnitude(mix.max_duration_ms, rng).min(available_ms - offset_ms);
            transitions_ms.extend([offset_ms, offset_ms + duration_ms]);

            let &(fault_type, host, peer) = choose_item(&targets, rng);
            let kind = draw_kind(
                fault_type,
                &world.host(peer).name,
                mix.max_duration_ms,
                available_ms - offset_ms - duration_ms,
                rng,
            );
            let fault =
                Fault { kind, host: world.host(host).name.clone(), duration: Duration::from_millis(duration_ms) };
            faults.push(self.schedule_fault(Duration::from_millis(offset_ms), fault));
        }
        faults
    }

    /// Lists each fault type with each end of the burst's path to which it applies, and the other end.
    fn list_targets(&self, world: &World, source: HostId, rng: &mut Rng) -> Vec<(FaultType, HostId, HostId)> {
        let mix = &*self.mix;
        let is_source_eligible = mix.contains_host(source)
            || world.faults.get_latest_peer(source).is_some_and(|peer| mix.contains_host(peer));
        let host = if is_source_eligible { source } else { *choose_item(&mix.hosts, rng) };
        let peer = world.faults.get_latest_peer(host).unwrap_or_else(|| {
            let host_count = world.hosts.len() as u64;
            HostId(((u64::from(host.0) + 1 + rng.draw_below(host_count - 1)) % host_count) as u32)
        });
        let directions = [(host, peer), (peer, host)].into_iter().filter(|&(host, _)| mix.contains_host(host));
        directions
            .flat_map(|(host, peer)| mix.fault_types.iter().map(move |&fault_type| (fault_type, host, peer)))
            .filter(|&(fault_type, host, _)| world.is_applicable(fault_type, host))
            .collect()
    }

    fn schedule_fault(&self, offset: Duration, fault: Fault) -> ScheduledFault {
        let Some(trigger) = self.trigger.clone() else {
            return ScheduledFault { at: self.at + offset, fault, trigger: None };
        };
        // The deadline keeps the fault in the window even if an edit of the schedule delays the event.
        let latest_event_time = Duration::from_millis(self.mix.end_ms) - offset - fault.duration;
        let deadline = trigger.deadline.min(Some(latest_event_time));
        ScheduledFault { at: self.at, fault, trigger: Some(Trigger { delay: offset, deadline, ..trigger }) }
    }
}

impl World {
    /// Whether a fault of `fault_type` is valid on `host`.
    pub(super) fn is_applicable(&self, fault_type: FaultType, host: HostId) -> bool {
        match fault_type {
            FaultType::Restart | FaultType::Stop | FaultType::PowerLoss => !self.host(host).is_client,
            FaultType::Partition | FaultType::Hold => self.hosts.len() > 1,
            FaultType::NatRebind => self.is_behind_nat(host),
            _ => true,
        }
    }
}

/// `remaining_ms` is the time from the end of the fault to the end of the window, which no added delay exceeds.
fn draw_kind(fault_type: FaultType, peer: &str, max_duration_ms: u64, remaining_ms: u64, rng: &mut Rng) -> FaultKind {
    let mut draw_delay = || Duration::from_millis(draw_magnitude(max_duration_ms / 2, rng).min(remaining_ms));
    match fault_type {
        FaultType::Restart => FaultKind::Restart,
        FaultType::Stop => FaultKind::Stop { signal: Signal::Sigterm },
        FaultType::Signal => FaultKind::Signal { signal: Signal::Sighup },
        FaultType::PowerLoss => FaultKind::PowerLoss,
        FaultType::Pause => FaultKind::Pause,
        FaultType::Suspend => FaultKind::Suspend,
        FaultType::ClockSet => FaultKind::ClockSet {
            offset: Duration::from_millis(100 * draw_log_uniform(MAX_CLOCK_OFFSET_MS / 100, rng).max(1)),
            direction: *choose_item(&[ClockDirection::Forward, ClockDirection::Backward], rng),
        },
        FaultType::ClockDrift => {
            FaultKind::ClockDrift { ppm: choose_item(&[-1, 1], rng) * draw_magnitude(MAX_DRIFT_PPM, rng) as i32 }
        }
        FaultType::Loss => FaultKind::Loss { probability: rng.draw_between(5, 90) as f64 / 100.0 },
        FaultType::Isolate => FaultKind::Isolate,
        FaultType::Partition => FaultKind::Partition { peer: peer.to_owned(), one_way: rng.draw_bool(0.5) },
        FaultType::Hold => FaultKind::Hold { peer: peer.to_owned(), one_way: rng.draw_bool(0.5) },
        FaultType::Delay => FaultKind::Delay { delay: draw_delay() },
        FaultType::NatRebind => FaultKind::NatRebind,
        FaultType::DnsFailure => FaultKind::DnsFailure,
        FaultType::DnsDelay => FaultKind::DnsDelay { delay: draw_delay() },
    }
}

/// Half of the draws are uniform, to exceed timeouts. The others are log-uniform, to stay below them.
fn draw_magnitude(maximum: u64, rng: &mut Rng) -> u64 {
    if rng.draw_bool(0.5) { rng.draw_between(0, maximum) } else { draw_log_uniform(maximum, rng) }
}

/// Draws from `0..=maximum`, with about equal probability for each power of two.
fn draw_log_uniform(maximum: u64, rng: &mut Rng) -> u64 {
    let upper_bound = maximum >> rng.draw_below((u64::BITS - maximum.leading_zeros()).into());
    rng.draw_between(upper_bound / 2, upper_bound)
}

pub(super) fn choose_item<'a, T>(items: &'a [T], rng: &mut Rng) -> &'a T {
    &items[rng.draw_below(items.len() as u64) as usize]
}
