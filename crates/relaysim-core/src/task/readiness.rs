//! tokio's cached read readiness, which only a turn of the driver can set again.

use crate::executor::TaskGroup;
use crate::world::with_world;
use std::io::{self, ErrorKind::WouldBlock};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// The turn in which a read has found its socket empty while no driver was free, plus 1, or else 0.
#[derive(Debug, Default)]
pub struct ReadReadiness(AtomicU32);

impl ReadReadiness {
    /// Calls `read`, unless an earlier one was `WouldBlock` and no driver of `group` has been free since.
    #[inline(always)]
    pub fn try_read<T>(&self, group: TaskGroup, read: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let turn = if group.is_default() { 0 } else { get_stalled_turn(group) };
        if turn != 0 && turn == self.0.load(Relaxed) {
            return Err(WouldBlock.into());
        }
        read().inspect_err(|error| self.0.store(if error.kind() == WouldBlock { turn } else { 0 }, Relaxed))
    }

    /// Precedes a wait for readiness. That sees the socket's actual state, so the next read must see it too.
    #[inline(always)]
    pub fn reset_turn(&self, group: TaskGroup) {
        if !group.is_default() {
            self.0.store(0, Relaxed);
        }
    }
}

/// Returns 0 if `group` has a free driver, or is closed.
fn get_stalled_turn(group: TaskGroup) -> u32 {
    with_world(|world| {
        let groups = &mut world.executor.task_groups;
        let is_stalled = !groups.is_closed(group) && groups.get_reactor(group).is_stalled();
        if is_stalled { groups.get_reactor(group).turn_count.wrapping_add(1) } else { 0 }
    })
}
