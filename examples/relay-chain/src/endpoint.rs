//! One UDP socket, multiplexed between connections.

use crate::connection::{ConnectionKey, ConnectionTable};
use crate::wire::{self, ConnectionId, Message, PublisherMessage, SubscriberMessage, Subscription};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::net::UdpSocket;
use tracing::debug;

pub struct Endpoint {
    socket: UdpSocket,
    pub local_address: SocketAddr,
    next_connection_id: AtomicU64,
    pub publishers: ConnectionTable<SubscriberMessage>,
    pub subscribers: ConnectionTable<PublisherMessage>,
}

impl Endpoint {
    /// Binds the socket. Outgoing connections get consecutive IDs from `first_connection_id`.
    pub async fn bind(address: SocketAddr, first_connection_id: u64) -> io::Result<Arc<Self>> {
        let socket = UdpSocket::bind(address).await?;
        // `try_send_to` fails until the runtime has observed that the socket is writable.
        socket.writable().await?;
        Ok(Arc::new(Self {
            local_address: socket.local_addr()?,
            socket,
            next_connection_id: AtomicU64::new(first_connection_id),
            publishers: ConnectionTable::new(),
            subscribers: ConnectionTable::new(),
        }))
    }

    pub fn allocate_connection_id(&self) -> ConnectionId {
        ConnectionId(self.next_connection_id.fetch_add(1, Ordering::Relaxed))
    }

    pub fn send_message(&self, key: ConnectionKey, message: impl Into<Message>) {
        self.send_datagram(key.peer, &wire::encode_message(key.id, &message.into()));
    }

    /// Sends without waiting. A full send buffer or an unreachable peer is treated as packet loss.
    pub fn send_datagram(&self, peer: SocketAddr, datagram: &[u8]) {
        if let Err(error) = self.socket.try_send_to(datagram, peer) {
            debug!(%peer, %error, "send failed");
        }
    }

    /// Passes each received message to its connection, and each new subscription to `on_subscription`.
    /// Returns only if the socket fails.
    pub async fn dispatch_messages(
        &self,
        mut on_subscription: impl FnMut(ConnectionKey, Subscription),
    ) -> io::Result<()> {
        let mut buffer = vec![0; wire::MAX_DATAGRAM_SIZE];
        loop {
            let (length, peer) = self.socket.recv_from(&mut buffer).await?;
            let (key, message) = match wire::decode_message(&buffer[..length]) {
                Ok((id, message)) => (ConnectionKey { peer, id }, message),
                Err(error) => {
                    debug!(%peer, %error, "malformed datagram");
                    continue;
                }
            };
            // A message for an unknown connection is answered by closing that connection at the peer.
            match message {
                Message::Subscribe(subscription) if self.publishers.contains(key) => {
                    debug!(session_id = %subscription.session_id, ?key, "duplicate subscription");
                    self.send_message(key, PublisherMessage::Accept);
                }
                Message::Subscribe(subscription) => on_subscription(key, subscription),
                Message::FromSubscriber(message) => match self.publishers.deliver_message(key, message) {
                    Ok(()) | Err(SubscriberMessage::Unsubscribe) => {}
                    Err(_) => self.send_message(key, PublisherMessage::Reset),
                },
                Message::FromPublisher(message) => match self.subscribers.deliver_message(key, message) {
                    Ok(()) | Err(PublisherMessage::Reset) => {}
                    Err(_) => self.send_message(key, SubscriberMessage::Unsubscribe),
                },
            }
        }
    }
}
