//! Selects the statics and thread-locals that code under test sees.
//!
//! The tasks of an incarnation run on its first worker thread that no suspended poll occupies. While a `LocalSet` has
//! pinned a worker, pinned tasks prefer that one, and no other task uses it. A blocking call has a thread of its own.
//! Without [`Hooks::isolation`](crate::Hooks), all of them are the real thread.

use super::Executor;
use super::incarnation::IncarnationId;
use super::run_queue::MIN_PREFETCHED_HOST_COUNT;
use crate::task_key::TaskKey;
use crate::timeline::Timeline;
use relaysim_model::{HostId, Isolation, ProcessSlot, ThreadSlot};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::any::Any;
use std::mem::ManuallyDrop;
use std::rc::Rc;

/// The statics and thread-locals of about this many processes that have just run stay in the L2 cache.
const RECENT_PROCESS_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct Statics {
    /// The previous argument of `announce_incarnation`.
    announced_index: usize,
    /// A direct-mapped cache of those arguments. It is empty until the first prefetch.
    recent_indices: Vec<u32>,
    /// The incarnation whose next poll can run on `thread`.
    resident: Option<IncarnationId>,
    /// The selected thread.
    thread: ThreadSlot,
    /// The worker on which the latest poll that has started on its own thread would have started.
    skipped_worker: ThreadSlot,
    pub(super) has_pinned_thread: bool,
    /// The tasks that wait inside `with_host`, and the thread that each occupies.
    waiting_inspectors: FxHashMap<TaskKey, (IncarnationId, ThreadSlot)>,
    /// For each host: the thread on which `with_host` runs after the end of the incarnation with that number.
    placeholder_threads: FxHashMap<HostId, (u32, ThreadSlot)>,
}

#[derive(Default)]
pub(super) struct ProcessStatics {
    /// `None` until the incarnation first runs.
    slot: Option<ProcessSlot>,
    started_thread_count: u64,
    /// The slot of its task that has last started to wait on a futex. It affects only speed.
    pub(super) latest_futex_waiter_index: u32,
    workers: SmallVec<[WorkerThread; 2]>,
    /// It holds wakers of the process, whose destructors must not run after its end.
    kernel_state: Option<ManuallyDrop<Rc<dyn Any>>>,
}

#[derive(Default)]
struct WorkerThread {
    slot: ThreadSlot,
    suspended_poll_count: u32,
    pin_count: u32,
}

impl ProcessStatics {
    /// Whether the process has started a thread that is no worker.
    pub(super) fn has_own_threads(&self) -> bool {
        self.started_thread_count > self.workers.len() as u64
    }

    pub(super) fn create_for_test() -> Self {
        let workers = smallvec::smallvec![WorkerThread { slot: ThreadSlot::TEST, ..WorkerThread::default() }];
        Self { slot: Some(ProcessSlot::TEST), workers, ..Self::default() }
    }
}

impl Statics {
    pub(crate) fn get_thread(&self) -> ThreadSlot {
        self.thread
    }

    /// Returns whether a task waits inside `with_host` on `thread`, which must then stay allocated.
    pub(crate) fn is_inspected(&self, thread: ThreadSlot) -> bool {
        self.waiting_inspectors.values().any(|&(_, inspected)| inspected == thread)
    }
}

/// What [`Executor::end_inspection`] restores.
pub(crate) struct Inspection {
    caller_incarnation: IncarnationId,
    caller_thread: ThreadSlot,
    /// The host of the enclosing inspection, or `NONE`.
    outer_host: HostId,
}

impl Executor {
    /// Prepares the statics and thread-locals for a task of the current incarnation.
    #[inline(always)]
    pub(super) fn load_statics(&mut self) {
        if self.statics.resident != Some(self.current_incarnation) {
            self.select_worker_thread();
        }
    }

    /// As [`Self::enter_code_under_test`], for the current task.
    #[inline(always)]
    pub(super) fn enter_poll(&mut self, timeline: &mut Timeline, owner: IncarnationId) {
        timeline.trace.start_step();
        self.current_incarnation = owner;
        if self.statics.resident != Some(owner) {
            self.select_poll_thread();
        }
    }

    /// The poll of a suspended thread runs no code under test before it resumes, so it need not switch to a worker first.
    ///
    /// Other hosts decide whether that thread is found, so no host may notice. The start of a worker changes the seeds of
    /// later threads, and is therefore never skipped.
    #[inline(never)]
    fn select_poll_thread(&mut self) {
        if let Some(thread) = self.current_task.and_then(|task| self.blocking.suspensions.find_thread(task))
            && self.statics.waiting_inspectors.is_empty()
            && let Some(worker) = self.find_idle_worker()
        {
            self.statics.skipped_worker = worker;
            self.select_process();
            self.select_thread(thread);
        } else {
            self.switch_to_worker();
        }
    }

    /// Follows the end of a blocking call whose poll has started on the thread of that call.
    pub(crate) fn return_to_worker(&mut self) {
        self.select_thread(self.statics.skipped_worker);
    }

    /// Prefetches for the third next switch, which will probably select `incarnation`. It affects only speed.
    ///
    /// Each of three calls loads the record that the previous one has prefetched, and prefetches what that leads to.
    #[inline(always)]
    pub(super) fn announce_incarnation(&mut self, incarnation: IncarnationId) {
        relaysim_prefetch::prefetch_lines(self.incarnations.as_ptr().wrapping_add(incarnation.index()), 1);
        if self.run_queue.host_count >= MIN_PREFETCHED_HOST_COUNT {
            self.prefetch_idle_worker(incarnation);
        }
    }

    #[inline(never)]
    fn prefetch_idle_worker(&mut self, next_incarnation: IncarnationId) {
        let Some(isolation) = self.hooks.isolation else { return };
        let index = std::mem::replace(&mut self.statics.announced_index, next_incarnation.index());
        self.statics.recent_indices.resize(RECENT_PROCESS_COUNT, 0);
        let recent_index =
            std::mem::replace(&mut self.statics.recent_indices[index % RECENT_PROCESS_COUNT], index as u32);
        let is_cold = recent_index as usize != index;
        isolation.prefetch_thread(self.incarnations[index].idle_worker.filter(|_| is_cold));
    }

    #[inline(never)]
    fn select_worker_thread(&mut self) {
        self.switch_to_worker();
    }

    /// Makes the current incarnation the owner of new memory and of the preemption points.
    #[inline(always)]
    fn select_process(&mut self) {
        self.hooks.process_memory.inspect(|memory| memory.select_process(self.current_incarnation.index() as u32));
        self.select_countdowns();
    }

    #[inline(always)]
    fn switch_to_worker(&mut self) {
        self.select_process();
        if let Some(isolation) = self.hooks.isolation {
            if let Some(thread) = self.get_incarnation(self.current_incarnation).idle_worker {
                self.statics.thread = thread;
                isolation.switch_thread(thread);
            } else {
                self.select_idle_worker(isolation);
            }
        }
        self.statics.resident = Some(self.current_incarnation);
    }

    #[cold]
    #[inline(never)]
    fn select_idle_worker(&mut self, isolation: &dyn Isolation) {
        let incarnation = self.current_incarnation;
        if let Some(slot) = self.find_idle_worker() {
            return self.select_thread(slot);
        }
        let slot = self.start_thread(isolation);
        self.get_process(incarnation).statics.workers.push(WorkerThread { slot, ..WorkerThread::default() });
        self.incarnations[incarnation.index()].idle_worker = Some(slot);
    }

    /// Returns the first worker of the current incarnation that has no suspended poll and no pin.
    #[inline]
    fn find_idle_worker(&mut self) -> Option<ThreadSlot> {
        let index = self.current_incarnation.index();
        if self.incarnations[index].idle_worker.is_none() {
            let mut workers = self.get_current_process().statics.workers.iter();
            let worker = workers.find(|worker| worker.suspended_poll_count + worker.pin_count == 0);
            self.incarnations[index].idle_worker = worker.map(|worker| worker.slot);
        }
        self.incarnations[index].idle_worker
    }

    /// Starts and selects a thread of the current incarnation.
    #[cold]
    pub(crate) fn start_thread(&mut self, isolation: &dyn Isolation) -> ThreadSlot {
        let entropy = self.get_incarnation(self.current_incarnation).entropy.clone();
        let process = &mut self.get_current_process().statics;
        process.started_thread_count += 1;
        let mut stream = entropy.derive_stream(process.started_thread_count);
        let slot = *process.slot.get_or_insert_with(|| isolation.create_process(stream.next_u64()));
        (self.statics.thread, self.statics.resident) = (isolation.start_thread(slot, stream.next_u64()), None);
        self.statics.thread
    }

    /// Selects `thread` until the next poll starts.
    pub(crate) fn select_thread(&mut self, thread: ThreadSlot) {
        (self.statics.thread, self.statics.resident) = (thread, None);
        self.hooks.isolation.inspect(|isolation| isolation.switch_thread(thread));
    }

    /// As [`Self::select_thread`], for a `thread` that is often selected already. It ends no inspection.
    #[inline]
    pub(crate) fn restore_thread(&mut self, thread: ThreadSlot) {
        if thread != self.statics.thread {
            self.select_thread(thread);
        }
    }

    /// Calls `update` if `thread` is a worker. Returns its first argument.
    fn update_worker(
        &mut self,
        (incarnation, thread): (IncarnationId, ThreadSlot),
        update: fn(&mut WorkerThread),
    ) -> (IncarnationId, ThreadSlot) {
        let mut workers = self.get_process(incarnation).statics.workers.iter_mut();
        if workers.find(|worker| worker.slot == thread).map(update).is_some() {
            (self.statics.resident, self.incarnations[incarnation.index()].idle_worker) = (None, None);
        }
        (incarnation, thread)
    }

    /// Keeps other polls off the selected thread, until `release_thread` receives the result.
    pub(crate) fn occupy_thread(&mut self) -> (IncarnationId, ThreadSlot) {
        if let Some(task) = self.current_task.filter(|_| self.blocking.thread.inspected_host.is_some()) {
            self.statics.waiting_inspectors.insert(task, (self.current_incarnation, self.statics.thread));
        }
        self.update_worker((self.current_incarnation, self.statics.thread), |worker| worker.suspended_poll_count += 1)
    }

    pub(crate) fn release_thread(&mut self, thread: (IncarnationId, ThreadSlot)) {
        self.update_worker(thread, |worker| worker.suspended_poll_count -= 1);
        let inspector = self.current_task.filter(|_| !self.statics.waiting_inspectors.is_empty());
        if inspector.is_some_and(|task| self.statics.waiting_inspectors.remove(&task).is_some()) {
            self.current_incarnation = thread.0;
        }
    }

    /// Lists the other workers of the current incarnation that have no suspended poll and no pin.
    pub(crate) fn list_idle_workers(&mut self) -> Vec<ThreadSlot> {
        let current_thread = self.statics.thread;
        let workers = self.get_current_process().statics.workers.iter();
        let idle_workers = workers.filter(|worker| worker.suspended_poll_count + worker.pin_count == 0);
        idle_workers.map(|worker| worker.slot).filter(|&slot| slot != current_thread).collect()
    }

    /// Returns whether a task of another process waits inside `with_host`, on a thread of `incarnation`.
    pub(crate) fn has_waiting_inspector(&self, incarnation: IncarnationId) -> bool {
        self.statics.waiting_inspectors.iter().any(|(&task, &(inspected, _))| {
            inspected == incarnation && self.is_task_alive(task) && self.slots[task.index()].owner != incarnation
        })
    }

    /// Reserves the selected thread for pinned tasks, until `unpin_thread` receives the result.
    pub(crate) fn pin_thread(&mut self) -> (IncarnationId, ThreadSlot) {
        self.statics.has_pinned_thread = true;
        self.update_worker((self.current_incarnation, self.statics.thread), |worker| worker.pin_count += 1)
    }

    pub(crate) fn unpin_thread(&mut self, thread: (IncarnationId, ThreadSlot)) {
        self.update_worker(thread, |worker| worker.pin_count -= 1);
    }

    /// Selects a pinned worker of the current incarnation that has at most `max_poll_count` suspended polls, if any.
    #[inline(never)]
    pub(super) fn select_pinned_thread(&mut self, max_poll_count: u32) {
        if let Some(thread) = self.find_pinned_thread(max_poll_count) {
            self.restore_thread(thread);
        }
    }

    #[inline(never)]
    fn find_pinned_thread(&mut self, max_poll_count: u32) -> Option<ThreadSlot> {
        let mut workers = self.get_current_process().statics.workers.iter();
        workers
            .find(|worker| worker.pin_count > 0 && worker.suspended_poll_count <= max_poll_count)
            .map(|worker| worker.slot)
    }

    pub(crate) fn get_kernel_state(&mut self, create_state: fn() -> Rc<dyn Any>) -> Rc<dyn Any> {
        let state = &mut self.get_current_process().statics.kernel_state;
        Rc::clone(state.get_or_insert_with(|| ManuallyDrop::new(create_state())))
    }

    /// Selects the statics of `incarnation` of `host` within the current step.
    #[inline(always)]
    pub(crate) fn start_inspection(&mut self, host: HostId, incarnation: IncarnationId) -> Inspection {
        let inspection = self.save_inspector(host);
        self.current_incarnation = incarnation;
        let mut thread = if let Some(thread) = self.get_incarnation(incarnation).idle_worker {
            self.select_process();
            thread
        } else {
            self.select_worker_thread();
            self.statics.thread
        };
        if self.statics.has_pinned_thread {
            thread = self.find_pinned_thread(u32::MAX).unwrap_or(thread);
        }
        self.select_inspected_thread(thread);
        inspection
    }

    /// Selects the statics of a placeholder for the process of `host`, which has ended. One serves a whole downtime, because
    /// its statics can own memory. Also returns whether it is new, so that the caller must run its constructors.
    pub(crate) fn start_placeholder_inspection(&mut self, host: HostId, incarnation_count: u32) -> (Inspection, bool) {
        let inspection = self.save_inspector(host);
        let placeholder = self.statics.placeholder_threads.get(&host).copied();
        let (thread, is_new_process) = match (self.hooks.isolation, placeholder) {
            (None, _) => (self.statics.thread, false),
            (_, Some((count, thread))) if count == incarnation_count || self.statics.is_inspected(thread) => {
                (thread, false)
            }
            (Some(isolation), _) => {
                if let Some((_, thread)) = placeholder {
                    self.select_thread(thread);
                    isolation.end_process();
                }
                let thread = isolation.start_thread(isolation.create_process(0), 0);
                self.statics.placeholder_threads.insert(host, (incarnation_count, thread));
                (thread, true)
            }
        };
        self.select_inspected_thread(thread);
        (inspection, is_new_process)
    }

    #[inline(always)]
    fn save_inspector(&mut self, inspected_host: HostId) -> Inspection {
        let outer_host = self.blocking.thread.inspected_host.replace(inspected_host).unwrap_or(HostId::NONE);
        Inspection { caller_incarnation: self.current_incarnation, caller_thread: self.statics.thread, outer_host }
    }

    #[inline(always)]
    fn select_inspected_thread(&mut self, thread: ThreadSlot) {
        self.disable_countdowns();
        self.statics.resident = None;
        self.statics.thread = self.hooks.isolation.map_or(thread, |isolation| isolation.start_inspection(thread));
    }

    #[inline(always)]
    pub(crate) fn end_inspection(&mut self, Inspection { caller_incarnation, caller_thread, outer_host }: Inspection) {
        let is_nested = outer_host != HostId::NONE;
        self.blocking.thread.inspected_host = is_nested.then_some(outer_host);
        self.current_incarnation = caller_incarnation;
        self.select_process();
        (self.statics.thread, self.statics.resident) = (caller_thread, None);
        self.hooks.isolation.inspect(|isolation| isolation.end_inspection(caller_thread, is_nested));
    }
}
