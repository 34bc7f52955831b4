//! What a test's faults and triggers expect of a campaign. One run cannot reject a rare event, so it only reports
//! whether it met each expectation.

use super::context::FaultContext;
use super::declarations::FaultDeclarations;
use super::injector::FaultInjector;
use super::trigger::TriggerAction;
use relaysim_model::{Expectations, FaultSchedule, ScheduledFault, Trigger, TriggerEvent};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const NO_FAULT_MESSAGE: &str =
    "no fault fired in any seed; move the faults, or the profile's window, to a time at which the clients still run";

pub(super) struct Expectation {
    /// Whether the expected trigger has fired. With `None`, a fault must fire.
    pub(super) has_fired: Option<bool>,
    message: String,
}

impl FaultDeclarations {
    /// Watches the events of the test's triggers, and records the expectations. Call it on the side heap.
    ///
    /// With a replacement `schedule`, only its own triggers count. Those that the test also has are optional: they were
    /// saved from a run, and a fix or a removed fault can prevent their events.
    pub(super) fn install_expectations(
        &self,
        injector: &mut FaultInjector,
        context: &mut FaultContext<'_>,
        timeout: Duration,
        schedule: Option<&FaultSchedule>,
    ) {
        // A saved schedule omits the triggers that started no fault, but its run must observe the same events.
        self.list_triggers(timeout).for_each(|(.., trigger)| injector.watch_event(context, &trigger.event));
        let saved_events =
            self.list_triggers(timeout).filter(|_| schedule.is_some()).map(|(.., trigger)| trigger.event);
        let exempt_events = BTreeSet::from_iter(self.optional_events.iter().cloned().chain(saved_events));
        let is_optional = |fault: &ScheduledFault| {
            fault.trigger.as_ref().is_some_and(|trigger| exempt_events.contains(&trigger.event))
        };
        let expects_fault = match schedule {
            // Without its optional faults, a run can end before the others start.
            Some(FaultSchedule { faults }) => !faults.is_empty() && !faults.iter().any(is_optional),
            None => {
                self.faults.iter().any(|(_, fault)| !is_optional(fault))
                    || self.profiles.iter().any(|(_, profile)| profile.has_faults())
            }
        };
        let expectations = &mut injector.expectations;
        expectations
            .extend(expects_fault.then(|| Expectation { has_fired: None, message: NO_FAULT_MESSAGE.to_owned() }));

        // Every verdict lists the expectations, so the highest occurrence that one line selects represents the others.
        let (mut triggers, mut line_selections) = (Vec::<(_, Trigger, _)>::new(), BTreeMap::<_, BTreeMap<_, _>>::new());
        for (location, start_time, trigger) in self.list_triggers(timeout) {
            let selections =
                line_selections.entry((location.file(), location.line(), trigger.event.clone())).or_default();
            let index =
                *selections.entry((trigger.host.clone(), start_time, trigger.deadline)).or_insert(triggers.len());
            match triggers.get_mut(index) {
                Some((_, first, _)) => first.occurrence = first.occurrence.max(trigger.occurrence),
                None => {
                    let name = match selections.len() {
                        1 => "the trigger".to_owned(),
                        number => format!("trigger {number} of this line"),
                    };
                    let message = describe_missing_event(&trigger.event, &name);
                    triggers.push((start_time, trigger, format!("{}:{}: {message}", location.file(), location.line())));
                }
            }
        }
        for (index, fault) in schedule.iter().flat_map(|schedule| &schedule.faults).enumerate() {
            if let Some(trigger) = &fault.trigger {
                let message =
                    FaultSchedule::format_rejection(index, &describe_missing_event(&trigger.event, "the trigger"));
                triggers.push((fault.at, trigger.clone(), message));
            }
        }
        for (start_time, trigger, message) in triggers {
            // The installation of the schedule rejects an invalid trigger.
            if !exempt_events.contains(&trigger.event) && context.get_topology().resolve_trigger(&trigger).is_ok() {
                let action = TriggerAction::MeetExpectation(injector.expectations.len());
                injector.add_trigger(context, start_time, &trigger, action);
                injector.expectations.push(Expectation { has_fired: Some(false), message });
            }
        }
    }
}

/// The message identifies an expectation across seeds, so it omits the values, which a test can draw from its seed.
fn describe_missing_event(event: &TriggerEvent, trigger_name: &str) -> String {
    format!(
        "no seed had the {event} as {trigger_name} selects it by host, occurrence and time; \
         correct the trigger, or call Sim::allow_unmatched_trigger if the event is rare"
    )
}

impl super::FaultInjector {
    pub(crate) fn summarize_expectations(&self) -> Expectations {
        let entries = (self.expectations.iter())
            .map(|Expectation { has_fired, message }| (message.clone(), has_fired.unwrap_or(self.started_count > 0)));
        Expectations(entries.collect())
    }
}
