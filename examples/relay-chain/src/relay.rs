//! A relay: subscribes to the next hop on behalf of each subscriber, and forwards frames and keepalives.

use crate::connection::{ConnectionError, Event, Inbox};
use crate::endpoint::Endpoint;
use crate::publisher::Publisher;
use crate::subscriber::Subscriber;
use crate::wire::Subscription;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;
use tracing::{debug, info, warn};

/// How a restarted relay avoids the connection IDs that its peers still hold for its previous process.
#[derive(Clone, Copy, Debug, Default)]
pub enum ConnectionIdPolicy {
    /// Count from a random 64-bit value.
    #[default]
    RandomStart,
    /// Count from 0, but accept no subscription for 2 s. Every publisher sends at least one frame per second, and a
    /// frame for an unknown connection is answered with `Unsubscribe`, so old connections should be closed by then.
    ///
    /// **This is the planted bug**: the argument assumes that those packets arrive. Select it only to demonstrate a
    /// failure (journal/planted-bug.md).
    QuietPeriod,
}

/// A bound relay.
pub struct Relay {
    endpoint: Arc<Endpoint>,
    quiet_period_end: Instant,
}

impl Relay {
    /// Binds the relay's socket to `address`.
    pub async fn bind(address: SocketAddr, policy: ConnectionIdPolicy) -> io::Result<Self> {
        let (first_connection_id, quiet_period) = match policy {
            ConnectionIdPolicy::RandomStart => (rand::random(), Duration::ZERO),
            ConnectionIdPolicy::QuietPeriod => (0, Duration::from_secs(2)),
        };
        let endpoint = Endpoint::bind(address, first_connection_id).await?;
        Ok(Self { endpoint, quiet_period_end: Instant::now() + quiet_period })
    }

    /// Returns the bound address.
    pub fn local_addr(&self) -> SocketAddr {
        self.endpoint.local_address
    }

    /// Serves sessions until the socket fails.
    pub async fn run(self) -> io::Result<()> {
        info!(address = %self.local_addr(), "relay started");
        let on_subscription = |key, mut subscription: Subscription| {
            let session_id = subscription.session_id;
            if Instant::now() < self.quiet_period_end {
                debug!(%session_id, ?key, "subscription ignored during the quiet period");
                return;
            }
            if subscription.route.is_empty() {
                warn!(%session_id, ?key, "subscription ignored: its route ends at a relay");
                return;
            }
            let next_hop = subscription.route.remove(0);
            let endpoint = self.endpoint.clone();
            let inbox = Inbox::new();
            let downstream = Publisher::accept(endpoint.clone(), key, &inbox);
            tokio::spawn(async move {
                let Err(error) = forward_session(endpoint, inbox, downstream, next_hop, subscription).await;
                debug!(%session_id, ?key, %error, "session closed");
            });
        };
        self.endpoint.dispatch_messages(on_subscription).await
    }
}

async fn forward_session(
    endpoint: Arc<Endpoint>,
    mut inbox: Inbox,
    mut downstream: Publisher,
    next_hop: SocketAddr,
    subscription: Subscription,
) -> Result<Infallible, ConnectionError> {
    let mut upstream = Subscriber::connect(endpoint, next_hop, subscription, &mut inbox).await?;
    loop {
        match inbox.receive_event(upstream.idle_deadline.min(downstream.idle_deadline)).await? {
            Event::Frame(frame) if upstream.acknowledge_frame(frame.sequence) => downstream.send_frame(frame),
            Event::Keepalive => {
                downstream.record_keepalive();
                upstream.send_keepalive();
            }
            _ => {}
        }
    }
}
