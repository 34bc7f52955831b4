//! Quiet periods, and each host's limit on faulted time. They let correct code survive any density of faults.
//!
//! Time is divided into cycles of an active and a quiet period. All lengths are multiples of one unit, which is at least
//! the longest fault.

use relaysim_model::HostId;
use std::ops::RangeInclusive;
use std::time::Duration;

const ACTIVE_UNIT_COUNT: u32 = 4;
const CYCLE_UNIT_COUNT: u32 = 6;
/// The time within one active period during which a host can have a fault.
const FAULTED_UNIT_COUNT: u32 = 2;

/// The cycle of all of a test's profiles, apart from those with an explicit `burst_count`.
#[derive(Clone, Copy)]
pub(super) struct Cycle {
    pub(super) unit: Duration,
    /// The position of virtual time 0 in its cycle.
    offset: Duration,
}

impl Cycle {
    /// A window that fits one active period has no quiet one. Otherwise `fraction`, from 0 to 1, shifts the cycle, so that
    /// no time is quiet in every seed.
    pub(super) fn new(unit_ms: u64, window_ms: RangeInclusive<u64>, fraction: f64) -> Self {
        let cycle_ms = unit_ms * u64::from(CYCLE_UNIT_COUNT);
        let offset_ms = if window_ms.end() - window_ms.start() <= unit_ms * u64::from(ACTIVE_UNIT_COUNT) {
            cycle_ms - window_ms.start() % cycle_ms
        } else {
            (cycle_ms as f64 * fraction) as u64
        };
        Self { unit: Duration::from_millis(unit_ms), offset: Duration::from_millis(offset_ms) }
    }

    /// Returns the number of cycles before `time`, and its position in the next.
    fn locate_time(&self, time: Duration) -> (u32, Duration) {
        let [time_ns, cycle_ns] = [time + self.offset, self.unit * CYCLE_UNIT_COUNT].map(|time| time.as_nanos());
        ((time_ns / cycle_ns) as u32, Duration::from_nanos_u128(time_ns % cycle_ns))
    }

    /// Returns the end of the active period that contains `time`, or `None` in a quiet period.
    pub(super) fn get_active_end(&self, time: Duration) -> Option<Duration> {
        Some(time + (self.unit * ACTIVE_UNIT_COUNT).checked_sub(self.locate_time(time).1)?)
    }

    /// Returns the length of the active periods from the start of the first cycle to `time`.
    pub(super) fn sum_active_time(&self, time: Duration) -> Duration {
        let ((cycle_count, position), active_time) = (self.locate_time(time), self.unit * ACTIVE_UNIT_COUNT);
        active_time * cycle_count + position.min(active_time)
    }
}

/// The faults of a host in one active period.
#[derive(Clone, Copy, Default)]
struct HostUsage {
    active_end: Duration,
    /// The length of the union of their intervals.
    faulted_time: Duration,
    latest_end: Duration,
    /// An upper bound of the sum of the delays that they add until `delay_end`.
    total_delay: Duration,
    delay_end: Duration,
}

#[derive(Clone)]
pub(super) struct FaultBudget {
    cycle: Cycle,
    hosts: Vec<HostUsage>,
}

impl FaultBudget {
    pub(super) fn new(cycle: Cycle, host_count: usize) -> Self {
        Self { cycle, hosts: vec![HostUsage::default(); host_count] }
    }

    /// Returns the usage of `host`, as if an empty fault started at `time`.
    fn get_usage(&self, host: HostId, time: Duration) -> Option<HostUsage> {
        let active_end = self.cycle.get_active_end(time)?;
        let usage =
            self.hosts.get(host.0 as usize).copied().filter(|usage| usage.active_end == active_end).unwrap_or_default();
        Some(HostUsage { active_end, latest_end: usage.latest_end.max(time), ..usage })
    }

    /// Returns the latest end of a fault that starts on `host` at `time`, or `None` if none can start.
    pub(super) fn get_latest_end(&self, host: HostId, time: Duration) -> Option<Duration> {
        let usage = self.get_usage(host, time)?;
        let budget_end = usage.latest_end + (self.cycle.unit * FAULTED_UNIT_COUNT).saturating_sub(usage.faulted_time);
        (time < budget_end).then_some(budget_end.min(usage.active_end))
    }

    /// Returns an upper bound of the delay that the faults of `host` add from `time`.
    pub(super) fn get_active_delay(&self, host: HostId, time: Duration) -> Duration {
        self.get_usage(host, time).filter(|usage| time < usage.delay_end).unwrap_or_default().total_delay
    }

    /// Adds to the active delay of `host`. Only a profile without a budget can do so in a quiet period, which is ignored.
    pub(super) fn record_delay(&mut self, host: HostId, start_time: Duration, end_time: Duration, delay: Duration) {
        if let Some(usage) = self.get_usage(host, start_time).filter(|_| !delay.is_zero()) {
            let (total_delay, delay_end) =
                (self.get_active_delay(host, start_time) + delay, usage.delay_end.max(end_time));
            self.hosts[host.0 as usize] = HostUsage { total_delay, delay_end, ..usage };
        }
    }

    /// A fault that adds a `delay` counts until the last packet that it delays has arrived.
    pub(super) fn record_fault(&mut self, host: HostId, start_time: Duration, mut end_time: Duration, delay: Duration) {
        self.record_delay(host, start_time, end_time, delay);
        let mut usage = self.get_usage(host, start_time).expect("the fault was admitted");
        if !delay.is_zero() {
            end_time += usage.total_delay;
        }
        usage.faulted_time += end_time.saturating_sub(usage.latest_end);
        usage.latest_end = usage.latest_end.max(end_time);
        self.hosts[host.0 as usize] = usage;
    }
}
