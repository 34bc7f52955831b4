//! The state of a condition that `Sim::add_invariant` has added.

use std::panic::Location;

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
