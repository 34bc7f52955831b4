//! The kernel side of UDP: port bindings, demultiplexing and receive queues.

mod bpf;
mod drop_count;
mod group;
mod icmp;
mod name_server;
mod offload;
mod options;
mod path_mtu;
mod ports;
mod receive;
mod send;
mod send_buffer;
mod socket;
mod steering;

pub use bpf::BpfInstruction;
pub use group::MulticastInterface;
pub use options::SocketOption;
pub use receive::{Datagram, ReceiveMode};
pub(crate) use send::MAX_IPV4_PAYLOAD_LENGTH;
pub use send::SendOptions;

use super::Network;
use super::binding::LocalAddress;
use super::errno::Errno;
use super::interface::Interface;
use super::overflow::SocketSlot;
use super::packet::{Packet, PacketMode, PacketQueue};
use super::route::Route;
use super::transit::record_drop;
use crate::executor::{Executor, IncarnationId, TaskWaits, WaiterList};
use crate::network::host::HostTable;
use crate::timeline::Timeline;
use relaysim_model::{AddressId, DropReason, Endpoint, HostId};
use relaysim_prefetch::{PREDICTION_BATCH_LENGTH, prefetch_lines};
use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;
use std::cell::Cell;
use std::fmt::Debug;

/// Linux charges a receive buffer for a datagram's metadata too.
const DATAGRAM_OVERHEAD: u32 = 768;
/// Fewer sockets stay in the cache.
const MIN_PREFETCHED_SOCKET_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct SocketId(u32);

#[repr(align(64))]
struct SocketState {
    queue: PacketQueue,
    readers: WaiterList,
    queued_size: u32,
    receive_buffer_size: u32,
    /// When a waiting reader was last woken.
    reader_wake_ns: u64,
    /// tokio's cached readiness: set by a datagram, and cleared when a read finds none.
    has_read_readiness: bool,
    pending_error: Option<Errno>,
    /// As `has_read_readiness`, for an error. It outlasts `pending_error`.
    has_error_readiness: bool,
    /// Why no send can succeed: the buffer is full, or the socket is shut down.
    send_error: Option<Errno>,
    /// For IPv4 and IPv6.
    send_modes: [PacketMode; 2],
    /// `IP_PMTUDISC_PROBE`.
    ignores_path_mtu: bool,
    /// `IP_TOS` and `IPV6_TCLASS`.
    traffic_classes: [u8; 2],
    /// `UDP_SEGMENT`.
    segment_size: u16,
    /// `UDP_GRO`.
    has_receive_offload: bool,
    /// Created by the first datagram that waits for its host's bandwidth.
    send_buffer: Option<Box<send_buffer::SendBuffer>>,
    /// Whether the kernel, not the process, chose `local` and `local_port`.
    has_automatic_address: bool,
    has_automatic_port: bool,
    /// `NONE` once the socket is closed.
    owner: IncarnationId,
    host: HostId,
    /// The index in `HostUdp::sockets`.
    slot_index: u32,
    /// `SO_REUSEADDR` and `SO_REUSEPORT`.
    reuse_options: [bool; 2],
    local: LocalAddress,
    /// 0 until the socket is bound.
    local_port: u16,
    connection: Option<Connection>,
}

/// The parts of the route of a connected socket that its binding does not give.
#[derive(Clone, Copy)]
struct Connection {
    source_address: AddressId,
    destination: Endpoint,
    destination_host: HostId,
}

const _: () = assert!(size_of::<SocketState>() <= 128, "settings that no datagram reads belong in `UdpTable`");

impl SocketState {
    /// Returns the route to the peer of a connected socket.
    #[inline(always)]
    fn get_route(&self) -> Option<Route> {
        let Connection { source_address, destination, destination_host } = self.connection?;
        let source = Endpoint { address: source_address, port: self.local_port };
        Some(Route { source, destination, source_host: self.host, destination_host })
    }

    fn get_slot(&self) -> SocketSlot {
        SocketSlot { host: self.host, is_tcp: false, index: self.slot_index }
    }

    #[inline]
    fn pop_datagram(&mut self) {
        if let Some(packet) = self.queue.pop_front() {
            self.queued_size = self.queued_size.wrapping_sub(get_charged_size(packet.length));
            if packet.is_long() {
                return self.queue.front().into_iter().for_each(Packet::prefetch_payload);
            }
        }
        self.queue.front().inspect(|packet| prefetch_lines(&***packet, 4));
    }
}

#[inline]
fn get_charged_size(length: u16) -> u32 {
    u32::from(length) + DATAGRAM_OVERHEAD
}

/// The UDP state of one host.
#[derive(Default)]
pub(super) struct HostUdp {
    sockets: Slab<SocketId>,
    ports: ports::UdpPorts,
    steered_groups: Vec<steering::SteeredGroup>,
    icmp_limits: icmp::RateLimits,
    mtu_discoveries: path_mtu::Discoveries,
    offload: offload::OffloadPolicy,
}

impl HostUdp {
    pub(super) fn find_socket(&self, slot_index: u32) -> Option<SocketId> {
        self.sockets.get(slot_index as usize).copied()
    }

    pub(super) fn is_port_bound(&self, port: u16) -> bool {
        !self.ports.sockets.get_sockets(port).is_empty()
    }
}

#[derive(Default)]
pub(crate) struct UdpTable {
    /// The state of a closed socket stays until its identifier is reused.
    sockets: Vec<SocketState>,
    free_sockets: Vec<SocketId>,
    /// The options that have been set.
    options: FxHashMap<SocketId, FxHashMap<SocketOption, u32>>,
    /// Of the sockets that have set `SO_RXQ_OVFL`.
    drop_histories: FxHashMap<SocketId, drop_count::DropHistory>,
    memberships: group::Memberships,
    /// The sender of the datagram that is being transmitted, until its send buffer has been charged.
    pub(super) sending_socket: Option<SocketId>,
    /// The number of the latest poll that sent over loopback, and the charged size that it has sent to each socket.
    loopback_burst: (u64, FxHashMap<SocketId, Cell<u32>>),
}

impl UdpTable {
    #[inline(always)]
    pub(super) fn is_prefetched(&self) -> bool {
        self.sockets.len() >= MIN_PREFETCHED_SOCKET_COUNT
    }

    pub(super) fn get_buffered_size(&self, host: &HostUdp) -> usize {
        host.sockets.iter().map(|(_, &id)| self.socket(id).queued_size as usize).sum()
    }

    pub(super) fn is_receive_buffer_full(&self, id: SocketId) -> bool {
        self.socket(id).queued_size >= self.socket(id).receive_buffer_size
    }

    /// On Linux, a read would find what the current poll has sent over loopback, although here that is still in flight.
    #[inline(always)]
    fn record_read_attempt(&self, id: SocketId) {
        self.loopback_burst.1.get(&id).map(Cell::take);
    }

    /// Whether the current poll has sent the socket a datagram over loopback.
    pub(super) fn awaits_current_poll(&self, timeline: &Timeline, id: SocketId) -> bool {
        self.loopback_burst.0 == timeline.counters.poll_count && self.loopback_burst.1.contains_key(&id)
    }

    pub(super) fn get_readiness(&self, id: SocketId) -> super::TcpReadiness {
        self.record_read_attempt(id);
        let socket = self.socket(id);
        super::TcpReadiness {
            is_readable: !socket.queue.is_empty(),
            is_writable: socket.send_error != Some(Errno::WouldBlock),
            has_error: socket.pending_error.is_some(),
            ..Default::default()
        }
    }

    pub(super) fn collect_waits(&self, host: &HostUdp, waits: &mut TaskWaits) {
        for socket in host.sockets.iter().map(|(_, &id)| self.socket(id)) {
            waits.add_waiters(&socket.readers, || format!("a datagram on UDP port {}", socket.local_port));
            if let Some(buffer) = &socket.send_buffer {
                waits.add_waiters(&buffer.writers, || format!("send buffer space on UDP port {}", socket.local_port));
            }
        }
    }

    pub(super) fn visit_waiters(&mut self, host: &HostUdp, mut visit: impl FnMut(&mut WaiterList)) {
        for (_, &id) in &host.sockets {
            let socket = self.socket_mut(id);
            socket
                .send_buffer
                .iter_mut()
                .map(|buffer| &mut buffer.writers)
                .chain([&mut socket.readers])
                .for_each(&mut visit);
        }
    }

    pub(super) fn get_waiters(&mut self, id: SocketId, is_writer: bool) -> &mut WaiterList {
        let socket = self.socket_mut(id);
        if is_writer { &mut socket.send_buffer.get_or_insert_default().writers } else { &mut socket.readers }
    }

    #[inline(always)]
    fn prefetch_socket(&self, socket: SocketId) {
        prefetch_lines(self.sockets.as_ptr().wrapping_add(socket.0 as usize), 2);
    }

    fn insert_socket(&mut self, state: SocketState) -> SocketId {
        let Some(socket) = self.free_sockets.pop() else {
            self.sockets.push(state);
            return SocketId(self.sockets.len() as u32 - 1);
        };
        *self.socket_mut(socket) = state;
        socket
    }

    #[inline]
    fn socket(&self, socket: SocketId) -> &SocketState {
        &self.sockets[socket.0 as usize]
    }

    #[inline]
    fn socket_mut(&mut self, socket: SocketId) -> &mut SocketState {
        &mut self.sockets[socket.0 as usize]
    }

    /// Returns an address to prefetch.
    #[inline]
    pub(super) fn locate_socket(&self, socket: SocketId) -> usize {
        self.sockets.as_ptr().wrapping_add(socket.0 as usize).addr()
    }

    /// Prefetches the socket that most datagrams for `interface` reach.
    #[inline(always)]
    pub(super) fn prefetch_primary_socket(&self, interface: &Interface) {
        if let Some((_, socket)) = interface.primary_udp_binding {
            self.prefetch_socket(socket);
        }
    }

    pub(crate) fn create_socket(
        &mut self,
        hosts: &mut HostTable,
        executor: &Executor,
        is_ipv6: bool,
    ) -> Result<SocketId, Errno> {
        let owner = executor.get_current_incarnation();
        let incarnation = executor.get_incarnation(owner);
        if !incarnation.is_alive {
            return Err(Errno::AddressNotAvailable);
        }
        hosts.acquire_descriptor(executor, owner)?;
        let slot = hosts.states[incarnation.host.0 as usize].udp.sockets.vacant_entry();
        let socket = self.insert_socket(SocketState {
            queue: PacketQueue::default(),
            readers: WaiterList::default(),
            queued_size: 0,
            receive_buffer_size: SocketOption::ReceiveBufferSize.get_default(),
            reader_wake_ns: 0,
            has_read_readiness: false,
            pending_error: None,
            has_error_readiness: false,
            send_error: None,
            send_modes: [PacketMode::Unicast; 2],
            ignores_path_mtu: false,
            traffic_classes: [0; 2],
            segment_size: 0,
            has_receive_offload: false,
            send_buffer: None,
            has_automatic_address: false,
            has_automatic_port: false,
            owner,
            host: incarnation.host,
            slot_index: slot.key() as u32,
            reuse_options: [false; 2],
            local: LocalAddress::wildcard(is_ipv6, false),
            local_port: 0,
            connection: None,
        });
        Ok(*slot.insert(socket))
    }

    pub(super) fn close_sockets(&mut self, hosts: &mut HostTable, executor: &mut Executor, host: HostId) {
        for socket in Vec::from_iter(hosts.get_host(host).udp.sockets.iter().map(|(_, &socket)| socket)) {
            self.close_socket(hosts, executor, socket);
        }
    }

    pub(crate) fn close_socket(&mut self, hosts: &mut HostTable, executor: &mut Executor, socket: SocketId) {
        self.release_port(hosts, socket);
        let udp = self;
        let state = &mut udp.sockets[socket.0 as usize];
        udp.free_sockets.push(socket);
        state.queue = PacketQueue::default();
        state.readers.wake_all(executor);
        state.owner = IncarnationId::NONE;
        hosts.states[state.host.0 as usize].udp.sockets.remove(state.slot_index as usize);
        if let Some(mut buffer) = state.send_buffer.take() {
            buffer.writers.wake_all(executor);
        }
        udp.options.remove(&socket);
        udp.drop_histories.remove(&socket);
        udp.memberships.remove_socket(socket);
    }
}

impl Network {
    /// Counts a datagram that the current poll sends over loopback. Returns whether that poll alone has filled its buffer.
    ///
    /// Linux delivers it inside the system call, so a reader on the sender's thread cannot make room in between.
    #[inline(never)]
    fn charge_loopback_burst(&mut self, timeline: &Timeline, packet: &Packet) -> bool {
        let Some(socket) = self.find_receiving_socket(packet, packet.payload()) else { return false };
        let (capacity, (poll_count, sizes)) =
            (self.udp.socket(socket).receive_buffer_size, &mut self.udp.loopback_burst);
        if std::mem::replace(poll_count, timeline.counters.poll_count) != timeline.counters.poll_count {
            sizes.clear();
        }
        let size = sizes.entry(socket).or_default().get_mut();
        let is_full = std::mem::replace(size, size.saturating_add(get_charged_size(packet.length))) >= capacity;
        if is_full {
            self.udp.record_overflow(socket);
        }
        is_full
    }

    /// Loads the sockets of `packets`, and then the slots of their readers.
    #[inline]
    pub(super) fn prefetch_udp_sockets<'a>(&self, executor: &Executor, packets: impl Iterator<Item = &'a Packet>) {
        let udp = &self.udp;
        if !udp.is_prefetched() {
            return;
        }
        let mut sockets = SmallVec::<[_; PREDICTION_BATCH_LENGTH]>::new();
        for packet in packets {
            let interface = self.hosts.get_interface(packet.destination_host);
            // A gateway has yet to translate the port.
            let socket = if interface.gateway.is_some() {
                self.nat.prefetch_mapping(interface.recent_mapping);
                interface.primary_udp_binding.map(|(_, socket)| socket)
            } else {
                self.hosts.list_bound_sockets(packet).first().copied()
            };
            if let Some(socket) = socket {
                udp.prefetch_socket(socket);
                sockets.push(socket);
            }
        }
        for task in sockets.iter().filter_map(|&socket| udp.socket(socket).readers.get_first_task()) {
            executor.prefetch_slot(task.index() as u32);
        }
    }

    #[inline(always)]
    pub(super) fn receive_datagram(&mut self, timeline: &mut Timeline, executor: &mut Executor, packet: Packet) {
        match *self.hosts.list_bound_sockets(&packet) {
            [socket] if !packet.is_group() && self.udp.accepts_datagram(&self.addresses, socket, &packet) => {
                self.enqueue_datagram(timeline, executor, socket, packet);
            }
            _ => self.demultiplex_datagram(timeline, executor, packet),
        }
    }

    #[cold]
    fn demultiplex_datagram(&mut self, timeline: &mut Timeline, executor: &mut Executor, packet: Packet) {
        if packet.is_group() {
            return self.receive_group_datagram(timeline, executor, &packet);
        }
        match self.find_receiving_socket(&packet, packet.payload()) {
            Some(socket) => self.enqueue_datagram(timeline, executor, socket, packet),
            None if self.answer_name_query(timeline, &packet) => {}
            None => self.reject_datagram(timeline, &packet),
        }
    }

    #[inline(always)]
    fn enqueue_datagram(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        socket: SocketId,
        mut packet: Packet,
    ) {
        let state = self.udp.socket(socket);
        if state.queued_size >= state.receive_buffer_size || self.overflow.has_packets(|| state.get_slot()) {
            std::hint::cold_path();
            if state.reader_wake_ns == timeline.clock.now_ns()
                && !executor.is_delayed(state.owner)
                && self.overflow.admit_datagram(timeline, state.get_slot(), &packet)
            {
                return self.overflow.defer_packet(state.get_slot(), packet);
            }
            self.udp.record_overflow(socket);
            return record_drop(timeline, &packet, DropReason::ReceiveBufferFull);
        }
        let block_logs = &mut executor.prefetcher.block_logs;
        if block_logs.is_empty() || !packet.is_long() {
            packet.prefetch_payload();
        } else {
            let addresses = packet.get_addresses();
            state.readers.get_first_task().inspect(|task| block_logs.record_packet(task.index(), addresses));
        }
        self.hosts.record_delivery(timeline, executor, &packet);
        let state = self.udp.socket_mut(socket);
        state.queued_size = state.queued_size.wrapping_add(get_charged_size(packet.length));
        state.has_read_readiness = true;
        packet.set_arrival_time(timeline.clock.now_ns());
        state.queue.push_back(packet);
        if state.readers.wake_all(executor) {
            state.reader_wake_ns = timeline.clock.now_ns();
        }
    }
}
