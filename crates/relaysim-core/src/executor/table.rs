//! Adding tasks to the executor's slots and removing them.
//!
//! Invariant: a slot's generation changes when its task ends, so a stale identifier never names the slot's next task.

use super::Executor;
use super::deadlines::Deadlines;
use super::incarnation::{Incarnation, IncarnationId};
use super::join::JoinInterest;
use super::scheduler::PendingWake;
use crate::task_key::TaskKey;
use crate::timeline::Timeline;
use relaysim_model::{EventKind, SiteId, TaskId};
use relaysim_prefetch::{MIN_TASK_COUNT, SlotHint, WorkingSet};
use std::fmt::Debug;
use std::panic::Location;
use std::pin::Pin;

pub(super) const NO_SLOT: u32 = u32::MAX;
const SLOTS_PER_PAGE: usize = 4096 / size_of::<TaskSlot>();

/// The future of a task.
pub type BoxedFuture<T = ()> = Pin<Box<dyn Future<Output = T>>>;

/// The threads on which a task can run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Affinity {
    /// It has a thread of its own, or selects a worker of a created runtime.
    Parallel,
    /// It runs on any worker of the host's own runtime.
    Worker,
    /// It may share a thread with a preempted task, so it waits for that.
    Pinned,
    /// As `Pinned`, on the thread of the host's main future: while one of them blocks, the others wait.
    Main,
}

impl Affinity {
    #[inline]
    pub(crate) fn is_pinned(self) -> bool {
        matches!(self, Self::Pinned | Self::Main)
    }
}

/// What the scheduler rarely needs of a slot. It is apart, so that the list of a process's tasks occupies few cache lines.
#[derive(Clone, Copy)]
pub(super) struct SlotTag {
    /// The slots of the tasks that the owner has spawned before and after this one and that are alive, or `NO_SLOT`.
    older_index: u32,
    newer_index: u32,
    affinity: Affinity,
    has_own_coroutine: bool,
}

impl SlotTag {
    #[inline]
    fn new(older_index: u32, affinity: Affinity) -> Self {
        Self { older_index, newer_index: NO_SLOT, affinity, has_own_coroutine: false }
    }
}

/// Only the prefetcher uses the second of the two cache lines.
#[repr(C, align(128))]
pub(super) struct TaskSlot {
    /// `None` if the slot is free, or its task is being polled.
    pub(super) future: Option<BoxedFuture>,
    pub(super) generation: u32,
    /// `NONE` if the slot is free.
    pub(super) owner: IncarnationId,
    /// The second part of the task's `TaskId`.
    pub(super) number: u32,
    site_index: u16,
    pub(super) pending_wake: PendingWake,
    pub(super) join_interest: JoinInterest,
    pub(super) deadlines: Deadlines,
    pub(super) hint: SlotHint,
    pub(super) working_set: WorkingSet,
}

const _: () = assert!(size_of::<TaskSlot>() == 128 && std::mem::offset_of!(TaskSlot, working_set) <= 64);

impl TaskSlot {
    #[inline(always)]
    pub(super) fn get_site(&self) -> SiteId {
        SiteId(self.site_index.into())
    }
}

impl Executor {
    #[inline]
    pub(super) fn get_live_slot(&mut self, task: TaskKey) -> Option<&mut TaskSlot> {
        self.slots.get_mut(task.index()).filter(|slot| slot.generation == task.generation())
    }

    /// Returns the index of a new slot. A large table gives `site` a page's worth of adjacent slots.
    #[cold]
    fn add_slots(&mut self, site: SiteId) -> u32 {
        while self.slots.len() >= MIN_TASK_COUNT && !(self.slots.len() + 1).is_multiple_of(SLOTS_PER_PAGE) {
            let index = self.add_slot();
            self.sites.get_site(site).free_slots.push(index);
        }
        self.add_slot()
    }

    fn add_slot(&mut self) -> u32 {
        self.slots.push(TaskSlot {
            future: None,
            generation: 0,
            owner: IncarnationId::NONE,
            number: 0,
            site_index: 0,
            pending_wake: PendingWake::None,
            join_interest: JoinInterest::Detached,
            hint: SlotHint::default(),
            deadlines: Deadlines::EMPTY,
            working_set: WorkingSet::default(),
        });
        self.slot_tags.push(SlotTag::new(NO_SLOT, Affinity::Parallel));
        self.slots.len() as u32 - 1
    }

    #[inline]
    pub(crate) fn is_task_alive(&self, task: TaskKey) -> bool {
        self.slots.get(task.index()).is_some_and(|slot| slot.generation == task.generation())
    }

    #[inline]
    pub(crate) fn get_affinity(&self, task: TaskKey) -> Affinity {
        self.slot_tags[task.index()].affinity
    }

    /// Whether `task` is in a blocking call. Like a thread, it then cannot be aborted.
    #[inline]
    pub(crate) fn has_own_coroutine(&self, task: TaskKey) -> bool {
        let tag = self.slot_tags.get(task.index()).filter(|_| self.has_had_own_coroutine);
        tag.is_some_and(|tag| tag.has_own_coroutine) && self.is_task_alive(task)
    }

    /// Sets the result of [`Self::has_own_coroutine`], and returns the previous one.
    pub(crate) fn set_own_coroutine(&mut self, task: TaskKey, has_own_coroutine: bool) -> bool {
        self.has_had_own_coroutine |= has_own_coroutine;
        self.is_task_alive(task)
            && std::mem::replace(&mut self.slot_tags[task.index()].has_own_coroutine, has_own_coroutine)
    }

    /// Fills the slot of `task`, which `start_next_poll` has emptied.
    #[inline(always)]
    pub(crate) fn store_future(&mut self, task: TaskKey, future: BoxedFuture) {
        std::mem::forget(self.slots[task.index()].future.replace(future));
    }

    /// Adds a runnable, detached task to `owner_id`.
    pub(crate) fn spawn_task(
        &mut self,
        timeline: &mut Timeline,
        owner_id: IncarnationId,
        future: BoxedFuture,
        location: &'static Location<'static>,
        affinity: Affinity,
    ) -> (TaskKey, TaskId) {
        let site = self.sites.intern_location(timeline, location);
        let index = self.sites.get_site(site).free_slots.pop().unwrap_or_else(|| self.add_slots(site));
        let (slot, owner) = (&mut self.slots[index as usize], &mut self.incarnations[owner_id.index()]);
        // A free slot has no future.
        std::mem::forget(slot.future.replace(future));
        (slot.owner, slot.site_index, slot.number) = (owner_id, site.0 as u16, owner.add_task());
        self.prefetcher.record_spawn(slot, index as usize);
        let older_index = std::mem::replace(&mut owner.newest_slot_index, index);
        self.slot_tags[index as usize] = SlotTag::new(older_index, affinity);
        if let Some(older_tag) = self.slot_tags.get_mut(older_index as usize) {
            older_tag.newer_index = index;
        }
        let (task, id, host) =
            (TaskKey::new(index, slot.generation), TaskId::new(owner.host.0, slot.number), owner.host);
        self.enqueue_task(task);
        timeline.record_event(host, EventKind::Spawn { site, task: id, line: location.line() }, &[]);
        (task, id)
    }

    /// Frees the slot of `task`. The caller drops the returned future once the world is not borrowed.
    #[inline]
    pub(crate) fn remove_task(&mut self, task: TaskKey) -> Option<BoxedFuture> {
        let slot = self.get_live_slot(task)?;
        slot.generation += 1;
        slot.pending_wake = PendingWake::None;
        let owner = std::mem::replace(&mut slot.owner, IncarnationId::NONE);
        let (future, site, deadline_count) = (slot.future.take(), slot.get_site(), slot.deadlines.clear());
        if std::mem::replace(&mut slot.join_interest, JoinInterest::Detached) == JoinInterest::Registered {
            self.wake_joiner(task);
        }
        self.deadline_count -= deadline_count;
        let (owner, tag) = (&mut self.incarnations[owner.index()], self.slot_tags[task.index()]);
        owner.task_count -= 1;
        let newer_tag = self.slot_tags.get_mut(tag.newer_index as usize);
        *newer_tag.map_or(&mut owner.newest_slot_index, |tag| &mut tag.older_index) = tag.older_index;
        if let Some(older_tag) = self.slot_tags.get_mut(tag.older_index as usize) {
            older_tag.newer_index = tag.newer_index;
        }
        if task.generation() + 1 < TaskKey::MAX_GENERATION {
            self.sites.get_site(site).free_slots.push(task.index() as u32);
        }
        future
    }

    /// Removes `task`, whose future the scheduler has dropped, unless the destructor has postponed an abort.
    #[inline]
    pub(crate) fn finish_task(&mut self, task: TaskKey) {
        let slot = &self.slots[task.index()];
        if slot.future.is_none() && !(self.get_incarnation(slot.owner).may_lack_thread && self.postpone_end(task)) {
            self.remove_task(task);
        }
    }

    /// Returns whether `task` is busy. It then stays alive without a thread, so that its output follows its cost.
    #[cold]
    fn postpone_end(&mut self, task: TaskKey) -> bool {
        let is_busy = self.is_task_alive(task) && self.is_task_busy(task);
        if is_busy {
            self.slot_tags[task.index()].affinity = Affinity::Parallel;
            self.store_future(task, Box::pin(async {}));
            self.wake_task(task);
        }
        is_busy
    }

    /// As `remove_task`, unless `task` is being polled, is in a blocking call, or belongs to another incarnation.
    pub(crate) fn remove_idle_task(&mut self, task: TaskKey) -> Option<BoxedFuture> {
        let is_running = self.current_task == Some(task) || self.has_suspended_thread(task);
        if is_running || !self.is_task_alive(task) || self.slots[task.index()].owner != self.current_incarnation {
            return None;
        }
        self.remove_task(task)
    }

    /// Returns the identifier of a live task, or of the current one.
    #[inline]
    pub(crate) fn get_task_id(&self, task: TaskKey) -> TaskId {
        TaskId::new(self.get_task_owner(task).host.0, self.slots[task.index()].number)
    }

    pub(crate) fn get_current_task_id(&self) -> Option<TaskId> {
        self.current_task.map(|task| self.get_task_id(task))
    }

    /// Returns the tasks of `owner` in the order of their spawns.
    pub(crate) fn list_tasks(&self, owner: IncarnationId) -> Vec<TaskKey> {
        let (mut tasks, mut index) = (Vec::new(), self.get_incarnation(owner).newest_slot_index);
        while index != NO_SLOT {
            tasks.push(TaskKey::new(index, self.slots[index as usize].generation));
            index = self.slot_tags[index as usize].older_index;
        }
        tasks.reverse();
        tasks
    }

    /// Returns the owner of a live task, or of the current one.
    #[inline]
    pub(crate) fn get_task_owner(&self, task: TaskKey) -> &Incarnation {
        let owner = self.slots[task.index()].owner;
        self.get_incarnation(if owner == IncarnationId::NONE { self.current_incarnation } else { owner })
    }

    /// Returns the spawn location of a live task, or of the current one.
    pub(crate) fn get_spawn_location(&self, task: TaskKey) -> &str {
        self.sites.get_name(self.slots[task.index()].get_site())
    }
}
