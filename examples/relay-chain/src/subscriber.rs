//! The downstream side of a hop: opens the connection, acknowledges frames and discards duplicates.

use crate::connection::{ConnectionError, ConnectionKey, IDLE_TIMEOUT, RETRANSMIT_TIMEOUTS};
use crate::endpoint::Endpoint;
use crate::media::Frame;
use crate::replay_window::ReplayWindow;
use crate::wire::{self, Message, PublisherMessage, SubscriberMessage, Subscription};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep, timeout};

/// Dropping a subscriber closes the connection.
pub struct Subscriber {
    endpoint: Arc<Endpoint>,
    key: ConnectionKey,
    inbox: mpsc::Receiver<PublisherMessage>,
    replay_window: ReplayWindow,
    idle_timer: Pin<Box<Sleep>>,
}

impl Subscriber {
    /// Sends `subscription` to `peer` until it is accepted.
    pub async fn connect(
        endpoint: Arc<Endpoint>,
        peer: SocketAddr,
        subscription: Subscription,
    ) -> Result<Self, ConnectionError> {
        let key = ConnectionKey { peer, id: endpoint.allocate_connection_id() };
        tracing::debug!(session_id = %subscription.session_id, ?key, "subscribing");
        let mut subscriber = Self {
            inbox: endpoint.subscribers.insert(key),
            endpoint,
            key,
            replay_window: ReplayWindow::default(),
            idle_timer: Box::pin(sleep(IDLE_TIMEOUT)),
        };
        let datagram = wire::encode_message(key.id, &Message::Subscribe(subscription));
        for retransmit_timeout in RETRANSMIT_TIMEOUTS.iter() {
            subscriber.endpoint.send_datagram(peer, &datagram);
            match timeout(*retransmit_timeout, subscriber.inbox.recv()).await {
                // A frame implies a lost or late `Accept`. It stays unacknowledged, so it is retransmitted.
                Ok(Some(PublisherMessage::Accept | PublisherMessage::Frame(_))) => return Ok(subscriber),
                Ok(Some(PublisherMessage::Reset) | None) => return Err(ConnectionError::ClosedByPeer),
                Err(_) => {}
            }
        }
        Err(ConnectionError::Unacknowledged)
    }

    pub fn send_keepalive(&self) {
        self.endpoint.send_message(self.key, SubscriberMessage::Keepalive);
    }

    /// Returns the next frame that is not a duplicate. Cancel safe.
    pub async fn receive_frame(&mut self) -> Result<Frame, ConnectionError> {
        loop {
            let message = tokio::select! {
                message = self.inbox.recv() => message,
                () = &mut self.idle_timer => return Err(ConnectionError::IdleTimeout),
            };
            match message {
                Some(PublisherMessage::Frame(frame)) => {
                    self.endpoint.send_message(self.key, SubscriberMessage::Ack { sequence: frame.sequence });
                    // Duplicates are not activity: a delayed `Subscribe` can make the peer repeat the whole stream.
                    if self.replay_window.insert(frame.sequence) {
                        self.idle_timer.as_mut().reset(Instant::now() + IDLE_TIMEOUT);
                        return Ok(frame);
                    }
                }
                Some(PublisherMessage::Accept) => {}
                Some(PublisherMessage::Reset) | None => return Err(ConnectionError::ClosedByPeer),
            }
        }
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        self.endpoint.subscribers.remove(self.key);
        self.endpoint.send_message(self.key, SubscriberMessage::Unsubscribe);
    }
}
