//! `RLIMIT_NOFILE`, as far as network sockets and files use it.

use super::errno::Errno;
use super::host::HostTable;
use crate::executor::{Executor, Incarnation, IncarnationId};
use relaysim_model::HostId;

#[derive(Default)]
pub(super) struct DescriptorUsage {
    /// The descriptor numbers that the host has used for sockets, and for local files.
    pub(super) number_count: u32,
    pub(super) local_number_count: u32,
    /// The limit with which each process of the host starts.
    host_limit: Option<u32>,
    /// The incarnation that the following fields describe.
    incarnation_number: u32,
    process_limit: Option<u32>,
    open_count: u32,
}

impl HostTable {
    /// Returns `None` if `owner` has ended, or has no host.
    fn get_descriptor_usage(&mut self, owner: &Incarnation) -> Option<&mut DescriptorUsage> {
        let usage = &mut self.states.get_mut(owner.host.0 as usize).filter(|_| owner.is_alive)?.descriptors;
        if usage.incarnation_number != owner.number {
            (usage.incarnation_number, usage.process_limit, usage.open_count) = (owner.number, None, 0);
        }
        Some(usage)
    }

    /// Counts a new descriptor towards the limit of `owner`.
    pub(crate) fn acquire_descriptor(&mut self, executor: &Executor, owner: IncarnationId) -> Result<(), Errno> {
        let owner = executor.get_incarnation(owner);
        let Some(usage) = self.get_descriptor_usage(owner) else { return Ok(()) };
        let count_files = || executor.hooks.file_systems.map_or(0, |files| files.count_descriptors(owner.host));
        if usage.process_limit.or(usage.host_limit).is_some_and(|limit| usage.open_count + count_files() >= limit) {
            return Err(Errno::TooManyOpenFiles);
        }
        usage.open_count += 1;
        Ok(())
    }

    pub(super) fn release_descriptor(&mut self, owner: &Incarnation) {
        if let Some(usage) = self.get_descriptor_usage(owner) {
            usage.open_count -= 1;
        }
    }

    pub(crate) fn has_socket(&self, owner: &Incarnation) -> bool {
        let usage = &self.get_host(owner.host).descriptors;
        usage.incarnation_number == owner.number && usage.open_count > 0
    }

    pub(crate) fn get_descriptor_limit(&self, host: HostId) -> Option<u32> {
        self.states.get(host.0 as usize)?.descriptors.host_limit
    }

    /// Returns the limit of `owner`, less its sockets.
    pub(crate) fn count_free_descriptors(&self, owner: &Incarnation) -> Option<u32> {
        let usage = &self.states.get(owner.host.0 as usize)?.descriptors;
        if usage.incarnation_number != owner.number {
            return usage.host_limit;
        }
        Some(usage.process_limit.or(usage.host_limit)?.saturating_sub(usage.open_count))
    }

    pub(crate) fn set_descriptor_limit(&mut self, pattern: &str, limit: u32) -> Result<(), String> {
        for host in self.match_hosts(pattern)? {
            self.get_host_mut(host).descriptors.host_limit = Some(limit);
        }
        Ok(())
    }

    pub(crate) fn set_process_descriptor_limit(&mut self, owner: &Incarnation, limit: u32) {
        if let Some(usage) = self.get_descriptor_usage(owner) {
            usage.process_limit = Some(limit);
        }
    }
}
