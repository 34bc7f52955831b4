//! TCP over loopback.

use futures_util::FutureExt;
use real::io::{AsyncReadExt, AsyncWriteExt, Interest};
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

const ANY_LOOPBACK_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

/// Returns a listener on a free loopback port, and its address.
macro_rules! listen_on_loopback {
    () => {{
        let listener = tokio::net::TcpListener::bind(ANY_LOOPBACK_PORT).await.unwrap();
        let address = listener.local_addr().unwrap();
        (listener, address)
    }};
}

/// Returns an IPv4 socket on which each listed setter was called.
macro_rules! create_socket {
    ($($setter:ident($value:expr)),*) => {{
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        $(socket.$setter($value).unwrap();)*
        socket
    }};
}

/// Returns the client's and the server's end of a connection. The listed setters apply to both.
macro_rules! connect_pair {
    ($($setter:ident($value:expr)),*) => {{
        let listener = create_socket!($($setter($value),)* bind(ANY_LOOPBACK_PORT)).listen(1).unwrap();
        let client = create_socket!($($setter($value)),*).connect(listener.local_addr().unwrap()).await.unwrap();
        (client, listener.accept().await.unwrap().0)
    }};
}

/// Asserts that a future does not complete within 50 ms.
macro_rules! assert_blocks {
    ($future:expr) => {
        assert!(tokio::time::timeout(Duration::from_millis(50), $future).await.is_err())
    };
}

mod close;
mod halves;
mod open;
mod options;
mod transfer;

#[track_caller]
fn assert_errno<T: std::fmt::Debug>(result: io::Result<T>, expected: i32) {
    assert_eq!(result.unwrap_err().raw_os_error(), Some(expected));
}

fn create_pattern(length: usize) -> Vec<u8> {
    (0..length).map(|index| (index % 251) as u8).collect()
}

async fn read_all(reader: &mut (impl real::io::AsyncRead + Unpin)) -> Vec<u8> {
    let mut data = Vec::new();
    reader.read_to_end(&mut data).await.unwrap();
    data
}
