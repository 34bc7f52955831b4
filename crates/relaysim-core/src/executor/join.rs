//! The state that a task shares with its `JoinHandle`.
//!
//! A task has join state only while its handle waits or its output is unclaimed, so a spawn is one allocation.

use super::Executor;
use super::table::{Affinity, BoxedFuture};
use super::waker::OwnedWaker;
use crate::task_key::TaskKey;
use crate::timeline::Timeline;
use relaysim_model::TaskId;
use std::any::Any;
use std::panic::Location;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum JoinInterest {
    /// The task has no `JoinHandle`.
    Detached,
    Attached,
    /// The task has a `JoinHandle` and a `JoinEntry`.
    Registered,
}

#[derive(Default)]
pub(crate) struct JoinEntry {
    pub(crate) output: Option<Box<dyn Any>>,
    /// The last timeout whose error the task's final poll has got.
    pub(crate) expiry: Option<&'static Location<'static>>,
    pub(crate) waker: Option<OwnedWaker>,
}

impl Executor {
    /// Returns the entry of a live task that has a handle.
    #[inline]
    pub(crate) fn register_join(&mut self, task: TaskKey) -> Option<&mut JoinEntry> {
        let slot = self.get_live_slot(task).filter(|slot| slot.join_interest != JoinInterest::Detached)?;
        slot.join_interest = JoinInterest::Registered;
        Some(self.joins.entry(task).or_default())
    }

    /// The caller drops the returned entry once the world is not borrowed.
    #[inline]
    pub(crate) fn detach_task(&mut self, task: TaskKey) -> Option<JoinEntry> {
        let interest =
            self.get_live_slot(task).map(|slot| std::mem::replace(&mut slot.join_interest, JoinInterest::Detached));
        if interest == Some(JoinInterest::Attached) { None } else { self.joins.remove(&task) }
    }

    pub(super) fn wake_joiner(&mut self, task: TaskKey) {
        if let Some(waker) = self.joins.get_mut(&task).and_then(|entry| entry.waker.take()) {
            self.wake(waker);
        }
    }

    /// Adds a runnable task with a handle to the current incarnation.
    #[inline]
    pub(crate) fn spawn_joinable_task(
        &mut self,
        timeline: &mut Timeline,
        future: BoxedFuture,
        location: &'static Location<'static>,
        affinity: Affinity,
    ) -> (TaskKey, TaskId) {
        let (task, id) = self.spawn_task(timeline, self.current_incarnation, future, location, affinity);
        self.slots[task.index()].join_interest = JoinInterest::Attached;
        (task, id)
    }
}
