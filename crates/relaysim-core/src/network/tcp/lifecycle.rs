//! Opening, closing and freeing sockets, and what a host's kernel does to them when the host's state changes.

use super::connection::{Connection, Effects, MAX_SEGMENT_LENGTH, ReadSplitter, State};
use super::{ConnectionKey, TcpSocketId, TcpTable, WIRE_HEADER_LENGTH};
use crate::executor::{Executor, IncarnationId};
use crate::network::Network;
use crate::network::address::{AddressTable, is_group_address};
use crate::network::errno::Errno;
use crate::network::host::HostTable;
use crate::network::route::Route;
use crate::rng::Rng;
use crate::timeline::Timeline;
use relaysim_model::{HostId, Protocol, SegmentHeader};
use std::net::{Shutdown, SocketAddr};

/// The MTU from which the segment size is derived if the link sets none.
const ETHERNET_MTU: u16 = 1500;
/// Initial sequence numbers follow a clock that is faster than a transfer, so that a new connection supersedes one in
/// `TimeWait` even if another host had its address.
const SEQUENCE_NUMBERS_PER_MICROSECOND: u64 = 1 << 16;

type CloseOperation = fn(&mut Connection, &mut Effects);

impl AddressTable {
    fn subtract_headers(&self, mtu: u16, route: Route) -> u32 {
        let ip_header_length = if self.is_ipv4(route.source.address) { 20 } else { 40 };
        u32::from(mtu).saturating_sub(ip_header_length + WIRE_HEADER_LENGTH).max(1)
    }
}

impl HostTable {
    pub(super) fn create_connection_rng(&self, route: Route, name: &str) -> Rng {
        let ports = u64::from(route.source.port) << 16 | u64::from(route.destination.port);
        Rng::from_name(self.get_interface(route.source_host).link_key, name).derive_stream(ports)
    }

    fn list_tcp_sockets(&self, host: HostId) -> Vec<TcpSocketId> {
        self.get_host(host).tcp.list_sockets().collect()
    }
}

impl TcpTable {
    #[cold]
    pub(super) fn apply_state_change(
        &mut self,
        hosts: &mut HostTable,
        timeline: &Timeline,
        executor: &mut Executor,
        id: TcpSocketId,
        previous_state: State,
    ) {
        let socket = self.socket_mut(id);
        if socket.connection.is_orphan {
            // A `close` that lingers.
            socket.writers.wake_all(executor);
        }
        if let Some(listener) = socket.parent.take_if(|_| !socket.connection.is_connecting()) {
            self.finish_passive_open(timeline, executor, id, listener);
        }
        let socket = self.socket_mut(id);
        let (route, host) = (socket.route, &mut hosts.states[socket.route.source_host.0 as usize]);
        if matches!(socket.connection.state, State::TimeWait | State::Closed) {
            host.port_search.release_port(route.source.port);
        }
        if socket.connection.state != State::Closed {
            return;
        }
        let host = &mut host.tcp;
        if !matches!(previous_state, State::Unconnected | State::Closed) {
            host.connections.remove(&ConnectionKey::new(route));
            host.next_sequence =
                host.next_sequence.max(socket.connection.get_next_sequence() + SEQUENCE_NUMBERS_PER_MICROSECOND);
        }
        host.bindings.release_binding(socket);
        if socket.connection.is_orphan {
            host.sockets.remove(socket.slot_index as usize);
            self.sockets.remove(id.0 as usize);
        }
    }

    fn list_remote_connections(&self, hosts: &HostTable, host: HostId) -> impl Iterator<Item = TcpSocketId> {
        let is_remote =
            move |socket: &super::SocketState| socket.connection.has_peer() && socket.route.destination_host != host;
        hosts.get_host(host).tcp.list_sockets().filter(move |&id| is_remote(self.socket(id)))
    }

    /// Whether [`Self::reset_tcp_connections`] would have an effect.
    pub(crate) fn has_connection(&self, hosts: &HostTable, host: HostId) -> bool {
        self.list_remote_connections(hosts, host).next().is_some()
    }

    /// Applies a change of the rate of the clock of `host`, or the start or end of its suspension.
    pub(crate) fn reschedule_timers(&mut self, hosts: &HostTable, timeline: &mut Timeline, host: HostId) {
        for id in hosts.list_tcp_sockets(host) {
            self.replace_timer_entry(timeline, id, self.socket(id).connection.get_deadline_ns());
        }
    }
}

impl Network {
    pub(crate) fn connect_tcp_socket(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        id: TcpSocketId,
        peer: SocketAddr,
    ) -> Result<(), Errno> {
        let socket = self.tcp.socket(id);
        if socket.connection.is_connecting() {
            return Err(Errno::AlreadyInProgress);
        }
        if socket.connection.state == State::Closed {
            return Err(self.tcp.socket_mut(id).connection.error.take().unwrap_or(Errno::ConnectionAborted));
        }
        if socket.connection.state != State::Unconnected || socket.listener.is_some() {
            return Err(Errno::AlreadyConnected);
        }
        if peer.is_ipv4() && socket.local.is_ipv6 {
            return Err(Errno::InvalidArgument);
        }
        if is_group_address(peer.ip().to_canonical()) {
            return Err(Errno::NetworkUnreachable);
        }
        let route =
            self.find_route(timeline, socket.route.source_host, socket.local, socket.route.source.port, peer, true)?;
        self.check_send(Protocol::Tcp, route).map_err(|_| Errno::NetworkUnreachable)?;
        let route = self.reserve_four_tuple(timeline, executor, id, route)?;
        // Linux looks for a loopback listener inside the call. A task that the seed has delayed may bind until the SYN arrives.
        self.tcp.socket_mut(id).is_refused = route.source_host == route.destination_host
            && self.find_listener(super::reverse_route(route)).is_none()
            && !executor.has_overtaken_task();
        self.open_connection(timeline, executor, id, route, None);
        Ok(())
    }

    pub(super) fn open_connection(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        id: TcpSocketId,
        route: Route,
        peer_syn: Option<&SegmentHeader>,
    ) {
        let (segment_size, splitter) = if route.source_host == route.destination_host {
            (MAX_SEGMENT_LENGTH, ReadSplitter::disabled())
        } else {
            let mut rng = self.hosts.create_connection_rng(route, "tcp/reads");
            rng.apply_branch_key(self.branch_key);
            (self.get_segment_size(timeline, route), ReadSplitter::new(rng))
        };
        let host = &mut self.hosts.states[route.source_host.0 as usize].tcp;
        let clock_sequence = (timeline.clock.now_ns() / 1000 + 1).wrapping_mul(SEQUENCE_NUMBERS_PER_MICROSECOND);
        let initial_sequence = host.next_sequence.max(clock_sequence);
        let socket = self.tcp.socket_mut(id);
        socket.route = route;
        socket.local = socket.local.with_address(route.source.address, &self.addresses);
        host.connections.insert(ConnectionKey::new(route), id);
        self.update_connection(timeline, executor, id, |connection, effects| {
            connection.set_initial_state(initial_sequence, segment_size, splitter);
            connection.start_handshake(peer_syn, effects);
        });
    }

    fn get_segment_size(&mut self, timeline: &Timeline, route: Route) -> u32 {
        let mtu = self.get_path_mtu(route, timeline.clock.now_ns());
        self.addresses.subtract_headers(mtu.unwrap_or(ETHERNET_MTU), route)
    }

    /// Lowers the segment size of a socket whose SYN gets an answer. Its first SYN may have had no path, or another one.
    #[cold]
    pub(super) fn fit_segment_size_to_path(&mut self, timeline: &Timeline, id: TcpSocketId) {
        let (state, route) = (self.tcp.socket(id).connection.state, self.tcp.socket(id).route);
        if state == State::SynSent
            && let Some(mtu) = self.get_path_mtu(route, timeline.clock.now_ns())
        {
            let segment_size = self.addresses.subtract_headers(mtu, route);
            self.tcp.socket_mut(id).connection.reduce_segment_size(segment_size);
        }
    }

    /// The `close` system call.
    pub(crate) fn close_tcp_socket(&mut self, timeline: &mut Timeline, executor: &mut Executor, id: TcpSocketId) {
        self.stop_listening(timeline, executor, id);
        self.tcp.record_loopback_send(timeline, id);
        self.orphan_tcp_socket(timeline, executor, id, Connection::close);
    }

    /// The `shutdown` system call.
    pub(crate) fn shut_down_tcp_socket(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        id: TcpSocketId,
        direction: Shutdown,
    ) -> Result<(), Errno> {
        if self.tcp.socket(id).listener.is_none() {
            self.tcp.record_loopback_send(timeline, id);
            return self.update_connection(timeline, executor, id, |connection, effects| {
                connection.shut_down(direction, effects)
            });
        }
        if direction != Shutdown::Write {
            self.stop_listening(timeline, executor, id);
            self.tcp.socket_mut(id).readers.wake_all(executor);
        }
        Ok(())
    }

    fn stop_listening(&mut self, timeline: &mut Timeline, executor: &mut Executor, id: TcpSocketId) {
        for child in self.tcp.remove_listener(&mut self.hosts, id) {
            self.orphan_tcp_socket(timeline, executor, child, |connection, effects| connection.abort(None, effects));
        }
    }

    fn orphan_tcp_socket(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        id: TcpSocketId,
        close: CloseOperation,
    ) {
        let socket = self.tcp.socket_mut(id);
        // The addresses in the hints would keep the buffers of a dead process allocated.
        (socket.owner, socket.hints) = (IncarnationId::NONE, super::hints::UsageHints::NONE);
        self.update_connection(timeline, executor, id, |connection, effects| {
            connection.is_orphan = true;
            // Waking releases the wakers, which must not be dropped while the world is borrowed.
            (effects.wakes_readers, effects.wakes_writers) = (true, true);
            close(connection, effects);
        });
    }

    /// Resets both ends of each connection between `host` and another host.
    pub(in crate::network) fn reset_tcp_connections(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        host: HostId,
    ) {
        for id in Vec::from_iter(self.tcp.list_remote_connections(&self.hosts, host)) {
            self.update_connection(timeline, executor, id, |connection, effects| {
                connection.abort(connection.get_reset_error(), effects)
            });
        }
    }

    /// Closes the sockets of the process of `host`, which has ended. The kernel still sends their buffered data.
    pub(in crate::network) fn close_tcp_sockets(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        host: HostId,
    ) {
        // The trace of a run that has ended takes no more events.
        if timeline.has_ended {
            return self.discard_tcp_sockets(timeline, executor, host);
        }
        let mut ids = self.hosts.list_tcp_sockets(host);
        ids.sort_by_key(|&id| self.tcp.socket(id).listener.is_none());
        for id in ids {
            if self.tcp.sockets.get(id.0 as usize).is_some_and(|socket| !socket.connection.is_orphan) {
                self.close_tcp_socket(timeline, executor, id);
            }
        }
    }

    /// Frees every socket of `host`, which has lost power, and sends nothing.
    pub(crate) fn discard_tcp_sockets(&mut self, timeline: &mut Timeline, executor: &mut Executor, host: HostId) {
        let ids = self.hosts.list_tcp_sockets(host);
        ids.iter().for_each(|&id| drop(self.tcp.remove_listener(&mut self.hosts, id)));
        for id in ids {
            self.orphan_tcp_socket(timeline, executor, id, |connection, effects| {
                connection.enter_closed_state(None, effects)
            });
        }
    }
}
