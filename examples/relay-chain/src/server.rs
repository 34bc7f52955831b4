//! A media server: streams synthetic frames to each subscriber.

use crate::connection::{ConnectionError, Event, Inbox};
use crate::endpoint::Endpoint;
use crate::media::{FRAME_SIZES, Frame, generate_payload};
use crate::publisher::Publisher;
use crate::wire::Subscription;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{MissedTickBehavior, interval};
use tracing::{debug, info};

/// A bound server.
pub struct Server {
    endpoint: Arc<Endpoint>,
    frame_size: usize,
}

impl Server {
    /// Binds the server's socket to `address`. `frame_size` must be in [`FRAME_SIZES`].
    pub async fn bind(address: SocketAddr, frame_size: usize) -> io::Result<Self> {
        if !FRAME_SIZES.contains(&frame_size) {
            let message = format!("frame_size is {frame_size}, expected {FRAME_SIZES:?}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        Ok(Self { endpoint: Endpoint::bind(address, rand::random()).await?, frame_size })
    }

    /// Returns the bound address.
    pub fn local_addr(&self) -> SocketAddr {
        self.endpoint.local_address
    }

    /// Serves sessions until the socket fails.
    pub async fn run(self) -> io::Result<()> {
        info!(address = %self.local_addr(), "server started");
        let on_subscription = |key, subscription: Subscription| {
            let inbox = Inbox::new();
            let publisher = Publisher::accept(self.endpoint.clone(), key, &inbox);
            let frame_size = self.frame_size;
            tokio::spawn(async move {
                let Err(error) = stream_frames(inbox, publisher, &subscription, frame_size).await;
                debug!(session_id = %subscription.session_id, ?key, %error, "session closed");
            });
        };
        self.endpoint.dispatch_messages(on_subscription).await
    }
}

async fn stream_frames(
    mut inbox: Inbox,
    mut publisher: Publisher,
    subscription: &Subscription,
    frame_size: usize,
) -> Result<Infallible, ConnectionError> {
    let mut frame_interval = interval(Duration::from_secs(1) / subscription.frame_rate.get().into());
    frame_interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut sequence = subscription.start_sequence;
    loop {
        tokio::select! {
            _ = frame_interval.tick() => {
                let payload = generate_payload(subscription.session_id, sequence, frame_size);
                publisher.send_frame(Frame { sequence, payload });
                sequence = sequence.wrapping_add(1);
            }
            event = inbox.receive_event(publisher.idle_deadline) => {
                if let Event::Keepalive = event? {
                    publisher.record_keepalive();
                }
            }
        }
    }
}
