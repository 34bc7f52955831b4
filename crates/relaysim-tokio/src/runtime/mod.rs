//! Runtimes and their handles. They own no scheduler: each one is a group of tasks of one incarnation.

mod builder;
mod handle;

pub use builder::Builder;
pub use handle::{EnterGuard, Handle, Id, RuntimeMetrics, TryCurrentError};
pub use real::runtime::RuntimeFlavor;

use crate::task::{self, JoinHandle};
use std::io;
use std::marker::PhantomData;
use std::time::Duration;

/// Returns 0 in an async task, because one worker polls all of them, and `None` elsewhere.
pub fn worker_index() -> Option<usize> {
    relaysim_core::task::is_on_worker_thread().then_some(0)
}

/// A runtime for tasks that are `Send`. Dropping it cancels them, and waits for blocking calls that have started.
#[derive(Debug)]
pub struct Runtime {
    handle: Handle,
    shutdown_timeout: Duration,
    _worker_threads: Option<relaysim_core::task::ThreadToken>,
}

impl Drop for Runtime {
    fn drop(&mut self) {
        // A panic ends the run. Destructors of other tasks must not turn it into an abort.
        if std::thread::panicking() {
            return;
        }
        let group = self.handle.group;
        group.cancel_tasks();
        if self.shutdown_timeout.is_zero() || !group.is_in_current_process() {
            return;
        }
        assert!(
            !relaysim_core::task::is_in_async_code(),
            "cannot drop a runtime in async code; call shutdown_background"
        );
        if relaysim_core::task::can_block() {
            _ = self.block_on(crate::time::timeout(self.shutdown_timeout, group.wait_until_empty()));
        }
    }
}

impl Runtime {
    /// Creates a runtime that reports the multi-thread flavor.
    pub fn new() -> io::Result<Self> {
        Builder::new_multi_thread().build()
    }

    /// Borrows the runtime's handle.
    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    /// Cancels the tasks, and waits at most `timeout` for blocking calls.
    pub fn shutdown_timeout(mut self, timeout: Duration) {
        self.shutdown_timeout = timeout;
    }

    /// Equals [`Handle::spawn`].
    #[track_caller]
    pub fn spawn<F: Future<Output: Send + 'static> + Send + 'static>(&self, future: F) -> JoinHandle<F::Output> {
        self.handle.spawn(future)
    }
}

/// A runtime for tasks that need not be `Send`.
#[derive(Debug)]
pub struct LocalRuntime {
    runtime: Runtime,
    not_send: PhantomData<*const ()>,
}

/// The argument of [`Builder::build_local`].
#[derive(Debug, Default)]
#[non_exhaustive]
pub struct LocalOptions {}

impl LocalRuntime {
    /// Creates a runtime that reports the current-thread flavor.
    pub fn new() -> io::Result<Self> {
        Builder::new_current_thread().build_local(LocalOptions::default())
    }

    /// Borrows the runtime's handle.
    pub fn handle(&self) -> &Handle {
        self.runtime.handle()
    }

    /// Equals [`Runtime::shutdown_timeout`].
    pub fn shutdown_timeout(self, timeout: Duration) {
        self.runtime.shutdown_timeout(timeout);
    }

    /// Calls [`task::spawn_local`] in this runtime.
    #[track_caller]
    pub fn spawn_local<F: Future + 'static>(&self, future: F) -> JoinHandle<F::Output> {
        let _context = self.enter();
        task::spawn_local(future)
    }
}

macro_rules! define_runtime_methods {
    ($runtime:ident) => {
        impl $runtime {
            /// Equals [`Handle::spawn_blocking`].
            #[track_caller]
            pub fn spawn_blocking<F: FnOnce() -> R + Send + 'static, R: Send + 'static>(
                &self,
                function: F,
            ) -> JoinHandle<R> {
                self.handle().spawn_blocking(function)
            }

            /// Equals [`Handle::block_on`].
            #[track_caller]
            pub fn block_on<F: Future>(&self, future: F) -> F::Output {
                self.handle().block_on(future)
            }

            /// Equals [`Handle::enter`].
            pub fn enter(&self) -> EnterGuard<'_> {
                self.handle().enter()
            }

            /// Equals [`Handle::metrics`].
            pub fn metrics(&self) -> RuntimeMetrics {
                self.handle().metrics()
            }

            /// Cancels the tasks without waiting for blocking calls.
            pub fn shutdown_background(self) {
                self.shutdown_timeout(Duration::ZERO);
            }
        }
    };
}

define_runtime_methods!(Runtime);
define_runtime_methods!(LocalRuntime);

/// Returns `false`: no simulated I/O error comes from a runtime's shutdown.
pub fn is_rt_shutdown_err(_error: &io::Error) -> bool {
    false
}
