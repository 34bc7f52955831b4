//! Decides which polls are preempted.
//!
//! A preempted poll can hold a lock, and its future is on its stack. It therefore returns before its process is killed.

use super::Executor;
use super::context::DriverId;
use super::incarnation::IncarnationId;
use super::preemption_points::CountdownTables;
use super::scheduler::PendingWake;
use super::threads::{ThreadPool, ThreadState};
use crate::task_key::TaskKey;
use crate::timeline::Timeline;
use relaysim_model::{EventKind, HostId};
use rustc_hash::FxHashMap;
use std::panic::Location;

/// Bounds the stacks and thread-locals of one incarnation.
const MAX_PARALLEL_POLLS: usize = 256;
/// A poll is preempted at its `n`th lock once in `n` times this many, so a loop pays for the logarithm of its length.
const PREEMPTION_INTERVAL: u64 = 8;
/// A poll that has had this many samples, or as many intervals of spin hints, may be waiting for a preempted thread.
const MAX_SPIN_COUNT: u32 = 8;
/// The operations between two such samples. Each yield adds a quarter, so that two long loops do not yield to each other forever.
const MIN_SPIN_INTERVAL: u16 = 8;
/// A process with this many polls at one instant may be waiting for a descheduled thread.
const MAX_SPIN_POLL_COUNT: u64 = 1024;

/// Whether the running thread waits in a loop for a preempted one.
pub(crate) enum Spin {
    Unlikely,
    /// Its site must be sampled again within `interval` hits.
    Possible {
        interval: u16,
    },
    /// It must yield.
    Due,
}

/// What a process knows about its preemptions.
#[derive(Default)]
pub(crate) struct ProcessPreemption {
    /// The longest delay of the active `preempt` faults, or 0.
    max_delay_ns: u64,
    /// A change ends the delays of all descheduled threads.
    pub(crate) wake_count: u64,
    /// The latest instant at which one of its threads was [`ThreadState::Switched`].
    switch_ns: Option<u64>,
    /// The latest instant at which such a thread held a lock.
    held_lock_ns: Option<u64>,
    /// What the yields since its latest preemption have added to [`MIN_SPIN_INTERVAL`].
    spin_backoff: u16,
}

#[derive(Default)]
pub(crate) struct Preemption {
    /// The preempted tasks that resume before the next interruption: the one that fired its trigger, and cancelled ones.
    pub(super) urgent_tasks: Vec<TaskKey>,
    /// The tasks whose threads are [`ThreadState::Contending`].
    contending_tasks: Vec<TaskKey>,
    /// The tasks whose polls have resumed as [`ThreadState::Cancelled`], until their process ends.
    pub(super) cancelled_tasks: Vec<TaskKey>,
    /// The processes that have switched a thread during the pending interruption.
    interrupted_owners: Vec<IncarnationId>,
    /// The value of `RunCounters::poll_count` when `lock_count` was last changed.
    poll_count: u64,
    lock_count: u64,
    /// The instant at which a poll was last preempted.
    preemption_ns: Option<u64>,
    /// At least the number of threads that are neither running nor [`ThreadState::Blocked`].
    pub(super) thread_count: usize,
    /// The number of threads that are [`ThreadState::Switched`].
    switched_count: usize,
    /// The pending triggers of the set-up function that each host can fire, and whose faults precede any other poll.
    immediate_trigger_counts: FxHashMap<HostId, usize>,
    /// The active `preempt` faults, each counted once per host.
    pub(crate) fault_count: usize,
    /// The number of a poll, and its spins.
    spins: (u64, u32),
    pub(super) countdowns: CountdownTables,
    /// The index of the process whose locks `PreemptionPoints::held_locks` counts.
    pub(super) lock_owner_index: u32,
    /// The values of that variable for other processes, unless they are 0.
    pub(super) held_locks: FxHashMap<u32, usize>,
}

impl Preemption {
    pub(crate) fn add_immediate_trigger(&mut self, host: HostId) {
        *self.immediate_trigger_counts.entry(host).or_default() += 1;
    }

    /// Follows an event of `host` that has made a fault due at once.
    pub(crate) fn remove_immediate_trigger(&mut self, host: HostId) {
        self.immediate_trigger_counts.entry(host).and_modify(|count| *count = count.saturating_sub(1));
    }

    #[inline]
    pub(crate) fn has_active_fault(&self) -> bool {
        self.fault_count > 0
    }

    #[inline]
    pub(crate) fn delays_interruption(&self) -> bool {
        !self.urgent_tasks.is_empty()
    }

    /// Counts a lock of the poll with the number `poll_count`. Returns the inverse probability of its preemption.
    #[inline]
    fn count_lock(&mut self, poll_count: u64) -> u64 {
        if std::mem::replace(&mut self.poll_count, poll_count) != poll_count {
            self.lock_count = 0;
        }
        self.lock_count += 1;
        PREEMPTION_INTERVAL * self.lock_count
    }

    pub(crate) fn get_lock_count(&self) -> u64 {
        self.lock_count
    }

    /// Continues the count of a preempted poll, which has resumed with the number `poll_count`.
    pub(crate) fn restore_lock_count(&mut self, poll_count: u64, lock_count: u64) {
        (self.poll_count, self.lock_count) = (poll_count, lock_count);
    }
}

impl Executor {
    /// Counts a lock of the poll with the number `poll_count`, and draws whether another task runs first.
    #[inline]
    pub(crate) fn draw_preemption(&mut self, poll_count: u64) -> bool {
        let interval = self.preemption.count_lock(poll_count);
        !self.is_interrupted
            && self.run_queue.draw_switch(self.current_incarnation.index(), interval)
            && !self.has_waiting_pinned_task()
    }

    /// Whether a task of the current process waits for its preempted polls.
    pub(super) fn has_waiting_pinned_task(&self) -> bool {
        let process = self.find_process(self.current_incarnation);
        process.is_some_and(|process| process.threads.has_waiting_task(ThreadPool::Pinned))
    }

    /// Whether the runtime of the current poll could poll another task at the same time.
    pub(crate) fn has_free_worker(&mut self) -> bool {
        let Some(group) = self.get_current_group() else { return false };
        let limit = self.task_groups.get_options(group).max_parallel_polls;
        let threads = &self.get_current_process().threads;
        let [preempted_count, worker_count] =
            [ThreadPool::Preempted, ThreadPool::Workers(group)].map(|pool| threads.count_suspended(pool));
        self.get_current_owner() == self.current_incarnation
            && !self.blocking.get_task_context().driving.is_exclusive
            && preempted_count + 1 < limit.min(MAX_PARALLEL_POLLS)
            && worker_count + 1 < limit
    }

    /// Returns false if no other task of the process can run, and no fault deschedules threads.
    pub(crate) fn may_preempt_thread(&self) -> bool {
        self.run_queue.may_have_current_entry() || self.is_interrupted || self.preemption.has_active_fault()
    }

    /// Whether the running thread can be preempted at a point, and another one of its process can run meanwhile.
    pub(crate) fn can_switch_thread(&mut self) -> bool {
        let owner = self.current_incarnation;
        // A deferred wake can be one of the runtime's driver, which only the running thread can have.
        if !self.run_queue.may_have_current_entry()
            || !self.deferred_calls.is_empty()
            || self.is_interrupted
            || self.preemption.immediate_trigger_counts.get(&self.get_current_host()).is_some_and(|&count| count > 0)
            || self.get_current_owner() != owner
        {
            return false;
        }
        let process = self.get_process(owner);
        let (has_threads, core_count) =
            (process.groups.has_workers() || process.statics.has_own_threads(), process.cpu_settings.core_count);
        let preempted_count = process.threads.count_suspended(ThreadPool::Preempted);
        // The pools of a created runtime limit its polls.
        let is_on_default_worker =
            self.is_on_shared_worker() && self.get_current_group().is_some_and(|group| group.is_default());
        has_threads
            && preempted_count + 1
                < core_count.filter(|_| is_on_default_worker).unwrap_or(usize::MAX).min(MAX_PARALLEL_POLLS)
            && !(self.is_on_shared_worker() && self.has_waiting_pinned_task())
    }

    /// Whether the running thread is one that any task of the process can get.
    pub(super) fn is_on_shared_worker(&self) -> bool {
        !self.current_task.is_some_and(|task| self.has_own_coroutine(task))
            && !matches!(self.blocking.thread.task_context.driving.id, Some(DriverId::BlockOn(_)))
    }

    /// Whether a fault can preempt the running thread for some time. A task that is not `Send` may borrow a cell of the test.
    pub(crate) fn can_deschedule_thread(&mut self) -> bool {
        self.get_max_preemption_delay_ns() > 0
            && !self.is_interrupted
            && self.deferred_calls.is_empty()
            && self.get_current_owner() == self.current_incarnation
            && self.current_task.is_some_and(|task| !self.get_affinity(task).is_pinned())
            && self.get_current_process().threads.suspended.len() < MAX_PARALLEL_POLLS
    }

    pub(crate) fn get_max_preemption_delay_ns(&mut self) -> u64 {
        self.get_current_process().preemption.max_delay_ns
    }

    /// Follows the start of `owner`, and the start or end of a `preempt` fault on its host.
    pub(crate) fn set_max_preemption_delay(&mut self, owner: IncarnationId, delay_ns: u64) {
        let old_delay_ns = std::mem::replace(&mut self.get_process(owner).preemption.max_delay_ns, delay_ns);
        if delay_ns < old_delay_ns {
            self.wake_descheduled_threads(owner);
        } else if delay_ns > 0 {
            self.reset_preemption_sites(owner);
        }
    }

    pub(crate) fn wake_descheduled_threads(&mut self, owner: IncarnationId) {
        self.get_process(owner).preemption.wake_count += 1;
        let tasks = self.list_threads(owner, |state| state == ThreadState::Descheduled);
        tasks.into_iter().for_each(|task| self.wake_task(task));
    }

    fn list_threads(&mut self, owner: IncarnationId, is_selected: fn(ThreadState) -> bool) -> Vec<TaskKey> {
        let threads = self.get_process(owner).threads.suspended.values();
        threads.filter(|thread| is_selected(thread.state)).map(|thread| thread.task).collect()
    }

    /// Whether the lock or atomic at `address` belongs to the current process, and not to the test or another process.
    pub(crate) fn is_own_address(&self, address: usize) -> bool {
        self.hooks.process_memory.is_some_and(|memory| memory.is_own_address(address))
    }

    /// Whether a thread of the current process is preempted, or waits for one that is.
    #[inline]
    pub(crate) fn has_preempted_thread(&self) -> bool {
        self.preemption.thread_count > 0
            && !(self.has_idle_thread(ThreadPool::Preempted) && self.has_idle_thread(ThreadPool::Descheduled))
    }

    /// Precedes the preemption of a thread that holds a lock.
    pub(crate) fn record_preempted_lock(&mut self) {
        self.get_current_process().preemption.held_lock_ns = Some(self.instant_ns);
    }

    /// Whether a preempted thread of the current process, or one that has waited for it, may hold a lock.
    pub(crate) fn may_have_preempted_lock(&self) -> bool {
        let process = self.find_process(self.current_incarnation);
        process.is_some_and(|process| process.preemption.held_lock_ns == Some(self.instant_ns))
            && !self.has_idle_thread(ThreadPool::Preempted)
    }

    /// Counts a sample, or else a spin hint, of the poll with the number `poll_count`. Its process has a preempted thread.
    pub(crate) fn count_spin(&mut self, poll_count: u64, is_sample: bool) -> Spin {
        // Only the spins of a thread that can be suspended occur in every execution of a seed.
        if self.hooks.can_suspend_stack.is_some_and(|can_suspend| !can_suspend()) {
            return Spin::Unlikely;
        }
        let interval = MIN_SPIN_INTERVAL.saturating_add(self.get_current_process().preemption.spin_backoff);
        let earlier_count = if self.preemption.spins.0 == poll_count { self.preemption.spins.1 } else { 0 };
        let count = earlier_count + if is_sample { interval.into() } else { 1 };
        self.preemption.spins = (poll_count, count % (MAX_SPIN_COUNT * u32::from(interval)));
        match count / u32::from(interval) {
            ..=3 => Spin::Unlikely,
            MAX_SPIN_COUNT.. if !self.list_preempted_tasks(self.current_incarnation, true).is_empty() => {
                let backoff = &mut self.get_current_process().preemption.spin_backoff;
                *backoff = backoff.saturating_add(interval / 4);
                Spin::Due
            }
            _ => Spin::Possible { interval },
        }
    }

    /// Precedes a poll of `owner`. Time cannot advance while a task yields in a loop until a descheduled thread has run.
    pub(super) fn check_spinning_polls(&mut self, owner: IncarnationId) {
        if self.get_incarnation(owner).instant_poll_count % MAX_SPIN_POLL_COUNT == MAX_SPIN_POLL_COUNT - 1 {
            self.wake_descheduled_threads(owner);
        }
    }

    /// Lets the descheduled polls of `owner`, which has just been paused, return before anything else happens.
    ///
    /// A later kill would have to resume them in a process whose clock may have stopped.
    pub(crate) fn finish_descheduled_threads(&mut self, owner: IncarnationId) {
        self.get_process(owner).preemption.wake_count += 1;
        let tasks = self.list_threads(owner, |state| state == ThreadState::Descheduled);
        self.is_interrupted |= !tasks.is_empty();
        self.preemption.urgent_tasks.extend(tasks);
    }

    /// Lists the tasks of `owner` that a preemption has suspended and that can continue, or have to first be woken.
    fn list_preempted_tasks(&mut self, owner: IncarnationId, includes_descheduled: bool) -> Vec<TaskKey> {
        let mut tasks = self.list_threads(owner, |state| state != ThreadState::Blocked);
        super::run_queue::RunQueue::admit_woken_entries(self);
        tasks.retain(|&task| match self.find_thread(task).map(|thread| thread.state) {
            Some(ThreadState::Contending) => self.slots[task.index()].pending_wake != PendingWake::None,
            Some(ThreadState::Descheduled) => includes_descheduled,
            _ => true,
        });
        tasks
    }

    /// Returns whether the current process, whose `main` has returned, has a preempted poll to wait for.
    pub(crate) fn prepare_exit(&mut self) -> bool {
        let owner = self.current_incarnation;
        self.set_max_preemption_delay(owner, 0);
        !self.list_preempted_tasks(owner, true).is_empty()
    }

    /// Postpones the pending interruption until the switched threads, and those that wait for their locks, have continued.
    ///
    /// Returns whether there is one. Unlike at a lock of tokio, such a poll cannot be cancelled.
    pub(crate) fn finish_switched_threads(&mut self) -> bool {
        let mut owners = std::mem::take(&mut self.preemption.interrupted_owners);
        let turn_owner = IncarnationId(self.run_queue.get_current_process() as u32);
        owners.extend(Some(turn_owner).filter(|owner| !owners.contains(owner)));
        owners.retain(|&owner| {
            if self.find_process(owner).is_none_or(|process| process.preemption.switch_ns != Some(self.instant_ns)) {
                return false;
            }
            let mut tasks = self.list_preempted_tasks(owner, false);
            tasks.retain(|&task| self.find_thread(task).is_some_and(|thread| thread.state != ThreadState::Preempted));
            self.preemption.urgent_tasks.extend(&tasks);
            !tasks.is_empty()
        });
        self.preemption.interrupted_owners = owners;
        !self.preemption.interrupted_owners.is_empty()
    }

    pub(crate) fn record_preemption_event(
        &mut self,
        timeline: &mut Timeline,
        location: Option<&'static Location<'static>>,
        duration_ms: u32,
    ) {
        let (key, host) = (self.current_task.expect("only a task is preempted"), self.get_current_host());
        self.get_current_process().preemption.spin_backoff = 0;
        let (site, line) = match location {
            Some(location) => (self.sites.intern_location(timeline, location), location.line()),
            None => (self.slots[key.index()].get_site(), 0),
        };
        timeline.record_event(
            host,
            EventKind::Preemption { site, task: self.get_task_id(key), line, duration_ms },
            &[],
        );
    }

    /// Whether a preemption can have left a lock with a poll that is suspended, or with a waiter that has been woken.
    pub(crate) fn has_preempted_in_instant(&self) -> bool {
        self.preemption.preemption_ns == Some(self.instant_ns)
    }

    pub(super) fn record_preemption(&mut self, task: TaskKey, state: ThreadState) {
        self.preemption.preemption_ns = Some(self.instant_ns);
        self.preemption.contending_tasks.extend((state == ThreadState::Contending).then_some(task));
        if state == ThreadState::Switched {
            self.preemption.switched_count += 1;
            self.get_current_process().preemption.switch_ns = Some(self.instant_ns);
            if self.is_interrupted && !self.preemption.interrupted_owners.contains(&self.current_incarnation) {
                self.preemption.interrupted_owners.push(self.current_incarnation);
            }
            // The thread may borrow a cell that the test shares with other processes.
            self.run_queue.extend_turn(true);
        }
    }

    /// Follows the resumption of the thread of `task` from `state`.
    pub(super) fn finish_preemption(&mut self, task: TaskKey, state: ThreadState) {
        self.preemption.thread_count -= 1;
        self.preemption.urgent_tasks.retain(|&other| other != task);
        self.preemption.contending_tasks.retain(|&other| other != task);
        if state == ThreadState::Cancelled {
            self.preemption.cancelled_tasks.push(task);
        } else if state == ThreadState::Switched {
            self.preemption.switched_count -= 1;
            self.run_queue.extend_turn(self.preemption.switched_count > 0);
        }
    }

    /// Whether the current poll only runs to return its future before a kill.
    pub(crate) fn is_poll_cancelled(&self) -> bool {
        self.current_task.is_some_and(|task| self.preemption.cancelled_tasks.contains(&task))
    }

    /// Called when no task is runnable. The threads that still wait for a lock may then wait for any time.
    pub(super) fn block_contending_threads(&mut self) {
        while let Some(task) = self.preemption.contending_tasks.pop() {
            if let Some(thread) = self.find_thread(task) {
                thread.state = ThreadState::Blocked;
                let pools = std::mem::take(&mut thread.preemption_pools);
                self.preemption.thread_count -= 1;
                pools.iter().for_each(|&pool| self.release_pool(self.slots[task.index()].owner, pool));
            }
        }
    }

    /// Lets the latest poll return before the next interruption, if it has been preempted.
    pub(crate) fn finish_current_poll(&mut self) {
        let thread = self.current_task.and_then(|task| self.find_thread(task));
        let task = thread.filter(|thread| thread.state == ThreadState::Preempted).map(|thread| thread.task);
        self.preemption.urgent_tasks.extend(task);
    }

    /// Makes the preempted polls of `owner` return before the next interruption. Returns whether it has one.
    pub(crate) fn cancel_preempted_polls(&mut self, owner: IncarnationId) -> bool {
        use ThreadState::{Cancelled, Descheduled, Preempted};
        let process = self.get_process(owner);
        process.preemption.wake_count += 1;
        let threads = process.threads.suspended.values_mut();
        let threads = threads.filter(|thread| matches!(thread.state, Preempted | Descheduled | Cancelled));
        let tasks = Vec::from_iter(threads.map(|thread| {
            thread.state = ThreadState::Cancelled;
            thread.task
        }));
        self.preemption.urgent_tasks.extend(&tasks);
        !tasks.is_empty()
    }
}
