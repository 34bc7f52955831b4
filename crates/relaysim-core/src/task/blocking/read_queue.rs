//! Orders the threads that block in reads of one socket, so that an event wakes one of them, as on Linux.

use super::can_wait;
use crate::task_key::TaskKey;
use crate::world::{World, create_waker, with_world};
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::os::fd::RawFd;
use std::task::Waker;

/// The position of the current task among the readers of a socket. Only the first one may watch the socket.
pub struct QueuedReader {
    descriptor: RawFd,
    task: TaskKey,
}

impl QueuedReader {
    /// Joins the queue of the socket with the original `descriptor`. Returns `None` where the caller cannot wait.
    pub fn new(descriptor: RawFd) -> Option<Self> {
        let task = can_wait().then(crate::task::get_current_key)??;
        with_world(|World { executor, .. }| {
            match executor.get_process(executor.get_thread_owner()).threads.read_queues.entry(descriptor) {
                Entry::Occupied(mut queue) => queue.get_mut().1.push_back(task),
                Entry::Vacant(entry) => _ = entry.insert((task, VecDeque::new())),
            }
        });
        Some(Self { descriptor, task })
    }

    /// Whether no other reader has waited for longer.
    pub fn is_first(&self) -> bool {
        with_world(|World { executor, .. }| {
            executor.get_process(executor.get_thread_owner()).threads.read_queues[&self.descriptor].0 == self.task
        })
    }

    /// Leaves the queue. If another reader becomes the first, the caller must wake the result or watch the socket with it.
    #[must_use]
    pub fn leave_queue(self) -> Option<Waker> {
        let next_task = with_world(|World { executor, .. }| {
            let queues = &mut executor.get_process(executor.get_thread_owner()).threads.read_queues;
            let (first_task, later_tasks) = queues.get_mut(&self.descriptor).expect("the reader is queued");
            if *first_task != self.task {
                later_tasks.retain(|&task| task != self.task);
                return None;
            }
            let next_task = later_tasks.pop_front().inspect(|&task| *first_task = task);
            if next_task.is_none() {
                queues.remove(&self.descriptor);
            }
            next_task
        });
        next_task.map(|task| Waker::clone(&create_waker(task)))
    }
}
