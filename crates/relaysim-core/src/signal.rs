//! Unix signals of a process.

use crate::executor::{IncarnationId, InterruptibleCall};
use crate::host::{ProcessChange, SignalDeliveries, SignalHandler, get_signal_bit};
use crate::outcome::reject_usage;
use crate::ownership::with_owner;
use crate::task::blocking::can_wait;
use crate::timed_wait::block_thread;
use crate::world::{World, with_world};
use std::fmt::Debug;
use std::future::poll_fn;
use std::panic::Location;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

/// Receives the signals of one number that arrive after its creation. Signals between two polls coalesce.
#[derive(Debug)]
pub struct SignalListener {
    owner: IncarnationId,
    signal_number: i32,
    observed_delivery_count: u64,
    get_deliveries: fn(&mut SignalHandler) -> &mut SignalDeliveries,
}

impl SignalListener {
    /// Replaces the default action of `signal_number` for the rest of the current incarnation.
    #[track_caller]
    pub fn new(signal_number: i32) -> Self {
        Self::register(
            signal_number,
            |handler| handler.has_runtime_listener = true,
            |handler| &mut handler.runtime_deliveries,
        )
    }

    /// As [`Self::new`], for a task that calls the handler of `sigaction` and then [`interrupt_receiver`].
    ///
    /// From then on, the other listeners receive only the signals of [`notify_runtime_listeners`].
    pub fn for_action(signal_number: i32) -> Self {
        Self::register(signal_number, |handler| handler.has_action = true, |handler| &mut handler.action_deliveries)
    }

    #[track_caller]
    fn register(
        signal_number: i32,
        mark_handler: fn(&mut SignalHandler),
        get_deliveries: fn(&mut SignalHandler) -> &mut SignalDeliveries,
    ) -> Self {
        let owner = with_world(|world| world.executor.get_current_incarnation());
        if owner == IncarnationId::NONE {
            reject_usage(Location::caller(), "the set-up function listened for a signal; listen inside a host");
        }
        let delivery_count = with_world(|world| {
            let handler = world.hosts.get_signal_handler(world.executor.get_incarnation(owner), signal_number)?;
            mark_handler(handler);
            Some(get_deliveries(handler).delivery_count)
        });
        Self { owner, signal_number, observed_delivery_count: delivery_count.unwrap_or(0), get_deliveries }
    }

    /// Returns `Ready` if a signal has arrived since the last `Ready`.
    pub fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<()> {
        with_owner(self.owner, "signal listener", |World { executor, hosts, .. }| {
            let Some(handler) = hosts.get_signal_handler(executor.get_incarnation(self.owner), self.signal_number)
            else {
                return Poll::Pending;
            };
            let deliveries = (self.get_deliveries)(handler);
            self.observed_delivery_count =
                ready!(deliveries.poll_delivery(executor, self.observed_delivery_count, context.waker()));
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

/// As [`has_listened_for`], but ignores [`SignalListener::for_action`].
pub fn has_runtime_listener(signal_number: i32) -> bool {
    with_world(|world| {
        let handlers = &world.hosts.get_host(world.executor.get_current_host()).process.signal_handlers;
        handlers.get(&signal_number).is_some_and(|handler| handler.has_runtime_listener)
    })
}

/// Delivers a signal to the caller's thread. Returns false if the process never had a listener for it.
pub fn notify_listeners(signal_number: i32) -> bool {
    with_world(|world| {
        let (host, thread) = (world.executor.get_current_host(), world.find_signal_masks().map(|(_, thread)| thread));
        thread.is_some_and(|thread| world.hosts.wake_signal_listeners(&mut world.executor, host, signal_number, thread))
    })
}

/// Wakes the listeners of [`SignalListener::new`] in the current process, as the handler of tokio does.
pub fn notify_runtime_listeners(signal_number: i32) {
    with_world(|World { executor, hosts, .. }| {
        let handlers = &mut hosts.get_host_mut(executor.get_current_host()).process.signal_handlers;
        if let Some(handler) = handlers.get_mut(&signal_number) {
            handler.runtime_deliveries.add_delivery(executor);
        }
    });
}

/// Returns the signals that the caller's thread blocks, as the first word of a `sigset_t`.
pub fn get_signal_mask() -> u64 {
    with_world(|world| {
        let group = world.executor.get_current_group();
        world.find_signal_masks().map_or(0, |(masks, thread)| masks.get_mask(thread, group))
    })
}

/// Sets the result of [`get_signal_mask`], and calls `deliver_signal` for each pending signal that a handler then receives.
pub fn set_signal_mask(mask: u64, deliver_signal: impl Fn(i32)) {
    let take_signals = |world: &mut World| {
        let group = world.executor.get_current_group();
        let (masks, thread) = world.find_signal_masks()?;
        masks.set_mask(thread, group, mask);
        Some(
            [&mut masks.pending_signals, &mut masks.fatal_signals]
                .map(|set| std::mem::replace(set, *set & mask) & !mask),
        )
    };
    let [signals, fatal_signals] = with_world(take_signals).unwrap_or_default();
    for number in (1..=64).filter(|&number| signals & get_signal_bit(number) != 0) {
        if has_listened_for(number) {
            deliver_signal(number);
        } else if fatal_signals & get_signal_bit(number) != 0 {
            end_host_process();
            deliver_signal(number);
        }
    }
}

/// Makes `signal_number` pending and returns true, if the caller's thread blocks it.
pub fn postpone_blocked_signal(signal_number: i32) -> bool {
    let bit = get_signal_mask() & get_signal_bit(signal_number);
    with_world(|world| world.find_signal_masks().map(|(masks, _)| masks.pending_signals |= bit));
    bit != 0
}

/// Interrupts the system call of the thread that has received `signal_number`. `restarts_calls` is `SA_RESTART`.
pub fn interrupt_receiver(signal_number: i32, restarts_calls: bool) {
    with_world(|World { executor, hosts, .. }| {
        let host = hosts.get_host(executor.get_current_host());
        if let Some(handler) = host.process.signal_handlers.get(&signal_number) {
            host.interrupt_call(executor, handler.receiver, restarts_calls);
        }
    });
}

/// A signal handler has run on the caller's thread.
#[derive(Debug)]
pub struct Interrupted;

/// As [`block_thread`], for a system call that fails with `EINTR`. `is_restartable` is whether `SA_RESTART` prevents that.
#[inline]
pub fn block_interruptibly<F: Future + Unpin>(
    mut future: F,
    timeout: Option<Duration>,
    is_restartable: bool,
) -> Result<Option<F::Output>, Interrupted> {
    let start_call = |World { executor, .. }: &mut World| {
        let task = executor.current_task.filter(|_| timeout != Some(Duration::ZERO) && executor.is_in_poll())?;
        let group = executor.get_current_group();
        executor.blocking.suspensions.add_call(InterruptibleCall { task, group, is_restartable });
        Some(task)
    };
    let task = with_world(start_call);
    let is_interrupted = |task| with_world(|world| world.executor.blocking.suspensions.find_call(task).is_none());
    let call = poll_fn(move |context| match task.is_some_and(is_interrupted) {
        true => Poll::Ready(Err(Interrupted)),
        false => Pin::new(&mut future).poll(context).map(Ok),
    });
    let result = block_thread(call, timeout);
    with_world(|world| task.map(|task| world.executor.blocking.suspensions.remove_call(task)));
    result.transpose()
}

/// Takes the default action of a signal that a fault has sent to the current process, as if that had had no handler.
///
/// It returns if no fault has sent the signal, or if the process is a client.
pub fn terminate_process(signal_number: i32) {
    let has_received_signal = |world: &mut World| {
        world.find_signal_masks().is_some_and(|(masks, _)| masks.fault_signals & get_signal_bit(signal_number) != 0)
    };
    if with_world(has_received_signal) {
        end_host_process();
    }
}

/// Returns only if the current process is a client.
fn end_host_process() {
    let find_host = |world: &mut World| world.get_live_host().filter(|&host| !world.hosts.get_host(host).is_client);
    if let Some(host) = with_world(find_host).filter(|_| can_wait()) {
        with_world(|world| world.hosts.request_change(&mut world.executor, ProcessChange::Terminate(host)));
        block_thread(std::future::pending::<()>(), None);
    }
}
