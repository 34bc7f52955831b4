//! Whose memory has filled the limit. The allocation that exceeds it is arbitrary, so its line says nothing.

use super::World;
use crate::executor::IncarnationId;
use relaysim_model::{Failure, FailureKind, HostId, ProcessMemory};
use std::cmp::Reverse;
use std::collections::BTreeMap;

const MAX_LISTED_HOLDER_COUNT: usize = 5;

pub(crate) fn format_memory_size(bytes: usize) -> String {
    format!("{:.1} MiB", bytes as f64 / f64::from(1 << 20))
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum HolderKind {
    Process,
    SocketBuffers,
    Test,
    Simulator,
}

/// Hosts whose names differ only in digits are one holder, because they have the same bugs.
struct Holder<'a> {
    kind: HolderKind,
    total_bytes: usize,
    host_count: usize,
    /// The bytes and the name of the host that has the most.
    largest_host: (usize, &'a str),
}

impl Holder<'_> {
    fn new(kind: HolderKind, total_bytes: usize) -> Self {
        Self { kind, total_bytes, host_count: 0, largest_host: (0, "") }
    }

    fn format_name(&self) -> String {
        match self.kind {
            HolderKind::Process => format!("host {}", self.largest_host.1),
            HolderKind::SocketBuffers => format!("the socket buffers of {}", self.largest_host.1),
            HolderKind::Test => "the set-up function and the test's checks".into(),
            HolderKind::Simulator => "the simulator".into(),
        }
    }

    fn format_usage(&self) -> String {
        let (name, total_size) = (self.format_name(), format_memory_size(self.total_bytes));
        if self.host_count < 2 {
            return format!("{name} ({total_size})");
        }
        let (size, other_count) = (format_memory_size(self.largest_host.0), self.host_count - 1);
        format!("{name} ({size}; {total_size} with {other_count} more of that name)")
    }

    fn get_help(&self) -> &'static str {
        match self.kind {
            HolderKind::Process | HolderKind::Test => {
                "look for a queue or map that grows without bound, or raise memory_limit_mib"
            }
            HolderKind::SocketBuffers => {
                "close stalled connections, lower SO_SNDBUF or SO_RCVBUF, or raise memory_limit_mib"
            }
            HolderKind::Simulator => {
                "the simulator holds packets in flight and the state of hosts, sockets, tasks and timers; \
                 look for a leak of one of those, or raise memory_limit_mib"
            }
        }
    }
}

impl World {
    /// Names the largest holders in a `memory_limit`, and removes the running task unless the largest holder made the request.
    pub(super) fn annotate_memory_limit(&self, failure: &mut Failure) {
        let memory = self.hooks.process_memory.filter(|_| failure.kind == FailureKind::MemoryLimit);
        let Some(holders) = memory.and_then(|memory| self.list_holders(memory)) else { return };
        let largest = &holders[0];
        let mask_digits = |name: &str| name.replace(char::is_numeric, "");
        let is_own_allocation = !super::is_world_borrowed()
            && match &failure.task {
                Some(task) => {
                    largest.kind == HolderKind::Process
                        && mask_digits(&task.host) == mask_digits(largest.largest_host.1)
                }
                None => largest.kind == HolderKind::Test,
            };
        if !is_own_allocation {
            failure.task = None;
        }
        failure.message += &format!("; the largest holder is {}", largest.format_usage());
        (failure.memory_owner, failure.help) = (Some(largest.format_name()), Some(largest.get_help().into()));
        let others =
            holders.iter().take(MAX_LISTED_HOLDER_COUNT).skip(1).filter(|holder| holder.total_bytes >= 1 << 19);
        failure.notes.extend(others.map(|holder| format!("memory is also held by {}", holder.format_usage())));
    }

    /// Returns the holders in descending order of size.
    fn list_holders(&self, memory: &dyn ProcessMemory) -> Option<Vec<Holder<'_>>> {
        let (simulator_bytes, mut total_buffer_bytes) = (memory.get_final_bytes(None)?, 0);
        let mut groups = BTreeMap::new();
        for (index, host) in self.hosts.iter().enumerate() {
            let incarnation = Some(host.incarnation).filter(|&incarnation| incarnation != IncarnationId::NONE);
            let process_bytes = incarnation.and_then(|incarnation| memory.get_final_bytes(Some(incarnation.0)));
            // The limit on mappings counts nothing of the simulator.
            let buffer_bytes = self.network.get_socket_buffer_size(HostId(index as u32)).min(simulator_bytes);
            total_buffer_bytes += buffer_bytes;
            let parts = [(HolderKind::Process, process_bytes.unwrap_or(0)), (HolderKind::SocketBuffers, buffer_bytes)];
            for (kind, bytes) in parts.into_iter().filter(|&(_, bytes)| bytes > 0) {
                let key = (kind, host.name.replace(char::is_numeric, ""));
                let holder = groups.entry(key).or_insert(Holder::new(kind, 0));
                (holder.total_bytes, holder.host_count) = (holder.total_bytes + bytes, holder.host_count + 1);
                holder.largest_host = holder.largest_host.max((bytes, &host.name));
            }
        }
        let mut holders = Vec::from_iter(groups.into_values());
        holders.push(Holder::new(HolderKind::Test, memory.get_final_bytes(Some(IncarnationId::NONE.0))?));
        holders.push(Holder::new(HolderKind::Simulator, simulator_bytes.saturating_sub(total_buffer_bytes)));
        // The spare capacity of buffers, which is at most their contents, counts for the simulator but does not rank it.
        let get_rank = |holder: &Holder| match holder.kind {
            HolderKind::Simulator => holder.total_bytes.saturating_sub(total_buffer_bytes),
            _ => holder.total_bytes,
        };
        holders.sort_by_key(|holder| Reverse(get_rank(holder)));
        Some(holders)
    }
}
