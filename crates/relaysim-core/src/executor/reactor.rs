//! When a runtime can notice its timers and sockets: only while one of its threads is between two polls.

use super::waker::OwnedWaker;
use super::{Executor, TaskGroup, WaiterList};
use crate::task_key::TaskKey;
use std::task::{Poll, Waker};

/// A runtime that serves one request has few tasks.
const MAX_POLLING_TASK_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct Reactor {
    /// The tasks that have polled a timer or a socket of the runtime, unless `has_unlisted_poller`.
    polling_tasks: Vec<TaskKey>,
    has_unlisted_poller: bool,
    /// The threads that are in the runtime's `block_on`, or the workers of a multi-thread runtime.
    driver_count: i32,
    /// The polls in progress, or the blocked polls of workers. Each one occupies a driver.
    poll_count: i32,
    /// How often a driver has gone from the reactor to a poll, or would have in tokio.
    pub(crate) turn_count: u32,
    /// A socket has been pending under a foreign waker.
    pub(crate) has_foreign_waiter: bool,
    /// Wakes the waiters of sockets that are not part of the network.
    pub(crate) on_close: Option<fn()>,
    /// The monotonic time since which no driver is free.
    stall_start_ns: u64,
    /// The addresses of the sockets that were not ready while no driver was free.
    stalled_sockets: Vec<usize>,
    /// Woken when a driver becomes free.
    waiters: WaiterList,
    /// The wakers whose sockets have become ready while no driver was free.
    undelivered_wakers: Vec<OwnedWaker>,
}

impl Reactor {
    pub(super) fn new(worker_count: usize, now_ns: u64) -> Self {
        Self { driver_count: worker_count.try_into().unwrap_or(i32::MAX), stall_start_ns: now_ns, ..Self::default() }
    }

    #[inline]
    pub(crate) fn has_driver(&self) -> bool {
        self.driver_count > 0
    }

    #[inline]
    pub(crate) fn is_stalled(&self) -> bool {
        self.driver_count <= self.poll_count
    }

    /// Counts the turn that a driver has in tokio, during a call that completes at once here.
    pub(crate) fn record_omitted_turn(&mut self) {
        self.turn_count = self.turn_count.wrapping_add(self.has_driver().into());
    }

    /// Whether no driver has been free since before `now_ns`.
    #[inline]
    pub(crate) fn has_missed_instant(&self, now_ns: u64) -> bool {
        self.is_stalled() && self.stall_start_ns < now_ns
    }

    /// Whether a timer has not fired although its deadline has elapsed, because the reactor stalled before that.
    #[inline]
    pub(crate) fn has_missed_deadline(&self, deadline_ns: u64, now_ns: u64) -> bool {
        self.is_stalled() && (self.stall_start_ns..now_ns).contains(&deadline_ns)
    }
}

impl Executor {
    /// Adds `[drivers, polls]` to the counts of the reactor of `group`.
    pub(crate) fn update_reactor(&mut self, group: TaskGroup, [drivers, polls]: [i32; 2], now_ns: u64) {
        let reactor = self.task_groups.get_reactor(group);
        if !reactor.is_stalled() {
            reactor.stall_start_ns = now_ns;
            reactor.turn_count = reactor.turn_count.wrapping_add((polls > 0).into());
        }
        reactor.driver_count += drivers;
        reactor.poll_count += polls;
        if !reactor.is_stalled() {
            reactor.stalled_sockets.clear();
            self.wake_reactor_waiters(group);
        }
    }

    pub(super) fn wake_reactor_waiters(&mut self, group: TaskGroup) {
        std::mem::take(&mut self.task_groups.get_reactor(group).waiters).wake_all(self);
        for waker in std::mem::take(&mut self.task_groups.get_reactor(group).undelivered_wakers) {
            self.wake(OwnedWaker { reactor_group: None, ..waker });
        }
    }

    /// Records that `waker` may wait for a timer or a socket of the created `group`.
    #[inline]
    pub(crate) fn record_resource_waker(&mut self, group: TaskGroup, waker: &Waker) {
        let task = self.get_waker_task(waker);
        let Reactor { polling_tasks, has_unlisted_poller: has_unlisted_poller @ false, .. } =
            self.task_groups.get_reactor(group)
        else {
            return;
        };
        match task {
            Some(task) if polling_tasks.contains(&task) => {}
            Some(task) if polling_tasks.len() < MAX_POLLING_TASK_COUNT => polling_tasks.push(task),
            _ => *has_unlisted_poller = true,
        }
    }

    /// Wakes everything that may wait for a timer or a socket of `group`, which has been closed.
    pub(super) fn wake_resource_waiters(&mut self, group: TaskGroup) {
        let reactor = self.task_groups.get_reactor(group);
        if reactor.has_unlisted_poller {
            self.wake_timer_waiters(self.task_groups.get_owner(group));
        } else {
            std::mem::take(&mut reactor.polling_tasks).into_iter().for_each(|task| self.wake_task(task));
        }
        self.wake_reactor_waiters(group);
    }

    pub(crate) fn add_reactor_waiter(&mut self, group: TaskGroup, waker: &Waker) {
        let mut waiters = std::mem::take(&mut self.task_groups.get_reactor(group).waiters);
        waiters.register(self, waker);
        self.task_groups.get_reactor(group).waiters = waiters;
    }

    /// Whether the current poll waits for a socket of a created group that is not its own. It can run without that driver.
    #[inline]
    pub(super) fn is_polling_other_group(&mut self) -> bool {
        self.reactor_group.is_some_and(|group| self.get_current_group() != Some(group))
    }

    /// Wakes the waiter of a socket once a driver of the socket's group is free.
    pub(super) fn wake_through_driver(&mut self, waker: OwnedWaker) {
        // A foreign waker is filtered when it is called.
        let is_task = self.get_waker_task(&waker.inner).is_some();
        if let Some(waker) = if is_task { self.filter_driven_waker(waker) } else { Some(waker) } {
            self.wake(waker);
        }
    }

    /// Returns `waker`, unless it has to wait for a free driver of the group whose socket has woken it.
    pub(super) fn filter_driven_waker(&mut self, waker: OwnedWaker) -> Option<OwnedWaker> {
        let open_group = waker.reactor_group.filter(|&group| !self.task_groups.is_closed(group));
        match open_group.map(|group| self.task_groups.get_reactor(group)) {
            Some(reactor) if reactor.is_stalled() => reactor.undelivered_wakers.push(waker),
            _ => return Some(waker),
        }
        None
    }

    /// Returns `None` if `group` is closed, and `Pending` if the socket at `address` waits for a driver.
    #[inline]
    pub(crate) fn start_resource_poll(&mut self, group: TaskGroup, address: usize, waker: &Waker) -> Poll<Option<()>> {
        if self.task_groups.is_closed(group) {
            return Poll::Ready(None);
        }
        if self.task_groups.get_reactor(group).stalled_sockets.contains(&address) {
            self.add_reactor_waiter(group, waker);
            return Poll::Pending;
        }
        self.record_resource_waker(group, waker);
        self.reactor_group = Some(group);
        self.record_omitted_yield(None);
        Poll::Ready(Some(()))
    }

    /// Keeps a socket that was not ready pending until `group` has a driver.
    #[inline]
    pub(crate) fn finish_resource_poll(&mut self, group: TaskGroup, address: usize, is_pending: bool, waker: &Waker) {
        self.reactor_group = None;
        if !is_pending || self.budget == 0 {
            return;
        }
        let is_foreign = self.get_waker_task(waker).is_none();
        let can_be_driver =
            self.task_groups.get_options(group).uses_main_thread && self.get_current_group() == Some(group);
        let reactor = self.task_groups.get_reactor(group);
        reactor.has_foreign_waiter |= is_foreign;
        if reactor.is_stalled() && !(can_be_driver && reactor.has_driver()) {
            self.task_groups.get_reactor(group).stalled_sockets.push(address);
            self.add_reactor_waiter(group, waker);
        }
    }
}
