//! Port bindings and their conflicts.
//!
//! The sockets that a listener accepts share its binding, so the cost of a port does not depend on their number.

use super::connection::State;
use super::options::TcpOption;
use super::{HostTcp, SocketState, TcpSocketId, TcpTable};
use crate::executor::Executor;
use crate::network::Network;
use crate::network::binding::{Device, LocalAddress, PortTable};
use crate::network::errno::Errno;
use crate::network::host::HostTable;
use crate::network::port_search::PortRequest;
use crate::network::route::Route;
use crate::timeline::Timeline;
use relaysim_model::Endpoint;
use slab::Slab;
use smallvec::SmallVec;
use std::net::SocketAddr;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct BindingId(u32);

struct Binding {
    local: LocalAddress,
    reuses_address: bool,
    reuses_port: bool,
    /// Whether `connect` chose the port, which connections to other peers can then share.
    is_automatic: bool,
    listener: Option<TcpSocketId>,
    socket_count: u32,
}

impl Binding {
    /// Returns a binding with the current options of `socket`.
    fn new(socket: &SocketState, local: LocalAddress, is_automatic: bool) -> Self {
        let [reuses_address, reuses_port] =
            [TcpOption::ReuseAddress, TcpOption::ReusePort].map(|option| socket.connection.options.is_enabled(option));
        Self { local, reuses_address, reuses_port, is_automatic, listener: None, socket_count: 1 }
    }

    fn conflicts_with(&self, existing: &Self) -> bool {
        let shares_address = self.reuses_address && existing.reuses_address && existing.listener.is_none();
        let shares_port = self.reuses_port && existing.reuses_port;
        self.local.overlaps(existing.local) && !shares_address && !shares_port
    }
}

/// The bindings of one host.
#[derive(Default)]
pub(super) struct BindingTable {
    entries: Slab<Binding>,
    ports: PortTable<BindingId>,
}

impl BindingTable {
    fn list_bindings(&self, port: u16) -> impl Iterator<Item = (BindingId, &Binding)> + Clone {
        self.ports.get_sockets(port).iter().map(|&id| (id, &self.entries[id.0 as usize]))
    }

    fn insert_binding(&mut self, socket: &mut SocketState, binding: Binding, port: u16) {
        (socket.local, socket.route.source.port) = (binding.local, port);
        let binding_id = BindingId(self.entries.insert(binding) as u32);
        socket.binding = Some(binding_id);
        self.ports.insert(port, binding_id);
    }

    /// Counts a socket that the listener of a binding has created.
    pub(super) fn share_binding(&mut self, binding_id: BindingId) {
        self.entries[binding_id.0 as usize].socket_count += 1;
    }

    pub(super) fn release_binding(&mut self, socket: &mut SocketState) {
        let Some(binding_id) = socket.binding.take() else { return };
        let binding = &mut self.entries[binding_id.0 as usize];
        binding.socket_count -= 1;
        if binding.socket_count == 0 {
            self.entries.remove(binding_id.0 as usize);
            self.ports.remove(socket.route.source.port, binding_id);
        }
    }

    pub(super) fn unregister_listener(&mut self, socket: &SocketState) {
        self.entries[socket.binding.expect("a listener is bound").0 as usize].listener = None;
    }

    /// Directs new connections to a bound socket. Sockets that could bind to one port may be unable to listen on it.
    pub(super) fn register_listener(&mut self, id: TcpSocketId, socket: &SocketState) -> Result<(), Errno> {
        let (binding_id, binding) =
            (socket.binding.expect("the socket is bound"), Binding::new(socket, socket.local, false));
        let conflicts = |(other_id, other)| other_id != binding_id && binding.conflicts_with(other);
        if self.list_bindings(socket.route.source.port).any(conflicts) {
            return Err(Errno::AddressInUse);
        }
        let entry = &mut self.entries[binding_id.0 as usize];
        *entry = Binding { listener: Some(id), socket_count: entry.socket_count, ..binding };
        Ok(())
    }
}

impl HostTcp {
    pub(in crate::network) fn is_port_bound(&self, port: u16) -> bool {
        !self.bindings.ports.get_sockets(port).is_empty()
    }
}

impl TcpTable {
    pub(crate) fn bind_device(&mut self, hosts: &mut HostTable, id: TcpSocketId, device: Option<Device>) {
        let socket = self.socket_mut(id);
        socket.local.device = device;
        // The binding of an accepted socket is its listener's.
        if let Some(binding_id) = socket.binding.filter(|_| socket.connection.state == State::Unconnected) {
            let host = &mut hosts.states[socket.route.source_host.0 as usize];
            host.tcp.bindings.entries[binding_id.0 as usize].local.device = device;
            host.port_search.release_port(socket.route.source.port);
        }
    }
}

impl Network {
    pub(crate) fn bind_tcp_socket(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        id: TcpSocketId,
        address: SocketAddr,
    ) -> Result<(), Errno> {
        let socket = self.tcp.socket(id);
        let (host, owner, unbound) = (socket.route.source_host, socket.owner, socket.local);
        if address.is_ipv6() && !socket.local.is_ipv6 {
            return Err(Errno::AddressFamilyNotSupported);
        }
        if address.is_ipv6() != socket.local.is_ipv6 || socket.route.source.port != 0 {
            return Err(Errno::InvalidArgument);
        }
        let is_free_bind = socket.connection.options.is_enabled(TcpOption::FreeBind);
        let local = self
            .addresses
            .resolve_local_address(&self.services, timeline, host, address.ip(), !unbound.accepts_ipv4, is_free_bind)?
            .with_device_of(unbound);
        let binding = Binding::new(self.tcp.socket(id), local, false);
        let conflicts = |other: &Binding| match address.port() {
            0 => local.overlaps(other.local),
            _ => binding.conflicts_with(other),
        };
        let port =
            self.hosts.choose_port(executor, owner, PortRequest::TcpBind(local), address.port(), |table, port| {
                !table.get_host(host).tcp.bindings.list_bindings(port).any(|(_, other)| conflicts(other))
            });
        self.hosts.states[host.0 as usize].tcp.bindings.insert_binding(
            self.tcp.socket_mut(id),
            binding,
            port.ok_or(Errno::AddressInUse)?,
        );
        Ok(())
    }

    /// Whether the socket has a peer that `device` does not reach. Linux then drops its segments, and resets the peer.
    pub(crate) fn is_peer_on_other_device(&self, id: TcpSocketId, device: Device) -> bool {
        let socket = self.tcp.socket(id);
        let ip = self.addresses.get_ip(socket.route.destination.address);
        !matches!(socket.connection.state, State::Unconnected | State::Closed)
            && !device.carries_address(ip)
            && (ip.is_loopback() || !self.addresses.is_local_route(&self.hosts, &self.services, socket.route))
    }

    /// Completes the source of `route` for `connect`, so that its four-tuple is unique, and binds the socket to it.
    pub(super) fn reserve_four_tuple(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        id: TcpSocketId,
        route: Route,
    ) -> Result<Route, Errno> {
        let socket = self.tcp.socket(id);
        let (owner, is_bound) = (socket.owner, socket.binding.is_some());
        let local = socket.local.with_address(route.source.address, &self.addresses);
        let with_port = |port| Route { source: Endpoint { port, ..route.source }, ..route };
        // Linux reuses a four-tuple in TIME_WAIT for a bound socket, and with `tcp_tw_reuse = 2` on loopback.
        let is_local = route.source_host == route.destination_host;
        let reuses_time_wait = is_bound || is_local;
        let request =
            PortRequest::TcpConnect { source: route.source.address, destination: route.destination, is_local };
        let port = self.hosts.choose_port(executor, owner, request, route.source.port, |table, port| {
            let (host, route) = (&table.get_host(route.source_host).tcp, with_port(port));
            let is_shareable = || host.bindings.list_bindings(port).all(|(_, other)| other.is_automatic);
            let is_reusable = |other| reuses_time_wait && self.tcp.socket(other).connection.state == State::TimeWait;
            host.find_connection(route).is_none_or(is_reusable)
                && (is_bound || route.source != route.destination && is_shareable())
        });
        let route = with_port(port.ok_or(Errno::AddressNotAvailable)?);
        if let Some(previous) = self.hosts.get_host(route.source_host).tcp.find_connection(route) {
            self.update_connection(timeline, executor, previous, |connection, effects| {
                connection.enter_closed_state(None, effects)
            });
        }
        if !is_bound {
            let (socket, host) = (self.tcp.socket_mut(id), &mut self.hosts.states[route.source_host.0 as usize]);
            host.tcp.bindings.insert_binding(socket, Binding::new(socket, local, true), route.source.port);
        }
        Ok(route)
    }

    /// Returns the listener for the connection whose outgoing route is `route`.
    pub(super) fn find_listener(&self, route: Route) -> Option<TcpSocketId> {
        let bindings = self.hosts.get_host(route.source_host).tcp.bindings.list_bindings(route.source.port);
        let candidates = bindings
            .filter(|(_, binding)| binding.local.accepts(route.source.address, &self.addresses))
            .filter(|(_, binding)| {
                binding.local.accepts_device(route.destination.address, route.source.address, &self.addresses)
            })
            .filter_map(|(_, binding)| Some((binding.local.get_specificity(), binding.listener?)));
        let (max_specificity, _) = candidates.clone().max()?;
        let group: SmallVec<[_; 4]> = candidates.filter(|&(specificity, _)| specificity == max_specificity).collect();
        Some(group[self.hosts.create_connection_rng(route, "tcp/listener").draw_below(group.len() as u64) as usize].1)
    }
}
