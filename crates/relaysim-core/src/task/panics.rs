//! The panics that `Sim::allow_task_panics` passes to a task's handle.

use crate::outcome::describe_panic;
use crate::task::unwinding::catch_unwind;
use crate::task_key::TaskKey;
use crate::world::{World, with_world};
use relaysim_model::HostId;
use std::any::Any;
use std::panic::{AssertUnwindSafe, resume_unwind};

/// The argument of a panic.
pub type PanicPayload = Box<dyn Any + Send>;

/// The output of a task that has panicked.
pub(super) struct TaskPanic(pub(super) PanicPayload);

/// Returns whether the run continues after a task or thread of the current process has panicked with `payload`.
pub(super) fn accept_panic(payload: &(dyn Any + Send)) -> bool {
    let is_allowed = with_world(|World { timeline, executor, hosts, .. }| {
        let host = executor.get_current_host();
        let is_running = host != HostId::NONE && executor.is_current_alive() && !timeline.has_ended;
        is_running && hosts.get_host(host).allows_task_panics
    });
    if is_allowed {
        // Consumes the recorded location, which a later failure must not get.
        describe_panic(payload);
        with_world(|world| world.reach_built_in_marker("allowed task panic"));
    }
    is_allowed
}

/// Makes `payload` the output of `task`, or continues to unwind if the panic fails the run.
#[cold]
pub(super) fn store_panic(task: Option<TaskKey>, payload: PanicPayload) {
    let Some(task) = task.filter(|_| accept_panic(&*payload)) else { resume_unwind(payload) };
    let mut output: Option<Box<dyn Any>> = Some(Box::new(TaskPanic(payload)));
    with_world(|world| {
        world.executor.set_own_coroutine(task, false);
        world.executor.panicked_task = Some(task);
        if let Some(entry) = world.executor.register_join(task) {
            std::mem::swap(&mut entry.output, &mut output);
        }
    });
}

/// Whether the poll that has just completed the current task ended with an allowed panic.
pub fn has_task_panicked() -> bool {
    with_world(|world| world.executor.panicked_task == world.executor.current_task)
}

/// Drops the future or the output of `task`.
#[inline]
pub(super) fn drop_task_value<T>(task: TaskKey, value: T) {
    catch_unwind(AssertUnwindSafe(|| drop(value))).unwrap_or_else(|payload| store_panic(Some(task), payload));
}
