//! An encrypted SRT stream. Some seeds fail, because srt-protocol 0.4.4 does not repeat a lost handshake response.

use crate::{MESSAGE_COUNT, MESSAGE_INTERVAL, configure_links, create_message};
use anyhow::{Context, Result, anyhow, ensure};
use futures_util::{SinkExt, TryStreamExt};
use relaysim::Sim;
use srt_tokio::{SrtSocket, SrtSocketBuilder};
use std::time::{Duration, Instant};

#[relaysim::test]
fn stream_arrives_in_order(sim: &mut Sim) {
    sim.virtualize_std_clocks();
    configure_links(sim);
    sim.add_host("sender", send_messages);
    sim.add_client("receiver", check_messages());
}

/// SRT drops a message that misses the latency. This latency allows for many retransmissions.
fn create_builder() -> SrtSocketBuilder {
    SrtSocket::builder().latency(Duration::from_secs(3)).encryption(16, "example-passphrase")
}

async fn send_messages() -> Result<()> {
    let mut socket = create_builder().listen_on(":9000").await?;
    for index in 0.. {
        socket.send((Instant::now(), create_message(index).into())).await?;
        tokio::time::sleep(MESSAGE_INTERVAL).await;
    }
    Ok(())
}

async fn check_messages() -> Result<()> {
    let result = create_builder().call("sender:9000", None).await;
    let mut socket = result.map_err(|error| anyhow!("the SRT handshake failed: {}", error.kind()))?;
    for index in 0..MESSAGE_COUNT {
        let (_, message) = socket.try_next().await?.context("the stream ended")?;
        ensure!(message == create_message(index), "message {index} starts with {:?}", message.get(..4));
    }
    Ok(())
}
