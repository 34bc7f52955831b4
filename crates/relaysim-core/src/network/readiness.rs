//! The state and the events of a socket as `poll` and `epoll` see them, and the events of a host's addresses.

use super::Network;
use super::descriptor::SocketKey;
use super::tcp::TcpReadiness;
use crate::executor::{Executor, TaskGroup, WaiterList};
use crate::timeline::Timeline;
use relaysim_model::{EventKind, HostId};
use std::task::Waker;

impl Network {
    /// Whether the current poll has sent the socket a loopback packet, which is still in flight.
    pub(crate) fn awaits_current_poll(&self, timeline: &crate::timeline::Timeline, key: SocketKey) -> bool {
        match key {
            SocketKey::Udp(id) => self.udp.awaits_current_poll(timeline, id),
            SocketKey::Tcp(id) => self.tcp.awaits_current_poll(timeline, id),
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
        self.udp.iterate_waiters().chain(self.tcp.iterate_waiters()).for_each(|list| list.wake_group(executor, group));
    }

    pub(crate) fn watch_addresses(&mut self, executor: &mut Executor, waker: &Waker) {
        self.address_watchers.entry(executor.get_current_host()).or_default().register(executor, waker);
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
        if let Some(watchers) = self.address_watchers.get_mut(&host) {
            watchers.wake_all(executor);
        }
    }
}
