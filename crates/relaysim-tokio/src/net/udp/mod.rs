//! UDP sockets: creation, sending and readiness.
//!
//! The per-datagram methods return a `poll_fn` closure, because an `async fn` stores each argument twice.

mod options;
mod receive;

use super::address::sealed::Target;
use super::address::{ToSocketAddrs, create_input_error, resolve_target, try_each_address};
use crate::net::registration::Registered;
use crate::unsupported::fail_unsupported;
use real::io::{Interest, Ready};
use relaysim_core::task::poll_budget;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::{fmt, io};

/// A UDP socket of the incarnation that bound it.
pub struct UdpSocket {
    pub(super) socket: Registered<relaysim_core::net::UdpSocket>,
}

impl UdpSocket {
    /// Binds to the first address of `address` that is available.
    pub async fn bind<A: ToSocketAddrs>(address: A) -> io::Result<Self> {
        let socket = try_each_address(address.to_target()?, relaysim_core::net::UdpSocket::bind).await?;
        Ok(Self { socket: Registered::new(socket)?.clear_readiness() })
    }

    /// Sets the default destination, and filters out datagrams from any other source.
    pub async fn connect<A: ToSocketAddrs>(&self, peer: A) -> io::Result<()> {
        try_each_address(peer.to_target()?, |address| self.socket.connect(address)).await
    }

    /// Returns the bound address.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Returns the address that [`Self::connect`] set.
    pub fn peer_addr(&self) -> io::Result<SocketAddr> {
        self.socket.peer_addr()
    }

    /// Returns and clears `SO_ERROR`.
    pub fn take_error(&self) -> io::Result<Option<io::Error>> {
        self.socket.take_error()
    }

    /// Sends `payload` to the connected peer.
    #[inline]
    pub fn send(&self, payload: &[u8]) -> impl Future<Output = io::Result<usize>> {
        poll_fn(move |cx| self.poll_datagram(cx, payload, None))
    }

    /// The polling form of [`Self::send`].
    #[inline]
    pub fn poll_send(&self, cx: &mut Context<'_>, payload: &[u8]) -> Poll<io::Result<usize>> {
        self.socket.replace_writer(|| self.poll_datagram(cx, payload, None))
    }

    /// The non-blocking form of [`Self::send`].
    #[inline]
    pub fn try_send(&self, payload: &[u8]) -> io::Result<usize> {
        self.socket.get_for_io()?.try_send(payload, None)
    }

    /// Sends `payload` to the first address of `destination`.
    #[inline]
    pub fn send_to<A: ToSocketAddrs>(&self, payload: &[u8], destination: A) -> impl Future<Output = io::Result<usize>> {
        // Boxed, so that the lookup's state adds one pointer to the future.
        let mut lookup = None;
        poll_inline(
            #[inline(always)]
            move |cx| {
                let address = match destination.to_target()? {
                    Target::Address(address) => address,
                    Target::List(addresses) => get_first_address(addresses)?,
                    Target::Name(name, port) => {
                        let future =
                            lookup.get_or_insert_with(|| Box::pin(resolve_first_address(name.to_owned(), port)));
                        ready!(future.as_mut().poll(cx)).inspect(|_| lookup = None)?
                    }
                };
                self.poll_datagram(cx, payload, Some(address))
            },
        )
    }

    /// The polling form of [`Self::send_to`].
    #[inline]
    pub fn poll_send_to(
        &self,
        cx: &mut Context<'_>,
        payload: &[u8],
        destination: SocketAddr,
    ) -> Poll<io::Result<usize>> {
        self.socket.replace_writer(|| self.poll_datagram(cx, payload, Some(destination)))
    }

    /// Sends `payload`, or waits for room in the send buffer.
    #[inline(always)]
    fn poll_datagram(
        &self,
        cx: &mut Context<'_>,
        payload: &[u8],
        destination: Option<SocketAddr>,
    ) -> Poll<io::Result<usize>> {
        self.socket.poll_output(
            cx,
            #[inline(always)]
            |socket, cx| {
                ready!(poll_budget(cx));
                match socket.try_send(payload, destination) {
                    Ok(length) => Poll::Ready(Ok(length)),
                    Err(error) => self.poll_send_error(cx, error).map(Err),
                }
            },
        )
    }

    #[cold]
    #[inline(never)]
    fn poll_send_error(&self, cx: &mut Context<'_>, error: io::Error) -> Poll<io::Error> {
        if error.kind() == io::ErrorKind::WouldBlock {
            ready!(self.socket.poll_writable(cx));
        }
        Poll::Ready(error)
    }

    /// The non-blocking form of [`Self::send_to`].
    #[inline]
    pub fn try_send_to(&self, payload: &[u8], destination: SocketAddr) -> io::Result<usize> {
        self.socket.get_for_io()?.try_send(payload, Some(destination))
    }

    /// Waits until the socket is ready for a part of `interest`, which must include reading, writing or errors.
    pub async fn ready(&self, interest: Interest) -> io::Result<Ready> {
        if !interest.is_readable() && !interest.is_writable() && !interest.is_error() {
            fail_unsupported(&format!("net::UdpSocket::ready({interest:?})"));
        }
        let poll_readiness = |cx: &mut Context<'_>| {
            let mut readiness = Ready::EMPTY;
            if interest.is_readable() && self.socket.poll_readable(cx).is_ready() {
                readiness |= Ready::READABLE;
            }
            if interest.is_writable() && self.socket.poll_writable(cx).is_ready() {
                readiness |= Ready::WRITABLE;
            }
            if interest.is_error() && self.socket.poll_error(cx).is_ready() {
                readiness |= Ready::ERROR;
            }
            if readiness.is_empty() { Poll::Pending } else { Poll::Ready(Ok(readiness)) }
        };
        poll_fn(|cx| self.socket.poll_interest(cx, interest, |_, cx| poll_readiness(cx))).await
    }

    /// Waits until a datagram is queued. An ICMP error does not end the wait.
    #[inline]
    pub fn readable(&self) -> impl Future<Output = io::Result<()>> {
        poll_fn(move |cx| self.socket.poll_input(cx, |socket, cx| socket.poll_readable(cx).map(Ok)))
    }

    /// The polling form of [`Self::readable`].
    #[inline]
    pub fn poll_recv_ready(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.replace_reader(|| self.socket.poll_input(cx, |socket, cx| socket.poll_readable(cx).map(Ok)))
    }

    /// Waits until a send would not block.
    #[inline]
    pub fn writable(&self) -> impl Future<Output = io::Result<()>> {
        poll_fn(move |cx| self.socket.poll_output(cx, |socket, cx| socket.poll_writable(cx).map(Ok)))
    }

    /// The polling form of [`Self::writable`].
    #[inline]
    pub fn poll_send_ready(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.replace_writer(|| self.socket.poll_output(cx, |socket, cx| socket.poll_writable(cx).map(Ok)))
    }

    /// Calls `operation`. Readiness may be spurious in tokio too, so `operation` must handle an empty queue.
    pub fn try_io<R>(&self, interest: Interest, operation: impl FnOnce() -> io::Result<R>) -> io::Result<R> {
        self.run_io(interest, operation)
    }

    define_async_io!();
}

/// As `poll_fn`, but always inlined into the caller. Otherwise a `SocketAddr` crosses the call in memory, where it is
/// stored by field and loaded whole, which defeats store forwarding.
#[inline(always)]
fn poll_inline<T>(poll: impl FnMut(&mut Context<'_>) -> Poll<T>) -> impl Future<Output = T> {
    pin_project_lite::pin_project! {
        struct InlinePollFn<F> {
            poll: F,
        }
    }
    impl<T, F: FnMut(&mut Context<'_>) -> Poll<T>> Future for InlinePollFn<F> {
        type Output = T;

        #[inline(always)]
        fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<T> {
            (self.project().poll)(cx)
        }
    }
    InlinePollFn { poll }
}

async fn resolve_first_address(name: String, port: u16) -> io::Result<SocketAddr> {
    get_first_address(&resolve_target(Target::Name(&name, port)).await?)
}

fn get_first_address(addresses: &[SocketAddr]) -> io::Result<SocketAddr> {
    addresses.first().copied().ok_or_else(|| create_input_error("no addresses to send data to"))
}

impl fmt::Debug for UdpSocket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.socket.fmt(formatter)
    }
}
