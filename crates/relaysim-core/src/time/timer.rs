//! One-shot timers on a host's monotonic clock.
//!
//! Invariant: a timer has a pending event exactly when it has a registration and its deadline is finite and has not
//! elapsed. Expiry therefore never needs to write to the timer.

use crate::event::Event;
use crate::host::{IncarnationId, with_owner};
use crate::task::get_waker_task;
use crate::wheel::EntryHandle;
use crate::world::{World, try_with_world};
use relaysim_format::{EventKind, HostId, TaskId};
use std::task::{Context, Poll, Waker};

/// What an expiry wakes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TimerTarget {
    Task(TaskId),
    /// An index into `World::foreign_timers`. The timer owns the entry.
    Foreign(u32),
}

/// The waker of a timer that is polled by a combinator such as `FuturesUnordered`.
pub(crate) struct ForeignTimer {
    waker: Waker,
    task: TaskId,
    owner: IncarnationId,
}

/// A timer that fires at the first tick strictly after its deadline.
#[derive(Debug)]
pub struct Timer {
    deadline_ns: u64,
    target: Option<TimerTarget>,
    event: EntryHandle,
    /// The incarnation that first polled or reset the timer.
    owner: IncarnationId,
}

impl Timer {
    /// Creates a timer for a reading of the monotonic clock. `u64::MAX` never elapses.
    #[inline]
    pub fn new(deadline_ns: u64) -> Self {
        Self { deadline_ns, target: None, event: EntryHandle::default(), owner: IncarnationId::NONE }
    }

    /// The deadline on the monotonic clock.
    #[inline]
    pub fn deadline_ns(&self) -> u64 {
        self.deadline_ns
    }

    /// Whether the monotonic clock has passed the deadline.
    #[inline]
    pub fn is_elapsed(&self) -> bool {
        super::get_monotonic_ns() > self.deadline_ns
    }

    /// Changes the deadline. A waker that waits for the timer keeps waiting for it.
    #[inline]
    pub fn reset(&mut self, deadline_ns: u64) {
        with_owner(self.owner, "timer", |world| {
            self.owner = world.current;
            let had_elapsed = self.has_elapsed(world);
            self.cancel_event(world);
            self.deadline_ns = deadline_ns;
            match self.target {
                Some(_) if had_elapsed => self.release_target(world),
                Some(target) if self.has_elapsed(world) => world.wake_timer_target(target),
                Some(target) => self.schedule_event(world, target),
                None => {}
            }
        });
    }

    /// Returns `Ready` once the deadline has elapsed. Only the waker of the latest call is woken.
    #[inline]
    pub fn poll_elapsed(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let waker = context.waker();
        with_owner(self.owner, "timer", |world| {
            self.owner = world.current;
            if self.has_elapsed(world) {
                return world.executor.poll_budget(waker);
            }
            let task = get_waker_task(waker);
            match self.target {
                Some(TimerTarget::Task(registered)) if task == Some(registered) => {}
                Some(TimerTarget::Foreign(index)) if world.foreign_timers[index as usize].waker.will_wake(waker) => {}
                _ => self.register_waker(world, waker),
            }
            Poll::Pending
        })
    }

    #[inline]
    fn has_elapsed(&self, world: &World) -> bool {
        world.clock.monotonic_ns() > self.deadline_ns
    }

    fn register_waker(&mut self, world: &mut World, waker: &Waker) {
        self.deregister(world);
        let target = get_waker_task(waker).map(TimerTarget::Task).unwrap_or_else(|| {
            let task = world.executor.current_task.unwrap_or(TaskId(0));
            let timer = ForeignTimer { waker: waker.clone(), task, owner: world.current };
            TimerTarget::Foreign(world.foreign_timers.insert(timer) as u32)
        });
        self.target = Some(target);
        self.schedule_event(world, target);
    }

    #[inline]
    fn deregister(&mut self, world: &mut World) {
        self.cancel_event(world);
        self.release_target(world);
    }

    #[inline]
    fn schedule_event(&mut self, world: &mut World, target: TimerTarget) {
        if self.deadline_ns != u64::MAX {
            world.counters.timer_count += 1;
            self.event = world.events.schedule(world.clock.get_expiry_tick(self.deadline_ns), Event::Timer(target));
        }
    }

    #[inline]
    fn cancel_event(&self, world: &mut World) {
        if self.target.is_some() && self.deadline_ns != u64::MAX && !self.has_elapsed(world) {
            world.events.cancel(self.event);
        }
    }

    #[inline]
    fn release_target(&mut self, world: &mut World) {
        if let Some(TimerTarget::Foreign(index)) = self.target.take() {
            world.executor.defer_drop(world.foreign_timers.remove(index as usize).waker);
        }
    }
}

impl Drop for Timer {
    #[inline]
    fn drop(&mut self) {
        if self.target.is_some() {
            try_with_world(|world| self.deregister(world));
        }
    }
}

impl World {
    #[inline]
    pub(crate) fn expire_timer(&mut self, target: TimerTarget) {
        let task = match target {
            TimerTarget::Task(task) => task,
            TimerTarget::Foreign(index) => {
                let timer = &self.foreign_timers[index as usize];
                if !self.incarnation(timer.owner).is_alive {
                    return;
                }
                timer.task
            }
        };
        self.executor.cause_index = self.record_event(HostId::NONE, EventKind::Timer { task }, &[]);
        self.wake_timer_target(target);
    }

    #[inline]
    fn wake_timer_target(&mut self, target: TimerTarget) {
        match target {
            TimerTarget::Task(task) => self.executor.wake_task(task),
            TimerTarget::Foreign(index) => self.executor.wake(self.foreign_timers[index as usize].waker.clone()),
        }
    }
}
