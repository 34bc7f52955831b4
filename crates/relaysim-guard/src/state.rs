//! The options and the phase of the run.

use crate::options::{GuardOptions, Hooks};
use crate::sys::signal_flag::{SignalFlag, clobber_memory};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};

static OPTIONS: OnceLock<GuardOptions> = OnceLock::new();
static IS_RUNNING: SignalFlag = SignalFlag::new();
/// Set by a read of the process ID, and by a library constructor's read of a clock.
pub static HAS_READ_PROCESS_STATE: SignalFlag = SignalFlag::new();
/// A constructor of a shared library is running before the set-up function.
pub static IS_IN_LIBRARY_CONSTRUCTOR: SignalFlag = SignalFlag::new();
/// A `#[global_allocator]` of the workspace is running, or must not be called.
pub static IS_IN_PROGRAM_ALLOCATOR: SignalFlag = SignalFlag::new();
static PROGRESS_COUNT: AtomicU64 = AtomicU64::new(0);
static ALLOCATOR_HOOKS: AtomicU8 = AtomicU8::new(0);

/// A reason for Rust's allocations to take the slow path. One load tests for all of them.
#[derive(Clone, Copy)]
pub enum AllocatorHook {
    /// A `#[global_allocator]` is registered, and its table is not borrowed.
    ProgramAllocator = 1,
    /// The initializer of a lazy static is running, whose blocks are recorded.
    LazyInitializer = 2,
}

impl AllocatorHook {
    #[inline(always)]
    pub fn is_any_enabled() -> bool {
        ALLOCATOR_HOOKS.load(Relaxed) != 0
    }

    #[inline(always)]
    pub fn is_enabled(self) -> bool {
        ALLOCATOR_HOOKS.load(Relaxed) & self as u8 != 0
    }

    #[inline(always)]
    pub fn set_enabled(self, is_enabled: bool) {
        let other_hooks = ALLOCATOR_HOOKS.load(Relaxed) & !(self as u8);
        ALLOCATOR_HOOKS.store(if is_enabled { other_hooks | self as u8 } else { other_hooks }, Relaxed);
    }
}

/// # Panics
/// On a second call.
pub fn store_options(options: GuardOptions) -> &'static GuardOptions {
    assert!(get_options().is_none(), "a process can enter the guard only once");
    OPTIONS.get_or_init(|| options)
}

/// Returns the options, once [`enter`](crate::enter) has been called.
pub fn get_options() -> Option<&'static GuardOptions> {
    OPTIONS.get()
}

/// Activates or deactivates the hooks and the watchdog.
pub fn set_running(is_running: bool) {
    IS_RUNNING.replace(is_running);
}

/// Returns the hooks between the start of the run's body and its end or failure.
pub fn get_active_hooks() -> Option<&'static Hooks> {
    get_options().filter(|_| IS_RUNNING.get()).map(|options| &options.hooks)
}

/// Keeps the watchdog from taking long work of the guard for a hang of the code under test.
pub fn report_progress() {
    PROGRESS_COUNT.fetch_add(1, Relaxed);
    clobber_memory();
}

/// Returns the number of calls of [`report_progress`].
pub fn get_progress_count() -> u64 {
    PROGRESS_COUNT.load(Relaxed)
}

/// Calls `body`, whose new blocks come from the guard's own allocator.
pub fn bypass_program_allocator<T>(body: impl FnOnce() -> T) -> T {
    let was_bypassed = IS_IN_PROGRAM_ALLOCATOR.replace(true);
    let output = body();
    IS_IN_PROGRAM_ALLOCATOR.replace(was_bypassed);
    output
}
