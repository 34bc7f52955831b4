//! The waits of blocking system calls, with timeouts in virtual time.

use crate::duration::to_nanoseconds;
use crate::task::blocking::{block_until_ready, can_wait, poll_once, with_futex_wait};
use crate::time::{Timer, get_monotonic_ns};
use std::future::{pending, poll_fn};
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

/// Blocks the caller's thread, in async code too, until `future` completes. Returns `None` after `timeout`.
#[inline(always)]
pub fn block_thread<F: Future + Unpin>(mut future: F, timeout: Option<Duration>) -> Option<F::Output> {
    if timeout == Some(Duration::ZERO) {
        return poll_once(future);
    }
    let mut timer = timeout.map(|timeout| Timer::new(get_monotonic_ns() + to_nanoseconds(timeout)));
    block_until_ready(poll_fn(move |context| match (Pin::new(&mut future).poll(context), &mut timer) {
        (Poll::Pending, Some(timer)) => timer.poll_elapsed(context).map(|()| None),
        (poll, _) => poll.map(Some),
    }))
}

/// Blocks the caller's thread for the latency of loopback. Returns false where the caller cannot wait.
pub fn wait_for_next_tick() -> bool {
    can_wait() && block_thread(pending::<()>(), Some(Duration::from_nanos(1))).is_none()
}

/// Returns true when `wake_futex` selects the current task, or false after `timeout`.
///
/// Without a timeout, `can_suspend` must be true.
pub fn wait_on_futex(address: usize, lock_address: usize, is_mutex: bool, timeout: Option<Duration>) -> bool {
    let result =
        with_futex_wait(address, lock_address, is_mutex, timeout.is_some(), |wait| block_thread(wait, timeout));
    result.unwrap_or_else(|| block_thread(pending(), timeout)).is_some()
}
