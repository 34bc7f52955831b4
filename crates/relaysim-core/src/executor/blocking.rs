//! The state of polls that wait in synchronous code.

use super::Executor;
use super::context::{BlockedGroups, DriverTable, Selection, TaskContext};
use super::futex::FutexTable;
use super::group::TaskGroup;
use super::incarnation::IncarnationId;
use super::local_queue::LocalQueue;
use super::table::{Affinity, BoxedFuture};
use crate::task_key::TaskKey;
use corosensei::stack::DefaultStack;
use relaysim_model::{Failure, FailureKind, HostId, TaskId};
use rustc_hash::{FxHashMap, FxHashSet};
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

/// What a real thread would keep in thread-local storage.
#[derive(Default)]
pub(crate) struct ThreadState {
    pub(crate) context: CallContext,
    pub(crate) task_context: TaskContext,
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
pub(crate) type StackPool = std::collections::BTreeMap<usize, Vec<DefaultStack>>;

/// The coroutine of a suspended poll. The executor only stores it.
pub(crate) type SuspendedWorker = Box<dyn Any>;

#[derive(Default)]
pub(crate) struct WorkerTable {
    blocked: FxHashMap<TaskKey, (TaskId, SuspendedWorker)>,
    /// The blocked worker to which the running one yields.
    pub(crate) successor: Option<SuspendedWorker>,
    /// Tasks that were aborted while blocked. As in tokio, the poll finishes first.
    deferred_aborts: FxHashSet<TaskKey>,
}

#[derive(Default)]
pub(crate) struct BlockingState {
    pub(crate) thread: ThreadState,
    pub(crate) free_stacks: StackPool,
    /// The tasks that have their own coroutine. Like a thread, such a task cannot be aborted.
    pub(crate) tasks: FxHashSet<TaskKey>,
    pub(crate) drivers: DriverTable,
    pub(crate) blocked_groups: BlockedGroups,
    /// The tasks in the LIFO slots of the workers that are blocked.
    pub(super) held_tasks: FxHashSet<TaskKey>,
    pub(crate) workers: WorkerTable,
    pub(crate) futexes: FutexTable,
    /// The names of the threads that runtimes have started, by the indexes of the incarnation and the thread.
    pub(crate) thread_names: FxHashMap<(u32, u32), &'static str>,
    /// The names of the workers of the groups that have no threads of their own.
    pub(crate) worker_names: FxHashMap<TaskGroup, &'static str>,
    /// The tasks that are in the hook of a panic that fails the run, oldest first.
    pub(crate) fatal_panic_hooks: Vec<(IncarnationId, TaskKey)>,
    /// The number of unfinished operations of `tokio::fs`.
    pub(crate) file_operation_counts: FxHashMap<TaskGroup, usize>,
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

    /// Whether `task` is in the middle of a poll, so that its future cannot be dropped.
    pub(crate) fn is_blocked(&self, task: TaskKey) -> bool {
        self.tasks.contains(&task) || self.workers.blocked.contains_key(&task)
    }
}

impl Executor {
    /// Whether a live task is being polled, rather than set-up, an invariant, a waker or a teardown running.
    pub(crate) fn is_in_poll(&mut self) -> bool {
        let task = self.current_task.filter(|_| !self.blocking.is_in_teardown);
        task.and_then(|task| self.get_live_slot(task)).is_some_and(|slot| slot.future.is_none())
    }

    pub(crate) fn get_affinity(&self, task: TaskKey) -> Affinity {
        self.slot_tags[task.index()].get_affinity()
    }

    /// Returns the group that loses a thread while the current poll blocks, and its number of such threads.
    ///
    /// A default group has any number of workers, and one thread for its pinned tasks.
    pub(crate) fn find_blocked_group(&mut self) -> Option<(TaskGroup, usize)> {
        let (task, current_group) = (self.current_task?, self.get_current_group());
        let ThreadState { context, task_context: TaskContext { driving, .. }, .. } = self.blocking.thread;
        match (self.get_affinity(task), context, driving.group) {
            _ if driving.is_exclusive => None,
            (Affinity::Pinned, CallContext::Task | CallContext::Main, _) => {
                current_group.filter(|group| group.is_default()).map(|group| (group, 1))
            }
            // The guard of another runtime changes the current group, but not the thread.
            (Affinity::Parallel, CallContext::Task, Selection::Some(group)) if !group.is_default() => {
                Some((group, self.task_groups.get_options(group).max_parallel_polls))
            }
            _ => None,
        }
    }

    /// Stores the `worker` whose poll of the current task waits. `placeholder` is polled when that task is woken.
    pub(crate) fn store_blocked_worker(&mut self, worker: SuspendedWorker, placeholder: BoxedFuture) {
        let task = self.current_task.expect("only a task can wait");
        self.store_future(task, placeholder);
        self.blocking.workers.blocked.insert(task, (self.get_task_id(task), worker));
    }

    /// Makes the blocked worker of the current task the `successor`.
    pub(crate) fn select_blocked_worker(&mut self, is_aborted: bool) {
        let task = self.current_task.expect("the scheduler has selected the blocked task");
        let workers = &mut self.blocking.workers;
        workers.successor = Some(workers.blocked.remove(&task).expect("a placeholder has a worker").1);
        workers.deferred_aborts.extend(is_aborted.then_some(task));
    }

    /// Removes the workers whose tasks have ended with their process.
    pub(crate) fn take_dead_workers(&mut self) -> Vec<SuspendedWorker> {
        let is_dead = |task: &TaskKey, _: &mut _| self.slots[task.index()].generation != task.generation();
        let mut workers = Vec::from_iter(self.blocking.workers.blocked.extract_if(is_dead).map(|(_, entry)| entry));
        workers.sort_unstable_by_key(|&(id, _)| id);
        workers.into_iter().map(|(_, worker)| worker).collect()
    }

    /// Repeats what a wait of `task` may have consumed: an abort, or a wake that was meant for an enclosing future.
    pub(crate) fn finish_blocking_wait(&mut self, task: TaskKey, has_waited: bool) {
        if self.blocking.workers.deferred_aborts.remove(&task) {
            self.abort_task(task);
        } else if has_waited {
            self.wake_task(task);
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
