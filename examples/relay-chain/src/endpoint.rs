//! One UDP socket, multiplexed between connections.

use crate::connection::{ConnectionKey, Event};
use crate::wire::{self, ConnectionId, Message, Subscription};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tracing::debug;

/// The inbox of each open connection.
type ConnectionTable = Mutex<HashMap<ConnectionKey, mpsc::Sender<Event>>>;

pub struct Endpoint {
    socket: UdpSocket,
    pub local_address: SocketAddr,
    next_connection_id: AtomicU64,
    pub publishers: ConnectionTable,
    pub subscribers: ConnectionTable,
    /// The retransmit task of each unacknowledged frame, by connection and sequence number.
    pub retransmit_tasks: Mutex<HashMap<(ConnectionKey, u64), AbortHandle>>,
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
            publishers: Mutex::default(),
            subscribers: Mutex::default(),
            retransmit_tasks: Mutex::default(),
        }))
    }

    pub fn allocate_connection_id(&self) -> ConnectionId {
        ConnectionId(self.next_connection_id.fetch_add(1, Ordering::Relaxed))
    }

    pub fn send_message(&self, key: ConnectionKey, message: &Message) {
        self.send_datagram(key.peer, &wire::encode_message(key.id, message));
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
            match message {
                Message::Subscribe(subscription) if self.publishers.lock().contains_key(&key) => {
                    debug!(session_id = %subscription.session_id, ?key, "duplicate subscription");
                    self.send_message(key, &Message::Accept);
                }
                Message::Subscribe(subscription) => on_subscription(key, subscription),
                Message::Ack { sequence } => {
                    if let Some(task) = self.retransmit_tasks.lock().remove(&(key, sequence)) {
                        task.abort();
                    }
                }
                Message::Keepalive => self.deliver_event(&self.publishers, key, Event::Keepalive, Some(Message::Reset)),
                Message::Unsubscribe => self.deliver_event(&self.publishers, key, Event::Closed, None),
                Message::Accept => {
                    self.deliver_event(&self.subscribers, key, Event::Accepted, Some(Message::Unsubscribe))
                }
                Message::Frame(frame) => {
                    self.deliver_event(&self.subscribers, key, Event::Frame(frame), Some(Message::Unsubscribe))
                }
                Message::Reset => self.deliver_event(&self.subscribers, key, Event::Closed, None),
            }
        }
    }

    /// Queues `event` for its connection. If `key` is unknown, sends `rejection`, which closes it at the peer.
    fn deliver_event(&self, table: &ConnectionTable, key: ConnectionKey, event: Event, rejection: Option<Message>) {
        if let Some(inbox) = table.lock().get(&key) {
            // One slow session must not block the socket, so overflow is treated as packet loss.
            if let Err(error) = inbox.try_send(event) {
                debug!(?key, %error, "event dropped");
            }
        } else if let Some(rejection) = rejection {
            self.send_message(key, &rejection);
        }
    }
}
