//! References to a runtime.

use super::state::{Identity, RuntimeState};
use super::{RuntimeFlavor, RuntimeMetrics};
use crate::task::{self, JoinHandle};
use relaysim_core::task::{MISSING_GROUP_MESSAGE, TaskGroup, TaskGroupGuard};
use std::fmt;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicU64, Ordering};

/// The identifier of a runtime or a `LocalSet`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Id(u64);

impl Id {
    /// The runtime in which a host's future starts.
    pub(super) const HOST: Self = Self(1);

    pub(crate) fn generate_unique() -> Self {
        static NEXT_ID_OUTSIDE_RUN: AtomicU64 = AtomicU64::new(0);
        let id = relaysim_core::process::generate_id()
            .unwrap_or_else(|| NEXT_ID_OUTSIDE_RUN.fetch_add(1, Ordering::Relaxed));
        Self(Self::HOST.0 + 1 + id)
    }
}

impl fmt::Display for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A reference to a runtime. Only the incarnation that owns the runtime can use it.
#[derive(Clone, Debug)]
pub struct Handle {
    pub(super) group: TaskGroup,
    pub(super) identity: Identity,
}

impl Handle {
    /// Returns the handle of the current runtime. Panics without one.
    #[track_caller]
    pub fn current() -> Self {
        match Self::try_current() {
            Ok(handle) => handle,
            Err(error) => panic!("{error}"),
        }
    }

    /// Returns the handle of the current runtime, if there is one.
    pub fn try_current() -> Result<Self, TryCurrentError> {
        let group = TaskGroup::get_current().ok_or(TryCurrentError(()))?;
        let identity =
            if group.is_default() { Identity::HOST } else { group.get_state::<RuntimeState>().identity.clone() };
        Ok(Self { group, identity })
    }

    /// Makes this runtime current until the guard is dropped.
    pub fn enter(&self) -> EnterGuard<'_> {
        EnterGuard { _scope: self.group.enter_scope(), handle: PhantomData }
    }

    /// Calls [`task::spawn`] in this runtime.
    #[track_caller]
    pub fn spawn<F: Future<Output: Send + 'static> + Send + 'static>(&self, future: F) -> JoinHandle<F::Output> {
        let _context = self.enter();
        task::spawn(future)
    }

    /// Calls [`task::spawn_blocking`] in this runtime.
    #[track_caller]
    pub fn spawn_blocking<F: FnOnce() -> R + Send + 'static, R: Send + 'static>(&self, function: F) -> JoinHandle<R> {
        let _context = self.enter();
        task::spawn_blocking(function)
    }

    /// Returns the output of `future`. Panics in async code, outside [`task::block_in_place`].
    #[track_caller]
    pub fn block_on<F: Future>(&self, future: F) -> F::Output {
        let _context = self.enter();
        assert!(
            !relaysim_core::task::is_in_async_code(),
            "Cannot start a runtime from within a runtime; use `.await`, spawn_blocking or block_in_place"
        );
        relaysim_core::task::block_on(future)
    }

    /// Returns the flavor that the builder selected.
    pub fn runtime_flavor(&self) -> RuntimeFlavor {
        self.identity.get_flavor()
    }

    /// Returns the runtime's identifier.
    pub fn id(&self) -> Id {
        self.identity.id
    }

    /// Returns the name that the builder set.
    pub fn name(&self) -> Option<&str> {
        self.identity.name.as_deref()
    }

    /// Returns the scheduler's metrics.
    pub fn metrics(&self) -> RuntimeMetrics {
        RuntimeMetrics(self.clone())
    }
}

/// The result of [`Handle::enter`].
#[derive(Debug)]
#[must_use]
pub struct EnterGuard<'a> {
    _scope: TaskGroupGuard,
    handle: PhantomData<&'a Handle>,
}

/// The error of [`Handle::try_current`].
#[derive(Debug)]
pub struct TryCurrentError(());

impl TryCurrentError {
    /// Returns `true`.
    pub fn is_missing_context(&self) -> bool {
        true
    }

    /// Returns `false`.
    pub fn is_thread_local_destroyed(&self) -> bool {
        false
    }
}

impl fmt::Display for TryCurrentError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(MISSING_GROUP_MESSAGE)
    }
}

impl std::error::Error for TryCurrentError {}
