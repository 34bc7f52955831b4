//! Tasks, their timers and threads, and the incarnations that own them.
//!
//! Nothing here runs code under test. A method returns the future to poll or the value to drop, and its caller does that.

mod blocking;
mod context;
mod deadlines;
mod futex;
mod group;
mod incarnation;
mod join;
mod local_queue;
mod preemption;
mod prefetch;
mod probe;
mod reactor;
mod run_queue;
mod scheduler;
mod statics;
mod table;
mod timer;
mod waiters;
mod waits;
mod waker;

pub(crate) use blocking::{CallContext, SuspendedWorker};
pub(crate) use context::{DriverId, Driving, Scope, Selection, TaskContext};
pub(crate) use futex::WaiterKey;
pub use group::{GroupOptions, PoolCallback, TaskGroup};
pub(crate) use incarnation::{Incarnation, IncarnationId};
pub(crate) use scheduler::{Interruption, POLL_BUDGET, StartedPoll};
pub use table::{Affinity, BoxedFuture};
pub(crate) use timer::TimerState;
pub(crate) use waiters::{WaiterList, WakerKey};
pub(crate) use waits::TaskWaits;

use crate::hooks::Hooks;
use crate::rng::Rng;
use crate::timeline::Timeline;
use blocking::BlockingState;
use group::TaskGroupTable;
use join::JoinEntry;
use preemption::Preemption;
pub(crate) use preemption::Suspension;
use relaysim_model::{EventKind, HostId, SiteId, TaskId, TraceEvent};
use relaysim_prefetch::TaskPrefetcher;
use run_queue::RunQueue;
use rustc_hash::FxHashMap;
use scheduler::Runnable;
use slab::Slab;
use statics::Statics;
use std::collections::VecDeque;
use std::panic::Location;
use std::task::RawWakerVTable;
use table::{SlotTag, TaskSlot};
use waker::DeferredCall;

pub(crate) struct Executor {
    pub(crate) hooks: Hooks,
    /// The vtable of the wakers whose data is a `TaskId`. Any other waker is foreign.
    waker_vtable: &'static RawWakerVTable,
    pub(crate) incarnations: Vec<Incarnation>,
    /// The incarnation whose code is running, or ran last.
    current_incarnation: IncarnationId,
    pub(crate) statics: Statics,
    pub(crate) blocking: BlockingState,
    pub(crate) task_groups: TaskGroupTable,
    /// The wakers of the timers that a combinator such as `FuturesUnordered` polls.
    foreign_timers: Slab<waker::OwnedWaker>,
    slots: Vec<TaskSlot>,
    /// Apart from the slots, so that a search for tasks reads few of those.
    slot_tags: Vec<SlotTag>,
    /// Per spawn site, so that the slots of short-lived tasks occupy few pages.
    free_slots: Vec<Vec<u32>>,
    joins: FxHashMap<TaskId, JoinEntry>,
    pub(crate) prefetcher: TaskPrefetcher,
    /// The timers in all slots.
    pub(crate) deadline_count: usize,
    /// The indices of the slots whose deadline check expired at this instant.
    due_deadline_checks: Vec<u32>,
    run_queue: RunQueue<Runnable>,
    pub(crate) preemption: Preemption,
    /// The tasks that wait for a preempted poll.
    deferred_tasks: Vec<Runnable>,
    /// The tasks that wait until no other is runnable.
    pub(crate) idle_waiters: Vec<TaskId>,
    deferred_calls: VecDeque<DeferredCall>,
    instant_ns: u64,
    pub(crate) instant_poll_count: u64,
    pub(crate) livelock_poll_limit: u64,
    pub(crate) budget: u32,
    /// Set during `with_replaceable_waker`.
    pub(crate) waker_key: WakerKey,
    /// The created group whose socket or listener is being polled.
    reactor_group: Option<TaskGroup>,
    /// Set by a trigger, so that its fault starts before the next poll.
    pub(crate) is_interrupted: bool,
    pub(crate) current_task: Option<TaskId>,
    /// The task of the latest allowed panic.
    pub(crate) panicked_task: Option<TaskId>,
    /// The event that is being handled, and so the cause of any wake.
    pub(crate) cause_index: u64,
    /// The `cause_index` at the latest call of `record_omitted_yield`.
    omitted_yield_index: u64,
    pub(crate) site_names: Vec<String>,
    /// Keys compare by value, because the number of copies of a constant depends on the kind of build.
    site_ids: FxHashMap<&'static Location<'static>, SiteId>,
    /// The entry of `site_ids` that was used last.
    latest_site: (*const Location<'static>, SiteId),
}

impl Executor {
    pub(crate) fn new(seed: u64, hooks: Hooks, waker_vtable: &'static RawWakerVTable) -> Self {
        Self {
            hooks,
            waker_vtable,
            incarnations: vec![Incarnation::new(HostId::NONE, 0, Rng::from_name(seed, "set-up"))],
            current_incarnation: IncarnationId::NONE,
            statics: Statics::new(),
            blocking: BlockingState::default(),
            task_groups: TaskGroupTable::default(),
            foreign_timers: Slab::new(),
            slots: Vec::new(),
            joins: FxHashMap::default(),
            slot_tags: Vec::new(),
            free_slots: Vec::new(),
            deadline_count: 0,
            due_deadline_checks: Vec::new(),
            run_queue: RunQueue::new(Rng::from_name(seed, "scheduler")),
            prefetcher: TaskPrefetcher::new(hooks.with_side_heap.and(hooks.heap_scanner)),
            preemption: Preemption::default(),
            deferred_tasks: Vec::new(),
            idle_waiters: Vec::new(),
            deferred_calls: VecDeque::new(),
            instant_ns: 0,
            instant_poll_count: 0,
            livelock_poll_limit: 1_000_000,
            budget: POLL_BUDGET,
            waker_key: WakerKey::PERMANENT,
            reactor_group: None,
            panicked_task: None,
            is_interrupted: false,
            current_task: None,
            cause_index: 0,
            omitted_yield_index: 0,
            site_names: Vec::new(),
            site_ids: FxHashMap::default(),
            latest_site: (std::ptr::null(), SiteId(0)),
        }
    }

    /// Records an event that the bundle keeps however early it occurs. It is the cause of the wakes that follow.
    pub(crate) fn record_lifecycle_event(
        &mut self,
        timeline: &mut Timeline,
        host: HostId,
        kind: EventKind,
        attachment: &[u8],
    ) {
        let event = TraceEvent { time_ns: timeline.clock.now_ns(), host, kind };
        self.cause_index = timeline.trace.append_lifecycle(event, attachment);
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::timeline::Event;
    use std::task::Waker;

    pub(crate) fn create_executor() -> (Timeline, Executor) {
        (Timeline::new(Hooks::default()), Executor::new(0, Hooks::default(), Waker::noop().vtable()))
    }

    pub(crate) fn add_incarnation(executor: &mut Executor, host: HostId) -> IncarnationId {
        executor.add_incarnation(Incarnation::new(host, 1, Rng::FIXED), Rng::FIXED)
    }

    /// Returns the tasks that the executor selects until it is idle, with the incarnation that it enters for each.
    fn list_polls(timeline: &mut Timeline, executor: &mut Executor) -> Vec<(TaskId, IncarnationId)> {
        let mut polls = Vec::new();
        while let Ok(poll) = executor.start_next_poll(timeline, |_, _| panic!("no process is paused")) {
            executor.store_future(poll.task, poll.future);
            polls.push((poll.task, executor.get_current_incarnation()));
        }
        polls.sort_by_key(|&(task, _)| task);
        polls
    }

    #[test]
    fn task_is_polled_once_in_its_incarnation_after_a_spawn_wakes_or_its_deadline() {
        let (timeline, executor) = &mut create_executor();
        let [first, second] = [0, 1].map(|host| {
            let owner = add_incarnation(executor, HostId(host));
            (executor.spawn_task(timeline, owner, Box::pin(async {}), Location::caller(), Affinity::Pinned), owner)
        });
        assert_eq!(list_polls(timeline, executor), [first, second]);
        (0..3).for_each(|_| executor.wake_task(second.0));
        assert_eq!(list_polls(timeline, executor), [second]);

        executor.add_deadline(timeline, first.0, 7).unwrap();
        assert_eq!(timeline.events.advance_tick(100), 7);
        timeline.clock.advance_to_tick(7);
        let Some(Event::DeadlineCheck(slot_index)) = timeline.events.pop_due() else { panic!("no check is due") };
        executor.record_due_deadline_check(slot_index);
        executor.expire_deadlines(timeline);
        assert_eq!(list_polls(timeline, executor), [first]);

        assert!(executor.remove_task(first.0).is_some());
        executor.wake_task(first.0);
        assert_eq!(list_polls(timeline, executor), []);
    }

    /// Whether the instances of a generic function share their constants depends on the kind of build.
    #[test]
    fn equal_locations_at_different_addresses_are_one_site() {
        let (timeline, executor) = &mut create_executor();
        let (owner, location) = (add_incarnation(executor, HostId(0)), Location::caller());
        for location in [location, Box::leak(Box::new(*location)), Location::caller()] {
            executor.spawn_task(timeline, owner, Box::pin(async {}), location, Affinity::Pinned);
        }
        assert_eq!(executor.site_names.len(), 2);
    }

    #[test]
    fn queued_wakes_of_an_ended_task_do_not_affect_the_next_task_of_its_slot() {
        let (timeline, executor) = &mut create_executor();
        let (owners, location) = ([0, 1].map(|host| add_incarnation(executor, HostId(host))), Location::caller());
        let old_task = executor.spawn_task(timeline, owners[0], Box::pin(async {}), location, Affinity::Pinned);
        (0..1_000).for_each(|_| executor.abort_task(old_task));
        executor.remove_task(old_task);
        let new_task = executor.spawn_task(timeline, owners[1], Box::pin(async {}), location, Affinity::Pinned);
        assert_eq!(new_task.index(), old_task.index());
        (0..1_000).for_each(|_| executor.wake_task(new_task));
        let Ok(poll) = executor.start_next_poll(timeline, |_, _| {}) else { panic!("no task is runnable") };
        assert_eq!((poll.task, poll.is_aborted), (new_task, false));
        assert_eq!(executor.get_current_incarnation(), owners[1]);
        assert_eq!(list_polls(timeline, executor), []);
    }
}
