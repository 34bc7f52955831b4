//! Groups of tasks that need not be `Send`.

use super::set::{DriverGuard, Scheduler, TaskSet};
use super::{JoinHandle, TaskMeta};
use crate::runtime::{self, Runtime, RuntimeState};
use relaysim_core::task::{AbortHandle, Affinity, BoxedFuture, TaskGroup, replace_local_set, spawn_with};
use std::any::Any;
use std::fmt;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, ready};

fn get_current_set() -> Option<Rc<SetState>> {
    let state = replace_local_set(None);
    replace_local_set(state.clone());
    // A task that holds a `LocalEnterGuard` across an `await` leaves its set current.
    state?.downcast::<SetState>().ok().filter(|state| state.creator.is_none_or(TaskGroup::is_in_current_process))
}

/// Starts `future` in the current `LocalRuntime` or [`LocalSet`]. Without one it panics, except in a host's own runtime.
#[track_caller]
pub fn spawn_local<F: Future + 'static>(future: F) -> JoinHandle<F::Output> {
    let group = TaskGroup::get_current();
    let created_runtime = group.filter(|group| !group.is_default()).map(TaskGroup::get_state::<RuntimeState>);
    if let Some(runtime) = created_runtime.filter(|runtime| runtime.is_local) {
        return JoinHandle(spawn_with(future, |future, location| runtime.spawn_task(future, location)));
    }
    if let Some(state) = get_current_set() {
        return state.spawn_task(future);
    }
    assert!(
        TaskGroup::require_current().is_default(),
        "`spawn_local` called from outside of a `task::LocalSet` or `runtime::LocalRuntime`"
    );
    JoinHandle(relaysim_core::task::spawn_local(future))
}

/// A group of tasks. As a future, it completes when all have finished. Dropping it cancels them.
pub struct LocalSet {
    id: runtime::Id,
    state: Rc<SetState>,
    /// Present from the set's first poll until it completes.
    driver: Option<DriverGuard<SetState>>,
}

struct SetState {
    creator: Option<TaskGroup>,
    tasks: TaskSet,
}

impl SetState {
    #[track_caller]
    fn spawn_task<F: Future + 'static>(self: &Rc<Self>, future: F) -> JoinHandle<F::Output> {
        JoinHandle(spawn_with(future, |future, location| self.spawn_member(future, location, Affinity::Pinned)))
    }

    fn enter_context(self: &Rc<Self>) -> LocalEnterGuard {
        LocalEnterGuard { previous: replace_local_set(Some(self.clone())) }
    }
}

impl Scheduler for SetState {
    fn get_tasks(&self) -> &TaskSet {
        &self.tasks
    }

    fn poll_member(self: &Rc<Self>, _: &TaskMeta<'_>, poll: impl FnOnce() -> Poll<()>) -> Poll<()> {
        let _context = self.enter_context();
        poll()
    }

    fn drop_future(self: &Rc<Self>, future: Option<BoxedFuture>) {
        let _context = self.enter_context();
        drop(future);
    }

    /// The next poll of the set may be the last one of its `block_on`, so it has to wait for the member.
    fn request_driver(self: &Rc<Self>) {
        self.tasks.has_blocked_member.set(true);
    }
}

impl LocalSet {
    /// Creates an empty set.
    pub fn new() -> Self {
        Self {
            id: runtime::Id::generate_unique(),
            state: Rc::new(SetState { creator: TaskGroup::get_current(), tasks: TaskSet::default() }),
            driver: None,
        }
    }

    /// Makes this set the target of [`spawn_local`] until the guard is dropped.
    pub fn enter(&self) -> LocalEnterGuard {
        self.state.enter_context()
    }

    /// Starts `future` as a member of this set.
    #[track_caller]
    pub fn spawn_local<F: Future + 'static>(&self, future: F) -> JoinHandle<F::Output> {
        self.state.spawn_task(future)
    }

    /// Passes [`Self::run_until`] to [`Runtime::block_on`].
    #[track_caller]
    pub fn block_on<F: Future>(&self, runtime: &Runtime, future: F) -> F::Output {
        runtime.block_on(self.run_until(future))
    }

    /// Lets the members run until `future` completes. `future` can call [`spawn_local`].
    pub async fn run_until<F: Future>(&self, future: F) -> F::Output {
        let (mut driver, mut future) = (DriverGuard::new(&self.state), pin!(future));
        poll_fn(|cx| {
            let _context = self.enter();
            self.state.tasks.record_poll(cx);
            let output = driver.poll_as_driver(true, cx, |cx| future.as_mut().poll(cx));
            // Time has passed if `future` has blocked.
            self.state.tasks.record_poll(cx);
            output
        })
        .await
    }

    /// Returns the set's identifier.
    pub fn id(&self) -> runtime::Id {
        self.id
    }

    /// Selects what a panic that the test allows does to the set.
    #[cfg(tokio_unstable)]
    pub fn unhandled_panic(&mut self, behavior: runtime::UnhandledPanic) -> &mut Self {
        self.state.tasks.closes_on_panic.set(matches!(behavior, runtime::UnhandledPanic::ShutdownRuntime));
        self
    }
}

impl Future for LocalSet {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let Self { state, driver, .. } = &mut *self;
        let guard = driver.get_or_insert_with(|| DriverGuard::new(state));
        state.tasks.record_poll(cx);
        ready!(guard.poll_as_driver(true, cx, |cx| state.tasks.poll_empty(cx)));
        *driver = None;
        Poll::Ready(())
    }
}

impl Drop for LocalSet {
    fn drop(&mut self) {
        let _context = self.enter();
        self.driver = None;
        self.state.tasks.close(AbortHandle::abort_immediately);
    }
}

impl Default for LocalSet {
    fn default() -> Self {
        Self::new()
    }
}

impl fmt::Debug for LocalSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LocalSet")
    }
}

/// Restores the previous target of [`spawn_local`] when dropped.
#[must_use]
pub struct LocalEnterGuard {
    previous: Option<Rc<dyn Any>>,
}

impl Drop for LocalEnterGuard {
    fn drop(&mut self) {
        replace_local_set(self.previous.take());
    }
}

impl fmt::Debug for LocalEnterGuard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LocalEnterGuard")
    }
}
