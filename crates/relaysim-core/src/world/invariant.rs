//! The state of the test's invariants.

use crate::trace::{HashState, Trace};
use relaysim_model::HostId;
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::panic::Location;
use std::rc::Rc;

pub(crate) struct Invariant {
    pub(crate) name: String,
    pub(crate) location: &'static Location<'static>,
    pub(crate) interval_ns: u64,
    pub(crate) next_check_ns: u64,
    /// The thread whose thread-locals the latest check had.
    pub(crate) thread_index: u32,
    /// The number of trace events after the latest round of checks.
    pub(crate) checked_event_count: u64,
    pub(crate) check: Box<dyn FnMut() -> Result<(), String>>,
}

/// Receives the name of a host.
type HostCheck = Box<dyn FnMut(&str) -> Result<(), String>>;

pub(crate) struct HostInvariant {
    pub(crate) name: String,
    pub(crate) location: &'static Location<'static>,
    pub(crate) check: RefCell<HostCheck>,
}

/// A host with invariants.
pub(crate) struct CheckedHost {
    pub(crate) name: Rc<str>,
    pub(crate) invariants: Vec<Rc<HostInvariant>>,
    /// The host's hash chain after the latest check. Each of its events changes that.
    pub(crate) checked_chain: HashState,
}

/// Finds the hosts whose invariants are due, in a time that depends on the new events and not on the number of hosts.
#[derive(Default)]
pub(crate) struct CheckedHosts {
    /// By host.
    hosts: Vec<Option<CheckedHost>>,
    /// It includes each host with an unchecked event among the first `examined_event_count`.
    pending_hosts: BTreeSet<HostId>,
    examined_event_count: u64,
}

impl CheckedHosts {
    pub(crate) fn is_empty(&self) -> bool {
        self.hosts.is_empty()
    }

    pub(crate) fn add_invariant(&mut self, host: HostId, name: &str, invariant: Rc<HostInvariant>) {
        self.hosts.resize_with(self.hosts.len().max(host.0 as usize + 1), || None);
        let create_host =
            || CheckedHost { name: name.into(), invariants: Vec::new(), checked_chain: HashState::default() };
        self.hosts[host.0 as usize].get_or_insert_with(create_host).invariants.push(invariant);
        self.pending_hosts.insert(host);
    }

    pub(crate) fn retain_hosts(&mut self, is_kept: impl Fn(HostId) -> bool) {
        (0..).map(HostId).zip(&mut self.hosts).filter(|&(host, _)| !is_kept(host)).for_each(|(_, entry)| *entry = None);
    }

    pub(crate) fn get_host_mut(&mut self, host: HostId) -> &mut CheckedHost {
        self.hosts[host.0 as usize].as_mut().expect("the host has invariants")
    }

    /// Returns the first host from `start` that has invariants, and an event since their latest check.
    pub(crate) fn find_unchecked_host(&mut self, trace: &Trace, start: HostId) -> Option<HostId> {
        let is_unchecked = |host: &HostId| {
            let entry = self.hosts.get(host.0 as usize).and_then(Option::as_ref);
            entry.is_some_and(|entry| entry.checked_chain != trace.get_chain(*host))
        };
        match trace.list_event_hosts(std::mem::replace(&mut self.examined_event_count, trace.event_count())) {
            Some(hosts) => self.pending_hosts.extend(hosts.filter(is_unchecked)),
            None => self.pending_hosts.extend((0..self.hosts.len() as u32).map(HostId).filter(is_unchecked)),
        }
        loop {
            let host = *self.pending_hosts.range(start..).next()?;
            if is_unchecked(&host) {
                return Some(host);
            }
            self.pending_hosts.remove(&host);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hooks::Hooks;
    use crate::rng::Rng;
    use relaysim_model::{EventKind, TraceEvent};

    #[test]
    fn unchecked_hosts_are_those_with_an_event_however_long_the_instant_is() {
        const HOST_COUNT: u32 = 3000;
        let (mut trace, mut checked_hosts, mut rng) =
            (Trace::new(Hooks::default()), CheckedHosts::default(), Rng::FIXED);
        let check = RefCell::new(Box::new(|_: &str| Ok(())) as HostCheck);
        let invariant = Rc::new(HostInvariant { name: String::new(), location: Location::caller(), check });
        let append_event =
            |trace: &mut Trace, host, kind| trace.append(TraceEvent { time_ns: 0, host, kind }, [&[], &[]]);
        let mut expected = BTreeSet::from_iter((0..HOST_COUNT).step_by(2).map(HostId));
        (0..HOST_COUNT).for_each(|index| _ = append_event(&mut trace, HostId(index), EventKind::HostDefined {}));
        expected.iter().for_each(|&host| checked_hosts.add_invariant(host, "", invariant.clone()));
        for event_count in [0, 0, 5, 2000, 1023, 1024, 1025, 1, 9000, 1023, 1024, 1025, 3] {
            for host in (0..event_count).map(|_| HostId(rng.draw_below(HOST_COUNT.into()) as u32)) {
                append_event(&mut trace, host, EventKind::ProcessPause {});
                expected.extend(host.0.is_multiple_of(2).then_some(host));
            }
            // The hosts before `start` stay unchecked until the next round.
            let start = HostId(rng.draw_below(HOST_COUNT.into()) as u32 / 2);
            let actual = std::iter::from_fn(|| {
                let host = checked_hosts.find_unchecked_host(&trace, start)?;
                checked_hosts.get_host_mut(host).checked_chain = trace.get_chain(host);
                Some(host)
            });
            assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected.split_off(&start)), "{event_count} events");
        }
    }
}
