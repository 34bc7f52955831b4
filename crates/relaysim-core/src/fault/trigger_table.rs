//! Counts events for pending triggers. Triggers with equal events and hosts share a counter, so the cost of an event
//! does not grow with their number.

use relaysim_model::{HostId, Trigger, TriggerEvent};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A [`TriggerEvent`] that does not own its text.
#[derive(Clone, Copy)]
pub(crate) enum EventKey<'a> {
    Marker(&'a str),
    Log(&'a str),
}

impl<'a> From<&'a TriggerEvent> for EventKey<'a> {
    fn from(event: &'a TriggerEvent) -> Self {
        match event {
            TriggerEvent::Marker(name) => Self::Marker(name),
            TriggerEvent::Log(text) => Self::Log(text),
        }
    }
}

impl<'a> EventKey<'a> {
    /// Returns an index into [`TriggerTable::watch_indices`], and the key in that map.
    fn to_parts(self) -> (usize, &'a str) {
        match self {
            Self::Marker(name) => (0, name),
            Self::Log(text) => (1, text),
        }
    }
}

/// Identifies a trigger. Later triggers have greater values.
type TriggerId = u64;

#[derive(Clone, Default)]
struct Counter {
    event_count: u64,
    /// The occurrence of each trigger that does not count events yet, by its start time.
    unarmed_triggers: BTreeMap<(Duration, TriggerId), u32>,
    /// The other triggers, by the `event_count` at which they fire.
    armed_triggers: BTreeSet<(u64, TriggerId)>,
}

impl Counter {
    fn count_event(&mut self, now: Duration, mut on_fire: impl FnMut(TriggerId)) {
        for ((_, id), occurrence) in self.unarmed_triggers.extract_if(..=(now, TriggerId::MAX), |_, _| true) {
            self.armed_triggers.insert((self.event_count + u64::from(occurrence), id));
        }
        self.event_count += 1;
        self.armed_triggers.extract_if(..=(self.event_count, TriggerId::MAX), |_| true).for_each(|(_, id)| on_fire(id));
    }
}

/// The counters of one event.
#[derive(Clone, Default)]
struct EventWatch {
    counters: Vec<Counter>,
    /// Indices into `counters`, by the triggers' host pattern.
    pattern_indices: BTreeMap<Option<String>, usize>,
    /// Indices into `counters`, by the hosts that their pattern matches. `None` is the key of triggers without one.
    host_indices: BTreeMap<Option<HostId>, Vec<usize>>,
}

/// Its methods allocate, so a run calls them on the side heap.
pub(super) struct TriggerTable<Action> {
    watches: Vec<EventWatch>,
    /// Indices into `watches`.
    watch_indices: [BTreeMap<String, usize>; 2],
    /// Of each trigger that [`Self::pop_fired_trigger`] has not returned: its deadline, its action, and whether it counts
    /// the events of only one host.
    pending_triggers: BTreeMap<TriggerId, (Duration, Action, bool)>,
    /// The host of the event that fired each trigger.
    fired_triggers: BTreeMap<TriggerId, HostId>,
    trigger_count: u64,
}

impl<Action> Default for TriggerTable<Action> {
    fn default() -> Self {
        let (watches, watch_indices, pending_triggers, fired_triggers) = Default::default();
        Self { watches, watch_indices, pending_triggers, fired_triggers, trigger_count: 0 }
    }
}

impl<Action> TriggerTable<Action> {
    pub(super) fn is_watched(&self, event: EventKey<'_>) -> bool {
        let (index, text) = event.to_parts();
        self.watch_indices[index].contains_key(text)
    }

    pub(super) fn has_watches(&self) -> bool {
        !self.watches.is_empty()
    }

    /// `event` must be watched. All shards watch the same events, in the same order.
    pub(super) fn get_event_index(&self, event: EventKey<'_>) -> usize {
        let (index, text) = event.to_parts();
        self.watch_indices[index][text]
    }

    /// `event` must not be watched yet.
    pub(super) fn watch_event(&mut self, event: EventKey<'_>) {
        let (index, text) = event.to_parts();
        self.watch_indices[index].insert(text.to_owned(), self.watches.len());
        self.watches.push(EventWatch::default());
    }

    /// Counts the events of `trigger`, which must be watched, from `start_time`. `hosts` are those of its pattern.
    pub(super) fn add_trigger(
        &mut self,
        start_time: Duration,
        trigger: &Trigger,
        hosts: Option<Vec<HostId>>,
        action: Action,
    ) {
        let index = self.get_event_index((&trigger.event).into());
        let (watch, has_one_host) = (&mut self.watches[index], hosts.as_ref().is_some_and(|hosts| hosts.len() == 1));
        let counter_index = *watch.pattern_indices.entry(trigger.host.clone()).or_insert_with(|| {
            for host in hosts.map_or(vec![None], |hosts| hosts.into_iter().map(Some).collect()) {
                watch.host_indices.entry(host).or_default().push(watch.counters.len());
            }
            watch.counters.push(Counter::default());
            watch.counters.len() - 1
        });
        let id = self.trigger_count;
        self.trigger_count += 1;
        watch.counters[counter_index].unarmed_triggers.insert((start_time, id), trigger.occurrence);
        self.pending_triggers.insert(id, (trigger.deadline.unwrap_or(Duration::MAX), action, has_one_host));
    }

    /// Moves the triggers of single hosts whose action `is_selected` to a new table.
    pub(super) fn split_off(&mut self, is_selected: impl Fn(&Action) -> bool) -> Self {
        let triggers =
            self.pending_triggers.extract_if(.., |_, (_, action, has_one_host)| *has_one_host && is_selected(action));
        let (pending_triggers, watches, watch_indices) =
            (triggers.collect(), self.watches.clone(), self.watch_indices.clone());
        Self { watches, watch_indices, pending_triggers, ..Self::default() }
    }

    /// Counts an event of the host `source`. Returns whether a trigger has fired.
    pub(super) fn count_indexed_event(&mut self, index: usize, source: HostId, now: Duration) -> bool {
        let watch = &mut self.watches[index];
        for &counter_index in [None, Some(source)].iter().filter_map(|host| watch.host_indices.get(host)).flatten() {
            watch.counters[counter_index].count_event(now, |id| {
                if self.pending_triggers.get(&id).is_some_and(|&(deadline, ..)| now <= deadline) {
                    self.fired_triggers.insert(id, source);
                }
            });
        }
        !self.fired_triggers.is_empty()
    }

    /// Removes the oldest trigger that has fired, and returns its action and the host of its event.
    pub(super) fn pop_fired_trigger(&mut self) -> Option<(Action, HostId)> {
        let (id, source) = self.fired_triggers.pop_first()?;
        Some((self.pending_triggers.remove(&id)?.1, source))
    }
}
