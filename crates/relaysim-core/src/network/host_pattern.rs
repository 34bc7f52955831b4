//! The names of the hosts of a run, and the patterns that match them.

use super::host::HostTable;
use relaysim_model::{HostId, match_host_pattern, normalize_name};
use rustc_hash::FxHashMap;
use std::cell::{Cell, RefCell};
use std::net::IpAddr;
use std::rc::Rc;

const MAX_HOST_COUNT: usize = 1_000_000;
/// 16 MiB.
const MAX_CACHED_HOST_COUNT: usize = 1 << 22;

/// The matches of recent patterns. It is on the side heap, because a fault generator fills it differently than a schedule.
#[derive(Default)]
pub(super) struct PatternCache {
    matches: RefCell<FxHashMap<Box<str>, Rc<[HostId]>>>,
    host_count: Cell<usize>,
}

impl PatternCache {
    fn clear(&self) {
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

/// Returns the normalized form of a name that a test can define.
pub(super) fn validate_name(name: &str) -> Result<String, String> {
    let key = normalize_name(name);
    if key.is_empty() || key == "localhost" || key.contains(['*', '?']) || key.parse::<IpAddr>().is_ok() {
        return Err(format!("host name {name:?} is empty, a pattern, an IP address or \"localhost\""));
    }
    Ok(key)
}

impl HostTable {
    pub(super) fn add_name(&mut self, name: &str, host: HostId) -> Result<(), String> {
        let key = validate_name(name)?;
        if self.ids.len() == MAX_HOST_COUNT {
            return Err(format!("a run can have at most {MAX_HOST_COUNT} hosts"));
        }
        self.pattern_cache.clear();
        self.sorted_ids.insert(key.clone(), host);
        match self.ids.insert(key, host) {
            Some(_) => Err(format!("host name {name:?} is already in use")),
            None => Ok(()),
        }
    }

    pub(crate) fn find_host(&self, name: &str) -> Option<HostId> {
        self.ids.get(name).or_else(|| self.ids.get(&normalize_name(name))).copied()
    }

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
            let hosts = Rc::<[HostId]>::from(match_host_pattern(&self.sorted_ids, pattern)?);
            if hosts.len() > 1 {
                self.pattern_cache.insert_matches(pattern, hosts.clone());
            }
            Ok(hosts)
        });
        result.map_err(|term: &str| {
            let names: Vec<&str> = self.states.iter().take(8).map(|host| &*host.name).collect();
            let ellipsis = if self.states.len() > names.len() { ", ..." } else { "" };
            format!("no host matches {term:?}; the hosts are {}{ellipsis}", names.join(", "))
        })
    }
}
