//! Opening and accepting subscriptions, with timeouts.

use crate::wire::Subscription;
use rand::seq::IndexedRandom;
use std::io;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};

/// TCP alone takes 15 minutes to detect a silent peer, and never does while only receiving.
const IO_TIMEOUT: Duration = Duration::from_secs(3);

pub async fn apply_timeout<T>(operation: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(IO_TIMEOUT, operation).await?
}

/// Sends `subscription` to a random one of `servers`.
pub async fn open_subscription(servers: &[String], subscription: Subscription) -> io::Result<TcpStream> {
    let server = servers.choose(&mut rand::rng()).expect("servers is empty");
    let mut stream = apply_timeout(TcpStream::connect(server)).await?;
    stream.write_all(&subscription.encode()).await?;
    stream.shutdown().await?;
    Ok(stream)
}

/// Calls `serve` in a new task for each subscription. Its error ends only that connection.
pub async fn accept_subscriptions<F: Future<Output = io::Result<()>> + Send>(
    listener: TcpListener,
    serve: impl FnOnce(TcpStream, Subscription) -> F + Clone + Send + 'static,
) -> io::Result<()> {
    loop {
        let (mut stream, _) = listener.accept().await?;
        let serve = serve.clone();
        tokio::spawn(async move {
            stream.set_nodelay(true)?;
            let subscription = apply_timeout(Subscription::read_from(&mut stream)).await?;
            serve(stream, subscription).await
        });
    }
}
