//! Applies host patterns to the hosts of a run.

use super::Network;
use relaysim_model::{HostId, match_host_pattern};
use rustc_hash::FxHashMap;
use std::cell::{Cell, RefCell};
use std::rc::Rc;

/// 16 MiB.
const MAX_CACHED_HOST_COUNT: usize = 1 << 22;

/// The matches of recent patterns. It is on the side heap, because a fault generator fills it differently than a schedule.
#[derive(Default)]
pub(super) struct PatternCache {
    matches: RefCell<FxHashMap<Box<str>, Rc<[HostId]>>>,
    host_count: Cell<usize>,
}

impl PatternCache {
    pub(super) fn clear(&self) {
        if self.host_count.take() > 0 {
            self.matches.borrow_mut().clear();
        }
    }

    fn insert_matches(&self, pattern: &str, hosts: Rc<[HostId]>) {
        if self.host_count.get() > MAX_CACHED_HOST_COUNT {
            self.clear();
        }
        self.host_count.update(|host_count| host_count + hosts.len());
        self.matches.borrow_mut().insert(pattern.into(), hosts);
    }
}

impl Network {
    /// Returns the hosts that match `pattern` in ascending order, or an error message if it or a term matches none.
    pub(crate) fn match_hosts(&self, pattern: &str) -> Result<Vec<HostId>, String> {
        self.match_shared_hosts(pattern).map(|hosts| hosts.to_vec())
    }

    /// As [`Self::match_hosts`], in constant time for a pattern that has been matched before.
    pub(crate) fn match_shared_hosts(&self, pattern: &str) -> Result<Rc<[HostId]>, String> {
        if let Some(hosts) = self.pattern_cache.matches.borrow().get(pattern) {
            return Ok(hosts.clone());
        }
        let result = self.hooks.call_on_side_heap(|| {
            let hosts = Rc::<[HostId]>::from(match_host_pattern(&self.resolver.sorted_hosts, pattern)?);
            if hosts.len() > 1 {
                self.pattern_cache.insert_matches(pattern, hosts.clone());
            }
            Ok(hosts)
        });
        result.map_err(|term: &str| {
            let names: Vec<&str> = self.hosts.iter().take(8).map(|host| &*host.name).collect();
            let ellipsis = if self.hosts.len() > names.len() { ", ..." } else { "" };
            format!("no host matches {term:?}; the hosts are {}{ellipsis}", names.join(", "))
        })
    }
}
