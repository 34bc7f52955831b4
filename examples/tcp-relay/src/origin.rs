//! The server that produces the frames.

use crate::transport::{accept_subscriptions, apply_timeout};
use crate::wire::{Subscription, encode_frame};
use std::io;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};

pub const FRAME_INTERVAL: Duration = Duration::from_millis(100);

/// Returns a frame, given its stream's identifier and its sequence number. It is empty after the end of the stream.
pub type FrameSource = fn(u32, u32) -> Vec<u8>;

/// Serves the streams of `get_frame`.
pub async fn run_origin(listener: TcpListener, get_frame: FrameSource) -> io::Result<()> {
    accept_subscriptions(listener, move |stream, subscription| send_frames(stream, subscription, get_frame)).await
}

async fn send_frames(mut stream: TcpStream, subscription: Subscription, get_frame: FrameSource) -> io::Result<()> {
    let mut interval = tokio::time::interval(FRAME_INTERVAL);
    for sequence in subscription.first_sequence..=u32::MAX {
        interval.tick().await;
        let payload = get_frame(subscription.stream_id, sequence);
        apply_timeout(stream.write_all(&encode_frame(&payload)?)).await?;
        if payload.is_empty() {
            break;
        }
    }
    Ok(())
}
