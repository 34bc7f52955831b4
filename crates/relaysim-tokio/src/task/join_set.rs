//! A set of tasks that are joined in order of completion.
//!
//! Each handle is polled once on insertion, with a waker that queues its index. The core wakes a join waker exactly
//! once, when the task finishes, so every queued index names a handle that is ready.

#[cfg(all(tokio_unstable, feature = "tracing"))]
pub use super::builder::JoinSetBuilder as Builder;
use super::{AbortHandle, Id, JoinError, JoinHandle, LocalSet};
use crate::runtime::Handle;
use relaysim_core::task::{poll_budget, with_unconstrained_budget};
use slab::Slab;
use std::collections::VecDeque;
use std::fmt;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};

/// A set of tasks with one output type. Dropping it cancels them.
pub struct JoinSet<T> {
    handles: Slab<JoinHandle<T>>,
    completions: Arc<Mutex<CompletionQueue>>,
}

#[derive(Default)]
struct CompletionQueue {
    indices: VecDeque<usize>,
    join_waker: Option<Waker>,
}

struct CompletionWaker {
    index: usize,
    completions: Arc<Mutex<CompletionQueue>>,
}

impl Wake for CompletionWaker {
    fn wake(self: Arc<Self>) {
        let mut completions = self.completions.lock().unwrap();
        completions.indices.push_back(self.index);
        if let Some(waker) = completions.join_waker.take() {
            drop(completions);
            waker.wake();
        }
    }
}

impl<T> JoinSet<T> {
    /// Creates an empty set.
    pub fn new() -> Self {
        Self { handles: Slab::new(), completions: Arc::default() }
    }

    /// Returns the number of tasks that have not been joined.
    pub fn len(&self) -> usize {
        self.handles.len()
    }

    /// Returns whether every task has been joined.
    pub fn is_empty(&self) -> bool {
        self.handles.is_empty()
    }

    /// Cancels every task. The tasks stay in the set until they are joined.
    pub fn abort_all(&mut self) {
        self.handles.iter().for_each(|(_, handle)| handle.abort());
    }
}

impl<T: Send + 'static> JoinSet<T> {
    /// Adds a task through [`spawn`](super::spawn).
    #[track_caller]
    pub fn spawn<F: Future<Output = T> + Send + 'static>(&mut self, future: F) -> AbortHandle {
        self.insert_handle(super::spawn(future))
    }

    /// Adds a task through [`Handle::spawn`].
    #[track_caller]
    pub fn spawn_on<F: Future<Output = T> + Send + 'static>(&mut self, future: F, handle: &Handle) -> AbortHandle {
        self.insert_handle(handle.spawn(future))
    }

    /// Adds a task through [`spawn_blocking`](super::spawn_blocking).
    #[track_caller]
    pub fn spawn_blocking<F: FnOnce() -> T + Send + 'static>(&mut self, function: F) -> AbortHandle {
        self.insert_handle(super::spawn_blocking(function))
    }

    /// Adds a task through [`Handle::spawn_blocking`].
    #[track_caller]
    pub fn spawn_blocking_on<F: FnOnce() -> T + Send + 'static>(
        &mut self,
        function: F,
        handle: &Handle,
    ) -> AbortHandle {
        self.insert_handle(handle.spawn_blocking(function))
    }
}

impl<T: 'static> JoinSet<T> {
    /// Adds a task through [`spawn_local`](super::spawn_local).
    #[track_caller]
    pub fn spawn_local<F: Future<Output = T> + 'static>(&mut self, future: F) -> AbortHandle {
        self.insert_handle(super::spawn_local(future))
    }

    /// Adds a task through [`LocalSet::spawn_local`].
    #[track_caller]
    pub fn spawn_local_on<F: Future<Output = T> + 'static>(&mut self, future: F, local_set: &LocalSet) -> AbortHandle {
        self.insert_handle(local_set.spawn_local(future))
    }

    fn insert_handle(&mut self, mut handle: JoinHandle<T>) -> AbortHandle {
        let entry = self.handles.vacant_entry();
        let waker =
            Waker::from(Arc::new(CompletionWaker { index: entry.key(), completions: self.completions.clone() }));
        if handle.0.is_finished() {
            waker.wake();
        } else {
            let poll = Pin::new(&mut handle).poll(&mut Context::from_waker(&waker));
            assert!(poll.is_pending(), "unfinished task {} has an output", handle.id());
        }
        entry.insert(handle).abort_handle()
    }

    /// Waits for the next task to finish. Returns `None` if the set is empty.
    pub async fn join_next(&mut self) -> Option<Result<T, JoinError>> {
        poll_fn(|cx| self.poll_join_next(cx)).await
    }

    /// As [`Self::join_next`], with the task's identifier.
    pub async fn join_next_with_id(&mut self) -> Option<Result<(Id, T), JoinError>> {
        poll_fn(|cx| self.poll_join_next_with_id(cx)).await
    }

    /// Removes the task that finished first, if any has finished.
    pub fn try_join_next(&mut self) -> Option<Result<T, JoinError>> {
        Some(self.try_join_next_with_id()?.map(|(_, output)| output))
    }

    /// As [`Self::try_join_next`], with the task's identifier.
    pub fn try_join_next_with_id(&mut self) -> Option<Result<(Id, T), JoinError>> {
        let index = self.completions.lock().unwrap().indices.pop_front()?;
        let mut handle = self.handles.remove(index);
        match with_unconstrained_budget(|| Pin::new(&mut handle).poll(&mut Context::from_waker(Waker::noop()))) {
            Poll::Ready(result) => Some(result.map(|output| (handle.id(), output))),
            Poll::Pending => unreachable!("task {} woke its join waker before it finished", handle.id()),
        }
    }

    /// The polling form of [`Self::join_next`].
    pub fn poll_join_next(&mut self, cx: &mut Context<'_>) -> Poll<Option<Result<T, JoinError>>> {
        self.poll_join_next_with_id(cx).map_ok(|(_, output)| output)
    }

    /// The polling form of [`Self::join_next_with_id`].
    pub fn poll_join_next_with_id(&mut self, cx: &mut Context<'_>) -> Poll<Option<Result<(Id, T), JoinError>>> {
        if self.is_empty() {
            return Poll::Ready(None);
        }
        let mut completions = self.completions.lock().unwrap();
        if completions.indices.is_empty() {
            let _previous_waker = completions.join_waker.replace(cx.waker().clone());
            // The destructor of a waker can finish a task of this set.
            drop(completions);
            return Poll::Pending;
        }
        drop(completions);
        poll_budget(cx).map(|()| self.try_join_next_with_id())
    }

    /// Cancels and joins every task.
    pub async fn shutdown(&mut self) {
        self.abort_all();
        while !self.is_empty() {
            self.join_next().await;
        }
    }

    /// Returns every output in order of completion. Panics if a task was cancelled or has panicked.
    pub async fn join_all(mut self) -> Vec<T> {
        let mut outputs = Vec::with_capacity(self.len());
        while let Some(result) = self.join_next().await {
            match result.map_err(JoinError::try_into_panic) {
                Ok(output) => outputs.push(output),
                Err(Ok(payload)) => std::panic::resume_unwind(payload),
                Err(Err(error)) => panic!("{error}"),
            }
        }
        outputs
    }

    /// Empties the set and leaves the tasks running.
    pub fn detach_all(&mut self) {
        self.handles.clear();
        // Wakers of the detached tasks keep the old queue, so they cannot name a reused index.
        self.completions = Arc::default();
    }
}

impl<T> Drop for JoinSet<T> {
    fn drop(&mut self) {
        self.abort_all();
    }
}

impl<T> Default for JoinSet<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T> fmt::Debug for JoinSet<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("JoinSet").field("len", &self.len()).finish()
    }
}

impl<T: Send + 'static, F: Future<Output = T> + Send + 'static> Extend<F> for JoinSet<T> {
    #[track_caller]
    fn extend<I: IntoIterator<Item = F>>(&mut self, futures: I) {
        for future in futures {
            self.spawn(future);
        }
    }
}

impl<T: Send + 'static, F: Future<Output = T> + Send + 'static> FromIterator<F> for JoinSet<T> {
    #[track_caller]
    fn from_iter<I: IntoIterator<Item = F>>(futures: I) -> Self {
        let mut set = Self::new();
        set.extend(futures);
        set
    }
}
