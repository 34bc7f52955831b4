//! The clocks of one host, as piecewise linear functions of virtual time.
//!
//! `Timeline::host_clocks` is empty until the first clock fault, so a run without one pays one branch per reading.

use super::Timeline;
use relaysim_model::{ClockReading, HostId};

/// 2027-01-01T00:00:00Z.
pub(super) const DEFAULT_WALL_START_NS: i64 = 1_798_761_600 * 1_000_000_000;
const NOMINAL_RATE_PPM: u128 = 1_000_000;
pub(crate) const MAX_DRIFT_PPM: i64 = 500_000;

/// Its monotonic and boot clocks count from the start of the run. `Timeline` adds the uptime.
#[derive(Clone)]
pub(crate) struct HostClock {
    /// The virtual time at which the current linear segment starts.
    anchor_ns: u64,
    anchor_monotonic_ns: u64,
    anchor_boot_ns: u64,
    /// The sum over all active `clock_drift` faults.
    pub(crate) drift_ppm: i64,
    /// The sum over all active `clock_set` faults.
    pub(crate) wall_offset_ns: i128,
    pub(crate) is_suspended: bool,
}

impl HostClock {
    const UNDISTURBED: Self = Self {
        anchor_ns: 0,
        anchor_monotonic_ns: 0,
        anchor_boot_ns: 0,
        drift_ppm: 0,
        wall_offset_ns: 0,
        is_suspended: false,
    };

    fn get_rate_ppm(&self) -> u128 {
        NOMINAL_RATE_PPM.saturating_add_signed(self.drift_ppm.clamp(-MAX_DRIFT_PPM, MAX_DRIFT_PPM).into())
    }

    fn read_clocks(&self, now_ns: u64, wall_start_ns: i64) -> ClockReading {
        let mut elapsed_ns = now_ns - self.anchor_ns;
        if self.drift_ppm != 0 {
            elapsed_ns = (u128::from(elapsed_ns) * self.get_rate_ppm() / NOMINAL_RATE_PPM) as u64;
        }
        let boot_ns = self.anchor_boot_ns + elapsed_ns;
        let wall_ns = i128::from(wall_start_ns) + i128::from(boot_ns) + self.wall_offset_ns;
        ClockReading {
            monotonic_ns: self.anchor_monotonic_ns + if self.is_suspended { 0 } else { elapsed_ns },
            boot_ns,
            // Linux keeps the wall clock in this range.
            wall_ns: wall_ns.clamp(0, i64::MAX.into()) as u64,
        }
    }

    /// Reads the monotonic clock at `time_ns`, or at the start of the current segment if that is later.
    #[inline(never)]
    fn read_past_monotonic_ns(&self, time_ns: u64) -> u64 {
        self.read_clocks(time_ns.max(self.anchor_ns), 0).monotonic_ns
    }

    /// The last virtual time at which the monotonic clock, at its current rate, has not exceeded `deadline_ns`.
    #[inline(never)]
    fn convert_deadline(&self, deadline_ns: u64) -> u64 {
        if self.drift_ppm == 0 {
            return self.anchor_ns.saturating_add(deadline_ns - self.anchor_monotonic_ns).min(u64::MAX - 1);
        }
        let remaining_ns = u128::from(deadline_ns - self.anchor_monotonic_ns) + 1;
        let delay_ns = (remaining_ns * NOMINAL_RATE_PPM).div_ceil(self.get_rate_ppm()) - 1;
        (u128::from(self.anchor_ns) + delay_ns).min(u128::from(u64::MAX - 1)) as u64
    }
}

/// `get_host` is called only after a clock fault.
impl Timeline {
    #[inline]
    pub(crate) fn has_clock_faults(&self) -> bool {
        !self.host_clocks.is_empty()
    }

    fn get_host_clock(&self, host: HostId) -> &HostClock {
        self.host_clocks.get(host.0 as usize).unwrap_or(&HostClock::UNDISTURBED)
    }

    #[inline(never)]
    pub(crate) fn read_clocks(&self, host: HostId) -> ClockReading {
        let reading = self.get_host_clock(host).read_clocks(self.clock.now_ns(), self.wall_start_ns);
        let [monotonic_ns, boot_ns] = [reading.monotonic_ns, reading.boot_ns].map(|ns| self.start_uptime_ns + ns);
        ClockReading { monotonic_ns, boot_ns, ..reading }
    }

    #[inline]
    pub(crate) fn get_monotonic_ns(&self, get_host: impl FnOnce() -> HostId) -> u64 {
        self.get_kernel_time_ns(get_host) + self.start_uptime_ns
    }

    /// The time that the monotonic clock of a host has counted since the start of the run.
    #[inline]
    pub(crate) fn get_kernel_time_ns(&self, get_host: impl FnOnce() -> HostId) -> u64 {
        if self.host_clocks.is_empty() {
            return self.clock.now_ns();
        }
        self.get_host_clock(get_host()).read_past_monotonic_ns(self.clock.now_ns())
    }

    /// The first tick at which that time has reached the future `deadline_ns`, unless `host` is suspended.
    #[inline]
    pub(crate) fn find_kernel_expiry_tick(&self, deadline_ns: u64, host: HostId) -> Option<u64> {
        let time_ns = match self.host_clocks.get(host.0 as usize) {
            None => deadline_ns,
            Some(clock) if clock.is_suspended => return None,
            Some(clock) => clock.convert_deadline(deadline_ns - 1) + 1,
        };
        Some(self.clock.round_up_to_tick(time_ns))
    }

    /// A host's monotonic clock at the latest timer tick, or at a later change of that clock.
    #[inline]
    pub(crate) fn get_timer_monotonic_ns(&self, get_host: impl FnOnce() -> HostId) -> u64 {
        if self.host_clocks.is_empty() {
            return self.start_uptime_ns + self.clock.get_timer_time_ns();
        }
        self.start_uptime_ns + self.get_host_clock(get_host()).read_past_monotonic_ns(self.clock.get_timer_time_ns())
    }

    /// The tick at which a timer of a host fires. `deadline_ns` must not have elapsed.
    #[inline]
    pub(crate) fn get_expiry_tick(&self, deadline_ns: u64, get_host: impl FnOnce() -> HostId) -> u64 {
        let time_ns = if self.host_clocks.is_empty() {
            deadline_ns - self.start_uptime_ns
        } else {
            self.get_host_clock(get_host()).convert_deadline(deadline_ns - self.start_uptime_ns)
        };
        self.clock.find_next_timer_tick(time_ns)
    }

    /// Starts a new linear segment of the clocks of `host`, whose parameters the caller then changes.
    pub(crate) fn adjust_clock(&mut self, host: HostId) -> &mut HostClock {
        self.host_clocks.resize(self.host_clocks.len().max(host.0 as usize + 1), HostClock::UNDISTURBED);
        let clock = &mut self.host_clocks[host.0 as usize];
        let reading = clock.read_clocks(self.clock.now_ns(), self.wall_start_ns);
        clock.anchor_ns = self.clock.now_ns();
        clock.anchor_monotonic_ns = reading.monotonic_ns;
        clock.anchor_boot_ns = reading.boot_ns;
        clock
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..Default::default()
        })]
        #[test]
        fn converted_deadline_is_the_last_time_before_expiry(
            drift_ppm in -MAX_DRIFT_PPM..=MAX_DRIFT_PPM,
            anchor_ns in 0..1u64 << 50,
            deadline_ns in 0..1u64 << 50,
        ) {
            let clock = HostClock { drift_ppm, anchor_ns, ..HostClock::UNDISTURBED };
            let time_ns = clock.convert_deadline(deadline_ns);
            assert!(clock.read_clocks(time_ns, 0).monotonic_ns <= deadline_ns);
            assert!(clock.read_clocks(time_ns + 1, 0).monotonic_ns > deadline_ns);
        }
    }
}
