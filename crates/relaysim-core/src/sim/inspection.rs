//! Access to the state of another host.

use super::require_host;
use crate::host::Host;
use crate::outcome::reject_usage;
use crate::task::call_outlined;
use crate::world::{World, with_world};
use std::panic::Location;

/// Calls `read` with the statics of the host `host_name`, and the thread-locals of its tasks or, if that thread has
/// modified none, of its oldest thread that has. If the host has no process, they have their initial values. `read` also
/// uses the host's file system.
///
/// Use it in an invariant or a client. `read` must return an owned value, because a reference into a static leads to the
/// copy of whoever uses it. Returning such a reference or its lock guard ends the run as `shared_static`.
///
/// ```
/// # use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
/// # use relaysim_core as relaysim;
/// # static SESSION_COUNT: AtomicU32 = AtomicU32::new(0);
/// # fn set_up(sim: &mut relaysim::Sim) {
/// sim.add_invariant("session limit", || match relaysim::with_host("edge-0", || SESSION_COUNT.load(Relaxed)) {
///     0..=100 => Ok(()),
///     count => Err(format!("edge-0 has {count} sessions")),
/// });
/// # }
/// ```
#[track_caller]
pub fn with_host<R>(host_name: &str, read: impl FnOnce() -> R) -> R {
    let host = match with_world(|world| world.hosts.predict_inspected_host(host_name)) {
        Some(host) => host,
        None => require_host(host_name),
    };
    let start_inspection = |World { executor, hosts, .. }: &mut World| {
        let &Host { incarnation, incarnation_count: count @ 1.., .. } = hosts.get_host(host) else { return None };
        hosts.record_inspection(executor, host);
        Some((
            executor.start_inspection(host, incarnation, count),
            executor.blocking.thread.inspected_host.replace(host),
        ))
    };
    let Some((inspection, outer_host)) = with_world(start_inspection) else {
        reject_usage(Location::caller(), "with_host was called in the set-up function, before any host has started");
    };
    let is_new_process = inspection.is_new_process;
    let _guard = scopeguard::guard(inspection, |inspection| {
        with_world(|world| world.executor.blocking.thread.inspected_host = outer_host);
        with_world(|world| world.executor.end_inspection(inspection));
        if outer_host.is_some() {
            with_world(|world| world.hooks.isolation).inspect(|isolation| isolation.resume_inspection());
        }
    });
    if let Some(isolation) = with_world(|world| world.hooks.isolation).filter(|_| is_new_process) {
        isolation.run_constructors(None);
    }
    let output = call_outlined(read);
    super::static_reference::reject_static_reference(&output);
    output
}
