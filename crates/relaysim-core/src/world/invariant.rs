//! The state of the test's invariants, and the position of the running check in its instant.

use super::World;
use crate::trace::HashState;
use relaysim_model::HostId;
use std::cell::RefCell;
use std::panic::Location;
use std::rc::Rc;

pub(crate) struct Invariant {
    pub(crate) name: String,
    pub(crate) location: &'static Location<'static>,
    pub(crate) interval_ns: u64,
    pub(crate) next_check_ns: u64,
    /// The thread whose thread-locals the latest check had.
    pub(crate) thread_index: u32,
    /// The number of trace events after the latest round of checks.
    pub(crate) checked_event_count: u64,
    pub(crate) check: Box<dyn FnMut() -> Result<(), String>>,
}

/// Receives the name of a host.
type HostCheck = Box<dyn FnMut(&str) -> Result<(), String>>;

pub(crate) struct HostInvariant {
    pub(crate) name: String,
    pub(crate) location: &'static Location<'static>,
    pub(crate) check: RefCell<HostCheck>,
}

/// A host with invariants.
#[derive(Default)]
pub(crate) struct CheckedHost {
    pub(crate) invariants: Vec<Rc<HostInvariant>>,
    /// The host's hash chain after the latest check. Each of its events changes that.
    pub(crate) checked_chain: HashState,
}

/// What follows the polls of an instant, in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CheckPhase {
    /// The invariants of a host, and the tasks that they wake.
    HostInvariant(HostId),
    Monitor,
    /// The checks of a run whose clients have returned.
    Pass,
}

impl World {
    /// Starts a check of `host`, so that the hash of a failure in it does not depend on the other hosts of the shard.
    pub(crate) fn enter_check(&mut self, phase: CheckPhase, host: HostId) {
        (self.check_phase, self.executor.current_task) = (Some(phase), None);
        self.timeline.trace.select_chain(host);
    }
}
