//! The operations of a [`TaskGroup`] that a tokio runtime calls.

use crate::executor::{BoxedFuture, GroupOptions, PoolCallback, Scope, Selection, TaskGroup};
use crate::host::ThreadKey;
use crate::ownership::with_owner;
use crate::task_key::TaskKey;
use crate::world::{World, try_with_world, update_world, with_world};
use std::any::Any;
use std::fmt::Debug;
use std::io;
use std::num::NonZeroU32;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};

/// The message of an operation that needs a group where there is none. Programs compare it with tokio's.
pub const MISSING_GROUP_MESSAGE: &str =
    "there is no reactor running, must be called from the context of a Tokio 1.x runtime";
/// The message of an operation on a resource of a closed group. Programs compare it with tokio's.
pub const CLOSED_GROUP_MESSAGE: &str = "A Tokio 1.x context was found, but it is being shutdown.";

impl TaskGroup {
    /// Creates a group in the current incarnation. [`Self::get_state`] returns `state`.
    ///
    /// It can drop the state of a closed group, if nothing else has that and `is_unused` returns true. From then on, only the
    /// sockets and timers of that group may use it.
    pub fn new<T: Any>(options: GroupOptions, state: Rc<T>, is_unused: fn(&T) -> bool) -> Self {
        let (group, _unused_state) = with_world(|world| {
            let now_ns = world.timeline.get_monotonic_ns(|| world.executor.get_current_host());
            let is_unused = |state: &dyn Any| state.downcast_ref().is_some_and(is_unused);
            let (group, unused_state) = world.executor.create_group(options, state, is_unused, now_ns);
            if !options.uses_main_thread {
                world.inherit_signal_mask(ThreadKey::Workers(group));
            }
            (group, unused_state)
        });
        group
    }

    /// Returns the caller's group. There is none outside a host, and in a synchronous `main` that has entered none.
    pub fn get_current() -> Option<Self> {
        try_with_world(|world| world.executor.get_current_group())?.filter(|group| *group != Self::SET_UP)
    }

    /// Returns the created group whose worker the caller occupies.
    pub fn get_polling() -> Option<Self> {
        let group = try_with_world(|world| world.executor.blocking.get_task_context().driving.group)?;
        let Selection::Some(group) = group else { return None };
        (!group.is_default() && super::is_on_worker_thread()).then_some(group)
    }

    /// Returns the caller's group. Panics in a host's code that has none.
    #[track_caller]
    pub fn require_current() -> Self {
        try_with_world(|world| world.executor.get_current_group())
            .unwrap_or(Some(Self::SET_UP))
            .expect(MISSING_GROUP_MESSAGE)
    }

    /// As [`Self::require_current`], and panics if the group has no timers.
    #[inline]
    #[track_caller]
    pub(crate) fn require_timers() -> Self {
        let group = Self::require_current();
        assert!(
            group.is_default() || with_world(|world| world.executor.task_groups.get_options(group).has_timers),
            "A Tokio 1.x context was found, but timers are disabled. Call `enable_time` on the runtime builder."
        );
        group
    }

    /// As [`Self::require_current`], and panics if the group has no I/O. Fails if the group is closed.
    #[track_caller]
    pub fn require_io() -> io::Result<Self> {
        let group = Self::require_current();
        assert!(
            group.is_default() || with_world(|world| world.executor.task_groups.get_options(group).has_io),
            "A Tokio 1.x context was found, but IO is disabled. Call `enable_io` on the runtime builder."
        );
        group.check_open().map(|()| group)
    }

    /// Fails if the group is closed.
    #[inline]
    pub fn check_open(self) -> io::Result<()> {
        if !self.is_default() && self.is_closed() { Err(create_closed_error()) } else { Ok(()) }
    }

    /// Calls `poll` of the socket or listener with the unique `address`. Fails if the group is closed.
    ///
    /// Only a free driver notices that it has become ready, so a wait for it is also a wait for a driver.
    #[inline(always)]
    pub fn poll_with_driver<T>(
        self,
        address: usize,
        context: &mut Context<'_>,
        poll: impl FnOnce(&mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if !self.is_default() {
            ready!(with_world(|world| world.executor.start_resource_poll(self, address, context.waker())))
                .ok_or_else(create_closed_error)?;
        }
        let result = poll(context);
        if !self.is_default() {
            with_world(|world| {
                world.executor.finish_resource_poll(self, address, result.is_pending(), context.waker())
            });
        }
        result
    }

    /// Records that a call has found a resource ready, for which it would have waited for a turn of the driver in tokio.
    pub fn record_omitted_turn(self) {
        if !self.is_default() {
            with_world(|world| world.executor.task_groups.get_reactor(self).record_omitted_turn());
        }
    }

    /// Returns a number that changes once a driver can have noticed a new socket. A default group notices it at once.
    pub fn get_turn(self) -> Option<NonZeroU32> {
        let get_count = |world: &mut World| {
            let has_workers = !world.executor.task_groups.get_options(self).uses_main_thread;
            let poll_count = if has_workers { world.timeline.counters.poll_count as u32 } else { 0 };
            world.executor.task_groups.get_reactor(self).turn_count.wrapping_add(poll_count)
        };
        (!self.is_default()).then(|| NonZeroU32::MIN.saturating_add(with_world(get_count)))
    }

    /// Completes when a driver has noticed the sockets of `turn`. Without `waker`, the caller does not wait for that.
    ///
    /// A reader waits only if there is no driver, because a new socket has no data for which a driver would wake it.
    #[cold]
    pub fn poll_next_turn(self, turn: NonZeroU32, waker: Option<&Waker>, is_reader: bool) -> Poll<()> {
        if self.get_turn() != Some(turn) || self.is_closed() {
            return Poll::Ready(());
        }
        with_world(|World { executor, .. }| {
            let is_stalled = executor.task_groups.get_reactor(self).is_stalled();
            match waker {
                _ if is_reader && executor.task_groups.get_reactor(self).has_driver() => return Poll::Ready(()),
                Some(waker) if is_stalled => executor.add_reactor_waiter(self, waker),
                None if is_stalled || !executor.task_groups.get_options(self).uses_main_thread => {}
                _ => return Poll::Ready(()),
            }
            Poll::Pending
        })
    }

    /// Whether this is a created multi-thread group.
    pub fn has_workers(self) -> bool {
        with_world(|world| !world.executor.task_groups.get_options(self).uses_main_thread)
    }

    /// Whether the process has created a multi-thread group before this one.
    pub fn has_earlier_workers(self) -> bool {
        with_world(|world| world.executor.has_earlier_workers(self))
    }

    /// Whether the caller is a poll of a process whose default group uses its workers.
    pub fn has_host_workers(self) -> bool {
        super::blocking::can_suspend()
            && with_world(|world| {
                world.executor.find_default_group(world.executor.task_groups.get_owner(self)).is_some()
            })
    }

    /// Counts the caller as a thread in the `block_on` of a current-thread group, until the result is dropped.
    pub fn add_driver(self) -> impl Drop {
        with_world(|world| world.find_signal_masks().map(|(masks, thread)| masks.drivers.insert(self, thread)));
        self.update_reactor([1, 0])
    }

    /// Counts a poll that occupies such a thread, until the result is dropped.
    pub fn occupy_driver(self) -> impl Drop {
        self.update_reactor([0, 1])
    }

    fn update_reactor(self, counts: [i32; 2]) -> impl Drop {
        let add_counts = move |counts| {
            update_world(move |world| {
                let now_ns = world.timeline.get_monotonic_ns(|| world.executor.get_current_host());
                world.executor.update_reactor(self, counts, now_ns);
            });
        };
        add_counts(counts);
        scopeguard::guard(counts.map(|count| -count), add_counts)
    }

    /// Whether the process has never had another group with I/O.
    pub fn is_only_io_group(self) -> bool {
        with_world(|world| world.executor.is_only_io_group(self))
    }

    /// Whether [`Self::close`] has been called.
    pub fn is_closed(self) -> bool {
        with_world(|world| world.executor.task_groups.is_closed(self))
    }

    /// Makes the timers and sockets of a created group fail, and wakes the tasks that may wait for one.
    pub fn close(self) {
        let on_close = with_world(|world| {
            if let Some((masks, _)) = world.find_signal_masks() {
                masks.remove_thread(ThreadKey::Workers(self));
                masks.drivers.remove(&self);
            }
            world.executor.close_group(self);
            if world.executor.task_groups.get_reactor(self).has_foreign_waiter {
                world.network.wake_group_waiters(&mut world.executor, self);
            }
            world.executor.task_groups.get_reactor(self).on_close
        });
        on_close.inspect(|on_close| on_close());
    }

    /// Makes [`Self::close`] call `callback`.
    pub fn set_close_callback(self, callback: fn()) {
        if !self.is_default() {
            with_world(|world| world.executor.task_groups.get_reactor(self).on_close = Some(callback));
        }
    }

    /// Makes each file operation of a created group wait for the result of `callback`.
    pub fn set_pool_callback(self, callback: PoolCallback) {
        with_world(|world| world.executor.task_groups.get_pool_callback(self).map(|entry| *entry = Some(callback)));
    }

    /// Calls the argument of [`Self::set_pool_callback`].
    pub(super) fn reserve_blocking_thread(self) -> Option<BoxedFuture<Box<dyn Any>>> {
        Some(with_world(|world| *world.executor.task_groups.get_pool_callback(self)?)?(self))
    }

    /// Returns the argument of [`Self::new`]. The state of a default group, or of a dead process, is `T::default()`.
    pub fn get_state<T: Any + Default>(self) -> Rc<T> {
        let state = with_world(|world| world.executor.find_group_state(self));
        let state = state.unwrap_or_else(|| {
            let state = Rc::new(T::default());
            with_world(|world| world.executor.set_default_state(self, state.clone()));
            state
        });
        state.downcast().expect("the states of all groups have one type")
    }

    /// Whether the group belongs to the current incarnation.
    pub fn is_in_current_process(self) -> bool {
        try_with_world(|world| world.executor.task_groups.get_owner(self) == world.executor.get_current_incarnation())
            == Some(true)
    }

    /// Counts the tasks of the group's incarnation, except its main task and its blocking calls.
    pub fn count_process_tasks(self) -> usize {
        with_world(|world| {
            let owner = world.executor.task_groups.get_owner(self);
            let is_spawned = |task: &&TaskKey| {
                Some(**task) != world.hosts.get_host(world.executor.get_incarnation(owner).host).process.main_task
            };
            world
                .executor
                .list_tasks(owner)
                .iter()
                .filter(is_spawned)
                .filter(|&&task| !world.executor.has_own_coroutine(task))
                .count()
        })
    }

    /// Makes this the caller's group until the guard is dropped.
    pub fn enter_scope(self) -> TaskGroupGuard {
        with_owner(with_world(|world| world.executor.task_groups.get_owner(self)), "runtime handle", |world| {
            let context = world.executor.blocking.get_task_context();
            let scope = Scope { task: world.executor.current_task, depth: context.scope.depth + 1 };
            let guard = TaskGroupGuard { scope, outer_scope: context.scope, outer_group: context.group };
            (context.scope, context.group) = (scope, Selection::Some(self));
            guard
        })
    }
}

#[cold]
fn create_closed_error() -> io::Error {
    io::Error::other(CLOSED_GROUP_MESSAGE)
}

/// Restores the previous group when dropped. That panics if a later guard of the same task still exists.
#[derive(Debug)]
#[must_use]
pub struct TaskGroupGuard {
    scope: Scope,
    outer_scope: Scope,
    outer_group: Selection<TaskGroup>,
}

impl Drop for TaskGroupGuard {
    fn drop(&mut self) {
        let inner_scope = try_with_world(|world| {
            let context = world.executor.blocking.get_task_context();
            context.group = self.outer_group;
            std::mem::replace(&mut context.scope, self.outer_scope)
        });
        let is_early = inner_scope.is_some_and(|inner| inner.task == self.scope.task && inner.depth > self.scope.depth);
        assert!(!is_early || std::thread::panicking(), "`EnterGuard` values dropped out of order");
    }
}
