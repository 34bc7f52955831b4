//! Panics between their start and the end of their unwinding.
//!
//! A panic normally fails the run where the simulator catches it. A kill, an exit or the end of the run can come first,
//! if its hook or a destructor waits. See journal/bug-swallowed-panic.md.

use crate::executor::IncarnationId;
use crate::outcome::end_run;
use crate::run_local::run_local;
use crate::world::{World, with_idle_world, with_world};
use relaysim_model::{Failure, FailureKind, HostId, TaskId};
use std::cell::Cell;
use std::mem::replace;
#[allow(unused_imports)]
use std::panic::{self as __untracked, PanicHookInfo, UnwindSafe};

/// Keeps the message, location and stack of each panic.
#[derive(Clone, Copy)]
pub struct PanicRecorder {
    /// Called before the panic hook, also while the world is borrowed.
    pub record_panic: fn(&PanicHookInfo<'_>),
    /// Returns the latest panic of a task or, if that only resumed one, of the current process.
    pub find_latest_panic: fn(Option<TaskId>) -> Option<Failure>,
    /// The production build has `panic = "abort"`.
    pub aborts_on_panic: bool,
}

run_local! {
    /// `None` without the facade of std, which reports hooks and `catch_unwind` calls.
    static RECORDER: Cell<Option<PanicRecorder>> = Cell::new(None);
}

/// Sets the recorder of this run. Each simulated thread must have its own panic count.
pub fn set_panic_recorder(recorder: PanicRecorder) {
    RECORDER.set(Some(recorder));
}

/// As in std, but it does not count as a call of the code under test.
#[inline(always)]
pub(crate) fn catch_unwind<R>(function: impl FnOnce() -> R + UnwindSafe) -> std::thread::Result<R> {
    // With the facade of std, this shadows the `__untracked` above.
    #[allow(unused_imports)]
    use std::panic::*;
    __untracked::catch_unwind(function)
}

/// Adds `change` to the number of `catch_unwind` calls that the code under test has on the running stack.
pub fn change_catch_depth(change: i32) {
    with_idle_world(|world| world.executor.blocking.thread.catch_depth += change);
}

/// Calls `hook`. The outermost call for a panic records it.
pub fn call_panic_hook(hook: &dyn Fn(&PanicHookInfo<'_>), info: &PanicHookInfo<'_>) {
    if with_idle_world(|world| replace(&mut world.executor.blocking.thread.is_in_panic_hook, true)) == Some(true) {
        return hook(info);
    }
    super::abandon_cancelled_poll();
    RECORDER.get().inspect(|recorder| (recorder.record_panic)(info));
    let aborts =
        RECORDER.get().is_some_and(|recorder| recorder.aborts_on_panic) && with_idle_world(is_in_host) == Some(true);
    if aborts {
        with_world(|world| world.executor.blocking.thread.catch_depth = 0);
    }
    let is_fatal = has_fatal_panic();
    with_idle_world(|World { executor, .. }| {
        let entry = executor.current_task.filter(|_| is_fatal).map(|task| (executor.get_current_incarnation(), task));
        executor.blocking.fatal_panic_hooks.extend(entry);
    });
    hook(info);
    with_idle_world(|World { executor, .. }| {
        executor.blocking.fatal_panic_hooks.retain(|&(_, task)| Some(task) != executor.current_task);
    });
    if aborts {
        match describe_unfinished_panic("the release profile has `panic = \"abort\"`").filter(|_| is_fatal) {
            Some(failure) => end_run(failure.into()),
            None => std::process::abort(),
        }
    }
    with_idle_world(|world| world.executor.blocking.thread.is_in_panic_hook = false);
}

/// A client is a part of the test, whose panics always unwind, also inside `with_host`.
fn is_in_host(World { executor, hosts, .. }: &mut World) -> bool {
    let host = executor.get_current_host();
    host != HostId::NONE
        && executor.is_current_alive()
        && executor.blocking.thread.inspected_host.is_none()
        && !hosts.get_host(host).is_client
}

pub(crate) fn is_in_panic_hook() -> bool {
    with_world(|world| world.executor.blocking.thread.is_in_panic_hook)
}

/// Whether the caller is in the hook or the unwinding of a panic that fails the run.
#[inline]
pub fn has_fatal_panic() -> bool {
    std::thread::panicking() && with_idle_world(is_panic_tolerated) != Some(true)
}

/// Whether the run would continue after a panic of the caller.
#[cold]
pub(super) fn is_panic_tolerated(World { timeline, executor, hosts, .. }: &mut World) -> bool {
    let (host, thread) = (executor.get_current_host(), &executor.blocking.thread);
    if host == HostId::NONE || !executor.is_current_alive() || timeline.has_ended {
        return false;
    }
    let host = hosts.get_host(host);
    let is_allowed = match executor.current_task == host.process.main_task {
        true => host.process.program.is_some_and(|program| program.restart_delay_ns.is_some()),
        false => host.allows_task_panics,
    };
    is_allowed || thread.catch_depth > 0 || thread.task_context.driving.is_panicking
}

/// Precedes each wait. Fails the run if the caller is unwinding a fatal panic, because the wait may never end.
#[inline]
pub(super) fn report_waiting_destructor() {
    if std::thread::panicking() {
        report_fatal_unwinding();
    }
}

#[cold]
#[inline(never)]
fn report_fatal_unwinding() {
    let note = "a destructor or a thread scope then waited, so the unwinding had not finished";
    if has_fatal_panic()
        && !is_in_panic_hook()
        && let Some(failure) = describe_unfinished_panic(note)
    {
        end_run(failure.into());
    }
}

/// Returns the oldest fatal panic whose hook has not returned, in `process` or else in any. Its task becomes current.
///
/// Such a panic cannot fail the run earlier: its hook may yet exit, which `Program::restart_on_exit` covers.
pub(crate) fn find_waiting_hook(process: Option<IncarnationId>) -> Option<Failure> {
    with_world(|World { executor, .. }| {
        let mut hooks = executor.blocking.fatal_panic_hooks.iter();
        let &(_, task) = hooks.find(|(owner, _)| process.is_none_or(|process| process == *owner))?;
        executor.current_task = Some(task);
        Some(())
    })?;
    describe_unfinished_panic("the panic hook had not returned when its process or the run ended")
}

#[cold]
fn describe_unfinished_panic(note: &str) -> Option<Failure> {
    let failure =
        (RECORDER.get()?.find_latest_panic)(with_idle_world(|world| world.executor.get_current_task_id()).flatten());
    let mut failure = failure.unwrap_or_else(|| Failure::new(FailureKind::Panic, "resume_unwind started a panic"));
    failure.notes.push(note.into());
    Some(failure)
}
