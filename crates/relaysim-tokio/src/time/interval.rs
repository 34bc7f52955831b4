//! A periodic timer. Each deadline derives from the previous unrounded one, so rounding does not accumulate.

use super::{Duration, Instant, MissedTickBehavior, Sleep, sleep_until};
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

/// A tick that is later than this counts as missed. tokio documents the value.
const MISSED_TICK_THRESHOLD: Duration = Duration::from_millis(5);

/// Creates an interval whose first deadline is now. Panics if `period` is zero.
#[track_caller]
pub fn interval(period: Duration) -> Interval {
    interval_at(Instant::read_clock(), period)
}

/// Creates an interval whose first deadline is `start`. Panics if `period` is zero.
#[track_caller]
pub fn interval_at(start: Instant, period: Duration) -> Interval {
    assert!(!period.is_zero(), "`period` must be non-zero.");
    Interval { sleep: sleep_until(start), period, behavior: MissedTickBehavior::default() }
}

/// A timer that fires once per period.
#[derive(Debug)]
pub struct Interval {
    sleep: Sleep,
    period: Duration,
    behavior: MissedTickBehavior,
}

impl Interval {
    /// Waits for the next tick and returns its deadline.
    #[inline]
    pub fn tick(&mut self) -> impl Future<Output = Instant> {
        poll_fn(move |cx| self.poll_tick(cx))
    }

    /// The polling form of [`Self::tick`].
    #[inline]
    pub fn poll_tick(&mut self, cx: &mut Context<'_>) -> Poll<Instant> {
        ready!(Pin::new(&mut self.sleep).poll(cx));
        let (deadline, now) = (self.deadline(), Instant::read_clock());
        let is_missed = now > deadline.saturating_add(MISSED_TICK_THRESHOLD);
        let period_start = if is_missed { self.compute_missed_period_start(now) } else { deadline };
        self.reset_at(period_start.saturating_add(self.period));
        Poll::Ready(deadline)
    }

    #[cold]
    fn compute_missed_period_start(&self, now: Instant) -> Instant {
        match self.behavior {
            MissedTickBehavior::Burst => self.deadline(),
            MissedTickBehavior::Delay => now,
            MissedTickBehavior::Skip => {
                now - Duration::from_nanos_u128((now - self.deadline()).as_nanos() % self.period.as_nanos())
            }
        }
    }

    /// Sets the next deadline to one period from now.
    #[inline]
    pub fn reset(&mut self) {
        self.reset_after(self.period);
    }

    /// Sets the next deadline to now.
    #[inline]
    pub fn reset_immediately(&mut self) {
        self.reset_at(Instant::read_clock());
    }

    /// Sets the next deadline to `delay` from now.
    #[inline]
    pub fn reset_after(&mut self, delay: Duration) {
        self.reset_at(Instant::read_clock().saturating_add(delay));
    }

    /// Sets the next deadline.
    #[inline]
    pub fn reset_at(&mut self, deadline: Instant) {
        Pin::new(&mut self.sleep).reset(deadline);
    }

    /// Returns how the deadline after a missed tick is chosen.
    pub fn missed_tick_behavior(&self) -> MissedTickBehavior {
        self.behavior
    }

    /// Sets how the deadline after a missed tick is chosen.
    pub fn set_missed_tick_behavior(&mut self, behavior: MissedTickBehavior) {
        self.behavior = behavior;
    }

    /// Returns the time between deadlines.
    pub fn period(&self) -> Duration {
        self.period
    }

    /// Returns the next deadline.
    #[inline]
    pub fn deadline(&self) -> Instant {
        self.sleep.deadline()
    }
}
