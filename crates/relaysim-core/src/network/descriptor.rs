//! File descriptors of simulated sockets, for code that passes a socket through `socket2` or a `std::net` type.
//!
//! A socket gets its descriptor on first request and keeps it. Each duplicate has another number. A host never
//! reuses a number. Each socket value and each owned descriptor is one reference, and the socket closes with the last one.
//!
//! Each host counts from the start of its own range, so that its numbers do not depend on other hosts. One that exhausts its
//! range continues in those of the next hosts, and its own descriptors then hide theirs.

use super::Network;
use super::errno::Errno;
use super::host::HostTable;
use super::tcp::TcpSocketId;
use super::udp::SocketId;
use crate::executor::{Executor, IncarnationId, RecentObject, TaskWaits};
use crate::task_key::TaskKey;
use relaysim_model::HostId;
use rustc_hash::FxHashMap;
use slab::Slab;
use std::collections::{BTreeMap, VecDeque};
use std::fmt::Debug;
use std::os::fd::RawFd;

/// Exceeds the kernel's default limit on descriptors, so no number names a real file.
pub const FIRST_DESCRIPTOR: RawFd = 1 << 30;
/// The numbers of the descriptors that do not use the network, such as pipes.
pub const LOCAL_DESCRIPTORS: std::ops::Range<RawFd> = FIRST_DESCRIPTOR / 2..FIRST_DESCRIPTOR;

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

    /// That of a temporary reference, which closes no number. It saves the search for `id`.
    #[inline]
    fn create_temporary(id: DescriptionId) -> Self {
        Self(id.0.cast_signed() + 1)
    }

    #[inline]
    fn find_temporary_id(self) -> Option<DescriptionId> {
        (1..FIRST_DESCRIPTOR).contains(&self.0).then(|| DescriptionId(self.0.cast_unsigned() - 1))
    }

    #[inline]
    pub(crate) fn get_number(self) -> Option<RawFd> {
        (self.0 >= FIRST_DESCRIPTOR).then_some(self.0)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReferenceKind {
    /// A new reference, which closes no number.
    Temporary,
    /// As `Temporary`, also through a closed number. That then stays until its socket is closed.
    Registered,
    /// The reference that the number holds.
    Owned,
}

/// Settings that are visible only through a descriptor.
#[derive(Debug, Default)]
#[repr(C)]
pub struct DescriptorSettings {
    /// `SO_RCVTIMEO` and `SO_SNDTIMEO`, or 0. Every wait reads one, so they are copies of the entries in `options`.
    pub timeouts_us: [u64; 2],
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
    /// Whether `SO_RXQ_OVFL` is on.
    pub reports_drop_count: bool,
    /// `SO_TIMESTAMP` or `SO_TIMESTAMPNS` if that is on, or else 0.
    pub timestamp_option: u8,
    /// The name that `SO_BINDTODEVICE` has set.
    pub device: Option<Vec<u8>>,
    /// The values of options that the network does not interpret, by level and name.
    pub options: BTreeMap<(i32, i32), Vec<u8>>,
}

/// The numbers from `FIRST_DESCRIPTOR` that are divided among the hosts. As many more follow them.
const DIVIDED_NUMBER_COUNT: u32 = 1 << 29;

/// A host, and one of its descriptor numbers.
type HostDescriptor = (HostId, RawFd);

/// What all descriptors of one socket share.
#[derive(Clone, Copy)]
pub(crate) struct DescriptionId(u32);

/// A blocking call reads only the first two cache lines.
#[repr(C)]
struct Description {
    key: SocketKey,
    owner: IncarnationId,
    original: HostDescriptor,
    reference_count: u32,
    /// The references that `dup` created, each of which counts towards the descriptor limit.
    duplicate_count: u32,
    /// The task that has blocked in a read for the longest time, and the others in their order.
    first_reader: Option<TaskKey>,
    later_readers: VecDeque<TaskKey>,
    settings: DescriptorSettings,
    /// The numbers from `dup` that are in the table.
    aliases: Vec<RawFd>,
}

#[derive(Clone, Copy)]
struct Number {
    id: DescriptionId,
    is_closed: bool,
    /// It has had a [`ReferenceKind::Registered`], so it stays until its socket is closed.
    is_registered: bool,
}

impl Number {
    fn new(id: DescriptionId) -> Self {
        Self { id, is_closed: false, is_registered: false }
    }
}

#[derive(Default)]
pub(crate) struct DescriptorTable {
    descriptions: Slab<Description>,
    /// A dead incarnation's socket index can be reused while its references exist, so the owner is part of the key.
    sockets: FxHashMap<(SocketKey, u32), DescriptionId>,
    /// The open numbers, and the closed ones that an epoll instance can still use.
    numbers: FxHashMap<HostDescriptor, Number>,
    /// The `local_number_count` of the code that runs on no host.
    set_up_local_count: u32,
}

impl DescriptorTable {
    fn close_number(&mut self, descriptor: HostDescriptor) {
        let Some(number) = self.numbers.get_mut(&descriptor) else { return };
        number.is_closed = true;
        if !number.is_registered {
            let aliases = &mut self.descriptions[number.id.0 as usize].aliases;
            aliases.iter().rposition(|&alias| alias == descriptor.1).map(|index| aliases.swap_remove(index));
            self.numbers.remove(&descriptor);
        }
    }

    #[inline]
    fn get_description(&mut self, id: DescriptionId) -> &mut Description {
        &mut self.descriptions[id.0 as usize]
    }

    #[inline]
    fn find_id(&self, key: SocketKey, owner: IncarnationId, owned: OwnedDescriptor) -> Option<DescriptionId> {
        owned.find_temporary_id().or_else(|| self.sockets.get(&(key, owner.0)).copied())
    }

    #[inline]
    pub(crate) fn add_reader(&mut self, id: DescriptionId, task: TaskKey) {
        let description = self.get_description(id);
        if *description.first_reader.get_or_insert(task) != task {
            description.later_readers.push_back(task);
        }
    }

    #[inline]
    pub(crate) fn is_first_reader(&mut self, id: DescriptionId, task: TaskKey) -> bool {
        self.get_description(id).first_reader == Some(task)
    }

    #[inline]
    pub(crate) fn find_second_reader(&mut self, id: DescriptionId) -> Option<TaskKey> {
        self.get_description(id).later_readers.front().copied()
    }

    /// Returns the reader that thereby becomes the first.
    #[inline]
    pub(crate) fn remove_reader(&mut self, id: DescriptionId, task: TaskKey) -> Option<TaskKey> {
        let Description { first_reader, later_readers, .. } = self.get_description(id);
        if *first_reader != Some(task) {
            later_readers.retain(|&reader| reader != task);
            return None;
        }
        *first_reader = later_readers.pop_front();
        *first_reader
    }

    pub(super) fn collect_waits(&self, waits: &mut TaskWaits) {
        for &task in self.descriptions.iter().flat_map(|(_, description)| &description.later_readers) {
            waits.add_wait(task, "a socket that an earlier thread reads too".into());
        }
    }

    /// Returns a number in `LOCAL_DESCRIPTORS` that `host` has not used.
    pub(crate) fn allocate_local_descriptor(&mut self, hosts: &mut HostTable, host: HostId) -> RawFd {
        let offset = host.0.min(hosts.states.len() as u32) * (hosts.get_descriptor_range_length() / 4);
        let count = match hosts.states.get_mut(host.0 as usize) {
            Some(host) => &mut host.descriptors.local_number_count,
            None => &mut self.set_up_local_count,
        };
        *count += 1;
        LOCAL_DESCRIPTORS.start + (offset + *count - 1) as RawFd
    }

    /// Gives the socket its first number, if it has none.
    #[inline]
    pub(crate) fn get_description_id(
        &mut self,
        hosts: &mut HostTable,
        executor: &Executor,
        key: SocketKey,
        owner: IncarnationId,
        owned: OwnedDescriptor,
    ) -> DescriptionId {
        let id = self.find_id(key, owner, owned);
        id.unwrap_or_else(|| self.create_description(hosts, executor, key, owner))
    }

    #[cold]
    fn create_description(
        &mut self,
        hosts: &mut HostTable,
        executor: &Executor,
        key: SocketKey,
        owner: IncarnationId,
    ) -> DescriptionId {
        let original = hosts.allocate_descriptor(executor.get_incarnation(owner).host);
        let (first_reader, later_readers, settings, aliases) = Default::default();
        let description = Description {
            key,
            owner,
            original,
            reference_count: 1,
            duplicate_count: 0,
            first_reader,
            later_readers,
            settings,
            aliases,
        };
        let id = DescriptionId(self.descriptions.insert(description) as u32);
        self.numbers.insert(original, Number::new(id));
        self.sockets.insert((key, owner.0), id);
        id
    }

    pub(crate) fn get_original_number(&mut self, id: DescriptionId) -> RawFd {
        self.get_description(id).original.1
    }

    #[inline]
    pub(crate) fn get_descriptor_settings(&mut self, id: DescriptionId) -> &mut DescriptorSettings {
        &mut self.get_description(id).settings
    }

    #[cold]
    fn find_foreign_number(&mut self, hosts: &HostTable, host: HostId, number: RawFd) -> Option<&mut Number> {
        let (offset, range_length) = ((number - FIRST_DESCRIPTOR) as u32, hosts.get_descriptor_range_length());
        let own_count = hosts.states.get(host.0 as usize).map_or(0, |host| host.descriptors.number_count);
        let is_foreign = offset.wrapping_sub(host.0.wrapping_mul(range_length)) >= own_count;
        self.numbers.get_mut(&(HostId(offset / range_length), number)).filter(|_| is_foreign)
    }

    /// Releases one reference to a socket, and returns whether the socket must now be closed.
    #[inline]
    pub(crate) fn release_socket(
        &mut self,
        hosts: &mut HostTable,
        executor: &Executor,
        key: SocketKey,
        owner: IncarnationId,
        owned: OwnedDescriptor,
    ) -> bool {
        let entry = owned.find_temporary_id().map(|id| self.get_description(id));
        if let Some(entry) = entry.filter(|entry| entry.reference_count > entry.duplicate_count + 1) {
            entry.reference_count -= 1;
            return false;
        }
        self.release_counted_reference(hosts, executor, key, owner, owned)
    }

    /// Continues [`Self::release_socket`], if that can close a number or the socket.
    fn release_counted_reference(
        &mut self,
        hosts: &mut HostTable,
        executor: &Executor,
        key: SocketKey,
        owner: IncarnationId,
        owned: OwnedDescriptor,
    ) -> bool {
        let incarnation = executor.get_incarnation(owner);
        if let Some(id) = self.find_id(key, owner, owned) {
            let entry = self.get_description(id);
            let (host, number) = entry.original;
            entry.reference_count -= 1;
            if entry.reference_count > 0 {
                let is_duplicate = entry.reference_count == entry.duplicate_count;
                entry.duplicate_count -= u32::from(is_duplicate);
                if owned.find_temporary_id().is_none() {
                    self.close_number((host, owned.get_number().unwrap_or(number)));
                }
                if is_duplicate {
                    hosts.release_descriptor(incarnation);
                }
                return false;
            }
            for number in self.descriptions.remove(id.0 as usize).aliases.into_iter().chain([number]) {
                self.numbers.remove(&(host, number));
            }
            self.sockets.remove(&(key, owner.0));
        }
        hosts.release_descriptor(incarnation);
        // The socket of a dead incarnation is already closed.
        incarnation.is_alive
    }

    /// Counts a reference to `id` towards the limit of its owner, for `dup`. Returns its new number.
    pub(crate) fn duplicate_descriptor(
        &mut self,
        hosts: &mut HostTable,
        executor: &Executor,
        id: DescriptionId,
    ) -> Result<RawFd, Errno> {
        let &mut Description { owner, original: (host, _), .. } = self.get_description(id);
        hosts.acquire_descriptor(executor, owner)?;
        let alias = hosts.allocate_descriptor(host);
        let entry = self.get_description(id);
        entry.duplicate_count += 1;
        entry.aliases.push(alias.1);
        self.numbers.insert(alias, Number::new(id));
        Ok(alias.1)
    }
}

impl HostTable {
    fn get_descriptor_range_length(&self) -> u32 {
        DIVIDED_NUMBER_COUNT / (self.states.len() as u32).max(1)
    }

    fn allocate_descriptor(&mut self, host: HostId) -> HostDescriptor {
        let (offset, usage) = (host.0 * self.get_descriptor_range_length(), &mut self.get_host_mut(host).descriptors);
        usage.number_count += 1;
        (host, FIRST_DESCRIPTOR + (offset + usage.number_count - 1) as RawFd)
    }
}

impl Network {
    /// Returns the socket that `number` names, its owner, and the descriptor of a reference of `kind`.
    ///
    /// A number of another host is found too, so that its use is reported.
    #[inline]
    pub(crate) fn create_reference(
        &mut self,
        executor: &mut Executor,
        number: RawFd,
        kind: ReferenceKind,
    ) -> Option<(SocketKey, IncarnationId, OwnedDescriptor)> {
        let host = executor.get_current_host();
        let entry = match self.descriptors.numbers.get_mut(&(host, number)) {
            Some(entry) => entry,
            None => self.descriptors.find_foreign_number(&self.hosts, host, number)?,
        };
        entry.is_registered |= kind == ReferenceKind::Registered;
        if entry.is_closed && kind != ReferenceKind::Registered {
            return None;
        }
        let (id, suspensions) = (entry.id, &mut executor.blocking.suspensions);
        suspensions.record_use(RecentObject::DescriptorNumber, std::ptr::from_ref(entry).addr());
        let description = self.descriptors.get_description(id);
        suspensions.record_use(RecentObject::Description, std::ptr::from_ref(description).addr());
        let socket_address = match description.key {
            SocketKey::Udp(id) => self.udp.locate_socket(id),
            SocketKey::Tcp(id) => self.tcp.locate_socket(id),
        };
        suspensions.record_use(RecentObject::Socket, socket_address);
        let is_temporary = kind != ReferenceKind::Owned;
        description.reference_count += u32::from(is_temporary);
        let owned = if is_temporary { OwnedDescriptor::create_temporary(id) } else { OwnedDescriptor(number) };
        Some((description.key, description.owner, owned))
    }
}
