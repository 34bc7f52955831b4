//! The signatures of TCP that tokio-util and tokio-stream need. TCP is not simulated: each constructor ends the run.

use super::ToSocketAddrs;
use real::io::{AsyncRead, AsyncWrite, ReadBuf};
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};

/// A listening TCP socket.
#[derive(Debug)]
pub struct TcpListener(());

impl TcpListener {
    define_unsupported! { "net::TcpListener":
        async fn bind<A: ToSocketAddrs>(address: A) -> io::Result<Self>;
        async fn accept(&self) -> io::Result<(TcpStream, SocketAddr)>;
        fn poll_accept(&self, cx: &mut Context<'_>) -> Poll<io::Result<(TcpStream, SocketAddr)>>;
        fn local_addr(&self) -> io::Result<SocketAddr>;
    }
}

/// A TCP connection.
#[derive(Debug)]
pub struct TcpStream(std::convert::Infallible);

impl TcpStream {
    define_unsupported! { "net::TcpStream":
        async fn connect<A: ToSocketAddrs>(address: A) -> io::Result<Self>;
    }
}

define_kernel_conversions!("net::TcpListener": TcpListener);
define_kernel_conversions!("net::TcpStream": TcpStream);

impl AsyncRead for TcpStream {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context<'_>, _: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        match self.0 {}
    }
}

impl AsyncWrite for TcpStream {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, _: &[u8]) -> Poll<io::Result<usize>> {
        match self.0 {}
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.0 {}
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.0 {}
    }
}
