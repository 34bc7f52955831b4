//! Spawning a task and receiving its output.

use super::blocking::can_suspend;
use super::context::with_visible_id;
use super::get_current_key;
use super::panics::{PanicPayload, TaskPanic, drop_task_value, store_panic};
use super::unwinding::{catch_unwind, has_fatal_panic};
use crate::executor::{Affinity, BoxedFuture, IncarnationId};
use crate::outcome::reject_usage;
use crate::task_key::TaskKey;
use crate::world::{create_waker, try_with_world, update_world, with_world};
use relaysim_model::TaskId;
use std::any::Any;
use std::fmt::Debug;
use std::panic::{AssertUnwindSafe, Location};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

/// The task was aborted, had an allowed panic, or its process ended, before it completed.
///
/// [Example](../../relaysim/runtime/index.html#name-lookup-tcp-and-tasks).
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the task was cancelled")]
pub struct Cancelled;

pin_project_lite::pin_project! {
    // An `async` block would store `future` twice.
    struct JoinableTask<F> {
        #[pin]
        future: F,
    }
}

impl<F: Future<Output: 'static>> Future for JoinableTask<F> {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let poll = || self.project().future.poll(context).map(|output| store_output(Box::new(output)));
        catch_unwind(AssertUnwindSafe(poll)).unwrap_or_else(|payload| {
            store_panic(get_current_key(), payload);
            Poll::Ready(())
        })
    }
}

fn store_output(output: Box<dyn Any>) {
    let mut output = Some(output);
    with_world(|world| {
        let expiry = world.executor.find_expiry(world.timeline.counters.poll_count);
        if let Some(entry) = world.executor.current_task.and_then(|task| world.executor.register_join(task)) {
            (entry.output, entry.expiry) = (output.take(), expiry);
        }
    });
}

/// Runs `future` as a task of the current incarnation. By default, a panic in it fails the run.
///
/// [Example](../../relaysim/runtime/index.html#name-lookup-tcp-and-tasks).
#[inline]
#[track_caller]
pub fn spawn<F: Future + 'static>(future: F) -> JoinHandle<F::Output> {
    spawn_with(future, |future, location| spawn_boxed(future, location, Affinity::Pinned))
}

/// As [`spawn`], with [`Affinity::Parallel`].
#[inline]
#[track_caller]
pub fn spawn_parallel<F: Future + 'static>(future: F) -> JoinHandle<F::Output> {
    spawn_with(future, |future, location| spawn_boxed(future, location, Affinity::Parallel))
}

/// As [`spawn`], with [`Affinity::Main`].
#[inline]
#[track_caller]
pub fn spawn_local<F: Future + 'static>(future: F) -> JoinHandle<F::Output> {
    spawn_with(future, |future, location| spawn_boxed(future, location, Affinity::Main))
}

/// As [`spawn`]. `start_task` passes its arguments to [`spawn_boxed`], and may wrap the future first.
#[inline]
#[track_caller]
pub fn spawn_with<F: Future + 'static>(
    future: F,
    start_task: impl FnOnce(BoxedFuture, &'static Location<'static>) -> AbortHandle,
) -> JoinHandle<F::Output> {
    JoinHandle {
        abort_handle: start_task(Box::pin(JoinableTask { future }), Location::caller()),
        downcast: Some(|output| *output.downcast().expect("the task stored it")),
    }
}

/// Starts the task of a call of [`spawn_with`]. A dead incarnation's `Drop` code spawns nothing.
pub fn spawn_boxed(future: BoxedFuture, location: &'static Location<'static>, affinity: Affinity) -> AbortHandle {
    let (current, is_alive) =
        with_world(|world| (world.executor.get_current_incarnation(), world.executor.is_current_alive()));
    if current == IncarnationId::NONE {
        reject_usage(location, "the set-up function spawned a task; spawn it inside a host or client");
    }
    if !is_alive {
        return AbortHandle { key: TaskKey::NONE, id: TaskId::new(u32::MAX, 0) };
    }
    let (key, id) =
        with_world(|world| world.executor.spawn_joinable_task(&mut world.timeline, future, location, affinity));
    AbortHandle { key, id }
}

/// Returns the waker of `task` if the scheduler is polling or dropping it, rather than another task or a teardown.
pub fn find_running_waker(task: TaskKey) -> Option<Waker> {
    (can_suspend() && get_current_key() == Some(task)).then(|| Waker::clone(&create_waker(task)))
}

/// Keeps the aborted task alive whose future the scheduler is dropping. `future` replaces that one.
pub fn postpone_abort(future: BoxedFuture) {
    let task = get_current_key().expect("the scheduler is dropping a task");
    with_world(|world| world.executor.store_future(task, future));
}

/// Drops the future or the output of `task`.
#[inline(never)]
fn drop_as_task<T>(task: &AbortHandle, value: T) {
    with_visible_id(task.id, || drop_task_value(task.key, value));
}

type Downcast<T> = fn(Box<dyn Any>) -> T;

/// The output of a task. Dropping the handle detaches the task.
///
/// [Example](../../relaysim/runtime/index.html#name-lookup-tcp-and-tasks).
pub struct JoinHandle<T> {
    abort_handle: AbortHandle,
    /// Avoids a `'static` bound on `T` in the implementation of `Future`. It is `None` after completion.
    downcast: Option<Downcast<T>>,
}

impl<T> Drop for JoinHandle<T> {
    #[inline]
    fn drop(&mut self) {
        detach_task(self.abort_handle());
    }
}

fn detach_task(task: AbortHandle) {
    let key = task.key;
    // `update_world` drops the guard once the world is not borrowed.
    let guard_entry = move |entry| scopeguard::guard(entry, move |entry| drop_as_task(&task, entry));
    update_world(move |world| world.executor.detach_task(key).map(guard_entry));
}

impl<T> JoinHandle<T> {
    /// See [`AbortHandle::abort`].
    pub fn abort(&self) {
        self.abort_handle.abort();
    }

    /// See [`AbortHandle::is_finished`].
    pub fn is_finished(&self) -> bool {
        self.abort_handle.is_finished()
    }

    /// The task's identifier.
    pub fn id(&self) -> TaskId {
        self.abort_handle.id()
    }

    /// Returns a handle that can cancel the task.
    pub fn abort_handle(&self) -> AbortHandle {
        self.abort_handle.clone()
    }

    /// As `poll`. The error is the payload of an allowed panic, or `None` after a cancellation.
    pub fn poll_result(&mut self, context: &mut Context<'_>) -> Poll<Result<T, Option<PanicPayload>>> {
        if !self.is_finished() {
            let waker = with_world(|world| world.executor.clone_waker(context.waker()));
            with_world(|world| world.executor.register_join(self.abort_handle.key)?.waker.replace(waker));
            return Poll::Pending;
        }
        ready!(super::poll_budget(context));
        let entry = with_world(|world| world.executor.detach_task(self.abort_handle.key));
        entry.as_ref().and_then(|entry| entry.expiry).into_iter().for_each(super::record_expiry);
        let downcast = self.downcast.take().expect("JoinHandle polled after completion");
        Poll::Ready(match entry.and_then(|entry| entry.output).map(|output| output.downcast::<TaskPanic>()) {
            Some(Ok(panic)) => Err(Some(panic.0)),
            Some(Err(output)) => Ok(downcast(output)),
            None => Err(None),
        })
    }
}

impl<T> Future for JoinHandle<T> {
    type Output = Result<T, Cancelled>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.get_mut().poll_result(context).map_err(|_| Cancelled)
    }
}

impl<T> std::fmt::Debug for JoinHandle<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("JoinHandle").field(&self.id()).finish()
    }
}

/// Permission to cancel a task.
///
/// [Example](../../relaysim/runtime/index.html#name-lookup-tcp-and-tasks).
#[derive(Clone)]
pub struct AbortHandle {
    key: TaskKey,
    id: TaskId,
}

impl Debug for AbortHandle {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("AbortHandle").field(&self.id).finish()
    }
}

impl AbortHandle {
    /// Makes the scheduler drop the task's future instead of polling it again. A started blocking call continues.
    pub fn abort(&self) {
        let task = self.key;
        update_world(move |world| {
            if !world.executor.has_own_coroutine(task) {
                world.executor.clear_lifo_slot();
                world.executor.abort_task(task);
            }
        });
    }

    /// As [`Self::abort`], but an idle task of the current incarnation is dropped before the call returns.
    pub fn abort_immediately(&self) {
        // The task's destructors must not turn a fatal panic into an abort of the process.
        if !has_fatal_panic()
            && let Some(future) = try_with_world(|world| world.executor.remove_idle_task(self.key)).flatten()
        {
            drop_as_task(self, future);
        }
        self.abort();
    }

    /// Whether the task has completed or been cancelled.
    pub fn is_finished(&self) -> bool {
        try_with_world(|world| !world.executor.is_task_alive(self.key)).unwrap_or(true)
    }

    /// The task's identifier.
    pub fn id(&self) -> TaskId {
        self.id
    }

    /// The executor's handle of the task.
    pub fn key(&self) -> TaskKey {
        self.key
    }
}
