//! References to a runtime.

use super::RuntimeFlavor;
use crate::task::{self, JoinHandle};
use relaysim_core::task::{TaskGroup, TaskGroupGuard};
use std::cell::Cell;
use std::fmt;
use std::marker::PhantomData;
use std::time::Duration;

/// The identifier of a runtime or a `LocalSet`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Id(u64);

impl Id {
    /// The runtime in which a host's future starts.
    const HOST: Self = Self(1);

    pub(crate) fn generate_unique() -> Self {
        thread_local!(static LAST_ID: Cell<u64> = const { Cell::new(Id::HOST.0) });
        LAST_ID.set(LAST_ID.get() + 1);
        Self(LAST_ID.get())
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
    pub(super) settings: Settings,
}

#[derive(Clone, Debug)]
pub(super) struct Settings {
    pub(super) id: Id,
    pub(super) is_multi_thread: bool,
    pub(super) name: Option<std::sync::Arc<str>>,
}

impl Handle {
    /// Returns the handle of the current runtime. Panics outside a host.
    #[track_caller]
    pub fn current() -> Self {
        match Self::try_current() {
            Ok(handle) => handle,
            Err(error) => panic!("{error}"),
        }
    }

    /// Returns the handle of the current runtime, or an error outside a host.
    pub fn try_current() -> Result<Self, TryCurrentError> {
        let group = TaskGroup::get_current().ok_or(TryCurrentError(()))?;
        let host_settings = Settings { id: Id::HOST, is_multi_thread: false, name: None };
        Ok(Self { group, settings: group.get_settings().map_or(host_settings, std::rc::Rc::unwrap_or_clone) })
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
        relaysim_core::task::block_on(future)
    }

    /// Returns the flavor that the builder selected.
    pub fn runtime_flavor(&self) -> RuntimeFlavor {
        if self.settings.is_multi_thread { RuntimeFlavor::MultiThread } else { RuntimeFlavor::CurrentThread }
    }

    /// Returns the runtime's identifier.
    pub fn id(&self) -> Id {
        self.settings.id
    }

    /// Returns the name that the builder set.
    pub fn name(&self) -> Option<&str> {
        self.settings.name.as_deref()
    }

    /// Returns the scheduler's metrics.
    pub fn metrics(&self) -> RuntimeMetrics {
        RuntimeMetrics(())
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
        formatter.write_str("no tokio runtime exists outside a simulated host or client")
    }
}

impl std::error::Error for TryCurrentError {}

/// The metrics of a scheduler with one worker and no global queue.
#[derive(Clone, Debug)]
pub struct RuntimeMetrics(());

impl RuntimeMetrics {
    /// Returns 1.
    pub fn num_workers(&self) -> usize {
        1
    }

    /// Returns 0.
    pub fn global_queue_depth(&self) -> usize {
        0
    }

    define_unsupported! { "runtime::RuntimeMetrics":
        fn num_alive_tasks(&self) -> usize;
        fn worker_total_busy_duration(&self, worker: usize) -> Duration;
        fn worker_park_count(&self, worker: usize) -> u64;
        fn worker_park_unpark_count(&self, worker: usize) -> u64;
    }
}
