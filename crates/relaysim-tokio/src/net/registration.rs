//! The tie between a socket and the runtime in which it was created.

use relaysim_core::net::SocketHandle;
use relaysim_core::task::{NetworkReadiness, ReadReadiness, TaskGroup, with_replaceable_waker};
use std::num::NonZeroU32;
use std::ops::Deref;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Context, Poll, Waker, ready};
use std::{fmt, io};

/// A socket whose I/O fails once its runtime has shut down. `Deref` is for the operations that need no runtime.
pub(crate) struct Registered<S> {
    socket: S,
    group: TaskGroup,
    /// The result of [`TaskGroup::get_turn`] while the socket has no readiness yet, and otherwise 0.
    creation_turn: AtomicU32,
    read_readiness: ReadReadiness,
    network_readiness: NetworkReadiness,
}

impl<S: SocketHandle> Registered<S> {
    /// Panics unless the caller is in a runtime with I/O.
    #[track_caller]
    pub(super) fn new(socket: S) -> io::Result<Self> {
        TaskGroup::require_io().map(|group| Self::create_in_group(socket, group))
    }

    fn create_in_group(socket: S, group: TaskGroup) -> Self {
        let (read_readiness, network_readiness) = (ReadReadiness::default(), NetworkReadiness::new(group));
        Self { socket, group, creation_turn: 0.into(), read_readiness, network_readiness }
    }

    /// As in tokio, makes a new socket not ready until a driver has noticed it.
    pub(super) fn clear_readiness(self) -> Self {
        Self { creation_turn: self.group.get_turn().map_or(0, NonZeroU32::get).into(), ..self }
    }

    #[inline(always)]
    fn poll_first_readiness(&self, waker: Option<&Waker>, is_reader: bool) -> Poll<()> {
        let Some(turn) = NonZeroU32::new(self.creation_turn.load(Relaxed)) else { return Poll::Ready(()) };
        let readiness = self.group.poll_next_turn(turn, waker, is_reader);
        // Another worker can notice the socket before the caller's next attempt.
        if readiness.is_ready() || self.group.has_workers() {
            self.creation_turn.store(0, Relaxed);
        }
        readiness
    }

    /// Calls `poll` as a `poll_*` method that reads. Only the latest such caller is woken.
    #[inline(always)]
    pub(super) fn replace_reader<T>(&self, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
        with_replaceable_waker(self.get_waker_descriptor(), false, poll)
    }

    /// As [`Self::replace_reader`], for a method that writes.
    #[inline(always)]
    pub(super) fn replace_writer<T>(&self, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
        with_replaceable_waker(self.get_waker_descriptor(), true, poll)
    }

    #[inline(always)]
    fn get_waker_descriptor(&self) -> u32 {
        self.socket.get_adopted_descriptor().cast_unsigned()
    }

    /// Borrows the socket for a transfer or a wait.
    #[inline(always)]
    pub(super) fn get_for_io(&self) -> io::Result<&S> {
        if self.poll_first_readiness(None, false).is_pending() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.group.check_open().map(|()| &self.socket)
    }

    /// Calls `read`, which does not wait, unless no driver can have noticed new data.
    #[inline(always)]
    pub(super) fn try_input<T>(&self, read: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.read_readiness.try_read(self.group, read)
    }

    /// Calls `poll`, which waits for data or a connection, and then for a driver of the runtime.
    #[inline(always)]
    pub(super) fn poll_input<T>(
        &self,
        cx: &mut Context<'_>,
        poll: impl FnOnce(&S, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        ready!(self.poll_first_readiness(Some(cx.waker()), true));
        self.read_readiness.reset_turn(self.group);
        self.poll_direction(0, cx, poll)
    }

    /// Calls `poll`, which waits for room in the send buffer, and then for a driver of the runtime.
    #[inline(always)]
    pub(super) fn poll_output<T>(
        &self,
        cx: &mut Context<'_>,
        poll: impl FnOnce(&S, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        ready!(self.poll_first_readiness(Some(cx.waker()), false));
        self.poll_direction(1, cx, poll)
    }

    /// The address of `self` plus `direction_index` identifies the direction to the driver.
    #[inline(always)]
    fn poll_direction<T>(
        &self,
        direction_index: usize,
        cx: &mut Context<'_>,
        poll: impl FnOnce(&S, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let result = self.group.poll_with_driver(
            std::ptr::from_ref(self).addr() + direction_index,
            cx,
            #[inline(always)]
            |cx| poll(&self.socket, cx),
        );
        if result.is_ready() {
            self.network_readiness.record_ready_poll(self.group);
        }
        result
    }

    /// As [`Self::poll_input`] or [`Self::poll_output`], depending on `interest`.
    pub(super) fn poll_interest<T>(
        &self,
        cx: &mut Context<'_>,
        interest: real::io::Interest,
        poll: impl FnOnce(&S, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        self.read_readiness.reset_turn(self.group);
        if interest.is_writable() { self.poll_output(cx, poll) } else { self.poll_input(cx, poll) }
    }

    /// Ties `socket` to the runtime of `self`.
    pub(super) fn with_socket(&self, socket: S) -> Self {
        Self::create_in_group(socket, self.group)
    }
}

impl<S> Deref for Registered<S> {
    type Target = S;

    #[inline(always)]
    fn deref(&self) -> &S {
        &self.socket
    }
}

impl<S: fmt::Debug> fmt::Debug for Registered<S> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.socket.fmt(formatter)
    }
}
