//! The downstream side of a hop: opens the connection, acknowledges frames and detects duplicates.

use crate::connection::{ConnectionError, ConnectionKey, Event, IDLE_TIMEOUT, Inbox, RETRANSMIT_TIMEOUTS};
use crate::endpoint::Endpoint;
use crate::replay_window::ReplayWindow;
use crate::wire::{self, Message, Subscription};
use std::net::SocketAddr;
use std::sync::Arc;
use tokio::time::Instant;

/// Dropping a subscriber closes the connection.
pub struct Subscriber {
    endpoint: Arc<Endpoint>,
    key: ConnectionKey,
    replay_window: ReplayWindow,
    pub idle_deadline: Instant,
}

impl Subscriber {
    /// Sends `subscription` to `peer` until it is accepted.
    pub async fn connect(
        endpoint: Arc<Endpoint>,
        peer: SocketAddr,
        subscription: Subscription,
        inbox: &mut Inbox,
    ) -> Result<Self, ConnectionError> {
        let key = ConnectionKey { peer, id: endpoint.allocate_connection_id() };
        tracing::debug!(session_id = %subscription.session_id, ?key, "subscribing");
        endpoint.subscribers.lock().insert(key, inbox.sender.clone());
        let idle_deadline = Instant::now() + IDLE_TIMEOUT;
        let subscriber = Self { endpoint, key, replay_window: ReplayWindow::default(), idle_deadline };
        let datagram = wire::encode_message(key.id, &Message::Subscribe(subscription));
        for &retransmit_timeout in RETRANSMIT_TIMEOUTS {
            subscriber.endpoint.send_datagram(peer, &datagram);
            let deadline = Instant::now() + retransmit_timeout;
            loop {
                match inbox.receive_event(deadline).await {
                    // A frame implies a lost or late `Accept`. It stays unacknowledged, so it is retransmitted.
                    Ok(Event::Accepted | Event::Frame(_)) => return Ok(subscriber),
                    Ok(_) => {}
                    Err(ConnectionError::TimedOut) => break,
                    Err(error) => return Err(error),
                }
            }
        }
        Err(ConnectionError::TimedOut)
    }

    pub fn send_keepalive(&self) {
        self.endpoint.send_message(self.key, &Message::Keepalive);
    }

    /// Acknowledges the frame with `sequence`. Returns false if it is a duplicate.
    pub fn acknowledge_frame(&mut self, sequence: u64) -> bool {
        self.endpoint.send_message(self.key, &Message::Ack { sequence });
        let is_new = self.replay_window.insert(sequence);
        // Duplicates are not activity: a delayed `Subscribe` can make the peer repeat the whole stream.
        if is_new {
            self.idle_deadline = Instant::now() + IDLE_TIMEOUT;
        }
        is_new
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        self.endpoint.subscribers.lock().remove(&self.key);
        self.endpoint.send_message(self.key, &Message::Unsubscribe);
    }
}
