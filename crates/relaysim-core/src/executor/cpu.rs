//! Charges the costs of polls to threads, and makes tasks wait for busy ones.
//!
//! A thread counts as idle if its work ends within the current tick. The tasks that wait for a pool then run in the order
//! of their wakes, one at a time, so that none starves and a tick costs the same however many wait.

use super::context::{Selection, TaskContext};
use super::cpu_costs::CpuCosts;
use super::cpu_time::{CORE_CAPACITY, CpuTime};
use super::incarnation::IncarnationId;
use super::table::Affinity;
use super::threads::{ThreadPool, ThreadState};
use super::{CallContext, Executor, TaskGroup};
use crate::duration::to_nanoseconds;
use crate::task_key::TaskKey;
use crate::timeline::{Event, Timeline};
use relaysim_model::{EventKind, TaskId};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::collections::hash_map::Entry;

/// The CPU of a host.
#[derive(Clone, Copy, Default)]
pub(crate) struct CpuSettings {
    /// `None` is one core, which does not limit how many polls of a runtime can be suspended.
    pub(crate) core_count: Option<usize>,
    /// The fraction of the cores that other processes use.
    pub(crate) background_load: f64,
    /// `None` until the test sets one of them.
    pub(crate) costs: Option<CpuCosts>,
    pub(crate) iteration_cost_ns: u64,
    /// The greatest factor of the active `slow_cpu` faults.
    pub(crate) slowdown: Option<u64>,
}

impl CpuSettings {
    /// A slow host without costs has the default ones, because the fault would otherwise have no effect.
    fn get_costs(&self) -> CpuCosts {
        self.costs.or(self.slowdown.map(|_| CpuCosts::default())).unwrap_or(CpuCosts::ZERO)
    }

    pub(crate) fn get_costs_mut(&mut self) -> &mut CpuCosts {
        self.costs.get_or_insert(CpuCosts::ZERO)
    }

    fn get_poll_cost_ns(&self) -> u64 {
        to_nanoseconds(self.get_costs().poll)
    }
}

/// The state of a process that has had a cost.
pub(super) struct Cpu {
    time: CpuTime,
    /// The sum of all costs.
    total_cost_ns: u64,
    queues: Vec<WaitQueue>,
    /// The tasks in all of `queues`, and when each was added.
    queued_tasks: FxHashMap<TaskKey, u64>,
    /// The task that has most recently added work to each pool of several tasks.
    latest_tasks: FxHashMap<ThreadPool, TaskId>,
    /// Until about this time, a task that is woken may have to wait.
    busy_until_ns: u64,
    /// The process is in `Executor::cpu_checks`.
    has_pending_check: bool,
    /// The tick of the latest `Event::CpuCheck`.
    check_tick: u64,
}

struct WaitQueue {
    pool: ThreadPool,
    thread_count: usize,
    tasks: VecDeque<TaskKey>,
    /// The task that has left the queue last, for one poll, and whether that has started.
    admission: Option<(TaskKey, bool)>,
}

impl Cpu {
    pub(super) fn list_queued_tasks(&self) -> impl Iterator<Item = TaskKey> {
        self.queued_tasks.keys().copied()
    }
}

impl Executor {
    /// Precedes the first poll of `owner`, and follows the start and end of a `slow_cpu` fault.
    pub(crate) fn set_cpu(&mut self, timeline: &Timeline, owner: IncarnationId, settings: CpuSettings) {
        self.get_process(owner).cpu_settings = settings;
        self.resolution_ns = timeline.clock.resolution_ns;
        self.has_packet_cost |= settings.get_costs().get_socket_cost_ns(1) > 0;
        if settings.get_poll_cost_ns() > 0 || settings.slowdown.is_some() || self.has_cpu_costs(owner) {
            let (now_ns, slowdown, cpu) = (self.instant_ns, settings.slowdown.unwrap_or(1), self.get_cpu(owner));
            let old_slowdown = std::mem::replace(&mut cpu.time.slowdown, slowdown);
            let busy_ns = cpu.busy_until_ns.saturating_sub(now_ns) / old_slowdown;
            cpu.busy_until_ns = now_ns.saturating_add(busy_ns.saturating_mul(slowdown));
            if !cpu.queues.is_empty() {
                self.request_cpu_check(owner);
            }
        }
    }

    /// Returns the sum of the costs of the current process.
    pub(crate) fn get_cpu_time_ns(&self) -> u64 {
        self.find_process(self.current_incarnation)
            .and_then(|process| process.cpu.as_ref())
            .map_or(0, |cpu| cpu.total_cost_ns)
    }

    /// Returns the number of cores that the test has set for the current process.
    pub(crate) fn find_core_count(&self) -> Option<usize> {
        self.find_process(self.current_incarnation)?.cpu_settings.core_count
    }

    /// Creates the state at the first call, and advances it to the current instant.
    fn get_cpu(&mut self, owner: IncarnationId) -> &mut Cpu {
        self.incarnations[owner.index()].may_lack_thread = true;
        let now_ns = self.instant_ns;
        let process = self.get_process(owner);
        let CpuSettings { core_count, background_load, .. } = process.cpu_settings;
        let cpu = process.cpu.get_or_insert_with(|| {
            let capacity = (core_count.unwrap_or(1) as u64 * CORE_CAPACITY) as f64 * (1.0 - background_load);
            Box::new(Cpu {
                time: CpuTime::new((capacity.round() as u64).max(1)),
                total_cost_ns: 0,
                queues: Vec::new(),
                queued_tasks: FxHashMap::default(),
                latest_tasks: FxHashMap::default(),
                busy_until_ns: 0,
                has_pending_check: false,
                check_tick: 0,
            })
        });
        cpu.time.advance_time(now_ns);
        cpu
    }

    pub(super) fn has_cpu_costs(&self, owner: IncarnationId) -> bool {
        self.find_process(owner).is_some_and(|process| process.cpu.is_some())
    }

    /// Whether a task of `owner` that an event wakes now may not run in this tick.
    pub(crate) fn is_delayed(&self, owner: IncarnationId) -> bool {
        let cpu = || self.find_process(owner)?.cpu.as_ref();
        self.get_incarnation(owner).is_paused
            || cpu().is_some_and(|cpu| cpu.busy_until_ns >= self.instant_ns.saturating_add(self.resolution_ns))
    }

    /// Whether the cost of the earlier polls of the live `task` extends past the current tick.
    pub(super) fn is_task_busy(&mut self, task: TaskKey) -> bool {
        let owner = self.slots[task.index()].owner;
        self.has_cpu_costs(owner)
            && self.get_cpu(owner).time.get_delay_ns(ThreadPool::Task(task), 1) >= self.resolution_ns
    }

    /// Returns how many threads of `pool` can be busy. A runtime without a limit has a worker per core.
    fn count_pool_threads(&mut self, owner: IncarnationId, pool: ThreadPool) -> usize {
        let ThreadPool::Workers(group) = pool else { return 1 };
        match self.task_groups.get_options(group).max_parallel_polls {
            usize::MAX => self.get_process(owner).cpu_settings.core_count.unwrap_or(1),
            worker_count => worker_count,
        }
    }

    /// Returns the pool in which the scheduler starts `task`. A member of a runtime only selects one inside its poll.
    fn find_initial_pool(&self, owner: IncarnationId, task: TaskKey) -> Option<ThreadPool> {
        match self.get_affinity(task) {
            Affinity::Main => Some(ThreadPool::Main),
            Affinity::Worker => Some(ThreadPool::Workers(TaskGroup::get_default(owner))),
            Affinity::Parallel | Affinity::Pinned => self.has_own_coroutine(task).then_some(ThreadPool::Task(task)),
        }
    }

    /// Returns the pool of the thread on which `task`, the current one, runs.
    fn find_running_pool(&self, owner: IncarnationId, task: TaskKey) -> ThreadPool {
        let (context, TaskContext { driving, .. }) = (self.blocking.thread.context, self.blocking.thread.task_context);
        match (driving.id, driving.group, self.find_initial_pool(owner, task)) {
            (Some(driver), ..) if driving.is_exclusive => ThreadPool::Driver(driver),
            // `block_in_place` hands the worker to another thread.
            (_, _, None | Some(ThreadPool::Workers(_))) if context != CallContext::Task => ThreadPool::Task(task),
            (_, Selection::Some(group), None) => ThreadPool::Workers(group),
            (_, _, pool) => pool.unwrap_or(ThreadPool::Task(task)),
        }
    }

    fn add_work(&mut self, owner: IncarnationId, task: TaskKey, pool: ThreadPool, cost_ns: u64) {
        if cost_ns == 0 {
            return;
        }
        let (thread_count, now_ns) = (self.count_pool_threads(owner, pool), self.instant_ns);
        let (task_id, cpu) = (self.get_task_id(task), self.get_cpu(owner));
        cpu.total_cost_ns = cpu.total_cost_ns.saturating_add(cost_ns);
        cpu.time.add_work(task, pool, thread_count, cost_ns);
        if matches!(pool, ThreadPool::Main | ThreadPool::Workers(_) | ThreadPool::Driver(_)) {
            // Each call of `block_on` is another pool.
            if cpu.latest_tasks.len() == cpu.latest_tasks.capacity() {
                cpu.latest_tasks.retain(|&pool, _| cpu.time.get_delay_ns(pool, 1) > 0);
            }
            cpu.latest_tasks.insert(pool, task_id);
        }
        if !matches!(pool, ThreadPool::Task(_)) || cpu.time.is_saturated() {
            cpu.busy_until_ns = cpu.busy_until_ns.max(now_ns.saturating_add(cpu.time.get_delay_ns(pool, thread_count)));
        }
    }

    /// Keeps the running thread busy for the result of `get_cost_ns` after its poll. Outside a poll it has no effect.
    #[cold]
    #[inline(never)]
    pub(crate) fn charge_cpu(&mut self, get_cost_ns: impl FnOnce(&CpuSettings) -> u64) {
        let (owner, Some(task)) = (self.get_current_owner(), self.current_task) else { return };
        if self.is_in_poll() {
            let cost_ns = get_cost_ns(&self.get_process(owner).cpu_settings);
            self.add_work(owner, task, self.find_running_pool(owner, task), cost_ns);
        }
    }

    /// Charges the current poll for one successful socket call.
    #[inline(always)]
    pub(crate) fn charge_packet_cost(&mut self, byte_count: usize) {
        if self.has_packet_cost {
            self.charge_cpu(move |settings| settings.get_costs().get_socket_cost_ns(byte_count));
        }
    }

    pub(crate) fn charge_crypto_cost(&mut self, operation: relaysim_crypto::Operation) {
        self.charge_cpu(|settings| settings.get_costs().get_crypto_cost_ns(operation));
    }

    /// Charges the next loop iterations of the current process, and returns their number.
    pub(super) fn charge_iterations(&mut self) -> u64 {
        const BATCH_NS: u64 = 1_000;
        let cost_ns = self.get_current_process().cpu_settings.iteration_cost_ns;
        let count = BATCH_NS.checked_div(cost_ns).unwrap_or(u16::MAX.into()).max(1);
        self.charge_cpu(|_| count * cost_ns);
        count
    }

    /// Charges the poll of a member of a runtime or a `LocalSet`, which has selected its thread.
    #[inline]
    pub(crate) fn charge_member_poll(&mut self) {
        if self.get_incarnation(self.current_incarnation).may_lack_thread {
            self.charge_cpu(CpuSettings::get_poll_cost_ns);
        }
    }

    /// Returns whether `task` has to wait for a busy thread of `pool`. It is then woken when it may run.
    pub(super) fn wait_for_busy_pool(&mut self, owner: IncarnationId, task: TaskKey, pool: ThreadPool) -> bool {
        let (thread_count, resolution_ns, now_ns) =
            (self.count_pool_threads(owner, pool), self.resolution_ns, self.instant_ns);
        let cpu = self.get_cpu(owner);
        let queue_index = cpu.queues.iter().position(|queue| queue.pool == pool);
        let is_next =
            |queue: &WaitQueue| queue.tasks.is_empty() || queue.admission.is_some_and(|(next, _)| next == task);
        if queue_index.is_none_or(|index| is_next(&cpu.queues[index]))
            && cpu.time.get_delay_ns(pool, thread_count) < resolution_ns
        {
            return false;
        }
        if let Entry::Vacant(entry) = cpu.queued_tasks.entry(task) {
            entry.insert(now_ns);
            match queue_index {
                Some(index) => cpu.queues[index].tasks.push_back(task),
                None => cpu.queues.push(WaitQueue { pool, thread_count, tasks: [task].into(), admission: None }),
            }
            self.request_cpu_check(owner);
        }
        true
    }

    /// Returns whether the scheduler has to skip `task`. Otherwise charges its poll.
    pub(super) fn wait_for_cpu(&mut self, owner: IncarnationId, task: TaskKey) -> bool {
        // A preemption takes no time.
        let state = self.find_thread(task).map(|thread| thread.state);
        if state.is_some_and(|state| state != ThreadState::Blocked) {
            return false;
        }
        let cpu = self.get_cpu(owner);
        if cpu.queued_tasks.contains_key(&task) {
            return true;
        }
        for queue in &mut cpu.queues {
            if let Some((_, has_started)) = queue.admission.take_if(|&mut (next, _)| next == task) {
                queue.admission = (!has_started).then_some((task, true));
            }
        }
        // A blocked poll of a worker already has its thread.
        let pool = if state.is_some() { Some(ThreadPool::Task(task)) } else { self.find_initial_pool(owner, task) };
        let mut pools =
            [Some(ThreadPool::Task(task)), pool.filter(|&pool| pool != ThreadPool::Task(task))].into_iter().flatten();
        if pools.any(|pool| self.wait_for_busy_pool(owner, task, pool)) {
            return true;
        }
        let cost_ns = self.get_process(owner).cpu_settings.get_poll_cost_ns();
        pool.inspect(|&pool| self.add_work(owner, task, pool, cost_ns));
        false
    }

    /// Makes [`Self::wake_cpu_waiters`] check whether a task of `owner` can continue.
    pub(crate) fn request_cpu_check(&mut self, owner: IncarnationId) {
        if self.has_cpu_costs(owner) && !std::mem::replace(&mut self.get_cpu(owner).has_pending_check, true) {
            self.cpu_checks.push(owner);
        }
    }

    /// Wakes the oldest task of each pool that has an idle thread. Returns whether a task may have been woken.
    #[inline]
    pub(crate) fn wake_cpu_waiters(&mut self, timeline: &mut Timeline) -> bool {
        let check_count = self.cpu_checks.len();
        if check_count > 0 {
            (0..check_count).for_each(|index| self.check_cpu(timeline, self.cpu_checks[index]));
            self.cpu_checks.drain(..check_count);
        }
        check_count > 0
    }

    #[cold]
    fn check_cpu(&mut self, timeline: &mut Timeline, owner: IncarnationId) {
        if !self.has_cpu_costs(owner) {
            return;
        }
        let (resolution_ns, mut min_delay_ns) = (self.resolution_ns, u64::MAX);
        let (cpu, mut next_tasks) = (self.get_cpu(owner), smallvec::SmallVec::<[_; 4]>::new());
        cpu.has_pending_check = false;
        cpu.queues.retain(|queue| !queue.tasks.is_empty());
        for queue in &mut cpu.queues {
            let delay_ns = cpu.time.get_delay_ns(queue.pool, queue.thread_count);
            queue.admission = queue.tasks.pop_front_if(|_| delay_ns < resolution_ns).map(|task| (task, false));
            if let Some((task, _)) = queue.admission {
                next_tasks.push((task, cpu.queued_tasks.remove(&task), cpu.latest_tasks.get(&queue.pool).copied()));
            }
            min_delay_ns = min_delay_ns.min(delay_ns);
        }
        if !next_tasks.is_empty() {
            for (key, start_ns, busy_task) in next_tasks {
                if self.is_task_alive(key) {
                    let (task, host) = (self.get_task_id(key), self.get_incarnation(owner).host);
                    let wait_us =
                        (start_ns.map_or(0, |start_ns| self.instant_ns - start_ns) / 1_000).min(u32::MAX.into()) as u32;
                    let event = EventKind::CpuWait { wait_us, task, busy_task: busy_task.unwrap_or(task) };
                    self.cause_index = timeline.record_event(host, event, &[]);
                    self.wake_task(key);
                }
            }
            self.request_cpu_check(owner);
        } else if !cpu.queues.is_empty() {
            let tick = timeline.clock.get_current_tick().saturating_add(min_delay_ns / resolution_ns);
            if std::mem::replace(&mut cpu.check_tick, tick) != tick {
                timeline.events.schedule(tick, Event::CpuCheck(owner.0));
            }
        }
    }
}
