//! A relay, which keeps no state beyond its connections.

use crate::transport::{accept_subscriptions, apply_timeout, open_subscription};
use crate::wire::Subscription;
use std::io;
use std::sync::Arc;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

/// Forwards each subscription to one of `upstream_servers`, given as `host:port`.
pub async fn run_relay(listener: TcpListener, upstream_servers: Arc<[String]>) -> io::Result<()> {
    accept_subscriptions(listener, |stream, subscription| forward_stream(stream, subscription, upstream_servers)).await
}

async fn forward_stream(
    mut downstream: TcpStream,
    subscription: Subscription,
    servers: Arc<[String]>,
) -> io::Result<()> {
    let mut upstream = open_subscription(&servers, subscription).await?;
    let mut buffer = vec![0; 16 << 10];
    while let length @ 1.. = apply_timeout(upstream.read(&mut buffer)).await? {
        apply_timeout(downstream.write_all(&buffer[..length])).await?;
    }
    Ok(())
}
