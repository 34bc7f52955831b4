//! Virtual time, and the clocks that hosts derive from it.

use crate::world::with_world;
use std::time::Duration;

/// The monotonic clock starts at 30 days, so that `Instant::now() - duration` does not underflow.
const MONOTONIC_START_NS: u64 = 30 * 86_400 * 1_000_000_000;
/// The wall clock starts at 2027-01-01T00:00:00Z.
const WALL_START_NS: u64 = 1_798_761_600 * 1_000_000_000;

/// The clocks of a host at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockReading {
    /// `CLOCK_MONOTONIC`.
    pub monotonic_ns: u64,
    /// `CLOCK_REALTIME`: time since the Unix epoch.
    pub wall_ns: u64,
}

/// Virtual time since the start of the run. It is always a whole number of ticks.
pub(crate) struct Clock {
    now_ns: u64,
    pub(crate) resolution_ns: u64,
}

impl Default for Clock {
    fn default() -> Self {
        Self { now_ns: 0, resolution_ns: 1_000_000 }
    }
}

impl Clock {
    #[inline]
    pub(crate) fn now_ns(&self) -> u64 {
        self.now_ns
    }

    pub(crate) fn advance_to_tick(&mut self, tick: u64) {
        let time_ns = tick * self.resolution_ns;
        assert!(time_ns > self.now_ns, "virtual time moved from {} ns to {time_ns} ns", self.now_ns);
        self.now_ns = time_ns;
    }

    /// The first tick at or after `time_ns`.
    #[inline]
    pub(crate) fn round_up_to_tick(&self, time_ns: u64) -> u64 {
        time_ns.div_ceil(self.resolution_ns)
    }

    #[inline]
    pub(crate) fn monotonic_ns(&self) -> u64 {
        MONOTONIC_START_NS + self.now_ns
    }

    /// The first tick at which the monotonic clock exceeds `deadline_ns`, which must not have elapsed.
    #[inline]
    pub(crate) fn get_expiry_tick(&self, deadline_ns: u64) -> u64 {
        (deadline_ns - MONOTONIC_START_NS) / self.resolution_ns + 1
    }

    pub(crate) fn read_clocks(&self) -> ClockReading {
        ClockReading { monotonic_ns: self.monotonic_ns(), wall_ns: WALL_START_NS + self.now_ns }
    }
}

/// Reads the current host's monotonic clock.
#[inline]
pub fn get_monotonic_ns() -> u64 {
    with_world(|world| world.clock.monotonic_ns())
}

/// Converts a configured duration. It saturates at 36 years, so that sums of a few values cannot overflow.
pub(crate) fn to_nanoseconds(duration: Duration) -> u64 {
    duration.as_nanos().min(1 << 60) as u64
}
