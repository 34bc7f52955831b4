//! The UDP socket of the application workloads.

use std::net::SocketAddr;

use bench_scenario::counters::{Counter, increment_counter};
use bench_scenario::get_wildcard_address;

use crate::backend::UdpSocket;

/// Counts datagrams and panics on an I/O error.
pub struct CountedSocket(UdpSocket);

impl CountedSocket {
    pub async fn bind(port: u16) -> Self {
        Self(UdpSocket::bind(get_wildcard_address(port)).await.unwrap())
    }

    pub async fn send_to(&self, packet: &[u8], destination: SocketAddr) {
        self.0.send_to(packet, destination).await.unwrap();
        increment_counter(Counter::Sent);
    }

    /// Cancellation-safe.
    pub async fn recv_from<'a>(&self, buffer: &'a mut [u8]) -> (&'a [u8], SocketAddr) {
        let (length, source) = self.0.recv_from(buffer).await.unwrap();
        increment_counter(Counter::Received);
        (&buffer[..length], source)
    }
}
