//! Clock reads.

use super::escape::Escape;
use crate::memory::heaps::can_suspend_stack;
use crate::state;
use std::time::Duration;

/// Returns the virtual value of `clock`, or ends the run.
pub fn read_clock(clock: libc::clockid_t) -> Duration {
    // The clocks cannot be virtualized yet. Each process repeats the constructor, and that read is served or denied.
    if state::IS_IN_LIBRARY_CONSTRUCTOR.get() {
        state::HAS_READ_PROCESS_STATE.replace(true);
        return Duration::ZERO;
    }
    let Some(hooks) = state::get_active_hooks() else {
        // The hashers that `seed_process` initializes see a constant.
        return Duration::from_secs(1);
    };
    let read_clocks = |operation| (hooks.read_clocks)().unwrap_or_else(|| Escape::Clock.report(operation));
    Duration::from_nanos(match clock {
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE | libc::CLOCK_TAI => {
            read_clocks("std::time::SystemTime::now() or clock_gettime(CLOCK_REALTIME)").wall_ns
        }
        libc::CLOCK_MONOTONIC | libc::CLOCK_MONOTONIC_COARSE | libc::CLOCK_MONOTONIC_RAW => {
            read_clocks("std::time::Instant::now() or clock_gettime(CLOCK_MONOTONIC)").monotonic_ns
        }
        libc::CLOCK_BOOTTIME => read_clocks("clock_gettime(CLOCK_BOOTTIME)").boot_ns,
        _ => Escape::HardwareClock.report(format_args!("clock_gettime() with clock ID {clock}")),
    })
}

pub fn convert_timespec(time: libc::timespec) -> Duration {
    Duration::from_secs(time.tv_sec.max(0) as u64) + Duration::from_nanos(time.tv_nsec.max(0) as u64)
}

/// Waits for `duration` of virtual time, or ends the run. Returns what a signal has left of it.
pub fn sleep_thread(duration: libc::timespec) -> Duration {
    let hooks = state::get_active_hooks().filter(|_| can_suspend_stack());
    let remainder = hooks.and_then(|hooks| (hooks.sleep_thread)(convert_timespec(duration)));
    remainder.unwrap_or_else(|| Escape::ThreadSleep.report("std::thread::sleep() or nanosleep()"))
}
