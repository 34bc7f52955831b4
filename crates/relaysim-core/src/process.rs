//! What the guarded process asks of the run. These functions can be called at any time.

pub use crate::disk_access::{get_file_context, request_disk, wait_for_disk};
pub use crate::outcome::record_panic;
pub use crate::sim::{exit_program, get_watched_verbosity, has_span_markers, observe_log_message, observe_span};
pub use crate::sim::{find_call_error, is_socket_option_ignored};
pub use crate::task::blocking::{abandon_dead_destructor, can_suspend, is_killed, wake_futex};
pub use crate::task::blocking::{report_thread_panic, spawn_thread, yield_thread};
pub use crate::task::exit_handlers::{add_exit_handler, run_exit_handlers};
pub use crate::task::unwinding::{PanicRecorder, call_panic_hook, change_catch_depth, set_panic_recorder};
pub use crate::timed_wait::{block_thread, wait_for_next_tick, wait_on_futex};
pub use crate::trace::detect_vector_extensions;
pub use crate::world::is_world_borrowed;
#[cfg(relaysim)]
pub use crate::world::locate_idle_flag;
pub use relaysim_crypto::is_enabled as uses_fast_crypto;

use crate::duration::to_nanoseconds;
use crate::host::ThreadKey;
use crate::time::Timer;
use crate::trace::PROGRESS;
use crate::world::{World, inspect_interrupted_world, summarize_run, with_idle_world};
use relaysim_model::{ClockReading, Failure, HostId, RunSummary, TaskId};
use std::fmt::Debug;
use std::sync::atomic::Ordering;
use std::time::Duration;

/// Where and when code under test is running.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunContext {
    /// Virtual time since the start of the run.
    pub time_ns: u64,
    /// The number of events so far.
    pub event_count: u64,
    /// The host, or [`HostId::NONE`] in the set-up function.
    pub host: HostId,
    /// The host's incarnation number.
    pub incarnation: u32,
    /// The task that is being polled.
    pub task: Option<TaskId>,
}

/// Fills `buffer` from the entropy stream of the current incarnation. Returns false outside a run.
pub fn fill_entropy(buffer: &mut [u8]) -> bool {
    with_idle_world(|world| world.get_entropy_stream().fill_bytes(buffer)).is_some()
}

/// Returns a number that no other incarnation has, or 0 outside a host. The restarts of other hosts do not affect it.
pub fn get_process_index() -> usize {
    let get_index = |world: &mut World| {
        let incarnation = world.executor.get_incarnation(world.executor.get_current_incarnation());
        Some(1 + incarnation.host.0 as usize + world.hosts.len() * incarnation.number.checked_sub(1)? as usize)
    };
    with_idle_world(get_index).flatten().unwrap_or(0)
}

/// Returns a number that no other call of the run returns, and that no other host affects. Returns `None` outside a run.
pub fn generate_id() -> Option<u64> {
    let process_index = get_process_index() as u64;
    with_idle_world(|world| {
        let count = &mut world.executor.get_current_process().generated_id_count;
        process_index << 32 | u64::from(std::mem::replace(count, count.wrapping_add(1)))
    })
}

/// Creates a random stream from the entropy of the current incarnation. Each call returns another stream.
///
/// [Example](../../relaysim/runtime/index.html#datagrams-timers-and-randomness).
pub fn create_rng() -> crate::Rng {
    let mut seed = [0; 8];
    assert!(fill_entropy(&mut seed), "create_rng was called outside a run");
    crate::Rng::from_name(u64::from_le_bytes(seed), "incarnation")
}

/// Reads the current host's clocks, if the test called [`Sim::virtualize_std_clocks`](crate::Sim).
pub fn read_std_clocks() -> Option<ClockReading> {
    with_idle_world(|world| {
        world.timeline.has_virtual_std_clocks.then(|| world.timeline.read_clocks(world.executor.get_current_host()))
    })
    .flatten()
}

/// Whether the test called [`Sim::virtualize_std`](crate::Sim).
pub fn is_std_virtualized() -> bool {
    with_idle_world(|world| world.timeline.is_std_virtualized) == Some(true)
}

/// Waits for `duration` of virtual time, and returns what a signal has left of it. With only virtual std clocks, it
/// returns `None` in async code.
pub fn sleep_thread(duration: Duration) -> Option<Duration> {
    let clocks = read_std_clocks().filter(|_| is_std_virtualized() || crate::task::can_block())?;
    if is_std_virtualized() {
        return Some(match crate::signal::block_interruptibly(std::future::pending::<()>(), Some(duration), false) {
            Ok(_) => Duration::ZERO,
            Err(_) => {
                duration.saturating_sub(Duration::from_nanos(crate::time::get_monotonic_ns() - clocks.monotonic_ns))
            }
        });
    }
    block_on_timer(clocks.monotonic_ns + to_nanoseconds(duration));
    Some(Duration::ZERO)
}

#[inline(never)]
fn block_on_timer(deadline_ns: u64) {
    let mut timer = Timer::new(deadline_ns);
    crate::task::block_on(std::future::poll_fn(move |context| timer.poll_elapsed(context)));
}

/// Returns the current context, or `None` outside a run.
pub fn get_context() -> Option<RunContext> {
    with_idle_world(|world| RunContext {
        time_ns: world.timeline.clock.now_ns(),
        event_count: world.timeline.trace.event_count(),
        host: world.executor.get_current_host(),
        incarnation: world.executor.get_incarnation(world.executor.get_current_incarnation()).number,
        task: world.executor.get_current_task_id(),
    })
}

/// Calls `read` with the current host's name. Returns `None` outside a host.
pub fn with_host_name<T>(read: impl FnOnce(&str) -> T) -> Option<T> {
    with_idle_world(|world| {
        let host = world.executor.get_current_host();
        (host != HostId::NONE).then(|| read(&world.hosts.get_host(host).name))
    })?
}

/// Returns the current host's IP addresses, without loopback.
pub fn list_host_addresses() -> Vec<std::net::IpAddr> {
    with_idle_world(|world| world.network.list_host_addresses(world.executor.get_current_host())).unwrap_or_default()
}

/// Wakes `waker` at the next change of [`list_host_addresses`].
pub fn watch_host_addresses(waker: &std::task::Waker) {
    with_idle_world(|world| world.network.hosts.watch_addresses(&mut world.executor, waker));
}

/// Wakes `waker` when a fault next moves the current host's wall clock or boot clock against its monotonic clock.
pub fn watch_clocks(waker: &std::task::Waker) {
    with_idle_world(|world| {
        if let Some(host) = world.get_live_host().filter(|&host| host != HostId::NONE) {
            world.hosts.get_host_mut(host).process.clock_watchers.register(&mut world.executor, waker);
        }
    });
}

/// Returns the argument of [`Sim::set_core_count`](crate::Sim) for the current host.
pub fn find_core_count() -> Option<usize> {
    with_idle_world(|world| world.executor.find_core_count())?
}

/// Returns the sum of the CPU costs of the current process.
pub fn get_cpu_time_ns() -> u64 {
    with_idle_world(|world| world.executor.get_cpu_time_ns()).unwrap_or(0)
}

/// Returns the argument of [`Sim::set_descriptor_limit`](crate::Sim) for the current host.
pub fn get_descriptor_limit() -> Option<u32> {
    with_idle_world(|world| world.network.hosts.get_descriptor_limit(world.executor.get_current_host()))?
}

/// Returns how many files the current process can have open beside its sockets. `with_host` has no limit.
pub fn get_file_limit() -> Option<u32> {
    with_idle_world(|world| {
        let owner = world.executor.get_incarnation(world.executor.get_current_incarnation());
        world
            .network
            .hosts
            .count_free_descriptors(owner)
            .filter(|_| world.executor.blocking.thread.inspected_host.is_none())
    })?
}

/// Marks the caller's next wait for a futex as that of a condition variable, which no dead process can hold.
pub fn expect_condition_wait() {
    with_idle_world(|world| world.executor.blocking.thread.expects_condition_wait = true);
}

/// Whether the caller runs on the main thread of a process.
pub fn is_main_thread() -> bool {
    with_idle_world(|world| world.find_signal_masks().is_some_and(|(_, thread)| thread == ThreadKey::Main))
        == Some(true)
}

/// Returns the index of the caller's thread-locals. It is reused after the thread has ended.
pub fn get_thread_index() -> u32 {
    with_idle_world(|world| world.executor.statics.get_thread().0).unwrap_or(0)
}

/// Returns the number of threads of the current process. The workers of a runtime count as one.
pub fn count_threads() -> usize {
    with_idle_world(|world| Some(world.find_signal_masks()?.0.count_threads())).flatten().unwrap_or(0)
}

/// Limits the descriptors of the current process, until it ends.
pub fn set_descriptor_limit(limit: u32) {
    with_idle_world(|world| {
        let owner = world.executor.get_incarnation(world.executor.get_current_incarnation());
        world.network.hosts.set_process_descriptor_limit(owner, limit);
    });
}

/// Returns the current process's table of local descriptors, which is leaked when the process ends.
///
/// Returns `None` outside a run, and if an earlier call had another type.
pub fn get_kernel_state<T: std::any::Any + Default>() -> Option<std::rc::Rc<T>> {
    with_idle_world(|world| world.executor.get_kernel_state(|| std::rc::Rc::<T>::default()))?.downcast().ok()
}

/// Calls `operation`, whose allocations are then the kernel's and not the process's. It must not call the simulator.
pub fn call_as_kernel<T>(operation: impl FnOnce() -> T) -> T {
    let mut operation = Some(operation);
    let mut call_operation = || operation.take().expect("it is called once")();
    with_idle_world(|_| call_operation()).unwrap_or_else(call_operation)
}

/// Returns a small index for the task of the latest poll, which later tasks reuse. An observer of events can call it.
pub fn get_polled_slot_index() -> usize {
    crate::executor::POLLED_SLOT_INDEX.load(Ordering::Relaxed) as usize
}

/// Returns a value that changes whenever a poll starts. It is async-signal-safe.
pub fn get_progress() -> u64 {
    PROGRESS.load(Ordering::Relaxed)
}

/// Summarizes a run that an escape or a signal has interrupted.
///
/// # Safety
/// The interrupted code must never resume. If [`is_world_borrowed`], it must have stopped in a call of the allocator or
/// of code under test, where every collection is valid, and not at an asynchronous signal.
#[allow(unsafe_code)]
pub unsafe fn summarize_interrupted_run(failure: Failure) -> RunSummary {
    let summarize = |world: Option<&World>| match world {
        Some(World { summary: Some(summary), .. }) => RunSummary::clone(summary),
        Some(world) => summarize_run(world, failure.into()),
        None => summarize_run(&World::new(0, crate::Hooks::default()), failure.into()),
    };
    // SAFETY: the caller's guarantee is the one that this function requires.
    unsafe { inspect_interrupted_world(summarize) }
}
