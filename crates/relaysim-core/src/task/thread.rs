//! Calls of code under test on a simulated thread.

use crate::executor::Executor;
use crate::task::unwinding::{catch_unwind, is_panic_tolerated};
use crate::world::{World, with_world};
use relaysim_model::{Isolation, ThreadSlot};

/// Calls code under test after a change of the thread.
///
/// The compiler assumes that a function stays on one thread, so inlined code could use the caller's thread-locals.
#[inline(never)]
pub(crate) fn call_outlined<R>(function: impl FnOnce() -> R) -> R {
    function()
}

/// Creates a thread of the current incarnation for [`call_on_thread`], and calls `initialize` on it.
pub(crate) fn create_thread<R>(initialize: impl FnOnce() -> R) -> (Option<ThreadSlot>, R) {
    let outer_thread = with_world(|world| world.executor.statics.get_thread());
    let thread = with_world(|world| Some(world.executor.start_thread(world.hooks.isolation?)));
    let output = call_outlined(initialize);
    with_world(|world| world.executor.select_thread(outer_thread));
    (thread, output)
}

/// Runs the destructors of the thread-locals of the idle workers of the current process, and replaces those threads.
///
/// It has no effect if the process has a default group, whose tasks use the same workers.
pub fn restart_idle_workers() {
    let has_default_group =
        |executor: &Executor| executor.find_default_group(executor.get_current_incarnation()).is_some();
    let Some(isolation) = with_world(|world| world.hooks.isolation.filter(|_| !has_default_group(&world.executor)))
    else {
        return;
    };
    let list_idle_workers = || with_world(|world| world.executor.list_idle_workers());
    let outer_thread = with_world(|world| world.executor.statics.get_thread());
    // While a destructor waits, a poll can occupy a later worker.
    for thread in list_idle_workers().into_iter().filter(|thread| list_idle_workers().contains(thread)) {
        with_world(|world| world.executor.select_thread(thread));
        isolation.run_thread_destructors();
        with_world(|World { executor, .. }| {
            executor.select_thread(outer_thread);
            isolation.free_thread(thread);
            // A blocking call that the old thread has started selects its slot again when it returns.
            assert_eq!(executor.start_thread(isolation), thread, "the latest free slot is reused");
            executor.select_thread(outer_thread);
        });
    }
}

/// Calls `function` on `thread` or a new one, and then the destructors of its thread-locals.
pub(crate) fn call_on_thread<R>(thread: Option<ThreadSlot>, function: impl FnOnce() -> R) -> R {
    struct ExitGuard {
        isolation: &'static dyn Isolation,
        outer_thread: ThreadSlot,
    }
    impl Drop for ExitGuard {
        fn drop(&mut self) {
            with_world(|world| {
                let thread = world.executor.statics.get_thread();
                world.executor.select_thread(self.outer_thread);
                if !world.executor.statics.is_inspected(thread) {
                    self.isolation.free_thread(thread);
                }
                world.executor.get_current_process().thread_names.remove(&thread.0)
            });
        }
    }

    let Some(isolation) = with_world(|world| world.hooks.isolation) else { return function() };
    let guard = ExitGuard { isolation, outer_thread: with_world(|world| world.executor.statics.get_thread()) };
    with_world(|world| match thread {
        Some(thread) => world.executor.select_thread(thread),
        None => _ = world.executor.start_thread(isolation),
    });
    // The panic count is a thread-local, so a panic must end on the thread on which it started.
    let result = call_outlined(|| catch_unwind(std::panic::AssertUnwindSafe(function)));
    // A destructor can wait forever, which would hide the panic.
    if result.is_ok() || with_world(is_panic_tolerated) {
        isolation.run_thread_destructors();
    }
    drop(guard);
    result.unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}
