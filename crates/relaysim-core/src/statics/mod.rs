//! Statics and thread-locals. All hosts run in one address space, so each variable needs a policy.
//!
//! Invariant: memory holds the isolated variables of the `resident` incarnation, and every change since the last
//! switch is that incarnation's.

mod memory;
mod policy;

pub use memory::StaticVariable;

use crate::host::IncarnationId;
use crate::world::World;
use relaysim_model::{Failure, FailureKind, HostId};
use std::collections::BTreeSet;

/// A larger watched variable is compared only when a process ends, and any change is attributed to that process.
const MAX_ATTRIBUTED_SIZE_BYTES: usize = 4096;

struct TrackedVariable {
    variable: StaticVariable,
    /// The bytes at the last comparison.
    snapshot: Box<[u8]>,
}

impl TrackedVariable {
    #[inline]
    fn has_changed(&mut self) -> bool {
        *self.variable.access_bytes() != *self.snapshot
    }
}

struct WatchedVariable {
    tracked: TrackedVariable,
    /// Indexed by host. It is allocated during set-up, so that heap addresses do not depend on `is_watching`.
    is_changed_by: Box<[bool]>,
}

#[derive(Default)]
pub(crate) struct Statics {
    is_active: bool,
    rules: Vec<policy::Rule>,
    resident: Option<IncarnationId>,
    watched: Vec<WatchedVariable>,
    is_watching: bool,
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
        self.is_active |= self.is_watching;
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

    fn record_changes(&mut self, host: HostId, has_ended: bool) {
        for WatchedVariable { tracked, is_changed_by } in &mut self.watched {
            if (has_ended || tracked.snapshot.len() <= MAX_ATTRIBUTED_SIZE_BYTES) && tracked.has_changed() {
                tracked.snapshot.copy_from_slice(tracked.variable.access_bytes());
                if let Some(is_changed) = is_changed_by.get_mut(host.0 as usize) {
                    *is_changed = true;
                }
            }
        }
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
        if self.statics.is_active && self.statics.resident != Some(self.current) {
            self.switch_statics();
        }
    }

    #[inline(never)]
    fn switch_statics(&mut self) {
        let statics = &mut self.statics;
        let Some(outgoing) = statics.resident.replace(self.current) else { return };
        if statics.is_watching {
            let incarnation = &self.incarnations[outgoing.index()];
            statics.record_changes(incarnation.host, !incarnation.is_alive);
        }
        while let Some(index) = statics.unmodified.iter_mut().position(TrackedVariable::has_changed) {
            statics.swapped.push(statics.unmodified.swap_remove(index));
        }
        if !statics.swapped.is_empty() {
            statics.swap_images(outgoing.index(), self.current.index());
        }
    }

    /// Returns the failure of a starting process, if an earlier incarnation of `host` changed a watched variable.
    pub(crate) fn check_inherited_statics(&self, host: HostId) -> Option<Failure> {
        let changed = self.statics.watched.iter().filter(|watched| watched.is_changed_by[host.0 as usize]);
        let names = Vec::from_iter(BTreeSet::from_iter(changed.map(|watched| &*watched.tracked.variable.symbol.name)));
        let first_name = names.first()?;
        let host = self.host(host);
        let message =
            format!("{} restarted with statics that its dead incarnation changed: {}", host.name, names.join(", "));
        let help = format!(
            "call sim.isolate_statics({0:?}) to give each process its own copy, \
             or sim.share_statics({0:?}) for test state or a constant cache",
            first_name
        );
        Some(Failure::new(FailureKind::SharedStatic, message).with_help(help).with_location(host.location))
    }
}
