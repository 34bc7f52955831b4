//! Polls the tasks that the executor selects, while the world is not borrowed.

use super::thread::call_outlined;
use crate::executor::{BoxedFuture, Interruption, StartedPoll};
use crate::outcome::fail_run;
use crate::task_key::TaskKey;
use crate::world::{create_waker, with_world};
use relaysim_model::{Failure, FailureKind};
use std::task::{Context, Poll};

/// Polls tasks until none is runnable, or the run has a result.
#[inline(never)]
pub(crate) fn poll_runnable_tasks() {
    loop {
        match with_world(
            #[inline(always)]
            |world| world.start_next_poll(),
        ) {
            Ok(StartedPoll { task, is_aborted, mut future }) => {
                if !is_aborted && poll_future(&mut future, task).is_pending() {
                    with_world(|world| world.executor.store_future(task, future));
                    continue;
                }
                call_outlined(move || super::panics::drop_task_value(task, future));
                with_world(|world| world.executor.finish_task(task));
            }
            Err(Interruption::DeferredCall) => make_deferred_call(),
            Err(Interruption::Livelock) => report_livelock(),
            Err(Interruption::RequestedEnd) => report_requested_end(),
            Err(Interruption::Idle) => return,
        }
    }
}

/// Not inlined, for the reason of [`call_outlined`].
#[inline(never)]
fn poll_future(future: &mut BoxedFuture, task: TaskKey) -> Poll<()> {
    future.as_mut().poll(&mut Context::from_waker(&create_waker(task)))
}

#[inline(never)]
fn make_deferred_call() {
    if let Some(call) = with_world(|world| world.executor.start_deferred_call()) {
        call_outlined(call);
    }
}

#[cold]
fn report_requested_end() -> ! {
    fail_run(Failure::new(FailureKind::Hang, Failure::REQUESTED_END_MESSAGE))
}

#[cold]
fn report_livelock() -> ! {
    let (poll_count, task) = with_world(|world| {
        (
            world.executor.current_task.map_or(0, |task| world.executor.get_task_owner(task).instant_poll_count),
            world.executor.current_task.map(|task| world.hosts.describe_task(&world.executor, task)),
        )
    });
    let message =
        format!("the tasks of a process were polled {poll_count} times at one instant, so virtual time cannot advance");
    let help = "wait for a timer or a message in the loop; for finite work, raise Sim::set_livelock_poll_limit";
    let failure = Failure::new(FailureKind::Livelock, message).with_help(help);
    fail_run(Failure { location: task.map(|task| task.spawn_location), ..failure })
}
