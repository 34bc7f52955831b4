//! Starts and ends the faults of a schedule. Faults on one host may overlap in any way.

use super::Burst;
use super::trigger::{PendingTrigger, TriggerAction};
use crate::host_fault::apply_host_fault;
use crate::time::to_nanoseconds;
use crate::world::{World, with_world};
use relaysim_model::{EventKind, Fault, FaultKind, FaultSchedule, HostId, ScheduledFault};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

struct ResolvedFault {
    index: u32,
    kind: FaultKind,
    hosts: Vec<HostId>,
    description: String,
}

struct Transition {
    is_end: bool,
    fault: Rc<ResolvedFault>,
}

#[derive(Default)]
pub(crate) struct FaultInjector {
    schedule: FaultSchedule,
    started_count: u32,
    /// By tick, fault index and `is_end`.
    transitions: BTreeMap<(u64, u32, bool), Transition>,
    /// The bursts without a trigger, each with its tick. The next is last.
    timed_bursts: Vec<(u64, Burst)>,
    pub(super) triggers: Vec<PendingTrigger>,
    pub(crate) has_log_trigger: bool,
    /// For each host, the other end of the latest packet sent by it or to it. Empty in a run without bursts.
    latest_peers: Vec<HostId>,
}

impl FaultInjector {
    pub(crate) fn get_next_tick(&self) -> Option<u64> {
        let transition_tick = self.transitions.first_key_value().map(|(&(tick, ..), _)| tick);
        transition_tick.into_iter().chain(self.timed_bursts.last().map(|&(tick, _)| tick)).min()
    }

    #[inline(always)]
    pub(crate) fn record_path(&mut self, source: HostId, destination: HostId) {
        if (destination.0 as usize) < self.latest_peers.len() && source != destination {
            self.latest_peers[destination.0 as usize] = source;
            self.latest_peers[source.0 as usize] = destination;
        }
    }

    pub(super) fn get_latest_peer(&self, host: HostId) -> Option<HostId> {
        self.latest_peers.get(host.0 as usize).copied().filter(|&peer| peer != HostId::NONE)
    }

    fn pop_transition(&mut self, tick: u64) -> Option<Transition> {
        let transition = self.transitions.first_entry().filter(|entry| entry.key().0 <= tick)?.remove();
        self.started_count += u32::from(!transition.is_end);
        Some(transition)
    }
}

/// Applies the transitions of `tick`. They follow the tick's arrivals and precede its polls.
pub(crate) fn apply_due_faults(tick: u64) {
    with_world(|world| {
        while let Some((_, burst)) = world.faults.timed_bursts.pop_if(|(burst_tick, _)| *burst_tick <= tick) {
            world.with_side_heap(|world| world.start_burst(&burst, burst.at, HostId::NONE));
        }
    });
    while let Some(transition) = with_world(|world| world.faults.pop_transition(tick)) {
        for &host in &transition.fault.hosts {
            with_world(|world| world.apply_transition(&transition, host));
            apply_host_fault(&transition.fault.kind, host, transition.is_end);
        }
    }
}

impl World {
    /// Adds the faults of `schedule` and `bursts`, or returns why a fault is invalid.
    pub(crate) fn install_faults(&mut self, schedule: FaultSchedule, bursts: Vec<Burst>) -> Result<(), String> {
        if !bursts.is_empty() || schedule.faults.iter().any(|scheduled| scheduled.fault.kind.ends_process()) {
            self.statics.start_watching();
        }
        for (index, scheduled) in schedule.faults.into_iter().enumerate() {
            self.check_fault(&scheduled).map_err(|message| FaultSchedule::format_rejection(index, &message))?;
            self.faults.schedule.faults.push(scheduled.clone());
            match scheduled.trigger {
                Some(trigger) => self.add_trigger(scheduled.at, trigger, TriggerAction::StartFault(index)),
                None => self.enqueue_transitions(index, Duration::ZERO),
            }
        }
        if !bursts.is_empty() {
            self.faults.latest_peers = vec![HostId::NONE; self.hosts.len()];
        }
        for burst in bursts {
            match burst.trigger.clone() {
                Some(trigger) => self.add_trigger(burst.at, trigger, TriggerAction::StartBurst(burst)),
                None => self.faults.timed_bursts.push((self.clock.round_up_to_tick(to_nanoseconds(burst.at)), burst)),
            }
        }
        self.faults.timed_bursts.sort_by_key(|&(tick, _)| Reverse(tick));
        Ok(())
    }

    pub(crate) fn check_fault(&self, ScheduledFault { fault, trigger, .. }: &ScheduledFault) -> Result<(), String> {
        self.resolve_fault(fault)
            .and_then(|_| trigger.iter().try_for_each(|trigger| self.resolve_trigger(trigger).map(drop)))
            .map_err(|message| format!("{fault}: {message}"))
    }

    pub(super) fn start_burst(&mut self, burst: &Burst, start_time: Duration, source: HostId) {
        for scheduled in burst.draw_faults(self, start_time, source) {
            self.faults.schedule.faults.push(scheduled);
            self.enqueue_transitions(self.faults.schedule.faults.len() - 1, start_time);
        }
    }

    /// Enqueues the start and end of the fault at `index`. `event_time` applies only if it has a trigger.
    pub(super) fn enqueue_transitions(&mut self, index: usize, event_time: Duration) {
        let ScheduledFault { at, fault, trigger } = &self.faults.schedule.faults[index];
        let start_ns = to_nanoseconds(trigger.as_ref().map_or(*at, |trigger| event_time.saturating_add(trigger.delay)));
        let end_ns = start_ns + to_nanoseconds(fault.duration);
        let (index, hosts) = (index as u32, self.resolve_fault(fault).expect("the fault was checked"));
        let fault = Rc::new(ResolvedFault { index, kind: fault.kind.clone(), hosts, description: fault.to_string() });
        for (time_ns, is_end) in [(start_ns, false), (end_ns, true)] {
            let key = (self.clock.round_up_to_tick(time_ns), index, is_end);
            self.faults.transitions.insert(key, Transition { is_end, fault: fault.clone() });
        }
    }

    /// Returns the schedule, including the bursts that have not started, and the number of faults that never fired.
    pub(crate) fn summarize_faults(&self) -> (FaultSchedule, u32) {
        let timed_bursts = self.faults.timed_bursts.iter().rev().map(|(_, burst)| burst);
        let triggered_bursts = self.faults.triggers.iter().filter_map(|trigger| match &trigger.action {
            TriggerAction::StartBurst(burst) => Some(burst),
            TriggerAction::StartFault(_) => None,
        });
        let mut schedule = self.faults.schedule.clone();
        for burst in timed_bursts.chain(triggered_bursts) {
            schedule.faults.extend(burst.draw_faults(self, burst.at, HostId::NONE));
        }
        let unfired_count = schedule.faults.len() as u32 - self.faults.started_count;
        (schedule, unfired_count)
    }

    /// Returns the hosts that `fault` affects, or why it is invalid.
    fn resolve_fault(&self, fault: &Fault) -> Result<Vec<HostId>, String> {
        let hosts = self.match_hosts(&fault.host)?;
        self.check_host_fault(&fault.kind, &hosts)?;
        self.check_network_fault(&fault.kind, &hosts)?;
        Ok(hosts)
    }

    fn apply_transition(&mut self, &Transition { is_end, ref fault, .. }: &Transition, host: HostId) {
        let fault_index = fault.index;
        let event = if is_end { EventKind::FaultEnd { fault_index } } else { EventKind::FaultStart { fault_index } };
        self.record_lifecycle_event(host, event, fault.description.as_bytes());
        self.apply_network_fault(fault_index, &fault.kind, host, is_end);
    }
}
