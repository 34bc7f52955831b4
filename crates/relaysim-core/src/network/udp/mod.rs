//! The kernel side of UDP: port bindings, demultiplexing and receive queues.

mod group;
mod icmp;
mod name_server;
mod offload;
mod options;
mod path_mtu;
mod receive;
mod send;
mod send_buffer;
mod socket;

pub use group::MulticastInterface;
pub use options::SocketOption;
pub use receive::{Datagram, ReceiveMode};
pub(crate) use send::MAX_IPV4_PAYLOAD_LENGTH;
pub use send::SendOptions;

use super::binding::{LocalAddress, PortTable};
use super::errno::Errno;
use super::interface::Interface;
use super::packet::{Packet, PacketHeader, PacketMode, PacketQueue};
use super::route::Route;
use super::transit::record_drop;
use super::{Network, SocketKey};
use crate::executor::{Executor, IncarnationId, TaskWaits, WaiterList};
use crate::timeline::Timeline;
use relaysim_model::{DropReason, HostId};
use relaysim_prefetch::{PREDICTION_BATCH_LENGTH, prefetch_lines};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::cell::Cell;
use std::collections::BTreeSet;
use std::fmt::Debug;
use std::num::NonZeroU16;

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
    local: LocalAddress,
    /// 0 until the socket is bound.
    local_port: u16,
    /// The route to the peer of a connected socket.
    connection: Option<Route>,
}

const _: () = assert!(size_of::<SocketState>() <= 128, "settings that no datagram reads belong in `UdpTable`");

impl SocketState {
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

#[derive(Default)]
pub(super) struct UdpTable {
    /// The state of a closed socket stays until its identifier is reused.
    sockets: Vec<SocketState>,
    free_sockets: Vec<SocketId>,
    ports: PortTable<SocketId>,
    host_sockets: BTreeSet<(HostId, SocketId)>,
    /// The options that have been set.
    options: FxHashMap<SocketId, FxHashMap<SocketOption, u32>>,
    memberships: group::Memberships,
    icmp_limits: icmp::RateLimits,
    mtu_discoveries: path_mtu::Discoveries,
    /// The sender of the datagram that is being transmitted, until its send buffer has been charged.
    pub(super) sending_socket: Option<SocketId>,
    offload_policy: offload::OffloadPolicy,
    /// The number of the latest poll that sent over loopback, and the charged size that it has sent to each socket.
    loopback_burst: (u64, FxHashMap<SocketId, Cell<u32>>),
}

impl UdpTable {
    #[inline(always)]
    pub(super) fn is_prefetched(&self) -> bool {
        self.sockets.len() >= MIN_PREFETCHED_SOCKET_COUNT
    }

    pub(super) fn is_port_bound(&self, host: HostId, port: u16) -> bool {
        !self.ports.get_sockets(host, port).is_empty()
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

    pub(super) fn collect_waits(&self, waits: &mut TaskWaits) {
        for socket in self.sockets.iter().filter(|socket| socket.owner != IncarnationId::NONE) {
            waits.add_waiters(&socket.readers, || format!("a datagram on UDP port {}", socket.local_port));
            if let Some(buffer) = &socket.send_buffer {
                waits.add_waiters(&buffer.writers, || format!("send buffer space on UDP port {}", socket.local_port));
            }
        }
    }

    pub(super) fn get_buffer_size(&self, host: HostId) -> usize {
        let sockets = self.host_sockets.range((host, SocketId(0))..=(host, SocketId(u32::MAX)));
        sockets.map(|&(_, id)| self.sockets[id.0 as usize].queued_size as usize).sum()
    }

    pub(super) fn iterate_waiters(&mut self) -> impl Iterator<Item = &mut WaiterList> {
        self.sockets.iter_mut().flat_map(|socket| {
            socket.send_buffer.iter_mut().map(|buffer| &mut buffer.writers).chain([&mut socket.readers])
        })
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
}

impl Network {
    /// Prefetches the socket that most datagrams for `interface` reach.
    #[inline(always)]
    pub(super) fn prefetch_primary_socket(&self, interface: &Interface) {
        if let Some((_, socket)) = interface.primary_udp_binding {
            self.udp.prefetch_socket(socket);
        }
    }

    pub(crate) fn create_udp_socket(&mut self, executor: &Executor, is_ipv6: bool) -> Result<SocketId, Errno> {
        let owner = executor.get_current_incarnation();
        let incarnation = executor.get_incarnation(owner);
        if !incarnation.is_alive {
            return Err(Errno::AddressNotAvailable);
        }
        self.descriptor_limits.acquire_descriptor(executor, incarnation)?;
        let socket = self.udp.insert_socket(SocketState {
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
            local: LocalAddress::wildcard(is_ipv6, false),
            local_port: 0,
            connection: None,
        });
        self.udp.host_sockets.insert((incarnation.host, socket));
        Ok(socket)
    }

    fn bind_udp_socket(
        &mut self,
        executor: &mut Executor,
        socket: SocketId,
        local: LocalAddress,
        requested_port: u16,
    ) -> Result<(), Errno> {
        let &SocketState { owner, host, .. } = self.udp.socket(socket);
        let is_free = |network: &Self, port| {
            let udp = &network.udp;
            udp.ports.get_sockets(host, port).iter().all(|&other| {
                let is_shared = |option| udp.is_enabled(socket, option) && udp.is_enabled(other, option);
                !local.overlaps(udp.socket(other).local)
                    || requested_port != 0
                        && (is_shared(SocketOption::ReuseAddress) || is_shared(SocketOption::ReusePort))
            })
        };
        let port = self.choose_port(executor, owner, requested_port, is_free).ok_or(Errno::AddressInUse)?;
        self.udp.ports.insert(host, port, socket);
        let is_exclusive = self.udp.ports.get_sockets(host, port).len() == 1;
        let primary_binding = &mut self.get_interface_mut(host).primary_udp_binding;
        primary_binding.take_if(|(primary_port, _)| primary_port.get() == port);
        if is_exclusive && primary_binding.is_none() {
            *primary_binding = NonZeroU16::new(port).zip(Some(socket));
        }
        let state = self.udp.socket_mut(socket);
        (state.local, state.local_port, state.has_automatic_port) = (local, port, requested_port == 0);
        Ok(())
    }

    fn release_udp_port(&mut self, socket: SocketId) {
        let state = self.udp.socket_mut(socket);
        let (host, port) = (state.host, std::mem::take(&mut state.local_port));
        self.udp.ports.remove(host, port, socket);
        self.get_interface_mut(host).primary_udp_binding.take_if(|(_, primary)| *primary == socket);
    }

    pub(super) fn close_udp_sockets(&mut self, executor: &mut Executor, host: HostId) {
        while let Some(&(_, socket)) =
            self.udp.host_sockets.range((host, SocketId(0))..=(host, SocketId(u32::MAX))).next()
        {
            self.close_udp_socket(executor, socket);
        }
    }

    pub(crate) fn close_udp_socket(&mut self, executor: &mut Executor, socket: SocketId) {
        self.release_udp_port(socket);
        let udp = &mut self.udp;
        let state = &mut udp.sockets[socket.0 as usize];
        udp.free_sockets.push(socket);
        state.queue = PacketQueue::default();
        state.readers.wake_all(executor);
        state.owner = IncarnationId::NONE;
        udp.host_sockets.remove(&(state.host, socket));
        if let Some(mut buffer) = state.send_buffer.take() {
            buffer.writers.wake_all(executor);
        }
        udp.options.remove(&socket);
        udp.memberships.remove_socket(socket);
    }

    #[inline(always)]
    fn accepts_datagram(&self, socket: SocketId, header: &PacketHeader) -> bool {
        let state = self.udp.socket(socket);
        state.local.accepts(header.destination_address, &self.addresses)
            && state.local.accepts_device(header.source_address, header.destination_address, &self.addresses)
            && state.connection.is_none_or(|route| route.destination == header.source())
    }

    fn list_accepting_sockets(&self, header: &PacketHeader) -> impl Iterator<Item = SocketId> {
        let sockets = self.udp.ports.get_sockets(header.destination_host, header.destination_port);
        sockets.iter().copied().filter(move |&socket| self.accepts_datagram(socket, header))
    }

    /// Selects the most specific socket. Among equals: by flow with `SO_REUSEPORT`, and otherwise the newest.
    fn find_receiving_socket(&self, header: &PacketHeader) -> Option<SocketId> {
        let udp = &self.udp;
        let get_score =
            |&socket: &SocketId| (udp.socket(socket).connection.is_some(), udp.socket(socket).local.get_specificity());
        let newest = self.list_accepting_sockets(header).max_by_key(get_score)?;
        if !udp.is_enabled(newest, SocketOption::ReusePort) {
            return Some(newest);
        }
        let list_group =
            || self.list_accepting_sockets(header).filter(|socket| get_score(socket) == get_score(&newest));
        let flow = [header.source_address.0, header.source_port.into(), header.destination_address.0];
        let flow_hash = xxhash_rust::xxh3::xxh3_64_with_seed(bytemuck::bytes_of(&flow), self.seed);
        list_group().nth(flow_hash as usize % list_group().count())
    }

    /// Counts a datagram that the current poll sends over loopback. Returns whether that poll alone has filled its buffer.
    ///
    /// Linux delivers it inside the system call, so a reader on the sender's thread cannot make room in between.
    #[inline(never)]
    fn charge_loopback_burst(&mut self, timeline: &Timeline, header: &PacketHeader) -> bool {
        let Some(socket) = self.find_receiving_socket(header) else { return false };
        let (capacity, (poll_count, sizes)) =
            (self.udp.socket(socket).receive_buffer_size, &mut self.udp.loopback_burst);
        if std::mem::replace(poll_count, timeline.counters.poll_count) != timeline.counters.poll_count {
            sizes.clear();
        }
        let size = sizes.entry(socket).or_default().get_mut();
        std::mem::replace(size, size.saturating_add(get_charged_size(header.length))) >= capacity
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
            if let [socket, ..] = *self.list_bound_sockets(packet) {
                udp.prefetch_socket(socket);
                sockets.push(socket);
            }
        }
        for task in sockets.iter().filter_map(|&socket| udp.socket(socket).readers.get_first_task()) {
            executor.prefetch_slot(task.index() as u32);
        }
    }

    #[inline(always)]
    fn list_bound_sockets(&self, header: &PacketHeader) -> &[SocketId] {
        match &self.get_interface(header.destination_host).primary_udp_binding {
            Some((port, socket)) if port.get() == header.destination_port => std::slice::from_ref(socket),
            _ => self.udp.ports.get_sockets(header.destination_host, header.destination_port),
        }
    }

    #[inline(always)]
    pub(super) fn receive_datagram(&mut self, timeline: &mut Timeline, executor: &mut Executor, packet: Packet) {
        match *self.list_bound_sockets(&packet) {
            [socket] if !packet.is_group() && self.accepts_datagram(socket, &packet) => {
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
        match self.find_receiving_socket(&packet) {
            Some(socket) => self.enqueue_datagram(timeline, executor, socket, packet),
            None if self.answer_name_query(timeline, &packet) => {}
            None => self.reject_datagram(timeline, &packet),
        }
    }

    #[inline(always)]
    fn enqueue_datagram(&mut self, timeline: &mut Timeline, executor: &mut Executor, socket: SocketId, packet: Packet) {
        let state = self.udp.socket(socket);
        if state.queued_size >= state.receive_buffer_size || self.overflow.contains_key(&SocketKey::Udp(socket)) {
            std::hint::cold_path();
            if state.reader_wake_ns == timeline.clock.now_ns()
                && !executor.get_incarnation(state.owner).is_paused
                && self.admit_overflow(timeline, socket, &packet)
            {
                return self.defer_overflow(SocketKey::Udp(socket), packet);
            }
            return record_drop(timeline, &packet, DropReason::ReceiveBufferFull);
        }
        let block_logs = &mut executor.prefetcher.block_logs;
        if block_logs.is_empty() || !packet.is_long() {
            packet.prefetch_payload();
        } else {
            let addresses = packet.get_addresses();
            state.readers.get_first_task().inspect(|task| block_logs.record_packet(task.index(), addresses));
        }
        self.record_delivery(timeline, executor, &packet);
        let state = self.udp.socket_mut(socket);
        state.queued_size = state.queued_size.wrapping_add(get_charged_size(packet.length));
        state.has_read_readiness = true;
        state.queue.push_back(packet);
        if state.readers.wake_all(executor) {
            state.reader_wake_ns = timeline.clock.now_ns();
        }
    }
}
