//! Enforces the limit on a host's memory.
//!
//! A task of the limited process checks it, so its order, its failure and its shard follow the rules of every other task.

use super::Sim;
use crate::duration::to_nanoseconds;
use crate::executor::IncarnationId;
use crate::host::{MemoryLimit, ProcessChange};
use crate::outcome::fail_run;
use crate::task::{Affinity, spawn_boxed};
use crate::time::{Timer, get_monotonic_ns};
use crate::world::{World, format_memory_size, with_world};
use relaysim_model::{Failure, FailureKind, HostId};
use std::future::poll_fn;

/// A check reads every socket of the host.
const CHECK_INTERVAL_NS: u64 = 100_000_000;
const KILL_MARKER: &str = "process killed at its memory limit";

/// Memory.
///
/// ```
/// # use {relaysim_core::{MemoryLimit, Sim}, std::time::Duration};
/// # fn set_up(sim: &mut Sim) {
/// sim.set_host_memory_limit("origin-*", MemoryLimit::new(512 << 20));
/// sim.set_host_memory_limit("edge-*", MemoryLimit::new(64 << 20).restart_after(Duration::from_secs(2)));
/// # }
/// ```
impl Sim {
    /// Limits the memory of each host that matches `hosts`. The last matching call applies.
    ///
    /// Every 100 ms, and when the process or the run ends, the peak of its heap since the previous check is added to the
    /// bytes in the host's socket buffers.
    #[track_caller]
    pub fn set_host_memory_limit(&mut self, hosts: impl Into<String>, limit: MemoryLimit) {
        let hosts = hosts.into();
        self.defer_step(move |world| {
            for host in world.network.hosts.match_hosts(&hosts)? {
                let host = world.hosts.get_host_mut(host);
                if host.is_client && limit.restart_delay.is_some() {
                    return Err(format!("{hosts:?} matches the client {}, which cannot restart", host.name));
                }
                host.memory_limit = Some(Box::new(limit));
            }
            limit.restart_delay.map_or(Ok(()), |_| world.markers.register_marker(&world.hooks, KILL_MARKER))
        });
    }
}

/// Call it in the first poll of a process of `host`.
pub(crate) fn enforce_memory_limit(host: HostId) {
    let Some(limit) = with_world(|world| world.hosts.get_host(host).memory_limit.as_deref().copied()) else { return };
    // The first call makes the allocator count.
    with_world(|world| measure_usage(world, host));
    let check_usage = async move {
        let [heap_bytes, buffer_bytes] = loop {
            let mut timer = Timer::new(get_monotonic_ns() + CHECK_INTERVAL_NS - 1);
            poll_fn(|context| timer.poll_elapsed(context)).await;
            let usage = with_world(|world| measure_usage(world, host));
            if usage.iter().sum::<usize>() > limit.limit_bytes {
                break usage;
            }
        };
        let Some(delay) = limit.restart_delay else {
            fail_run(with_world(|world| {
                describe_excess(&world.hosts.get_host(host).name, limit, heap_bytes, buffer_bytes)
            }))
        };
        with_world(|world| {
            world.reach_built_in_marker(KILL_MARKER);
            world.hosts.request_change(&mut world.executor, ProcessChange::Kill(host, to_nanoseconds(delay)));
        });
    };
    spawn_boxed(Box::pin(check_usage), limit.location, Affinity::Parallel);
}

/// Returns the failure of the process of `host`, which is about to end, if it has exceeded its limit since the previous check.
pub(crate) fn find_final_memory_excess(world: &World, host_id: HostId) -> Option<Failure> {
    let host = world.hosts.get_host(host_id);
    let limit = *host.memory_limit.as_deref()?;
    if limit.restart_delay.is_some() || host.incarnation == IncarnationId::NONE || world.summary.is_some() {
        return None;
    }
    let [heap_bytes, buffer_bytes] = measure_usage(world, host_id);
    (heap_bytes + buffer_bytes > limit.limit_bytes)
        .then(|| describe_excess(&host.name, limit, heap_bytes, buffer_bytes))
}

/// Returns the peak of the process's heap since the previous call, and the bytes in the socket buffers.
fn measure_usage(world: &World, host: HostId) -> [usize; 2] {
    let process_index = world.hosts.get_host(host).incarnation.0;
    let heap_bytes = world.hooks.process_memory.map_or(0, |memory| memory.take_peak_bytes(process_index));
    [heap_bytes, world.network.get_socket_buffer_size(host)]
}

fn describe_excess(name: &str, limit: MemoryLimit, heap_bytes: usize, buffer_bytes: usize) -> Failure {
    let [limit_size, heap_size, buffer_size] = [limit.limit_bytes, heap_bytes, buffer_bytes].map(format_memory_size);
    let message = format!(
        "{name} exceeded its memory limit of {limit_size}, with {heap_size} of heap and {buffer_size} of socket buffers"
    );
    let (owner, help) = if heap_bytes >= buffer_bytes {
        (format!("host {name}"), "look for a queue or map that grows without bound")
    } else {
        (format!("the socket buffers of {name}"), "close stalled connections, or lower SO_SNDBUF or SO_RCVBUF")
    };
    let failure = Failure { memory_owner: Some(owner), ..Failure::new(FailureKind::MemoryLimit, message) };
    failure.with_location(limit.location).with_help(help)
}
