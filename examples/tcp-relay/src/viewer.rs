//! A client that resumes its stream after any failure.

use crate::transport::{apply_timeout, open_subscription};
use crate::wire::{Subscription, read_frame};
use std::io;
use std::time::Duration;
use tokio::io::BufReader;

const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

pub struct Viewer {
    /// The relays, as `host:port`.
    pub servers: Vec<String>,
    pub stream_id: u32,
    /// A planted bug: after a timeout, read again from the same connection, which may be in the middle of a frame.
    pub retries_timed_out_read: bool,
}

impl Viewer {
    /// Passes every frame of the stream to `on_frame`, once and in order.
    pub async fn receive_stream(&self, mut on_frame: impl FnMut(Vec<u8>)) {
        let mut subscription = Subscription { stream_id: self.stream_id, first_sequence: 0 };
        let (mut backoff, mut previous_sequence) = (MIN_BACKOFF, 0);
        while self.receive_frames(&mut subscription, &mut on_frame).await.is_err() {
            let has_progressed = subscription.first_sequence > previous_sequence;
            backoff = if has_progressed { MIN_BACKOFF } else { MAX_BACKOFF.min(2 * backoff) };
            previous_sequence = subscription.first_sequence;
            tokio::time::sleep(rand::random_range(backoff / 2..backoff)).await;
        }
    }

    /// Receives over one connection, and advances `subscription` past each frame.
    async fn receive_frames(
        &self,
        subscription: &mut Subscription,
        mut on_frame: impl FnMut(Vec<u8>),
    ) -> io::Result<()> {
        let mut reader = BufReader::new(open_subscription(&self.servers, *subscription).await?);
        loop {
            let payload = match apply_timeout(read_frame(&mut reader)).await {
                Err(error) if error.kind() == io::ErrorKind::TimedOut && self.retries_timed_out_read => {
                    apply_timeout(read_frame(&mut reader)).await?
                }
                result => result?,
            };
            if payload.is_empty() {
                return Ok(());
            }
            on_frame(payload);
            subscription.first_sequence += 1;
        }
    }
}
