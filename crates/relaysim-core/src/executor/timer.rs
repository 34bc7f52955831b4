//! One-shot timers on a host's monotonic clock.
//!
//! Invariant: a timer has a pending event exactly when its `event_tick` is in the future. Expiry therefore never needs
//! to write to the timer.
//!
//! A change of the clock's rate leaves events at the wrong tick. The timer's next poll moves its event. An early event
//! causes that poll itself; for late events, `wake_timer_waiters` does.

use super::Executor;
use super::group::TaskGroup;
use super::incarnation::IncarnationId;
use super::waker::OwnedWaker;
use crate::task_key::TaskKey;
use crate::timeline::{EntryHandle, Event, Timeline, TimerTarget};
use relaysim_model::{EventKind, TaskId};
use std::fmt::Debug;
use std::num::NonZeroU64;
use std::task::{Poll, Waker};

/// A `TimerTarget` in one word. A task identifier has 60 bits.
#[derive(Clone, Copy, Debug)]
struct PackedTarget(NonZeroU64);

impl PackedTarget {
    const TASK_TAG: NonZeroU64 = NonZeroU64::new(1 << 63).unwrap();
    const FOREIGN_TAG: NonZeroU64 = NonZeroU64::new(1 << 62).unwrap();

    #[inline]
    fn new(target: TimerTarget) -> Self {
        match target {
            TimerTarget::Task(task) => Self(Self::TASK_TAG | task.0),
            TimerTarget::Foreign(index) => Self(Self::FOREIGN_TAG | u64::from(index)),
        }
    }

    #[inline]
    fn to_target(self) -> TimerTarget {
        match self.0.get().checked_sub(Self::TASK_TAG.get()) {
            Some(task) => TimerTarget::Task(TaskKey(task)),
            None => TimerTarget::Foreign(self.0.get() as u32),
        }
    }
}

/// A timer whose waker is not that of a task.
pub(super) struct ForeignTimer {
    pub(super) waker: OwnedWaker,
    /// The task that passed the waker. It may have ended.
    task: TaskId,
    /// Orders the timers. Their indices depend on other hosts.
    sequence_number: u64,
}

/// The owner must call [`Self::deregister_waker`] before it drops the state.
#[derive(Clone, Debug)]
pub(crate) struct TimerState {
    deadline_ns: u64,
    target: Option<PackedTarget>,
    /// The tick of `event`, or 0 if none was scheduled or it was cancelled.
    event_tick: u64,
    /// `EntryHandle::NONE` until the first poll or reset. A spare value is an index into the deadlines of the target.
    event: EntryHandle,
    /// The group that created the timer. For a timer of the set-up function, the first host to poll or reset it.
    pub(crate) group: TaskGroup,
}

impl TimerState {
    #[inline]
    pub(crate) fn new(deadline_ns: u64, group: TaskGroup) -> Self {
        Self { deadline_ns, target: None, event_tick: 0, event: EntryHandle::NONE, group }
    }

    /// The deadline on the monotonic clock.
    #[inline]
    pub(crate) fn deadline_ns(&self) -> u64 {
        self.deadline_ns
    }

    /// Whether the timer has been polled or reset.
    #[inline]
    pub(crate) fn is_started(&self) -> bool {
        self.event != EntryHandle::NONE
    }

    #[inline]
    fn mark_started(&mut self) {
        if !self.is_started() {
            self.event = EntryHandle::default();
        }
    }

    /// Changes the deadline. A waker that waits for the timer keeps waiting for it.
    #[inline]
    pub(crate) fn reset(&mut self, timeline: &mut Timeline, executor: &mut Executor, deadline_ns: u64) {
        self.mark_started();
        let had_elapsed = self.has_elapsed(timeline, executor);
        self.cancel_event(timeline, executor);
        self.deadline_ns = deadline_ns;
        match self.target.map(PackedTarget::to_target) {
            Some(_) if had_elapsed => self.release_target(executor),
            Some(target) if self.has_elapsed(timeline, executor) => executor.wake_timer_target(target),
            Some(target) => self.schedule_event(timeline, executor, target),
            None => {}
        }
    }

    /// Returns `Ready` once the deadline has elapsed. Only the waker of the latest call is woken.
    #[inline]
    pub(crate) fn poll_elapsed(&mut self, timeline: &mut Timeline, executor: &mut Executor, waker: &Waker) -> Poll<()> {
        self.mark_started();
        if self.has_elapsed(timeline, executor) {
            return executor.poll_budget(waker);
        }
        let task = executor.get_waker_task(waker);
        match self.target.map(PackedTarget::to_target) {
            None if let Some(task) = task => self.set_target(timeline, executor, TimerTarget::Task(task)),
            Some(TimerTarget::Task(registered)) if task == Some(registered) && !timeline.has_clock_faults() => {}
            _ => self.update_waker(timeline, executor, waker),
        }
        Poll::Pending
    }

    #[inline]
    pub(crate) fn has_elapsed(&self, timeline: &Timeline, executor: &Executor) -> bool {
        timeline.get_timer_monotonic_ns(|| executor.get_current_host()) > self.deadline_ns
    }

    /// Whether a clock fault has changed the tick at which the deadline elapses.
    #[inline]
    fn is_event_misplaced(&self, timeline: &Timeline, executor: &Executor) -> bool {
        timeline.has_clock_faults()
            && self.deadline_ns != u64::MAX
            && self.event_tick != timeline.get_expiry_tick(self.deadline_ns, || executor.get_current_host())
    }

    /// Registers `waker`, unless it is registered and its event is at the right tick.
    #[inline(never)]
    fn update_waker(&mut self, timeline: &mut Timeline, executor: &mut Executor, waker: &Waker) {
        let is_registered = self.target.is_some_and(|target| match target.to_target() {
            TimerTarget::Task(task) => executor.get_waker_task(waker) == Some(task),
            TimerTarget::Foreign(index) => executor.foreign_timers[index as usize].waker.inner.will_wake(waker),
        });
        if is_registered && !self.is_event_misplaced(timeline, executor) {
            return;
        }
        self.deregister_waker(timeline, executor);
        let target = executor.get_waker_task(waker).map(TimerTarget::Task).unwrap_or_else(|| {
            let reactor_group = Some(self.group).filter(|group| !group.is_default());
            let waker =
                OwnedWaker { owner: executor.current_incarnation, reactor_group, ..executor.clone_waker(waker) };
            let task = executor.get_current_task_id().unwrap_or(TaskId::new(executor.get_current_host().0, 0));
            let timer = ForeignTimer { waker, task, sequence_number: executor.foreign_timer_count };
            executor.foreign_timer_count += 1;
            TimerTarget::Foreign(executor.foreign_timers.insert(timer) as u32)
        });
        self.set_target(timeline, executor, target);
    }

    #[inline(always)]
    fn set_target(&mut self, timeline: &mut Timeline, executor: &mut Executor, target: TimerTarget) {
        self.target = Some(PackedTarget::new(target));
        self.schedule_event(timeline, executor, target);
    }

    #[inline]
    pub(crate) fn has_waker(&self) -> bool {
        self.target.is_some()
    }

    #[inline]
    pub(crate) fn deregister_waker(&mut self, timeline: &mut Timeline, executor: &mut Executor) {
        self.cancel_event(timeline, executor);
        self.release_target(executor);
    }

    #[inline(always)]
    fn schedule_event(&mut self, timeline: &mut Timeline, executor: &mut Executor, target: TimerTarget) {
        if self.deadline_ns != u64::MAX {
            timeline.counters.timer_count += 1;
            let tick = timeline.get_expiry_tick(self.deadline_ns, || executor.get_current_host());
            self.event_tick = tick;
            self.event = match target {
                TimerTarget::Task(task) if let Some(index) = executor.add_deadline(timeline, task, tick) => {
                    EntryHandle::from_spare_value(index)
                }
                _ => queue_timer(timeline, tick, target),
            };
        }
    }

    #[inline]
    fn cancel_event(&mut self, timeline: &mut Timeline, executor: &mut Executor) {
        if std::mem::take(&mut self.event_tick) > timeline.clock.get_current_tick() {
            match (self.event.to_spare_value(), self.target.map(PackedTarget::to_target)) {
                (Some(index), Some(TimerTarget::Task(task))) => executor.remove_deadline(task, index),
                _ => timeline.events.cancel(self.event),
            }
        }
    }

    #[inline]
    fn release_target(&mut self, executor: &mut Executor) {
        if let Some(TimerTarget::Foreign(index)) = self.target.take().map(PackedTarget::to_target) {
            executor.remove_foreign_timer(index);
        }
    }
}

impl Executor {
    #[inline(never)]
    fn remove_foreign_timer(&mut self, index: u32) {
        let timer = self.foreign_timers.remove(index as usize);
        self.defer_drop(timer.waker);
    }

    /// Wakes everything that may wait for a timer of `owner`.
    pub(crate) fn wake_timer_waiters(&mut self, owner: IncarnationId) {
        self.list_tasks(owner).into_iter().for_each(|task| self.wake_task(task));
        let timers = self.foreign_timers.iter().map(|(_, timer)| timer).filter(|timer| timer.waker.owner == owner);
        let mut wakers = Vec::from_iter(timers.map(|timer| (timer.sequence_number, timer.waker.clone())));
        wakers.sort_unstable_by_key(|&(sequence_number, _)| sequence_number);
        wakers.into_iter().for_each(|(_, waker)| self.wake(waker));
    }

    /// Has no effect if the task or the process of `target` has ended.
    #[inline]
    pub(crate) fn expire_timer(&mut self, timeline: &mut Timeline, target: TimerTarget) {
        let (owner, task) = match target {
            TimerTarget::Task(task) if self.is_task_alive(task) => (self.get_task_owner(task), self.get_task_id(task)),
            TimerTarget::Task(_) => return,
            TimerTarget::Foreign(index) => {
                let timer = &self.foreign_timers[index as usize];
                (self.get_incarnation(timer.waker.owner), timer.task)
            }
        };
        if !owner.is_alive {
            return;
        }
        self.cause_index = timeline.record_event(owner.host, EventKind::Timer { task }, &[]);
        self.wake_timer_target(target);
    }

    #[inline]
    fn wake_timer_target(&mut self, target: TimerTarget) {
        match target {
            TimerTarget::Task(task) => self.wake_task(task),
            TimerTarget::Foreign(index) => self.wake(self.foreign_timers[index as usize].waker.clone()),
        }
    }
}

#[inline(never)]
fn queue_timer(timeline: &mut Timeline, tick: u64, target: TimerTarget) -> EntryHandle {
    timeline.events.schedule(tick, Event::Timer(target))
}
