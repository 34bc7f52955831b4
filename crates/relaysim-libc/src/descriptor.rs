//! What a simulated descriptor names, its readiness, and the waits of blocking calls.

use crate::errors::{convert_result, create_error, require_virtual_std};
use crate::local::{self, OpenFile, combine_events};
use libc::*;
use relaysim_core::net::{DescriptorSettings, QueuedReader, Socket};
use relaysim_core::process::{block_thread, is_std_virtualized};
use relaysim_core::signal::{Interrupted, block_interruptibly};
use std::future::poll_fn;
use std::io::{self, ErrorKind::WouldBlock};
use std::ops::ControlFlow;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Read = EPOLLIN as isize,
    Write = EPOLLOUT as isize,
}

/// When a blocking call continues after a signal handler, instead of failing with `EINTR`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Restart {
    Always,
    /// If the handler has `SA_RESTART`, and the call has no timeout.
    OnRequest,
    Never,
}

/// A reference to what a descriptor names.
pub(crate) enum Target {
    Network(Socket),
    Local(Rc<OpenFile>),
}

/// The numbers of network sockets follow those of local files.
pub(crate) fn is_simulated(descriptor: c_int) -> bool {
    descriptor >= local::DESCRIPTORS.start
}

/// Calls `operation` with the target of `descriptor`, and converts the result to libc's convention.
#[inline]
pub(crate) fn with_target<T: From<i8>>(descriptor: c_int, operation: impl FnOnce(&Target) -> io::Result<T>) -> T {
    convert_result(Target::require(descriptor).and_then(|target| operation(&target)))
}

#[cold]
#[inline(never)]
fn block_uninterruptibly(poll: &mut dyn FnMut(&mut Context<'_>) -> Poll<()>, timeout: Option<Duration>) {
    block_thread(poll_fn(poll), timeout);
}

impl Target {
    #[inline]
    pub(crate) fn find(descriptor: c_int) -> Option<Self> {
        Socket::find(descriptor).map(Self::Network).or_else(|| local::find_file(descriptor).map(Self::Local))
    }

    #[inline]
    pub(crate) fn require(descriptor: c_int) -> io::Result<Self> {
        Self::find(descriptor).map_or_else(|| create_error(EBADF), Ok)
    }

    /// Takes over the reference that `descriptor` holds.
    pub(crate) fn take(descriptor: c_int) -> Option<Self> {
        Socket::from_descriptor(descriptor).map(Self::Network).or_else(|| local::take_file(descriptor).map(Self::Local))
    }

    pub(crate) fn into_duplicate(self) -> io::Result<c_int> {
        match self {
            Self::Network(socket) => socket.into_duplicate(),
            Self::Local(local) => Ok(local::add_descriptor(local)),
        }
    }

    #[inline]
    pub(crate) fn with_settings<T>(&self, access: impl FnOnce(&mut DescriptorSettings) -> T) -> T {
        match self {
            Self::Network(socket) => socket.with_settings(access),
            Self::Local(local) => access(&mut local.settings.borrow_mut()),
        }
    }

    pub(crate) fn is_blocking(&self) -> bool {
        self.with_settings(|settings| settings.is_blocking)
    }

    /// Returns the `S_IFMT` bits and the `O_ACCMODE` bits.
    pub(crate) fn get_mode(&self) -> (mode_t, c_int) {
        if let Self::Local(local) = self { local.file.get_mode() } else { (S_IFSOCK, O_RDWR) }
    }

    pub(crate) fn is_socket(&self) -> bool {
        !matches!(self, Self::Local(local) if local.file.get_kind().is_err())
    }

    /// Whether a receive with `flags` returns 0 instead of waiting, because a UDP socket has been shut down.
    pub(crate) fn is_receive_cancelled(&self, flags: c_int) -> bool {
        flags & MSG_DONTWAIT == 0 && self.with_settings(|settings| settings.is_blocking && settings.is_read_shut_down)
    }

    /// Calls [`Socket::wait_for_own_packets`], if `std` is virtual.
    pub(crate) fn wait_for_own_packets(&self) -> bool {
        matches!(self, Self::Network(socket) if is_std_virtualized() && socket.wait_for_own_packets())
    }

    pub(crate) fn is_stream(&self) -> bool {
        match self {
            Self::Network(socket) => matches!(socket, Socket::Tcp(_)),
            Self::Local(local) => matches!(local.file.get_kind(), Ok((_, SOCK_STREAM))),
        }
    }

    /// Whether a call with the `MSG_*` values in `flags` waits instead of failing with `EAGAIN`.
    pub(crate) fn may_wait(&self, flags: c_int) -> bool {
        flags & MSG_DONTWAIT == 0 && self.is_blocking()
    }

    /// Returns `SO_RCVTIMEO` or `SO_SNDTIMEO`.
    pub(crate) fn get_timeout(&self, direction: Direction) -> Option<Duration> {
        let timeout_us =
            self.with_settings(|settings| settings.timeouts_us[usize::from(matches!(direction, Direction::Write))]);
        (timeout_us > 0).then(|| Duration::from_micros(timeout_us))
    }

    /// Returns the `EPOLL*` flags that hold now. Those of `poll` have the same values.
    #[inline(never)]
    pub(crate) fn get_events(&self) -> c_int {
        let readiness = match self {
            Self::Network(socket) => socket.get_readiness(),
            Self::Local(local) => return local.file.get_events(),
        };
        combine_events([
            (EPOLLIN, readiness.is_readable),
            (EPOLLOUT, readiness.is_writable),
            (EPOLLRDHUP, readiness.is_read_closed),
            (EPOLLHUP, readiness.is_closed),
            (EPOLLERR, readiness.has_error),
        ])
    }

    /// Wakes `waker` at the next event that can set one of `events`, even if that flag is already set.
    #[inline(never)]
    pub(crate) fn watch_events(&self, events: c_int, waker: &Waker) {
        match self {
            Self::Network(socket) => {
                // An error or a close wakes both kinds of waiters.
                let is_writer = events & EPOLLOUT != 0;
                socket.watch_readiness(is_writer, waker);
                if is_writer && events & (EPOLLIN | EPOLLRDHUP) != 0 {
                    socket.watch_readiness(false, waker);
                }
            }
            Self::Local(local) => {
                local.file.get_waiters().add_waker(waker);
                if events & EPOLLOUT != 0 {
                    local.file.get_writers().add_waker(waker);
                }
            }
        }
    }

    /// Calls `operation`. If the call [may wait](Self::may_wait), repeats it until the socket's timeout.
    #[inline]
    pub(crate) fn call_blocking<T>(
        &self,
        direction: Direction,
        flags: c_int,
        mut operation: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        match operation() {
            Err(error) if error.kind() == WouldBlock && self.may_wait(flags) => {
                self.wait_and_retry(direction, operation)
            }
            result => result,
        }
    }

    /// Continues [`Self::call_blocking`] after `operation` has failed with `EAGAIN`.
    fn wait_and_retry<T>(&self, direction: Direction, operation: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        self.wait_for_result(direction, self.get_timeout(direction), Restart::OnRequest, true, operation)
            .unwrap_or_else(|| create_error(EAGAIN))
    }

    /// Calls `transfer` with the length so far, until that is `total_length`, the call fails or the timeout has passed.
    ///
    /// Only the first part can report an error. Later, an error stays pending for the next system call.
    #[inline]
    pub(crate) fn transfer_parts(
        &self,
        direction: Direction,
        flags: c_int,
        total_length: usize,
        mut transfer: impl FnMut(usize) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let mut length = match transfer(0) {
            Ok(length) if (1..total_length).contains(&length) => length,
            Err(error) if error.kind() == WouldBlock && self.may_wait(flags) && total_length == 0 => {
                return self.wait_and_retry(direction, || transfer(0));
            }
            Err(error) if error.kind() == WouldBlock && self.may_wait(flags) => 0,
            result => return result,
        };
        // Linux restarts the timeout for each buffer of a write to a Unix stream.
        let restarts_timeout = matches!((self, direction), (Self::Local(_), Direction::Write));
        let mut transfer_remainder = || {
            while length == 0 || length < total_length && self.get_events() & EPOLLERR == 0 {
                match transfer(length)? {
                    0 => break,
                    part_length => length += part_length,
                }
                if restarts_timeout {
                    return Ok(ControlFlow::Continue(()));
                }
            }
            Ok(ControlFlow::Break(()))
        };
        loop {
            match self.call_blocking(direction, flags, &mut transfer_remainder) {
                Ok(ControlFlow::Continue(())) => {}
                result => return if length == 0 { result.map(|_| 0) } else { Ok(length) },
            }
        }
    }

    /// Blocks the thread until `operation` would not block. Returns `None` after `timeout`.
    pub(crate) fn retry_operation<T>(
        &self,
        direction: Direction,
        timeout: Option<Duration>,
        restart: Restart,
        operation: impl FnMut() -> io::Result<T>,
    ) -> Option<io::Result<T>> {
        self.wait_for_result(direction, timeout, restart, false, operation)
    }

    /// As [`Self::retry_operation`]. If `has_failed`, it waits before the first call of `operation`.
    #[inline(always)]
    fn wait_for_result<T>(
        &self,
        direction: Direction,
        timeout: Option<Duration>,
        restart: Restart,
        has_failed: bool,
        mut operation: impl FnMut() -> io::Result<T>,
    ) -> Option<io::Result<T>> {
        let mut result = None;
        let mut attempt = || {
            result = Some(operation()).filter(|result| !result.as_ref().is_err_and(|error| error.kind() == WouldBlock));
            result.is_some()
        };
        match self.wait_for_attempt(direction, timeout, restart, has_failed, &mut attempt) {
            Ok(()) => result,
            Err(Interrupted) => Some(create_error(EINTR)),
        }
    }

    /// Waits until `attempt` returns true, or for `timeout`. Its frame is small, because no result passes through it.
    #[inline(never)]
    fn wait_for_attempt(
        &self,
        direction: Direction,
        timeout: Option<Duration>,
        restart: Restart,
        mut has_failed: bool,
        attempt: &mut dyn FnMut() -> bool,
    ) -> Result<(), Interrupted> {
        require_virtual_std("a call on a blocking socket would block the simulation");
        let reader = match (self, direction) {
            (Self::Network(socket), Direction::Read) => QueuedReader::new(socket),
            _ => None,
        };
        let mut poll_attempt = |context: &mut Context<'_>| {
            if !std::mem::take(&mut has_failed) && attempt() {
                return Poll::Ready(());
            }
            if reader.as_ref().is_none_or(QueuedReader::is_first) {
                self.watch_events(direction as c_int, context.waker());
            }
            Poll::Pending
        };
        let result = if restart == Restart::Always {
            block_uninterruptibly(&mut poll_attempt, timeout);
            Ok(())
        } else {
            let is_restartable = restart == Restart::OnRequest && timeout.is_none();
            block_interruptibly(poll_fn(&mut poll_attempt), timeout, is_restartable).map(|_| ())
        };
        if let Some(next_reader) = reader.and_then(QueuedReader::leave_queue) {
            if self.get_events() & !EPOLLOUT != 0 || self.with_settings(|settings| settings.is_read_shut_down) {
                next_reader.wake();
            } else {
                self.watch_events(EPOLLIN, &next_reader);
            }
        }
        result
    }
}
