//! Broadcast and multicast.
//!
//! The hosts behind one NAT gateway form a broadcast domain, and so do all other hosts together. Each receiving host
//! gets its own copy of a datagram, over its own link.

use super::SocketId;
use super::options::SocketOption;
use crate::executor::Executor;
use crate::network::Network;
use crate::network::address::AddressTable;
use crate::network::errno::Errno;
use crate::network::packet::{Packet, PacketHeader, PacketMode};
use crate::network::transit::record_drop;
use crate::timeline::Timeline;
use relaysim_model::{AddressId, DropReason, HostId};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::fmt::Debug;
use std::net::{IpAddr, Ipv4Addr};
use std::ops::RangeInclusive;

/// The interface on which a socket joins a multicast group.
///
/// [Example](../../relaysim/runtime/index.html#multicast-and-offload).
#[derive(Clone, Copy, Debug)]
pub enum MulticastInterface {
    /// An address of the interface. 0.0.0.0 selects the network interface.
    Address(Ipv4Addr),
    /// 1 for loopback; 0 or 2 for the network interface.
    Index(u32),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Group {
    address: AddressId,
    is_on_loopback: bool,
}

type Membership = (Group, HostId, SocketId);

#[derive(Default)]
pub(super) struct Memberships {
    by_group: BTreeSet<Membership>,
    by_socket: FxHashMap<SocketId, BTreeSet<Membership>>,
}

impl Memberships {
    fn set_membership(&mut self, membership @ (_, _, socket): Membership, is_member: bool) -> Result<(), Errno> {
        let socket_memberships = self.by_socket.entry(socket).or_default();
        if is_member {
            socket_memberships.insert(membership);
            self.by_group.insert(membership).then_some(()).ok_or(Errno::AddressInUse)
        } else {
            socket_memberships.remove(&membership);
            self.by_group.remove(&membership).then_some(()).ok_or(Errno::AddressNotAvailable)
        }
    }

    pub(super) fn remove_socket(&mut self, socket: SocketId) {
        for membership in self.by_socket.remove(&socket).unwrap_or_default() {
            self.by_group.remove(&membership);
        }
    }

    /// Returns the host of each member socket among `hosts`, in ascending order.
    fn list_members(&self, group: Group, hosts: RangeInclusive<HostId>) -> impl Iterator<Item = HostId> {
        let range = (group, *hosts.start(), SocketId(0))..=(group, *hosts.end(), SocketId(u32::MAX));
        self.by_group.range(range).map(|&(_, host, _)| host)
    }
}

impl AddressTable {
    /// As in Linux, the source address selects the interface.
    fn get_group(&self, header: &PacketHeader) -> Group {
        let is_on_loopback = self.get_ip(header.source_address).is_loopback();
        Group { address: header.destination_address, is_on_loopback }
    }
}

impl Network {
    /// Joins or leaves `group`.
    pub(crate) fn set_multicast_membership(
        &mut self,
        timeline: &mut Timeline,
        socket: SocketId,
        group: IpAddr,
        interface: MulticastInterface,
        is_member: bool,
    ) -> Result<(), Errno> {
        let state = self.udp.socket(socket);
        let host = state.host;
        if group.is_ipv6() && !state.local.is_ipv6 {
            return Err(Errno::OptionNotAvailable);
        }
        if !group.is_multicast() {
            return Err(Errno::InvalidArgument);
        }
        let is_on_loopback = match interface {
            MulticastInterface::Index(index @ 0..=2) => index == 1,
            MulticastInterface::Address(ip) if ip.is_loopback() => true,
            MulticastInterface::Address(ip)
                if ip.is_unspecified() || self.addresses.intern_address(timeline, ip.into()).owner == host =>
            {
                false
            }
            _ => return Err(Errno::NoDevice),
        };
        let group = Group { address: self.addresses.intern_address(timeline, group).id, is_on_loopback };
        if !is_on_loopback {
            let name = &self.hosts.states[host.0 as usize].name;
            self.exchange.record_conflict(|| {
                format!("{name} joined the multicast group {}", self.addresses.get_ip(group.address))
            });
        }
        self.udp.memberships.set_membership((group, host, socket), is_member)
    }

    #[cold]
    pub(super) fn transmit_group_datagram(
        &mut self,
        timeline: &mut Timeline,
        socket: SocketId,
        header: PacketHeader,
        payload: &[u8],
    ) {
        let (udp, group, sender) = (&self.udp, self.addresses.get_group(&header), header.source_host);
        let ip = self.addresses.get_ip(group.address);
        let mut hosts: Vec<HostId> = if group.is_on_loopback {
            vec![sender]
        } else if ip.is_multicast() {
            let options = match ip {
                IpAddr::V4(_) => [SocketOption::MulticastLoopV4, SocketOption::MulticastTtl],
                IpAddr::V6(_) => [SocketOption::MulticastLoopV6, SocketOption::MulticastHops],
            };
            let [reaches_sender, reaches_others] = options.map(|option| udp.is_enabled(socket, option));
            let members = udp.memberships.list_members(group, HostId(0)..=HostId::NONE);
            members.filter(|&host| if host == sender { reaches_sender } else { reaches_others }).collect()
        } else {
            self.hosts.list_hosts().collect()
        };
        hosts.dedup();
        hosts.retain(|&host| self.hosts.find_host_gateway(host) == self.hosts.find_host_gateway(sender));
        let mode =
            if header.mode == PacketMode::DontFragment { PacketMode::DontFragmentGroup } else { PacketMode::Group };
        for destination_host in hosts {
            self.transmit_packet(timeline, PacketHeader { destination_host, mode, ..header }, payload);
        }
    }

    /// Once any socket of the host has joined a group, every socket on the port receives it (`IP_MULTICAST_ALL`).
    pub(super) fn receive_group_datagram(&mut self, timeline: &mut Timeline, executor: &mut Executor, packet: &Packet) {
        let (group, host) = (self.addresses.get_group(packet), packet.destination_host);
        let is_member = !self.addresses.get_ip(group.address).is_multicast()
            || self.udp.memberships.list_members(group, host..=host).next().is_some();
        let sockets: Vec<SocketId> = self.udp.list_accepting_sockets(&self.hosts, &self.addresses, packet).collect();
        if !is_member || sockets.is_empty() {
            return record_drop(timeline, packet, DropReason::PortClosed);
        }
        for socket in sockets {
            self.enqueue_datagram(timeline, executor, socket, Packet::new(**packet, packet.payload()));
        }
    }

    /// Delivers the copy that did not fit the buffer of the socket with `slot_index`. The other sockets of the port have their own.
    pub(in crate::network) fn redeliver_group_datagram(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        slot_index: u32,
        packet: Packet,
    ) {
        let socket = self
            .udp
            .list_accepting_sockets(&self.hosts, &self.addresses, &packet)
            .find(|&socket| self.udp.socket(socket).slot_index == slot_index);
        if let Some(socket) = socket {
            self.enqueue_datagram(timeline, executor, socket, packet);
        } else {
            record_drop(timeline, &packet, DropReason::PortClosed);
        }
    }
}
