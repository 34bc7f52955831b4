//! The handle of a TCP socket.

use crate::executor::IncarnationId;
use crate::network::{Errno, OwnedDescriptor, ReceiveMode, SocketKey, TcpInfo, TcpOption, TcpReadiness, TcpSocketId};
use crate::outcome::reject_usage;
use crate::ownership::with_owner;
use crate::task::blocking::{can_suspend, can_wait};
use crate::timed_wait::block_thread;
use crate::world::{World, try_with_world, update_world, with_world};
use std::fmt::Debug;
use std::future::poll_fn;
use std::io;
use std::io::IoSlice;
use std::mem::ManuallyDrop;
use std::net::{Shutdown, SocketAddr};
use std::panic::Location;
use std::task::{Context, Poll, ready};
use std::time::Duration;

/// A non-blocking TCP socket, in any state, of the incarnation that created it. Errors are Linux's.
///
/// [Example](../../relaysim/runtime/index.html#name-lookup-tcp-and-tasks).
#[derive(Debug)]
pub struct TcpSocket {
    pub(super) id: TcpSocketId,
    pub(super) owner: IncarnationId,
    pub(super) descriptor: OwnedDescriptor,
}

impl TcpSocket {
    /// Creates a socket on the current host.
    #[track_caller]
    pub fn new(is_ipv6: bool) -> io::Result<Self> {
        let owner = with_world(|world| world.executor.get_current_incarnation());
        if owner == IncarnationId::NONE {
            reject_usage(Location::caller(), "the set-up function created a socket; create it inside a host or client");
        }
        with_world(|world| world.network.hosts.acquire_descriptor(&world.executor, owner))?;
        let id = with_live_owner(owner, |world| {
            world.network.tcp.open_socket(&mut world.network.hosts, &world.executor, owner, is_ipv6)
        })?;
        Ok(Self { id, owner, descriptor: OwnedDescriptor::ORIGINAL })
    }

    /// Returns a second handle, which does not close the socket and must not outlive `self`.
    #[doc(hidden)]
    pub fn copy_handle(&self) -> ManuallyDrop<Self> {
        ManuallyDrop::new(Self { ..*self })
    }

    /// Binds the socket. Port 0 selects an ephemeral port.
    pub fn bind(&self, address: SocketAddr) -> io::Result<()> {
        Ok(with_live_owner(self.owner, |world| {
            world.network.bind_tcp_socket(&mut world.timeline, &mut world.executor, self.id, address)
        })??)
    }

    /// Starts to accept connections. The accept queue holds `backlog + 1` of them.
    pub fn listen(&self, backlog: u32) -> io::Result<()> {
        Ok(with_live_owner(self.owner, |world| {
            world.network.listen_on_tcp_socket(&mut world.timeline, &mut world.executor, self.id, backlog)
        })??)
    }

    /// Waits for a connection, and returns it with the address of its peer.
    pub fn poll_accept(&self, context: &mut Context<'_>) -> Poll<io::Result<(Self, SocketAddr)>> {
        with_live_owner(self.owner, |world| {
            let (id, peer) =
                ready!(world.network.poll_tcp_accept(&mut world.executor, self.id, self.owner, context.waker()))?;
            world.charge_packet_cost(0);
            Poll::Ready(Ok((Self { id, owner: self.owner, descriptor: OwnedDescriptor::ORIGINAL }, peer)))
        })?
    }

    /// Sends a SYN to `peer`. [`Self::poll_connect`] returns the result of the handshake.
    pub fn start_connect(&self, peer: SocketAddr) -> io::Result<()> {
        Ok(with_live_owner(self.owner, |world| {
            world.network.connect_tcp_socket(&mut world.timeline, &mut world.executor, self.id, peer)
        })??)
    }

    /// Waits for the end of the handshake.
    pub fn poll_connect(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_readiness(context, |readiness| readiness.is_writable))?;
        Poll::Ready(self.take_error()?.map_or(Ok(()), Err))
    }

    /// Ends one direction of the connection, or both. Ending the reading direction of a listener stops it.
    pub fn shutdown(&self, direction: Shutdown) -> io::Result<()> {
        Ok(with_live_owner(self.owner, |world| {
            world.network.shut_down_tcp_socket(&mut world.timeline, &mut world.executor, self.id, direction)
        })??)
    }

    /// Ends the writing direction from `Drop` code. Like a drop, it is valid after the end of the process or the run.
    pub fn shut_down_on_drop(&self) {
        try_with_world(|world| {
            world.executor.get_incarnation(self.owner).is_alive.then(|| {
                world.network.shut_down_tcp_socket(&mut world.timeline, &mut world.executor, self.id, Shutdown::Write)
            })
        });
    }

    /// `getsockname`.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(with_live_owner(self.owner, |world| world.network.tcp.get_local_address(&world.network.addresses, self.id))?)
    }

    /// `getpeername`. It fails once the connection has ended.
    pub fn peer_addr(&self) -> io::Result<SocketAddr> {
        Ok(with_live_owner(self.owner, |world| {
            world.network.tcp.get_tcp_peer_address(&world.network.addresses, self.id)
        })??)
    }

    /// Returns and clears the pending error, as `SO_ERROR` does.
    pub fn take_error(&self) -> io::Result<Option<io::Error>> {
        Ok(with_live_owner(self.owner, |world| world.network.tcp.take_error(self.id))?.map(Into::into))
    }

    /// `getsockopt`.
    pub fn get_option(&self, option: TcpOption) -> io::Result<u32> {
        with_live_owner(self.owner, |world| world.network.tcp.get_option(self.id, option))?
    }

    /// `setsockopt`.
    pub fn set_option(&self, option: TcpOption, value: u32) -> io::Result<()> {
        Ok(with_live_owner(self.owner, |world| {
            world.network.set_tcp_option(&mut world.timeline, &mut world.executor, self.id, option, value)
        })??)
    }

    /// `SO_LINGER`.
    pub fn linger(&self) -> io::Result<Option<Duration>> {
        let seconds = with_live_owner(self.owner, |world| world.network.tcp.get_linger_seconds(self.id))?;
        Ok(seconds.map(|seconds| Duration::from_secs(seconds.into())))
    }

    /// Sets `SO_LINGER`, in whole seconds. With zero, closing resets the connection. Otherwise it blocks the
    /// thread for at most `duration`, until the peer has acknowledged everything.
    pub fn set_linger(&self, duration: Option<Duration>) -> io::Result<()> {
        let seconds = duration.map(|duration| duration.as_secs().min(i32::MAX as u64) as u32);
        Ok(with_live_owner(self.owner, |world| world.network.tcp.set_linger_seconds(self.id, seconds))?)
    }

    /// `TCP_INFO`, and the lengths of the queues.
    pub fn get_info(&self) -> io::Result<TcpInfo> {
        Ok(with_live_owner(self.owner, |world| world.network.tcp.get_info(&world.timeline, self.id))?)
    }

    /// Clears [`TcpReadiness::has_error`], as tokio does when an operation that waited for it would block.
    pub fn clear_error_readiness(&self) {
        _ = with_live_owner(self.owner, |world| world.network.tcp.clear_error_readiness(self.id));
    }

    /// Sets [`TcpReadiness::is_assumed_readable`].
    pub fn set_assumed_readable(&self, is_assumed: bool) {
        _ = with_live_owner(self.owner, |world| world.network.tcp.set_assumed_readable(self.id, is_assumed));
    }

    /// Returns the current readiness.
    pub fn get_readiness(&self) -> io::Result<TcpReadiness> {
        Ok(with_live_owner(self.owner, |world| world.network.tcp.get_tcp_readiness(&world.network.hosts, self.id))?)
    }

    /// Waits until `is_expected` accepts the socket's readiness. Any number of tasks may wait.
    pub fn poll_readiness(
        &self,
        context: &mut Context<'_>,
        is_expected: impl FnOnce(TcpReadiness) -> bool,
    ) -> Poll<io::Result<TcpReadiness>> {
        with_live_owner(self.owner, |world| {
            world.network.tcp.poll_readiness(
                &world.network.hosts,
                &mut world.executor,
                self.id,
                context.waker(),
                is_expected,
            )
        })
        // A process never observes the closing of its sockets at its own end.
        .unwrap_or(Poll::Pending)
    }

    /// As [`Self::try_read`], for a `copy` that does not call the simulator.
    #[doc(hidden)]
    #[inline]
    pub fn try_read_in_place(
        &self,
        mode: ReceiveMode,
        max_length: usize,
        copy: impl FnMut(&[u8]),
    ) -> io::Result<usize> {
        Ok(with_live_owner(self.owner, |world| {
            world
                .network
                .read_tcp_socket(&mut world.timeline, &mut world.executor, self.id, mode, max_length, copy)
                .inspect(|&length| world.charge_packet_cost(length))
        })??)
    }

    /// As [`Self::poll_read`], for a `copy` that does not call the simulator. `target_address` is a hint of where it writes.
    #[doc(hidden)]
    #[inline]
    pub fn poll_read_in_place(
        &self,
        context: &mut Context<'_>,
        mode: ReceiveMode,
        target_address: usize,
        max_length: usize,
        copy: impl FnMut(&[u8]),
    ) -> Poll<io::Result<usize>> {
        with_live_owner(self.owner, |world| {
            world.network.tcp.record_read(&world.executor, self.id, target_address, max_length);
            ready!(world.network.tcp.poll_readable(&mut world.executor, self.id, context.waker()));
            let length = world.network.read_tcp_socket(
                &mut world.timeline,
                &mut world.executor,
                self.id,
                mode,
                max_length,
                copy,
            )?;
            // A short read shows tokio that the socket is empty.
            world.network.tcp.set_assumed_readable(self.id, length == max_length);
            world.charge_packet_cost(length);
            Poll::Ready(Ok(length))
        })?
    }

    /// Appends as much of `buffers` to the send buffer as fits.
    pub fn try_write(&self, buffers: &[IoSlice<'_>]) -> io::Result<usize> {
        Ok(with_live_owner(self.owner, |world| {
            world
                .network
                .write_tcp_socket(&mut world.timeline, &mut world.executor, self.id, buffers)
                .inspect(|&length| world.charge_packet_cost(length))
        })??)
    }

    /// As [`Self::try_write`], but a short last segment waits for more data, as with `MSG_MORE`.
    pub fn try_write_corked(&self, buffers: &[IoSlice<'_>]) -> io::Result<usize> {
        Ok(with_live_owner(self.owner, |world| {
            world
                .network
                .write_corked_tcp_socket(&mut world.timeline, &mut world.executor, self.id, buffers)
                .inspect(|&length| world.charge_packet_cost(length))
        })??)
    }

    /// As [`Self::try_write`], but waits for room in the send buffer or an error.
    pub fn poll_write(&self, context: &mut Context<'_>, buffers: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        with_live_owner(self.owner, |world| {
            let length = ready!(world.network.poll_tcp_write(
                &mut world.timeline,
                &mut world.executor,
                self.id,
                context.waker(),
                buffers
            ))?;
            world.charge_packet_cost(length);
            Poll::Ready(Ok(length))
        })?
    }
}

impl Drop for TcpSocket {
    fn drop(&mut self) {
        let Self { id, owner, descriptor } = *self;
        // Returns how long the caller lingers.
        let close = move |World { network, timeline, executor, .. }: &mut World| {
            network
                .descriptors
                .release_socket(&mut network.hosts, executor, SocketKey::Tcp(id), owner, descriptor)
                .then_some(())?;
            let linger_seconds = network.tcp.get_linger_seconds(id);
            network.close_tcp_socket(timeline, executor, id);
            linger_seconds.filter(|&seconds| seconds > 0 && executor.get_current_incarnation() == owner)
        };
        if !can_suspend() {
            return update_world(close);
        }
        if let Some(seconds) = with_world(close).filter(|_| can_wait() && !std::thread::panicking()) {
            let end = poll_fn(|context| {
                with_world(|world| world.network.tcp.poll_close(&mut world.executor, id, context.waker()))
            });
            block_thread(end, Some(Duration::from_secs(seconds.into())));
        }
    }
}

/// Runs `operation`, unless this is `Drop` code of a dead process, whose sockets are already closed.
#[inline(always)]
pub(super) fn with_live_owner<T>(owner: IncarnationId, operation: impl FnOnce(&mut World) -> T) -> Result<T, Errno> {
    with_owner(owner, "TCP socket", |world| {
        if world.executor.get_incarnation(owner).is_alive { Ok(operation(world)) } else { Err(Errno::NotConnected) }
    })
}
