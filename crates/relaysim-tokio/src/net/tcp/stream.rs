//! A TCP connection.

use super::TcpSocket;
use crate::net::address::{ToSocketAddrs, create_input_error, resolve_target};
use crate::net::registration::Registered;
use real::io::{AsyncRead, AsyncWrite, Interest, ReadBuf, Ready};
use relaysim_core::net::{ReceiveMode, TcpReadiness};
use std::future::poll_fn;
use std::io::{self, IoSlice, IoSliceMut};
use std::net::{Shutdown, SocketAddr};
use std::pin::Pin;
use std::task::{Context, Poll};

/// A connection of the incarnation that opened or accepted it.
#[derive(Debug)]
pub struct TcpStream {
    pub(crate) socket: Registered<relaysim_core::net::TcpSocket>,
}

impl TcpStream {
    /// Connects to each address of `peer` in turn, and returns the first connection or the last error.
    pub async fn connect<A: ToSocketAddrs>(peer: A) -> io::Result<Self> {
        let mut last_error = None;
        for address in resolve_target(peer.to_target()?).await? {
            match TcpSocket::new(address.is_ipv6())?.connect(address).await {
                Ok(stream) => return Ok(stream),
                Err(error) => last_error = Some(error),
            }
        }
        Err(last_error.unwrap_or_else(|| create_input_error("could not resolve to any address")))
    }

    /// Returns the address of the peer. It fails once the connection has ended.
    pub fn peer_addr(&self) -> io::Result<SocketAddr> {
        self.socket.peer_addr()
    }

    define_connection_options!();

    define_tcp_options! {
        "TCP_QUICKACK": quickack, set_quickack(bool) = QuickAck;
        "IP_TTL": ttl, set_ttl(u32) = Ttl;
    }

    /// Waits until the stream is ready for a part of `interest`.
    pub async fn ready(&self, interest: Interest) -> io::Result<Ready> {
        let is_expected = |readiness| !convert_readiness(readiness, interest).is_empty();
        let readiness =
            poll_fn(|cx| self.socket.poll_interest(cx, interest, |socket, cx| socket.poll_readiness(cx, is_expected)));
        Ok(convert_readiness(readiness.await?, interest))
    }

    /// Waits until the stream is readable. As in tokio, a read can still fail with `WouldBlock`.
    pub fn readable(&self) -> impl Future<Output = io::Result<()>> {
        poll_fn(|cx| self.poll_readable(cx))
    }

    /// The polling form of [`Self::readable`].
    pub fn poll_read_ready(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.replace_reader(|| self.poll_readable(cx))
    }

    fn poll_readable(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.poll_input(cx, |socket, cx| socket.poll_readiness(cx, is_reported_readable)).map_ok(drop)
    }

    /// Waits until a write would not block.
    pub fn writable(&self) -> impl Future<Output = io::Result<()>> {
        poll_fn(|cx| self.poll_writable(cx))
    }

    /// The polling form of [`Self::writable`].
    pub fn poll_write_ready(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.replace_writer(|| self.poll_writable(cx))
    }

    fn poll_writable(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket
            .poll_output(cx, |socket, cx| socket.poll_readiness(cx, |readiness| readiness.is_writable))
            .map_ok(drop)
    }

    /// Copies received data to `buffer` without consuming it.
    pub fn peek(&self, buffer: &mut [u8]) -> impl Future<Output = io::Result<usize>> {
        poll_fn(|cx| self.poll_receive(cx, ReceiveMode::Peek, &mut ReadBuf::new(buffer)))
    }

    /// The polling form of [`Self::peek`].
    pub fn poll_peek(&self, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<usize>> {
        self.socket.replace_reader(|| self.poll_receive(cx, ReceiveMode::Peek, buffer))
    }

    #[inline(always)]
    fn poll_receive(
        &self,
        cx: &mut Context<'_>,
        mode: ReceiveMode,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<usize>> {
        let (address, max_length) = (buffer.filled().as_ptr_range().end.addr(), buffer.remaining());
        self.socket.poll_input(
            cx,
            #[inline(always)]
            |socket, cx| socket.poll_read_in_place(cx, mode, address, max_length, |data| buffer.put_slice(data)),
        )
    }

    /// Reads without waiting.
    pub fn try_read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        self.try_read_vectored(&mut [IoSliceMut::new(buffer)])
    }

    /// Reads into each of `buffers` in turn, without waiting.
    pub fn try_read_vectored(&self, buffers: &mut [IoSliceMut<'_>]) -> io::Result<usize> {
        let (mut index, mut offset) = (0, 0);
        self.try_consume(buffers.iter().map(|buffer| buffer.len()).sum(), |mut data| {
            while !data.is_empty() {
                let target = &mut buffers[index][offset..];
                let part = data.split_off(..data.len().min(target.len())).expect("the range is within data");
                target[..part.len()].copy_from_slice(part);
                (index, offset) =
                    if part.len() == target.len() { (index + 1, 0) } else { (index, offset + part.len()) };
            }
        })
    }

    /// Reads into the current chunk of `buffer`, without waiting.
    #[cfg(feature = "io-util")]
    pub fn try_read_buf<B: bytes::BufMut>(&self, buffer: &mut B) -> io::Result<usize> {
        self.try_consume(buffer.chunk_mut().len(), |data| buffer.put_slice(data))
    }

    fn try_consume(&self, max_length: usize, copy: impl FnMut(&[u8])) -> io::Result<usize> {
        let socket = self.socket.get_for_io()?;
        self.socket.try_input(|| self.record_read(socket.try_read_in_place(ReceiveMode::Consume, max_length, copy)))
    }

    /// Writes without waiting.
    pub fn try_write(&self, buffer: &[u8]) -> io::Result<usize> {
        self.try_write_vectored(&[IoSlice::new(buffer)])
    }

    /// Writes each of `buffers` in turn, without waiting.
    pub fn try_write_vectored(&self, buffers: &[IoSlice<'_>]) -> io::Result<usize> {
        self.socket.get_for_io()?.try_write(buffers)
    }

    /// Calls `operation` if the stream is ready for `interest`, and returns `WouldBlock` otherwise.
    pub fn try_io<R>(&self, interest: Interest, operation: impl FnOnce() -> io::Result<R>) -> io::Result<R> {
        if convert_readiness(self.socket.get_readiness()?, interest).is_empty() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.run_io(interest, operation)
    }

    define_async_io!(record_read);

    /// As in tokio, the stream stays readable until a read would block.
    fn record_read<R>(&self, result: io::Result<R>) -> io::Result<R> {
        self.socket.set_assumed_readable(result.is_ok());
        result
    }

    /// As in tokio, a connection that has already ended is no error.
    fn shut_down_writing(&self) -> io::Result<()> {
        match self.socket.shutdown(Shutdown::Write) {
            Err(error) if error.kind() == io::ErrorKind::NotConnected => Ok(()),
            result => result,
        }
    }
}

fn is_reported_readable(readiness: TcpReadiness) -> bool {
    readiness.is_readable || readiness.is_assumed_readable
}

/// Maps the flags of `epoll` as mio does, and keeps those that belong to `interest`.
fn convert_readiness(readiness: TcpReadiness, interest: Interest) -> Ready {
    let flags = [
        (Ready::READABLE, interest.is_readable() && is_reported_readable(readiness)),
        (Ready::READ_CLOSED, (interest.is_readable() || interest.is_priority()) && readiness.is_read_closed),
        (Ready::WRITABLE, interest.is_writable() && readiness.is_writable),
        (Ready::WRITE_CLOSED, interest.is_writable() && readiness.is_closed),
        (Ready::ERROR, interest.is_error() && readiness.has_error),
    ];
    flags.into_iter().filter(|&(_, is_set)| is_set).fold(Ready::EMPTY, |ready, (flag, _)| ready | flag)
}

impl AsRef<Self> for TcpStream {
    #[inline]
    fn as_ref(&self) -> &Self {
        self
    }
}

/// Implements the I/O traits for types that are `AsRef<TcpStream>`.
macro_rules! implement_io {
    (readers: $($reader:ty),*; writers: $($writer:ty),*) => {
        $(impl AsyncRead for $reader {
            #[inline]
            fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
                let stream = Self::as_ref(&self);
                stream.socket.replace_reader(|| stream.poll_receive(cx, ReceiveMode::Consume, buffer)).map_ok(drop)
            }
        })*

        $(impl AsyncWrite for $writer {
            #[inline]
            fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
                self.poll_write_vectored(cx, &[IoSlice::new(buffer)])
            }

            #[inline]
            fn poll_write_vectored(
                self: Pin<&mut Self>,
                cx: &mut Context<'_>,
                buffers: &[IoSlice<'_>],
            ) -> Poll<io::Result<usize>> {
                let socket = &Self::as_ref(&self).socket;
                socket.replace_writer(|| socket.poll_output(cx, |socket, cx| socket.poll_write(cx, buffers)))
            }

            fn is_write_vectored(&self) -> bool {
                true
            }

            #[inline]
            fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
                Poll::Ready(Ok(()))
            }

            fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
                Poll::Ready(Self::as_ref(&self).shut_down_writing())
            }
        })*
    };
}

implement_io! {
    readers: TcpStream, super::ReadHalf<'_>, super::OwnedReadHalf;
    writers: TcpStream, super::WriteHalf<'_>, super::OwnedWriteHalf
}
