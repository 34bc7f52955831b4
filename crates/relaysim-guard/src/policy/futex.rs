//! The `futex` system call, on which locks and condition variables wait.

use super::CallResult;
use super::clock::{convert_timespec, read_clock};
use super::escape::Escape;
use crate::isolation::{find_parking_key, get_futex_key, read_thread_id};
use crate::memory::heaps::can_suspend_stack;
use crate::options::Hooks;
use crate::state;
use libc::{FUTEX_CMD_MASK, FUTEX_WAIT, FUTEX_WAIT_BITSET, FUTEX_WAKE, FUTEX_WAKE_BITSET};
use libc::{FUTEX_LOCK_PI, FUTEX_LOCK_PI2, FUTEX_TID_MASK, FUTEX_TRYLOCK_PI, FUTEX_UNLOCK_PI, FUTEX_WAITERS};
use std::ffi::c_int;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// The state of a `std::sync::Mutex` that has a waiter.
const CONTENDED_MUTEX: u32 = 2;

/// # Safety
/// Unless `operation` is a wake, `address` must point to a futex word, and `timeout` must be null or valid.
#[inline(always)]
pub unsafe fn emulate_futex(
    address: usize,
    operation: c_int,
    value: u32,
    timeout: *const libc::timespec,
) -> CallResult {
    match operation & FUTEX_CMD_MASK {
        FUTEX_WAKE | FUTEX_WAKE_BITSET => Ok(wake_waiters(address, value as usize)),
        // SAFETY: the caller guarantees the address.
        FUTEX_WAIT | FUTEX_WAIT_BITSET => match unsafe { AtomicU32::from_ptr(address as *mut u32) } {
            word if word.load(Relaxed) != value => Err(libc::EAGAIN),
            // SAFETY: the caller guarantees the timeout.
            word => wait_until_woken(word, unsafe { timeout.as_ref() }.map(|&time| convert_timeout(operation, time))),
        },
        // SAFETY: the caller guarantees the address and the timeout.
        FUTEX_LOCK_PI | FUTEX_LOCK_PI2 | FUTEX_TRYLOCK_PI | FUTEX_UNLOCK_PI => unsafe {
            emulate_owned_futex(AtomicU32::from_ptr(address as *mut u32), operation, timeout)
        },
        command => reject_command(command),
    }
}

/// Serves a mutex with priority inheritance, whose `word` has the ID of its owner. Threads have no priorities.
///
/// # Safety
/// If `operation` is a wait, `timeout` must be null or valid.
#[cold]
#[inline(never)]
unsafe fn emulate_owned_futex(word: &AtomicU32, operation: c_int, timeout: *const libc::timespec) -> CallResult {
    let (command, thread_id) = (operation & FUTEX_CMD_MASK, read_thread_id());
    loop {
        match (command, word.load(Relaxed) & FUTEX_TID_MASK) {
            (FUTEX_UNLOCK_PI, owner_id) if owner_id != thread_id => return Err(libc::EPERM),
            (FUTEX_UNLOCK_PI, _) => {
                word.store(0, Relaxed);
                wake_waiters(word.as_ptr().addr(), 1);
                return Ok(0);
            }
            (_, 0) => {
                // Other threads may still wait, so the release must be a system call.
                word.fetch_or(thread_id | FUTEX_WAITERS, Relaxed);
                return Ok(0);
            }
            (_, owner_id) if owner_id == thread_id => return Err(libc::EDEADLK),
            (FUTEX_TRYLOCK_PI, _) => return Err(libc::EAGAIN),
            _ => {
                word.fetch_or(FUTEX_WAITERS, Relaxed);
                // SAFETY: the caller guarantees the timeout.
                wait_until_woken(word, unsafe { timeout.as_ref() }.map(|&time| convert_timeout(operation, time)))?;
            }
        }
    }
}

#[cold]
#[inline(never)]
fn reject_command(command: c_int) -> ! {
    Escape::SystemCall.report(format_args!("futex operation {command}"))
}

#[inline(never)]
fn wake_waiters(address: usize, max_count: usize) -> usize {
    state::get_active_hooks().map_or(0, |hooks| (hooks.wake_futex)(get_futex_key(address), max_count))
}

#[cfg(target_arch = "x86_64")]
pub fn is_wait(operation: c_int) -> bool {
    matches!(operation & FUTEX_CMD_MASK, FUTEX_WAIT | FUTEX_WAIT_BITSET | FUTEX_LOCK_PI | FUTEX_LOCK_PI2)
}

/// Returns the time that remains of a wait whose timeout argument is `time`.
#[inline(never)]
fn convert_timeout(operation: c_int, time: libc::timespec) -> Duration {
    if !state::get_active_hooks().is_some_and(|hooks| (hooks.is_std_virtualized)()) {
        Escape::ThreadSleep.report("a blocking call with a timeout");
    }
    let is_real_time = operation & libc::FUTEX_CLOCK_REALTIME != 0 || operation & FUTEX_CMD_MASK == FUTEX_LOCK_PI;
    let clock = if is_real_time { libc::CLOCK_REALTIME } else { libc::CLOCK_MONOTONIC };
    let is_absolute = operation & FUTEX_CMD_MASK != FUTEX_WAIT;
    convert_timespec(time).saturating_sub(if is_absolute { read_clock(clock) } else { Duration::ZERO })
}

/// It is inlined, because the processor mispredicts the return of each frame that spans the wait.
#[inline(always)]
fn wait_until_woken(word: &AtomicU32, timeout: Option<Duration>) -> CallResult {
    let (hooks, [futex_key, lock_key]) = prepare_wait(word.as_ptr().addr(), timeout.is_some());
    let is_woken = (hooks.wait_on_futex)(futex_key, lock_key, word.load(Relaxed) == CONTENDED_MUTEX, timeout);
    if is_woken { Ok(0) } else { Err(libc::ETIMEDOUT) }
}

/// Ends the run if the caller cannot wait. Returns the keys of the futex at `address`, and of its lock.
#[inline(never)]
fn prepare_wait(address: usize, has_timeout: bool) -> (&'static Hooks, [usize; 2]) {
    let Some(hooks) = state::get_active_hooks().filter(|hooks| has_timeout || (hooks.can_wait_on_futex)()) else {
        Escape::BlockingWait.report("a wait on a lock, condition variable or blocking channel")
    };
    if !can_suspend_stack() {
        Escape::UnsupportedWait.report("a wait on a lock in a log statement or in generated code");
    }
    let futex_key = get_futex_key(address);
    (hooks, [futex_key, find_parking_key(address).map_or(futex_key, get_futex_key)])
}
