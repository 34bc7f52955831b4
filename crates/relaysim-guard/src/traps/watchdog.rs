//! Ends a run that is stuck inside one poll. It counts CPU time, so load and `SIGSTOP` cannot trigger it.

use super::return_probe::{install_probes, list_remaining_frames, remove_probes};
use crate::failure::{fail_run, override_failures};
use crate::memory::heaps::{HeapKind, get_selected_heap};
use crate::options::Hooks;
use crate::state;
use crate::sys::kernel::call_kernel;
use crate::sys::stdio::abandon_attempt;
use relaysim_format::protocol::INTERRUPTION_MESSAGE;
use relaysim_format::{Failure, FailureKind};
use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The signal of `ITIMER_PROF`, which counts user and system time. Debuggers pass it on without stopping.
pub const SIGNAL: c_int = libc::SIGPROF;
/// The runner sends this at the run timeout. A wrapper process ignores it by default.
pub const INTERRUPTION_SIGNAL: c_int = libc::SIGURG;
const CHECKS_PER_TIMEOUT: u32 = 8;
/// The side heap stays selected this long only if a log statement's argument never returns.
const MAX_DEFERRED_CHECK_COUNT: u32 = 2000;
const MIN_INTERVAL: Duration = Duration::from_millis(1);
/// After the timeout, the run continues for this long, to show which of its frames return.
const MIN_PROBE_DURATION: Duration = Duration::from_millis(50);

static IS_INTERRUPTED: AtomicBool = AtomicBool::new(false);
static CPU_TIMEOUT_NS: AtomicU64 = AtomicU64::new(0);
static LAST_PROGRESS: AtomicU64 = AtomicU64::new(u64::MAX);
static DEFERRED_CHECK_COUNT: AtomicU32 = AtomicU32::new(0);
/// The duration of the stall at which the probes have been installed long enough, or 0 without probes.
static PROBE_END_NS: AtomicU64 = AtomicU64::new(0);
/// Each clock, with its reading at the last check that saw progress.
///
/// Signals can arrive in a burst, and a virtual machine's CPU clock can jump, so a stall must show on both clocks.
static PROGRESS_TIMES_NS: [(libc::clockid_t, AtomicU64); 2] =
    [(libc::CLOCK_THREAD_CPUTIME_ID, AtomicU64::new(0)), (libc::CLOCK_MONOTONIC, AtomicU64::new(0))];

/// Makes the run fail with `hang` after `cpu_timeout` without progress.
pub fn start_timer(cpu_timeout: Duration) {
    CPU_TIMEOUT_NS.store(cpu_timeout.as_nanos().try_into().unwrap_or(u64::MAX), Relaxed);
    resume_timer();
}

/// Continues after [`stop_timer`], or in a fork.
pub fn resume_timer() {
    // The CPU clock of a fork starts at 0, so the next check must read the clocks anew.
    LAST_PROGRESS.store(u64::MAX, Relaxed);
    restart_timer();
}

fn get_cpu_timeout() -> Duration {
    Duration::from_nanos(CPU_TIMEOUT_NS.load(Relaxed))
}

pub fn stop_timer() {
    set_interval(Duration::ZERO);
}

/// Postpones the next check by a whole interval.
pub fn restart_timer() {
    set_interval((get_cpu_timeout() / CHECKS_PER_TIMEOUT).max(MIN_INTERVAL));
}

fn set_interval(interval: Duration) {
    let interval = libc::timeval { tv_sec: interval.as_secs() as i64, tv_usec: interval.subsec_micros().into() };
    let timer = libc::itimerval { it_interval: interval, it_value: interval };
    // SAFETY: `timer` outlives the call.
    if let Err(error) = unsafe { call_kernel(libc::SYS_setitimer, [libc::ITIMER_PROF as _, &raw const timer as _]) } {
        abandon_attempt("start the watchdog", &error);
    }
}

pub fn read_clock_ns(clock: libc::clockid_t) -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` outlives the call.
    if let Err(error) = unsafe { call_kernel(libc::SYS_clock_gettime, [clock as _, &raw mut time as _]) } {
        abandon_attempt("read the watchdog's clock", &error);
    }
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32).as_nanos() as u64
}

fn measure_stall() -> Duration {
    let durations_ns =
        PROGRESS_TIMES_NS.iter().map(|(clock, time_ns)| read_clock_ns(*clock).saturating_sub(time_ns.load(Relaxed)));
    Duration::from_nanos(durations_ns.min().unwrap_or_default())
}

/// A failure's report needs the side heap, and the state of the hooks and the simulator.
fn is_interruptible(hooks: &Hooks) -> bool {
    get_selected_heap() == HeapKind::Run && !(hooks.is_simulator_busy)()
}

/// Handles one expiry of the timer.
pub fn check_progress() {
    let Some(hooks) = state::get_active_hooks() else { return };
    if IS_INTERRUPTED.load(Relaxed) && is_interruptible(hooks) {
        stop_probing();
        fail_run(|| Failure::new(FailureKind::Hang, INTERRUPTION_MESSAGE));
    }
    let progress = (hooks.get_progress)().wrapping_add(state::get_progress_count());
    if LAST_PROGRESS.swap(progress, Relaxed) != progress {
        PROGRESS_TIMES_NS.iter().for_each(|(clock, time_ns)| time_ns.store(read_clock_ns(*clock), Relaxed));
        if DEFERRED_CHECK_COUNT.swap(0, Relaxed) > 0 || PROBE_END_NS.load(Relaxed) > 0 {
            stop_probing();
            restart_timer();
        }
    } else if measure_stall() >= get_cpu_timeout().max(Duration::from_nanos(PROBE_END_NS.load(Relaxed))) {
        if !is_interruptible(hooks) && DEFERRED_CHECK_COUNT.fetch_add(1, Relaxed) < MAX_DEFERRED_CHECK_COUNT {
            return set_interval(MIN_INTERVAL);
        }
        // A nested check must not interrupt the unwinder.
        stop_timer();
        let is_probing = PROBE_END_NS.load(Relaxed) > 0;
        if !is_probing && is_interruptible(hooks) {
            return start_probing();
        }
        stop_probing();
        fail_run(|| Failure {
            stack_samples: Some(Vec::from_iter(is_probing.then(list_remaining_frames).flatten())),
            ..describe_hang()
        });
    }
}

fn start_probing() {
    // The unwinder can fault on a corrupt stack, and a panic aborts at a probe.
    override_failures(Some(describe_hang));
    install_probes();
    let end = measure_stall() + (get_cpu_timeout() / CHECKS_PER_TIMEOUT).max(MIN_PROBE_DURATION);
    PROBE_END_NS.store(end.as_nanos() as u64, Relaxed);
    set_interval(MIN_INTERVAL);
}

fn stop_probing() {
    if PROBE_END_NS.swap(0, Relaxed) > 0 {
        remove_probes();
        override_failures(None);
    }
}

/// The message omits the timeout, which differs between the attempts of one seed.
fn describe_hang() -> Failure {
    let failure = Failure::new(FailureKind::Hang, "the code under test exceeded the CPU timeout without yielding");
    Failure { stack_samples: Some(Vec::new()), ..failure.with_help("look for a loop that never reaches an `.await`") }
}

/// Handles [`INTERRUPTION_SIGNAL`]. The run ends at the next check at which it is interruptible.
pub fn interrupt_run() {
    IS_INTERRUPTED.store(true, Relaxed);
    set_interval(MIN_INTERVAL);
}
