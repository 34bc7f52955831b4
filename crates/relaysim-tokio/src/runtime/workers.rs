//! The threads of a multi-thread runtime that has `on_thread_start` or `on_thread_stop`, or is not the first of its process.
//! The own runtime of a host counts as its first.
//!
//! Those hooks usually prepare thread-locals, so each worker is a blocking call that lends its thread to the tasks. The
//! tasks of the first runtime otherwise use the threads of their process, which saves a switch per poll.

use super::state::{RuntimeState, call_thread_hook};
use crate::task::DriverGuard;
use relaysim_core::task::{self as core_task, Driver, TaskGroup};
use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

#[derive(Default)]
pub(super) struct Workers {
    /// Present if the runtime has threads of its own.
    group: Cell<Option<TaskGroup>>,
    /// The workers whose `on_thread_start` has not returned.
    starting_count: Cell<usize>,
    handles: RefCell<Vec<core_task::JoinHandle<()>>>,
}

impl Workers {
    /// Gives the tasks of the multi-thread runtime `state` a driver.
    pub(super) fn start_all(&self, state: &Rc<RuntimeState>, group: TaskGroup) {
        let has_hook = state.hooks.on_thread_start.is_some() || state.hooks.on_thread_stop.is_some();
        if !has_hook && !group.has_earlier_workers() && !group.has_host_workers() {
            group.set_worker_name(state.thread_names.acquire_name());
            state.tasks.add_driver(Driver::from_group(group));
            return;
        }
        self.group.set(Some(group));
        // Only a hook can observe an idle worker, and each one has a stack. The others start on demand.
        (0..if has_hook { state.worker_count } else { 1 }).for_each(|_| self.start_worker(state.clone(), group));
    }

    /// Starts another worker, as `block_in_place` does, unless one is about to become available.
    pub(super) fn replace_blocked_worker(&self, state: &Rc<RuntimeState>) {
        if let Some(group) = self.group.get().filter(|_| self.starting_count.get() == 0) {
            self.start_worker(state.clone(), group);
        }
    }

    fn start_worker(&self, state: Rc<RuntimeState>, group: TaskGroup) {
        self.starting_count.update(|count| count + 1);
        let drive_tasks = |state: &Rc<RuntimeState>| {
            state.workers.starting_count.update(|count| count - 1);
            let (mut driver, mut shutdown) = (DriverGuard::new(state), pin!(state.tasks.wait_until_drained()));
            core_task::block_on(poll_fn(|cx| driver.poll_as_driver(false, cx, |cx| shutdown.as_mut().poll(cx))));
        };
        let worker = core_task::call_blocking(move || {
            let name = state.thread_names.acquire_worker_name(state.worker_count);
            state.run_thread(group, name, || drive_tasks(&state));
        });
        self.handles.borrow_mut().push(core_task::spawn_parallel(worker));
    }

    /// Whether the tasks of the runtime use the threads of their process.
    pub(super) fn are_borrowed(&self) -> bool {
        self.group.get().is_none()
    }

    pub(super) async fn join_all(&self) {
        for handle in self.handles.take() {
            _ = handle.await;
        }
    }
}

impl RuntimeState {
    /// Calls `function` as the body of a new thread of this runtime, whose group is `group`.
    pub(super) fn run_thread<R>(&self, group: TaskGroup, name: Arc<str>, function: impl FnOnce() -> R) -> R {
        let _scope = group.enter_scope();
        core_task::set_thread_name(name);
        call_thread_hook(&self.hooks.on_thread_start);
        let output = function();
        call_thread_hook(&self.hooks.on_thread_stop);
        output
    }
}
