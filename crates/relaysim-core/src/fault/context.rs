//! What the fault injector needs of the other components.

use crate::hooks::Hooks;
use crate::host::Hosts;
use crate::marker::{Markers, check_marker_name};
use crate::network::Network;
use crate::timeline::Timeline;
use relaysim_model::{Fault, FaultType, HostId, ScheduledFault, Trigger, TriggerEvent};
use std::time::Duration;

/// The state from which faults are drawn, and against which they are checked.
pub(crate) struct Topology<'a> {
    pub(crate) seed: u64,
    pub(crate) timeline: &'a Timeline,
    pub(crate) hosts: &'a Hosts,
    pub(crate) network: &'a Network,
}

/// A [`Topology`] in which the injector can also watch packets, markers and log messages.
pub(crate) struct FaultContext<'a> {
    pub(crate) seed: u64,
    /// The time of the event to which the injector reacts. In a shard it can precede that of the clock.
    pub(crate) time_ns: u64,
    pub(crate) hooks: &'a Hooks,
    pub(crate) timeline: &'a Timeline,
    pub(crate) hosts: &'a Hosts,
    pub(crate) network: &'a mut Network,
    pub(crate) markers: &'a mut Markers,
}

impl FaultContext<'_> {
    pub(crate) fn get_topology(&self) -> Topology<'_> {
        Topology { seed: self.seed, timeline: self.timeline, hosts: self.hosts, network: self.network }
    }

    pub(super) fn get_current_time(&self) -> Duration {
        Duration::from_nanos(self.time_ns)
    }
}

pub(super) fn uses_disk(fault_type: FaultType) -> bool {
    matches!(fault_type, FaultType::DiskStall | FaultType::DiskFull | FaultType::DiskError)
}

impl Topology<'_> {
    pub(crate) fn check_fault(&self, ScheduledFault { fault, trigger, .. }: &ScheduledFault) -> Result<(), String> {
        self.resolve_fault(fault)
            .and_then(|_| trigger.iter().try_for_each(|trigger| self.resolve_trigger(trigger).map(drop)))
            .map_err(|message| format!("{fault}: {message}"))
    }

    /// Returns the hosts that `fault` affects, or why it is invalid.
    pub(super) fn resolve_fault(&self, fault: &Fault) -> Result<Vec<HostId>, String> {
        let hosts = self.network.hosts.match_hosts(&fault.host)?;
        if uses_disk(FaultType::from(&fault.kind)) && !self.timeline.is_std_virtualized {
            return Err("hosts have no disk unless the test calls Sim::virtualize_std".to_owned());
        }
        self.hosts.check_host_fault(&fault.kind, &hosts)?;
        self.network.check_network_fault(fault, &hosts)?;
        Ok(hosts)
    }

    /// Returns the hosts whose events `trigger` counts, or why it is invalid.
    pub(super) fn resolve_trigger(&self, trigger: &Trigger) -> Result<Option<Vec<HostId>>, String> {
        if trigger.occurrence == 0 {
            return Err("the trigger's occurrence is 0; the first is 1".to_owned());
        }
        match &trigger.event {
            TriggerEvent::Marker(name) => check_marker_name(name)?,
            TriggerEvent::Log(text) if text.is_empty() => return Err("the trigger's log text is empty".to_owned()),
            TriggerEvent::Log(_) => {}
        }
        trigger.host.as_deref().map(|pattern| self.network.hosts.match_hosts(pattern)).transpose()
    }
}
