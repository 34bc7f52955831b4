//! The core's part of a tokio runtime: which resources its tasks can use, and whether it has shut down.
//!
//! Each incarnation has a default group, which has every resource and never closes. A created group takes over the entry of a
//! closed one of its process, with the next generation. The sockets and timers of that one still find their owner there.

use super::Executor;
use super::context::Selection;
use super::incarnation::IncarnationId;
use super::reactor::Reactor;
use super::table::BoxedFuture;
use rustc_hash::FxHashMap;
use std::any::Any;
use std::collections::VecDeque;
use std::fmt::Debug;
use std::rc::Rc;
use std::sync::Arc;

/// What the tasks of a group can do.
#[derive(Clone, Copy, Debug)]
pub struct GroupOptions {
    /// Whether they can create timers.
    pub has_timers: bool,
    /// Whether they can create sockets and signal listeners.
    pub has_io: bool,
    /// Whether their timers fire at a deadline that is a whole millisecond, instead of after it.
    pub has_paused_clock: bool,
    /// Whether they run on the main thread while that is in `block_on`.
    pub uses_main_thread: bool,
    /// How many of them can be in a poll at one time. `usize::MAX` stands for a machine with any number of CPUs.
    // The unused word of an `Option` could hold a stale pointer, which would keep the stack of a dead process.
    pub max_parallel_polls: usize,
}

#[derive(Default)]
pub(crate) struct TaskGroupTable {
    created_groups: Vec<CreatedGroup>,
    /// Stands in for the reactor of each group whose entry has been reused.
    discarded_reactor: Reactor,
}

/// What a process knows about its groups.
#[derive(Default)]
pub(crate) struct ProcessGroups {
    default_state: Option<Rc<dyn Any>>,
    /// Its main function starts without a runtime.
    pub(crate) is_default_unused: bool,
    /// The first created group with I/O, and how many there have been.
    first_io_group: Option<TaskGroup>,
    io_group_count: usize,
    /// The first created multi-thread group.
    first_worker_group: Option<TaskGroup>,
    /// The first group of each of its entries.
    first_generations: Vec<TaskGroup>,
    /// The closed groups whose entries have not been reused.
    closed_groups: VecDeque<TaskGroup>,
    /// The number of unfinished operations of `tokio::fs` of each group that has one.
    pub(crate) file_operation_counts: FxHashMap<TaskGroup, usize>,
}

impl ProcessGroups {
    /// Whether the process has had a multi-thread runtime.
    pub(super) fn has_workers(&self) -> bool {
        !self.is_default_unused || self.first_worker_group.is_some()
    }
}

/// Joins the queue of the blocking pool of a group. The output of the result occupies a thread until it is dropped.
pub type PoolCallback = fn(TaskGroup) -> BoxedFuture<Box<dyn Any>>;

struct CreatedGroup {
    group: TaskGroup,
    owner: IncarnationId,
    options: GroupOptions,
    is_closed: bool,
    reactor: Reactor,
    pool_callback: Option<PoolCallback>,
    worker_name: Option<Arc<str>>,
    /// `None` once its process has ended, or a later group has replaced it.
    state: Option<Rc<dyn Any>>,
}

impl CreatedGroup {
    fn take_state(&mut self) -> Option<Rc<dyn Any>> {
        self.worker_name = None;
        self.state.take()
    }
}

impl TaskGroupTable {
    #[inline]
    fn get_created_group(&self, group: TaskGroup) -> Option<&CreatedGroup> {
        group.get_created_index().map(|index| &self.created_groups[index])
    }

    pub(crate) fn get_owner(&self, group: TaskGroup) -> IncarnationId {
        self.get_created_group(group).map_or(IncarnationId(group.0), |group| group.owner)
    }

    #[inline]
    pub(crate) fn get_options(&self, group: TaskGroup) -> GroupOptions {
        let default_options = GroupOptions {
            has_timers: true,
            has_io: true,
            has_paused_clock: false,
            uses_main_thread: true,
            max_parallel_polls: usize::MAX,
        };
        self.get_created_group(group).map_or(default_options, |group| group.options)
    }

    #[inline]
    pub(crate) fn is_closed(&self, group: TaskGroup) -> bool {
        self.get_created_group(group).is_some_and(|entry| entry.is_closed | (entry.group != group))
    }

    #[inline]
    pub(crate) fn get_reactor(&mut self, group: TaskGroup) -> &mut Reactor {
        let entry = &mut self.created_groups[group.get_created_index().expect("a default group needs no driver")];
        if entry.group == group {
            return &mut entry.reactor;
        }
        std::hint::cold_path();
        self.discarded_reactor = Reactor::new(1, 0);
        &mut self.discarded_reactor
    }

    /// Returns `None` for a default group, whose pool has no limit.
    pub(crate) fn get_pool_callback(&mut self, group: TaskGroup) -> Option<&mut Option<PoolCallback>> {
        group.get_created_index().map(|index| &mut self.created_groups[index].pool_callback)
    }

    /// The name that the tasks of a created group see on the workers of their process.
    pub(crate) fn get_worker_name(&mut self, group: TaskGroup) -> Option<&mut Option<Arc<str>>> {
        group.get_created_index().map(|index| &mut self.created_groups[index].worker_name)
    }
}

/// A group of one incarnation. Use by another incarnation ends the run as `stale_handle`.
// The field is the index of the incarnation whose default group this is, or `CREATED_BIT`, a generation and
// an index into `created_groups`. One comparison therefore validates a resource of a default group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TaskGroup(u32);

impl TaskGroup {
    const CREATED_BIT: u32 = 1 << 31;
    const GENERATION_UNIT: u32 = 1 << 24;

    /// The group of the set-up function, and of code outside a run.
    pub(crate) const SET_UP: Self = Self::get_default(IncarnationId::NONE);

    #[inline]
    pub(crate) const fn get_default(owner: IncarnationId) -> Self {
        Self(owner.0)
    }

    #[inline]
    fn get_created_index(self) -> Option<usize> {
        self.0.checked_sub(Self::CREATED_BIT).map(|bits| (bits % Self::GENERATION_UNIT) as usize)
    }

    /// Returns `None` for the last generation, whose entry is never reused.
    fn get_next_generation(self) -> Option<Self> {
        self.0.checked_add(Self::GENERATION_UNIT).map(Self)
    }

    /// Whether this is the default group of an incarnation.
    #[inline]
    pub fn is_default(self) -> bool {
        self.get_created_index().is_none()
    }
}

impl Executor {
    #[inline]
    pub(crate) fn get_current_group(&mut self) -> Option<TaskGroup> {
        match self.blocking.get_task_context().group {
            Selection::None => None,
            // A guard that is held across an `await` must not affect other incarnations.
            Selection::Some(group) if self.task_groups.get_owner(group) == self.current_incarnation => Some(group),
            _ => Some(TaskGroup::get_default(self.current_incarnation)),
        }
    }

    fn find_owner_groups(&self, group: TaskGroup) -> Option<&ProcessGroups> {
        self.find_process(self.task_groups.get_owner(group)).map(|process| &process.groups)
    }

    /// Returns `None` if the main function of `owner` starts without a runtime.
    pub(crate) fn find_default_group(&self, owner: IncarnationId) -> Option<TaskGroup> {
        self.find_process(owner)
            .filter(|process| !process.groups.is_default_unused)
            .map(|_| TaskGroup::get_default(owner))
    }

    /// Whether the process of `group` has never had another group with I/O.
    pub(crate) fn is_only_io_group(&self, group: TaskGroup) -> bool {
        self.find_owner_groups(group).is_some_and(|groups| {
            groups.is_default_unused && groups.io_group_count == 1 && groups.first_io_group == Some(group)
        })
    }

    /// Whether the process of the multi-thread `group` has created another one before it.
    pub(crate) fn has_earlier_workers(&self, group: TaskGroup) -> bool {
        self.find_owner_groups(group).and_then(|groups| groups.first_worker_group).is_some_and(|first| first != group)
    }

    #[inline]
    pub(crate) fn find_group_state(&self, group: TaskGroup) -> Option<Rc<dyn Any>> {
        match self.task_groups.get_created_group(group) {
            Some(group) => group.state.clone(),
            None => self.find_owner_groups(group)?.default_state.clone(),
        }
    }

    /// Sets the state of the default group `group`, which has none.
    pub(crate) fn set_default_state(&mut self, group: TaskGroup, state: Rc<dyn Any>) {
        self.get_process(self.task_groups.get_owner(group)).groups.default_state = Some(state);
    }

    /// Removes a closed group of the current process whose state only the table has, and for which `is_unused` is true.
    ///
    /// A call examines two groups, so the entries stay proportional to the groups that are in use.
    fn take_unused_group(&mut self, is_unused: impl Fn(&dyn Any) -> bool) -> Option<TaskGroup> {
        let closed_groups = &mut self.processes[self.current_incarnation.index()].as_mut()?.groups.closed_groups;
        (0..2).find_map(|_| {
            let group = closed_groups.pop_front()?;
            let state = self.task_groups.get_created_group(group)?.state.as_ref()?;
            let is_unused = Rc::strong_count(state) == 1 && is_unused(&**state);
            closed_groups.extend((!is_unused).then_some(group));
            is_unused.then_some(group)
        })
    }

    /// Returns the group, and the state that it replaces. The caller drops that once the world is not borrowed.
    pub(crate) fn create_group(
        &mut self,
        options: GroupOptions,
        state: Rc<dyn Any>,
        is_unused: impl Fn(&dyn Any) -> bool,
        now_ns: u64,
    ) -> (TaskGroup, Option<Rc<dyn Any>>) {
        let unused_group = self.take_unused_group(is_unused);
        let entries = &mut self.task_groups.created_groups;
        let unused_entry = unused_group.and_then(|group| entries.get_mut(group.get_created_index()?));
        let unused_state = unused_entry.and_then(CreatedGroup::take_state);
        let group = unused_group.and_then(TaskGroup::get_next_generation).unwrap_or_else(|| {
            let entry_count = entries.len() as u32;
            assert!(entry_count < TaskGroup::GENERATION_UNIT, "a run can have at most {entry_count} runtimes");
            TaskGroup(TaskGroup::CREATED_BIT | entry_count)
        });
        let entry = CreatedGroup {
            group,
            owner: self.current_incarnation,
            options,
            is_closed: false,
            reactor: Reactor::new(if options.uses_main_thread { 0 } else { options.max_parallel_polls }, now_ns),
            pool_callback: None,
            worker_name: None,
            state: Some(state),
        };
        match group.get_created_index().and_then(|index| entries.get_mut(index)) {
            Some(unused_entry) => *unused_entry = entry,
            None => {
                entries.push(entry);
                self.get_current_process().groups.first_generations.push(group);
            }
        }
        let groups = &mut self.get_current_process().groups;
        if !options.uses_main_thread {
            groups.first_worker_group.get_or_insert(group);
        }
        if options.has_io {
            groups.io_group_count += 1;
            let first_group = *groups.first_io_group.get_or_insert(group);
            // Its signal listeners no longer need its own driver.
            if groups.io_group_count == 2 {
                self.wake_reactor_waiters(first_group);
            }
        }
        (group, unused_state)
    }

    /// Removes the states of the groups of the current process, whose tasks have been dropped.
    pub(crate) fn take_group_states(&mut self) -> Vec<Rc<dyn Any>> {
        let groups = std::mem::take(&mut self.get_current_process().groups.first_generations).into_iter();
        groups.filter_map(|group| self.task_groups.created_groups[group.get_created_index()?].take_state()).collect()
    }

    pub(crate) fn close_group(&mut self, group: TaskGroup) {
        let index = group.get_created_index().expect("a default group cannot be closed");
        let CreatedGroup { owner, options, ref mut is_closed, .. } = self.task_groups.created_groups[index];
        *is_closed = true;
        self.get_process(owner).groups.closed_groups.push_back(group);
        if options.has_timers || options.has_io {
            self.wake_resource_waiters(group);
        }
    }
}
