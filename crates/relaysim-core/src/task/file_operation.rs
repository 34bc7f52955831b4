//! The operations of `tokio::fs` and of tokio's standard streams, which tokio runs in its pool of blocking threads.
//!
//! Unless the disk can block, each is a task with one poll, and needs no stack or thread.

use super::blocking::{call_blocking, can_suspend};
use super::{JoinHandle, TaskGroup, spawn_parallel};
use crate::world::{World, update_world, with_world};
use rustc_hash::FxHashMap;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

/// By default operations take no virtual time, so a process reads all its files in one instant. Only one in this many counts
/// towards the livelock limit, which still ends an endless loop.
const LIVELOCK_SAMPLING_INTERVAL: u16 = 16;

/// The output of an operation. Dropping it does not cancel the operation.
#[derive(Debug)]
pub enum FileOperation<T> {
    /// The caller cannot spawn, or its runtime has shut down.
    Ready(std::future::Ready<io::Result<T>>),
    /// The seed orders the operation with the other tasks of the process.
    Spawned(JoinHandle<T>),
}

impl<T> Future for FileOperation<T> {
    type Output = io::Result<T>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        match self.get_mut() {
            Self::Ready(output) => Pin::new(output).poll(context),
            Self::Spawned(task) => Pin::new(task).poll(context).map_err(io::Error::other),
        }
    }
}

/// Starts a task that calls `operation` in the current group. With `is_inline`, that task only delivers the output.
pub fn start_file_operation<T: 'static>(is_inline: bool, operation: impl FnOnce() -> T + 'static) -> FileOperation<T> {
    let group = TaskGroup::require_current();
    if group.is_closed()
        || !can_suspend()
        || with_world(|world| world.executor.blocking.thread.inspected_host.is_some())
    {
        FileOperation::Ready(std::future::ready(group.check_open().map(|()| operation())))
    } else if is_inline {
        let output = operation();
        spawn_operation(async { output })
    } else {
        let (guard, reservation) = (count_operation(group), group.reserve_blocking_thread());
        spawn_operation(async {
            let _thread = match reservation {
                Some(reservation) => Some(reservation.await),
                None => None,
            };
            let can_block = with_world(|world| world.find_current_disk().is_some_and(|disk| disk.can_block()));
            let output = if can_block { Box::pin(call_blocking(operation)).await } else { operation() };
            (output, drop(guard)).0
        })
    }
}

fn spawn_operation<T: 'static>(future: impl Future<Output = T> + 'static) -> FileOperation<T> {
    with_world(|World { executor, .. }| {
        let process = executor.get_current_incarnation().index();
        let process = &mut executor.incarnations[process];
        process.file_operation_count = process.file_operation_count.wrapping_add(1);
        if !process.file_operation_count.is_multiple_of(LIVELOCK_SAMPLING_INTERVAL) {
            // The poll of the operation, and that of its caller.
            process.instant_poll_count = process.instant_poll_count.saturating_sub(2);
        }
    });
    FileOperation::Spawned(spawn_parallel(future))
}

fn get_operation_counts(World { executor, .. }: &mut World, group: TaskGroup) -> &mut FxHashMap<TaskGroup, usize> {
    &mut executor.get_process(executor.task_groups.get_owner(group)).groups.file_operation_counts
}

fn count_operation(group: TaskGroup) -> impl Drop {
    let host = with_world(|world| world.executor.get_current_host());
    with_world(|world| *get_operation_counts(world, group).entry(group).or_default() += 1);
    scopeguard::guard(group, move |group| {
        update_world(move |world| {
            get_operation_counts(world, group).retain(|&other_group, count| {
                *count -= usize::from(other_group == group);
                *count > 0
            });
            world.hosts.get_host_mut(host).process.file_operation_waiters.wake_all(&mut world.executor);
        });
    })
}

/// Completes when `group` has no unfinished operation.
pub async fn wait_for_file_operations(group: TaskGroup) {
    let poll_operations = |world: &mut World, context: &mut Context<'_>| {
        if !get_operation_counts(world, group).contains_key(&group) {
            return Poll::Ready(());
        }
        let process = &mut world.hosts.get_host_mut(world.executor.get_current_host()).process;
        process.file_operation_waiters.register(&mut world.executor, context.waker());
        Poll::Pending
    };
    poll_fn(|context| with_world(|world| poll_operations(world, context))).await
}
