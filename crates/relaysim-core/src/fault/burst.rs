//! A sequence of faults on one network path, each timed from the start or the end of an earlier one.

use super::availability::HostGroup;
use super::context::Topology;
use super::degradation::merge_links;
use super::distribution::{choose_item, draw_log_uniform};
use super::kinds::{draw_kind, is_outage};
use super::mix::FaultMix;
use super::plan::FaultPlan;
use crate::network::{PacketWatch, Path};
use crate::rng::Rng;
use relaysim_model::{Fault, FaultKind, FaultType, HostId, ScheduledFault, Trigger};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The probability that a fault is timed from the end of the burst's outages, not from the start of its predecessor.
const RECOVERY_PROBABILITY: f64 = 2.0 / 3.0;
const MAX_PACKET_OFFSET: u64 = 15;
/// After this many times before the start of a branch, a burst keeps the time that it had.
const MAX_REDRAW_COUNT: usize = 256;
/// The probability that a fault of an automatic burst is restricted to the host that ran the rare code.
const SOURCE_PROBABILITY: f64 = 0.25;
/// The probability that a fault on a member of a domain affects the whole domain.
const DOMAIN_PROBABILITY: f64 = 0.5;
/// The probability that a loss is heavy and lasts as long as it can. Some keepalives still arrive, but little data does.
const SUSTAINED_LOSS_PROBABILITY: f64 = 0.25;

#[derive(Clone)]
pub(super) struct Burst {
    pub(super) profile_index: usize,
    pub(super) remaining_count: u64,
    /// The start time of the next fault, unless `packet_watch` completes earlier.
    pub(super) next_time: Duration,
    pub(super) packet_watch: Option<PacketWatch>,
    /// The peer is `HostId::NONE` until the first fault, because it depends on the traffic at that time.
    pub(super) path: Path,
    pub(super) cause: Option<TriggerCause>,
    /// Whether an automatic trigger started it. The first host of `path` then ran the rare code.
    pub(super) is_automatic: bool,
    /// Whether the next fault is a partition between two groups of the profile's hosts, if its limits admit one.
    pub(super) splits_hosts: bool,
    /// The latest end of the outages so far.
    recovery_time: Option<Duration>,
    /// The start of the latest fault, or `None` before the first.
    previous_time: Option<Duration>,
    pub(super) rng: Rng,
}

/// The event that started a burst. Its faults are saved relative to that event.
#[derive(Clone)]
pub(super) struct TriggerCause {
    pub(super) trigger: Trigger,
    /// The time from which `trigger` counted events.
    pub(super) arm_time: Duration,
    pub(super) event_time: Duration,
}

impl Burst {
    pub(super) fn new(profile_index: usize, start_time: Duration, path: Path, fault_count: u64, rng: Rng) -> Self {
        let (packet_watch, cause, recovery_time) = Default::default();
        let (remaining_count, next_time) = (fault_count, start_time);
        Self {
            profile_index,
            remaining_count,
            next_time,
            packet_watch,
            path,
            cause,
            is_automatic: false,
            splits_hosts: false,
            recovery_time,
            previous_time: None,
            rng,
        }
    }

    /// Whether it was drawn during set-up, and not by a trigger.
    pub(super) fn is_timed(&self) -> bool {
        self.cause.is_none() && !self.is_automatic
    }

    /// Lists the ends of the path on which the next fault can start.
    pub(super) fn list_eligible_hosts(&self, plan: &FaultPlan) -> Vec<HostId> {
        self.path.into_iter().filter(|&host| plan.get_available_ms(&[host], self.next_time).is_some()).collect()
    }

    /// Draws the fault that starts at `next_time`, and when its successor starts. A host must be eligible.
    pub(super) fn draw_fault(&mut self, topology: &Topology<'_>, plans: &mut [FaultPlan]) -> ScheduledFault {
        let plan = &plans[self.profile_index];
        let (start_time, mix) = (self.next_time, &plan.mix);
        self.remaining_count -= 1;
        if self.path[1] == HostId::NONE {
            self.path = mix.draw_path(topology, self.path[0], &mut self.rng);
        }
        let needs_outage = self.recovery_time.is_none() && self.is_timed() && self.remaining_count > 0;
        let mut eligible_hosts = self.list_eligible_hosts(plan);
        if self.is_automatic && self.rng.draw_bool(SOURCE_PROBABILITY) {
            eligible_hosts.truncate(1);
        }
        let (fault_type, [host, peer]) =
            mix.draw_target(topology, self.path, &eligible_hosts, needs_outage, &mut self.rng);
        let is_admitted = |(group, _): &(HostGroup, String)| plan.get_available_ms(&group.hosts, start_time).is_some();
        let split = std::mem::take(&mut self.splits_hosts)
            .then(|| self.draw_split(topology, mix))
            .flatten()
            .filter(is_admitted);
        let fault_type = if split.is_some() { FaultType::Partition } else { fault_type };
        let (group, peer_pattern) = (split
            .or_else(|| self.draw_group(topology, plan, fault_type, [host, peer]).filter(is_admitted)))
        .unwrap_or_else(|| {
            (
                HostGroup { pattern: topology.hosts.get_host(host).name.clone(), hosts: vec![host] },
                topology.hosts.get_host(peer).name.clone(),
            )
        });

        let (available_ms, rng) =
            (plan.get_available_ms(&group.hosts, start_time).expect("the hosts are eligible"), &mut self.rng);
        let mut duration_ms = mix.draw_duration_ms(fault_type, available_ms, self.remaining_count > 0, rng);
        let link =
            merge_links(topology.network.get_link_settings(host, peer), topology.network.get_link_settings(peer, host));
        let max_delay = plan.get_max_delay(&group.hosts, start_time, Duration::from_millis(available_ms - duration_ms));
        let (mut kind, delay) = draw_kind(fault_type, &peer_pattern, link, mix.max_duration_ms, max_delay, rng);
        if let FaultKind::Loss { probability } = &mut kind {
            if rng.draw_bool(SUSTAINED_LOSS_PROBABILITY) {
                (*probability, duration_ms) =
                    (rng.draw_between(30, 90) as f64 / 100.0, mix.max_duration_ms.min(available_ms));
            }
            if let Some(range) = &mix.loss_probability {
                *probability = range.start() + (range.end() - range.start()) * rng.draw_f64();
            }
        }
        let (traffic, duration) = (mix.draw_traffic(fault_type, rng), Duration::from_millis(duration_ms));
        if is_outage(fault_type) {
            self.recovery_time = self.recovery_time.max(Some(start_time + duration));
        }
        self.previous_time = Some(start_time);
        self.plan_next_fault(mix);
        for (index, plan) in plans.iter_mut().enumerate() {
            let record =
                if index == self.profile_index { FaultPlan::record_fault } else { FaultPlan::record_foreign_delay };
            record(plan, &group.hosts, start_time, start_time + duration, delay);
        }
        self.schedule_fault(
            &plans[self.profile_index].mix,
            start_time,
            Fault { kind, traffic, host: group.pattern, duration },
        )
    }

    /// Draws a group of at least two and at most half of the profile's hosts. Returns it with the pattern of the others.
    fn draw_split(&mut self, topology: &Topology<'_>, mix: &FaultMix) -> Option<(HostGroup, String)> {
        let host_count = 2 + draw_log_uniform((mix.hosts.len() as u64 / 2).checked_sub(2)?, &mut self.rng);
        let mut hosts = BTreeSet::new();
        while (hosts.len() as u64) < host_count {
            hosts.insert(*choose_item(&mix.hosts, &mut self.rng));
        }
        let group = topology.create_host_group(&mix.pattern, hosts.into_iter().collect());
        topology.exclude_host_group(&mix.pattern, &group).map(|peer_pattern| (group, peer_pattern))
    }

    /// Draws whether a fault on `host` affects further hosts. Returns them all, and the pattern of their peers.
    fn draw_group(
        &mut self,
        topology: &Topology<'_>,
        plan: &FaultPlan,
        fault_type: FaultType,
        [host, peer]: Path,
    ) -> Option<(HostGroup, String)> {
        let domain = plan.availability.domains.get(&host).filter(|_| self.rng.draw_bool(DOMAIN_PROBABILITY))?;
        let hosts = domain.hosts.iter().copied().filter(|&host| topology.is_applicable(fault_type, host));
        let group = topology.create_host_group(&domain.pattern, hosts.collect());
        let peer_pattern = topology.exclude_host_group("*", &group)?;
        if fault_type != FaultType::Link {
            return Some((group, peer_pattern));
        }
        // The fault has one link, so it covers only the peers whose links to the domain equal those of the path.
        let get_links =
            |host, peer| [(host, peer), (peer, host)].map(|ends| topology.network.get_link_settings(ends.0, ends.1));
        let (links, mut peers) = (get_links(host, peer), topology.network.hosts.match_hosts(&peer_pattern).ok()?);
        let members =
            BTreeMap::from_iter(group.hosts.iter().map(|&host| (topology.network.hosts.get_link_class(host), host)));
        peers.retain(|&peer| members.values().all(|&host| get_links(host, peer) == links));
        (!peers.is_empty()).then(|| (group, topology.create_host_group(&peer_pattern, peers).pattern))
    }

    /// Redraws when the next fault starts, given that it is not before `min_ms`, and the host if there is no path yet.
    pub(super) fn redraw_next_fault(&mut self, plan: &FaultPlan, min_ms: u64) {
        if let Some(previous_time) = self.previous_time {
            let original_time = self.next_time;
            for _ in 0..MAX_REDRAW_COUNT {
                self.next_time = previous_time;
                self.plan_next_fault(&plan.mix);
                if self.next_time >= Duration::from_millis(min_ms) {
                    return;
                }
            }
            (self.next_time, self.packet_watch) = (original_time, None);
        } else if self.is_timed() {
            self.next_time = plan.start_window.draw_start_time(min_ms, self.remaining_count, &mut self.rng);
            self.path[0] = *choose_item(&plan.mix.hosts, &mut self.rng);
        }
    }

    /// Recovery code runs after a transition, on a scale of time and packets that is unknown here.
    fn plan_next_fault(&mut self, mix: &FaultMix) {
        let (path, rng) = (self.path, &mut self.rng);
        let recovery_time = self.recovery_time.filter(|_| rng.draw_bool(RECOVERY_PROBABILITY));
        let start_time = self.next_time.max(recovery_time.unwrap_or_default());
        let max_offset_ms = mix.get_max_offset_ms(start_time);
        self.packet_watch = rng.draw_bool(0.5).then(|| PacketWatch {
            path,
            start_time,
            remaining_count: 1 + draw_log_uniform(MAX_PACKET_OFFSET, rng),
        });
        let offset_ms = if self.packet_watch.is_some() { max_offset_ms } else { draw_log_uniform(max_offset_ms, rng) };
        self.next_time = start_time + Duration::from_millis(offset_ms);
    }

    fn schedule_fault(&self, mix: &FaultMix, start_time: Duration, fault: Fault) -> ScheduledFault {
        let Some(TriggerCause { trigger, arm_time, event_time }) = self.cause.clone() else {
            return ScheduledFault { at: start_time, fault, trigger: None };
        };
        let delay = start_time - event_time;
        // The deadline keeps the fault in the window even if an edit of the schedule delays the event.
        let deadline = Some(mix.end_time.saturating_sub(delay + fault.duration).max(event_time));
        ScheduledFault { at: arm_time, fault, trigger: Some(Trigger { delay, deadline, ..trigger }) }
    }
}
