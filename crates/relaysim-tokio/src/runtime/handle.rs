//! References to a runtime.

use super::RuntimeFlavor;
use crate::task::{self, JoinHandle};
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

/// A reference to a runtime.
#[derive(Clone, Debug)]
pub struct Handle {
    pub(super) id: Id,
    pub(super) is_multi_thread: bool,
    pub(super) name: Option<std::sync::Arc<str>>,
}

impl Handle {
    /// Returns the handle of the current host's runtime. Panics outside a host.
    #[track_caller]
    pub fn current() -> Self {
        match Self::try_current() {
            Ok(handle) => handle,
            Err(error) => panic!("{error}"),
        }
    }

    /// Returns the handle of the current host's runtime, or an error outside a host.
    pub fn try_current() -> Result<Self, TryCurrentError> {
        match relaysim_core::process::get_context() {
            Some(context) if context.host != relaysim_format::HostId::NONE => {
                Ok(Self { id: Id::HOST, is_multi_thread: false, name: None })
            }
            _ => Err(TryCurrentError(())),
        }
    }

    /// Has no effect: a host's code is always in the context of its incarnation.
    pub fn enter(&self) -> EnterGuard<'_> {
        EnterGuard(PhantomData)
    }

    /// Equals [`task::spawn`].
    #[track_caller]
    pub fn spawn<F: Future<Output: Send + 'static> + Send + 'static>(&self, future: F) -> JoinHandle<F::Output> {
        task::spawn(future)
    }

    /// Equals [`task::spawn_blocking`].
    #[track_caller]
    pub fn spawn_blocking<F: FnOnce() -> R + Send + 'static, R: Send + 'static>(&self, function: F) -> JoinHandle<R> {
        task::spawn_blocking(function)
    }

    /// Returns the output of `future` if its first poll is ready, and otherwise ends the run as `unsupported`.
    #[track_caller]
    pub fn block_on<F: Future>(&self, future: F) -> F::Output {
        relaysim_core::task::block_on(future)
    }

    /// Returns the flavor that the builder selected.
    pub fn runtime_flavor(&self) -> RuntimeFlavor {
        if self.is_multi_thread { RuntimeFlavor::MultiThread } else { RuntimeFlavor::CurrentThread }
    }

    /// Returns the runtime's identifier.
    pub fn id(&self) -> Id {
        self.id
    }

    /// Returns the name that the builder set.
    pub fn name(&self) -> Option<&str> {
        self.name.as_deref()
    }

    /// Returns the scheduler's metrics.
    pub fn metrics(&self) -> RuntimeMetrics {
        RuntimeMetrics(())
    }
}

/// The result of [`Handle::enter`].
#[derive(Debug)]
#[must_use]
pub struct EnterGuard<'a>(PhantomData<&'a Handle>);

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
