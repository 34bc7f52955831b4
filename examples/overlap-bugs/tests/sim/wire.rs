//! The messages, one per datagram. A request is preceded by the client's index.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io;
use std::net::SocketAddr;
use tokio::net::UdpSocket;

const MAX_DATAGRAM_SIZE: usize = 32;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Connect,
    GetLength,
    Append { index: u64 },
    ConfirmAddress,
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    /// The value is the server's epoch for `Connect`, and otherwise the length of the client's log.
    Success {
        request: Request,
        value: u64,
    },
    /// The request came from a new address, which the client must confirm.
    Challenge,
    NotConnected,
}

pub async fn send_message(socket: &UdpSocket, message: impl Serialize, peer: SocketAddr) -> io::Result<()> {
    let mut buffer = [0; MAX_DATAGRAM_SIZE];
    socket.send_to(postcard::to_slice(&message, &mut buffer).map_err(io::Error::other)?, peer).await.map(drop)
}

pub async fn receive_message<T: DeserializeOwned>(socket: &UdpSocket) -> io::Result<(T, SocketAddr)> {
    let mut buffer = [0; MAX_DATAGRAM_SIZE];
    let (length, peer) = socket.recv_from(&mut buffer).await?;
    Ok((postcard::from_bytes(&buffer[..length]).map_err(io::Error::other)?, peer))
}
