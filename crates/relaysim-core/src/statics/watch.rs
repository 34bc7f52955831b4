//! Finds the state that a dead incarnation left in a watched variable.

use super::TrackedVariable;
use super::pointee::{Pointee, PointeeTracker};
use super::state_hash::hash_state;
use crate::world::World;
use relaysim_model::{Failure, FailureKind, HostId};
use std::collections::BTreeSet;

/// A larger watched variable is compared only when a process ends, and any change is attributed to that process.
const MAX_ATTRIBUTED_SIZE_BYTES: usize = 4096;
/// The steps that hashing the heap state of a variable may take, at first and per switch between hosts. Beyond that,
/// only a sample of the hosts' turns is compared (journal/statics.md).
const INITIAL_STEP_BUDGET: isize = 1 << 22;
const STEP_BUDGET_PER_SWITCH: isize = 4;
const MAX_NOTED_NAME_COUNT: usize = 8;

/// It allocates on the side heap, so that addresses do not depend on whether the run has a restart.
pub(super) struct WatchedVariable {
    tracked: TrackedVariable,
    changed_by: BTreeSet<HostId>,
    pointees: Vec<Pointee>,
    /// The hash of the heap state at the last switch, if the current turn is compared.
    state_hash: Option<u64>,
    step_budget: isize,
}

impl WatchedVariable {
    pub(super) fn new(tracked: TrackedVariable) -> Self {
        Self {
            tracked,
            changed_by: BTreeSet::new(),
            pointees: Vec::new(),
            state_hash: None,
            step_budget: INITIAL_STEP_BUDGET,
        }
    }

    fn is_small(&self) -> bool {
        self.tracked.snapshot.len() <= MAX_ATTRIBUTED_SIZE_BYTES
    }

    pub(super) fn record_initial_state(&mut self, tracker: &mut PointeeTracker) {
        self.update_pointees(tracker);
        self.update_state_hash(tracker);
    }

    /// Returns whether the turn that has ended was compared, and changed the heap state.
    fn update_state_hash(&mut self, tracker: &PointeeTracker) -> bool {
        self.step_budget += STEP_BUDGET_PER_SWITCH;
        let (variable, has_budget) = (&self.tracked.variable, self.step_budget > 0);
        if variable.symbol.layouts.is_empty() || !has_budget && self.state_hash.is_none() {
            return false;
        }
        let (hash, step_count) = hash_state(variable, &tracker.heap);
        self.step_budget -= step_count as isize;
        std::mem::replace(&mut self.state_hash, has_budget.then_some(hash)).is_some_and(|previous| previous != hash)
    }

    fn update_pointees(&mut self, tracker: &mut PointeeTracker) {
        if self.is_small() {
            tracker.update_pointees(&mut self.pointees, &self.tracked.snapshot);
        }
    }

    /// Attributes each change since the last call to `host`, whose process `has_ended` or was the last to run.
    #[inline]
    pub(super) fn record_changes(&mut self, host: HostId, has_ended: bool, tracker: &mut PointeeTracker) {
        tracker.record_changes(&mut self.pointees, host);
        if self.update_state_hash(tracker) {
            self.changed_by.insert(host);
        }
        if (has_ended || self.is_small()) && self.tracked.has_changed() {
            self.tracked.snapshot.copy_from_slice(self.tracked.variable.read_bytes());
            self.changed_by.insert(host);
            self.update_pointees(tracker);
        }
    }

    fn is_changed_by(&self, host: HostId) -> bool {
        self.changed_by.contains(&host) || self.pointees.iter().any(|pointee| pointee.changed_by.contains(&host))
    }
}

/// The optimizer can split a variable into several symbols of one name.
fn list_distinct_names<'a>(names: impl Iterator<Item = &'a String>) -> Vec<&'a str> {
    Vec::from_iter(BTreeSet::from_iter(names.map(String::as_str)))
}

impl World {
    /// Returns the failure of a starting process, if an earlier incarnation of `host` changed a watched variable.
    pub(crate) fn check_inherited_statics(&self, host: HostId) -> Option<Failure> {
        let changed = self.statics.watched.iter().filter(|watched| watched.is_changed_by(host));
        let names = list_distinct_names(changed.map(|watched| &watched.tracked.variable.symbol.name));
        let first_name = names.first()?;
        let host = self.host(host);
        let message =
            format!("{} restarted with statics that its dead incarnation changed: {}", host.name, names.join(", "));
        let help = format!(
            "call sim.isolate_statics({first_name:?}) to give each process its own copy, \
             or sim.share_statics({first_name:?}) for test state or a constant cache"
        );
        Some(Failure::new(FailureKind::SharedStatic, message).with_help(help).with_location(host.location))
    }

    /// Names the changed variables of dependencies, if a host has restarted. They may be the cause of `failure`.
    pub(crate) fn annotate_unwatched_statics(&self, failure: &mut Failure) {
        let changed = self.statics.unwatched.iter().filter(|variable| variable.is_modified());
        let mut names = list_distinct_names(changed.map(|variable| &variable.symbol.name));
        if names.is_empty() || self.hosts.iter().all(|host| host.incarnation_count <= 1) {
            return;
        }
        if names.len() > MAX_NOTED_NAME_COUNT {
            names.splice(MAX_NOTED_NAME_COUNT.., ["..."]);
        }
        failure.notes.push(format!(
            "a restart does not reset these statics of dependencies: {}; if one holds process state, call \
             sim.isolate_statics",
            names.join(", ")
        ));
    }
}
