//! The upstream side of a hop: sends frames, and retransmits each until it is acknowledged.

use crate::connection::{ConnectionKey, IDLE_TIMEOUT, Inbox, RETRANSMIT_TIMEOUTS};
use crate::endpoint::Endpoint;
use crate::media::Frame;
use crate::wire::{self, Message};
use std::sync::Arc;
use tokio::time::{Instant, sleep};

/// Dropping a publisher closes the connection.
pub struct Publisher {
    endpoint: Arc<Endpoint>,
    key: ConnectionKey,
    pub idle_deadline: Instant,
}

impl Publisher {
    pub fn accept(endpoint: Arc<Endpoint>, key: ConnectionKey, inbox: &Inbox) -> Self {
        endpoint.publishers.lock().insert(key, inbox.sender.clone());
        endpoint.send_message(key, &Message::Accept);
        Self { endpoint, key, idle_deadline: Instant::now() + IDLE_TIMEOUT }
    }

    pub fn record_keepalive(&mut self) {
        self.idle_deadline = Instant::now() + IDLE_TIMEOUT;
    }

    /// Sends `frame` and starts its retransmit task, which the endpoint aborts when the acknowledgement arrives.
    pub fn send_frame(&self, frame: Frame) {
        let (key, sequence) = (self.key, frame.sequence);
        let datagram = wire::encode_message(key.id, &Message::Frame(frame));
        // Locked before the send, so that the acknowledgement cannot be processed before the insertion.
        let mut retransmit_tasks = self.endpoint.retransmit_tasks.lock();
        self.endpoint.send_datagram(key.peer, &datagram);
        let task = tokio::spawn(retransmit_frame(self.endpoint.clone(), key, sequence, datagram));
        retransmit_tasks.insert((key, sequence), task.abort_handle());
    }
}

async fn retransmit_frame(endpoint: Arc<Endpoint>, key: ConnectionKey, sequence: u64, datagram: Vec<u8>) {
    for &retransmit_timeout in RETRANSMIT_TIMEOUTS {
        sleep(retransmit_timeout).await;
        if !endpoint.publishers.lock().contains_key(&key) {
            break;
        }
        endpoint.send_datagram(key.peer, &datagram);
    }
    endpoint.retransmit_tasks.lock().remove(&(key, sequence));
}

impl Drop for Publisher {
    fn drop(&mut self) {
        self.endpoint.publishers.lock().remove(&self.key);
        self.endpoint.send_message(self.key, &Message::Reset);
    }
}
