//! The state and the events of a socket as `poll` and `epoll` see them, and the events of a host's addresses.

use super::Network;
use super::descriptor::SocketKey;
use super::host::HostTable;
use super::tcp::TcpReadiness;
use crate::executor::{Executor, TaskGroup, WaiterList};
use crate::timeline::Timeline;
use relaysim_model::{EventKind, HostId};
use std::task::Waker;

impl HostTable {
    pub(crate) fn watch_addresses(&mut self, executor: &mut Executor, waker: &Waker) {
        if let Some(host) = self.states.get_mut(executor.get_current_host().0 as usize) {
            host.address_watchers.register(executor, waker);
        }
    }

    /// Records that `host` has acquired or released an address.
    pub(super) fn report_address_change(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        host: HostId,
        event: EventKind,
    ) {
        executor.record_lifecycle_event(timeline, host, event, &[]);
        self.get_host_mut(host).address_watchers.wake_all(executor);
    }
}

impl Network {
    /// Whether the current poll has sent the socket a loopback packet, which is still in flight.
    pub(crate) fn awaits_current_poll(&self, timeline: &crate::timeline::Timeline, key: SocketKey) -> bool {
        match key {
            SocketKey::Udp(id) => self.udp.awaits_current_poll(timeline, id),
            SocketKey::Tcp(id) => self.tcp.awaits_segment_of_current_poll(&self.hosts, timeline, id),
        }
    }

    pub(crate) fn get_socket_readiness(&self, key: SocketKey) -> TcpReadiness {
        match key {
            SocketKey::Udp(id) => self.udp.get_readiness(id),
            SocketKey::Tcp(id) => self.tcp.get_readiness(id),
        }
    }

    /// Returns the writers of the socket, or else its readers.
    pub(crate) fn get_socket_waiters(&mut self, key: SocketKey, is_writer: bool) -> &mut WaiterList {
        match key {
            SocketKey::Udp(id) => self.udp.get_waiters(id, is_writer),
            SocketKey::Tcp(id) => self.tcp.get_waiters(id, is_writer),
        }
    }

    /// Wakes the foreign wakers that wait for a socket of `group`.
    pub(crate) fn wake_group_waiters(&mut self, executor: &mut Executor, group: TaskGroup) {
        let host = executor.get_incarnation(executor.task_groups.get_owner(group)).host;
        let Some(host) = self.hosts.states.get(host.0 as usize) else { return };
        self.udp.visit_waiters(&host.udp, |waiters| waiters.wake_group(executor, group));
        self.tcp.visit_waiters(&host.tcp, |waiters| waiters.wake_group(executor, group));
    }
}
