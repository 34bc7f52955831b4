//! The tasks of a runtime or a `LocalSet`.
//!
//! Each member is an ordinary core task, so the seeded scheduler orders it with all others. A member is polled, or
//! dropped after an abort, only while its set has a driver that is not blocked.

use super::{Id, TaskMeta};
use relaysim_core::task::{
    AbortHandle, Affinity, BoxedFuture, Driver, TaskKey, ThreadPin, find_running_waker, get_current_key,
    has_fatal_panic, has_task_panicked, postpone_abort, spawn_boxed, yield_as_driver,
};
use relaysim_core::time::get_monotonic_ns;
use slab::Slab;
use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::panic::Location;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};

/// The owner of a [`TaskSet`].
pub(crate) trait Scheduler: Sized + 'static {
    fn get_tasks(&self) -> &TaskSet;

    /// Calls `poll`, which polls the member `task`.
    fn poll_member(self: &Rc<Self>, task: &TaskMeta<'_>, poll: impl FnOnce() -> Poll<()>) -> Poll<()>;

    /// Drops the `future` of a member.
    fn drop_future(self: &Rc<Self>, _future: Option<BoxedFuture>) {}

    /// Called when a member is runnable and no driver can poll it.
    fn request_driver(self: &Rc<Self>) {}

    /// Called when the future of the member `task` has been dropped.
    fn finish_member(&self, _task: &TaskMeta<'_>) {}

    /// Called when a member has left the set.
    fn handle_removal(&self) {}

    /// Starts `future` as a member. In a closed set it is cancelled at once.
    fn spawn_member(
        self: &Rc<Self>,
        future: BoxedFuture,
        location: &'static Location<'static>,
        affinity: Affinity,
    ) -> AbortHandle {
        let tasks = self.get_tasks();
        let index = tasks.members.borrow_mut().insert(None);
        let entry = Some(Entry { scheduler: self.clone(), index, location });
        let member = Member { future: Some(future), entry, state: MemberState::Running };
        let handle = spawn_boxed(Box::pin(member), location, affinity);
        if let Some(entry) = tasks.members.borrow_mut().get_mut(index) {
            *entry = Some(handle.clone());
        }
        if tasks.is_closed.get() {
            handle.abort_immediately();
        }
        handle
    }
}

#[derive(Default)]
pub(crate) struct TaskSet {
    /// An entry is `None` only while its task is being spawned.
    members: RefCell<Slab<Option<AbortHandle>>>,
    drivers: RefCell<Slab<Driver>>,
    /// Members that were woken while no driver could poll them.
    deferred_wakers: RefCell<Vec<Waker>>,
    /// Woken when the set becomes empty or is closed.
    observers: RefCell<Vec<Waker>>,
    /// The waker of the set's latest poll, unless it is that of a task. It can belong to another executor, which blocks the
    /// driver while it waits, and polls the set when it is woken.
    foreign_waker: Cell<Option<Waker>>,
    /// A member waits for the next poll of the set, which has to yield to it.
    pub(super) has_blocked_member: Cell<bool>,
    /// The monotonic time and the waker of the latest poll of a `LocalSet`, whose owner can stop polling it.
    latest_poll: RefCell<Option<(u64, Waker)>>,
    is_closed: Cell<bool>,
    /// `UnhandledPanic::ShutdownRuntime`.
    pub(crate) closes_on_panic: Cell<bool>,
}

impl TaskSet {
    pub(crate) fn count_members(&self) -> usize {
        self.members.borrow().len()
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.is_closed.get()
    }

    /// Frees the unused capacity of a closed set, and takes the rest from a program's allocator.
    pub(crate) fn release_memory(&self) {
        self.members.borrow_mut().shrink_to_fit();
        self.observers.borrow_mut().shrink_to_fit();
        let drivers = relaysim_core::process::call_as_kernel(|| self.drivers.borrow().clone());
        self.drivers.replace(drivers);
    }

    /// Returns the index of `driver`.
    pub(crate) fn add_driver(&self, driver: Driver) -> usize {
        self.wake_deferred_members();
        self.drivers.borrow_mut().insert(driver)
    }

    fn replace_driver(&self, index: usize, driver: Driver) {
        self.wake_deferred_members();
        self.drivers.borrow_mut()[index] = driver;
    }

    /// Returns whether another executor is going to poll the set.
    fn wake_foreign_executor(&self) -> bool {
        if let Some(waker) = self.foreign_waker.take() {
            self.has_blocked_member.set(true);
            waker.wake();
        }
        self.has_blocked_member.get()
    }

    /// Lets the members run for the rest of this instant.
    pub(super) fn record_poll(&self, cx: &Context<'_>) {
        self.latest_poll.replace(Some((get_monotonic_ns(), cx.waker().clone())));
    }

    /// Returns whether the members have to wait for the poll of the set that this requests.
    fn request_poll(&self) -> bool {
        let earlier_poll = self.latest_poll.borrow().as_ref().filter(|poll| poll.0 != get_monotonic_ns()).cloned();
        earlier_poll.map(|(_, waker)| waker.wake()).is_some()
    }

    fn wake_deferred_members(&self) {
        self.deferred_wakers.take().into_iter().for_each(Waker::wake);
    }

    pub(crate) fn find_driver(&self) -> Option<Driver> {
        self.drivers.borrow().iter().map(|(_, driver)| *driver).find(|driver| !driver.is_replaceable())
    }

    /// Passes every member to `abort_task`. One that is in the middle of a poll is dropped when that ends.
    pub(crate) fn close(&self, abort_task: fn(&AbortHandle)) {
        self.is_closed.set(true);
        // A cancelled member removes itself from `members`, so iterate over a copy.
        let members = self.members.borrow().clone();
        members.into_iter().filter_map(|(_, handle)| handle).for_each(|handle| abort_task(&handle));
        self.wake_observers();
    }

    /// Precedes each poll of a driver. Panics, as tokio does, if the panic of a member has closed the set.
    fn check_unhandled_panic(&self, cx: &Context<'_>) {
        assert!(
            !self.closes_on_panic.get() || self.poll_condition(cx, self.is_closed()).is_pending(),
            "a spawned task panicked, and `unhandled_panic` is `ShutdownRuntime`"
        );
    }

    /// Returns `Ready` if the set has no member.
    pub(crate) fn poll_empty(&self, cx: &Context<'_>) -> Poll<()> {
        self.poll_condition(cx, self.count_members() == 0)
    }

    /// Completes when the set is closed and has no member.
    pub(crate) async fn wait_until_drained(&self) {
        poll_fn(|cx| self.poll_condition(cx, self.is_closed() && self.count_members() == 0)).await;
    }

    fn poll_condition(&self, cx: &Context<'_>, is_ready: bool) -> Poll<()> {
        if is_ready {
            return Poll::Ready(());
        }
        if !self.observers.borrow().iter().any(|waker| waker.will_wake(cx.waker())) {
            self.observers.borrow_mut().push(cx.waker().clone());
        }
        Poll::Pending
    }

    fn wake_observers(&self) {
        self.observers.take().into_iter().for_each(Waker::wake);
    }
}

/// Makes a thread a driver of the tasks of a scheduler, from its first poll until it is dropped.
pub(crate) struct DriverGuard<S: Scheduler> {
    scheduler: Rc<S>,
    index: Option<usize>,
    thread_pin: Option<ThreadPin>,
}

impl<S: Scheduler> DriverGuard<S> {
    pub(crate) fn new(scheduler: &Rc<S>) -> Self {
        Self { scheduler: scheduler.clone(), index: None, thread_pin: None }
    }

    /// Calls `poll` as the driver. `is_exclusive` means that no other thread can take over the tasks.
    pub(crate) fn poll_as_driver<T>(
        &mut self,
        is_exclusive: bool,
        cx: &mut Context<'_>,
        poll: impl FnOnce(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        Driver::poll_as_driver(is_exclusive, cx, |driver, cx| {
            let tasks = self.scheduler.get_tasks();
            if tasks.has_blocked_member.take()
                && let Some(index) = self.index
            {
                yield_as_driver(|driver| tasks.replace_driver(index, driver));
            }
            let task_waker = get_current_key().and_then(find_running_waker);
            tasks
                .foreign_waker
                .set(task_waker.filter(|waker| !waker.will_wake(cx.waker())).map(|_| cx.waker().clone()));
            tasks.check_unhandled_panic(cx);
            match self.index {
                Some(index) => tasks.replace_driver(index, driver),
                None => (self.index, self.thread_pin) = (Some(tasks.add_driver(driver)), driver.pin_thread()),
            }
            poll(cx)
        })
    }
}

impl<S: Scheduler> Drop for DriverGuard<S> {
    fn drop(&mut self) {
        if let Some(index) = self.index {
            self.scheduler.get_tasks().drivers.borrow_mut().remove(index);
        }
    }
}

/// Removes a member from its set when dropped, also if the member's destructor panics.
struct Entry<S: Scheduler> {
    scheduler: Rc<S>,
    index: usize,
    location: &'static Location<'static>,
}

impl<S: Scheduler> Entry<S> {
    /// Returns `None` if a dead process tried to spawn this task.
    fn get_meta(&self) -> Option<TaskMeta<'static>> {
        Some(TaskMeta::new(Id(self.scheduler.get_tasks().members.borrow()[self.index].as_ref()?.id()), self.location))
    }

    fn get_task_key(&self) -> Option<TaskKey> {
        self.scheduler.get_tasks().members.borrow()[self.index].as_ref().map(AbortHandle::key)
    }

    /// Calls `poll` on the thread of a driver, or waits until one is free.
    fn poll_on_driver(&self, cx: &mut Context<'_>, poll: impl FnOnce(&mut Context<'_>) -> Poll<()>) -> Poll<()> {
        let tasks = self.scheduler.get_tasks();
        match tasks.find_driver() {
            Some(driver) if driver.is_thread_unavailable() && tasks.wake_foreign_executor() || tasks.request_poll() => {
                tasks.deferred_wakers.borrow_mut().push(cx.waker().clone());
                Poll::Pending
            }
            Some(driver) => driver.poll_task(cx, poll),
            None if tasks.is_closed() && tasks.drivers.borrow().is_empty() => poll(cx),
            None => {
                tasks.deferred_wakers.borrow_mut().push(cx.waker().clone());
                self.scheduler.request_driver();
                Poll::Pending
            }
        }
    }
}

impl<S: Scheduler> Drop for Entry<S> {
    fn drop(&mut self) {
        let tasks = self.scheduler.get_tasks();
        tasks.members.borrow_mut().remove(self.index);
        self.scheduler.handle_removal();
        if tasks.count_members() == 0 {
            tasks.wake_observers();
        }
    }
}

#[derive(PartialEq, Eq)]
enum MemberState {
    Running,
    /// It waits for a free driver, on which it is dropped.
    Aborted,
    /// Its last poll has returned.
    Finished,
}

/// `future` and `entry` are `None` only in the destructor.
struct Member<S: Scheduler> {
    future: Option<BoxedFuture>,
    entry: Option<Entry<S>>,
    state: MemberState,
}

impl<S: Scheduler> Future for Member<S> {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let Self { future: Some(future), entry: Some(entry), state } = &mut *self else {
            unreachable!("only the destructor takes the future")
        };
        let meta = entry.get_meta().expect("a polled task has been spawned");
        let is_aborted = *state == MemberState::Aborted || entry.scheduler.get_tasks().is_closed();
        ready!(entry.poll_on_driver(cx, |cx| match is_aborted {
            true => Poll::Ready(()),
            false => entry.scheduler.poll_member(&meta, || future.as_mut().poll(cx)),
        }));
        *state = MemberState::Finished;
        let tasks = entry.scheduler.get_tasks();
        if tasks.closes_on_panic.get() && has_task_panicked() {
            tasks.close(AbortHandle::abort);
        }
        Poll::Ready(())
    }
}

impl<S: Scheduler> Drop for Member<S> {
    fn drop(&mut self) {
        let (future, entry) = (self.future.take(), self.entry.take().expect("a member is dropped once"));
        let mut driver = None;
        if let Some(waker) = entry.get_task_key().and_then(find_running_waker) {
            if self.state != MemberState::Finished
                && !has_fatal_panic()
                && entry.poll_on_driver(&mut Context::from_waker(&waker), |_| Poll::Ready(())).is_pending()
            {
                return postpone_abort(Box::pin(Self { future, entry: Some(entry), state: MemberState::Aborted }));
            }
            driver = entry.scheduler.get_tasks().find_driver();
        }
        let finish = || {
            entry.scheduler.drop_future(future);
            entry.get_meta().inspect(|meta| entry.scheduler.finish_member(meta));
        };
        match driver {
            Some(driver) => driver.call_function(finish),
            None => finish(),
        }
    }
}
