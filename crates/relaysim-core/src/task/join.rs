//! Spawning a task and receiving its output.

use super::executor::spawn_boxed;
use crate::world::try_with_world;
use relaysim_format::TaskId;
use std::panic::Location;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker, ready};

/// The task was aborted, or its process ended, before it completed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the task was cancelled")]
pub struct Cancelled;

struct JoinState<T> {
    output: Option<T>,
    is_finished: bool,
    waker: Option<Waker>,
}

fn lock_state<T>(state: &Mutex<JoinState<T>>) -> MutexGuard<'_, JoinState<T>> {
    state.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Finishes the join when the task is dropped, whether or not it completed.
struct Completion<T>(Arc<Mutex<JoinState<T>>>);

impl<T> Drop for Completion<T> {
    fn drop(&mut self) {
        let mut state = lock_state(&self.0);
        state.is_finished = true;
        if let Some(waker) = state.waker.take() {
            drop(state);
            waker.wake();
        }
    }
}

pin_project_lite::pin_project! {
    // An `async` block would store `future` twice.
    struct JoinableTask<F: Future> {
        #[pin]
        future: F,
        completion: Completion<F::Output>,
    }
}

impl<F: Future> Future for JoinableTask<F> {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let task = self.project();
        let output = ready!(task.future.poll(context));
        lock_state(&task.completion.0).output = Some(output);
        Poll::Ready(())
    }
}

/// Runs `future` as a task of the current incarnation. A panic in it fails the run.
#[track_caller]
pub fn spawn<F: Future + 'static>(future: F) -> JoinHandle<F::Output> {
    let state = Arc::new(Mutex::new(JoinState { output: None, is_finished: false, waker: None }));
    let task =
        spawn_boxed(Box::pin(JoinableTask { future, completion: Completion(state.clone()) }), Location::caller());
    JoinHandle { state, abort_handle: AbortHandle(task) }
}

/// The output of a task. Dropping the handle detaches the task.
pub struct JoinHandle<T> {
    state: Arc<Mutex<JoinState<T>>>,
    abort_handle: AbortHandle,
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
}

impl<T> Future for JoinHandle<T> {
    type Output = Result<T, Cancelled>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let mut state = lock_state(&self.state);
        if state.is_finished {
            ready!(super::poll_budget(context));
            return Poll::Ready(state.output.take().ok_or(Cancelled));
        }
        state.waker = Some(context.waker().clone());
        Poll::Pending
    }
}

impl<T> std::fmt::Debug for JoinHandle<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("JoinHandle").field(&self.id()).finish()
    }
}

/// Permission to cancel a task.
#[derive(Clone, Debug)]
pub struct AbortHandle(TaskId);

impl AbortHandle {
    /// Makes the scheduler drop the task's future instead of polling it again.
    pub fn abort(&self) {
        try_with_world(|world| world.executor.abort_task(self.0));
    }

    /// Whether the task has completed or been cancelled.
    pub fn is_finished(&self) -> bool {
        try_with_world(|world| world.executor.is_finished(self.0)).unwrap_or(true)
    }

    /// The task's identifier.
    pub fn id(&self) -> TaskId {
        self.0
    }
}
