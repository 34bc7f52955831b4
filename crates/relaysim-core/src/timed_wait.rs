//! The waits of blocking system calls, with timeouts in virtual time.

use crate::duration::to_nanoseconds;
use crate::task::blocking::{block_until_ready, can_wait, poll_once, with_futex_wait};
use crate::time::{Timer, get_monotonic_ns};
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

/// Blocks the caller's thread, in async code too, until `future` completes. Returns `None` after `timeout`.
pub fn block_thread<F: Future>(future: F, timeout: Option<Duration>) -> Option<F::Output> {
    let mut timer = match timeout {
        None => return Some(block_until_ready(future)),
        Some(Duration::ZERO) => return poll_once(future),
        Some(timeout) => Timer::new(get_monotonic_ns() + to_nanoseconds(timeout)),
    };
    block_until_ready(async move {
        let mut future = pin!(future);
        poll_fn(|context| match future.as_mut().poll(context) {
            Poll::Pending => timer.poll_elapsed(context).map(|()| None),
            poll => poll.map(Some),
        })
        .await
    })
}

/// Blocks the caller's thread for the latency of loopback. Returns false where the caller cannot wait.
pub fn wait_for_next_tick() -> bool {
    can_wait() && block_thread(pending::<()>(), Some(Duration::from_nanos(1))).is_none()
}

/// Returns true when `wake_futex` selects the current task, or false after `timeout`.
///
/// Without a timeout, `can_suspend` must be true.
pub fn wait_on_futex(
    address: usize,
    lock_address: usize,
    is_mutex: bool,
    timeout: Option<Duration>,
    capture_backtrace: fn() -> Vec<u64>,
) -> bool {
    let capture_backtrace = timeout.is_none().then_some(capture_backtrace);
    let result =
        with_futex_wait(address, lock_address, is_mutex, capture_backtrace, |wait| block_thread(wait, timeout));
    result.unwrap_or_else(|| block_thread(pending(), timeout)).is_some()
}
