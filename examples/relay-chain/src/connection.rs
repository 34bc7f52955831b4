//! What both sides of a hop share: its identity, its timeouts, and the inbox of the task that owns it.

use crate::media::Frame;
use crate::wire::ConnectionId;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

/// The time to wait for an acknowledgement after each transmission of a frame or a subscription.
pub const RETRANSMIT_TIMEOUTS: &[Duration] =
    &[Duration::from_millis(200), Duration::from_millis(400), Duration::from_millis(800), Duration::from_secs(1)];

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
    #[error("timed out")]
    TimedOut,
}

/// What the endpoint reports to the task that owns a connection.
pub enum Event {
    Accepted,
    Frame(Frame),
    Keepalive,
    Closed,
}

/// The events of all connections of one session on this host.
pub struct Inbox {
    pub sender: mpsc::Sender<Event>,
    receiver: mpsc::Receiver<Event>,
}

impl Inbox {
    pub fn new() -> Self {
        let (sender, receiver) = mpsc::channel(INBOX_CAPACITY);
        Self { sender, receiver }
    }

    /// Returns the next event, or an error if that is [`Event::Closed`] or `deadline` passes. Cancel safe.
    pub async fn receive_event(&mut self, deadline: Instant) -> Result<Event, ConnectionError> {
        match timeout_at(deadline, self.receiver.recv()).await {
            Ok(Some(Event::Closed) | None) => Err(ConnectionError::ClosedByPeer),
            Ok(Some(event)) => Ok(event),
            Err(_) => Err(ConnectionError::TimedOut),
        }
    }
}
