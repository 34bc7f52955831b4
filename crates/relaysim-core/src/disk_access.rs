//! How a file operation of the current host meets its disk.

use crate::task::blocking::block_until_ready;
use crate::time::{Timer, get_monotonic_ns};
use crate::world::{World, with_idle_world, with_world};
use relaysim_model::{DiskRequest, DiskResponse, FileContext};
use std::future::poll_fn;

/// Returns whose file system the caller uses, or `None` outside a run.
pub fn get_file_context() -> Option<FileContext> {
    with_idle_world(|world| {
        let (is_disk_impaired, is_disk_full) =
            world.find_current_disk().map_or((false, false), |disk| (disk.is_impaired(), disk.is_full()));
        let World { timeline, executor, .. } = world;
        let host = executor.blocking.thread.inspected_host.unwrap_or(executor.get_current_host());
        FileContext {
            host,
            is_alive: executor.is_current_alive() && !executor.is_poll_cancelled(),
            is_virtualized: timeline.is_std_virtualized,
            wall_ns: timeline.read_clocks(host).wall_ns,
            is_disk_impaired,
            is_disk_full,
        }
    })
}

/// Call it on the side heap, and only if [`FileContext::is_disk_impaired`].
pub fn request_disk(request: DiskRequest<'_>) -> DiskResponse {
    with_world(|World { timeline, executor, hosts, .. }| {
        hosts.request_disk(timeline, executor.get_current_host(), request)
    })
}

/// Blocks the caller's thread after [`DiskResponse::Wait`].
pub fn wait_for_disk(latency_ms: u64) {
    block_until_ready(Box::pin(async move {
        if latency_ms > 0 {
            // A timer fires strictly after its deadline.
            let mut timer = Timer::new(get_monotonic_ns() + latency_ms * 1_000_000 - 1);
            poll_fn(|context| timer.poll_elapsed(context)).await;
        }
        poll_fn(|context| {
            with_world(|World { executor, hosts, .. }| {
                let disk = hosts.get_host_mut(executor.get_current_host()).disk.as_mut();
                disk.expect("the disk was impaired").poll_stall_end(executor, context.waker())
            })
        })
        .await
    }))
}
