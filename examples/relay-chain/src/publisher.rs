//! The upstream side of a hop: sends frames, and retransmits each until it is acknowledged.

use crate::connection::{ConnectionError, ConnectionKey, IDLE_TIMEOUT, RETRANSMIT_TIMEOUTS};
use crate::endpoint::Endpoint;
use crate::media::Frame;
use crate::wire::{self, PublisherMessage, SubscriberMessage};
use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use std::collections::HashMap;
use std::pin::Pin;
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, Sleep, sleep, timeout};

/// Dropping a publisher closes the connection.
pub struct Publisher {
    endpoint: Arc<Endpoint>,
    key: ConnectionKey,
    inbox: mpsc::Receiver<SubscriberMessage>,
    /// One future for each unacknowledged frame.
    transmissions: FuturesUnordered<BoxFuture<'static, Result<(), ConnectionError>>>,
    /// Completes the transmission of a frame, by sequence number.
    ack_senders: HashMap<u64, oneshot::Sender<()>>,
    idle_timer: Pin<Box<Sleep>>,
}

impl Publisher {
    pub fn accept(endpoint: Arc<Endpoint>, key: ConnectionKey) -> Self {
        let inbox = endpoint.publishers.insert(key);
        endpoint.send_message(key, PublisherMessage::Accept);
        Self {
            endpoint,
            key,
            inbox,
            transmissions: FuturesUnordered::new(),
            ack_senders: HashMap::new(),
            idle_timer: Box::pin(sleep(IDLE_TIMEOUT)),
        }
    }

    /// Queues `frame` for transmission by [`Self::receive_keepalive`].
    pub fn queue_frame(&mut self, frame: Frame) {
        let (ack_sender, mut ack_receiver) = oneshot::channel();
        self.ack_senders.insert(frame.sequence, ack_sender);
        let datagram = wire::encode_message(self.key.id, &PublisherMessage::Frame(frame).into());
        let (endpoint, peer) = (self.endpoint.clone(), self.key.peer);
        self.transmissions.push(Box::pin(async move {
            for retransmit_timeout in RETRANSMIT_TIMEOUTS.iter() {
                endpoint.send_datagram(peer, &datagram);
                if timeout(*retransmit_timeout, &mut ack_receiver).await.is_ok() {
                    return Ok(());
                }
            }
            Err(ConnectionError::Unacknowledged)
        }));
    }

    /// Drives the transmissions until the next keepalive arrives. Cancel safe.
    pub async fn receive_keepalive(&mut self) -> Result<(), ConnectionError> {
        loop {
            tokio::select! {
                message = self.inbox.recv() => match message {
                    Some(SubscriberMessage::Ack { sequence }) => {
                        if let Some(ack_sender) = self.ack_senders.remove(&sequence) {
                            let _ = ack_sender.send(());
                        }
                    }
                    Some(SubscriberMessage::Keepalive) => {
                        self.idle_timer.as_mut().reset(Instant::now() + IDLE_TIMEOUT);
                        return Ok(());
                    }
                    Some(SubscriberMessage::Unsubscribe) | None => return Err(ConnectionError::ClosedByPeer),
                },
                Some(result) = self.transmissions.next() => result?,
                () = &mut self.idle_timer => return Err(ConnectionError::IdleTimeout),
            }
        }
    }
}

impl Drop for Publisher {
    fn drop(&mut self) {
        self.endpoint.publishers.remove(self.key);
        self.endpoint.send_message(self.key, PublisherMessage::Reset);
    }
}
