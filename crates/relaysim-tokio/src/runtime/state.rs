//! What a runtime and its handles share.

use super::activity::Activity;
use super::blocking_pool::BlockingPool;
use super::shutdown::Shutdown;
use super::thread_names::ThreadNames;
use super::workers::Workers;
use super::{Id, RuntimeFlavor};
use crate::task::{self, Scheduler, TaskMeta, TaskSet};
use relaysim_core::task::{self as core_task, AbortHandle, Affinity, BoxedFuture, TaskGroup};
use std::cell::Cell;
use std::panic::Location;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;

pub(super) type ThreadHook = Option<Arc<dyn Fn() + Send + Sync>>;
pub(super) type TaskHook = Option<Arc<dyn Fn(&TaskMeta<'_>) + Send + Sync>>;

#[derive(Clone, Default)]
pub(super) struct Hooks {
    pub(super) on_thread_start: ThreadHook,
    pub(super) on_thread_stop: ThreadHook,
    pub(super) on_thread_park: ThreadHook,
    pub(super) on_thread_unpark: ThreadHook,
    pub(super) on_task_spawn: TaskHook,
    pub(super) on_before_task_poll: TaskHook,
    pub(super) on_after_task_poll: TaskHook,
    pub(super) on_task_terminate: TaskHook,
}

pub(super) fn call_thread_hook(hook: &ThreadHook) {
    hook.as_ref().inspect(|hook| hook());
}

fn call_task_hook(hook: &TaskHook, task: &TaskMeta<'_>) {
    hook.as_ref().inspect(|hook| hook(task));
}

/// The properties that a [`Handle`](super::Handle) reports.
#[derive(Clone, Debug)]
pub(super) struct Identity {
    pub(super) id: Id,
    pub(super) is_multi_thread: bool,
    pub(super) name: Option<Arc<str>>,
    /// Counts the handles of a created runtime.
    pub(super) reference: Option<Arc<()>>,
}

impl Identity {
    pub(super) const HOST: Self = Self { id: Id::HOST, is_multi_thread: true, name: None, reference: None };

    pub(super) fn get_flavor(&self) -> RuntimeFlavor {
        if self.is_multi_thread { RuntimeFlavor::MultiThread } else { RuntimeFlavor::CurrentThread }
    }
}

pub(crate) struct RuntimeState {
    pub(super) identity: Identity,
    /// Whether `spawn_local` adds a task to this runtime.
    pub(crate) is_local: bool,
    /// The group of a current-thread runtime.
    pub(super) current_thread_group: Cell<Option<TaskGroup>>,
    pub(super) worker_count: usize,
    pub(super) has_lifo_slot: bool,
    pub(super) hooks: Hooks,
    /// Empty in a host's own runtime, whose tasks need no wrapper.
    pub(super) tasks: TaskSet,
    pub(super) blocking_pool: BlockingPool,
    pub(super) workers: Workers,
    pub(super) thread_names: ThreadNames,
    pub(super) activity: Activity,
    pub(super) shutdown: Shutdown,
    pub(super) spawn_count: Cell<u64>,
    pub(super) poll_count: Cell<u64>,
}

/// The state of a host's own runtime.
impl Default for RuntimeState {
    fn default() -> Self {
        Self {
            identity: Identity::HOST,
            is_local: false,
            current_thread_group: Cell::new(None),
            worker_count: relaysim_core::process::find_core_count().unwrap_or(1),
            has_lifo_slot: false,
            hooks: Hooks::default(),
            tasks: TaskSet::default(),
            blocking_pool: BlockingPool::new(usize::MAX),
            workers: Workers::default(),
            thread_names: ThreadNames::default(),
            activity: Activity::default(),
            shutdown: Shutdown::default(),
            spawn_count: Cell::new(0),
            poll_count: Cell::new(0),
        }
    }
}

impl RuntimeState {
    pub(super) fn has_handle(&self) -> bool {
        self.identity.reference.as_ref().is_none_or(|reference| Arc::strong_count(reference) > 1)
    }

    pub(crate) fn spawn_task(
        self: &Rc<Self>,
        future: BoxedFuture,
        location: &'static Location<'static>,
    ) -> AbortHandle {
        let affinity = if self.identity.is_multi_thread { Affinity::Parallel } else { Affinity::Pinned };
        let handle = self.spawn_member(future, location, affinity);
        if self.has_lifo_slot && TaskGroup::get_polling().is_some_and(|group| Rc::ptr_eq(self, &group.get_state())) {
            core_task::fill_lifo_slot(handle.key());
        }
        self.spawn_count.update(|count| count + 1);
        call_task_hook(&self.hooks.on_task_spawn, &TaskMeta::new(task::Id(handle.id()), location));
        handle
    }
}

impl Scheduler for RuntimeState {
    fn get_tasks(&self) -> &TaskSet {
        &self.tasks
    }

    fn poll_member(self: &Rc<Self>, task: &TaskMeta<'_>, poll: impl FnOnce() -> Poll<()>) -> Poll<()> {
        let _guard = self.current_thread_group.get().map(TaskGroup::occupy_driver);
        self.unpark_worker();
        self.poll_count.update(|count| count + 1);
        call_task_hook(&self.hooks.on_before_task_poll, task);
        let result = core_task::with_local_queue(poll);
        call_task_hook(&self.hooks.on_after_task_poll, task);
        result
    }

    fn drop_future(self: &Rc<Self>, future: Option<BoxedFuture>) {
        if self.has_lifo_slot && !self.tasks.is_closed() && TaskGroup::get_polling().is_some() {
            core_task::with_local_queue(|| drop(future));
        }
    }

    fn request_driver(self: &Rc<Self>) {
        self.workers.replace_blocked_worker(self);
    }

    fn handle_removal(&self) {
        self.close_idle_group();
    }

    fn finish_member(&self, task: &TaskMeta<'_>) {
        call_task_hook(&self.hooks.on_task_terminate, task);
    }
}
