//! The handle of a thread. The real one can get a name only from a real spawn.

use crate::__relaysim::get_backend;
use std::collections::HashMap;
use std::fmt;
use std::hash::{BuildHasherDefault, DefaultHasher};
use std::sync::{Mutex, MutexGuard};
use std::thread::{self as real, ThreadId};

type NameTable = HashMap<ThreadId, &'static str, BuildHasherDefault<DefaultHasher>>;

/// Each process has its own table. A handle can outlive its thread, so no entry is removed.
fn lock_names() -> MutexGuard<'static, NameTable> {
    static NAMES: Mutex<NameTable> = Mutex::new(HashMap::with_hasher(BuildHasherDefault::new()));
    NAMES.lock().expect("no holder of the lock panics")
}

/// As in std.
#[derive(Clone)]
#[repr(transparent)]
pub struct Thread(real::Thread);

/// As in std.
#[inline]
#[must_use]
pub fn current() -> Thread {
    Thread(real::current())
}

impl Thread {
    pub(super) fn with_name(thread: real::Thread, name: Option<String>) -> Self {
        lock_names().extend(name.map(|name| (thread.id(), &*name.leak())));
        Self(thread)
    }

    /// As in std.
    #[inline]
    pub fn id(&self) -> ThreadId {
        self.0.id()
    }

    /// As in std.
    pub fn name(&self) -> Option<&str> {
        self.0.name().or_else(|| {
            let (backend, name) = (get_backend()?, lock_names().get(&self.id()).copied());
            name.or_else(|| {
                (self.id() == real::current().id()).then_some(())?;
                if backend.is_main_thread() { Some("main") } else { backend.find_runtime_thread_name() }
            })
        })
    }

    /// As in std.
    #[inline]
    pub fn unpark(&self) {
        self.0.unpark();
    }
}

impl fmt::Debug for Thread {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Thread").field("id", &self.id()).field("name", &self.name()).finish_non_exhaustive()
    }
}
