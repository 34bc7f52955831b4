//! Passive opens: the handshakes in progress and the accept queue.

use super::connection::{Connection, State, create_reset};
use super::{TcpSocketId, TcpTable};
use crate::executor::Executor;
use crate::network::Network;
use crate::network::errno::Errno;
use crate::network::host::HostTable;
use crate::network::packet::Packet;
use crate::network::transit::record_drop;
use crate::timeline::Timeline;
use relaysim_model::{DropReason, SegmentHeader};
use std::collections::{BTreeMap, VecDeque};

/// `somaxconn`.
const MAX_BACKLOG: u32 = 4096;

#[derive(Default)]
pub(super) struct Listener {
    pub(super) backlog: u32,
    /// By the slot index.
    handshakes: BTreeMap<u32, TcpSocketId>,
    pub(super) accept_queue: VecDeque<TcpSocketId>,
    /// When a waiting acceptor was last woken.
    acceptor_wake_ns: u64,
}

impl TcpTable {
    pub(in crate::network) fn is_accept_queue_full(&self, id: TcpSocketId) -> bool {
        let listener = self.sockets.get(id.0 as usize).and_then(|socket| socket.listener.as_ref());
        listener.is_some_and(|listener| listener.accept_queue.len() > listener.backlog as usize)
    }

    pub(super) fn listener_mut(&mut self, id: TcpSocketId) -> &mut Listener {
        self.socket_mut(id).listener.as_mut().expect("the socket listens")
    }

    /// Moves a socket whose handshake has ended to the accept queue, or abandons it if the handshake failed.
    pub(super) fn finish_passive_open(
        &mut self,
        timeline: &Timeline,
        executor: &mut Executor,
        id: TcpSocketId,
        listener: TcpSocketId,
    ) {
        let tcp = &mut *self;
        let slot_index = tcp.socket(id).slot_index;
        tcp.listener_mut(listener).handshakes.remove(&slot_index);
        let connection = &mut tcp.socket_mut(id).connection;
        if connection.state == State::Closed {
            connection.is_orphan = true;
            return;
        }
        tcp.listener_mut(listener).accept_queue.push_back(id);
        if tcp.socket_mut(listener).readers.wake_all(executor) {
            tcp.listener_mut(listener).acceptor_wake_ns = timeline.clock.now_ns();
        }
    }

    /// Stops listening, and returns the sockets that were not accepted.
    pub(super) fn remove_listener(&mut self, hosts: &mut HostTable, id: TcpSocketId) -> Vec<TcpSocketId> {
        let tcp = self;
        let Some(listener) = tcp.socket_mut(id).listener.take() else { return Vec::new() };
        hosts.states[tcp.socket(id).route.source_host.0 as usize].tcp.bindings.unregister_listener(tcp.socket(id));
        listener.handshakes.values().for_each(|&child| tcp.socket_mut(child).parent = None);
        listener.handshakes.into_values().chain(listener.accept_queue).collect()
    }
}

impl Network {
    pub(crate) fn listen_on_tcp_socket(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        id: TcpSocketId,
        backlog: u32,
    ) -> Result<(), Errno> {
        let socket = self.tcp.socket(id);
        if socket.connection.state != State::Unconnected {
            return Err(Errno::InvalidArgument);
        }
        if socket.binding.is_none() {
            self.bind_tcp_socket(timeline, executor, id, self.addresses.get_bound_address(socket.local, 0))?;
        }
        let socket = self.tcp.socket(id);
        self.hosts.states[socket.route.source_host.0 as usize].tcp.bindings.register_listener(id, socket)?;
        self.tcp.socket_mut(id).listener.get_or_insert_default().backlog = backlog.min(MAX_BACKLOG);
        Ok(())
    }

    /// Handles a segment that belongs to no connection.
    #[cold]
    pub(super) fn receive_unmatched_segment(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        packet: &Packet,
    ) {
        let (header, route) = (packet.decode_segment_header(), packet.reverse_route());
        let is_refused = self
            .hosts
            .get_host(route.source_host)
            .tcp
            .find_local_peer(route)
            .is_some_and(|peer| self.tcp.socket(peer).is_refused);
        let Some(listener) = self.find_listener(route).filter(|_| header.flags == SegmentHeader::SYN && !is_refused)
        else {
            record_drop(timeline, packet, DropReason::PortClosed);
            if let Some(reset) = create_reset(&header) {
                self.send_segments(timeline, route, TcpSocketId(0), self.hosts.address_reply(packet), [reset]);
            }
            return;
        };
        if self.drop_if_backlog_full(timeline, executor, listener, packet) {
            return;
        }
        self.hosts.record_delivery(timeline, executor, packet);
        let parent = self.tcp.socket(listener);
        let id = self.tcp.create_socket(
            &mut self.hosts,
            executor,
            parent.owner,
            parent.local,
            Connection::new(parent.connection.options.clone()),
        );
        let binding = self.tcp.socket(listener).binding.expect("a listener is bound");
        self.hosts.get_host_mut(route.source_host).tcp.bindings.share_binding(binding);
        let socket = self.tcp.socket_mut(id);
        (socket.binding, socket.parent, socket.peer_hint) = (Some(binding), Some(listener), TcpSocketId(packet.flow.0));
        let slot_index = socket.slot_index;
        self.tcp.listener_mut(listener).handshakes.insert(slot_index, id);
        self.open_connection(timeline, executor, id, route, Some(&header));
    }

    /// Linux ignores a handshake while the accept queue is full, and the peer retransmits. Returns whether the segment
    /// was dropped, or waits for the acceptor.
    pub(super) fn drop_if_backlog_full(
        &mut self,
        timeline: &mut Timeline,
        executor: &Executor,
        listener: TcpSocketId,
        packet: &Packet,
    ) -> bool {
        if !self.tcp.is_accept_queue_full(listener) || packet.decode_segment_header().has_flag(SegmentHeader::RST) {
            return false;
        }
        let is_delayed = executor.is_delayed(self.tcp.socket(listener).owner);
        if !is_delayed && self.tcp.listener_mut(listener).acceptor_wake_ns == timeline.clock.now_ns() {
            self.overflow.defer_packet(self.tcp.socket(listener).get_slot(), packet.clone());
        } else {
            record_drop(timeline, packet, DropReason::BacklogFull);
        }
        true
    }
}
