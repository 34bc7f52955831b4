//! The crate `relay` of the manual's examples.

use std::{io, sync::OnceLock};
use tokio::net::UdpSocket;

static CRC_TABLE: OnceLock<[u32; 256]> = OnceLock::new();

pub async fn run(address: &str) -> io::Result<()> {
    std::hint::black_box(&CRC_TABLE);
    let (socket, mut buffer) = (UdpSocket::bind(address).await?, [0; 16]);
    loop {
        let (length, peer) = socket.recv_from(&mut buffer).await?;
        socket.send_to(&buffer[..length], peer).await?;
    }
}

#[tokio::main]
pub async fn main() -> io::Result<()> {
    run("0.0.0.0:7000").await
}
