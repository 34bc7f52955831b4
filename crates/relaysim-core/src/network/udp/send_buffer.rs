//! The send buffer of a UDP socket. As in Linux, a datagram occupies it until it leaves the queue of its own host.

use super::UdpTable;
use super::options::SocketOption;
use super::{SocketId, get_charged_size};
use crate::executor::{Executor, WaiterList};
use crate::network::errno::Errno;
use crate::network::packet::PacketHeader;
use std::task::{Poll, Waker};

#[derive(Default)]
pub(super) struct SendBuffer {
    queued_size: u32,
    /// Set from when the buffer fills until it is half empty.
    is_blocked: bool,
    /// The `send_index` of its first datagram. An earlier one belongs to a closed socket with the same identifier.
    first_send_index: Option<u64>,
    pub(super) writers: WaiterList,
}

impl UdpTable {
    /// Accounts for a datagram that has entered its host's queue.
    pub(in crate::network) fn charge_send_buffer(&mut self, socket: SocketId, header: &PacketHeader) {
        let capacity = self.get_option(socket, SocketOption::SendBufferSize);
        let state = self.socket_mut(socket);
        let buffer = state.send_buffer.get_or_insert_default();
        buffer.first_send_index.get_or_insert(header.get_send_index());
        buffer.queued_size += get_charged_size(header.length);
        if buffer.queued_size >= capacity {
            (state.send_error, buffer.is_blocked) = (Some(Errno::WouldBlock), true);
        }
    }

    /// Accounts for a datagram that has left its host's queue.
    pub(in crate::network) fn release_send_buffer(
        &mut self,
        executor: &mut Executor,
        socket: SocketId,
        header: &PacketHeader,
    ) {
        let capacity = self.get_option(socket, SocketOption::SendBufferSize);
        let state = self.socket_mut(socket);
        if let Some(buffer) = &mut state.send_buffer
            && buffer.first_send_index.is_some_and(|index| index <= header.get_send_index())
        {
            buffer.queued_size -= get_charged_size(header.length);
            if buffer.queued_size < capacity / 2 && std::mem::take(&mut buffer.is_blocked) {
                state.send_error.take_if(|error| *error == Errno::WouldBlock);
                buffer.writers.wake_all(executor);
            }
        }
    }

    pub(crate) fn get_queue_lengths(&self, socket: SocketId) -> [u32; 2] {
        let state = self.socket(socket);
        let used_size = state.send_buffer.as_ref().map_or(0, |buffer| buffer.queued_size);
        [state.queue.front().map_or(0, |packet| packet.length.into()), used_size]
    }

    pub(crate) fn poll_writable(&mut self, executor: &mut Executor, socket: SocketId, waker: &Waker) -> Poll<()> {
        let state = self.socket_mut(socket);
        if state.send_error != Some(Errno::WouldBlock) {
            return executor.poll_budget(waker);
        }
        state.send_buffer.get_or_insert_default().writers.register(executor, waker);
        Poll::Pending
    }
}
