//! Lets a poll wait although it runs on the stack of the event loop, at no cost to polls that do not.
//!
//! A worker is a coroutine that runs the event loop. When its poll has to wait, it suspends, a placeholder occupies the
//! task's slot, and a new worker continues the loop. When that one reaches the placeholder it is discarded, and the
//! blocked worker finishes its poll and continues the loop.
//!
//! Invariant: across a poll, the event loop keeps nothing on its stack except the task and its future.
#![allow(unsafe_code)]

use super::coroutine::{Coroutine, ResumeReason, is_on_event_loop_stack, suspend_coroutine};
use super::stack::StackKind;
use crate::executor::SuspendedWorker;
use crate::task_key::TaskKey;
use crate::world::with_world;
use relaysim_model::RunResult;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

type Worker = Coroutine<RunResult>;

/// Calls `run_event_loop` once per worker, and returns the result of the call that returns.
///
/// It is `Copy` because a discarded worker drops nothing, and `'static` because a blocked worker outlives this call.
pub(crate) fn run_workers(run_event_loop: impl FnOnce() -> RunResult + Copy + 'static) -> RunResult {
    let create_worker = || Worker::new(StackKind::EventLoop, run_event_loop);
    let mut worker = create_worker();
    loop {
        if let Some(result) = worker.resume_execution(ResumeReason::Wake) {
            return result;
        }
        if let Some(successor) = with_world(|world| world.executor.blocking.successor.take()) {
            // SAFETY: only `yield_to_blocked_worker` sets `successor`, after it has checked that the stack has no frame
            // of code under test. The event loop pins nothing, and `Placeholder` has no size.
            unsafe { std::mem::replace(&mut worker, restore_worker(successor)).recycle_stack() };
        } else {
            let blocked_worker = std::mem::replace(&mut worker, create_worker());
            with_world(|world| world.executor.store_suspended_worker(Box::new(blocked_worker), Box::pin(Placeholder)));
        }
    }
}

pub(super) fn restore_worker(worker: SuspendedWorker) -> Worker {
    *worker.downcast().expect("`run_workers` stored it")
}

/// Returns the backtrace of the suspended thread of `task`. It resumes only for that, and runs no code under test.
///
/// A backtrace at the start of each wait would take ten times as long as the wait.
pub(in crate::task) fn sample_suspended_thread(task: TaskKey) -> Vec<u64> {
    let Some(mut future) = with_world(|world| world.executor.start_probe(&mut world.timeline, task)) else {
        return Vec::new();
    };
    with_world(|world| world.executor.blocking.is_sampling = true);
    if with_world(|world| world.executor.has_own_coroutine(task)) {
        _ = future.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        with_world(|world| world.executor.store_future(task, future));
    } else {
        with_world(|world| world.executor.select_suspended_worker(false));
        let mut worker =
            restore_worker(with_world(|world| world.executor.blocking.successor.take()).expect("it is selected"));
        worker.resume_execution(ResumeReason::Wake);
        with_world(|world| world.executor.store_suspended_worker(Box::new(worker), future));
    }
    with_world(|world| {
        (world.executor.current_task, world.executor.blocking.is_sampling) = (None, false);
        std::mem::take(&mut world.executor.blocking.stack_sample)
    })
}

/// Suspends the caller again afterwards.
#[cold]
#[inline(never)]
pub(super) fn store_stack_sample() -> ResumeReason {
    let backtrace = with_world(|world| world.hooks.capture_backtrace).map(|capture_backtrace| capture_backtrace());
    with_world(|world| world.executor.blocking.stack_sample = backtrace.unwrap_or_default());
    suspend_coroutine()
}

/// The future in the slot of a task whose poll is blocked.
struct Placeholder;

impl Future for Placeholder {
    type Output = ();

    fn poll(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<()> {
        yield_to_blocked_worker(false)
    }
}

impl Drop for Placeholder {
    /// Outside a teardown, only the scheduler drops a placeholder, to abort the current task.
    fn drop(&mut self) {
        if super::can_suspend() {
            yield_to_blocked_worker(true);
        }
    }
}

/// Panics unless the scheduler itself has called the placeholder: the running coroutine is a worker, the slot of the
/// current task is empty, and that task's poll is on another worker.
fn yield_to_blocked_worker(is_aborted: bool) -> ! {
    assert!(is_on_event_loop_stack() && super::can_suspend(), "a placeholder was used outside the scheduler");
    with_world(|world| world.executor.select_suspended_worker(is_aborted));
    suspend_coroutine();
    unreachable!("a discarded worker was resumed")
}
