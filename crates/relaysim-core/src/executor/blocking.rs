//! The state of polls that wait in synchronous code.

use super::Executor;
use super::context::{Selection, TaskContext};
use super::futex::FutexTable;
use super::incarnation::IncarnationId;
use super::local_queue::LocalQueue;
use super::stacks::ThreadStack;
use super::suspensions::Suspensions;
use super::table::Affinity;
use super::threads::{SuspendedWorker, ThreadPool, ThreadState};
use crate::task_key::TaskKey;
use relaysim_model::{Failure, FailureKind, HostId};
use std::any::Any;
use std::rc::Rc;

/// The kind of code that is running.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum CallContext {
    /// The future of a task, or code outside any task.
    #[default]
    Task,
    /// The future of a `block_on` call.
    BlockOn,
    /// The entry point of a host, until its first poll returns.
    Main,
    /// A closure of `spawn_blocking` or `block_in_place`.
    Blocking,
}

impl CallContext {
    pub(crate) fn is_async(self) -> bool {
        matches!(self, Self::Task | Self::BlockOn)
    }
}

/// The calls of `yield_now` since a thread last waited, or its poll started.
#[derive(Clone, Copy, Default)]
pub(crate) struct YieldSequence {
    /// The low bits of the run's number of polls when the latest call returned.
    pub(crate) poll_count: u32,
    call_count: u8,
    /// The calls since the latest one that switched.
    skipped_count: u8,
    /// The calls of all the thread's sequences.
    total_count: u16,
}

/// What a real thread would keep in thread-local storage.
#[derive(Default)]
pub(crate) struct ThreadContext {
    pub(crate) context: CallContext,
    pub(crate) task_context: TaskContext,
    /// The state that the thread has while its current wait suspends it.
    pub(crate) suspension_state: ThreadState,
    /// The outermost function of the thread is no future, so only `block_on` polls one.
    pub(crate) has_synchronous_root: bool,
    pub(crate) yield_sequence: YieldSequence,
    pub(crate) local_set: Option<Rc<dyn Any>>,
    pub(crate) local_queue: LocalQueue,
    /// The number of `catch_unwind` calls of the code under test.
    pub(crate) catch_depth: i32,
    pub(crate) is_in_panic_hook: bool,
    /// The next wait for a futex is that of a condition variable.
    pub(crate) expects_condition_wait: bool,
    /// The argument of the innermost call of `with_host`.
    pub(crate) inspected_host: Option<HostId>,
}

/// The unused stacks of each size.
pub(crate) type StackPool = std::collections::BTreeMap<usize, Vec<ThreadStack>>;

#[derive(Default)]
pub(crate) struct BlockingState {
    pub(crate) thread: ThreadContext,
    pub(crate) suspensions: Suspensions,
    /// Makes the next thread that resumes store its backtrace in `stack_sample`, and suspend again.
    pub(crate) is_sampling: bool,
    pub(crate) stack_sample: Vec<u64>,
    pub(crate) free_stacks: StackPool,
    /// The suspended worker to which the running one yields.
    pub(crate) successor: Option<SuspendedWorker>,
    pub(crate) futexes: FutexTable,
    /// The processes whose pools have woken only some of their waiters in this instant.
    pub(super) draining_processes: Vec<IncarnationId>,
    /// The tasks that are in the hook of a panic that fails the run, oldest first.
    pub(crate) fatal_panic_hooks: Vec<(IncarnationId, TaskKey)>,
    /// Destructors of a dead process are running.
    pub(crate) is_in_teardown: bool,
    /// The process that is being torn down has ended by itself.
    pub(crate) is_exiting: bool,
    /// A dead process had frames that were never unwound, and that may hold a lock.
    pub(crate) has_leaked_frames: bool,
}

impl BlockingState {
    #[inline]
    pub(crate) fn get_task_context(&mut self) -> &mut TaskContext {
        &mut self.thread.task_context
    }
}

impl Executor {
    /// Whether a live task is being polled, rather than set-up, an invariant, a waker or a teardown running.
    pub(crate) fn is_in_poll(&mut self) -> bool {
        let task = self.current_task.filter(|_| !self.blocking.is_in_teardown);
        task.and_then(|task| self.get_live_slot(task)).is_some_and(|slot| slot.future.is_none())
    }

    /// Returns whether a call of `yield_now` suspends the thread. See journal/thread-switches.md.
    ///
    /// Call n of a sequence does so with probability 1/n, because threads that spin would otherwise switch to each other
    /// until all have parked. That falls to 1/8n for a thread that keeps yielding, as a channel's backoff does.
    /// One of 16 calls always does: a spin loop can wait for another process, or be a livelock.
    pub(crate) fn draw_yield(&mut self, poll_count: u32) -> bool {
        const MAX_INTERVAL: u8 = 16;
        const CALLS_PER_FACTOR: u16 = 256;
        const MAX_FACTOR: u16 = 8;
        let total_count = self.blocking.thread.yield_sequence.total_count.saturating_add(1);
        let factor = total_count.div_ceil(CALLS_PER_FACTOR).min(MAX_FACTOR);
        let sequence = Some(self.blocking.thread.yield_sequence).filter(|sequence| sequence.poll_count == poll_count);
        let YieldSequence { call_count, skipped_count, .. } = sequence.unwrap_or_default();
        let call_count = (call_count + 1).min(MAX_INTERVAL);
        let is_due = skipped_count + 1 == MAX_INTERVAL
            || self.is_interrupted
            || !self.deferred_calls.is_empty()
            || self.run_queue.draw_switch(self.get_current_owner().index(), u64::from(call_count) * u64::from(factor));
        let skipped_count = if is_due { 0 } else { skipped_count + 1 };
        self.blocking.thread.yield_sequence = YieldSequence { poll_count, call_count, skipped_count, total_count };
        is_due
    }

    /// Returns the pool of the running thread, if its runtime has a limited number of such threads.
    #[inline]
    pub(crate) fn find_runtime_pool(&mut self) -> Option<ThreadPool> {
        let task = self.current_task.filter(|_| self.blocking.thread.context != CallContext::Blocking)?;
        let current_group = self.get_current_group();
        let ThreadContext { context, task_context: TaskContext { driving, .. }, .. } = self.blocking.thread;
        match (self.get_affinity(task), context, driving.group) {
            _ if driving.is_exclusive => None,
            (Affinity::Main | Affinity::Pinned, CallContext::Task | CallContext::Main, _) => {
                current_group.filter(|group| group.is_default()).map(|_| ThreadPool::Main)
            }
            // The guard of another runtime changes the current group, but not the thread.
            (Affinity::Parallel, CallContext::Task, Selection::Some(group)) if !group.is_default() => {
                Some(ThreadPool::Workers(group))
            }
            _ => None,
        }
    }

    /// Marks a failure in a destructor of a dead process, which could not be abandoned.
    pub(crate) fn annotate_teardown_failure(&self, failure: &mut Failure) {
        if !self.blocking.is_in_teardown {
            return;
        }
        let note =
            "the process had ended: the simulator ran its destructors to free memory, which production would not";
        failure.notes.push(note.into());
        if failure.kind == FailureKind::Crash {
            failure.kind = FailureKind::Unsupported;
            failure.message = format!("cannot drop the tasks of a dead process: {}", failure.message);
        }
    }
}
