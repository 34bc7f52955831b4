//! Finds the triggers that may be misspelt.
//!
//! A text that the sources lack can still be computed, so one run cannot reject it. The run reports whether the event
//! occurred, and a campaign in which it never does is an error.

use crate::Sim;
use crate::world::World;
use relaysim_model::{FaultSchedule, Trigger, TriggerEvent};
use std::cell::LazyCell;

/// Stands for a number or a format argument.
const NUMBER: char = '\0';

/// A trigger whose text is in no string literal of the code under test.
pub(crate) struct UnconfirmedTrigger {
    pub(super) event: TriggerEvent,
    pub(crate) error_message: String,
    pub(crate) has_occurred: bool,
}

impl Sim {
    /// Lets a campaign pass although the text of `trigger` is neither in the sources nor in an event of any seed.
    ///
    /// Use it for a rare event whose text is computed, or comes from a dependency.
    pub fn allow_unmatched_trigger(&mut self, trigger: &Trigger) {
        self.optional_events.push(trigger.event.clone());
    }

    /// A replacement `schedule` makes only its own triggers count. Those that the test also has are exempt: they were
    /// saved from a run, and a fix or a removed fault can prevent their events.
    pub(crate) fn list_unconfirmed_triggers(
        &self,
        world: &World,
        schedule: Option<&FaultSchedule>,
    ) -> Vec<UnconfirmedTrigger> {
        let Some(literals) = world.hooks.list_source_literals.map(LazyCell::new) else { return Vec::new() };
        let mut triggers = Vec::<UnconfirmedTrigger>::new();
        let mut checked_events = self.optional_events.clone();
        if schedule.is_some() {
            checked_events.extend(self.list_triggers().map(|(_, trigger)| trigger.event.clone()));
        }
        let mut check_event = |event: &TriggerEvent, add_location: &dyn Fn(&str) -> String| {
            if !checked_events.contains(event) {
                checked_events.push(event.clone());
                if !is_in_sources(world, event, &literals) {
                    let error_message = add_location(&format!(
                        "no seed had the {event}, and no string literal of the code under test has that text; correct \
                         the trigger, or call Sim::allow_unmatched_trigger if the event is rare"
                    ));
                    triggers.push(UnconfirmedTrigger { event: event.clone(), error_message, has_occurred: false });
                }
            }
        };
        for (location, trigger) in self.list_triggers() {
            check_event(&trigger.event, &|message| format!("{}:{}: {message}", location.file(), location.line()));
        }
        for (index, fault) in schedule.iter().flat_map(|schedule| &schedule.faults).enumerate() {
            if let Some(trigger) = &fault.trigger {
                check_event(&trigger.event, &|message| FaultSchedule::format_rejection(index, message));
            }
        }
        triggers
    }
}

fn is_in_sources(world: &World, event: &TriggerEvent, literals: &LazyCell<Vec<String>>) -> bool {
    match event {
        TriggerEvent::Marker(name) if world.has_marker_call(name) => true,
        TriggerEvent::Marker(name) if !world.markers.log_markers.contains(name) => {
            matches_any_literal(literals, name, |literal, name| literal == name)
        }
        TriggerEvent::Marker(text) | TriggerEvent::Log(text) => {
            matches_any_literal(literals, text, |literal, text| literal.contains(text))
        }
    }
}

/// A format argument matches only a number. If it matched any text, `"{error}"` would confirm every trigger.
fn matches_any_literal(literals: &[String], text: &str, is_match: fn(&str, &str) -> bool) -> bool {
    let masked_text = mask_numbers(text);
    literals.iter().any(|literal| {
        is_match(literal, text) || literal.contains('{') && is_match(&mask_numbers(literal), &masked_text)
    })
}

fn mask_numbers(text: &str) -> String {
    let (mut masked_text, mut is_in_argument) = (String::new(), false);
    for character in text.chars() {
        is_in_argument |= character == '{';
        if !is_in_argument && !character.is_ascii_digit() {
            masked_text.push(character);
        } else if !masked_text.ends_with(NUMBER) {
            masked_text.push(NUMBER);
        }
        is_in_argument &= character != '}';
    }
    masked_text
}
