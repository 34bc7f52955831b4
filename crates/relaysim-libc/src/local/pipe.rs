//! A pipe, which is one direction of a stream socket.

use super::combine_events;
use super::{LocalFile, Message, UnixSocket, Waiters};
use crate::errors::create_error;
use libc::{EBADF, EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, SOCK_STREAM, c_int};
use relaysim_core::net::ReceiveMode;
use std::io::{IoSlice, Result};
use std::rc::Rc;

pub(crate) struct PipeEnd {
    socket: Rc<UnixSocket>,
    is_reader: bool,
}

impl PipeEnd {
    /// Returns the reading end and the writing end.
    pub(crate) fn create_pair() -> [Rc<Self>; 2] {
        let [reader, writer] = UnixSocket::create_pair(SOCK_STREAM);
        writer.is_pipe.set(true);
        [(reader, true), (writer, false)].map(|(socket, is_reader)| Rc::new(Self { socket, is_reader }))
    }
}

impl LocalFile for PipeEnd {
    fn get_events(&self) -> c_int {
        let events = self.socket.get_events();
        match self.is_reader {
            true => events & EPOLLHUP | combine_events([(EPOLLIN, self.socket.has_queued_data())]),
            false => events & EPOLLOUT | combine_events([(EPOLLERR, events & EPOLLHUP != 0)]),
        }
    }

    fn get_waiters(&self) -> &Waiters {
        self.socket.get_waiters()
    }

    fn get_writers(&self) -> &Waiters {
        self.socket.get_writers()
    }

    fn get_mode(&self) -> (libc::mode_t, c_int) {
        (libc::S_IFIFO, if self.is_reader { libc::O_RDONLY } else { libc::O_WRONLY })
    }

    fn send_data(&self, buffers: &[IoSlice<'_>], _: &[u8]) -> Result<usize> {
        if self.is_reader { create_error(EBADF) } else { self.socket.send_data(buffers, &[]) }
    }

    fn receive_data(&self, capacity: usize, mode: ReceiveMode) -> Result<Message> {
        if self.is_reader { self.socket.receive_data(capacity, mode) } else { create_error(EBADF) }
    }
}
