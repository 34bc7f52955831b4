//! The threads of a process, and the rule for its tasks: **a task may run if each of its pools has an idle thread.**
//!
//! A thread is idle, running the current poll, suspended in the middle of another, or [busy](super::cpu) after one. A
//! suspended thread occupies its pools. It resumes when its task is woken, because that task needs no other thread.
//!
//! The scheduler applies the rule before a poll. Which driver polls a member of a runtime or a `LocalSet` is only known
//! inside its poll, so that calls [`Executor::poll_idle_thread`].

use super::Executor;
use super::context::DriverId;
use super::group::TaskGroup;
use super::incarnation::IncarnationId;
use super::run_queue::RunQueue;
use super::scheduler::Runnable;
use super::table::{Affinity, BoxedFuture};
use super::waker::OwnedWaker;
use crate::task_key::TaskKey;
use rustc_hash::{FxHashMap, FxHashSet};
use std::any::Any;
use std::collections::BTreeMap;
use std::mem::ManuallyDrop;
use std::task::{Poll, Waker};

/// An idle thread wakes all waiters of its pool up to this number. Of more, it and each later poll of its process wake a few,
/// because the first one often blocks the thread again.
const MAX_WOKEN_WAITER_COUNT: usize = 16;
const WAKES_PER_POLL: usize = 2;

/// Threads of one process, any of which can poll a task. All but `Workers` have one thread.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum ThreadPool {
    /// The thread of a host's main future and its local tasks.
    Main,
    /// The workers of a runtime. Any number of those of a host's own runtime can be suspended.
    Workers(TaskGroup),
    /// The caller of `block_on` or `run_until`.
    Driver(DriverId),
    /// The thread that this task waits for: its own, that of its latest poll, or the worker that has it in its LIFO slot.
    Task(TaskKey),
    /// The thread whose thread-locals the tasks that are [pinned](Affinity::is_pinned) expect. Any preempted poll may be on it.
    Pinned,
    /// No task needs it. It counts the threads that a preemption has suspended for no time.
    Preempted,
    /// No task needs it. It counts the threads that a fault has descheduled.
    Descheduled,
}

/// Why a thread is suspended.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum ThreadState {
    /// It waits in synchronous code.
    #[default]
    Blocked,
    /// It waits for a lock that a preempted thread may hold, so it may resume at this instant.
    Contending,
    /// Its `Send` task was preempted at a lock of tokio, and can resume at any time.
    Preempted,
    /// It was preempted elsewhere, as at a [point](super::preemption_points), and resumes before any other process runs.
    Switched,
    /// A fault has preempted it for some time. It holds no lock.
    Descheduled,
    /// It was preempted, and only resumes to return its future before a kill.
    Cancelled,
}

/// The coroutine of the event loop on which a poll is suspended. The executor only stores it.
pub(crate) type SuspendedWorker = Box<dyn Any>;

pub(super) struct Thread {
    pub(super) task: TaskKey,
    pub(super) state: ThreadState,
    /// The pools that it occupies because of `state`.
    pub(super) preemption_pools: &'static [ThreadPool],
    /// `None` if the task has its own coroutine.
    worker: Option<SuspendedWorker>,
    /// As in tokio, the poll finishes before an abort takes effect.
    is_aborted: bool,
}

/// A pool with suspended threads or waiters.
#[derive(Default)]
struct OccupiedPool {
    suspended_count: usize,
    /// The tasks that the scheduler has skipped, by their numbers.
    tasks: BTreeMap<u32, Runnable>,
    /// A dead process runs no code, so its wakers are leaked.
    wakers: Vec<ManuallyDrop<OwnedWaker>>,
}

#[derive(Default)]
pub(crate) struct Threads {
    /// By the number of each one's task. A blocked thread with its own coroutine needs no record.
    pub(super) suspended: BTreeMap<u32, Thread>,
    pools: FxHashMap<ThreadPool, OccupiedPool>,
    /// The pools that had an idle thread, and have not woken all their waiters.
    draining_pools: Vec<ThreadPool>,
    drawn_waiter_count: u64,
    block_on_count: u64,
    unfinished_block_on_calls: FxHashSet<DriverId>,
}

impl Threads {
    pub(super) fn count_suspended(&self, pool: ThreadPool) -> usize {
        self.pools.get(&pool).map_or(0, |pool| pool.suspended_count)
    }

    pub(super) fn has_waiting_task(&self, pool: ThreadPool) -> bool {
        self.pools.get(&pool).is_some_and(|pool| !pool.tasks.is_empty())
    }

    pub(super) fn list_waiting_tasks(&self) -> impl Iterator<Item = TaskKey> {
        self.pools.values().flat_map(|pool| {
            pool.tasks.values().map(|entry| entry.get_task()).chain(pool.wakers.iter().map(|waker| waker.task))
        })
    }

    pub(crate) fn start_block_on(&mut self) -> DriverId {
        self.block_on_count += 1;
        self.unfinished_block_on_calls.insert(DriverId::BlockOn(self.block_on_count));
        DriverId::BlockOn(self.block_on_count)
    }

    pub(crate) fn finish_block_on(&mut self, driver: DriverId) {
        self.unfinished_block_on_calls.remove(&driver);
    }

    pub(crate) fn has_finished(&self, driver: DriverId) -> bool {
        matches!(driver, DriverId::BlockOn(_)) && !self.unfinished_block_on_calls.contains(&driver)
    }
}

impl Executor {
    /// Returns the process of the running thread. Inside `with_host`, that is not the current incarnation.
    #[inline]
    pub(crate) fn get_thread_owner(&self) -> IncarnationId {
        let owner =
            if self.blocking.thread.inspected_host.is_some() { self.get_current_owner() } else { IncarnationId::NONE };
        if owner == IncarnationId::NONE { self.current_incarnation } else { owner }
    }

    fn is_pool_full(&self, owner: IncarnationId, pool: ThreadPool) -> bool {
        let get_thread_count = || match pool {
            ThreadPool::Workers(group) => self.task_groups.get_options(group).max_parallel_polls,
            _ => 1,
        };
        self.find_process(owner).is_some_and(|process| process.threads.count_suspended(pool) >= get_thread_count())
    }

    /// Whether `pool`, of the running thread's process, has a thread that is not suspended.
    #[inline]
    pub(crate) fn has_idle_thread(&self, pool: ThreadPool) -> bool {
        let owner = self.get_thread_owner();
        !self.get_incarnation(owner).may_lack_thread || !self.is_pool_full(owner, pool)
    }

    /// Completes when `pool` has a thread that is neither suspended nor busy.
    #[inline]
    pub(crate) fn poll_idle_thread(&mut self, pool: ThreadPool, waker: &Waker) -> Poll<()> {
        let owner = self.get_thread_owner();
        if !self.get_incarnation(owner).may_lack_thread {
            return Poll::Ready(());
        }
        if !self.is_pool_full(owner, pool) {
            // The task of a foreign waker has waited for its own thread.
            let task = self.get_waker_task(waker).filter(|_| self.has_cpu_costs(owner));
            return if task.is_some_and(|task| self.wait_for_busy_pool(owner, task, pool)) {
                Poll::Pending
            } else {
                Poll::Ready(())
            };
        }
        let waker = ManuallyDrop::new(self.clone_waker(waker));
        self.get_process(owner).threads.pools.entry(pool).or_default().wakers.push(waker);
        Poll::Pending
    }

    /// Returns false if the task of `entry` may run. Otherwise keeps `entry` until a thread of the full pool is idle.
    #[cold]
    pub(super) fn defer_without_thread(&mut self, owner: IncarnationId, entry: Runnable) -> bool {
        self.drain_pools(owner, WAKES_PER_POLL);
        self.check_spinning_polls(owner);
        let task = entry.get_task();
        let affinity = self.get_affinity(task);
        let pools = [
            (affinity == Affinity::Main).then_some(ThreadPool::Main),
            affinity.is_pinned().then_some(ThreadPool::Pinned),
            // In a shutdown, any worker can drop any task.
            (!entry.is_aborted()).then_some(ThreadPool::Task(task)),
        ];
        let full_pool = pools.into_iter().flatten().find(|&pool| self.is_pool_full(owner, pool));
        let Some(pool) = full_pool.filter(|_| !self.has_suspended_thread(task)) else {
            return !entry.is_aborted() && self.has_cpu_costs(owner) && self.wait_for_cpu(owner, task);
        };
        let number = self.slots[task.index()].number;
        let waiting_entry =
            self.get_process(owner).threads.pools.entry(pool).or_default().tasks.entry(number).or_insert(entry);
        if entry.is_aborted() {
            *waiting_entry = entry;
        }
        true
    }

    /// Counts a thread of `pool` as suspended, until [`Self::release_pool`].
    pub(crate) fn occupy_pool(&mut self, owner: IncarnationId, pool: ThreadPool) {
        self.get_process(owner).threads.pools.entry(pool).or_default().suspended_count += 1;
        self.incarnations[owner.index()].may_lack_thread = true;
    }

    pub(crate) fn release_pool(&mut self, owner: IncarnationId, pool: ThreadPool) {
        if !self.get_incarnation(owner).is_alive {
            return;
        }
        self.get_process(owner).threads.pools.get_mut(&pool).expect("the pool is occupied").suspended_count -= 1;
        if self.wake_pool_waiters(owner, pool, WAKES_PER_POLL) {
            self.blocking.draining_processes.push(owner);
        }
    }

    /// Unless `pool` is full, wakes all of a few waiters, or `max_count` random ones of many. Returns whether some remain then.
    fn wake_pool_waiters(&mut self, owner: IncarnationId, pool: ThreadPool, max_count: usize) -> bool {
        if self.is_pool_full(owner, pool) {
            return false;
        }
        let entropy = self.get_incarnation(owner).entropy.clone();
        let Threads { pools, draining_pools, drawn_waiter_count, .. } = &mut self.get_process(owner).threads;
        let Some(OccupiedPool { suspended_count, tasks, wakers }) = pools.get_mut(&pool) else { return false };
        let (tasks, is_partial) = (std::mem::take(tasks), wakers.len() > MAX_WOKEN_WAITER_COUNT.max(max_count));
        let woken_wakers = if is_partial {
            draining_pools.extend((!draining_pools.contains(&pool)).then_some(pool));
            *drawn_waiter_count += 1;
            // The streams with small keys seed the threads.
            let mut rng = entropy.derive_stream(!*drawn_waiter_count);
            (0..max_count).map(|_| wakers.swap_remove(rng.draw_below(wakers.len() as u64) as usize)).collect()
        } else {
            std::mem::take(wakers)
        };
        if *suspended_count == 0 && !is_partial {
            pools.remove(&pool);
        }
        self.incarnations[owner.index()].may_lack_thread = !pools.is_empty() || self.has_cpu_costs(owner);
        tasks.into_values().for_each(|entry| RunQueue::push(self, entry));
        woken_wakers.into_iter().for_each(|waker| self.wake(ManuallyDrop::into_inner(waker)));
        is_partial
    }

    /// Wakes up to `max_count` more waiters of each pool of `owner` that still has an idle thread.
    pub(super) fn drain_pools(&mut self, owner: IncarnationId, max_count: usize) {
        for pool in std::mem::take(&mut self.get_process(owner).threads.draining_pools) {
            self.wake_pool_waiters(owner, pool, max_count);
        }
    }

    pub(super) fn find_thread(&mut self, task: TaskKey) -> Option<&mut Thread> {
        let (owner, number) = self.get_live_slot(task).map(|slot| (slot.owner, slot.number))?;
        self.get_process(owner).threads.suspended.get_mut(&number)
    }

    /// Whether `task`, which is not running, is in the middle of a poll.
    pub(super) fn has_suspended_thread(&mut self, task: TaskKey) -> bool {
        self.has_own_coroutine(task) || self.find_thread(task).is_some()
    }

    /// Records that the running thread is about to be suspended, until [`Self::resume_thread`].
    pub(crate) fn suspend_thread(&mut self) {
        let (task, owner) = (self.current_task.expect("only a task can wait"), self.get_current_owner());
        let state = match self.blocking.thread.suspension_state {
            ThreadState::Contending if self.has_idle_thread(ThreadPool::Preempted) => ThreadState::Blocked,
            state => state,
        };
        let preemption_pools: &[_] = match state {
            ThreadState::Blocked => &[],
            ThreadState::Descheduled => &[ThreadPool::Descheduled],
            ThreadState::Switched if !self.is_on_shared_worker() => &[ThreadPool::Preempted],
            ThreadState::Contending if self.has_idle_thread(ThreadPool::Pinned) => &[ThreadPool::Preempted],
            _ => &[ThreadPool::Preempted, ThreadPool::Pinned],
        };
        preemption_pools.iter().for_each(|&pool| self.occupy_pool(owner, pool));
        if state != ThreadState::Blocked {
            self.count_preempted_threads(1);
        }
        if preemption_pools.contains(&ThreadPool::Preempted) {
            self.record_preemption(task, state);
        }
        if let Some(lifo_task) = self.blocking.thread.local_queue.lifo_task {
            self.occupy_pool(owner, ThreadPool::Task(lifo_task));
        }
        if state == ThreadState::Blocked && self.has_own_coroutine(task) {
            return;
        }
        let number = self.slots[task.index()].number;
        self.get_process(owner)
            .threads
            .suspended
            .insert(number, Thread { task, state, preemption_pools, worker: None, is_aborted: false });
    }

    /// Returns whether the task has been aborted during the suspension of its thread.
    pub(crate) fn resume_thread(&mut self) -> bool {
        let (task, owner) = (self.current_task.expect("only a task can resume"), self.get_current_owner());
        if let Some(lifo_task) = self.blocking.thread.local_queue.lifo_task {
            self.release_pool(owner, ThreadPool::Task(lifo_task));
        }
        let number = self.slots[task.index()].number;
        let Some(thread) = self.get_process(owner).threads.suspended.remove(&number) else { return false };
        if thread.state != ThreadState::Blocked {
            thread.preemption_pools.iter().for_each(|&pool| self.release_pool(owner, pool));
            self.finish_preemption(task, thread.state);
        }
        thread.is_aborted
    }

    /// Stores the `worker` on which the current task is suspended. `placeholder` is polled when that task is woken.
    pub(crate) fn store_suspended_worker(&mut self, worker: SuspendedWorker, placeholder: BoxedFuture) {
        let task = self.current_task.expect("only a task can wait");
        self.store_future(task, placeholder);
        self.find_thread(task).expect("the task is suspended").worker = Some(worker);
    }

    /// Makes the worker on which the current task is suspended the successor of the running one.
    pub(crate) fn select_suspended_worker(&mut self, is_aborted: bool) {
        let thread = self.current_task.and_then(|task| self.find_thread(task)).expect("the task is suspended");
        thread.is_aborted = is_aborted;
        self.blocking.successor = Some(thread.worker.take().expect("a placeholder has a worker"));
    }

    /// Removes the threads of the current process, which has ended, and returns their workers.
    pub(crate) fn take_dead_workers(&mut self) -> Vec<SuspendedWorker> {
        let threads = std::mem::take(&mut self.get_current_process().threads.suspended);
        threads.into_values().filter_map(|thread| thread.worker).collect()
    }
}
