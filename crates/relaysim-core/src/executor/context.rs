//! What tokio keeps per thread, and the drivers and threads that a suspended poll occupies.

use super::group::TaskGroup;
use crate::task_key::TaskKey;
use relaysim_model::TaskId;
use rustc_hash::{FxHashMap, FxHashSet};
use std::fmt::Debug;
use std::task::Waker;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Selection<T> {
    /// That of the current task.
    #[default]
    Default,
    None,
    Some(T),
}

#[derive(Clone, Copy, Default)]
pub(crate) struct TaskContext {
    pub(crate) group: Selection<TaskGroup>,
    /// The latest guard that changed `group`.
    pub(crate) scope: Scope,
    pub(crate) task: Selection<TaskId>,
    pub(crate) driving: Driving,
}

impl TaskContext {
    /// Between polls, a context without a guard is the default one.
    #[inline]
    pub(crate) fn has_guard(&self) -> bool {
        !matches!(self.group, Selection::Default)
    }
}

/// Identifies a [`TaskGroupGuard`] among those of its thread.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Scope {
    pub(crate) task: Option<TaskKey>,
    pub(crate) depth: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum DriverId {
    /// A task that polls a `LocalSet` outside any `block_on` call.
    Task(TaskKey),
    /// The sequence number of a `block_on` call. The executor selects its thread for no other task.
    BlockOn(u64),
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Driving {
    /// The driver of the current poll.
    pub(crate) id: Option<DriverId>,
    /// The group that has polled the current task. Unlike `TaskContext::group`, no guard changes it.
    pub(crate) group: Selection<TaskGroup>,
    /// No other thread can take over the driver's tasks, so the poll can neither block in place nor be preempted.
    pub(crate) is_exclusive: bool,
    /// The panic count of the thread is that of the driver, whose destructor or hook runs the current task.
    pub(crate) is_panicking: bool,
}

#[derive(Default)]
pub(crate) struct DriverTable {
    block_on_count: u64,
    unfinished_calls: FxHashSet<DriverId>,
    /// The number of synchronous waits on each blocked driver, and the wakers of the polls that wait for their end.
    blocked_drivers: FxHashMap<DriverId, (u32, Vec<Waker>)>,
}

impl DriverTable {
    pub(crate) fn start_block_on(&mut self) -> DriverId {
        self.block_on_count += 1;
        self.unfinished_calls.insert(DriverId::BlockOn(self.block_on_count));
        DriverId::BlockOn(self.block_on_count)
    }

    pub(crate) fn finish_block_on(&mut self, driver: DriverId) {
        self.unfinished_calls.remove(&driver);
    }

    pub(crate) fn has_finished(&self, driver: DriverId) -> bool {
        matches!(driver, DriverId::BlockOn(_)) && !self.unfinished_calls.contains(&driver)
    }

    pub(crate) fn block_driver(&mut self, driver: DriverId) {
        self.blocked_drivers.entry(driver).or_default().0 += 1;
    }

    /// The caller wakes the result once the world is not borrowed.
    pub(crate) fn release_driver(&mut self, driver: DriverId) -> Vec<Waker> {
        let (wait_count, wakers) = self.blocked_drivers.get_mut(&driver).expect("the driver is blocked");
        *wait_count -= 1;
        let wakers = std::mem::take(wakers);
        if *wait_count == 0 {
            self.blocked_drivers.remove(&driver);
        }
        wakers
    }

    /// Returns `None` unless `driver` is blocked.
    pub(crate) fn get_wakers(&mut self, driver: Option<DriverId>) -> Option<&mut Vec<Waker>> {
        self.blocked_drivers.get_mut(&driver?).map(|(_, wakers)| wakers)
    }
}

/// The groups that have a blocked thread.
#[derive(Default)]
pub(crate) struct BlockedGroups(FxHashMap<TaskGroup, BlockedGroup>);

struct BlockedGroup {
    thread_count: usize,
    blocked_count: usize,
    /// The polls that wait for a free thread.
    wakers: Vec<Waker>,
}

impl BlockedGroups {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Blocks one of the `thread_count` threads of `group`.
    pub(crate) fn block_thread(&mut self, group: TaskGroup, thread_count: usize) {
        let entry = self.0.entry(group).or_insert(BlockedGroup { thread_count, blocked_count: 0, wakers: Vec::new() });
        entry.blocked_count += 1;
    }

    /// The caller wakes the result once the world is not borrowed.
    pub(crate) fn release_thread(&mut self, group: TaskGroup) -> Vec<Waker> {
        let entry = self.0.get_mut(&group).expect("the group has a blocked thread");
        let wakers = std::mem::take(&mut entry.wakers);
        entry.blocked_count -= 1;
        if entry.blocked_count == 0 {
            self.0.remove(&group);
        }
        wakers
    }

    /// Returns `None` if `group` has a free thread.
    pub(crate) fn get_wakers(&mut self, group: TaskGroup) -> Option<&mut Vec<Waker>> {
        self.0.get_mut(&group).filter(|entry| entry.blocked_count >= entry.thread_count).map(|entry| &mut entry.wakers)
    }
}
