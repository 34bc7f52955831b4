//! Wakes of the executor's own wakers, and deferred calls of foreign ones.

use super::incarnation::IncarnationId;
use super::{Executor, TaskGroup, WakerKey};
use crate::task_key::TaskKey;
use std::task::Waker;

/// A waker, and the incarnation whose statics its code expects.
#[derive(Clone)]
pub(crate) struct OwnedWaker {
    pub(super) inner: Waker,
    pub(super) owner: IncarnationId,
    /// The task that the waker wakes, or that passed a foreign one.
    pub(super) task: TaskKey,
    /// The next waker with this key replaces it in a `WaiterList`.
    pub(super) key: WakerKey,
    /// The created group to whose socket, timer or listener the waker was passed.
    pub(super) reactor_group: Option<TaskGroup>,
}

/// An operation on a foreign waker, which can run arbitrary code and so waits until the world is not borrowed.
pub(super) enum DeferredCall {
    Wake { waker: OwnedWaker, cause_index: u64 },
    Drop(OwnedWaker),
}

impl Executor {
    /// Returns the task that `waker` wakes, or `None` for a foreign waker.
    #[inline]
    pub(super) fn get_waker_task(&self, waker: &Waker) -> Option<TaskKey> {
        std::ptr::eq(waker.vtable(), self.waker_vtable).then(|| TaskKey(waker.data().addr() as u64))
    }

    /// Clones a waker that the current task has passed.
    pub(crate) fn clone_waker(&self, waker: &Waker) -> OwnedWaker {
        OwnedWaker {
            inner: waker.clone(),
            owner: self.get_current_owner(),
            task: self.get_waker_task(waker).or(self.current_task).unwrap_or(TaskKey::NONE),
            key: self.waker_key,
            reactor_group: self.reactor_group,
        }
    }

    pub(crate) fn wake(&mut self, waker: OwnedWaker) {
        match self.get_waker_task(&waker.inner) {
            Some(task) => self.wake_task(task),
            None => self.deferred_calls.push_back(DeferredCall::Wake { waker, cause_index: self.cause_index }),
        }
    }

    pub(crate) fn defer_drop(&mut self, waker: OwnedWaker) {
        self.deferred_calls.push_back(DeferredCall::Drop(waker));
    }

    /// Switches to the owner of the oldest deferred call, and returns that call.
    ///
    /// A process that has ended runs no code, so its waker is leaked.
    pub(crate) fn start_deferred_call(&mut self) -> Option<impl FnOnce() + use<>> {
        let (waker, consume): (_, fn(Waker)) = match self.deferred_calls.pop_front()? {
            DeferredCall::Wake { waker, cause_index } => {
                self.cause_index = cause_index;
                (self.filter_driven_waker(waker)?, Waker::wake)
            }
            DeferredCall::Drop(waker) => (waker, drop),
        };
        if !self.get_incarnation(waker.owner).is_alive {
            std::mem::forget(waker);
            return None;
        }
        self.switch_incarnation(waker.owner);
        Some(move || consume(waker.inner))
    }
}
