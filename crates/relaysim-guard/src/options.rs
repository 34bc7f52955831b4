//! What the harness passes to the guard.

use relaysim_format::{ClockReading, DiskRequest, DiskResponse, Failure, FileContext, InotifyCall, StaticTable};
use std::time::Duration;

/// The configuration of a guarded run.
#[derive(Clone, Debug)]
pub struct GuardOptions {
    /// Seeds the entropy that [`Hooks::fill_entropy`] does not supply, and process-wide hashers.
    pub seed: u64,
    /// The size of the run heap at which the run fails with `memory_limit`.
    pub memory_limit_bytes: u64,
    /// The CPU time without a change of [`Hooks::get_progress`] after which the run fails with `hang`.
    pub hang_cpu_timeout: Duration,
    /// The only environment variables that the run can read.
    pub environment: Vec<(String, String)>,
    /// The path and contents of the files that the test declares.
    pub files: Vec<(String, &'static [u8])>,
    /// The variables that [`ProcessIsolation`](crate::ProcessIsolation) manages.
    pub static_table: Option<&'static StaticTable>,
    /// Callbacks into the simulator.
    pub hooks: Hooks,
}

/// Callbacks into the simulator. All of them are called on the run's thread.
#[derive(Clone, Copy, Debug)]
pub struct Hooks {
    /// Fills the buffer from the current random stream. On `false` the guard uses its own seeded stream.
    pub fill_entropy: fn(&mut [u8]) -> bool,
    /// Returns the current host's IP addresses, without loopback.
    pub list_addresses: fn() -> Vec<std::net::IpAddr>,
    /// Whether the test has called `Sim::virtualize_std`.
    pub is_std_virtualized: fn() -> bool,
    /// Returns whose files the caller uses, or `None` outside a run.
    pub get_file_context: fn() -> Option<FileContext>,
    /// Precedes each operation on an impaired disk. It runs on the side heap.
    pub request_disk: fn(DiskRequest<'_>) -> DiskResponse,
    /// Blocks the current thread after [`DiskResponse::Wait`].
    pub wait_for_disk: fn(latency_ms: u64),
    /// Returns the `errno` with which the named call fails instead of ending the run, if the test has set one.
    pub find_call_error: fn(&str) -> Option<std::ffi::c_int>,
    /// Returns the limit on the current host's descriptors, if the test has set one.
    pub get_descriptor_limit: fn() -> Option<u32>,
    /// Returns the current host's number of cores, at most 1,024, if the test has set it.
    pub find_core_count: fn() -> Option<usize>,
    /// Returns the CPU time that the current process has been charged.
    pub get_cpu_time_ns: fn() -> u64,
    /// Limits the descriptors of the current process, which has called `setrlimit`.
    pub set_descriptor_limit: fn(u32),
    /// Returns the part of that limit which the sockets of the current process leave for its files.
    pub get_file_limit: fn() -> Option<u32>,
    /// Blocks the current thread until a signal handler of its process has run.
    pub wait_for_signal_handler: fn(),
    /// Reads the virtual clocks. On `None` the run fails with `real_clock`.
    pub read_clocks: fn() -> Option<ClockReading>,
    /// Follows each read of `clock_gettime`, and can suspend its caller.
    pub on_clock_read: fn(),
    /// Follows a `sched_yield`, or a `pause` of C code, and can suspend its caller.
    pub on_spin_hint: fn(),
    /// Waits in virtual time, and returns what a signal has left of it. On `None` the run fails with `real_clock`.
    pub sleep_thread: fn(Duration) -> Option<Duration>,
    /// Sends a signal to the current thread. Returns false if it has its default action.
    pub raise_signal: fn(std::ffi::c_int) -> bool,
    /// Serves `sigaction` or `pthread_sigmask` for a simulated process. On `None` the call has no effect.
    pub manage_signals: SignalHook,
    /// Calls the functions that the current process has passed to `atexit`.
    pub run_exit_handlers: fn(),
    /// Passes the current host's name to the callback. Outside a host it does not call the callback.
    pub with_host_name: fn(HostNameCallback<'_>),
    /// Returns a number that no other incarnation has, or 0 outside a host.
    pub get_process_index: fn() -> usize,
    /// Serves a system call that manages the descriptor of a simulated socket. On `None` the guard decides.
    pub manage_descriptor: DescriptorHook,
    /// Returns the result of the system call, or its `errno` value.
    pub manage_inotify: fn(InotifyCall<'_>) -> Result<usize, std::ffi::c_int>,
    /// Whether other tasks can run while the caller waits. If not, a futex wait fails the run with `deadlock`.
    pub can_wait_on_futex: fn() -> bool,
    /// Returns true when the futex has been woken, or false after `timeout`. `lock_address` differs from `address`
    /// for parking_lot. `is_mutex` means that the futex has the value of a contended mutex.
    pub wait_on_futex: fn(address: usize, lock_address: usize, is_mutex: bool, timeout: Option<Duration>) -> bool,
    /// Wakes waiters of the futex, and returns their number.
    pub wake_futex: fn(address: usize, max_count: usize) -> usize,
    /// Whether the caller is a destructor of a process that a fault or a signal has ended.
    pub is_killed: fn() -> bool,
    /// Precedes an escape, an abort or a deadlock. It does not return if the calling process is already dead.
    pub abandon_dead_destructor: fn(),
    /// Ends the current program, after an exit with `code` or an abort. It returns if the run
    /// must fail instead, with whether the caller is a program.
    pub exit_program: fn(code: Option<u8>) -> bool,
    /// Receives what the code under test writes to file descriptors 1 and 2. It runs on the side heap.
    pub on_output: fn(OutputStream, &[u8]),
    /// Returns a value that changes while the run advances. It must be async-signal-safe.
    pub get_progress: fn() -> u64,
    /// Whether the interrupted code is updating the state that `on_failure` reads. It must be async-signal-safe.
    pub is_simulator_busy: fn() -> bool,
    /// Reports a fatal failure and calls [`exit`](crate::exit). It runs on the side heap, possibly in a signal handler.
    pub on_failure: fn(Failure) -> !,
}

/// A standard stream of the code under test.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutputStream {
    /// File descriptor 1.
    Stdout,
    /// File descriptor 2.
    Stderr,
}

/// Receives the name of the current host.
pub type HostNameCallback<'a> = &'a mut dyn FnMut(&str);

/// Takes the number and the arguments of a system call, which must be valid for it. The error is an `errno` value.
pub type DescriptorHook = unsafe fn(std::ffi::c_long, [usize; 5]) -> Option<Result<usize, std::ffi::c_int>>;

/// As `DescriptorHook`, with the arguments of the libc function.
pub type SignalHook = unsafe fn(std::ffi::c_long, [usize; 3]) -> Option<Result<usize, std::ffi::c_int>>;
