//! Ending a run.

use crate::run_local::run_local;
use crate::world::{get_trace_end, is_run_active, summarize_run_until, with_world};
use relaysim_model::{Failure, FailureKind, Isolation, RunResult, RunSummary};
use std::any::Any;
use std::cell::Cell;
use std::fmt::Display;
use std::panic;
use std::panic::{Location, PanicHookInfo};
use std::sync::Once;

run_local! {
    /// The location of this thread's latest panic, as `file:line`.
    static PANIC_LOCATION: Cell<Option<String>> = Cell::new(None);
    static END_CALLBACKS: Cell<Option<EndCallbacks>> = Cell::new(None);
}

/// What the end of a run needs from its suspended threads, which belong to a higher layer.
#[derive(Clone, Copy)]
pub(crate) struct EndCallbacks {
    pub(crate) find_unfinished_panic: fn() -> Option<Failure>,
    pub(crate) release_std_locks: fn(&dyn Isolation),
    pub(crate) sample_stalled_clients: fn(RunSummary) -> RunSummary,
}

pub(crate) fn set_end_callbacks(callbacks: EndCallbacks) {
    END_CALLBACKS.set(Some(callbacks));
}

/// Ends the run with `failure`, which `catch_unwind` cannot prevent. The location defaults to the caller's.
#[track_caller]
pub fn fail_run(failure: Failure) -> ! {
    end_run(if failure.location.is_some() { failure } else { failure.with_location(Location::caller()) }.into())
}

/// Ends the run without a verdict, because the call at `location` is invalid.
pub(crate) fn reject_usage(location: &Location<'_>, message: impl Display) -> ! {
    end_run(RunResult::UsageError(format!("{}:{}: {message}", location.file(), location.line())))
}

pub(crate) fn end_run(result: RunResult) -> ! {
    record_result(result);
    panic::resume_unwind(Box::new("the run has ended"))
}

/// Records `result`, unless the run already has one.
pub(crate) fn record_result(result: RunResult) {
    let EndCallbacks { find_unfinished_panic, sample_stalled_clients, .. } =
        with_world(|_| END_CALLBACKS.get().expect("each run sets the callbacks"));
    let is_usage_error = matches!(result, RunResult::UsageError(_));
    // For a shard that merely stops, the supervisor decides whether a hook was waiting when the run ended.
    let has_stopped = with_world(|world| world.shard.as_ref().is_some_and(|shard| shard.end_reason.is_some()));
    let end = with_world(|world| get_trace_end(world, &result));
    let panic = (!has_stopped).then(find_unfinished_panic).flatten();
    let result = panic.filter(|_| !is_usage_error).map_or(result, RunResult::from);
    let summary = with_world(|world| world.summary.is_none().then(|| summarize_run_until(world, result, end)));
    summary.map(sample_stalled_clients).into_iter().for_each(record_summary);
}

/// Ends a run that has no result yet.
pub(crate) fn record_summary(summary: RunSummary) {
    let release_std_locks = with_world(|_| END_CALLBACKS.get().expect("each run sets the callbacks").release_std_locks);
    if let Some(on_finish) = with_world(|world| world.hooks.on_finish) {
        with_world(|world| world.hooks.isolation).into_iter().for_each(release_std_locks);
        on_finish(&summary);
    }
    with_world(|world| (world.summary, world.timeline.has_ended) = (Some(Box::new(summary)), true));
}

/// Makes panics inside a run record their location instead of printing.
pub(crate) fn install_panic_hook() {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if is_run_active() {
                record_panic(info);
            } else {
                previous_hook(info);
            }
        }));
    });
}

/// Keeps the location of a panic for the time when it is caught, and describes it.
pub fn record_panic(info: &PanicHookInfo<'_>) -> Failure {
    let failure = describe_panic(info.payload());
    let failure = info.location().into_iter().fold(failure, Failure::with_location);
    PANIC_LOCATION.set(failure.location.clone());
    failure
}

pub(crate) fn describe_panic(payload: &(dyn Any + Send)) -> Failure {
    let message = payload.downcast_ref::<&str>().copied().or(payload.downcast_ref::<String>().map(String::as_str));
    let message = message.unwrap_or("the panic payload is not a string");
    Failure { location: PANIC_LOCATION.take(), ..Failure::new(FailureKind::Panic, message) }
}
