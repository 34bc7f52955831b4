//! `RLIMIT_NOFILE`, as far as network sockets and files use it.

use super::Network;
use super::errno::Errno;
use crate::executor::{Executor, Incarnation};
use relaysim_model::HostId;
use rustc_hash::FxHashMap;

#[derive(Default)]
struct Usage {
    /// The limit with which each process of the host starts.
    host_limit: Option<u32>,
    /// The incarnation that the following fields describe.
    incarnation_number: u32,
    process_limit: Option<u32>,
    open_count: u32,
}

#[derive(Default)]
pub(super) struct DescriptorLimits(FxHashMap<HostId, Usage>);

impl DescriptorLimits {
    /// Returns `None` if `owner` has ended.
    fn get_usage(&mut self, owner: &Incarnation) -> Option<&mut Usage> {
        let usage = owner.is_alive.then(|| self.0.entry(owner.host).or_default())?;
        if usage.incarnation_number != owner.number {
            *usage = Usage { host_limit: usage.host_limit, incarnation_number: owner.number, ..Usage::default() };
        }
        Some(usage)
    }

    pub(super) fn acquire_descriptor(&mut self, executor: &Executor, owner: &Incarnation) -> Result<(), Errno> {
        let Some(usage) = self.get_usage(owner) else { return Ok(()) };
        let count_files = || executor.hooks.file_systems.map_or(0, |files| files.count_descriptors(owner.host));
        if usage.process_limit.or(usage.host_limit).is_some_and(|limit| usage.open_count + count_files() >= limit) {
            return Err(Errno::TooManyOpenFiles);
        }
        usage.open_count += 1;
        Ok(())
    }

    pub(super) fn release_descriptor(&mut self, owner: &Incarnation) {
        if let Some(usage) = self.get_usage(owner) {
            usage.open_count -= 1;
        }
    }
}

impl Network {
    pub(crate) fn get_descriptor_limit(&self, host: HostId) -> Option<u32> {
        self.descriptor_limits.0.get(&host)?.host_limit
    }

    /// Returns the limit of `owner`, less its sockets.
    pub(crate) fn count_free_descriptors(&self, owner: &Incarnation) -> Option<u32> {
        let usage = self.descriptor_limits.0.get(&owner.host)?;
        if usage.incarnation_number != owner.number {
            return usage.host_limit;
        }
        Some(usage.process_limit.or(usage.host_limit)?.saturating_sub(usage.open_count))
    }

    pub(crate) fn set_descriptor_limit(&mut self, pattern: &str, limit: u32) -> Result<(), String> {
        for host in self.match_hosts(pattern)? {
            self.descriptor_limits.0.entry(host).or_default().host_limit = Some(limit);
        }
        Ok(())
    }

    pub(crate) fn set_process_descriptor_limit(&mut self, owner: &Incarnation, limit: u32) {
        if let Some(usage) = self.descriptor_limits.get_usage(owner) {
            usage.process_limit = Some(limit);
        }
    }
}
