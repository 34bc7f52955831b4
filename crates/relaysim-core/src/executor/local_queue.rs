//! The wakes that a worker of tokio keeps until its poll returns, so that a poll which blocks delays them.
//!
//! Those are the task in its LIFO slot, and the wakers of `yield_now`. Only a spawn fills the slot here. Any other wake
//! empties it, because it may stand for one of tokio's I/O driver, which another worker would make.

use super::Executor;
use crate::task_key::TaskKey;
use std::task::Waker;

#[derive(Default)]
pub(crate) struct LocalQueue {
    /// The thread is a worker in the poll of a task.
    pub(crate) is_open: bool,
    pub(crate) lifo_task: Option<TaskKey>,
    pub(crate) deferred_wakers: Vec<Waker>,
}

impl Executor {
    /// Lets another worker take the task in the LIFO slot of the current thread.
    #[inline]
    pub(crate) fn clear_lifo_slot(&mut self) {
        self.blocking.thread.local_queue.lifo_task = None;
    }

    /// Stops the task in the LIFO slot of the current thread, until [`Self::release_lifo_task`].
    pub(crate) fn hold_lifo_task(&mut self) {
        self.blocking.held_tasks.extend(self.blocking.thread.local_queue.lifo_task);
    }

    pub(crate) fn release_lifo_task(&mut self) {
        if let Some(task) = self.blocking.thread.local_queue.lifo_task {
            self.blocking.held_tasks.remove(&task);
            self.wake_task(task);
        }
    }

    #[inline]
    pub(crate) fn is_current_task_held(&self) -> bool {
        !self.blocking.held_tasks.is_empty()
            && self.current_task.is_some_and(|task| self.blocking.held_tasks.contains(&task))
    }
}
