//! Generated faults and triggers in a run with several shards.
//!
//! A shard does not react to what it observes. It sends that to all shards, itself included, each of which passes the
//! same observations to the same injector at the start of the same epoch. No reaction starts less than one lookahead
//! after its cause, so it is never too late.
//!
//! The exception is a quicker trigger whose fault is [confined](Topology::is_confined) to the host of its event. Only the
//! shard of that host applies it.

use super::context::{FaultContext, Topology};
use super::injector::{FaultInjector, Transition};
use super::trigger::TriggerAction;
use super::trigger_table::TriggerTable;
use crate::duration::to_nanoseconds;
use crate::timeline::Timeline;
use relaysim_model::{Fault, FaultKind, HostId, RunSummary, ScheduledFault};
use std::collections::BTreeSet;
use std::time::Duration;

/// Every shard reads every report of a host's state, so a shard with many active hosts reports them less often.
const REPORT_INTERVAL_PER_HOST: Duration = Duration::from_millis(2);
const MAX_REPORT_INTERVAL: Duration = Duration::from_millis(32);

/// Something that happened on `host` in `tick`.
#[derive(Clone, Copy)]
pub(crate) struct FaultObservation {
    pub(crate) tick: u64,
    pub(super) host: HostId,
    pub(super) kind: ObservationKind,
}

#[derive(Clone, Copy)]
pub(super) enum ObservationKind {
    /// A marker or a log message, by its index in the trigger table.
    TriggerEvent(usize),
    /// A packet of the watch with this sequence number, whose lower end is the host.
    WatchedPacket(u64),
    /// A poll has hit the edge. Its other edges precede the last.
    EdgeHit { edge_index: u32, is_last: bool },
    /// The host's latest peer, or the faults that it would notice, have changed.
    HostState { latest_peer: HostId, observable_types: u8 },
}

impl FaultObservation {
    /// Whether it can make a fault start.
    pub(crate) fn can_start_fault(&self) -> bool {
        !matches!(self.kind, ObservationKind::HostState { .. })
    }
}

/// What the injector of a shard keeps, on the side heap.
pub(super) struct ShardState {
    pub(super) lookahead: Duration,
    /// What the shard has observed in the current epoch.
    observations: Vec<FaultObservation>,
    /// The next periodic report of the states of the hosts is not earlier.
    report_time: Duration,
    /// The triggers that count only the events of this shard, and at once.
    pub(super) local_triggers: TriggerTable<TriggerAction>,
    /// The tick, the fault's index and `is_end` of each transition. `None` if every shard applies the same ones.
    pub(super) transition_log: Option<Vec<(u64, u32, bool)>>,
}

impl Topology<'_> {
    /// Whether a valid fault follows an event of its only host, and no other host reads what it changes.
    pub(super) fn is_confined(&self, ScheduledFault { fault, trigger, .. }: &ScheduledFault) -> bool {
        use FaultKind::*;
        let Some(Ok([host])) =
            trigger.as_ref().and_then(|trigger| trigger.host.as_ref()).map(|pattern| self.match_one_host(pattern))
        else {
            return false;
        };
        self.match_one_host(&fault.host) == Ok([host])
            && match fault.kind {
                // Senders select among the running members of a service.
                Restart | Stop { .. } | Signal { .. } => !self.network.hosts.is_service_member(host),
                Pause | ClockSet { .. } | ClockDrift { .. } | DiskStall | DiskFull | DiskError { .. } => true,
                // Even a DNS fault changes how other hosts batch their TCP segments.
                _ => false,
            }
    }

    fn match_one_host(&self, pattern: &str) -> Result<[HostId; 1], Vec<HostId>> {
        self.network.hosts.match_hosts(pattern).unwrap_or_default().try_into()
    }
}

impl ShardState {
    pub(super) fn add_observation(&mut self, timeline: &Timeline, host: HostId, kind: ObservationKind) {
        self.observations.push(FaultObservation { tick: timeline.clock.get_current_tick(), host, kind });
    }
}

impl FaultInjector {
    pub(crate) fn list_faults(&self) -> Vec<&Fault> {
        self.schedule.faults.iter().map(|scheduled| &scheduled.fault).collect()
    }

    /// Returns at most `lookahead`, so that no triggered fault starts within it, or describes a trigger that is too quick.
    ///
    /// A saved schedule can be from a run with another lookahead, so its triggers shorten this one.
    pub(crate) fn limit_lookahead(
        &self,
        topology: &Topology<'_>,
        lookahead: u64,
        resolution_ns: u64,
    ) -> Result<u64, String> {
        let min_lookahead = if self.has_replacement_schedule { 1 } else { lookahead };
        self.schedule.faults.iter().try_fold(lookahead, |lookahead, scheduled| {
            let Some(trigger) = scheduled.trigger.as_ref().filter(|_| !topology.is_confined(scheduled)) else {
                return Ok(lookahead);
            };
            let delay = to_nanoseconds(trigger.delay).div_ceil(resolution_ns);
            (delay >= min_lookahead).then_some(lookahead.min(delay)).ok_or_else(|| {
                let [delay, min_delay] = [trigger.delay, Duration::from_nanos(min_lookahead * resolution_ns)]
                    .map(humantime::format_duration);
                format!(
                    "{} starts {delay} after its trigger, and the least delay with shards is {min_delay}, \
                     unless the fault concerns only the process of the one host that the trigger names",
                    scheduled.fault
                )
            })
        })
    }

    /// Call it on the side heap.
    pub(crate) fn enter_shard(&mut self, context: &mut FaultContext<'_>, lookahead: u64) {
        let lookahead = Duration::from_nanos(lookahead * context.timeline.clock.resolution_ns);
        let (topology, faults) = (context.get_topology(), &self.schedule.faults);
        // The generator's delays are never that short, so its saved schedule gives each shard the same transitions.
        let is_local = |scheduled: &ScheduledFault| {
            scheduled.trigger.as_ref().is_some_and(|trigger| trigger.delay < lookahead)
                && topology.is_confined(scheduled)
        };
        let local_triggers = self.triggers.split_off(|action| match *action {
            TriggerAction::StartFault(index) => is_local(&faults[index]),
            TriggerAction::MeetExpectation(_) => true,
            TriggerAction::StartBurst { .. } => false,
        });
        let transition_log = faults.iter().any(is_local).then(Vec::new);
        self.shard = Some(ShardState {
            lookahead,
            observations: Vec::new(),
            report_time: Duration::ZERO,
            local_triggers,
            transition_log,
        });
        context.network.packet_observer.enter_shard();
    }

    pub(crate) fn get_transition_log(&self) -> Option<&Vec<(u64, u32, bool)>> {
        self.shard.as_ref()?.transition_log.as_ref()
    }

    /// In the supervisor: sets the totals of the faults in `summary` from the `transitions` of all shards.
    pub(crate) fn recount_faults(
        &mut self,
        topology: &Topology<'_>,
        transitions: BTreeSet<(u64, u32, bool)>,
        summary: &mut RunSummary,
    ) {
        summary.unfired_fault_count = summary.schedule.faults.len() as u32;
        for (tick, index, is_end) in transitions {
            let fault = topology.resolve_scheduled_fault(&summary.schedule.faults[index as usize], index);
            let time_ns = tick * topology.timeline.clock.resolution_ns;
            self.statistics.record_transition(&Transition { is_end, fault }, time_ns);
            summary.unfired_fault_count -= u32::from(!is_end);
        }
        summary.fault_statistics = self.statistics.create_statistics(topology.hosts, summary.end_time_ns);
    }

    /// Whether a shard can observe anything.
    #[inline]
    pub(crate) fn needs_observations(&self) -> bool {
        self.generator.has_plans() || self.triggers.has_watches()
    }

    /// Moves the observations of the epoch to `observations`, which must be empty. Call it on the side heap.
    pub(crate) fn take_observations(
        &mut self,
        context: &mut FaultContext<'_>,
        observations: &mut Vec<FaultObservation>,
    ) {
        let shard = self.shard.as_mut().expect("the process is a shard");
        for observation @ FaultObservation { tick, host, kind } in shard.observations.drain(..) {
            // A burst starts on the path of the host's latest packet, which is often one that the same poll has sent.
            if let ObservationKind::TriggerEvent(_) | ObservationKind::EdgeHit { is_last: true, .. } = kind
                && let Some(latest_peer) = context.network.packet_observer.find_unreported_peer(host)
            {
                let observable_types = context.get_topology().find_observable_types(host);
                let kind = ObservationKind::HostState { latest_peer, observable_types };
                observations.push(FaultObservation { tick, host, kind });
            }
            observations.push(observation);
        }
        if context.get_current_time() >= shard.report_time {
            let mut host_count = 0;
            while let Some((host, latest_peer)) = context.network.packet_observer.pop_active_host() {
                let observable_types = context.get_topology().find_observable_types(host);
                if context.network.packet_observer.replace_reported_state(host, latest_peer, observable_types) {
                    let kind = ObservationKind::HostState { latest_peer, observable_types };
                    shard.add_observation(context.timeline, host, kind);
                }
                host_count += 1;
            }
            shard.report_time =
                context.get_current_time() + (REPORT_INTERVAL_PER_HOST * host_count).min(MAX_REPORT_INTERVAL);
        }
        observations.append(&mut shard.observations);
    }

    /// Reacts to the observations of all shards in one epoch, which are sorted by tick. Call it on the side heap.
    pub(crate) fn apply_observations(&mut self, context: &mut FaultContext<'_>, observations: &[FaultObservation]) {
        let mut min_hit_count = u32::MAX;
        for &FaultObservation { tick, host, kind } in observations {
            context.time_ns = tick * context.timeline.clock.resolution_ns;
            match kind {
                ObservationKind::TriggerEvent(index) => {
                    self.triggers.count_indexed_event(index, host, context.get_current_time());
                    self.run_trigger_actions(context);
                }
                ObservationKind::WatchedPacket(sequence_number) => {
                    if context.network.packet_observer.count_watched_packet(host, sequence_number) {
                        self.move_watching_bursts(context);
                    }
                }
                ObservationKind::EdgeHit { edge_index, is_last } => {
                    let counter = self.edge_counter.as_mut().expect("the counter enabled the edges");
                    min_hit_count = min_hit_count.min(counter.count_hit(edge_index as usize));
                    if is_last {
                        self.draw_automatic_burst(context, host, std::mem::replace(&mut min_hit_count, u32::MAX));
                    }
                }
                ObservationKind::HostState { latest_peer, observable_types } => {
                    context.network.packet_observer.set_host_state(host, latest_peer, observable_types)
                }
            }
        }
    }

    /// Returns the earliest time at which a reaction to the event of `context` can start at a later tick.
    pub(super) fn get_reaction_time(&self, context: &FaultContext<'_>) -> Duration {
        let tick_duration = Duration::from_nanos(context.timeline.clock.resolution_ns);
        context.get_current_time() + self.shard.as_ref().map_or(tick_duration, |shard| shard.lookahead)
    }
}
