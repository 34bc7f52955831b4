//! What a test's faults and triggers expect of a campaign. One run cannot reject a rare event, so it only reports
//! whether it met each expectation.

use super::context::FaultContext;
use super::declarations::FaultDeclarations;
use super::injector::FaultInjector;
use super::trigger::TriggerAction;
use humantime::format_duration;
use relaysim_model::{Expectations, FaultSchedule, ScheduledFault, Trigger};
use std::cmp::Reverse;
use std::collections::BTreeSet;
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

        let mut triggers = Vec::new();
        for (location, start_time, trigger) in self.list_triggers(timeout) {
            let message = describe_missing_event(start_time, &trigger);
            triggers.push((start_time, trigger, format!("{}:{}: {message}", location.file(), location.line())));
        }
        for (index, fault) in schedule.iter().flat_map(|schedule| &schedule.faults).enumerate() {
            let Some(trigger) = fault.trigger.clone() else { continue };
            let message = FaultSchedule::format_rejection(index, &describe_missing_event(fault.at, &trigger));
            triggers.push((fault.at, trigger, message));
        }
        // Every verdict lists the expectations, so the highest occurrence of an event represents the lower ones.
        triggers.sort_by_key(|(_, trigger, _)| Reverse(trigger.occurrence));
        let mut selections = BTreeSet::new();
        for (start_time, trigger, message) in &triggers {
            if !exempt_events.contains(&trigger.event)
                && selections.insert((&trigger.event, &trigger.host, start_time, trigger.deadline))
                // The installation of the schedule rejects an invalid trigger.
                && context.get_topology().resolve_trigger(trigger).is_ok()
            {
                let action = TriggerAction::MeetExpectation(injector.expectations.len());
                injector.add_trigger(context, *start_time, trigger, action);
                injector.expectations.push(Expectation { has_fired: Some(false), message: message.clone() });
            }
        }
    }
}

fn describe_missing_event(start_time: Duration, Trigger { event, host, occurrence, deadline, .. }: &Trigger) -> String {
    let parts = [
        (*occurrence > 1).then(|| format!("occurrence {occurrence} of ")),
        Some(format!("the {event}")),
        host.as_ref().map(|host| format!(" on {host}")),
        (!start_time.is_zero()).then(|| format!(" from {}", format_duration(start_time))),
        deadline.map(|deadline| format!(" until {}", format_duration(deadline))),
    ];
    let event = String::from_iter(parts.into_iter().flatten());
    format!("no seed had {event}; correct the trigger, or call Sim::allow_unmatched_trigger if the event is rare")
}

impl super::FaultInjector {
    pub(crate) fn summarize_expectations(&self) -> Expectations {
        let entries = (self.expectations.iter())
            .map(|Expectation { has_fired, message }| (message.clone(), has_fired.unwrap_or(self.started_count > 0)));
        Expectations(entries.collect())
    }
}
