//! Runs the system calls of `tokio::fs` and of the standard streams in the calling task, not in a thread pool.
//!
//! The guard then treats them as it treats `std::fs` and `std::io`, with the caller's frame in the backtrace.

use std::future::{ready, Ready};

pub(crate) type JoinHandle<T> = Ready<std::io::Result<T>>;

pub(crate) fn spawn_blocking<T>(operation: impl FnOnce() -> T) -> JoinHandle<T> {
    ready(Ok(operation()))
}

pub(crate) fn spawn_mandatory_blocking<T>(operation: impl FnOnce() -> T) -> Option<JoinHandle<T>> {
    Some(spawn_blocking(operation))
}
