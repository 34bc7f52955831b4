//! The seeded scheduler.
//!
//! Invariants:
//! - A slot has at most one entry in the two queues, exactly when its bit in `queued_bitmap` is set.
//! - Any runnable task can be polled next. The tasks that a tick's events woke are shuffled in advance, so that their
//!   memory can be prefetched; each step draws between the next of those and the tasks that have been woken since.

use super::BoxedFuture;
use super::join::JoinEntry;
use super::prefetcher::{ArrivalList, FlowKey, Prefetcher};
use super::table::TaskSlot;
use super::waker::{create_waker, get_waker_task};
use crate::world::{World, with_world};
use crate::{Rng, fail_run};
use relaysim_model::{EventKind, Failure, FailureKind, SiteId, TaskId};
use rustc_hash::FxHashMap;
use std::panic::Location;
use std::task::{Context, Poll, Waker};

/// Ready socket, timer and channel operations per poll, as in tokio.
pub(super) const POLL_BUDGET: u32 = 128;
/// The most tasks as which the shuffled queue counts in a draw. Up to this length, the draw is uniform over all tasks.
const MAX_SHUFFLED_WEIGHT: usize = 8;
/// How many shuffled tasks are prefetched in advance.
const PREFETCH_DISTANCE: usize = 6;
/// Added to the livelock limit per task slot, so that the limit scales with the scenario.
const LIVELOCK_POLLS_PER_TASK: u64 = 100;

/// Why a task is runnable. A slot holds the reasons that arrived while it already had a queue entry, which may be
/// that of an earlier generation.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PendingWake {
    None,
    Poll,
    Abort,
}

#[derive(Clone, Copy)]
struct Runnable {
    task: TaskId,
    cause_index: u64,
    wake: PendingWake,
    arrivals: ArrivalList,
}

/// An operation on a foreign waker, which can run arbitrary code and so waits until the world is not borrowed.
enum DeferredCall {
    Wake { waker: Waker, cause_index: u64 },
    Drop(Waker),
}

pub(crate) struct Executor {
    pub(super) slots: Vec<TaskSlot>,
    pub(super) free_slots: Vec<u32>,
    pub(super) joins: FxHashMap<TaskId, JoinEntry>,
    pub(crate) prefetcher: Prefetcher,
    /// The tasks that were runnable at the start of the instant. The next is last.
    shuffled_queue: Vec<Runnable>,
    run_queue: Vec<Runnable>,
    pub(super) queued_bitmap: Vec<u64>,
    deferred_calls: Vec<DeferredCall>,
    root_rng: Rng,
    instant_rng: Rng,
    pub(super) instant_ns: u64,
    instant_poll_count: u64,
    pub(crate) livelock_poll_limit: u64,
    pub(super) budget: u32,
    /// Set by a trigger, so that its fault starts before the next poll.
    pub(crate) is_interrupted: bool,
    pub(crate) current_task: Option<TaskId>,
    /// The event that is being handled, and so the cause of any wake.
    pub(crate) cause_index: u64,
    pub(crate) site_names: Vec<String>,
    pub(super) site_ids: FxHashMap<*const Location<'static>, SiteId>,
}

impl Executor {
    pub(crate) fn new(rng: Rng) -> Self {
        Self {
            slots: Vec::new(),
            joins: FxHashMap::default(),
            free_slots: Vec::new(),
            shuffled_queue: Vec::new(),
            run_queue: Vec::new(),
            prefetcher: Prefetcher::new(),
            queued_bitmap: Vec::new(),
            deferred_calls: Vec::new(),
            instant_rng: rng.derive_stream(0),
            root_rng: rng,
            instant_ns: 0,
            instant_poll_count: 0,
            livelock_poll_limit: 1_000_000,
            budget: POLL_BUDGET,
            is_interrupted: false,
            current_task: None,
            cause_index: 0,
            site_names: Vec::new(),
            site_ids: FxHashMap::default(),
        }
    }

    /// Each instant has its own stream, so that one more poll does not change the order at later instants.
    pub(crate) fn start_instant(&mut self, time_ns: u64) {
        assert!(!self.has_runnable_task() && self.deferred_calls.is_empty(), "time advanced while a task was runnable");
        self.instant_rng = self.root_rng.derive_stream(time_ns);
        self.instant_ns = time_ns;
        self.instant_poll_count = 0;
        self.prefetcher.start_instant();
    }

    #[inline(always)]
    pub(crate) fn wake_task(&mut self, task: TaskId) {
        self.prefetcher.record_wake(&self.slots, task);
        self.enqueue_task(task, PendingWake::Poll);
    }

    /// Does not read the slot unless it is already queued, because that would wait for memory.
    #[inline(always)]
    pub(super) fn enqueue_task(&mut self, task: TaskId, wake: PendingWake) {
        let (word, bit) = (&mut self.queued_bitmap[task.index() / 64], 1 << (task.index() % 64));
        if *word & bit == 0 {
            *word |= bit;
            self.run_queue.push(Runnable {
                task,
                cause_index: self.cause_index,
                wake,
                arrivals: ArrivalList::default(),
            });
        } else if let Some(slot) = self.get_live_slot(task) {
            slot.pending_wake = slot.pending_wake.max(wake);
        }
    }

    pub(crate) fn wake(&mut self, waker: Waker) {
        match get_waker_task(&waker) {
            Some(task) => self.wake_task(task),
            None => self.deferred_calls.push(DeferredCall::Wake { waker, cause_index: self.cause_index }),
        }
    }

    pub(crate) fn defer_drop(&mut self, waker: Waker) {
        self.deferred_calls.push(DeferredCall::Drop(waker));
    }

    #[inline]
    pub(crate) fn poll_budget(&mut self, waker: &Waker) -> Poll<()> {
        if self.budget == 0 {
            std::hint::cold_path();
            self.wake(waker.clone());
            return Poll::Pending;
        }
        self.budget -= 1;
        Poll::Ready(())
    }

    pub(crate) fn abort_task(&mut self, task: TaskId) {
        if task.index() < self.slots.len() {
            self.prefetcher.push_slot(&self.slots, task.index());
            self.enqueue_task(task, PendingWake::Abort);
        }
    }

    #[inline(always)]
    fn has_runnable_task(&self) -> bool {
        self.run_queue.len() + self.shuffled_queue.len() > 0
    }

    /// Associates a packet's flow with the reader of its socket, which is the last woken task if `woke_reader` is set.
    #[inline(always)]
    pub(crate) fn record_arrival(&mut self, socket_index: u32, flow: FlowKey, woke_reader: bool) {
        let new_position = woke_reader.then(|| self.run_queue.len().wrapping_sub(1));
        if let Some(position) = self.prefetcher.track_reader(socket_index, new_position)
            && let Some(reader) = self.run_queue.get_mut(position)
        {
            self.prefetcher.append_arrival(&mut reader.arrivals, flow);
        }
    }

    pub(crate) fn shuffle_woken_tasks(&mut self) {
        std::mem::swap(&mut self.run_queue, &mut self.shuffled_queue);
        for position in 1..self.shuffled_queue.len() {
            self.shuffled_queue.swap(position, self.instant_rng.draw_below(position as u64 + 1) as usize);
        }
        self.prefetcher.discard_queue();
        (0..PREFETCH_DISTANCE.min(self.shuffled_queue.len()))
            .for_each(|distance| self.prefetch_shuffled_task(distance));
    }

    #[inline(always)]
    fn prefetch_shuffled_task(&mut self, distance: usize) {
        if let Some(runnable) = self.shuffled_queue.iter().nth_back(distance) {
            self.prefetcher.push_reader(&self.slots, runnable.task, runnable.arrivals);
        }
    }

    /// Removes the next entry from the queues. Returns `None` if its task has ended.
    #[inline(always)]
    fn choose_runnable(&mut self) -> Option<Runnable> {
        self.prefetcher.start_poll();
        let total_weight = self.run_queue.len() + self.shuffled_queue.len().min(MAX_SHUFFLED_WEIGHT);
        let position = self.instant_rng.draw_below(total_weight as u64) as usize;
        let runnable @ Runnable { task, wake, .. } = if position < self.run_queue.len() {
            self.run_queue.swap_remove(position)
        } else {
            self.prefetch_shuffled_task(PREFETCH_DISTANCE);
            self.shuffled_queue.pop()?
        };
        self.queued_bitmap[task.index() / 64] &= !(1 << (task.index() % 64));
        let slot = &mut self.slots[task.index()];
        let later_wake = std::mem::replace(&mut slot.pending_wake, PendingWake::None);
        if slot.generation == task.generation() {
            return Some(Runnable { wake: wake.max(later_wake), ..runnable });
        }
        std::hint::cold_path();
        let task = TaskId::new(task.index() as u32, slot.generation);
        (later_wake != PendingWake::None).then_some(Runnable { task, wake: later_wake, ..runnable })
    }
}

/// What the scheduler does next.
enum Step {
    Poll { task: TaskId, future: BoxedFuture, is_aborted: bool },
    Call(DeferredCall),
    Livelock,
    Idle,
}

impl World {
    #[inline(always)]
    fn start_next_step(&mut self) -> Step {
        let executor = &mut self.executor;
        if self.summary.is_some() | executor.is_interrupted {
            return Step::Idle;
        }
        if let Some(call) = executor.deferred_calls.pop() {
            return Step::Call(call);
        }
        let Runnable { task, cause_index, wake, .. } = loop {
            let executor = &mut self.executor;
            if !executor.has_runnable_task() {
                executor.current_task = None;
                return Step::Idle;
            }
            if let Some(runnable) = executor.choose_runnable() {
                let owner = executor.slots[runnable.task.index()].owner;
                if !self.incarnation(owner).is_paused {
                    break runnable;
                }
                self.park_task(owner, runnable.task, runnable.wake == PendingWake::Abort);
            }
        };
        let executor = &mut self.executor;
        executor.current_task = Some(task);
        executor.budget = POLL_BUDGET;
        executor.instant_poll_count += 1;
        if executor.instant_poll_count.saturating_sub(executor.livelock_poll_limit)
            > LIVELOCK_POLLS_PER_TASK * executor.slots.len() as u64
        {
            return Step::Livelock;
        }
        let slot = &mut executor.slots[task.index()];
        let future = slot.future.take().expect("a runnable task has a future");
        let (site, is_aborted) = (slot.site, wake == PendingWake::Abort);
        self.current = slot.owner;
        self.load_statics();
        self.counters.poll_count += 1;
        let owner = self.incarnation(self.current);
        let event = EventKind::Poll { incarnation: owner.number, task, site, cause_index };
        self.executor.cause_index = self.record_event(owner.host, event, &[]);
        self.trace.start_step();
        self.continue_prefetching();
        Step::Poll { task, future, is_aborted }
    }
}

/// Polls tasks until none is runnable, or the run has a result.
#[inline(never)]
pub(crate) fn poll_runnable_tasks() {
    loop {
        match with_world(World::start_next_step) {
            Step::Poll { task, mut future, is_aborted } => {
                if is_aborted || future.as_mut().poll(&mut Context::from_waker(&create_waker(task))).is_ready() {
                    drop(future);
                    with_world(|world| world.remove_task(task));
                } else {
                    with_world(|world| world.executor.slots[task.index()].future = Some(future));
                }
            }
            Step::Call(DeferredCall::Wake { waker, cause_index }) => {
                with_world(|world| world.executor.cause_index = cause_index);
                waker.wake();
            }
            Step::Call(DeferredCall::Drop(waker)) => drop(waker),
            Step::Livelock => report_livelock(),
            Step::Idle => return,
        }
    }
}

#[cold]
fn report_livelock() -> ! {
    let (poll_count, task) = with_world(|world| {
        (world.executor.instant_poll_count, world.executor.current_task.map(|task| world.describe_task(task)))
    });
    let message = format!("tasks were polled {poll_count} times at one instant, so virtual time cannot advance");
    let help = "wait for a timer or a message in the loop; for finite work, raise Sim::set_livelock_poll_limit";
    let failure = Failure::new(FailureKind::Livelock, message).with_help(help);
    fail_run(Failure { location: task.map(|task| task.spawn_location), ..failure })
}
