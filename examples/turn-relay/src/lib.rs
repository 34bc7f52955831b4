//! A TURN server, an echo peer, and a client session through both. This is ordinary tokio code.

use anyhow::{Context, Result, ensure};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{UdpSocket, lookup_host};
use turn::auth::{AuthHandler, generate_auth_key};
use turn::client::{Client, ClientConfig};
use turn::relay::relay_static::RelayAddressGeneratorStatic;
use turn::server::Server;
use turn::server::config::{ConnConfig, ServerConfig};
use webrtc_util::Conn;
use webrtc_util::vnet::net::Net;

const REALM: &str = "relay.example";
const PASSWORD: &str = "example-password";

struct SharedPassword;

impl AuthHandler for SharedPassword {
    fn auth_handle(&self, username: &str, realm: &str, _source: SocketAddr) -> Result<Vec<u8>, turn::Error> {
        Ok(generate_auth_key(username, realm, PASSWORD))
    }
}

/// Serves TURN on port 3478, with relayed addresses on `public_ip`.
pub async fn run_server(public_ip: IpAddr) -> Result<()> {
    let conn = Arc::new(UdpSocket::bind("0.0.0.0:3478").await?);
    let generator = RelayAddressGeneratorStatic {
        relay_address: public_ip,
        address: "0.0.0.0".into(),
        net: Arc::new(Net::new(None)),
    };
    let _server = Server::new(ServerConfig {
        conn_configs: vec![ConnConfig { conn, relay_addr_generator: Box::new(generator) }],
        realm: REALM.into(),
        auth_handler: Arc::new(SharedPassword),
        channel_bind_timeout: Duration::ZERO,
        alloc_close_notify: None,
    })
    .await?;
    std::future::pending().await
}

/// Returns each datagram on port 7000 to its source.
pub async fn run_echo_peer() -> Result<()> {
    let socket = UdpSocket::bind("0.0.0.0:7000").await?;
    let mut buffer = [0; 1500];
    loop {
        let (length, source) = socket.recv_from(&mut buffer).await?;
        socket.send_to(&buffer[..length], source).await?;
    }
}

/// An allocation on a TURN server that exchanges datagrams with one peer.
pub struct Session {
    client: Client,
    allocation: Box<dyn Conn + Send + Sync>,
    peer: SocketAddr,
}

impl Session {
    /// Allocates a relayed address on `server`.
    pub async fn connect(server: &str, username: &str, peer: &str) -> Result<Self> {
        let peer = lookup_host(peer).await?.find(SocketAddr::is_ipv4).context("the peer has no IPv4 address")?;
        let client = Client::new(ClientConfig {
            stun_serv_addr: String::new(),
            turn_serv_addr: server.into(),
            username: username.into(),
            password: PASSWORD.into(),
            realm: REALM.into(),
            software: String::new(),
            rto_in_ms: 0,
            conn: Arc::new(UdpSocket::bind("0.0.0.0:0").await?),
            vnet: None,
        })
        .await?;
        client.listen().await?;
        match client.allocate().await {
            Ok(allocation) => Ok(Self { client, allocation: Box::new(allocation), peer }),
            Err(error) => {
                client.close().await?;
                Err(error.into())
            }
        }
    }

    /// Sends `payload` to the peer.
    pub async fn send_datagram(&self, payload: &[u8]) -> Result<()> {
        self.allocation.send_to(payload, self.peer).await?;
        Ok(())
    }

    /// Waits for a datagram. One from any source but the peer is an error.
    pub async fn receive_datagram(&self) -> Result<Vec<u8>> {
        let mut buffer = [0; 1500];
        let (length, source) = self.allocation.recv_from(&mut buffer).await?;
        ensure!(source == self.peer, "received a datagram from {source}, expected {}", self.peer);
        Ok(buffer[..length].to_vec())
    }

    /// Releases the allocation and stops the client's tasks.
    pub async fn close(self) -> Result<()> {
        let result = self.allocation.close().await;
        self.client.close().await?;
        Ok(result?)
    }
}
