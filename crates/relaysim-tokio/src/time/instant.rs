//! An 8-byte instant.
//!
//! It is exact within 292 years of the clock's origin. std's range is larger, so beyond that the arithmetic
//! saturates, and it fails only where std's does: a deadline 1,000 years away must not panic.

use std::fmt;
use std::num::NonZeroU64;
use std::ops::{Add, AddAssign, Sub, SubAssign};
use std::time::{Duration, Instant as StdInstant};

/// A reading of the current host's monotonic clock.
// The field is nanoseconds plus a bias, so that instants before the origin exist and `Option<Instant>` has 8 bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(NonZeroU64);

const BIAS_NS: NonZeroU64 = NonZeroU64::new(1 << 63).unwrap();
const ORIGIN: Instant = Instant(BIAS_NS);

#[allow(unsafe_code)]
// SAFETY: On Unix, std's instant is a pair of integers (seconds, nanoseconds), and zero is valid for both. The compiler
// validates the value of a constant, so a representation that excludes zero is a compile error.
const STD_ORIGIN: StdInstant = unsafe { std::mem::zeroed() };

impl Instant {
    /// Reads the clock.
    #[inline]
    pub fn now() -> Self {
        let now = Self::read_clock();
        relaysim_core::preemption_points::handle_clock_read();
        now
    }

    /// As [`Self::now`], without a preemption point.
    #[inline]
    pub(super) fn read_clock() -> Self {
        Self(BIAS_NS | relaysim_core::time::get_monotonic_ns())
    }

    /// Converts from std's instant, which has the same origin under `virtualize_std_clocks`.
    pub fn from_std(instant: StdInstant) -> Self {
        match instant.checked_duration_since(STD_ORIGIN) {
            Some(offset) => ORIGIN + offset,
            None => ORIGIN - (STD_ORIGIN - instant),
        }
    }

    /// Converts to std's instant without reading a clock.
    pub fn into_std(self) -> StdInstant {
        match self.checked_duration_since(ORIGIN) {
            Some(offset) => STD_ORIGIN + offset,
            None => STD_ORIGIN - (ORIGIN - self),
        }
    }

    /// Equals [`Self::saturating_duration_since`].
    #[inline]
    pub fn duration_since(&self, earlier: Self) -> Duration {
        self.saturating_duration_since(earlier)
    }

    /// Returns `self - earlier`, or `None` if that is negative.
    #[inline]
    pub fn checked_duration_since(&self, earlier: Self) -> Option<Duration> {
        self.0.get().checked_sub(earlier.0.get()).map(Duration::from_nanos)
    }

    /// Returns `self - earlier`, or zero if that is negative.
    #[inline]
    pub fn saturating_duration_since(&self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.get().saturating_sub(earlier.0.get()))
    }

    /// Returns the virtual time since `self`.
    #[inline]
    pub fn elapsed(&self) -> Duration {
        Self::now() - *self
    }

    /// Returns `self + duration`, or `None` if std's instant overflows.
    #[inline]
    pub fn checked_add(&self, duration: Duration) -> Option<Self> {
        match convert_to_ns(duration).and_then(|duration_ns| self.0.checked_add(duration_ns)) {
            Some(sum) => Some(Self(sum)),
            None => self.saturate_sum(duration),
        }
    }

    /// Returns `self - duration`, or `None` if std's instant overflows.
    #[inline]
    pub fn checked_sub(&self, duration: Duration) -> Option<Self> {
        match convert_to_ns(duration).and_then(|duration_ns| NonZeroU64::new(self.0.get().checked_sub(duration_ns)?)) {
            Some(difference) => Some(Self(difference)),
            None => self.saturate_difference(duration),
        }
    }

    #[cold]
    fn saturate_sum(self, duration: Duration) -> Option<Self> {
        self.into_std().checked_add(duration).map(|_| Self(NonZeroU64::MAX))
    }

    #[cold]
    fn saturate_difference(self, duration: Duration) -> Option<Self> {
        self.into_std().checked_sub(duration).map(|_| Self(NonZeroU64::MIN))
    }

    #[inline]
    pub(super) fn saturating_add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(convert_to_ns(duration).unwrap_or(u64::MAX)))
    }

    /// Converts to the deadline of a core timer. A saturated instant gives `u64::MAX`, which never fires.
    #[inline]
    pub(super) fn to_deadline_ns(self) -> u64 {
        if self.0 == NonZeroU64::MAX { u64::MAX } else { self.0.get().saturating_sub(BIAS_NS.get()) }
    }
}

#[inline]
fn convert_to_ns(duration: Duration) -> Option<u64> {
    duration.as_nanos().try_into().ok()
}

impl From<StdInstant> for Instant {
    fn from(instant: StdInstant) -> Self {
        Self::from_std(instant)
    }
}

impl From<Instant> for StdInstant {
    fn from(instant: Instant) -> Self {
        instant.into_std()
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    #[inline]
    #[track_caller]
    fn add(self, duration: Duration) -> Self {
        self.checked_add(duration).expect("overflow when adding duration to instant")
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    #[inline]
    #[track_caller]
    fn sub(self, duration: Duration) -> Self {
        self.checked_sub(duration).expect("overflow when subtracting duration from instant")
    }
}

impl Sub for Instant {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        self.saturating_duration_since(earlier)
    }
}

impl AddAssign<Duration> for Instant {
    #[inline]
    #[track_caller]
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

impl SubAssign<Duration> for Instant {
    #[inline]
    #[track_caller]
    fn sub_assign(&mut self, duration: Duration) {
        *self = *self - duration;
    }
}

impl fmt::Debug for Instant {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.into_std().fmt(formatter)
    }
}
