//! Synchronous code that waits while other tasks run.
//!
//! A blocking call has its own coroutine. Any other poll runs on the coroutine of the event loop; see `worker`.

mod coroutine;
mod futex;
mod managed_thread;
mod stack;
mod teardown;
mod worker;

pub use futex::wake_futex;
pub(crate) use futex::with_futex_wait;
pub(crate) use managed_thread::{block_until_ready, can_wait};
pub use managed_thread::{report_thread_panic, spawn_thread, yield_thread};
pub use teardown::{abandon_dead_destructor, is_killed};
pub(crate) use teardown::{call_as_destructor, drop_dead_futures, release_std_locks};
pub(crate) use worker::run_workers;
pub(super) use worker::sample_suspended_thread;

use super::context::{Driver, ThreadPin, poll_driver_unblocked, with_context_field};
use super::thread::call_on_thread;
use super::thread_pool::{PoolGuard, occupy_pool};
use super::unwinding::{catch_unwind, report_waiting_destructor};
use super::{get_current_key, with_unconstrained_budget};
use crate::executor::{
    BoxedFuture, CallContext, Driving, Executor, HeldLocks, IncarnationId, POLL_BUDGET, TaskContext, TaskGroup,
    ThreadPool,
};
use crate::outcome::fail_run;
use crate::task_key::TaskKey;
use crate::world::{World, create_waker, try_with_world, update_world, with_idle_world, with_world};
use coroutine::{Coroutine, ResumeReason, locate_parent_link, read_stack_pointer, suspend_coroutine};
use relaysim_model::{Failure, FailureKind, ThreadSlot};
use stack::StackKind;
use std::any::Any;
use std::future::poll_fn;
use std::mem::{ManuallyDrop, replace};
use std::panic::AssertUnwindSafe;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

/// Replaces the `LocalSet` of the current simulated thread. Outside a run it has no effect.
pub fn replace_local_set(mut local_set: Option<Rc<dyn Any>>) -> Option<Rc<dyn Any>> {
    try_with_world(|world| std::mem::swap(&mut world.executor.blocking.thread.local_set, &mut local_set)).and(local_set)
}

/// A started coroutine. Only the death of its process drops it before it has returned.
struct BlockingCall<R>(Coroutine<R>);

impl<R> Drop for BlockingCall<R> {
    fn drop(&mut self) {
        self.0.resume_execution(ResumeReason::Kill);
    }
}

/// Calls `function` on its own stack. [`block_on`] can wait inside it.
///
/// While it waits, the polls of its task can run on its thread, so they must run no other code under test.
pub fn call_blocking<R: 'static>(function: impl FnOnce() -> R + 'static) -> impl Future<Output = R> {
    call_on_coroutine(StackKind::DEFAULT, move || call_as_thread_root(|| call_on_thread(None, function)))
}

async fn call_on_coroutine<R: 'static>(stack_kind: StackKind, function: impl FnOnce() -> R + 'static) -> R {
    let task = get_current_key().expect("a blocking call is polled by a task");
    let is_outermost = with_world(|world| !world.executor.set_own_coroutine(task, true));
    let mut call = BlockingCall(Coroutine::new(stack_kind, function));
    let output = poll_fn(|_| call.0.resume_execution(ResumeReason::Wake).map_or(Poll::Pending, Poll::Ready)).await;
    if is_outermost {
        with_world(|world| world.executor.set_own_coroutine(task, false));
    }
    output
}

/// Calls `function` in the current poll, exempt from its budget. [`block_on`] can wait inside it.
pub fn block_in_place<R>(function: impl FnOnce() -> R) -> R {
    with_call_context(CallContext::Blocking, || with_unconstrained_budget(function))
}

/// As [`block_in_place`], for the outermost function of a thread.
fn call_as_thread_root<R>(function: impl FnOnce() -> R) -> R {
    with_world(|world| world.executor.blocking.thread.has_synchronous_root = true);
    block_in_place(function)
}

/// Calls the `main` function of a process that starts without a runtime, in the first poll of its main task.
pub(crate) fn call_process_main<R>(main: impl FnOnce() -> R) -> R {
    with_world(|world| {
        world.executor.get_current_process().groups.is_default_unused = true;
        world.executor.blocking.thread.has_synchronous_root = true;
    });
    super::call_outside_runtime(main)
}

fn with_call_context<R>(context: CallContext, function: impl FnOnce() -> R) -> R {
    let set_context = |context| with_world(|world| replace(&mut world.executor.blocking.thread.context, context));
    let _guard = scopeguard::guard(set_context(context), |outer_context| _ = set_context(outer_context));
    function()
}

/// Creates a host's main future and polls it once, as a blocking call. Later polls do not pay for a stack switch.
pub(crate) async fn run_main<E: 'static>(
    create_main: impl FnOnce() -> BoxedFuture<Result<(), E>> + 'static,
) -> Result<(), E> {
    let start_main = || {
        let mut main = create_main();
        let first_poll = main.as_mut().poll(&mut Context::from_waker(&get_current_waker()));
        (main, first_poll, copy_task_context())
    };
    let (mut main, first_poll, mut task_context) =
        call_on_coroutine(StackKind::DEFAULT, || with_call_context(CallContext::Main, start_main)).await;
    let mut first_poll = Some(first_poll);
    // `main` can hold the guard of a runtime across an `await`.
    let mut poll_main = move |context: &mut Context<'_>| {
        let has_guard = || with_world(|world| world.executor.blocking.get_task_context().has_guard());
        if !task_context.has_guard() && !has_guard() {
            let output = main.as_mut().poll(context);
            if has_guard() {
                task_context = with_world(|world| std::mem::take(world.executor.blocking.get_task_context()));
            }
            return output;
        }
        let poll = || (main.as_mut().poll(context), copy_task_context());
        let output;
        (output, task_context) = with_context_field(|context| context, task_context, poll);
        output
    };
    // An error must not wait, because a kill would discard it.
    poll_fn(move |context| first_poll.take().unwrap_or_else(|| poll_main(context))).await?;
    super::wait_for_file_operations(TaskGroup::get_default(with_world(|world| {
        world.executor.get_current_incarnation()
    })))
    .await;
    super::call_outside_runtime(|| block_in_place(super::exit_handlers::run_exit_handlers));
    super::preemption::wait_for_preempted_polls().await;
    Ok(())
}

fn copy_task_context() -> TaskContext {
    with_world(|world| world.executor.blocking.thread.task_context)
}

fn get_current_waker() -> ManuallyDrop<Waker> {
    get_current_key().map_or_else(|| ManuallyDrop::new(Waker::noop().clone()), create_waker)
}

/// Whether [`block_on`] can wait here.
pub fn can_block() -> bool {
    can_suspend() && !is_in_async_code()
}

/// Whether the caller is part of a future of a live process. tokio forbids blocking there.
pub fn is_in_async_code() -> bool {
    can_suspend() && with_world(|world| world.executor.blocking.thread.context.is_async())
}

/// Whether a worker thread of a runtime would run the caller.
pub fn is_on_worker_thread() -> bool {
    can_suspend() && with_world(|world| world.executor.blocking.thread.context == CallContext::Task)
}

/// Whether the caller runs inside a poll of a live task, rather than in set-up, an invariant or a waker.
pub fn can_suspend() -> bool {
    with_idle_world(|world| world.executor.is_in_poll()) == Some(true)
}

/// Returns the output of `future`. Like tokio, it panics in async code. Outside a task it cannot wait.
#[track_caller]
pub fn block_on<F: Future>(future: F) -> F::Output {
    assert!(!is_in_async_code(), "cannot block in async code; use `.await`, spawn_blocking or block_in_place");
    if !can_block() {
        return poll_without_waiting(future);
    }
    let polls_on_main_thread = |world: &mut World| {
        let group = world.executor.get_current_group().filter(|group| !group.is_default());
        world.executor.blocking.thread.context == CallContext::Main
            && group.is_some_and(|group| world.executor.task_groups.get_options(group).uses_main_thread)
    };
    let _pin = with_world(polls_on_main_thread).then(ThreadPin::new);
    wait_as_new_driver(future)
}

/// Lets tasks run on the caller's thread in the middle of its poll. `add_driver` receives their driver, which ends with
/// this call. Where the caller cannot wait, it has no effect.
pub fn yield_as_driver(add_driver: impl Fn(Driver)) {
    let mut start_driver =
        |context: &mut Context<'_>| Driver::poll_as_driver(true, context, |driver, _| Poll::Ready(driver));
    if can_wait() {
        wait_as_new_driver(async {
            add_driver(poll_fn(&mut start_driver).await);
            super::preemption::yield_once().await;
        });
    }
}

fn wait_as_new_driver<F: Future>(future: F) -> F::Output {
    let owner = with_world(|world| world.executor.get_thread_owner());
    let driver = with_world(|world| world.executor.get_process(owner).threads.start_block_on());
    let finish_call =
        move |()| update_world(move |world| world.executor.get_process(owner).threads.finish_block_on(driver));
    let _guard = scopeguard::guard((), finish_call);
    let (driving, mut future) =
        (Driving { id: Some(driver), is_exclusive: false, ..copy_task_context().driving }, pin!(Some(future)));
    let poll_future = |future: Pin<&mut F>, context: &mut Context<'_>| {
        let poll_future = || {
            std::task::ready!(poll_driver_unblocked(Some(driver), context));
            future.poll(context)
        };
        with_call_context(CallContext::BlockOn, || {
            with_context_field(|context| &mut context.driving, driving, poll_future)
        })
    };
    wait_with(future.as_mut(), poll_future)
}

/// Suspends the current task until `future`, which polls no code under test, completes.
///
/// A kill drops `future`, and leaks the caller's frames.
#[inline(always)]
pub(super) fn wait_for_future<F: Future>(future: F) -> F::Output {
    wait_with(pin!(Some(future)), F::poll)
}

/// As [`wait_for_future`], with `poll` for each poll of `state`.
///
/// A resumed thread misses the cache for each line of its frames, so this function keeps few values.
#[inline(always)]
fn wait_with<S, T>(
    mut state: Pin<&mut Option<S>>,
    mut poll: impl FnMut(Pin<&mut S>, &mut Context<'_>) -> Poll<T>,
) -> T {
    let mut wait = Wait::start();
    loop {
        let pending_state = state.as_mut().as_pin_mut().expect("a killed call is never resumed");
        if let Poll::Ready(output) = poll(pending_state, &mut Context::from_waker(&create_waker(wait.task))) {
            wait.finish();
            return output;
        }
        wait.has_waited = true;
        if suspend_task(wait.task, &mut wait.is_aborted) == ResumeReason::Kill {
            abandon_wait(&mut || state.set(None));
        }
    }
}

struct Wait {
    task: TaskKey,
    /// The caller's own driver, which is blocked until the return.
    driver_guard: Option<PoolGuard>,
    outer_budget: u32,
    has_waited: bool,
    is_aborted: bool,
}

impl Wait {
    #[inline(always)]
    fn start() -> Self {
        let task = get_current_key().expect("only a task can wait");
        let driver = with_world(|world| world.executor.blocking.thread.task_context.driving.id);
        let driver_guard = driver.map(ThreadPool::Driver).map(occupy_pool);
        let outer_budget = with_world(|world| replace(&mut world.executor.budget, POLL_BUDGET));
        Self { task, driver_guard, outer_budget, has_waited: false, is_aborted: false }
    }

    #[inline(always)]
    fn finish(&self) {
        with_world(|World { executor, .. }| {
            // The other branches of a cancelled poll make no progress. A thread has no budget, and would poll them forever.
            let is_stopped = self.outer_budget <= POLL_BUDGET && executor.is_poll_cancelled();
            executor.budget = if is_stopped { 0 } else { self.outer_budget };
            // The wait may have consumed an abort, or a wake that was meant for an enclosing future.
            if self.is_aborted
                || self.has_waited && (self.driver_guard.is_some() || !executor.blocking.thread.has_synchronous_root)
            {
                self.repeat_wake(executor);
            }
        });
    }

    #[inline(never)]
    fn repeat_wake(&self, executor: &mut Executor) {
        if self.is_aborted { executor.abort_task(self.task) } else { executor.wake_task(self.task) }
    }
}

/// Calls `drop_state` on the thread of a dead process, which then stays suspended.
#[cold]
#[inline(never)]
fn abandon_wait(drop_state: &mut dyn FnMut()) {
    with_world(|world| world.executor.blocking.has_leaked_frames = true);
    drop(catch_unwind(AssertUnwindSafe(drop_state)));
    suspend_coroutine();
}

/// What a thread gives up while it is suspended.
struct SuspendedState {
    thread: (IncarnationId, ThreadSlot),
    held_locks: HeldLocks,
}

/// Meanwhile, the executor selects the caller's thread for no other task. An abort of the task sets `is_aborted`.
#[inline(always)]
fn suspend_task(task: TaskKey, is_aborted: &mut bool) -> ResumeReason {
    let state = start_suspension(task, read_stack_pointer());
    let reason = suspend_coroutine();
    end_suspension(task, state, reason, is_aborted)
}

#[inline(never)]
fn start_suspension(task: TaskKey, frame_address: usize) -> SuspendedState {
    report_waiting_destructor();
    with_world(|World { executor, .. }| {
        let thread = executor.statics.get_thread();
        executor.blocking.suspensions.start_suspension(task, thread, frame_address, locate_parent_link());
        let thread = executor.occupy_thread();
        executor.suspend_thread();
        SuspendedState { thread, held_locks: executor.take_held_locks() }
    })
}

#[inline(never)]
fn end_suspension(
    task: TaskKey,
    state: SuspendedState,
    mut reason: ResumeReason,
    is_aborted: &mut bool,
) -> ResumeReason {
    while with_world(|world| world.executor.blocking.is_sampling) {
        reason = worker::store_stack_sample();
    }
    if reason == ResumeReason::Wake {
        with_world(|World { executor, .. }| {
            executor.blocking.suspensions.end_suspension(task);
            *is_aborted |= executor.resume_thread();
            executor.release_thread(state.thread);
            executor.restore_held_locks(state.held_locks);
        });
    }
    reason
}

/// Returns `None` if `future` would wait.
#[inline(never)]
pub(crate) fn poll_once<F: Future>(future: F) -> Option<F::Output> {
    let poll = with_unconstrained_budget(|| pin!(future).poll(&mut Context::from_waker(Waker::noop())));
    if let Poll::Ready(output) = poll { Some(output) } else { None }
}

#[track_caller]
fn poll_without_waiting<F: Future>(future: F) -> F::Output {
    match poll_once(future) {
        Some(output) => output,
        None if with_world(|world| !world.executor.is_current_alive()) => {
            std::panic::resume_unwind(Box::new("a destructor of a dead process blocked"))
        }
        None => fail_run(
            Failure::new(FailureKind::Unsupported, "block_on cannot wait in the set-up function or an invariant")
                .with_help("block inside spawn_blocking, block_in_place or Sim::add_process"),
        ),
    }
}
