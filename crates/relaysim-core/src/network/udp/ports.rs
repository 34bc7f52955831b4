//! The UDP ports of a host, and which socket receives a datagram.

use super::options::SocketOption;
use super::{Connection, SocketId, SocketState, UdpTable};
use crate::executor::Executor;
use crate::network::Network;
use crate::network::address::AddressTable;
use crate::network::binding::{LocalAddress, PortTable};
use crate::network::errno::Errno;
use crate::network::host::HostTable;
use crate::network::packet::PacketHeader;
use crate::network::port_search::PortRequest;
use crate::rng::Rng;
use relaysim_model::Endpoint;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::num::NonZeroU16;

/// An index of a port that has had several sockets, as that of a server with a connected socket per session.
#[derive(Default)]
struct SharedPort {
    /// Oldest first, as is each entry of `connected_sockets`.
    unconnected_sockets: SmallVec<[SocketId; 4]>,
    /// By peer.
    connected_sockets: FxHashMap<Endpoint, SmallVec<[SocketId; 4]>>,
    /// The sockets without `SO_REUSEADDR`, and without `SO_REUSEPORT`.
    exclusive_counts: [u32; 2],
}

impl SharedPort {
    fn count_socket(&mut self, state: &SocketState, change: i32) {
        for (count, is_reused) in self.exclusive_counts.iter_mut().zip(state.reuse_options) {
            *count = count.strict_add_signed(if is_reused { 0 } else { change });
        }
    }

    fn insert_socket(&mut self, socket: SocketId, state: &SocketState) {
        self.count_socket(state, 1);
        match state.connection {
            Some(connection) => self.connected_sockets.entry(connection.destination).or_default().push(socket),
            None => self.unconnected_sockets.push(socket),
        }
    }

    fn remove_socket(&mut self, socket: SocketId, state: &SocketState) {
        self.count_socket(state, -1);
        let Some(connection) = state.connection else {
            return self.unconnected_sockets.retain(|other| *other != socket);
        };
        let mut sockets = self.connected_sockets.remove(&connection.destination).expect("the socket has an entry");
        sockets.retain(|other| *other != socket);
        self.connected_sockets.extend((!sockets.is_empty()).then_some((connection.destination, sockets)));
    }
}

#[derive(Default)]
pub(super) struct UdpPorts {
    pub(super) sockets: PortTable<SocketId>,
    shared_ports: FxHashMap<u16, SharedPort>,
}

impl UdpPorts {
    /// Whether a socket with `reuse_options` can share `port` with all of its sockets.
    fn is_shared_by_all(&self, port: u16, reuse_options: [bool; 2]) -> bool {
        let is_shared =
            |shared: &SharedPort| (0..2).any(|index| reuse_options[index] && shared.exclusive_counts[index] == 0);
        self.shared_ports.get(&port).is_some_and(is_shared)
    }

    /// Returns sockets of `port` that include all which accept datagrams from `peer`. The second are not connected.
    fn list_candidates(&self, port: u16, peer: Endpoint) -> [&[SocketId]; 2] {
        match self.shared_ports.get(&port) {
            Some(shared) => {
                [shared.connected_sockets.get(&peer).map_or(&[], |sockets| sockets), &shared.unconnected_sockets]
            }
            None => [self.sockets.get_sockets(port), &[]],
        }
    }

    fn insert_socket(&mut self, table: &UdpTable, socket: SocketId) {
        let port = table.socket(socket).local_port;
        self.sockets.insert(port, socket);
        if let Some(shared) = self.shared_ports.get_mut(&port) {
            shared.insert_socket(socket, table.socket(socket));
        } else if let sockets @ [_, _, ..] = self.sockets.get_sockets(port) {
            let shared = self.shared_ports.entry(port).or_default();
            sockets.iter().for_each(|&socket| shared.insert_socket(socket, table.socket(socket)));
        }
    }

    fn remove_socket(&mut self, socket: SocketId, state: &SocketState) {
        self.sockets.remove(state.local_port, socket);
        if self.sockets.get_sockets(state.local_port).is_empty() {
            self.shared_ports.remove(&state.local_port);
        } else if let Some(shared) = self.shared_ports.get_mut(&state.local_port) {
            shared.remove_socket(socket, state);
        }
    }
}

impl UdpTable {
    pub(super) fn bind_socket(
        &mut self,
        hosts: &mut HostTable,
        executor: &mut Executor,
        socket: SocketId,
        local: LocalAddress,
        requested_port: u16,
    ) -> Result<(), Errno> {
        let &SocketState { owner, host, reuse_options, .. } = self.socket(socket);
        let reuse_options = reuse_options.map(|is_enabled| is_enabled && requested_port != 0);
        let is_free = |table: &HostTable, port| {
            let ports = &table.get_host(host).udp.ports;
            let is_compatible = |other: &SocketState| {
                (0..2).any(|index| reuse_options[index] && other.reuse_options[index]) || !local.overlaps(other.local)
            };
            ports.is_shared_by_all(port, reuse_options)
                || ports.sockets.get_sockets(port).iter().all(|&other| is_compatible(self.socket(other)))
        };
        let port = hosts
            .choose_port(executor, owner, PortRequest::UdpBind(local), requested_port, is_free)
            .ok_or(Errno::AddressInUse)?;
        let state = self.socket_mut(socket);
        (state.local, state.local_port, state.has_automatic_port) = (local, port, requested_port == 0);
        let ports = &mut hosts.states[host.0 as usize].udp.ports;
        ports.insert_socket(self, socket);
        let primary_binding = &mut hosts.interfaces[host.0 as usize].primary_udp_binding;
        primary_binding.take_if(|(primary_port, _)| primary_port.get() == port);
        if ports.sockets.get_sockets(port).len() == 1 && primary_binding.is_none() {
            *primary_binding = NonZeroU16::new(port).zip(Some(socket));
        }
        self.join_steered_group(hosts, socket);
        Ok(())
    }

    pub(super) fn release_port(&mut self, hosts: &mut HostTable, socket: SocketId) {
        self.leave_steered_group(hosts, socket);
        let state = self.socket_mut(socket);
        let host = &mut hosts.states[state.host.0 as usize];
        host.udp.ports.remove_socket(socket, state);
        host.port_search.release_port(std::mem::take(&mut state.local_port));
        hosts.interfaces[state.host.0 as usize].primary_udp_binding.take_if(|(_, primary)| *primary == socket);
    }

    /// Sets the peer of a socket, and the addresses on which it receives.
    pub(super) fn set_addresses(
        &mut self,
        hosts: &mut HostTable,
        socket: SocketId,
        local: LocalAddress,
        connection: Option<Connection>,
    ) {
        let state = self.socket_mut(socket);
        let host = &mut hosts.states[state.host.0 as usize];
        let is_moved = [state.connection, connection].iter().any(Option::is_some);
        let mut shared = host.udp.ports.shared_ports.get_mut(&state.local_port).filter(|_| is_moved);
        shared.iter_mut().for_each(|shared| shared.remove_socket(socket, state));
        (state.local, state.connection) = (local, connection);
        shared.iter_mut().for_each(|shared| shared.insert_socket(socket, state));
        host.port_search.release_port(state.local_port);
    }

    /// Sets `SO_REUSEADDR` or `SO_REUSEPORT`.
    pub(super) fn set_reuse_option(
        &mut self,
        hosts: &mut HostTable,
        socket: SocketId,
        option: SocketOption,
        is_enabled: bool,
    ) {
        let state = self.socket_mut(socket);
        let mut shared = hosts.states[state.host.0 as usize].udp.ports.shared_ports.get_mut(&state.local_port);
        shared.iter_mut().for_each(|shared| shared.count_socket(state, -1));
        state.reuse_options[usize::from(option == SocketOption::ReusePort)] = is_enabled;
        shared.iter_mut().for_each(|shared| shared.count_socket(state, 1));
    }

    #[inline(always)]
    pub(super) fn accepts_datagram(&self, addresses: &AddressTable, socket: SocketId, header: &PacketHeader) -> bool {
        let state = self.socket(socket);
        state.local.accepts(header.destination_address, addresses)
            && state.local.accepts_device(header.source_address, header.destination_address, addresses)
            && state.connection.is_none_or(|connection| connection.destination == header.source())
    }

    pub(super) fn list_accepting_sockets(
        &self,
        hosts: &HostTable,
        addresses: &AddressTable,
        header: &PacketHeader,
    ) -> impl Iterator<Item = SocketId> {
        let sockets = hosts.list_candidate_sockets(header).into_iter().flatten();
        sockets.copied().filter(move |&socket| self.accepts_datagram(addresses, socket, header))
    }
}

impl HostTable {
    /// Returns all sockets of the destination port of a datagram.
    #[inline(always)]
    pub(super) fn list_bound_sockets(&self, header: &PacketHeader) -> &[SocketId] {
        match &self.get_interface(header.destination_host).primary_udp_binding {
            Some((port, socket)) if port.get() == header.destination_port => std::slice::from_ref(socket),
            _ => self.get_host(header.destination_host).udp.ports.sockets.get_sockets(header.destination_port),
        }
    }

    fn list_candidate_sockets(&self, header: &PacketHeader) -> [&[SocketId]; 2] {
        self.get_host(header.destination_host).udp.ports.list_candidates(header.destination_port, header.source())
    }
}

impl Network {
    /// Selects a connected socket, and then the most specific. Among equals: by program or flow with `SO_REUSEPORT`, or the newest.
    pub(super) fn find_receiving_socket(&self, header: &PacketHeader, payload: &[u8]) -> Option<SocketId> {
        let (mut group, mut max_specificity) = (SmallVec::<[SocketId; 64]>::new(), 0);
        for sockets in self.hosts.list_candidate_sockets(header) {
            for &socket in sockets.iter().filter(|&&socket| self.udp.accepts_datagram(&self.addresses, socket, header))
            {
                let specificity = self.udp.socket(socket).local.get_specificity();
                if specificity > max_specificity {
                    group.clear();
                    max_specificity = specificity;
                }
                if specificity == max_specificity {
                    group.push(socket);
                }
            }
            match group[..] {
                [] => {}
                [.., _, newest] if self.udp.socket(newest).reuse_options[1] => {
                    if let Some(socket) =
                        self.udp.steer_datagram(&self.hosts, newest, payload).filter(|socket| group.contains(socket))
                    {
                        return Some(socket);
                    }
                    let mut rng =
                        header.get_flow().derive_stream(&Rng::from_name(self.seed, "udp/port"), &self.addresses);
                    return Some(group[rng.draw_below(group.len() as u64) as usize]);
                }
                [.., newest] => return Some(newest),
            }
        }
        None
    }
}
