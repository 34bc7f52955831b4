//! Runs the system calls of `tokio::fs` and of the standard streams in tasks of the simulator, not in a thread pool.

use relaysim_core::task::{start_file_operation, FileOperation, TaskGroup};

pub(crate) type JoinHandle<T> = FileOperation<T>;

#[track_caller]
pub(crate) fn spawn_blocking<T: 'static>(operation: impl FnOnce() -> T + 'static) -> JoinHandle<T> {
    // No other task can observe when a standard stream or an input file is used. If the guard rejects such a call, its
    // backtrace should have the caller's frame.
    let is_stream = std::panic::Location::caller().file().ends_with("io/blocking.rs");
    start_file_operation(is_stream || !relaysim_core::process::is_std_virtualized(), operation)
}

#[track_caller]
pub(crate) fn spawn_mandatory_blocking<T: 'static>(operation: impl FnOnce() -> T + 'static) -> Option<JoinHandle<T>> {
    if TaskGroup::require_current().is_closed() {
        return None;
    }
    Some(spawn_blocking(operation))
}
