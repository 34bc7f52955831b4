//! A deadline on another future.

use super::error::Elapsed;
use super::{Duration, Instant};
use relaysim_core::task::{has_budget_remaining, record_expiry};
use relaysim_core::time::Timer;
use std::fmt;
use std::panic::Location;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

/// Polls `future` for at most `duration`.
#[inline]
#[track_caller]
pub fn timeout<F: IntoFuture>(duration: Duration, future: F) -> Timeout<F::IntoFuture> {
    timeout_at(Instant::read_clock().saturating_add(duration), future)
}

/// Polls `future` until `deadline` at the latest.
#[inline]
#[track_caller]
pub fn timeout_at<F: IntoFuture>(deadline: Instant, future: F) -> Timeout<F::IntoFuture> {
    Timeout {
        future: future.into_future(),
        timer: Timer::new_in_group(deadline.to_deadline_ns()),
        location: Location::caller(),
    }
}

pin_project_lite::pin_project! {
    /// The future of [`timeout`] and [`timeout_at`]. A ready inner future takes precedence over a passed deadline.
    #[must_use = "a future has no effect until it is polled"]
    pub struct Timeout<T> {
        #[pin]
        future: T,
        timer: Timer,
        location: &'static Location<'static>,
    }
}

impl<T> Timeout<T> {
    /// Borrows the inner future.
    pub fn get_ref(&self) -> &T {
        &self.future
    }

    /// Borrows the inner future mutably.
    pub fn get_mut(&mut self) -> &mut T {
        &mut self.future
    }

    /// Cancels the timer and returns the inner future.
    pub fn into_inner(self) -> T {
        self.future
    }
}

impl<T: Future> Future for Timeout<T> {
    type Output = Result<T::Output, Elapsed>;

    #[inline]
    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let this = self.project();
        let had_budget = has_budget_remaining();
        match this.future.poll(cx) {
            Poll::Ready(output) => return Poll::Ready(Ok(output)),
            // A future that exhausts the budget in every poll must not hide the deadline.
            Poll::Pending if had_budget && !has_budget_remaining() && this.timer.is_elapsed() => {}
            Poll::Pending => ready!(this.timer.poll_elapsed(cx)),
        }
        record_expiry(this.location);
        Poll::Ready(Err(Elapsed(())))
    }
}

impl<T: fmt::Debug> fmt::Debug for Timeout<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Timeout").field("future", &self.future).finish_non_exhaustive()
    }
}
