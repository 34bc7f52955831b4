//! File descriptors of simulated sockets, for code that passes a socket through `socket2` or a `std::net` type.
//!
//! A socket gets its descriptor on first request and keeps it. Each duplicate has another number. Numbers are never
//! reused. Each socket value and each owned descriptor is one reference, and the socket closes with the last one.

use super::Network;
use super::errno::Errno;
use super::tcp::TcpSocketId;
use super::udp::SocketId;
use crate::executor::{Executor, IncarnationId};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::os::fd::RawFd;

/// Exceeds the kernel's default limit on descriptors, so no number names a real file.
pub const FIRST_DESCRIPTOR: RawFd = 1 << 30;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum SocketKey {
    Udp(SocketId),
    Tcp(TcpSocketId),
}

/// The descriptor that a socket value closes when it is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct OwnedDescriptor(pub(crate) RawFd);

impl OwnedDescriptor {
    /// The socket's first number, which exists only once it has been requested.
    pub(crate) const ORIGINAL: Self = Self(0);
    /// That of a temporary reference.
    pub(crate) const NONE: Self = Self(1);

    #[inline]
    pub(crate) fn get_number(self) -> Option<RawFd> {
        (self.0 >= FIRST_DESCRIPTOR).then_some(self.0)
    }
}

/// Settings that are visible only through a descriptor.
#[derive(Debug, Default)]
pub struct DescriptorSettings {
    /// Whether `O_NONBLOCK` is clear.
    pub is_blocking: bool,
    /// Whether `shutdown` has ended the reading direction of a datagram socket.
    pub is_read_shut_down: bool,
    /// Whether `connect` has started a handshake, and no such call has returned its result.
    pub is_connect_unfinished: bool,
    /// Whether `IP_PKTINFO` is on. Every receive reads it, so it is a copy of the entry in `options`.
    pub reports_ipv4_destination: bool,
    /// The same for `IPV6_RECVPKTINFO`.
    pub reports_ipv6_destination: bool,
    /// The same for `IP_RECVTOS` and `IPV6_RECVTCLASS`.
    pub reports_traffic_class: [bool; 2],
    /// The name that `SO_BINDTODEVICE` has set.
    pub device: Option<Vec<u8>>,
    /// The values of options that the network does not interpret, by level and name.
    pub options: BTreeMap<(i32, i32), Vec<u8>>,
}

struct Entry {
    key: SocketKey,
    owner: IncarnationId,
    reference_count: u32,
    /// The references that `dup` created, each of which counts towards the descriptor limit.
    duplicate_count: u32,
    /// The numbers that `dup` has returned.
    aliases: Vec<RawFd>,
    settings: DescriptorSettings,
}

#[derive(Default)]
pub(crate) struct DescriptorTable {
    entries: FxHashMap<RawFd, Entry>,
    /// A dead incarnation's socket index can be reused while its references exist, so the owner is part of the key.
    descriptors: FxHashMap<(SocketKey, usize), RawFd>,
    /// The key in `entries` for each alias.
    originals: FxHashMap<RawFd, RawFd>,
    /// The closed numbers of the sockets that are still open.
    closed_descriptors: FxHashSet<RawFd>,
    created_count: RawFd,
}

impl DescriptorTable {
    pub(crate) fn get_or_create(&mut self, key: SocketKey, owner: IncarnationId) -> RawFd {
        *self.descriptors.entry((key, owner.index())).or_insert_with(|| {
            let descriptor = FIRST_DESCRIPTOR + self.created_count;
            self.created_count += 1;
            self.entries.insert(
                descriptor,
                Entry {
                    key,
                    owner,
                    reference_count: 1,
                    duplicate_count: 0,
                    aliases: Vec::new(),
                    settings: Default::default(),
                },
            );
            descriptor
        })
    }

    pub(crate) fn is_closed(&self, descriptor: RawFd) -> bool {
        self.closed_descriptors.contains(&descriptor)
    }

    /// Returns the socket that `descriptor` names or has named, and its owner.
    pub(crate) fn add_references(&mut self, descriptor: RawFd, added_count: u32) -> Option<(SocketKey, IncarnationId)> {
        let entry = self.entries.get_mut(self.originals.get(&descriptor).unwrap_or(&descriptor))?;
        entry.reference_count += added_count;
        Some((entry.key, entry.owner))
    }

    pub(crate) fn get_settings_mut(&mut self, descriptor: RawFd) -> &mut DescriptorSettings {
        &mut self.get_entry_mut(descriptor).settings
    }

    fn get_entry_mut(&mut self, descriptor: RawFd) -> &mut Entry {
        self.entries.get_mut(&descriptor).expect("every descriptor has an entry")
    }
}

impl Network {
    /// Releases one reference to a socket, and returns whether the socket must now be closed.
    pub(crate) fn release_socket(
        &mut self,
        executor: &Executor,
        key: SocketKey,
        owner: IncarnationId,
        owned: OwnedDescriptor,
    ) -> bool {
        let (table, incarnation) = (&mut self.descriptors, executor.get_incarnation(owner));
        if let Some(&descriptor) = table.descriptors.get(&(key, owner.index())) {
            let entry = table.get_entry_mut(descriptor);
            entry.reference_count -= 1;
            if entry.reference_count > 0 {
                if entry.reference_count == entry.duplicate_count {
                    entry.duplicate_count -= 1;
                    self.descriptor_limits.release_descriptor(incarnation);
                }
                if owned != OwnedDescriptor::NONE {
                    table.closed_descriptors.insert(owned.get_number().unwrap_or(descriptor));
                }
                return false;
            }
            for alias in table.entries.remove(&descriptor).into_iter().flat_map(|entry| entry.aliases) {
                table.originals.remove(&alias);
                table.closed_descriptors.remove(&alias);
            }
            table.closed_descriptors.remove(&descriptor);
            table.descriptors.remove(&(key, owner.index()));
        }
        self.descriptor_limits.release_descriptor(incarnation);
        // The socket of a dead incarnation is already closed.
        incarnation.is_alive
    }

    /// Counts a new socket towards the limit of `owner`.
    pub(crate) fn acquire_descriptor(&mut self, executor: &Executor, owner: IncarnationId) -> Result<(), Errno> {
        self.descriptor_limits.acquire_descriptor(executor, executor.get_incarnation(owner))
    }

    /// Counts a reference to `descriptor` towards the limit of its owner, for `dup`. Returns its new number.
    pub(crate) fn duplicate_descriptor(&mut self, executor: &Executor, descriptor: RawFd) -> Result<RawFd, Errno> {
        let alias = FIRST_DESCRIPTOR + self.descriptors.created_count;
        let entry = self.descriptors.get_entry_mut(descriptor);
        self.descriptor_limits.acquire_descriptor(executor, executor.get_incarnation(entry.owner))?;
        entry.duplicate_count += 1;
        entry.aliases.push(alias);
        self.descriptors.originals.insert(alias, descriptor);
        self.descriptors.created_count += 1;
        Ok(alias)
    }
}
