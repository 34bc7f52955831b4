//! The task table and the seeded scheduler.
//!
//! Invariants:
//! - A slot has at most one entry in the run queue, exactly when its bit in `queued_bitmap` is set.
//! - A slot's generation changes when its task ends, so a stale waker never polls the slot's next task.
//! - Each runnable task is equally likely to be polled next.

use super::BoxedFuture;
use super::waker::{create_waker, get_waker_task};
use crate::host::IncarnationId;
use crate::outcome::reject_usage;
use crate::prefetch::{CACHE_LINE_SIZE, prefetch_lines};
use crate::world::{World, with_world};
use crate::{Rng, fail_run};
use relaysim_format::{EventKind, Failure, FailureKind, HostId, SiteId, TaskDescription, TaskId};
use rustc_hash::FxHashMap;
use std::panic::Location;
use std::task::{Context, Poll, Waker};

/// Ready socket, timer and channel operations per poll, as in tokio.
const POLL_BUDGET: u32 = 128;
const MAX_PREFETCH_LINE_COUNT: usize = 8;
/// Added to the livelock limit per task slot, so that the limit scales with the scenario.
const LIVELOCK_POLLS_PER_TASK: u64 = 100;

#[repr(align(32))]
struct TaskSlot {
    /// `None` if the slot is free, or its task is being polled.
    future: Option<BoxedFuture>,
    generation: u32,
    owner: IncarnationId,
    site: SiteId,
    prefetch_line_count: u8,
    /// The task was woken while its slot already had a queue entry, which may be of an earlier generation.
    is_notified: bool,
    is_aborted: bool,
}

#[derive(Clone, Copy)]
struct Runnable {
    task: TaskId,
    cause_index: u64,
}

/// An operation on a foreign waker, which can run arbitrary code and so waits until the world is not borrowed.
enum DeferredCall {
    Wake { waker: Waker, cause_index: u64 },
    Drop(Waker),
}

pub(crate) struct Executor {
    slots: Vec<TaskSlot>,
    /// Per slot, the task's position in `Incarnation::tasks`.
    owner_positions: Vec<u32>,
    free_slots: Vec<u32>,
    run_queue: Vec<Runnable>,
    /// The futures of `run_queue[..prefetched_count]` have been prefetched.
    prefetched_count: usize,
    queued_bitmap: Vec<u64>,
    deferred_calls: Vec<DeferredCall>,
    root_rng: Rng,
    instant_rng: Rng,
    pub(super) instant_ns: u64,
    instant_poll_count: u64,
    pub(crate) livelock_poll_limit: u64,
    pub(super) budget: u32,
    pub(crate) current_task: Option<TaskId>,
    /// The event that is being handled, and so the cause of any wake.
    pub(crate) cause_index: u64,
    pub(crate) site_names: Vec<String>,
    site_ids: FxHashMap<*const Location<'static>, SiteId>,
}

impl Executor {
    pub(crate) fn new(rng: Rng) -> Self {
        Self {
            slots: Vec::new(),
            owner_positions: Vec::new(),
            free_slots: Vec::new(),
            run_queue: Vec::new(),
            prefetched_count: 0,
            queued_bitmap: Vec::new(),
            deferred_calls: Vec::new(),
            instant_rng: rng.derive_stream(0),
            root_rng: rng,
            instant_ns: 0,
            instant_poll_count: 0,
            livelock_poll_limit: 1_000_000,
            budget: POLL_BUDGET,
            current_task: None,
            cause_index: 0,
            site_names: Vec::new(),
            site_ids: FxHashMap::default(),
        }
    }

    /// Each instant has its own stream, so that one more poll does not change the order at later instants.
    pub(crate) fn start_instant(&mut self, time_ns: u64) {
        assert!(self.run_queue.is_empty() && self.deferred_calls.is_empty(), "time advanced while a task was runnable");
        self.instant_rng = self.root_rng.derive_stream(time_ns);
        self.instant_ns = time_ns;
        self.instant_poll_count = 0;
    }

    #[inline]
    pub(crate) fn wake_task(&mut self, task: TaskId) {
        let (word, bit) = (&mut self.queued_bitmap[task.index() / 64], 1 << (task.index() % 64));
        let slot = &mut self.slots[task.index()];
        if *word & bit == 0 {
            *word |= bit;
            prefetch_lines(slot, 1);
            self.run_queue.push(Runnable { task, cause_index: self.cause_index });
        } else if slot.generation == task.generation() {
            slot.is_notified = true;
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
            self.wake(waker.clone());
            return Poll::Pending;
        }
        self.budget -= 1;
        Poll::Ready(())
    }

    pub(super) fn is_finished(&self, task: TaskId) -> bool {
        self.slots.get(task.index()).is_none_or(|slot| slot.generation != task.generation())
    }

    pub(super) fn abort_task(&mut self, task: TaskId) {
        if !self.is_finished(task) {
            self.slots[task.index()].is_aborted = true;
            self.wake_task(task);
        }
    }

    /// Removes a uniformly chosen entry from the run queue. Returns `None` if its task has ended.
    #[inline(always)]
    fn choose_runnable(&mut self) -> Option<Runnable> {
        for runnable in &self.run_queue[self.prefetched_count..] {
            let slot = &self.slots[runnable.task.index()];
            if let Some(future) = &slot.future {
                prefetch_lines(&**future, slot.prefetch_line_count.into());
            }
        }
        let position = self.instant_rng.draw_below(self.run_queue.len() as u64) as usize;
        let Runnable { task, cause_index } = self.run_queue.swap_remove(position);
        self.prefetched_count = self.run_queue.len();
        self.queued_bitmap[task.index() / 64] &= !(1 << (task.index() % 64));
        let slot = &mut self.slots[task.index()];
        let is_woken = std::mem::take(&mut slot.is_notified) || slot.generation == task.generation();
        is_woken.then_some(Runnable { task: TaskId::new(task.index() as u32, slot.generation), cause_index })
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
    /// Adds a runnable task to the current incarnation.
    pub(crate) fn spawn_task(&mut self, future: BoxedFuture, location: &'static Location<'static>) -> TaskId {
        let site = self.intern_site(location);
        let executor = &mut self.executor;
        let owner = &mut self.incarnations[self.current.index()];
        let end_offset = (&raw const *future).addr() % CACHE_LINE_SIZE + size_of_val(&*future);
        let mut slot = TaskSlot {
            future: Some(future),
            generation: 0,
            owner: self.current,
            site,
            prefetch_line_count: end_offset.div_ceil(CACHE_LINE_SIZE).min(MAX_PREFETCH_LINE_COUNT) as u8,
            is_notified: false,
            is_aborted: false,
        };
        let index = if let Some(index) = executor.free_slots.pop() {
            slot.generation = executor.slots[index as usize].generation;
            executor.slots[index as usize] = slot;
            index as usize
        } else {
            executor.slots.push(slot);
            executor.owner_positions.push(0);
            executor.queued_bitmap.resize(executor.slots.len().div_ceil(64), 0);
            executor.slots.len() - 1
        };
        let task = TaskId::new(index as u32, executor.slots[index].generation);
        executor.owner_positions[index] = owner.tasks.len() as u32;
        owner.tasks.push(task);
        executor.wake_task(task);
        let host = owner.host;
        self.record_event(host, EventKind::Spawn { site, task }, &[]);
        task
    }

    fn intern_site(&mut self, location: &'static Location<'static>) -> SiteId {
        let new_site = SiteId(self.executor.site_names.len() as u32);
        let site = *self.executor.site_ids.entry(location).or_insert(new_site);
        if site == new_site {
            let (file, line) = (location.file(), location.line());
            self.executor.site_names.push(format!("{file}:{line}"));
            self.record_event(HostId::NONE, EventKind::SiteDefined { site, line }, file.as_bytes());
        }
        site
    }

    /// Frees the slot of `task`. The caller drops the returned future once the world is not borrowed.
    pub(crate) fn remove_task(&mut self, task: TaskId) -> Option<BoxedFuture> {
        let executor = &mut self.executor;
        if executor.is_finished(task) {
            return None;
        }
        let slot = &mut executor.slots[task.index()];
        let tasks = &mut self.incarnations[slot.owner.index()].tasks;
        let position = executor.owner_positions[task.index()];
        tasks.swap_remove(position as usize);
        if let Some(moved_task) = tasks.get(position as usize) {
            executor.owner_positions[moved_task.index()] = position;
        }
        slot.generation += 1;
        slot.is_notified = false;
        if slot.generation < TaskId::MAX_GENERATION {
            executor.free_slots.push(task.index() as u32);
        }
        slot.future.take()
    }

    pub(crate) fn describe_task(&self, task: TaskId) -> TaskDescription {
        let slot = &self.executor.slots[task.index()];
        let owner = self.incarnation(slot.owner);
        TaskDescription {
            id: task,
            host: self.host(owner.host).name.clone(),
            incarnation: owner.number,
            spawn_location: self.executor.site_names[slot.site.0 as usize].clone(),
        }
    }

    #[inline(always)]
    fn start_next_step(&mut self) -> Step {
        let executor = &mut self.executor;
        if self.summary.is_some() {
            return Step::Idle;
        }
        if let Some(call) = executor.deferred_calls.pop() {
            return Step::Call(call);
        }
        let Runnable { task, cause_index } = loop {
            if executor.run_queue.is_empty() {
                executor.current_task = None;
                return Step::Idle;
            }
            if let Some(runnable) = executor.choose_runnable() {
                break runnable;
            }
        };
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
        let (site, is_aborted) = (slot.site, slot.is_aborted);
        self.current = slot.owner;
        self.counters.poll_count += 1;
        let owner = self.incarnation(self.current);
        let event = EventKind::Poll { incarnation: owner.number, task, site, cause_index };
        self.executor.cause_index = self.record_event(owner.host, event, &[]);
        self.trace.start_step();
        Step::Poll { task, future, is_aborted }
    }
}

/// Spawns `future` on the current incarnation. A dead incarnation's `Drop` code spawns nothing.
pub(super) fn spawn_boxed(future: BoxedFuture, location: &'static Location<'static>) -> TaskId {
    let (current, is_alive) = with_world(|world| (world.current, world.incarnation(world.current).is_alive));
    if current == IncarnationId::NONE {
        reject_usage(location, "the set-up function spawned a task; spawn it inside a host or client");
    }
    if is_alive { with_world(|world| world.spawn_task(future, location)) } else { TaskId::new(u32::MAX, 0) }
}

/// Polls tasks until none is runnable, or the run has a result.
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
