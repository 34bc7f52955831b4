//! How a shard waits for the others. It affects only speed; journal/shard-synchronization.md has the measurements.
//!
//! A shard with its own core never sleeps, because a halted virtual CPU can lose its physical core for a long time. One
//! that shares its core sleeps, because a process that yields or spins gets it back only after a whole time slice.

use crate::state;
use crate::sys::kernel::call_kernel;
use crate::traps::watchdog::read_clock_ns;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The checks between two offers of the core to another process. They take about 30 µs.
const SPIN_COUNT: u32 = 1024;
/// Another process that keeps the core this long competes for it. The supervisor and the kernel return it sooner.
const MIN_TIME_SLICE_NS: u64 = 700_000;
/// The supervisor and the runner take a core now and then. Only a shard that has lost this much more than
/// `1 / TOLERATED_LOSS_DIVISOR` of its time has a competitor.
const MAX_EXCESS_LOSS_NS: u64 = 12_000_000;
const TOLERATED_LOSS_DIVISOR: u64 = 4;
/// After a competitor's time slice, the shard sleeps in its waits for this many times as long.
const SLEEP_PERIOD_FACTOR: u64 = 32;

/// The monotonic time until which the shard does not spin, or 0.
static SLEEP_END_NS: AtomicU64 = AtomicU64::new(0);
/// The monotonic time at which the lost time slices are no more than the tolerated share.
static LOSS_EXPIRY_NS: AtomicU64 = AtomicU64::new(0);

pub(crate) fn select_wait_policy(shard_count: usize) {
    let mut mask = [0_u64; 128];
    // SAFETY: `mask` is writable for its size.
    let _ = unsafe { call_kernel(libc::SYS_sched_getaffinity, [0, size_of_val(&mask), mask.as_mut_ptr() as usize]) };
    let core_count: u32 = mask.iter().map(|word| word.count_ones()).sum();
    SLEEP_END_NS.store(if (core_count as usize) < shard_count { u64::MAX } else { 0 }, Relaxed);
}

/// Makes every wait a sleep, because another shard will stop in a debugger.
pub fn disable_spinning() {
    SLEEP_END_NS.store(u64::MAX, Relaxed);
}

/// The build replaces the two-byte `pause` of `std::hint::spin_loop`, which only slows code under test.
fn pause_processor() {
    // SAFETY: this is `pause` with a redundant prefix.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!(".byte 0xf3, 0x40, 0x90", options(nomem, nostack, preserves_flags))
    }
    #[cfg(not(target_arch = "x86_64"))]
    std::hint::spin_loop()
}

/// Returns how often this thread has lost its core to another one. A hypervisor's preemption does not count.
fn count_preemptions() -> i64 {
    // SAFETY: zeros are valid for the structure, which outlives the call.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        let _ = call_kernel(libc::SYS_getrusage, [libc::RUSAGE_THREAD as usize, &raw mut usage as usize]);
        usage.ru_nivcsw
    }
}

/// Adds a lost time slice to the leaky bucket `expiry_ns`. If that overflows, returns the end of a period of sleeping.
fn record_lost_slice(expiry_ns: &mut u64, start_ns: u64, end_ns: u64) -> Option<u64> {
    let capacity_ns = TOLERATED_LOSS_DIVISOR * MAX_EXCESS_LOSS_NS;
    *expiry_ns = start_ns.max(*expiry_ns) + TOLERATED_LOSS_DIVISOR * (end_ns - start_ns);
    // The bucket is still full after the period, so a competitor that remains gets only one slice.
    (*expiry_ns > end_ns + capacity_ns)
        .then_some(end_ns + SLEEP_PERIOD_FACTOR * (end_ns - start_ns))
        .inspect(|sleep_end_ns| *expiry_ns = sleep_end_ns + capacity_ns)
}

/// Offers the core to other processes. Returns whether one competes for it.
fn yield_core() -> bool {
    let (preemption_count, start_ns) = (count_preemptions(), read_clock_ns(libc::CLOCK_MONOTONIC));
    // SAFETY: `sched_yield` takes no argument.
    let _ = unsafe { call_kernel(libc::SYS_sched_yield, []) };
    let end_ns = read_clock_ns(libc::CLOCK_MONOTONIC);
    if end_ns - start_ns < MIN_TIME_SLICE_NS || count_preemptions() == preemption_count {
        return false;
    }
    let mut expiry_ns = LOSS_EXPIRY_NS.load(Relaxed);
    let sleep_end_ns = record_lost_slice(&mut expiry_ns, start_ns, end_ns);
    LOSS_EXPIRY_NS.store(expiry_ns, Relaxed);
    SLEEP_END_NS.store(sleep_end_ns.unwrap_or(0), Relaxed);
    sleep_end_ns.is_some()
}

/// Calls `is_ready` until that returns true, or until the shard turns out to share its core.
pub fn spin_until(is_ready: &dyn Fn() -> bool) {
    match SLEEP_END_NS.load(Relaxed) {
        0 => {}
        end_ns if end_ns == u64::MAX || read_clock_ns(libc::CLOCK_MONOTONIC) < end_ns => return,
        _ => SLEEP_END_NS.store(0, Relaxed),
    }
    while !(0..SPIN_COUNT).inspect(|_| pause_processor()).any(|_| is_ready()) && !yield_core() {
        // The watchdog counts CPU time, and a wait is no hang.
        state::report_progress();
        crate::shard_prefault::prefault_heap();
    }
}

/// Sleeps while the shared word at `address` is `value`, or until a signal.
pub fn sleep_on_word(address: *const u32, value: u32) {
    // SAFETY: the kernel checks the address, and only reads it.
    let _ = unsafe { call_kernel(libc::SYS_futex, [address.addr(), libc::FUTEX_WAIT as usize, value as usize]) };
}

/// Ends the [`sleep_on_word`] for `address`.
pub fn wake_sleeper(address: *const u32) {
    // SAFETY: the kernel does not access the address.
    let _ = unsafe { call_kernel(libc::SYS_futex, [address.addr(), libc::FUTEX_WAKE as usize, 1]) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_sustained_loss_of_the_core_starts_sleeping() {
        const SLICE_NS: u64 = 3_000_000;
        let record_slice = |expiry_ns: &mut u64, start_ns| record_lost_slice(expiry_ns, start_ns, start_ns + SLICE_NS);
        let mut expiry_ns = 0;
        assert!((0..1000).all(|index| record_slice(&mut expiry_ns, index * 5 * SLICE_NS).is_none()));

        let mut expiry_ns = 0;
        let sleep_end_ns = (0..10).find_map(|index| record_slice(&mut expiry_ns, index * 2 * SLICE_NS)).unwrap();
        assert!(record_slice(&mut expiry_ns.clone(), sleep_end_ns + SLICE_NS).is_some());
        assert!(record_slice(&mut expiry_ns, sleep_end_ns + 10 * SLICE_NS).is_none());
    }
}
