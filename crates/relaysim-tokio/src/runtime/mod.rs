//! Runtimes and their handles. They own no scheduler: each one is a group of tasks of one incarnation.

mod activity;
mod blocking_pool;
mod builder;
mod handle;
mod metrics;
mod shutdown;
mod state;
mod thread_names;
mod workers;

pub(crate) use blocking_pool::{spawn_blocking_call, wait_for_blocking_thread};
pub use builder::Builder;
pub use handle::{EnterGuard, Handle, Id, TryCurrentError};
pub use metrics::RuntimeMetrics;
pub use real::runtime::RuntimeFlavor;
pub(crate) use state::RuntimeState;
#[cfg(tokio_unstable)]
pub use {crate::task::TaskMeta, real::runtime::*};

use crate::task::{self, DriverGuard, JoinHandle};
use relaysim_core::task as core_task;
use std::future::poll_fn;
use std::io;
use std::marker::PhantomData;
use std::time::Duration;

/// Returns 0 on a worker, because all polls are attributed to the first, and `None` elsewhere.
pub fn worker_index() -> Option<usize> {
    let is_worker = match Handle::try_current().ok()?.identity.is_multi_thread {
        true => core_task::is_on_worker_thread() && !core_task::is_thread_exclusive(),
        false => core_task::is_thread_exclusive(),
    };
    is_worker.then_some(0)
}

/// A runtime for tasks that are `Send`. Dropping it cancels them, and waits for its blocking calls.
#[derive(Debug)]
pub struct Runtime {
    handle: Handle,
    shutdown_timeout: Duration,
}

impl Drop for Runtime {
    fn drop(&mut self) {
        shutdown::shut_down_runtime(self.handle.group, self.shutdown_timeout);
    }
}

/// Calls `block_on` of `handle`. The tasks of a current-thread runtime run until it returns.
#[track_caller]
fn drive_runtime<F: Future>(handle: &Handle, future: F) -> F::Output {
    if handle.identity.is_multi_thread {
        return handle.block_on(future);
    }
    let state = handle.group.get_state::<RuntimeState>();
    // The closure owns all three, so that a kill of the process drops them.
    let (mut driver, mut future) = (DriverGuard::new(&state), Box::pin(future));
    let (group, reactor_driver) = (handle.group, handle.group.add_driver());
    handle.block_on(poll_fn(move |cx| {
        let _guards = (&reactor_driver, group.occupy_driver());
        driver.poll_as_driver(true, cx, |cx| {
            state.unpark_worker();
            future.as_mut().poll(cx)
        })
    }))
}

impl Runtime {
    /// Creates a multi-thread runtime with timers and I/O.
    pub fn new() -> io::Result<Self> {
        Builder::new_multi_thread().enable_all().build()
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
    /// Creates a runtime with timers and I/O.
    pub fn new() -> io::Result<Self> {
        Builder::new_current_thread().enable_all().build_local(LocalOptions::default())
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

            /// As [`Handle::block_on`]. The tasks of a current-thread runtime run only during this call.
            #[track_caller]
            pub fn block_on<F: Future>(&self, future: F) -> F::Output {
                drive_runtime(self.handle(), future)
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

/// Returns whether `error` means that the runtime of a socket has shut down.
pub fn is_rt_shutdown_err(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::Other && error.to_string() == core_task::CLOSED_GROUP_MESSAGE
}
