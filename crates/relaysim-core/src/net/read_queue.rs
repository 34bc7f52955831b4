//! Orders the threads that block in reads of one socket, so that an event wakes one of them, as on Linux.

use super::descriptor::Socket;
use crate::executor::RecentObject;
use crate::network::DescriptionId;
use crate::task::blocking::can_wait;
use crate::task_key::TaskKey;
use crate::world::{World, create_waker, with_world};
use std::task::Waker;

/// The position of the current task among the readers of a socket. Only the first one may watch the socket.
pub struct QueuedReader {
    id: DescriptionId,
    task: TaskKey,
}

impl QueuedReader {
    /// Joins the queue of `socket`, which must outlive the result. Returns `None` where the caller cannot wait.
    #[inline]
    pub fn new(socket: &Socket) -> Option<Self> {
        let (task, id) = (can_wait().then(crate::task::get_current_key)??, socket.get_description_id());
        with_world(|world| world.network.descriptors.add_reader(id, task));
        Some(Self { id, task })
    }

    /// Announces the `buffer` of a read that may wait. It affects only speed.
    #[inline]
    pub fn announce_buffer(buffer: *const u8) {
        with_world(|world| world.executor.blocking.suspensions.record_use(RecentObject::WaitTarget, buffer.addr()));
    }

    /// Whether no other reader has waited for longer.
    #[inline]
    pub fn is_first(&self) -> bool {
        with_world(|world| world.network.descriptors.is_first_reader(self.id, self.task))
    }

    /// Leaves the queue. If another reader becomes the first, the caller must wake the result or watch the socket with it.
    #[inline]
    #[must_use]
    pub fn leave_queue(self) -> Option<Waker> {
        let next_task = with_world(|World { network, executor, .. }| {
            let next_task = network.descriptors.remove_reader(self.id, self.task)?;
            if let Some(successor) = network.descriptors.find_second_reader(self.id) {
                executor.blocking.suspensions.set_successor(next_task, successor);
            }
            Some(next_task)
        });
        next_task.map(|task| Waker::clone(&create_waker(task)))
    }
}
