//! turmoil's API under the names that the workloads use.

use std::cell::RefCell;
use std::io;
use std::net::SocketAddr;

use bench_scenario::rng::Rng;
pub use tokio::task::spawn_local as spawn;
pub use tokio::time::{Instant, interval_at, sleep, sleep_until};
pub use turmoil::net::{TcpListener, TcpStream};

pub const SOCKET_CALL_DELAY_NS: u64 = 0;

thread_local!(static LOSS_RNG: RefCell<Rng> = const { RefCell::new(Rng(3)) });

/// Applies the 1% loss, because turmoil's `fail_rate` also discards the link's in-flight packets.
pub struct UdpSocket(turmoil::net::UdpSocket);

impl UdpSocket {
    pub async fn bind(address: SocketAddr) -> io::Result<Self> {
        turmoil::net::UdpSocket::bind(address).await.map(Self)
    }

    pub async fn send_to(&self, packet: &[u8], address: SocketAddr) -> io::Result<usize> {
        match LOSS_RNG.with_borrow_mut(Rng::draw_latency_ns) {
            Some(_) => self.0.send_to(packet, address).await,
            None => Ok(packet.len()),
        }
    }

    pub async fn recv_from(&self, buffer: &mut [u8]) -> io::Result<(usize, SocketAddr)> {
        self.0.recv_from(buffer).await
    }
}
