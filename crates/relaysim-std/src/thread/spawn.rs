//! Starting and joining a thread.

use super::Thread;
use super::scope::Membership;
use crate::__relaysim::{SpawnedThread, get_backend};
use std::os::unix::thread::{JoinHandleExt, RawPthread};
use std::panic::{AssertUnwindSafe, Location, catch_unwind};
use std::sync::{Arc, OnceLock};
use std::thread::{self as real, Result};
use std::{fmt, io};

/// As in std.
#[derive(Debug)]
#[must_use]
pub struct Builder {
    real: real::Builder,
    name: Option<Arc<str>>,
    stack_size: usize,
}

/// As in std.
#[track_caller]
pub fn spawn<F: FnOnce() -> T + Send + 'static, T: Send + 'static>(function: F) -> JoinHandle<T> {
    Builder::new().spawn(function).expect("failed to spawn thread")
}

impl Builder {
    /// As in std.
    #[expect(clippy::new_without_default, reason = "std's builder has no default")]
    pub fn new() -> Self {
        Self { real: real::Builder::new(), name: None, stack_size: 0 }
    }

    /// As in std.
    pub fn name(self, name: String) -> Self {
        Self { real: self.real.name(name.clone()), name: Some(name.into()), ..self }
    }

    /// As in std.
    pub fn stack_size(self, stack_size: usize) -> Self {
        Self { real: self.real.stack_size(stack_size), stack_size, ..self }
    }

    /// As in std.
    #[track_caller]
    pub fn spawn<F: FnOnce() -> T + Send + 'static, T: Send + 'static>(self, function: F) -> io::Result<JoinHandle<T>> {
        // SAFETY: neither type borrows anything.
        unsafe { self.spawn_unchecked(function) }
    }

    /// As in std.
    ///
    /// # Safety
    /// What `function` and its output borrow must outlive the thread.
    #[track_caller]
    pub unsafe fn spawn_unchecked<F: FnOnce() -> T + Send, T: Send>(self, function: F) -> io::Result<JoinHandle<T>> {
        // SAFETY: both functions have the same contract.
        unsafe { self.spawn_member(None, function) }
    }

    /// As [`Self::spawn_unchecked`]. `membership` is dropped after the output of `function`.
    #[track_caller]
    pub(super) unsafe fn spawn_member<T: Send>(
        self,
        membership: Option<Membership>,
        function: impl FnOnce() -> T + Send,
    ) -> io::Result<JoinHandle<T>> {
        let output = Arc::new(Output { result: OnceLock::new(), membership });
        let thread_output = output.clone();
        let main: Box<dyn FnOnce() + Send + '_> = Box::new(move || {
            let result = catch_unwind(AssertUnwindSafe(function));
            if let (Err(payload), Some(backend)) = (&result, get_backend()) {
                backend.report_panic(&**payload);
            }
            thread_output.result.get_or_init(|| result);
        });
        // SAFETY: the caller guarantees the lifetime.
        let main: Box<dyn FnOnce() + Send> = unsafe { std::mem::transmute(main) };
        let SpawnedThread { thread, wait_for_exit } = match get_backend() {
            Some(backend) => backend.spawn_thread(main, self.name.clone(), self.stack_size, Location::caller())?,
            None => spawn_real_thread(self.real, main)?,
        };
        Ok(JoinHandle { thread: Thread { real: thread, name: self.name }, wait_for_exit, output })
    }
}

fn spawn_real_thread(builder: real::Builder, main: Box<dyn FnOnce() + Send>) -> io::Result<SpawnedThread> {
    let handle = builder.spawn(main)?;
    Ok(SpawnedThread { thread: handle.thread().clone(), wait_for_exit: Box::new(|| _ = handle.join()) })
}

/// Belongs to the thread until its function has returned, and to its handle.
struct Output<T> {
    result: OnceLock<Result<T>>,
    membership: Option<Membership>,
}

// SAFETY: the thread writes `result`, and only the last owner reads it. A spawn requires that `T` is `Send`.
unsafe impl<T> Send for Output<T> {}
// SAFETY: as for `Send`.
unsafe impl<T> Sync for Output<T> {}

impl<T> Drop for Output<T> {
    fn drop(&mut self) {
        if let (Some(Err(_)), Some(membership)) = (self.result.get(), &self.membership) {
            membership.record_panic();
        }
    }
}

/// As in std.
pub struct JoinHandle<T> {
    thread: Thread,
    wait_for_exit: Box<dyn FnOnce() + Send + Sync>,
    output: Arc<Output<T>>,
}

impl<T> JoinHandle<T> {
    /// As in std.
    pub fn thread(&self) -> &Thread {
        &self.thread
    }

    /// As in std.
    pub fn is_finished(&self) -> bool {
        crate::hint::spin_loop();
        Arc::strong_count(&self.output) == 1
    }

    /// As in std.
    pub fn join(self) -> Result<T> {
        (self.wait_for_exit)();
        Arc::into_inner(self.output).and_then(|mut output| output.result.take()).expect("the thread's process ended")
    }
}

impl<T> fmt::Debug for JoinHandle<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("JoinHandle").finish_non_exhaustive()
    }
}

/// All managed threads run on one real thread.
impl<T> JoinHandleExt for JoinHandle<T> {
    fn as_pthread_t(&self) -> RawPthread {
        unsafe extern "C" {
            safe fn pthread_self() -> RawPthread;
        }
        pthread_self()
    }

    fn into_pthread_t(self) -> RawPthread {
        self.as_pthread_t()
    }
}
