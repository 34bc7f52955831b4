//! What the lookahead learns from a process's reads and writes. Nothing here affects a result.

use super::{SocketState, TcpSocketId, TcpTable};
use crate::executor::Executor;
use std::io::IoSlice;

pub(super) const NO_INDEX: u32 = u32::MAX;

/// How the process last used a socket.
pub(super) struct UsageHints {
    pub(super) read_address: usize,
    pub(super) write_address: usize,
    pub(super) read_capacity: u32,
    pub(super) reader_slot_index: u32,
    pub(super) writer_slot_index: u32,
    /// The socket that was written first after the last read of data.
    pub(super) output_socket: TcpSocketId,
}

impl UsageHints {
    pub(super) const NONE: Self = Self {
        read_address: 0,
        write_address: 0,
        read_capacity: 0,
        reader_slot_index: NO_INDEX,
        writer_slot_index: NO_INDEX,
        output_socket: TcpSocketId(NO_INDEX),
    };
}

impl TcpTable {
    #[inline(always)]
    pub(super) fn record_write(&mut self, executor: &Executor, id: TcpSocketId, buffers: &[IoSlice<'_>]) {
        if !self.is_prefetched() {
            return;
        }
        self.prefetch_socket(id);
        if let Some(input) = self.input_socket.take().and_then(|input| self.sockets.get_mut(input.0 as usize)) {
            input.hints.output_socket = id;
        }
        let hints = &mut self.socket_mut(id).hints;
        hints.write_address = buffers.first().map_or(0, |buffer| buffer.as_ptr().addr());
        hints.writer_slot_index = executor.get_current_slot_index();
    }

    /// Records that the current task reads from the socket `id` into `capacity` bytes at `address`.
    #[inline(always)]
    pub(crate) fn record_read(&mut self, executor: &Executor, id: TcpSocketId, address: usize, capacity: usize) {
        if self.is_prefetched() {
            let SocketState { hints, connection, .. } = self.socket_mut(id);
            (hints.read_address, hints.read_capacity) = (address, capacity as u32);
            hints.reader_slot_index = executor.get_current_slot_index();
            if connection.get_readiness().is_readable {
                self.input_socket = Some(id);
            }
        }
    }
}
