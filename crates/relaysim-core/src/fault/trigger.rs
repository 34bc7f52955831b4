//! Faults and bursts that wait for a marker or a log message.

use super::burst::TriggerCause;
use super::context::FaultContext;
use super::injector::FaultInjector;
use super::observation::ObservationKind;
use super::trigger_table::EventKey;
use crate::hooks::Hooks;
use crate::timeline::Timeline;
use relaysim_model::{HostId, Trigger, TriggerEvent};
use std::time::Duration;

pub(super) enum TriggerAction {
    /// Holds an index into the schedule.
    StartFault(usize),
    /// Holds an index into the expectations.
    MeetExpectation(usize),
    StartBurst {
        profile_index: usize,
        trigger: Trigger,
        arm_time: Duration,
    },
}

impl FaultInjector {
    /// Enables the log events, or declares the marker, of a valid trigger. Call it on the side heap.
    pub(super) fn watch_event(&mut self, context: &mut FaultContext<'_>, event: &TriggerEvent) {
        if self.triggers.is_watched(event.into()) {
            return;
        }
        self.triggers.watch_event(event.into());
        match event {
            TriggerEvent::Log(text) => context.markers.log_matcher.add_text(text),
            // Beyond the limit on markers, `reach_marker` reports the error.
            TriggerEvent::Marker(name) => _ = context.markers.register_marker(context.hooks, name),
        }
    }

    /// Counts the events of a valid `trigger` from virtual time `start_time`.
    pub(super) fn add_trigger(
        &mut self,
        context: &mut FaultContext<'_>,
        start_time: Duration,
        trigger: &Trigger,
        action: TriggerAction,
    ) {
        self.watch_event(context, &trigger.event);
        let hosts = context.get_topology().resolve_trigger(trigger).expect("the trigger was checked");
        self.triggers.add_trigger(start_time, trigger, hosts, action);
    }

    /// Counts an event of `source`. Returns whether [`Self::run_trigger_actions`] is due.
    pub(crate) fn count_trigger_event(
        &mut self,
        hooks: &Hooks,
        timeline: &Timeline,
        source: HostId,
        event: EventKey<'_>,
    ) -> bool {
        self.triggers.is_watched(event)
            && hooks.call_on_side_heap(|| {
                let index = self.triggers.get_event_index(event);
                let triggers = self.shard.as_mut().map_or(&mut self.triggers, |shard| {
                    shard.add_observation(timeline, source, ObservationKind::TriggerEvent(index));
                    &mut shard.local_triggers
                });
                triggers.count_indexed_event(index, source, Duration::from_nanos(timeline.clock.now_ns()))
            })
    }

    /// Schedules the faults of the triggers that have fired. Call it on the side heap.
    pub(crate) fn run_trigger_actions(&mut self, context: &mut FaultContext<'_>) {
        let now = context.get_current_time();
        while let Some((action, source)) =
            self.triggers.pop_fired_trigger().or_else(|| self.shard.as_mut()?.local_triggers.pop_fired_trigger())
        {
            match action {
                TriggerAction::StartFault(index) => self.enqueue_transitions(context, index, now),
                TriggerAction::MeetExpectation(index) => self.expectations[index].has_fired = Some(true),
                TriggerAction::StartBurst { profile_index, trigger, arm_time } => {
                    let cause = TriggerCause { trigger, arm_time, event_time: now };
                    let min_delay = self.shard.as_ref().map_or(Duration::ZERO, |shard| shard.lookahead);
                    self.update_generator(context, |generator, topology| {
                        generator.start_triggered_burst(topology, profile_index, cause, source, min_delay)
                    });
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::host::Hosts;
    use crate::network::Network;
    use relaysim_model::{Fault, FaultSchedule, ScheduledFault};

    #[test]
    fn fault_starts_after_the_selected_occurrence_of_its_trigger() {
        let (hooks, network) = (&Hooks::default(), &mut Network::new(0, Default::default()));
        let timeline = &mut Timeline::new(*hooks);
        let [client, relay] = ["client", "relay"].map(|name| network.add_interface(timeline, name).unwrap());
        let context = &mut FaultContext {
            seed: 0,
            time_ns: 0,
            hooks,
            timeline,
            hosts: &Hosts::new(0),
            network,
            markers: &mut Default::default(),
        };
        let trigger =
            Trigger { delay: Duration::from_millis(5), ..Trigger::marker("retry").host("client").occurrence(2) };
        let fault = Fault::isolate("relay", Duration::from_millis(20));
        let faults = vec![ScheduledFault { at: Duration::ZERO, fault, trigger: Some(trigger) }];
        let mut injector = FaultInjector::default();
        injector.install_faults(context, FaultSchedule { faults }, Vec::new()).unwrap();

        let firings = [client, relay, client]
            .map(|source| injector.count_trigger_event(hooks, context.timeline, source, EventKey::Marker("retry")));
        assert_eq!((firings, injector.get_next_tick()), ([false, false, true], None));
        injector.run_trigger_actions(context);
        let transitions = [4, 5, 24, 25].map(|tick| {
            injector.pop_transition(context, tick).map(|transition| (transition.is_end, transition.fault.hosts.clone()))
        });
        assert_eq!(transitions, [None, Some((false, vec![relay])), None, Some((true, vec![relay]))]);
    }
}
