//! Follows the error of an expired `timeout` to the return of a process, whose failure then has that line.
//!
//! The error has no field in tokio. But `?` returns it in the poll in which it arose, and so does each task that joins that one.

use super::Executor;
use relaysim_model::Failure;
use std::panic::Location;

/// How tokio's `Elapsed`, and the `io::Error` into which it converts, are formatted with `Debug` and `Display`.
const ERROR_TEXTS: [&str; 4] = ["Elapsed(())", "deadline has elapsed", "Kind(TimedOut)", "timed out"];

impl Executor {
    /// Records that the poll with the number `poll_count` has got the error of the timeout that was created at `location`.
    #[inline]
    pub(crate) fn record_expiry(&mut self, poll_count: u64, location: &'static Location<'static>) {
        self.latest_expiry = Some((poll_count, location));
    }

    #[inline]
    pub(crate) fn find_expiry(&self, poll_count: u64) -> Option<&'static Location<'static>> {
        self.latest_expiry.filter(|expiry| expiry.0 == poll_count).map(|expiry| expiry.1)
    }

    /// Follows the return of the current process's main future with the error `message`.
    pub(crate) fn record_main_error(&mut self, poll_count: u64, message: &str) {
        let location = self.find_expiry(poll_count).filter(|_| ERROR_TEXTS.iter().any(|text| message.contains(text)));
        self.get_current_process().fatal_expiry = location;
    }

    /// Adds the timeout of [`Self::record_main_error`] to `failure`.
    pub(crate) fn annotate_expiry(&mut self, mut failure: Failure) -> Failure {
        let location = self.get_current_process().fatal_expiry;
        failure.timeout_location = location.map(|location| format!("{}:{}", location.file(), location.line()));
        failure
            .notes
            .extend(failure.timeout_location.iter().map(|location| format!("the timeout at {location} has expired")));
        failure
    }
}
