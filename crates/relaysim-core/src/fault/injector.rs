//! Orders the starts and ends of the faults of a schedule. Faults on one host may overlap in any way.

use super::automatic_trigger::EdgeCounter;
use super::context::{FaultContext, Topology};
use super::expectation::Expectation;
use super::generator::Generator;
use super::observation::ShardState;
use super::plan::FaultPlan;
use super::statistics::StatisticsRecorder;
use super::trigger::TriggerAction;
use super::trigger_table::TriggerTable;
use crate::duration::to_nanoseconds;
use relaysim_model::{Fault, FaultSchedule, FaultStatistics, HostId, ScheduledFault};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

pub(crate) struct ResolvedFault {
    pub(crate) index: u32,
    pub(crate) fault: Fault,
    pub(crate) hosts: Vec<HostId>,
    pub(crate) description: String,
    /// Other shards may not apply the fault, so its transitions must not affect other hosts.
    pub(crate) is_confined: bool,
}

impl Topology<'_> {
    /// `scheduled` must be valid, and have `index` in its schedule.
    pub(super) fn resolve_scheduled_fault(&self, scheduled: &ScheduledFault, index: u32) -> Rc<ResolvedFault> {
        let (fault, is_confined) = (scheduled.fault.clone(), self.is_confined(scheduled));
        let hosts = self.resolve_fault(&fault).expect("the fault was checked");
        Rc::new(ResolvedFault { index, description: fault.to_string(), fault, hosts, is_confined })
    }
}

/// The start or the end of a fault.
pub(crate) struct Transition {
    pub(crate) is_end: bool,
    pub(crate) fault: Rc<ResolvedFault>,
}

#[derive(Default)]
pub(crate) struct FaultInjector {
    pub(super) schedule: FaultSchedule,
    pub(super) has_replacement_schedule: bool,
    pub(crate) started_count: u32,
    pub(super) statistics: StatisticsRecorder,
    /// By tick, fault index and `is_end`.
    transitions: BTreeMap<(u64, u32, bool), Transition>,
    pub(super) generator: Generator,
    /// The tick of the generator's next fault.
    pub(super) generator_tick: Option<u64>,
    /// The end of the last window of the test's profiles. A saved schedule does not change it.
    pub(crate) window_end_tick: u64,
    /// `None` in a run without automatic triggers.
    pub(super) edge_counter: Option<EdgeCounter>,
    pub(super) triggers: TriggerTable<TriggerAction>,
    pub(super) expectations: Vec<Expectation>,
    /// `None` in a run with one shard.
    pub(super) shard: Option<ShardState>,
}

impl FaultInjector {
    #[inline]
    pub(crate) fn get_next_tick(&self) -> Option<u64> {
        let transition_tick = self.transitions.first_key_value().map(|(&(tick, ..), _)| tick);
        transition_tick.into_iter().chain(self.generator_tick).min()
    }

    pub(crate) fn has_automatic_triggers(&self) -> bool {
        self.edge_counter.is_some()
    }

    /// Adds the faults of `schedule` and `plans`, or returns why a fault is invalid.
    pub(crate) fn install_faults(
        &mut self,
        context: &mut FaultContext<'_>,
        schedule: FaultSchedule,
        plans: Vec<FaultPlan>,
    ) -> Result<(), String> {
        if !(schedule.faults.is_empty() && plans.is_empty()) {
            self.statistics = StatisticsRecorder::new(context.network.hosts.match_hosts("*")?.len());
        }
        self.replace_schedule(context, schedule)?;
        self.install_plans(context, plans);
        Ok(())
    }

    /// Replaces the faults from the first that differs. None of the old ones may have started or have a trigger.
    pub(crate) fn replace_schedule(
        &mut self,
        context: &mut FaultContext<'_>,
        schedule: FaultSchedule,
    ) -> Result<(), String> {
        let equal_count = self.schedule.faults.iter().zip(&schedule.faults).take_while(|(old, new)| old == new).count();
        self.schedule.faults.truncate(equal_count);
        self.transitions.retain(|&(_, index, _), _| (index as usize) < equal_count);
        for (index, scheduled) in schedule.faults.into_iter().enumerate().skip(equal_count) {
            context
                .get_topology()
                .check_fault(&scheduled)
                .map_err(|message| FaultSchedule::format_rejection(index, &message))?;
            self.schedule.faults.push(scheduled.clone());
            match scheduled.trigger {
                Some(trigger) => self.add_trigger(context, scheduled.at, &trigger, TriggerAction::StartFault(index)),
                None => self.enqueue_transitions(context, index, Duration::ZERO),
            }
        }
        Ok(())
    }

    /// Returns the tick of the next start or end of a fault. Call it at the end of every instant.
    #[inline]
    pub(crate) fn plan_next_fault_tick(&mut self, context: &mut FaultContext<'_>) -> Option<u64> {
        if context.network.packet_observer.has_completed_watch {
            self.complete_packet_watches(context);
        }
        self.get_next_tick()
    }

    /// A generated fault has the highest index, so it follows its tick's other transitions in a saved schedule too.
    pub(crate) fn pop_transition(&mut self, context: &mut FaultContext<'_>, tick: u64) -> Option<Transition> {
        loop {
            if let Some(entry) = self.transitions.first_entry().filter(|entry| entry.key().0 <= tick) {
                let transition = entry.remove();
                self.started_count += u32::from(!transition.is_end);
                self.statistics.record_transition(&transition, context.timeline.clock.now_ns());
                if let Some(log) = self.shard.as_mut().and_then(|shard| shard.transition_log.as_mut()) {
                    context.hooks.call_on_side_heap(|| log.push((tick, transition.fault.index, transition.is_end)));
                }
                context.network.packet_observer.transition_time = context.get_current_time();
                return Some(transition);
            }
            self.generator_tick.filter(|&generator_tick| generator_tick <= tick)?;
            self.generate_fault(context);
        }
    }

    pub(super) fn add_generated_fault(
        &mut self,
        context: &mut FaultContext<'_>,
        scheduled: ScheduledFault,
        event_time: Duration,
    ) {
        self.schedule.faults.push(scheduled);
        self.enqueue_transitions(context, self.schedule.faults.len() - 1, event_time);
    }

    /// Enqueues the start and end of the fault at `index`. `event_time` applies only if it has a trigger.
    pub(super) fn enqueue_transitions(&mut self, context: &mut FaultContext<'_>, index: usize, event_time: Duration) {
        let scheduled @ ScheduledFault { at, fault, trigger } = &self.schedule.faults[index];
        let start_ns = to_nanoseconds(trigger.as_ref().map_or(*at, |trigger| event_time.saturating_add(trigger.delay)));
        let end_ns = start_ns + to_nanoseconds(fault.duration);
        let (index, fault) = (index as u32, context.get_topology().resolve_scheduled_fault(scheduled, index as u32));
        for (time_ns, is_end) in [(start_ns, false), (end_ns, true)] {
            let key = (context.timeline.clock.round_up_to_tick(time_ns), index, is_end);
            self.transitions.insert(key, Transition { is_end, fault: fault.clone() });
        }
    }

    pub(crate) fn create_statistics(&self, topology: &Topology<'_>) -> FaultStatistics {
        self.statistics.create_statistics(topology.hosts, topology.timeline.clock.now_ns())
    }

    /// Returns the schedule, including the pending generated faults, and the number of faults that never fired.
    pub(crate) fn summarize_faults(&self, topology: &Topology<'_>) -> (FaultSchedule, u32) {
        let mut schedule = self.schedule.clone();
        schedule.faults.extend(self.list_pending_faults(topology));
        let unfired_count = schedule.faults.len() as u32 - self.started_count;
        (schedule, unfired_count)
    }
}
