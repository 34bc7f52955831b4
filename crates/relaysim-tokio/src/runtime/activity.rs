//! Parking and unparking of a runtime's first worker, to which all work is attributed.

use super::state::{RuntimeState, call_thread_hook};
use relaysim_core::task::{spawn, wait_until_idle};
use relaysim_core::time::get_monotonic_ns;
use std::cell::Cell;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum HookState {
    /// `on_thread_unpark` is not due, and nothing waits to call `on_thread_park`.
    #[default]
    Unparked,
    /// A task calls `on_thread_park` when no other is runnable.
    Parking,
    Parked,
}

#[derive(Default)]
pub(super) struct Activity {
    /// The monotonic time of the latest poll.
    poll_time_ns: Cell<Option<u64>>,
    /// The number of instants with a poll.
    active_instant_count: Cell<u64>,
    hook_state: Cell<HookState>,
}

impl Activity {
    pub(super) fn record_poll(&self) {
        let now_ns = Some(get_monotonic_ns());
        self.active_instant_count.update(|count| count + u64::from(self.poll_time_ns.replace(now_ns) != now_ns));
    }

    /// Counts the transitions of a worker that started parked, and parks after each instant with a poll.
    pub(super) fn count_transitions(&self) -> u64 {
        2 * self.active_instant_count.get() - u64::from(self.poll_time_ns.get() == Some(get_monotonic_ns()))
    }
}

impl RuntimeState {
    /// Precedes each poll.
    pub(super) fn unpark_worker(self: &Rc<Self>) {
        self.activity.record_poll();
        self.schedule_park_hook();
    }

    /// Calls `on_thread_unpark` if the worker is parked, and `on_thread_park` when no task is runnable.
    pub(super) fn schedule_park_hook(self: &Rc<Self>) {
        if self.hooks.on_thread_park.is_none() && self.hooks.on_thread_unpark.is_none() {
            return;
        }
        match self.activity.hook_state.replace(HookState::Parking) {
            HookState::Parking => return,
            HookState::Parked => call_thread_hook(&self.hooks.on_thread_unpark),
            HookState::Unparked => {}
        }
        let state = self.clone();
        spawn(async move {
            wait_until_idle().await;
            poll_fn(|cx| {
                let Some(driver) = state.tasks.find_driver().filter(|_| !state.tasks.is_closed()) else {
                    state.activity.hook_state.set(HookState::Unparked);
                    return Poll::Ready(());
                };
                driver.poll_task(cx, |_| {
                    state.activity.hook_state.set(HookState::Parked);
                    call_thread_hook(&state.hooks.on_thread_park);
                    Poll::Ready(())
                })
            })
            .await;
        });
    }
}
