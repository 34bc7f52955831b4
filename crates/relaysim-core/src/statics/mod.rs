//! Statics and thread-locals. All hosts run in one address space, so each variable needs a policy.
//!
//! Invariant: memory holds the isolated variables of the `resident` incarnation, and every change since the last
//! switch is that incarnation's.

mod memory;
mod pointee;
mod policy;
mod state_hash;
mod watch;

pub use memory::{HeapInspector, StaticVariable};

use crate::host::IncarnationId;
use crate::world::World;
use memory::ChangeDetector;
use pointee::PointeeTracker;
use watch::WatchedVariable;

struct TrackedVariable {
    variable: StaticVariable,
    /// The bytes at the last comparison.
    snapshot: Box<[u8]>,
}

impl TrackedVariable {
    #[inline]
    fn has_changed(&self) -> bool {
        *self.variable.read_bytes() != *self.snapshot
    }
}

#[derive(Default)]
pub(crate) struct Statics {
    /// Variables are compared and swapped only after this reports a change. Until then it observes the panic hook.
    activation: ChangeDetector,
    rules: Vec<policy::Rule>,
    resident: Option<IncarnationId>,
    watched: Vec<WatchedVariable>,
    pointee_tracker: Option<PointeeTracker>,
    is_watching: bool,
    /// The variables of dependencies that have no rule. Only a failure report reads them.
    unwatched: Vec<StaticVariable>,
    /// Isolated variables that no incarnation has changed. They need no copies.
    unmodified: Vec<TrackedVariable>,
    /// The other isolated variables. Their snapshots are their initial values.
    swapped: Vec<TrackedVariable>,
    /// Per incarnation, the concatenated values of a prefix of `swapped`. The remainder has its initial values.
    images: Vec<Vec<u8>>,
    /// The storage of `task_local!`, which holds a task's values while it is polled. The snapshots hold no value.
    task_locals: Vec<TrackedVariable>,
}

impl Statics {
    /// Starts to compare the watched variables. Only a run in which a host can restart needs that.
    pub(crate) fn start_watching(&mut self) {
        self.is_watching = !self.watched.is_empty();
        if self.is_watching {
            self.enable_switching();
        }
    }

    /// Makes every later change of the running incarnation compare and swap variables.
    pub(crate) fn enable_switching(&mut self) {
        self.activation = ChangeDetector::new_changed();
    }

    /// Moves the values out of the task-local variables, because the poll that set them is being suspended.
    pub(crate) fn take_task_locals(&mut self) -> Vec<u8> {
        let mut image = Vec::new();
        exchange_values(&mut self.task_locals, &mut image, &[]);
        image
    }

    /// Reverts the call of `take_task_locals` that returned `image`.
    pub(crate) fn restore_task_locals(&mut self, image: &[u8]) {
        exchange_values(&mut self.task_locals, &mut Vec::new(), image);
    }

    fn swap_images(&mut self, outgoing_index: usize, incoming_index: usize) {
        self.images.resize(self.images.len().max(outgoing_index.max(incoming_index) + 1), Vec::new());
        let mut outgoing_image = std::mem::take(&mut self.images[outgoing_index]);
        outgoing_image.clear();
        exchange_values(&mut self.swapped, &mut outgoing_image, &self.images[incoming_index]);
        self.images[outgoing_index] = outgoing_image;
    }
}

/// Appends the values of `variables` to `outgoing_image`, and loads those of `incoming_image`, then the snapshots.
fn exchange_values(variables: &mut [TrackedVariable], outgoing_image: &mut Vec<u8>, mut incoming_image: &[u8]) {
    for TrackedVariable { variable, snapshot } in variables {
        let bytes = variable.access_bytes();
        outgoing_image.extend_from_slice(bytes);
        bytes.copy_from_slice(incoming_image.split_off(..bytes.len()).unwrap_or(snapshot));
    }
}

impl World {
    /// Prepares the statics for code of the current incarnation.
    #[inline(always)]
    pub(crate) fn load_statics(&mut self) {
        if !self.statics.activation.has_changed() {
            self.statics.resident = Some(self.current);
        } else if self.statics.resident != Some(self.current) {
            self.switch_statics();
        }
    }

    #[inline(never)]
    fn switch_statics(&mut self) {
        self.statics.enable_switching();
        let Some(outgoing) = self.statics.resident.replace(self.current) else {
            return self.update_watched_variables(WatchedVariable::record_initial_state);
        };
        let (host, has_ended) = (self.incarnation(outgoing).host, !self.incarnation(outgoing).is_alive);
        self.update_watched_variables(|watched, tracker| watched.record_changes(host, has_ended, tracker));
        let statics = &mut self.statics;
        while let Some(index) = statics.unmodified.iter().position(TrackedVariable::has_changed) {
            statics.swapped.push(statics.unmodified.swap_remove(index));
        }
        if !statics.swapped.is_empty() {
            statics.swap_images(outgoing.index(), self.current.index());
        }
    }

    fn update_watched_variables(&mut self, update: impl Fn(&mut WatchedVariable, &mut PointeeTracker)) {
        if self.statics.is_watching {
            self.with_side_heap(|world| {
                let tracker = world.statics.pointee_tracker.as_mut().expect("watched variables have a tracker");
                world.statics.watched.iter_mut().for_each(|watched| update(watched, tracker));
            });
        }
    }
}
