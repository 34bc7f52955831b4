//! madsim's API under the names that the workloads use.

use std::io;
use std::net::SocketAddr;

pub use madsim::net::{TcpListener, TcpStream};
pub use madsim::task::spawn_local as spawn;
pub use madsim::time::{Instant, interval_at, sleep, sleep_until};

/// madsim sleeps in every `send_to` and `recv_from`, and its minimum sleep duration is 1 ms.
pub const SOCKET_CALL_DELAY_NS: u64 = bench_scenario::MILLISECOND;

/// Converts madsim's `send_to` parameter order to tokio's.
pub struct UdpSocket(madsim::net::UdpSocket);

impl UdpSocket {
    pub async fn bind(address: SocketAddr) -> io::Result<Self> {
        madsim::net::UdpSocket::bind(address).await.map(Self)
    }

    pub fn send_to(&self, packet: &[u8], address: SocketAddr) -> impl Future<Output = io::Result<()>> {
        self.0.send_to(address, packet)
    }

    pub fn recv_from(&self, buffer: &mut [u8]) -> impl Future<Output = io::Result<(usize, SocketAddr)>> {
        self.0.recv_from(buffer)
    }
}
