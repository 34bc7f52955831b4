//! The state of the test's invariants.

use crate::trace::HashState;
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
