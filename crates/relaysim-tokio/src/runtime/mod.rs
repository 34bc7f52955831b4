//! Runtimes and their handles. They own no scheduler: each one starts tasks on the current incarnation.

mod builder;
mod handle;

pub use builder::Builder;
pub use handle::{EnterGuard, Handle, Id, RuntimeMetrics, TryCurrentError};
pub use real::runtime::RuntimeFlavor;

use crate::task::{self, JoinHandle};
use std::io;
use std::marker::PhantomData;
use std::time::Duration;

/// A runtime for tasks that are `Send`.
#[derive(Debug)]
pub struct Runtime {
    handle: Handle,
}

impl Runtime {
    /// Creates a runtime that reports the multi-thread flavor.
    pub fn new() -> io::Result<Self> {
        Builder::new_multi_thread().build()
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
    handle: Handle,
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

    /// Equals [`task::spawn_local`].
    #[track_caller]
    pub fn spawn_local<F: Future + 'static>(&self, future: F) -> JoinHandle<F::Output> {
        task::spawn_local(future)
    }
}

macro_rules! define_runtime_methods {
    ($parent:literal: $runtime:ident) => {
        impl $runtime {
            /// Borrows the runtime's handle.
            pub fn handle(&self) -> &Handle {
                &self.handle
            }

            /// Equals [`Handle::spawn_blocking`].
            #[track_caller]
            pub fn spawn_blocking<F: FnOnce() -> R + Send + 'static, R: Send + 'static>(
                &self,
                function: F,
            ) -> JoinHandle<R> {
                self.handle.spawn_blocking(function)
            }

            /// Equals [`Handle::block_on`].
            #[track_caller]
            pub fn block_on<F: Future>(&self, future: F) -> F::Output {
                self.handle.block_on(future)
            }

            /// Equals [`Handle::enter`].
            pub fn enter(&self) -> EnterGuard<'_> {
                self.handle.enter()
            }

            /// Equals [`Handle::metrics`].
            pub fn metrics(&self) -> RuntimeMetrics {
                self.handle.metrics()
            }

            // A task does not record its runtime, so the tasks to cancel are unknown.
            define_unsupported! { $parent:
                fn shutdown_timeout(self, timeout: Duration);
                fn shutdown_background(self);
            }
        }
    };
}

define_runtime_methods!("runtime::Runtime": Runtime);
define_runtime_methods!("runtime::LocalRuntime": LocalRuntime);

/// Returns `false`: no simulated I/O error comes from a runtime's shutdown.
pub fn is_rt_shutdown_err(_error: &io::Error) -> bool {
    false
}
