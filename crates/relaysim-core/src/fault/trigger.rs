//! Faults and bursts that wait for a marker or a log message.

use super::burst::TriggerCause;
use super::injector::apply_due_faults;
use crate::world::{World, with_world};
use relaysim_model::{HostId, Trigger, TriggerEvent};
use std::ops::RangeInclusive;
use std::time::Duration;

pub(super) enum TriggerAction {
    /// Holds an index into the schedule.
    StartFault(usize),
    StartBurst {
        profile_index: usize,
        trigger: Trigger,
    },
}

pub(super) struct PendingTrigger {
    event: TriggerEvent,
    /// Ascending. With `None`, events of every host and of no host count.
    hosts: Option<Vec<HostId>>,
    window: RangeInclusive<Duration>,
    /// At 0, `action` is due when the current poll returns.
    remaining_count: u32,
    /// The host of the latest counted event.
    source: HostId,
    action: TriggerAction,
}

impl World {
    /// Returns the hosts whose events `trigger` counts, or why it is invalid.
    pub(crate) fn resolve_trigger(&self, trigger: &Trigger) -> Result<Option<Vec<HostId>>, String> {
        if trigger.occurrence == 0 {
            return Err("the trigger's occurrence is 0; the first is 1".to_owned());
        }
        if let TriggerEvent::Marker(name) = &trigger.event {
            self.check_marker_exists(name)?;
        }
        trigger.host.as_deref().map(|pattern| self.match_hosts(pattern)).transpose()
    }

    /// Enables the `tracing` events, or declares the marker, of a valid trigger.
    pub(crate) fn watch_event(&mut self, event: &TriggerEvent) {
        match event {
            TriggerEvent::Log(_) => self.faults.has_log_trigger = true,
            // Beyond the limit on markers, `reach_marker` reports the error.
            TriggerEvent::Marker(name) => _ = self.register_marker(name),
        }
    }

    /// Counts the events of a valid `trigger` from virtual time `start_time`.
    pub(super) fn add_trigger(&mut self, start_time: Duration, trigger: Trigger, action: TriggerAction) {
        self.watch_event(&trigger.event);
        self.faults.triggers.push(PendingTrigger {
            hosts: self.resolve_trigger(&trigger).expect("the trigger was checked"),
            event: trigger.event,
            window: start_time..=trigger.deadline.unwrap_or(Duration::MAX),
            remaining_count: trigger.occurrence,
            source: HostId::NONE,
            action,
        });
    }

    /// Counts an event of `source` for each trigger that `is_match` accepts.
    pub(crate) fn count_trigger_event(&mut self, source: HostId, is_match: impl Fn(&TriggerEvent) -> bool) {
        let now = Duration::from_nanos(self.clock.now_ns());
        for trigger in &mut self.faults.unconfirmed_triggers {
            trigger.has_occurred = trigger.has_occurred || is_match(&trigger.event);
        }
        for trigger in &mut self.faults.triggers {
            if trigger.remaining_count > 0
                && trigger.window.contains(&now)
                && trigger.hosts.as_ref().is_none_or(|hosts| hosts.binary_search(&source).is_ok())
                && is_match(&trigger.event)
            {
                trigger.remaining_count -= 1;
                trigger.source = source;
                self.executor.is_interrupted |= trigger.remaining_count == 0;
            }
        }
    }

    fn run_trigger_actions(&mut self) {
        let now = Duration::from_nanos(self.clock.now_ns());
        let due_triggers: Vec<_> =
            self.faults.triggers.extract_if(.., |trigger| trigger.remaining_count == 0).collect();
        for PendingTrigger { action, window, source, .. } in due_triggers {
            match action {
                TriggerAction::StartFault(index) => self.enqueue_transitions(index, now),
                TriggerAction::StartBurst { profile_index, trigger } => {
                    let cause = TriggerCause { trigger, arm_time: *window.start(), event_time: now };
                    self.start_triggered_burst(profile_index, cause, source);
                }
            }
        }
    }

    pub(super) fn remove_profile_triggers(&mut self, index: usize) {
        self.faults.triggers.retain(
            |trigger| !matches!(trigger.action, TriggerAction::StartBurst { profile_index, .. } if profile_index == index),
        );
    }
}

/// Handles the triggers that interrupted the executor, before any other task runs. Returns whether there was one.
#[inline]
pub(crate) fn apply_triggered_faults(tick: u64) -> bool {
    let is_interrupted = with_world(|world| std::mem::take(&mut world.executor.is_interrupted));
    if is_interrupted {
        with_world(|world| {
            world.executor.current_task = None;
            world.with_side_heap(World::run_trigger_actions);
        });
        apply_due_faults(tick);
    }
    is_interrupted
}
