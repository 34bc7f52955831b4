//! The limit on the memory of one host.

use std::panic::Location;
use std::time::Duration;

/// The argument of [`Sim::set_host_memory_limit`](crate::Sim::set_host_memory_limit).
#[derive(Clone, Copy, Debug)]
#[must_use = "pass the limit to Sim::set_host_memory_limit"]
pub struct MemoryLimit {
    pub(crate) limit_bytes: usize,
    pub(crate) restart_delay: Option<Duration>,
    pub(crate) location: &'static Location<'static>,
}

impl MemoryLimit {
    /// Fails the run as `memory_limit` when the heap of a host's process and its socket buffers exceed `limit_bytes`.
    #[track_caller]
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, restart_delay: None, location: Location::caller() }
    }

    /// Kills the process instead, as Linux does for a cgroup, and starts the next one after `delay`.
    pub fn restart_after(self, delay: Duration) -> Self {
        Self { restart_delay: Some(delay), ..self }
    }
}
