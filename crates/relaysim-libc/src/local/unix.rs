//! Unix sockets. Data reaches the peer at once, and no fault affects it.

use super::charges::Charges;
use super::combine_events;
use super::{BUFFER_SIZE, LocalFile, Message, Waiters, gather_bytes, get_tables};
use crate::errors::create_error;
use libc::*;
use relaysim_core::net::ReceiveMode;
use relaysim_core::process::call_as_kernel;
use relaysim_core::time::{Timer, get_monotonic_ns};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsStr;
use std::io::{ErrorKind, IoSlice, Result};
use std::net::Shutdown;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::task::Context;

const FAMILY: [u8; 2] = (AF_UNIX as sa_family_t).to_ne_bytes();
/// The kernel's default of `net.unix.max_dgram_qlen`. A queue holds one more.
const MAX_QUEUE_LENGTH: usize = 10;
const RETRY_DELAY_NS: u64 = 1_000_000;
const PIPE_SIZE: usize = 64 << 10;
/// The length of the parts in which Linux queues a write to a stream.
const MAX_PART_LENGTH: usize = 36_544;

/// The bound sockets, by the number of their file or their abstract name.
pub(super) type NameTable = RefCell<BTreeMap<Vec<u8>, Weak<UnixSocket>>>;

#[derive(Default)]
pub(crate) struct UnixSocket {
    socket_type: c_int,
    self_reference: Weak<Self>,
    /// `sun_path` without a terminator. An abstract name starts with a zero byte.
    path: RefCell<Vec<u8>>,
    /// The peer and its path.
    connection: RefCell<Option<(Weak<Self>, Vec<u8>)>>,
    received_bytes: RefCell<VecDeque<u8>>,
    /// The length and the source of each datagram in `received_bytes`.
    datagrams: RefCell<VecDeque<(usize, Vec<u8>)>>,
    charges: RefCell<Charges>,
    /// `None` for the default.
    send_buffer_size: Cell<Option<usize>>,
    /// Whether this is the writing end of a pipe, whose writes have no overhead.
    pub(super) is_pipe: Cell<bool>,
    is_read_closed: Cell<bool>,
    is_write_closed: Cell<bool>,
    /// The peer has closed with unread data, and no receive has reported that.
    is_reset: Cell<bool>,
    /// `None` unless the socket listens.
    backlog: Cell<Option<u32>>,
    accept_queue: RefCell<VecDeque<Rc<Self>>>,
    waiters: Arc<Waiters>,
    writers: Arc<Waiters>,
    /// The sockets that found the receive buffer or the accept queue full.
    blocked_senders: Waiters,
    refusal: RefCell<Option<Refusal>>,
}

/// The latest send, which named a receiver whose queue was full.
///
/// Linux reports a write event after each such call, so a sender that waits for events retries in a busy loop. Here only the
/// first event is immediate, so that virtual time can advance.
struct Refusal {
    receiver: Weak<UnixSocket>,
    is_repeated: bool,
    /// The time of the next write event. A blocking send has none.
    timer: Option<Timer>,
}

fn parse_path(name: &[u8]) -> Result<&[u8]> {
    match name.strip_prefix(&FAMILY) {
        Some(abstract_name @ [0, ..]) => Ok(abstract_name),
        Some(path @ [_, ..]) => Ok(path.split(|&byte| byte == 0).next().unwrap_or(path)),
        _ => create_error(EINVAL),
    }
}

fn format_name(path: &[u8]) -> Vec<u8> {
    [&FAMILY[..], path, if matches!(path, [] | [0, ..]) { &[] } else { &[0] }].concat()
}

/// Returns the key of `path` in the [`NameTable`]. It fails if the path has no file.
fn resolve_path(path: &[u8]) -> Result<Vec<u8>> {
    match path {
        [0, ..] => Ok(path.into()),
        _ => Ok(std::fs::metadata(OsStr::from_bytes(path))?.ino().to_string().into()),
    }
}

fn create_socket_file(path: &[u8]) -> Result<()> {
    let path = std::ffi::CString::new(path)?;
    // SAFETY: the only pointer is a C string.
    match unsafe { syscall(SYS_mknodat, AT_FDCWD as c_long, path.as_ptr(), (S_IFSOCK | 0o777) as c_long, 0_usize) } {
        0 => Ok(()),
        _ => Err(std::io::Error::last_os_error()),
    }
}

fn find_bound_socket(path: &[u8]) -> Result<Option<Rc<UnixSocket>>> {
    Ok(get_tables().unix_names.borrow().get(&resolve_path(path)?).and_then(Weak::upgrade))
}

impl UnixSocket {
    pub(crate) fn new(socket_type: c_int) -> Rc<Self> {
        Rc::new_cyclic(|self_reference| {
            let mut socket = Self::default();
            (socket.socket_type, socket.self_reference) = (socket_type, self_reference.clone());
            socket
        })
    }

    pub(crate) fn create_pair(socket_type: c_int) -> [Rc<Self>; 2] {
        let socket = Self::new(socket_type);
        [socket.create_peer(Vec::new()), socket]
    }

    fn create_peer(&self, path: Vec<u8>) -> Rc<Self> {
        let peer = Self::new(self.socket_type);
        peer.path.replace(path);
        peer.set_peer(self);
        self.set_peer(&peer);
        peer
    }

    fn set_peer(&self, peer: &Self) {
        self.connection.replace(Some((peer.self_reference.clone(), peer.path.borrow().clone())));
    }

    fn find_peer(&self) -> Option<Rc<Self>> {
        self.connection.borrow().as_ref()?.0.upgrade()
    }

    fn find_destination(&self, name: &[u8]) -> Result<Rc<Self>> {
        match find_bound_socket(parse_path(name)?)? {
            Some(socket) if socket.socket_type == self.socket_type => Ok(socket),
            Some(_) => create_error(EPROTOTYPE),
            None => create_error(ECONNREFUSED),
        }
    }

    pub(super) fn has_queued_data(&self) -> bool {
        !self.received_bytes.borrow().is_empty() || !self.datagrams.borrow().is_empty()
    }

    fn get_send_buffer_size(&self) -> usize {
        self.send_buffer_size.get().unwrap_or(BUFFER_SIZE)
    }

    /// Returns how many bytes of a stream this socket can send to `receiver` now, or 0 if no datagram fits.
    fn get_free_size(&self, receiver: &Self) -> usize {
        // A short write to a pipe is atomic, and so is each part of a write to a stream.
        if self.is_pipe.get() {
            return PIPE_SIZE.saturating_sub(receiver.received_bytes.borrow().len()).next_multiple_of(PIPE_BUF);
        }
        // The limit on the length applies neither to the peer of a connected receiver, nor to the receiver itself.
        let has_limit = receiver.connection.borrow().is_none() && !std::ptr::eq(self, receiver);
        if has_limit && receiver.datagrams.borrow().len() > MAX_QUEUE_LENGTH {
            return 0;
        }
        let size = self.get_send_buffer_size();
        size.saturating_sub(receiver.charges.borrow().total_size).next_multiple_of(MAX_PART_LENGTH.min(size / 2))
    }

    /// Fails with `EAGAIN`, and notifies this socket when `receiver` has room.
    fn wait_for_room<T>(&self, receiver: &Self) -> Result<T> {
        receiver.blocked_senders.add_waker(&self.writers.clone().into());
        create_error(EAGAIN)
    }

    /// Whether a repeated [`Refusal`] delays the next write event. It also schedules that event.
    fn is_retry_delayed(&self) -> bool {
        let Some(Refusal { receiver, is_repeated, timer: Some(timer) }) = &mut *self.refusal.borrow_mut() else {
            return false;
        };
        let is_early = timer.deadline_ns() > get_monotonic_ns()
            && timer.poll_elapsed(&mut Context::from_waker(&self.writers.clone().into())).is_pending();
        is_early && *is_repeated && receiver.upgrade().is_some_and(|receiver| self.get_free_size(&receiver) == 0)
    }

    fn close_directions(&self, closes_reading: bool, closes_writing: bool) {
        self.is_read_closed.update(|is_closed| is_closed | closes_reading);
        self.is_write_closed.update(|is_closed| is_closed | closes_writing);
        self.waiters.wake_all();
        self.blocked_senders.wake_all();
    }
}

impl Drop for UnixSocket {
    fn drop(&mut self) {
        if let Some(peer) = self.find_peer().filter(|_| self.socket_type != SOCK_DGRAM) {
            peer.is_reset.update(|is_reset| is_reset || self.has_queued_data());
        }
        for socket in self.accept_queue.take() {
            socket.find_peer().inspect(|peer| peer.is_reset.set(true));
        }
        _ = self.shut_down(Shutdown::Both);
    }
}

impl LocalFile for UnixSocket {
    fn get_events(&self) -> c_int {
        let (is_read_closed, is_write_closed) = (self.is_read_closed.get(), self.is_write_closed.get());
        combine_events([
            (EPOLLIN, is_read_closed || self.has_queued_data() || !self.accept_queue.borrow().is_empty()),
            (EPOLLOUT, is_write_closed || self.find_peer().is_some_and(|peer| self.get_free_size(&peer) > 0)),
            (EPOLLOUT, self.socket_type == SOCK_DGRAM && self.find_peer().is_none() && !self.is_retry_delayed()),
            (EPOLLERR, self.is_reset.get()),
            (EPOLLRDHUP, is_read_closed),
            (EPOLLHUP, is_read_closed && is_write_closed),
        ])
    }

    fn get_waiters(&self) -> &Waiters {
        &self.waiters
    }

    fn get_writers(&self) -> &Waiters {
        // A connected sender can find the queue full without a send of its own.
        if let Some(peer) = self.find_peer().filter(|_| self.socket_type == SOCK_DGRAM) {
            peer.blocked_senders.add_waker(&self.writers.clone().into());
        }
        &self.writers
    }

    fn send_data(&self, buffers: &[IoSlice<'_>], destination: &[u8]) -> Result<usize> {
        let receiver = match self.find_peer() {
            _ if self.is_write_closed.get() => return create_error(EPIPE),
            _ if self.socket_type == SOCK_DGRAM && !destination.is_empty() => self.find_destination(destination)?,
            Some(peer) => peer,
            None => return create_error(if self.connection.take().is_some() { ECONNREFUSED } else { ENOTCONN }),
        };
        if receiver.connection.borrow().as_ref().is_some_and(|(peer, _)| !peer.ptr_eq(&self.self_reference)) {
            return create_error(EPERM);
        }
        let is_repeated = self.refusal.take().is_some();
        let payload = match self.get_free_size(&receiver) {
            _ if receiver.is_read_closed.get() => return create_error(EPIPE),
            0 => {
                let refusal = Refusal { receiver: Rc::downgrade(&receiver), is_repeated, timer: None };
                self.refusal.replace((self.socket_type == SOCK_DGRAM && !destination.is_empty()).then_some(refusal));
                return self.wait_for_room(&receiver);
            }
            free_size if self.socket_type == SOCK_STREAM => gather_bytes(buffers, free_size),
            _ => gather_bytes(buffers, self.get_send_buffer_size() + 1),
        };
        if self.socket_type != SOCK_STREAM && payload.len() > self.get_send_buffer_size() {
            return create_error(EMSGSIZE);
        }
        let name = (self.socket_type != SOCK_STREAM).then(|| self.get_name()).transpose()?;
        call_as_kernel(|| {
            let mut charges = receiver.charges.borrow_mut();
            if let Some(name) = &name {
                charges.add_write(payload.len());
                receiver.datagrams.borrow_mut().push_back((payload.len(), name.clone()));
            } else {
                payload.chunks(MAX_PART_LENGTH).for_each(|part| charges.add_write(part.len()));
            }
            receiver.received_bytes.borrow_mut().extend(&payload);
        });
        receiver.waiters.wake_all();
        Ok(payload.len())
    }

    fn schedule_write_event(&self) {
        let set_timer = |refusal: &mut Refusal| refusal.timer = Some(Timer::new(get_monotonic_ns() + RETRY_DELAY_NS));
        let has_refusal = self.refusal.borrow_mut().as_mut().map(set_timer).is_some();
        if has_refusal && !self.is_retry_delayed() {
            self.writers.wake_all();
        }
    }

    fn receive_data(&self, capacity: usize, mode: ReceiveMode) -> Result<Message> {
        if self.socket_type != SOCK_DGRAM && self.connection.borrow().is_none() {
            return create_error(EINVAL);
        }
        if (self.socket_type == SOCK_SEQPACKET || !self.has_queued_data()) && self.is_reset.take() {
            return create_error(ECONNRESET);
        }
        if !self.has_queued_data() {
            let is_at_end = self.is_read_closed.get() && self.socket_type != SOCK_DGRAM;
            return if is_at_end { Ok(Message::default()) } else { create_error(EAGAIN) };
        }
        let (length, source) = self.datagrams.borrow().front().cloned().unwrap_or((capacity, Vec::new()));
        let payload = Vec::from_iter(self.received_bytes.borrow().iter().take(length).copied());
        if matches!(mode, ReceiveMode::Consume) {
            self.datagrams.borrow_mut().pop_front();
            self.received_bytes.borrow_mut().drain(..payload.len());
            self.charges.borrow_mut().record_read(payload.len());
            self.blocked_senders.wake_all();
            self.find_peer().inspect(|peer| peer.writers.wake_all());
        }
        Ok(Message { payload, source })
    }

    fn set_send_buffer_size(&self, size: usize) {
        self.send_buffer_size.set(Some(size));
        self.writers.wake_all();
    }

    fn take_error(&self) -> c_int {
        if self.is_reset.take() { ECONNRESET } else { 0 }
    }

    fn get_kind(&self) -> Result<(c_int, c_int)> {
        Ok((AF_UNIX, self.socket_type))
    }

    fn get_name(&self) -> Result<Vec<u8>> {
        Ok(format_name(&self.path.borrow()))
    }

    fn get_peer_name(&self) -> Result<Vec<u8>> {
        self.connection.borrow().as_ref().map_or_else(|| create_error(ENOTCONN), |(_, path)| Ok(format_name(path)))
    }

    fn bind_to(&self, name: &[u8]) -> Result<()> {
        let path = parse_path(name)?;
        // As on Linux, the file outlives the socket and its process.
        let is_in_use = match path {
            _ if !self.path.borrow().is_empty() => return create_error(EINVAL),
            [0, ..] => find_bound_socket(path)?.is_some(),
            _ => match create_socket_file(path) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                result => result.is_err(),
            },
        };
        if is_in_use {
            return create_error(EADDRINUSE);
        }
        get_tables().unix_names.borrow_mut().retain(|_, socket| socket.strong_count() > 0);
        get_tables().unix_names.borrow_mut().insert(resolve_path(path)?, self.self_reference.clone());
        self.path.replace(path.into());
        Ok(())
    }

    fn connect_to(&self, name: &[u8]) -> Result<()> {
        let peer = self.find_destination(name)?;
        match peer.backlog.get() {
            _ if self.socket_type == SOCK_DGRAM => self.set_peer(&peer),
            _ if self.connection.borrow().is_some() => return create_error(EISCONN),
            None => return create_error(ECONNREFUSED),
            Some(backlog) if peer.accept_queue.borrow().len() > backlog as usize => return self.wait_for_room(&peer),
            Some(_) => {
                peer.accept_queue.borrow_mut().push_back(self.create_peer(peer.path.borrow().clone()));
                peer.waiters.wake_all();
            }
        }
        self.waiters.wake_all();
        Ok(())
    }

    fn start_listening(&self, backlog: u32) -> Result<()> {
        match self.socket_type {
            SOCK_DGRAM => return create_error(EOPNOTSUPP),
            _ if self.path.borrow().is_empty() || self.connection.borrow().is_some() => return create_error(EINVAL),
            _ => self.backlog.set(Some(backlog.min(SOMAXCONN as u32))),
        }
        Ok(())
    }

    fn accept_connection(&self) -> Result<Rc<dyn LocalFile>> {
        let is_listening = self.backlog.get().is_some() && !self.is_read_closed.get();
        let Some(socket) = self.accept_queue.borrow_mut().pop_front() else {
            return create_error(if is_listening { EAGAIN } else { EINVAL });
        };
        self.blocked_senders.wake_all();
        Ok(socket)
    }

    fn shut_down(&self, direction: Shutdown) -> Result<()> {
        let (closes_reading, closes_writing) = (direction != Shutdown::Write, direction != Shutdown::Read);
        self.close_directions(closes_reading, closes_writing);
        if let Some(peer) = self.find_peer().filter(|_| self.socket_type != SOCK_DGRAM) {
            peer.close_directions(closes_writing, closes_reading);
        }
        Ok(())
    }
}
