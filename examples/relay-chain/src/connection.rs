//! What both sides of a hop share: its identity, timeouts and errors.

use crate::wire::ConnectionId;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::mpsc;

/// The time to wait for an acknowledgement after each transmission of a frame or a subscription.
pub const RETRANSMIT_TIMEOUTS: [Duration; 5] = [
    Duration::from_millis(200),
    Duration::from_millis(400),
    Duration::from_millis(800),
    Duration::from_secs(1),
    Duration::from_secs(1),
];

/// A subscriber closes after this time without a new frame, and a publisher after this time without a keepalive.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

const INBOX_CAPACITY: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ConnectionKey {
    pub peer: SocketAddr,
    pub id: ConnectionId,
}

#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error("closed by the peer")]
    ClosedByPeer,
    #[error("no acknowledgement after {} transmissions", RETRANSMIT_TIMEOUTS.len())]
    Unacknowledged,
    #[error("idle for {IDLE_TIMEOUT:?}")]
    IdleTimeout,
}

/// The inboxes of the open connections that receive messages of type `M`.
pub struct ConnectionTable<M> {
    inboxes: Mutex<HashMap<ConnectionKey, mpsc::Sender<M>>>,
}

impl<M> ConnectionTable<M> {
    pub fn new() -> Self {
        Self { inboxes: Mutex::default() }
    }

    pub fn insert(&self, key: ConnectionKey) -> mpsc::Receiver<M> {
        let (sender, receiver) = mpsc::channel(INBOX_CAPACITY);
        self.lock_inboxes().insert(key, sender);
        receiver
    }

    pub fn remove(&self, key: ConnectionKey) {
        self.lock_inboxes().remove(&key);
    }

    pub fn contains(&self, key: ConnectionKey) -> bool {
        self.lock_inboxes().contains_key(&key)
    }

    /// Queues `message` for the connection, or returns it if `key` is unknown.
    pub fn deliver_message(&self, key: ConnectionKey, message: M) -> Result<(), M> {
        let inboxes = self.lock_inboxes();
        let Some(inbox) = inboxes.get(&key) else { return Err(message) };
        // One slow connection must not block the socket, so overflow is treated as packet loss.
        if inbox.try_send(message).is_err() {
            tracing::debug!(?key, "inbox full, message dropped");
        }
        Ok(())
    }

    fn lock_inboxes(&self) -> MutexGuard<'_, HashMap<ConnectionKey, mpsc::Sender<M>>> {
        self.inboxes.lock().expect("the connection table mutex is poisoned")
    }
}
