//! The signal handlers of a process.

use super::{Hosts, ThreadKey, get_signal_bit};
use crate::executor::{Executor, Incarnation, TaskGroup, TaskWaits, WaiterList};
use crate::task_key::TaskKey;
use crate::timeline::Timeline;
use relaysim_model::{EventKind, HostId, Signal};
use std::collections::BTreeMap;
use std::task::{Poll, Waker};

/// The handlers of a process, by signal number. As in tokio, a handler outlives its listeners.
pub(crate) type SignalHandlers = BTreeMap<i32, SignalHandler>;

#[derive(Default)]
pub(crate) struct SignalHandler {
    /// The signals that have arrived since `has_action` was set.
    pub(crate) action_deliveries: SignalDeliveries,
    /// The signals for which the handler of tokio has run.
    pub(crate) runtime_deliveries: SignalDeliveries,
    /// The thread that has received the latest signal.
    pub(crate) receiver: ThreadKey,
    /// A task calls the handler of `sigaction`, and then interrupts `receiver`.
    pub(crate) has_action: bool,
    /// A listener that is not that task has been created, as by tokio.
    pub(crate) has_runtime_listener: bool,
}

#[derive(Default)]
pub(crate) struct SignalDeliveries {
    pub(crate) delivery_count: u64,
    waiters: WaiterList,
}

impl SignalDeliveries {
    pub(crate) fn add_delivery(&mut self, executor: &mut Executor) {
        self.delivery_count += 1;
        self.waiters.wake_all(executor);
    }

    /// Waits until more than `observed_delivery_count` signals have arrived, and returns their number.
    pub(crate) fn poll_delivery(
        &mut self,
        executor: &mut Executor,
        observed_delivery_count: u64,
        waker: &Waker,
    ) -> Poll<u64> {
        if self.delivery_count == observed_delivery_count {
            self.waiters.register(executor, waker);
            return Poll::Pending;
        }
        executor.poll_budget(waker).map(|()| self.delivery_count)
    }
}

impl Hosts {
    pub(super) fn collect_signal_waits(&self, waits: &mut TaskWaits) {
        for (number, handler) in self.iter().flat_map(|host| &host.process.signal_handlers) {
            for deliveries in [&handler.action_deliveries, &handler.runtime_deliveries] {
                waits.add_waiters(&deliveries.waiters, || format!("signal {number}"));
            }
        }
    }

    /// Installs the handler if it is missing. Returns `None` if `owner` has ended.
    pub(crate) fn get_signal_handler(&mut self, owner: &Incarnation, signal_number: i32) -> Option<&mut SignalHandler> {
        let handlers = &mut self.get_host_mut(owner.host).process.signal_handlers;
        owner.is_alive.then(|| handlers.entry(signal_number).or_default())
    }

    /// Wakes the listeners for `signal` on `host`. Returns false if its process neither handles nor blocks it.
    pub(super) fn deliver_signal(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        host: HostId,
        signal: Signal,
        is_fatal: bool,
    ) -> bool {
        executor.record_lifecycle_event(timeline, host, EventKind::Signal { signal_number: signal as u16 }, &[]);
        let default_group = executor.find_default_group(self.get_host(host).incarnation);
        let (masks, bit) = (&mut self.get_host_mut(host).process.signal_masks, get_signal_bit(signal as i32));
        masks.fault_signals |= bit;
        let Some(receiver) = masks.select_receiver(signal as i32, default_group) else {
            masks.pending_signals |= bit;
            masks.fatal_signals |= if is_fatal { bit } else { 0 };
            return true;
        };
        self.wake_signal_listeners(executor, host, signal as i32, receiver)
    }

    /// Delivers a signal that `receiver` does not block. Returns false if the process has no handler.
    pub(crate) fn wake_signal_listeners(
        &mut self,
        executor: &mut Executor,
        host: HostId,
        signal_number: i32,
        receiver: ThreadKey,
    ) -> bool {
        let host = self.get_host_mut(host);
        let Some(handler) = host.process.signal_handlers.get_mut(&signal_number) else { return false };
        handler.receiver = receiver;
        if handler.has_action {
            handler.action_deliveries.add_delivery(executor);
        } else {
            handler.runtime_deliveries.add_delivery(executor);
            // The handler of tokio has `SA_RESTART`.
            host.interrupt_call(executor, receiver, true);
        }
        true
    }

    /// Wakes the waiters instead of dropping them, because a foreign waker cannot be dropped during a borrow.
    pub(super) fn remove_signal_handlers(&mut self, executor: &mut Executor, host: HostId) {
        for mut handler in std::mem::take(&mut self.get_host_mut(host).process.signal_handlers).into_values() {
            handler.action_deliveries.waiters.wake_all(executor);
            handler.runtime_deliveries.waiters.wake_all(executor);
        }
    }
}

impl super::Host {
    /// Returns the thread on which `task` runs while it is in `group`.
    pub(crate) fn get_thread_key(
        &self,
        executor: &Executor,
        task: Option<TaskKey>,
        group: Option<TaskGroup>,
    ) -> ThreadKey {
        let Some(task) = task.filter(|&task| Some(task) != self.process.main_task) else { return ThreadKey::Main };
        group
            .filter(|_| !executor.has_own_coroutine(task))
            .and_then(|group| self.process.signal_masks.drivers.get(&group).copied())
            .unwrap_or(ThreadKey::Task(executor.get_task_id(task)))
    }

    /// Follows a handler on `thread`. `restarts_calls` is its `SA_RESTART`.
    pub(crate) fn interrupt_call(&self, executor: &mut Executor, thread: ThreadKey, restarts_calls: bool) {
        let tasks = executor.list_tasks(self.incarnation).into_iter();
        let mut calls = tasks.filter_map(|task| executor.blocking.suspensions.find_call(task));
        let call = calls.find(|call| self.get_thread_key(executor, Some(call.task), call.group) == thread);
        if let Some(call) = call.filter(|call| !(call.is_restartable && restarts_calls)) {
            executor.blocking.suspensions.remove_call(call.task);
            executor.wake_task(call.task);
        }
    }
}
