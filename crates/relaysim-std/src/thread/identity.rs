//! The handle of a thread. The real one can get a name only from a real spawn.

use crate::__relaysim::get_backend;
use std::fmt;
use std::sync::Arc;
use std::thread::{self as real, ThreadId};

/// As in std.
#[derive(Clone)]
pub struct Thread {
    pub(super) real: real::Thread,
    pub(super) name: Option<Arc<str>>,
}

/// As in std.
#[inline]
#[must_use]
pub fn current() -> Thread {
    Thread { real: real::current(), name: get_backend().and_then(|backend| backend.find_thread_name()) }
}

impl Thread {
    /// As in std.
    #[inline]
    pub fn id(&self) -> ThreadId {
        self.real.id()
    }

    /// As in std.
    pub fn name(&self) -> Option<&str> {
        let find_default_name =
            || get_backend().filter(|_| self.id() == real::current().id())?.find_default_thread_name();
        self.real.name().or(self.name.as_deref()).or_else(find_default_name)
    }

    /// As in std.
    #[inline]
    pub fn unpark(&self) {
        self.real.unpark();
    }
}

impl fmt::Debug for Thread {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Thread").field("id", &self.id()).field("name", &self.name()).finish_non_exhaustive()
    }
}
