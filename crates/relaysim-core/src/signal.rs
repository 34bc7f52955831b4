//! Unix signals of a process.

use crate::executor::IncarnationId;
use crate::host::ProcessChange;
use crate::outcome::reject_usage;
use crate::ownership::with_owner;
use crate::task::blocking::can_wait;
use crate::timed_wait::block_thread;
use crate::world::{World, with_world};
use std::fmt::Debug;
use std::panic::Location;
use std::task::{Context, Poll, ready};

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
        let owner = with_world(|world| world.executor.get_current_incarnation());
        if owner == IncarnationId::NONE {
            reject_usage(Location::caller(), "the set-up function listened for a signal; listen inside a host");
        }
        let delivery_count = with_world(|world| {
            Some(world.hosts.get_signal_handler(world.executor.get_incarnation(owner), signal_number)?.delivery_count)
        });
        Self { owner, signal_number, observed_delivery_count: delivery_count.unwrap_or(0) }
    }

    /// Returns `Ready` if a signal has arrived since the last `Ready`.
    pub fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<()> {
        with_owner(self.owner, "signal listener", |World { executor, hosts, .. }| {
            let Some(handler) = hosts.get_signal_handler(executor.get_incarnation(self.owner), self.signal_number)
            else {
                return Poll::Pending;
            };
            self.observed_delivery_count =
                ready!(handler.poll_delivery(executor, self.observed_delivery_count, context.waker()));
            Poll::Ready(())
        })
    }
}

/// Whether the current process has ever had a listener for `signal_number`.
pub fn has_listened_for(signal_number: i32) -> bool {
    with_world(|world| {
        world.hosts.get_host(world.executor.get_current_host()).process.signal_handlers.contains_key(&signal_number)
    })
}

/// Passes a signal that the current process has raised to its listeners. Returns false if it never had one.
pub fn notify_listeners(signal_number: i32) -> bool {
    with_world(|World { executor, hosts, .. }| {
        executor.is_current_alive() && hosts.wake_signal_listeners(executor, executor.get_current_host(), signal_number)
    })
}

/// Takes the default action of a signal that a fault has sent to the current process, as if that had had no handler.
///
/// It returns if no fault has sent the signal, or if the process is a client.
pub fn terminate_process(signal_number: i32) {
    let find_host = |World { executor, hosts, .. }: &mut World| {
        let owner = executor.get_incarnation(executor.get_current_incarnation());
        let has_received_signal = hosts.get_signal_handler(owner, signal_number)?.has_fault;
        (has_received_signal && !hosts.get_host(owner.host).is_client).then_some(owner.host)
    };
    if let Some(host) = with_world(find_host).filter(|_| can_wait()) {
        with_world(|world| world.hosts.request_change(&mut world.executor, ProcessChange::Terminate(host)));
        block_thread(std::future::pending::<()>(), None);
    }
}
