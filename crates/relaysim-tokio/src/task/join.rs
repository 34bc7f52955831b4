//! Handles to one task.

use relaysim_core::task::{self as core_task, PanicPayload};
use relaysim_model::TaskId;
use std::panic::{RefUnwindSafe, UnwindSafe};
use std::pin::Pin;
use std::sync::{Mutex, PoisonError};
use std::task::{Context, Poll};
use std::{fmt, io};

/// A task's identifier, unique within a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub(crate) TaskId);

impl fmt::Display for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.0.fmt(formatter)
    }
}

/// A future of a task's output. Dropping it detaches the task.
pub struct JoinHandle<T>(pub(super) core_task::JoinHandle<T>);

impl<T> JoinHandle<T> {
    /// Cancels the task, unless it has finished.
    pub fn abort(&self) {
        self.0.abort();
    }

    /// Returns whether the task's future has completed or been dropped.
    pub fn is_finished(&self) -> bool {
        std::hint::spin_loop();
        self.0.is_finished()
    }

    /// Creates a handle that can cancel the task.
    pub fn abort_handle(&self) -> AbortHandle {
        AbortHandle(self.0.abort_handle())
    }

    /// Returns the task's identifier.
    pub fn id(&self) -> Id {
        Id(self.0.id())
    }
}

impl<T> Future for JoinHandle<T> {
    type Output = Result<T, JoinError>;

    #[inline]
    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.poll_result(cx).map_err(|payload| JoinError { id: self.id(), panic: payload.map(Mutex::new) })
    }
}

impl<T> fmt::Debug for JoinHandle<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("JoinHandle").field("id", &self.id()).finish()
    }
}

impl<T> UnwindSafe for JoinHandle<T> {}
impl<T> RefUnwindSafe for JoinHandle<T> {}

/// A handle that can cancel a task but not read its output.
#[derive(Clone)]
pub struct AbortHandle(core_task::AbortHandle);

impl AbortHandle {
    /// Cancels the task, unless it has finished.
    pub fn abort(&self) {
        self.0.abort();
    }

    /// Returns whether the task's future has completed or been dropped.
    pub fn is_finished(&self) -> bool {
        std::hint::spin_loop();
        self.0.is_finished()
    }

    /// Returns the task's identifier.
    pub fn id(&self) -> Id {
        Id(self.0.id())
    }
}

impl fmt::Debug for AbortHandle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("AbortHandle").field("id", &self.id()).finish()
    }
}

impl UnwindSafe for AbortHandle {}
impl RefUnwindSafe for AbortHandle {}

/// The result of a task that was cancelled, or whose panic the test allows.
pub struct JoinError {
    id: Id,
    /// The mutex makes the error `Sync`.
    panic: Option<Mutex<PanicPayload>>,
}

impl JoinError {
    /// Returns whether the task was cancelled.
    pub fn is_cancelled(&self) -> bool {
        self.panic.is_none()
    }

    /// Returns whether the task panicked.
    pub fn is_panic(&self) -> bool {
        self.panic.is_some()
    }

    /// Returns the payload of the task's panic. Panics if the task was cancelled.
    #[track_caller]
    pub fn into_panic(self) -> PanicPayload {
        self.try_into_panic().expect("JoinError::into_panic has no panic payload to return")
    }

    /// Returns the payload of the task's panic, or `self` if the task was cancelled.
    pub fn try_into_panic(mut self) -> Result<PanicPayload, Self> {
        self.panic.take().map(|payload| payload.into_inner().unwrap_or_else(PoisonError::into_inner)).ok_or(self)
    }

    /// Returns the task's identifier.
    pub fn id(&self) -> Id {
        self.id
    }

    fn get_panic_message(&self) -> Option<String> {
        let payload = self.panic.as_ref()?.lock().ok()?;
        payload.downcast_ref::<&str>().map(|&message| message.to_owned()).or(payload.downcast_ref().cloned())
    }
}

impl fmt::Display for JoinError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.get_panic_message() {
            Some(message) => write!(formatter, "task {} panicked with message {message:?}", self.id),
            None if self.is_panic() => write!(formatter, "task {} panicked", self.id),
            None => write!(formatter, "task {} was cancelled", self.id),
        }
    }
}

impl fmt::Debug for JoinError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.get_panic_message() {
            Some(message) => write!(formatter, "JoinError::Panic(Id({}), {message:?}, ...)", self.id),
            None if self.is_panic() => write!(formatter, "JoinError::Panic(Id({}), ...)", self.id),
            None => write!(formatter, "JoinError::Cancelled(Id({}))", self.id),
        }
    }
}

impl std::error::Error for JoinError {}

impl From<JoinError> for io::Error {
    fn from(error: JoinError) -> Self {
        Self::other(error)
    }
}
