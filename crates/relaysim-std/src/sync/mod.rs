//! As in std. The simulator learns which waits are for a condition variable, and not for a lock.

mod lock;
pub mod mpsc;

use crate::__relaysim::get_installed_backend;
pub use crate::core_facade::sync::atomic;
use lock::map_result;
pub use lock::{Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};
pub use std::sync::*;
use std::time::Duration;

/// As in std.
#[derive(Default)]
pub struct Condvar(std::sync::Condvar);

impl Condvar {
    /// As in std.
    #[must_use]
    pub const fn new() -> Self {
        Self(std::sync::Condvar::new())
    }

    /// As in std.
    pub fn wait<'a, T>(&self, guard: MutexGuard<'a, T>) -> LockResult<MutexGuard<'a, T>> {
        get_installed_backend().inspect(|backend| backend.expect_condition_wait());
        map_result(self.0.wait(guard.0), |inner| MutexGuard(inner, guard.1))
    }

    /// As in std.
    pub fn wait_while<'a, T, F: FnMut(&mut T) -> bool>(
        &self,
        mut guard: MutexGuard<'a, T>,
        mut condition: F,
    ) -> LockResult<MutexGuard<'a, T>> {
        while condition(&mut guard) {
            guard = self.wait(guard)?;
        }
        Ok(guard)
    }

    /// As in std.
    pub fn wait_timeout<'a, T>(
        &self,
        guard: MutexGuard<'a, T>,
        timeout: Duration,
    ) -> LockResult<(MutexGuard<'a, T>, WaitTimeoutResult)> {
        map_result(self.0.wait_timeout(guard.0, timeout), |(inner, result)| (MutexGuard(inner, guard.1), result))
    }

    /// As in std.
    pub fn wait_timeout_while<'a, T, F: FnMut(&mut T) -> bool>(
        &self,
        guard: MutexGuard<'a, T>,
        timeout: Duration,
        condition: F,
    ) -> LockResult<(MutexGuard<'a, T>, WaitTimeoutResult)> {
        let result = self.0.wait_timeout_while(guard.0, timeout, condition);
        map_result(result, |(inner, result)| (MutexGuard(inner, guard.1), result))
    }

    /// As in std.
    pub fn wait_timeout_ms<'a, T>(&self, guard: MutexGuard<'a, T>, ms: u32) -> LockResult<(MutexGuard<'a, T>, bool)> {
        let result = self.wait_timeout(guard, Duration::from_millis(ms.into()));
        map_result(result, |(guard, result)| (guard, !result.timed_out()))
    }

    /// As in std.
    pub fn notify_one(&self) {
        self.0.notify_one();
    }

    /// As in std.
    pub fn notify_all(&self) {
        self.0.notify_all();
    }
}

/// For later additions.
impl std::ops::Deref for Condvar {
    type Target = std::sync::Condvar;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl std::fmt::Debug for Condvar {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}
