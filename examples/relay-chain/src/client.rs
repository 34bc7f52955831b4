//! A client: receives sessions through chains of relays, and reconnects with exponential backoff.

use crate::connection::{ConnectionError, Event, Inbox};
use crate::endpoint::Endpoint;
use crate::media::{Frame, SessionId};
use crate::subscriber::Subscriber;
use crate::wire::Subscription;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU8;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::lookup_host;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tracing::{debug, error, info};

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const MIN_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(4);
const FRAME_QUEUE_CAPACITY: usize = 256;

/// What a session receives, and through which hosts.
#[derive(Clone, Debug)]
pub struct SessionConfig {
    /// Selects the content.
    pub session_id: SessionId,
    /// The relays as `host:port`, from the client towards the server.
    pub relays: Vec<String>,
    /// The server as `host:port`.
    pub server: String,
    /// Frames per second.
    pub frame_rate: NonZeroU8,
    /// If false, the session ends when its first connection fails.
    pub reconnect: bool,
}

/// Any number of sessions on one socket. Dropping the client ends them.
pub struct Client {
    endpoint: Arc<Endpoint>,
    tasks: JoinSet<()>,
}

impl Client {
    /// Binds the client's socket to `address`.
    pub async fn bind(address: SocketAddr) -> io::Result<Self> {
        let endpoint = Endpoint::bind(address, rand::random()).await?;
        let mut client = Self { endpoint: endpoint.clone(), tasks: JoinSet::new() };
        client.tasks.spawn(async move {
            if let Err(error) = endpoint.dispatch_messages(|key, _| debug!(?key, "subscription ignored")).await {
                error!(%error, "receive failed");
            }
        });
        Ok(client)
    }

    /// Starts a session and returns its frames. Dropping the receiver ends the session.
    pub fn open_session(&mut self, config: SessionConfig) -> mpsc::Receiver<Frame> {
        // Release the tasks of sessions that have ended.
        while self.tasks.try_join_next().is_some() {}
        let (frames, receiver) = mpsc::channel(FRAME_QUEUE_CAPACITY);
        let endpoint = self.endpoint.clone();
        self.tasks.spawn(Session { endpoint, config, frames, next_sequence: 0, backoff: MIN_BACKOFF }.run());
        receiver
    }
}

#[derive(Debug, thiserror::Error)]
enum SessionError {
    #[error("cannot resolve {name}: {source}")]
    Lookup { name: String, source: io::Error },
    #[error("{name} has no address of the same IP version as the client's socket")]
    NoAddress { name: String },
    #[error(transparent)]
    Connection(#[from] ConnectionError),
}

struct Session {
    endpoint: Arc<Endpoint>,
    config: SessionConfig,
    frames: mpsc::Sender<Frame>,
    /// Greater than every delivered sequence number, so a connection that starts here repeats no frame.
    next_sequence: u64,
    backoff: Duration,
}

impl Session {
    async fn run(mut self) {
        let session_id = self.config.session_id;
        while let Err(error) = self.receive_stream().await {
            info!(%session_id, %error, "connection lost");
            if !self.config.reconnect || self.frames.is_closed() {
                return;
            }
            // Jitter spreads the reconnects of the sessions that lost the same relay.
            sleep(rand::random_range(self.backoff / 2..=self.backoff)).await;
            self.backoff = MAX_BACKOFF.min(self.backoff * 2);
            info!(%session_id, start_sequence = self.next_sequence, "reconnect started");
        }
    }

    /// Makes one connection. Returns `Ok` once the application has dropped the receiver of `frames`.
    async fn receive_stream(&mut self) -> Result<(), SessionError> {
        let mut route = self.resolve_route().await?;
        let first_hop = route.remove(0);
        let SessionConfig { session_id, frame_rate, .. } = self.config;
        let subscription = Subscription { session_id, start_sequence: self.next_sequence, frame_rate, route };
        let mut inbox = Inbox::new();
        let mut subscriber = Subscriber::connect(self.endpoint.clone(), first_hop, subscription, &mut inbox).await?;
        let mut keepalive_interval = interval(KEEPALIVE_INTERVAL);
        keepalive_interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            tokio::select! {
                event = inbox.receive_event(subscriber.idle_deadline) => {
                    if let Event::Frame(frame) = event? && subscriber.acknowledge_frame(frame.sequence) {
                        self.next_sequence = self.next_sequence.max(frame.sequence.saturating_add(1));
                        self.backoff = MIN_BACKOFF;
                        if self.frames.send(frame).await.is_err() {
                            return Ok(());
                        }
                    }
                }
                _ = keepalive_interval.tick() => subscriber.send_keepalive(),
            }
        }
    }

    async fn resolve_route(&self) -> Result<Vec<SocketAddr>, SessionError> {
        let is_ipv4 = self.endpoint.local_address.is_ipv4();
        let mut route = Vec::new();
        for name in self.config.relays.iter().chain([&self.config.server]) {
            let address = lookup_host(name)
                .await
                .map_err(|source| SessionError::Lookup { name: name.clone(), source })?
                .find(|address| address.is_ipv4() == is_ipv4)
                .ok_or_else(|| SessionError::NoAddress { name: name.clone() })?;
            route.push(address);
        }
        Ok(route)
    }
}
