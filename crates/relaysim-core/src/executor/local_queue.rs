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
}
