//! The threads of `std::thread`, and the waits of blocking system calls. Both need `Sim::virtualize_std`.
//!
//! A managed thread is a task with its own stack and thread-locals, so the seed orders it and a kill ends it.

use super::stack::{DEFAULT_STACK_SIZE, StackKind};
use super::{abandon_dead_destructor, call_as_thread_root, call_on_coroutine, can_suspend, wait_for_future};
use crate::executor::IncarnationId;
use crate::host::ThreadKey;
use crate::outcome::{describe_panic, fail_run, reject_usage};
use crate::task::preemption::yield_once;
use crate::task::thread::{call_on_thread, create_thread};
use crate::task::thread_pool::block_runtime_thread;
use crate::task::{Affinity, JoinHandle, call_outside_runtime, spawn_boxed, spawn_with};
use crate::world::{World, with_world};
use relaysim_model::{Failure, FailureKind};
use std::any::Any;
use std::future::poll_fn;
use std::panic::Location;
use std::pin::Pin;

/// Starts a thread of the current process. Its task ends after the destructors of its thread-locals.
///
/// `initialize` runs on that thread before this function returns.
pub fn spawn_thread<R>(
    initialize: impl FnOnce() -> R,
    main: Box<dyn FnOnce()>,
    stack_size: usize,
    location: &'static Location<'static>,
) -> (R, JoinHandle<()>) {
    if with_world(|world| world.executor.get_current_incarnation()) == IncarnationId::NONE {
        reject_usage(location, "the set-up function started a thread; start it inside a host or client");
    }
    abandon_dead_destructor();
    let (slot, thread) = create_thread(initialize);
    let call = call_on_coroutine(StackKind::BlockingCall(stack_size.max(DEFAULT_STACK_SIZE)), move || {
        call_outside_runtime(|| call_as_thread_root(|| call_on_thread(slot, main)));
        with_world(|world| world.find_signal_masks().map(|(masks, thread)| masks.remove_thread(thread)));
    });
    let handle = spawn_with(call, |future, _| spawn_boxed(future, location, Affinity::Parallel));
    with_world(|world| world.inherit_signal_mask(ThreadKey::Task(handle.id())));
    (thread, handle)
}

/// Fails the run, unless the test allows the panic of a managed thread's function.
pub fn report_thread_panic(payload: &(dyn Any + Send)) {
    if !crate::task::panics::accept_panic(payload) {
        fail_run(describe_panic(payload))
    }
}

pub(crate) fn can_wait() -> bool {
    can_suspend() && with_world(|world| world.hooks.can_suspend_stack).is_none_or(|can_suspend| can_suspend())
}

/// Lets the seed select the next task. Where the caller cannot wait, it has no effect.
pub fn yield_thread() {
    abandon_dead_destructor();
    let get_poll_count = |world: &World| world.timeline.counters.poll_count as u32;
    if can_wait() && with_world(|world| world.executor.draw_yield(get_poll_count(world))) {
        wait_for_future(yield_once());
        with_world(|world| world.executor.blocking.thread.yield_sequence.poll_count = get_poll_count(world));
    }
}

/// Blocks the caller's thread, in async code too, until `future` completes.
#[inline(always)]
pub(crate) fn block_until_ready<F: Future + Unpin>(mut future: F) -> F::Output {
    if !can_wait() {
        return complete_without_waiting(future);
    }
    let thread_guard = block_runtime_thread();
    // A kill drops only the awaited future.
    wait_for_future(poll_fn(move |context| {
        let _thread_guard = &thread_guard;
        Pin::new(&mut future).poll(context)
    }))
}

#[cold]
#[inline(never)]
fn complete_without_waiting<F: Future>(future: F) -> F::Output {
    super::poll_once(future).unwrap_or_else(|| reject_wait())
}

fn reject_wait() -> ! {
    abandon_dead_destructor();
    let message = "a blocking call cannot wait in the set-up function, an invariant, a waker or a log statement";
    fail_run(Failure::new(FailureKind::Unsupported, message).with_help("make the call in a task or thread of a host"))
}
