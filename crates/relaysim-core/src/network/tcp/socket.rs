//! The system calls of a TCP socket.

use super::connection::{Connection, State, TcpInfo, TcpReadiness};
use super::options::TcpOption;
use super::{TcpSocketId, TcpTable};
use crate::executor::{Executor, IncarnationId};
use crate::network::Network;
use crate::network::address::AddressTable;
use crate::network::binding::LocalAddress;
use crate::network::errno::Errno;
use crate::network::host::HostTable;
use crate::network::route::Route;
use crate::network::udp::ReceiveMode;
use crate::timeline::Timeline;
use std::io;
use std::io::IoSlice;
use std::net::SocketAddr;
use std::task::{Poll, Waker, ready};

impl TcpTable {
    #[inline]
    pub(super) fn record_loopback_send(&mut self, timeline: &Timeline, id: TcpSocketId) {
        let socket = self.socket_mut(id);
        if socket.route.source_host == socket.route.destination_host {
            socket.loopback_send_poll = timeline.counters.poll_count;
        }
    }

    pub(crate) fn take_error(&mut self, id: TcpSocketId) -> Option<Errno> {
        self.socket_mut(id).connection.error.take()
    }

    pub(crate) fn get_option(&self, id: TcpSocketId, option: TcpOption) -> io::Result<u32> {
        let socket = self.socket(id);
        match option {
            TcpOption::OnlyV6 | TcpOption::TrafficClass | TcpOption::UnicastHops if !socket.local.is_ipv6 => {
                Err(Errno::OperationNotSupported.into())
            }
            _ => Ok(socket.connection.get_option(option)),
        }
    }

    pub(crate) fn get_linger_seconds(&self, id: TcpSocketId) -> Option<u32> {
        self.socket(id).connection.options.linger_seconds
    }

    pub(crate) fn set_linger_seconds(&mut self, id: TcpSocketId, seconds: Option<u32>) {
        self.socket_mut(id).connection.options.linger_seconds = seconds;
    }

    /// Waits until the peer has acknowledged the FIN of a socket that has been closed, or the connection has ended.
    pub(crate) fn poll_close(&mut self, executor: &mut Executor, id: TcpSocketId, waker: &Waker) -> Poll<()> {
        let Some(socket) = self.sockets.get_mut(id.0 as usize).filter(|socket| {
            socket.connection.is_orphan
                && matches!(socket.connection.state, State::FinWait1 | State::Closing | State::LastAck)
        }) else {
            return Poll::Ready(());
        };
        socket.writers.register(executor, waker);
        Poll::Pending
    }

    #[inline]
    pub(crate) fn set_assumed_readable(&mut self, id: TcpSocketId, is_assumed: bool) {
        self.socket_mut(id).connection.is_assumed_readable = is_assumed;
    }

    pub(crate) fn get_info(&self, timeline: &Timeline, id: TcpSocketId) -> TcpInfo {
        let socket = self.socket(id);
        let info = socket.connection.get_info(timeline.get_kernel_time_ns(|| socket.route.source_host));
        socket.listener.as_ref().map_or(info, |listener| TcpInfo {
            state: TcpInfo::LISTEN_STATE,
            unacknowledged_count: listener.accept_queue.len() as u32,
            selectively_acknowledged_count: listener.backlog,
            ..info
        })
    }

    pub(crate) fn clear_error_readiness(&mut self, id: TcpSocketId) {
        self.socket_mut(id).connection.has_error_readiness = false;
    }

    #[inline(always)]
    pub(crate) fn poll_readable(&mut self, executor: &mut Executor, id: TcpSocketId, waker: &Waker) -> Poll<()> {
        let socket = self.socket_mut(id);
        if !socket.connection.get_readiness().is_readable {
            socket.connection.is_assumed_readable = false;
            socket.readers.register(executor, waker);
            return Poll::Pending;
        }
        if socket.connection.take_split() {
            executor.wake(executor.clone_waker(waker));
            return Poll::Pending;
        }
        executor.poll_budget(waker)
    }

    fn find_loopback_peer(&self, hosts: &HostTable, route: Route) -> Option<&super::SocketState> {
        hosts.get_host(route.source_host).tcp.find_local_peer(route).map(|peer| self.socket(peer))
    }

    /// Whether data, a FIN or a reset is in flight to a socket over loopback. On Linux, a read would already find it.
    fn awaits_loopback_segment(&self, hosts: &HostTable, id: TcpSocketId) -> bool {
        let super::SocketState { connection, route, .. } = self.socket(id);
        route.source_host == route.destination_host
            && self.find_loopback_peer(hosts, *route).is_none_or(|peer| connection.lags_behind(&peer.connection))
    }

    /// Whether the current poll has sent the socket data or a FIN over loopback.
    pub(in crate::network) fn awaits_segment_of_current_poll(
        &self,
        hosts: &HostTable,
        timeline: &Timeline,
        id: TcpSocketId,
    ) -> bool {
        let is_sender = |peer: &super::SocketState| peer.loopback_send_poll == timeline.counters.poll_count;
        self.awaits_loopback_segment(hosts, id)
            && self.find_loopback_peer(hosts, self.socket(id).route).is_some_and(is_sender)
    }

    /// Returns the TTL of the connection whose outgoing route is `route`.
    pub(in crate::network) fn find_hop_limit(&self, hosts: &HostTable, route: Route, is_ipv4: bool) -> Option<u32> {
        let options = &self.socket(hosts.get_host(route.source_host).tcp.find_connection(route)?).connection.options;
        Some(options.get(if is_ipv4 { TcpOption::Ttl } else { TcpOption::UnicastHops }))
    }

    pub(crate) fn open_socket(
        &mut self,
        hosts: &mut HostTable,
        executor: &Executor,
        owner: IncarnationId,
        is_ipv6: bool,
    ) -> TcpSocketId {
        self.create_socket(
            hosts,
            executor,
            owner,
            LocalAddress::wildcard(is_ipv6, false),
            Connection::new(Box::default()),
        )
    }

    fn get_peer_address(&self, addresses: &AddressTable, id: TcpSocketId) -> SocketAddr {
        let socket = self.socket(id);
        addresses.to_socket_address(socket.route.destination, socket.local.is_ipv6)
    }

    pub(crate) fn get_local_address(&self, addresses: &AddressTable, id: TcpSocketId) -> SocketAddr {
        let socket = self.socket(id);
        addresses.get_bound_address(socket.local, socket.route.source.port)
    }

    pub(crate) fn get_tcp_peer_address(&self, addresses: &AddressTable, id: TcpSocketId) -> Result<SocketAddr, Errno> {
        if self.socket(id).connection.has_peer() {
            Ok(self.get_peer_address(addresses, id))
        } else {
            Err(Errno::NotConnected)
        }
    }

    pub(crate) fn get_tcp_readiness(&self, hosts: &HostTable, id: TcpSocketId) -> TcpReadiness {
        let mut readiness = self.socket(id).connection.get_readiness();
        readiness.is_assumed_readable = readiness.is_assumed_readable && !self.awaits_loopback_segment(hosts, id);
        readiness
    }

    pub(crate) fn poll_readiness(
        &mut self,
        hosts: &HostTable,
        executor: &mut Executor,
        id: TcpSocketId,
        waker: &Waker,
        is_expected: impl FnOnce(TcpReadiness) -> bool,
    ) -> Poll<io::Result<TcpReadiness>> {
        let readiness = self.get_tcp_readiness(hosts, id);
        let socket = self.socket_mut(id);
        if is_expected(readiness) {
            return executor.poll_budget(waker).map(|()| Ok(readiness));
        }
        // Every end of a handshake wakes the writers.
        if !socket.connection.is_connecting() && executor.waker_key.has_direction(false) {
            socket.readers.register(executor, waker);
        }
        if socket.connection.is_connecting() || executor.waker_key.has_direction(true) {
            socket.writers.register(executor, waker);
        }
        Poll::Pending
    }
}

impl Network {
    #[inline]
    pub(crate) fn read_tcp_socket(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        id: TcpSocketId,
        mode: ReceiveMode,
        max_length: usize,
        copy: impl FnMut(&[u8]),
    ) -> Result<usize, Errno> {
        let super::SocketState { connection, route, .. } = &mut self.tcp.sockets[id.0 as usize];
        let now_ns = timeline.get_kernel_time_ns(|| route.source_host);
        let length = connection.read(mode, max_length, copy, now_ns, &mut self.tcp.effects.block_pool)?;
        if connection.needs_window_update(now_ns) {
            self.update_connection(timeline, executor, id, Connection::update_window);
        }
        Ok(length)
    }

    #[inline]
    pub(crate) fn write_tcp_socket(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        id: TcpSocketId,
        buffers: &[IoSlice<'_>],
    ) -> Result<usize, Errno> {
        let total_length = get_total_length(buffers);
        self.tcp.record_loopback_send(timeline, id);
        self.tcp.enable_aggregation(&self.hosts, &mut self.links, id, total_length);
        self.update_connection(timeline, executor, id, |connection, effects| {
            connection.write(buffers, total_length, effects)
        })
    }

    pub(crate) fn poll_tcp_accept(
        &mut self,
        executor: &mut Executor,
        id: TcpSocketId,
        owner: IncarnationId,
        waker: &Waker,
    ) -> Poll<io::Result<(TcpSocketId, SocketAddr)>> {
        let socket = self.tcp.socket_mut(id);
        let queue = &socket.listener.as_ref().ok_or(Errno::InvalidArgument)?.accept_queue;
        let Some(&accepted_id) = queue.front() else {
            socket.readers.register(executor, waker);
            return Poll::Pending;
        };
        ready!(executor.poll_budget(waker));
        self.hosts.acquire_descriptor(executor, owner)?;
        self.tcp.listener_mut(id).accept_queue.pop_front();
        Poll::Ready(Ok((accepted_id, self.tcp.get_peer_address(&self.addresses, accepted_id))))
    }

    pub(crate) fn set_tcp_option(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        id: TcpSocketId,
        option: TcpOption,
        mut value: u32,
    ) -> Result<(), Errno> {
        if matches!(option, TcpOption::ReceiveBufferSize | TcpOption::SendBufferSize) {
            let host = self.tcp.socket(id).route.source_host;
            value = self.hosts.limit_buffer_size(host, option == TcpOption::SendBufferSize, value);
        }
        let socket = self.tcp.socket_mut(id);
        match option {
            TcpOption::OnlyV6 | TcpOption::TrafficClass | TcpOption::UnicastHops if !socket.local.is_ipv6 => {
                return Err(Errno::OptionNotAvailable);
            }
            TcpOption::OnlyV6 if socket.route.source.port != 0 => return Err(Errno::InvalidArgument),
            TcpOption::OnlyV6 => socket.local = LocalAddress::wildcard(true, value != 0).with_device_of(socket.local),
            TcpOption::Ttl | TcpOption::UnicastHops => self.register_hop_limit(value),
            _ => {}
        }
        self.update_connection(timeline, executor, id, |connection, effects| {
            connection.set_option(option, value, effects)
        })
    }

    pub(crate) fn write_corked_tcp_socket(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        id: TcpSocketId,
        buffers: &[IoSlice<'_>],
    ) -> Result<usize, Errno> {
        self.update_connection(timeline, executor, id, |connection, effects| {
            connection.with_cork(|connection| connection.write(buffers, get_total_length(buffers), effects))
        })
    }

    #[inline]
    pub(crate) fn poll_tcp_write(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        id: TcpSocketId,
        waker: &Waker,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.tcp.record_write(executor, id, buffers);
        if self.tcp.socket(id).connection.get_readiness().is_writable {
            ready!(executor.poll_budget(waker));
            match self.write_tcp_socket(timeline, executor, id, buffers) {
                // The previous write filled the buffer exactly, or the buffer has shrunk.
                Err(Errno::WouldBlock) => {}
                result => return Poll::Ready(Ok(result?)),
            }
        }
        self.tcp.socket_mut(id).writers.register(executor, waker);
        Poll::Pending
    }
}

#[inline]
fn get_total_length(buffers: &[IoSlice<'_>]) -> usize {
    buffers.iter().map(|buffer| buffer.len()).sum()
}
