//! Tasks, their timers and threads, and the incarnations that own them.
//!
//! Nothing here runs code under test. A method returns the future to poll or the value to drop, and its caller does that.

mod blocking;
mod context;
mod cpu;
mod cpu_costs;
mod cpu_time;
mod deadlines;
mod expiry;
mod futex;
mod group;
mod incarnation;
mod join;
mod local_queue;
mod preemption;
mod preemption_points;
mod prefetch;
mod probe;
mod process;
mod reactor;
mod run_queue;
mod scheduler;
mod sites;
mod stacks;
mod statics;
mod suspensions;
mod table;
mod threads;
mod timer;
mod waiters;
mod waits;
mod waker;

pub(crate) use blocking::{CallContext, ThreadContext};
pub(crate) use context::{DriverId, Driving, Scope, Selection, TaskContext};
pub(crate) use cpu::CpuSettings;
pub use cpu_costs::CpuCosts;
pub(crate) use futex::WaiterKey;
pub use group::{GroupOptions, PoolCallback, TaskGroup};
pub(crate) use incarnation::{Incarnation, IncarnationId};
pub(crate) use preemption::Spin;
pub(crate) use preemption_points::{CLOCK_SITE_INDEX, HeldLocks, ITERATION_INDEX};
#[cfg(test)]
pub(crate) use run_queue::REVERSES_TURNS;
pub(crate) use scheduler::{Interruption, POLL_BUDGET, POLLED_SLOT_INDEX, StartedPoll};
pub(crate) use stacks::ThreadStack;
pub(crate) use suspensions::{InterruptibleCall, RecentObject};
pub use table::{Affinity, BoxedFuture};
pub(crate) use threads::{SuspendedWorker, ThreadPool, ThreadState};
pub(crate) use timer::TimerState;
pub(crate) use waiters::{WaiterList, WakerKey};
pub(crate) use waits::TaskWaits;

use crate::hooks::Hooks;
use crate::rng::Rng;
use crate::task_key::TaskKey;
use crate::timeline::Timeline;
use blocking::BlockingState;
use group::TaskGroupTable;
use join::JoinEntry;
use preemption::Preemption;
use process::Process;
use relaysim_model::{EventKind, HostId, TraceEvent};
use relaysim_prefetch::TaskPrefetcher;
use run_queue::RunQueue;
use rustc_hash::FxHashMap;
use scheduler::Runnable;
use sites::SiteTable;
use slab::Slab;
pub(crate) use statics::Inspection;
use statics::{ProcessStatics, Statics};
use std::collections::VecDeque;
use std::task::RawWakerVTable;
use table::{SlotTag, TaskSlot};
use waker::DeferredCall;

pub(crate) struct Executor {
    pub(crate) hooks: Hooks,
    /// The vtable of the wakers whose data is a `TaskKey`. Any other waker is foreign.
    waker_vtable: &'static RawWakerVTable,
    pub(crate) incarnations: Vec<Incarnation>,
    /// Indexed as `incarnations`. The teardown of a process removes it.
    processes: Vec<Option<Box<Process>>>,
    /// The incarnation whose code is running, or ran last.
    current_incarnation: IncarnationId,
    pub(crate) statics: Statics,
    pub(crate) blocking: BlockingState,
    pub(crate) task_groups: TaskGroupTable,
    /// The wakers of the timers that a combinator such as `FuturesUnordered` polls.
    foreign_timers: Slab<timer::ForeignTimer>,
    /// The number of timers that have been added to `foreign_timers`.
    foreign_timer_count: u64,
    slots: Vec<TaskSlot>,
    slot_tags: Vec<SlotTag>,
    /// Whether any tag has had `has_own_coroutine`. Until then, an abort need not wait for its tag to load.
    has_had_own_coroutine: bool,
    pub(crate) sites: SiteTable,
    joins: FxHashMap<TaskKey, JoinEntry>,
    /// The number of a poll, and the last timeout whose error it has got.
    latest_expiry: Option<(u64, &'static std::panic::Location<'static>)>,
    pub(crate) prefetcher: TaskPrefetcher,
    /// The timers in all slots.
    pub(crate) deadline_count: usize,
    /// The indices of the slots whose deadline check expired at this instant.
    due_deadline_checks: Vec<u32>,
    /// The number and the slot index of the task of each timer that those checks have found.
    due_deadlines: Vec<u64>,
    run_queue: RunQueue<Runnable>,
    pub(crate) preemption: Preemption,
    /// The tasks that wait until no other is runnable.
    pub(crate) idle_waiters: Vec<TaskKey>,
    deferred_calls: VecDeque<DeferredCall>,
    /// The processes of which a task that waits for a busy thread may be able to run at this instant.
    cpu_checks: Vec<IncarnationId>,
    /// Whether any process has had a cost per socket call.
    has_packet_cost: bool,
    resolution_ns: u64,
    instant_ns: u64,
    /// The value of `RunCounters::poll_count` at the start of this instant.
    instant_start_poll_count: u64,
    pub(crate) livelock_poll_limit: u64,
    pub(crate) budget: u32,
    /// Set during `with_replaceable_waker`.
    pub(crate) waker_key: WakerKey,
    /// The created group whose socket or listener is being polled.
    reactor_group: Option<TaskGroup>,
    /// Set by a trigger, so that its fault starts before the next poll.
    pub(crate) is_interrupted: bool,
    pub(crate) current_task: Option<TaskKey>,
    /// The task of the latest allowed panic.
    pub(crate) panicked_task: Option<TaskKey>,
    /// The event that is being handled, and so the cause of any wake.
    pub(crate) cause_index: u64,
    /// The `cause_index` at the latest call of `record_omitted_yield`.
    omitted_yield_index: u64,
}

impl Executor {
    pub(crate) fn new(seed: u64, hooks: Hooks, waker_vtable: &'static RawWakerVTable) -> Self {
        let test_process = Process { statics: ProcessStatics::create_for_test(), ..Process::default() };
        let mut executor = Self {
            hooks,
            waker_vtable,
            incarnations: vec![Incarnation::new(HostId::NONE, 0, 0, Rng::from_name(seed, "set-up"))],
            processes: vec![Some(Box::new(test_process))],
            current_incarnation: IncarnationId::NONE,
            statics: Statics::default(),
            blocking: BlockingState::default(),
            task_groups: TaskGroupTable::default(),
            foreign_timers: Slab::new(),
            foreign_timer_count: 0,
            slots: Vec::new(),
            joins: FxHashMap::default(),
            latest_expiry: None,
            slot_tags: Vec::new(),
            has_had_own_coroutine: false,
            sites: SiteTable::new(),
            deadline_count: 0,
            due_deadline_checks: Vec::new(),
            due_deadlines: Vec::new(),
            run_queue: RunQueue::new(Rng::from_name(seed, "turn groups")),
            prefetcher: TaskPrefetcher::new(hooks.with_side_heap.and(hooks.heap_scanner)),
            preemption: Preemption::default(),
            idle_waiters: Vec::new(),
            deferred_calls: VecDeque::new(),
            cpu_checks: Vec::new(),
            has_packet_cost: false,
            resolution_ns: 0,
            instant_ns: 0,
            instant_start_poll_count: 0,
            livelock_poll_limit: 1_000_000,
            budget: POLL_BUDGET,
            waker_key: WakerKey::PERMANENT,
            reactor_group: None,
            panicked_task: None,
            is_interrupted: false,
            current_task: None,
            cause_index: 0,
            omitted_yield_index: 0,
        };
        executor.disable_preemption_points(IncarnationId::NONE);
        executor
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
    use std::panic::Location;
    use std::task::Waker;

    pub(crate) fn create_executor() -> (Timeline, Executor) {
        (Timeline::new(Hooks::default()), Executor::new(0, Hooks::default(), Waker::noop().vtable()))
    }

    pub(crate) fn add_incarnation(executor: &mut Executor, host: HostId) -> IncarnationId {
        executor.add_incarnation(Incarnation::new(host, 1, 0, Rng::FIXED), Rng::FIXED)
    }

    /// Returns the tasks that the executor selects until it is idle, with the incarnation that it enters for each.
    fn list_polls(timeline: &mut Timeline, executor: &mut Executor) -> Vec<(TaskKey, IncarnationId)> {
        let mut polls = Vec::new();
        while let Ok(poll) = executor.start_next_poll(timeline, |_, _, _| panic!("no process is paused")) {
            executor.store_future(poll.task, poll.future);
            polls.push((poll.task, executor.get_current_incarnation()));
        }
        polls.sort_by_key(|&(task, _)| task.index());
        polls
    }

    #[test]
    fn task_is_polled_once_in_its_incarnation_after_a_spawn_wakes_or_its_deadline() {
        let (timeline, executor) = &mut create_executor();
        let [first, second] = [0, 1].map(|host| {
            let owner = add_incarnation(executor, HostId(host));
            (executor.spawn_task(timeline, owner, Box::pin(async {}), Location::caller(), Affinity::Pinned).0, owner)
        });
        assert_eq!(list_polls(timeline, executor), [first, second]);
        (0..3).for_each(|_| executor.wake_task(second.0));
        assert_eq!(list_polls(timeline, executor), [second]);

        executor.add_deadline(timeline, first.0, 7).unwrap();
        assert_eq!(timeline.events.advance_tick(100), 7);
        timeline.clock.advance_to_tick(7);
        let Some(Event::DeadlineCheck(slot_index)) = timeline.events.pop_due() else { panic!("no check is due") };
        executor.record_due_deadline_check(slot_index);
        executor.expire_deadlines(timeline, |_| {});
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
        assert_eq!(executor.sites.list_names().len(), 2);
    }

    #[test]
    fn queued_wakes_of_an_ended_task_do_not_affect_the_next_task_of_its_slot() {
        let (timeline, executor) = &mut create_executor();
        let (owners, location) = ([0, 1].map(|host| add_incarnation(executor, HostId(host))), Location::caller());
        let (old_task, _) = executor.spawn_task(timeline, owners[0], Box::pin(async {}), location, Affinity::Pinned);
        (0..1_000).for_each(|_| executor.abort_task(old_task));
        executor.remove_task(old_task);
        let (new_task, _) = executor.spawn_task(timeline, owners[1], Box::pin(async {}), location, Affinity::Pinned);
        assert_eq!(new_task.index(), old_task.index());
        (0..1_000).for_each(|_| executor.wake_task(new_task));
        let Ok(poll) = executor.start_next_poll(timeline, |_, _, _| {}) else { panic!("no task is runnable") };
        assert_eq!((poll.task, poll.is_aborted), (new_task, false));
        assert_eq!(executor.get_current_incarnation(), owners[1]);
        assert_eq!(list_polls(timeline, executor), []);
    }
}
