//! The receive methods of a UDP socket. A datagram that is longer than the buffer is truncated.
//!
//! As in tokio, an ICMP error wakes the asynchronous methods; the polling and non-blocking ones need read readiness.

use super::{UdpSocket, poll_inline};
#[cfg(feature = "io-util")]
use bytes::BufMut;
use real::io::ReadBuf;
use relaysim_core::net::ReceiveMode::{self, Consume, Peek};
use relaysim_core::net::record_receive_buffer;
use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll};

/// Gives the closure `copy` the types of its parameters.
#[inline(always)]
fn apply_copy<T>(copy: impl FnOnce(&[u8], SocketAddr) -> T, payload: &[u8], source: SocketAddr) -> T {
    copy(payload, source)
}

/// Defines a receive operation's asynchronous and non-blocking methods from one copy expression.
macro_rules! define_receive {
    ($(
        $(#[$attribute:meta])*
        fn $name:ident, $try_name:ident $(<$generic:ident: $bound:path>)? ($($buffer:ident: $buffer_type:ty)?)
            -> $output:ty = $mode:ident, $copy:expr;
    )*) => {$(
        $(#[$attribute])*
        #[inline]
        pub fn $name $(<$generic: $bound>)? (&self $(, $buffer: $buffer_type)?)
            -> impl Future<Output = io::Result<$output>>
        {
            poll_inline(#[inline(always)] move |cx| {
                // Each layer would copy a returned address with loads that span its stores, and so wait for the payload's copy.
                let mut output = None;
                let result = self.socket.poll_input(cx, #[inline(always)] |socket, cx| {
                    socket.poll_receive_in_place(cx, $mode, #[inline(always)] |payload, source| {
                        output = Some(apply_copy($copy, payload, source));
                    })
                });
                result.map_ok(|()| output.expect("a datagram was received"))
            })
        }

        #[doc = concat!("The non-blocking form of [`Self::", stringify!($name), "`].")]
        #[inline]
        pub fn $try_name $(<$generic: $bound>)? (&self $(, $buffer: $buffer_type)?) -> io::Result<$output> {
            let socket = self.socket.get_for_io()?;
            self.socket.try_input(#[inline(always)] || {
                if !socket.is_readable() {
                    return Err(io::ErrorKind::WouldBlock.into());
                }
                socket.try_receive_in_place($mode, $copy)
            })
        }
    )*};
}

impl UdpSocket {
    define_receive! {
        /// Moves the next datagram into `buffer` and returns the copied length.
        fn recv, try_recv(buffer: &mut [u8]) -> usize = Consume, |payload, _| copy_to_slice(payload, buffer);
        /// As [`Self::recv`], with the source address.
        fn recv_from, try_recv_from(buffer: &mut [u8]) -> (usize, SocketAddr)
            = Consume, |payload, source| (copy_to_slice(payload, buffer), source);
        /// As [`Self::recv`], but the datagram stays queued.
        fn peek, try_peek(buffer: &mut [u8]) -> usize = Peek, |payload, _| copy_to_slice(payload, buffer);
        /// As [`Self::peek`], with the source address.
        fn peek_from, try_peek_from(buffer: &mut [u8]) -> (usize, SocketAddr)
            = Peek, |payload, source| (copy_to_slice(payload, buffer), source);
        /// Returns the source address of the next datagram, which stays queued.
        fn peek_sender, try_peek_sender() -> SocketAddr = Peek, |_, source| source;
    }

    #[cfg(feature = "io-util")]
    define_receive! {
        /// Appends the next datagram to the current chunk of `buffer` and returns the copied length.
        fn recv_buf, try_recv_buf<B: BufMut>(buffer: &mut B) -> usize
            = Consume, |payload, _| copy_to_chunk(payload, buffer);
        /// As [`Self::recv_buf`], with the source address.
        fn recv_buf_from, try_recv_buf_from<B: BufMut>(buffer: &mut B) -> (usize, SocketAddr)
            = Consume, |payload, source| (copy_to_chunk(payload, buffer), source);
    }

    #[inline]
    fn poll_read<T>(
        &self,
        cx: &mut Context<'_>,
        mode: ReceiveMode,
        copy: impl FnOnce(&[u8], SocketAddr) -> T,
    ) -> Poll<io::Result<T>> {
        self.poll_recv_ready(cx)?.map(|()| self.socket.try_receive_in_place(mode, copy))
    }

    /// The polling form of [`Self::recv`].
    #[inline]
    pub fn poll_recv(&self, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.poll_read(cx, Consume, |payload, _| copy_to_read_buf(payload, buffer))
    }

    /// The polling form of [`Self::recv_from`].
    #[inline]
    pub fn poll_recv_from(&self, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<SocketAddr>> {
        self.poll_read(cx, Consume, |payload, source| {
            copy_to_read_buf(payload, buffer);
            source
        })
    }

    /// The polling form of [`Self::peek`].
    #[inline]
    pub fn poll_peek(&self, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.poll_read(cx, Peek, |payload, _| copy_to_read_buf(payload, buffer))
    }

    /// The polling form of [`Self::peek_from`].
    #[inline]
    pub fn poll_peek_from(&self, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<SocketAddr>> {
        self.poll_read(cx, Peek, |payload, source| {
            copy_to_read_buf(payload, buffer);
            source
        })
    }

    /// The polling form of [`Self::peek_sender`].
    #[inline]
    pub fn poll_peek_sender(&self, cx: &mut Context<'_>) -> Poll<io::Result<SocketAddr>> {
        self.poll_read(cx, Peek, |_, source| source)
    }
}

#[inline]
fn copy_to_slice(payload: &[u8], buffer: &mut [u8]) -> usize {
    let length = payload.len().min(buffer.len());
    record_receive_buffer(buffer.as_ptr(), buffer.len());
    buffer[..length].copy_from_slice(&payload[..length]);
    length
}

#[inline]
fn copy_to_read_buf(payload: &[u8], buffer: &mut ReadBuf<'_>) {
    record_receive_buffer(buffer.filled().as_ptr_range().end, buffer.remaining());
    buffer.put_slice(&payload[..payload.len().min(buffer.remaining())]);
}

/// A growable buffer is not grown to fit `payload`: tokio passes only the current chunk to the kernel.
#[cfg(feature = "io-util")]
#[inline]
fn copy_to_chunk(payload: &[u8], buffer: &mut impl BufMut) -> usize {
    let chunk = buffer.chunk_mut();
    record_receive_buffer(chunk.as_mut_ptr(), chunk.len());
    let length = payload.len().min(chunk.len());
    buffer.put_slice(&payload[..length]);
    length
}
