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
use relaysim_model::{EventKind, Failure, FailureKind, HostId};
use rustc_hash::FxHashMap;
use std::panic::Location;
use std::sync::atomic::Ordering::Relaxed;

/// Bounds the stacks and thread-locals of one incarnation.
const MAX_PARALLEL_POLLS: usize = 256;
/// A poll is preempted at its `n`th lock once in `n` times this many, so a loop pays for the logarithm of its length.
const PREEMPTION_INTERVAL: u64 = 8;
/// A poll that has had this many samples, or as many intervals of spin hints, may be waiting for a preempted thread.
const MAX_SPIN_COUNT: u32 = 8;
/// The operations between two such samples. Each yield adds a quarter, so that two long loops do not yield to each other forever.
const MIN_SPIN_INTERVAL: u16 = 8;
/// After this many operations of one poll, a loop yields even where no point would preempt it.
const MAX_LOOP_OPERATION_COUNT: u32 = 1 << 16;
/// The sites of dependencies whose reads a poll counts at one time.
const MAX_READ_SITE_COUNT: usize = 112;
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
    /// An instant, and the threads that a preemption in it keeps suspended while they hold or wait for a lock.
    lock_users: (u64, usize),
    /// The latest poll that has called `try_lock` on a tokio lock of the test.
    test_lock_poll: Option<(u64, u64)>,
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
    thread_count: usize,
    /// The number of threads that are [`ThreadState::Switched`].
    switched_count: usize,
    /// The pending triggers of the set-up function that each host can fire, and whose faults precede any other poll.
    immediate_trigger_counts: FxHashMap<HostId, usize>,
    /// The active `preempt` faults, each counted once per host.
    pub(crate) fault_count: usize,
    /// The number of a poll, and its spins.
    spins: (u64, u32),
    /// The number of a poll, and its reads by the address of each site of a dependency.
    dependency_reads: (u64, FxHashMap<usize, u32>),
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

    /// Returns the number of tokio locks that the poll with the number `poll_count` has taken.
    pub(crate) fn get_lock_count(&self, poll_count: u64) -> u64 {
        if self.poll_count == poll_count { self.lock_count } else { 0 }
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

    /// Returns the state in which the current poll can be preempted at a lock of tokio.
    pub(crate) fn select_lock_preemption(&mut self) -> Option<ThreadState> {
        if !(self.has_free_worker() && self.holds_only_own_lock()) {
            return None;
        }
        // A task that is not `Send` may borrow a cell of the test, so no fault and no other process may precede its return.
        if self.current_task.is_some_and(|task| self.get_affinity(task).is_pinned()) {
            return (!self.has_immediate_trigger()).then_some(ThreadState::Switched);
        }
        Some(ThreadState::Preempted)
    }

    fn has_immediate_trigger(&self) -> bool {
        self.preemption.immediate_trigger_counts.get(&self.get_current_host()).is_some_and(|&count| count > 0)
    }

    /// Whether the runtime of the current poll could poll another task at the same time.
    fn has_free_worker(&mut self) -> bool {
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
            || self.has_immediate_trigger()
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
            && !self.has_shared_thread_local()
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
            && !self.has_shared_thread_local()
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

    /// Adds `change` to the number of threads that are neither running nor [`ThreadState::Blocked`].
    pub(super) fn count_preempted_threads(&mut self, change: isize) {
        self.preemption.thread_count = self.preemption.thread_count.strict_add_signed(change);
        if let Some(points) = self.hooks.preemption_points {
            // A read must not allocate, because it can be one of the allocator.
            let counts = &mut self.preemption.dependency_reads.1;
            counts.reserve(MAX_READ_SITE_COUNT - counts.len());
            points.has_preempted_thread.store(self.preemption.thread_count > 0, Relaxed);
            self.report_test_points(self.preemption.thread_count > 0);
        }
    }

    /// Whether the running thread holds no lock, or only one of its own process. The test's locks must not be seen held.
    pub(crate) fn holds_only_own_lock(&self) -> bool {
        let test_lock_poll =
            self.find_process(self.current_incarnation).and_then(|process| process.preemption.test_lock_poll);
        match self.find_held_locks() {
            _ if test_lock_poll.is_some_and(|poll| poll == self.identify_poll()) => false,
            None | Some((0, _)) => true,
            Some((lock_count, address)) => lock_count == 1 && self.is_own_address(address),
        }
    }

    /// Keeps the rest of the current poll from being preempted, unless the tokio lock at `address` is one of its process.
    pub(crate) fn record_try_lock(&mut self, address: usize) {
        if self.hooks.preemption_points.is_some() && !self.is_own_address(address) {
            self.get_current_process().preemption.test_lock_poll = Some(self.identify_poll());
        }
    }

    /// Returns the instant, and the index of the current poll among those of its process in that instant.
    fn identify_poll(&self) -> (u64, u64) {
        (self.instant_ns, self.get_incarnation(self.current_incarnation).instant_poll_count)
    }

    /// Whether the threads of a process can borrow one `RefCell`, which a preemption would let them do at the same time.
    fn has_shared_thread_local(&self) -> bool {
        self.hooks.isolation.is_some_and(|isolation| isolation.has_shared_thread_local())
    }

    /// Follows the suspension of the running thread. Returns the instant, if [`Self::remove_lock_user`] must follow.
    #[cold]
    pub(super) fn add_lock_user(&mut self, holds_lock: bool) -> Option<u64> {
        let (state, instant_ns) = (self.blocking.thread.suspension_state, self.instant_ns);
        let users = &mut self.get_current_process().preemption.lock_users;
        let user_count = if users.0 == instant_ns { users.1 } else { 0 };
        let is_user = match state {
            // The slow path of a lock can yield with a part of that lock.
            ThreadState::Blocked => holds_lock && user_count > 0,
            ThreadState::Contending => user_count > 0,
            _ => holds_lock,
        };
        *users = (instant_ns, user_count + usize::from(is_user));
        is_user.then_some(instant_ns)
    }

    pub(super) fn remove_lock_user(&mut self, instant_ns: u64) {
        let users = &mut self.get_current_process().preemption.lock_users;
        users.1 -= usize::from(users.0 == instant_ns);
    }

    /// Whether a preempted thread of the current process, or one that has waited for it, may hold a lock.
    pub(crate) fn may_have_preempted_lock(&self) -> bool {
        let users = self.find_process(self.current_incarnation).map(|process| process.preemption.lock_users);
        users.is_some_and(|(instant_ns, user_count)| instant_ns == self.instant_ns && user_count > 0)
    }

    /// Whether the running code can wait in a loop for a preempted thread, and yield to it.
    #[inline]
    pub(crate) fn may_spin(&self) -> bool {
        // Only the spins of a thread that can be suspended occur in every execution of a seed.
        self.has_preempted_thread()
            && self.get_incarnation(self.current_incarnation).is_alive
            && self.blocking.thread.inspected_host.is_none()
            && self.hooks.can_suspend_stack.is_none_or(|can_suspend| can_suspend())
    }

    /// Counts a sample of the point at `address`, or else a spin hint, of the poll with the number `poll_count`.
    pub(crate) fn count_spin(&mut self, poll_count: u64, address: Option<usize>) -> Spin {
        let interval = MIN_SPIN_INTERVAL.saturating_add(self.get_current_process().preemption.spin_backoff);
        let earlier_count = if self.preemption.spins.0 == poll_count { self.preemption.spins.1 } else { 0 };
        let count = earlier_count + if address.is_some() { interval.into() } else { 1 };
        self.preemption.spins = (poll_count, count);
        let is_point = || {
            self.has_preemption_points()
                && self.holds_only_own_lock()
                && address.is_none_or(|address| self.is_own_address(address))
        };
        match count / u32::from(interval) {
            ..=3 => return Spin::Unlikely,
            MAX_SPIN_COUNT.. if count >= MAX_LOOP_OPERATION_COUNT || is_point() => self.preemption.spins.1 = 0,
            _ => return Spin::Possible { interval },
        }
        if self.list_preempted_tasks(self.current_incarnation, true).is_empty() {
            return Spin::Possible { interval };
        }
        let backoff = &mut self.get_current_process().preemption.spin_backoff;
        *backoff = backoff.saturating_add(interval / 4);
        Spin::Due
    }

    /// Counts a read at `site` of the poll with the number `poll_count`. Returns whether the loop around it must yield.
    ///
    /// Each site has its own count, because the reads at others, as of a lazy static, can depend on the shards.
    pub(crate) fn count_dependency_read(&mut self, poll_count: u64, site: &'static Location<'static>) -> bool {
        let (counted_poll, counts) = &mut self.preemption.dependency_reads;
        if std::mem::replace(counted_poll, poll_count) != poll_count || counts.len() == MAX_READ_SITE_COUNT {
            counts.clear();
        }
        let count = counts.entry(std::ptr::from_ref(site).addr()).or_default();
        *count = (*count + 1) % MAX_LOOP_OPERATION_COUNT;
        *count == 0 && !self.list_preempted_tasks(self.current_incarnation, true).is_empty()
    }

    /// Explains a failure that a preemption can cause in correct code: an unseen spin loop, or a `RefCell` of two threads.
    pub(crate) fn annotate_preemption(&self, failure: &mut Failure) {
        let remedy = match failure.kind {
            FailureKind::Hang => "a loop that waits for it must call std::hint::spin_loop",
            FailureKind::Panic if failure.message.starts_with("RefCell already") => {
                "use a Mutex for a value of two threads"
            }
            _ => return,
        };
        if self.current_task.is_some() && self.has_preempted_thread() {
            failure.notes.push(format!("another thread of the process is preempted; {remedy}"));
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
        self.count_preempted_threads(-1);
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
                self.count_preempted_threads(-1);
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
