//! Access to the state of another host.

use super::require_host;
use crate::executor::{IncarnationId, Inspection};
use crate::host::Host;
use crate::outcome::reject_usage;
use crate::task::call_outlined;
use crate::world::{World, with_world};
use relaysim_model::HostId;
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
    let _guard = scopeguard::guard(start_inspection(host_name), end_inspection);
    let output = call_outlined(read);
    super::static_reference::reject_static_reference(&output);
    output
}

/// As [`with_host`], for a result that is no reference.
pub(super) fn with_host_id<R>(host: HostId, read: impl FnOnce() -> R) -> R {
    let _guard = scopeguard::guard(inspect_host(host), end_inspection);
    call_outlined(read)
}

/// As [`require_host`], for a caller that may visit its hosts in the same order each time.
#[track_caller]
#[inline(never)]
pub(super) fn require_inspected_host(host_name: &str) -> HostId {
    let host = match with_world(|world| world.hosts.predict_inspection(host_name)) {
        Some((host, _)) => host,
        None => require_host(host_name),
    };
    with_world(|world| world.hosts.update_inspection_order(host));
    host
}

/// It is not generic, so that the build does not instrument it as part of the caller's crate.
#[track_caller]
#[inline(never)]
fn start_inspection(host_name: &str) -> Inspection {
    let inspect_predicted_host = |World { executor, hosts, .. }: &mut World| {
        let (host, incarnation) = hosts.predict_inspection(host_name)?;
        (incarnation != IncarnationId::NONE && executor.get_incarnation(incarnation).is_alive).then_some(())?;
        hosts.record_inspection(host);
        Some(executor.start_inspection(host, incarnation))
    };
    match with_world(inspect_predicted_host) {
        Some(inspection) => inspection,
        None => inspect_host(require_inspected_host(host_name)),
    }
}

#[track_caller]
#[inline(never)]
fn inspect_host(host: HostId) -> Inspection {
    let start_inspection = |World { executor, hosts, .. }: &mut World| {
        let &Host { incarnation, incarnation_count: count @ 1.., .. } = hosts.get_host(host) else { return None };
        Some(match incarnation {
            IncarnationId::NONE => executor.start_placeholder_inspection(host, count),
            _ => (executor.start_inspection(host, incarnation), false),
        })
    };
    let Some((inspection, is_new_process)) = with_world(start_inspection) else {
        reject_usage(Location::caller(), "with_host was called in the set-up function, before any host has started");
    };
    let guard = scopeguard::guard(inspection, end_inspection);
    if let Some(isolation) = with_world(|world| world.hooks.isolation).filter(|_| is_new_process) {
        isolation.run_constructors(None);
    }
    scopeguard::ScopeGuard::into_inner(guard)
}

#[inline(never)]
fn end_inspection(inspection: Inspection) {
    with_world(|world| world.executor.end_inspection(inspection));
}
