//! Synchronous code that waits. It runs on a coroutine, which takes the role of a thread.
//!
//! Invariant: `BlockingState::yielder` is non-null exactly while code runs on a coroutine, and refers to that one.
#![allow(unsafe_code)]

use super::waker::create_waker;
use super::{BoxedFuture, get_current_id, with_unconstrained_budget};
use crate::fail_run;
use crate::world::{try_with_world, with_world};
use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, Yielder};
use relaysim_model::{Failure, FailureKind, TaskId};
use rustc_hash::FxHashSet;
use std::future::poll_fn;
use std::mem::{ManuallyDrop, replace, take};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::ptr::NonNull;
use std::task::{Context, Poll, Waker};

/// The default of a main thread on Linux. Only the pages in use are resident.
const STACK_SIZE_BYTES: usize = 8 << 20;

#[derive(PartialEq, Eq)]
enum ResumeReason {
    Wake,
    Kill,
}

#[derive(Default)]
pub(crate) struct BlockingState {
    yielder: Option<NonNull<Yielder<ResumeReason, ()>>>,
    /// A call that never waits returns its stack before the next one starts.
    free_stacks: Vec<DefaultStack>,
    /// The tasks that have a coroutine. Like a thread, such a task cannot be aborted.
    pub(super) tasks: FxHashSet<TaskId>,
}

/// A started coroutine. Only the death of its process drops it before it has returned.
struct BlockingCall<R>(Option<Coroutine<ResumeReason, (), std::thread::Result<R>>>);

impl<R> BlockingCall<R> {
    fn resume_coroutine(&mut self, reason: ResumeReason) -> Option<std::thread::Result<R>> {
        let outer_yielder = with_world(|world| world.blocking.yielder.take());
        let result = self.0.as_mut()?.resume(reason).as_return();
        let free_stack = self.0.take_if(|coroutine| coroutine.done()).map(Coroutine::into_stack);
        with_world(|world| {
            world.blocking.yielder = outer_yielder;
            world.blocking.free_stacks.extend(free_stack);
        });
        result
    }
}

impl<R> Drop for BlockingCall<R> {
    /// Drops the awaited future and leaks the synchronous frames. Unwinding them would abort the run if a destructor
    /// panicked or blocked, and reusing the stack would invalidate pinned values.
    fn drop(&mut self) {
        if self.0.is_some() {
            self.resume_coroutine(ResumeReason::Kill);
            std::mem::forget(self.0.take());
        }
    }
}

/// Calls `function`, inside which [`block_on`] can wait.
pub async fn call_blocking<R: 'static>(function: impl FnOnce() -> R + 'static) -> R {
    let task = get_current_id().expect("a blocking call is polled by a task");
    let is_outermost = with_world(|world| world.blocking.tasks.insert(task));
    let stack = with_world(|world| world.blocking.free_stacks.pop())
        .unwrap_or_else(|| DefaultStack::new(STACK_SIZE_BYTES).expect("cannot map the stack of a blocking call"));
    let mut call = BlockingCall(Some(Coroutine::with_stack(stack, |yielder, _| {
        with_world(|world| world.blocking.yielder = Some(yielder.into()));
        catch_unwind(AssertUnwindSafe(function))
    })));
    let result = poll_fn(|_| call.resume_coroutine(ResumeReason::Wake).map_or(Poll::Pending, Poll::Ready)).await;
    if is_outermost {
        with_world(|world| world.blocking.tasks.remove(&task));
    }
    result.unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}

/// Creates a host's main future and polls it once, as a blocking call. Later polls do not pay for a stack switch.
pub(crate) async fn run_main<T: 'static>(create_main: impl FnOnce() -> BoxedFuture<T> + 'static) -> T {
    let (mut main, first_poll) = call_blocking(|| {
        let mut main = create_main();
        let first_poll = main.as_mut().poll(&mut Context::from_waker(&get_current_waker()));
        (main, first_poll)
    })
    .await;
    let mut first_poll = Some(first_poll);
    poll_fn(move |context| first_poll.take().unwrap_or_else(|| main.as_mut().poll(context))).await
}

fn get_current_waker() -> ManuallyDrop<Waker> {
    get_current_id().map_or_else(|| ManuallyDrop::new(Waker::noop().clone()), create_waker)
}

/// Whether [`block_on`] can wait here.
pub fn can_block() -> bool {
    try_with_world(|world| world.blocking.yielder.is_some() && world.incarnation(world.current).is_alive) == Some(true)
}

/// Returns the output of `future`. If it has to wait outside [`call_blocking`], the run ends as `unsupported`.
#[track_caller]
pub fn block_on<F: Future>(future: F) -> F::Output {
    if !can_block() {
        return poll_without_waiting(future);
    }
    let waker = get_current_waker();
    let outer_budget = with_world(|world| replace(&mut world.executor.budget, super::executor::POLL_BUDGET));
    let mut future = pin!(Some(future));
    loop {
        let pending_future = future.as_mut().as_pin_mut().expect("a killed call is never resumed");
        if let Poll::Ready(output) = pending_future.poll(&mut Context::from_waker(&waker)) {
            with_world(|world| world.executor.budget = outer_budget);
            return output;
        }
        if suspend_coroutine() == ResumeReason::Kill {
            drop(catch_unwind(AssertUnwindSafe(|| future.set(None))));
            suspend_coroutine();
        }
    }
}

fn suspend_coroutine() -> ResumeReason {
    let (yielder, group) = with_world(|world| (world.blocking.yielder, take(&mut world.task_groups.current)));
    // SAFETY: by the module's invariant, the pointer refers to the argument of the coroutine that runs this code.
    let reason = unsafe { yielder.expect("the caller runs on a coroutine").as_ref() }.suspend(());
    with_world(|world| (world.blocking.yielder, world.task_groups.current) = (yielder, group));
    reason
}

#[track_caller]
fn poll_without_waiting<F: Future>(future: F) -> F::Output {
    match with_unconstrained_budget(|| pin!(future).poll(&mut Context::from_waker(Waker::noop()))) {
        Poll::Ready(output) => output,
        Poll::Pending if with_world(|world| !world.incarnation(world.current).is_alive) => {
            std::panic::resume_unwind(Box::new("a destructor of a dead process blocked"))
        }
        Poll::Pending => fail_run(
            Failure::new(FailureKind::Unsupported, "block_on cannot wait in an async task or the set-up function")
                .with_help("await the future, or block inside spawn_blocking or the main function of Sim::add_process"),
        ),
    }
}
