//! Records that the run has reached a marker.

use super::World;
use crate::fault::EventKey;
use relaysim_model::{EventKind, HostId};
use xxhash_rust::xxh3::xxh3_64;

impl World {
    /// Returns `None` while the futures of a killed process are dropped, or an invariant is repeated: that code is
    /// no part of the run.
    pub(crate) fn get_live_host(&self) -> Option<HostId> {
        (self.executor.is_current_alive() && !self.markers.is_repeating_check).then(|| self.executor.get_current_host())
    }

    /// Records a marker that the simulator defines, unless the run already has the maximum number of markers.
    pub(crate) fn reach_built_in_marker(&mut self, name: &str) {
        if self.markers.register_marker(&self.hooks, name).is_ok() {
            self.record_marker(name);
        }
    }

    pub(crate) fn record_marker(&mut self, name: &str) {
        let Some(host) = self.get_live_host() else { return };
        if !self.defer_observation(name, None) {
            *self.markers.reach_counts.get_mut(name).expect("the marker is registered") += 1;
        }
        self.timeline.record_event(host, EventKind::Marker { name_hash: xxh3_64(name.as_bytes()) }, name.as_bytes());
        if let Some(&cost_ns) = self.markers.costs_ns.get(name) {
            self.executor.charge_cpu(|_| cost_ns);
        }
        self.count_trigger_event(host, EventKey::Marker(name));
    }

    /// The action of a trigger that `event` fires runs before the next poll.
    pub(crate) fn count_trigger_event(&mut self, source: HostId, event: EventKey<'_>) {
        self.has_fired_trigger |= self.faults.count_trigger_event(&self.hooks, &self.timeline, source, event);
    }

    /// Schedules the faults of the triggers that have fired, and interrupts the executor if one is due.
    ///
    /// An interruption changes the order of tasks. A saved schedule omits a trigger that started no fault, so such a
    /// trigger must not cause one.
    #[cold]
    #[inline(never)]
    pub(super) fn run_trigger_actions(&mut self) {
        self.has_fired_trigger = false;
        let (injector, mut context) = self.borrow_injector();
        context.hooks.call_on_side_heap(|| injector.run_trigger_actions(&mut context));
        let current_tick = self.timeline.clock.get_current_tick();
        let is_due = self.faults.get_next_tick().is_some_and(|tick| tick <= current_tick);
        self.position.is_triggered_fault_due |= is_due;
        self.executor.is_interrupted |= is_due;
        if is_due {
            self.executor.preemption.remove_immediate_trigger(self.executor.get_current_host());
        }
        if self.executor.is_interrupted {
            self.executor.finish_current_poll();
        }
    }
}
