//! What a profile draws during set-up, and the limits that bind each of its faults.

use super::automatic_trigger::AutomaticTrigger;
use super::availability::Availability;
use super::budget::{Cycle, FaultBudget};
use super::burst::Burst;
use super::context::Topology;
use super::declarations::FaultDeclarations;
use super::distribution::choose_item;
use super::edge_guard::request_edge_guards;
use super::intensity::Intensity;
use super::mix::FaultMix;
use super::profile::FaultProfile;
use super::start_window::StartWindow;
use crate::duration::to_nanoseconds;
use crate::rng::Rng;
use relaysim_model::{FaultType, HostId, Trigger};
use std::ops::RangeInclusive;
use std::panic::Location;
use std::rc::Rc;
use std::time::Duration;

const MAX_BURST_COUNT: u32 = 10_000;
const MAX_FAULTS_PER_BURST: u64 = 10;
const DEFAULT_MAX_DURATION_MS: u64 = 10_000;

/// What one profile has drawn for this seed.
#[derive(Clone)]
pub(crate) struct FaultPlan {
    pub(super) mix: FaultMix,
    pub(super) availability: Availability,
    /// `None` with an explicit `burst_count`.
    budget: Option<FaultBudget>,
    pub(super) automatic_trigger: Option<AutomaticTrigger>,
    pub(super) start_window: StartWindow,
    /// Moved to the generator's queue when the run starts.
    pub(super) bursts: Vec<Burst>,
    /// The triggers that do not count events at present.
    pub(super) idle_triggers: Vec<Trigger>,
    /// When the triggers start to count events, if that is before the first fault.
    pub(super) arm_time: Option<Duration>,
    /// The faults of the bursts without a trigger that have not started.
    timed_count: u64,
    /// How many of them can still move to a triggered burst.
    pub(super) movable_count: u64,
    pub(super) rng: Rng,
}

impl FaultPlan {
    /// Returns how long a fault that starts on `hosts` at `time` can last, or `None` if none can start.
    pub(super) fn get_available_ms(&self, hosts: &[HostId], time: Duration) -> Option<u64> {
        let mut end_time = self.mix.end_time;
        if let Some(budget) = &self.budget {
            for &host in hosts {
                end_time = end_time.min(budget.get_latest_end(host, time)?);
            }
        }
        let available_ms = end_time.checked_sub(time)?.as_millis() as u64;
        let is_admitted =
            hosts.iter().all(|&host| self.mix.contains_host(host)) && self.availability.admits_fault(hosts, time);
        (is_admitted && available_ms >= self.mix.min_duration_ms).then_some(available_ms)
    }

    /// Returns the longest delay that a fault on `hosts` can add, if it ends `remaining_time` before its latest end.
    pub(super) fn get_max_delay(&self, hosts: &[HostId], start_time: Duration, remaining_time: Duration) -> Duration {
        let Some(budget) = &self.budget else { return remaining_time };
        // The delays of overlapping faults add up, and the other end of a packet's path can use the other half.
        let active_delay = hosts.iter().map(|&host| budget.get_active_delay(host, start_time)).max();
        Duration::from_millis(to_milliseconds(remaining_time) / 2).saturating_sub(active_delay.unwrap_or_default())
    }

    /// `delay` is the longest delay that the fault adds.
    pub(super) fn record_fault(&mut self, hosts: &[HostId], start_time: Duration, end_time: Duration, delay: Duration) {
        self.availability.record_fault(hosts, start_time, end_time + delay);
        if let Some(budget) = &mut self.budget {
            hosts.iter().for_each(|&host| budget.record_fault(host, start_time, end_time, delay));
        }
    }

    /// Counts the `delay` of a fault of another profile, which adds to those of this one.
    pub(super) fn record_foreign_delay(
        &mut self,
        hosts: &[HostId],
        start_time: Duration,
        end_time: Duration,
        delay: Duration,
    ) {
        if let Some(budget) = &mut self.budget {
            hosts.iter().for_each(|&host| budget.record_delay(host, start_time, end_time, delay));
        }
    }

    /// Draws whether a poll of `host`, whose rarest edge has `hit_count` hits, starts a burst on its path.
    pub(super) fn draw_automatic_burst(
        &mut self,
        topology: &Topology<'_>,
        profile_index: usize,
        host: HostId,
        hit_count: u32,
        min_time: Duration,
    ) -> Option<Burst> {
        let (start_time, fault_count) =
            self.automatic_trigger.as_ref()?.draw_burst(host, hit_count, min_time, &self.mix, &mut self.rng)?;
        let path = self.mix.draw_path(topology, host, &mut self.rng);
        path.iter().find_map(|&host| self.get_available_ms(&[host], start_time))?;
        self.automatic_trigger.as_mut()?.record_burst(host, start_time);
        let mut burst = Burst::new(profile_index, start_time, path, fault_count, self.rng.derive_stream(1));
        burst.is_automatic = true;
        Some(burst)
    }

    pub(super) fn consume_timed_faults(&mut self, fault_count: u64) {
        self.timed_count -= fault_count;
        self.movable_count = self.movable_count.min(self.timed_count);
    }
}

impl FaultDeclarations {
    /// Draws a plan for each profile, or returns the location and cause of an invalid one.
    pub(crate) fn draw_fault_plans(
        &self,
        topology: &Topology<'_>,
        timeout: Duration,
    ) -> Result<Vec<FaultPlan>, (&'static Location<'static>, String)> {
        let scaled_profiles =
            self.profiles.iter().map(|(_, profile)| profile).filter(|profile| profile.burst_count.is_none());
        let (mut unit_ms, mut first_ms, mut last_ms) = (1, u64::MAX, 0);
        for profile in scaled_profiles {
            let Ok((start_ms, end_ms)) = profile.get_window_ms(timeout) else { continue };
            // A short `max_duration` does not shorten the recovery from a fault.
            let min_unit_ms = DEFAULT_MAX_DURATION_MS.min((end_ms - start_ms).div_ceil(4));
            let max_duration_ms = profile.get_duration_range_ms(end_ms - start_ms).map_or(0, |range| *range.end());
            (unit_ms, first_ms, last_ms) =
                (unit_ms.max(min_unit_ms).max(max_duration_ms), first_ms.min(start_ms), last_ms.max(end_ms));
        }
        let cycle = Cycle::new(
            unit_ms,
            first_ms.min(last_ms)..=last_ms,
            Rng::from_name(topology.seed, "faults/cycle").draw_f64(),
        );
        let profiles = self.profiles.iter().enumerate();
        profiles
            .map(|(index, (location, profile))| {
                profile.draw_plan(topology, timeout, cycle, index).map_err(|message| (*location, message))
            })
            .collect()
    }
}

impl FaultProfile {
    pub(super) fn get_window(&self, timeout: Duration) -> RangeInclusive<Duration> {
        self.window.clone().unwrap_or(Duration::ZERO..=timeout / 2)
    }

    /// Returns the first and the last millisecond of the window.
    fn get_window_ms(&self, timeout: Duration) -> Result<(u64, u64), String> {
        let window = self.get_window(timeout);
        if to_milliseconds(*window.end()) <= to_milliseconds(*window.start()) {
            return Err(format!("the profile's window {window:?} is shorter than 1ms"));
        }
        Ok((to_nanoseconds(*window.start()).div_ceil(1_000_000), to_milliseconds(*window.end())))
    }

    fn get_duration_range_ms(&self, window_ms: u64) -> Result<RangeInclusive<u64>, String> {
        let min_ms = to_nanoseconds(self.min_duration).div_ceil(1_000_000);
        let max_ms = self.max_duration.map_or(DEFAULT_MAX_DURATION_MS.min(window_ms / 4).max(min_ms), to_milliseconds);
        if min_ms > max_ms.min(window_ms) {
            return Err(format!(
                "the profile's min_duration {:?} exceeds its max_duration of {max_ms}ms or its window of {window_ms}ms",
                self.min_duration
            ));
        }
        Ok(min_ms..=max_ms)
    }

    fn draw_plan(
        &self,
        topology: &Topology<'_>,
        timeout: Duration,
        cycle: Cycle,
        profile_index: usize,
    ) -> Result<FaultPlan, String> {
        let mut rng = Rng::from_name(topology.seed, &format!("faults/{profile_index}"));
        let (start_ms, end_ms) = self.get_window_ms(timeout)?;
        let (min_duration_ms, max_duration_ms) = self.get_duration_range_ms(end_ms - start_ms)?.into_inner();
        self.check_options(topology)?;
        let (hosts, fault_types) = self.draw_fault_types(topology, &mut rng.derive_stream(0))?;
        let availability = self.resolve_domains(topology, &hosts)?;
        let host_count =
            topology.network.hosts.match_hosts(&self.hosts)?.len().min(self.max_unavailable.unwrap_or(usize::MAX))
                as u64;
        let Intensity { burst_count, automatic_burst_count, duration_divisor, split_count } = match &self.burst_count {
            Some(burst_count) => Intensity::draw_unscaled(burst_count, &mut rng),
            None => {
                let unit_count = (end_ms - start_ms).div_ceil(to_milliseconds(cycle.unit));
                Intensity::draw_scaled(host_count, unit_count, !self.is_independent && request_edge_guards()?, &mut rng)
            }
        };
        let cycle = self.burst_count.is_none().then_some(cycle);
        let max_duration_ms = min_duration_ms.max(max_duration_ms / duration_divisor);
        let mut fault_counts: Vec<_> = (0..burst_count).map(|_| rng.draw_between(1, MAX_FAULTS_PER_BURST)).collect();
        let timed_count: u64 = fault_counts.iter().sum();
        if self.is_independent {
            fault_counts = vec![1; timed_count as usize];
        }

        // Leaves the last burst time to overlap its faults.
        let last_start_ms = end_ms - (max_duration_ms / 2).min((end_ms - start_ms) / 2).max(min_duration_ms);
        let start_window = StartWindow { start_ms, last_start_ms, max_duration_ms, cycle };
        let mut bursts = Vec::new();
        for fault_count in fault_counts {
            let start_time = start_window.draw_start_time(0, fault_count, &mut rng);
            let path = [*choose_item(&hosts, &mut rng), HostId::NONE];
            bursts.push(Burst::new(profile_index, start_time, path, fault_count, rng.derive_stream(1)));
        }
        if !self.is_independent && self.fault_types.contains(&FaultType::Partition) {
            bursts.iter_mut().take(split_count as usize).for_each(|burst| burst.splits_hosts = true);
        }
        let idle_triggers = if self.is_independent { Vec::new() } else { self.triggers.clone() };
        // Keeps faults available for an event that occurs late and without a preceding fault.
        if !idle_triggers.is_empty() && bursts.len() > 1 && rng.draw_bool(0.25) {
            bursts[0].next_time = Duration::from_millis(last_start_ms);
        }
        let mix = FaultMix {
            pattern: self.hosts.clone(),
            hosts,
            fault_types,
            traffic: self.traffic.clone(),
            loss_probability: self.loss_probability.clone(),
            min_duration_ms,
            max_duration_ms,
            end_time: Duration::from_millis(end_ms),
            is_independent: self.is_independent,
        };
        let arm_time = rng.draw_bool(0.5).then_some(Duration::from_millis(start_ms));
        let movable_count = (2 * timed_count).div_ceil(3);
        let budget = cycle.map(|cycle| FaultBudget::new(cycle, topology.hosts.len()));
        let window = Duration::from_millis(start_ms)..mix.end_time;
        let automatic_trigger = (cycle.filter(|_| automatic_burst_count > 0))
            .map(|cycle| AutomaticTrigger::new(automatic_burst_count, window, cycle, topology.hosts.len()));
        Ok(FaultPlan {
            mix,
            availability,
            budget,
            automatic_trigger,
            start_window,
            bursts,
            idle_triggers,
            arm_time,
            timed_count,
            movable_count,
            rng,
        })
    }

    /// Draws this seed's types. Returns them with the hosts to which one applies.
    fn draw_fault_types(
        &self,
        topology: &Topology<'_>,
        rng: &mut Rng,
    ) -> Result<(Vec<HostId>, Vec<FaultType>), String> {
        let (mut hosts, mut fault_types) = (topology.network.hosts.match_hosts(&self.hosts)?, self.fault_types.clone());
        fault_types.retain(|&fault_type| hosts.iter().any(|&host| topology.is_applicable(fault_type, host)));
        if fault_types.is_empty() {
            return Err(format!(
                "none of the fault types {:?} applies to the hosts {:?}",
                self.fault_types, self.hosts
            ));
        }
        if !self.is_independent && rng.draw_bool(0.5) {
            // This samples with replacement, so the multiplicity of a type is its weight.
            let sample_count = rng.draw_between(2, 2 * fault_types.len() as u64);
            fault_types = (0..sample_count).map(|_| *choose_item(&fault_types, rng)).collect();
        }
        hosts.retain(|&host| fault_types.iter().any(|&fault_type| topology.is_applicable(fault_type, host)));
        Ok((hosts, fault_types))
    }

    fn resolve_domains(&self, topology: &Topology<'_>, profile_hosts: &[HostId]) -> Result<Availability, String> {
        let (mut availability, mut patterns) = (Availability::default(), std::collections::BTreeMap::new());
        availability.max_unavailable = self.max_unavailable;
        for pattern in &self.domains {
            let mut hosts = topology.network.hosts.match_hosts(pattern)?;
            for &host in &hosts {
                if let Some(other_pattern) = patterns.insert(host, pattern) {
                    return Err(format!(
                        "the domains {other_pattern:?} and {pattern:?} both contain {}",
                        topology.hosts.get_host(host).name
                    ));
                }
            }
            hosts.retain(|host| profile_hosts.binary_search(host).is_ok());
            let domain = Rc::new(topology.create_host_group(pattern, hosts));
            availability.domains.extend(domain.hosts.iter().map(|&host| (host, domain.clone())));
        }
        Ok(availability)
    }

    fn check_options(&self, topology: &Topology<'_>) -> Result<(), String> {
        if let Some(range) =
            self.burst_count.as_ref().filter(|range| range.is_empty() || *range.end() > MAX_BURST_COUNT)
        {
            return Err(format!("the profile's burst_count {range:?} is empty or exceeds {MAX_BURST_COUNT}"));
        }
        for host in topology.hosts.list_ids() {
            let (name, term) = (&topology.hosts.get_host(host).name, topology.create_host_term(host));
            if term != *name && topology.network.hosts.match_hosts(&term)? != [host] {
                return Err(format!(
                    "a profile lists the host {name:?} as {term:?}, which matches others too; rename it"
                ));
            }
        }
        if self.max_unavailable == Some(0) {
            return Err("the profile's max_unavailable is 0, so it could draw no fault".to_owned());
        }
        if let Some(range) = &self.loss_probability
            && (range.is_empty() || *range.start() < 0.0 || *range.end() > 1.0)
        {
            return Err(format!("the profile's loss_probability {range:?} is empty or not within 0..=1"));
        }
        self.traffic.iter().try_for_each(|traffic| traffic.validate())?;
        if self.triggers.iter().any(|trigger| !trigger.delay.is_zero() || trigger.deadline.is_some()) {
            return Err("a profile's trigger cannot have a delay or a deadline; the profile sets both".to_owned());
        }
        self.triggers.iter().try_for_each(|trigger| topology.resolve_trigger(trigger).map(drop))
    }
}

/// Whole milliseconds keep a saved schedule readable.
fn to_milliseconds(duration: Duration) -> u64 {
    to_nanoseconds(duration) / 1_000_000
}
