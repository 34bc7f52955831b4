//! The tie between a socket and the runtime in which it was created.

use relaysim_core::task::TaskGroup;
use std::ops::Deref;
use std::task::{Context, Poll};
use std::{fmt, io};

/// A socket whose I/O fails once its runtime has shut down. `Deref` is for the operations that need no runtime.
pub(crate) struct Registered<S> {
    socket: S,
    group: TaskGroup,
}

impl<S> Registered<S> {
    /// Panics unless the caller is in a runtime with I/O.
    #[track_caller]
    pub(super) fn new(socket: S) -> io::Result<Self> {
        Ok(Self { socket, group: TaskGroup::require_io()? })
    }

    /// Borrows the socket for a transfer or a wait.
    #[inline(always)]
    pub(super) fn get_for_io(&self) -> io::Result<&S> {
        self.group.check_open().map(|()| &self.socket)
    }

    /// Calls `poll`, which waits for data or a connection, and then for a driver of the runtime.
    #[inline(always)]
    pub(super) fn poll_input<T>(
        &self,
        cx: &mut Context<'_>,
        poll: impl FnOnce(&S, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        self.group.poll_with_driver(
            std::ptr::from_ref(self).addr(),
            cx,
            #[inline(always)]
            |cx| poll(&self.socket, cx),
        )
    }

    /// Calls `poll`, which waits for room in the send buffer, and then for a driver of the runtime.
    #[inline(always)]
    pub(super) fn poll_output<T>(
        &self,
        cx: &mut Context<'_>,
        poll: impl FnOnce(&S, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        // The address of `self` stands for its reading direction.
        self.group.poll_with_driver(std::ptr::from_ref(self).addr() + 1, cx, |cx| poll(&self.socket, cx))
    }

    /// Ties `socket` to the runtime of `self`.
    pub(super) fn with_socket(&self, socket: S) -> Self {
        Self { socket, group: self.group }
    }

    pub(super) fn into_inner(self) -> S {
        self.socket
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
