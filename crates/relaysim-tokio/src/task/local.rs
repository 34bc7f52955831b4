//! Groups of tasks that need not be `Send`.
//!
//! Each member is an ordinary core task, so the seeded scheduler orders it with all others. A member is polled only
//! while its set is awaited or inside `run_until`.

use super::JoinHandle;
use crate::runtime::{self, Runtime};
use relaysim_core::task::{AbortHandle, TaskGroup, replace_local_set};
use slab::Slab;
use std::any::Any;
use std::cell::{Cell, RefCell};
use std::fmt;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

fn get_current_set() -> Option<Rc<SetState>> {
    let state = replace_local_set(None);
    replace_local_set(state.clone());
    state?.downcast().ok()
}

/// Starts `future` in the current [`LocalSet`]. Outside one, the host acts as a `LocalRuntime`.
#[track_caller]
pub fn spawn_local<F: Future + 'static>(future: F) -> JoinHandle<F::Output> {
    // A task that holds a `LocalEnterGuard` across an `await` leaves its set current.
    let is_usable = |state: &Rc<SetState>| state.creator.is_none_or(TaskGroup::is_in_current_process);
    match get_current_set().filter(is_usable) {
        Some(state) => state.spawn_member(future),
        None => JoinHandle(relaysim_core::task::spawn(future)),
    }
}

/// A group of tasks. As a future, it completes when all have finished. Dropping it cancels them.
pub struct LocalSet {
    id: runtime::Id,
    state: Rc<SetState>,
    /// Present from the set's first poll until it completes.
    driver: Option<DriverGuard>,
}

#[derive(Default)]
struct SetState {
    creator: Option<TaskGroup>,
    /// An entry is `None` only while its task is being spawned.
    members: RefCell<Slab<Option<AbortHandle>>>,
    driver_count: Cell<usize>,
    /// Members that were woken while `driver_count` was zero.
    deferred_wakers: RefCell<Vec<Waker>>,
    completion_waker: Cell<Option<Waker>>,
}

impl SetState {
    #[track_caller]
    fn spawn_member<F: Future + 'static>(self: &Rc<Self>, future: F) -> JoinHandle<F::Output> {
        let index = self.members.borrow_mut().insert(None);
        let membership = Membership { state: self.clone(), index };
        let handle = JoinHandle(relaysim_core::task::spawn(MemberFuture { future, membership }));
        if let Some(entry) = self.members.borrow_mut().get_mut(index) {
            *entry = Some(handle.0.abort_handle());
        }
        handle
    }

    fn enter_context(self: &Rc<Self>) -> LocalEnterGuard {
        LocalEnterGuard { previous: replace_local_set(Some(self.clone())) }
    }

    fn add_driver(self: &Rc<Self>) -> DriverGuard {
        self.driver_count.update(|count| count + 1);
        self.deferred_wakers.take().into_iter().for_each(Waker::wake);
        DriverGuard(self.clone())
    }
}

impl LocalSet {
    /// Creates an empty set.
    pub fn new() -> Self {
        Self {
            id: runtime::Id::generate_unique(),
            state: Rc::new(SetState { creator: TaskGroup::get_current(), ..SetState::default() }),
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
        self.state.spawn_member(future)
    }

    /// Passes [`Self::run_until`] to [`Runtime::block_on`].
    #[track_caller]
    pub fn block_on<F: Future>(&self, runtime: &Runtime, future: F) -> F::Output {
        runtime.block_on(self.run_until(future))
    }

    /// Lets the members run until `future` completes. `future` can call [`spawn_local`].
    pub async fn run_until<F: Future>(&self, future: F) -> F::Output {
        let _driver = self.state.add_driver();
        let mut future = pin!(future);
        poll_fn(|cx| {
            let _context = self.enter();
            future.as_mut().poll(cx)
        })
        .await
    }

    /// Returns the set's identifier.
    pub fn id(&self) -> runtime::Id {
        self.id
    }
}

impl Future for LocalSet {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        if self.state.members.borrow().is_empty() {
            self.driver = None;
            return Poll::Ready(());
        }
        self.driver = Some(self.state.add_driver());
        self.state.completion_waker.set(Some(cx.waker().clone()));
        Poll::Pending
    }
}

impl Drop for LocalSet {
    fn drop(&mut self) {
        // A cancelled member removes itself from `members`, so iterate over a copy.
        let members = self.state.members.borrow().clone();
        members.into_iter().filter_map(|(_, handle)| handle).for_each(|handle| handle.abort_immediately());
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

struct DriverGuard(Rc<SetState>);

impl Drop for DriverGuard {
    fn drop(&mut self) {
        self.0.driver_count.update(|count| count - 1);
    }
}

struct Membership {
    state: Rc<SetState>,
    index: usize,
}

impl Drop for Membership {
    fn drop(&mut self) {
        self.state.members.borrow_mut().remove(self.index);
        if self.state.members.borrow().is_empty()
            && let Some(waker) = self.state.completion_waker.take()
        {
            waker.wake();
        }
    }
}

pin_project_lite::pin_project! {
    struct MemberFuture<F> {
        #[pin]
        future: F,
        membership: Membership,
    }
}

impl<F: Future> Future for MemberFuture<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        let state = &this.membership.state;
        if state.driver_count.get() == 0 {
            state.deferred_wakers.borrow_mut().push(cx.waker().clone());
            return Poll::Pending;
        }
        let _context = state.enter_context();
        this.future.poll(cx)
    }
}
