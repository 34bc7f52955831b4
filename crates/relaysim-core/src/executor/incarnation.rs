//! The owners of tasks, timers and sockets, and which of them is running.
//!
//! Each start of a host's process is an incarnation. Every task, timer and socket belongs to one, and cannot be used
//! by any other.

use super::Executor;
use super::table::NO_SLOT;
use crate::rng::Rng;
use crate::timeline::Timeline;
use relaysim_model::{HostId, ThreadSlot};
use std::fmt::Debug;

/// An index into `Executor::incarnations`. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct IncarnationId(pub(crate) u32);

impl IncarnationId {
    /// No process. The set-up function runs as this incarnation, which never dies.
    pub(crate) const NONE: Self = Self(0);

    #[inline]
    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }
}

#[repr(align(64))]
pub(crate) struct Incarnation {
    pub(crate) host: HostId,
    /// From 1, per host.
    pub(crate) number: u32,
    pub(crate) is_alive: bool,
    /// The process is paused or its host is suspended, so none of its tasks may be polled.
    pub(crate) is_paused: bool,
    /// A suspended thread occupies one of its pools, or it has had a CPU cost.
    pub(super) may_lack_thread: bool,
    pub(crate) entropy: Rng,
    /// The first worker thread that no suspended poll occupies, if it is known.
    pub(super) idle_worker: Option<ThreadSlot>,
    /// Selects the countdowns of its [preemption points](super::preemption_points).
    pub(super) countdown_table_index: u32,
    /// The end of the list of its tasks, or `NO_SLOT`.
    pub(super) newest_slot_index: u32,
    /// The number of tasks that it and the earlier incarnations of its host have spawned.
    pub(crate) spawn_count: u32,
    /// The low bits of the number of operations of `tokio::fs` that it has started.
    pub(crate) file_operation_count: u16,
    pub(super) task_count: u32,
    pub(super) peak_task_count: u32,
    /// The `RunQueue::get_instant_index` of its latest poll.
    pub(super) poll_instant_index: u32,
    /// Its polls at that instant, as the livelock limit counts them.
    pub(crate) instant_poll_count: u64,
}

const _: () = assert!(size_of::<Incarnation>() == 64);

impl Incarnation {
    pub(crate) fn new(host: HostId, number: u32, spawn_count: u32, entropy: Rng) -> Self {
        Self {
            host,
            number,
            is_alive: true,
            is_paused: false,
            may_lack_thread: false,
            entropy,
            idle_worker: None,
            countdown_table_index: super::preemption_points::INITIAL_TABLE,
            newest_slot_index: NO_SLOT,
            spawn_count,
            file_operation_count: 0,
            task_count: 0,
            peak_task_count: 0,
            instant_poll_count: 0,
            poll_instant_index: 0,
        }
    }

    /// Counts a new task, and returns its number.
    #[inline]
    pub(super) fn add_task(&mut self) -> u32 {
        self.task_count += 1;
        self.peak_task_count = self.peak_task_count.max(self.task_count);
        let next_number = self.spawn_count.checked_add(1).expect("a host can spawn at most 2^32 - 1 tasks in a run");
        std::mem::replace(&mut self.spawn_count, next_number)
    }
}

impl Executor {
    /// Redraws the order of tasks, and the entropy of the existing incarnations.
    pub(crate) fn apply_branch_key(&mut self, branch_key: u64) {
        self.run_queue.apply_branch_key(branch_key);
        self.incarnations.iter_mut().for_each(|incarnation| incarnation.entropy.apply_branch_key(branch_key));
    }

    pub(crate) fn set_host_count(&mut self, host_count: usize) {
        self.run_queue.host_count = host_count;
    }

    /// `task_order_rng` orders the tasks of `incarnation`.
    pub(crate) fn add_incarnation(&mut self, incarnation: Incarnation, task_order_rng: Rng) -> IncarnationId {
        let id = IncarnationId(self.incarnations.len() as u32);
        self.hooks.process_memory.inspect(|memory| memory.start_process(id.0));
        self.run_queue.add_process(task_order_rng);
        self.incarnations.push(incarnation);
        self.processes.push(Some(Box::default()));
        id
    }

    #[inline]
    pub(crate) fn get_incarnation(&self, incarnation: IncarnationId) -> &Incarnation {
        &self.incarnations[incarnation.index()]
    }

    #[inline]
    pub(crate) fn get_current_incarnation(&self) -> IncarnationId {
        self.current_incarnation
    }

    #[inline]
    pub(crate) fn get_current_host(&self) -> HostId {
        self.get_incarnation(self.current_incarnation).host
    }

    /// Returns false while the futures of a killed process are dropped.
    #[inline]
    pub(crate) fn is_current_alive(&self) -> bool {
        self.get_incarnation(self.current_incarnation).is_alive
    }

    pub(crate) fn mark_current_dead(&mut self) {
        self.hooks.process_memory.inspect(|memory| memory.end_process(self.current_incarnation.0));
        self.incarnations[self.current_incarnation.index()].is_alive = false;
        self.blocking.fatal_panic_hooks.retain(|(owner, _)| *owner != self.current_incarnation);
        self.preemption.cancelled_tasks.retain(|task| self.slots[task.index()].owner != self.current_incarnation);
        self.preemption.urgent_tasks.retain(|task| self.slots[task.index()].owner != self.current_incarnation);
        self.run_queue.end_process(self.current_incarnation.index());
    }

    /// Starts a step: a poll, a teardown, an invariant or a packet filter. The caller runs it after its borrow ends.
    #[inline(always)]
    pub(crate) fn enter_code_under_test(&mut self, timeline: &mut Timeline, incarnation: IncarnationId) {
        timeline.trace.start_step();
        self.switch_incarnation(incarnation);
    }

    /// Continues the current step in `incarnation`, with its statics and thread-locals.
    #[inline(always)]
    pub(super) fn switch_incarnation(&mut self, incarnation: IncarnationId) {
        self.current_incarnation = incarnation;
        self.load_statics();
    }
}
