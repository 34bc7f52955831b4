//! The current host's clocks, and timers on the monotonic one.

use crate::executor::{IncarnationId, TaskGroup, TimerState};
use crate::ownership::with_owner;
use crate::task::CLOSED_GROUP_MESSAGE;
use crate::world::{try_with_world, update_world, with_world};
use std::fmt::Debug;
use std::task::{Context, Poll, Waker, ready};

/// Reads the current host's monotonic clock.
pub fn get_monotonic_ns() -> u64 {
    with_world(|world| world.timeline.get_monotonic_ns(|| world.executor.get_current_host()))
}

/// Reads the current host's wall clock, as the time since the Unix epoch.
pub fn get_wall_clock_ns() -> u64 {
    with_world(|world| world.timeline.read_clocks(world.executor.get_current_host()).wall_ns)
}

/// A timer fires strictly after its deadline, unless `group` has a paused clock.
#[inline]
fn adjust_deadline(group: TaskGroup, deadline_ns: u64) -> u64 {
    let is_paused = || with_world(|world| world.executor.task_groups.get_options(group).has_paused_clock);
    deadline_ns.saturating_sub((!group.is_default() && deadline_ns != u64::MAX && is_paused()).into())
}

/// A timer that fires at the first whole millisecond strictly after its deadline, at any resolution.
#[derive(Debug)]
pub struct Timer(TimerState);

impl Timer {
    /// Creates a timer for a reading of the monotonic clock. `u64::MAX` never elapses.
    pub fn new(deadline_ns: u64) -> Self {
        let owner = try_with_world(|world| world.executor.get_current_incarnation()).unwrap_or(IncarnationId::NONE);
        Self(TimerState::new(deadline_ns, TaskGroup::get_default(owner)))
    }

    /// As [`Self::new`], in the caller's group, which must have timers. A poll panics once that group is closed.
    #[track_caller]
    pub fn new_in_group(deadline_ns: u64) -> Self {
        let group = TaskGroup::require_timers();
        Self(TimerState::new(adjust_deadline(group, deadline_ns), group))
    }

    /// The deadline on the monotonic clock.
    #[inline]
    pub fn deadline_ns(&self) -> u64 {
        self.0.deadline_ns()
    }

    /// Whether a timer tick has passed the deadline.
    pub fn is_elapsed(&self) -> bool {
        with_world(|world| self.0.has_elapsed(&world.timeline, &world.executor)) && !self.is_missed()
    }

    /// Whether the deadline has passed since the timer's current-thread runtime could last notice that.
    #[inline]
    fn is_missed(&self) -> bool {
        !self.0.group.is_default() && {
            let (group, deadline_ns, now_ns) = (self.0.group, self.0.deadline_ns(), get_monotonic_ns());
            with_world(|world| world.executor.task_groups.get_reactor(group).has_missed_deadline(deadline_ns, now_ns))
        }
    }

    /// Whether the timer has been polled or reset.
    #[inline]
    pub fn is_started(&self) -> bool {
        self.0.is_started()
    }

    /// Changes the deadline. A waker that waits for the timer keeps waiting for it.
    pub fn reset(&mut self, deadline_ns: u64) {
        if !self.is_in_own_default_group() {
            self.check_owner();
        }
        let deadline_ns = adjust_deadline(self.0.group, deadline_ns);
        with_world(|world| self.0.reset(&mut world.timeline, &mut world.executor, deadline_ns));
    }

    /// Returns `Ready` once the deadline has elapsed. Only the waker of the latest call is woken.
    pub fn poll_elapsed(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let waker = context.waker();
        if !self.is_in_own_default_group() {
            ready!(self.poll_other_group(waker));
        }
        with_world(|world| self.0.poll_elapsed(&mut world.timeline, &mut world.executor, waker))
    }

    #[inline(always)]
    fn is_in_own_default_group(&self) -> bool {
        self.0.group == TaskGroup::get_default(with_world(|world| world.executor.get_current_incarnation()))
    }

    #[inline(never)]
    fn poll_other_group(&mut self, waker: &Waker) -> Poll<()> {
        self.check_owner();
        assert!(!self.0.group.is_closed(), "{CLOSED_GROUP_MESSAGE}");
        if !self.0.group.is_default() {
            with_world(|world| world.executor.record_resource_waker(self.0.group, waker));
        }
        if !self.is_missed() {
            return Poll::Ready(());
        }
        with_world(|world| world.executor.add_reactor_waiter(self.0.group, waker));
        Poll::Pending
    }

    /// Ends the run if the timer belongs to another incarnation.
    #[inline(never)]
    fn check_owner(&mut self) {
        let group = &mut self.0.group;
        with_owner(with_world(|world| world.executor.task_groups.get_owner(*group)), "timer", |world| {
            if *group == TaskGroup::SET_UP {
                *group = TaskGroup::get_default(world.executor.get_current_incarnation());
            }
        });
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        if self.0.has_waker() {
            let mut state = self.0.clone();
            update_world(move |world| state.deregister_waker(&mut world.timeline, &mut world.executor));
        }
    }
}
