//! Frees the memory of a dead process. Production runs none of its destructors, so none may fail the run.

use super::BlockingCall;
use super::coroutine::{Coroutine, ResumeReason, suspend_coroutine};
use super::stack::StackKind;
use super::worker::restore_worker;
use crate::task::unwinding::catch_unwind;
use crate::world::{with_idle_world, with_world};
use relaysim_model::Isolation;
use std::io::{self, Write};
use std::mem::{forget, replace};
use std::panic::AssertUnwindSafe;

/// Drops `futures`, and the futures that blocked polls of the dead process wait for.
pub(crate) fn drop_dead_futures<F: 'static>(futures: Vec<F>) {
    let workers = with_world(|world| world.executor.take_dead_workers());
    workers.into_iter().map(restore_worker).map(BlockingCall).for_each(drop_on_coroutine);
    futures.into_iter().for_each(drop_on_coroutine);
}

/// Flushes stdout, and releases its lock and that of the panic hook, which a thread that never resumes can hold.
pub(crate) fn release_std_locks(isolation: &dyn Isolation) {
    isolation.reset_static("std::panicking::HOOK");
    // As a destructor, the flush of an unterminated line is abandoned if it blocks.
    call_as_destructor(|| _ = io::stdout().flush());
    isolation.reset_static("std::io::stdio::STDOUT");
}

/// Calls `function`, and abandons it if it panics, blocks, aborts or escapes.
pub(crate) fn call_as_destructor(function: impl FnOnce() + 'static) {
    drop_on_coroutine(scopeguard::guard((), |()| function()));
}

fn drop_on_coroutine<T: 'static>(value: T) {
    // The payload of a panic has a destructor too.
    let drop_value = || forget(catch_unwind(AssertUnwindSafe(|| drop(value))));
    let mut coroutine = Coroutine::new(StackKind::DEFAULT, drop_value);
    let mut run_coroutine = || _ = coroutine.resume_execution(ResumeReason::Wake);
    let (with_hidden_panics, was_in_teardown) = with_world(|world| {
        (world.hooks.with_hidden_panics, replace(&mut world.executor.blocking.is_in_teardown, true))
    });
    match with_hidden_panics {
        Some(with_hidden_panics) => with_hidden_panics(&mut run_coroutine),
        None => run_coroutine(),
    }
    with_world(|world| world.executor.blocking.is_in_teardown = was_in_teardown);
}

/// If the caller is a destructor of a dead process, leaks the rest of its task and does not return.
pub fn abandon_dead_destructor() {
    if with_idle_world(|world| world.executor.blocking.is_in_teardown) == Some(true) {
        with_world(|world| world.executor.blocking.has_leaked_frames = true);
        suspend_coroutine();
        unreachable!("an abandoned destructor was resumed");
    }
}

/// Whether the caller is a destructor of a process that a fault or a signal has ended.
///
/// Production would not run that code, so a mock service of the test should ignore its calls.
///
/// ```
/// # use relaysim_core::process::is_killed as is_process_killed;
/// # let mut leases = vec![7];
/// if !is_process_killed() {
///     leases.pop();
/// }
/// ```
pub fn is_killed() -> bool {
    with_idle_world(|world| world.executor.blocking.is_in_teardown && !world.executor.blocking.is_exiting) == Some(true)
}
