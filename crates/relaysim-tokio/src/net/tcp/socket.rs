//! A TCP socket that neither listens nor is connected.

use super::{TcpListener, TcpStream};
use crate::net::registration::Registered;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;

/// A socket whose options can be set before it becomes a [`TcpListener`] or a [`TcpStream`].
#[derive(Debug)]
pub struct TcpSocket {
    pub(crate) socket: relaysim_core::net::TcpSocket,
}

impl TcpSocket {
    pub(super) fn new(is_ipv6: bool) -> io::Result<Self> {
        Ok(Self { socket: relaysim_core::net::TcpSocket::new(is_ipv6)? })
    }

    /// Creates an IPv4 socket.
    pub fn new_v4() -> io::Result<Self> {
        Self::new(false)
    }

    /// Creates an IPv6 socket.
    pub fn new_v6() -> io::Result<Self> {
        Self::new(true)
    }

    /// Binds the socket to `address`.
    pub fn bind(&self, address: SocketAddr) -> io::Result<()> {
        self.socket.bind(address)
    }

    /// Opens a connection to `peer`.
    pub async fn connect(self, peer: SocketAddr) -> io::Result<TcpStream> {
        self.socket.start_connect(peer)?;
        let socket = Registered::new(self.socket)?;
        poll_fn(|cx| socket.poll_output(cx, relaysim_core::net::TcpSocket::poll_connect)).await?;
        Ok(TcpStream { socket })
    }

    /// Starts to listen, with room for `backlog + 1` connections that have not been accepted.
    #[track_caller]
    pub fn listen(self, backlog: u32) -> io::Result<TcpListener> {
        self.socket.listen(backlog)?;
        Ok(TcpListener { socket: Registered::new(self.socket)? })
    }

    define_connection_options!();

    define_tcp_options! {
        "SO_KEEPALIVE": keepalive, set_keepalive(bool) = KeepAlive;
        "SO_REUSEADDR": reuseaddr, set_reuseaddr(bool) = ReuseAddress;
        "SO_REUSEPORT": reuseport, set_reuseport(bool) = ReusePort;
        "SO_SNDBUF": send_buffer_size, set_send_buffer_size(u32) = SendBufferSize;
        "SO_RCVBUF": recv_buffer_size, set_recv_buffer_size(u32) = ReceiveBufferSize;
        "IP_TOS": tos_v4, set_tos_v4(u32) = Tos;
        "IP_TOS": tos, set_tos(u32) = Tos;
        "IPV6_TCLASS": tclass_v6, set_tclass_v6(u32) = TrafficClass;
    }
}
