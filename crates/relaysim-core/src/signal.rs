//! Unix signals of a process.

use crate::host::{IncarnationId, with_owner};
use crate::outcome::reject_usage;
use crate::task::WaiterList;
use crate::world::{World, with_world};
use relaysim_model::{EventKind, HostId, Signal};
use std::collections::BTreeMap;
use std::panic::Location;
use std::task::{Context, Poll, ready};

/// The handlers of a process, by signal number. As in tokio, a handler outlives its listeners.
pub(crate) type SignalHandlers = BTreeMap<i32, SignalHandler>;

#[derive(Default)]
pub(crate) struct SignalHandler {
    delivery_count: u64,
    waiters: WaiterList,
}

/// Receives the signals of one number that arrive after its creation. Signals between two polls coalesce.
#[derive(Debug)]
pub struct SignalListener {
    owner: IncarnationId,
    signal_number: i32,
    observed_delivery_count: u64,
}

impl SignalListener {
    /// Replaces the default action of `signal_number` for the rest of the current incarnation.
    #[track_caller]
    pub fn new(signal_number: i32) -> Self {
        let owner = with_world(|world| world.current);
        if owner == IncarnationId::NONE {
            reject_usage(Location::caller(), "the set-up function listened for a signal; listen inside a host");
        }
        let delivery_count = with_world(|world| Some(world.get_signal_handler(owner, signal_number)?.0.delivery_count));
        Self { owner, signal_number, observed_delivery_count: delivery_count.unwrap_or(0) }
    }

    /// Returns `Ready` if a signal has arrived since the last `Ready`.
    pub fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<()> {
        with_owner(self.owner, "signal listener", |world| {
            let Some((handler, executor)) = world.get_signal_handler(self.owner, self.signal_number) else {
                return Poll::Pending;
            };
            if handler.delivery_count == self.observed_delivery_count {
                handler.waiters.register(executor, context.waker());
                return Poll::Pending;
            }
            ready!(executor.poll_budget(context.waker()));
            self.observed_delivery_count = handler.delivery_count;
            Poll::Ready(())
        })
    }
}

impl World {
    /// Installs the handler if it is missing. Returns `None` if `owner` has ended.
    fn get_signal_handler(
        &mut self,
        owner: IncarnationId,
        signal_number: i32,
    ) -> Option<(&mut SignalHandler, &mut crate::task::Executor)> {
        let host = Some(self.incarnation(owner)).filter(|owner| owner.is_alive)?.host;
        let handlers = &mut self.hosts[host.0 as usize].process.signal_handlers;
        Some((handlers.entry(signal_number).or_default(), &mut self.executor))
    }

    /// Wakes the listeners for `signal` on `host`. Returns false if its process has no handler.
    pub(crate) fn deliver_signal(&mut self, host: HostId, signal: Signal) -> bool {
        self.record_lifecycle_event(host, EventKind::Signal { signal_number: signal as u16 }, &[]);
        let Some(handler) = self.hosts[host.0 as usize].process.signal_handlers.get_mut(&(signal as i32)) else {
            return false;
        };
        handler.delivery_count += 1;
        handler.waiters.wake_all(&mut self.executor);
        true
    }

    /// Wakes the waiters instead of dropping them, because a foreign waker cannot be dropped during a borrow.
    pub(crate) fn remove_signal_handlers(&mut self, host: HostId) {
        for mut handler in std::mem::take(&mut self.host_mut(host).process.signal_handlers).into_values() {
            handler.waiters.wake_all(&mut self.executor);
        }
    }
}
