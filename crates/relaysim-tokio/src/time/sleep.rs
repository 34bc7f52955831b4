//! A future over one core timer.

use super::{Duration, Instant};
use relaysim_core::time::Timer;
use std::fmt;
use std::pin::Pin;
use std::task::{Context, Poll};

/// Completes at the first tick after `duration` has passed.
#[inline]
#[track_caller]
pub fn sleep(duration: Duration) -> Sleep {
    sleep_until(Instant::read_clock().saturating_add(duration))
}

/// Completes at the first tick after `deadline`.
#[inline]
#[track_caller]
pub fn sleep_until(deadline: Instant) -> Sleep {
    Sleep { timer: Timer::new_in_group(deadline.to_deadline_ns()), deadline }
}

/// The future of [`sleep`] and [`sleep_until`].
#[must_use = "a future has no effect until it is polled"]
pub struct Sleep {
    timer: Timer,
    /// The timer cannot represent a deadline before the clock's origin.
    deadline: Instant,
}

impl Sleep {
    /// Returns the deadline, not rounded to a tick.
    #[inline]
    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    /// Returns whether the timer has fired. As in tokio, it starts only at the first poll or reset.
    #[inline]
    pub fn is_elapsed(&self) -> bool {
        self.timer.is_started() && self.timer.is_elapsed()
    }

    /// Replaces the deadline, also after completion. The registered waker stays.
    #[inline]
    pub fn reset(mut self: Pin<&mut Self>, deadline: Instant) {
        self.deadline = deadline;
        self.timer.reset(deadline.to_deadline_ns());
    }
}

impl Future for Sleep {
    type Output = ();

    #[inline]
    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        self.timer.poll_elapsed(cx)
    }
}

impl fmt::Debug for Sleep {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Sleep").field("deadline", &self.deadline).finish()
    }
}
