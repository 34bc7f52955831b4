//! A listening TCP socket.

use super::{TcpSocket, TcpStream};
use crate::net::address::{ToSocketAddrs, try_each_address};
use crate::net::registration::Registered;
use relaysim_core::net::TcpSocket as CoreSocket;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll};

/// The backlog that mio passes to `listen`.
const DEFAULT_BACKLOG: u32 = 128;

/// Whether tokio assumes that an accepted stream is readable. Only a simulation build has the version's `cfg`s.
#[allow(unexpected_cfgs)]
const IS_ACCEPTED_STREAM_READABLE: bool = cfg!(any(tokio_since_1_54, not(tokio_since_1_0)));

/// A listening socket of the incarnation that bound it.
#[derive(Debug)]
pub struct TcpListener {
    pub(crate) socket: Registered<CoreSocket>,
}

impl TcpListener {
    /// Listens, with `SO_REUSEADDR`, on the first address of `address` that is available.
    pub async fn bind<A: ToSocketAddrs>(address: A) -> io::Result<Self> {
        let listen = |address: SocketAddr| {
            let socket = TcpSocket::new(address.is_ipv6())?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(DEFAULT_BACKLOG)
        };
        try_each_address(address.to_target()?, listen).await
    }

    /// Waits for a connection, and returns it with the address of its peer.
    pub fn accept(&self) -> impl Future<Output = io::Result<(TcpStream, SocketAddr)>> {
        poll_fn(|cx| self.poll_connection(cx))
    }

    /// The polling form of [`Self::accept`].
    pub fn poll_accept(&self, cx: &mut Context<'_>) -> Poll<io::Result<(TcpStream, SocketAddr)>> {
        self.socket.replace_reader(|| self.poll_connection(cx))
    }

    fn poll_connection(&self, cx: &mut Context<'_>) -> Poll<io::Result<(TcpStream, SocketAddr)>> {
        self.socket.poll_input(cx, CoreSocket::poll_accept)?.map(|(socket, peer)| {
            socket.set_assumed_readable(IS_ACCEPTED_STREAM_READABLE);
            Ok((TcpStream { socket: Registered::new(socket)? }, peer))
        })
    }

    define_tcp_options! { "IP_TTL": ttl, set_ttl(u32) = Ttl; }
}
