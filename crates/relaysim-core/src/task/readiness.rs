//! tokio's cached readiness, which only a turn of the driver can set again.

use crate::executor::TaskGroup;
use crate::world::{World, with_world};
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

/// The instant at which a socket of the network was registered, until a poll finds it ready, and then 0.
#[derive(Debug)]
pub struct NetworkReadiness(AtomicU32);

impl NetworkReadiness {
    /// Registers a socket with `group`.
    pub fn new(group: TaskGroup) -> Self {
        Self(if group.is_default() { 0 } else { with_world(|world| get_instant_tag(world)) }.into())
    }

    /// Follows a poll that has found the socket ready. Counts a turn of the driver if tokio may have waited for one.
    ///
    /// Such a socket only becomes ready between instants, so a driver that was free at the start of this one has cached that.
    #[inline(always)]
    pub fn record_ready_poll(&self, group: TaskGroup) {
        if !group.is_default() {
            with_world(|world| {
                let is_new = self.0.load(Relaxed) == get_instant_tag(world);
                self.0.store(0, Relaxed);
                let now_ns = world.timeline.get_monotonic_ns(|| world.executor.get_current_host());
                let reactor = world.executor.task_groups.get_reactor(group);
                if is_new || reactor.has_missed_instant(now_ns) {
                    reactor.record_omitted_turn();
                }
            });
        }
    }
}

/// Returns the low bits of the current tick. The result is never 0.
#[inline]
fn get_instant_tag(world: &World) -> u32 {
    world.timeline.clock.get_current_tick() as u32 | 1 << 31
}

/// Returns 0 if `group` has a free driver, or is closed.
fn get_stalled_turn(group: TaskGroup) -> u32 {
    with_world(|world| {
        let groups = &mut world.executor.task_groups;
        let is_stalled = !groups.is_closed(group) && groups.get_reactor(group).is_stalled();
        if is_stalled { groups.get_reactor(group).turn_count.wrapping_add(1) } else { 0 }
    })
}
