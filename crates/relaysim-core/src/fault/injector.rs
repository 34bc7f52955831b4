//! Starts and ends the faults of a schedule. Faults on one host may overlap in any way.

use crate::host_fault::apply_host_fault;
use crate::time::to_nanoseconds;
use crate::world::{World, with_world};
use relaysim_format::{EventKind, Fault, FaultKind, FaultSchedule, HostId};
use std::cmp::Reverse;
use std::rc::Rc;

struct ResolvedFault {
    index: u32,
    kind: FaultKind,
    hosts: Vec<HostId>,
    description: String,
}

struct Transition {
    tick: u64,
    is_end: bool,
    fault: Rc<ResolvedFault>,
}

#[derive(Default)]
pub(crate) struct FaultInjector {
    schedule: FaultSchedule,
    /// The next transition is last.
    pending_transitions: Vec<Transition>,
}

impl FaultInjector {
    pub(crate) fn new(world: &World, schedule: FaultSchedule) -> Result<Self, String> {
        let mut pending_transitions = Vec::new();
        for (index, scheduled) in (0..).zip(&schedule.faults) {
            let description = scheduled.fault.to_string();
            let hosts = world
                .resolve_fault(&scheduled.fault)
                .map_err(|message| format!("fault {} of the schedule, {description}: {message}", index + 1))?;
            let fault = Rc::new(ResolvedFault { index, kind: scheduled.fault.kind.clone(), hosts, description });
            let start_ns = to_nanoseconds(scheduled.at);
            for (time_ns, is_end) in [(start_ns, false), (start_ns + to_nanoseconds(scheduled.fault.duration), true)] {
                let tick = world.clock.round_up_to_tick(time_ns);
                pending_transitions.push(Transition { tick, is_end, fault: fault.clone() });
            }
        }
        pending_transitions.sort_by_key(|next| Reverse((next.tick, next.fault.index, next.is_end)));
        Ok(Self { schedule, pending_transitions })
    }

    pub(crate) fn schedule(&self) -> &FaultSchedule {
        &self.schedule
    }

    pub(crate) fn get_next_tick(&self) -> Option<u64> {
        self.pending_transitions.last().map(|transition| transition.tick)
    }

    pub(crate) fn count_unfired(&self) -> u32 {
        self.pending_transitions.iter().filter(|transition| !transition.is_end).count() as u32
    }
}

/// Applies the transitions of `tick`. They follow the tick's arrivals and precede its polls.
pub(crate) fn apply_due_faults(tick: u64) {
    while let Some(transition) = with_world(|world| world.faults.pending_transitions.pop_if(|next| next.tick <= tick)) {
        for &host in &transition.fault.hosts {
            with_world(|world| world.apply_transition(&transition, host));
            apply_host_fault(&transition.fault.kind, host, transition.is_end);
        }
    }
}

impl World {
    /// Returns the hosts that `fault` affects, or why it is invalid.
    pub(crate) fn resolve_fault(&self, fault: &Fault) -> Result<Vec<HostId>, String> {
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
