//! Ends a run without unwinding, so that `catch_unwind` cannot hide the failure.

use crate::memory::heaps::{self, HeapKind};
use crate::state;
use crate::sys::kernel;
use crate::sys::signal_flag::SignalFlag;
use crate::sys::stdio::{ABANDONED_EXIT_CODE, RealStream};
use relaysim_format::{Failure, FailureKind};
use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::io::{self, Write};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

const INNER_FRAME_COUNT: usize = 64;
/// The backtrace of a hang also has its outermost frames, which identify its cause. Over 64 can be the simulator's.
const MAX_FRAME_COUNT: usize = 4 * INNER_FRAME_COUNT;

/// The first failure, until it is passed to the harness.
static PENDING_FAILURE: Mutex<Option<Failure>> = Mutex::new(None);
static FAILURE_OVERRIDE: Mutex<Option<fn() -> Failure>> = Mutex::new(None);
static HAS_FAILED: SignalFlag = SignalFlag::new();
/// The latest backtrace. It is static so that its frames survive a fault of the unwinder on a corrupt stack.
static FRAMES: [AtomicU64; MAX_FRAME_COUNT] = [const { AtomicU64::new(0) }; MAX_FRAME_COUNT];
static FRAME_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static TRAPPING_LAYER: Cell<Option<&'static str>> = const { Cell::new(None) };
}

unsafe extern "C" {
    fn _Unwind_Backtrace(callback: extern "C" fn(*mut c_void, *mut c_void) -> c_int, data: *mut c_void) -> c_int;
    fn _Unwind_GetIPInfo(context: *mut c_void, is_signal_frame: *mut c_int) -> usize;
}

/// Calls `handle_trap`. A failure inside it records that only `layer` could detect it.
pub fn with_trapping_layer<T>(layer: &'static str, handle_trap: impl FnOnce() -> T) -> T {
    TRAPPING_LAYER.set(Some(layer));
    let output = handle_trap();
    TRAPPING_LAYER.set(None);
    output
}

/// Deactivates the hooks and the watchdog, and switches to the side heap. It is async-signal-safe.
pub(crate) fn stop_run() {
    state::set_running(false);
    heaps::select_heap(HeapKind::Side);
    heaps::release_side_heap_reserve();
}

/// Until a call with `None`, any failure that the guard detects is reported as the result of `describe` instead.
pub(crate) fn override_failures(describe: Option<fn() -> Failure>) {
    if let Ok(mut failure_override) = FAILURE_OVERRIDE.try_lock() {
        *failure_override = describe;
    }
}

/// Ends the run with the failure that `describe` creates on the side heap.
#[cold]
pub(crate) fn fail_run(describe: impl FnOnce() -> Failure) -> ! {
    stop_run();
    if !HAS_FAILED.replace(true) {
        let mut is_hang = false;
        if let Ok(mut pending_failure) = PENDING_FAILURE.try_lock() {
            let failure = match FAILURE_OVERRIDE.try_lock().ok().and_then(|describe| *describe) {
                Some(describe) => describe(),
                None => Failure { required_layer: TRAPPING_LAYER.get().map(String::from), ..describe() },
            };
            is_hang = pending_failure.insert(failure).kind == FailureKind::Hang;
        }
        if is_hang {
            record_frames::<true>()
        } else {
            record_frames::<false>()
        }
        if let Ok(Some(failure)) = PENDING_FAILURE.try_lock().as_deref_mut() {
            failure.backtrace = copy_frames();
        }
        flush_interrupted_output();
    }
    report_pending_failure()
}

/// Passes an unterminated line in std's buffer to the harness.
fn flush_interrupted_output() {
    // `flush` panics if the failure interrupted a write. A panic during another panic can abort, which also reports the
    // pending failure.
    if !std::thread::panicking() {
        crate::sys::panic_state::remove_panic_hook();
    }
    let _ = std::panic::catch_unwind(|| io::stdout().flush());
}

fn report_pending_failure() -> ! {
    let failure = PENDING_FAILURE.try_lock().ok().and_then(|mut failure| failure.take());
    let mut stderr = RealStream(libc::STDERR_FILENO);
    let _ = match (failure, state::get_options()) {
        (Some(failure), Some(options)) if !failure.backtrace.is_empty() => (options.hooks.on_failure)(failure),
        (Some(failure), Some(options)) => (options.hooks.on_failure)(Failure { backtrace: copy_frames(), ..failure }),
        (Some(failure), None) => writeln!(stderr, "relaysim: {}", failure.message),
        (None, _) => writeln!(stderr, "relaysim: a second fatal error occurred while reporting the run's failure"),
    };
    kernel::exit(ABANDONED_EXIT_CODE)
}

/// Returns an address inside the current instruction of each stack frame, innermost first.
pub fn capture_backtrace() -> Vec<u64> {
    record_frames::<false>();
    copy_frames()
}

/// As [`capture_backtrace`], but a deep stack also keeps its outermost frames.
pub fn capture_whole_backtrace() -> Vec<u64> {
    record_frames::<true>();
    copy_frames()
}

fn copy_frames() -> Vec<u64> {
    FRAMES.iter().take(FRAME_COUNT.load(Relaxed)).map(|frame| frame.load(Relaxed)).collect()
}

fn record_frames<const KEEPS_OUTER_FRAMES: bool>() {
    extern "C" fn record_frame<const KEEPS_OUTER_FRAMES: bool>(context: *mut c_void, _data: *mut c_void) -> c_int {
        const CONTINUE: c_int = 0;
        const END_OF_STACK: c_int = 5;
        let mut is_signal_frame = 0;
        // SAFETY: the unwinder passes a valid `context`.
        let address = unsafe { _Unwind_GetIPInfo(context, &mut is_signal_frame) } as u64;
        let frame_count = FRAME_COUNT.load(Relaxed);
        if address == 0 || frame_count == INNER_FRAME_COUNT && !KEEPS_OUTER_FRAMES {
            return END_OF_STACK;
        }
        if frame_count == MAX_FRAME_COUNT {
            FRAMES[INNER_FRAME_COUNT..].windows(2).for_each(|pair| pair[0].store(pair[1].load(Relaxed), Relaxed));
        }
        let index = frame_count.min(MAX_FRAME_COUNT - 1);
        // A return address can belong to the line after the call.
        FRAMES[index].store(address - u64::from(is_signal_frame == 0), Relaxed);
        FRAME_COUNT.store(index + 1, Relaxed);
        CONTINUE
    }
    FRAME_COUNT.store(0, Relaxed);
    // SAFETY: `record_frame` ignores its data pointer.
    unsafe { _Unwind_Backtrace(record_frame::<KEEPS_OUTER_FRAMES>, std::ptr::null_mut()) };
}
