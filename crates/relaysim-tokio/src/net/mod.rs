//! Sockets and name lookup on the simulated network.

#[cfg_attr(not(feature = "net"), allow(dead_code))]
mod address;
#[cfg(feature = "net")]
mod descriptor;
#[cfg(feature = "net")]
pub mod tcp;
#[cfg(feature = "net")]
mod udp;

pub use address::ToSocketAddrs;
#[cfg(feature = "net")]
pub use {
    address::lookup_host,
    // These are kernel sockets: the guard ends the run when one is created.
    real::net::{UnixDatagram, UnixListener, UnixSocket, UnixStream, unix},
    tcp::{TcpListener, TcpSocket, TcpStream},
    udp::UdpSocket,
};
