//! TCP as Linux behaves, over the packet network. This module joins the state machine in `connection` to the
//! network, the event queue and the executor.
//!
//! Invariants:
//! - A socket is freed when its connection is `Closed` and no handle or accept queue refers to it.
//! - A socket has at most one entry in the event queue, at or before its earliest deadline. A deadline that moves
//!   later leaves the entry in place, so a busy connection rarely touches the queue. For a socket in
//!   `deferring_sockets`, the entry is updated at the end of the instant. The sockets of a suspended host have none.
//! - Every time in a socket is a [`Timeline::get_kernel_time_ns`] of its host, which drifts and stops with that host.

mod burst;
mod connection;
mod hints;
mod lifecycle;
mod listener;
mod lookahead;
mod options;
mod ports;
mod socket;

pub use connection::{SegmentCounts, TcpInfo, TcpReadiness};
pub use options::TcpOption;

use super::Network;
use super::binding::LocalAddress;
use super::overflow::SocketSlot;
use super::packet::{OutgoingSegment, Packet, PacketHeader, PacketMode};
use super::route::Route;
use super::transit::Addressing;
use crate::executor::{Executor, IncarnationId, TaskWaits, WaiterList};
use crate::network::host::HostTable;
use crate::network::link_table::LinkTable;
use crate::timeline::{EntryHandle, Event, Timeline};
use connection::{Connection, Effects, NEVER, State};
use relaysim_model::{Endpoint, EventKind, Protocol, SegmentHeader};
use relaysim_prefetch::{CACHE_LINE_SIZE, FlowKey};
use rustc_hash::FxHashMap;
use slab::Slab;
use std::fmt::Debug;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct TcpSocketId(pub(crate) u32);

/// The length of a TCP header with timestamps on the wire. A [`relaysim_model::SegmentHeader`] is longer.
pub(super) const WIRE_HEADER_LENGTH: u32 = 32;

/// The fields from `local` on are used only to open and close a connection.
#[repr(C, align(64))]
struct SocketState {
    connection: Connection,
    /// Until the socket connects, only the source host and port are valid.
    route: Route,
    /// A guess of the socket at the other end, which saves that host a lookup in `HostTcp::connections`.
    peer_hint: TcpSocketId,
    hints: hints::UsageHints,
    readers: WaiterList,
    writers: WaiterList,
    /// The deadline for which `timer_entry` was scheduled, or `NEVER` if there is no entry.
    timer_ns: u64,
    timer_entry: EntryHandle,
    /// `NONE` once the process has closed the socket.
    owner: IncarnationId,
    local: LocalAddress,
    /// The index in `HostTcp::sockets`.
    slot_index: u32,
    binding: Option<ports::BindingId>,
    /// The listener that waits for this socket's handshake.
    parent: Option<TcpSocketId>,
    listener: Option<Box<listener::Listener>>,
    /// Its SYN is for a port of its own host that was closed when `connect` was called.
    is_refused: bool,
    /// The number of the latest poll that wrote to a loopback connection, or ended it.
    loopback_send_poll: u64,
}

/// The cache lines of a socket that a transfer uses.
const HOT_LINE_COUNT: usize = std::mem::offset_of!(SocketState, local).div_ceil(CACHE_LINE_SIZE);
const _: () = assert!(HOT_LINE_COUNT <= 8);

impl SocketState {
    fn get_slot(&self) -> SocketSlot {
        SocketSlot { host: self.route.source_host, is_tcp: true, index: self.slot_index }
    }

    /// Without a deadline the entry is cancelled, which costs less than loading a cold socket when it expires.
    #[inline(always)]
    fn needs_timer_update(&self, deadline_ns: u64) -> bool {
        deadline_ns < self.timer_ns || deadline_ns == NEVER && self.timer_ns != NEVER
    }
}

/// The host and the four-tuple of a connection.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct ConnectionKey(u64, u64);

impl ConnectionKey {
    #[inline]
    fn new(route: Route) -> Self {
        let pack = |endpoint: Endpoint| u64::from(endpoint.address.0) << 16 | u64::from(endpoint.port);
        Self(u64::from(route.source_host.0) << 40 | pack(route.source), pack(route.destination))
    }
}

/// The TCP state of one host.
#[derive(Default)]
pub(super) struct HostTcp {
    sockets: Slab<TcpSocketId>,
    connections: FxHashMap<ConnectionKey, TcpSocketId>,
    bindings: ports::BindingTable,
    /// Exceeds every sequence number of the host's closed connections.
    next_sequence: u64,
}

impl HostTcp {
    pub(super) fn find_socket(&self, slot_index: u32) -> Option<TcpSocketId> {
        self.sockets.get(slot_index as usize).copied()
    }

    /// Returns the socket whose outgoing route is `route`.
    pub(super) fn find_connection(&self, route: Route) -> Option<TcpSocketId> {
        self.connections.get(&ConnectionKey::new(route)).copied()
    }

    /// Returns the socket at the other end of `route`, if that stays on the host.
    fn find_local_peer(&self, route: Route) -> Option<TcpSocketId> {
        self.find_connection(reverse_route(route))
    }

    fn list_sockets(&self) -> impl Iterator<Item = TcpSocketId> {
        self.sockets.iter().map(|(_, &id)| id)
    }
}

#[derive(Default)]
pub(crate) struct TcpTable {
    sockets: Slab<SocketState>,
    /// Reused by every operation, and empty between operations.
    effects: Effects,
    /// The sockets that deferred an acknowledgment to the end of this instant.
    deferring_sockets: Vec<TcpSocketId>,
    lookahead: lookahead::Lookahead,
    /// The socket from which data was last read, unless a write has followed.
    input_socket: Option<TcpSocketId>,
}

impl TcpTable {
    pub(super) fn list_streams(&mut self) -> impl Iterator<Item = &mut crate::Rng> {
        self.sockets.iter_mut().map(|(_, socket)| socket.connection.get_splitter_rng())
    }

    pub(super) fn get_readiness(&self, id: TcpSocketId) -> TcpReadiness {
        let SocketState { listener, connection, .. } = self.socket(id);
        match listener {
            Some(listener) => TcpReadiness { is_readable: !listener.accept_queue.is_empty(), ..Default::default() },
            None => TcpReadiness { has_error: connection.error.is_some(), ..connection.get_readiness() },
        }
    }

    pub(super) fn collect_waits(
        &self,
        host: &HostTcp,
        addresses: &super::address::AddressTable,
        waits: &mut TaskWaits,
    ) {
        for socket in host.list_sockets().map(|id| self.socket(id)) {
            let (port, destination) = (socket.route.source.port, socket.route.destination);
            let get_peer = || std::net::SocketAddr::new(addresses.get_ip(destination.address), destination.port);
            waits.add_waiters(&socket.readers, || match socket.listener {
                Some(_) => format!("a connection on TCP port {port}"),
                None => format!("data from {} on TCP port {port}", get_peer()),
            });
            waits.add_waiters(&socket.writers, || {
                format!("a writable connection from TCP port {port} to {}", get_peer())
            });
        }
    }

    pub(super) fn visit_waiters(&mut self, host: &HostTcp, mut visit: impl FnMut(&mut WaiterList)) {
        for id in host.list_sockets() {
            let socket = self.socket_mut(id);
            [&mut socket.readers, &mut socket.writers].into_iter().for_each(&mut visit);
        }
    }

    pub(super) fn get_buffered_size(&self, host: &HostTcp) -> usize {
        host.list_sockets().map(|id| self.socket(id).connection.get_buffered_length()).sum()
    }

    pub(super) fn get_waiters(&mut self, id: TcpSocketId, is_writer: bool) -> &mut WaiterList {
        let socket = self.socket_mut(id);
        if is_writer { &mut socket.writers } else { &mut socket.readers }
    }

    #[inline]
    fn socket(&self, id: TcpSocketId) -> &SocketState {
        &self.sockets[id.0 as usize]
    }

    #[inline]
    fn socket_mut(&mut self, id: TcpSocketId) -> &mut SocketState {
        &mut self.sockets[id.0 as usize]
    }

    /// Returns an address to prefetch.
    #[inline]
    pub(super) fn locate_socket(&self, id: TcpSocketId) -> usize {
        self.sockets.get(id.0 as usize).map_or(0, |socket| std::ptr::from_ref(socket).addr())
    }

    #[inline(never)]
    fn replace_timer_entry(&mut self, timeline: &mut Timeline, id: TcpSocketId, deadline_ns: u64) {
        let socket = self.socket_mut(id);
        let now_ns = timeline.get_kernel_time_ns(|| socket.route.source_host);
        // The entries of the current tick have left the queue.
        if (now_ns + 1..NEVER).contains(&socket.timer_ns) {
            timeline.events.cancel(socket.timer_entry);
        }
        socket.timer_ns = NEVER;
        let deadline_ns = deadline_ns.max(now_ns + 1);
        if deadline_ns != NEVER
            && let Some(tick) = timeline.find_kernel_expiry_tick(deadline_ns, socket.route.source_host)
        {
            (socket.timer_ns, socket.timer_entry) =
                (deadline_ns, timeline.events.schedule(tick, Event::TcpTimer(id.0)));
        }
    }

    #[inline(always)]
    fn find_receiving_connection(&self, hosts: &HostTable, packet: &Packet) -> Option<TcpSocketId> {
        let (route, hint) = (packet.reverse_route(), TcpSocketId(packet.flow.0));
        let socket = self.sockets.get(hint.0 as usize).filter(|socket| socket.connection.state == State::Established);
        if socket.is_some_and(|socket| ConnectionKey::new(socket.route) == ConnectionKey::new(route)) {
            debug_assert_eq!(hosts.get_host(route.source_host).tcp.find_connection(route), Some(hint));
            return Some(hint);
        }
        std::hint::cold_path();
        hosts.get_host(route.source_host).tcp.find_connection(route)
    }

    fn create_socket(
        &mut self,
        hosts: &mut HostTable,
        executor: &Executor,
        owner: IncarnationId,
        local: LocalAddress,
        connection: Connection,
    ) -> TcpSocketId {
        let host = executor.get_incarnation(owner).host;
        let endpoint = Endpoint { address: hosts.get_interface(host).ipv4, port: 0 };
        let slot = hosts.states[host.0 as usize].tcp.sockets.vacant_entry();
        let id = TcpSocketId(self.sockets.insert(SocketState {
            connection,
            route: Route { source: endpoint, destination: endpoint, source_host: host, destination_host: host },
            peer_hint: TcpSocketId(0),
            hints: hints::UsageHints::NONE,
            readers: WaiterList::default(),
            writers: WaiterList::default(),
            timer_ns: NEVER,
            timer_entry: EntryHandle::default(),
            owner,
            local,
            slot_index: slot.key() as u32,
            binding: None,
            parent: None,
            listener: None,
            is_refused: false,
            loopback_send_poll: 0,
        }) as u32);
        slot.insert(id);
        self.record_table_address(id);
        id
    }

    /// Lets the next operation aggregate segments, if it has several to send and the path treats them all alike.
    #[inline]
    fn enable_aggregation(&mut self, hosts: &HostTable, links: &mut LinkTable, id: TcpSocketId, write_length: usize) {
        let socket = self.socket(id);
        if socket.connection.exceeds_one_segment(write_length) {
            let Route { source_host, destination_host, .. } = socket.route;
            self.effects.can_aggregate = links.is_path_lossless_and_ordered(hosts, source_host, destination_host);
        }
    }
}

fn reverse_route(Route { source, destination, source_host, destination_host }: Route) -> Route {
    Route { source: destination, destination: source, source_host: destination_host, destination_host: source_host }
}

impl Network {
    /// Runs `operation` on a connection and applies its effects. The socket may be freed afterwards.
    #[inline(always)]
    fn update_connection<T>(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        id: TcpSocketId,
        operation: impl FnOnce(&mut Connection, &mut Effects) -> T,
    ) -> T {
        let tcp = &mut self.tcp;
        let SocketState { connection, route, .. } = &mut tcp.sockets[id.0 as usize];
        let previous_state = connection.state;
        tcp.effects.now_ns = timeline.get_kernel_time_ns(|| route.source_host);
        let output = operation(connection, &mut tcp.effects);
        self.apply_effects(timeline, executor, id, previous_state);
        output
    }

    /// Inlined, so that the flags of `Effects` stay in registers. Only the usual effects are handled here.
    #[inline(always)]
    fn apply_effects(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        id: TcpSocketId,
        previous_state: State,
    ) {
        let tcp = &mut self.tcp;
        let socket = &mut tcp.sockets[id.0 as usize];
        tcp.effects.can_aggregate = false;
        if std::mem::take(&mut tcp.effects.wakes_readers) {
            socket.readers.wake_all(executor);
        }
        if std::mem::take(&mut tcp.effects.wakes_writers) {
            socket.writers.wake_all(executor);
        }
        let (deadline_ns, state) = (socket.connection.get_deadline_ns(), socket.connection.state);
        // The deadline of a deferred acknowledgment rarely outlasts the instant, so it gets no entry before that ends.
        if socket.needs_timer_update(deadline_ns) && !tcp.effects.defers_acknowledgment {
            self.tcp.replace_timer_entry(timeline, id, deadline_ns);
        }
        match self.tcp.effects.packets.len() {
            0 => {}
            1 => self.send_last_packet(timeline, id),
            _ => self.send_all_packets(timeline, id),
        }
        if state != previous_state || state == State::Closed {
            self.tcp.apply_state_change(&mut self.hosts, timeline, executor, id, previous_state);
        }
    }

    #[inline(never)]
    fn send_last_packet(&mut self, timeline: &mut Timeline, id: TcpSocketId) {
        let segment = self.tcp.effects.packets.pop().expect("the operation produced a packet");
        self.send_from_socket(timeline, id, [segment]);
    }

    #[inline(always)]
    fn send_from_socket(
        &mut self,
        timeline: &mut Timeline,
        id: TcpSocketId,
        segments: impl IntoIterator<Item = OutgoingSegment>,
    ) {
        let &SocketState { route, peer_hint, ref connection, .. } = self.tcp.socket(id);
        // The peer takes its hint from the SYN.
        let hint = if connection.is_connecting() { id } else { peer_hint };
        self.send_segments(
            timeline,
            route,
            hint,
            self.hosts.address_packet(route.source_host, PacketMode::Unicast),
            segments,
        );
    }

    #[inline(never)]
    fn send_all_packets(&mut self, timeline: &mut Timeline, id: TcpSocketId) {
        let mut segments = std::mem::take(&mut self.tcp.effects.packets);
        self.send_from_socket(timeline, id, segments.drain(..));
        self.tcp.effects.packets = segments;
    }

    #[inline(always)]
    fn send_segments(
        &mut self,
        timeline: &mut Timeline,
        route: Route,
        peer_hint: TcpSocketId,
        addressing: Addressing,
        segments: impl IntoIterator<Item = OutgoingSegment>,
    ) {
        let path = self.find_fast_path(timeline, route.source_host, route.destination_host);
        for OutgoingSegment { packet, payload_hash } in segments {
            if packet.get_block().is_some() {
                self.transmit_burst(timeline, path.as_ref(), route, peer_hint, addressing, &packet);
                continue;
            }
            let header = self.record_hashed_send(
                timeline,
                Protocol::Tcp,
                route,
                addressing,
                [packet.payload(), &[]],
                payload_hash,
            );
            self.transmit_on_path(
                timeline,
                path.as_ref(),
                packet.with_header(PacketHeader { flow: FlowKey(peer_hint.0), ..header }),
            );
        }
    }

    #[inline(never)]
    pub(super) fn receive_segment(&mut self, timeline: &mut Timeline, executor: &mut Executor, packet: Packet) {
        let Some(id) = self.tcp.find_receiving_connection(&self.hosts, &packet) else {
            return self.receive_unmatched_segment(timeline, executor, &packet);
        };
        let socket = self.tcp.socket(id);
        if socket.connection.state != State::Established {
            if socket.connection.is_superseded_by(&packet.decode_segment_header()) {
                self.update_connection(timeline, executor, id, |connection, effects| {
                    connection.enter_closed_state(None, effects)
                });
                return self.receive_unmatched_segment(timeline, executor, &packet);
            }
            if socket.parent.is_some_and(|listener| self.drop_if_backlog_full(timeline, executor, listener, &packet)) {
                return;
            }
            self.fit_segment_size_to_path(timeline, id);
            if packet.get_tcp_flags() & SegmentHeader::SYN != 0 {
                self.tcp.socket_mut(id).peer_hint = TcpSocketId(packet.flow.0);
            }
        }
        self.hosts.record_delivery(timeline, executor, &packet);
        self.tcp.enable_aggregation(&self.hosts, &mut self.links, id, 0);
        self.update_connection(timeline, executor, id, |connection, effects| {
            connection.receive_segment(packet, effects)
        });
        if std::mem::take(&mut self.tcp.effects.defers_acknowledgment) {
            self.tcp.deferring_sockets.push(id);
        }
    }

    /// Called when the tasks of an instant have run.
    #[inline]
    pub(crate) fn send_deferred_acknowledgments(&mut self, timeline: &mut Timeline, executor: &mut Executor) {
        while let Some(id) = self.tcp.deferring_sockets.pop() {
            let Some(socket) = self.tcp.sockets.get(id.0 as usize).filter(|_| !timeline.has_ended) else { continue };
            let deadline_ns = socket.connection.get_deadline_ns();
            if socket.connection.has_deferred_acknowledgment() {
                self.update_connection(timeline, executor, id, Connection::send_acknowledgment);
            } else if socket.needs_timer_update(deadline_ns) {
                self.tcp.replace_timer_entry(timeline, id, deadline_ns);
            }
        }
    }

    #[inline(never)]
    pub(crate) fn expire_tcp_timer(&mut self, timeline: &mut Timeline, executor: &mut Executor, id: TcpSocketId) {
        // An earlier event of this tick may have freed the socket or set another timer.
        let Some(socket) = self.tcp.sockets.get_mut(id.0 as usize) else { return };
        let Route { source: local, destination: remote, source_host, .. } = socket.route;
        let now_ns = timeline.get_kernel_time_ns(|| source_host);
        if socket.timer_ns > now_ns {
            return;
        }
        socket.timer_ns = NEVER;
        if socket.connection.get_deadline_ns() <= now_ns {
            executor.cause_index = timeline.record_event(source_host, EventKind::TcpTimeout { local, remote }, &[]);
        }
        self.update_connection(timeline, executor, id, Connection::expire_timers);
    }
}
