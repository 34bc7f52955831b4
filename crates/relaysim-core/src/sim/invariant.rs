//! Conditions over one host or all hosts, checked whenever every task is idle.

use super::Sim;
use super::inspection::with_host_id;
use crate::duration::to_nanoseconds;
use crate::executor::IncarnationId;
use crate::outcome::{describe_panic, fail_run};
use crate::task::call_outlined;
use crate::world::{CheckPhase, HostInvariant, Invariant, with_world};
use relaysim_model::{CheckSubject, Failure, FailureKind, HostId, Isolation, Substitution, ThreadSlot};
use std::cell::RefCell;
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, Location, catch_unwind};
use std::rc::Rc;
use std::time::Duration;

type CheckResult = Result<(), Box<Failure>>;

/// Invariants.
///
/// ```
/// # use {relaysim_core::Sim, std::time::Duration};
/// # fn set_up(sim: &mut Sim, secs: fn(u64) -> Duration) {
/// # fn check_routing_tables() -> Result<(), String> { Ok(()) }
/// sim.add_periodic_invariant("no routing loop", secs(1), check_routing_tables);
/// # }
/// ```
impl Sim {
    /// Calls `check` at the end of each instant, when every task is idle. An error or a panic fails the run.
    ///
    /// `check` belongs to no host, and reads state that the hosts share with the test. It therefore needs one shard,
    /// unlike [`Sim::add_host_invariant`] and [`Sim::add_monitor`].
    ///
    /// ```
    /// # use std::{cell::Cell, rc::Rc};
    /// # fn set_up(sim: &mut relaysim_core::Sim, leader_count: Rc<Cell<u32>>) {
    /// sim.add_invariant("at most one leader", move || match leader_count.get() {
    ///     0 | 1 => Ok(()),
    ///     count => Err(format!("{count} hosts are leaders")),
    /// });
    /// # }
    /// ```
    #[track_caller]
    pub fn add_invariant<E: Display>(&mut self, name: &str, check: impl FnMut() -> Result<(), E> + 'static) {
        self.add_periodic_invariant(name, Duration::ZERO, check);
    }

    /// As [`Sim::add_invariant`], for an expensive `check`: once per `interval`, and at the end of the run.
    #[track_caller]
    pub fn add_periodic_invariant<E: Display>(
        &mut self,
        name: &str,
        interval: Duration,
        mut check: impl FnMut() -> Result<(), E> + 'static,
    ) {
        let invariant = Invariant {
            name: name.to_owned(),
            location: Location::caller(),
            interval_ns: to_nanoseconds(interval),
            next_check_ns: 0,
            thread_index: 0,
            checked_event_count: 0,
            check: Box::new(move || check().map_err(|error| format!("{error:#}"))),
        };
        with_world(|world| world.invariants.push(invariant));
    }

    /// Calls `check` with the name of each host that matches `hosts`, at the end of each instant in which that host had
    /// an event. An error or a panic fails the run. It works with `--shards`.
    ///
    /// `check` runs inside [`with_host`](super::with_host), so it has the host's statics and files.
    ///
    /// ```
    /// # use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    /// # static SESSION_COUNT: AtomicU32 = AtomicU32::new(0);
    /// # fn set_up(sim: &mut relaysim_core::Sim) {
    /// sim.add_host_invariant("edge-*", "session limit", |host| match SESSION_COUNT.load(Relaxed) {
    ///     0..=100 => Ok(()),
    ///     count => Err(format!("{host} has {count} sessions")),
    /// });
    /// # }
    /// ```
    #[track_caller]
    pub fn add_host_invariant<E: Display>(
        &mut self,
        hosts: impl Into<String>,
        name: &str,
        mut check: impl FnMut(&str) -> Result<(), E> + 'static,
    ) {
        let (hosts, name, location) = (hosts.into(), name.to_owned(), Location::caller());
        let check = Box::new(move |host: &str| check(host).map_err(|error| format!("{error:#}")));
        self.defer_step(move |world| {
            let invariant = Rc::new(HostInvariant { name: name.as_str().into(), location, check: RefCell::new(check) });
            for host in world.network.hosts.match_hosts(&hosts)? {
                world.checked_hosts.add_invariant(host, &world.hosts.get_host(host).name, invariant.clone());
            }
            Ok(())
        });
    }
}

/// Checks the invariants of `host`, which must have some.
pub(crate) fn check_host(host: HostId) {
    let host_name = with_world(|world| world.checked_hosts.get_host_mut(host).name.clone());
    let get_invariant =
        |index| with_world(|world| world.checked_hosts.get_host_mut(host).invariants.get(index).cloned());
    for invariant in (0..).map_while(get_invariant) {
        let HostInvariant { name, location, check }: &HostInvariant = &invariant;
        with_world(|world| {
            world.enter_check(CheckPhase::HostInvariant(host), host);
            world.executor.enter_code_under_test(&mut world.timeline, IncarnationId::NONE);
        });
        if let Err(mut failure) = call_check(name, &mut || with_host_id(host, || check.borrow_mut()(&host_name))) {
            failure.notes.push(format!("the invariant was checked for {host_name}"));
            let time_ns = with_world(|world| world.timeline.clock.now_ns());
            failure.check_subject = Some(CheckSubject { host, task: None, time_ns });
            fail_run(failure.with_location(location));
        }
    }
}

/// Checks the due invariants, or all if the check `is_final`. Returns whether there was one.
pub(crate) fn check_invariants(is_final: bool) -> bool {
    let mut invariants = with_world(|world| std::mem::take(&mut world.invariants));
    let has_checked =
        invariants.iter_mut().fold(false, |has_checked, invariant| check_if_due(invariant, is_final) | has_checked);
    with_world(|world| {
        invariants.iter_mut().for_each(|invariant| invariant.checked_event_count = world.timeline.trace.event_count());
        world.invariants = invariants;
    });
    has_checked
}

fn check_if_due(invariant: &mut Invariant, is_final: bool) -> bool {
    let is_due = with_world(|world| {
        // An instant without an event, such as the stop before a branch, must not add a check, which can reach a marker.
        let is_due = match invariant.interval_ns {
            0 => world.timeline.trace.event_count() != invariant.checked_event_count,
            _ => world.timeline.clock.now_ns() >= invariant.next_check_ns,
        };
        world.summary.is_none() && (is_due || is_final)
    });
    if !is_due {
        return false;
    }
    invariant.next_check_ns = with_world(|world| world.timeline.clock.now_ns()) + invariant.interval_ns;
    with_world(|world| world.executor.enter_code_under_test(&mut world.timeline, IncarnationId::NONE));
    // A read of a thread-local cannot be trapped, so each check gets the values of another thread of the hosts. Only a
    // wrong invariant notices that.
    let result = with_world(|world| world.hooks.isolation).and_then(|isolation| {
        invariant.thread_index = (invariant.thread_index + 1) % isolation.count_thread_slots();
        check_with_thread_locals(invariant, isolation, ThreadSlot(invariant.thread_index), Substitution::Check)
    });
    if let Err(failure) = result.unwrap_or_else(|| call_check(&invariant.name, &mut invariant.check)) {
        fail_run(failure.with_location(invariant.location));
    }
    true
}

pub(super) fn call_check(name: &str, check: &mut dyn FnMut() -> Result<(), String>) -> CheckResult {
    let mut result = Ok(Ok(()));
    let mut check = || result = call_outlined(|| catch_unwind(AssertUnwindSafe(&mut *check)));
    match with_world(|world| world.hooks.isolation) {
        Some(isolation) => isolation.guard_invariant(&mut check),
        None => check(),
    }
    let result = result.unwrap_or_else(|payload| Err(describe_panic(&*payload).message));
    result.map_err(|cause| Failure::new(FailureKind::Invariant, format!("{name}: {cause}")).into())
}

/// Checks `invariant` with the thread-locals of `thread`, unless that has modified none.
fn check_with_thread_locals(
    invariant: &mut Invariant,
    isolation: &dyn Isolation,
    thread: ThreadSlot,
    substitution: Substitution,
) -> Option<CheckResult> {
    let check_thread = |invariant: &mut Invariant| {
        let mut result = Ok(());
        let name = isolation.substitute_thread_locals(thread, substitution, &mut || {
            result = call_check(&invariant.name, &mut invariant.check)
        });
        Some((name?, result))
    };
    let (name, result) = check_thread(invariant)?;
    let Err(failure) = result else { return Some(Ok(())) };
    let _repetition = start_repetition();
    let depends_on_thread = list_repetitions().take(16).all(|is_substituted| match is_substituted {
        false => call_check(&invariant.name, &mut invariant.check).is_ok(),
        true => matches!(check_thread(invariant), Some((_, Err(_)))),
    });
    if !depends_on_thread {
        return Some(Err(failure));
    }
    let message = format!(
        "an invariant passes with the test's own thread-locals, but not with a host's, such as {name}: {}",
        failure.message
    );
    Some(Err(describe_wrong_copy(message).into()))
}

pub(crate) fn describe_wrong_copy(message: String) -> Failure {
    Failure::new(FailureKind::SharedStatic, message)
        .with_help("read a host's copy inside relaysim::with_host, or call sim.share_statics")
}

/// Lists whether each repetition of a call gets a host's thread-locals. The order is irregular, so that the state of an
/// invariant or a filter cannot imitate it.
pub(crate) fn list_repetitions() -> impl Iterator<Item = bool> {
    const PATTERN: u64 = 0x9d2c_e385_6b1a_4f16;
    (0..u64::BITS).map(|bit| PATTERN >> bit & 1 == 1)
}

/// Ignores markers and recorded values until the result is dropped.
pub(crate) fn start_repetition() -> impl Drop {
    let replace_flag = |value| with_world(|world| std::mem::replace(&mut world.markers.is_repeating_check, value));
    scopeguard::guard(replace_flag(true), move |outer_value| _ = replace_flag(outer_value))
}

/// Repeats each invariant with the thread-locals of every thread that has other values. That can change its state, so no check may follow.
pub(crate) fn repeat_final_checks() {
    let Some(isolation) = with_world(|world| world.hooks.isolation.filter(|_| world.summary.is_none())) else { return };
    with_world(|world| world.executor.enter_code_under_test(&mut world.timeline, IncarnationId::NONE));
    let mut invariants = with_world(|world| std::mem::take(&mut world.invariants));
    let _repetition = start_repetition();
    let threads = if invariants.is_empty() { Vec::new() } else { isolation.list_stateful_threads() };
    for invariant in &mut invariants {
        for &thread in &threads {
            if let Some(Err(failure)) = check_with_thread_locals(invariant, isolation, thread, Substitution::FinalCheck)
                && failure.kind == FailureKind::SharedStatic
            {
                fail_run(failure.with_location(invariant.location));
            }
        }
    }
    with_world(|world| world.invariants = invariants);
}
