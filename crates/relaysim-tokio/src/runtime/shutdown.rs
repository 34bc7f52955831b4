//! The end of a runtime.
//!
//! As in tokio, the workers of a multi-thread runtime drop its tasks, and its timers and sockets work until the last
//! worker has left its poll. A poll in `block_in_place` has no worker.

use super::state::RuntimeState;
use relaysim_core::task::{self as core_task, AbortHandle, TaskGroup};
use relaysim_core::time::{Timer, get_monotonic_ns};
use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

#[derive(Default)]
pub(super) struct Shutdown {
    /// Present from the start of the shutdown until the group is closed.
    closing_group: Cell<Option<TaskGroup>>,
    /// The number of tasks that are in `block_in_place`.
    released_worker_count: Cell<usize>,
}

/// The result of [`RuntimeState::release_worker`].
pub(crate) struct ReleasedWorker(Rc<RuntimeState>);

impl Drop for ReleasedWorker {
    fn drop(&mut self) {
        self.0.shutdown.released_worker_count.update(|count| count - 1);
    }
}

impl RuntimeState {
    /// Counts the current task as one in `block_in_place`, until the result is dropped.
    ///
    /// Once the shutdown has started, tokio starts no thread that could take over the worker.
    pub(crate) fn release_worker(self: Rc<Self>) -> Option<ReleasedWorker> {
        (!self.tasks.is_closed()).then(|| {
            self.shutdown.released_worker_count.update(|count| count + 1);
            ReleasedWorker(self)
        })
    }

    /// Closes the group if the shutdown has started, and no task needs a worker any more.
    pub(super) fn close_idle_group(&self) {
        if self.tasks.count_members() <= self.shutdown.released_worker_count.get()
            && let Some(group) = self.shutdown.closing_group.take().filter(|group| group.is_in_current_process())
        {
            group.close();
            self.tasks.release_memory();
        }
    }
}

/// Cancels the tasks of `group`, and waits at most `timeout` for them and for its blocking calls.
pub(super) fn shut_down_runtime(group: TaskGroup, timeout: Duration) {
    // Destructors of other tasks must not turn a fatal panic into an abort.
    if core_task::has_fatal_panic() || !group.is_in_current_process() {
        return;
    }
    let state = group.get_state::<RuntimeState>();
    let has_workers = state.identity.is_multi_thread && relaysim_core::process::can_suspend();
    // Only the plain drop of a current-thread runtime drops its tasks while its blocking pool is open.
    state
        .blocking_pool
        .is_closed
        .set(state.identity.is_multi_thread || timeout != Duration::MAX || !core_task::can_block());
    let scope = group.enter_scope();
    state.tasks.close(if has_workers { AbortHandle::abort } else { AbortHandle::abort_immediately });
    drop(scope);
    state.blocking_pool.is_closed.set(true);
    state.shutdown.closing_group.set(Some(group));
    state.close_idle_group();
    if timeout.is_zero() {
        return;
    }
    assert!(
        !core_task::is_in_async_code() || std::thread::panicking(),
        "Cannot drop a runtime in async code; call shutdown_background"
    );
    if core_task::can_block() {
        wait_for_threads(group, &state, timeout);
        if state.identity.is_multi_thread && state.workers.are_borrowed() && state.tasks.count_members() == 0 {
            core_task::restart_idle_workers();
        }
    }
}

fn wait_for_threads(group: TaskGroup, state: &RuntimeState, timeout: Duration) {
    let mut timer = Timer::new(get_monotonic_ns().saturating_add(timeout.as_nanos().try_into().unwrap_or(u64::MAX)));
    let mut exits = pin!(async {
        state.tasks.wait_until_drained().await;
        state.workers.join_all().await;
        state.blocking_pool.wait_until_idle().await;
        core_task::wait_for_file_operations(group).await;
    });
    core_task::block_on(poll_fn(|cx| match exits.as_mut().poll(cx) {
        Poll::Ready(()) => Poll::Ready(()),
        Poll::Pending => timer.poll_elapsed(cx),
    }));
}
